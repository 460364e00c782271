//! Holds requests back at the pace that the server has set, so that an overload waits here instead of on the link.

use std::time::Duration;

use pallas_wire::client_message::{ClientRequest, RequestPace};
use pallas_wire::time::Instant;

/// What a read is charged when it is sent. The rest of a larger answer is charged when it arrives.
const TYPICAL_ANSWER_BYTES: u64 = 1_200;
/// Bounds the wait after one large answer.
const MAX_DELAY: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct RequestGate {
    /// `None` while the link has spare capacity.
    pace: Option<RequestPace>,
    pace_number: u64,
    pub last_exchange_time: Instant,
    /// The size of the answers that the last exchange has caused.
    answer_bytes: u64,
}

impl RequestGate {
    pub fn set_pace(&mut self, number: u64, pace: Option<RequestPace>) {
        if number > self.pace_number {
            (self.pace_number, self.pace) = (number, pace);
        }
    }

    pub fn record_answer(&mut self, measure_bytes: impl FnOnce() -> usize) {
        if self.pace.is_some() {
            self.answer_bytes += (measure_bytes() as u64).saturating_sub(TYPICAL_ANSWER_BYTES);
        }
    }

    pub fn get_next_exchange_time(&self) -> Instant {
        self.last_exchange_time
            + self.pace.map_or(Duration::ZERO, |pace| pace.compute_delay(self.answer_bytes).min(MAX_DELAY))
    }

    /// Removes those of `requests` that may be sent `now`. The newest reads go first, so that some are answered in time.
    pub fn take_due_requests(&mut self, now: Instant, requests: &mut Vec<ClientRequest>) -> Vec<ClientRequest> {
        if requests.is_empty()
            || (now < self.get_next_exchange_time() && !requests.iter().any(ClientRequest::is_granted))
        {
            return Vec::new();
        }
        let is_read = |request: &ClientRequest| matches!(request, ClientRequest::Read(_));
        let read_count = requests.iter().filter(|request| is_read(request)).count();
        let max_read_count = self.pace.map_or(u64::MAX, |pace| pace.get_exchange_bytes() / TYPICAL_ANSWER_BYTES);
        let sent_read_count = max_read_count.max(1).min(read_count as u64);
        (self.last_exchange_time, self.answer_bytes) = (now, sent_read_count * TYPICAL_ANSWER_BYTES);
        let held_reads =
            requests.extract_if(.., |request| is_read(request)).take(read_count - sent_read_count as usize);
        let held_reads = held_reads.collect();
        std::mem::replace(requests, held_reads)
    }
}

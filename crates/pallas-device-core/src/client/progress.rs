//! Observes whether pending writes are being saved.

use std::time::Duration;

use pallas_wire::time::Instant;

const STALL_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub struct UploadProgress {
    /// The outbox index of the oldest pending write, and since when it has been that.
    waiting: Option<(u64, Instant)>,
    pub is_stalled: bool,
}

impl UploadProgress {
    /// `oldest_index` is `None` unless a serving server has a write to save. Returns when to call this again.
    pub fn record_oldest_write(&mut self, now: Instant, oldest_index: Option<u64>) -> Option<Instant> {
        if self.waiting.map(|(index, _)| index) != oldest_index {
            self.waiting = oldest_index.map(|index| (index, now));
        }
        let deadline = self.waiting.map(|(_, start_time)| start_time + STALL_TIMEOUT);
        self.is_stalled = deadline.is_some_and(|deadline| deadline <= now);
        deadline.filter(|_| !self.is_stalled)
    }
}

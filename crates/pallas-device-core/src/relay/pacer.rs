//! Shares the link between the devices that send copies, none of which hears the others' traffic.

use std::time::Duration;

use pallas_wire::time::Instant;

/// A team sends at most 100 messages a second through one kind of pacer. Each crosses the cell twice.
const MESSAGE_DURATION: Duration = Duration::from_millis(10);
/// It also sends at most 1 MB a second. On a large site a few devices make most writes, so each gets the share of a
/// device among [`MAX_SHARE_DIVISOR`], and slow answers show when too many use theirs.
const BYTE_DURATION: Duration = Duration::from_micros(1);
const MAX_SHARE_DIVISOR: u32 = 40;
/// After an answer, a device waits for its latency times the number of neighbors, divided by this value. So at most
/// about this many messages are in transit at once.
const MAX_CONCURRENT_MESSAGES: u32 = 40;
const MAX_DELAY: Duration = Duration::from_secs(30);

/// A message ends with the copy that reaches this size.
pub const MESSAGE_BYTES: usize = 48 << 10;

#[derive(Debug, Default)]
pub struct Pacer {
    pub next_time: Instant,
}

impl Pacer {
    pub fn record_message(&mut self, now: Instant, byte_count: usize, neighbor_count: usize) {
        let share_divisor = (neighbor_count as u32).clamp(1, MAX_SHARE_DIVISOR);
        let delay = (MESSAGE_DURATION + BYTE_DURATION * byte_count as u32) * share_divisor;
        self.next_time = self.next_time.max(now) + delay.min(MAX_DELAY);
    }

    pub fn record_answer(&mut self, send_time: Instant, now: Instant, neighbor_count: usize) {
        let delay = (now - send_time) * neighbor_count as u32 / MAX_CONCURRENT_MESSAGES;
        self.next_time = self.next_time.max(send_time + delay.min(MAX_DELAY));
    }
}

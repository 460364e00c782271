//! The backoff counters of radios that sense the same transmissions.

use std::collections::BTreeSet;
use std::time::Duration;

const SLOT: Duration = Duration::from_micros(9);
/// The idle time before a best-effort backoff counts down.
pub const AIFS: Duration = Duration::from_micros(43);

/// A station, or `None` for the access point.
pub type RadioId = Option<usize>;

#[derive(Debug, Default)]
pub struct SensingDomain {
    /// The radios that wait for the channel, by the idle slot in which their backoff ends.
    contenders: BTreeSet<(u64, RadioId)>,
    /// The number of idle slots before `countdown_start`.
    idle_slot_count: u64,
    pub countdown_start: Duration,
}

impl SensingDomain {
    pub fn add_contender(&mut self, now: Duration, radio_id: RadioId, slot_count: u64) {
        self.count_idle_slots(now);
        self.contenders.insert((self.idle_slot_count + slot_count, radio_id));
    }

    pub fn get_next_access_time(&self) -> Option<Duration> {
        self.contenders
            .first()
            .map(|(slot, _)| self.countdown_start + SLOT * slot.saturating_sub(self.idle_slot_count) as u32)
    }

    /// Removes a radio whose backoff has ended at `now`.
    pub fn pop_sender(&mut self, now: Duration) -> Option<RadioId> {
        self.get_next_access_time().filter(|time| *time <= now)?;
        self.contenders.pop_first().map(|(_, radio_id)| radio_id)
    }

    /// Suspends the countdown from `now` until the channel has been idle for [`AIFS`] after `busy_until`.
    pub fn suspend_countdown(&mut self, now: Duration, busy_until: Duration) {
        self.count_idle_slots(now);
        // EDCA also decrements the counters in the slot in which a transmission begins.
        self.idle_slot_count += u64::from(now >= self.countdown_start);
        self.countdown_start = self.countdown_start.max(busy_until + AIFS);
    }

    fn count_idle_slots(&mut self, now: Duration) {
        let slot_count = (now.saturating_sub(self.countdown_start).as_nanos() / SLOT.as_nanos()) as u64;
        self.idle_slot_count += slot_count;
        self.countdown_start += Duration::from_nanos(slot_count * SLOT.as_nanos() as u64);
    }
}

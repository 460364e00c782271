//! The server's plan of the time between the windows of one cell. journal/link-slots.md has the measurements.
//!
//! The server's packets come first and last, and fill the guards of the slots between. A radio that still repeats a
//! packet of the window or of a slot then meets only the access point, which it hears.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use pallas_wire::airtime::Frame;
use pallas_wire::time::Instant;

/// Radios repeat the last packets of a window for this long.
const WINDOW_GUARD: Duration = Duration::from_millis(4);
/// The further time for the radios of slow devices, before the slots of a restore.
const SLOW_WINDOW_GUARD: Duration = Duration::from_millis(16);
/// The shares of a frame in service that the server's packets always have, before the slots and after them.
const FIRST_DOWNLINK_SHARE: f64 = 0.12;
const LAST_DOWNLINK_SHARE: f64 = 0.08;
/// Slots leave the server this multiple of its mean airtime in a frame, but they always have the share.
const DOWNLINK_MARGIN_FACTOR: f64 = 1.2;
const MIN_SLOT_SHARE: f64 = 0.12;
const DOWNLINK_AVERAGING_COUNT: u32 = 8;
/// The server's packets avoid a slot for this long after its airtime, in case it starts late.
const SLOT_MARGIN: Duration = Duration::from_millis(1);
/// The pause after a slot. Two long packets that meet destroy each other seven times, and then the following slots.
const FAST_SLOT_GUARD: Duration = Duration::from_micros(1_500);
const SLOW_SLOT_GUARD: Duration = Duration::from_micros(3_500);
/// Devices that have yet to connect disturb the slots of a restore, so their guards also fit a repetition.
const MAX_REPETITION_AIRTIME: Duration = Duration::from_millis(10);
/// Leaves the rest of a restore's frame to turns.
const MAX_SLOT_PERIOD: Duration = Duration::from_millis(120);
/// Once slots queue up, one of this many frames is kept for urgent ones.
const RESERVED_FRAME_INTERVAL: u128 = 4;
/// Bounds the calendar. A device that gets no slot asks again.
pub const MAX_SLOT_DELAY: Duration = Duration::from_secs(4);
const MAX_COLLAPSING_DELAY: Duration = Duration::from_secs(1);

/// A window that takes less than this fraction of its frame has no space for replies, which get slots behind it.
const RESTORE_PERIOD_MULTIPLE: u32 = 4;

pub fn is_restore_frame(frame: Frame) -> bool {
    frame.window * RESTORE_PERIOD_MULTIPLE < frame.period
}

#[derive(Clone, Copy, Debug)]
pub struct SlotDemand {
    pub airtime: Duration,
    pub is_slow: bool,
    /// Whether the server awaits an answer that may be queued behind the long packet.
    pub is_urgent: bool,
    pub max_delay: Duration,
}

#[derive(Debug, Default)]
struct FramePlan {
    /// When the devices transmit if nothing is repeated, in order.
    slots: Vec<Range<Instant>>,
    /// Includes the last guard.
    slots_end: Instant,
    downlink_airtime: Duration,
    /// Whether a turn of a restore has been granted behind the slots, which may then not grow.
    has_turn: bool,
}

#[derive(Debug, Default)]
pub struct SlotCalendar {
    /// By the start of each window.
    plans: BTreeMap<Instant, FramePlan>,
    /// When the access point will have sent the server's packets.
    downlink_end: Instant,
    mean_downlink_airtime: Duration,
    /// Whether the server's packets have filled the last frame.
    pub is_downlink_full: bool,
    /// Slots would then fail, and their repetitions would sustain the collapse. Each frame gets only one.
    pub is_collapsing: bool,
}

impl SlotCalendar {
    pub fn remove_past_frames(&mut self, frame: Frame, now: Instant) {
        while let Some(entry) = self.plans.first_entry().filter(|entry| *entry.key() + frame.period <= now) {
            self.is_downlink_full = self.downlink_end + WINDOW_GUARD > *entry.key() + frame.period;
            let sum = self.mean_downlink_airtime * (DOWNLINK_AVERAGING_COUNT - 1) + entry.remove().downlink_airtime;
            self.mean_downlink_airtime = sum / DOWNLINK_AVERAGING_COUNT;
        }
    }

    /// Returns when the slots end that follow the window of `time`.
    pub fn get_slots_end(&self, frame: Frame, time: Instant) -> Instant {
        let window_start = frame.find_window_start(time);
        self.plans.get(&window_start).map_or(window_start, |plan| plan.slots_end).max(window_start + frame.window)
    }

    pub fn record_turn(&mut self, frame: Frame, start_time: Instant) {
        self.plans.entry(frame.find_window_start(start_time)).or_default().has_turn = true;
    }

    /// Extends the first window after `earliest_time` by `airtime`, for short packets. Returns the start of that time.
    pub fn extend_window(&mut self, frame: Frame, earliest_time: Instant, airtime: Duration) -> Instant {
        let mut window_start = frame.find_window_start(earliest_time) + frame.period;
        while self.plans.get(&window_start).is_some_and(|plan| plan.has_turn) {
            window_start = window_start + frame.period;
        }
        let start = self.get_slots_end(frame, window_start);
        self.plans.entry(window_start).or_default().slots_end = (start + airtime).min(window_start + frame.period);
        start
    }

    /// Returns when the server may send a packet of `airtime`, from `time` on. Stations defer to the access point and
    /// then start together, so its packets avoid the window. They would delay the packet of a slot into the next slot.
    /// The packet may leave while the access point has up to `max_queue` to send before it.
    pub fn find_downlink_time(&self, frame: Frame, time: Instant, airtime: Duration, max_queue: Duration) -> Instant {
        let mut start = time.max(self.downlink_end);
        loop {
            let window_start = frame.find_window_start(start + airtime);
            start = start.max(window_start + frame.window + WINDOW_GUARD);
            let mut slots = self.plans.get(&window_start).into_iter().flat_map(|plan| &plan.slots);
            match slots.find(|slot| start + airtime > slot.start && start < slot.end) {
                Some(slot) => start = slot.end,
                None if start > self.downlink_end => return start,
                None => return time.max(Instant(start.0.saturating_sub(max_queue))),
            }
        }
    }

    pub fn record_downlink(&mut self, frame: Frame, now: Instant, airtime: Duration) {
        self.downlink_end = self.downlink_end.max(now) + airtime;
        self.plans.entry(frame.find_window_start(now)).or_default().downlink_airtime += airtime;
    }

    /// Returns when the slots of a frame may start, counted from the start of its window, and their most airtime.
    fn get_slot_limits(&self, frame: Frame) -> (Range<Duration>, Duration) {
        let guard_end = frame.window + WINDOW_GUARD;
        if is_restore_frame(frame) {
            return (guard_end + SLOW_WINDOW_GUARD..guard_end + MAX_SLOT_PERIOD, MAX_SLOT_PERIOD);
        }
        let downlink_airtime = self.mean_downlink_airtime.mul_f64(DOWNLINK_MARGIN_FACTOR);
        let airtime = (frame.period - guard_end).saturating_sub(downlink_airtime);
        (
            guard_end + frame.period.mul_f64(FIRST_DOWNLINK_SHARE)..frame.period.mul_f64(1.0 - LAST_DOWNLINK_SHARE),
            airtime.max(frame.period.mul_f64(MIN_SLOT_SHARE)) * u32::from(!self.is_collapsing),
        )
    }

    /// Returns the start of a slot from `earliest_time` on, unless the calendar is full.
    pub fn allocate_slot(&mut self, frame: Frame, earliest_time: Instant, demand: SlotDemand) -> Option<Instant> {
        let SlotDemand { airtime, is_slow, is_urgent, max_delay } = demand;
        let guard = match is_slow {
            true if is_restore_frame(frame) => SLOW_SLOT_GUARD + airtime.min(MAX_REPETITION_AIRTIME),
            true => SLOW_SLOT_GUARD,
            false => FAST_SLOT_GUARD,
        };
        let (offsets, max_airtime) = self.get_slot_limits(frame);
        let max_delay = if self.is_collapsing { max_delay.min(MAX_COLLAPSING_DELAY) } else { max_delay };
        let first_window = frame.find_window_start(earliest_time);
        let is_reserved = |start: Instant| {
            start > first_window + frame.period
                && (start.0.as_nanos() / frame.period.as_nanos()).is_multiple_of(RESERVED_FRAME_INTERVAL)
        };
        let window_starts = (0..).map(|index| first_window + frame.period * index);
        let window_starts = window_starts.take_while(|&start| start < earliest_time + max_delay);
        window_starts.filter(|&start| is_urgent || !is_reserved(start)).find_map(|window_start| {
            let (plan, frame_end) = (self.plans.entry(window_start).or_default(), window_start + frame.period);
            let first_start = window_start + offsets.start;
            let start = first_start.max(plan.slots_end).max(earliest_time);
            let end = start + airtime + guard;
            let used_airtime: Duration = plan.slots.iter().map(|slot| slot.end - slot.start).sum();
            let fits = start + airtime <= window_start + offsets.end && used_airtime + airtime <= max_airtime;
            ((start == first_start || fits) && !plan.has_turn).then(|| {
                plan.slots.push(start..start + airtime + SLOT_MARGIN);
                plan.slots_end = end.min(frame_end);
                start
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME: Frame =
        Frame { period: Duration::from_millis(100), window: Duration::from_millis(50), slow_window: Duration::ZERO };
    const DEMAND: SlotDemand =
        SlotDemand { airtime: Duration::from_millis(5), is_slow: true, is_urgent: false, max_delay: MAX_SLOT_DELAY };

    #[test]
    fn slots_and_downlink_packets_avoid_each_other_and_the_windows() {
        let (mut calendar, now) = (SlotCalendar::default(), Instant(Duration::from_millis(1_020)));
        let airtimes = (0..40).map(|index| Duration::from_millis(1 + index % 11));
        let mut periods = Vec::from_iter(airtimes.clone().map(|airtime| {
            let start = calendar.allocate_slot(FRAME, now, SlotDemand { airtime, ..DEMAND }).unwrap();
            (start, start + airtime)
        }));
        for airtime in airtimes {
            calendar.record_downlink(FRAME, calendar.find_downlink_time(FRAME, now, airtime, Duration::ZERO), airtime);
            periods.push((Instant(calendar.downlink_end.0 - airtime), calendar.downlink_end));
        }
        periods.sort();
        assert!(periods.windows(2).all(|pair| pair[0].1 <= pair[1].0), "{periods:?}");
        for (start, end) in periods {
            let window_start = FRAME.find_window_start(start);
            assert!(start >= now.max(window_start + FRAME.window) && end <= window_start + FRAME.period, "{start:?}");
        }
    }

    #[test]
    fn an_urgent_slot_overtakes_a_full_calendar() {
        let (mut calendar, now) = (SlotCalendar::default(), Instant(Duration::from_secs(1)));
        while calendar.allocate_slot(FRAME, now, DEMAND).is_some() {}
        let start = calendar.allocate_slot(FRAME, now, SlotDemand { is_urgent: true, ..DEMAND }).unwrap();
        assert!(start - now < 6 * FRAME.period, "{start:?}");
    }
}

//! The server's plan of the time between the windows of one cell. journal/link-slots.md has the measurements.
//!
//! That time starts with the server's long packets. Its short ones follow, beside the slots of the devices.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::airtime::Frame;
use pallas_wire::time::Instant;

/// Radios repeat the last packets of a window for this long.
const WINDOW_GUARD: Duration = Duration::from_millis(4);
/// The server's long packets always have the first time, which fits one at 1 Mbit/s, and the second without slots.
const MIN_DOWNLINK_PERIOD: Duration = Duration::from_millis(12);
const MAX_DOWNLINK_PERIOD: Duration = Duration::from_millis(30);
/// The pause after a slot. That of a slow device also fits a repetition, because two long packets that meet destroy
/// each other seven times, and then the following slots.
const MIN_SLOT_GUARD: Duration = Duration::from_micros(2_500);
const MAX_REPETITION_AIRTIME: Duration = Duration::from_millis(10);
/// Leaves the rest of a restore's frame to turns.
const MAX_SLOT_PERIOD: Duration = Duration::from_millis(120);
/// Once slots queue up, one of this many frames is kept for urgent ones and for the server's packets.
const RESERVED_FRAME_INTERVAL: u128 = 4;
/// Bounds the calendar. A device that gets no slot asks again.
pub const MAX_SLOT_DELAY: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug)]
pub struct SlotDemand {
    pub airtime: Duration,
    pub is_slow: bool,
    /// Whether the server awaits an answer that may be queued behind the long packet.
    pub is_urgent: bool,
    pub max_delay: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
struct FramePlan {
    downlink_end: Instant,
    slots_start: Option<Instant>,
    slots_end: Instant,
}

/// By the start of each window.
#[derive(Debug, Default)]
pub struct SlotCalendar(BTreeMap<Instant, FramePlan>);

impl SlotCalendar {
    pub fn remove_past_frames(&mut self, frame: Frame, now: Instant) {
        while self.0.first_key_value().is_some_and(|(&start, _)| start + frame.period <= now) {
            self.0.pop_first();
        }
    }

    /// Returns when the slots end that follow the window of `time`.
    pub fn get_slots_end(&self, frame: Frame, time: Instant) -> Instant {
        let window_start = frame.find_window_start(time);
        self.0.get(&window_start).map_or(window_start, |plan| plan.slots_end).max(window_start + frame.window)
    }

    /// Extends the first window after `earliest_time` by `airtime`, for short packets. Returns the start of that time.
    pub fn extend_window(&mut self, frame: Frame, earliest_time: Instant, airtime: Duration) -> Instant {
        let window_start = frame.find_window_start(earliest_time) + frame.period;
        let start = self.get_slots_end(frame, window_start);
        self.0.entry(window_start).or_default().slots_end = (start + airtime).min(window_start + frame.period);
        start
    }

    /// Returns from when the server may send a short packet in the frame of `time`. Stations defer to the access point
    /// and then start together, so its packets avoid the window.
    pub fn find_downlink_time(&self, frame: Frame, time: Instant) -> Instant {
        let window_start = frame.find_window_start(time + WINDOW_GUARD);
        let start = window_start + frame.window + WINDOW_GUARD;
        self.0.get(&window_start).map_or(start, |plan| plan.downlink_end.clamp(start, start + MIN_DOWNLINK_PERIOD))
    }

    /// Returns when the server may send long packets of `airtime`. They would delay the packet of a slot into the next
    /// slot, so they come first.
    pub fn allocate_downlink(&mut self, frame: Frame, now: Instant, airtime: Duration) -> Instant {
        let mut window_start = frame.find_window_start(now);
        loop {
            let (plan, first_start) =
                (self.0.entry(window_start).or_default(), window_start + frame.window + WINDOW_GUARD);
            let start = first_start.max(plan.downlink_end);
            let fits = match plan.slots_start {
                Some(slots_start) => start + airtime <= slots_start,
                None => start == first_start || start + airtime <= first_start + MAX_DOWNLINK_PERIOD,
            };
            if fits && now <= first_start {
                plan.downlink_end = start + airtime;
                return start;
            }
            window_start = window_start + frame.period;
        }
    }

    /// Returns the start of a slot from `earliest_time` on, unless the calendar is full.
    pub fn allocate_slot(&mut self, frame: Frame, earliest_time: Instant, demand: SlotDemand) -> Option<Instant> {
        let SlotDemand { airtime, is_slow, is_urgent, max_delay } = demand;
        let guard = if is_slow { MIN_SLOT_GUARD + airtime.min(MAX_REPETITION_AIRTIME) } else { MIN_SLOT_GUARD };
        let first_window = frame.find_window_start(earliest_time);
        let is_reserved = |start: Instant| {
            start > first_window + frame.period
                && (start.0.as_nanos() / frame.period.as_nanos()).is_multiple_of(RESERVED_FRAME_INTERVAL)
        };
        let window_starts = (0..).map(|index| first_window + frame.period * index);
        let window_starts = window_starts.take_while(|&start| start < earliest_time + max_delay);
        window_starts.filter(|&start| is_urgent || !is_reserved(start)).find_map(|window_start| {
            let (plan, frame_end) = (self.0.entry(window_start).or_default(), window_start + frame.period);
            let first_start = window_start + frame.window + WINDOW_GUARD + MIN_DOWNLINK_PERIOD;
            let start = first_start.max(plan.slots_end).max(plan.downlink_end).max(earliest_time);
            let end = start + airtime + guard;
            (start == first_start || end <= frame_end.min(first_start + MAX_SLOT_PERIOD)).then(|| {
                plan.slots_start.get_or_insert(start);
                plan.slots_end = end.min(frame_end);
                start
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME: Frame = Frame { period: Duration::from_millis(100), window: Duration::from_millis(50) };
    const DEMAND: SlotDemand =
        SlotDemand { airtime: Duration::from_millis(5), is_slow: true, is_urgent: false, max_delay: MAX_SLOT_DELAY };

    #[test]
    fn slots_and_long_downlink_packets_avoid_each_other_and_the_windows() {
        let (mut calendar, now) = (SlotCalendar::default(), Instant(Duration::from_millis(1_020)));
        let mut periods = Vec::from_iter((0..60).map(|index| {
            let airtime = Duration::from_millis(1 + index % 11);
            let start = match index % 3 {
                0 => calendar.allocate_downlink(FRAME, now, airtime),
                _ => calendar.allocate_slot(FRAME, now, SlotDemand { airtime, ..DEMAND }).unwrap(),
            };
            (start, start + airtime)
        }));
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

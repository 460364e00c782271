//! Tells slow devices from fast ones, by how the packets of a *rate probe* from the server arrive.
//!
//! Every station hears the access point, so a probe needs no slot, and works in a cell whose uplink is collapsing. The
//! device reports the result in each of its packets, also to the next server. journal/link-rate-probes.md has the options.

use std::time::Duration;

use pallas_wire::airtime::ByteCost;
use tokio::time::Instant;

pub const PROBE_PACKET_COUNT: u8 = 5;
/// Only a fast device receives this many full packets in one aggregate frame, which lasts at most 5.5 ms.
const MIN_FAST_AGGREGATE_COUNT: u8 = 4;
/// The packets of one aggregate frame are read within this time.
const MAX_AGGREGATE_SPREAD: Duration = Duration::from_micros(200);
/// A single gap may be another station's transmission.
const MIN_SLOW_GAP_COUNT: usize = 2;

/// The delay of a packet of at least the first size shows its airtime, compared with a packet of the second.
const MIN_LONG_PACKET_BYTES: usize = 400;
const SHORT_PACKET_BYTES: usize = 100;
/// A device gets a probe once the delays of this many long packets in a row contradict its report.
const MAX_CONTRADICTION_COUNT: u32 = 6;
/// The packet of a slot has waited for no other station, so it counts as this many.
const SLOT_PACKET_WEIGHT: u32 = 3;
/// A phone that dozes gets its packets at the next beacon, all at once. So a short one precedes a probe by this time.
const WAKE_UP_TIME: Duration = Duration::from_millis(130);
/// The time between two probes of a device, which grows by the factor with each one.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(300);
const INTERVAL_GROWTH_FACTOR: u32 = 3;

/// All devices get a probe once this many have become slow, but not more often than the interval.
const MIN_SLOWDOWN_COUNT: u32 = 3;
const MIN_SURVEY_INTERVAL: Duration = Duration::from_secs(120);
/// Probes start this multiple of their mean airtime apart, which is averaged over the second number of reports.
const PROBE_PERIOD_MULTIPLE: u32 = 10;
const AIRTIME_AVERAGING_COUNT: u32 = 32;
const URGENT_PROBE_PERIOD_MULTIPLE: u32 = 2;
const INITIAL_PROBE_AIRTIME: Duration = Duration::from_millis(4);
const PROBE_BYTES: u64 = 1_500 * PROBE_PACKET_COUNT as u64;

/// The device's side.
#[derive(Default)]
pub struct RateMeter {
    /// For each aggregate frame of the current probe: its arrival, and the indexes of its first and last packet.
    frames: Vec<(Instant, u8, u8)>,
    was_fast: bool,
}

impl RateMeter {
    /// Returns the device's cost after the last packet of a conclusive probe. That of a fast device is [`ByteCost::MIN`].
    /// A process that has paused reads all packets at once, so a device that `is_slow` needs two fast probes in a row.
    pub fn record_packet(&mut self, now: Instant, index: u8, byte_count: usize, is_slow: bool) -> Option<ByteCost> {
        match self.frames.last_mut() {
            Some((_, _, last)) if *last >= index => self.frames = vec![(now, index, index)],
            Some((time, _, last)) if now - *time <= MAX_AGGREGATE_SPREAD => (*time, *last) = (now, index),
            _ => self.frames.push((now, index, index)),
        }
        if index != PROBE_PACKET_COUNT - 1 {
            return None;
        }
        let frames = std::mem::take(&mut self.frames);
        let costs = Vec::from_iter(frames.windows(2).map(|pair| {
            let ((start, _, previous), (end, _, last)) = (pair[0], pair[1]);
            ByteCost::from_transfer(u64::from(last - previous) * byte_count as u64, end - start)
        }));
        let has_long_frame = frames.iter().any(|&(_, first, last)| last - first + 1 >= MIN_FAST_AGGREGATE_COUNT);
        let is_fast = has_long_frame || costs.iter().any(|cost| !cost.is_slow());
        let was_fast = std::mem::replace(&mut self.was_fast, is_fast);
        if is_fast {
            (was_fast || !is_slow).then_some(ByteCost::MIN)
        } else {
            costs.iter().min().copied().filter(|_| costs.len() >= MIN_SLOW_GAP_COUNT)
        }
    }
}

/// When all devices of a server get probes, and when the next one may leave.
#[derive(Debug, Default)]
pub struct RateSurvey {
    start_time: Option<Instant>,
    /// Whether the connections have yet to learn of `start_time`.
    is_unannounced: bool,
    slowdown_count: u32,
    pub has_slow_devices: bool,
    /// Whether the cell has frames, in which an unmeasured slow device destroys the packets of the others.
    is_urgent: bool,
    /// Whether a pull needs the link, and measures its senders itself.
    pub is_restoring: bool,
    mean_airtime: Option<Duration>,
    next_probe_time: Option<Instant>,
}

impl RateSurvey {
    /// Does nothing soon after another survey.
    pub fn start_survey(&mut self, now: Instant) {
        if self.start_time.is_none_or(|time| now - time >= MIN_SURVEY_INTERVAL) {
            (self.start_time, self.is_unannounced, self.slowdown_count) = (Some(now), true, 0);
        }
    }

    /// Frames start a survey, or speed up the one that runs.
    pub fn set_urgent(&mut self, now: Instant, is_urgent: bool) {
        if !std::mem::replace(&mut self.is_urgent, is_urgent) && is_urgent {
            self.is_unannounced |= self.next_probe_time.take().is_some_and(|time| time > now);
            self.start_survey(now);
        }
    }

    pub fn take_announcement(&mut self) -> bool {
        std::mem::take(&mut self.is_unannounced)
    }

    fn allocate_probe_time(&mut self, now: Instant, cell_count: usize) -> Instant {
        let time = self.next_probe_time.unwrap_or(now).max(now);
        let multiple = if self.is_urgent { URGENT_PROBE_PERIOD_MULTIPLE } else { PROBE_PERIOD_MULTIPLE };
        let period = self.mean_airtime.unwrap_or(INITIAL_PROBE_AIRTIME) * multiple;
        self.next_probe_time = Some(time + period / cell_count.max(1) as u32);
        time
    }

    fn record_result(&mut self, now: Instant, previous: Option<ByteCost>, cost: ByteCost) {
        let mean = self.mean_airtime.get_or_insert(INITIAL_PROBE_AIRTIME);
        *mean = (*mean * (AIRTIME_AVERAGING_COUNT - 1) + cost.get_airtime(PROBE_BYTES)) / AIRTIME_AVERAGING_COUNT;
        if cost.is_slow() && !previous.is_some_and(ByteCost::is_slow) {
            self.slowdown_count += 1;
            if self.slowdown_count >= MIN_SLOWDOWN_COUNT && !self.is_restoring {
                self.start_survey(now);
            }
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum ProbeStep {
    WakeUp,
    Probe,
}

/// The server's side of one connection.
pub struct DeviceRate {
    /// The last report.
    pub cost: Option<ByteCost>,
    /// When the last probe left, or else when the connection opened.
    last_probe_time: Instant,
    /// The least time from the last probe to the next.
    probe_interval: Duration,
    /// When the next probe leaves, once it is needed.
    pub next_probe_time: Option<Instant>,
    is_awake: bool,
    contradiction_count: u32,
}

impl DeviceRate {
    pub fn new(now: Instant) -> Self {
        Self {
            cost: None,
            last_probe_time: now,
            probe_interval: Duration::ZERO,
            next_probe_time: None,
            is_awake: false,
            contradiction_count: 0,
        }
    }

    /// Records a packet of `byte_count` bytes that has taken `delay` longer than the quickest recent one.
    pub fn record_delay(&mut self, byte_count: usize, delay: Duration, has_slot: bool) {
        if byte_count >= MIN_LONG_PACKET_BYTES {
            let is_late = ByteCost::from_transfer((byte_count - SHORT_PACKET_BYTES) as u64, delay).is_slow();
            let is_contradiction = is_late != self.cost.is_some_and(ByteCost::is_slow);
            let weight = if has_slot { SLOT_PACKET_WEIGHT } else { 1 };
            self.contradiction_count =
                if is_contradiction { self.contradiction_count.saturating_add(weight) } else { 0 };
        }
    }

    /// Records the `report` of a packet. Returns whether the device needs a probe.
    pub fn record_report(&mut self, now: Instant, report: Option<ByteCost>, survey: &mut RateSurvey) -> bool {
        let was_probed = !self.probe_interval.is_zero();
        if let Some(cost) = report.filter(|&cost| self.cost != Some(cost)) {
            survey.has_slow_devices |= cost.is_slow();
            if was_probed {
                survey.record_result(now, self.cost, cost);
            }
            (self.cost, self.contradiction_count) = (report, 0);
        }
        let is_missing = report.is_none() && (was_probed || survey.start_time.is_some());
        (is_missing || self.contradiction_count >= MAX_CONTRADICTION_COUNT)
            && now - self.last_probe_time >= self.probe_interval
    }

    pub fn schedule_probe(&mut self, now: Instant, survey: &mut RateSurvey, cell_count: usize) {
        self.next_probe_time.get_or_insert_with(|| survey.allocate_probe_time(now, cell_count));
    }

    /// Replaces the time of a probe that an earlier, slower survey has set. The members of the ensemble go first.
    pub fn join_survey(&mut self, now: Instant, survey: &mut RateSurvey, cell_count: usize, is_member: bool) {
        if !self.is_awake {
            self.next_probe_time = Some(if is_member { now } else { survey.allocate_probe_time(now, cell_count) });
        }
    }

    /// Returns what must leave `now`.
    pub fn take_due_step(&mut self, now: Instant) -> Option<ProbeStep> {
        self.next_probe_time.take_if(|time| *time <= now)?;
        if !std::mem::take(&mut self.is_awake) {
            (self.next_probe_time, self.is_awake) = (Some(now + WAKE_UP_TIME), true);
            return Some(ProbeStep::WakeUp);
        }
        let interval = (self.probe_interval * INTERVAL_GROWTH_FACTOR).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
        (self.last_probe_time, self.probe_interval, self.contradiction_count) = (now, interval, 0);
        Some(ProbeStep::Probe)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKET_BYTES: usize = 1_500;

    /// `arrivals` has the index of each packet, and its time in microseconds.
    fn measure_cost(arrivals: &[(u8, u64)]) -> Option<ByteCost> {
        let (mut meter, start) = (RateMeter::default(), Instant::now());
        let record_packet =
            |&(index, micros)| meter.record_packet(start + Duration::from_micros(micros), index, PACKET_BYTES, false);
        arrivals.iter().map(record_packet).last()?
    }

    #[test]
    fn the_aggregate_frames_of_a_probe_show_the_cost() {
        assert_eq!(measure_cost(&[(0, 0), (1, 0), (2, 3_900), (3, 3_900), (4, 9_000)]), Some(1_300.into()));
        assert_eq!(measure_cost(&[(0, 0), (3, 18_000), (4, 27_000)]), Some(4_000.into()));
        assert_eq!(measure_cost(&[(0, 0), (1, 20_000), (2, 20_000), (4, 20_000)]), Some(ByteCost::MIN));
        assert_eq!(measure_cost(&[(0, 0), (1, 0), (2, 20_000), (3, 20_000), (4, 20_000)]), None);
    }

    #[test]
    fn a_slow_device_needs_two_fast_probes_in_a_row() {
        let (mut meter, now) = (RateMeter::default(), Instant::now());
        let costs = [(); 2].map(|()| {
            (0..PROBE_PACKET_COUNT).filter_map(|index| meter.record_packet(now, index, PACKET_BYTES, true)).last()
        });
        assert_eq!(costs, [None, Some(ByteCost::MIN)]);
    }

    #[test]
    fn late_long_packets_cause_probes_and_several_slowdowns_a_survey() {
        let (mut survey, now) = (RateSurvey::default(), Instant::now());
        let announcements = [(); MIN_SLOWDOWN_COUNT as usize].map(|()| {
            let mut rate = DeviceRate::new(now);
            let packet_count = (1..100).find(|_| {
                rate.record_delay(600, Duration::from_millis(2), false);
                rate.record_report(now, Some(ByteCost::MIN), &mut survey)
            });
            assert_eq!(packet_count, Some(MAX_CONTRADICTION_COUNT + 1));
            rate.schedule_probe(now, &mut survey, 1);
            let steps = [1, 1, 2].map(|multiple| rate.take_due_step(now + MIN_PROBE_INTERVAL * multiple));
            assert_eq!(steps, [Some(ProbeStep::WakeUp), None, Some(ProbeStep::Probe)]);
            assert!(!rate.record_report(now, Some(4_000.into()), &mut survey));
            survey.take_announcement()
        });
        assert_eq!(announcements, [false, false, true]);
    }
}

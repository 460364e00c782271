//! Detects stations that cannot hear each other, and paces their requests by the share of late packets.
//!
//! Such a cell collapses before it shows a queue. Its radios give up single packets, which a cell whose stations hear
//! each other does only through noise, and noise hits bursts too. journal/link-gate.md has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::access_point::CellId;
use pallas_wire::airtime::{LinkLoad, PacketCounts};
use pallas_wire::time::Instant;

/// Stations count as hidden once this many short packets are lost beyond the loss of bursts and this further share.
const DETECTION_LOSS_COUNT: f64 = 50.0;
const LOSS_TOLERANCE: f64 = 0.06;
/// Bursts may be too rare to show the usual loss of Wi-Fi.
const MIN_USUAL_LOSS: f64 = 0.02;
/// Short packets show it too, up to the first value. It is averaged over this many, while at most the share is late.
const MAX_USUAL_LOSS: f64 = 0.12;
const NOISE_AVERAGING_COUNT: f64 = 2_000.0;
const MAX_CALM_LATE_SHARE: f64 = 0.03;
/// A paced cell yields little further evidence, and an overload can look like hidden stations. So a verdict ends by
/// trial, and lasts this many times longer whenever a trial fails.
const MIN_VERDICT_LIFETIME: Duration = Duration::from_secs(15);
const MAX_VERDICT_LIFETIME: Duration = Duration::from_hours(2);
const LIFETIME_GROWTH_FACTOR: u32 = 8;
/// Without slow devices, the trial of a cell with few devices or packets is harmless. It starts this long after the
/// last evidence, and twice as late after each failed one, up to the exponent.
const QUIET_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_QUIET_TIMEOUT_EXPONENT: u32 = 3;
const MAX_QUIET_PACKETS_PER_SECOND: f64 = 200.0;
/// A trial keeps the pace, but has no frames.
const TRIAL_DURATION: Duration = Duration::from_secs(30);
/// Stations that hear each other lose packets only after long waits, and noise delays none. So the evidence is
/// conclusive once this many packets are lost beside late ones, beyond the queued ones and this further share.
const CONCLUSIVE_LOSS_COUNT: f64 = 50.0;
const CONCLUSIVE_LOSS_TOLERANCE: f64 = 0.1;
const LOSSES_PER_LATE_PACKET: u64 = 2;
/// Many stations that hear each other lose up to this share when their load jumps, until a pace has lasted this long.
const MAX_ONSET_LOSS: f64 = 0.35;
const ONSET_DURATION: Duration = Duration::from_secs(2);
/// The onset of an overload can yield some such evidence, so only this many times as much gives a long lifetime.
const LASTING_EVIDENCE_COUNT: u32 = 3;
/// The least lifetime of such a verdict, and of one that the last server has made.
const CONCLUSIVE_VERDICT_LIFETIME: Duration = Duration::from_mins(10);
const HINTED_VERDICT_LIFETIME: Duration = Duration::from_mins(2);
/// Many stations that hear each other lose packets too, in an overload that a pace ends within the first time. So a
/// crowded site starts with a trial, and gets frames if the evidence recurs before the second.
const OVERLOAD_DURATION: Duration = Duration::from_secs(4);
const SUSPICION_LIFETIME: Duration = Duration::from_secs(120);
/// A new server takes over the verdict of the last one from this many devices.
const MIN_HINT_COUNT: u64 = 3;
/// The state of a cell without packets is discarded after this time.
const CELL_LIFETIME: Duration = Duration::from_secs(60);

/// The pace is adapted after this time and this many packets.
const ADAPTATION_INTERVAL: Duration = Duration::from_millis(100);
const MIN_ADAPTATION_PACKET_COUNT: u64 = 10;
/// With a higher share, the repetitions of a window often extend into the slots.
const TARGET_LATE_SHARE: f64 = 0.12;
const GAIN: f64 = 0.3;
/// The gain while the mean over this many adaptations is calm.
const CALM_GAIN: f64 = 1.5;
const LATE_AVERAGING_COUNT: f64 = 4.0;
/// A pace below the usual time between two requests has little effect, so its sum with this time is what is scaled.
const PACE_OFFSET: Duration = Duration::from_millis(500);
/// Devices learn the pace from replies, so the delay of the loop grows with it, and the gain falls from this pace on.
const FULL_GAIN_PACE: Duration = Duration::from_millis(300);
const MIN_PACE: Duration = Duration::from_millis(10);
const INITIAL_PACE: Duration = Duration::from_millis(400);
const RESTORING_PACE: Duration = Duration::from_millis(400);
/// At this pace, the requests of all devices fit into any cell.
const MAX_PACE_PER_DEVICE: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
pub(super) struct SiteShape {
    pub cell_device_count: usize,
    pub is_crowded: bool,
    pub is_restoring: bool,
    pub has_slow_devices: bool,
}

#[derive(Default)]
struct CellContention {
    pace: Duration,
    /// The cumulative sum of the excess losses.
    excess_loss_count: f64,
    /// The start of the current adaptation, and the packets since.
    adaptation: (Instant, PacketCounts),
    /// The same for conclusive evidence.
    conclusive_loss_count: f64,
    /// The loss while hardly any packet is late.
    calm_loss: f64,
    mean_late_share: f64,
    /// During the last adaptation.
    packets_per_second: f64,
}

impl CellContention {
    /// Returns the packets of the current adaptation once it is complete, and starts the next.
    fn take_counts(&mut self, now: Instant, counts: PacketCounts) -> Option<PacketCounts> {
        self.adaptation.1 += counts;
        let (start_time, counts) = self.adaptation;
        (now - start_time >= ADAPTATION_INTERVAL && counts.total >= MIN_ADAPTATION_PACKET_COUNT).then(|| {
            self.adaptation = (now, PacketCounts::default());
            self.packets_per_second = counts.total as f64 / (now - start_time).as_secs_f64();
            counts
        })
    }

    /// Returns the share of `counts` that is lost beyond the noise. It is at most a multiple of the late ones.
    fn record_losses(&mut self, counts: PacketCounts, burst_loss: f64, is_onset: bool) -> f64 {
        let total = counts.total as f64;
        if counts.late as f64 <= total * MAX_CALM_LATE_SHARE {
            let weight = total / (total + NOISE_AVERAGING_COUNT);
            self.calm_loss += weight * (counts.lost as f64 / total - self.calm_loss);
        }
        let noise = self.calm_loss.max(burst_loss).clamp(MIN_USUAL_LOSS, MAX_USUAL_LOSS);
        let lost_count = count_collision_losses(counts) as f64;
        self.excess_loss_count = (self.excess_loss_count + lost_count - total * (noise + LOSS_TOLERANCE)).max(0.0);
        let explained_count = counts.queued as f64 + total * CONCLUSIVE_LOSS_TOLERANCE;
        let explained_count = explained_count.max(if is_onset { total * MAX_ONSET_LOSS } else { 0.0 });
        self.conclusive_loss_count = (self.conclusive_loss_count + lost_count - explained_count).max(0.0);
        lost_count / total - noise
    }

    /// The first requests after a restore all come at once, so the pace does not fall while the server restores.
    fn adapt_pace(&mut self, late_share: f64, site: SiteShape) {
        self.mean_late_share += (late_share - self.mean_late_share) / LATE_AVERAGING_COUNT;
        let gain = if self.mean_late_share.max(late_share) < MAX_CALM_LATE_SHARE { CALM_GAIN } else { GAIN };
        let gain = gain / self.pace.div_duration_f64(FULL_GAIN_PACE).max(1.0).sqrt();
        let pace = (self.pace + PACE_OFFSET).mul_f64((gain * (late_share - TARGET_LATE_SHARE)).exp());
        let pace = if site.is_restoring { RESTORING_PACE } else { pace.saturating_sub(PACE_OFFSET) };
        self.pace = pace.clamp(MIN_PACE, FULL_GAIN_PACE.max(MAX_PACE_PER_DEVICE * site.cell_device_count as u32));
    }
}

/// Noise causes no lateness, and a loss shows only with the next packet of its device, when its cause may have ended.
fn count_collision_losses(counts: PacketCounts) -> u64 {
    counts.lost.min(LOSSES_PER_LATE_PACKET * counts.late)
}

/// All cells share one phase of the frames, so the verdict is that of the whole site.
#[derive(Default)]
pub(super) struct Contention {
    /// When the verdict ends, and its trial starts.
    hidden_until: Option<Instant>,
    verdict_lifetime: Duration,
    /// How often the evidence has been conclusive since the pace has started.
    conclusive_count: u32,
    /// The number of trials in a row that have failed.
    failed_trial_count: u32,
    /// When a trial would last have been needless or harmful.
    quiet_since: Instant,
    cells: BTreeMap<CellId, CellContention>,
}

impl Contention {
    pub fn has_hidden_stations(&self, now: Instant) -> bool {
        self.hidden_until.is_some_and(|time| now < time)
    }

    pub fn is_pacing(&self, now: Instant) -> bool {
        self.hidden_until.is_some_and(|time| now < time + TRIAL_DURATION)
    }

    /// Returns the mean time between two requests of a device.
    pub fn get_pace(&self, now: Instant, cell: CellId) -> Duration {
        self.cells.get(&cell).filter(|_| self.is_pacing(now)).map_or(Duration::ZERO, |cell| cell.pace)
    }

    pub fn record_load(&mut self, now: Instant, load: &LinkLoad, site: SiteShape) {
        let (is_hidden, was_pacing) = (self.has_hidden_stations(now), self.is_pacing(now));
        let is_hinted = self.hidden_until.is_none() && load.hidden_hint_count >= MIN_HINT_COUNT;
        let has_settled_pace = was_pacing && self.hidden_until.is_some_and(|time| now >= time + ONSET_DURATION);
        let is_onset = site.is_crowded && !is_hidden && !has_settled_pace;
        let (mut has_evidence, mut is_conclusive) = (is_hinted, false);
        self.cells.retain(|_, cell| now - cell.adaptation.0 < CELL_LIFETIME);
        for &(cell, counts) in &load.packet_counts {
            let cell = self.cells.entry(cell).or_insert_with(|| CellContention {
                pace: INITIAL_PACE,
                adaptation: (now, PacketCounts::default()),
                ..CellContention::default()
            });
            let Some(counts) = cell.take_counts(now, counts) else { continue };
            let excess_loss = cell.record_losses(counts, load.burst_loss, is_onset);
            // Without frames, packets are also late behind the long ones of stations that they hear.
            let late_share = match is_hidden {
                true => (counts.late + count_collision_losses(counts)) as f64 / counts.total as f64,
                false => TARGET_LATE_SHARE * excess_loss.max(0.0) / LOSS_TOLERANCE,
            };
            cell.adapt_pace(late_share.min(1.0), site);
            tracing::trace!(?now, ?counts, pace = ?cell.pace, "adapted the pace of requests");
            if cell.excess_loss_count >= DETECTION_LOSS_COUNT || cell.conclusive_loss_count >= CONCLUSIVE_LOSS_COUNT {
                if cell.conclusive_loss_count >= CONCLUSIVE_LOSS_COUNT {
                    (is_conclusive, cell.conclusive_loss_count) = (true, 0.0);
                }
                (has_evidence, cell.excess_loss_count) = (true, 0.0);
                cell.pace = if was_pacing { cell.pace } else { INITIAL_PACE };
            }
        }
        if has_evidence && !is_hidden && !is_hinted && !is_conclusive && site.is_crowded && !site.is_restoring {
            has_evidence = self
                .hidden_until
                .is_some_and(|time| (time + OVERLOAD_DURATION..time + SUSPICION_LIFETIME).contains(&now));
            if self.hidden_until.is_none_or(|time| now >= time + SUSPICION_LIFETIME) {
                tracing::info!("many packets are lost, so the requests of devices are paced");
                (self.hidden_until, self.verdict_lifetime) = (Some(now), Duration::ZERO);
            }
        }
        if has_evidence && !is_hidden {
            tracing::info!("some devices cannot hear each other, so their packets are paced");
            let has_trial_failed =
                self.hidden_until.is_some_and(|time| now < time + TRIAL_DURATION + self.verdict_lifetime);
            // The first trial of a crowded site follows no verdict.
            self.failed_trial_count =
                if has_trial_failed && !self.verdict_lifetime.is_zero() { self.failed_trial_count + 1 } else { 0 };
            let lifetime =
                if has_trial_failed { self.verdict_lifetime * LIFETIME_GROWTH_FACTOR } else { Duration::ZERO };
            self.verdict_lifetime = lifetime.clamp(MIN_VERDICT_LIFETIME, MAX_VERDICT_LIFETIME);
        }
        self.conclusive_count = if was_pacing { self.conclusive_count } else { 0 } + u32::from(is_conclusive);
        // A small site yields little evidence and causes no overload, and its slow devices would collapse in each trial.
        let is_fragile = is_hidden && site.has_slow_devices && !site.is_crowded;
        if (is_conclusive && self.conclusive_count >= LASTING_EVIDENCE_COUNT)
            || (is_fragile && self.verdict_lifetime < CONCLUSIVE_VERDICT_LIFETIME)
        {
            has_evidence = true;
            self.verdict_lifetime = self.verdict_lifetime.max(CONCLUSIVE_VERDICT_LIFETIME);
        } else if is_hinted {
            self.verdict_lifetime = HINTED_VERDICT_LIFETIME;
        }
        if has_evidence || (is_hidden && site.is_restoring) {
            self.hidden_until = Some(now + self.verdict_lifetime);
        }
        self.end_quiet_verdict(now, has_evidence, site);
    }

    fn end_quiet_verdict(&mut self, now: Instant, has_evidence: bool, site: SiteShape) {
        let is_busy = self.cells.values().any(|cell| cell.packets_per_second > MAX_QUIET_PACKETS_PER_SECOND);
        let timeout = QUIET_TIMEOUT * (1 << self.failed_trial_count.min(MAX_QUIET_TIMEOUT_EXPONENT));
        if has_evidence || site.is_restoring || site.has_slow_devices || (site.is_crowded && is_busy) {
            self.quiet_since = now;
        } else if self.has_hidden_stations(now) && now - self.quiet_since >= timeout {
            self.hidden_until = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const CELLS: [CellId; 2] = [CellId::Frequency(2412), CellId::Frequency(2437)];
    const SITE: SiteShape =
        SiteShape { cell_device_count: 400, is_crowded: false, is_restoring: false, has_slow_devices: false };
    const CLEAN: PacketCounts = PacketCounts { total: 100, lost: 2, late: 0, queued: 0 };
    const COLLAPSING: PacketCounts = PacketCounts { total: 100, lost: 30, late: 40, queued: 30 };

    /// Reports `counts` for the two cells every 100 ms during `seconds`, and returns the end of that time.
    fn record_seconds(contention: &mut Contention, seconds: Range<u64>, counts: [PacketCounts; 2]) -> Instant {
        let load = LinkLoad { packet_counts: Vec::from_iter(CELLS.into_iter().zip(counts)), ..LinkLoad::default() };
        for tick in seconds.start * 10..seconds.end * 10 {
            contention.record_load(Instant(Duration::from_millis(100 * tick)), &load, SITE);
        }
        Instant(Duration::from_secs(seconds.end))
    }

    #[test]
    fn only_the_contended_cell_gets_a_long_pace() {
        let mut contention = Contention::default();
        let now = record_seconds(&mut contention, 0..5, [COLLAPSING, CLEAN]);
        assert_eq!(CELLS.map(|cell| contention.get_pace(now, cell)), [Duration::from_millis(1_600), MIN_PACE]);
    }

    #[test]
    fn a_verdict_ends_in_a_paced_trial_and_lasts_longer_if_that_fails() {
        let mut contention = Contention::default();
        record_seconds(&mut contention, 0..1, [COLLAPSING, CLEAN]);
        let now = record_seconds(&mut contention, 1..20, [CLEAN; 2]);
        assert_eq!((contention.has_hidden_stations(now), contention.is_pacing(now)), (false, true));

        let now = record_seconds(&mut contention, 20..21, [COLLAPSING, CLEAN]);
        assert!(contention.has_hidden_stations(now + 4 * MIN_VERDICT_LIFETIME));
        let now = record_seconds(&mut contention, 21..200, [CLEAN; 2]);
        assert!(!contention.is_pacing(now));
    }

    #[test]
    fn a_crowded_site_gets_frames_only_if_the_pace_does_not_end_its_losses() {
        let load = LinkLoad { packet_counts: vec![(CELLS[0], COLLAPSING)], ..LinkLoad::default() };
        let states = [2, 6].map(|seconds| {
            let (mut contention, now) = (Contention::default(), Instant(Duration::from_secs(seconds)));
            for time in (0..seconds * 10).map(|tick| Instant(Duration::from_millis(100 * tick))) {
                contention.record_load(time, &load, SiteShape { is_crowded: true, ..SITE });
            }
            (contention.is_pacing(now), contention.has_hidden_stations(now))
        });
        assert_eq!(states, [(true, false), (true, true)]);
    }

    #[test]
    fn only_losses_beside_late_packets_and_without_a_queue_give_frames_at_once_and_for_long() {
        let unqueued = PacketCounts { lost: 50, queued: 10, ..COLLAPSING };
        let verdicts = [unqueued, COLLAPSING, PacketCounts { late: 0, queued: 0, ..COLLAPSING }].map(|counts| {
            let mut contention = Contention::default();
            let load = LinkLoad { packet_counts: vec![(CELLS[0], counts)], ..LinkLoad::default() };
            for time in (0..30).map(|tick| Instant(Duration::from_millis(100 * tick))) {
                contention.record_load(time, &load, SiteShape { is_crowded: true, ..SITE });
            }
            contention.has_hidden_stations(Instant(CONCLUSIVE_VERDICT_LIFETIME))
        });
        assert_eq!(verdicts, [true, false, false]);
    }

    #[test]
    fn a_short_overload_of_a_crowded_site_gives_no_frames() {
        let counts = PacketCounts { queued: 10, ..COLLAPSING };
        let (mut contention, load) =
            (Contention::default(), LinkLoad { packet_counts: vec![(CELLS[0], counts)], ..LinkLoad::default() });
        for time in (0..20).map(|tick| Instant(Duration::from_millis(100 * tick))) {
            contention.record_load(time, &load, SiteShape { is_crowded: true, ..SITE });
        }
        assert!(!contention.has_hidden_stations(Instant(ONSET_DURATION)));
    }

    #[test]
    fn noise_does_not_fail_a_trial() {
        let mut contention = Contention::default();
        record_seconds(&mut contention, 0..1, [COLLAPSING, CLEAN]);
        let now = record_seconds(&mut contention, 1..30, [PacketCounts { lost: 15, ..CLEAN }, CLEAN]);
        assert!(!contention.has_hidden_stations(now));
    }

    #[test]
    fn a_lasting_verdict_ends_early_only_in_a_quiet_cell_of_fast_devices() {
        let (crowded, slow) = (SiteShape { is_crowded: true, ..SITE }, SiteShape { has_slow_devices: true, ..SITE });
        let verdicts = [(SITE, 100), (crowded, 10), (crowded, 100), (slow, 10)].map(|(site, total)| {
            let mut contention = Contention::default();
            for tick in 0..300 {
                let counts = if tick < 100 {
                    PacketCounts { queued: 0, ..COLLAPSING }
                } else {
                    PacketCounts { total, ..PacketCounts::default() }
                };
                let load = LinkLoad { packet_counts: vec![(CELLS[0], counts)], ..LinkLoad::default() };
                contention.record_load(Instant(Duration::from_millis(100 * tick)), &load, site);
            }
            contention.has_hidden_stations(Instant(Duration::from_secs(30)))
        });
        assert_eq!(verdicts, [false, false, true, true]);
    }

    #[test]
    fn the_verdict_of_a_small_site_lasts_once_it_has_slow_devices() {
        let mut contention = Contention::default();
        let now = record_seconds(&mut contention, 0..1, [COLLAPSING, CLEAN]);
        contention.record_load(now, &LinkLoad::default(), SiteShape { has_slow_devices: true, ..SITE });
        assert!(contention.has_hidden_stations(now + CONCLUSIVE_VERDICT_LIFETIME / 2));
    }
}

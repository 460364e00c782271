//! Which of equally dependable devices belong in the ensemble: those with little wear today, then the nearest.
//!
//! Every write and confirmed read waits for w members, and each member fsyncs every batch.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::ids::{BatchPosition, Member};
use pallas_wire::time::Instant;

/// A member on battery is replaced after this many batches, about an hour at peak load, if another has stored fewer.
pub(super) const BATCHES_PER_TURN: u64 = 100_000;
const WEAR_PERIOD: Duration = Duration::from_secs(24 * 60 * 60);

/// Round trips are comparable only if they were measured under the same load.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(3);
/// With fewer measured devices for each member, there is too little choice for a change to pay.
const MIN_SAMPLES_PER_MEMBER: usize = 3;
/// A member stays near while its round trip is within this multiple of the limit for others, plus the margin.
const MEMBER_LIMIT_FACTOR: f64 = 1.25;
const MEMBER_LIMIT_MARGIN: Duration = Duration::from_millis(3);

/// The time in which near devices answer a survey. The ranks are then compared once.
pub(super) const SURVEY_DURATION: Duration = Duration::from_millis(400);

/// A greater rank is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EnsembleRank {
    turn_count: Reverse<u64>,
    is_near: bool,
}

#[derive(Clone, Copy)]
struct RoundTrips {
    latest: Duration,
    previous: Duration,
    measured_at: Instant,
}

#[derive(Default)]
pub struct EnsembleRanking {
    round_trips: BTreeMap<Member, RoundTrips>,
    /// The longest round trip of the nearest possible ensemble.
    near_limit: Option<Duration>,
    batch_counts: BTreeMap<Member, u64>,
    counted_position: Option<BatchPosition>,
    wear_period_start: Instant,
    survey_end: Option<Instant>,
    /// Whether the current selection may change the ensemble only to improve its ranks.
    pub allows_improvement: bool,
}

impl EnsembleRanking {
    pub fn record_round_trip(&mut self, now: Instant, member: Member, latest: Duration) {
        let previous = self.round_trips.get(&member).map_or(latest, |known| known.latest);
        self.round_trips.insert(member, RoundTrips { latest, previous, measured_at: now });
    }

    /// Charges the batches up to `saved_position` to `members`, and ranks for an ensemble of `ensemble_size`.
    pub fn update_ranks(
        &mut self,
        now: Instant,
        members: &[Member],
        saved_position: BatchPosition,
        ensemble_size: usize,
    ) {
        if now - self.wear_period_start >= WEAR_PERIOD {
            (self.batch_counts, self.wear_period_start) = (BTreeMap::new(), now);
        }
        let counted_position = self.counted_position.replace(saved_position).unwrap_or(saved_position);
        let batch_count = saved_position.0.saturating_sub(counted_position.0);
        for &member in members {
            *self.batch_counts.entry(member).or_default() += batch_count;
        }
        self.allows_improvement = self.survey_end.take_if(|end| *end <= now).is_some();
        self.round_trips.retain(|_, sample| now - sample.measured_at < SAMPLE_LIFETIME);
        let mut samples: Vec<Duration> = self.round_trips.values().map(|sample| sample.latest).collect();
        self.near_limit = (samples.len() > MIN_SAMPLES_PER_MEMBER * ensemble_size)
            .then(|| *samples.select_nth_unstable(ensemble_size).1);
    }

    pub fn get_rank(&self, member: Member, is_member: bool, is_charging: bool, is_stable: bool) -> EnsembleRank {
        let batch_count = self.batch_counts.get(&member).filter(|_| !is_charging).unwrap_or(&0);
        // Among other devices, it matters more that the members do not leave together.
        let is_near = is_stable
            && self.near_limit.zip(self.round_trips.get(&member)).is_some_and(|(limit, sample)| {
                // One lost packet must not evict a member.
                let member_limit = limit.mul_f64(MEMBER_LIMIT_FACTOR) + MEMBER_LIMIT_MARGIN;
                sample.latest <= limit || (is_member && sample.latest.min(sample.previous) <= member_limit)
            });
        EnsembleRank { turn_count: Reverse(batch_count / BATCHES_PER_TURN), is_near }
    }

    pub fn count_samples(&self) -> usize {
        self.round_trips.len()
    }

    pub fn start_survey(&mut self, now: Instant) {
        self.survey_end = Some(now + SURVEY_DURATION);
    }
}

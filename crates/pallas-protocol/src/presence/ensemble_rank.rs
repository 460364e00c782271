//! Which of equally dependable devices belong in the ensemble: those with little wear today, then the nearest.
//!
//! Every write and confirmed read waits for w members, and each member fsyncs every batch.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use crate::ids::{BatchPosition, Member};
use crate::time::Instant;

/// A member on battery is replaced after this many batches, about an hour at peak load, if another has stored fewer.
const BATCHES_PER_TURN: u64 = 100_000;
const WEAR_PERIOD: Duration = Duration::from_secs(24 * 60 * 60);

/// Round trips are comparable only if they were measured under the same load.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(3);
/// With fewer measured devices for each member, there is too little choice for a change to pay.
const MIN_SAMPLES_PER_MEMBER: usize = 3;
/// A member stays near while its round trip is within this multiple of the limit for others, plus the margin.
const MEMBER_LIMIT_FACTOR: f64 = 1.25;
const MEMBER_LIMIT_MARGIN: Duration = Duration::from_millis(3);

/// The time in which near devices answer a survey. The ranks are then compared once.
const SURVEY_DURATION: Duration = Duration::from_millis(400);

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

    pub fn start_survey(&mut self, now: Instant) {
        self.survey_end = Some(now + SURVEY_DURATION);
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::signing::PublicKey;

    use super::*;
    use crate::archive::message::HolderResponse;
    use crate::archive::{Archive, ArchiveConfig, ArchiveRoot};
    use crate::ids::{Epoch, LogPoint, StoreId};
    use crate::presence::selection::create_ensemble;

    const NOW: Instant = Instant(Duration::ZERO);

    fn start_archive() -> (Archive, Vec<Member>) {
        let mut archive = Archive::new(ArchiveConfig::default(), 0);
        archive.start_epoch(NOW, Epoch::default(), ArchiveRoot::default());
        let create_member = |index| Member { device_key: PublicKey([index; 32]), store_id: StoreId::default() };
        let members: Vec<Member> = (0..60).map(create_member).collect();
        members.iter().for_each(|&member| archive.on_online(NOW, member, "device".into()));
        (archive, members)
    }

    fn select_after_survey(archive: &mut Archive, current: &[Member]) -> Option<Vec<Member>> {
        archive.start_survey(NOW);
        Some(archive.select_ensemble(NOW + SURVEY_DURATION, Some(&create_ensemble(current.to_vec())))?.members)
    }

    #[test]
    fn distant_members_are_replaced_by_the_nearest_devices() {
        let (mut archive, members) = start_archive();
        for (&member, milliseconds) in members.iter().zip(10..) {
            archive.record_round_trip(NOW, member, Duration::from_millis(milliseconds));
        }
        assert_eq!(select_after_survey(&mut archive, &members[4..16]), None);
        let selected = select_after_survey(&mut archive, &members[48..]).unwrap();
        assert!(selected.iter().all(|member| members[..=12].contains(member)));
    }

    #[test]
    fn members_on_battery_are_replaced_after_their_turn() {
        let (mut archive, members) = start_archive();
        let current = &members[..12];
        archive.on_message(NOW, members[0], HolderResponse::Capacity { free_bytes: 1 << 30, is_charging: true });
        assert_eq!(select_after_survey(&mut archive, current), None);

        archive.on_saved(NOW, LogPoint { batch: BatchPosition(BATCHES_PER_TURN), ..LogPoint::default() }, 0);
        let mut kept = select_after_survey(&mut archive, current).unwrap();
        kept.retain(|member| current.contains(member));
        assert_eq!(kept, [members[0]]);
    }
}

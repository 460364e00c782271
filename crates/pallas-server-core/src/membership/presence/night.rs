//! Predicts who can resume the site after hours in which too few devices are awake for any quorum.

use pallas_wire::quorum::{GENESIS_VOTER_COUNT, get_voter_quorum};

use super::Presence;
use super::history::{SLOT_COUNT, SLOTS_PER_DAY};

/// How long before such hours the voters move to the devices that will be there afterwards.
const HANDOVER_SLOTS: u64 = 3;
/// A device must be expected within this many slots of their end.
const RETURN_SLOTS: u64 = 2;
/// The night consists of the slots whose mean online count exceeds the lowest of the day by less than this.
const NIGHT_COUNT_TOLERANCE: f64 = 3.0;

impl Presence {
    /// Returns whether hours without a quorum have begun or are near. Judges by the same time of the past days.
    pub fn is_quorum_loss_expected(&self) -> bool {
        self.devices.values().any(|device| device.session.is_expected_after_quorum_loss)
    }

    pub(super) fn predict_quorum_loss(&mut self) {
        let current_slot = self.current_slot();
        let ages = (SLOTS_PER_DAY..SLOT_COUNT as u64).step_by(SLOTS_PER_DAY as usize);
        let past_slots = Vec::from_iter(ages.filter_map(|age| current_slot.checked_sub(age)));
        let estimate_online_count = |offset: u64| {
            let (mut mean, mut variance) = (0.0, 0.0);
            for device in self.devices.values() {
                for slot in &past_slots {
                    let share = (f64::from(device.history.get_online_seconds(slot + offset))
                        / f64::from(self.slot_seconds))
                    .min(1.0);
                    mean += share / past_slots.len() as f64;
                    variance += share * (1.0 - share) / past_slots.len() as f64;
                }
            }
            (mean, mean - 2.0 * f64::sqrt(variance))
        };
        let counts = Vec::from_iter((0..SLOTS_PER_DAY).map(estimate_online_count));
        let min_mean = counts.iter().map(|(mean, _)| *mean).fold(f64::INFINITY, f64::min);
        let lacks_quorum = |offset: &u64| {
            let (mean, lower_bound) = counts[*offset as usize];
            lower_bound < get_voter_quorum(GENESIS_VOTER_COUNT) as f64 && mean < min_mean + NIGHT_COUNT_TOLERANCE
        };
        let start = (0..=HANDOVER_SLOTS).find(lacks_quorum);
        let end = start.and_then(|start| (start..SLOTS_PER_DAY - RETURN_SLOTS).find(|offset| !lacks_quorum(offset)));
        for device in self.devices.values_mut() {
            device.session.is_expected_after_quorum_loss = end.is_some_and(|end| {
                let has_returned = |slot: &&u64| {
                    (end..end + RETURN_SLOTS).any(|offset| device.history.get_online_seconds(*slot + offset) > 0)
                };
                3 * past_slots.iter().filter(has_returned).count() > 2 * past_slots.len()
            });
        }
    }
}

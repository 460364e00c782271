//! The ensemble's space for batches (rules B2 and B4). Devices account for it apart from the space for stripes.

use super::allowance::Demand;
use crate::archive::MAX_DEVICE_BYTES;
use crate::context::Context;
use crate::membership::presence::Presence;
use crate::membership::selection::MIN_ENSEMBLE_SIZE;
use crate::tail::Replicator;

/// What a batch takes on a member besides its writes.
const BATCH_OVERHEAD_BYTES: u64 = 512;

/// Returns the size of the batches that w members of the ensemble have space for.
pub fn measure_tail_free_bytes(presence: &Presence, replicator: &Replicator) -> u64 {
    let ensemble = &replicator.extent().ensemble;
    let mut free_sizes: Vec<u64> =
        ensemble.members.iter().map(|&member| presence.get_tail_free_bytes(presence.get_holder_id(member))).collect();
    free_sizes.sort_unstable();
    get_usable_bytes(free_sizes[free_sizes.len() - ensemble.write_quorum]) * ensemble.data_count as u64
}

/// Reports lag by up to a sixteenth, and stores have overhead.
fn get_usable_bytes(reported_bytes: u64) -> u64 {
    (reported_bytes.min(MAX_DEVICE_BYTES) / 5 * 4).saturating_sub(BATCH_OVERHEAD_BYTES)
}

/// Has the members replaced that lack the space for `demand` even after a seal has freed `sealable_bytes`, if enough
/// devices have it.
pub fn replace_full_members(context: &mut Context, replicator: &Replicator, demand: Demand, sealable_bytes: u64) {
    let (presence, required_bytes) = (&mut context.presence, demand.get_required_tail_bytes());
    let has_space =
        |presence: &Presence, holder| get_usable_bytes(presence.get_tail_free_bytes(holder)) >= required_bytes;
    let candidates = presence.iter().filter(|&(holder, device)| device.is_eligible() && has_space(presence, holder));
    if measure_tail_free_bytes(presence, replicator) + sealable_bytes >= required_bytes
        || candidates.count() < MIN_ENSEMBLE_SIZE
    {
        return;
    }
    let members = &replicator.extent().ensemble.members;
    let mut holders: Vec<_> = members.iter().map(|&member| presence.get_holder_id(member)).collect();
    if !demand.is_bulk() {
        // Otherwise one device without space for a record would replace another, again and again.
        let eligible = presence.iter().filter(|(holder, device)| device.is_eligible() && !holders.contains(holder));
        holders.extend(Vec::from_iter(eligible.map(|(holder, _)| holder)));
    }
    for holder in holders {
        if !has_space(presence, holder) {
            presence.record_failure(context.now, holder);
        }
    }
}

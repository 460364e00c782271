//! The ensemble's space for batches (rules B2 and B4). Devices account for it apart from the space for stripes.

use super::allowance::Demand;
use crate::archive::MAX_DEVICE_BYTES;
use crate::membership::presence::Presence;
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

/// Returns the space that each member of any ensemble must report so that it can take `demand`.
pub fn get_required_member_bytes(demand: Demand) -> u64 {
    (demand.get_required_tail_bytes() + BATCH_OVERHEAD_BYTES).div_ceil(4) * 5
}

//! The rules of a server that serves before its disk has every stripe.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::hash::Hash;
use pallas_server_core::archive::Manifest;
use pallas_wire::ids::Epoch;
use pallas_wire::stripe::{FragmentId, HolderId};

use super::{FAULT_BOUND, Holder};
use crate::environment::Environment;
use crate::violation::Check;

#[derive(Default)]
pub(crate) struct PartialCopyMonitor {
    /// The holders on which each fragment was intact when they began to compute digests for an epoch.
    intact_fragments: BTreeMap<Epoch, BTreeMap<FragmentId, BTreeSet<HolderId>>>,
}

impl PartialCopyMonitor {
    /// Records that `device` has received a request of `epoch` for digests.
    pub fn record_request(&mut self, device: Holder<'_>, epoch: Epoch) {
        let ids = device.storage.list_fragments().into_iter().map(|(id, _)| id);
        for id in ids.filter(|&id| device.storage.has_fragment(id)) {
            self.intact_fragments.entry(epoch).or_default().entry(id).or_default().insert(device.id);
        }
    }

    /// Requires that each stripe for which `has_file` is false really had a margin of 2f on the holders that `epoch` asked.
    pub fn check_remote_stripes(
        &self,
        environment: &mut Environment,
        epoch: Epoch,
        manifest: &Manifest,
        has_file: impl Fn(Hash) -> bool,
    ) {
        let intact = self.intact_fragments.get(&epoch);
        for stripe in manifest.iter_required_stripes().filter(|stripe| !has_file(stripe.hash())) {
            let mut counts = BTreeMap::<HolderId, usize>::new();
            for location in &stripe.locations {
                let holders = intact.and_then(|holders| holders.get(&stripe.get_fragment_id(location.index)));
                // A store that has taken a new id may answer for the holder id that it had before (rule I2).
                if let Some(&holder) = holders.and_then(|holders| holders.get(&location.holder).or(holders.first())) {
                    *counts.entry(holder).or_default() += 1;
                }
            }
            let mut counts = Vec::from_iter(counts.into_values());
            counts.sort_unstable();
            let is_verified = counts.iter().rev().skip(2 * FAULT_BOUND).sum::<usize>() >= stripe.data_count.into();
            let description = format_args!("stripe {:?} is neither local nor verified in place", stripe.content.hash);
            environment.require(Check::NoPartialData, is_verified, description);
        }
    }
}

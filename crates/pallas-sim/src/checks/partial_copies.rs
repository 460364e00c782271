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
    /// The fragments that were intact when their stores began to compute digests for an epoch, under each holder id that
    /// the store has had. The value is the store's current holder id.
    intact_fragments: BTreeMap<Epoch, BTreeMap<(HolderId, FragmentId), HolderId>>,
}

impl PartialCopyMonitor {
    /// Records that `device` has received a request of `epoch` for digests. Its store may answer for any of
    /// `holder_ids`, which it has had (rule I2).
    pub fn record_request(&mut self, device: Holder<'_>, holder_ids: &BTreeSet<HolderId>, epoch: Epoch) {
        let intact = self.intact_fragments.entry(epoch).or_default();
        let ids = device.storage.list_fragments().into_iter().map(|(id, _)| id);
        for id in ids.filter(|&id| device.storage.has_fragment(id)) {
            intact.insert((device.id, id), device.id);
            for &holder_id in holder_ids {
                intact.entry((holder_id, id)).or_insert(device.id);
            }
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
                let fragment = (location.holder, stripe.get_fragment_id(location.index));
                if let Some(&holder) = intact.and_then(|intact| intact.get(&fragment)) {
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

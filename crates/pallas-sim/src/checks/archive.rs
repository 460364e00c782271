//! The rules of placing and deleting stripes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_codec::signing::PublicKey;
use pallas_server_core::archive::Manifest;
use pallas_wire::register::RegisterValue;
use pallas_wire::stripe::{HolderId, Stripe, StripeContent};

use super::{Check, FAULT_BOUND};
use crate::environment::Environment;
use crate::world::DeviceNode;

#[derive(Default)]
pub(crate) struct ArchiveMonitor {
    /// The keys of the devices from which a fault may have taken fragments.
    pub damaged_keys: BTreeSet<PublicKey>,
    /// The plaintext of each manifest root and page that any server has built.
    metadata: BTreeMap<Hash, Vec<u8>>,
    /// For each proposed manifest root, the stripes that a restore needs.
    required_stripes: BTreeMap<Hash, Vec<Arc<Stripe>>>,
}

impl ArchiveMonitor {
    pub fn record_metadata(&mut self, stripes: &[StripeContent], payloads: Vec<Vec<u8>>) {
        self.metadata.extend(stripes.iter().map(|stripe| stripe.hash).zip(payloads));
    }

    /// Iterates over the stripes that a restore of `value` needs, its manifest root first.
    pub fn iter_required_stripes<'a>(&'a self, value: &'a RegisterValue) -> impl Iterator<Item = &'a Stripe> {
        value.archive.manifest.iter().flat_map(|root| {
            let others = self.required_stripes.get(&root.hash()).into_iter().flatten().map(Arc::as_ref);
            std::iter::once(root).chain(others.filter(|stripe| stripe.hash() != root.hash()))
        })
    }

    pub(super) fn check_proposal(
        &mut self,
        environment: &mut Environment,
        parent: &RegisterValue,
        value: &RegisterValue,
    ) {
        let Some(root) = value.archive.manifest.as_ref().filter(|_| parent.archive != value.archive) else { return };
        let mut manifest =
            Manifest::decode_root(Arc::new(root.clone()), &self.metadata[&root.hash()]).expect("a new root decodes");
        for page in Vec::from_iter(manifest.iter_required_stripes().map(|stripe| stripe.hash())) {
            if page != root.hash() {
                manifest.load_page(page, &self.metadata[&page]).expect("a new page decodes");
            }
        }
        let listed: BTreeSet<Hash> = self.iter_required_stripes(parent).map(Stripe::hash).collect();
        // Audits may have thinned the result of a merge while it was staged, so only sealed segments are checked.
        let sealed_segments =
            manifest.segments.iter().filter(|segment| *segment.positions.start() > parent.archive.sealed.write);
        let sealed_stripes =
            sealed_segments.flat_map(|segment| manifest.iter_segment_stripes(segment)).map(Arc::as_ref);
        for stripe in sealed_stripes.chain([root]).filter(|stripe| !listed.contains(&stripe.hash())) {
            let holder_count = BTreeSet::from_iter(stripe.locations.iter().map(|location| location.holder)).len();
            let description = format_args!("new stripe {:?} has only {holder_count} holders", stripe.content.hash);
            environment.require(
                Check::Rule("T5"),
                holder_count >= usize::from(stripe.data_count) + 2 * FAULT_BOUND,
                description,
            );
        }
        self.required_stripes.insert(root.hash(), manifest.iter_required_stripes().cloned().collect());
    }

    pub(super) fn check_listed_fragments(
        &self,
        environment: &mut Environment,
        value: &RegisterValue,
        device: &DeviceNode,
    ) {
        // A forced recovery may go back to a manifest whose fragments were deleted under a later one.
        if self.damaged_keys.contains(&device.member.device_key) || value.version().epoch.generation > 0 {
            return;
        }
        let holder = HolderId::from(device.member);
        for stripe in self.iter_required_stripes(value) {
            for location in stripe.locations.iter().filter(|location| location.holder == holder) {
                let id = stripe.get_fragment_id(location.index);
                let description = format_args!("{} lacks the listed {id:?}", device.credential.peer.name);
                environment.require(Check::Rule("D1"), device.storage.has_fragment(id), description);
            }
        }
    }
}

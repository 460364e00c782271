//! The rules of placing and deleting stripes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pallas_codec::entry::LogEntry;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::KeyId;
use pallas_codec::signing::PublicKey;
use pallas_server_core::archive::{HolderDigests, Manifest, Segment};
use pallas_wire::collection::ERASURE_COLLECTION;
use pallas_wire::holder_message::HolderResponse;
use pallas_wire::identity::Peer;
use pallas_wire::ids::BranchId;
use pallas_wire::register::RegisterValue;
use pallas_wire::stripe::{FragmentId, HolderId, Stripe, StripeContent};

use super::FAULT_BOUND;
use super::history::History;
use crate::environment::{Counter, Environment};
use crate::fault::Fault;
use crate::storage::SimulatedStorage;
use crate::violation::Check;

/// What the checks see of a device.
#[derive(Clone, Copy)]
pub(crate) struct Holder<'a> {
    pub id: HolderId,
    pub peer: &'a Peer,
    pub storage: &'a SimulatedStorage,
}

/// With less free space, a device may have none that the server has not reserved.
const FULL_DEVICE_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(crate) struct ArchiveMonitor {
    /// The keys of the devices from which a fault may have taken fragments.
    pub damaged_keys: BTreeSet<PublicKey>,
    /// The key of each stripe that any server has built.
    pub stripe_keys: BTreeMap<Hash, KeyId>,
    /// The plaintext of each manifest root and page that any server has built.
    metadata: BTreeMap<Hash, Vec<u8>>,
    /// Each proposed manifest, by its root.
    manifests: BTreeMap<Hash, Manifest>,
    /// The branches that have built or inherited each stripe.
    owners: BTreeMap<Hash, BTreeSet<BranchId>>,
    /// The contents of each stripe, in seeds with erasures.
    pub stripe_entries: BTreeMap<Hash, Vec<LogEntry>>,
    /// The devices that have ever reported less than [`FULL_DEVICE_BYTES`].
    full_holders: BTreeSet<HolderId>,
}

impl ArchiveMonitor {
    pub(super) fn observe_response(&mut self, holder: HolderId, response: &HolderResponse) {
        if let HolderResponse::Capacity { free_bytes, .. }
        | HolderResponse::Stored { free_bytes, .. }
        | HolderResponse::Deleted { free_bytes }
        | HolderResponse::Inventory { free_bytes, .. } = *response
        {
            self.full_holders.extend((free_bytes < FULL_DEVICE_BYTES).then_some(holder));
        }
    }

    /// `payloads` is empty unless `stripes` belong to a manifest.
    pub fn record_stripes(&mut self, branch: BranchId, stripes: &[StripeContent], payloads: Vec<Vec<u8>>) {
        stripes.iter().for_each(|stripe| self.owners.entry(stripe.hash).or_default().extend([branch]));
        self.metadata.extend(stripes.iter().map(|stripe| stripe.hash).zip(payloads));
    }

    /// Iterates over the stripes that a restore of `value` needs, its manifest root first.
    pub fn iter_required_stripes<'a>(&'a self, value: &'a RegisterValue) -> impl Iterator<Item = &'a Stripe> {
        value.archive.manifest.iter().flat_map(|root| {
            let others =
                self.manifests.get(&root.hash()).into_iter().flat_map(Manifest::iter_required_stripes).map(Arc::as_ref);
            std::iter::once(root).chain(others.filter(|stripe| stripe.hash() != root.hash()))
        })
    }

    /// Returns the size of the fragments on `device` that the saved history of `value` does not need. After a forced
    /// recovery they may be all that is left of another branch (rule F3).
    pub fn sum_garbage_bytes(&self, history: &History, value: &RegisterValue, device: Holder<'_>) -> u64 {
        if value.version().epoch.generation > 0 {
            return 0;
        }
        let manifest = value.archive.manifest.as_ref().and_then(|root| self.manifests.get(&root.hash()));
        let is_garbage = |id: FragmentId| {
            manifest.is_none_or(|manifest| manifest.get_stripe(id.stripe).is_none())
                && device.storage.has_fragment(id)
                && history.iter_unsealed_content(value).all(|stripe| stripe.hash() != id.stripe)
        };
        device.storage.list_fragments().into_iter().filter(|&(id, _)| is_garbage(id)).map(|(_, size)| size).sum()
    }

    pub(super) fn check_proposal(
        &mut self,
        environment: &mut Environment,
        parent: &RegisterValue,
        value: &RegisterValue,
    ) {
        let branch = value.version().epoch.branch();
        let parent_manifest = parent.archive.manifest.as_ref().and_then(|root| self.manifests.get(&root.hash()));
        if branch != parent.version().epoch.branch() {
            for stripe in parent_manifest.into_iter().flat_map(Manifest::iter_stripes) {
                self.owners.entry(stripe.hash()).or_default().insert(branch);
            }
        }
        let Some(root) = value.archive.manifest.as_ref().filter(|_| parent.archive != value.archive) else { return };
        let mut manifest =
            Manifest::decode_root(Arc::new(root.clone()), &self.metadata[&root.hash()]).expect("a new root decodes");
        let unreadable_pages = manifest.load_pages(|hash| self.metadata.get(&hash).cloned());
        assert!(unreadable_pages.is_empty(), "the new pages {unreadable_pages:?} do not decode");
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
        if let Some(parent_manifest) = parent_manifest.filter(|_| self.has_constant_devices(environment, value)) {
            manifest
                .segments
                .iter()
                .for_each(|segment| check_merge(environment, parent_manifest, &manifest, segment, &self.full_holders));
        }
        self.manifests.insert(root.hash(), manifest);
    }

    /// Returns whether every holder still counts, and has space for its full share.
    fn has_constant_devices(&self, environment: &Environment, value: &RegisterValue) -> bool {
        self.damaged_keys.is_empty()
            && value.loss_reports.is_empty()
            && !environment.counts.contains_key(&Counter::Fault(Fault::DeviceRevocation))
            && environment.settings.has_ample_storage()
            && environment.settings.archive.presence_slot > environment.now
    }

    pub(super) fn check_deletion(
        &self,
        environment: &mut Environment,
        history: &History,
        branch: BranchId,
        ids: &[FragmentId],
    ) {
        for id in ids {
            let is_own = self.owners.get(&id.stripe).is_none_or(|owners| owners.contains(&branch));
            // After an erasure, a stripe of another branch may go once this one has all its saved writes.
            let is_salvaged = |entry: &LogEntry| {
                history.is_logged(branch, entry.write_id)
                    || self.owners[&id.stripe].iter().all(|&owner| !history.is_logged(owner, entry.write_id))
            };
            // A salvage cannot read the stripe of an abandoned seal. It takes those writes from the tail.
            let is_abandoned = || self.manifests.values().all(|manifest| manifest.get_stripe(id.stripe).is_none());
            // No manifest lists the content of an unsealed write.
            let has_missing_write = || {
                let mut named_stripes = history.uploads.named_stripes.iter();
                named_stripes
                    .any(|(&(_, write), stripe)| stripe.hash() == id.stripe && !history.is_logged(branch, write))
            };
            let is_redundant = || {
                history.get_entries(branch).iter().any(|entry| entry.key.collection == ERASURE_COLLECTION)
                    && !has_missing_write()
                    && (self.stripe_entries.get(&id.stripe).is_some_and(|entries| entries.iter().all(is_salvaged))
                        || is_abandoned())
            };
            environment.require(
                Check::Rule("F3"),
                is_own || is_redundant(),
                format_args!("branch {branch} deletes {id:?} of another branch"),
            );
        }
    }

    pub(super) fn check_listed_fragments(
        &self,
        environment: &mut Environment,
        value: &RegisterValue,
        device: Holder<'_>,
    ) {
        // A forced recovery may go back to a manifest whose fragments were deleted under a later one.
        if self.damaged_keys.contains(&device.peer.key) || value.version().epoch.generation > 0 {
            return;
        }
        let missing = self.find_missing_fragment(value, device);
        let description = format_args!("{} lacks the listed {missing:?}", device.peer.name);
        environment.require(Check::Rule("D1"), missing.is_none(), description);
        self.check_digests(environment, value, device);
    }

    /// Requires that each digest of `device` in the manifest of `value` is that of the fragments in its store.
    fn check_digests(&self, environment: &mut Environment, value: &RegisterValue, device: Holder<'_>) {
        let Some(manifest) = value.archive.manifest.as_ref().and_then(|root| self.manifests.get(&root.hash())) else {
            return;
        };
        for page in manifest.iter_pages().filter_map(|page| manifest.get_page(page.hash())) {
            let Some(digests) = &page.digests else { continue };
            let mut stored = HolderDigests::default();
            for stripe in page.iter_deferrable_stripes() {
                let locations = stripe.locations.iter().filter(|location| location.holder == device.id);
                let ids = locations.map(|location| stripe.get_fragment_id(location.index));
                ids.filter_map(|id| device.storage.read_fragment(id))
                    .for_each(|fragment| stored.toggle_fragment(device.id, &fragment));
            }
            let is_equal = stored.get_digest(device.id) == digests.get_digest(device.id);
            let description = format_args!("a page has a wrong digest for {}", device.peer.name);
            environment.require(Check::Rule("D1"), is_equal, description);
        }
    }

    /// Returns a fragment that `value` lists for `device`, and that its store lacks.
    pub fn find_missing_fragment(&self, value: &RegisterValue, device: Holder<'_>) -> Option<FragmentId> {
        let holder = device.id;
        self.iter_required_stripes(value).find_map(|stripe| {
            let locations = stripe.locations.iter().filter(|location| location.holder == holder);
            locations
                .map(|location| stripe.get_fragment_id(location.index))
                .find(|&id| !device.storage.has_fragment(id))
        })
    }
}

/// Requires that `merged` survives as many losses as each segment that it replaces, as far as its k and the targets of
/// those segments allow.
fn check_merge(
    environment: &mut Environment,
    parent: &Manifest,
    manifest: &Manifest,
    merged: &Segment,
    full_holders: &BTreeSet<HolderId>,
) {
    // A rewrite cannot wait for a full device, which has space for the new fragment only without the old one.
    let is_rewrite = parent.segments.iter().any(|input| input.positions == merged.positions);
    let is_included = |holder| !is_rewrite || !full_holders.contains(&holder);
    let iter_replaced =
        |input| parent.iter_segment_stripes(input).filter(|stripe| !merged.stripes.contains(&stripe.hash()));
    let inputs = parent.segments.iter().filter(|input| merged.contains(input) && input.stripes != merged.stripes);
    // A large stripe has k = n / 4.
    let max_data_count = (environment.settings.device_count as i32 / 4).max(1);
    for stripe in manifest.iter_segment_stripes(merged).filter(|stripe| parent.get_stripe(stripe.hash()).is_none()) {
        // Only stable devices get several fragments, and only if they are fewer than their share of 3/8.
        let stable_count =
            stripe.count_fragments_by_holder(|_| true).iter().filter(|(_, count)| *count > 1).count() as i32;
        let compute_margin = |input: &Arc<Stripe>| {
            let (holder_count, data_count) =
                (input.count_fragments_by_holder(is_included).len() as i32, i32::from(input.data_count));
            let target_count = 4 * data_count + (24 - data_count) * 2 / 3;
            let target_margin = match stable_count {
                0 => i32::MAX,
                _ => target_count - (target_count * 3 / 8 - stable_count).max(0) - data_count,
            };
            let min_margin = if is_rewrite { input.compute_margin(|_| true).min(2 * FAULT_BOUND as i32) } else { 0 };
            input.compute_margin(is_included).min(holder_count - max_data_count).min(target_margin).max(min_margin)
        };
        let input_margin = inputs.clone().filter_map(|input| iter_replaced(input).map(compute_margin).min()).max();
        let margin = stripe.compute_margin(|_| true);
        let description = format_args!("a merge or rewrite lowers the margin from {input_margin:?} to {margin}");
        environment.require(Check::Rule("T5"), Some(margin) >= input_margin, description);
    }
}

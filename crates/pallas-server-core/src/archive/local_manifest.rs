//! Reads a manifest from local stripes alone, and lists the stripes that a copy of it consists of.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_wire::stripe::{Stripe, StripeContent};
use serde::{Deserialize, Serialize};

use super::coding::decrypt_metadata;
use super::{Archive, Manifest, Phase, SegmentListing};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeList {
    /// The stripes that a restore waits for.
    pub required: BTreeSet<Hash>,
    /// Stripes that are kept and copied if the disk has them.
    pub optional: BTreeSet<Hash>,
}

impl Manifest {
    pub(super) fn list_stripes(&self) -> StripeList {
        let required = self.iter_required_hashes().collect();
        StripeList { required, optional: self.presence_page.into_iter().collect() }
    }
}

impl Archive {
    /// Returns whether the disk has every required stripe of the committed manifest.
    pub fn has_all_stripes(&self) -> bool {
        let has_local_stripes = match &self.phase {
            Phase::Idle | Phase::RestoreFailed { .. } => false,
            Phase::Restoring(restore) => restore.is_complete() && restore.remote_stripes.is_empty(),
            Phase::Serving(maintenance) => maintenance.stripe_states.count_remote_stripes() == 0,
        };
        has_local_stripes && self.manifest().is_some_and(|manifest| !manifest.has_unpublished_losses())
    }

    /// Returns the stripes of the committed manifest if that has the root `root`, also those that are only on devices.
    pub fn list_committed_stripes(&self, root: Hash) -> Option<StripeList> {
        let manifest = self.manifest().filter(|_| matches!(self.phase, Phase::Serving(_)))?;
        (manifest.root == Some(root) && !manifest.has_unpublished_losses()).then(|| manifest.list_stripes())
    }

    /// Returns the stripes of the committed manifest, if [`Self::has_all_stripes`].
    pub fn list_local_stripes(&self) -> Option<StripeList> {
        self.manifest().filter(|_| self.has_all_stripes()).map(Manifest::list_stripes)
    }
}

/// The part of a sealed history that one disk can supply.
#[derive(Debug, Default)]
pub struct LocalManifest {
    pub segments: Vec<SegmentListing>,
    /// The data stripes and pages that are missing or damaged. `segments` omits them.
    pub unreadable_stripes: BTreeSet<Hash>,
    /// Those of `segments` that hold only attachments.
    pub attachment_stripes: BTreeSet<Hash>,
}

impl LocalManifest {
    /// Returns `None` unless `root` is a readable root. `read_stripe` must return only verified stripes.
    pub fn read(keyring: &Keyring, root: Hash, read_stripe: impl Fn(Hash) -> Option<Bytes>) -> Option<Self> {
        Self::read_with(keyring, root, &read_stripe, |hash| read_stripe(hash).is_some())
    }

    /// As [`Self::read`], but reads only the root and the pages, and asks `is_readable` about the other stripes.
    pub fn read_with(
        keyring: &Keyring,
        root: Hash,
        read_stripe: impl Fn(Hash) -> Option<Bytes>,
        mut is_readable: impl FnMut(Hash) -> bool,
    ) -> Option<Self> {
        let (mut manifest, mut unreadable_stripes) = read_pages(keyring, root, &read_stripe)?;
        let required = manifest.list_stripes().required;
        unreadable_stripes.extend(required.into_iter().filter(|&hash| !is_readable(hash)));
        manifest.remove_lost_stripes(&unreadable_stripes);
        let attachment_stripes =
            manifest.segments.iter().flat_map(|segment| segment.split_stripes().1).copied().collect();
        Some(Self { segments: manifest.list_segments(), unreadable_stripes, attachment_stripes })
    }

    /// Returns the hash and size of `root` and of each stripe that its readable pages list. It reads no data stripe.
    pub fn list_contents(
        keyring: &Keyring,
        root: &Stripe,
        read_stripe: impl Fn(Hash) -> Option<Bytes>,
    ) -> Vec<StripeContent> {
        let (manifest, _) = read_pages(keyring, root.hash(), read_stripe).unwrap_or_default();
        let others = manifest.iter_stripes().filter(|stripe| stripe.hash() != root.hash());
        others.map(|stripe| stripe.content).chain([root.content]).collect()
    }
}

/// Returns the manifest with its readable pages, and the hashes of the other pages.
fn read_pages(
    keyring: &Keyring,
    root: Hash,
    read_stripe: impl Fn(Hash) -> Option<Bytes>,
) -> Option<(Manifest, BTreeSet<Hash>)> {
    let read_payload = |hash| decrypt_metadata(keyring, &read_stripe(hash)?).ok();
    let stripe = Stripe::new(StripeContent { outline_size: 0, hash: root, size: 0 }, 1, Vec::new());
    let mut manifest = Manifest::decode_root(Arc::new(stripe), &read_payload(root)?).ok()?;
    let unreadable_stripes = manifest.load_pages(read_payload);
    Some((manifest, unreadable_stripes))
}

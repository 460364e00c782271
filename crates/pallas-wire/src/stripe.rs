//! Stripes, their fragments and the devices that hold them.

use pallas_codec::define_byte_id;
use pallas_codec::erasure::{FRAGMENT_TAG_SIZE, get_fragment_size};
use pallas_codec::hash::Hash;
use pallas_codec::seekable::read_prefix_size;
use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, LogPoint, Member};
use crate::quorum::FAULT_BOUND;

define_byte_id!(
    /// A digest of a [`Member`], a fifth of its size. The manifest names about a hundred holders for each stripe.
    HolderId,
    8
);

impl From<Member> for HolderId {
    fn from(member: Member) -> Self {
        let digest = Hash::compute(&[&member.device_key.0[..], &member.store_id.0].concat());
        Self(*digest.0.first_chunk().expect("a hash is longer than a holder id"))
    }
}

/// Orders the placements of fragments (rule D1).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub epoch: Epoch,
    pub placement: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FragmentId {
    pub stripe: Hash,
    /// Part of the id, so that placing equal content with another k never overwrites a listed fragment.
    pub data_count: u8,
    pub index: u8,
}

/// Identifies the encrypted bytes of a stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeContent {
    pub hash: Hash,
    pub size: u32,
    /// The size of the prefix that has the outline of its block (rule S12), or 0. Only a page of level 5 stores it.
    #[serde(skip)]
    pub outline_size: u32,
}

impl StripeContent {
    /// Returns the content of a stripe without an outline.
    pub const fn new(hash: Hash, size: u32) -> Self {
        Self { hash, size, outline_size: 0 }
    }

    /// `hash` must be that of `stripe`.
    pub fn from_stripe(hash: Hash, stripe: &[u8]) -> Self {
        Self { hash, size: stripe.len() as u32, outline_size: read_prefix_size(stripe).unwrap_or(0) }
    }
}

/// Returns `stripe` only if it has `hash`. Stripes from any disk or device count only after this check (rule S7).
pub fn verify_stripe<Content: AsRef<[u8]>>(hash: Hash, stripe: Content) -> Option<Content> {
    (Hash::compute(stripe.as_ref()) == hash).then_some(stripe)
}

/// Records that `holder` has fsynced the fragment at `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FragmentLocation {
    pub holder: HolderId,
    pub index: u8,
}

/// A stripe and the locations of its fragments, whose indexes are distinct.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripe {
    pub content: StripeContent,
    /// k: the number of fragments that decode the stripe.
    pub data_count: u8,
    pub locations: Vec<FragmentLocation>,
    /// Whether it holds chunks of attachments, which get fewer fragments. It is stored as the list that has the stripe.
    #[serde(skip)]
    pub is_attachment: bool,
}

impl Stripe {
    /// Returns a stripe that is no attachment.
    pub fn new(content: StripeContent, data_count: u8, locations: Vec<FragmentLocation>) -> Self {
        Self { content, data_count, locations, is_attachment: false }
    }

    pub fn hash(&self) -> Hash {
        self.content.hash
    }

    pub fn has_outline(&self) -> bool {
        self.content.outline_size > 0
    }

    /// The size of each fragment, tag included.
    pub fn fragment_size(&self) -> u64 {
        (get_fragment_size(self.content.size as usize, self.data_count.max(1).into()) + FRAGMENT_TAG_SIZE) as u64
    }

    pub fn get_fragment_id(&self, index: u8) -> FragmentId {
        FragmentId { stripe: self.hash(), data_count: self.data_count, index }
    }

    /// Sorted locations make margins faster to compute, and let the pages of the manifest compress.
    pub fn sort_locations(&mut self) {
        self.locations.sort_unstable_by_key(|location| (u64::from_be_bytes(location.holder.0), location.index));
    }

    /// Returns each holder that `is_included` accepts with its number of fragments, the largest number first.
    pub fn count_fragments_by_holder(&self, is_included: impl Fn(HolderId) -> bool) -> Vec<(HolderId, usize)> {
        let mut holders: Vec<HolderId> = Vec::with_capacity(self.locations.len());
        holders.extend(self.locations.iter().map(|location| location.holder).filter(|&holder| is_included(holder)));
        holders.sort_unstable_by_key(|holder| u64::from_be_bytes(holder.0));
        let runs = holders.chunk_by(HolderId::eq).map(|run| (run[0], run.len()));
        // Most holders have one fragment, so only the others need sorting.
        let mut counts = Vec::with_capacity(holders.len());
        counts.extend(runs.clone().filter(|&(_, count)| count > 1));
        counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        counts.extend(runs.filter(|&(_, count)| count == 1));
        counts
    }

    /// Returns how many of the holders that `is_included` accepts can be lost, whichever they are, while the others
    /// still decode the stripe. A negative result is the number of fragments that they lack.
    pub fn compute_margin(&self, is_included: impl Fn(HolderId) -> bool) -> i32 {
        let counts = self.count_fragments_by_holder(is_included);
        let mut surplus = counts.iter().map(|&(_, count)| count as i32).sum::<i32>() - i32::from(self.data_count);
        if surplus < 0 {
            return surplus;
        }
        let survivable_losses = counts.iter().take_while(|&&(_, count)| {
            surplus -= count as i32;
            surplus >= 0
        });
        survivable_losses.count() as i32
    }

    /// k + 2f: the number of distinct devices that must hold fragments (rule T5).
    pub fn min_holder_count(&self) -> usize {
        usize::from(self.data_count) + 2 * FAULT_BOUND
    }

    pub fn is_placed(&self) -> bool {
        self.count_fragments_by_holder(|_| true).len() >= self.min_holder_count()
    }
}

/// The archive's part of the register value. The default is that of a site without history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveRoot {
    pub sealed: LogPoint,
    /// The root of the manifest, or `None` before the first is placed.
    pub manifest: Option<Stripe>,
    /// The proposer's oldest unfinished placement (rule D1).
    pub deletion_floor: Stamp,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_stripe(data_count: u8, holders: &[u8]) -> Stripe {
        let locations = (0..).zip(holders).map(|(index, &id)| FragmentLocation { holder: HolderId([id; 8]), index });
        Stripe::new(StripeContent::new(Hash::default(), 1), data_count, locations.collect())
    }

    #[test]
    fn margin_assumes_that_the_largest_holders_fail_first() {
        let stripe = create_stripe(3, &[1, 2, 3, 4, 9, 9, 9]);
        assert_eq!(stripe.compute_margin(|_| true), 2);
        assert_eq!(stripe.compute_margin(|holder| holder.0[0] == 9), 0);
        assert_eq!(stripe.compute_margin(|holder| holder.0[0] == 1), -2);
    }

    #[test]
    fn placement_counts_devices_instead_of_fragments() {
        assert!(!create_stripe(1, &[1, 1, 2, 2, 3, 4]).is_placed());
        assert!(create_stripe(1, &[1, 2, 3, 4, 5]).is_placed());
    }
}

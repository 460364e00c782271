//! The verification of the deferrable stripes of one page of the manifest.

use std::collections::BTreeMap;
use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_wire::holder_message::StripePrefixes;
use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::simulation::Mutation;
use pallas_wire::stripe::{HolderId, Stripe};

use crate::archive::manifest::{HolderDigests, Manifest};

/// A verified stripe survives f destroyed and f rolled-back stores.
pub(super) const REQUIRED_MARGIN: usize = 2 * FAULT_BOUND;
/// Holders of this many further fragments are asked, so that one late or damaged holder delays nothing.
pub(super) const SPARE_FRAGMENT_COUNT: usize = 2;
/// A shorter prefix would often match an unlisted fragment too.
pub(super) const MIN_PREFIX_LENGTH: usize = 4;

/// The fragments of one stripe on a growing set of holders.
#[derive(Clone, Copy, Default)]
struct FragmentCounts {
    total: usize,
    /// Those of the holders with the most fragments.
    largest: [usize; REQUIRED_MARGIN],
}

impl FragmentCounts {
    fn add_holder(&mut self, fragment_count: usize) {
        self.total += fragment_count;
        self.largest[0] = self.largest[0].max(fragment_count);
        self.largest.sort_unstable();
    }

    /// Returns whether the holders have `required_count` fragments after the loss of any [`REQUIRED_MARGIN`] of them.
    fn has_margin(&self, required_count: usize) -> bool {
        let lost_count: usize = self.largest.iter().filter(|_| !Mutation::NoVerifiedMargin.is_enabled()).sum();
        self.total - lost_count >= required_count
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ShareState {
    Unrequested,
    Requested,
    Matching,
    Mismatching,
}

/// The fragments that the page lists for one holder.
struct Share {
    state: ShareState,
    expected_digest: u64,
    /// The index of the stripe of each fragment, in ascending order.
    stripe_indexes: Vec<u32>,
}

impl Share {
    /// Iterates over the indexes of the stripes, each with its number of fragments.
    fn iter_counts(&self) -> impl Iterator<Item = (usize, usize)> {
        self.stripe_indexes.chunk_by(u32::eq).map(|run| (run[0] as usize, run.len()))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum StripeProgress {
    Pending,
    /// The restore pulls it, unless it is verified first.
    Pulling,
    /// Verified in place, or on the server's disk.
    Finished,
}

pub(super) struct PageVerification {
    stripes: Vec<Arc<Stripe>>,
    progress: Vec<StripeProgress>,
    shares: BTreeMap<HolderId, Share>,
    /// What each stripe will have if the expected responses match.
    expected_counts: Vec<FragmentCounts>,
    /// Whether some stripe may need another holder.
    may_need_holders: bool,
    prefix_length: Option<usize>,
}

impl PageVerification {
    pub fn new(stripes: Vec<Arc<Stripe>>, digests: &HolderDigests) -> Self {
        let mut indexes_by_holder = rustc_hash::FxHashMap::<HolderId, Vec<u32>>::default();
        for (stripe, index) in stripes.iter().zip(0..) {
            stripe
                .locations
                .iter()
                .for_each(|location| indexes_by_holder.entry(location.holder).or_default().push(index));
        }
        let create_share = |(holder, stripe_indexes)| {
            let expected_digest = digests.get_digest(holder);
            // A holder without any of its fragments would return 0.
            let state = if expected_digest == 0 { ShareState::Mismatching } else { ShareState::Unrequested };
            (holder, Share { state, expected_digest, stripe_indexes })
        };
        Self {
            progress: vec![StripeProgress::Pending; stripes.len()],
            shares: indexes_by_holder.into_iter().map(create_share).collect(),
            expected_counts: vec![FragmentCounts::default(); stripes.len()],
            may_need_holders: true,
            prefix_length: None,
            stripes,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.progress.iter().all(|&progress| progress == StripeProgress::Finished)
    }

    /// Finishes the stripes that the matching ones of the `is_usable` holders verify, and those that `is_local` accepts.
    /// Returns the verified stripes. `is_expected` tells whether the outstanding response of a holder still counts.
    pub fn evaluate(
        &mut self,
        is_usable: impl Fn(HolderId) -> bool,
        is_expected: impl Fn(HolderId) -> bool,
        is_local: impl Fn(Hash) -> bool,
    ) -> Vec<Hash> {
        let mut counts = vec![FragmentCounts::default(); self.stripes.len()];
        self.add_shares(&mut counts, |holder, state| state == ShareState::Matching && is_usable(holder));
        let mut verified = Vec::new();
        for ((stripe, progress), counts) in self.stripes.iter().zip(&mut self.progress).zip(&counts) {
            if *progress == StripeProgress::Pulling && is_local(stripe.hash()) {
                *progress = StripeProgress::Finished;
            } else if *progress != StripeProgress::Finished && counts.has_margin(stripe.data_count.into()) {
                *progress = StripeProgress::Finished;
                verified.push(stripe.hash());
            }
        }
        self.add_shares(&mut counts, |holder, state| state == ShareState::Requested && is_expected(holder));
        self.expected_counts = counts;
        self.update_need();
        verified
    }

    /// Returns whether a digest of `holder` would help.
    pub fn needs_holder(&self, holder: HolderId) -> bool {
        self.may_need_holders
            && self.shares.get(&holder).is_some_and(|share| {
                share.state == ShareState::Unrequested
                    && share.iter_counts().any(|(index, _)| self.needs_fragments(index))
            })
    }

    /// Returns the stripes of `holder`, which [`Self::needs_holder`] must accept, and the size of its fragments.
    pub fn request_share(&mut self, manifest: &Manifest, holder: HolderId) -> (StripePrefixes, u64) {
        let prefix_length = *self.prefix_length.get_or_insert_with(|| {
            let lengths = self.stripes.iter().map(|stripe| manifest.measure_unique_prefix(stripe.hash()));
            lengths.fold(MIN_PREFIX_LENGTH, usize::max)
        });
        let share = self.shares.get_mut(&holder).expect("`holder` has fragments in the page");
        share.state = ShareState::Requested;
        share.iter_counts().for_each(|(index, count)| self.expected_counts[index].add_holder(count));
        let hashes = share.iter_counts().map(|(index, _)| self.stripes[index].hash());
        let prefixes = StripePrefixes::new(prefix_length as u8, hashes);
        let byte_count = share.stripe_indexes.iter().map(|&index| self.stripes[index as usize].fragment_size()).sum();
        self.update_need();
        (prefixes, byte_count)
    }

    /// Records the `digest` of a requested share, or `None` if the request was lost. Returns the share's new state.
    pub fn record_digest(&mut self, holder: HolderId, digest: Option<u64>) -> ShareState {
        let share = self.shares.get_mut(&holder).expect("`holder` has fragments in the page");
        share.state = match digest {
            None => ShareState::Unrequested,
            Some(digest) if digest == share.expected_digest => ShareState::Matching,
            Some(_) => ShareState::Mismatching,
        };
        share.state
    }

    /// Takes the pending stripes that would lack the margin even if every holder that `is_included` accepts matched.
    pub fn take_unverifiable_stripes(
        &mut self,
        is_included: impl Fn(HolderId, ShareState) -> bool,
    ) -> Vec<Arc<Stripe>> {
        if !self.may_need_holders || !self.progress.contains(&StripeProgress::Pending) {
            return Vec::new();
        }
        let mut counts = vec![FragmentCounts::default(); self.stripes.len()];
        self.add_shares(&mut counts, |holder, state| state != ShareState::Mismatching && is_included(holder, state));
        let mut unverifiable = Vec::new();
        for ((stripe, progress), counts) in self.stripes.iter().zip(&mut self.progress).zip(counts) {
            if *progress == StripeProgress::Pending && !counts.has_margin(stripe.data_count.into()) {
                *progress = StripeProgress::Pulling;
                unverifiable.push(stripe.clone());
            }
        }
        unverifiable
    }

    fn add_shares(&self, counts: &mut [FragmentCounts], is_included: impl Fn(HolderId, ShareState) -> bool) {
        for (_, share) in self.shares.iter().filter(|&(&holder, share)| is_included(holder, share.state)) {
            share.iter_counts().for_each(|(index, count)| counts[index].add_holder(count));
        }
    }

    fn needs_fragments(&self, index: usize) -> bool {
        self.progress[index] != StripeProgress::Finished
            && !self.expected_counts[index]
                .has_margin(usize::from(self.stripes[index].data_count) + SPARE_FRAGMENT_COUNT)
    }

    fn update_need(&mut self) {
        self.may_need_holders = (0..self.stripes.len()).any(|index| self.needs_fragments(index));
    }
}

#[cfg(test)]
mod tests {
    use pallas_wire::stripe::{FragmentLocation, StripeContent};
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn incremental_counts_agree_with_the_margin_of_a_stripe() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..2_000 {
            let locations = (0..rng.random_range(0..40))
                .map(|index| FragmentLocation { holder: HolderId([rng.random_range(0..12); 8]), index })
                .collect();
            let content = StripeContent::new(Hash::default(), 1);
            let stripe = Stripe::new(content, rng.random_range(1..16), locations);
            let (mut holders, mut counts) = (stripe.count_fragments_by_holder(|_| true), FragmentCounts::default());
            holders.sort_unstable();
            holders.into_iter().for_each(|(_, count)| counts.add_holder(count));

            let expected = stripe.compute_margin(|_| true) >= REQUIRED_MARGIN as i32;
            assert_eq!(counts.has_margin(stripe.data_count.into()), expected, "{stripe:?}");
        }
    }
}

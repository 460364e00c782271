//! Answers the archive's work with sizes and hashes only. One write position stands for one raw byte.

use std::collections::BTreeMap;

use pallas_codec::compression::compress;
use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_server_core::archive::{HolderDigests, Work, WorkOutput};
use pallas_server_core::merge_policy::MergePolicy;
use pallas_wire::stripe::{Stripe, StripeContent};
use rustc_hash::FxHashMap;

use crate::device::create_placeholder;

/// The measured compression ratio of the base segment, which holds all versions of a record together.
const BASE_COMPRESSION_RATIO: f64 = 57.0;
/// The measured ratios of the other segments, from each raw size on.
const TIER_COMPRESSION_RATIOS: [(u64, f64); 7] = [
    (0, 9.1),
    (3 << 20, 11.6),
    (12 << 20, 14.8),
    (48 << 20, 16.6),
    (192 << 20, 24.8),
    (768 << 20, 33.4),
    (3 << 30, 44.3),
];

pub struct Workspace {
    merge_policy: MergePolicy,
    stripe_bytes: u64,
    stripe_sizes: FxHashMap<Hash, u32>,
    /// The plaintext of each part of the manifest.
    payloads: FxHashMap<Hash, Vec<u8>>,
    attachments: BTreeMap<WritePosition, Vec<StripeContent>>,
    created_count: u64,
}

impl Workspace {
    pub fn new(merge_policy: MergePolicy, stripe_bytes: u64) -> Self {
        let (stripe_sizes, payloads, attachments) = Default::default();
        Self { merge_policy, stripe_bytes, stripe_sizes, payloads, attachments, created_count: 0 }
    }

    /// Gives every segment that contains `position` one stripe for each of `sizes`.
    pub fn add_attachments(&mut self, position: WritePosition, sizes: impl Iterator<Item = u64>) {
        let stripes = sizes.map(|size| self.create_stripe(size)).collect();
        self.attachments.insert(position, stripes);
    }

    pub fn get_payload(&self, hash: Hash) -> &[u8] {
        &self.payloads[&hash]
    }

    pub fn run_work(&mut self, work: Work) -> WorkOutput {
        match work {
            Work::ListStripes => WorkOutput::Listed(Default::default()),
            Work::VerifyStripe(hash) => WorkOutput::Verified(hash),
            Work::InstallSegments(_) | Work::SetBlockFormat(_) => WorkOutput::Done,
            Work::RetainStripes(hashes) => {
                self.stripe_sizes.retain(|hash, _| hashes.contains(hash));
                self.payloads.retain(|hash, _| hashes.contains(hash));
                WorkOutput::Done
            }
            Work::BuildSegment { positions, .. } => {
                let raw_bytes = positions.end().0 + 1 - positions.start().0;
                let is_base = positions.start().0 == 1 && self.merge_policy.is_base(raw_bytes);
                let tier_index = TIER_COMPRESSION_RATIOS.partition_point(|&(min_bytes, _)| min_bytes <= raw_bytes) - 1;
                let ratio = if is_base { BASE_COMPRESSION_RATIO } else { TIER_COMPRESSION_RATIOS[tier_index].1 };
                let size = (raw_bytes as f64 / ratio).ceil() as u64;
                let count = size.div_ceil(self.stripe_bytes);
                let mut stripes = Vec::from_iter((0..count).map(|_| self.create_stripe(size / count)));
                stripes.extend(self.attachments.range(positions).flat_map(|(_, stripes)| stripes));
                self.stripe_sizes.extend(stripes.iter().map(|stripe| (stripe.hash, stripe.size)));
                WorkOutput::Built { attachment_count: stripes.len() - count as usize, stripes, raw_bytes }
            }
            Work::BuildMetadata(payloads) => {
                let stripes = payloads.into_iter().map(|payload| {
                    let stripe = self.create_stripe(compress(&payload).len() as u64);
                    self.payloads.insert(stripe.hash, payload);
                    stripe
                });
                WorkOutput::Built { attachment_count: 0, stripes: stripes.collect(), raw_bytes: 0 }
            }
            Work::EncodeFragments { hash, data_count, indexes } => {
                let content = StripeContent { outline_size: 0, hash, size: self.stripe_sizes[&hash] };
                let fragment_size = Stripe::new(content, data_count, Vec::new()).fragment_size();
                WorkOutput::Encoded { hash, fragments: vec![create_placeholder(fragment_size as usize); indexes.len()] }
            }
            Work::DigestFragments(lists) => {
                WorkOutput::Digested(lists.iter().map(|stripes| Ok(digest_ids(stripes))).collect())
            }
            other => unreachable!("only a restore or a drill requests {other:?}"),
        }
    }

    fn create_stripe(&mut self, size: u64) -> StripeContent {
        self.created_count += 1;
        let content = StripeContent {
            outline_size: 0,
            hash: Hash::compute(&self.created_count.to_le_bytes()),
            size: size as u32,
        };
        self.stripe_sizes.insert(content.hash, content.size);
        content
    }
}

/// Hashes the id of each fragment in place of its bytes, so that the digests take their real space in a page.
fn digest_ids(stripes: &[Stripe]) -> HolderDigests {
    let mut digests = HolderDigests::default();
    for stripe in stripes {
        for location in &stripe.locations {
            digests.toggle_fragment(location.holder, &[&stripe.hash().0[..], &[location.index]].concat());
        }
    }
    digests
}

//! Answers the archive's work with sizes and hashes only. One write position stands for one raw byte.

use pallas_codec::compression::compress;
use pallas_codec::hash::Hash;
use pallas_server_core::archive::{Work, WorkOutput};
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
    created_count: u64,
}

impl Workspace {
    pub fn new(merge_policy: MergePolicy, stripe_bytes: u64) -> Self {
        Self { merge_policy, stripe_bytes, stripe_sizes: FxHashMap::default(), created_count: 0 }
    }

    pub fn run_work(&mut self, work: Work) -> WorkOutput {
        match work {
            Work::ListStripes => WorkOutput::Listed(Default::default()),
            Work::VerifyStripe(hash) => WorkOutput::Verified(hash),
            Work::InstallSegments(_) => WorkOutput::Done,
            Work::RetainStripes(hashes) => {
                self.stripe_sizes.retain(|hash, _| hashes.contains(hash));
                WorkOutput::Done
            }
            Work::BuildSegment { positions, .. } => {
                let raw_bytes = positions.end().0 + 1 - positions.start().0;
                let is_base = positions.start().0 == 1 && self.merge_policy.is_base(raw_bytes);
                let tier_index = TIER_COMPRESSION_RATIOS.partition_point(|&(min_bytes, _)| min_bytes <= raw_bytes) - 1;
                let ratio = if is_base { BASE_COMPRESSION_RATIO } else { TIER_COMPRESSION_RATIOS[tier_index].1 };
                let size = (raw_bytes as f64 / ratio).ceil() as u64;
                let count = size.div_ceil(self.stripe_bytes);
                WorkOutput::Built {
                    attachment_count: 0,
                    stripes: (0..count).map(|_| self.create_stripe(size / count)).collect(),
                    raw_bytes,
                }
            }
            Work::BuildMetadata(payloads) => {
                let stripes = payloads.iter().map(|payload| self.create_stripe(compress(payload).len() as u64));
                WorkOutput::Built { attachment_count: 0, stripes: stripes.collect(), raw_bytes: 0 }
            }
            Work::EncodeFragments { hash, data_count, indexes } => {
                let content = StripeContent { hash, size: self.stripe_sizes[&hash] };
                let fragment_size = Stripe { content, data_count, locations: Vec::new() }.fragment_size();
                WorkOutput::Encoded { hash, fragments: vec![create_placeholder(fragment_size as usize); indexes.len()] }
            }
            other => unreachable!("only a restore or a drill requests {other:?}"),
        }
    }

    fn create_stripe(&mut self, size: u64) -> StripeContent {
        self.created_count += 1;
        let content = StripeContent { hash: Hash::compute(&self.created_count.to_le_bytes()), size: size as u32 };
        self.stripe_sizes.insert(content.hash, content.size);
        content
    }
}

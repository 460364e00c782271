//! Uploads stripes in rounds, which are large on a fast uplink and have one stripe on a slow one.

use std::time::{Duration, Instant};

use bytes::Bytes;
use pallas_codec::hash::Hash;

use super::Result;
use super::writer::BucketWriter;
use crate::archive::StripeFiles;

/// The stripes of one round share the uplink with the packs, so a round grows only while it is shorter than this.
const ROUND_DURATION: Duration = Duration::from_secs(3);
const MIN_ROUND_BYTES: u64 = 64 << 10;
const MAX_ROUND_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub(super) struct RoundSize {
    max_bytes: u64,
}

impl RoundSize {
    /// Reads the first of `candidates`, which are hashes with sizes, and those after it that fit. It omits unreadable ones.
    pub fn read_stripes(
        &self,
        candidates: impl Iterator<Item = (Hash, u64)>,
        sources: &[StripeFiles],
    ) -> Vec<(Hash, Bytes)> {
        let mut total_bytes = 0;
        let selected = candidates.enumerate().take_while(|(index, (_, size))| {
            total_bytes += size;
            *index == 0 || total_bytes <= self.max_bytes.max(MIN_ROUND_BYTES)
        });
        let read_stripe = |hash| Some((hash, sources.iter().find_map(|source| source.read_verified_stripe(hash))?));
        selected.filter_map(|(_, (hash, _))| read_stripe(hash)).collect()
    }

    /// Returns whether `stripes` has any. A large request that fails counts against the budget, so after one that
    /// `has_failed`, a small one probes the uplink.
    pub fn write_stripes(
        &mut self,
        writer: &mut BucketWriter,
        stripes: Vec<(Hash, Bytes)>,
        has_failed: bool,
    ) -> Result<bool> {
        if stripes.is_empty() {
            return Ok(false);
        } else if has_failed {
            writer.refresh()?;
        }
        let (started_at, round_bytes) =
            (Instant::now(), stripes.iter().map(|(_, stripe)| stripe.len() as u64).sum::<u64>());
        let result = writer.write_stripes(stripes);
        let is_fast = result.is_ok() && started_at.elapsed() < ROUND_DURATION;
        self.max_bytes =
            if is_fast { self.max_bytes.max(2 * round_bytes) } else { round_bytes / 2 }.min(MAX_ROUND_BYTES);
        result.map(|()| true)
    }
}

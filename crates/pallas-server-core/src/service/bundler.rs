//! Collects the writes of backlogs into bundles, and holds those until batches take their chunks (rule T6).
//!
//! Nothing here affects safety: admission checks each write of a bundle when it takes the last chunk.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use pallas_wire::time::Instant;
use pallas_wire::write::Write;
use pallas_wire::write_block::DecodedBlock;

use super::offer_queue::OfferedWrite;
use super::producer_table::ProducerTable;
use crate::effect::{Source, StoreEffect};

/// A bundle that is not full waits this long for further turns, and as long as earlier bundles wait.
const MAX_FILL_DURATION: Duration = Duration::from_millis(300);

/// A smaller bundle stays open while earlier ones wait, because each takes at least one round.
const MIN_QUEUED_BYTES: usize = 512 << 10;

/// A change counts as at least this size, because applying a bundle delays the writes after it.
pub const MIN_CHANGE_BYTES: usize = 1 << 10;

/// Returns what `write` adds to the size of a bundle.
pub fn measure_bundled_bytes(write: &Write) -> usize {
    write.size_bytes().max(write.position_count() as usize * MIN_CHANGE_BYTES)
}

#[derive(Debug, Default)]
struct Bundle {
    writes: Vec<(Source, OfferedWrite)>,
    /// The blocks in which devices have uploaded some of `writes`, until the encoding starts.
    blocks: Vec<DecodedBlock>,
    encoded: Option<Bytes>,
    number: u64,
    raw_bytes: usize,
    created_at: Instant,
    is_full: bool,
    /// Set once its encoding has started.
    is_closed: bool,
}

#[derive(Debug, Default)]
pub struct Bundler {
    bundles: VecDeque<Bundle>,
    created_count: u64,
    /// Set while the record store is behind. New writes would wait for each further bundle in the log.
    pub is_paused: bool,
    /// The writes that are expected to enter the log with a bundle.
    pub bundled: ProducerTable,
    /// The open connections that have had a write in a bundle.
    pub sources: BTreeSet<Source>,
    /// The former `sources` whose device has been revoked.
    pub revoked_sources: BTreeSet<Source>,
}

impl Bundler {
    pub fn is_empty(&self) -> bool {
        self.bundles.is_empty()
    }

    pub fn count_writes(&self) -> usize {
        self.bundles.iter().map(|bundle| bundle.writes.len()).sum()
    }

    pub fn sum_raw_bytes(&self) -> usize {
        self.bundles.iter().map(|bundle| bundle.raw_bytes).sum()
    }

    pub fn sum_encoded_bytes(&self) -> usize {
        self.bundles.iter().flat_map(|bundle| &bundle.encoded).map(Bytes::len).sum()
    }

    /// Returns whether `write` is new, and directly follows a write of `logged` or of a bundle.
    pub fn accepts_write(&self, logged: &ProducerTable, write: &Write) -> bool {
        let has_reached = |id| logged.has_reached(id) || self.bundled.has_reached(id);
        !write.is_bulk() && !has_reached(write.id) && write.predecessor().is_none_or(has_reached)
    }

    pub fn push_write(&mut self, now: Instant, max_raw_bytes: usize, source: Source, offered: OfferedWrite) {
        let open = self.bundles.pop_back_if(|bundle| !bundle.is_closed && !bundle.is_full);
        let mut bundle = open.unwrap_or_else(|| {
            self.created_count += 1;
            Bundle { number: self.created_count, created_at: now, ..Bundle::default() }
        });
        let write = &offered.admitted.write;
        self.bundled.insert(write.id);
        self.sources.insert(source);
        bundle.raw_bytes += measure_bundled_bytes(write);
        bundle.is_full = bundle.raw_bytes >= max_raw_bytes;
        bundle.writes.push((source, offered));
        self.bundles.push_back(bundle);
    }

    /// Lets the last bundle reuse `block`, whose writes were pushed last and without a limit. It may be full now.
    pub fn attach_block(&mut self, max_raw_bytes: usize, block: DecodedBlock) {
        if let Some(bundle) = self.bundles.back_mut().filter(|bundle| !bundle.is_closed) {
            bundle.blocks.push(block);
            bundle.is_full = bundle.raw_bytes >= max_raw_bytes * 3 / 4;
        }
    }

    /// Returns the effect that encodes the next bundle.
    pub fn close_due_bundle(&mut self, now: Instant, expects_writes: bool) -> Option<StoreEffect> {
        let (index, bundle) = self.bundles.iter_mut().enumerate().find(|(_, bundle)| !bundle.is_closed)?;
        bundle.is_closed = bundle.is_full
            || (!expects_writes && (index == 0 || bundle.raw_bytes >= MIN_QUEUED_BYTES))
            || (index == 0 && now - bundle.created_at >= MAX_FILL_DURATION);
        let writes = bundle.writes.iter().map(|(_, offered)| offered.admitted.clone());
        bundle.is_closed.then(|| StoreEffect::PrepareBundle {
            number: bundle.number,
            writes: writes.collect(),
            blocks: std::mem::take(&mut bundle.blocks),
        })
    }

    pub fn on_encoded(&mut self, number: u64, encoded: Bytes) {
        if let Some(bundle) = self.bundles.iter_mut().find(|bundle| bundle.number == number) {
            tracing::debug!(write_count = bundle.writes.len(), byte_count = encoded.len(), "encoded a bundle");
            bundle.encoded = Some(encoded);
        }
    }

    pub fn has_encoded_bundle(&self) -> bool {
        !self.is_paused && self.bundles.front().is_some_and(|bundle| bundle.encoded.is_some())
    }

    pub fn pop_encoded_bundle(&mut self) -> Option<(Bytes, Vec<(Source, OfferedWrite)>)> {
        let bundle = self.bundles.pop_front_if(|bundle| !self.is_paused && bundle.encoded.is_some())?;
        Some((bundle.encoded?, bundle.writes))
    }
}

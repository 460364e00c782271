//! A workspace in memory, for tests and the simulator.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use pallas_codec::compression::{compress, decompress};
use pallas_codec::entry::{LogEntry, WritePosition};
use pallas_codec::hash::Hash;
use pallas_wire::erasure::{ErasureIndex, remove_value};
use pallas_wire::query::{Query, QueryResult};
use pallas_wire::stripe::{FragmentId, StripeContent};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::effect::{LocalInventory, SegmentListing, WorkError, WorkOutput};
use super::replay::QueryFailure;
use super::worker::{WorkResult, WorkspaceIo};
use crate::erasure::{ErasedValues, ErasureSurvey, survey_erasures};

const MAX_BLOCK_BYTES: usize = 1 << 30;

/// The part of a workspace that survives a restart.
#[derive(Clone, Debug, Default)]
pub struct MemoryFiles {
    pub stripes: BTreeMap<Hash, Bytes>,
    pub fragments: BTreeMap<FragmentId, Bytes>,
}

/// The defaults are those of entries that have no keys, and so no erasures.
pub trait MemoryEntry: Clone + Serialize + DeserializeOwned {
    fn survey_erasures(log: &[Self], _after: WritePosition, _seed: [u8; 32]) -> ErasureSurvey {
        ErasureSurvey { settled_position: WritePosition(log.len() as u64), ..ErasureSurvey::default() }
    }

    /// Returns the `entries` of one segment without `values`, and without those that its own markers erase.
    fn remove_values(entries: &[Self], _values: &ErasedValues) -> Vec<Self> {
        entries.to_vec()
    }
}

impl MemoryEntry for Bytes {}

impl MemoryEntry for LogEntry {
    fn survey_erasures(log: &[Self], after: WritePosition, seed: [u8; 32]) -> ErasureSurvey {
        let Ok(survey) = survey_erasures(log, after, seed);
        survey
    }

    fn remove_values(entries: &[Self], values: &ErasedValues) -> Vec<Self> {
        let erasures = ErasureIndex::from_iter(entries);
        let filter_entry = |entry: Self| match values.contains(&(entry.key.clone(), entry.position)) {
            true => remove_value(entry),
            false => erasures.mask_entry(entry),
        };
        entries.iter().cloned().map(filter_entry).collect()
    }
}

/// Its record store is a list with one `Entry` for each write position.
#[derive(Clone, Debug)]
pub struct MemoryWorkspace<Entry> {
    pub files: MemoryFiles,
    /// The installed segments' entries, followed by whatever the caller has appended.
    pub log: Vec<Entry>,
    pub run_query: fn(&[Entry], Query) -> Result<QueryResult, QueryFailure>,
    entries_per_stripe: usize,
    ingested: BTreeMap<Hash, Vec<Entry>>,
}

impl<Entry> MemoryWorkspace<Entry> {
    pub fn new(files: MemoryFiles, entries_per_stripe: usize) -> Self {
        let run_query = |_: &[Entry], _| Err(QueryFailure("`run_query` is not set".into()));
        Self { files, log: Vec::new(), run_query, entries_per_stripe, ingested: BTreeMap::new() }
    }

    /// Returns no entries for a stripe of the manifest.
    pub fn get_stripe_entries(&self, hash: Hash) -> &[Entry] {
        self.ingested.get(&hash).map_or(&[], Vec::as_slice)
    }
}

impl<Entry: MemoryEntry> WorkspaceIo for MemoryWorkspace<Entry> {
    fn list_inventory(&self) -> WorkResult<LocalInventory> {
        let mut inventory =
            LocalInventory { stripes: self.files.stripes.keys().copied().collect(), ..Default::default() };
        self.files.fragments.keys().for_each(|&id| inventory.add_fragment(id));
        Ok(inventory)
    }

    fn read_stripe(&self, hash: Hash) -> Option<Bytes> {
        self.files.stripes.get(&hash).cloned()
    }

    fn write_stripe(&mut self, hash: Hash, stripe: Bytes) -> WorkResult<()> {
        self.files.stripes.insert(hash, stripe);
        Ok(())
    }

    fn read_fragment(&self, id: FragmentId) -> Option<Bytes> {
        self.files.fragments.get(&id).cloned()
    }

    fn write_fragment(&mut self, id: FragmentId, fragment: Bytes) -> WorkResult<()> {
        self.files.fragments.insert(id, fragment);
        Ok(())
    }

    fn retain_stripes(&mut self, hashes: BTreeSet<Hash>) -> WorkResult<()> {
        self.files.stripes.retain(|hash, _| hashes.contains(hash));
        self.ingested.retain(|hash, _| hashes.contains(hash));
        self.files.fragments.clear();
        Ok(())
    }

    fn ingest_stripe(&mut self, hash: Hash, stripe: &[u8]) -> WorkResult<()> {
        let encoded = decompress(stripe, MAX_BLOCK_BYTES).map_err(WorkError::from_cause)?;
        let (_first_position, entries): (u64, _) = postcard::from_bytes(&encoded).map_err(WorkError::from_cause)?;
        self.ingested.insert(hash, entries);
        Ok(())
    }

    fn install_segments(&mut self, listings: &[SegmentListing]) -> WorkResult<()> {
        let mut sealed = Vec::new();
        for hash in listings.iter().flat_map(|listing| &listing.stripes) {
            sealed.extend_from_slice(self.ingested.get(hash).ok_or(WorkError::Damaged(*hash))?);
        }
        self.log.splice(..sealed.len().min(self.log.len()), sealed);
        Ok(())
    }

    fn run_query(&self, query: Query) -> Result<QueryResult, QueryFailure> {
        (self.run_query)(&self.log, query)
    }

    fn build_segment(&mut self, positions: RangeInclusive<WritePosition>, _max_block_bytes: u64) -> WorkResult {
        self.rewrite_segment(positions, &ErasedValues::new(), u64::MAX)
    }

    fn survey_erasures(&self, after: WritePosition, seed: [u8; 32]) -> WorkResult<ErasureSurvey> {
        Ok(Entry::survey_erasures(&self.log, after, seed))
    }

    /// A block without `values` is encoded to the same stripe as before.
    fn rewrite_segment(
        &mut self,
        positions: RangeInclusive<WritePosition>,
        values: &ErasedValues,
        _max_bytes: u64,
    ) -> WorkResult {
        let (first, last) = (positions.start().0, positions.end().0);
        let entries =
            self.log.get(first as usize - 1..last as usize).map(|entries| Entry::remove_values(entries, values));
        let entries = entries.ok_or_else(|| WorkError::Failed(format!("the log lacks positions {first} to {last}")))?;
        let (mut stripes, mut raw_bytes) = (Vec::new(), 0);
        for block in (first..).step_by(self.entries_per_stripe).zip(entries.chunks(self.entries_per_stripe)) {
            let encoded = postcard::to_stdvec(&block).map_err(WorkError::from_cause)?;
            raw_bytes += encoded.len() as u64;
            // The space budget relies on a segment being compressed about as well as its batches.
            let stripe = compress(&encoded);
            let content = StripeContent { hash: Hash::compute(&stripe), size: stripe.len() as u32 };
            self.ingest_stripe(content.hash, &stripe)?;
            self.write_stripe(content.hash, stripe.into())?;
            stripes.push(content);
        }
        Ok(WorkOutput::Built { attachment_count: 0, raw_bytes, stripes })
    }
}

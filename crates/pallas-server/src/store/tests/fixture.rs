//! A store, the stripes and manifest that a site would keep for it, and the model of its log.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::cipher::DataKey;
use pallas_codec::entry::{LogEntry, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_model::record::{Evaluator, KeyState, LogReader};
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{Query, QueryError, QueryResult};
use pallas_wire::write::{AdmittedWrite, Change, Receipt, Write};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use super::writes::generate_change;
use crate::store::{BuiltSegment, PositionRange, RecordStore, SegmentListing, StripeSink, get_next_position};

pub const KEYRING: Keyring = Keyring::new(DataKey([7; 32]));

pub struct Fixture {
    pub store: Arc<RecordStore>,
    pub directory: TempDir,
    pub stripes: Arc<Mutex<HashMap<Hash, Bytes>>>,
    pub listings: Vec<SegmentListing>,
    pub max_block_bytes: u64,
    pub rng: ChaCha8Rng,
    pub log: Vec<LogEntry>,
    pub receipts: Vec<Receipt>,
    pub states: BTreeMap<RecordKey, KeyState>,
    pub last_sequences: BTreeMap<ProducerId, u64>,
}

impl LogReader for Fixture {
    type Error = Infallible;

    fn get_last_position(&self) -> WritePosition {
        self.get_position()
    }

    fn read_key_state(&self, key: &RecordKey, as_of: WritePosition) -> Result<KeyState, Infallible> {
        if as_of < self.get_position() {
            return self.log.read_key_state(key, as_of);
        }
        Ok(self.states.get(key).cloned().unwrap_or_default())
    }

    fn find_conflict(&self, position: WritePosition) -> Result<Option<LogEntry>, Infallible> {
        self.log.find_conflict(position)
    }

    fn list_descriptor_keys(&self, prefix: &str) -> Result<std::collections::BTreeSet<RecordKey>, Self::Error> {
        self.log.list_descriptor_keys(prefix)
    }

    fn find_last_untagged_opening(&self, store_tag: [u8; 3]) -> Result<Option<(WriteId, WritePosition)>, Self::Error> {
        self.log.find_last_untagged_opening(store_tag)
    }
}

impl Fixture {
    pub fn new(seed: u64) -> Self {
        let directory = TempDir::new().unwrap();
        Self {
            store: RecordStore::open(&directory, &KEYRING).unwrap().into(),
            directory,
            stripes: Arc::default(),
            listings: Vec::new(),
            max_block_bytes: u64::MAX,
            rng: ChaCha8Rng::seed_from_u64(seed),
            log: Vec::new(),
            receipts: Vec::new(),
            states: BTreeMap::new(),
            last_sequences: BTreeMap::new(),
        }
    }

    pub fn get_position(&self) -> WritePosition {
        WritePosition(self.log.len() as u64)
    }

    /// Makes a write of a random device, and appends it to the model only.
    pub fn admit_write(&mut self, changes: Vec<Change>) -> AdmittedWrite {
        let device_number = self.rng.random_range(0..4);
        let producer = ProducerId([device_number; 12]);
        let sequence = *self.last_sequences.entry(producer).and_modify(|sequence| *sequence += 1).or_insert(1);
        let write = Write { id: WriteId { producer, sequence }, previous_producer_write: None, time_ms: 5, changes };
        let admitted = AdmittedWrite::new(write, format!("device-{device_number}").into());
        let mut evaluator = Evaluator::new(&*self);
        let Ok(receipt) = evaluator.evaluate_write(&admitted, get_next_position(self.get_position()));
        let evaluated = evaluator.finish();
        self.log.extend(evaluated.entries);
        self.states.extend(evaluated.states);
        self.receipts.push(receipt);
        admitted
    }

    pub fn apply_write(&mut self, changes: impl Into<Vec<Change>>) -> Receipt {
        let first_position = get_next_position(self.get_position());
        let write = self.admit_write(changes.into());
        let receipts = self.store.apply(first_position, &[write]).unwrap();
        assert_eq!(receipts.last(), self.receipts.last());
        receipts[0]
    }

    /// Applies single changes, atomic batches and placeholders.
    pub fn apply_random_writes(&mut self, write_count: usize) {
        for _ in 0..write_count {
            let change_count = if self.rng.random_bool(0.9) { 1 } else { self.rng.random_range(0..4) };
            let changes: Vec<_> = (0..change_count).map(|_| generate_change(&mut self.rng)).collect();
            self.apply_write(changes);
        }
    }

    /// Appends the entries of random writes with the outcomes of the model, as a successor does with a stated tail.
    pub fn append_random_entries(&mut self, write_count: usize) {
        let start = self.get_position();
        for _ in 0..write_count {
            let change = generate_change(&mut self.rng);
            self.admit_write(vec![change]);
        }
        self.store.append_entries(get_next_position(start), self.log[start.0 as usize..].into()).unwrap();
    }

    /// Applies writes, then seals, merges or rebuilds at random.
    pub fn run_random_step(&mut self) {
        self.apply_random_writes(100);
        let seal_end = self.get_position();
        self.apply_random_writes(20);
        match self.rng.random_range(0..6) {
            0 if self.listings.len() > 1 => {
                let first_index = self.rng.random_range(0..self.listings.len() - 1);
                let end_index = self.rng.random_range(first_index + 2..=self.listings.len());
                self.merge_segments(first_index..end_index);
            }
            1 => self.rebuild_store(),
            _ => _ = self.commit_segment(get_next_position(self.store.get_sealed_position())..=seal_end),
        }
    }

    pub fn seal_tail(&mut self) -> BuiltSegment {
        self.commit_segment(get_next_position(self.store.get_sealed_position())..=self.get_position())
    }

    pub fn merge_segments(&mut self, indexes: Range<usize>) -> BuiltSegment {
        let get_end = |count: usize| self.listings[..count].last().map(|last| last.last_position).unwrap_or_default();
        self.commit_segment(get_next_position(get_end(indexes.start))..=get_end(indexes.end))
    }

    pub fn commit_segment(&mut self, positions: PositionRange) -> BuiltSegment {
        let max_block_bytes = self.max_block_bytes;
        self.commit_build(positions.clone(), |store, sink| {
            store.build_bounded_segment(positions, max_block_bytes, sink).unwrap()
        })
    }

    pub fn commit_build(
        &mut self,
        positions: PositionRange,
        build: impl FnOnce(&RecordStore, StripeSink<'_>) -> BuiltSegment,
    ) -> BuiltSegment {
        let has_gaps =
            self.listings.iter().any(|listing| listing.has_gaps && positions.contains(&listing.last_position));
        let sink = |hash, stripe| {
            self.stripes.lock().insert(hash, stripe);
            Ok(())
        };
        let built = build(&self.store, &sink);
        let stripes = built.stripes.iter().map(|stripe| stripe.hash).collect();
        self.listings.retain(|listing| !positions.contains(&listing.last_position));
        self.listings.push(SegmentListing { last_position: *positions.end(), stripes, has_gaps });
        self.listings.sort_by_key(|listing| listing.last_position);
        self.store.install_segments(&self.listings).unwrap();
        self.store.retain_stripes(&Default::default()).unwrap();
        built
    }

    /// Seals the tail, then restores an empty directory from the stripes.
    pub fn rebuild_store(&mut self) {
        if self.store.get_sealed_position() < self.get_position() {
            self.seal_tail();
        }
        self.ingest_into_empty_store(|_| true);
        self.store.install_segments(&self.listings).unwrap();
    }

    /// Replaces the store by one that has ingested the listed stripes that `is_included` accepts, and installed none.
    pub fn ingest_into_empty_store(&mut self, is_included: impl Fn(Hash) -> bool) {
        let Self { store, directory, .. } = Self::new(0);
        (self.store, self.directory) = (store, directory);
        for hash in self.listings.iter().flat_map(|listing| &listing.stripes).rev().filter(|hash| is_included(**hash)) {
            assert!(!self.store.has_stripe(*hash));
            self.store.ingest_stripe(&self.stripes.lock()[hash]).unwrap();
        }
    }

    /// Opens the same directory again, without installing any segment.
    pub fn reopen_store(&mut self) {
        self.store = RecordStore::open(&self.directory, &KEYRING).unwrap().into();
    }

    /// Lets the store repair its files.
    pub fn connect_stripe_source(&self) {
        let stripes = self.stripes.clone();
        self.store.set_stripe_source(move |hash| stripes.lock().get(&hash).cloned());
    }

    pub fn run_query(&self, query: Query) -> Result<QueryResult, QueryError> {
        loop {
            match self.store.run_query(&query, &[]).unwrap().result {
                Err(QueryError::IndexBuilding(_)) => {}
                result => return result,
            }
        }
    }

    pub fn read_value(&self, collection: &str, id: &str) -> Option<Bytes> {
        match self.run_query(Query::Get { key: super::writes::create_key(collection, id) }) {
            Ok(QueryResult::Record(record)) => record.map(|record| record.value),
            other => panic!("unexpected result {other:?}"),
        }
    }

    pub fn search_ids(&self, name: &str, condition: IndexCondition) -> Vec<String> {
        let query =
            Query::Index { name: name.to_owned(), condition, after: None, limit: 1000, order: Default::default() };
        match self.run_query(query) {
            Ok(QueryResult::Matches(page, ..)) => page.items.into_iter().map(|record| record.id).collect(),
            other => panic!("unexpected result {other:?}"),
        }
    }

    pub fn list_files(&self, subdirectory: &str) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.directory.path().join(subdirectory)).unwrap();
        entries.map(|entry| entry.unwrap().path()).sorted().collect()
    }
}

/// Returns the items of all pages of `$query`, an expression of the cursor `$after`.
macro_rules! read_all_pages {
    ($fixture:expr, $variant:ident, |$after:ident| $query:expr) => {{
        let (mut items, mut $after) = (Vec::new(), None);
        loop {
            let page = match $fixture.run_query($query) {
                Ok(pallas_wire::query::QueryResult::$variant(page, ..)) => page,
                other => panic!("unexpected result {other:?}"),
            };
            items.extend(page.items);
            $after = page.next;
            if $after.is_none() {
                break items;
            }
        }
    }};
}
pub(super) use read_all_pages;

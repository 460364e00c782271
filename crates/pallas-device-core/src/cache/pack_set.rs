//! All [packs](super::pack) of a store: their rows, and the lookup of their records by key and in order.
//!
//! A subscribed record is either live in one pack, or has a row of its own. journal/compressed-cache.md has the reasons.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{BuildHasher, RandomState};

use itertools::{Either, Itertools};
use pallas_codec::entry::RecordKey;
use pallas_wire::index::{IndexCursor, IndexDefinition, IndexTerm};
use pallas_wire::query::SortOrder;

use super::pack::{ByteStrings, Pack, RecordSet, iter_indexes};
use super::{CacheEntry, MAX_INDEX_COUNT, PageRange, Selector};
use crate::rows::{load_row, load_row_with, store_row};
use crate::storage::{Storage, StorageError, Table};
use crate::work_budget::WorkBudget;

/// The keys of both kinds of rows sort behind nearly all others of [`Table::Subscribed`], and differ from them in length.
const BODY_PREFIX: [u8; 4] = [0xff, 0xff, 0xff, 0];
const HEADER_PREFIX: [u8; 4] = [0xff, 0xff, 0xff, 1];

const MAX_DECODED_PACKS: usize = 4;

const MIN_FREE_BYTES_FOR_COLUMNS: u64 = 4 << 20;

/// A pass over all packs collects this many rows of a range.
const ROWS_PER_BATCH: usize = 256;

pub(super) type PackId = u32;

#[derive(Debug, Default)]
pub(super) struct PackSet {
    packs: BTreeMap<PackId, Pack>,
    /// For each live record: the hash of its key, its pack, and its index there.
    locations: BTreeSet<(u32, PackId, u8)>,
    hasher: RandomState,
    /// The packs of which at least a third is no longer live, by collection.
    pub sparse_packs: BTreeMap<String, BTreeSet<PackId>>,
    /// Every pack of its collection has the rows of each of these.
    pub complete_indexes: BTreeSet<IndexDefinition>,
    /// The entries of the packs that were read last, newest first.
    decoded: VecDeque<(PackId, Vec<CacheEntry>)>,
    batch: Option<RowBatch>,
    /// The packs whose stored headers lack some of their columns.
    unstored_headers: BTreeSet<PackId>,
    /// Counts the changes of the packs and of their live records.
    pub change_count: u64,
}

/// The first rows of `selector` past `after`.
#[derive(Debug)]
struct RowBatch {
    selector: Selector,
    order: SortOrder,
    after: Option<IndexCursor>,
    rows: Vec<IndexCursor>,
}

fn create_row_key(prefix: [u8; 4], id: PackId) -> Vec<u8> {
    [prefix, id.to_be_bytes()].concat()
}

impl PackSet {
    /// Returns `None` if a row is corrupt.
    pub fn load(storage: &dyn Storage) -> Result<Option<Self>, StorageError> {
        let (mut set, mut locations) = (Self::default(), Vec::new());
        for row_key in storage.list_keys(Table::Subscribed, &HEADER_PREFIX, usize::MAX)? {
            let Some(Ok(id_bytes)) = row_key.strip_prefix(&HEADER_PREFIX).map(<[u8; 4]>::try_from) else { continue };
            let Some(mut pack) = load_row_with(storage, Table::Subscribed, &row_key, Pack::decode_header)? else {
                return Ok(None);
            };
            match load_row(storage, Table::LiveRecords, &id_bytes)? {
                Some::<RecordSet>(records) => pack.live_records &= records,
                None if storage.get(Table::LiveRecords, &id_bytes) == Ok(None) => {}
                None => return Ok(None),
            }
            let id = PackId::from_be_bytes(id_bytes);
            locations.extend(set.list_locations(id, &pack, pack.live_records));
            set.packs.insert(id, pack);
            set.update_sparse_state(id);
        }
        Ok(Some(Self { locations: locations.into_iter().collect(), ..set }))
    }

    pub fn iter_packs(&self) -> impl Iterator<Item = (PackId, &Pack)> {
        self.packs.iter().map(|(&id, pack)| (id, pack))
    }

    pub fn find_pack_id(&self, is_match: impl Fn(&Pack) -> bool) -> Option<PackId> {
        self.iter_packs().find(|(_, pack)| is_match(pack)).map(|(id, _)| id)
    }

    /// Returns the first pack of `collection` whose id is at least `start_id`.
    pub fn find_next_pack(&self, start_id: PackId, collection: &str) -> Option<(PackId, &Pack)> {
        self.packs.range(start_id..).map(|(&id, pack)| (id, pack)).find(|(_, pack)| pack.collection == collection)
    }

    pub fn get_pack(&self, id: PackId) -> Option<&Pack> {
        self.packs.get(&id)
    }

    pub fn count_packs(&self) -> usize {
        self.packs.len()
    }

    pub fn get_unused_id(&self) -> PackId {
        self.packs.last_key_value().map_or(0, |(id, _)| id + 1)
    }

    /// Returns the pack in which the record under `key` is live, and its index there.
    pub fn find_record(&self, key: &RecordKey) -> Option<(PackId, usize)> {
        let hash = self.compute_hash(&key.collection, key.id.as_bytes());
        let candidates = self.locations.range((hash, 0, 0)..=(hash, PackId::MAX, u8::MAX));
        candidates.map(|&(_, id, index)| (id, usize::from(index))).find(|&(id, index)| {
            self.packs[&id].collection == key.collection && self.packs[&id].get_id(index) == key.id.as_bytes()
        })
    }

    /// Returns all entries of a pack, or `None` if it is missing or corrupt.
    pub fn load_entries(&mut self, storage: &dyn Storage, id: PackId) -> Result<Option<&[CacheEntry]>, StorageError> {
        if !self.decoded.iter().any(|(decoded_id, _)| *decoded_id == id) {
            let Some(pack) = self.packs.get(&id) else { return Ok(None) };
            let row_key = create_row_key(BODY_PREFIX, id);
            let Some(entries) = load_row_with(storage, Table::Subscribed, &row_key, |body| pack.decode_body(body))?
            else {
                return Ok(None);
            };
            self.decoded.truncate(MAX_DECODED_PACKS - 1);
            self.decoded.push_front((id, entries));
        }
        Ok(self.decoded.iter().find(|(decoded_id, _)| *decoded_id == id).map(|(_, entries)| &entries[..]))
    }

    /// Returns the cells of each of `fields` in pack `id`, or `None` if it is corrupt.
    pub fn load_columns(
        &mut self,
        storage: &dyn Storage,
        id: PackId,
        fields: &[String],
        budget: &mut WorkBudget,
    ) -> Result<Option<Vec<ByteStrings>>, StorageError> {
        let pack = self.packs.get_mut(&id).expect("the caller has found pack `id`");
        if let Some(columns) = fields.iter().map(|field| pack.find_column(field)).collect() {
            return Ok(Some(columns));
        }
        let row_key = create_row_key(BODY_PREFIX, id);
        let entries = load_row_with(storage, Table::Subscribed, &row_key, |body| pack.decode_keyless_body(body))?;
        self.unstored_headers.insert(id);
        budget.record_row(entries.iter().flatten().map(CacheEntry::get_value_size).sum::<usize>() * fields.len());
        Ok(entries.map(|entries| fields.iter().map(|field| pack.add_column(field, &entries)).collect()))
    }

    /// Stores the new columns that fit, and returns whether `budget` sufficed.
    pub fn store_columns(&mut self, storage: &mut dyn Storage, budget: &mut WorkBudget) -> Result<bool, StorageError> {
        while !budget.is_spent()
            && let Some(id) = self.unstored_headers.pop_first()
        {
            let header = self.packs[&id].encode_header();
            budget.record_stored_row(header.len());
            // The updates of the subscriptions need the last space more.
            if storage.available_bytes(Table::Subscribed) >= MIN_FREE_BYTES_FOR_COLUMNS {
                try_put_row(storage, &create_row_key(HEADER_PREFIX, id), &header)?;
            }
        }
        Ok(self.unstored_headers.is_empty())
    }

    /// Stores the body of pack `id`. Unless that fails, the caller removes the other copies of its records, and then calls
    /// [`Self::insert_pack`].
    pub fn store_body(storage: &mut dyn Storage, id: PackId, body: &[u8]) -> Result<bool, StorageError> {
        try_put_row(storage, &create_row_key(BODY_PREFIX, id), body)
    }

    /// Returns false if the header does not fit.
    pub fn store_header(storage: &mut dyn Storage, id: PackId, pack: &Pack) -> Result<bool, StorageError> {
        try_put_row(storage, &create_row_key(HEADER_PREFIX, id), &pack.encode_header())
    }

    /// Adds or replaces pack `id` in memory. All its records are live.
    pub fn insert_pack(&mut self, storage: &mut dyn Storage, id: PackId, pack: Pack) -> Result<(), StorageError> {
        self.forget_pack(id);
        self.locations.extend(self.list_locations(id, &pack, pack.live_records));
        self.packs.insert(id, pack);
        self.batch = None;
        storage.delete(Table::LiveRecords, &id.to_be_bytes())
    }

    pub fn delete_pack(&mut self, storage: &mut dyn Storage, id: PackId) -> Result<(), StorageError> {
        self.forget_pack(id);
        storage.delete(Table::Subscribed, &create_row_key(BODY_PREFIX, id))?;
        storage.delete(Table::Subscribed, &create_row_key(HEADER_PREFIX, id))?;
        storage.delete(Table::LiveRecords, &id.to_be_bytes())
    }

    /// Ends the life of `records` in pack `id`, and deletes the pack with its last record. This needs no space.
    pub fn remove_records(
        &mut self,
        storage: &mut dyn Storage,
        id: PackId,
        records: RecordSet,
    ) -> Result<(), StorageError> {
        self.change_count += 1;
        let live_records = self.packs[&id].live_records & !records;
        if live_records == 0 {
            return self.delete_pack(storage, id);
        }
        for location in self.list_locations(id, &self.packs[&id], records) {
            self.locations.remove(&location);
        }
        self.packs.entry(id).and_modify(|pack| pack.live_records = live_records);
        self.update_sparse_state(id);
        store_row(storage, Table::LiveRecords, &id.to_be_bytes(), &live_records)
    }

    /// Ends the life of the record under `key` if it is in a pack.
    pub fn remove_record(&mut self, storage: &mut dyn Storage, key: &RecordKey) -> Result<(), StorageError> {
        self.find_record(key).map_or(Ok(()), |(id, index)| self.remove_records(storage, id, 1 << index))
    }

    /// Gives pack `id`, whose entries are `entries`, the rows of `definition`, and stores them if they fit.
    pub fn add_index(
        &mut self,
        storage: &mut dyn Storage,
        id: PackId,
        definition: &IndexDefinition,
        entries: &[CacheEntry],
    ) -> Result<(), StorageError> {
        let pack = self.packs.get_mut(&id).expect("the caller has loaded `entries` from pack `id`");
        if pack.list_definitions().len() >= 2 * MAX_INDEX_COUNT {
            pack.retain_indexes(|other| self.complete_indexes.contains(other));
        }
        pack.add_index(definition, entries);
        Self::store_header(storage, id, pack).map(drop)
    }

    /// Returns the first row of `range` past `previous`, which may be outdated. Its index must be complete.
    pub fn find_next_row(&mut self, range: &PageRange, previous: Option<&IndexCursor>) -> Option<IndexCursor> {
        let (after, order) = (previous.or(range.after.as_ref()), range.order);
        let is_before = |left: Option<&IndexCursor>, right: Option<&IndexCursor>| {
            right.is_some_and(|right| left.is_none_or(|left| order.compare(left, right).is_lt()))
        };
        let batch = self.batch.take().filter(|batch| {
            (&batch.selector, batch.order) == (&range.selector, order)
                && !is_before(after, batch.after.as_ref())
                && (batch.rows.len() < ROWS_PER_BATCH || is_before(after, batch.rows.last()))
        });
        let batch = batch.unwrap_or_else(|| self.collect_batch(range, after));
        let rows = &self.batch.insert(batch).rows;
        let row = rows.get(rows.partition_point(|row| !is_before(after, Some(row))));
        row.filter(|row| !range.is_past_end(row)).cloned()
    }

    fn collect_batch(&self, range: &PageRange, after: Option<&IndexCursor>) -> RowBatch {
        let (selector, order) = (&range.selector, range.order);
        let rows = range.list_intervals(after).into_iter().flat_map(|interval| {
            let packs = self.packs.values().filter(|pack| pack.collection == selector.collection());
            let scans = packs.map(|pack| match (pack.scan_rows(selector.index(), &interval), order) {
                (rows, SortOrder::Ascending) => Either::Left(rows),
                (rows, SortOrder::Descending) => Either::Right(rows.rev()),
            });
            scans.kmerge_by(move |left, right| order.compare(left, right).is_lt())
        });
        let create_cursor = |(term, id): (&[u8], _)| IndexCursor {
            term: IndexTerm(term.into()),
            id: String::from_utf8_lossy(id).into(),
        };
        let rows = rows.take(ROWS_PER_BATCH).map(create_cursor).collect();
        RowBatch { selector: selector.clone(), order, after: after.cloned(), rows }
    }

    fn forget_pack(&mut self, id: PackId) {
        self.change_count += 1;
        self.unstored_headers.remove(&id);
        let Some(pack) = self.packs.remove(&id) else { return };
        for location in self.list_locations(id, &pack, pack.live_records) {
            self.locations.remove(&location);
        }
        self.sparse_packs.entry(pack.collection).and_modify(|ids| _ = ids.remove(&id));
        self.decoded.retain(|(decoded_id, _)| *decoded_id != id);
    }

    fn update_sparse_state(&mut self, id: PackId) {
        let pack = &self.packs[&id];
        if 3 * pack.live_records.count_ones() <= 2 * pack.get_all_records().count_ones() {
            self.sparse_packs.entry(pack.collection.clone()).or_default().insert(id);
        }
    }

    fn list_locations(&self, id: PackId, pack: &Pack, records: RecordSet) -> Vec<(u32, PackId, u8)> {
        let create_location = |index| (self.compute_hash(&pack.collection, pack.get_id(index)), id, index as u8);
        iter_indexes(records).map(create_location).collect()
    }

    fn compute_hash(&self, collection: &str, id: &[u8]) -> u32 {
        self.hasher.hash_one((collection, id)) as u32
    }
}

/// Returns false if the row does not fit.
fn try_put_row(storage: &mut dyn Storage, row_key: &[u8], row: &[u8]) -> Result<bool, StorageError> {
    match storage.put(Table::Subscribed, row_key, row) {
        Err(StorageError::Full) => Ok(false),
        result => result.map(|()| true),
    }
}

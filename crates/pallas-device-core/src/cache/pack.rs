//! A pack: up to 64 subscribed records of one collection, which the store compresses together.
//!
//! Its *body* has the entries. Its *header* has what lists and searches need, and stays in memory.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::compression::{compress, decompress};
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_codec::versioned::{DecodeError, Format};
use pallas_model::index::{IndexEvaluation, append_cell};
use pallas_wire::compatibility::Release;
use pallas_wire::index::{IndexCursor, IndexDefinition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::CacheEntry;
use super::selector::Interval;
use super::subscription::TEXT_MATCHING_RELEASE;

const FORMAT: Format = Format::new("a pack of the device's cache", 1);

/// Bounds the allocation for a damaged row.
const MAX_DECODED_BYTES: usize = 64 << 20;

/// The terms of an index that exceed this size for each record, such as the words of long texts, are not stored.
const MAX_STORED_TERM_BYTES: usize = 128;

/// An app's reports use fewer fields of one collection.
const MAX_COLUMN_COUNT: usize = 16;

/// Has one bit for each record of a pack, in the order of their ids.
pub(super) type RecordSet = u64;

/// A term and an id. It has the order of [`IndexCursor`].
pub(super) type Row<'a> = (&'a [u8], &'a [u8]);

pub(super) fn iter_indexes(records: RecordSet) -> impl Iterator<Item = usize> {
    (0..RecordSet::BITS as usize).filter(move |index| records >> index & 1 != 0)
}

/// Byte strings in one allocation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ByteStrings {
    bytes: Bytes,
    ends: Vec<u32>,
}

impl ByteStrings {
    fn new<'a>(strings: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut bytes = Vec::new();
        let append_string = |string| {
            bytes.extend_from_slice(string);
            bytes.len() as u32
        };
        Self { ends: strings.map(append_string).collect(), bytes: bytes.into_boxed_slice().into() }
    }

    pub fn get_string(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        &self.bytes[start as usize..self.ends[index] as usize]
    }
}

/// The rows of one index, in its order.
#[derive(Debug, Serialize, Deserialize)]
struct IndexRows {
    terms: ByteStrings,
    record_indexes: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Pack {
    pub collection: String,
    ids: ByteStrings,
    /// The records by their [`CacheEntry::subscription_mask`].
    groups: BTreeMap<u64, RecordSet>,
    /// The records whose marks name a version.
    pub marked_records: RecordSet,
    /// The highest position of an entry.
    pub max_position: WritePosition,
    body_bytes: u32,
    /// The records that have no newer entry elsewhere, and have not left the subscriptions.
    #[serde(skip)]
    pub live_records: RecordSet,
    #[serde(skip)]
    indexes: BTreeMap<IndexDefinition, IndexRows>,
    /// By field, the cells of all records that totals have needed.
    columns: BTreeMap<String, ByteStrings>,
}

impl Pack {
    /// Returns a pack of `entries` and its body. They belong to one collection, and are sorted by id.
    pub fn new(entries: &[CacheEntry], definitions: &[IndexDefinition]) -> (Self, Vec<u8>) {
        let keyless = entries.iter().map(|entry| CacheEntry { key: RecordKey::default(), ..entry.clone() });
        let body = encode_row(&keyless.collect_vec());
        let mut pack = Self {
            collection: entries[0].key.collection.clone(),
            ids: ByteStrings::new(entries.iter().map(|entry| entry.key.id.as_bytes())),
            groups: BTreeMap::new(),
            marked_records: 0,
            max_position: WritePosition::default(),
            body_bytes: body.len() as u32,
            live_records: 0,
            indexes: BTreeMap::new(),
            columns: BTreeMap::new(),
        };
        for (index, entry) in entries.iter().enumerate() {
            *pack.groups.entry(entry.subscription_mask).or_default() |= 1 << index;
            pack.marked_records |= RecordSet::from(entry.marks.version.0 > 0) << index;
            pack.max_position = pack.max_position.max(entry.snapshot.position);
        }
        pack.live_records = pack.get_all_records();
        definitions.iter().for_each(|definition| pack.add_index(definition, entries));
        (pack, body)
    }

    pub fn encode_header(&self) -> Vec<u8> {
        let max_bytes = MAX_STORED_TERM_BYTES * self.ids.ends.len();
        let indexes = self.indexes.iter().filter(|(_, rows)| rows.terms.bytes.len() <= max_bytes);
        encode_row(&(self, TEXT_MATCHING_RELEASE, indexes.collect_vec()))
    }

    /// All records of the result are live.
    pub fn decode_header(header: &[u8]) -> Result<Self, DecodeError> {
        let (pack, release, indexes): (Self, Release, _) = decode_row(header)?;
        let indexes = if release == TEXT_MATCHING_RELEASE { indexes } else { BTreeMap::new() };
        Ok(Self { live_records: pack.get_all_records(), indexes, ..pack })
    }

    /// Returns all entries, also those that are not live.
    pub fn decode_body(&self, body: &[u8]) -> Result<Vec<CacheEntry>, DecodeError> {
        let mut entries = self.decode_keyless_body(body)?;
        entries.iter_mut().enumerate().for_each(|(index, entry)| entry.key = self.create_key(index));
        Ok(entries)
    }

    /// As [`Self::decode_body`], but leaves the keys empty.
    pub fn decode_keyless_body(&self, body: &[u8]) -> Result<Vec<CacheEntry>, DecodeError> {
        let entries: Vec<CacheEntry> = decode_row(body)?;
        if entries.len() != self.ids.ends.len() {
            return Err(FORMAT.report_corruption("its body and its header differ in their record count"));
        }
        Ok(entries)
    }

    pub fn get_all_records(&self) -> RecordSet {
        self.groups.values().sum()
    }

    pub fn get_id(&self, index: usize) -> &[u8] {
        self.ids.get_string(index)
    }

    pub fn create_key(&self, index: usize) -> RecordKey {
        RecordKey { collection: self.collection.clone(), id: String::from_utf8_lossy(self.get_id(index)).into() }
    }

    /// Returns the live records that one of the subscriptions in `mask` holds.
    pub fn find_held_records(&self, mask: u64) -> RecordSet {
        let groups = self.groups.iter().filter(|&(group_mask, _)| group_mask & mask != 0);
        groups.map(|(_, records)| records).sum::<RecordSet>() & self.live_records
    }

    /// Returns the union of the masks of `records`.
    pub fn find_subscription_mask(&self, records: RecordSet) -> u64 {
        let groups = self.groups.iter().filter(|&(_, members)| members & records != 0);
        groups.fold(0, |union, (mask, _)| union | mask)
    }

    /// Returns the share of `records` in the size of the body.
    pub fn measure_records(&self, records: RecordSet) -> u64 {
        u64::from(self.body_bytes) * u64::from(records.count_ones()) / self.ids.ends.len() as u64
    }

    pub fn list_definitions(&self) -> Vec<IndexDefinition> {
        self.indexes.keys().cloned().collect()
    }

    pub fn has_index(&self, definition: &IndexDefinition) -> bool {
        self.indexes.contains_key(definition)
    }

    pub fn retain_indexes(&mut self, is_retained: impl Fn(&IndexDefinition) -> bool) {
        self.indexes.retain(|definition, _| is_retained(definition));
    }

    /// `entries` are all entries of the pack.
    pub fn add_index(&mut self, definition: &IndexDefinition, entries: &[CacheEntry]) {
        let rows = entries.iter().zip(0..).flat_map(|(entry, index)| {
            let terms = entry.state.value().map(|value| definition.extract_terms(value)).unwrap_or_default();
            terms.into_iter().map(move |term| (term, index))
        });
        let rows = rows.sorted_unstable().collect_vec();
        let terms = ByteStrings::new(rows.iter().map(|(term, _)| &term.0[..]));
        let record_indexes = rows.iter().map(|&(_, index)| index).collect();
        self.indexes.insert(definition.clone(), IndexRows { terms, record_indexes });
    }

    /// Yields the terms of the rows that the record at `record_index` has in `definition`.
    pub fn iter_record_terms(&self, definition: &IndexDefinition, record_index: usize) -> impl Iterator<Item = &[u8]> {
        let IndexRows { terms, record_indexes } = &self.indexes[definition];
        let offsets = record_indexes.iter().positions(move |&index| usize::from(index) == record_index);
        offsets.map(|offset| terms.get_string(offset))
    }

    pub fn find_column(&self, field: &str) -> Option<ByteStrings> {
        self.columns.get(field).cloned()
    }

    /// Returns the cells of `field` in `entries`, which are all entries of the pack, and keeps them if they are small.
    pub fn add_column(&mut self, field: &str, entries: &[CacheEntry]) -> ByteStrings {
        let mut bytes = Vec::new();
        let append_entry = |entry: &CacheEntry| {
            entry.state.value().into_iter().for_each(|value| append_cell(value, field, &mut bytes));
            bytes.len() as u32
        };
        let column =
            ByteStrings { ends: entries.iter().map(append_entry).collect(), bytes: bytes.into_boxed_slice().into() };
        if column.bytes.len() <= MAX_STORED_TERM_BYTES * entries.len() {
            if self.columns.len() == MAX_COLUMN_COUNT {
                self.columns.clear();
            }
            self.columns.insert(field.into(), column.clone());
        }
        column
    }

    /// Yields the rows of the live records in `interval`, in ascending order: those of `definition`, or else by id.
    pub fn scan_rows<'a>(
        &'a self,
        definition: Option<&IndexDefinition>,
        interval: &Interval,
    ) -> impl DoubleEndedIterator<Item = Row<'a>> + use<'a> {
        self.scan_terms(definition, interval).map(|(term, index)| (term, self.get_id(index)))
    }

    /// As [`Self::scan_rows`], with the index of each row's record instead of its id.
    pub fn scan_terms<'a>(
        &'a self,
        definition: Option<&IndexDefinition>,
        (start, end): &Interval,
    ) -> impl DoubleEndedIterator<Item = (&'a [u8], usize)> + use<'a> {
        let index = definition.map(|definition| &self.indexes[definition]);
        let get_record_index = move |offset| index.map_or(offset, |rows| usize::from(rows.record_indexes[offset]));
        let get_term = move |offset| index.map_or(&[][..], |rows| rows.terms.get_string(offset));
        let get_row = |offset| (get_term(offset), self.get_id(get_record_index(offset)));
        let row_count = index.map_or(&self.ids, |rows| &rows.terms).ends.len();
        let count_rows_before = |cursor: &IndexCursor, is_inclusive: bool| {
            let bound = (&cursor.term.0[..], cursor.id.as_bytes());
            find_partition(0..row_count, |offset| get_row(offset) < bound || is_inclusive && get_row(offset) == bound)
        };
        let find_offset = |bound: &Bound<IndexCursor>, is_end: bool| match bound {
            Bound::Included(cursor) => count_rows_before(cursor, is_end),
            Bound::Excluded(cursor) => count_rows_before(cursor, !is_end),
            Bound::Unbounded => row_count * usize::from(is_end),
        };
        let offsets = find_offset(start, false)..find_offset(end, true);
        let rows = offsets.map(move |offset| (get_term(offset), get_record_index(offset)));
        rows.filter(|(_, index)| self.live_records >> index & 1 != 0)
    }
}

/// [`slice::partition_point`] for a range of offsets.
fn find_partition(mut offsets: Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    while !offsets.is_empty() {
        let middle = offsets.start.midpoint(offsets.end);
        offsets = if is_before(middle) { middle + 1..offsets.end } else { offsets.start..middle };
    }
    offsets.start
}

fn encode_row(value: &impl Serialize) -> Vec<u8> {
    FORMAT.encode(&Bytes::from(compress(&postcard::to_stdvec(value).expect("postcard supports packs"))))
}

fn decode_row<T: DeserializeOwned>(row: &[u8]) -> Result<T, DecodeError> {
    let plain = decompress(FORMAT.decode(row)?, MAX_DECODED_BYTES).map_err(|error| FORMAT.report_corruption(error))?;
    postcard::from_bytes(&plain).map_err(|error| FORMAT.report_corruption(error))
}

#[cfg(test)]
mod tests {
    use pallas_wire::index::TextMatching;

    use super::*;
    use crate::cache::{CachedState, Snapshot};

    /// The header and the body of version 1, without their compression.
    const GOLDEN_ROWS: [&[u8]; 2] = [
        b"\x01c\x02ab\x02\x01\x02\x02\x01\x01\x03\x02\0\x07\x09\0\x02\x01\x01c\x01n\x02\x04\x03x\x03y\x02\x02\x04\x02\x01\0",
        b"\x02\0\0\x02\x09{\"n\":\"y\"}\x01\x05\x07\x02\0\0\0\0\0\0\0\0\0\0\x01\0\0\
          \0\0\x02\x09{\"n\":\"x\"}\x01\x05\x07\x02\0\0\0\0\0\0\0\0\0\0\x03\0\0",
    ];

    #[test]
    fn a_pack_keeps_its_encoding() {
        let entries = [("a", r#"{"n":"y"}"#, 1), ("b", r#"{"n":"x"}"#, 3)].map(|(id, value, subscription_mask)| {
            let key = RecordKey { collection: "c".into(), id: id.into() };
            let state = CachedState::Present { value: value.into(), version: Some(WritePosition(5)) };
            let snapshot = Snapshot { position: WritePosition(7), outbox_end_index: 2 };
            CacheEntry { subscription_mask, ..CacheEntry::new(key, state, snapshot) }
        });
        let definition = IndexDefinition { collection: "c".into(), field: "n".into(), text: TextMatching::Exact };
        let (mut pack, body) = Pack::new(&entries, std::slice::from_ref(&definition));
        // Another version of zstd may compress to another size.
        pack.body_bytes = 9;
        let header = pack.encode_header();

        let rows = [&header, &body].map(|row| decompress(FORMAT.decode(row).unwrap(), MAX_DECODED_BYTES).unwrap());
        assert_eq!(rows, GOLDEN_ROWS);
        let decoded = Pack::decode_header(&header).unwrap();
        assert_eq!(decoded.decode_body(&body).unwrap(), entries);
        let rows = decoded.scan_rows(Some(&definition), &(Bound::Unbounded, Bound::Unbounded));
        assert_eq!(rows.map(|(_, id)| id).collect_vec(), [b"b", b"a"]);
    }
}

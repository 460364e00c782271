//! The outline of a block: what a server needs to find a record's section before it has the block (rule S12).
//!
//! It is the head of the block's stripe, so its format is permanent. See docs/formats/server-store.md.

mod index;
mod strings;

use std::ops::RangeInclusive;

use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::block::MAX_BLOCK_RAW_SIZE;
use pallas_codec::compression::{compress, decompress};
use pallas_codec::entry::{LogEntry, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_codec::versioned::Format;
use pallas_server_core::merge_policy::measure_raw_bytes;
use serde::{Deserialize, Serialize};

pub(super) use self::index::OutlineIndex;
use self::strings::{SortedStrings, count_shared_bytes};
use super::PositionRange;
use super::block::{EntryKey, Feed, hash_key};
use super::error::{Result, StoreError};
use super::stripe::ValueReference;

const FORMAT: Format = Format::new("block outline", 1);

/// With these, 2% of the keys that a block lacks pass its filter.
const FILTER_BITS_PER_KEY: usize = 8;
const FILTER_PROBE_COUNT: u64 = 6;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Outline {
    pub first_key: EntryKey,
    pub last_key: EntryKey,
    pub positions: PositionRange,
    pub entry_count: u64,
    pub raw_bytes: u64,
    pub dictionary_hash: Hash,
    /// Whether [`Feed::Conflicts`] has an entry.
    pub has_conflicts: bool,
    /// The last write of each producer, unless another block of the segment is known to have a later one.
    pub last_writes: Vec<WriteId>,
    pub value_references: Vec<ValueReference>,
    /// A Bloom filter.
    key_filter: Vec<u8>,
    /// For each section, the shortest prefix of its first key, in [`encode_key`], that exceeds the keys before it.
    separators: SortedStrings,
    /// For each section, 0 if it starts with a new record, and otherwise its first position.
    continued_positions: Vec<u64>,
    /// Before encryption.
    pub section_sizes: Vec<u32>,
    pub indexes: Vec<OutlineIndex>,
}

/// Returns bytes that sort like `key`. UTF-8 has no byte 255.
fn encode_key(key: &RecordKey) -> Vec<u8> {
    key.collection.bytes().map(|byte| byte + 1).chain([0]).chain(key.id.bytes()).collect()
}

fn iter_filter_bits(key: &RecordKey, filter: &[u8]) -> impl Iterator<Item = usize> + use<> {
    let (hash, bit_count) = (hash_key(key), 8 * filter.len() as u64);
    let get_bit = move |probe: u64| hash.wrapping_add(probe.wrapping_mul(hash.rotate_left(32))) % bit_count;
    (0..FILTER_PROBE_COUNT).map(move |probe| get_bit(probe) as usize)
}

impl Outline {
    /// Describes the sorted `entries`, which `sections` encode, each with its number of entries. It has no value
    /// references and no indexes yet. The segment has a write of each producer at `get_min_last_sequence` or later.
    pub fn new(
        entries: &[LogEntry],
        sections: &[(usize, Bytes)],
        dictionary_hash: Hash,
        get_min_last_sequence: impl Fn(ProducerId) -> Option<u64>,
    ) -> Result<Self> {
        let (first, last) = entries.first().zip(entries.last()).ok_or(StoreError::InvalidBlock)?;
        let keys = entries.iter().map(|entry| &entry.key).dedup().collect_vec();
        let mut key_filter = vec![0; keys.len() * FILTER_BITS_PER_KEY / 8];
        for key in keys {
            iter_filter_bits(key, &key_filter).for_each(|bit| key_filter[bit / 8] |= 1 << (bit % 8));
        }
        let (mut separators, mut continued_positions, mut start) = (SortedStrings::default(), Vec::new(), 0usize);
        for (entry_count, _) in sections {
            let (entry, previous) = (&entries[start], start.checked_sub(1).map(|index| &entries[index].key));
            let key = encode_key(&entry.key);
            let length = previous.map_or(0, |previous| count_shared_bytes(&encode_key(previous), &key) + 1);
            separators.push_string(&key[..length.min(key.len())]);
            continued_positions.push(if previous == Some(&entry.key) { entry.position.0 } else { 0 });
            start += entry_count;
        }
        let write_ids = entries.iter().map(|entry| entry.write_id);
        let last_writes = write_ids.into_grouping_map_by(|id| id.producer).max().into_values();
        let positions = entries.iter().map(|entry| entry.position).minmax().into_option();
        Ok(Self {
            first_key: (first.key.clone(), first.position),
            last_key: (last.key.clone(), last.position),
            positions: positions.map(|(first, last)| first..=last).ok_or(StoreError::InvalidBlock)?,
            entry_count: entries.len() as u64,
            raw_bytes: entries.iter().map(|entry| measure_raw_bytes(&entry.key, &entry.value)).sum(),
            dictionary_hash,
            has_conflicts: entries.iter().any(|entry| Feed::Conflicts.includes_entry(entry)),
            last_writes: last_writes
                .filter(|id| Some(id.sequence) >= get_min_last_sequence(id.producer))
                .sorted()
                .collect(),
            value_references: Vec::new(),
            key_filter,
            separators,
            continued_positions,
            section_sizes: sections.iter().map(|(_, section)| section.len() as u32).collect(),
            indexes: Vec::new(),
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        FORMAT.encode(&Bytes::from(compress(&postcard::to_stdvec(self).expect("postcard supports outlines"))))
    }

    /// `encoded` must be authentic.
    pub fn decode(encoded: &[u8]) -> Result<Self> {
        let serialized = decompress(&FORMAT.decode::<Bytes>(encoded)?, MAX_BLOCK_RAW_SIZE);
        let serialized = serialized.map_err(|error| FORMAT.report_corruption(error))?;
        Ok(postcard::from_bytes(&serialized).map_err(|error| FORMAT.report_corruption(error))?)
    }

    pub fn may_contain_key(&self, key: &RecordKey) -> bool {
        iter_filter_bits(key, &self.key_filter).all(|bit| self.key_filter[bit / 8] & (1 << (bit % 8)) != 0)
    }

    /// Returns the index of the section that has, or would have, the entry of `key` at `position`.
    pub fn locate_entry(&self, key: &RecordKey, position: WritePosition) -> usize {
        let key = encode_key(key);
        let is_leading = |index, separator: &[u8]| (separator, self.continued_positions[index]) <= (&key, position.0);
        self.separators.count_leading_strings(is_leading).saturating_sub(1)
    }

    /// Returns the indexes of the sections that may have entries of `key` within `positions`.
    pub fn locate_versions(&self, key: &RecordKey, positions: &PositionRange) -> RangeInclusive<usize> {
        self.locate_entry(key, *positions.start())..=self.locate_entry(key, *positions.end())
    }

    /// Returns whether the first record of the section at `index` has earlier entries in the block.
    pub fn is_continuation(&self, index: usize) -> bool {
        self.continued_positions[index] > 0
    }

    /// Returns a key that no entry of the section at `index` precedes, and hardly any other entry of the block follows.
    pub fn get_section_start(&self, index: usize) -> EntryKey {
        let mut parts = self.separators.get_string(index).splitn(2, |&byte| byte == 0);
        let collection = Vec::from_iter(parts.next().unwrap_or_default().iter().map(|byte| byte - 1));
        // A separator may end within a character.
        let decode_prefix = |bytes: &[u8]| bytes.utf8_chunks().next().map_or("", |chunk| chunk.valid()).to_owned();
        let key =
            RecordKey { collection: decode_prefix(&collection), id: decode_prefix(parts.next().unwrap_or_default()) };
        (key, WritePosition(self.continued_positions[index]))
    }

    pub fn list_index_ids(&self) -> Vec<Hash> {
        self.indexes.iter().map(|index| index.id).collect()
    }

    pub fn find_index(&self, id: Hash) -> Option<&OutlineIndex> {
        self.indexes.iter().find(|index| index.id == id)
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::{Operation, Outcome};
    use pallas_wire::index::IndexTerm;

    use super::*;

    const GOLDEN_OUTLINE: &str = "015f28b52ffd20a3b50200f2c4111aa0b539ab1a171ef9eefffa4cb305ffffffe348b1dede24c994023ddf\
        77a8141aff3d2384ded327262c6b2b595a060e1746db130ad733b8fec01c5fae3426bc80294461082002040004f88178e01a12db5402";

    #[test]
    fn the_outline_of_release_0_5_is_decoded() {
        let entries = [("ada", 1), ("ada", 4), ("ada", 5), ("bob", 2)].map(|(id, position)| LogEntry {
            position: WritePosition(position),
            write_id: WriteId { producer: ProducerId([6; 12]), sequence: position },
            device: "tablet".into(),
            time_ms: 0,
            key: RecordKey { collection: "patients".into(), id: id.into() },
            operation: Operation::Put,
            value: "{}".into(),
            outcome: Outcome::Applied,
        });
        let sections = [2, 1, 1].map(|entry_count| (entry_count, Bytes::from("section")));
        let mut expected = Outline::new(&entries, &sections, Hash([1; 32]), |_| None).unwrap();
        let rows = [("ann", 2), ("anna", 0), ("ann", 1)].map(|(term, section)| (IndexTerm(term.into()), section));
        expected.indexes.push(OutlineIndex::new(Hash([2; 32]), rows.into()));

        let actual = Outline::decode(&hex::decode(GOLDEN_OUTLINE).unwrap()).unwrap();

        assert!(actual == expected);
        assert_eq!(entries.map(|entry| actual.locate_entry(&entry.key, entry.position)), [0, 0, 1, 2]);
    }
}

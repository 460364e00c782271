//! Snapshots: how a subscription gets its records, or those that have changed during a long absence (rule W9).
//!
//! A snapshot answers one [`Query::Snapshot`] with a sequence of ordinary answers, its *slices*. Consecutive slices form
//! a *page*, whose records share one block of the segment codec. A page travels in *parts*, one for each turn.

use std::mem::take;

use bytes::Bytes;
use pallas_codec::block::{Dictionary, encode_rows, get_raw_size};
use pallas_codec::compression::{compress, decompress};
use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use serde::{Deserialize, Serialize};

use crate::index::IndexCursor;
use crate::query::{Query, QueryAnswer, QueryResult, Record, RecordUpdate, Selection, SortOrder};
use crate::transport::MAX_MESSAGE_BYTES;
use crate::write_block::MIN_COLUMNAR_BYTES;

/// The server reads at most this many pages beyond those that the device has decoded.
pub const PAGE_WINDOW: u32 = 6;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotQuery {
    pub selection: Selection,
    /// Restricts the snapshot to the records that may have entered, left or changed within `selection` after this
    /// position. Each appears once, in id order.
    pub since: Option<WritePosition>,
    /// The last row that the device already has. In id order, its term is empty.
    pub after: Option<IndexCursor>,
    /// The limit on the records of a slice.
    pub limit: u32,
    /// If set, the server states the size before any page.
    pub size_limits: Option<SizeLimits>,
}

impl SnapshotQuery {
    /// Returns the query that asks for the same records without a snapshot.
    pub fn to_plain_query(&self) -> Query {
        let (Self { selection, since, after, limit, .. }, order) = (self.clone(), SortOrder::Ascending);
        match (selection, since) {
            (selection, Some(after)) => Query::Updates { selection, after, limit },
            (Selection::Prefix { collection, prefix }, None) => {
                Query::List { collection, prefix, after: after.map(|row| row.id), limit, order, as_of: None }
            }
            (Selection::Index { name, condition }, None) => Query::Index { name, condition, after, limit, order },
        }
    }
}

/// Both are in the unit of [`SnapshotReply::Size`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SizeLimits {
    /// The server sends no page of a larger snapshot.
    pub max_bytes: u64,
    /// It stops measuring once the size exceeds both this and `max_bytes`.
    pub max_measured_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotReply {
    /// About how many bytes the records take in a device's store.
    Size(u64),
    Part(PagePart),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PagePart {
    /// The first page has number 0.
    pub page_number: u32,
    pub page_bytes: u32,
    /// That of the page's last slice.
    pub position: WritePosition,
    pub offset: u32,
    pub data: Bytes,
}

impl PagePart {
    /// Returns all of `page` as one part. See [`SnapshotPage::encode`] for `dictionary`.
    pub fn encode_page(page_number: u32, page: SnapshotPage, dictionary: &Dictionary) -> Self {
        let position = page.slices.last().map(|slice| slice.position).unwrap_or_default();
        let data = page.encode(dictionary);
        Self { page_number, page_bytes: data.len() as u32, position, offset: 0, data }
    }

    /// Shortens this part to `max_bytes`, and returns the rest if there is any.
    pub fn split_off(&mut self, max_bytes: usize) -> Option<Self> {
        let data = (self.data.len() > max_bytes).then(|| self.data.split_off(max_bytes))?;
        Some(Self { offset: self.offset + max_bytes as u32, data, ..*self })
    }
}

/// How far the device has got with the snapshot that it has asked for with `read_id`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotReceipt {
    pub read_id: u64,
    pub part_count: u32,
    pub decoded_page_count: u32,
    /// Whether the device needs nothing more of it.
    pub is_final: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SnapshotPage {
    pub slices: Vec<QueryAnswer>,
}

#[derive(Serialize, Deserialize)]
struct EncodedPage<'a> {
    /// The hash of the records. The block codec has no checksum of its own.
    hash: Hash,
    is_columnar: bool,
    /// The slices with an empty [`Record`] in place of each, in zstd.
    skeleton: &'a [u8],
    block: &'a [u8],
}

impl SnapshotPage {
    /// `dictionary` must be empty. It remembers the plans of the columns, which halves the time of the next page. A plan
    /// can contain a frequent value, so only readers of the same records may share it.
    pub fn encode(mut self, dictionary: &Dictionary) -> Bytes {
        let create_entry = |record: &mut Record| LogEntry {
            position: take(&mut record.version),
            write_id: WriteId { producer: Default::default(), sequence: 0 },
            device: Default::default(),
            time_ms: 0,
            key: RecordKey { collection: String::new(), id: take(&mut record.id) },
            operation: Operation::Put,
            value: take(&mut record.value),
            outcome: Outcome::Applied,
        };
        let entries = Vec::from_iter(self.list_records().into_iter().map(create_entry));
        let is_columnar = entries.iter().map(get_raw_size).sum::<usize>() >= MIN_COLUMNAR_BYTES
            && entries.iter().all(|entry| str::from_utf8(&entry.value).is_ok());
        let block = &if is_columnar { dictionary.encode_block(&entries) } else { encode_rows(&entries) };
        let skeleton = &compress(&postcard::to_stdvec(&self.slices).expect("postcard supports answers"));
        let page = EncodedPage { hash: compute_hash(&entries), is_columnar, skeleton, block };
        postcard::to_stdvec(&page).expect("postcard supports byte strings").into()
    }

    /// Returns whether [`Self::decode`] may take more than a millisecond.
    pub fn is_decoding_slow(encoded: &[u8]) -> bool {
        postcard::from_bytes::<EncodedPage>(encoded).is_ok_and(|page| page.is_columnar)
    }

    /// Returns `None` if `encoded` is corrupt.
    pub fn decode(encoded: &[u8]) -> Option<Self> {
        let EncodedPage { hash, skeleton, block, .. } = postcard::from_bytes(encoded).ok()?;
        let mut page = Self { slices: postcard::from_bytes(&decompress(skeleton, MAX_MESSAGE_BYTES).ok()?).ok()? };
        let (records, entries) = (page.list_records(), Dictionary::default().decode_block(block).ok()?);
        if records.len() != entries.len() || compute_hash(&entries) != hash {
            return None;
        }
        for (record, LogEntry { position, key, value, .. }) in records.into_iter().zip(entries) {
            *record = Record { id: key.id, value, version: position };
        }
        Some(page)
    }

    fn list_records(&mut self) -> Vec<&mut Record> {
        let mut records = Vec::new();
        for slice in &mut self.slices {
            match &mut slice.result {
                Ok(QueryResult::Records(page)) => records.extend(&mut page.items),
                Ok(QueryResult::Matches(page, _)) => records.extend(&mut page.items),
                Ok(QueryResult::ChangedRecords(page, _)) => {
                    records.extend(page.items.iter_mut().filter_map(|update| match update {
                        RecordUpdate::Changed(record) => Some(record),
                        RecordUpdate::Deleted { .. } => None,
                    }));
                }
                _ => {}
            }
        }
        records
    }
}

fn compute_hash(entries: &[LogEntry]) -> Hash {
    let hash_entry = |LogEntry { position, key, value, .. }: &LogEntry| {
        Hash::compute(&postcard::to_stdvec(&(position, &key.id, value)).expect("postcard supports records")).0
    };
    Hash::compute(&Vec::from_iter(entries.iter().flat_map(hash_entry)))
}

/// Returns the `after` of the slice that follows `slice`, or `None` at the end of the snapshot.
pub fn find_next_cursor(slice: &QueryAnswer) -> Option<IndexCursor> {
    let id = match slice.result.as_ref().ok()? {
        QueryResult::Matches(page, _) => return page.next.clone(),
        QueryResult::Records(page) => page.next.clone()?,
        QueryResult::ChangedRecords(page, _) => page.next.clone()?,
        _ => return None,
    };
    Some(IndexCursor { id, ..IndexCursor::default() })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::query::{Page, QueryError};

    fn create_page(record_count: u64) -> SnapshotPage {
        let create_update = |number: u64| match number % 10 {
            0 => RecordUpdate::Deleted { id: number.to_string() },
            _ => RecordUpdate::Changed(Record {
                id: (number % 700).to_string(),
                value: format!(r#"{{"name":"patient","count":{}}}"#, number * 7919 % 1000).into(),
                version: WritePosition(number * 31 % 500 + 1),
            }),
        };
        let updates = Page { items: (0..record_count).map(create_update).collect(), next: Some("last".into()) };
        let results = [Ok(QueryResult::ChangedRecords(updates, None)), Err(QueryError::UnknownIndex("ward".into()))];
        let create_slice = |result| QueryAnswer { position: WritePosition(9), included_writes: Vec::new(), result };
        SnapshotPage { slices: results.map(create_slice).into() }
    }

    #[test]
    fn a_page_decodes_to_its_slices_in_both_layouts() {
        for (record_count, is_slow) in [(0, false), (20, false), (2000, true)] {
            let encoded = create_page(record_count).encode(&Dictionary::default());
            assert_eq!(SnapshotPage::is_decoding_slow(&encoded), is_slow);
            assert_eq!(SnapshotPage::decode(&encoded), Some(create_page(record_count)));
        }
    }

    #[test]
    fn a_page_with_other_records_than_its_hash_names_is_refused() {
        let mut encoded = create_page(20).encode(&Dictionary::default()).to_vec();
        encoded[1] ^= 1;
        assert_eq!(SnapshotPage::decode(&encoded), None);
    }
}

//! What an import must know of a record's history, so that it neither repeats a write nor reverts an edit.

use std::collections::BTreeMap;

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, Operation, RecordKey, WritePosition};
use pallas_codec::hash::Hash;
use pallas_model::record::apply_operation;
use pallas_wire::collection::ATTACHMENT_COLLECTION;
use pallas_wire::query::{MAX_PAGE_ITEMS, Query, QueryResult};
use pallas_wire::write::Change;
pub use pallas_wire::write::IMPORT_DEVICE_NAME;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::Xxh3;

use super::AdminClient;
use super::error::Result;
use super::message::AdminRequest;
use crate::store::{RecordStore, StoreError};

/// Identifies a write to a given record in any site, whatever its position and write id are there.
pub fn compute_fingerprint(device: &str, time_ms: i64, operation: Operation, value: &[u8]) -> u128 {
    let mut hasher = Xxh3::with_seed(time_ms.cast_unsigned());
    hasher.update(device.as_bytes());
    hasher.update(&[0, operation as u8]);
    // An export changes the white space of a value.
    value.split(u8::is_ascii_whitespace).for_each(|part| hasher.update(part));
    hasher.digest128()
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RecordSummary {
    /// `None` for a missing or deleted record.
    pub value_hash: Option<Hash>,
    /// The position of the last effective write, or 0 if the record never existed.
    pub version: WritePosition,
    /// Whether the key was ever erased. A bulk load then writes only values that are still in its history.
    pub is_erased: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct WriteSummary {
    pub position: WritePosition,
    pub fingerprint: u128,
    /// The fingerprint with a `time_ms` of 0. It identifies a row that got the time of its import.
    pub untimed_fingerprint: u128,
    pub is_deletion: bool,
}

impl AdminClient {
    /// Returns the value of each record, or `None` if it is missing or deleted.
    pub fn read_values(&mut self, keys: Vec<RecordKey>) -> Result<Vec<Option<Bytes>>> {
        self.send_request(&AdminRequest::ReadValues(keys))
    }

    pub fn summarize_records(&mut self, keys: Vec<RecordKey>) -> Result<Vec<RecordSummary>> {
        self.send_request(&AdminRequest::SummarizeRecords(keys))
    }

    /// Returns the fingerprints of each record's effective writes, oldest first.
    pub fn list_fingerprints(&mut self, keys: Vec<RecordKey>) -> Result<Vec<Vec<WriteSummary>>> {
        self.send_request(&AdminRequest::ListFingerprints(keys))
    }

    /// Returns for each of `changes` whether its record exists, and would keep an equal JSON value.
    pub fn compare_changes(&mut self, changes: Vec<Change>) -> Result<Vec<bool>> {
        self.send_request(&AdminRequest::CompareChanges(changes))
    }

    /// Returns for each of `changes` whether it puts a value that its record has had, and that is not erased.
    pub fn check_logged_values(&mut self, changes: Vec<Change>) -> Result<Vec<bool>> {
        self.send_request(&AdminRequest::CheckLoggedValues(changes))
    }
}

type StoreResult<T> = std::result::Result<T, StoreError>;

pub(super) fn summarize_records(store: &RecordStore, keys: &[RecordKey]) -> StoreResult<Vec<RecordSummary>> {
    let erasures = store.get_erasures();
    let mut summaries = store.map_key_states(&Vec::from_iter(keys), |index, state| RecordSummary {
        value_hash: state.to_record().map(|record| Hash::compute(&record.value)),
        version: state.get_version(),
        is_erased: erasures.find_erasure(&keys[index]).is_some(),
    })?;
    // The deletion of a record removes its attachments without a write to their descriptors.
    for (key, summary) in keys.iter().zip(&mut summaries) {
        if key.collection == ATTACHMENT_COLLECTION
            && store.run_query(&Query::Get { key: key.clone() }, &[])?.result == Ok(QueryResult::Record(None))
        {
            summary.value_hash = None;
        }
    }
    Ok(summaries)
}

/// Visits the effective writes of the record under `key`, oldest first. An erased write is a deletion.
fn visit_history(store: &RecordStore, key: &RecordKey, mut visit: impl FnMut(&LogEntry)) -> StoreResult<()> {
    let mut cursor = Some(WritePosition(0));
    while let Some(after) = cursor {
        let query = Query::History { key: key.clone(), after, limit: MAX_PAGE_ITEMS };
        let Ok(QueryResult::Entries(page)) = store.run_query(&query, &[])?.result else {
            unreachable!("a history query yields entries");
        };
        page.items.iter().filter(|entry| entry.outcome.is_effective()).for_each(&mut visit);
        cursor = page.next;
    }
    Ok(())
}

pub(super) fn list_fingerprints(store: &RecordStore, keys: &[RecordKey]) -> StoreResult<Vec<Vec<WriteSummary>>> {
    let read_history = |key: &RecordKey| {
        let mut fingerprints = Vec::new();
        visit_history(store, key, |entry| {
            let compute_for_time = |time_ms| compute_fingerprint(&entry.device, time_ms, entry.operation, &entry.value);
            fingerprints.push(WriteSummary {
                position: entry.position,
                fingerprint: compute_for_time(entry.time_ms),
                untimed_fingerprint: compute_for_time(0),
                is_deletion: entry.operation == Operation::Delete,
            });
        })?;
        Ok(fingerprints)
    };
    keys.par_iter().map(read_history).collect()
}

/// Returns whether `change` puts a value that its record has had, and that is not erased.
pub(super) fn is_value_logged(store: &RecordStore, change: &Change) -> StoreResult<bool> {
    let (mut value, mut is_logged) = (None, false);
    if change.operation == Operation::Put {
        visit_history(store, &change.key, |entry| {
            value = apply_operation(value.as_ref(), entry.operation, &entry.value).ok().flatten();
            is_logged |= value.as_ref().is_some_and(|value| is_equal_value(value, &change.value));
        })?;
    }
    Ok(is_logged)
}

/// Compares two JSON texts. It ignores white space, escapes and the order of members.
pub fn is_equal_value(left: &[u8], right: &[u8]) -> bool {
    let values = serde_json::from_slice(left).ok().zip(serde_json::from_slice(right).ok());
    values.is_some_and(|(left, right)| is_equal_json(left, right))
}

pub(super) fn read_values(store: &RecordStore, keys: &[RecordKey]) -> StoreResult<Vec<Option<Bytes>>> {
    store.map_key_states(&Vec::from_iter(keys), |_, state| state.to_record().map(|record| record.value))
}

pub(super) fn compare_changes(store: &RecordStore, changes: &[Change]) -> StoreResult<Vec<bool>> {
    store.map_key_states(&Vec::from_iter(changes.iter().map(|change| &change.key)), |index, state| {
        let compare_values = || {
            let before = state.to_record()?.value;
            let after = apply_operation(Some(&before), changes[index].operation, &changes[index].value).ok()??;
            Some(is_equal_value(&before, &after))
        };
        compare_values().unwrap_or(false)
    })
}

/// Ignores white space, escapes and the order of members. Numbers are compared as text, because no float holds them all.
fn is_equal_json(left: &RawValue, right: &RawValue) -> bool {
    fn parse_pair<'a, T: Deserialize<'a>>(left: &'a RawValue, right: &'a RawValue) -> Option<(T, T)> {
        serde_json::from_str(left.get()).ok().zip(serde_json::from_str(right.get()).ok())
    }
    let are_equal = |(left, right): (&RawValue, &RawValue)| is_equal_json(left, right);
    match left.get().as_bytes()[0] {
        _ if left.get() == right.get() => true,
        b'{' => parse_pair::<BTreeMap<String, &RawValue>>(left, right).is_some_and(|(left, right)| {
            left.keys().eq(right.keys()) && left.into_values().zip(right.into_values()).all(are_equal)
        }),
        b'[' => parse_pair::<Vec<&RawValue>>(left, right)
            .is_some_and(|(left, right)| left.len() == right.len() && left.into_iter().zip(right).all(are_equal)),
        b'"' => parse_pair::<String>(left, right).is_some_and(|(left, right)| left == right),
        _ => false,
    }
}

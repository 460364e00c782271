//! What an import must know of a record's history, so that it neither repeats a write nor reverts an edit.

use pallas_codec::entry::{LogEntry, Operation, ProducerId, RecordKey, WritePosition};
use pallas_wire::query::{MAX_PAGE_ITEMS, Query, QueryResult};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::AdminClient;
use super::error::Result;
use super::message::AdminRequest;
use crate::store::{RecordStore, StoreError};

/// The device name of imported records. The writes of an imported history keep their own.
pub const IMPORT_DEVICE_NAME: &str = "import";

/// Starts the producer id of every imported write.
const IMPORT_PRODUCER_PREFIX: &[u8] = b"impt";

pub fn create_import_producer(seed: [u8; 32]) -> ProducerId {
    ProducerId(std::array::from_fn(|index| IMPORT_PRODUCER_PREFIX.get(index).copied().unwrap_or(seed[index])))
}

/// Identifies a write to a given record in any site, whatever its position and write id are there.
pub fn compute_fingerprint(device: &str, time_ms: i64, operation: Operation, value: &[u8]) -> u128 {
    let mut hasher = Xxh3::with_seed(time_ms.cast_unsigned());
    hasher.update(device.as_bytes());
    hasher.update(&[0, operation as u8]);
    // An export changes the white space of a value.
    value.split(u8::is_ascii_whitespace).for_each(|part| hasher.update(part));
    hasher.digest128()
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HistorySummary {
    /// One for each effective write.
    pub fingerprints: Vec<u128>,
    /// Whether the record's state depends on a device's write, in this site or in an imported history.
    pub is_edited: bool,
    /// Whether it depends on a write that no import made.
    pub is_edited_locally: bool,
}

impl HistorySummary {
    fn add_entry(&mut self, entry: &LogEntry) {
        self.fingerprints.push(compute_fingerprint(&entry.device, entry.time_ms, entry.operation, &entry.value));
        let keeps_state = !matches!(entry.operation, Operation::Put | Operation::Delete);
        let is_edit = &*entry.device != IMPORT_DEVICE_NAME;
        let is_local_edit = is_edit && !entry.write_id.producer.0.starts_with(IMPORT_PRODUCER_PREFIX);
        self.is_edited = is_edit || (keeps_state && self.is_edited);
        self.is_edited_locally = is_local_edit || (keeps_state && self.is_edited_locally);
    }
}

impl AdminClient {
    pub fn summarize_histories(&mut self, keys: Vec<RecordKey>) -> Result<Vec<HistorySummary>> {
        self.send_request(&AdminRequest::SummarizeHistories(keys))
    }
}

pub(super) fn summarize_histories(
    store: &RecordStore,
    keys: &[RecordKey],
) -> std::result::Result<Vec<HistorySummary>, StoreError> {
    let summarize_history = |key: &RecordKey| {
        let (mut summary, mut cursor) = (HistorySummary::default(), Some(WritePosition(0)));
        while let Some(after) = cursor {
            let query = Query::History { key: key.clone(), after, limit: MAX_PAGE_ITEMS };
            let Ok(QueryResult::Entries(page)) = store.run_query(&query, &[])?.result else {
                unreachable!("a history query yields entries");
            };
            page.items.iter().filter(|entry| entry.outcome.is_effective()).for_each(|entry| summary.add_entry(entry));
            cursor = page.next;
        }
        Ok(summary)
    };
    keys.par_iter().map(summarize_history).collect()
}

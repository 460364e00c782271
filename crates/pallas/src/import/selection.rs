//! Decides which rows to write: none that the site already has, and by default none that would revert an edit.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::Result;
use pallas_codec::entry::{Operation, ProducerId, RecordKey};
use pallas_codec::hash::Hash;
use pallas_server::admin::record_history::{HistorySummary, compute_fingerprint};
use pallas_server::admin::{AdminClient, AdminError};
use rayon::prelude::*;
use serde::Serialize;

use super::{Row, hash_key};

const KEYS_PER_MESSAGE: usize = 100_000;
const MAX_LISTED_KEY_COUNT: usize = 20;

/// What happens to a record that has another state than its row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ExistingRecords {
    /// Replace it, unless a device has edited or deleted it, or an earlier run imported the same chunk.
    #[default]
    KeepEdited,
    Replace,
    /// Write it only if it is missing or deleted.
    Keep,
}

#[derive(Debug, Default, Serialize)]
pub struct SkippedRows {
    /// Rows whose record already has their value, and writes of a history that the site already has.
    pub unchanged: u64,
    /// Rows whose record keeps another state.
    pub kept: u64,
    /// The first of those records, as `collection/id`.
    pub kept_keys: BTreeSet<String>,
}

/// A row that awaits the next commit.
pub struct QueuedRow {
    pub row: Row,
    /// The producer of the row's chunk.
    pub producer: ProducerId,
    pub file_index: usize,
}

/// The hash of a record's key, and the fingerprint of a write to it.
type WriteKey = (u128, u128);

#[derive(Default)]
pub struct RowSelector {
    existing_records: ExistingRecords,
    /// The hashes of the keys that this run has written.
    written_keys: HashSet<u128>,
    /// How often each write of a history has occurred in the file with this index. Equal writes are distinct.
    occurrences: (usize, HashMap<WriteKey, u32>),
    pub skipped: SkippedRows,
}

impl RowSelector {
    pub fn new(existing_records: ExistingRecords) -> Self {
        Self { existing_records, ..Self::default() }
    }

    /// Returns the rows to write. `is_repeated` says whether an earlier run committed the chunk of a producer.
    pub fn select_rows(
        &mut self,
        client: &mut AdminClient,
        mut queue: Vec<QueuedRow>,
        is_repeated: impl Fn(ProducerId) -> bool,
    ) -> Result<Vec<QueuedRow>> {
        for chunk in queue.chunk_by_mut(|left, right| left.producer == right.producer) {
            adopt_former_ids(client, chunk)?;
        }
        let keys = Vec::from_iter(queue.iter().map(|queued| &queued.row.change.key));
        let current_hashes = request_for_keys(&keys, |keys| client.hash_records(keys))?;
        let hash_row =
            |QueuedRow { row, .. }: &QueuedRow| (hash_key(&row.change.key), Hash::compute(&row.change.value));
        let hashes: Vec<_> = queue.par_iter().map(hash_row).collect();
        let final_hashes: HashMap<u128, Hash> = hashes.iter().copied().collect();
        let is_current = |index: usize| current_hashes[index] == Some(final_hashes[&hashes[index].0]);
        let differing = (0..queue.len()).filter(|&index| queue[index].row.origin.is_some() || !is_current(index));
        let histories = read_histories(client, differing.map(|index| keys[index]))?;
        let mut write_counts = HashMap::<WriteKey, u32>::new();
        for (&key, history) in &histories {
            history
                .fingerprints
                .iter()
                .for_each(|&fingerprint| *write_counts.entry((key, fingerprint)).or_default() += 1);
        }

        let (mut selected_rows, mut selected_hashes) = (Vec::new(), HashMap::new());
        for (index, queued) in queue.into_iter().enumerate() {
            let (key, value_hash) = hashes[index];
            let is_unchanged = self.count_history_write(&queued, key, &mut write_counts).unwrap_or_else(|| {
                selected_hashes.get(&key).map_or(is_current(index), |selected_hash| *selected_hash == value_hash)
            });
            let is_kept = match (self.existing_records, histories.get(&key)) {
                (ExistingRecords::Replace, _) | (_, None) => false,
                (ExistingRecords::Keep, _) => current_hashes[index].is_some() && !self.written_keys.contains(&key),
                // An increment reverts nothing.
                (ExistingRecords::KeepEdited, Some(history)) if queued.row.origin.is_some() => {
                    history.is_edited_locally && queued.row.change.operation != Operation::Increment
                }
                (ExistingRecords::KeepEdited, Some(history)) => {
                    history.is_edited || (is_repeated(queued.producer) && !self.written_keys.contains(&key))
                }
            };
            if is_unchanged {
                self.skipped.unchanged += 1;
            } else if is_kept {
                self.skipped.add_kept_row(&queued.row.change.key);
            } else {
                selected_hashes.insert(key, value_hash);
                selected_rows.push(queued);
            }
        }
        self.written_keys.extend(selected_hashes.into_keys());
        Ok(selected_rows)
    }

    /// For a write of a history, returns whether `write_counts` already has this occurrence of it, and adds it if not.
    fn count_history_write(
        &mut self,
        QueuedRow { row, file_index, .. }: &QueuedRow,
        key: u128,
        write_counts: &mut HashMap<WriteKey, u32>,
    ) -> Option<bool> {
        let (device, time_ms) = row.origin.as_ref()?;
        if self.occurrences.0 != *file_index {
            self.occurrences = (*file_index, HashMap::new());
        }
        let write_key = (key, compute_fingerprint(device, *time_ms, row.change.operation, &row.change.value));
        let occurrence = *self.occurrences.1.entry(write_key).and_modify(|count| *count += 1).or_insert(1);
        let write_count = write_counts.entry(write_key).or_default();
        Some(std::mem::replace(write_count, occurrence.max(*write_count)) >= occurrence)
    }
}

impl SkippedRows {
    fn add_kept_row(&mut self, key: &RecordKey) {
        self.kept += 1;
        if self.kept_keys.len() < MAX_LISTED_KEY_COUNT {
            self.kept_keys.insert(format!("{}/{}", key.collection, key.id));
        }
    }
}

/// If release 0.1.0 imported most rows of `chunk`, gives those rows the ids that it generated, so that none is doubled.
fn adopt_former_ids(client: &mut AdminClient, chunk: &mut [QueuedRow]) -> Result<()> {
    let get_former_key = |row: &Row| Some(RecordKey { id: row.former_id.clone()?, ..row.change.key.clone() });
    let former_keys = Vec::from_iter(chunk.iter().filter_map(|queued| get_former_key(&queued.row)));
    let histories = read_histories(client, former_keys.iter())?;
    if 2 * histories.len() > former_keys.len() {
        for QueuedRow { row, .. } in chunk {
            if let Some(key) = get_former_key(row).filter(|key| histories.contains_key(&hash_key(key))) {
                row.change.key = key;
            }
        }
    }
    Ok(())
}

/// Returns the summaries of those of `keys` that have a history, by the hash of the key.
fn read_histories<'a>(
    client: &mut AdminClient,
    keys: impl Iterator<Item = &'a RecordKey>,
) -> Result<HashMap<u128, HistorySummary>> {
    // In key order, the server decodes each page once.
    let keys = Vec::from_iter(BTreeSet::from_iter(keys));
    let summaries = keys.iter().zip(request_for_keys(&keys, |keys| client.summarize_histories(keys))?);
    let existing = summaries.filter(|(_, summary)| !summary.fingerprints.is_empty());
    Ok(existing.map(|(key, summary)| (hash_key(key), summary)).collect())
}

fn request_for_keys<T>(
    keys: &[&RecordKey],
    mut send_request: impl FnMut(Vec<RecordKey>) -> Result<Vec<T>, AdminError>,
) -> Result<Vec<T>> {
    let mut answers = Vec::with_capacity(keys.len());
    for message_keys in keys.chunks(KEYS_PER_MESSAGE) {
        answers.extend(send_request(message_keys.iter().copied().cloned().collect())?);
    }
    Ok(answers)
}

//! Leaves a durable trace of a record's first read before the app gets the answer.
//!
//! The marks of a read are stored after the answer, without an fsync. If a power loss undid the first ones, a `put` from
//! a draft would count as a creation, and undo another device's deletion without a conflict.

use std::collections::BTreeSet;

use pallas_codec::entry::RecordKey;

use super::Cache;
use crate::request::ShownVersions;
use crate::rows::{load_row, try_store_row};
use crate::storage::{Storage, StorageError, Table};

/// The row of [`Table::ClientState`] with the records whose first marks may not be durable.
const ROW_KEY: &[u8] = b"first reads";

/// Only cancelled reads leave keys behind, and at this count those become lost marks.
const MAX_UNMARKED_KEYS: usize = 2048;

/// The records of answers whose first marks have not been stored yet.
#[derive(Debug, Default)]
pub struct FirstReads(BTreeSet<RecordKey>);

impl FirstReads {
    /// Records the first marks that the previous opening of the store has lost.
    pub fn load(storage: &mut dyn Storage, cache: &mut Cache) -> Result<Self, StorageError> {
        let mut unmarked_keys = BTreeSet::new();
        for key in load_row::<Vec<RecordKey>>(storage, Table::ClientState, ROW_KEY)?.unwrap_or_default() {
            if cache.load_own_entry(storage, &key)?.marks.version.0 == 0 {
                unmarked_keys.insert(key);
            }
        }
        Self(unmarked_keys).give_up_keys(storage, cache)?;
        Ok(Self::default())
    }

    /// Stores the first reads of `answers`. That takes an fsync, which also covers the marks of the earlier ones.
    pub fn record_answers<'a>(
        &mut self,
        storage: &mut dyn Storage,
        cache: &mut Cache,
        answers: impl Iterator<Item = &'a ShownVersions>,
    ) -> Result<(), StorageError> {
        let previous_count = self.0.len();
        let first_reads = answers.flat_map(|answer| &answer.versions).filter(|shown| shown.is_first);
        self.0.extend(first_reads.map(|shown| shown.key.clone()));
        if self.0.len() == previous_count
            || self.0.len() <= MAX_UNMARKED_KEYS && try_store_row(storage, Table::ClientState, ROW_KEY, &self.0)?
        {
            return Ok(());
        }
        std::mem::take(self).give_up_keys(storage, cache)
    }

    pub fn record_marks(&mut self, key: &RecordKey) {
        self.0.remove(key);
    }

    fn give_up_keys(self, storage: &mut dyn Storage, cache: &mut Cache) -> Result<(), StorageError> {
        let row_keys = Vec::from_iter(self.0.iter().map(|key| cache.compute_row_key(key)));
        cache.lost_marks.insert_keys(storage, &row_keys)?;
        match storage.get(Table::ClientState, ROW_KEY) {
            Ok(None) => Ok(()),
            _ => storage.delete(Table::ClientState, ROW_KEY),
        }
    }
}

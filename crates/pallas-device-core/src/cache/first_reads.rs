//! Leaves a durable trace of a read before the app gets the answer, if the stored marks would claim too much without it.
//!
//! The marks of a read are stored after the answer, without an fsync, and not at all in a full store. If the first ones
//! were lost, a `put` from a draft would count as a creation, and undo another device's deletion without a conflict.
//! The same holds for a read that lowers the version.

use std::collections::BTreeSet;

use pallas_codec::entry::{RecordKey, WritePosition};

use super::entry::ReadMarks;
use super::{Cache, CacheEntry};
use crate::request::ShownVersions;
use crate::rows::{load_row, try_store_row};
use crate::storage::{Storage, StorageError, Table};

/// The row of [`Table::ClientState`] that holds [`FirstReads`].
const ROW_KEY: &[u8] = b"first reads";

/// Only cancelled reads and a full store leave keys behind, and at this count their marks are given up.
const MAX_UNMARKED_KEYS: usize = 2048;

/// The version and the deleted position of [`ReadMarks`].
pub(super) type MarkPositions = (WritePosition, WritePosition);

/// The records whose new marks may not be durable, each with the marks that those replace. A record can have several,
/// because a full store may take the marks of one read late, and those of the next not at all.
#[derive(Debug, Default)]
pub struct FirstReads(BTreeSet<(RecordKey, MarkPositions)>);

impl FirstReads {
    /// Gives up the marks that the previous opening of the store has not replaced.
    pub fn load(storage: &mut dyn Storage, cache: &mut Cache) -> Result<Self, StorageError> {
        let mut reads = Self(load_row(storage, Table::ClientState, ROW_KEY)?.unwrap_or_default());
        if !reads.0.is_empty() {
            reads.give_up_marks(storage, cache)?;
        }
        Ok(reads)
    }

    /// Stores the first reads of `answers`. That takes an fsync, which also covers the marks of the earlier ones.
    pub fn record_answers<'a>(
        &mut self,
        storage: &mut dyn Storage,
        cache: &mut Cache,
        answers: impl Iterator<Item = &'a ShownVersions>,
    ) -> Result<(), StorageError> {
        let previous_count = self.0.len();
        for shown in answers.flat_map(|answer| &answer.versions) {
            self.0.extend(shown.outdated_marks.map(|marks| (shown.key.clone(), marks)));
        }
        if self.0.len() == previous_count
            || self.0.len() <= MAX_UNMARKED_KEYS && try_store_row(storage, Table::ClientState, ROW_KEY, &self.0)?
        {
            return Ok(());
        }
        self.give_up_marks(storage, cache)
    }

    /// Forgets the reads of `key` if `cache` has stored its marks.
    pub fn record_marks(&mut self, cache: &Cache, key: &RecordKey) {
        let later_reads = self.0.range((key.clone(), MarkPositions::default())..);
        let reads = Vec::from_iter(later_reads.take_while(|(read_key, _)| read_key == key).cloned());
        if !reads.is_empty() && !cache.unstored_marks.contains_key(&cache.compute_row_key(key)) {
            reads.iter().for_each(|read| _ = self.0.remove(read));
        }
    }

    /// Turns the marks that are still the outdated ones into lost marks. A key stays if its row cannot be rewritten.
    fn give_up_marks(&mut self, storage: &mut dyn Storage, cache: &mut Cache) -> Result<(), StorageError> {
        let mut row_keys = Vec::new();
        for (key, outdated) in std::mem::take(&mut self.0) {
            let (previous, row_key) = (cache.load_own_entry(storage, &key)?, cache.compute_row_key(&key));
            let is_outdated = (previous.marks.version, previous.marks.deleted_position) == outdated;
            row_keys.extend((is_outdated || previous.marks.is_empty()).then_some(row_key));
            if is_outdated && !previous.marks.is_empty() {
                let entry = CacheEntry { marks: ReadMarks::default(), ..previous.clone() };
                cache.store_entry(storage, &previous, entry)?;
            }
            if outdated != MarkPositions::default() && cache.unstored_marks.contains_key(&row_key) {
                self.0.insert((key, outdated));
            }
        }
        cache.lost_marks.insert_keys(storage, &row_keys)?;
        match self.0.is_empty() {
            true => storage.delete(Table::ClientState, ROW_KEY),
            false => try_store_row(storage, Table::ClientState, ROW_KEY, &self.0).map(drop),
        }
    }
}

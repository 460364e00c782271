//! What the evaluation of a write reads from the log before it.

use std::collections::BTreeSet;
use std::convert::Infallible;

use pallas_codec::entry::{LogEntry, Outcome, RecordKey, WriteId, WritePosition};
use pallas_wire::collection::ATTACHMENT_COLLECTION;

use super::replay::{KeyState, RecordReplay};

pub trait LogReader {
    type Error;

    fn get_last_position(&self) -> WritePosition;

    /// Returns the state of `key` after the entry at `as_of`, which is in the log.
    fn read_key_state(&self, key: &RecordKey, as_of: WritePosition) -> Result<KeyState, Self::Error>;

    /// Returns the entry at `position`, unless there is none or its outcome is `applied`. It may omit a chunk of an
    /// attachment, which is never listed as a conflict.
    fn find_conflict(&self, position: WritePosition) -> Result<Option<LogEntry>, Self::Error>;

    /// Returns the keys of the attachments' descriptors whose ids start with `prefix`. It may include deleted ones.
    fn list_descriptor_keys(&self, prefix: &str) -> Result<BTreeSet<RecordKey>, Self::Error>;

    /// Returns the first write of the last producer that the store `store_tag` had before that tag. Of several producers
    /// that precede the tag, the highest counts.
    fn find_last_untagged_opening(&self, store_tag: [u8; 3]) -> Result<Option<(WriteId, WritePosition)>, Self::Error>;
}

/// A log in memory, in commit order.
impl LogReader for [LogEntry] {
    type Error = Infallible;

    fn get_last_position(&self) -> WritePosition {
        self.last().map(|entry| entry.position).unwrap_or_default()
    }

    fn read_key_state(&self, key: &RecordKey, as_of: WritePosition) -> Result<KeyState, Infallible> {
        let entries = self.iter().filter(|entry| entry.position <= as_of && entry.key == *key);
        // An edit fails if an earlier entry is erased. A `put` or `delete` then follows it.
        Ok(entries
            .fold(RecordReplay::default(), |replay, entry| replay.apply_entry(entry).unwrap_or_default())
            .into_state())
    }

    fn find_conflict(&self, position: WritePosition) -> Result<Option<LogEntry>, Infallible> {
        let entry = self.binary_search_by_key(&position, |entry| entry.position).ok().map(|index| &self[index]);
        Ok(entry.filter(|entry| entry.outcome != Outcome::Applied).cloned())
    }

    fn list_descriptor_keys(&self, prefix: &str) -> Result<BTreeSet<RecordKey>, Infallible> {
        let keys = self.iter().map(|entry| &entry.key);
        Ok(keys.filter(|key| key.collection == ATTACHMENT_COLLECTION && key.id.starts_with(prefix)).cloned().collect())
    }

    fn find_last_untagged_opening(&self, store_tag: [u8; 3]) -> Result<Option<(WriteId, WritePosition)>, Infallible> {
        let writes = self.iter().map(|entry| (entry.write_id, entry.position));
        Ok(writes.filter(|(id, _)| id.sequence == 1 && id.producer.precedes_store_tag(store_tag)).max())
    }
}

//! Rebuilds a record from its log entries.

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, Operation, WritePosition};
use serde::{Deserialize, Serialize};

use super::document::{Diff, Document, OperationConflict, edit_document};
use super::provenance::{Authorship, Provenance};

/// The author of a deletion that returns a record to the state before its first write, so that it hides no attachment
/// (rule F8).
pub const RETRACTION_AUTHOR: &str = "server (retraction)";

/// An existing record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordState {
    pub value: Bytes,
    /// The position of the last effective write.
    pub version: WritePosition,
}

/// What the log so far has made of one key, including a deletion. The default is a key without an effective write.
///
/// It depends only on the entries from the key's last effective `put` or `delete` on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyState {
    value: Option<Bytes>,
    provenance: Provenance,
}

impl KeyState {
    /// Returns `None` for a missing or deleted record.
    pub fn to_record(&self) -> Option<RecordState> {
        Some(RecordState { value: self.value.clone()?, version: self.get_version() })
    }

    /// Returns the position of the last effective write, which may be a deletion, or 0.
    pub fn get_version(&self) -> WritePosition {
        self.provenance.writes.get_last_position()
    }

    /// Returns `None` for a record that exists, was never written, or is [retracted](RETRACTION_AUTHOR).
    pub fn get_deletion_position(&self) -> Option<WritePosition> {
        let writes = &self.provenance.writes;
        let is_deleted = self.value.is_none() && writes.get_last_device() != RETRACTION_AUTHOR;
        Some(writes.get_last_position()).filter(|position| is_deleted && position.0 > 0)
    }

    /// Returns the position of the last effective `put` or `delete`, or 0.
    pub fn get_base_position(&self) -> WritePosition {
        self.provenance.origin.get_last_position()
    }

    /// Returns the name of the device that made the last effective write.
    pub(super) fn get_last_device(&self) -> &str {
        self.provenance.writes.get_last_device()
    }

    pub(super) fn get_value_size(&self) -> usize {
        self.value.as_ref().map_or(0, Bytes::len)
    }
}

/// Applies the log entries of one record in order, and serializes the result once.
#[derive(Clone, Debug, Default)]
pub struct RecordReplay {
    pub(super) document: Option<Document>,
    pub(super) provenance: Provenance,
}

impl RecordReplay {
    pub fn new(KeyState { value, provenance }: KeyState) -> Self {
        Self { document: value.map(Document::Text), provenance }
    }

    /// Applies `entry` if its outcome is effective.
    pub fn apply_entry(mut self, entry: &LogEntry) -> Result<Self, OperationConflict> {
        if entry.outcome.is_effective() {
            let diff = edit_document(&mut self.document, entry.operation, &entry.value)?;
            self.record_authorship(entry, &diff);
        }
        Ok(self)
    }

    pub fn into_state(self) -> KeyState {
        KeyState { value: self.document.map(Document::into_bytes), provenance: self.provenance }
    }

    pub(super) fn record_authorship(&mut self, entry: &LogEntry, diff: &Diff) {
        match entry.operation {
            Operation::Put | Operation::Delete => self.provenance = Provenance::new(&Authorship::new(entry)),
            Operation::Patch | Operation::Increment => self.provenance.record_edit(diff, &Authorship::new(entry)),
        }
    }
}

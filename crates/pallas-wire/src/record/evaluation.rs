//! Decides the outcome of a write, and rebuilds a record from its log entries.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WritePosition};

use super::document::{Document, OperationConflict, edit_document};
use super::validate_change;
use crate::write::{AdmittedWrite, Change, Receipt};

/// An existing record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordState {
    pub value: Bytes,
    /// The position of the last effective write.
    pub version: WritePosition,
}

/// What the log so far has made of one key, including a deletion. The default is a key without an effective write.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyState {
    value: Option<Bytes>,
    version: WritePosition,
    authorship: Authorship,
}

/// Who wrote a record since its last `put` or `delete`.
/// A device has read its own writes (rule W4), so it overwrites only others'.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Authorship {
    last_author: Arc<str>,
    /// The newest version that a device other than `last_author` wrote, or 0.
    other_author_version: WritePosition,
}

impl KeyState {
    /// Returns `None` for a missing or deleted record.
    pub fn to_record(&self) -> Option<RecordState> {
        Some(RecordState { value: self.value.clone()?, version: self.version })
    }

    fn has_unread_version(&self, device: &str, read_version: WritePosition) -> bool {
        // "Not found" has no version, so an author who read that has read the deletion.
        if self.value.is_none() && read_version == WritePosition(0) {
            return false;
        }
        let is_last_author = *self.authorship.last_author == *device;
        read_version < if is_last_author { self.authorship.other_author_version } else { self.version }
    }
}

/// Applies the log entries of one record in order, and serializes the result once.
#[derive(Clone, Debug, Default)]
pub struct RecordReplay {
    document: Option<Document>,
    version: WritePosition,
    authorship: Authorship,
}

impl RecordReplay {
    pub fn new(KeyState { value, version, authorship }: KeyState) -> Self {
        Self { document: value.map(Document::Text), version, authorship }
    }

    /// Applies `entry` if its outcome is effective.
    pub fn apply_entry(mut self, entry: &LogEntry) -> Result<Self, OperationConflict> {
        if !entry.outcome.is_effective() {
            return Ok(self);
        }
        self.document = edit_document(self.document, entry.operation, &entry.value)?;
        if self.authorship.last_author != entry.device {
            self.authorship = Authorship { last_author: entry.device.clone(), other_author_version: self.version };
        }
        if matches!(entry.operation, Operation::Put | Operation::Delete) {
            self.authorship.other_author_version = WritePosition(0);
        }
        self.version = entry.position;
        Ok(self)
    }

    pub fn into_state(self) -> KeyState {
        KeyState { value: self.document.map(Document::into_bytes), version: self.version, authorship: self.authorship }
    }
}

/// The effect of one write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EvaluatedWrite {
    /// One entry per position of the write.
    pub entries: Vec<LogEntry>,
    /// The new state of each record that changed.
    pub states: BTreeMap<RecordKey, KeyState>,
    pub receipt: Receipt,
}

/// Decides the outcome of `admitted`, whose first entry has `first_position` (rule W2).
///
/// `read_state` returns a record as it was before the write. It is not called for an unconditional `put` or `delete`.
/// A change that fails [`validate_change`] is a conflict.
pub fn evaluate_write<E>(
    admitted: &AdmittedWrite,
    first_position: WritePosition,
    read_state: impl FnMut(&RecordKey) -> Result<KeyState, E>,
) -> Result<EvaluatedWrite, E> {
    let mut entries = create_entries(admitted, first_position);
    let effect = if admitted.write.changes.is_empty() {
        Err(Outcome::Lost)
    } else if admitted.is_refused {
        Err(Outcome::Refused)
    } else {
        apply_changes(&admitted.write.changes, &mut entries, read_state)?.ok_or(Outcome::Conflict)
    };
    let outcome = match effect {
        Ok(_) if entries.iter().any(|entry| entry.outcome == Outcome::Overwrote) => Outcome::Overwrote,
        Ok(_) => Outcome::Applied,
        Err(outcome) => {
            entries.iter_mut().for_each(|entry| entry.outcome = outcome);
            outcome
        }
    };
    let position = WritePosition(first_position.0 + admitted.write.position_count() - 1);
    let receipt = Receipt { write_id: admitted.write.id, position, outcome };
    Ok(EvaluatedWrite { entries, states: effect.unwrap_or_default(), receipt })
}

/// A placeholder (rule W3) becomes one `delete` of the empty key.
fn create_entries(admitted: &AdmittedWrite, first_position: WritePosition) -> Vec<LogEntry> {
    let create_entry = |offset: u64| {
        let change = admitted.write.changes.get(offset as usize);
        LogEntry {
            position: WritePosition(first_position.0 + offset),
            write_id: admitted.write.id,
            device: admitted.device.clone(),
            time_ms: admitted.write.time_ms,
            key: change.map(|change| change.key.clone()).unwrap_or_default(),
            operation: change.map_or(Operation::Delete, |change| change.operation),
            value: change.map(|change| change.value.clone()).unwrap_or_default(),
            outcome: Outcome::Applied,
        }
    };
    (0..admitted.write.position_count()).map(create_entry).collect()
}

/// Returns the new states, or `None` if any change conflicts. Marks the entries that overwrote a version.
fn apply_changes<E>(
    changes: &[Change],
    entries: &mut [LogEntry],
    mut read_state: impl FnMut(&RecordKey) -> Result<KeyState, E>,
) -> Result<Option<BTreeMap<RecordKey, KeyState>>, E> {
    let mut states = BTreeMap::new();
    for (change, entry) in changes.iter().zip(entries) {
        if validate_change(&change.key, change.operation, &change.value).is_err() {
            return Ok(None);
        }
        // An author cannot know the positions of its own batch, so a precondition refers to the state before it.
        if let Some(expected_version) = change.if_version
            && read_state(&change.key)?.to_record().map(|state| state.version).unwrap_or_default() != expected_version
        {
            return Ok(None);
        }
        let read_version = change.read_version.filter(|_| change.operation == Operation::Put);
        let read_version = read_version.filter(|_| change.if_version.is_none());
        let is_edit = matches!(change.operation, Operation::Patch | Operation::Increment);
        let current = match states.remove(&change.key) {
            Some(state) => state,
            None if is_edit || read_version.is_some() => read_state(&change.key)?,
            None => KeyState::default(),
        };
        if read_version.is_some_and(|read_version| current.has_unread_version(&entry.device, read_version)) {
            entry.outcome = Outcome::Overwrote;
        }
        let Ok(replay) = RecordReplay::new(current).apply_entry(entry) else { return Ok(None) };
        states.insert(change.key.clone(), replay.into_state());
    }
    Ok(Some(states))
}

//! The effective writes of one record, and the states between them.

use anyhow::Result;
use bytes::Bytes;
use pallas_codec::entry::{LogEntry, Operation, RecordKey};
use pallas_model::record::{OperationConflict, apply_operation, apply_operations};
use pallas_server::admin::AdminClient;
use pallas_wire::attachment::Attachment;
use pallas_wire::write::Change;

const KEYS_PER_REQUEST: usize = 2048;

/// The JSON text of a record, or `None` while it is missing.
pub type State = Option<Bytes>;

/// An edit that does not apply has no effect. It follows a write that a forced recovery has lost.
pub fn apply_entry(state: &State, entry: &LogEntry) -> State {
    apply_operation(state.as_ref(), entry.operation, &entry.value).unwrap_or_else(|_| state.clone())
}

pub fn replay_history(history: &[LogEntry]) -> State {
    let start = history.iter().rposition(|entry| matches!(entry.operation, Operation::Put | Operation::Delete));
    let entries = &history[start.unwrap_or(0)..];
    apply_entries(&None, entries)
        .unwrap_or_else(|_| entries.iter().fold(None, |state, entry| apply_entry(&state, entry)))
}

/// Parses and serializes the record once.
pub fn apply_entries(state: &State, entries: &[LogEntry]) -> Result<State, OperationConflict> {
    apply_operations(state.as_ref(), entries.iter().map(|entry| (entry.operation, &entry.value)))
}

/// Returns the change that gives the record `key` the `state`.
pub fn create_replacement(key: &RecordKey, state: &State) -> Change {
    let operation = if state.is_some() { Operation::Put } else { Operation::Delete };
    Change::new(key.clone(), operation, state.clone().unwrap_or_default())
}

/// Removes the first of `keys`, as many as one answer holds, and returns them with their histories.
pub fn take_histories<'a>(
    server: &mut AdminClient,
    keys: &mut &'a [RecordKey],
) -> Result<Vec<(&'a RecordKey, Vec<LogEntry>)>> {
    let histories = server.read_histories(keys.iter().take(KEYS_PER_REQUEST).cloned().collect())?;
    let (taken, remaining) = keys.split_at(histories.len());
    *keys = remaining;
    Ok(taken.iter().zip(histories).collect())
}

pub fn read_histories(server: &mut AdminClient, mut keys: &[RecordKey]) -> Result<Vec<Vec<LogEntry>>> {
    let mut histories = Vec::new();
    while !keys.is_empty() {
        histories.extend(take_histories(server, &mut keys)?.into_iter().map(|(_, history)| history));
    }
    Ok(histories)
}

/// Returns the history of each attachment that the record `key` has ever had.
pub fn read_attachment_histories(server: &mut AdminClient, key: &RecordKey) -> Result<Vec<Vec<LogEntry>>> {
    let descriptor_keys = server.list_descriptor_keys(key.clone())?;
    let mut histories = read_histories(server, &descriptor_keys)?;
    histories.retain(|history| !history.is_empty());
    Ok(histories)
}

pub fn is_upload_erased(server: &mut AdminClient, attachment: &Attachment) -> Result<bool> {
    Ok(server.summarize_records(vec![attachment.create_progress_key()])?[0].is_erased)
}

/// Names a record as `collection/id`, with its control characters escaped.
pub fn format_key(key: &RecordKey) -> String {
    let escape = |character: char| {
        if character.is_control() { character.escape_default().to_string() } else { character.into() }
    };
    format!("{}/{}", key.collection, key.id).chars().map(escape).collect()
}

/// The position of the entry equals its time.
#[cfg(test)]
pub fn create_test_entry(device: &str, time_ms: i64, operation: Operation, value: &str) -> LogEntry {
    use pallas_codec::entry::{Outcome, ProducerId, WriteId, WritePosition};
    LogEntry {
        position: WritePosition(time_ms as u64),
        write_id: WriteId { producer: ProducerId([0; 12]), sequence: time_ms as u64 },
        device: device.into(),
        time_ms,
        key: RecordKey { collection: "patients".into(), id: "1".into() },
        operation,
        value: value.to_owned().into(),
        outcome: Outcome::Applied,
    }
}

//! Scans that, unlike queries, include deleted keys and erased values.

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WritePosition};
use pallas_model::execution::QuerySource;
use pallas_wire::collection::ERASURE_COLLECTION;
use pallas_wire::query::{ChangeFilter, SortOrder};

/// Lists the keys of `collection` whose ids start with `prefix`.
pub(super) fn list_keys<S: QuerySource + ?Sized>(
    log: &S,
    collection: &str,
    prefix: &str,
) -> Result<Vec<RecordKey>, S::Error> {
    let is_in_range = |key: &RecordKey| key.collection == collection && key.id.starts_with(prefix);
    let keys = log.scan_keys(RecordKey { collection: collection.into(), id: prefix.into() }, SortOrder::Ascending);
    keys.take_while(|key| key.as_ref().map_or(true, is_in_range)).collect()
}

/// Returns the entries at the `count` positions after `after` that `filter` matches, without their values.
pub(super) fn read_headers<S: QuerySource + ?Sized>(
    log: &S,
    filter: &ChangeFilter,
    after: WritePosition,
    count: u64,
) -> Result<Vec<LogEntry>, S::Error> {
    let mut headers = Vec::new();
    for entry in log.scan_changes(filter, after) {
        let entry = entry?;
        if entry.position.0 > after.0 + count {
            break;
        }
        headers.extend(filter.matches_key(&entry.key).then(|| LogEntry { value: Default::default(), ..entry }));
    }
    Ok(headers)
}

/// Returns the entry that created each marker, in commit order.
pub fn read_markers<S: QuerySource + ?Sized>(log: &S) -> Result<Vec<LogEntry>, S::Error> {
    let keys = list_keys(log, ERASURE_COLLECTION, "")?;
    let mut entries: Vec<_> =
        keys.iter().flat_map(|key| log.scan_history(key, WritePosition(0))).collect::<Result<_, _>>()?;
    entries.retain(|entry| entry.operation == Operation::Put && entry.outcome.is_effective());
    entries.sort_by_key(|entry| entry.position);
    Ok(entries)
}

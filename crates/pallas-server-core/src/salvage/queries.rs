//! The queries with which salvage reads a record store. They run on a thread of the driver.

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WriteId, WritePosition};
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::{ATTACHMENT_COLLECTION, UNLISTED_COLLECTIONS};
use pallas_wire::query::{ChangeFilter, MAX_PAGE_ITEMS, Page, Query, QueryResult as Answer, Record, SortOrder};
use pallas_wire::write::{MAX_BATCH_CHANGES, Receipt};

/// Runs a query with full access, or returns the message of its error.
pub type QueryRunner<'a> = &'a dyn Fn(Query) -> QueryResult<Answer>;

pub(super) type QueryResult<T> = Result<T, QueryFailure>;

#[derive(Debug, thiserror::Error)]
#[error("a query for salvage failed: {0}")]
pub struct QueryFailure(pub String);

/// Returns the `if_version` that the current state of `key` meets.
pub(super) fn read_version(run_query: QueryRunner<'_>, key: &RecordKey) -> QueryResult<WritePosition> {
    if key.collection != ATTACHMENT_COLLECTION {
        return Ok(find_record(run_query, key)?.map(|record| record.version).unwrap_or_default());
    }
    // A read hides the descriptor of a deleted record or of an erased upload.
    let last = read_history(run_query, key, WritePosition(0))?.into_iter().rfind(|entry| entry.outcome.is_effective());
    Ok(last.filter(|entry| entry.operation != Operation::Delete).map(|entry| entry.position).unwrap_or_default())
}

/// Returns the entries above `after` of the records of `collection` whose ids start with `id_prefix`.
pub(super) fn read_changes(
    run_query: QueryRunner<'_>,
    collection: &str,
    id_prefix: &str,
    after: WritePosition,
) -> QueryResult<Vec<LogEntry>> {
    let filter = ChangeFilter { collection: Some(collection.into()), id_prefix: id_prefix.into() };
    collect_pages(after, |after| {
        query_entries(run_query, Query::Changes { filter: filter.clone(), after, limit: MAX_PAGE_ITEMS })
    })
}

/// Lists the current attachments whose descriptors' ids start with `prefix`.
pub(super) fn list_attachments(run_query: QueryRunner<'_>, prefix: &str) -> QueryResult<Vec<Attachment>> {
    let (mut attachments, mut after) = (Vec::new(), None);
    loop {
        let (collection, order) = (ATTACHMENT_COLLECTION.into(), SortOrder::Ascending);
        let query = Query::List { collection, prefix: prefix.into(), after, limit: MAX_PAGE_ITEMS, order, as_of: None };
        let Answer::Records(page) = run_query(query)? else {
            return Err(QueryFailure("the result is not a page of records".into()));
        };
        attachments.extend(page.items.iter().filter_map(|record| serde_json::from_slice(&record.value).ok()));
        after = page.next;
        if after.is_none() {
            return Ok(attachments);
        }
    }
}

pub(super) fn find_receipt(run_query: QueryRunner<'_>, write_id: WriteId) -> QueryResult<Option<Receipt>> {
    match run_query(Query::Receipt(write_id))? {
        Answer::Receipt(receipt) => Ok(receipt),
        _ => Err(QueryFailure("the result is not a receipt".into())),
    }
}

pub(super) fn find_record(run_query: QueryRunner<'_>, key: &RecordKey) -> QueryResult<Option<Record>> {
    match run_query(Query::Get { key: key.clone() })? {
        Answer::Record(record) => Ok(record),
        _ => Err(QueryFailure("the result is not a record".into())),
    }
}

/// Returns the entry at `position`, unless a lost stripe has it.
pub(super) fn find_entry(run_query: QueryRunner<'_>, position: WritePosition) -> QueryResult<Option<LogEntry>> {
    Ok(read_entries(run_query, WritePosition(position.0.saturating_sub(1)), position)?.pop())
}

/// Returns the entries that the log has of the write `write_id`.
pub(super) fn read_logged_entries(run_query: QueryRunner<'_>, write_id: WriteId) -> QueryResult<Vec<LogEntry>> {
    let Some(Receipt { position: last, .. }) = find_receipt(run_query, write_id)? else { return Ok(Vec::new()) };
    let mut position_count = 4;
    loop {
        let after = WritePosition(last.0.saturating_sub(position_count));
        let mut entries = read_entries(run_query, after, last)?;
        let has_start = after.0 == 0 || entries.first().is_some_and(|entry| entry.write_id != write_id);
        if has_start || position_count >= MAX_BATCH_CHANGES as u64 {
            entries.retain(|entry| entry.write_id == write_id);
            return Ok(entries);
        }
        position_count *= 4;
    }
}

pub(super) fn read_history(
    run_query: QueryRunner<'_>,
    key: &RecordKey,
    after: WritePosition,
) -> QueryResult<Vec<LogEntry>> {
    collect_pages(after, |after| {
        query_entries(run_query, Query::History { key: key.clone(), after, limit: MAX_PAGE_ITEMS })
    })
}

fn read_entries(run_query: QueryRunner<'_>, after: WritePosition, last: WritePosition) -> QueryResult<Vec<LogEntry>> {
    collect_pages(after, |after| read_entry_page(run_query, after, last))
}

fn collect_pages(
    after: WritePosition,
    read_page: impl Fn(WritePosition) -> QueryResult<Page<LogEntry, WritePosition>>,
) -> QueryResult<Vec<LogEntry>> {
    let (mut entries, mut cursor) = (Vec::new(), Some(after));
    while let Some(after) = cursor {
        let page = read_page(after)?;
        entries.extend(page.items);
        cursor = page.next;
    }
    Ok(entries)
}

/// Returns a page of the entries above `after` and up to `last`, those of unlisted collections included.
pub(super) fn read_entry_page(
    run_query: QueryRunner<'_>,
    after: WritePosition,
    last: WritePosition,
) -> QueryResult<Page<LogEntry, WritePosition>> {
    let (mut items, mut page_end) = (Vec::new(), last);
    let limit = last.0.saturating_sub(after.0).clamp(1, MAX_PAGE_ITEMS.into()) as u32;
    for collection in UNLISTED_COLLECTIONS.map(|name| Some(name.to_owned())).into_iter().chain([None]) {
        let filter = ChangeFilter { collection, id_prefix: String::new() };
        let page = query_entries(run_query, Query::Changes { filter, after, limit })?;
        items.extend(page.items);
        page_end = page_end.min(page.next.unwrap_or(last));
    }
    items.retain(|entry| entry.position <= page_end);
    items.sort_by_key(|entry| entry.position);
    Ok(Page { items, next: (page_end < last).then_some(page_end) })
}

fn query_entries(run_query: QueryRunner<'_>, query: Query) -> QueryResult<Page<LogEntry, WritePosition>> {
    match run_query(query)? {
        Answer::Entries(page) => Ok(page),
        _ => Err(QueryFailure("the result is not a page of entries".into())),
    }
}

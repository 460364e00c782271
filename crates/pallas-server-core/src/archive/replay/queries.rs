//! The part of salvage that queries a record store. It runs on a thread of the driver.

use std::ops::RangeInclusive;

use pallas_codec::entry::{LogEntry, Outcome, WritePosition};
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::query::{ChangeFilter, MAX_PAGE_ITEMS, Page, Query, QueryResult};
use pallas_wire::write::{AdmittedWrite, Authorization, Change, Write};

/// Runs a query with full access, or returns the message of its error.
pub type QueryRunner<'a> = &'a dyn Fn(Query) -> Result<QueryResult, QueryFailure>;

#[derive(Debug, thiserror::Error)]
#[error("a query for salvage failed: {0}")]
pub struct QueryFailure(pub String);

/// A write of another branch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SalvagedWrite {
    pub admitted: AdmittedWrite,
    /// Its positions in that branch. They are unknown after a missing batch.
    pub positions: Option<RangeInclusive<WritePosition>>,
    /// Whether it is known to have had the outcome `conflict` there.
    pub is_conflict: bool,
}

impl SalvagedWrite {
    fn from_entries(entries: &[LogEntry]) -> Self {
        let first = &entries[0];
        let changed = entries.iter().filter(|entry| entry.outcome != Outcome::Lost);
        let changes =
            changed.map(|entry| Change::new(entry.key.clone(), entry.operation, entry.value.clone())).collect();
        let write = Write { id: first.write_id, previous_producer_write: None, time_ms: first.time_ms, changes };
        Self {
            admitted: AdmittedWrite {
                write,
                device: first.device.clone(),
                authorization: match first.outcome {
                    Outcome::Refused => Authorization::Refused,
                    Outcome::Erased => Authorization::Erased,
                    _ => Authorization::Permitted,
                },
            },
            positions: Some(first.position..=entries[entries.len() - 1].position),
            is_conflict: first.outcome == Outcome::Conflict,
        }
    }
}

/// Returns the first writes at `positions`, each with all of its entries. The result is empty only if there are none.
pub fn read_writes(
    run_query: QueryRunner<'_>,
    positions: &RangeInclusive<WritePosition>,
) -> Result<Vec<SalvagedWrite>, QueryFailure> {
    let (mut entries, mut cursor) =
        (Vec::<LogEntry>::new(), Some(WritePosition(positions.start().0.saturating_sub(1))));
    let get_write_id = |entry: Option<&LogEntry>| entry.map(|entry| entry.write_id);
    while let Some(after) = cursor.filter(|_| get_write_id(entries.first()) == get_write_id(entries.last())) {
        let page = read_entry_page(run_query, after, *positions.end())?;
        entries.extend(page.items);
        cursor = page.next;
    }
    let mut writes = Vec::from_iter(entries.chunk_by(|left, right| left.write_id == right.write_id));
    // The next page may continue the last write.
    writes.pop_if(|_| cursor.is_some());
    Ok(writes.into_iter().map(SalvagedWrite::from_entries).collect())
}

/// Returns a page of the entries above `after` and up to `last`, the chunks of attachments included.
pub(super) fn read_entry_page(
    run_query: QueryRunner<'_>,
    after: WritePosition,
    last: WritePosition,
) -> Result<Page<LogEntry, WritePosition>, QueryFailure> {
    let (mut items, mut page_end) = (Vec::new(), last);
    let limit = last.0.saturating_sub(after.0).clamp(1, MAX_PAGE_ITEMS.into()) as u32;
    for collection in [None, Some(CHUNK_COLLECTION.to_owned())] {
        let filter = ChangeFilter { collection, id_prefix: String::new() };
        let page = query_entries(run_query, Query::Changes { filter, after, limit })?;
        items.extend(page.items);
        page_end = page_end.min(page.next.unwrap_or(last));
    }
    items.retain(|entry| entry.position <= page_end);
    items.sort_by_key(|entry| entry.position);
    Ok(Page { items, next: (page_end < last).then_some(page_end) })
}

pub(super) fn query_entries(
    run_query: QueryRunner<'_>,
    query: Query,
) -> Result<Page<LogEntry, WritePosition>, QueryFailure> {
    match run_query(query)? {
        QueryResult::Entries(page) => Ok(page),
        _ => Err(QueryFailure("the result is not a page of entries".into())),
    }
}

//! The part of salvage that queries a record store. It runs on a thread of the driver.

use std::ops::RangeInclusive;

use pallas_codec::entry::{LogEntry, Outcome, RecordKey, WriteId, WritePosition};
use pallas_wire::collection::UNLISTED_COLLECTIONS;
use pallas_wire::erasure::ErasureMarker;
use pallas_wire::ids::BatchPosition;
use pallas_wire::query::{ChangeFilter, MAX_PAGE_ITEMS, Page, Query, QueryResult, Record};
use pallas_wire::write::{AdmittedWrite, Change, MAX_BATCH_CHANGES, Receipt, Write};

use super::history::parse_resolution_key;
use super::origins::{ChangeId, Conditions, Origin, Rank, list_change_ids};

/// Exceeds every position of a log, and is exact in JSON.
const UNBOUNDED_POSITION: WritePosition = WritePosition(1 << 52);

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
    /// One for each change, as the source states it.
    pub(super) origins: Vec<Origin>,
}

impl SalvagedWrite {
    /// Describes a write of a batch whose first entry has `position` in its branch.
    pub fn from_batch(admitted: AdmittedWrite, position: WritePosition) -> Self {
        let positions = position..=WritePosition(position.0 + admitted.write.position_count() - 1);
        let get_rank = |index| Rank::from_position(WritePosition(position.0 + index));
        Self { positions: Some(positions), ..Self::from_unsealed_write(admitted, get_rank) }
    }

    /// Describes a write that follows `offset` entries of `batch`, and whose positions are at most `max_position`.
    pub fn from_batch_after_gap(
        admitted: AdmittedWrite,
        batch: BatchPosition,
        offset: u64,
        max_position: Option<WritePosition>,
    ) -> Self {
        let position = max_position.unwrap_or(UNBOUNDED_POSITION);
        Self::from_unsealed_write(admitted, |index| Rank { position, batch_offset: Some((batch.0, offset + index)) })
    }

    fn from_unsealed_write(admitted: AdmittedWrite, get_rank: impl Fn(u64) -> Rank) -> Self {
        let is_erasure = ErasureMarker::from_write(&admitted.write).is_some();
        let create_origin = |(&Change { ref key, operation, if_version, read_version, .. }, index)| {
            let authorization = admitted.authorization.clone();
            let conditions = Conditions { if_version, read_version, authorization, is_outcome_stale: false };
            let conditions = Some(Box::new(conditions));
            Origin {
                rank: get_rank(index),
                operation,
                outcome: Outcome::Applied,
                is_erasure,
                is_deleted_at_fork: false,
                is_restored: false,
                resolved_position: parse_resolution_key(key),
                conditions,
            }
        };
        Self { origins: admitted.write.changes.iter().zip(0..).map(create_origin).collect(), positions: None, admitted }
    }

    pub(super) fn from_entries(entries: &[LogEntry]) -> Self {
        let first = &entries[0];
        let changed = entries.iter().filter(|entry| entry.outcome != Outcome::Lost);
        let changes =
            changed.clone().map(|entry| Change::new(entry.key.clone(), entry.operation, entry.value.clone())).collect();
        let write = Write { id: first.write_id, previous_producer_write: None, time_ms: first.time_ms, changes };
        let is_erasure = ErasureMarker::from_write(&write).is_some();
        let origins = changed.map(|&LogEntry { ref key, position, operation, outcome, .. }| Origin {
            rank: Rank::from_position(position),
            operation,
            outcome,
            is_erasure,
            is_deleted_at_fork: false,
            is_restored: false,
            resolved_position: parse_resolution_key(key),
            conditions: None,
        });
        Self {
            admitted: AdmittedWrite::new(write, first.device.clone()),
            positions: Some(first.position..=entries[entries.len() - 1].position),
            origins: origins.collect(),
        }
    }

    /// Moves the write `count` positions toward the start of its branch.
    pub(super) fn lower_positions(&mut self, count: u64) {
        let lower = |position: WritePosition| WritePosition(position.0.saturating_sub(count).max(1));
        if let Some(positions) = &mut self.positions {
            *positions = lower(*positions.start())..=lower(*positions.end());
            self.origins.iter_mut().for_each(|origin| origin.rank.position = lower(origin.rank.position));
        }
    }

    pub(super) fn is_unsealed(&self) -> bool {
        self.origins.iter().any(|origin| origin.conditions.is_some())
    }

    pub(super) fn list_change_ids(&self) -> Vec<ChangeId> {
        list_change_ids(self.admitted.write.id, self.admitted.write.changes.iter().map(|change| &change.key))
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

pub(super) fn find_receipt(run_query: QueryRunner<'_>, write_id: WriteId) -> Result<Option<Receipt>, QueryFailure> {
    match run_query(Query::Receipt(write_id))? {
        QueryResult::Receipt(receipt) => Ok(receipt),
        _ => Err(QueryFailure("the result is not a receipt".into())),
    }
}

pub(super) fn find_record(run_query: QueryRunner<'_>, key: &RecordKey) -> Result<Option<Record>, QueryFailure> {
    match run_query(Query::Get { key: key.clone() })? {
        QueryResult::Record(record) => Ok(record),
        _ => Err(QueryFailure("the result is not a record".into())),
    }
}

/// Returns the entry at `position`, unless a lost stripe has it.
pub(super) fn find_entry(
    run_query: QueryRunner<'_>,
    position: WritePosition,
) -> Result<Option<LogEntry>, QueryFailure> {
    Ok(read_entries(run_query, WritePosition(position.0.saturating_sub(1)), position)?.pop())
}

/// Returns the entries that the log has of the write `write_id`.
pub(super) fn read_logged_entries(
    run_query: QueryRunner<'_>,
    write_id: WriteId,
) -> Result<Vec<LogEntry>, QueryFailure> {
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
) -> Result<Vec<LogEntry>, QueryFailure> {
    collect_pages(after, |after| {
        query_entries(run_query, Query::History { key: key.clone(), after, limit: MAX_PAGE_ITEMS })
    })
}

fn read_entries(
    run_query: QueryRunner<'_>,
    after: WritePosition,
    last: WritePosition,
) -> Result<Vec<LogEntry>, QueryFailure> {
    collect_pages(after, |after| read_entry_page(run_query, after, last))
}

pub(super) fn collect_pages(
    after: WritePosition,
    read_page: impl Fn(WritePosition) -> Result<Page<LogEntry, WritePosition>, QueryFailure>,
) -> Result<Vec<LogEntry>, QueryFailure> {
    let (mut entries, mut cursor) = (Vec::new(), Some(after));
    while let Some(after) = cursor {
        let page = read_page(after)?;
        entries.extend(page.items);
        cursor = page.next;
    }
    Ok(entries)
}

/// Returns a page of the entries above `after` and up to `last`, those of unlisted collections included.
fn read_entry_page(
    run_query: QueryRunner<'_>,
    after: WritePosition,
    last: WritePosition,
) -> Result<Page<LogEntry, WritePosition>, QueryFailure> {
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

pub(super) fn query_entries(
    run_query: QueryRunner<'_>,
    query: Query,
) -> Result<Page<LogEntry, WritePosition>, QueryFailure> {
    match run_query(query)? {
        QueryResult::Entries(page) => Ok(page),
        _ => Err(QueryFailure("the result is not a page of entries".into())),
    }
}

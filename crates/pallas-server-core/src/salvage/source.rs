//! The writes of another branch, as its stripes and batches state them.

use std::ops::RangeInclusive;

use pallas_codec::entry::{LogEntry, Outcome, WriteId, WritePosition};
use pallas_wire::erasure::ErasureMarker;
use pallas_wire::ids::BatchPosition;
use pallas_wire::write::{AdmittedWrite, Change, Write};

use super::history::parse_resolution_key;
use super::origins::{ChangeId, Conditions, Origin, Rank, list_change_ids};
use super::queries::{QueryResult, QueryRunner, read_entry_page};

/// Exceeds every position of a log, and is exact in JSON.
const UNBOUNDED_POSITION: WritePosition = WritePosition(1 << 52);

/// A write of another branch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SalvagedWrite {
    pub admitted: AdmittedWrite,
    /// Its positions in that branch. They are unknown after a missing batch.
    pub positions: Option<RangeInclusive<WritePosition>>,
    /// One for each change, as the source states it.
    pub(super) origins: Vec<Origin>,
    /// Its id in that branch. `admitted` has a derived id if it is a part of that write.
    pub(super) original_id: WriteId,
    /// Whether it is a part that cannot take effect without the rest of its write.
    pub(super) is_dependent_part: bool,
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
        let create_origin = |(change, index): (&Change, u64)| Origin {
            is_erasure,
            resolved_position: parse_resolution_key(&change.key),
            conditions: Some(Box::new(Conditions::new(&admitted, change))),
            ..Origin::new(get_rank(index), change.operation, Outcome::Applied)
        };
        let origins = admitted.write.changes.iter().zip(0..).map(create_origin).collect();
        Self { origins, positions: None, original_id: admitted.write.id, is_dependent_part: false, admitted }
    }

    /// `entries` are those of one write.
    pub(super) fn from_entries(entries: &[LogEntry]) -> Self {
        let first = &entries[0];
        let changed = entries.iter().filter(|entry| entry.outcome != Outcome::Lost);
        let changes = changed.clone().map(convert_entry).collect();
        let write = Write { id: first.write_id, previous_producer_write: None, time_ms: first.time_ms, changes };
        let is_erasure = ErasureMarker::from_write(&write).is_some();
        Self {
            admitted: AdmittedWrite::new(write, first.device.clone()),
            positions: Some(first.position..=entries[entries.len() - 1].position),
            origins: changed.map(|entry| Origin { is_erasure, ..Origin::from_entry(entry) }).collect(),
            original_id: first.write_id,
            is_dependent_part: false,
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
        list_change_ids(self.original_id, self.admitted.write.changes.iter().map(|change| &change.key))
    }
}

pub(super) fn convert_entry(entry: &LogEntry) -> Change {
    Change::new(entry.key.clone(), entry.operation, entry.value.clone())
}

/// Returns the first writes at `positions`, each with all of its entries. The result is empty only if there are none.
pub fn read_writes(
    run_query: QueryRunner<'_>,
    positions: &RangeInclusive<WritePosition>,
) -> QueryResult<Vec<SalvagedWrite>> {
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

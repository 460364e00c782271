//! The reads that a segment and the tail both support.

use itertools::Either;
use std::ops::RangeInclusive;

use pallas_codec::entry::{LogEntry, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_wire::query::{ChangeFilter, SortOrder};
use pallas_wire::write::Receipt;

use super::PositionRange;
use super::block::Feed;
use super::checkpoints::Checkpoint;
use super::error::Result;
use super::rows::Rows;

#[derive(Clone, Copy)]
pub(super) enum Order {
    OldestFirst,
    NewestFirst,
}

impl Order {
    pub fn arrange<I: DoubleEndedIterator>(self, oldest_first: I) -> impl Iterator<Item = I::Item> {
        match self {
            Self::OldestFirst => Either::Left(oldest_first),
            Self::NewestFirst => Either::Right(oldest_first.rev()),
        }
    }
}

/// The entries of a contiguous range of positions.
pub(super) trait Layer: Sync {
    fn get_positions(&self) -> PositionRange;

    /// Yields the entries of `key` within `positions`, which is not empty.
    fn scan_versions<'a>(&'a self, key: &'a RecordKey, positions: PositionRange, order: Order) -> Rows<'a, LogEntry>;

    /// Returns the newest stored state of a key up to a position, if the log has lost no entry since it was stored.
    fn find_snapshot(
        &self,
        _key: &RecordKey,
        _as_of: WritePosition,
        _lost_entry_count: u64,
    ) -> Result<Option<Checkpoint>> {
        Ok(None)
    }

    /// Yields each key from `start` on that has an entry, in `order`.
    fn scan_keys(&self, start: RecordKey, order: SortOrder) -> Rows<'_, RecordKey>;

    /// Yields the entries of `feed` from position `start` on. It may omit those that `filter` does not match, or
    /// their values.
    fn scan_changes(&self, feed: Feed, filter: &ChangeFilter, start: WritePosition) -> Rows<'_, LogEntry>;

    /// Yields the position and outcome of each entry of the write `write_id`, in any order.
    fn scan_receipts(&self, write_id: WriteId) -> Rows<'_, Receipt>;

    fn get_last_sequence(&self, producer: ProducerId) -> Option<u64>;

    fn list_producers(&self, range: RangeInclusive<ProducerId>) -> Vec<ProducerId>;

    fn overlaps_positions(&self, positions: &PositionRange) -> bool {
        let own_positions = self.get_positions();
        own_positions.start().max(positions.start()) <= own_positions.end().min(positions.end())
    }
}

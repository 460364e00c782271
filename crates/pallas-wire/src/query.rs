//! Reads of the saved state, and their results.

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, RecordKey, WriteId, WritePosition};
use serde::{Deserialize, Serialize};

use crate::index::{IndexCondition, IndexCursor, IndexDefinition, InvalidOperand};
use crate::snapshot::SnapshotQuery;
use crate::totals::{GroupTotals, TotalsQuery};
use crate::write::Receipt;

/// The server clamps a query's `limit` to between 1 and this count.
pub const MAX_PAGE_ITEMS: u32 = 10_000;

/// A page ends with the item that brings it to this size.
pub const MAX_PAGE_BYTES: usize = 4 << 20;

/// The direction of a list or index query. `after` continues in the same direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SortOrder {
    #[default]
    #[serde(alias = "asc")]
    Ascending,
    #[serde(alias = "desc")]
    Descending,
}

impl SortOrder {
    /// Returns `Less` if a page has `left` before `right`.
    pub fn compare<T: Ord + ?Sized>(self, left: &T, right: &T) -> std::cmp::Ordering {
        if self == Self::Ascending { left.cmp(right) } else { right.cmp(left) }
    }
}

/// Every `after` is exclusive. Position 0 starts at the beginning of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Yields [`QueryResult::Position`], for a reader that needs only the other fields of [`QueryAnswer`].
    Position,
    /// Yields [`QueryResult::Receipt`].
    Receipt(WriteId),
    /// Yields [`QueryResult::Record`].
    Get { key: RecordKey },
    /// Yields [`QueryResult::Records`] in id order, as they were at `as_of` if it is set.
    List {
        collection: String,
        prefix: String,
        after: Option<String>,
        limit: u32,
        order: SortOrder,
        as_of: Option<WritePosition>,
    },
    /// Yields [`QueryResult::Entries`]: the writes to one record, oldest first.
    History { key: RecordKey, after: WritePosition, limit: u32 },
    /// Yields [`QueryResult::Entries`] in commit order.
    Changes { filter: ChangeFilter, after: WritePosition, limit: u32 },
    /// Yields [`QueryResult::Conflicts`] in commit order: the entries whose outcome is not `applied`, and that have no record
    /// in [`crate::collection::RESOLVED_CONFLICT_COLLECTION`].
    Conflicts { filter: ChangeFilter, after: WritePosition, limit: u32 },
    /// Yields [`QueryResult::Matches`] in index order.
    Index { name: String, condition: IndexCondition, after: Option<IndexCursor>, limit: u32, order: SortOrder },
    /// Yields [`QueryResult::Updates`]: the records that entered, left or changed within `selection` since `after`.
    ///
    /// A subscriber loads the selection with `List` or `Index`, then asks for the updates after the
    /// [`QueryAnswer::position`] of its first page. It resumes from `next`, or else from the answer's position.
    Updates { selection: Selection, after: WritePosition, limit: u32 },
    /// Yields [`QueryResult::Collections`]: the collections that have a log entry, in order.
    Collections { after: Option<String>, limit: u32 },
    /// Starts a [snapshot](crate::snapshot), whose slices are the answers of a list or index query, or
    /// [`QueryResult::ChangedRecords`]. From release 0.5.
    Snapshot(Box<SnapshotQuery>),
    /// Yields [`QueryResult::Totals`]. From release 0.5.
    Totals(Box<TotalsQuery>),
}

impl Query {
    /// Returns the name of the index whose rows the query scans.
    pub fn get_index_name(&self) -> Option<&str> {
        match self {
            Self::Index { name, .. } => Some(name),
            Self::Totals(query) => Some(&query.name),
            _ => None,
        }
    }
}

/// The default passes every entry but those of [`crate::collection::UNLISTED_COLLECTIONS`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeFilter {
    pub collection: Option<String>,
    pub id_prefix: String,
}

impl ChangeFilter {
    pub fn matches_key(&self, key: &RecordKey) -> bool {
        let matches_collection = match &self.collection {
            Some(collection) => key.collection == *collection,
            None => !crate::collection::UNLISTED_COLLECTIONS.contains(&&*key.collection),
        };
        matches_collection && key.id.starts_with(&self.id_prefix)
    }
}

/// The records of a subscription.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Selection {
    Prefix { collection: String, prefix: String },
    Index { name: String, condition: IndexCondition },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub id: String,
    /// JSON text, or the bytes of an attachment chunk.
    pub value: Bytes,
    pub version: WritePosition,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordUpdate {
    /// The record's state at [`QueryAnswer::position`], which is outside the selection if it has left it.
    Changed(Record),
    Deleted {
        id: String,
    },
}

/// A write whose outcome is not `applied`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    pub entry: LogEntry,
    /// The record just before `entry`, if it existed.
    pub previous: Option<Record>,
}

/// The server bounds the work of one query, so a page may be short or empty and still have a `next`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<Item, Cursor> {
    pub items: Vec<Item>,
    /// The `after` of the next page, or `None` at the end.
    pub next: Option<Cursor>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueryResult {
    Position,
    Receipt(Option<Receipt>),
    Record(Option<Record>),
    Records(Page<Record, String>),
    Entries(Page<LogEntry, WritePosition>),
    /// The page, and the definition that its index had.
    Matches(Page<Record, IndexCursor>, IndexDefinition),
    /// The page, and the definition that the index of its selection had.
    Updates(Page<RecordUpdate, WritePosition>, Option<IndexDefinition>),
    Conflicts(Page<Conflict, WritePosition>),
    Collections(Page<String, String>),
    /// As [`Self::Updates`], in id order.
    ChangedRecords(Page<RecordUpdate, String>, Option<IndexDefinition>),
    /// All groups, and the definition that their index had.
    Totals(Vec<GroupTotals>, IndexDefinition),
}

impl QueryResult {
    /// Returns the definition of the index that has selected the records.
    pub fn get_index(&self) -> Option<&IndexDefinition> {
        match self {
            Self::Matches(_, index) | Self::Totals(_, index) => Some(index),
            Self::Updates(_, index) | Self::ChangedRecords(_, index) => index.as_ref(),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum QueryError {
    #[error("the query is invalid: {0}")]
    Invalid(String),
    #[error("index {0:?} is not defined")]
    UnknownIndex(String),
    #[error("index {0:?} is being built; retry in a few seconds")]
    IndexBuilding(String),
}

impl From<InvalidOperand> for QueryError {
    fn from(error: InvalidOperand) -> Self {
        Self::Invalid(error.to_string())
    }
}

/// A result and the one state of the log that it was computed from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryAnswer {
    /// The position of the last write that `result` includes.
    pub position: WritePosition,
    /// The last included write of each of the reader's producers that has one (rule W4).
    pub included_writes: Vec<WriteId>,
    pub result: Result<QueryResult, QueryError>,
}

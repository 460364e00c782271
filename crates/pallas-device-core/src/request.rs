//! What apps ask of a device, and what they get back.

use std::time::Duration;

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, WritePosition};
use pallas_wire::ids::BranchId;
use pallas_wire::query::{Conflict, Page, Query, Record};
use pallas_wire::totals::GroupTotals;
use pallas_wire::write::{Change, Receipt, Write};
use serde::{Deserialize, Serialize};

use crate::cache::ShownVersion;
use crate::{ConcurrentEdit, PeerChange};

#[derive(Clone, Debug, Default)]
pub struct WriteRequest {
    /// The device fills in each `read_version` that is `None`.
    pub changes: Vec<Change>,
    pub time_ms: i64,
    pub idempotency_key: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteState {
    Pending,
    Saved(Receipt),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WriteFilter {
    #[default]
    Pending,
    /// The recent saved writes that had no effect: their outcome is `conflict`, `refused` or `lost`.
    Rejected,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteSummary {
    /// Has no changes if the write is unreadable or has left the outbox.
    pub write: Write,
    pub receipt: Option<Receipt>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Consistency {
    /// A confirmed answer if it comes soon, or else the cache. Both include the device's own later writes.
    #[default]
    Available,
    /// Linearizable saved state, or an error.
    Confirmed,
    /// As `Available`, but a restored server that lacks a quorum may answer too.
    Stale,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    Confirmed,
    Stale,
    Local,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);

#[derive(Clone, Debug)]
pub struct Read {
    pub query: Query,
    pub consistency: Consistency,
    /// How long to wait for the server if the cache cannot answer.
    pub timeout: Duration,
    /// Answers a list or index query from this subscription's records alone, without the server.
    pub subscription: Option<String>,
    pub partial_pages: PartialPages,
    /// Has a query of changes wait for the server's next frame, or for a saved write after its position. The next such
    /// read should start where its answer ends.
    pub is_stream: bool,
    /// Adds the pending writes of peers to a record or a page of records (rule P7).
    pub includes_peers: bool,
}

/// Whether a list that neither a server nor a subscription can answer returns the records that the device has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PartialPages {
    #[default]
    Refused,
    /// Only once the server has failed to answer, and only if the page has a record.
    LastResort,
    Allowed,
}

impl Read {
    pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

    pub fn new(query: Query, consistency: Consistency) -> Self {
        Self {
            query,
            consistency,
            timeout: Self::DEFAULT_TIMEOUT,
            subscription: None,
            is_stream: false,
            includes_peers: false,
            partial_pages: PartialPages::default(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadOutput {
    pub value: ReadValue,
    pub source: Source,
    /// `value` includes every write up to this position.
    pub position: WritePosition,
    /// False for a page that may lack records, because the device has no copy of them.
    pub is_complete: bool,
    /// Counts as seen only once the driver passes it to [`crate::Device::record_read`].
    pub shown_versions: ShownVersions,
}

impl ReadOutput {
    /// Returns the branch of the log to which the positions in this answer refer.
    pub fn get_branch(&self) -> BranchId {
        self.shown_versions.branch
    }
}

/// The versions in an answer that the app had not seen before.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShownVersions {
    pub(crate) branch: BranchId,
    pub(crate) versions: Vec<ShownVersion>,
    /// The positions of the answer's changes that an earlier branch may have used too.
    pub(crate) reused_positions: Vec<WritePosition>,
}

impl ShownVersions {
    pub fn is_empty(&self) -> bool {
        self.versions.is_empty() && self.reused_positions.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadValue {
    /// Answers the queries that have no other variant.
    Position,
    Receipt(Option<Receipt>),
    Record(Option<RecordView>),
    /// Answers [`Query::List`] and [`Query::Index`].
    Records(Page<RecordView, String>),
    Entries(Page<LogEntry, WritePosition>),
    Conflicts(Page<Conflict, WritePosition>),
    Collections(Page<String, String>),
    Totals(Vec<GroupTotals>),
}

/// A record as an app sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordView {
    pub id: String,
    pub value: Bytes,
    /// The newest version that `value` fully includes. `None` if only pending writes created the record.
    pub version: Option<WritePosition>,
    /// Set if `value` also includes saved edits of this device after `version`: the position of the newest.
    pub edit_position: Option<WritePosition>,
    pub has_pending_writes: bool,
    /// Only in a read that includes peers: those that have pending writes to the record.
    pub peer_changes: Vec<PeerChange>,
    pub concurrent_edits: Vec<ConcurrentEdit>,
}

impl From<Record> for RecordView {
    fn from(Record { id, value, version }: Record) -> Self {
        let (edit_position, has_pending_writes, peer_changes, concurrent_edits) = Default::default();
        Self { id, value, version: Some(version), edit_position, has_pending_writes, peer_changes, concurrent_edits }
    }
}

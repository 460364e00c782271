//! Writes, from a device's outbox to the log.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::compression::compress;
use pallas_codec::entry::{Operation, Outcome, RecordKey, WriteId, WritePosition};
use serde::{Deserialize, Serialize};

use crate::bounded::deserialize_bounded;
use crate::compatibility::FormatLevel;

/// A write up to this size may be offered alone, whatever the credit. A larger one needs a grant and travels alone.
pub const MAX_UNREQUESTED_WRITE_BYTES: usize = 64 << 10;

/// The limit on the total size of one write's values.
pub const MAX_WRITE_BYTES: usize = 16 << 20;

/// The limit on the changes of one atomic batch.
pub const MAX_BATCH_CHANGES: usize = 10_000;

/// Up to this size, a write to an attachment counts as a record.
pub const MAX_SMALL_ATTACHMENT_BYTES: usize = 4 << 10;

/// The device name of imported records. The writes of an imported history keep their own.
pub const IMPORT_DEVICE_NAME: &str = "import";

/// No record has this version, so a precondition on it fails.
pub const UNMATCHED_VERSION: WritePosition = WritePosition(u64::MAX);

/// The approximate encoded size of a write's id, time and lengths.
const HEADER_BYTES: usize = 32;

/// The most that an entry takes in a segment besides its key and value: its position, ids, time, author and lengths.
const MAX_ENTRY_OVERHEAD_BYTES: usize = 128;

/// A segment has a snapshot of a record only after edits of at least this multiple of its size.
const SNAPSHOT_DIVISOR: usize = 27;

/// Compressed beside other values, or in a stripe of its own, a value grows by less than this fraction.
const COMPRESSION_SLACK_DIVISOR: usize = 32;

/// Shorter values gain too little from compression to measure it.
const MIN_MEASURED_VALUE_BYTES: usize = 256;

/// One operation on one record, before its outcome is known.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub key: RecordKey,
    pub operation: Operation,
    pub value: Bytes,
    /// The precondition on the record's version. Position 0 requires that the record does not exist.
    pub if_version: Option<WritePosition>,
    /// The version that the author last read, which decides between `applied` and `overwrote`. Position 0 is
    /// no version. `None` skips that check, as an import does. See also [`Self::follows_own_writes`].
    pub read_version: Option<WritePosition>,
}

impl Change {
    /// Returns a change without a precondition.
    pub fn new(key: RecordKey, operation: Operation, value: impl Into<Bytes>) -> Self {
        Self { key, operation, value: value.into(), if_version: None, read_version: None }
    }

    /// Returns whether `if_version` disregards the author's own later writes. A device asks for that by setting
    /// `read_version` to the same position, when the app could not know the versions of those writes.
    pub fn follows_own_writes(&self) -> bool {
        self.if_version.is_some() && self.if_version == self.read_version
    }
}

/// An atomic list of changes. The placeholder of an unreadable outbox entry has none (rule W3).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub id: WriteId,
    /// For a producer's first write, the previous write of the same store (rule W1).
    pub previous_producer_write: Option<WriteId>,
    pub time_ms: i64,
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_BATCH_CHANGES>")]
    pub changes: Vec<Change>,
}

impl Write {
    /// The write that must be in the log before this one (rule W2).
    pub fn predecessor(&self) -> Option<WriteId> {
        match self.id.sequence {
            0 | 1 => self.previous_producer_write,
            sequence => Some(WriteId { sequence: sequence - 1, ..self.id }),
        }
    }

    /// The approximate encoded size, which credits count.
    pub fn size_bytes(&self) -> usize {
        let get_size = |change: &Change| change.key.collection.len() + change.key.id.len() + change.value.len();
        HEADER_BYTES + self.changes.iter().map(get_size).sum::<usize>()
    }

    pub fn needs_credit_request(&self) -> bool {
        self.size_bytes() > MAX_UNREQUESTED_WRITE_BYTES
    }

    /// Returns whether this is a large write or carries an attachment's data. It cannot use the records' share (rule B3).
    pub fn is_bulk(&self) -> bool {
        let has_chunk =
            || self.changes.iter().any(|change| change.key.collection == crate::collection::CHUNK_COLLECTION);
        self.needs_credit_request() || (self.size_bytes() > MAX_SMALL_ATTACHMENT_BYTES && has_chunk())
    }

    /// Returns an upper bound on what this write adds to a segment (rule B2).
    ///
    /// Each value counts alone, because a segment may separate values that compress well together in a batch.
    pub fn compute_max_segment_bytes(&self) -> u64 {
        let is_large = self.needs_credit_request();
        let compute_bytes = |Change { key, operation, value, .. }: &Change| {
            let is_measured = is_large
                && value.len() >= MIN_MEASURED_VALUE_BYTES
                && key.collection != crate::collection::CHUNK_COLLECTION;
            let value_bytes = if is_measured { compress(value).len() } else { value.len() };
            let snapshot_bytes = if *operation == Operation::Put { 0 } else { value.len() / SNAPSHOT_DIVISOR };
            key.collection.len() + key.id.len() + value_bytes + value_bytes / COMPRESSION_SLACK_DIVISOR + snapshot_bytes
        };
        self.position_count() * MAX_ENTRY_OVERHEAD_BYTES as u64
            + self.changes.iter().map(compute_bytes).sum::<usize>() as u64
    }

    /// The number of write positions that this write occupies.
    pub fn position_count(&self) -> u64 {
        self.changes.len().max(1) as u64
    }
}

/// A write in a batch. Its outcome is a deterministic function of this value and the log before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdmittedWrite {
    pub write: Write,
    /// The name in the author's credential.
    pub device: Arc<str>,
    pub authorization: Authorization,
}

impl AdmittedWrite {
    /// Returns a write that no role restricts.
    pub fn new(write: Write, device: Arc<str>) -> Self {
        Self { write, device, authorization: Authorization::Permitted }
    }

    pub fn is_refused(&self) -> bool {
        self.authorization == Authorization::Refused
    }

    pub fn has_legacy_rules(&self) -> bool {
        self.get_rules() == Rules::V0_1
    }

    pub fn get_rules(&self) -> Rules {
        match self.authorization {
            Authorization::PermittedByLegacyRules => Rules::V0_1,
            Authorization::PermittedForStore { .. } | Authorization::Salvaged { .. } => Rules::V0_4,
            _ => Rules::V0_2,
        }
    }
}

/// What the author's role says about a write. The first two variants are encoded like the flag of batch format 1.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Authorization {
    /// Admitted by 0.1.0, and evaluated by its rules so that the outcome stays the same: only a `put` overwrites,
    /// only integers are incremented, and neither the size of a record nor a resolution is checked.
    PermittedByLegacyRules,
    /// The role forbids one of the changes.
    Refused,
    Permitted,
    /// A resolution, which is permitted if its conflict is in one of these collections. Only the log knows that.
    PermittedWithin(BTreeSet<String>),
    /// The author did not know that a record of the write is erased (rule E4). Needs format level 3.
    Erased,
    /// A part of an upload, which is a conflict unless the log has all earlier parts. Needs format level 3.
    PermittedIfContiguous,
    /// Evaluated by the rules of 0.4.0, in which an author is a store. Needs format level 4. It includes the check of
    /// [`Self::PermittedIfContiguous`], and that of [`Self::PermittedWithin`] if `resolvable_collections` is set.
    PermittedForStore {
        resolvable_collections: Option<BTreeSet<String>>,
        /// Whether another store has the same tag. The author is then only the write's producer.
        is_tag_shared: bool,
    },
    /// A write of another branch, whose changes at these indexes had the outcome `overwrote` there, and have it here too
    /// if the write takes effect (rule F8). Needs format level 4.
    Salvaged {
        overwriting_indexes: BTreeSet<u32>,
    },
}

impl Authorization {
    /// Selects the newest rules that every server of a site of `format_level` can evaluate (rule W6).
    pub fn upgrade_rules(self, format_level: FormatLevel) -> Self {
        match self {
            _ if format_level < FormatLevel::V0_4 => self,
            Self::Permitted => Self::PermittedForStore { resolvable_collections: None, is_tag_shared: false },
            Self::PermittedWithin(names) => {
                Self::PermittedForStore { resolvable_collections: Some(names), is_tag_shared: false }
            }
            _ => self,
        }
    }
}

/// The release whose rules decide the outcome of a write (rule W6).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rules {
    V0_1,
    V0_2,
    V0_4,
}

/// The result of a saved write. For an atomic batch, `position` is that of its last entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub write_id: WriteId,
    pub position: WritePosition,
    pub outcome: Outcome,
}

//! Writes, from a device's outbox to the log.

mod authorization;

use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::compression::compress;
use pallas_codec::entry::{Operation, Outcome, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use self::authorization::StoredAuthorization;
pub use self::authorization::{Authorization, Permission, Rules};
use crate::bounded::deserialize_bounded;
use crate::collection::RESOLVED_CONFLICT_COLLECTION;
use crate::compatibility::FormatLevel;
use crate::content::{ContentReference, MIN_UNPACKED_CHUNK_BYTES};
use crate::envelope::WriteContext;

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

/// What the record of a stripe takes in the manifest, with its share of the fragments of a small page.
const STRIPE_RECORD_BYTES: u64 = 2 << 10;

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

    /// Replaces the versions above `shared_position`, which name other entries in this log than in the author's branch,
    /// and so could hide an unseen write (rule F7).
    pub fn lower_versions(&mut self, shared_position: WritePosition) {
        for change in &mut self.changes {
            if change.if_version > Some(shared_position) {
                change.if_version = Some(if change.follows_own_writes() { shared_position } else { UNMATCHED_VERSION });
            }
            change.read_version = change.read_version.min(Some(shared_position));
            // Only a `put` resolves a conflict. Any other operation on its record makes the whole write a conflict.
            if change.key.collection == RESOLVED_CONFLICT_COLLECTION
                && change.key.id.parse().is_ok_and(|position: u64| position > shared_position.0)
            {
                change.operation = Operation::Patch;
            }
        }
    }

    /// The number of write positions that this write occupies.
    pub fn position_count(&self) -> u64 {
        self.changes.len().max(1) as u64
    }
}

/// A write in a batch. Its outcome is a deterministic function of this value and the log before it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AdmittedWrite {
    /// Its versions refer to the branch of the batch.
    pub write: Write,
    /// The name in the author's credential.
    pub device: Arc<str>,
    pub authorization: Authorization,
    /// `None` for a write of the server, and below format level 5.
    pub context: Option<WriteContext>,
    /// The stripe with the value of [`Write::find_content`]. A batch stores this instead of that value (rule A1).
    pub content: Option<ContentReference>,
}

/// Returns an upper bound on what placed content of `byte_count` adds to its seal, which may have to pack it again.
pub fn compute_content_segment_bytes(byte_count: usize) -> u64 {
    STRIPE_RECORD_BYTES + if byte_count < MIN_UNPACKED_CHUNK_BYTES { byte_count as u64 } else { 0 }
}

impl AdmittedWrite {
    /// Returns a write that no role restricts.
    pub fn new(write: Write, device: Arc<str>) -> Self {
        Self { write, device, authorization: Authorization::default(), context: None, content: None }
    }

    /// As [`Write::compute_max_segment_bytes`], but it leaves out content that is placed already.
    pub fn compute_max_segment_bytes(&self) -> u64 {
        match self.content.as_ref().map(|_| self.write.clone()) {
            Some(mut write) => {
                let content_bytes = write.take_content().map_or(0, |chunk| chunk.value.len());
                write.compute_max_segment_bytes() + compute_content_segment_bytes(content_bytes)
            }
            None => self.write.compute_max_segment_bytes(),
        }
    }

    pub fn get_content_stripe(&self) -> Option<Hash> {
        self.content.as_ref().map(|reference| reference.stripe.hash())
    }

    pub fn is_refused(&self) -> bool {
        self.authorization.rejection == Some(Outcome::Refused)
    }

    pub fn has_legacy_rules(&self) -> bool {
        self.authorization.rules == Rules::V0_1
    }

    /// Applies [`Write::lower_versions`], also to the versions in the context.
    pub fn lower_versions(&mut self, shared_position: WritePosition) {
        self.write.lower_versions(shared_position);
        if let Some(context) = &mut self.context {
            context.seen_attachments.retain(|&version| version <= shared_position);
        }
    }

    /// Removes what a server of a site of `format_level` may be unable to decode (rule U2).
    pub fn restrict_to_level(&mut self, format_level: FormatLevel) {
        if format_level >= FormatLevel::V0_5 {
            return;
        }
        if self.authorization.rejection == Some(Outcome::Conflict) {
            self.write.lower_versions(WritePosition(0));
            for change in &mut self.write.changes {
                (change.if_version, change.read_version) = (Some(UNMATCHED_VERSION), None);
            }
        }
        (self.authorization, self.context) = (self.authorization.convert_to_level_4(), None);
    }
}

impl Serialize for AdmittedWrite {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let authorization = StoredAuthorization::new(&self.authorization, self.context.as_ref());
        let Some(reference) = self.content.clone() else {
            return (&self.write, &self.device, authorization).serialize(serializer);
        };
        let mut write = self.write.clone();
        write.take_content();
        (write, &self.device, StoredAuthorization::WithContent(reference, authorization.into())).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for AdmittedWrite {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (write, device, stored) = <(_, _, StoredAuthorization)>::deserialize(deserializer)?;
        let content =
            if let StoredAuthorization::WithContent(reference, _) = &stored { Some(reference.clone()) } else { None };
        let (authorization, context) = stored.into_parts();
        Ok(Self { write, device, authorization, context, content })
    }
}

/// The result of a saved write. For an atomic batch, `position` is that of its last entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub write_id: WriteId,
    pub position: WritePosition,
    pub outcome: Outcome,
}

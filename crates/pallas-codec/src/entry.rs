//! The entries of a site's log.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::hash::Hash;

/// The number of a log entry in commit order. The first entry has position 1; 0 denotes the empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WritePosition(pub u64);

crate::define_byte_id!(
    /// Identifies one opening of one device store (rule W1).
    ProducerId,
    12
);

impl ProducerId {
    /// The first bytes of an id that names its store. Before 0.4.0, all bytes were random.
    const STORE_MARKER: [u8; 2] = [0x5a, 0xd4];
    /// The first index of an import, which has no outbox.
    const IMPORT_INDEX: u64 = 0xff_ffff;
    /// The first two bytes of that of a background upload's copy, which has none either.
    const UPLOAD_COPY_MARKER: [u8; 2] = [0xff, 0xfe];

    /// Returns an id that names the store `store_tag`, and keeps the last 7 bytes of this one.
    pub fn with_store_tag(mut self, store_tag: [u8; 3]) -> Self {
        self.0[..2].copy_from_slice(&Self::STORE_MARKER);
        self.0[2..5].copy_from_slice(&store_tag);
        self
    }

    /// Returns an id that also has the low 3 bytes of the outbox index of the producer's first write.
    pub fn with_first_index(mut self, first_index: u64) -> Self {
        self.0[5..8].copy_from_slice(&first_index.to_be_bytes()[5..]);
        self
    }

    pub fn get_first_index(self) -> u64 {
        u32::from_be_bytes([0, self.0[5], self.0[6], self.0[7]]).into()
    }

    /// Returns an id for an import. With a store tag, none of its writes counts as that of a device with the same name.
    pub fn create_for_import(random_bytes: [u8; 12]) -> Self {
        let id = Self(random_bytes);
        id.with_store_tag(id.get_store_tag()).with_first_index(Self::IMPORT_INDEX)
    }

    /// Returns false for an import before 0.4.0.
    pub fn is_import(self) -> bool {
        self.has_store_tag() && self.get_first_index() == Self::IMPORT_INDEX
    }

    /// Returns the id under which carriers deliver the background upload `upload_id` of the store `store_tag` (rule P8).
    pub fn create_for_upload_copy(upload_id: &str, store_tag: [u8; 3]) -> Self {
        let mut id = Self(*Hash::compute(upload_id.as_bytes()).0.first_chunk().expect("a hash has 32 bytes"));
        id.0[5..7].copy_from_slice(&Self::UPLOAD_COPY_MARKER);
        id.with_store_tag(store_tag)
    }

    pub fn is_upload_copy(self) -> bool {
        self.has_store_tag() && self.0[5..7] == Self::UPLOAD_COPY_MARKER
    }

    /// Returns random bytes that distinguish the producers of one store.
    pub fn get_opening_tag(self) -> [u8; 3] {
        [self.0[9], self.0[10], self.0[11]]
    }

    pub fn has_store_tag(self) -> bool {
        self.0.starts_with(&Self::STORE_MARKER)
    }

    /// Returns the bytes that distinguish stores with one device name. A store adopts the first bytes of its last
    /// untagged id.
    pub fn get_store_tag(self) -> [u8; 3] {
        let start = if self.has_store_tag() { Self::STORE_MARKER.len() } else { 0 };
        [self.0[start], self.0[start + 1], self.0[start + 2]]
    }

    /// Returns whether a store whose last id is this untagged one adopts `store_tag`.
    pub fn precedes_store_tag(self, store_tag: [u8; 3]) -> bool {
        !self.has_store_tag() && self.get_store_tag() == store_tag
    }

    /// Returns the range that contains each id for which [`Self::precedes_store_tag`] holds.
    pub fn get_untagged_range(store_tag: [u8; 3]) -> RangeInclusive<Self> {
        let create_bound = |byte| Self(std::array::from_fn(|index| store_tag.get(index).copied().unwrap_or(byte)));
        create_bound(0)..=create_bound(u8::MAX)
    }
}

/// Identifies a write. A producer's sequences start at 1 and have no gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriteId {
    pub producer: ProducerId,
    pub sequence: u64,
}

impl std::fmt::Display for WriteId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}-{}", self.producer, self.sequence)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("write id {0:?} is not 24 hexadecimal digits, a hyphen and a sequence number")]
pub struct InvalidWriteId(String);

impl std::str::FromStr for WriteId {
    type Err = InvalidWriteId;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_fields = || {
            let (producer, sequence) = text.split_once('-')?;
            Some(Self {
                producer: ProducerId(hex::FromHex::from_hex(producer).ok()?),
                sequence: sequence.parse().ok()?,
            })
        };
        parse_fields().ok_or_else(|| InvalidWriteId(text.to_owned()))
    }
}

/// The primary key of a record. Keys sort by collection, then by id, bytewise.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordKey {
    pub collection: String,
    pub id: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Put,
    Patch,
    Increment,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Applied,
    /// A `put` took effect over a version newer than the one that its author last read.
    Overwrote,
    /// The write had no effect (rule W2).
    Conflict,
    /// The placeholder of an unreadable outbox entry (rule W3).
    Lost,
    /// The author's role may not write the collection. The write had no effect.
    Refused,
    /// The author did not know that a record of the write is erased. The write had no effect, and lacks those values.
    Erased,
}

impl Outcome {
    /// Returns whether the write changed its record.
    pub fn is_effective(self) -> bool {
        matches!(self, Self::Applied | Self::Overwrote)
    }
}

/// One operation on one record. The entries of an atomic batch share a `write_id` and have consecutive positions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub position: WritePosition,
    pub write_id: WriteId,
    /// The name in the author's credential.
    pub device: Arc<str>,
    /// The author's clock, in milliseconds since 1970. It has no influence on order or retention.
    pub time_ms: i64,
    pub key: RecordKey,
    pub operation: Operation,
    /// The value as written: JSON text, the bytes of an attachment chunk, or empty for `delete`.
    pub value: Bytes,
    pub outcome: Outcome,
}

//! How a device gets the pending writes of its peers in readable form, for provisional reads (rule P7).
//!
//! Each side of a connection sends one [`PendingRequest`]. The other answers with its own pending writes, one
//! [`PendingBatch`] at a time, and continues as it accepts further writes.

use bytes::Bytes;
use pallas_codec::compression::{compress, decompress};
use pallas_codec::entry::{RecordKey, WriteId, WritePosition};
use serde::{Deserialize, Serialize};

use crate::bounded::deserialize_bounded;
use crate::ids::BranchId;
use crate::write::Change;

/// One for each subscription of a device.
const MAX_KEY_RANGE_COUNT: usize = 64;
/// A device keeps the writes of at most this many producers.
pub const MAX_PEER_PRODUCER_COUNT: usize = 128;
/// A write is left out if its selected changes exceed this size.
pub const MAX_PENDING_WRITE_BYTES: usize = 256 << 10;
const MAX_BATCH_BYTES: usize = 4 * MAX_PENDING_WRITE_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProvisionalMessage {
    /// Replaces the previous request of the connection.
    Request(PendingRequest),
    Batch(PendingBatch),
    /// Allows the next batch for the request of this number.
    Received(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyRange {
    pub collection: String,
    pub prefix: String,
}

impl KeyRange {
    pub fn contains_key(&self, key: &RecordKey) -> bool {
        key.collection == self.collection && key.id.starts_with(&self.prefix)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingRequest {
    pub number: u64,
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_KEY_RANGE_COUNT>")]
    pub ranges: Vec<KeyRange>,
    /// For each producer, the last write that the sender does not need.
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_PEER_PRODUCER_COUNT>")]
    pub known_writes: Vec<WriteId>,
    pub branch: BranchId,
    /// No saved state of the sender is newer than this position, which the log had reached `position_age_ms` ago.
    pub position: WritePosition,
    pub position_age_ms: u64,
}

/// The changes of one write that lie in the ranges of a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingWrite {
    pub id: WriteId,
    pub time_ms: i64,
    /// The log lacks the write up to this position. A carrier may have delivered it since, without its author's knowledge.
    pub unsaved_position: WritePosition,
    /// The position of the newest erasure marker that its envelope knows of (rule E4).
    pub known_marker: WritePosition,
    pub changes: Vec<Change>,
}

impl PendingWrite {
    pub fn size_bytes(&self) -> usize {
        let get_size = |change: &Change| change.key.collection.len() + change.key.id.len() + change.value.len();
        size_of::<Self>() + self.changes.iter().map(|change| size_of::<Change>() + get_size(change)).sum::<usize>()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingBatch {
    pub request_number: u64,
    /// The writes in their author's order, in zstd.
    pub data: Bytes,
}

impl PendingBatch {
    pub fn encode(request_number: u64, writes: &[PendingWrite]) -> Self {
        let data = compress(&postcard::to_stdvec(writes).expect("postcard supports writes")).into();
        Self { request_number, data }
    }

    /// Returns `None` if the batch is corrupt.
    pub fn decode_writes(&self) -> Option<Vec<PendingWrite>> {
        postcard::from_bytes(&decompress(&self.data, MAX_BATCH_BYTES).ok()?).ok()
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::{Operation, ProducerId};

    use super::*;
    use crate::relay::PeerMessage;

    #[test]
    fn the_golden_messages_keep_their_meaning() {
        let id = WriteId { producer: ProducerId([7; 12]), sequence: 2 };
        let request = PendingRequest {
            number: 1,
            ranges: vec![KeyRange { collection: "a".into(), prefix: "b".into() }],
            known_writes: vec![id],
            branch: 3,
            position: WritePosition(4),
            position_age_ms: 5,
        };
        let changes = vec![Change::new(RecordKey { collection: "a".into(), id: "b".into() }, Operation::Put, "{}")];
        let write = PendingWrite {
            id,
            time_ms: 1,
            unsaved_position: WritePosition(4),
            known_marker: WritePosition(3),
            changes,
        };

        let message = PeerMessage::Provisional(ProvisionalMessage::Request(request));
        let batch_data = decompress(&PendingBatch::encode(1, &[write]).data, MAX_BATCH_BYTES).unwrap();

        assert_eq!(hex::encode(message.encode()), "0103000101016101620107070707070707070707070702030405");
        assert_eq!(hex::encode(batch_data), "0107070707070707070707070702020403010161016200027b7d0000");
    }
}

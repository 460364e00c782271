//! The messages with which a server of release 0.5 keeps subscriptions and change streams current (rule W8).
//!
//! A device names all that it follows in one [`FollowSet`]. The server sends one [`PushFrame`] at a time, and the next
//! only after the [`FrameReceipt`], so the changes for a slow device coalesce on the server.

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, ProducerId, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_codec::stream_compression::StreamHistory;
use serde::{Deserialize, Serialize};

use crate::bounded::deserialize_bounded;
use crate::index::IndexDefinition;
use crate::query::{ChangeFilter, Page, Query, Selection};
use crate::transport::MAX_MESSAGE_BYTES;

/// A device follows nothing from more than this many positions behind the saved one.
pub const MAX_FOLLOWED_SPAN: u64 = 100_000;

pub const MAX_FOLLOW_COUNT: usize = 1_024;

/// Replaces the set of a lower `number` in the same session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowSet {
    pub number: u64,
    /// The producers whose last writes each frame reports (rule W4).
    pub producers: Vec<ProducerId>,
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_FOLLOW_COUNT>")]
    pub follows: Vec<Follow>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Follow {
    pub target: FollowTarget,
    pub after: WritePosition,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FollowTarget {
    /// A subscription, and the definition of its index with which the device has loaded it.
    Records(Selection, Option<IndexDefinition>),
    Changes(ChangeFilter),
}

impl Follow {
    /// Returns the query that the next frame answers.
    pub fn to_query(&self) -> Query {
        let (after, limit) = (self.after, u32::MAX);
        match &self.target {
            FollowTarget::Records(selection, _) => Query::Updates { selection: selection.clone(), after, limit },
            FollowTarget::Changes(filter) => Query::Changes { filter: filter.clone(), after, limit },
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameId {
    pub set_number: u64,
    /// The number of earlier frames of that set.
    pub index: u64,
}

/// A [`PushFrame`], compressed against the earlier ones of its set, and so only with what its device may read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedFrame {
    pub id: FrameId,
    /// Whether both sides first forget those earlier frames, which may have erased values.
    restarts_history: bool,
    size: usize,
    data: Bytes,
}

impl EncodedFrame {
    pub fn new(id: FrameId, frame: &PushFrame, history: &mut StreamHistory, restarts_history: bool) -> Self {
        if restarts_history {
            *history = StreamHistory::default();
        }
        let (data, size) = history.compress(&postcard::to_stdvec(frame).expect("postcard supports every field"));
        Self { id, restarts_history, size, data: data.into() }
    }

    pub fn size_bytes(&self) -> usize {
        self.data.len()
    }

    /// Returns `None` if the frame is corrupt.
    pub fn decode(&self, history: &mut StreamHistory) -> Option<PushFrame> {
        if self.restarts_history {
            *history = StreamHistory::default();
        }
        postcard::from_bytes(&history.decompress(&self.data, self.size.min(MAX_MESSAGE_BYTES))?).ok()
    }
}

/// The next page of every follow of a set, from one state of the saved log. Its envelope names the epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PushFrame {
    pub position: WritePosition,
    /// As in [`crate::query::QueryAnswer`].
    pub included_writes: Vec<WriteId>,
    /// Each with the index of its follow. A follow without a part has no change up to `position`.
    pub parts: Vec<(u16, FramePart)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FramePart {
    Records(Page<RecordChange, WritePosition>),
    Entries(Page<LogEntry, WritePosition>),
    /// The server cannot continue the follow. Its query either catches up, or fails with the reason.
    Ended,
}

/// A record's state at the position of its frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordChange {
    pub id: String,
    pub state: PushedState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PushedState {
    Deleted,
    Whole {
        version: WritePosition,
        value: Bytes,
    },
    /// A [`pallas_codec::delta`] against the value that the server expects the device to have.
    Delta {
        version: WritePosition,
        base_hash: BaseHash,
        delta: Bytes,
    },
}

/// Names the base of a delta. Its version could not: a device applies own edits to its copies, and branches reuse positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseHash([u8; 8]);

impl BaseHash {
    pub fn compute(value: &[u8]) -> Self {
        Self(*Hash::compute(value).0.first_chunk().expect("a hash has 32 bytes"))
    }
}

/// The device has stored the frame `id`, except for the deltas whose base it lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameReceipt {
    pub id: FrameId,
    /// The index of the follow and the id of each such record. That follow stays where it was, and gets the whole record.
    pub lost_bases: Vec<(u16, String)>,
}

//! Messages between the client side of a device and the certified server of its epoch.
//!
//! Messages of one connection may be reordered. They are lost only with the connection, so nothing is retransmitted on
//! a timeout. All the state that they create belongs to one *session*: one connection in one epoch.

use std::time::Duration;

use pallas_codec::entry::{ProducerId, WriteId, WritePosition};
use serde::{Deserialize, Serialize};

use crate::airtime::ByteCost;
use crate::backlog::CompressedWrites;
use crate::bounded::deserialize_bounded;
use crate::content::ContentPart;
use crate::envelope::Envelope;
use crate::erasure::{BranchPosition, InformedWrites, UntaggedPosition};
use crate::ids::BranchId;
use crate::push::{EncodedFrame, FollowSet, FrameReceipt};
use crate::query::{Query, QueryAnswer};
use crate::relay::{CustodyReply, CustodyRequest};
use crate::snapshot::{SnapshotReceipt, SnapshotReply};
use crate::transport::Priority;
use crate::untagged_producers::UntaggedProducers;
use crate::write::{Receipt, Write};
use crate::write_block::WriteBlock;

/// The limit on the ids in one [`ClientRequest::Inquire`].
pub const MAX_INQUIRY_COUNT: usize = 512;

/// A write id of this producer in [`ClientReply::AskKnownErasures`] stands for the next write that the device accepts.
pub const NEXT_WRITE_PRODUCER: ProducerId = ProducerId([0xff; 12]);

/// A message from a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientRequest {
    /// Asks which of these writes are saved, so that a new session does not upload them again (rule W3).
    Inquire(#[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_INQUIRY_COUNT>")] Vec<WriteId>),
    /// Asks for permission to offer one write that is larger than `MAX_UNREQUESTED_WRITE_BYTES`.
    RequestCredit {
        bytes: u32,
    },
    /// [`Self::Offer`] as release 0.4 has it. The device has applied rule F7.
    LegacyOffer {
        writes: Vec<Write>,
        is_outbox_start: bool,
        has_backlog: bool,
    },
    Read(ReadRequest),
    /// Asks for one [`SiteNotice`] as soon as the saved position has reached this value.
    WatchSaved(WritePosition),
    /// Asks for one [`SiteNotice`] as soon as the committed sealed position has reached this value.
    WatchSealed(WritePosition),
    /// Answers [`ClientReply::AskKnownErasures`] with the [`SiteNotice::erased_position`] that the device had received
    /// when it accepted the write, or with `None` if it has no record of that.
    KnownErasures {
        write_id: WriteId,
        known: Option<UntaggedPosition>,
    },
    /// Asks for one [`ClientReply::TurnGranted`]. The device offers nothing more until then.
    RequestTurn {
        write_count: u32,
    },
    /// [`Self::Turn`] as release 0.4 has it.
    LegacyTurn {
        writes: CompressedWrites<Write>,
        is_outbox_start: bool,
        remaining_write_count: u32,
    },
    /// Asks up to which position the log equals that of `branch`, before an offer without envelopes (rule F7).
    FindSharedPosition {
        branch: BranchId,
        /// The writes of the outbox whose newest known marker is one of `branch` (rule E7).
        informed_writes: Vec<InformedWrites>,
    },
    /// Asks for a [`ClientReply::SalvagePending`]. There is no reply if that does not hold (rule F6).
    CheckSalvage,
    /// Answers [`ClientReply::AskUntaggedProducers`].
    UntaggedProducers(UntaggedProducers),
    /// [`Self::KnownErasures`] for a marker whose branch has a tag.
    TaggedKnownErasures {
        write_id: WriteId,
        known: BranchPosition,
    },
    /// Consecutive writes of the outbox. Each gets a [`Receipt`] once it is saved, duplicates included. From release 0.5.
    ///
    /// An offer that overtook the one with its predecessor waits for it on the server. The device keeps the
    /// [`Write::size_bytes`] of its unanswered writes within `credit_bytes`.
    Offer {
        /// Whether the first write is the oldest of the outbox, so that the device cannot supply its predecessor.
        is_outbox_start: bool,
        /// Whether the outbox has later writes, which did not fit into this offer.
        has_backlog: bool,
        envelopes: Vec<Envelope>,
    },
    /// The one answer to [`ClientReply::TurnGranted`]. It is an offer that needs no credit, and has no bulk write. From
    /// release 0.5.
    Turn {
        envelopes: CompressedWrites,
        is_outbox_start: bool,
        /// Unless it is 0, this acts like [`Self::RequestTurn`].
        remaining_write_count: u32,
    },
    /// The block of [`ClientReply::PrepareBlock`] is encoded, and has this size. From release 0.5.
    BlockPrepared {
        byte_count: u32,
    },
    /// A [`Self::Turn`] with the prepared block, whatever the size of the grant. From release 0.5.
    BlockTurn {
        block: WriteBlock,
        is_outbox_start: bool,
        remaining_write_count: u32,
    },
    /// Asks for one [`ClientReply::ContentTurnGranted`] or [`ClientReply::ContentDeclined`]. From release 0.5.
    RequestContentTurn {
        byte_count: u32,
    },
    /// The one answer to [`ClientReply::ContentTurnGranted`]. From release 0.5.
    ContentTurn {
        parts: Vec<ContentPart>,
        /// Unless it is 0, this acts like [`Self::RequestContentTurn`].
        remaining_bytes: u32,
    },
    /// No write will claim the placed chunk with this id. From release 0.5.
    DiscardContent(String),
    /// From release 0.5, as are the next two. The first [`ClientReply::Frame`] follows even if it is empty.
    Follow(FollowSet),
    FrameReceived(FrameReceipt),
    /// Makes the next frame due, even if it is empty.
    RequestFrame,
    /// Answers each [`ClientReply::Snapshot`] with a part. From release 0.5.
    SnapshotReceipt(SnapshotReceipt),
    /// From release 0.5.
    Custody(CustodyRequest),
}

impl ClientRequest {
    pub fn priority(&self) -> Priority {
        match self {
            Self::Offer { envelopes, .. } if envelopes.iter().any(|envelope| envelope.write.needs_credit_request()) => {
                Priority::Bulk
            }
            Self::LegacyOffer { writes, .. } if writes.iter().any(Write::needs_credit_request) => Priority::Bulk,
            Self::Turn { .. } | Self::BlockTurn { .. } | Self::LegacyTurn { .. } => Priority::Granted,
            Self::ContentTurn { .. } | Self::Custody(CustodyRequest::Deliver(_)) => Priority::Granted,
            // It ends a turn.
            Self::SnapshotReceipt(_) => Priority::Control,
            _ => Priority::Write,
        }
    }

    /// Returns whether the server has reserved the link for this request.
    pub fn is_granted(&self) -> bool {
        self.priority() != Priority::Write
    }

    /// Returns `None` unless this is an offer or a turn with envelopes.
    pub fn list_envelopes(&self) -> Option<Vec<Envelope>> {
        match self {
            Self::Offer { envelopes, .. } => Some(envelopes.clone()),
            Self::Turn { envelopes, .. } => envelopes.decode(),
            Self::BlockTurn { block, .. } => Some(block.clone().decode()?.0),
            _ => None,
        }
    }

    /// Returns the writes of an offer or a turn.
    pub fn list_writes(&self) -> Vec<Write> {
        match self {
            Self::LegacyOffer { writes, .. } => writes.clone(),
            Self::LegacyTurn { writes, .. } => writes.decode().unwrap_or_default(),
            _ => self.list_envelopes().into_iter().flatten().map(|envelope| envelope.write).collect(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRequest {
    pub read_id: u64,
    pub query: Query,
    /// The producers whose last writes the answer must report (rule W4).
    pub producers: Vec<ProducerId>,
    /// Whether a restored server that lacks a quorum may answer without confirmation.
    pub allow_stale: bool,
}

/// A message from the server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientReply {
    /// Sent when a device has accepted the epoch certificate, when `state` changes, and in reply to a watch.
    Notice(SiteNotice),
    /// The complete answer to [`ClientRequest::Inquire`].
    Logged {
        receipts: Vec<Receipt>,
    },
    /// Grants [`ClientRequest::RequestCredit`].
    Credit {
        bytes: u32,
    },
    Saved {
        receipts: Vec<Receipt>,
        credit_bytes: u32,
    },
    Read {
        read_id: u64,
        result: Result<ReadAnswer, ReadRefusal>,
    },
    /// The device is revoked, or its invitation is void. The server ignores its offers and refuses its reads.
    Revoked,
    /// The write of a legacy offer changes a record that was erased, and waits for [`ClientRequest::KnownErasures`] (rule E4).
    /// With [`NEXT_WRITE_PRODUCER`], an administrator's erasure waits instead.
    AskKnownErasures(WriteId),
    /// Lets the device send one [`ClientRequest::Turn`] of about `max_bytes` after compression.
    TurnGranted {
        max_bytes: u32,
    },
    /// Replaces the pace of a lower `number`. Without a pace, requests are sent at once.
    SetPace {
        number: u64,
        pace: Option<RequestPace>,
    },
    /// Answers [`ClientRequest::FindSharedPosition`].
    SharedPosition(BranchPosition),
    /// A salvage may still log sealed writes of another branch.
    SalvagePending,
    /// Two stores write under this store tag (rule W7).
    StoreTagShared([u8; 3]),
    /// A legacy offer with this store tag waits for [`ClientRequest::UntaggedProducers`] (rule W7).
    AskUntaggedProducers([u8; 3]),
    /// Asks a device that waits for a turn to encode a block of about `max_bytes` for it. If the turn comes first, the
    /// device sends an ordinary [`ClientRequest::Turn`]. From release 0.5.
    PrepareBlock {
        max_bytes: u32,
    },
    /// Lets the device send one [`ClientRequest::ContentTurn`] of about `max_bytes`. From release 0.5.
    ContentTurnGranted {
        max_bytes: u32,
    },
    /// The chunks with these ids are placed, so this session's offers leave out their values. From release 0.5.
    ContentPlaced(Vec<String>),
    /// The site's format level is below 5, so content travels in its writes. From release 0.5.
    ContentDeclined,
    /// From release 0.5.
    Frame(EncodedFrame),
    /// Belongs to the [`Query::Snapshot`] with this read id, unless a [`Self::Read`] refuses that. From release 0.5.
    Snapshot(u64, SnapshotReply),
    /// From release 0.5.
    Custody(CustodyReply),
    /// No schema has changed after this position (rule W10). A site that never had one may omit it. From release 0.5.
    SchemasChanged(WritePosition),
}

/// How often a device on a congested link may start an *exchange*, in which it sends all its waiting requests together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestPace {
    pub interval_ms: u16,
    /// The cost of the device's own link.
    pub cost: ByteCost,
}

impl RequestPace {
    /// The airtime of the answers that one interval allows.
    pub const EXCHANGE_AIRTIME: Duration = Duration::from_millis(8);

    pub fn get_exchange_bytes(self) -> u64 {
        self.cost.get_byte_count(Self::EXCHANGE_AIRTIME)
    }

    /// Returns the time from an exchange whose answers take `answer_bytes` to the next.
    pub fn compute_delay(self, answer_bytes: u64) -> Duration {
        let interval_count = (answer_bytes as f64 / self.get_exchange_bytes() as f64).max(1.0);
        Duration::from_millis(self.interval_ms.into()).mul_f64(interval_count)
    }
}

impl ClientReply {
    pub fn priority(&self) -> Priority {
        match self {
            Self::Read { .. } | Self::Frame(_) => Priority::Write,
            Self::Snapshot(_, SnapshotReply::Part(_)) => Priority::Granted,
            _ => Priority::Control,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteNotice {
    /// Increases with each notice, so that the device can ignore one that was overtaken.
    pub number: u64,
    pub state: SiteState,
    pub saved_position: WritePosition,
    /// The last write under the committed sealed position. The device releases outbox entries up to it (rule W3).
    pub sealed_position: WritePosition,
    pub credit_bytes: u32,
    /// `None` until the server serves.
    pub space: Option<SiteSpace>,
    /// No erasure that the server knows of has a later marker (rule E5).
    pub erased_position: WritePosition,
}

/// What the site's devices have space for, in bytes after compression (rule B3).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteSpace {
    /// Whether even small writes wait for space.
    pub is_full: bool,
    /// The total size of the attachments and large writes that devices may still accept.
    pub attachment_free_bytes: u64,
    /// The size of the largest single write that they may accept.
    pub max_write_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SiteState {
    /// Outboxes wait, and reads fail.
    Restoring(RestoreProgress),
    Serving,
    /// Restored, but with too few devices to save a write or confirm a read. Outboxes wait.
    NoQuorum,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreProgress {
    pub verified_bytes: u64,
    /// Zero until the manifest is known.
    pub total_bytes: u64,
    pub remaining_seconds: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadAnswer {
    pub answer: QueryAnswer,
    /// False if the answer skipped the confirmation round of rule T4.
    pub is_confirmed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ReadRefusal {
    #[error("the server is restoring the site's history; retry later")]
    Restoring,
    #[error("too few devices are online to confirm a read; retry later, or use consistency `stale`")]
    NoQuorum,
    #[error("the server has too many unanswered reads; retry later")]
    Overloaded,
    #[error("this device is revoked, or its role may not read the collection")]
    Forbidden,
}

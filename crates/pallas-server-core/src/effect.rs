//! What a driver passes to the [`Server`](crate::Server), and what it must do for it.

use bytes::Bytes;
use pallas_codec::entry::{Outcome, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_codec::versioned::DecodeError;
use pallas_model::erasure::ErasureIndex;
use pallas_wire::client_message::{ReadAnswer, ReadRequest};
use pallas_wire::envelope::Envelope;
use pallas_wire::genesis::Genesis;
use pallas_wire::identity::{Access, Peer};
use pallas_wire::ids::{BatchPosition, ConnectionId, Epoch};
use pallas_wire::message::{DeviceMessage, ServerMessage};
use pallas_wire::system_record::Enrolment;
use pallas_wire::write::{AdmittedWrite, Receipt};
use pallas_wire::write_block::{DecodedBlock, WriteBlock};

use crate::archive::{ArchiveEffect, ArchiveEvent};
use crate::local_copy::LocalValue;
use crate::service::{FrameJob, SnapshotJob, SnapshotResult};

#[derive(Clone, Debug)]
pub enum Event {
    Connected {
        connection: ConnectionId,
        peer: Peer,
    },
    Message {
        connection: ConnectionId,
        message: DeviceMessage,
    },
    Disconnected {
        connection: ConnectionId,
    },
    /// The time of [`Server::next_deadline`](super::Server::next_deadline) has come.
    Timer,
    /// Completes [`Effect::StoreGenesis`].
    GenesisStored,
    /// The batch with this hash, and every batch appended before it, is fsynced.
    BatchDurable(Hash),
    /// Completes [`Effect::LoadBatches`]. The batches may be in any order, stale or damaged.
    BatchesLoaded(Vec<Bytes>),
    /// Completes the [`Effect::Store`] of the same `epoch`.
    Store {
        epoch: Epoch,
        event: StoreEvent,
    },
    Archive(ArchiveEvent),
    /// An effect failed on the server's disk. The server becomes a standby (rule S8).
    ///
    /// After a failed `RestoreTail` or `Apply`, the driver must skip that epoch's remaining store effects.
    DiskFailed(String),
}

#[derive(Clone, Debug)]
pub enum Effect {
    Send {
        connection: ConnectionId,
        message: ServerMessage,
    },
    /// Close the connection, then pass [`Event::Disconnected`].
    Close(ConnectionId),
    /// Durably replace the mark of `site init` with this value (rule I3).
    StoreGenesis(Genesis),
    /// Append the encrypted batch to the local batch log, and fsync it. Positions may repeat after a new election.
    AppendBatch {
        position: BatchPosition,
        hash: Hash,
        ciphertext: Bytes,
    },
    /// Durably store the value, in order with the batches, and delete the stored values that it supersedes. If it is
    /// complete, delete the batches that it has sealed. No later archive work may delete the stripes of a stored value.
    StoreValue(Box<LocalValue>),
    /// Read every batch of the local batch log.
    LoadBatches,
    /// Run `effect` on the record store. It must observe all earlier store effects. [`StoreEffect::Answer`] need observe
    /// only the completed ones, because no client learns of a write before [`StoreEvent::Applied`].
    Store {
        epoch: Epoch,
        effect: StoreEffect,
    },
    Archive(ArchiveEffect),
    /// End the process with this error.
    Stop(StopReason),
}

#[derive(Clone, Debug)]
pub enum StoreEffect {
    /// Discard every write above `sealed`, then apply `writes`.
    RestoreTail {
        sealed: WritePosition,
        writes: Vec<AdmittedWrite>,
        /// For each write, the outcome of all its entries if that is known (rule T7).
        outcomes: Vec<Option<Outcome>>,
    },
    /// Apply saved writes, which follow the store's last position.
    Apply {
        first_position: WritePosition,
        writes: Vec<AdmittedWrite>,
    },
    FindReceipts(ReceiptLookup),
    /// Fetch what applying these offered writes will read, if the disk lacks it (rule S12). It may run in any order.
    FetchRecords(RecordFetch),
    /// Encode a bundle, and read ahead what applying `writes` will need. It may run in any order.
    PrepareBundle {
        number: u64,
        writes: Vec<AdmittedWrite>,
        blocks: Vec<DecodedBlock>,
    },
    /// Decode the bundle that ends in the recovered batch at `position`. It may run in any order.
    DecodeBundle {
        position: BatchPosition,
        chunk_data: Bytes,
    },
    /// Decode the block that `connection` has uploaded. It may run in any order.
    DecodeBlock {
        connection: ConnectionId,
        block: WriteBlock,
    },
    /// Run the query of `request`. One across collections omits those that `access` may not read. `is_confirmed` goes
    /// into the answer.
    Answer {
        connection: ConnectionId,
        request: ReadRequest,
        access: Access,
        is_confirmed: bool,
    },
    /// Like [`Self::Answer`], it need observe only the completed effects.
    BuildFrames(Box<FrameJob>),
    /// Read or encode a page of a snapshot. It may run in any order, and observes what [`Self::Answer`] does.
    Snapshot(Box<SnapshotJob>),
}

#[derive(Clone, Debug)]
pub enum StoreEvent {
    /// `last_writes` has the highest sequence of each producer in the whole log (rule W2).
    TailRestored {
        last_writes: Vec<WriteId>,
        erasures: ErasureIndex,
        enrolments: Vec<Enrolment>,
        /// The position of the last write to a schema, or 0.
        schema_position: WritePosition,
    },
    /// One receipt for each write of an `Apply`, in order.
    Applied(Vec<Receipt>),
    /// The receipts of those of `lookup.write_ids` that are in the log.
    ReceiptsFound {
        lookup: ReceiptLookup,
        receipts: Vec<Receipt>,
    },
    /// Has those first writes of a [`StoreEffect::FetchRecords`] whose records are now durable on this server.
    RecordsFetched(RecordFetch),
    BundlePrepared {
        number: u64,
        encoded: Bytes,
    },
    BundleDecoded {
        position: BatchPosition,
        writes: Result<Vec<AdmittedWrite>, DecodeError>,
    },
    /// `decoded` is `None` if the block is corrupt.
    BlockDecoded {
        connection: ConnectionId,
        decoded: Option<(Vec<Envelope>, DecodedBlock)>,
    },
    /// The answer needs data that is not restored yet.
    ReadDeferred {
        connection: ConnectionId,
        read_id: u64,
    },
    Answered {
        connection: ConnectionId,
        read_id: u64,
        answer: ReadAnswer,
    },
    FramesBuilt(Box<FrameJob>),
    Snapshot(Box<SnapshotResult>),
}

/// Consecutive writes of one source.
#[derive(Clone, Debug)]
pub struct RecordFetch {
    pub(crate) source: Source,
    pub writes: Vec<AdmittedWrite>,
}

impl StoreEffect {
    /// Returns the event that ends this effect while its data is only on the devices, unless it has to wait for that.
    pub fn create_deferral(&self) -> Option<StoreEvent> {
        match self {
            Self::Answer { connection, request, .. } => {
                Some(StoreEvent::ReadDeferred { connection: *connection, read_id: request.read_id })
            }
            Self::Snapshot(job) => Some(StoreEvent::Snapshot(job.create_deferral())),
            Self::FetchRecords(fetch) => Some(StoreEvent::RecordsFetched(RecordFetch { writes: Vec::new(), ..*fetch })),
            _ => None,
        }
    }
}

/// A search for the receipts of `write_ids`. The driver returns it unchanged.
#[derive(Clone, Debug)]
pub struct ReceiptLookup {
    pub write_ids: Vec<WriteId>,
    pub(crate) purpose: LookupPurpose,
}

#[derive(Clone, Debug)]
pub(crate) enum LookupPurpose {
    /// A device asks which of its writes are saved. Without gaps, it offers those again that get no receipt.
    Inquiry { connection: ConnectionId, may_have_gaps: bool },
    /// A device has offered writes whose sequences the log has passed.
    Duplicates { source: Source, writes: Vec<crate::service::OfferedWrite> },
    /// A device carries copies of writes whose sequences the log has passed.
    Custody(ConnectionId),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StopReason {
    #[error(
        "device {device} already belongs to a history of this site (genesis hash {genesis}); to rebuild that \
         history, run `pallas serve` on an empty data directory, without `pallas site init`"
    )]
    OtherGenesis { device: String, genesis: Hash },
}

/// Who offered a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    Device(ConnectionId),
    /// Batches that a forced recovery had given up.
    Salvage,
    /// The server's own record of a used invitation.
    Enrolment,
    /// The server's own deletions and marker of an erasure (rule E1).
    Erasure,
    /// The server's own lists of failed edits.
    Annotation,
}

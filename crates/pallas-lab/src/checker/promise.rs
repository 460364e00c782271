//! The promises, and the checks by which each is judged.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    ExactlyOnce,
    OneWriterPerEpoch,
    OldEpochsRefused,
    NothingPartial,
    DeviceOrder,
    OwnWrites,
    NoDroppedWrite,
    Linearizable,
    Subscriptions,
    Searches,
    ChangeStreams,
    Attachments,
    StorageCap,
    FinalState,
    CompleteRun,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    SavedWriteLogged,
    SavedWriteSurvived,
    SavedPositionLogged,
    LoggedWriteRequested,
    UniqueWriteId,
    StableLog,
    OneServerPerEpoch,
    MonotonicDeviceEpoch,
    NoWriteInOldEpoch,
    ReplacedServerFenced,
    NoAnswerWithoutServer,
    WholeHistoryServed,
    ReadAroundRebuild,
    RecordHistory,
    IssueOrder,
    OwnWrite,
    OwnWriteAfterRebuild,
    AvailableRead,
    NoGap,
    OfflineWriteLogged,
    UnloggedWritePending,
    LossExplained,
    CopiedWriteLogged,
    ConfirmedRead,
    RealTimeWriteOrder,
    SubscribedRecord,
    SearchedRecord,
    CurrentSearch,
    StreamedChanges,
    DownloadedAttachment,
    StorageWithinCap,
    WriteOutcome,
    FinalRecord,
    AllShardsPresent,
    FinalLogCollected,
    NoLabFailure,
}

pub struct PromiseDefinition {
    pub promise: Promise,
    pub statement: &'static str,
    /// Each check with what one observation of it shows.
    pub checks: &'static [(Check, &'static str)],
}

pub const PROMISES: &[PromiseDefinition] = &[
    PromiseDefinition {
        promise: Promise::ExactlyOnce,
        statement: "A saved write survives and appears exactly once (promise 1)",
        checks: &[
            (Check::SavedWriteLogged, "a write saved in the last epoch is logged as acknowledged"),
            (Check::SavedWriteSurvived, "a write saved before a rebuild is logged as acknowledged"),
            (Check::SavedPositionLogged, "the log reaches a saved_position that a server reported"),
            (Check::LoggedWriteRequested, "a logged write equals one request, which was not refused"),
            (Check::UniqueWriteId, "a request has one write id, which no other request has"),
            (Check::StableLog, "the log has exactly one entry at a position"),
        ],
    },
    PromiseDefinition {
        promise: Promise::OneWriterPerEpoch,
        statement: "At most one server accepts writes in an epoch (promise 2)",
        checks: &[(Check::OneServerPerEpoch, "a serving server is the only one of its epoch")],
    },
    PromiseDefinition {
        promise: Promise::OldEpochsRefused,
        statement: "Devices refuse older epochs (promise 2)",
        checks: &[
            (Check::MonotonicDeviceEpoch, "a device's epoch has not decreased"),
            (Check::NoWriteInOldEpoch, "no older epoch saved a write of a device in a newer one"),
            (Check::ReplacedServerFenced, "a replaced server does not serve an old epoch after a restart"),
        ],
    },
    PromiseDefinition {
        promise: Promise::NothingPartial,
        statement: "A restoring server returns no partial data (promise 3)",
        checks: &[
            (Check::NoAnswerWithoutServer, "no read is confirmed while no server is serving"),
            (Check::WholeHistoryServed, "a serving server has the preload and all earlier epochs"),
            (Check::ReadAroundRebuild, "a confirmed read near the end of a rebuild is correct"),
            (Check::RecordHistory, "a record's history equals the trace and the log"),
        ],
    },
    PromiseDefinition {
        promise: Promise::DeviceOrder,
        statement: "A device's writes appear in issue order (promise 4)",
        checks: &[(Check::IssueOrder, "a write is logged after its device's earlier writes")],
    },
    PromiseDefinition {
        promise: Promise::OwnWrites,
        statement: "A device reads its own writes (promise 4)",
        checks: &[
            (Check::OwnWrite, "a read includes its device's writes to the key"),
            (Check::OwnWriteAfterRebuild, "a read includes its device's writes from before a rebuild"),
            (Check::AvailableRead, "any other available or stale read returns a state that existed"),
        ],
    },
    PromiseDefinition {
        promise: Promise::NoDroppedWrite,
        statement: "Offline writes are never dropped (promise 5)",
        checks: &[
            (Check::NoGap, "a logged write's predecessors on its device are logged"),
            (Check::OfflineWriteLogged, "the same, for a write accepted while the device was not online"),
            (Check::UnloggedWritePending, "a device counts each unlogged write as pending"),
            (Check::CopiedWriteLogged, "a write of a lost store is logged if one of its copies has survived"),
            (Check::LossExplained, "a write is logged as lost only after its store was corrupted"),
        ],
    },
    PromiseDefinition {
        promise: Promise::Linearizable,
        statement: "Confirmed reads and saved writes are linearizable",
        checks: &[
            (Check::ConfirmedRead, "a confirmed read returns a state that was current during it"),
            (Check::RealTimeWriteOrder, "a write is logged after all that was saved before its request"),
        ],
    },
    PromiseDefinition {
        promise: Promise::Subscriptions,
        statement: "A subscription holds exactly its records, also offline",
        checks: &[(Check::SubscribedRecord, "a record on or missing from a page is as new as its position")],
    },
    PromiseDefinition {
        promise: Promise::Searches,
        statement: "A confirmed search finds exactly the matching records",
        checks: &[
            (Check::CurrentSearch, "a search reaches all that was saved before its request"),
            (Check::SearchedRecord, "a record is on a page exactly if it matches"),
        ],
    },
    PromiseDefinition {
        promise: Promise::ChangeStreams,
        statement: "A change stream gives each saved write once, in order",
        checks: &[(Check::StreamedChanges, "a run of events equals the matching entries of the log")],
    },
    PromiseDefinition {
        promise: Promise::Attachments,
        statement: "A saved attachment is intact unless its record is deleted",
        checks: &[(Check::DownloadedAttachment, "a download returns the uploaded bytes")],
    },
    PromiseDefinition {
        promise: Promise::StorageCap,
        statement: "No device exceeds its storage cap",
        checks: &[(Check::StorageWithinCap, "a data directory is within its cap")],
    },
    PromiseDefinition {
        promise: Promise::FinalState,
        statement: "Records equal those of the reference model",
        checks: &[
            (Check::WriteOutcome, "a logged write has the model's outcome"),
            (Check::FinalRecord, "a record read after the last write equals the model's"),
        ],
    },
    PromiseDefinition {
        promise: Promise::CompleteRun,
        statement: "The run and its record are complete",
        checks: &[
            (Check::AllShardsPresent, "the record has a file from each shard"),
            (Check::FinalLogCollected, "the change feed was read to its end"),
            (Check::NoLabFailure, "the lab reported no failure"),
        ],
    },
];

//! The work that the archive hands to its driver, and the events that it gets back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::KeyId;
use pallas_wire::content::ContentChunk;
use pallas_wire::ids::BranchId;
use pallas_wire::stripe::{FragmentId, Stripe, StripeContent};
use pallas_wire::write::AdmittedWrite;

use super::manifest::HolderDigests;
use super::status::{DrillReport, ReadinessReport, RestorePolicy};
use crate::erasure::{ErasedValues, ErasureSurvey};
use crate::salvage::{Replay, SalvagedWrite};

/// Identifies a job within one process, across epochs. It is also the placement number of the job's fragments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct JobId(pub u64);

/// Identifies an [`AdminRequest`]. The driver chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RequestId(pub u64);

#[derive(Clone, Debug, PartialEq)]
pub enum ArchiveEffect {
    /// The driver answers with exactly one [`ArchiveEvent::Finished`]. Only [`Work::is_ordered`] constrains the order.
    Run {
        job: JobId,
        workspace: Workspace,
        work: Work,
    },
    Reply {
        request: RequestId,
        result: Result<AdminReply, AdminError>,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum ArchiveEvent {
    Finished {
        job: JobId,
        result: Result<WorkOutput, WorkError>,
    },
    Requested {
        request: RequestId,
        body: AdminRequest,
    },
    /// A read needs the whole of this stripe, which the disk lacks.
    StripeNeeded(Hash),
    /// Reads or writes need these sections of blocks that the disk lacks (rule S12).
    RangesNeeded(Vec<StripeRange>, Urgency),
}

/// The more urgent of two is the lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    Interactive,
    Backlog,
}

/// Bytes of a stripe with an outline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StripeRange {
    pub hash: Hash,
    pub offset: u32,
    pub length: u32,
}

impl StripeRange {
    pub fn get_bytes(&self) -> std::ops::Range<u32> {
        self.offset..self.offset + self.length
    }
}

/// The rows of `range` in at least `data_count` fragments, each with its index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CodedRange {
    pub range: StripeRange,
    pub data_count: u8,
    pub extracts: Vec<(u8, Bytes)>,
}

/// A set of local stripe files with a record store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Workspace {
    Live,
    /// Exists from the [`Work::ListStripes`] of a drill until its [`Work::DiscardScratch`].
    Scratch,
    /// Holds the segments of other branches, until [`Work::DiscardScratch`]. It may use the stripe files of `Live`.
    Salvage,
}

/// The stripes of one segment, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SegmentListing {
    pub last_position: WritePosition,
    pub stripes: Vec<Hash>,
    /// Whether a forced recovery has given up entries of the segment.
    pub has_gaps: bool,
}

/// One step of the rewrite of a sealed segment under the current key (rule K5).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reencryption {
    pub positions: RangeInclusive<WritePosition>,
    pub has_gaps: bool,
    pub raw_bytes: u64,
    pub attachment_count: usize,
    /// All stripes of the segment, in order.
    pub stripes: Vec<StripeContent>,
    /// Those that get the current key. So does each block that names one of them.
    pub selected: BTreeSet<Hash>,
    /// Whether the others have it already.
    pub is_last_step: bool,
}

impl Reencryption {
    /// Returns the stripes of the new segment, given the new stripe of each replaced one.
    pub fn replace_stripes(&self, replacements: &BTreeMap<Hash, StripeContent>) -> Vec<StripeContent> {
        self.stripes.iter().map(|stripe| *replacements.get(&stripe.hash).unwrap_or(stripe)).collect()
    }
}

/// The parts of format level 5 that new blocks use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockFormat {
    /// Whether the blocks of large segments get outlines.
    pub writes_outlines: bool,
    /// Whether the small chunks of attachments move from a block into packs.
    pub packs_chunks: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Work {
    /// Gives [`WorkOutput::Listed`].
    ListStripes,
    /// Verifies `fragments` and those kept at `kept_indexes`. With k in all, it writes the local stripe file and
    /// gives [`WorkOutput::Decoded`]. With fewer, it keeps them on disk and gives [`WorkOutput::Incomplete`].
    CollectFragments {
        hash: Hash,
        data_count: u8,
        kept_indexes: Vec<u8>,
        fragments: Vec<(u8, Bytes)>,
    },
    /// Verifies and decrypts a local stripe of the manifest. Gives [`WorkOutput::Metadata`].
    ReadMetadata(Hash),
    /// Verifies a local stripe and adds it to the record store. Gives [`WorkOutput::Verified`].
    IngestStripe(Hash),
    /// Decodes the outline of `content` from the `prefixes` of its fragments, so that the record store can install its
    /// segment without it. Gives [`WorkOutput::OutlineRead`].
    IngestOutline {
        content: StripeContent,
        data_count: u8,
        prefixes: Vec<(u8, Bytes)>,
    },
    /// Decodes sections and stores them durably. Gives [`WorkOutput::Filtered`]: the stripes of those that are not authentic.
    StoreRanges(Vec<CodedRange>),
    /// Applies to the blocks that are built from now on.
    SetBlockFormat(BlockFormat),
    /// Only checks the hash of a local stripe. Gives [`WorkOutput::Verified`].
    VerifyStripe(Hash),
    /// Makes these segments, oldest first, the sealed history of the record store.
    InstallSegments(Vec<SegmentListing>),
    /// The same, but from now on the stripes of attachments may be ingested later. A read that needs one fails until then.
    InstallPartialSegments(Vec<SegmentListing>),
    /// Encodes a range of the log as local stripes, without the values that its own markers erase.
    /// A block exceeds `max_block_bytes` by at most one entry. Gives [`WorkOutput::Built`].
    BuildSegment {
        positions: RangeInclusive<WritePosition>,
        max_block_bytes: u64,
    },
    /// Runs one step of the merge of these sealed segments. Gives [`WorkOutput::Built`]: one segment that has their
    /// entries, and reuses their stripes but for about `max_bytes`. From format level 5.
    MergeKeyRange {
        positions: RangeInclusive<WritePosition>,
        max_bytes: u64,
        max_block_bytes: u64,
    },
    /// Gives [`WorkOutput::Unmerged`].
    FindUnmergedSegment,
    /// Compares the markers after position `after` with the record store. Gives [`WorkOutput::Surveyed`].
    SurveyErasures {
        after: WritePosition,
        seed: [u8; 32],
    },
    /// Replaces stripes of one sealed segment, so that it lacks some or all of `values`. Gives [`WorkOutput::Built`].
    /// The new stripes have about `max_bytes` at most, unless there is only one.
    RewriteSegment {
        positions: RangeInclusive<WritePosition>,
        values: ErasedValues,
        max_bytes: u64,
    },
    /// Gives [`WorkOutput::Filtered`]: those of `hashes` whose local stripes name the key `key_id`.
    FilterStripesByKey {
        key_id: KeyId,
        hashes: Vec<Hash>,
    },
    /// Gives [`WorkOutput::Built`].
    ReencryptSegment(Box<Reencryption>),
    /// Encrypts each payload as a local stripe. Gives [`WorkOutput::Built`], in the same order.
    BuildMetadata(Vec<Vec<u8>>),
    /// Stores `chunks` durably as one local stripe, which differs for each `salt`. Gives [`WorkOutput::Built`].
    BuildContent {
        salt: [u8; 16],
        chunks: Vec<ContentChunk>,
    },
    /// Verifies and decrypts a local stripe of [`Self::BuildContent`]. Gives [`WorkOutput::Content`].
    ReadContent(Hash),
    /// Gives [`WorkOutput::Encoded`], in the order of `indexes`.
    EncodeFragments {
        hash: Hash,
        data_count: u8,
        indexes: Vec<u8>,
    },
    /// Encodes and hashes the fragments at the locations of each list of stripes. Gives [`WorkOutput::Digested`].
    DigestFragments(Vec<Vec<Stripe>>),
    /// Deletes all other local stripes and all kept fragments.
    RetainStripes(BTreeSet<Hash>),
    /// Frees a full disk for the restore of a manifest of `branch` that has `stripes` and seals `sealed_position`. If the
    /// disk has only a prefix of that history, the driver deletes its complete values and all other stripes (rule C2).
    DeleteOlderCopy {
        branch: BranchId,
        sealed_position: WritePosition,
        stripes: BTreeSet<Hash>,
    },
    /// Fails unless the sealed history of the scratch workspace equals that of the live one.
    CompareScratch,
    DiscardScratch,
    /// Gives [`WorkOutput::Writes`]: the first writes at these positions.
    ReadWrites(RangeInclusive<WritePosition>),
    /// Gives [`WorkOutput::Planned`], also after a failure.
    PlanReplay(Box<Replay>),
}

impl Work {
    /// Returns whether this work must start only after all earlier ordered work has finished.
    pub fn is_ordered(&self) -> bool {
        matches!(
            self,
            Self::ListStripes
                | Self::InstallSegments(_)
                | Self::InstallPartialSegments(_)
                | Self::RetainStripes(_)
                | Self::DeleteOlderCopy { .. }
                | Self::DiscardScratch
        )
    }
}

/// What a workspace has on disk, not yet verified.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LocalInventory {
    pub stripes: BTreeSet<Hash>,
    /// The indexes of the kept fragments of each incomplete stripe, by its hash and k.
    pub fragments: BTreeMap<(Hash, u8), Vec<u8>>,
}

impl LocalInventory {
    pub fn add_fragment(&mut self, id: FragmentId) {
        self.fragments.entry((id.stripe, id.data_count)).or_default().push(id.index);
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WorkOutput {
    Listed(LocalInventory),
    Decoded(Hash),
    Incomplete {
        hash: Hash,
        kept_indexes: Vec<u8>,
    },
    Metadata {
        hash: Hash,
        payload: Vec<u8>,
    },
    Content {
        hash: Hash,
        chunks: Vec<ContentChunk>,
    },
    Verified(Hash),
    OutlineRead {
        hash: Hash,
        is_authentic: bool,
    },
    /// The last `attachment_count` stripes each hold one chunk of an attachment.
    Built {
        stripes: Vec<StripeContent>,
        attachment_count: usize,
        raw_bytes: u64,
    },
    Encoded {
        hash: Hash,
        fragments: Vec<Bytes>,
    },
    /// For each list, its digests or the hash of a stripe whose local copy is missing or damaged.
    Digested(Vec<Result<HolderDigests, Hash>>),
    Surveyed(Box<ErasureSurvey>),
    Filtered(Vec<Hash>),
    /// The oldest segment that needs another [`Work::MergeKeyRange`].
    Unmerged(Option<RangeInclusive<WritePosition>>),
    Writes(Vec<SalvagedWrite>),
    Planned {
        replay: Box<Replay>,
        result: Result<Vec<AdmittedWrite>, WorkError>,
    },
    Done,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WorkError {
    #[error("the local copy of stripe {0} is missing or fails its hash")]
    Damaged(Hash),
    /// An I/O error, which another server would not have.
    #[error("{0}")]
    Disk(String),
    /// The same, for a lack of space.
    #[error("{0}")]
    DiskFull(String),
    #[error("{0}")]
    Failed(String),
}

impl From<std::io::Error> for WorkError {
    fn from(error: std::io::Error) -> Self {
        match error.kind() {
            std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded => Self::DiskFull(error.to_string()),
            _ => Self::Disk(error.to_string()),
        }
    }
}

impl WorkError {
    pub fn from_cause(cause: impl std::fmt::Display) -> Self {
        Self::Failed(cause.to_string())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AdminRequest {
    /// Holds admission and seals the tail. Its request id names the session. Gives [`AdminReply::Sealed`].
    BeginImport,
    /// Builds, places and commits staged writes. Gives [`AdminReply::Sealed`].
    ImportSegment {
        session: RequestId,
        positions: RangeInclusive<WritePosition>,
    },
    /// Resumes admission. It has no reply.
    EndImport {
        session: RequestId,
    },
    /// Gives [`AdminReply::Erasures`] once nothing more can be done for the erasures in the log.
    CompleteErasures,
    CheckReadiness,
    RunDrill,
    /// Gives [`AdminReply::Queued`].
    SetRestorePolicy(RestorePolicy),
}

#[derive(Clone, Debug, PartialEq)]
pub enum AdminReply {
    Sealed(WritePosition),
    Readiness(Box<ReadinessReport>),
    Drill(DrillReport),
    Erasures(ErasureProgress),
    /// The next manifest has the change.
    Queued,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum ErasureProgress {
    /// The committed manifest lists no stripe with an erased value.
    Complete,
    /// A replacement cannot be placed as widely as the stripes that it replaces until more devices connect.
    AwaitingDevices,
    /// The server has to finish its copy of the records first.
    AwaitingCopy,
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, thiserror::Error)]
pub enum AdminError {
    #[error("the server is not serving, or its epoch ended; retry when `pallas status` shows `serving`")]
    NotServing,
    #[error("another import is running; retry when it has finished")]
    ImportInProgress,
    #[error("the server is still copying its history from the devices; retry when `pallas status` no longer says so")]
    CopyIncomplete,
    #[error("the segment starts at position {}, but the sealed position is {}", first.0, sealed.0)]
    NotContiguous { first: WritePosition, sealed: WritePosition },
    #[error("{0}")]
    Failed(String),
    #[error("this restore policy needs format level 5; run `pallas site upgrade` first")]
    PolicyNeedsUpgrade,
}

//! Hooks for the deterministic simulator: deliberate bugs that it must catch, and counters of rare states.
//!
//! Both are thread-local and do nothing without the `simulation` feature. A mutation also needs debug assertions, so
//! feature unification cannot bring one into a release build.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

/// Whether this build can enable a [`Mutation`].
pub const SUPPORTS_MUTATIONS: bool = cfg!(all(feature = "simulation", debug_assertions));

thread_local! {
    static ENABLED_MUTATION: Cell<Option<Mutation>> = const { Cell::new(None) };
    static RARE_STATE_COUNTS: RefCell<BTreeMap<RareState, u64>> = const { RefCell::new(BTreeMap::new()) };
}

/// A deliberate violation of one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::VariantArray)]
pub enum Mutation {
    /// I2: a wiped store keeps its identity.
    ConstantStoreId,
    /// I5: a device takes a revocation list that it lacks for an empty one.
    IgnoreMissingRevocations,
    /// R1: a device replaces its value with an older one.
    AcceptOlderValue,
    /// R2: q - 1 voters form a quorum.
    SmallerVoterQuorum,
    /// R3: a voter change skips the joint value.
    SkipJointVoters,
    /// R4: a device obeys a lower epoch.
    AcceptStaleEpoch,
    /// W3: a device releases a write as soon as it is saved.
    ReleaseUnsealedWrite,
    /// W4: a device overlays writes that the answer already includes.
    OverlayIncludedWrites,
    /// W4: a server's page reaches the app without the device's later writes.
    NoOverlayOnServerPage,
    /// W5: a device keeps the copies that an answer proves outdated.
    KeepOutdatedCopies,
    /// W8: a device applies a delta to a copy that is not its base.
    IgnoreDeltaBase,
    /// P5: a carrier deletes a relay copy as soon as its writes are saved.
    ReleaseUnsealedCopy,
    /// P7: a write that its author calls pending is taken to be missing from every saved state.
    TrustPendingPeerWrite,
    /// W2: a write that is in the log is applied again.
    NoDeduplication,
    /// W2: a write is applied before its predecessor.
    NoPredecessorCheck,
    /// T2: w - 1 members save a batch.
    SmallerWriteQuorum,
    /// T3: batches are saved while an ensemble change is uncommitted.
    SaveDuringEnsembleChange,
    /// T4: a confirmed read is answered without a round.
    UnconfirmedRead,
    /// S3: a device promises one epoch to two candidates.
    PromiseEpochTwice,
    /// S5: one *absent* answer fewer cuts the tail.
    SmallerFenceQuorum,
    /// S5: the tail is cut on a timeout.
    CutOnTimeout,
    /// S5: a member answers *absent* for a damaged fragment.
    DamagedFragmentIsAbsent,
    /// S6: batches with too few holders stay in their old extent.
    NoTailRewrite,
    /// S6: they also stay there while the restore is blocked.
    NoTailCopy,
    /// S7: the server serves before every stripe is verified.
    ServeBeforeVerification,
    /// S11: a stripe is verified in place without a margin.
    NoVerifiedMargin,
    /// D2: tail fragments are deleted up to the saved position instead of the sealed one.
    TrimUnsealedTail,
    /// D1: the deletion floor does not protect unfinished placements.
    NoDeletionFloor,
    /// S6: a member that answers *unknown* counts as a holder.
    UnknownIsHolder,
    /// F4: no batch of another branch is salvaged.
    NoTailSalvage,
    /// F4: a value of another branch is ignored.
    IgnoreOtherBranch,
    /// F5: a salvaged write replaces a newer value.
    SalvageReplacesNewerValue,
    /// F6: a device shows a record without the writes that it released in another branch.
    IgnoreMissingWrites,
    /// F7: an envelope keeps the versions of its branch.
    NoVersionLowering,
    /// F3: audits delete the fragments of older generations.
    NoStripeQuarantine,
    /// A2: a successor does not list the stripes that the recovered batches name.
    UnlistedTailContent,
    /// A4: a completion replaces a later placeholder, upload or deletion.
    CompletionOverridesLaterWrite,
    /// A4: the writes of a background upload state the markers that the device has learned of since its placeholder.
    CompletionKnowsLaterErasure,
    /// T5: the result of a merge replaces its inputs although it survives fewer losses.
    NoMergeMargin,
    /// E4: a write from before an erasure keeps its value.
    NoErasureFilter,
    /// The status says that work is being saved although no offered write is.
    IgnoreWriteStall,
    /// Rule B2: admission ignores the space that a seal needs.
    NoSealReservation,
    /// The readiness check ignores the voters and the ensembles.
    ReadinessIgnoresQuorums,
}

/// A branch that only an unusual schedule reaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::VariantArray)]
pub enum RareState {
    StaleEpochRefused,
    PromiseOverridden,
    PreVoteRefused,
    ClaimAbandoned,
    JointValueAdopted,
    SteppedDown,
    RevocationListRequested,
    StripesPrefetched,
    SubpageKept,
    DigestsPostponed,
    AttachmentVerifiedInPlace,
    DigestMismatched,
    UnverifiableAttachmentPulled,
    SectionFetched,
    SectionGivenUp,
    WriteAwaitedRecords,
    ReelectedWhileServing,
    RegressedMember,
    ClosedExtentRecovered,
    PartialBatchCut,
    DamagedTailFragment,
    LocalBatchReused,
    TailRewritten,
    TailCopied,
    UnlistedExtentsDeleted,
    EnsembleChanged,
    UnsavedBatchesResent,
    VotersChanged,
    DuplicateWriteOffered,
    LargeWriteAbandoned,
    BundledWriteAdmitted,
    BundledWriteOmitted,
    WriteAwaitedSpace,
    SavedBatchLeftInExtent,
    RecoveryReserveUsed,
    SealWithoutWrites,
    ForcedRecovery,
    PredecessorWaived,
    ForeignEnvelopeOffered,
    BatchSalvaged,
    BranchSalvaged,
    SalvageConflict,
    ReadAwaitedSalvage,
    NewerBaseAdopted,
    AbandonedOrderSkipped,
    ErasureSalvaged,
    ErasedWriteLogged,
    SegmentRewritten,
    SegmentReencrypted,
    RekeyCompleted,
    SegmentsMerged,
    MergeStaged,
    MergeStepStarted,
    FragmentRepaired,
    StripeNarrowed,
    PrefixSealed,
    /// A manifest had no space, so the next one has fewer edits.
    PublicationReduced,
    SealBuiltAhead,
    SealBuiltAheadDropped,
    ContentPacked,
    UnusedContentDropped,
    UnsealedContentPulled,
    TailCutAtLostContent,
    WeakContentSealed,
    ContentSalvaged,
    BackgroundUploadCompleted,
    AuditFoundLoss,
    JobAbandoned,
    LocalStripeReplaced,
    StripeIncomplete,
    DeletionAboveFloorRefused,
    UnreadableOutboxEntry,
    ReadOvertakenByRelease,
    /// A slice of a snapshot had to wait for a fetch or for space.
    SliceRetried,
    DeltaBaseLost,
    FollowEnded,
    LargeAnswerRefused,
}

impl Mutation {
    /// Is the constant `false` unless [`SUPPORTS_MUTATIONS`] is true.
    #[inline]
    pub fn is_enabled(self) -> bool {
        SUPPORTS_MUTATIONS && ENABLED_MUTATION.get() == Some(self)
    }
}

impl RareState {
    #[inline]
    pub fn record(self) {
        if cfg!(feature = "simulation") {
            RARE_STATE_COUNTS.with_borrow_mut(|counts| *counts.entry(self).or_default() += 1);
        }
    }
}

/// Sets the one mutation that is enabled on this thread.
pub fn set_mutation(mutation: Option<Mutation>) {
    ENABLED_MUTATION.set(mutation);
}

/// Returns and resets this thread's counts.
pub fn take_rare_state_counts() -> BTreeMap<RareState, u64> {
    RARE_STATE_COUNTS.take()
}

//! The virtual clock, the randomness and the results of one seed.

use std::collections::BTreeMap;
use std::fmt::Arguments;
use std::time::Duration;

use pallas_codec::keyring::Keyring;
use pallas_wire::simulation::RareState;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use crate::action::Action;
use crate::fault::Fault;
use crate::phase::Phase;
use crate::settings::{INITIAL_KEY, Options, Settings};
use crate::violation::{Check, Violation};

const MAX_STALL: Duration = Duration::from_secs(3);

/// A situation that the simulator sees from outside the state machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::VariantArray)]
pub enum Situation {
    WriteSaved,
    ConfirmedRead,
    LocalReadOfOwnWrites,
    EditPrecededSalvagedCreation,
    ReadRefusedWhileRestoring,
    EpochCertified,
    UncommittedValueAdopted,
    WriteSavedAfterSuccessorCertified,
    TwoServersServing,
    MessageDuplicated,
    MessageLost,
    UnsyncedTransactionLost,
    UnsyncedBatchLost,
    UnsyncedBatchTorn,
    OutboxPlaceholderLogged,
    ImportCommitted,
    DrillPassed,
    ErasureLogged,
    AttachmentPublished,
    ErasedRecordRecreated,
    ErasedFragmentsDeleted,
    WritesStalled,
    ReadinessVerified,
    ProgressWithAbsentDevices,
    SpaceAdded,
    SpaceAddedForSeal,
    SealReservationVerified,
    RebuiltAfterTwoLosses,
    RebuiltAfterFlood,
    ServerDiedDuringCopy,
    StoreDamagedDuringCopy,
    MergedDuringCopy,
    ErasedDuringCopy,
    FloodedDuringCopy,
    BackupFoundDamagedStripe,
    RecoveredFromBackup,
    BlockedBeyondFaultBound,
    FormatLevelRaised,
    OldDeviceAfterUpgrade,
    BatchUnderLaterKey,
    HistoryRekeyed,
    MessageFuzzed,
    StoredRowFuzzed,
    CredentialRenewed,
    CopiesTampered,
    TeamDeliveredByCarrier,
    UploadDeliveredByCarrier,
    ObsoleteUploadCopyRejected,
}

/// Something whose occurrences a campaign reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counter {
    Fault(Fault),
    DeathIn(Phase),
    Protocol(RareState),
    Site(Situation),
}

impl Counter {
    pub fn list_all() -> Vec<Self> {
        let faults = Fault::VARIANTS.iter().copied().map(Self::Fault);
        let deaths = Phase::VARIANTS.iter().copied().map(Self::DeathIn);
        let rare_states = RareState::VARIANTS.iter().copied().map(Self::Protocol);
        faults.chain(deaths).chain(rare_states).chain(Situation::VARIANTS.iter().copied().map(Self::Site)).collect()
    }
}

pub(crate) struct Environment {
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub options: Options,
    pub settings: Settings,
    /// That of headquarters, which has every key.
    pub keyring: Keyring,
    /// Once false, nothing stalls and no new fault is drawn.
    pub is_faulty: bool,
    /// The share of messages that are altered. No promise holds then, so only panics count.
    pub fuzzing_probability: Option<f64>,
    pub counts: BTreeMap<Counter, u64>,
    /// The first violation, which ends the seed.
    pub violation: Option<Violation>,
    /// Keyed by the due time, then by the order of scheduling.
    queue: BTreeMap<(u64, u64), Action>,
    scheduled_count: u64,
}

impl Environment {
    pub fn new(seed: u64, options: Options) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            now: Duration::ZERO,
            settings: Settings::generate(&mut rng, seed, options),
            keyring: Keyring::new(INITIAL_KEY),
            rng,
            options,
            is_faulty: true,
            fuzzing_probability: None,
            counts: BTreeMap::new(),
            violation: None,
            queue: BTreeMap::new(),
            scheduled_count: 0,
        }
    }

    pub fn schedule_action(&mut self, delay: Duration, action: Action) {
        self.scheduled_count += 1;
        self.queue.insert(((self.now + delay).as_nanos() as u64, self.scheduled_count), action);
    }

    /// Advances the clock to the next action, and returns it.
    pub fn pop_action(&mut self) -> Action {
        let ((due_nanoseconds, _), action) = self.queue.pop_first().expect("the next tick is always scheduled");
        self.now = Duration::from_nanos(due_nanoseconds);
        action
    }

    /// Returns a uniformly random duration of at most `maximum`.
    pub fn draw_duration(&mut self, maximum: Duration) -> Duration {
        Duration::from_micros(self.rng.random_range(0..=maximum.as_micros() as u64))
    }

    /// Like [`Self::draw_duration`], but with occasional stalls while faults are injected.
    pub fn draw_latency(&mut self, maximum: Duration) -> Duration {
        let is_stalled = self.is_faulty && self.rng.random_bool(self.settings.stall_probability);
        self.draw_duration(if is_stalled { MAX_STALL } else { maximum })
    }

    pub fn increment_counter(&mut self, counter: Counter) {
        *self.counts.entry(counter).or_default() += 1;
    }

    pub fn record_situation(&mut self, situation: Situation) {
        self.increment_counter(Counter::Site(situation));
    }

    pub fn print_trace(&self, line: Arguments<'_>) {
        if self.options.is_tracing {
            println!("{:>11.6} {line}", self.now.as_secs_f64());
        }
    }

    /// Records a violation of `check` unless `condition` holds.
    pub fn require(&mut self, check: Check, condition: bool, description: Arguments<'_>) {
        let is_ignored = (self.options.is_promises_only && matches!(check, Check::Rule(_)))
            || (self.fuzzing_probability.is_some() && check != Check::NoLivelock);
        if !condition && !is_ignored && self.violation.is_none() {
            self.violation = Some(Violation { check, time: self.now, description: description.to_string() });
        }
    }
}

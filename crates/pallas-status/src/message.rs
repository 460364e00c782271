//! The sentences and labels that follow the headlines. Each variant is a message of the catalogues.
//!
//! A parameter whose name ends in `seconds` or `bytes` is shown as a duration or a size.

use std::sync::Arc;

use pallas_wire::status::archive::{Advice, NeededSleepers, Shortage};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use strum::EnumIter;

/// A text in no particular language.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Message {
    pub code: String,
    /// Numbers, strings and lists of names.
    pub parameters: Map<String, Value>,
}

impl Message {
    /// `text` is a [`Detail`], a [`Label`] or a headline.
    pub(crate) fn new(text: impl Serialize) -> Self {
        serde_json::to_value(text).and_then(serde_json::from_value).expect("a text serializes as code and parameters")
    }
}

/// An explanation or an action. Apps rely on the serialized names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, EnumIter)]
#[serde(tag = "code", content = "parameters", rename_all = "snake_case")]
pub enum Detail {
    /// `cause` is in English, for headquarters.
    Cause {
        cause: String,
    },
    LastError {
        cause: String,
    },
    SwitchOnSpare,
    KeepWorking,
    TimeLeft {
        seconds: u64,
    },
    NamesOnPhones,

    TooFewDevices,
    SentAfterImport,
    OnlySmallChangesFit,
    DevicesFull,
    CatchingUp {
        count: u64,
    },
    WritesStalled {
        seconds: u64,
    },
    DevicesFound {
        count: usize,
    },
    LookingForDevices {
        count: usize,
    },
    FirstDevicesFound {
        count: usize,
    },
    OtherServerInCharge,
    CopyingHistory,
    HasHistoryCopy,
    RebuildAwaitsSpace,
    RebuildAwaitsDevices,
    RebuildFailed {
        cause: String,
    },

    EnrolAnyDevices {
        count: usize,
    },
    BringAllListed,
    BringAnyListed {
        count: usize,
    },
    CannotNameAll,
    MayNeedOthers,
    BringOthersInstead,
    OnlyNewestAppCounts,

    WakePhones {
        count: usize,
    },
    WakePhonesOrWait {
        count: usize,
        minutes: u64,
    },
    BringDevices {
        names: Vec<String>,
    },
    ConnectDevices {
        count: usize,
    },
    AddStableDevices {
        count: usize,
    },
    AwaitRepair,
    UpgradeSpares {
        names: Vec<Arc<str>>,
    },
    AwaitSalvage,
    NoRoomForAttachments,
    NoRoomForRecords,
    FullWithin {
        days: u64,
    },
    AddStorage {
        count: usize,
        cap_mb: u64,
        added_mb: u64,
    },
    RebuildTime {
        seconds: u64,
    },

    KeepDevicesOn,
    LeftToCopy {
        mb: u64,
    },
    LeftToCopyWithTime {
        mb: u64,
        minutes: u64,
    },
    PartsLeftToCopy {
        count: usize,
    },
    RequestForcedRecovery,
    Recovered {
        change_count: u64,
        conflict_count: u64,
    },
    AdoptBranch,
    HoldersOfRest,
    UpdateListed,
    ReportListed,
    SealsFailed {
        seconds: u64,
        cause: String,
    },

    KeyNotGiven {
        key: String,
    },
    ReplaceSpareOrKey,
    RekeyAwaitsUpgrade,
    RevokedKeyHolders {
        names: Vec<String>,
    },
    SpareFault {
        name: String,
        cause: String,
    },
    NotInRekeyOrder {
        names: Vec<String>,
    },
    EarlierKeyRemains {
        bytes: u64,
    },

    CheckBackupSpace,
    MoveBackupDisk,
    CheckBackupDisk,
    RunBackup,
    BackupInFuture,
    NoBackupFor {
        seconds: u64,
    },
    OffsiteCopyAge {
        seconds: u64,
    },
    StateOfOtherBranch,

    ServerSilent,
    ServerSilentSpareOn,
    NoServerFound,
    FreeDeviceSpace,
    NoRoomForLastChange,
    UseOtherDevice,
    DeviceRevoked,
    AskForInvitation,
    AttachmentExceedsSpace {
        name: String,
        record: String,
    },
    ChangeExceedsSpace {
        record: String,
    },
    LaterWorkFollows,
    StillUploading {
        count: u64,
    },
    OnlyOnDevice {
        count: u64,
    },
    AllCopied,
    CarriedForOthers {
        count: u64,
    },
    WaitingOnDevice {
        count: u64,
    },
    StoresSmallerChanges,
    CheckLatestEntries,
}

impl From<&Advice> for Detail {
    fn from(advice: &Advice) -> Self {
        match advice.clone() {
            Advice::BringDevices { names } => Self::BringDevices { names },
            Advice::ConnectDevices { count } => Self::ConnectDevices { count },
            Advice::AddStableDevices { count } => Self::AddStableDevices { count },
            Advice::AwaitRepair => Self::AwaitRepair,
            Advice::UpgradeSpares { names } => Self::UpgradeSpares { names },
            Advice::AwaitSalvage => Self::AwaitSalvage,
            Advice::EndShortage(Shortage::Attachments) => Self::NoRoomForAttachments,
            Advice::EndShortage(Shortage::Records) => Self::NoRoomForRecords,
            Advice::PlanStorage { days } => Self::FullWithin { days: (days + 1).max(2) },
            Advice::AddStorage { added_cap_bytes, device_count, cap_bytes, .. } => Self::AddStorage {
                count: device_count,
                cap_mb: cap_bytes.div_ceil(1_000_000),
                added_mb: added_cap_bytes.div_ceil(1_000_000),
            },
        }
    }
}

impl From<NeededSleepers> for Detail {
    fn from(NeededSleepers { count, wait_seconds }: NeededSleepers) -> Self {
        match wait_seconds {
            Some(seconds) => Self::WakePhonesOrWait { count, minutes: seconds.div_ceil(60).max(1) },
            None => Self::WakePhones { count },
        }
    }
}

/// The English sentence.
impl std::fmt::Display for Detail {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&crate::language::Language::get_english().format_text(self))
    }
}

/// A text of the pages or of the staff card that is no part of a finding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, EnumIter)]
#[serde(tag = "code", content = "parameters", rename_all = "snake_case")]
pub enum Label {
    LanguageName,
    TranslationNote,
    ListSeparator,
    DecimalSeparator,
    Seconds {
        count: u64,
    },
    Minutes {
        count: u64,
    },
    Hours {
        count: u64,
    },
    Days {
        count: u64,
    },
    Size {
        number: String,
        unit: String,
    },

    ServerTitle {
        site: String,
        name: String,
    },
    DeviceTitle {
        site: String,
        name: String,
    },
    PageOutdated,
    PageAge,
    PageAgeUnit,
    LevelOk,
    LevelWarning,
    LevelCritical,
    ForEngineer,
    ThisDevice,
    ServerHeading {
        name: String,
    },
    ShowAllDevices,
    DownloadReport,
    StaffCard,

    State,
    /// `state` is that of the status JSON.
    StateName {
        state: String,
    },
    Epoch,
    SavedPosition,
    SealedPosition,
    StoredHistory,
    DevicesConnected,
    VotersOnline,
    EnsembleOnline,
    LastBackup,
    RebuildMargin,
    Standbys,
    RevokedKeys,
    DataKey,
    OffsiteCopy,
    ServerRelease,
    DeviceReleases,
    FormatLevel,
    PendingWrites,
    OutboxWrites,
    IsVoter,
    StorageUsed,
    Fragments,
    Yes,
    No,
    None,
    Unknown,
    CountOfTotal {
        count: usize,
        total: usize,
    },
    SizeOfTotal {
        bytes: u64,
        total_bytes: u64,
    },
    Ago {
        seconds: u64,
    },
    AgoInMemory {
        seconds: u64,
    },
    AgoOnServerDisk {
        seconds: u64,
    },
    AsOf {
        seconds: u64,
    },
    NotYetComplete,
    ToUpload {
        bytes: u64,
    },
    FirstKey,
    KeyRewritten {
        key: String,
    },
    CountOnRelease {
        count: usize,
        release: String,
    },
    UpgradableLevel {
        level: u32,
    },

    Coverage,
    NoSealedHistory,
    CoverageLegend {
        count: usize,
    },
    BackgroundJobs,
    NoJobs,
    Job,
    JobName {
        kind: String,
    },
    StripesLeft,
    Building,
    Epochs,
    RestorePoint,
    StartedBy,
    ForcedRecovery,
    Election,
    DevicesHeading {
        count: usize,
        total: usize,
    },
    DevicesOnPhones,
    Name,
    Now,
    Duties,
    Week,
    Holds,
    Voter,
    Ensemble,
    Revoked,
    Online,
    OnlineWithRelease {
        release: String,
    },
    Away {
        seconds: u64,
    },
    AwayAtLeast {
        seconds: u64,
    },
    AwayAtMost {
        seconds: u64,
    },

    CardTitle,
    CardPrint,
    CardKeepWorking,
    CardStepCheck,
    CardStepPlugIn,
    CardStepKeepOn,
    CardStepWatch,
    CardPageSays,
    CardWhatToDo,
    CardLostDevices,
    CardNeverReset,
    CardSafeToRestart,
    CardSpareLocation,
    CardStatusAddress,
    CardHeadquarters,
}

impl Label {
    /// Rounds to the largest unit of which `seconds` holds at least two.
    pub(crate) fn from_duration(seconds: u64) -> Self {
        let count_units = |unit_seconds: u64| seconds.saturating_add(unit_seconds / 2) / unit_seconds;
        match seconds {
            172_800.. => Self::Days { count: count_units(86_400) },
            7200.. => Self::Hours { count: count_units(3600) },
            120.. => Self::Minutes { count: count_units(60) },
            count => Self::Seconds { count },
        }
    }

    /// `state` is a variant of a server's or a device's state.
    pub fn from_state(state: impl std::fmt::Debug) -> Self {
        Self::StateName { state: format!("{state:?}").to_lowercase() }
    }
}

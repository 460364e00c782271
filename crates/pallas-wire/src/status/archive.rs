//! What the archive reports to operators.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// What a spare must have on its disk before it serves (rules S7 and S11).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum RestorePolicy {
    /// Every stripe.
    #[default]
    Full,
    /// The stripes of records, and those of attachments that the devices cannot verify in place. That saves about 3
    /// minutes for each GB of attachments. It is off because an attachment answers `restoring` if its holders leave
    /// before it is copied. Turn it on when `pallas check` advises it. See journal/verification-in-place.md.
    Records,
    /// The dictionaries, the outlines of the blocks and the small segments, and whatever the devices cannot verify in place
    /// (rule S12). A rebuild then takes seconds instead of minutes, for about 9% more stored bytes. It is off because reads
    /// and writes of a record wait if its holders leave before it is copied. Turn it on if a rebuild takes too long, and
    /// the stable devices stay on the site. See journal/on-demand-restore.md.
    OnDemand,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// `None` until the root of the manifest has been read.
    #[serde(default)]
    pub restore_policy: Option<RestorePolicy>,
    /// The size of the attachments and outlined blocks that have no digests yet, so that every policy pulls them first.
    #[serde(default)]
    pub undigested_bytes: u64,
    /// Whether the history is still being rewritten for [`RestorePolicy::OnDemand`].
    #[serde(default)]
    pub is_rewriting_for_policy: bool,
    /// Why this server has copied every record before it served, although the policy is [`RestorePolicy::OnDemand`].
    #[serde(default)]
    pub full_copy_reason: Option<String>,
    /// The size of the sealed history before erasure coding.
    pub stored_bytes: u64,
    pub segment_count: usize,
    pub stripe_count: usize,
    /// The size of the root and the pages of the manifest.
    #[serde(default)]
    pub manifest_bytes: u64,
    /// Present while the server restores.
    pub restore: Option<RestoreStatus>,
    /// Present while the server serves, and still copies attachments or records.
    pub deferred_attachments: Option<DeferredStatus>,
    /// The bytes that the last complete restore had to pull from devices.
    pub restored_bytes: Option<u64>,
    /// The bytes pulled as a standby, which `restored_bytes` excludes. A new spare is a standby until the voters'
    /// timeout for the previous server expires.
    pub standby_bytes: u64,
    /// The result of the last periodic evaluation, while the server serves.
    pub readiness: Option<ReadinessReport>,
    /// Present while the server serves.
    pub space: Option<SpaceStatus>,
    /// Present from a failed seal until the next one is committed.
    #[serde(default)]
    pub seal_failure: Option<SealFailure>,
    /// The background jobs that are running.
    pub jobs: Vec<JobStatus>,
    /// Whether stripes are being spread over more of the online devices.
    #[serde(default)]
    pub is_spreading: bool,
    /// The bytes of fragments that each kind of job has sent in this epoch.
    pub traffic: BTreeMap<JobKind, u64>,
    /// Whether the devices' writes wait for a bulk load.
    #[serde(default)]
    pub is_importing: bool,
    pub last_drill: Option<DrillReport>,
    pub last_error: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeferredStatus {
    pub remaining_stripe_count: usize,
    #[serde(default)]
    pub remaining_bytes: u64,
    /// The part of `remaining_bytes` that has records.
    #[serde(default)]
    pub remaining_record_bytes: u64,
    /// `None` while some of them wait for devices, and until the rate of the copy has been measured.
    #[serde(default)]
    pub remaining_seconds: Option<u64>,
    /// The absent devices that some of them wait for, the most useful first.
    pub needed_devices: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealFailure {
    /// The time since the first of the consecutive failures.
    pub seconds: u64,
    pub cause: String,
}

/// The site's space budget. Sizes are after compression and before erasure coding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceStatus {
    pub shortage: Option<Shortage>,
    /// How much the history can still grow at its current redundancy.
    pub free_bytes: u64,
    /// How much of that new attachments and large writes may take.
    pub attachment_free_bytes: u64,
    /// The batches for whose seal space is reserved.
    pub unsealed_bytes: u64,
    /// The devices whose next write waits for space.
    pub waiting_device_count: usize,
    /// Over the past week of this epoch. It is too low during the first day, which is not extrapolated.
    pub growth_bytes_per_day: u64,
    /// `None` while the history does not grow.
    pub days_until_full: Option<u64>,
    /// Whether a write of 1 kB is still saved, even if larger ones wait.
    #[serde(default)]
    pub admits_small_writes: bool,
}

impl SpaceStatus {
    /// Returns whether a write or a seal waits for more space.
    pub fn is_blocking_writes(&self) -> bool {
        self.shortage.is_some_and(|shortage| shortage == Shortage::Records || self.waiting_device_count > 0)
    }
}

/// What the devices have no space for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shortage {
    /// Attachments and large writes are refused or wait. Small writes are saved.
    Attachments,
    /// Small writes wait too.
    Records,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreStatus {
    /// Grows until the whole manifest has been read.
    pub total_bytes: u64,
    pub verified_bytes: u64,
    /// The bytes of fragments received from devices.
    pub received_bytes: u64,
    /// The part of `total_bytes` that has arrived, or was found intact on the disk. It is 0 until the manifest is read.
    pub fetched_bytes: u64,
    /// The part of `total_bytes` that the devices have yet to send.
    #[serde(default)]
    pub unpulled_bytes: u64,
    /// An estimate of the traffic that recovers the unsealed batches. It is not part of `total_bytes`.
    #[serde(default)]
    pub tail_bytes: u64,
    #[serde(default)]
    pub transferred_tail_bytes: u64,
    /// `None` while the restore is blocked, and until its rate has been measured.
    pub remaining_seconds: Option<u64>,
    /// The number of stripes of which the online devices hold too few fragments.
    pub blocked_stripe_count: usize,
    /// The hashes of the first few of them.
    pub blocked_stripes: Vec<String>,
    /// The devices whose return would unblock the restore, the most useful first.
    pub needed_devices: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefetchStatus {
    /// The standby has the sealed history up to this position.
    pub position: u64,
    /// Present while it pulls newer stripes.
    pub progress: Option<RestoreStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobKind {
    Manifest,
    Seal,
    Import,
    /// The placement of attachments. Release 0.4 cannot decode it, so no status has it.
    Content,
    Repair,
    Merge,
    Drill,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobStatus {
    pub kind: JobKind,
    /// `None` while the stripes are being built.
    pub remaining_stripe_count: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// A rebuild could start now and at the emptiest hour, even after two more devices fail.
    Ready,
    /// A rebuild could start now, but the report has advice.
    AtRisk,
    /// A rebuild would wait for absent devices.
    Blocked,
}

/// Whether a rebuild could start with one set of devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    pub device_count: usize,
    /// How many of these devices could fail, whichever they are. It is negative if a rebuild would wait.
    pub margin: i32,
    pub blocked_stripe_count: usize,
    /// The absent devices that a rebuild would wait for, the most useful first.
    pub needed_devices: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EmptiestHour {
    pub seconds_ago: u64,
    pub coverage: Coverage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NeededSleepers {
    /// About how many arbitrary phones must wake up.
    pub count: usize,
    /// The time in which enough would do so by themselves. `None` if too few wake-ups have been observed.
    pub wait_seconds: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadinessReport {
    pub verdict: Verdict,
    pub now: Coverage,
    /// The hour of the past week with the fewest devices. `None` in the first two hours of a site.
    pub emptiest_hour: Option<EmptiestHour>,
    /// Present if the awake devices cannot rebuild the site, but could with phones that were online recently.
    #[serde(default)]
    pub needed_sleepers: Option<NeededSleepers>,
    /// Under `restore_policy`. Includes the wait for sleepers, as far as their wake-ups are known.
    pub expected_rebuild_seconds: u64,
    #[serde(default)]
    pub restore_policy: RestorePolicy,
    /// The same time under [`RestorePolicy::Full`].
    #[serde(default)]
    pub full_rebuild_seconds: u64,
    /// The same under [`RestorePolicy::Records`], once all attachments have digests.
    #[serde(default)]
    pub records_rebuild_seconds: u64,
    /// The same under [`RestorePolicy::OnDemand`], once the history has been rewritten for it.
    #[serde(default)]
    pub on_demand_rebuild_seconds: u64,
    /// What `--defer-attachments` would take off that, if it is minutes. It has no effect on the verdict.
    pub deferrable_seconds: Option<u64>,
    pub stable_device_count: usize,
    /// The oldest release that supports the site's format level.
    #[serde(default)]
    pub min_spare_release: String,
    pub stored_bytes: u64,
    /// The space for fragments, used and free, on all devices that are not lost.
    pub capacity_bytes: u64,
    /// The ratio of fragment bytes to stored bytes that this capacity allows.
    pub expansion: f64,
    pub advice: Vec<Advice>,
}

impl ReadinessReport {
    /// Returns whether a rebuild takes over 5 minutes, of which [`RestorePolicy::Records`] would save at least one.
    pub fn advises_records_policy(&self) -> bool {
        self.restore_policy == RestorePolicy::Full
            && self.full_rebuild_seconds > 300
            && self.records_rebuild_seconds + 60 <= self.full_rebuild_seconds
    }
}

/// An action that would make the site safer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Advice {
    BringDevices {
        names: Vec<String>,
    },
    ConnectDevices {
        count: usize,
    },
    AddStableDevices {
        count: usize,
    },
    /// There are enough stable devices, but they do not hold every stripe yet.
    AwaitRepair,
    /// These servers are too old for the site's format level.
    UpgradeSpares {
        names: Vec<Arc<str>>,
    },
    /// Either raise the cap of every device by `added_cap_bytes`, which makes `bytes` in all, or add `device_count`
    /// devices with a cap of `cap_bytes`.
    AddStorage {
        bytes: u64,
        #[serde(default)]
        added_cap_bytes: u64,
        #[serde(default)]
        device_count: usize,
        #[serde(default)]
        cap_bytes: u64,
    },
    EndShortage(Shortage),
    /// At its current growth, the history fills the devices in this many days.
    PlanStorage {
        days: u64,
    },
    /// The server may have writes of another branch that the devices lack.
    AwaitSalvage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DrillOutcome {
    Passed,
    Blocked { stripe_count: usize, needed_devices: Vec<String> },
    Failed { reason: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrillReport {
    pub outcome: DrillOutcome,
    /// The position of the last write that the drill covers.
    pub sealed_position: u64,
    pub verified_bytes: u64,
    pub duration_ms: u64,
    /// The devices that lacked a listed fragment or sent a corrupt one. Each is audited next.
    pub faulty_devices: Vec<String>,
}

/// How a device's real absence relates to the reported one. They differ if it began under an earlier server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AbsenceBound {
    #[default]
    Exact,
    AtLeast,
    AtMost,
}

/// One row of the list of devices.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HolderStatus {
    pub name: String,
    /// The device key in hexadecimal.
    pub key: String,
    pub is_online: bool,
    pub is_stable: bool,
    pub is_lost: bool,
    /// The share of the past week in which the device was online.
    pub availability: f64,
    pub absent_seconds: u64,
    #[serde(default)]
    pub absence_bound: AbsenceBound,
    pub fragment_bytes: u64,
    pub free_bytes: u64,
    /// The measured rate of the device's link, up to 50 Mbit/s.
    #[serde(default)]
    pub link_bits_per_second: Option<u64>,
    /// Present while the device is connected.
    pub release: Option<String>,
}

//! What a server reports to its operators.

pub mod archive;
pub mod keys;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use serde::{Deserialize, Serialize};

use self::archive::{ArchiveStatus, PrefetchStatus};
use self::keys::KeyStatus;
use crate::quorum::MIN_ENSEMBLE_SIZE;
use crate::register::EpochStart;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerState {
    /// The site's first server waits for its first voters.
    Bootstrapping,
    /// The server looks for a quorum, either to win an epoch or because it has lost contact with one.
    #[default]
    Electing,
    Restoring,
    Serving,
    /// Another server is in charge, or this one is unfit to serve.
    Standby,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServerStatus {
    pub state: ServerState,
    /// The server's own epoch, or else the highest certified epoch that it knows of.
    pub epoch: u64,
    pub saved_position: WritePosition,
    pub sealed_position: WritePosition,
    pub connected_device_count: usize,
    pub voters: Vec<MemberStatus>,
    pub ensemble: Vec<MemberStatus>,
    /// The names of the servers that are ready to take over.
    pub standbys: Vec<Arc<str>>,
    /// The text of the fault of each running spare that has one, by its name.
    #[serde(default)]
    pub spare_faults: BTreeMap<Arc<str>, Arc<str>>,
    /// Present if offered writes have waited for 10 s or more, in which none was saved.
    pub write_stall_seconds: Option<u64>,
    /// `None` once the server has caught up with the connected devices.
    #[serde(default)]
    pub backlog: Option<BacklogStatus>,
    /// The devices that the server is waiting for, and those that it will need after them.
    pub needed_devices: Option<NeededDevices>,
    /// Whether devices are still finding this new server, so that `needed_devices` may name some that are on.
    #[serde(default)]
    pub are_devices_arriving: bool,
    pub fault: Option<ServerFault>,
    /// Connected devices that have pinned another genesis hash (rule I3).
    pub foreign_devices: Vec<Arc<str>>,
    /// The keys in the committed revocation list (rule I4), in hexadecimal.
    pub revoked_keys: Vec<String>,
    pub epoch_history: Vec<EpochStart>,
    pub forced_recoveries: Vec<ForcedRecoveryStatus>,
    pub branches: Vec<BranchStatus>,
    pub archive: ArchiveStatus,
    /// Present while the server has no epoch.
    pub prefetch: Option<PrefetchStatus>,
    #[serde(default)]
    pub releases: ReleaseStatus,
    #[serde(default)]
    pub keys: KeyStatus,
}

/// The release series of the site's nodes, such as `0.5`. A node that is newer than the server shows the server's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseStatus {
    pub server: String,
    /// The site's format level (rule U2), or 0 while it is unknown.
    pub format_level: u32,
    pub max_format_level: u32,
    /// The number of connected devices of each release.
    pub device_counts: BTreeMap<String, usize>,
    /// The release of each other running server, if a voter has reported it.
    pub other_servers: BTreeMap<Arc<str>, Option<String>>,
    /// The connected devices whose release is too old to take part (rule U1). They keep their pending writes.
    #[serde(default)]
    pub refused_devices: Vec<Arc<str>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub name: Arc<str>,
    pub is_online: bool,
}

/// Why a server is unfit to serve.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum ServerFault {
    #[error("the server cannot use its disk: {0}")]
    Disk(String),
    #[error("the server's credential is revoked")]
    Revoked,
    #[error(
        "the site's history has format version {required}, but this build supports up to {supported}; upgrade pallas"
    )]
    TooOld { required: u32, supported: u32 },
    #[error(
        "the data directory is from a forced recovery that no connected device took part in; if that was a rehearsal, \
         empty the directory, and otherwise bring the devices of that recovery"
    )]
    OtherBranch,
}

/// The server needs at least `count` of the devices in `names`. If `names` is empty and `is_sufficient`, any devices will
/// do, also new ones. Otherwise it has fewer than `count` if the server cannot name them all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NeededDevices {
    pub count: usize,
    pub names: Vec<Arc<str>>,
    /// False while the server cannot read all of the manifest, which may show that it needs others too.
    pub is_sufficient: bool,
}

impl NeededDevices {
    /// Returns the shortfall if `device_count` devices are too few to form a new ensemble.
    pub fn find_site_shortfall(device_count: usize) -> Option<Self> {
        let count = MIN_ENSEMBLE_SIZE.saturating_sub(device_count);
        (count > 0).then(|| Self { count, names: Vec::new(), is_sufficient: true })
    }

    /// Returns the shortfall if fewer than `quorum` of `members` are online.
    pub fn find_shortfall(members: Vec<MemberStatus>, quorum: usize) -> Option<Self> {
        let (online, offline): (Vec<_>, Vec<_>) = members.into_iter().partition(|member| member.is_online);
        let count = quorum.saturating_sub(online.len());
        (count > 0).then(|| Self {
            count,
            names: offline.into_iter().map(|member| member.name).collect(),
            is_sufficient: true,
        })
    }
}

/// What a forced recovery may have lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcedRecoveryStatus {
    pub epoch: u64,
    pub excluded_devices: Vec<Arc<str>>,
    /// Writes that were saved after this position are lost, unless their author or a salvage supplies them.
    pub restore_point: WritePosition,
    /// The devices whose return may let the server salvage such writes.
    pub salvage_devices: Vec<Arc<str>>,
    /// The writes that the current epoch has read from those devices, including those that the log already had.
    pub salvaged_write_count: usize,
    /// Sealed writes within these positions are lost, unless their stripes were completed after the request.
    pub incomplete_ranges: Vec<RangeInclusive<WritePosition>>,
}

/// Writes outside the log: of a branch that went on beside a forced recovery, or of stripes that one gave up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchStatus {
    /// The last known epoch of the branch.
    pub epoch: u64,
    /// False for stripes that were given up.
    pub is_fork: bool,
    /// The last position that the branch shares with the log.
    pub fork_position: WritePosition,
    /// Whether the log has every write that the branch had sealed.
    pub is_salvaged: bool,
    /// Whether this epoch has salvaged from any branch in the past week.
    pub is_recent: bool,
    pub salvaged_write_count: u64,
    /// The salvaged writes that had no effect, and are listed as conflicts.
    pub conflict_count: u64,
    /// The absent devices that hold the remaining writes, the most useful first.
    pub needed_devices: Vec<String>,
}

/// The work that connected devices have announced, and that is not saved yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BacklogStatus {
    /// A lower bound: no device counts beyond its next attachment.
    pub write_count: u64,
    /// The devices that still have to upload some.
    pub device_count: usize,
}

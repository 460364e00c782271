//! What a [`Server`](super::Server) reports to its operators.

use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use serde::{Deserialize, Serialize};

use crate::archive::ArchiveStatus;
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
    /// The devices that the register or the tail is waiting for.
    pub needed_devices: Option<NeededDevices>,
    /// Why this server is unfit to serve.
    pub fault: Option<String>,
    /// Connected devices that have pinned another genesis hash (rule I3).
    pub foreign_devices: Vec<Arc<str>>,
    pub epoch_history: Vec<EpochStart>,
    pub forced_recoveries: Vec<ForcedRecoveryStatus>,
    pub archive: ArchiveStatus,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub name: Arc<str>,
    pub is_online: bool,
}

/// The server needs at least `count` of the devices in `names`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NeededDevices {
    pub count: usize,
    pub names: Vec<Arc<str>>,
}

impl NeededDevices {
    /// Returns the shortfall if fewer than `quorum` of `members` are online.
    pub(super) fn find_shortfall(members: Vec<MemberStatus>, quorum: usize) -> Option<Self> {
        let (online, offline): (Vec<_>, Vec<_>) = members.into_iter().partition(|member| member.is_online);
        let count = quorum.saturating_sub(online.len());
        (count > 0).then(|| Self { count, names: offline.into_iter().map(|member| member.name).collect() })
    }
}

/// What a forced recovery may have lost from the tail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcedRecoveryStatus {
    pub epoch: u64,
    pub excluded_devices: Vec<Arc<str>>,
    /// Writes that were saved after this position are lost, unless their author or a salvage supplies them.
    pub restore_point: WritePosition,
    /// The devices whose return may let the server salvage such writes.
    pub salvage_devices: Vec<Arc<str>>,
}

//! What a [`Server`](super::Server) reports to its operators.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use serde::{Deserialize, Serialize};

use super::Server;
use super::term::Term;
use crate::archive::status::PrefetchStatus;
use crate::archive::{Archive, ArchiveStatus};
use crate::forced_recovery::LossReport;
use crate::ids::Member;
use crate::presence::selection::MIN_ENSEMBLE_SIZE;
use crate::quorum::get_voter_quorum;
use crate::register::{EpochStart, Membership, VoterSet};
use crate::time::Instant;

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
    pub fault: Option<ServerFault>,
    /// Connected devices that have pinned another genesis hash (rule I3).
    pub foreign_devices: Vec<Arc<str>>,
    /// The keys in the committed revocation list (rule I4), in hexadecimal.
    pub revoked_keys: Vec<String>,
    pub epoch_history: Vec<EpochStart>,
    pub forced_recoveries: Vec<ForcedRecoveryStatus>,
    pub archive: ArchiveStatus,
    /// Present while the server has no epoch.
    pub prefetch: Option<PrefetchStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub name: Arc<str>,
    pub is_online: bool,
}

pub(super) fn list_member_statuses<'a>(
    members: impl IntoIterator<Item = (&'a Member, &'a Arc<str>)>,
    is_online: impl Fn(&Member) -> bool,
) -> Vec<MemberStatus> {
    members
        .into_iter()
        .map(|(member, name)| MemberStatus { name: name.clone(), is_online: is_online(member) })
        .collect()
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
}

/// The server needs at least `count` of the devices in `names`. If `names` is empty, any devices will do, also new ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NeededDevices {
    pub count: usize,
    pub names: Vec<Arc<str>>,
}

impl NeededDevices {
    /// Returns the shortfall if `device_count` devices are too few to form a new ensemble.
    pub fn find_site_shortfall(device_count: usize) -> Option<Self> {
        let count = MIN_ENSEMBLE_SIZE.saturating_sub(device_count);
        (count > 0).then(|| Self { count, names: Vec::new() })
    }

    /// Returns the shortfall if fewer than `quorum` of `members` are online.
    pub(super) fn find_shortfall(members: Vec<MemberStatus>, quorum: usize) -> Option<Self> {
        let (online, offline): (Vec<_>, Vec<_>) = members.into_iter().partition(|member| member.is_online);
        let count = quorum.saturating_sub(online.len());
        (count > 0).then(|| Self { count, names: offline.into_iter().map(|member| member.name).collect() })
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

impl ForcedRecoveryStatus {
    fn new(report: &LossReport, term: Option<&Term>) -> Self {
        let holders: BTreeSet<_> = report.quarantined_extents.iter().flat_map(|extent| &extent.member_names).collect();
        Self {
            epoch: report.epoch.into(),
            excluded_devices: report.excluded_devices.clone(),
            restore_point: report.restore_point,
            salvage_devices: holders.into_iter().cloned().collect(),
            salvaged_write_count: term.map_or(0, |term| term.count_salvaged_writes(report)),
            incomplete_ranges: report.incomplete_ranges.clone(),
        }
    }
}

impl Server {
    /// Gives read access to the lists of devices and stripes, which are too large for [`ServerStatus`].
    pub fn archive(&self) -> &Archive {
        &self.context.archive
    }

    pub fn get_state(&self) -> ServerState {
        match &self.term {
            Some(term) => term.get_state(),
            None if self.bootstrap.is_some() => ServerState::Bootstrapping,
            None if self.election.is_standby() => ServerState::Standby,
            None => ServerState::Electing,
        }
    }

    pub fn get_status(&self, now: Instant) -> ServerStatus {
        let connected = self.list_connected_members();
        let is_online = |member: &Member| match &self.term {
            Some(term) => term.is_online(member),
            None => connected.contains(member),
        };
        let foreign_sessions = self.context.sessions.values().filter(|session| self.discovery.is_foreign(session));
        let mut status = ServerStatus {
            state: self.get_state(),
            epoch: self.discovery.epochs.certified.into(),
            connected_device_count: connected.len(),
            fault: self.fault.clone(),
            foreign_devices: foreign_sessions.map(|session| session.peer.name.clone()).collect(),
            archive: self.context.archive.get_status(now),
            prefetch: self.term.is_none().then(|| self.standby.prefetcher.get_status(now)),
            ..ServerStatus::default()
        };
        let order = self.recovery_order.as_ref();
        let is_excluded = |member: &Member| order.is_some_and(|order| order.request.excluded.contains_key(member));
        let term_membership = self.term.as_ref().map(|term| &term.value().membership);
        if let Some(membership) = term_membership.or(self.discovery.membership.as_deref()) {
            let voters: VoterSet = membership.voter_sets.iter().flat_map(VoterSet::clone).collect();
            status.voters = list_member_statuses(&voters, is_online);
            status.revoked_keys = membership.revocations.keys().map(|key| key.to_string()).collect();
            status.needed_devices = find_needed_voters(membership, |voter| is_online(voter) || is_excluded(voter));
        }
        if let Some(value) = self.get_newest_value() {
            let open_extent = value.extents.last().into_iter();
            status.ensemble =
                list_member_statuses(open_extent.flat_map(|extent| extent.iter_named_members()), is_online);
            status.epoch_history.clone_from(&value.epoch_history);
            status.forced_recoveries =
                value.loss_reports.iter().map(|report| ForcedRecoveryStatus::new(report, self.term.as_ref())).collect();
        }
        if order.is_some() {
            status.needed_devices =
                status.needed_devices.or_else(|| NeededDevices::find_site_shortfall(connected.len()));
        }
        if let Some(term) = &self.term {
            (status.saved_position, status.sealed_position) = term.get_positions();
            status.needed_devices = status.needed_devices.or_else(|| term.find_needed_devices(&self.context));
        }
        status
    }
}

pub(super) fn find_needed_voters(
    membership: &Membership,
    is_online: impl Fn(&Member) -> bool,
) -> Option<NeededDevices> {
    membership.voter_sets.iter().find_map(|voters| {
        NeededDevices::find_shortfall(list_member_statuses(voters, &is_online), get_voter_quorum(voters.len()))
    })
}

//! Assembles a server's status from its parts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pallas_wire::compatibility::Release;
use pallas_wire::identity::Peer;
use pallas_wire::ids::Member;
use pallas_wire::register::branch::Branch;
use pallas_wire::register::{LossReport, VoterSet};
use pallas_wire::status::{
    BranchStatus, ForcedRecoveryStatus, NeededDevices, ReleaseStatus, ServerState, ServerStatus,
};
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;

use super::Server;
use crate::BackupRecord;
use crate::archive::Archive;
use crate::archive::status::HolderStatus;
use crate::leadership::Leadership;
use crate::membership::member_status::{find_needed_voters, list_member_statuses};

const FORK_REPORT_DURATION: Duration = Duration::from_secs(7 * 24 * 60 * 60);

fn create_forced_recovery_status(report: &LossReport, leadership: Option<&Leadership>) -> ForcedRecoveryStatus {
    let holders: BTreeSet<_> = report.quarantined_extents.iter().flat_map(|extent| &extent.member_names).collect();
    ForcedRecoveryStatus {
        epoch: report.epoch.into(),
        excluded_devices: report.excluded_devices.clone(),
        restore_point: report.restore_point,
        salvage_devices: holders.into_iter().cloned().collect(),
        salvaged_write_count: leadership.map_or(0, |leadership| leadership.count_salvaged_writes(report)),
        incomplete_ranges: report.incomplete_ranges.clone(),
    }
}

impl Server {
    /// Returns one row for each known device; without an epoch, for each connected one.
    /// The list is too large for [`ServerStatus`].
    pub fn list_holders(&self) -> Vec<HolderStatus> {
        let peers = self.list_device_peers();
        let has_epoch = self.leadership.is_some();
        let presence = if has_epoch { &self.context.presence } else { self.standby.prefetcher.presence() };
        let devices = presence.iter().map(|(_, device)| device).filter(|device| !device.is_replaced());
        let credential_keys = BTreeMap::from_iter(
            devices.map(|device| (device.member.device_key.to_string(), device.get_credential_key())),
        );
        let holders = self.context.archive.list_holders(presence, &self.context.link).into_iter();
        let holders = holders.map(|holder| match peers.get(&holder.key) {
            Some(peer) => HolderStatus { key: peer.key.to_string(), release: Some(peer.release.to_string()), ..holder },
            None => HolderStatus { key: credential_keys[&holder.key].to_string(), ..holder },
        });
        if has_epoch {
            return holders.collect();
        }
        // The prefetcher counts a device that declines its requests as offline.
        let connected = holders.filter(|holder| holder.release.is_some());
        connected.map(|holder| HolderStatus { is_online: true, absent_seconds: 0, ..holder }).collect()
    }

    /// Maps the member key of each connected device to its credential and release.
    fn list_device_peers(&self) -> BTreeMap<String, &Peer> {
        self.context.sessions.values().map(|session| (session.member_key.to_string(), &session.peer)).collect()
    }

    pub(super) fn list_refused_devices(&self) -> Vec<Arc<str>> {
        Vec::from_iter(BTreeSet::from_iter(self.refused_devices.values().cloned()))
    }

    fn get_release_status(&self) -> ReleaseStatus {
        let peers = self.context.sessions.values().map(|session| (session.peer.key, session.peer.release));
        let mut device_counts = BTreeMap::new();
        BTreeMap::from_iter(peers).into_values().for_each(|release| *device_counts.entry(release).or_default() += 1);
        let servers = self.leadership.iter().flat_map(|leadership| leadership.list_other_servers(&self.context));
        let servers = servers.map(|(name, release)| (name, release.map(|release| release.to_string())));
        let addresses =
            self.leadership.iter().flat_map(|leadership| leadership.list_incompatible_servers(&self.context));
        ReleaseStatus {
            server: Release::CURRENT.to_string(),
            format_level: self.get_newest_value().map_or(0, |value| value.membership.format_level.0),
            max_format_level: self.context.config.archive.max_format_level.0,
            device_counts: device_counts.into_iter().map(|(release, count)| (release.to_string(), count)).collect(),
            other_servers: servers.chain(addresses.map(|address| (address, Some("0.1".to_owned())))).collect(),
            refused_devices: self.list_refused_devices(),
        }
    }

    /// Records the wall clock and this server's `own` backups for its successors, and returns the site's backup record.
    pub fn update_site_notes(&mut self, unix_time: u64, own: BackupRecord) -> BackupRecord {
        self.context.presence.update_notes(unix_time, own)
    }

    /// See [`Archive::list_stripe_margins`].
    pub fn list_stripe_margins(&self) -> Vec<i32> {
        self.context.archive.list_stripe_margins(&self.context.presence)
    }

    /// Returns the invariant of rule B2, as if each device still had the space that `get_lost_bytes` returns.
    pub fn can_seal_admitted_writes(&self, get_lost_bytes: impl Fn(HolderId) -> u64) -> bool {
        self.context.archive.can_seal_admitted_writes(&self.context.presence, get_lost_bytes)
    }

    /// Iterates over the devices that may get fragments, with the space that each last reported.
    pub fn iter_reported_space(&self) -> impl Iterator<Item = (HolderId, u64)> {
        let eligible = self.context.presence.iter().filter(|(_, device)| device.is_eligible());
        eligible.map(|(holder, device)| (holder, device.free_bytes))
    }

    pub fn archive(&self) -> &Archive {
        &self.context.archive
    }

    pub fn get_state(&self) -> ServerState {
        match &self.leadership {
            Some(leadership) => leadership.get_state(),
            None if self.bootstrap.is_some() => ServerState::Bootstrapping,
            None if self.fault.is_none() && self.election.is_refusal_overdue(self.context.now) => ServerState::Electing,
            None if self.election.is_standby() => ServerState::Standby,
            None => ServerState::Electing,
        }
    }

    /// Returns `None` for a branch that is not known to have any write of its own.
    fn get_branch_status(&self, now: Instant, branch: &Branch) -> Option<BranchStatus> {
        let (archive, is_salvaged) = (&self.context.archive, branch.missing_ranges.is_empty());
        let counts = branch.counts + archive.salvager().get_counts(branch.version);
        (!is_salvaged || counts.write_count > 0 || branch.archive.sealed.write > branch.fork_position).then(|| {
            BranchStatus {
                epoch: branch.version.epoch.into(),
                is_fork: !branch.is_base(),
                fork_position: branch.fork_position,
                is_salvaged,
                is_recent: archive.salvager().last_progress_at.is_some_and(|time| now - time < FORK_REPORT_DURATION),
                salvaged_write_count: counts.write_count,
                conflict_count: counts.conflict_count,
                needed_devices: archive.list_salvage_devices(now, &self.context.presence, branch.version),
            }
        })
    }

    pub fn get_status(&self, now: Instant) -> ServerStatus {
        let connected = self.list_connected_members();
        let is_online = |member: &Member| match &self.leadership {
            Some(leadership) => leadership.is_online(member),
            None => connected.contains(member),
        };
        let foreign_sessions = self.context.sessions.values().filter(|session| self.discovery.is_foreign(session));
        let mut status = ServerStatus {
            state: self.get_state(),
            epoch: self.discovery.epochs.certified.into(),
            connected_device_count: connected.len(),
            fault: self.find_fault(),
            foreign_devices: foreign_sessions.map(|session| session.peer.name.clone()).collect(),
            archive: self.context.archive.get_status(now, &self.context.presence),
            prefetch: self.leadership.is_none().then(|| self.standby.prefetcher.get_status(now)),
            releases: self.get_release_status(),
            ..ServerStatus::default()
        };
        let has_served = status.archive.restored_bytes.is_some();
        status.are_devices_arriving = !has_served && self.standby.expects_arrivals(now);
        let order = self.recovery_order.as_ref();
        let is_excluded = |member: &Member| order.is_some_and(|order| order.request.excluded.contains_key(member));
        let leadership_membership = self.leadership.as_ref().map(|leadership| &leadership.value().membership);
        let membership = leadership_membership.or(self.discovery.membership.as_deref());
        status.keys = self.get_key_status(membership);
        if let Some(membership) = membership {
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
            status.branches = value.branches.iter().filter_map(|branch| self.get_branch_status(now, branch)).collect();
            status.forced_recoveries = value
                .loss_reports
                .iter()
                .map(|report| create_forced_recovery_status(report, self.leadership.as_ref()))
                .collect();
        }
        if order.is_some() {
            status.needed_devices =
                status.needed_devices.or_else(|| NeededDevices::find_site_shortfall(connected.len()));
        }
        if let Some(leadership) = &self.leadership {
            (status.saved_position, status.sealed_position) = leadership.get_positions();
            status.needed_devices = status.needed_devices.or_else(|| leadership.find_needed_devices(&self.context));
            status.archive.restore.iter_mut().for_each(|restore| leadership.add_tail_progress(now, restore));
            status.archive.space = status.archive.space.or_else(|| leadership.find_copy_shortage(&self.context));
            status.standbys = leadership.list_standbys(&self.context);
            status.spare_faults = leadership.list_spare_faults(&self.context);
            status.backlog = leadership.get_backlog();
            status.write_stall_seconds = leadership.find_write_stall(now).map(|stall| stall.as_secs());
        }
        if !self.context.archive.is_restored() {
            status.needed_devices = self.complete_needed_devices(status.needed_devices.take(), is_online);
        }
        status
    }
}

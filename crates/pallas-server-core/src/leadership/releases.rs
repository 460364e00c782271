//! The releases of the site's nodes, and the site's format level (rule U2).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pallas_wire::compatibility::{FormatLevel, Release};
use pallas_wire::ids::Member;
use pallas_wire::quorum::GENESIS_VOTER_COUNT;

use super::Leadership;
use crate::context::{Context, Session};

impl Leadership {
    /// Proposes `level` as soon as all voters and the ensemble support it, unless the site has it or a higher one. Its
    /// formats are written only after the commit.
    pub fn raise_format_level(&mut self, context: &mut Context, level: FormatLevel) {
        self.reconfiguration.format_level = self.reconfiguration.format_level.max(level);
        self.update_member_level(context);
    }

    /// Tells the selection of sets which level their members must support.
    ///
    /// An upgrade, or a branch of a higher level, replaces members only while enough devices support that level.
    pub(super) fn update_member_level(&mut self, context: &mut Context) {
        let level = self.proposer.newest_value().membership.format_level;
        let branch_levels = self.proposer.unproposed_branches.values().map(|value| value.membership.format_level);
        let target = branch_levels.fold(self.reconfiguration.format_level, FormatLevel::max);
        let is_feasible = context.presence.count_devices_for_level(target) >= GENESIS_VOTER_COUNT;
        if self.is_restore_point_committed() {
            self.reconfiguration.format_level = if is_feasible { level.max(target) } else { level };
        }
        context.presence.set_format_level(self.value().membership.format_level);
        context.presence.member_format_level = level.max(self.reconfiguration.format_level);
    }

    /// Returns whether the next proposal can raise the level, because every device that has to store it can.
    pub(super) fn can_raise_format_level(&self, context: &Context) -> bool {
        let (value, level) = (self.value(), self.reconfiguration.format_level);
        let ensemble = value.extents.last().into_iter().flat_map(|extent| extent.ensemble.members.iter().copied());
        level > value.membership.format_level
            && value
                .membership
                .iter_voters()
                .chain(ensemble)
                .all(|member| context.presence.supports_level(member, level))
    }

    /// Returns the level of the epoch's first value, which is one that this build writes. A new site with any node of the
    /// previous release gets that release's level, because its spares may be as old.
    pub(super) fn select_first_format_level(&self, context: &Context) -> FormatLevel {
        if self.reconfiguration.format_level != FormatLevel::UNSET {
            return self.reconfiguration.format_level.max(FormatLevel::V0_4);
        }
        let servers = self.list_other_servers(context).into_values().flatten().filter(|release| release.is_supported());
        let devices =
            context.sessions.values().map(|session| session.peer.release).chain(context.presence.iter_releases());
        let older = devices.chain(servers).min().filter(|&release| release < Release::CURRENT);
        older.map_or(context.config.archive.max_format_level, Release::get_format_level)
    }

    /// Other devices than online voters get no heartbeats, so their reports of servers go stale.
    fn iter_voter_sessions<'a>(&'a self, context: &'a Context) -> impl Iterator<Item = &'a Session> {
        let is_current = |member: Member| self.is_online(&member) && self.value().membership.is_voter(&member);
        context.sessions.values().filter(move |session| session.member().is_some_and(is_current))
    }

    /// Lists the servers that are ready to take over.
    pub fn list_standbys(&self, context: &Context) -> Vec<Arc<str>> {
        let unfit = self.list_unfit_servers(context);
        let names = BTreeSet::from_iter(self.iter_voter_sessions(context).flat_map(|session| &session.standbys));
        names.into_iter().filter(|name| !unfit.contains(name)).cloned().collect()
    }

    /// Lists the running servers that are outdated or have a fault.
    pub(super) fn list_unfit_servers(&self, context: &Context) -> Vec<Arc<str>> {
        self.list_outdated_servers(context).into_iter().chain(self.list_spare_faults(context).into_keys()).collect()
    }

    /// Lists the faults that other servers have reported to voters, by the name of the server.
    pub fn list_spare_faults(&self, context: &Context) -> BTreeMap<Arc<str>, Arc<str>> {
        self.iter_voter_sessions(context).flat_map(|session| &session.faulty_servers).cloned().collect()
    }

    /// Lists the servers that voters are connected to. A release is `None` until its report has arrived.
    pub fn list_other_servers(&self, context: &Context) -> BTreeMap<Arc<str>, Option<Release>> {
        let names = self.iter_voter_sessions(context).flat_map(|session| &session.standbys);
        let releases = self.iter_voter_sessions(context).flat_map(|session| &session.other_servers);
        let releases = releases.map(|(name, release)| (name.clone(), Some(*release)));
        names.map(|name| (name.clone(), None)).chain(releases).collect()
    }

    /// Lists the addresses of the running servers of release 0.1, to which no device of a later one connects.
    pub fn list_incompatible_servers(&self, context: &Context) -> BTreeSet<Arc<str>> {
        self.iter_voter_sessions(context).flat_map(|session| &session.incompatible_servers).cloned().collect()
    }

    /// Lists the running servers that are too old to rebuild the site.
    pub(super) fn list_outdated_servers(&self, context: &Context) -> Vec<Arc<str>> {
        let is_outdated = |release: Release| release < self.value().membership.format_level.get_first_release();
        let servers = self.list_other_servers(context).into_iter();
        let names = servers.filter(|(_, release)| release.is_some_and(is_outdated)).map(|(name, _)| name);
        names.chain(self.list_incompatible_servers(context)).collect()
    }
}

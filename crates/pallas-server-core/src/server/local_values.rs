//! The register values of the server's disk and seed directory, as bases of an election and sources of salvage (rules C3
//! and C4).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_wire::ids::{Epoch, LogPoint};
use pallas_wire::register::branch::LostStripes;
use pallas_wire::register::{RegisterValue, Version};

use super::Server;
use crate::local_copy::{LocalValue, StripeList};
use crate::local_state::LocalState;
use crate::succession::election::Election;

impl Server {
    /// Adds a value of the server's disk. It counts like one that a device has reported: only promises or an order adopt it.
    pub fn add_local_value(&mut self, local: LocalValue) {
        if self.bootstrap.is_none() {
            self.discovery.add_binding_value(local);
        }
    }

    /// Adds the values of the seed directory. Without an order, they select neither the history nor the branch.
    pub fn add_seed_values(&mut self, values: Vec<LocalValue>) {
        if self.bootstrap.is_none() {
            self.discovery.add_seed_values(values);
        }
    }

    /// Records which of the added values have lost stripes, for the choice of a rollback's base.
    pub fn record_damaged_states(&mut self, states: &[LocalState]) {
        let (local, damaged) =
            (&mut self.discovery.local_values, states.iter().filter(|state| !state.has_all_stripes()));
        local.damaged_versions = damaged.clone().map(|state| state.value.version()).collect();
        damaged
            .filter(|state| state.manifest.is_none())
            .for_each(|state| _ = local.complete.remove(&state.value.version()));
    }

    /// Starts the salvage of those of `states` that may have writes which the log lacks. The newest must be first.
    pub fn salvage_local_states(&mut self, states: &[LocalState]) {
        if let Some(leadership) = self.leadership.as_mut().filter(|leadership| leadership.is_restored()) {
            leadership.record_local_states(&mut self.context, states);
        }
    }

    /// Has a standby claim an epoch although the serving server is healthy, because only the holder of an epoch salvages.
    /// Returns false, and does nothing, unless it has the sealed history and reaches a quorum.
    pub fn take_over_epoch(&mut self) -> bool {
        let connected = self.list_connected_members();
        let is_ready = self.discovery.value.as_ref().is_some_and(|value| {
            self.standby.prefetcher.get_prefetched_stripes(&value.archive).is_some()
                && value.membership.has_quorum(|voter| connected.contains(voter))
        });
        if !is_ready || self.leadership.is_some() || self.fault.is_some() {
            return false;
        }
        self.election = Election::start_pre_vote(self.context.now, &mut self.discovery, false);
        connected.into_iter().for_each(|member| self.election.record_pre_vote(&mut self.context, member, true));
        self.advance_election();
        true
    }

    /// Records for each path of `destinations` whether its backup belongs on a separate disk, and returns the site's paths
    /// that do.
    pub fn update_backup_paths(&mut self, destinations: &BTreeMap<String, bool>) -> BTreeSet<String> {
        self.context.presence.record_backup_paths(destinations);
        self.context.presence.backup_paths() | self.standby.prefetcher.presence().backup_paths()
    }

    /// Returns the newest value of the branch that this server follows.
    pub fn get_followed_value(&self) -> Option<Arc<RegisterValue>> {
        self.leadership.as_ref().map(|leadership| leadership.value()).or(self.discovery.value.as_ref()).cloned()
    }

    /// Returns the stripes of `value`, on this disk or not, while this server serves with its manifest.
    pub fn list_value_stripes(&self, value: &RegisterValue) -> Option<StripeList> {
        self.context.archive.list_committed_stripes(value.archive.manifest.as_ref()?.hash())
    }

    /// Returns the genesis hash of the history that this server follows, and its newest certified epoch.
    pub fn get_followed_epoch(&self) -> (Hash, Epoch) {
        (self.discovery.genesis().unwrap_or_default(), self.discovery.epochs.certified)
    }

    /// Returns the server's epoch if the record store has every write saved in it and before it, even without a quorum.
    pub fn get_restored_epoch(&self) -> Option<Epoch> {
        self.leadership.as_ref().filter(|leadership| leadership.is_restored()).map(|leadership| leadership.epoch())
    }

    /// Returns the epoch of [`Self::get_restored_epoch`], and the end of its saved log.
    pub fn get_saved_point(&self) -> Option<(Epoch, LogPoint)> {
        self.leadership.as_ref().and_then(|leadership| Some((leadership.epoch(), leadership.get_saved_point()?)))
    }

    /// Iterates over the complete local values that are older than `value` and have another manifest, newest first.
    pub(super) fn iter_older_local_values(
        &self,
        value: &RegisterValue,
    ) -> impl Iterator<Item = &Arc<RegisterValue>> + use<'_> {
        let older = self.discovery.local_values.complete.range(..value.version()).map(|(_, local)| local);
        let root = value.archive.manifest.clone();
        older.rev().filter(move |local| local.archive.manifest != root)
    }

    /// Returns a position up to which a rollback from `value` to `base` keeps every write.
    pub(super) fn find_rollback_position(&self, value: &RegisterValue, base: Version) -> WritePosition {
        let known = self.discovery.local_values.complete.values().chain(&self.discovery.older_value);
        let known = known.chain(self.discovery.iter_retained_values(&self.context));
        let prefixes =
            known.filter(|known| known.version() <= base && known.version().epoch.branch() == base.epoch.branch());
        let sealed = prefixes.map(|known| known.archive.sealed.write).max().unwrap_or_default();
        sealed.min(value.find_shared_position(base.epoch.branch()))
    }

    /// Returns an undamaged local value if a rollback to it loses fewer sealed writes than giving up `lost` may.
    pub(super) fn find_rollback_value(&self, value: &RegisterValue, lost: &LostStripes) -> Option<&Arc<RegisterValue>> {
        let lost_count: u64 = lost.segment_ranges.iter().map(|range| range.end().0 + 1 - range.start().0).sum();
        self.iter_older_local_values(value)
            .find(|local| !self.discovery.local_values.damaged_versions.contains(&local.version()))
            .filter(|local| value.archive.sealed.write.0.saturating_sub(local.archive.sealed.write.0) < lost_count)
    }
}

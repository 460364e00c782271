//! Which values of the server's disk and seed directory count like those that devices report (rule C3).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_wire::acceptor_message::DeviceReport;
use pallas_wire::ids::BranchId;
use pallas_wire::register::{RegisterValue, Version};

use super::discovery::Discovery;
use crate::local_copy::LocalValue;

#[derive(Debug, Default)]
pub(crate) struct LocalValues {
    /// The values of the followed history that were stored together with all their stripes.
    pub complete: BTreeMap<Version, Arc<RegisterValue>>,
    /// Those of `complete` that have since lost a stripe.
    pub damaged_versions: BTreeSet<Version>,
}

#[derive(Debug, Default)]
pub(crate) struct SeedValues {
    /// The values of every history and branch.
    values: BTreeMap<(Version, Hash, bool), LocalValue>,
    /// Whether a device, the server's own disk or an order has selected a branch. Until then, the server assumes that of
    /// the seed, so that its status can name the devices that it needs.
    is_branch_selected: bool,
}

impl Discovery {
    pub(super) fn get_branch(&self) -> Option<(Hash, BranchId)> {
        self.membership.as_ref().map(|membership| (membership.genesis, membership.version.epoch.branch()))
    }

    /// Adds a value that may select the history and the branch.
    pub fn add_binding_value(&mut self, local: LocalValue) {
        self.seed.is_branch_selected = true;
        self.record_local_value(local);
        self.record_seed_values();
    }

    pub fn add_seed_values(&mut self, values: Vec<LocalValue>) {
        let get_key = |local: &LocalValue| (local.summary.version, local.summary.genesis, local.summary.is_complete);
        self.seed.values.extend(values.into_iter().map(|local| (get_key(&local), local)));
        if let Some(newest) = self.seed.values.values().next_back().filter(|_| !self.is_branch_selected()) {
            self.record_local_value(newest.clone());
        }
        self.record_seed_values();
    }

    /// Returns the seed's newest value, if it is of a later branch than the selected one. Only an order adopts it.
    pub fn find_later_seed_value(&self) -> Option<&LocalValue> {
        let known = self.membership.as_ref()?;
        let mut values = self.seed.values.values();
        values.rfind(|local| local.summary.genesis == known.genesis && local.summary.version > known.version)
    }

    /// Lets the first device with a history select the branch. Returns whether the server has assumed another one.
    pub(super) fn select_branch(&mut self, report: &DeviceReport) -> bool {
        let Some(genesis) = report.genesis.filter(|_| !self.is_branch_selected()) else { return false };
        self.seed.is_branch_selected = true;
        self.get_branch().is_some_and(|assumed| assumed != (genesis, report.epochs.certified.branch()))
    }

    /// Records the seed's values of the selected branch, and those of earlier branches for salvage.
    pub(super) fn record_seed_values(&mut self) {
        let Some(known) = self.membership.as_ref().map(|membership| membership.version) else { return };
        let is_usable = |version: Version| version.epoch.branch() == known.epoch.branch() || version < known;
        let values = self.seed.values.values().filter(|local| is_usable(local.summary.version));
        Vec::from_iter(values.cloned()).into_iter().for_each(|local| self.record_local_value(local));
    }

    fn is_branch_selected(&self) -> bool {
        self.seed.is_branch_selected || self.is_genesis_pinned
    }

    fn record_local_value(&mut self, local: LocalValue) {
        if self.genesis().is_some_and(|genesis| genesis != local.summary.genesis) {
            return;
        }
        if local.summary.is_complete {
            self.local_values.complete.insert(local.value.version(), local.value.clone());
        }
        self.record_value(local.value);
    }
}

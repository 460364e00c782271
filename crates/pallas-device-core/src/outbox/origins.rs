//! The branch of the log in which each write was accepted, and to whose positions its versions refer (rule F7).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pallas_codec::entry::WritePosition;
use pallas_wire::erasure::BranchPosition;
use pallas_wire::ids::{BranchId, Epoch};
use pallas_wire::write::Write;

use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const ROW_KEY: &[u8] = b"origins";
const EPOCH_ROW_KEY: &[u8] = b"branch epoch";

#[derive(Debug, Default)]
pub struct Origins {
    /// Each branch that the device has left, by the end of its outbox at that time.
    branches: BTreeMap<u64, BranchId>,
    /// The position up to which the current log equals each of them. `None` while the server's answer is awaited.
    shared_positions: BTreeMap<BranchId, Option<WritePosition>>,
    /// An epoch with the tag of the current branch. The head of the outbox has only the generation.
    branch_epoch: Epoch,
}

impl Origins {
    pub(super) fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        Ok(Self {
            branches: load_row(storage, Table::ClientState, ROW_KEY)?.unwrap_or_default(),
            branch_epoch: load_row(storage, Table::ClientState, EPOCH_ROW_KEY)?.unwrap_or_default(),
            ..Self::default()
        })
    }

    pub(super) fn get_branch(&self, generation: u16) -> BranchId {
        let number = if self.branch_epoch.generation == generation { self.branch_epoch.number } else { 0 };
        Epoch { generation, number }.branch()
    }

    pub(super) fn record_epoch(&mut self, storage: &mut dyn Storage, epoch: Epoch) -> Result<(), StorageError> {
        if self.get_branch(epoch.generation) == epoch.branch() {
            return Ok(());
        }
        self.branch_epoch = epoch;
        store_row(storage, Table::ClientState, EPOCH_ROW_KEY, &epoch)
    }

    pub(super) fn leave_branch(
        &mut self,
        storage: &mut dyn Storage,
        branch: BranchId,
        outbox_indexes: Range<u64>,
    ) -> Result<(), StorageError> {
        self.branches.entry(outbox_indexes.end).or_insert(branch);
        self.branches.retain(|&end_index, _| end_index > outbox_indexes.start);
        store_row(storage, Table::ClientState, ROW_KEY, &self.branches)
    }

    pub fn end_session(&mut self) {
        self.shared_positions.clear();
    }

    /// Returns those of `other_branches` and of the branches of the writes from `start_index` whose shared positions this
    /// session has not asked for. The caller must ask.
    pub fn take_unasked_branches(
        &mut self,
        start_index: u64,
        other_branches: BTreeSet<BranchId>,
    ) -> BTreeSet<BranchId> {
        let mut branches = other_branches;
        branches.extend(self.branches.range(start_index + 1..).map(|(_, &branch)| branch));
        branches.retain(|branch| !self.shared_positions.contains_key(branch));
        self.shared_positions.extend(branches.iter().map(|&branch| (branch, None)));
        branches
    }

    pub fn has_all_answers(&self) -> bool {
        self.shared_positions.values().all(Option::is_some)
    }

    pub fn record_shared_position(&mut self, BranchPosition { branch, position }: BranchPosition) {
        self.shared_positions.insert(branch, Some(position));
    }

    /// Replaces the versions in `write` that name other entries in the current log, and so could hide an unseen write.
    pub(super) fn convert_versions(&self, index: u64, write: &mut Write) {
        let branch = self.branches.range(index + 1..).next();
        let Some(&Some(shared)) = branch.and_then(|(_, branch)| self.shared_positions.get(branch)) else { return };
        write.lower_versions(shared);
    }
}

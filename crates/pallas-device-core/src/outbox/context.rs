//! The state from which the outbox fills the envelope of its next write (rule W1).

use pallas_wire::envelope::{Envelope, OutboxId, WriteContext};
use pallas_wire::erasure::BranchPosition;
use pallas_wire::ids::{BranchId, Epoch};
use serde::{Deserialize, Serialize};

use super::Outbox;
use crate::rows::{load_row, store_row, try_store_row};
use crate::storage::{Storage, StorageError, Table};

const ROW_KEY: &[u8] = b"write context";
const EPOCH_ROW_KEY: &[u8] = b"branch epoch";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ContextRow {
    pub outbox_id: OutboxId,
    /// The newest marker that a server has announced.
    pub known_marker: BranchPosition,
    /// The last `known_marker` of each earlier branch that had one.
    pub earlier_markers: Vec<BranchPosition>,
    pub first_session: FirstSession,
}

/// A write that precedes every session belongs to the branch of the first one, and to no earlier one (rule F9).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum FirstSession {
    /// The outbox is older than its context row.
    #[default]
    Unknown,
    Awaited,
    Started {
        branch: BranchId,
        end_index: u64,
    },
}

impl Outbox {
    /// Uses and stores `initial` if the row is missing or damaged.
    pub(super) fn load_context(&mut self, storage: &mut dyn Storage, initial: ContextRow) -> Result<(), StorageError> {
        let stored = load_row(storage, Table::ClientState, ROW_KEY)?;
        let is_missing = stored.is_none();
        self.context = stored.unwrap_or(initial);
        if is_missing {
            try_store_row(storage, Table::ClientState, ROW_KEY, &self.context)?;
        }
        Ok(())
    }

    pub(super) fn load_branch_epoch(&mut self, storage: &dyn Storage) -> Result<(), StorageError> {
        self.branch_epoch = load_row(storage, Table::ClientState, EPOCH_ROW_KEY)?.unwrap_or_default();
        Ok(())
    }

    /// Returns the branch of the newest server.
    pub fn get_branch(&self) -> BranchId {
        self.get_branch_of(self.head.generation)
    }

    fn get_branch_of(&self, generation: u16) -> BranchId {
        let number = if self.branch_epoch.generation == generation { self.branch_epoch.number } else { 0 };
        Epoch { generation, number }.branch()
    }

    pub(super) fn record_epoch(&mut self, storage: &mut dyn Storage, epoch: Epoch) -> Result<(), StorageError> {
        if self.context.first_session == FirstSession::Awaited {
            self.context.first_session =
                FirstSession::Started { branch: epoch.branch(), end_index: self.indexes().end };
            store_row(storage, Table::ClientState, ROW_KEY, &self.context)?;
        }
        if self.get_branch_of(epoch.generation) == epoch.branch() {
            return Ok(());
        }
        self.branch_epoch = epoch;
        store_row(storage, Table::ClientState, EPOCH_ROW_KEY, &epoch)
    }

    /// Gives `envelope`, at `index`, the branch of the first session if it precedes that.
    pub(super) fn complete_branch(&self, index: u64, mut envelope: Envelope) -> Envelope {
        if let FirstSession::Started { branch, end_index } = self.context.first_session
            && index < end_index
        {
            envelope.context.branch = branch;
        }
        envelope
    }

    /// Returns the context of a write that is accepted now, without what depends on its changes.
    pub fn create_context(&self) -> WriteContext {
        WriteContext { branch: self.get_branch(), ..WriteContext::new(self.context.known_marker) }
    }

    pub fn get_earlier_markers(&self) -> &[BranchPosition] {
        &self.context.earlier_markers
    }

    /// Records that the writes from now on are made with knowledge of the markers up to `marker` (rule E4).
    pub fn record_marker(&mut self, storage: &mut dyn Storage, marker: BranchPosition) -> Result<(), StorageError> {
        let known = self.context.known_marker;
        if known.branch == marker.branch && known.position >= marker.position {
            return Ok(());
        }
        if known.branch != marker.branch && known.position.0 > 0 {
            self.context.earlier_markers.push(known);
        }
        self.context.known_marker = marker;
        store_row(storage, Table::ClientState, ROW_KEY, &self.context)
    }
}

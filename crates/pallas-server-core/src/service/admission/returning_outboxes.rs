//! The writes that devices have accepted in another branch. They wait while that branch is salvaged (rule F4), and are
//! listed conflicts once it is closed (rule F9).

use std::collections::{BTreeMap, BTreeSet};

use pallas_wire::ids::{BranchId, ConnectionId};

use crate::service::offer_queue::OfferedWrite;

#[derive(Debug, Default)]
pub struct ReturningOutboxes {
    /// Whether those writes wait.
    pub(super) is_held: bool,
    /// Whether a connection has offered its first such write since the last [`Self::take_arrival`].
    has_arrival: bool,
    connections: BTreeSet<ConnectionId>,
    /// A device of release 0.4 names a branch only at the start of its backlog, so all of that counts as from there.
    legacy_branches: BTreeMap<ConnectionId, BranchId>,
}

impl ReturningOutboxes {
    pub fn start_legacy_backlog(&mut self, connection: ConnectionId, branch: BranchId) {
        self.legacy_branches.insert(connection, branch);
    }

    pub fn finish_legacy_backlog(&mut self, connection: ConnectionId) {
        self.legacy_branches.remove(&connection);
    }

    /// Returns the other branch of a write from `connection`. Its envelope names `envelope_branch`, if that is another.
    pub(super) fn record_write(
        &mut self,
        connection: ConnectionId,
        envelope_branch: Option<BranchId>,
    ) -> Option<BranchId> {
        let branch = envelope_branch.or_else(|| self.legacy_branches.get(&connection).copied())?;
        if self.connections.insert(connection) {
            (self.is_held, self.has_arrival) = (true, true);
        }
        Some(branch)
    }

    pub fn take_arrival(&mut self) -> bool {
        std::mem::take(&mut self.has_arrival)
    }

    pub(super) fn holds_write(&self, offered: &OfferedWrite) -> bool {
        self.is_held && offered.is_returning
    }

    pub(super) fn remove_connection(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
        self.legacy_branches.remove(&connection);
    }
}

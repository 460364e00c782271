//! Rules R1 and W1 as a type: nothing leaves a device before the transaction that caused it is durable.

use pallas_wire::ids::ConnectionId;
use pallas_wire::message::DeviceMessage;

use crate::storage::{StorageError, Transaction};
use crate::{BlockJob, Event, PeerOutput};

/// The output of a transaction that has not committed. Only [`Self::persist`] releases it.
#[must_use = "the transaction must be committed, and its output sent"]
pub struct Ready(pub(crate) Output);

pub struct Output {
    pub messages: Vec<(ConnectionId, DeviceMessage)>,
    pub events: Vec<Event>,
    /// The driver must close these connections.
    pub closed_connections: Vec<ConnectionId>,
    pub peers: PeerOutput,
    pub block_job: Option<BlockJob>,
}

impl Ready {
    pub fn persist(self, transaction: &mut impl Transaction) -> Result<Output, StorageError> {
        transaction.commit().map(|()| self.0)
    }
}

//! What the relay needs of the client.

use super::Client;
use crate::outbox::Outbox;
use crate::storage::{Storage, StorageError};

impl Client {
    pub(crate) fn get_outbox(&self) -> &Outbox {
        &self.outbox
    }

    /// Records that a carrier may deliver the writes below `end_index`. Like offered ones, they can no longer change, and
    /// the next session asks whether they are saved (rule W3).
    pub(crate) fn record_copied_writes(
        &mut self,
        storage: &mut dyn Storage,
        end_index: u64,
    ) -> Result<(), StorageError> {
        self.offered_end_index = self.offered_end_index.max(end_index);
        self.outbox.record_offers(storage, end_index)
    }
}

//! An app's read of one subscription.
//!
//! A record with a saved own edit has no version that names its value until the subscription has reached that edit.
//! Online, the read briefly waits for that.

use pallas_codec::entry::WritePosition;
use pallas_wire::client_message::SiteState;
use pallas_wire::time::Instant;

use super::Client;
use super::app_reads::FALLBACK_TIMEOUT;
use crate::cache::Slot;
use crate::storage::{Storage, StorageError};
use crate::{ClientError, Consistency, Event, Read, ReadId, ReadOutput, ReadValue};

#[derive(Debug)]
pub(super) struct SubscriptionRead {
    read_id: ReadId,
    name: String,
    read: Read,
    edit_position: WritePosition,
    deadline: Instant,
}

impl Client {
    pub(super) fn start_subscription_read(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        read_id: ReadId,
        name: String,
        read: Read,
    ) -> Result<(), StorageError> {
        let result = match read.consistency {
            Consistency::Confirmed => Err(ClientError::InvalidRequest(
                "`subscription` is answered on the device; omit it or `consistency=confirmed`".into(),
            )),
            _ if self.start_local_totals(storage, read_id, &read)? => return Ok(()),
            _ => ClientError::split_storage_error(self.query_subscription(storage, &name, &read))?,
        };
        if let Ok(ReadOutput { value: ReadValue::Records(page), .. }) = &result
            && let Some(edit_position) = page.items.iter().filter_map(|record| record.edit_position).max()
            && let Some(slot) = self.find_lagging_subscription(&name, edit_position)
        {
            if !self.request_frame(slot) {
                self.subscriptions.request_update(now, &self.cache, slot);
            }
            let deadline = now + FALLBACK_TIMEOUT.min(read.timeout);
            self.subscription_reads.push(SubscriptionRead { read_id, name, read, edit_position, deadline });
        } else {
            self.events.push_back(Event::ReadFinished { read_id, result });
        }
        Ok(())
    }

    /// Answers the reads that wait no longer, and returns the next deadline.
    pub(super) fn finish_subscription_reads(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
    ) -> Result<Option<Instant>, StorageError> {
        for waiting in std::mem::take(&mut self.subscription_reads) {
            if now < waiting.deadline && self.find_lagging_subscription(&waiting.name, waiting.edit_position).is_some()
            {
                self.subscription_reads.push(waiting);
                continue;
            }
            let result = self.query_subscription(storage, &waiting.name, &waiting.read);
            let result = ClientError::split_storage_error(result)?;
            self.events.push_back(Event::ReadFinished { read_id: waiting.read_id, result });
        }
        Ok(self.subscription_reads.iter().map(|waiting| waiting.deadline).min())
    }

    /// Returns the slot of the subscription `name` if a server has yet to bring it to `position`.
    fn find_lagging_subscription(&self, name: &str, position: WritePosition) -> Option<Slot> {
        let slot = self.cache.find_slot(name).filter(|_| self.get_site_state() == Some(SiteState::Serving))?;
        let (_, snapshot) = self.cache.subscriptions[&slot].get_complete_state()?;
        (snapshot.position < position).then_some(slot)
    }
}

//! Keeps the subscriptions current while the device has a server.

use pallas_wire::client_message::SiteState;
use pallas_wire::time::Instant;

use super::Client;
use super::reads::Answer;
use crate::cache::Slot;
use crate::storage::{Storage, StorageError, Table};
use crate::{ClientError, ReadId};

impl Client {
    /// Sends the reads that are due, and returns the time of the next.
    pub(super) fn poll_subscriptions(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
    ) -> Result<Option<Instant>, StorageError> {
        if self.get_site_state() != Some(SiteState::Serving) {
            return Ok(None);
        }
        loop {
            let outdated = self
                .cache
                .subscriptions
                .iter()
                .filter(|(_, subscription)| subscription.needs_read(self.get_saved_position()));
            match outdated.map(|(&slot, subscription)| (subscription.next_poll_time, slot)).min() {
                Some((poll_time, slot)) if poll_time <= now => self.poll_subscription(now, storage, slot)?,
                next_poll => return Ok(next_poll.map(|(poll_time, _)| poll_time)),
            }
        }
    }

    /// Returns whether a subscription has every write that the device knows of, and so waits for the next.
    pub(super) fn has_current_subscription(&self) -> bool {
        let mut states = self.cache.subscriptions.values().filter_map(|subscription| subscription.get_complete_state());
        states.any(|(_, snapshot)| snapshot.position >= self.get_saved_position())
    }

    fn poll_subscription(&mut self, now: Instant, storage: &mut dyn Storage, slot: Slot) -> Result<(), StorageError> {
        if self.cache.get_subscription_mut(slot).postpone_while_full(now, storage.available_bytes(Table::Subscribed)) {
            return Ok(());
        }
        let selection = self.cache.subscriptions[&slot].selection.clone();
        match ClientError::split_storage_error(self.resolve_selection(storage, selection, false))? {
            Ok((selector, index_version)) => {
                self.cache.set_selector(storage, slot, selector, index_version)?;
                let read_id = self.send_read(self.cache.subscriptions[&slot].create_query(), None);
                self.cache.get_subscription_mut(slot).read_id = Some(read_id);
            }
            Err(error) => self.cache.get_subscription_mut(slot).record_failure(now, error),
        }
        Ok(())
    }

    pub(super) fn handle_subscription_answer(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        read_id: ReadId,
        answer: Result<Answer, ClientError>,
    ) -> Result<(), StorageError> {
        let mut subscriptions = self.cache.subscriptions.iter_mut();
        let Some((&slot, subscription)) = subscriptions.find(|(_, subscription)| subscription.read_id == Some(read_id))
        else {
            return Ok(());
        };
        subscription.read_id = None;
        match answer {
            Err(error) => subscription.record_failure(now, error),
            Ok(answer) if !self.can_overlay(&answer) => {}
            Ok(answer) => self.cache.apply_page(now, storage, slot, answer.result, answer.snapshot)?,
        }
        Ok(())
    }
}

//! Keeps the subscriptions current while the device has a server.

use pallas_wire::client_message::SiteState;
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::query::{Query, QueryResult};
use pallas_wire::time::Instant;

use super::Client;
use super::observation::{Evidence, Observation};
use super::reads::Purpose;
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
        if self.cache.get_subscription_mut(slot).postpone_while_full(now) {
            return Ok(());
        }
        let selection = self.cache.subscriptions[&slot].selection.clone();
        match ClientError::split_storage_error(self.resolve_selection(storage, selection, false))? {
            Ok(selector) => {
                if !self.cache.set_selector(storage, slot, selector)? {
                    return self.cache.record_failure(now, storage, slot, ClientError::StorageFull);
                }
                let read_id = self.send_read(self.cache.subscriptions[&slot].create_query(), Purpose::Subscription);
                self.cache.get_subscription_mut(slot).read_id = Some(read_id);
            }
            Err(error) => {
                self.reset_blocking_subscription(storage, slot)?;
                self.cache.record_failure(now, storage, slot, error)?
            }
        }
        Ok(())
    }

    /// Resets a subscription that lacks the definition of its index if a full outbox waits for it, because that definition
    /// may have no space until the outbox drains.
    fn reset_blocking_subscription(&mut self, storage: &mut dyn Storage, slot: Slot) -> Result<(), StorageError> {
        let definitions = self.cache.find_slot(INDEX_COLLECTION).map(|slot| &self.cache.subscriptions[&slot]);
        if definitions.is_some_and(|definitions| definitions.error == Some(ClientError::StorageFull))
            && self.is_outbox_awaiting(storage, slot)?
        {
            self.cache.release_entries(storage, slot)?;
            self.cache.get_subscription_mut(slot).error = Some(ClientError::StorageFull);
        }
        Ok(())
    }

    pub(super) fn handle_subscription_answer(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        read_id: ReadId,
        query: &Query,
        answer: Result<Option<Observation>, ClientError>,
    ) -> Result<(), StorageError> {
        let is_fetch = matches!(query, Query::Get { .. });
        if let (true, Ok(Some(observation))) = (is_fetch, &answer) {
            self.store_states(storage, observation)?;
        }
        let mut subscriptions = self.cache.subscriptions.iter_mut();
        let Some((&slot, subscription)) = subscriptions.find(|(_, subscription)| subscription.read_id == Some(read_id))
        else {
            return Ok(());
        };
        subscription.read_id = None;
        let observation = match answer {
            Err(error) => return self.cache.record_failure(now, storage, slot, error),
            Ok(None) => {
                subscription.schedule_poll(now, false);
                return Ok(());
            }
            Ok(Some(_)) if is_fetch => return Ok(()),
            Ok(Some(observation)) => observation,
        };
        if let QueryResult::Matches(_, index) | QueryResult::Updates(_, Some(index)) = &observation.result
            && subscription.progress.as_ref().is_some_and(|progress| progress.selector.index() != Some(index))
        {
            // The subscription starts anew once the device has the new definition.
            self.reset_blocking_subscription(storage, slot)?;
            self.cache.get_subscription_mut(slot).schedule_poll(now, false);
            return Ok(());
        }
        if let (Some(_), Some(Evidence::Page { range, .. })) = (&subscription.size_check, &observation.evidence) {
            return self.cache.measure_page(storage, slot, observation.entries.values(), range.last.clone());
        }
        // The subscription keeps its older records until the outbox or another app has returned the space that it took.
        let is_complete = self.cache.subscriptions[&slot].get_complete_state().is_some();
        if (storage.has_excess_outbox() || (is_complete && storage.is_limited_by_disk()))
            && !observation.entries.is_empty()
            && !self.cache.has_space_for_page(storage, observation.entries.values())?
            && !self.is_outbox_awaiting(storage, slot)?
        {
            // An app that fills the disk also takes the reserve for seals, which a growing subscription cannot.
            if !storage.has_excess_outbox() && storage.available_bytes(Table::Fragments) > 0 {
                self.cache.abandon_larger_subscription(storage, slot)?;
            }
            let subscription = self.cache.get_subscription_mut(slot);
            subscription.error = Some(ClientError::StorageFull);
            subscription.schedule_poll(now, false);
            return Ok(());
        }
        self.store_subscription_page(now, storage, slot, query, &observation)
    }

    fn store_subscription_page(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        slot: Slot,
        query: &Query,
        observation: &Observation,
    ) -> Result<(), StorageError> {
        // The page is requested again once the copies that it outdates are fetched.
        let (mut last_fetch_id, mut outdated_keys) = (None, Vec::new());
        for key in self.reconcile_cache(storage, query, observation)?.outdated {
            let entry = self.cache.load_entry(storage, &key)?;
            if self.cache.get_subscription_mut(slot).record_omission(&entry, observation.snapshot) {
                outdated_keys.push(key);
            }
        }
        for key in outdated_keys.into_iter().take(self.reads.count_free_fetches(0)) {
            last_fetch_id = Some(self.send_read(Query::Get { key }, Purpose::Subscription));
        }
        if last_fetch_id.is_some() {
            self.cache.get_subscription_mut(slot).read_id = last_fetch_id;
            return Ok(());
        }
        // Reconciling one record may have evicted the newer state of another.
        if !self.find_overtaken_keys(storage, observation)?.is_empty() {
            self.cache.get_subscription_mut(slot).schedule_poll(now, false);
            return Ok(());
        }
        self.cache.advance_subscription(now, slot, &observation.result, observation.snapshot);
        if let Some(Evidence::Page { range, position, .. }) = &observation.evidence
            && range.after.is_none()
        {
            self.cache.hold_newer_entries(storage, &range.selector, *position)?;
            if self.cache.subscriptions[&slot].progress.is_some()
                && !self.find_overtaken_keys(storage, observation)?.is_empty()
            {
                return self.cache.release_entries(storage, slot);
            }
        }
        self.store_states(storage, observation)?;
        self.cache.store_progress(storage, slot, !observation.entries.is_empty())
    }
}

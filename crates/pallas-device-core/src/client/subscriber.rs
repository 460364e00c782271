//! Carries the queries of [`Subscriptions`] to the server, and their pages into the cache.

use pallas_wire::client_message::SiteState;
use pallas_wire::query::Query;
use pallas_wire::time::Instant;

use super::Client;
use super::observation::Observation;
use super::reads::Purpose;
use crate::storage::{Storage, StorageError};
use crate::subscriptions::{Context, Page, PageOutcome, Step, Subscriptions};
use crate::{ClientError, ReadId};

impl Client {
    /// Sends the reads that are due and stores a slice of a snapshot. Returns when more is due.
    pub(super) fn poll_subscriptions(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
    ) -> Result<Option<Instant>, StorageError> {
        self.follow_descriptors(storage)?;
        let poll_time = self.send_subscription_reads(now, storage)?;
        let download_time = self.continue_downloads(now, storage)?;
        let attachment_time = self.update_held_attachments(now, storage)?;
        self.send_snapshot_receipts();
        Ok([poll_time, download_time, attachment_time].into_iter().flatten().min())
    }

    fn send_subscription_reads(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
    ) -> Result<Option<Instant>, StorageError> {
        if self.get_site_state() != Some(SiteState::Serving) {
            return Ok(None);
        }
        let saved_position = self.get_saved_position();
        loop {
            let (subscriptions, mut context) = self.borrow_subscriptions(now, storage);
            let (slot, read_id) = match subscriptions.poll_step(&mut context, saved_position)? {
                Step::Wait(deadline) => return Ok(deadline),
                Step::Send(slot, Query::Snapshot(query)) => (slot, self.request_slice(slot, *query)),
                Step::Send(slot, query) => (slot, self.send_read(query, Purpose::Subscription)),
            };
            self.subscriptions.await_read(&self.cache, slot, read_id);
        }
    }

    /// Returns whether the answer was a page that is now stored.
    pub(super) fn handle_subscription_answer(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        read_id: ReadId,
        query: &Query,
        answer: Result<Option<Observation>, ClientError>,
    ) -> Result<bool, StorageError> {
        if let (Query::Get { .. }, Ok(Some(observation))) = (query, &answer) {
            self.store_states(storage, observation)?;
        }
        let (subscriptions, mut context) = self.borrow_subscriptions(now, storage);
        let Some(page) = subscriptions.handle_answer(&mut context, read_id, answer)? else { return Ok(false) };
        if self.fetch_omitted_copies(storage, query, &page)? {
            return Ok(false);
        }
        let outcome = self.store_subscription_page(storage, &page)?;
        let is_stored = matches!(outcome, PageOutcome::Stored);
        let state = self.cache.subscriptions[&page.slot].get_complete_state();
        if is_stored && state.is_some_and(|(_, snapshot)| snapshot.position >= page.observation.snapshot.position) {
            self.ages.record_current(now, page.slot);
        }
        let (subscriptions, mut context) = self.borrow_subscriptions(now, storage);
        subscriptions.finish_page(&mut context, &page, outcome);
        Ok(is_stored)
    }

    pub(super) fn borrow_subscriptions<'a>(
        &'a mut self,
        now: Instant,
        storage: &'a mut dyn Storage,
    ) -> (&'a mut Subscriptions, Context<'a>) {
        let has_snapshots = self.legacy_server.is_none();
        (&mut self.subscriptions, Context { now, storage, cache: &mut self.cache, outbox: &self.outbox, has_snapshots })
    }

    /// Fetches the copies that `page` outdates without their newer state, and returns whether there are any. The page is
    /// then requested again.
    fn fetch_omitted_copies(
        &mut self,
        storage: &mut dyn Storage,
        query: &Query,
        &Page { slot, ref observation, .. }: &Page,
    ) -> Result<bool, StorageError> {
        let outdated_keys = self.reconcile_cache(storage, query, observation)?;
        let copies = outdated_keys.iter().map(|key| self.cache.load_entry(storage, key)).collect::<Result<_, _>>()?;
        let keys = self.subscriptions.select_fetches(&self.cache, slot, copies, observation.snapshot);
        let has_fetches = !keys.is_empty();
        for key in keys.into_iter().take(self.reads.count_free_fetches(0)) {
            let read_id = self.send_read(Query::Get { key }, Purpose::Subscription);
            self.subscriptions.await_read(&self.cache, slot, read_id);
        }
        Ok(has_fetches)
    }

    /// Stores the records of `page` and the subscription's progress in one transaction.
    fn store_subscription_page(
        &mut self,
        storage: &mut dyn Storage,
        &Page { slot, ref observation, ref next_phase }: &Page,
    ) -> Result<PageOutcome, StorageError> {
        // Reconciling one record may have evicted the newer state of another.
        if !self.find_overtaken_keys(storage, observation)?.is_empty() {
            return Ok(PageOutcome::Overtaken);
        }
        self.cache.get_subscription_mut(slot).enter_phase(next_phase.clone());
        if let Some(range) = observation.get_range().filter(|range| range.after.is_none()) {
            self.cache.hold_newer_entries(storage, &range.selector, observation.snapshot.position)?;
            if self.cache.subscriptions[&slot].progress.is_some()
                && !self.find_overtaken_keys(storage, observation)?.is_empty()
            {
                return self.cache.release_entries(storage, slot).map(|()| PageOutcome::Overtaken);
            }
        }
        self.store_states(storage, observation)?;
        self.cache.store_progress(storage, slot, !observation.entries.is_empty()).map(|()| PageOutcome::Stored)
    }
}

//! The state machine that keeps a device's subscriptions current.
//!
//! | Part | Job |
//! |---|---|
//! | [`Cache`] | Stores the selections, their records, and how far each has got |
//! | [`polling`] | The protocol: which query is due when, and to which [`Phase`] its answer leads |
//! | [`download`] | Reassembles a snapshot, which answers many consecutive queries |
//! | [`space`] | The policy for a full store. It sees only records and sizes, and no message |
//!
//! The machine stores no record. It returns a [`Page`], which the client passes through the same checks as every other
//! answer (rules W4 and W5), and is then told the [`PageOutcome`].

mod download;
mod polling;
mod space;

use std::collections::BTreeMap;

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::query::{Query, QueryResult, Selection};
use pallas_wire::time::Instant;

pub(crate) use self::download::Download;
use self::polling::Poll;
use crate::cache::{Cache, CacheEntry, Phase, Slot, Snapshot};
use crate::client::Observation;
use crate::outbox::Outbox;
use crate::storage::{Storage, StorageError};
use crate::{ClientError, ReadId};

/// What the machine works on during one call.
pub(crate) struct Context<'a> {
    pub now: Instant,
    pub storage: &'a mut dyn Storage,
    pub cache: &'a mut Cache,
    pub outbox: &'a Outbox,
    /// Whether the server sends snapshots.
    pub has_snapshots: bool,
}

pub(crate) enum Step {
    /// The client sends the query, and calls [`Subscriptions::await_read`].
    Send(Slot, Query),
    /// Nothing is due before this time, or else before the next input.
    Wait(Option<Instant>),
}

/// Records for one subscription, for which the store has space.
pub(crate) struct Page {
    pub slot: Slot,
    pub observation: Observation,
    /// The subscription's phase once the records are stored. `None` if it has been reset since the request.
    pub next_phase: Option<Phase>,
}

pub(crate) enum PageOutcome {
    Stored,
    /// The device has shown a newer state of one of the records, and no longer has it.
    Overtaken,
}

#[derive(Debug, Default)]
pub(crate) struct Subscriptions {
    polls: BTreeMap<Slot, Poll>,
}

impl Subscriptions {
    /// Creates, replaces or removes the subscription `name`. An unchanged one is retried at once.
    pub fn set_selection(
        &mut self,
        storage: &mut dyn Storage,
        cache: &mut Cache,
        name: &str,
        selection: Option<Selection>,
    ) -> Result<(), ClientError> {
        for slot in cache.set_subscription(storage, name, selection)? {
            self.get_poll(cache, slot).next_time = Instant::default();
        }
        Ok(())
    }

    pub fn end_session(&mut self) {
        self.polls.values_mut().for_each(|poll| (poll.read_id, poll.next_time) = Default::default());
    }

    /// Returns the next step for a serving server that has saved the writes up to `saved_position`.
    pub fn poll_step(&mut self, context: &mut Context, saved_position: WritePosition) -> Result<Step, StorageError> {
        loop {
            let outdated =
                context.cache.subscriptions.iter().filter(|(_, subscription)| subscription.is_behind(saved_position));
            // A load may need the space of the subscriptions that have ended.
            let outdated =
                outdated.filter(|(_, subscription)| subscription.progress.is_some() || !context.cache.is_scanning());
            let polls = outdated.filter_map(|(&slot, _)| {
                let poll = self.get_poll(context.cache, slot);
                poll.read_id.is_none().then_some((poll.next_time, slot))
            });
            match polls.min() {
                Some((time, slot)) if time <= context.now => {
                    if self.start_poll(context, slot)? {
                        return Ok(Step::Send(slot, create_query(context, slot, saved_position)?));
                    }
                }
                next_poll => return Ok(Step::Wait(next_poll.map(|(time, _)| time))),
            }
        }
    }

    /// Has the subscription in `slot` send no query until the answer to `read_id`.
    pub fn await_read(&mut self, cache: &Cache, slot: Slot, read_id: ReadId) {
        self.get_poll(cache, slot).read_id = Some(read_id);
    }

    /// Returns whether the next slice of `download`, whose read is `read_id`, can be stored now.
    pub fn is_awaiting(&self, download: &Download, read_id: ReadId) -> bool {
        download.get_slot().is_none_or(|slot| self.polls.get(&slot).is_some_and(|poll| poll.read_id == Some(read_id)))
    }

    /// Has the subscription that awaits `read_id` send a new query.
    pub fn cancel_read(&mut self, read_id: ReadId) {
        self.polls.values_mut().for_each(|poll| _ = poll.read_id.take_if(|awaited_id| *awaited_id == read_id));
    }

    /// Takes note that the snapshot of `read_id` exceeds its limit. It has a `size` if the server has measured all of it.
    pub fn refuse_load(
        &mut self,
        context: &mut Context,
        read_id: ReadId,
        size: Option<u64>,
    ) -> Result<(), StorageError> {
        self.take_awaiting_slot(context.cache, read_id).map_or(Ok(()), |slot| space::refuse_load(context, slot, size))
    }

    /// Makes the next poll due, because an app waits for it.
    pub fn request_update(&mut self, now: Instant, cache: &Cache, slot: Slot) {
        self.get_poll(cache, slot).request_poll(now);
    }

    /// Takes the answer to `read_id`, which is `None` if it is unusable. Returns the page to store, if there is one.
    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        read_id: ReadId,
        answer: Result<Option<Observation>, ClientError>,
    ) -> Result<Option<Page>, StorageError> {
        let Some(slot) = self.take_awaiting_slot(context.cache, read_id) else { return Ok(None) };
        let observation = match answer {
            Err(error) => return self.record_failure(context, slot, error).map(|()| None),
            Ok(None) => return Ok(self.retry_later(context, slot)),
            Ok(Some(Observation { result: QueryResult::Record(_), .. })) => return Ok(None),
            Ok(Some(observation)) => observation,
        };
        let progress = context.cache.subscriptions[&slot].progress.as_ref();
        if let Some(index) = observation.result.get_index()
            && progress.is_some_and(|progress| progress.selector.index() != Some(index))
        {
            // The subscription starts anew once the device has the new definition.
            space::reset_blocking_subscription(context, slot)?;
            return Ok(self.retry_later(context, slot));
        }
        let next_phase = progress.map(|progress| polling::compute_next_phase(&progress.phase, &observation));
        match space::admit_page(context, slot, &observation)? {
            space::Admission::Accepted => Ok(Some(Page { slot, observation, next_phase })),
            space::Admission::Measured => Ok(None),
            space::Admission::Postponed => Ok(self.retry_later(context, slot)),
        }
    }

    /// Returns the keys of those of the `omitted` copies that must be fetched before a page at `snapshot` is stored.
    pub fn select_fetches(
        &mut self,
        cache: &Cache,
        slot: Slot,
        omitted: Vec<CacheEntry>,
        snapshot: Snapshot,
    ) -> Vec<RecordKey> {
        let poll = self.get_poll(cache, slot);
        omitted.into_iter().filter(|entry| poll.record_omission(entry, snapshot)).map(|entry| entry.key).collect()
    }

    pub fn finish_page(&mut self, context: &mut Context, page: &Page, outcome: PageOutcome) {
        let &Page { slot, ref observation, .. } = page;
        if matches!(outcome, PageOutcome::Overtaken) {
            return self.schedule_poll(context, slot, false);
        }
        self.get_poll(context.cache, slot).omitted_copies.clear();
        let state = context.cache.subscriptions[&slot].get_complete_state();
        if state.is_some_and(|(_, snapshot)| snapshot == observation.snapshot) {
            self.schedule_poll(context, slot, !observation.entries.is_empty());
        }
    }

    /// Returns the subscription that has awaited `read_id`, and now awaits nothing.
    fn take_awaiting_slot(&mut self, cache: &Cache, read_id: ReadId) -> Option<Slot> {
        let mut slots = cache.subscriptions.keys().copied();
        slots.find(|&slot| self.get_poll(cache, slot).read_id.take_if(|awaited_id| *awaited_id == read_id).is_some())
    }

    /// Returns whether the subscription in `slot` may send a query now. Otherwise it has scheduled the next attempt.
    fn start_poll(&mut self, context: &mut Context, slot: Slot) -> Result<bool, StorageError> {
        if let Some(time) = context.cache.get_subscription_mut(slot).overflow.find_reload_time(context.now) {
            self.get_poll(context.cache, slot).next_time = time;
            return Ok(false);
        }
        let selection = context.cache.subscriptions[&slot].selection.clone();
        let selector = context.cache.load_selector(context.storage, selection, |_, _| Ok(()));
        let error = match ClientError::split_storage_error(selector)? {
            Ok(selector) => {
                if context.cache.set_selector(context.storage, slot, selector)? {
                    return Ok(true);
                }
                // It starts once the scan has released its earlier records.
                if context.cache.is_scanning() {
                    return Ok(false);
                }
                ClientError::StorageFull
            }
            Err(error) => space::reset_blocking_subscription(context, slot).map(|()| error)?,
        };
        self.record_failure(context, slot, error).map(|()| false)
    }

    fn record_failure(&mut self, context: &mut Context, slot: Slot, error: ClientError) -> Result<(), StorageError> {
        context.cache.record_failure(context.storage, slot, error)?;
        self.schedule_poll(context, slot, false);
        Ok(())
    }

    fn retry_later(&mut self, context: &mut Context, slot: Slot) -> Option<Page> {
        self.schedule_poll(context, slot, false);
        None
    }

    fn schedule_poll(&mut self, context: &mut Context, slot: Slot, has_found_updates: bool) {
        let subscription = context.cache.get_subscription_mut(slot);
        // A poll without updates shows that the records fit.
        if !has_found_updates && subscription.get_complete_state().is_some() {
            subscription.overflow.record_success();
        }
        self.get_poll(context.cache, slot).schedule_poll(context.now, has_found_updates);
    }

    /// The cache resets a subscription by itself if its rows are corrupt or do not fit. Its poll then starts anew too.
    fn get_poll(&mut self, cache: &Cache, slot: Slot) -> &mut Poll {
        let (load_id, poll) = (cache.subscriptions[&slot].load_id, self.polls.entry(slot).or_default());
        if poll.load_id != load_id {
            *poll = Poll::new(load_id);
        }
        poll
    }
}

/// Returns the next query of the subscription in `slot`. Only a few updates are worth no snapshot.
fn create_query(context: &mut Context, slot: Slot, saved_position: WritePosition) -> Result<Query, StorageError> {
    if context.has_snapshots {
        // The server measures the records instead.
        context.cache.get_subscription_mut(slot).overflow.size_check = None;
    }
    let mut query = polling::create_query(&context.cache.subscriptions[&slot]);
    let max_span = context.storage.get_slice_row_count().min(polling::PAGE_ITEM_COUNT as usize) as u64;
    match (query.since, &query.after) {
        _ if !context.has_snapshots => return Ok(query.to_plain_query()),
        (Some(since), None) if saved_position.0.saturating_sub(since.0) <= max_span => {
            return Ok(query.to_plain_query());
        }
        (None, None) => query.size_limits = space::compute_size_limits(context, slot)?,
        _ => {}
    }
    Ok(Query::Snapshot(query.into()))
}

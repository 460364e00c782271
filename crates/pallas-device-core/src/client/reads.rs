//! Reads that go to the server, and fall back to the cache.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use itertools::Itertools;
use pallas_codec::entry::RecordKey;
use pallas_wire::client_message::{ClientRequest, ReadAnswer, ReadRefusal, ReadRequest, SiteState};
use pallas_wire::query::{Page, Query, QueryResult, Record};
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::time::Instant;

use super::Client;
use super::observation::{Evidence, Observation};
use super::reconciliation::UnresolvedKeys;
use super::view::{PageBasis, PageQuery};
use crate::cache::{CacheEntry, Snapshot};
use crate::storage::{Storage, StorageError};
use crate::{ClientError, Consistency, Event, PartialPages, Read, ReadId, ReadOutput, ReadValue, RecordView, Source};

/// How long a read that the cache can answer waits for the server.
const FALLBACK_TIMEOUT: Duration = Duration::from_millis(500);

/// Together with one read per subscription, this stays within the server's limit per connection.
const MAX_SENT_READS: usize = 960;

/// The records that one read fetches at a time.
const MAX_CONCURRENT_FETCHES: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Reads {
    app_reads: BTreeMap<ReadId, AppRead>,
    sent: BTreeMap<ReadId, SentRead>,
    last_id: ReadId,
    /// The evidence of the answers that overtook an unfinished read, each with `last_id` at its arrival.
    recent_evidence: VecDeque<(ReadId, Evidence)>,
}

#[derive(Debug)]
struct SentRead {
    query: Query,
    /// The writes below this outbox index were sealed when the read was sent, so the answer includes them.
    released_end_index: u64,
    purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    App(ReadId),
    /// Gets a record that the answer to this read of an app depends on.
    Fetch(ReadId),
    Subscription,
    Erasures,
}

#[derive(Debug)]
struct AppRead {
    read: Read,
    /// Whether the cache has answered. The server's late answer then only refreshes the cache.
    is_answered: bool,
    fallback_time: Option<Instant>,
    deadline: Instant,
    held_answer: Option<HeldAnswer>,
}

/// An answer that waits for fetches.
#[derive(Debug)]
struct HeldAnswer {
    observation: Observation,
    unsent_keys: Vec<RecordKey>,
    sent_count: usize,
}

impl HeldAnswer {
    fn is_waiting(&self) -> bool {
        self.sent_count + self.unsent_keys.len() > 0
    }
}

impl Reads {
    pub fn is_outdated(&self, entry: &CacheEntry) -> bool {
        self.recent_evidence.iter().any(|(_, evidence)| evidence.is_outdated(entry))
    }

    /// Returns how many fetches a read may start that has `sent_count` running.
    pub fn count_free_fetches(&self, sent_count: usize) -> usize {
        MAX_SENT_READS.saturating_sub(self.sent.len()).max(1).min(MAX_CONCURRENT_FETCHES - sent_count)
    }

    pub fn has_sent_read(&self, purpose: Purpose) -> bool {
        self.sent.values().any(|sent| sent.purpose == purpose)
    }

    fn allocate_id(&mut self) -> ReadId {
        self.last_id.0 += 1;
        self.last_id
    }
}

impl Client {
    pub fn start_read(&mut self, now: Instant, storage: &mut dyn Storage, read: Read) -> Result<ReadId, StorageError> {
        let read_id = self.reads.allocate_id();
        if let Some(name) = &read.subscription {
            let result = ClientError::split_storage_error(self.query_subscription(storage, name, &read.query))?;
            self.events.push_back(Event::ReadFinished { read_id, result });
            return Ok(read_id);
        }
        let (query, consistency, deadline) = (read.query.clone(), read.consistency, now + read.timeout);
        let fallback_time = (consistency != Consistency::Confirmed).then(|| now + FALLBACK_TIMEOUT.min(read.timeout));
        self.reads
            .app_reads
            .insert(read_id, AppRead { read, is_answered: false, fallback_time, deadline, held_answer: None });
        match self.check_server(consistency) {
            Ok(()) => _ = self.send_read(query, Purpose::App(read_id)),
            Err(error) => self.fail_read(storage, read_id, error)?,
        }
        Ok(read_id)
    }

    fn check_server(&self, consistency: Consistency) -> Result<(), ClientError> {
        match self.get_site_state().ok_or(ClientError::Offline)? {
            SiteState::Restoring(_) => Err(ReadRefusal::Restoring.into()),
            SiteState::NoQuorum if consistency != Consistency::Stale => Err(ReadRefusal::NoQuorum.into()),
            _ if self.reads.sent.len() >= MAX_SENT_READS => Err(ReadRefusal::Overloaded.into()),
            _ => Ok(()),
        }
    }

    pub(super) fn send_read(&mut self, query: Query, purpose: Purpose) -> ReadId {
        let read_id = self.reads.allocate_id();
        let allow_stale = match purpose {
            Purpose::App(id) | Purpose::Fetch(id) => self.reads.app_reads[&id].read.consistency == Consistency::Stale,
            Purpose::Subscription | Purpose::Erasures => false,
        };
        if let Some(session) = &mut self.session {
            let (query, producers) = (query.clone(), self.outbox.list_unreleased_producers());
            session.requests.push(ClientRequest::Read(ReadRequest {
                read_id: read_id.0,
                query,
                producers,
                allow_stale,
            }));
        }
        self.reads.sent.insert(read_id, SentRead { query, released_end_index: self.outbox.indexes().start, purpose });
        read_id
    }

    /// Ends every read, because the session has ended.
    pub(super) fn abandon_reads(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        (self.reads.sent, self.reads.recent_evidence) = Default::default();
        let read_ids = Vec::from_iter(self.reads.app_reads.keys().copied());
        read_ids.into_iter().try_for_each(|read_id| self.fail_read(storage, read_id, ClientError::Offline))
    }

    /// Ends a read with the cache's answer if its consistency allows that, and otherwise with `error`.
    fn fail_read(
        &mut self,
        storage: &mut dyn Storage,
        read_id: ReadId,
        error: ClientError,
    ) -> Result<(), StorageError> {
        let Some(AppRead { read, is_answered, .. }) = self.reads.app_reads.remove(&read_id) else { return Ok(()) };
        self.reads.sent.retain(|_, sent| ![Purpose::App(read_id), Purpose::Fetch(read_id)].contains(&sent.purpose));
        if is_answered {
            return Ok(());
        }
        let may_fall_back = read.consistency != Consistency::Confirmed && error.is_transient();
        let local_result = if may_fall_back { self.find_local_result(storage, &read, true)? } else { None };
        let result = self.access.check(|_| true).and(local_result.unwrap_or(Err(error)));
        self.events.push_back(Event::ReadFinished { read_id, result });
        Ok(())
    }

    /// `is_final` says that the server will not answer.
    fn find_local_result(
        &mut self,
        storage: &mut dyn Storage,
        read: &Read,
        is_final: bool,
    ) -> Result<Option<Result<ReadOutput, ClientError>>, StorageError> {
        let is_last_resort = read.partial_pages == PartialPages::LastResort;
        let allows_partial = read.partial_pages == PartialPages::Allowed || (is_last_resort && is_final);
        let result = ClientError::split_storage_error(self.read_locally(storage, &read.query, allows_partial))?;
        let is_uninformed = |output: &ReadOutput| {
            is_last_resort
                && !output.is_complete
                && matches!(&output.value, ReadValue::Records(page) if page.items.is_empty())
        };
        Ok(result.transpose().filter(|result| !result.as_ref().is_ok_and(is_uninformed)))
    }

    /// Handles the timeouts up to `now`, and returns the time of the next.
    pub(super) fn expire_reads(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
    ) -> Result<Option<Instant>, StorageError> {
        let get_deadline = |app_read: &AppRead| app_read.fallback_time.unwrap_or(app_read.deadline);
        let due_reads = self.reads.app_reads.extract_if(.., |_, app_read| get_deadline(app_read) <= now);
        for (read_id, mut app_read) in Vec::from_iter(due_reads) {
            let has_expired = app_read.deadline <= now;
            if !has_expired && let Some(result) = self.find_local_result(storage, &app_read.read, false)? {
                app_read.is_answered = true;
                self.events.push_back(Event::ReadFinished { read_id, result });
            }
            self.reads.app_reads.insert(read_id, AppRead { fallback_time: None, ..app_read });
            if has_expired {
                self.fail_read(storage, read_id, ClientError::Timeout)?;
            }
        }
        Ok(self.reads.app_reads.values().map(get_deadline).min())
    }

    pub(super) fn handle_read_reply(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        sent_id: ReadId,
        reply: Result<ReadAnswer, ReadRefusal>,
    ) -> Result<(), StorageError> {
        let Some(sent) = self.reads.sent.remove(&sent_id) else { return Ok(()) };
        let observation =
            reply.map_err(ClientError::from).and_then(|answer| self.observe_answer(storage, &sent, answer));
        match (sent.purpose, ClientError::split_storage_error(observation)?) {
            (Purpose::Erasures, Ok(Some(observation))) => self.apply_erasures(storage, observation),
            (Purpose::Erasures, _) => Ok(()),
            (Purpose::Subscription, observation) => {
                self.handle_subscription_answer(now, storage, sent_id, &sent.query, observation)
            }
            (Purpose::App(read_id) | Purpose::Fetch(read_id), Err(error)) => self.fail_read(storage, read_id, error),
            (purpose, Ok(None)) => {
                self.send_read(sent.query, purpose);
                Ok(())
            }
            (Purpose::App(read_id) | Purpose::Fetch(read_id), Ok(Some(observation))) => {
                self.continue_read(storage, read_id, observation)
            }
        }
    }

    /// Returns `None` if the answer is unusable, so that the read must be repeated.
    fn observe_answer(
        &mut self,
        storage: &mut dyn Storage,
        sent: &SentRead,
        reply: ReadAnswer,
    ) -> Result<Option<Observation>, ClientError> {
        self.access.check(|_| true)?;
        let ReadAnswer { answer, is_confirmed } = reply;
        let included_indexes = answer.included_writes.iter().filter_map(|&id| self.outbox.producers.find_end_index(id));
        let included_indexes = included_indexes.filter(|_| !Mutation::OverlayIncludedWrites.is_enabled());
        let outbox_end_index = included_indexes.fold(sent.released_end_index, u64::max);
        let snapshot = Snapshot { position: answer.position, outbox_end_index };
        let source = if is_confirmed { Source::Confirmed } else { Source::Stale };
        let observation = Observation::new(&sent.query, answer.result?, snapshot, source)?;

        // A page fetches its outdated records one by one, because a large one could be overtaken every time.
        let is_app_page = matches!(sent.purpose, Purpose::App(_)) && observation.evidence.is_some();
        if !self.can_overlay(snapshot) || !(is_app_page || self.find_overtaken_keys(storage, &observation)?.is_empty())
        {
            return Ok(None);
        }
        let Reads { sent, last_id, recent_evidence, app_reads } = &mut self.reads;
        recent_evidence.extend(observation.evidence.clone().map(|evidence| (*last_id, evidence)));
        let oldest_id = sent.keys().take(1).chain(app_reads.keys().take(1)).min();
        while recent_evidence
            .pop_front_if(|(last_id, _)| oldest_id.is_none_or(|oldest_id| oldest_id > last_id))
            .is_some()
        {}
        Ok(Some(observation))
    }

    /// Returns whether the overlay adds exactly the writes that `snapshot` lacks. Those that have left the outbox since
    /// can no longer be overlaid.
    fn can_overlay(&self, Snapshot { position, outbox_end_index }: Snapshot) -> bool {
        if outbox_end_index < self.outbox.indexes().start {
            RareState::ReadOvertakenByRelease.record();
            return false;
        }
        !self.outbox.may_have_gap(outbox_end_index.min(self.offered_end_index), position)
    }

    /// Takes the answer to a read of an app or to one of its fetches, and ends the read if it needs no more.
    fn continue_read(
        &mut self,
        storage: &mut dyn Storage,
        read_id: ReadId,
        observation: Observation,
    ) -> Result<(), StorageError> {
        let Some(mut app_read) = self.reads.app_reads.remove(&read_id) else { return Ok(()) };
        let mut held = match app_read.held_answer.take() {
            Some(mut held) => {
                held.observation.entries.extend(observation.entries);
                HeldAnswer { sent_count: held.sent_count - 1, ..held }
            }
            None => HeldAnswer { observation, unsent_keys: Vec::new(), sent_count: 0 },
        };
        if !held.is_waiting() {
            if !self.can_overlay(held.observation.snapshot) {
                let query = self.reads.app_reads.entry(read_id).or_insert(app_read).read.query.clone();
                self.send_read(query, Purpose::App(read_id));
                return Ok(());
            }
            let mut overtaken_keys = self.find_overtaken_keys(storage, &held.observation)?;
            held.observation.entries.retain(|key, _| !overtaken_keys.contains(key));
            self.store_states(storage, &held.observation)?;
            let UnresolvedKeys { outdated, entering } =
                self.reconcile_cache(storage, &app_read.read.query, &held.observation)?;
            // Storing or reconciling one record may have evicted the newer state of another.
            overtaken_keys.extend(self.find_overtaken_keys(storage, &held.observation)?);
            let has_overlay = app_read.read.consistency != Consistency::Confirmed;
            held.unsent_keys = outdated
                .into_iter()
                .chain(overtaken_keys)
                .chain(entering.into_iter().filter(|_| has_overlay))
                .unique()
                .collect();
        }
        let mut page = None;
        if !held.is_waiting()
            && !app_read.is_answered
            && let Some(basis) = create_page_basis(&app_read.read, &held.observation)
        {
            // The overlay cannot rebuild an evicted state that included a later own write, such as a rejected `put`.
            let records = self.overlay_collection(storage, &basis)?;
            if records.unknown_keys.is_empty() {
                page = Some(self.view_page(storage, &basis, records)?);
            } else {
                held.unsent_keys = records.unknown_keys;
            }
        }
        if held.is_waiting() {
            let count = held.unsent_keys.len().min(self.reads.count_free_fetches(held.sent_count));
            let keys = held.unsent_keys.split_off(held.unsent_keys.len() - count);
            app_read.held_answer = Some(HeldAnswer { sent_count: held.sent_count + count, ..held });
            self.reads.app_reads.insert(read_id, app_read);
            keys.into_iter().for_each(|key| _ = self.send_read(Query::Get { key }, Purpose::Fetch(read_id)));
        } else if !app_read.is_answered {
            let output = page.map_or_else(|| self.create_output(storage, &app_read.read, held.observation), Ok)?;
            self.events.push_back(Event::ReadFinished { read_id, result: Ok(output) });
        }
        Ok(())
    }

    /// Answers a `read` that has no [`PageBasis`].
    fn create_output(
        &mut self,
        storage: &mut dyn Storage,
        read: &Read,
        Observation { result, snapshot, source, entries, evidence }: Observation,
    ) -> Result<ReadOutput, StorageError> {
        if read.consistency != Consistency::Confirmed
            && let Query::Get { key } = &read.query
            && let Some(output) = self.view_record(storage, key, &entries, source)?
        {
            return Ok(output);
        }
        for shown in entries.into_values().filter(|entry| match &evidence {
            Some(Evidence::Page { ids, .. }) => ids.contains(&entry.key.id),
            Some(Evidence::Entries(_)) => false,
            None => true,
        }) {
            self.cache.update_entry(storage, &shown.key, |entry| {
                entry.marks.version = shown.get_marks_after_read().version
            })?;
        }
        Ok(ReadOutput { value: convert_result(result), source, position: snapshot.position, is_complete: true })
    }
}

/// Returns `None` unless `read` is a list or index query that includes the device's own later writes.
fn create_page_basis<'a>(read: &Read, observation: &'a Observation) -> Option<PageBasis<'a>> {
    let &Observation { snapshot, source, ref entries, ref evidence, .. } = observation;
    let Some(Evidence::Page { range, .. }) = evidence else { return None };
    let limit = PageQuery::from_query(&read.query).filter(|_| read.consistency != Consistency::Confirmed)?.limit;
    Some(PageBasis { range, limit, scope: None, snapshot: Some(snapshot), fetched: entries, source })
}

/// Returns `result` as the server gave it.
fn convert_result(result: QueryResult) -> ReadValue {
    let create_page = |records: Vec<Record>, next| {
        ReadValue::Records(Page { items: records.into_iter().map(RecordView::from).collect(), next })
    };
    match result {
        QueryResult::Record(record) => ReadValue::Record(record.map(RecordView::from)),
        QueryResult::Records(page) => create_page(page.items, page.next),
        QueryResult::Matches(page, _) => create_page(page.items, page.next.map(|cursor| cursor.to_string())),
        QueryResult::Entries(page) => ReadValue::Entries(page),
        QueryResult::Conflicts(page) => ReadValue::Conflicts(page),
        QueryResult::Collections(page) => ReadValue::Collections(page),
        QueryResult::Receipt(receipt) => ReadValue::Receipt(receipt),
        QueryResult::Position | QueryResult::Updates(..) => ReadValue::Position,
    }
}

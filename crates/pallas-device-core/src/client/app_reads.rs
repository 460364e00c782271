//! The state machine of an app's read, which goes to the server and falls back to the cache.

use std::time::Duration;

use itertools::Itertools;
use pallas_codec::entry::RecordKey;
use pallas_model::record::parse_index_definition;
use pallas_wire::client_message::{ReadRefusal, SiteState};
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::query::{Query, QueryAnswer, QueryError, QueryResult};
use pallas_wire::time::Instant;

use super::Client;
use super::observation::Observation;
use super::output::create_page_basis;
use super::reads::Purpose;
use crate::cache::CachedState;
use crate::storage::{Storage, StorageError};
use crate::{ClientError, Consistency, Event, PartialPages, Read, ReadId, ReadOutput, ReadValue};

/// How long a read that the cache can answer waits for the server.
pub(super) const FALLBACK_TIMEOUT: Duration = Duration::from_millis(500);

/// The first unusable answer is requested again at once. Each further one doubles the delay within these bounds.
const MIN_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

const RECEIPT_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub(super) struct AppRead {
    read: Read,
    state: ReadState,
    /// Whether the cache has answered. The server's late answer then only refreshes the cache.
    is_answered: bool,
    fallback_time: Option<Instant>,
    deadline: Instant,
    /// The delay after the next unusable answer.
    backoff: Duration,
    /// The end of the outbox at the start. Totals cannot be overlaid, so the server must have the writes below it.
    outbox_end_index: u64,
    /// The newest such write that an answer lacked. The query is repeated only once that is saved.
    awaited_index: Option<u64>,
}

#[derive(Debug, Default)]
enum ReadState {
    /// The query is sent.
    #[default]
    Querying,
    /// The answer is held until the records that it depends on are fetched.
    Fetching(HeldAnswer),
    /// An answer was unusable. At `retry_time`, the read repeats the fetches of `held`, or else its query.
    BackingOff { retry_time: Instant, held: Option<HeldAnswer> },
}

#[derive(Debug)]
struct HeldAnswer {
    observation: Observation,
    unsent_keys: Vec<RecordKey>,
    sent_count: usize,
    /// The keys whose fetches had unusable answers.
    rejected_keys: Vec<RecordKey>,
}

/// What a read does after a reply.
enum Transition {
    Fetch(HeldAnswer),
    BackOff(Option<HeldAnswer>),
    /// Backs off until the write with this outbox index is saved.
    AwaitWrite(u64),
    /// Has no output if the cache has already answered.
    Finish(Option<ReadOutput>),
}

impl Transition {
    fn fetch_keys(observation: Observation, unsent_keys: Vec<RecordKey>) -> Self {
        Self::Fetch(HeldAnswer { observation, unsent_keys, sent_count: 0, rejected_keys: Vec::new() })
    }
}

impl AppRead {
    pub fn allows_stale(&self) -> bool {
        self.read.consistency == Consistency::Stale
    }

    fn get_next_deadline(&self) -> Instant {
        let timeout_time = self.fallback_time.unwrap_or(self.deadline);
        match self.state {
            ReadState::BackingOff { retry_time, .. } => retry_time.min(timeout_time),
            ReadState::Querying | ReadState::Fetching(_) => timeout_time,
        }
    }
}

impl Client {
    pub(super) fn start_prepared_read(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        read_id: ReadId,
        read: Read,
    ) -> Result<(), StorageError> {
        if let Some(name) = read.subscription.clone() {
            return self.start_subscription_read(now, storage, read_id, name, read);
        }
        let (query, consistency, deadline) = (read.query.clone(), read.consistency, now + read.timeout);
        let fallback_time = (consistency != Consistency::Confirmed).then(|| now + FALLBACK_TIMEOUT.min(read.timeout));
        let (state, is_stream) = (ReadState::Querying, read.is_stream);
        if self.legacy_server.is_some() && self.session.is_some() && matches!(query, Query::Totals(_)) {
            if consistency == Consistency::Confirmed || !self.start_local_totals(storage, read_id, &read)? {
                let message = "outside a subscription, totals need a server of release 0.5; upgrade the server";
                let result = Err(ClientError::InvalidRequest(message.into()));
                self.events.push_back(Event::ReadFinished { read_id, result });
            }
            return Ok(());
        }
        let (is_answered, backoff, awaited_index) = Default::default();
        let outbox_end_index = self.outbox.indexes().end;
        let app_read =
            AppRead { read, state, is_answered, fallback_time, deadline, backoff, outbox_end_index, awaited_index };
        self.app_reads.insert(read_id, app_read);
        match self.check_server(consistency) {
            Ok(()) if is_stream => self.following.waiting_reads.push(read_id),
            Ok(()) => _ = self.send_read(query, Purpose::App(read_id)),
            Err(error) => self.fail_read(storage, read_id, error)?,
        }
        Ok(())
    }

    /// Returns the query of the app's read `read_id`, unless that has ended.
    pub(super) fn find_app_query(&self, read_id: ReadId) -> Option<&Query> {
        self.app_reads.get(&read_id).map(|app_read| &app_read.read.query)
    }

    fn check_server(&self, consistency: Consistency) -> Result<(), ClientError> {
        match self.get_site_state().ok_or(ClientError::Offline)? {
            SiteState::Restoring(_) => Err(ReadRefusal::Restoring.into()),
            SiteState::NoQuorum if consistency != Consistency::Stale => Err(ReadRefusal::NoQuorum.into()),
            _ if self.reads.is_full() => Err(ReadRefusal::Overloaded.into()),
            _ => Ok(()),
        }
    }

    /// Ends a read with the cache's answer if its consistency allows that, and otherwise with `error`.
    pub(super) fn fail_read(
        &mut self,
        storage: &mut dyn Storage,
        read_id: ReadId,
        error: ClientError,
    ) -> Result<(), StorageError> {
        let Some(AppRead { read, is_answered, .. }) = self.app_reads.remove(&read_id) else { return Ok(()) };
        self.reads.cancel_app_read(read_id);
        if is_answered {
            return Ok(());
        }
        let may_fall_back = read.consistency != Consistency::Confirmed && error.is_transient();
        if may_fall_back && self.start_local_totals(storage, read_id, &read)? {
            return Ok(());
        }
        let local_result = if may_fall_back { self.find_local_result(storage, &read, true)? } else { None };
        let result = self.access.check(|_| true).and(local_result.unwrap_or(Err(error)));
        self.events.push_back(Event::ReadFinished { read_id, result });
        Ok(())
    }

    /// Returns whether `answer` used an index definition that a saved write has replaced. Fails if a pending write replaces it.
    pub(super) fn is_definition_outdated(
        &mut self,
        storage: &mut dyn Storage,
        read_id: ReadId,
        answer: &QueryAnswer,
    ) -> Result<bool, ClientError> {
        let read = self.app_reads.get(&read_id).map(|app_read| &app_read.read);
        let Some(Read { query, consistency, .. }) = read else { return Ok(false) };
        let Some(name) = query.get_index_name() else { return Ok(false) };
        let used_definition = match &answer.result {
            Ok(result) => result.get_index(),
            Err(QueryError::UnknownIndex(_)) => None,
            _ => return Ok(false),
        };
        let key = RecordKey { collection: INDEX_COLLECTION.into(), id: name.into() };
        let mut entry = self.cache.load_entry(storage, &key)?;
        self.overlay.apply_outbox(storage, &self.outbox, &mut entry)?;
        let definition = entry.state.value().and_then(|value| parse_index_definition(value).ok());
        let is_changed = entry.state != CachedState::Unknown && definition.as_ref() != used_definition;
        if is_changed && entry.overlay.is_replaced && *consistency != Consistency::Confirmed {
            let create_error = if definition.is_some() { QueryError::IndexBuilding } else { QueryError::UnknownIndex };
            return Err(create_error(key.id).into());
        }
        Ok(is_changed && entry.snapshot.position > answer.position)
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
        let result = ClientError::split_storage_error(self.read_locally(storage, read, allows_partial))?;
        let is_uninformed = |output: &ReadOutput| {
            is_last_resort
                && !output.is_complete
                && matches!(&output.value, ReadValue::Records(page) if page.items.is_empty())
        };
        Ok(result.transpose().filter(|result| !result.as_ref().is_ok_and(is_uninformed)))
    }

    /// Handles the timeouts and retries up to `now`, and returns the time of the next.
    pub(super) fn expire_reads(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
    ) -> Result<Option<Instant>, StorageError> {
        let due_reads = self.app_reads.extract_if(.., |_, app_read| app_read.get_next_deadline() <= now);
        for (read_id, mut app_read) in Vec::from_iter(due_reads) {
            let awaits_write = app_read.awaited_index >= Some(self.outbox.pending_indexes().start);
            if app_read.deadline <= now {
                self.app_reads.insert(read_id, app_read);
                let error = if awaits_write { ClientError::PendingWrites } else { ClientError::Timeout };
                self.fail_read(storage, read_id, error)?;
                continue;
            }
            if app_read.fallback_time.take_if(|time| *time <= now).is_some() {
                let result = self.find_local_result(storage, &app_read.read, false)?;
                app_read.is_answered = result.is_some() || self.start_local_totals(storage, read_id, &app_read.read)?;
                self.events.extend(result.map(|result| Event::ReadFinished { read_id, result }));
            }
            match std::mem::take(&mut app_read.state) {
                ReadState::BackingOff { .. } if app_read.is_answered && app_read.awaited_index.is_some() => {}
                ReadState::BackingOff { held, .. } if awaits_write => {
                    let state = ReadState::BackingOff { retry_time: now + RECEIPT_POLL_INTERVAL, held };
                    self.app_reads.insert(read_id, AppRead { state, ..app_read });
                }
                ReadState::BackingOff { retry_time, held: Some(held) } if retry_time <= now => {
                    self.send_fetches(read_id, app_read, held);
                }
                ReadState::BackingOff { retry_time, held: None } if retry_time <= now => {
                    let query = app_read.read.query.clone();
                    self.app_reads.insert(read_id, AppRead { state: ReadState::Querying, ..app_read });
                    self.send_read(query, Purpose::App(read_id));
                }
                state => _ = self.app_reads.insert(read_id, AppRead { state, ..app_read }),
            }
        }
        Ok(self.app_reads.values().map(AppRead::get_next_deadline).min())
    }

    /// Takes the answer to `sent_query`, which is the query of the read or one of its fetches. `observation` is `None`
    /// if the answer is unusable.
    pub(super) fn continue_read(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        read_id: ReadId,
        sent_query: Query,
        observation: Option<Observation>,
    ) -> Result<(), StorageError> {
        let is_confirmed = |app_read: &AppRead| app_read.read.consistency == Consistency::Confirmed;
        if self.app_reads.get(&read_id).is_some_and(is_confirmed)
            && observation.as_ref().is_some_and(|observation| self.may_lack_saved_write(&sent_query, observation))
        {
            return self.fail_read(storage, read_id, ReadRefusal::Restoring.into());
        }
        let Some(mut app_read) = self.app_reads.remove(&read_id) else { return Ok(()) };
        let transition = match (std::mem::take(&mut app_read.state), observation) {
            (ReadState::Querying, Some(observation)) => self.evaluate_answer(storage, &app_read, observation)?,
            (ReadState::Querying, None) => Transition::BackOff(None),
            (ReadState::Fetching(mut held), fetched) => {
                held.sent_count -= 1;
                match (fetched, sent_query) {
                    (Some(fetched), _) => held.observation.entries.extend(fetched.entries),
                    (None, Query::Get { key }) => held.rejected_keys.push(key),
                    (None, _) => unreachable!("a fetch is a `Query::Get`"),
                }
                if held.sent_count > 0 || !held.unsent_keys.is_empty() {
                    Transition::Fetch(held)
                } else if !held.rejected_keys.is_empty() {
                    held.unsent_keys.append(&mut held.rejected_keys);
                    Transition::BackOff(Some(held))
                } else {
                    self.evaluate_answer(storage, &app_read, held.observation)?
                }
            }
            (ReadState::BackingOff { .. }, _) => unreachable!("a read backs off only when it awaits no reply"),
        };
        match transition {
            Transition::Fetch(held) => self.send_fetches(read_id, app_read, held),
            Transition::BackOff(held) => {
                let state = ReadState::BackingOff { retry_time: now + app_read.backoff, held };
                let backoff = (app_read.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
                self.app_reads.insert(read_id, AppRead { state, backoff, ..app_read });
            }
            Transition::AwaitWrite(index) => {
                let state = ReadState::BackingOff { retry_time: now + MIN_BACKOFF, held: None };
                self.app_reads.insert(read_id, AppRead { state, awaited_index: Some(index), ..app_read });
            }
            Transition::Finish(output) => {
                self.events.extend(output.map(|output| Event::ReadFinished { read_id, result: Ok(output) }));
            }
        }
        Ok(())
    }

    fn send_fetches(&mut self, read_id: ReadId, app_read: AppRead, mut held: HeldAnswer) {
        let fetch_count = held.unsent_keys.len().min(self.reads.count_free_fetches(held.sent_count));
        let keys = held.unsent_keys.split_off(held.unsent_keys.len() - fetch_count);
        held.sent_count += fetch_count;
        self.app_reads.insert(read_id, AppRead { state: ReadState::Fetching(held), ..app_read });
        keys.into_iter().for_each(|key| _ = self.send_read(Query::Get { key }, Purpose::Fetch(read_id)));
    }

    /// Stores `observation`, all of whose fetches have returned, and decides whether it answers `app_read` (rule W5).
    fn evaluate_answer(
        &mut self,
        storage: &mut dyn Storage,
        AppRead { read, is_answered, outbox_end_index, .. }: &AppRead,
        mut observation: Observation,
    ) -> Result<Transition, StorageError> {
        if !self.can_overlay(&read.query, &observation) {
            return Ok(Transition::BackOff(None));
        }
        let deleted_keys = self.find_outdated_deletions(storage, &read.query, &observation)?;
        if !deleted_keys.is_empty() {
            return Ok(Transition::fetch_keys(observation, deleted_keys));
        }
        let mut overtaken_keys = self.find_overtaken_keys(storage, &observation)?;
        observation.entries.retain(|key, _| !overtaken_keys.contains(key));
        self.store_states(storage, &observation)?;
        let outdated_keys = self.reconcile_cache(storage, &read.query, &observation)?;
        // Storing or reconciling one record may have evicted the newer state of another.
        overtaken_keys.extend(self.find_overtaken_keys(storage, &observation)?);
        let definition_key = self.find_missing_definition(storage, &read.query, &observation)?;
        let missing_keys = outdated_keys.into_iter().chain(overtaken_keys).chain(definition_key).unique().collect_vec();
        if !missing_keys.is_empty() {
            return Ok(Transition::fetch_keys(observation, missing_keys));
        }
        if *is_answered {
            return Ok(Transition::Finish(None));
        }
        if let QueryResult::Totals(_, definition) = &observation.result
            && read.consistency != Consistency::Confirmed
            && let writes =
                self.outbox.keys.find_by_collection(&definition.collection, observation.snapshot.outbox_end_index)
            && let Some(index) = writes.take_while(|index| index < outbox_end_index).last()
        {
            return Ok(Transition::AwaitWrite(index));
        }
        let Some(basis) = create_page_basis(read, &observation) else {
            return Ok(Transition::Finish(Some(self.create_output(storage, read, observation)?)));
        };
        let (output, missing_keys) = self.view_page(storage, &basis)?;
        if !missing_keys.is_empty() {
            return Ok(Transition::fetch_keys(observation, missing_keys));
        }
        Ok(Transition::Finish(Some(output)))
    }
}

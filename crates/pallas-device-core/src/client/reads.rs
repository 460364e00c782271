//! Reads that go to the server, and fall back to the cache.

use std::time::Duration;

use pallas_codec::entry::RecordKey;
use pallas_wire::client_message::{ClientRequest, ReadAnswer, ReadRefusal, ReadRequest, SiteState};
use pallas_wire::query::{Page, Query, QueryResult, Record};
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::time::Instant;

use super::Client;
use crate::cache::{CacheEntry, CachedState, Snapshot};
use crate::storage::{Storage, StorageError};
use crate::{ClientError, Consistency, Event, Read, ReadId, ReadOutput, ReadValue, RecordView, Source};

/// How long a read that the cache can answer waits for the server.
const FALLBACK_TIMEOUT: Duration = Duration::from_millis(500);

/// Together with one read per subscription, this stays within the server's limit per connection.
const MAX_SENT_READS: usize = 960;

#[derive(Debug)]
pub(super) struct SentRead {
    /// The writes below this outbox index were sealed when the read was sent, so the answer includes them.
    released_end_index: u64,
    /// `None` for the read of a subscription.
    pub app_read: Option<AppRead>,
}

#[derive(Debug)]
pub(super) struct AppRead {
    read: Read,
    /// `None` once the cache has answered. The server's late answer then only refreshes the cache.
    read_id: Option<ReadId>,
    fallback_time: Option<Instant>,
    deadline: Instant,
}

impl Client {
    pub fn start_read(&mut self, now: Instant, storage: &mut dyn Storage, read: Read) -> Result<ReadId, StorageError> {
        let read_id = self.allocate_read_id();
        if let Some(name) = &read.subscription {
            let result = ClientError::split_storage_error(self.query_subscription(storage, name, &read.query))?;
            self.events.push_back(Event::ReadFinished { read_id, result });
            return Ok(read_id);
        }
        let fallback_time =
            (read.consistency != Consistency::Confirmed).then(|| now + FALLBACK_TIMEOUT.min(read.timeout));
        let app_read = AppRead { read_id: Some(read_id), fallback_time, deadline: now + read.timeout, read };
        match self.check_server(app_read.read.consistency) {
            Ok(()) => _ = self.send_read(app_read.read.query.clone(), Some(app_read)),
            Err(error) => self.fail_read(storage, Some(app_read), error)?,
        }
        Ok(read_id)
    }

    fn check_server(&self, consistency: Consistency) -> Result<(), ClientError> {
        match self.get_site_state().ok_or(ClientError::Offline)? {
            SiteState::Restoring(_) => Err(ReadRefusal::Restoring.into()),
            SiteState::NoQuorum if consistency != Consistency::Stale => Err(ReadRefusal::NoQuorum.into()),
            _ if self.sent_reads.len() >= MAX_SENT_READS => Err(ReadRefusal::Overloaded.into()),
            _ => Ok(()),
        }
    }

    pub(super) fn send_read(&mut self, query: Query, app_read: Option<AppRead>) -> ReadId {
        let read_id = self.allocate_read_id();
        let allow_stale = app_read.as_ref().is_some_and(|app_read| app_read.read.consistency == Consistency::Stale);
        let request =
            ReadRequest { read_id: read_id.0, query, producers: self.outbox.list_unreleased_producers(), allow_stale };
        if let Some(session) = &mut self.session {
            session.requests.push(ClientRequest::Read(request));
        }
        self.sent_reads.insert(read_id, SentRead { released_end_index: self.outbox.indexes().start, app_read });
        read_id
    }

    fn allocate_read_id(&mut self) -> ReadId {
        self.last_read_id.0 += 1;
        self.last_read_id
    }

    /// Ends a read with the cache's answer if its consistency allows that, and otherwise with `error`.
    pub(super) fn fail_read(
        &mut self,
        storage: &mut dyn Storage,
        app_read: Option<AppRead>,
        error: ClientError,
    ) -> Result<(), StorageError> {
        let Some(mut app_read) = app_read else { return Ok(()) };
        let is_definite = matches!(error, ClientError::Refused(ReadRefusal::Forbidden) | ClientError::Query(_));
        if app_read.read.consistency != Consistency::Confirmed && !is_definite {
            self.answer_from_cache(storage, &mut app_read)?;
        }
        self.events.extend(app_read.read_id.map(|read_id| Event::ReadFinished { read_id, result: Err(error) }));
        Ok(())
    }

    fn answer_from_cache(&mut self, storage: &mut dyn Storage, app_read: &mut AppRead) -> Result<(), StorageError> {
        app_read.fallback_time = None;
        if let Some(read_id) = app_read.read_id
            && let Some(output) = self.read_cache(storage, &app_read.read.query)?
        {
            app_read.read_id = None;
            self.events.push_back(Event::ReadFinished { read_id, result: Ok(output) });
        }
        Ok(())
    }

    /// Handles the timeouts up to `now`, and returns the time of the next.
    pub(super) fn expire_reads(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
    ) -> Result<Option<Instant>, StorageError> {
        let get_deadline =
            |sent: &SentRead| sent.app_read.as_ref().map(|read| read.fallback_time.unwrap_or(read.deadline));
        let due_reads = self.sent_reads.extract_if(.., |_, sent| get_deadline(sent).is_some_and(|time| time <= now));
        for (read_id, mut sent) in Vec::from_iter(due_reads) {
            if let Some(app_read) = sent.app_read.as_mut().filter(|app_read| app_read.deadline > now) {
                self.answer_from_cache(storage, app_read)?;
                self.sent_reads.insert(read_id, sent);
            } else {
                self.fail_read(storage, sent.app_read, ClientError::Timeout)?;
            }
        }
        Ok(self.sent_reads.values().filter_map(get_deadline).min())
    }

    pub(super) fn handle_read_reply(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        read_id: ReadId,
        reply: Result<ReadAnswer, ReadRefusal>,
    ) -> Result<(), StorageError> {
        let Some(SentRead { released_end_index, app_read }) = self.sent_reads.remove(&read_id) else { return Ok(()) };
        let answer = reply.map_err(ClientError::from).and_then(|ReadAnswer { answer, is_confirmed }| {
            let included_indexes =
                answer.included_writes.iter().filter_map(|&id| self.outbox.producers.find_end_index(id));
            let included_indexes = included_indexes.filter(|_| !Mutation::OverlayIncludedWrites.is_enabled());
            let outbox_end_index = included_indexes.fold(released_end_index, u64::max);
            let source = if is_confirmed { Source::Confirmed } else { Source::Stale };
            Ok(Answer {
                result: answer.result?,
                snapshot: Snapshot { position: answer.position, outbox_end_index },
                source,
            })
        });
        match (app_read, answer) {
            (None, answer) => self.handle_subscription_answer(now, storage, read_id, answer),
            (app_read, Err(error)) => self.fail_read(storage, app_read, error),
            (Some(app_read), Ok(answer)) if !self.can_overlay(&answer) => {
                self.send_read(app_read.read.query.clone(), Some(app_read));
                Ok(())
            }
            (Some(app_read), Ok(answer)) => self.finish_read(storage, app_read, answer),
        }
    }

    /// Returns whether the overlay adds exactly the writes that `answer` lacks. If not, the read is repeated.
    pub(super) fn can_overlay(&self, answer: &Answer) -> bool {
        let Snapshot { position, outbox_end_index } = answer.snapshot;
        !self.is_overtaken_by_release(answer)
            && !self.outbox.may_have_gap(outbox_end_index.min(self.offered_end_index), position)
    }

    /// Returns whether `answer` lacks writes that have left the outbox since, and so can no longer be overlaid.
    fn is_overtaken_by_release(&self, answer: &Answer) -> bool {
        let is_overtaken = answer.snapshot.outbox_end_index < self.outbox.indexes().start;
        if is_overtaken {
            RareState::ReadOvertakenByRelease.record();
        }
        is_overtaken
    }

    fn finish_read(
        &mut self,
        storage: &mut dyn Storage,
        app_read: AppRead,
        answer: Answer,
    ) -> Result<(), StorageError> {
        let (Answer { result, snapshot, source }, is_read) = (answer, app_read.read_id.is_some());
        let mut cache_page = |collection: &str, records: Vec<Record>, next| {
            for record in &records {
                let key = RecordKey { collection: collection.into(), id: record.id.clone() };
                self.cache.store_state(storage, &key, Some(record.clone()).into(), snapshot, is_read)?;
            }
            Ok::<_, StorageError>(create_page(records, next))
        };
        let value = match (app_read.read.query, result) {
            (Query::Get { key }, QueryResult::Record(record)) => {
                let mut entry = CacheEntry::new(key, CachedState::from(record), snapshot);
                self.cache.store_state(storage, &entry.key, entry.state.clone(), snapshot, is_read)?;
                if app_read.read.consistency != Consistency::Confirmed {
                    self.overlay.apply_outbox(storage, &self.outbox, &mut entry)?;
                }
                ReadValue::Record(entry.into_view())
            }
            (Query::List { collection, as_of: None, .. }, QueryResult::Records(page)) => {
                cache_page(&collection, page.items, page.next)?
            }
            (_, QueryResult::Records(page)) => create_page(page.items, page.next),
            (_, QueryResult::Matches(page, collection)) => {
                cache_page(&collection, page.items, page.next.map(|cursor| cursor.to_string()))?
            }
            (_, QueryResult::Entries(page)) => ReadValue::Entries(page),
            (_, QueryResult::Collections(page)) => ReadValue::Collections(page),
            (_, QueryResult::Receipt(receipt)) => ReadValue::Receipt(receipt),
            (_, QueryResult::Position | QueryResult::Record(_) | QueryResult::Updates(_)) => ReadValue::Position,
        };
        let result = Ok(ReadOutput { value, source, position: snapshot.position });
        self.events.extend(app_read.read_id.map(|read_id| Event::ReadFinished { read_id, result }));
        Ok(())
    }
}

pub(super) struct Answer {
    pub result: QueryResult,
    pub snapshot: Snapshot,
    source: Source,
}

fn create_page(records: Vec<Record>, next: Option<String>) -> ReadValue {
    ReadValue::Records(Page { items: records.into_iter().map(RecordView::from).collect(), next })
}

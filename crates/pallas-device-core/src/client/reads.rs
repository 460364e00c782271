//! The reads that await a server's reply, and the checks that every answer passes.

use std::collections::{BTreeMap, VecDeque};

use pallas_codec::entry::WritePosition;
use pallas_wire::client_message::{ReadAnswer, ReadRefusal, ReadRequest};
use pallas_wire::message::measure_client_bytes;
use pallas_wire::query::Query;
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::time::Instant;

use super::Client;
use super::observation::{Evidence, Observation};
use super::read_queue::ReadQueue;
use crate::cache::Snapshot;
use crate::storage::{Storage, StorageError};
use crate::{ClientError, ReadId, Source};

/// Together with one read per subscription, this stays within the server's limit per connection.
const MAX_SENT_READS: usize = 960;

/// The records that one read fetches at a time.
const MAX_CONCURRENT_FETCHES: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Reads {
    sent: BTreeMap<ReadId, SentRead>,
    pub queue: ReadQueue,
    last_id: ReadId,
    /// The evidence of the answers that overtook an unfinished read, each with `last_id` at its arrival.
    recent_evidence: VecDeque<(ReadId, Evidence)>,
}

#[derive(Debug)]
pub(super) struct SentRead {
    pub query: Query,
    /// The writes below this outbox index were sealed when the read was sent, so the answer includes them.
    pub released_end_index: u64,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    App(ReadId),
    /// Gets a record that the answer to this read of an app depends on.
    Fetch(ReadId),
    Subscription,
    Erasures,
    Schemas,
    /// Gets a record that the held receipts wait for.
    Receipts,
    /// Shows whether a carrier has delivered the background upload whose placeholder has this outbox index.
    Upload(u64),
}

impl Reads {
    pub fn iter_recent_evidence(&self) -> impl Iterator<Item = &Evidence> {
        self.recent_evidence.iter().map(|(_, evidence)| evidence)
    }

    /// Returns how many fetches a read may start that has `sent_count` running.
    pub fn count_free_fetches(&self, sent_count: usize) -> usize {
        MAX_SENT_READS.saturating_sub(self.sent.len()).max(1).min(MAX_CONCURRENT_FETCHES - sent_count)
    }

    pub fn has_sent_read(&self, purpose: Purpose) -> bool {
        self.sent.values().any(|sent| sent.purpose == purpose)
    }

    pub fn find_sent_read(&self, read_id: ReadId) -> Option<&SentRead> {
        self.sent.get(&read_id)
    }

    pub fn remove_sent_read(&mut self, read_id: ReadId) {
        self.sent.remove(&read_id);
    }

    /// Forgets the pages that can outdate no further answer. A snapshot is one long read, and `find_min_position` returns
    /// the least position of its remaining slices.
    pub fn remove_needless_evidence(
        &mut self,
        find_min_position: impl Fn(ReadId) -> Option<WritePosition>,
        oldest_app_read: Option<ReadId>,
    ) {
        self.recent_evidence.retain(|(last_id, evidence)| {
            let &Evidence::Page { position, .. } = evidence else { return true };
            oldest_app_read.is_some_and(|read_id| read_id <= *last_id)
                || self.sent.range(..=last_id).any(|(&read_id, _)| find_min_position(read_id) < Some(position))
        });
    }

    pub fn is_full(&self) -> bool {
        self.sent.len() >= MAX_SENT_READS
    }

    /// Ignores the replies that the app's read `read_id` still awaits.
    pub fn cancel_app_read(&mut self, read_id: ReadId) {
        let purposes = [Purpose::App(read_id), Purpose::Fetch(read_id)];
        let cancelled = self.sent.extract_if(.., |_, sent| purposes.contains(&sent.purpose));
        cancelled.for_each(|(id, sent)| self.queue.cancel_read(id, sent.query));
    }

    pub fn allocate_id(&mut self) -> ReadId {
        self.last_id.0 += 1;
        self.last_id
    }
}

impl Client {
    pub(super) fn send_read(&mut self, query: Query, purpose: Purpose) -> ReadId {
        let read_id = self.reads.allocate_id();
        let allow_stale = match purpose {
            Purpose::App(id) | Purpose::Fetch(id) => self.app_reads[&id].allows_stale(),
            Purpose::Subscription | Purpose::Erasures | Purpose::Schemas | Purpose::Receipts | Purpose::Upload(_) => {
                false
            }
        };
        if self.session.is_some() {
            let (query, producers) = (query.clone(), self.list_reported_producers());
            let request = ReadRequest { read_id: read_id.0, query, producers, allow_stale };
            self.reads.queue.push_request(request, purpose);
        }
        self.reads.sent.insert(read_id, SentRead { query, released_end_index: self.outbox.indexes().start, purpose });
        read_id
    }

    /// Ends every read, because the session has ended.
    pub(super) fn abandon_reads(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        self.reads = Reads { last_id: self.reads.last_id, ..Reads::default() };
        self.background.restart_inquiries();
        let read_ids = Vec::from_iter(self.app_reads.keys().copied());
        read_ids.into_iter().try_for_each(|read_id| self.fail_read(storage, read_id, ClientError::Offline))
    }

    pub(super) fn handle_read_reply(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        sent_id: ReadId,
        reply: Result<ReadAnswer, ReadRefusal>,
    ) -> Result<(), StorageError> {
        self.reads.queue.record_reply(now, sent_id, || measure_client_bytes(&reply));
        let Some(sent) = self.reads.sent.remove(&sent_id) else { return Ok(()) };
        if let Ok(ReadAnswer { answer, .. }) = &reply {
            self.provisional.record_answer(Some(sent_id), answer.position, &answer.included_writes);
        }
        self.handle_answer(now, storage, sent_id, sent, reply)
    }

    pub(super) fn handle_answer(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        sent_id: ReadId,
        sent: SentRead,
        reply: Result<ReadAnswer, ReadRefusal>,
    ) -> Result<(), StorageError> {
        if sent.purpose == Purpose::Schemas {
            return self.handle_schema_page(now, storage, reply);
        }
        let observation =
            reply.map_err(ClientError::from).and_then(|answer| self.observe_answer(storage, &sent, answer));
        match (sent.purpose, ClientError::split_storage_error(observation)?) {
            (Purpose::Erasures, Ok(Some(observation))) => self.apply_erasures(storage, observation),
            (Purpose::Erasures | Purpose::Schemas, _) => Ok(()),
            (Purpose::Receipts, observation) => self.finish_receipt_fetch(now, storage, observation.ok().flatten()),
            (Purpose::Upload(index), observation) => self.handle_upload_answer(storage, index, observation),
            (Purpose::Subscription, observation) => {
                self.handle_subscription_answer(now, storage, sent_id, &sent.query, observation).map(drop)
            }
            (Purpose::App(read_id) | Purpose::Fetch(read_id), Err(error)) => self.fail_read(storage, read_id, error),
            (Purpose::App(read_id) | Purpose::Fetch(read_id), Ok(observation)) => {
                self.continue_read(now, storage, read_id, sent.query, observation)
            }
        }
    }

    /// Returns `None` if the answer is unusable, so that the read must be repeated.
    pub(super) fn observe_answer(
        &mut self,
        storage: &mut dyn Storage,
        sent: &SentRead,
        reply: ReadAnswer,
    ) -> Result<Option<Observation>, ClientError> {
        self.access.check(|_| true)?;
        let ReadAnswer { answer, is_confirmed } = reply;
        if self.missing_writes.affects_answer(&sent.query, &answer) {
            RareState::ReadAwaitedSalvage.record();
            return Err(ReadRefusal::Restoring.into());
        }
        if self.precedes_applied_erasure(answer.position)
            || matches!(sent.purpose, Purpose::App(read_id) if self.is_definition_outdated(storage, read_id, &answer)?)
        {
            return Ok(None);
        }
        let included_indexes = answer.included_writes.iter().filter_map(|&id| self.outbox.producers.find_end_index(id));
        let included_indexes = included_indexes.filter(|_| !Mutation::OverlayIncludedWrites.is_enabled());
        let outbox_end_index = included_indexes.fold(sent.released_end_index, u64::max);
        let snapshot = Snapshot { position: answer.position, outbox_end_index };
        let source = if is_confirmed { Source::Confirmed } else { Source::Stale };
        let observation = Observation::new(&sent.query, answer.result?, snapshot, source)?;
        if self.is_gap_awaiting_space(&sent.query, &observation) {
            return Err(ReadRefusal::Restoring.into());
        }

        // A page fetches its outdated records one by one, because a large one could be overtaken every time.
        let is_app_page = matches!(sent.purpose, Purpose::App(_)) && observation.evidence.is_some();
        if !self.can_overlay(&sent.query, &observation)
            || self.precedes_saved_edit(storage, &observation)?
            || !(is_app_page || self.find_overtaken_keys(storage, &observation)?.is_empty())
        {
            return Ok(None);
        }
        let Reads { sent, last_id, recent_evidence, .. } = &mut self.reads;
        for evidence in observation.list_evidence() {
            recent_evidence.push_back((*last_id, evidence));
            self.following.evidence_position = self.following.evidence_position.max(snapshot.position);
        }
        let oldest_id = sent.keys().take(1).chain(self.app_reads.keys().take(1)).min();
        while recent_evidence
            .pop_front_if(|(last_id, _)| oldest_id.is_none_or(|oldest_id| oldest_id > last_id))
            .is_some()
        {}
        Ok(Some(observation))
    }
}

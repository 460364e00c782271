//! Checks one device's answers against a model (rules W4 and W5).
//!
//! The production client runs against a log in memory that another device edits too. Messages are delayed and
//! reordered, and the device disconnects, restarts, loses power and evicts. Its app writes, subscribes and makes every kind
//! of read.

mod oracle;
mod outcomes;
mod push;
mod workload;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WriteId, WritePosition};
use pallas_codec::signing::SigningKey;
use pallas_device_core::memory_storage::MemoryStorage;
use pallas_device_core::{
    Client, ClientError, Event, Read, ReadId, ReadOutput, ReadValue, Source, SubscriptionStatus, WriteRequest,
    WriteState,
};
use pallas_model::execution::{QuerySource, answer_from_log};
use pallas_model::record::{LogReader, append_writes};
use pallas_wire::client_message::{ClientReply, ClientRequest, ReadAnswer, ReadRefusal, SiteNotice, SiteState};
use pallas_wire::compatibility::{FormatLevel, Release};
use pallas_wire::envelope::{Envelope, WriteContext};
use pallas_wire::identity::{Access, Peer, Role};
use pallas_wire::ids::Epoch;
use pallas_wire::query::{Page, Query};
use pallas_wire::time::Instant;
use pallas_wire::write::{AdmittedWrite, Authorization, Change, Receipt, Write};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::oracle::Oracle;
use self::outcomes::Outcomes;
use self::push::Push;
use crate::settings::choose_value;
use crate::violation::{Check, Violation};

const STEP_COUNT: usize = 600;
const CREDIT_BYTES: u32 = 4096;

/// An error of the client, or a wrong answer.
type Failure = Box<dyn std::error::Error>;

struct Simulation {
    rng: ChaCha8Rng,
    now: Instant,
    is_tracing: bool,
    /// Whether the app writes back records that it has read, and submits batches that are bound to conflict.
    has_forms: bool,
    max_page_items: u32,
    client: Client,
    storage: MemoryStorage,
    /// The store as of its last fsync. `None` in a run without power losses.
    synced_storage: Option<MemoryStorage>,
    format_level: FormatLevel,
    oracle: Oracle,
    outcomes: Outcomes,
    sealed_position: WritePosition,
    notice_count: u64,
    /// `None` if the device polls.
    push: Option<Push>,
    requests: Vec<ClientRequest>,
    replies: Vec<ClientReply>,
    /// Each unfinished read, with the oracle's `known_lengths` at its start.
    reads: BTreeMap<ReadId, (Read, BTreeMap<String, usize>)>,
    /// The subscriptions and the store when each read finished. Its transaction may store a slice of a snapshot afterwards.
    answer_states: BTreeMap<ReadId, (Vec<SubscriptionStatus>, MemoryStorage)>,
}

/// Runs `seed` five times with a server of 0.4, which the device polls, and again with one that pushes. In the second run the server's pages are short, so that a subscription loads in several steps.
/// The next two have the rules of format level 4, and in the third each restart is a power loss. The last has level 5,
/// and the client indexes and releases only a few rows in each transaction.
pub(crate) fn check_answers(seed: u64, is_tracing: bool) -> Result<(), Violation> {
    [false, true].into_iter().try_for_each(|has_push| {
        run_simulation(seed, u32::MAX, FormatLevel::V0_3, false, has_push, is_tracing)?;
        run_simulation(seed, 1 + (seed % 3) as u32, FormatLevel::V0_3, false, has_push, is_tracing)?;
        run_simulation(seed, 1 << (seed % 4), FormatLevel::V0_4, true, has_push, is_tracing)?;
        run_simulation(seed, 2 << (seed % 4), FormatLevel::V0_4, false, has_push, is_tracing)?;
        run_simulation(seed, 2 << (seed % 4), FormatLevel::V0_5, false, has_push, is_tracing)
    })
}

fn run_simulation(
    seed: u64,
    max_page_items: u32,
    format_level: FormatLevel,
    has_power_losses: bool,
    has_push: bool,
    is_tracing: bool,
) -> Result<(), Violation> {
    let (mut rng, mut storage) = (ChaCha8Rng::seed_from_u64(seed), MemoryStorage::default());
    storage.cache_capacity_bytes = choose_value(&mut rng, &[None, None, Some(150), Some(300)]);
    storage.slice_row_count = (format_level >= FormatLevel::V0_5).then_some(1 + (seed % 3) as usize);
    let mut simulation = Simulation {
        client: load_client(&mut storage, &mut rng),
        rng,
        now: Instant::default(),
        is_tracing,
        has_forms: format_level >= FormatLevel::V0_5,
        max_page_items,
        synced_storage: has_power_losses.then(|| storage.clone()),
        format_level,
        storage,
        oracle: Oracle::default(),
        outcomes: Outcomes::default(),
        sealed_position: WritePosition(0),
        notice_count: 0,
        push: has_push.then(Push::default),
        requests: Vec::new(),
        replies: Vec::new(),
        reads: BTreeMap::new(),
        answer_states: BTreeMap::new(),
    };
    simulation.print_trace(format_args!("the cache holds {:?} bytes", simulation.storage.cache_capacity_bytes));
    simulation.oracle.has_evictions = simulation.storage.cache_capacity_bytes.is_some();
    simulation.save_foreign_write(vec![workload::create_index_definition()]);
    let result = (0..STEP_COUNT).try_for_each(|_| simulation.run_step());
    result.and_then(|()| Ok(simulation.outcomes.check_log(&simulation.oracle.log)?)).map_err(|failure| Violation {
        check: Check::Rule("W5"),
        time: simulation.now.0,
        description: failure.to_string(),
    })
}

fn load_client(storage: &mut MemoryStorage, rng: &mut ChaCha8Rng) -> Client {
    let identity = Peer::new(SigningKey::from_seed(&[1; 32]).public_key(), "own", Role::Device);
    Client::load(identity, storage, rng).expect("the storage has no faults")
}

impl Simulation {
    fn run_step(&mut self) -> Result<(), Failure> {
        match self.rng.random_range(0..100) {
            0..7 => self.submit_own_write()?,
            7..14 => {
                let changes = workload::generate_changes(&mut self.rng);
                self.save_foreign_write(changes);
            }
            14..32 => {
                let mut read = workload::generate_read(&mut self.rng, self.oracle.log.get_last_position());
                read.is_stream =
                    self.push.is_some() && matches!(read.query, Query::Changes { .. }) && self.rng.random();
                self.start_read(read)?;
            }
            32..34 => {
                let (name, selection) = workload::generate_subscription(&mut self.rng);
                self.print_trace(format_args!("subscription {name} becomes {selection:?}"));
                self.client.set_subscription(&mut self.storage, &name, selection)?;
            }
            34..38 => self.change_connection()?,
            38..43 => self.send_notice(),
            43..48 => self.now = self.now + Duration::from_millis(choose_value(&mut self.rng, &[100, 100, 300, 5000])),
            48..52 if self.push.is_some() => self.send_frame(),
            52..58 if self.push.is_some() => self.send_snapshot_pages(),
            48..74 => self.handle_request(),
            _ if self.replies.is_empty() => {}
            _ => {
                let reply = self.replies.swap_remove(self.rng.random_range(0..self.replies.len()));
                self.print_trace(format_args!("the device receives {reply:?}"));
                self.client.handle_reply(self.now, &mut self.storage, reply)?;
            }
        }
        self.finish_transaction()?;
        while let Some(event) = self.client.events.pop_front() {
            match event {
                Event::Saved(receipt) => _ = self.oracle.known_receipts.insert(receipt.write_id),
                Event::ReadFinished { read_id, result } => self.finish_read(read_id, result)?,
            }
        }
        Ok(())
    }

    fn finish_transaction(&mut self) -> Result<(), Failure> {
        let state = (self.push.is_some() && !self.reads.is_empty())
            .then(|| (self.client.list_subscriptions(), self.storage.clone()));
        self.requests.extend(self.client.collect_requests(self.now, &mut self.storage)?);
        for event in &self.client.events {
            if let (Event::ReadFinished { read_id, .. }, Some(state)) = (event, &state) {
                self.answer_states.entry(*read_id).or_insert_with(|| state.clone());
            }
        }
        if self.storage.finish_transaction() && self.synced_storage.is_some() {
            self.synced_storage = Some(self.storage.clone());
        }
        Ok(())
    }

    fn submit_own_write(&mut self) -> Result<(), Failure> {
        let changes = if self.has_forms && self.rng.random_bool(0.3) {
            workload::generate_rejected_batch(&mut self.rng)
        } else {
            workload::generate_changes(&mut self.rng)
        };
        self.submit_changes(changes)
    }

    /// Sometimes puts a record of `value` on the condition of the version that it shows, as a form does.
    fn submit_form(&mut self, value: &ReadValue) -> Result<(), Failure> {
        let record = match value {
            ReadValue::Record(record) => record.as_ref(),
            ReadValue::Records(page) => page.items.first(),
            _ => None,
        };
        let Some(record) = record.filter(|_| self.has_forms && self.rng.random_bool(0.2)) else { return Ok(()) };
        let change = Change::new(workload::create_key(&record.id), Operation::Put, record.value.clone());
        self.submit_changes(vec![Change { if_version: Some(record.version.unwrap_or_default()), ..change }])?;
        self.finish_transaction()
    }

    fn submit_changes(&mut self, changes: Vec<Change>) -> Result<(), Failure> {
        let request = WriteRequest { changes: changes.clone(), ..WriteRequest::default() };
        let write_id = self.client.submit_write(&mut self.storage, request)?;
        self.print_trace(format_args!("the app writes {write_id}: {changes:?}"));
        self.outcomes.record_write(write_id, &changes);
        self.oracle.own_writes.push((write_id, changes));
        Ok(())
    }

    fn save_foreign_write(&mut self, changes: Vec<Change>) {
        let id = WriteId { producer: Default::default(), sequence: self.oracle.log.len() as u64 + 1 };
        self.save_write(Write { id, previous_producer_write: None, time_ms: 0, changes }, "other", None);
    }

    fn save_write(&mut self, write: Write, device: &str, context: Option<WriteContext>) -> Receipt {
        self.find_receipt(write.id).unwrap_or_else(|| {
            self.print_trace(format_args!(
                "position {} gets {} {:?}",
                self.oracle.log.len() + 1,
                write.id,
                write.changes
            ));
            let authorization = Authorization::default().upgrade_rules(self.format_level);
            append_writes(
                &mut self.oracle.log,
                &[AdmittedWrite { write, device: device.into(), authorization, context, content: None }],
            )[0]
        })
    }

    fn find_receipt(&self, write_id: WriteId) -> Option<Receipt> {
        self.oracle.log.find_receipt(write_id).ok()?
    }

    fn start_read(&mut self, read: Read) -> Result<(), Failure> {
        self.reads.insert(
            self.client.start_read(self.now, &mut self.storage, read.clone())?,
            (read, self.oracle.known_lengths.clone()),
        );
        Ok(())
    }

    fn finish_read(&mut self, read_id: ReadId, result: Result<ReadOutput, ClientError>) -> Result<(), Failure> {
        let (read, start_lengths) = self.reads.remove(&read_id).ok_or("a read finishes twice")?;
        self.print_trace(format_args!("the app gets {result:?} for {read:?}"));
        let (earlier_subscriptions, earlier_storage) = self.answer_states.remove(&read_id).unzip();
        let Ok(output) = result else {
            let is_covered = earlier_subscriptions.is_none_or(|earlier| workload::is_covered(&read, &earlier))
                && workload::is_covered(&read, &self.client.list_subscriptions());
            return if is_covered && self.has_right_answer(&read) {
                Err(format!("{read:?} fails within a complete subscription").into())
            } else {
                Ok(())
            };
        };
        if (output.source, &output.value) == (Source::Local, &ReadValue::Record(None)) && self.ends_with_own_edit(&read)
        {
            return Err(format!("{read:?} finds no record, although the device has the receipt of its edit").into());
        }
        if matches!(output.value, ReadValue::Records(_)) {
            // Until then, the store may lack its latest evictions.
            self.finish_transaction()?;
            self.oracle.local_keys = self.list_local_keys(&self.storage)?;
            if let Some(storage) = earlier_storage.filter(|earlier| earlier.entries != self.storage.entries) {
                self.oracle.local_keys = &self.oracle.local_keys & &self.list_local_keys(&storage)?;
            }
        }
        self.oracle
            .check_answer(&read, &start_lengths, &output)
            .map_err(|reason| format!("{reason}: {output:?} for {read:?}"))?;
        self.print_trace(format_args!("the answers so far need positions {:?}", self.oracle.min_lengths));
        self.outcomes.record_answer(&read.query, &output.value);
        self.client.record_read(&mut self.storage, &output.shown_versions)?;
        self.submit_form(&output.value)?;
        self.continue_stream(&read, &output)?;
        if let ReadValue::Records(Page { next: Some(next), .. }) = output.value {
            self.start_read(workload::continue_read(read, next)?)?;
            if self.synced_storage.is_some() {
                self.finish_transaction()?;
            }
        }
        Ok(())
    }

    /// Lists the effective entries of the record that `read` gets.
    fn list_record_entries(&self, read: &Read) -> Vec<&LogEntry> {
        let Query::Get { key } = &read.query else { return Vec::new() };
        self.oracle.log.iter().filter(|entry| entry.key == *key && entry.outcome.is_effective()).collect()
    }

    fn is_acknowledged_edit(&self, entry: &LogEntry) -> bool {
        matches!(entry.operation, Operation::Patch | Operation::Increment)
            && self.oracle.known_receipts.contains(&entry.write_id)
    }

    /// Returns false only if no answer to `read` would be right: the device has the receipt of its edit of a record that
    /// another created after all that the device knows of it, and has not replaced that record.
    fn has_right_answer(&self, read: &Read) -> bool {
        let Query::Get { key } = &read.query else { return true };
        let covering = self
            .client
            .list_subscriptions()
            .into_iter()
            .filter(|status| workload::is_covered(read, std::slice::from_ref(status)));
        let known_lengths = covering.filter_map(|status| Some(status.position?.0 as usize));
        let known_length = known_lengths.chain(self.oracle.known_lengths.get(&key.id).copied()).max().unwrap_or(0);
        let is_replacement = |operation| matches!(operation, Operation::Put | Operation::Delete);
        let (mut exists, mut is_uncached, mut is_edited) = (false, false, false);
        for entry in self.list_record_entries(read) {
            if is_replacement(entry.operation) && self.oracle.known_receipts.contains(&entry.write_id) {
                (is_uncached, is_edited) = (false, false);
            } else {
                is_uncached |= !exists && entry.operation == Operation::Put && entry.position.0 as usize > known_length;
                is_edited |= is_uncached && self.is_acknowledged_edit(entry);
            }
            exists = entry.operation != Operation::Delete;
        }
        let pending_writes = self.oracle.own_writes.iter().filter(|(id, _)| !self.oracle.known_receipts.contains(id));
        let mut pending_changes = pending_writes.flat_map(|(_, changes)| changes);
        !is_edited || pending_changes.any(|change| change.key == *key && is_replacement(change.operation))
    }

    /// Returns whether an acknowledged edit is both the last entry of the record and the device's last write to it.
    fn ends_with_own_edit(&self, read: &Read) -> bool {
        let Some(entry) = self.list_record_entries(read).pop() else { return false };
        let last_write =
            self.oracle.own_writes.iter().rfind(|(_, changes)| changes.iter().any(|change| change.key == entry.key));
        self.is_acknowledged_edit(entry) && last_write.is_some_and(|(write_id, _)| *write_id == entry.write_id)
    }

    /// Returns the keys for which a copy of `storage` answers a `Get` offline.
    fn list_local_keys(&self, storage: &MemoryStorage) -> Result<BTreeSet<RecordKey>, Failure> {
        let (mut storage, mut local_keys) = (storage.clone(), BTreeSet::new());
        storage.cache_capacity_bytes = None;
        let mut client = load_client(&mut storage, &mut self.rng.clone());
        for key in workload::IDS.map(workload::create_key).into_iter().chain([workload::create_index_definition().key])
        {
            client.start_read(
                self.now,
                &mut storage,
                Read::new(Query::Get { key: key.clone() }, Default::default()),
            )?;
            if let Some(Event::ReadFinished { result: Ok(_), .. }) = client.events.pop_back() {
                local_keys.insert(key);
            }
        }
        Ok(local_keys)
    }

    fn change_connection(&mut self) -> Result<(), Failure> {
        let (is_restart, is_online) = (self.rng.random_bool(0.3), self.rng.random_bool(0.6));
        self.print_trace(format_args!("the session ends; restart: {is_restart}, next session: {is_online}"));
        (self.requests, self.replies) = Default::default();
        if is_restart {
            self.synced_storage.iter().for_each(|synced| self.storage = synced.clone());
            self.client = load_client(&mut self.storage, &mut self.rng);
            if self.synced_storage.is_some() {
                self.outcomes.forget_versions();
                self.oracle
                    .record_power_loss(|id| self.client.find_write(&self.storage, id) == Ok(Some(WriteState::Pending)));
            }
            (self.reads, self.answer_states) = Default::default();
        }
        self.push.iter_mut().for_each(Push::end_session);
        self.client.server_release = if self.push.is_some() { Release::CURRENT } else { Release::V0_4 };
        self.client.replace_session(&mut self.storage, is_online.then(Epoch::default))?;
        self.send_notice();
        Ok(())
    }

    fn send_notice(&mut self) {
        let saved_position = self.oracle.log.get_last_position();
        self.sealed_position =
            choose_value(&mut self.rng, &[self.sealed_position, self.sealed_position, saved_position]);
        self.notice_count += 1;
        self.replies.push(ClientReply::Notice(SiteNotice {
            erased_position: Default::default(),
            number: self.notice_count,
            space: Default::default(),
            state: SiteState::Serving,
            saved_position,
            sealed_position: self.sealed_position,
            credit_bytes: CREDIT_BYTES,
        }));
    }

    fn handle_request(&mut self) {
        if self.requests.is_empty() {
            return;
        }
        let reply = match self.requests.swap_remove(self.rng.random_range(0..self.requests.len())) {
            ref offer @ ClientRequest::Offer { ref envelopes, .. }
                if envelopes[0].write.predecessor().is_some_and(|id| self.find_receipt(id).is_none()) =>
            {
                return self.requests.push(offer.clone());
            }
            ClientRequest::Offer { envelopes, .. } => {
                let save_write = |Envelope { write, context, .. }| self.save_write(write, "own", Some(context));
                let receipts = envelopes.into_iter().map(save_write).collect();
                ClientReply::Saved { receipts, credit_bytes: CREDIT_BYTES }
            }
            ref offer @ ClientRequest::LegacyOffer { ref writes, .. }
                if writes[0].predecessor().is_some_and(|id| self.find_receipt(id).is_none()) =>
            {
                return self.requests.push(offer.clone());
            }
            ClientRequest::LegacyOffer { writes, .. } => {
                let receipts = writes.into_iter().map(|write| self.save_write(write, "own", None)).collect();
                ClientReply::Saved { receipts, credit_bytes: CREDIT_BYTES }
            }
            ClientRequest::Inquire(ids) => {
                ClientReply::Logged { receipts: ids.into_iter().filter_map(|id| self.find_receipt(id)).collect() }
            }
            ClientRequest::Read(request) if self.rng.random_bool(0.03) => {
                ClientReply::Read { read_id: request.read_id, result: Err(ReadRefusal::Overloaded) }
            }
            ClientRequest::Read(mut request) => {
                if let Query::List { limit, .. } | Query::Index { limit, .. } | Query::Updates { limit, .. } =
                    &mut request.query
                {
                    *limit = self.max_page_items.min(*limit);
                }
                if let Query::Snapshot(query) = &mut request.query {
                    query.limit = self.max_page_items.min(query.limit);
                }
                if let Some(push) = &mut self.push
                    && push.snapshots.start_snapshot(&request, self.rng.random_range(1..=3))
                {
                    return self.send_snapshot_pages();
                }
                let answer = answer_from_log(&self.oracle.log, &request.query, &request.producers, &Access::default());
                ClientReply::Read { read_id: request.read_id, result: Ok(ReadAnswer { answer, is_confirmed: true }) }
            }
            request => return self.handle_push_request(request),
        };
        self.replies.push(reply);
    }

    fn print_trace(&self, text: std::fmt::Arguments<'_>) {
        if self.is_tracing {
            println!("{:?} {text}", self.now.0);
        }
    }
}

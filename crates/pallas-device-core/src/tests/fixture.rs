use std::collections::BTreeMap;
use std::time::Duration;

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WriteId, WritePosition};
use pallas_codec::signing::SigningKey;
use pallas_model::execution::push::{Follower, RecentChanges};
use pallas_model::execution::{MemorySnapshots, answer_from_log};
use pallas_model::record::{Evaluator, append_writes};
use pallas_wire::client_message::{ClientReply, ClientRequest, ReadAnswer, ReadRequest, SiteNotice, SiteState};
use pallas_wire::compatibility::{FormatLevel, Release};
use pallas_wire::envelope::Envelope;
use pallas_wire::erasure::{BranchPosition, InformedWrites};
use pallas_wire::identity::{Peer, Role};
use pallas_wire::ids::{BranchId, Epoch};
use pallas_wire::query::Query;
use pallas_wire::time::Instant;
use pallas_wire::write::{AdmittedWrite, Change, Receipt, Write};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use crate::client::Client;
use crate::memory_storage::MemoryStorage;
use crate::rows::store_row;
use crate::storage::{Storage, Table};
use crate::{BlockJob, ClientError, Consistency, Event, Read, ReadId, ReadOutput, ReadValue, WriteRequest};

pub const COLLECTION: &str = "patients";
pub const CREDIT_BYTES: u32 = 4096;
pub const TURN_BYTES: u32 = 10_000;
const FRAME_BYTES: usize = 18 << 10;

pub fn create_key(id: &str) -> RecordKey {
    RecordKey { collection: COLLECTION.into(), id: id.into() }
}

pub fn create_change(id: &str, operation: Operation, value: Value) -> Change {
    Change::new(create_key(id), operation, if value.is_null() { String::new() } else { value.to_string() })
}

/// Returns the JSON of a record, null for a missing one, or an array of `[id, value]` for a list.
pub fn convert_to_json(output: ReadOutput) -> Value {
    let parse_value =
        |value: &[u8]| serde_json::from_slice(value).unwrap_or_else(|error| Value::from(error.to_string()));
    match output.value {
        ReadValue::Record(record) => record.map(|record| parse_value(&record.value)).unwrap_or_default(),
        ReadValue::Records(page) => {
            page.items.iter().map(|record| serde_json::json!([record.id, parse_value(&record.value)])).collect()
        }
        other => panic!("unexpected result {other:?}"),
    }
}

#[derive(Default)]
pub struct Server {
    pub log: Vec<LogEntry>,
    pub branch: BranchId,
    /// The position up to which the log equals that of any other branch.
    pub shared_position: WritePosition,
    /// Unless this is set, each write must have the same outcome by the rules below format level 4.
    pub needs_level_4: bool,
    receipts: BTreeMap<WriteId, Receipt>,
    next_grant: Option<ClientReply>,
    pub is_salvage_pending: bool,
    pub informed_writes: Vec<InformedWrites>,
    follower: Option<Follower>,
    /// Whether the device gets only the frames that it asks for.
    pub delays_frames: bool,
    pub snapshots: MemorySnapshots,
    /// The slices of a page beyond the first.
    pub extra_slice_count: usize,
    /// Whether the snapshots read no further page.
    pub delays_snapshots: bool,
    /// The index of a follow that the next frame ends.
    pub ended_follow: Option<u16>,
    /// Collects the requests while it is set.
    pub requests: Option<Vec<ClientRequest>>,
}

impl Server {
    pub fn get_position(&self) -> WritePosition {
        WritePosition(self.log.len() as u64)
    }

    /// Saves a write of another device.
    pub fn save_change(&mut self, change: Change) {
        let id = WriteId { producer: Default::default(), sequence: self.log.len() as u64 + 1 };
        self.save_write(Write { id, previous_producer_write: None, time_ms: 0, changes: vec![change] }, "other");
    }

    pub fn create_reply(&mut self, request: ClientRequest) -> Option<ClientReply> {
        self.requests.iter_mut().for_each(|requests| requests.push(request.clone()));
        Some(match request {
            ClientRequest::Inquire(ids) => {
                ClientReply::Logged { receipts: ids.iter().filter_map(|id| self.receipts.get(id).copied()).collect() }
            }
            ClientRequest::FindSharedPosition { branch, informed_writes } => {
                self.informed_writes.extend(informed_writes);
                ClientReply::SharedPosition(BranchPosition { branch, position: self.shared_position })
            }
            ClientRequest::CheckSalvage if self.is_salvage_pending => ClientReply::SalvagePending,
            ClientRequest::RequestCredit { bytes } => ClientReply::Credit { bytes },
            ClientRequest::RequestTurn { .. } => ClientReply::TurnGranted { max_bytes: TURN_BYTES },
            ref turn @ (ClientRequest::Turn { remaining_write_count, .. }
            | ClientRequest::BlockTurn { remaining_write_count, .. }
            | ClientRequest::LegacyTurn { remaining_write_count, .. }) => {
                self.next_grant =
                    (remaining_write_count > 0).then_some(ClientReply::TurnGranted { max_bytes: TURN_BYTES });
                self.save_offer(turn)
            }
            ClientRequest::Offer { .. } | ClientRequest::LegacyOffer { .. } => self.save_offer(&request),
            ClientRequest::Read(request) if self.snapshots.start_snapshot(&request, 1 + self.extra_slice_count) => {
                return None;
            }
            ClientRequest::SnapshotReceipt(receipt) => {
                self.snapshots.handle_receipt(receipt);
                return None;
            }
            ClientRequest::Read(ReadRequest { read_id, query, producers, .. }) => {
                let answer = answer_from_log(&self.log, &query, &producers, &Default::default());
                ClientReply::Read { read_id, result: Ok(ReadAnswer { answer, is_confirmed: true }) }
            }
            ClientRequest::Follow(set) => {
                self.follower = Some(Follower::new(set, Default::default()));
                self.create_frame(true)?
            }
            ClientRequest::RequestFrame => self.create_frame(true)?,
            ClientRequest::FrameReceived(receipt) => {
                self.follower.as_mut()?.handle_receipt(&receipt);
                return None;
            }
            _ => return None,
        })
    }

    /// Returns a frame if the device follows anything that lacks a position, or with `is_forced`.
    fn create_frame(&mut self, is_forced: bool) -> Option<ClientReply> {
        let position = self.get_position();
        let follower = self.follower.as_mut().filter(|follower| !follower.is_empty() && !follower.awaits_receipt())?;
        let is_forced = is_forced || follower.is_behind(position);
        let mut frame = follower.create_frame(&self.log[..], &mut RecentChanges::default(), FRAME_BYTES, is_forced)?;
        frame.parts.extend(self.ended_follow.take().map(|index| (index, pallas_wire::push::FramePart::Ended)));
        Some(ClientReply::Frame(follower.encode_frame(&self.log[..], &frame)))
    }

    fn save_offer(&mut self, request: &ClientRequest) -> ClientReply {
        let envelopes = request.list_envelopes().into_iter().flatten();
        let mut contexts = envelopes.map(|Envelope { context, .. }| context);
        let save_write = |write: Write| {
            assert!(
                write.predecessor().is_none_or(|id| self.receipts.contains_key(&id)),
                "{} would wait for ever",
                write.id
            );
            let mut admitted = AdmittedWrite { context: contexts.next(), ..AdmittedWrite::new(write, "own".into()) };
            if admitted.context.as_ref().is_some_and(|context| context.branch != self.branch) {
                admitted.lower_versions(self.shared_position);
            }
            self.save_admitted_write(admitted)
        };
        let receipts = request.list_writes().into_iter().map(save_write).collect();
        ClientReply::Saved { receipts, credit_bytes: CREDIT_BYTES }
    }

    pub fn save_write(&mut self, write: Write, device: &str) -> Receipt {
        self.save_admitted_write(AdmittedWrite::new(write, device.into()))
    }

    fn save_admitted_write(&mut self, mut admitted: AdmittedWrite) -> Receipt {
        if let Some(&receipt) = self.receipts.get(&admitted.write.id) {
            return receipt;
        }
        let first_position = WritePosition(self.get_position().0 + 1);
        let Ok(earlier_receipt) = Evaluator::new(&self.log[..]).evaluate_write(&admitted, first_position);
        admitted.authorization = admitted.authorization.upgrade_rules(FormatLevel::CURRENT);
        let receipt = append_writes(&mut self.log, &[admitted])[0];
        assert!(self.needs_level_4 || receipt == earlier_receipt, "{receipt:?} is {earlier_receipt:?} below level 4");
        *self.receipts.entry(receipt.write_id).or_insert(receipt)
    }
}

pub fn create_identity() -> Peer {
    Peer::new(SigningKey::from_seed(&[1; 32]).public_key(), "own", Role::Device)
}

pub struct Fixture {
    pub client: Client,
    pub storage: MemoryStorage,
    pub server: Server,
    pub now: Instant,
    pub rng: ChaCha8Rng,
    pub notice: SiteNotice,
    /// The job of the next turn of a backlog, which only a test runs.
    pub block_job: Option<BlockJob>,
}

impl Fixture {
    pub fn create_offline() -> Self {
        let (mut storage, mut rng) = (MemoryStorage::default(), ChaCha8Rng::seed_from_u64(1));
        let (saved_position, sealed_position) = Default::default();
        let notice = SiteNotice {
            space: None,
            erased_position: WritePosition::default(),
            number: 0,
            state: SiteState::Serving,
            saved_position,
            sealed_position,
            credit_bytes: CREDIT_BYTES,
        };
        Self {
            client: Client::load(create_identity(), &mut storage, &mut rng).unwrap(),
            storage,
            server: Server::default(),
            now: Instant::default(),
            rng,
            notice,
            block_job: None,
        }
    }

    pub fn create_online() -> Self {
        Self::create_online_with(Release::CURRENT)
    }

    pub fn create_online_with(server_release: Release) -> Self {
        let mut fixture = Self::create_offline();
        fixture.client.server_release = server_release;
        fixture.connect();
        fixture
    }

    pub fn restart(&mut self) {
        let server_release = self.client.server_release;
        self.client = Client::load(create_identity(), &mut self.storage, &mut self.rng).unwrap();
        self.client.server_release = server_release;
    }

    /// Stores the outbox as releases before 0.5 did, without envelopes, after `edit` has changed each write.
    pub fn downgrade_outbox(&mut self, edit: impl Fn(&mut Write)) {
        for key in self.storage.list_keys(Table::Outbox, &[], usize::MAX).unwrap() {
            let row = self.storage.get(Table::Outbox, &key).unwrap().unwrap();
            let Envelope { mut write, .. } = postcard::from_bytes(&row[1..]).unwrap();
            edit(&mut write);
            store_row(&mut self.storage, Table::Outbox, &key, &write).unwrap();
        }
        self.storage.delete(Table::ClientState, b"write context").unwrap();
    }

    pub fn connect(&mut self) {
        (self.server.follower, self.server.snapshots) = Default::default();
        self.client.replace_session(&mut self.storage, Some(Epoch::default())).unwrap();
        self.send_notice();
    }

    pub fn disconnect(&mut self) {
        (self.server.follower, self.server.snapshots) = Default::default();
        self.client.replace_session(&mut self.storage, None).unwrap();
    }

    pub fn send_notice(&mut self) {
        self.notice =
            SiteNotice { number: self.notice.number + 1, saved_position: self.server.get_position(), ..self.notice };
        self.deliver_reply(ClientReply::Notice(self.notice));
    }

    pub fn announce_seal(&mut self) {
        self.notice.sealed_position = self.server.get_position();
        self.send_notice();
    }

    pub fn seal_log(&mut self) {
        self.announce_seal();
        self.exchange_messages();
    }

    pub fn take_requests(&mut self) -> Vec<ClientRequest> {
        let mut requests = self.client.collect_requests(self.now, &mut self.storage).unwrap();
        // As in a driver, the result of a job starts another transaction.
        match self.client.take_block_job() {
            Some(job) if !job.is_optional() => {
                self.client.handle_block_result(job.run());
                requests.extend(self.take_requests());
            }
            job => self.block_job = job.or(self.block_job.take()),
        }
        requests
    }

    /// Lets the server handle the client's requests, and returns its replies without delivering them.
    pub fn take_replies(&mut self) -> Vec<ClientReply> {
        let is_about_frames =
            |request: &_| matches!(request, ClientRequest::Follow(_) | ClientRequest::FrameReceived(_));
        let (first, others): (Vec<_>, Vec<_>) = self.take_requests().into_iter().partition(is_about_frames);
        let mut replies = Vec::from_iter(first.into_iter().filter_map(|request| self.server.create_reply(request)));
        // As on a real site, a write's receipt precedes the frame with that write.
        if !self.server.delays_frames {
            replies.extend(self.server.create_frame(false));
        }
        replies.extend(others.into_iter().filter_map(|request| self.server.create_reply(request)));
        replies.extend(self.server.next_grant.take());
        if !self.server.delays_snapshots {
            replies.extend(self.server.snapshots.create_replies(&self.server.log, 2));
        }
        replies
    }

    pub fn deliver_reply(&mut self, reply: ClientReply) {
        self.client.handle_reply(self.now, &mut self.storage, reply).unwrap();
    }

    pub fn run_round_trip(&mut self) {
        self.take_replies().into_iter().for_each(|reply| self.deliver_reply(reply));
    }

    /// Runs until the client has neither a request nor a deadline, or has sent nothing for an hour.
    pub fn exchange_messages(&mut self) {
        const MAX_IDLE_TIME: Duration = Duration::from_secs(3600);
        let mut last_request_time = self.now;
        while self.now - last_request_time < MAX_IDLE_TIME {
            let replies = self.take_replies();
            if replies.is_empty() {
                let Some(deadline) = self.client.next_deadline else { return };
                self.now = deadline.min(last_request_time + MAX_IDLE_TIME);
            } else {
                last_request_time = self.now;
            }
            replies.into_iter().for_each(|reply| self.deliver_reply(reply));
        }
    }

    pub fn advance_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
        self.take_requests();
    }

    pub fn submit_changes(&mut self, changes: Vec<Change>) -> Result<WriteId, ClientError> {
        self.client.submit_write(&mut self.storage, WriteRequest { changes, ..WriteRequest::default() })
    }

    pub fn submit_write(&mut self, id: &str, operation: Operation, value: Value) -> WriteId {
        self.submit_changes(vec![create_change(id, operation, value)]).unwrap()
    }

    pub fn start_read(&mut self, query: Query, consistency: Consistency) -> ReadId {
        self.client.start_read(self.now, &mut self.storage, Read::new(query, consistency)).unwrap()
    }

    pub fn find_result(&self, expected_id: ReadId) -> Option<Result<ReadOutput, ClientError>> {
        self.client.events.iter().rev().find_map(|event| match event {
            Event::ReadFinished { read_id, result } if *read_id == expected_id => Some(result.clone()),
            _ => None,
        })
    }

    /// Runs a read whose answer the app receives.
    pub fn read_output(&mut self, query: Query) -> Result<ReadOutput, ClientError> {
        let read_id = self.start_read(query, Consistency::Available);
        self.exchange_messages();
        let output = self.find_result(read_id).unwrap()?;
        self.client.events.retain(|event| !matches!(event, Event::ReadFinished { read_id: id, .. } if *id == read_id));
        self.client.record_read(&mut self.storage, &output.shown_versions)?;
        Ok(output)
    }

    pub fn run_query(&mut self, query: Query) -> Result<Value, ClientError> {
        self.read_output(query).map(convert_to_json)
    }

    pub fn read_record(&mut self, id: &str) -> Result<Value, ClientError> {
        self.run_query(Query::Get { key: create_key(id) })
    }
}

//! Checks provisional reads against a model (rule P7).
//!
//! Three production clients share one log in memory. They come and go, meet each other, restart, boot and have
//! wall clocks that jump, and a carrier delivers their writes without their knowledge. Each write increments a member of its own, so
//! a value shows exactly which writes it includes, and how often.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WriteId};
use pallas_codec::signing::SigningKey;
use pallas_device_core::memory_storage::MemoryStorage;
use pallas_device_core::{
    BootTime, Client, Consistency, Event, Read, ReadId, ReadOutput, ReadValue, RecordView, WriteRequest,
};
use pallas_model::execution::push::{Follower, RecentChanges};
use pallas_model::execution::{MemorySnapshots, QuerySource, answer_from_log};
use pallas_model::record::{LogReader, append_writes};
use pallas_wire::client_message::{ClientReply, ClientRequest, ReadAnswer, SiteNotice, SiteState};
use pallas_wire::identity::{Access, Peer, Role};
use pallas_wire::ids::{ConnectionId, Epoch};
use pallas_wire::provisional::ProvisionalMessage;
use pallas_wire::query::{Query, Selection, SortOrder};
use pallas_wire::time::Instant;
use pallas_wire::write::{AdmittedWrite, Change, Receipt, Write};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::settings::choose_value;
use crate::violation::{Check, Violation};

const STEP_COUNT: usize = 500;
const DEVICE_COUNT: usize = 3;
const COLLECTION: &str = "stock";
const IDS: [&str; 2] = ["a", "b"];
const CREDIT_BYTES: u32 = 1 << 16;

/// An error of a client, or a wrong answer.
type Failure = Box<dyn std::error::Error>;

struct Device {
    client: Client,
    storage: MemoryStorage,
    /// The wall clock minus the boot clock.
    clock_offset_ms: i64,
    last_boot: (u128, Instant),
    session: Option<Session>,
    /// For each unfinished read, whether it includes peers, and the number of writes at its start.
    reads: BTreeMap<ReadId, (bool, usize)>,
}

#[derive(Default)]
struct Session {
    requests: VecDeque<ClientRequest>,
    replies: Vec<ClientReply>,
    follower: Option<Follower>,
    snapshots: MemorySnapshots,
}

struct Simulation {
    rng: ChaCha8Rng,
    now: Instant,
    devices: Vec<Device>,
    /// The messages in transit, by sender and receiver. The id of a connection is the index of its other device.
    links: BTreeMap<(usize, usize), VecDeque<ProvisionalMessage>>,
    log: Vec<LogEntry>,
    /// Each with its author. The write at an index increments the member of that name.
    writes: Vec<(usize, Write)>,
    notice_count: u64,
}

pub(crate) fn check_provisional_reads(seed: u64) -> Result<(), Violation> {
    let mut simulation = Simulation::new(seed);
    let result = (0..STEP_COUNT).try_for_each(|_| simulation.run_step()).and_then(|()| simulation.check_outage());
    result.map_err(|failure| Violation {
        check: Check::Rule("P7"),
        time: simulation.now.0,
        description: failure.to_string(),
    })
}

fn create_identity(index: usize) -> Peer {
    Peer::new(SigningKey::from_seed(&[index as u8; 32]).public_key(), index.to_string(), Role::Device)
}

fn create_key(id: &str) -> RecordKey {
    RecordKey { collection: COLLECTION.into(), id: id.into() }
}

fn create_list_query() -> Query {
    let (prefix, after, as_of) = Default::default();
    Query::List { collection: COLLECTION.into(), prefix, after, limit: 10, order: SortOrder::Ascending, as_of }
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let devices = (0..DEVICE_COUNT).map(|index| {
            let mut storage = MemoryStorage::default();
            let mut client = Client::load(create_identity(index), &mut storage, &mut rng).expect("the store is empty");
            let selection = Selection::Prefix { collection: COLLECTION.into(), prefix: String::new() };
            client.set_subscription(&mut storage, COLLECTION, Some(selection)).expect("the store is empty");
            let clock_offset_ms = rng.random_range(0..10_000_000);
            Device {
                client,
                storage,
                clock_offset_ms,
                last_boot: Default::default(),
                session: None,
                reads: BTreeMap::new(),
            }
        });
        let (devices, (now, links, log, writes, notice_count)) = (devices.collect(), Default::default());
        let mut simulation = Self { rng, now, devices, links, log, writes, notice_count };
        let changes = IDS.map(|id| Change::new(create_key(id), Operation::Put, "{}")).into();
        let id = WriteId { producer: Default::default(), sequence: 1 };
        simulation.save_write(Write { id, previous_producer_write: None, time_ms: 0, changes });
        simulation
    }

    fn run_step(&mut self) -> Result<(), Failure> {
        let [index, other] = [(); 2].map(|()| self.rng.random_range(0..DEVICE_COUNT));
        let duration_ms = choose_value(&mut self.rng, &[0, 1, 20, 1000]);
        self.advance_time(duration_ms);
        match self.rng.random_range(0..100) {
            0..10 => self.submit_write(index)?,
            10..14 => {
                let is_online = self.rng.random();
                self.replace_session(index, is_online)?;
            }
            14..15 => self.restart_device(index)?,
            99 => self.change_clock(index)?,
            15..20 if index != other => self.toggle_link(index, other),
            20..26 => self.deliver_by_carrier(index),
            26..40 => {
                let id = choose_value(&mut self.rng, &IDS);
                let query = if self.rng.random() { Query::Get { key: create_key(id) } } else { create_list_query() };
                let includes_peers = self.rng.random_bool(0.8);
                self.start_read(index, query, includes_peers)?;
            }
            40..58 => self.pass_peer_message(other, index)?,
            _ => self.pass_server_message(index)?,
        }
        self.finish_transaction(index).map(drop)
    }

    /// Checks that devices without a server see each other's new writes, and account for all older ones.
    fn check_outage(&mut self) -> Result<(), Failure> {
        for index in 0..DEVICE_COUNT {
            self.replace_session(index, true)?;
            for _ in 0..40 {
                self.finish_transaction(index)?;
                self.pass_server_message(index)?;
            }
            self.replace_session(index, false)?;
            self.finish_transaction(index)?;
        }
        self.advance_time(2000);
        let first_new_index = self.writes.len();
        for index in 0..DEVICE_COUNT {
            self.submit_write(index)?;
            self.restart_device(index)?;
        }
        let pairs =
            Vec::from_iter((0..DEVICE_COUNT).flat_map(|index| (0..DEVICE_COUNT).map(move |other| (index, other))));
        pairs.iter().filter(|(index, other)| index < other).for_each(|&(index, other)| self.toggle_link(index, other));
        for (index, other) in pairs.repeat(10) {
            self.advance_time(100);
            self.pass_peer_message(other, index)?;
            self.finish_transaction(index)?;
        }
        for index in 0..DEVICE_COUNT {
            self.start_read(index, create_list_query(), true)?;
            for record in self.finish_transaction(index)? {
                let counts = parse_counts(&record);
                let is_missing = |&(number, (_, write)): &(usize, &(usize, Write))| {
                    write.changes[0].key.id == record.id
                        && !counts.contains_key(&number)
                        && self.find_receipt(write.id).is_none()
                };
                let missing_numbers =
                    Vec::from_iter(self.writes.iter().enumerate().filter(is_missing).map(|(number, _)| number));
                let uncertain_count: u64 = record.peer_changes.iter().map(|change| change.uncertain_count).sum();
                if missing_numbers.len() as u64 > uncertain_count || missing_numbers.last() >= Some(&first_new_index) {
                    return Err(
                        format!("device {index} lacks the pending writes {missing_numbers:?}: {record:?}").into()
                    );
                }
            }
        }
        Ok(())
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.now = self.now + Duration::from_millis(duration_ms);
        for index in 0..DEVICE_COUNT {
            let (time_ms, boot_time) = (self.get_time_ms(index), self.get_boot_time(index));
            self.devices[index].client.set_clocks(self.now, time_ms, boot_time);
        }
    }

    /// Sets the wall clock, or boots a host whose wall clock then starts at the same time as at its last boot.
    fn change_clock(&mut self, index: usize) -> Result<(), Failure> {
        let device = &mut self.devices[index];
        if self.rng.random() {
            device.last_boot = (device.last_boot.0 + 1, self.now);
            return self.restart_device(index);
        }
        device.clock_offset_ms += choose_value(&mut self.rng, &[-60_000, -5000, -90, 90, 5000, 60_000]);
        self.advance_time(0);
        Ok(())
    }

    fn get_boot_time(&self, index: usize) -> BootTime {
        let (boot_id, start_time) = self.devices[index].last_boot;
        BootTime { boot_id, elapsed_ms: (self.now - start_time).as_millis() as i64 }
    }

    fn get_time_ms(&self, index: usize) -> i64 {
        self.get_boot_time(index).elapsed_ms + self.devices[index].clock_offset_ms
    }

    fn submit_write(&mut self, index: usize) -> Result<(), Failure> {
        let (key, time_ms) = (create_key(choose_value(&mut self.rng, &IDS)), self.get_time_ms(index));
        let changes = vec![Change::new(key, Operation::Increment, format!(r#"{{"{}":1}}"#, self.writes.len()))];
        let Device { client, storage, .. } = &mut self.devices[index];
        let id =
            client.submit_write(storage, WriteRequest { changes: changes.clone(), time_ms, idempotency_key: None })?;
        self.writes.push((index, Write { id, previous_producer_write: None, time_ms, changes }));
        Ok(())
    }

    fn start_read(&mut self, index: usize, query: Query, includes_peers: bool) -> Result<(), Failure> {
        let Device { client, storage, reads, .. } = &mut self.devices[index];
        let read = Read { includes_peers, ..Read::new(query, Consistency::Available) };
        reads.insert(client.start_read(self.now, storage, read)?, (includes_peers, self.writes.len()));
        Ok(())
    }

    fn replace_session(&mut self, index: usize, is_online: bool) -> Result<(), Failure> {
        let notice = self.create_notice();
        let Device { client, storage, session, .. } = &mut self.devices[index];
        *session = is_online.then(|| Session { replies: vec![notice], ..Session::default() });
        Ok(client.replace_session(storage, is_online.then(Epoch::default))?)
    }

    fn restart_device(&mut self, index: usize) -> Result<(), Failure> {
        for other in 0..DEVICE_COUNT {
            if self.links.contains_key(&(index, other)) {
                self.toggle_link(index, other);
            }
        }
        let device = &mut self.devices[index];
        device.client = Client::load(create_identity(index), &mut device.storage, &mut self.rng)?;
        (device.session, device.reads) = Default::default();
        self.advance_time(0);
        Ok(())
    }

    fn toggle_link(&mut self, index: usize, other: usize) {
        for (index, other) in [(index, other), (other, index)] {
            let (client, connection) = (&mut self.devices[index].client, ConnectionId(other as u64));
            if self.links.remove(&(index, other)).is_some() {
                client.remove_peer(connection);
            } else {
                self.links.insert((index, other), VecDeque::new());
                client.add_peer(connection, create_identity(other));
            }
        }
    }

    fn pass_peer_message(&mut self, sender: usize, receiver: usize) -> Result<(), Failure> {
        let Some(message) = self.links.get_mut(&(sender, receiver)).and_then(VecDeque::pop_front) else {
            return Ok(());
        };
        let Device { client, storage, .. } = &mut self.devices[receiver];
        Ok(client.handle_provisional_message(storage, ConnectionId(sender as u64), message)?)
    }

    fn deliver_by_carrier(&mut self, author: usize) {
        let mut writes =
            self.writes.iter().filter(|(index, write)| *index == author && self.find_receipt(write.id).is_none());
        if let Some((_, write)) = writes.next().cloned() {
            self.save_write(write);
        }
    }

    fn find_receipt(&self, id: WriteId) -> Option<Receipt> {
        self.log.find_receipt(id).ok()?
    }

    fn save_write(&mut self, write: Write) -> Receipt {
        let receipt = self.find_receipt(write.id);
        receipt.unwrap_or_else(|| append_writes(&mut self.log, &[AdmittedWrite::new(write, "device".into())])[0])
    }

    fn create_notice(&mut self) -> ClientReply {
        self.notice_count += 1;
        let (saved_position, (erased_position, space)) = (self.log.get_last_position(), Default::default());
        ClientReply::Notice(SiteNotice {
            number: self.notice_count,
            state: SiteState::Serving,
            saved_position,
            sealed_position: choose_value(&mut self.rng, &[Default::default(), saved_position]),
            credit_bytes: CREDIT_BYTES,
            erased_position,
            space,
        })
    }

    /// Delivers any reply, or has the server handle the next request, or send what it has.
    fn pass_server_message(&mut self, index: usize) -> Result<(), Failure> {
        let Some(mut session) = self.devices[index].session.take() else { return Ok(()) };
        if !session.replies.is_empty() && (session.requests.is_empty() || self.rng.random()) {
            let reply = session.replies.swap_remove(self.rng.random_range(0..session.replies.len()));
            let Device { client, storage, .. } = &mut self.devices[index];
            client.handle_reply(self.now, storage, reply)?;
        } else if let Some(request) = session.requests.pop_front() {
            let reply = self.handle_request(&mut session, request);
            session.replies.extend(reply);
        } else {
            session.replies.extend(session.snapshots.create_replies(&self.log, 1));
            let follower =
                session.follower.as_mut().filter(|follower| !follower.is_empty() && !follower.awaits_receipt());
            let frame = follower.and_then(|follower| {
                let frame = follower.create_frame(&self.log[..], &mut RecentChanges::default(), usize::MAX, true)?;
                Some(ClientReply::Frame(follower.encode_frame(&self.log[..], &frame)))
            });
            session.replies.push(frame.unwrap_or_else(|| self.create_notice()));
        }
        self.devices[index].session = Some(session);
        Ok(())
    }

    fn handle_request(&mut self, session: &mut Session, request: ClientRequest) -> Option<ClientReply> {
        match request {
            ClientRequest::Offer { .. } => {
                let receipts = request.list_writes().into_iter().map(|write| self.save_write(write)).collect();
                return Some(ClientReply::Saved { receipts, credit_bytes: CREDIT_BYTES });
            }
            ClientRequest::Inquire(ids) => {
                return Some(ClientReply::Logged {
                    receipts: ids.into_iter().filter_map(|id| self.find_receipt(id)).collect(),
                });
            }
            ClientRequest::Read(read) if !session.snapshots.start_snapshot(&read, 1) => {
                let answer = answer_from_log(&self.log, &read.query, &read.producers, &Access::default());
                return Some(ClientReply::Read {
                    read_id: read.read_id,
                    result: Ok(ReadAnswer { answer, is_confirmed: true }),
                });
            }
            ClientRequest::SnapshotReceipt(receipt) => session.snapshots.handle_receipt(receipt),
            ClientRequest::Follow(set) => session.follower = Some(Follower::new(set, Access::default())),
            ClientRequest::FrameReceived(receipt) => _ = session.follower.as_mut()?.handle_receipt(&receipt),
            _ => {}
        }
        None
    }

    /// Returns the records of the reads that have finished, each of them checked.
    fn finish_transaction(&mut self, index: usize) -> Result<Vec<RecordView>, Failure> {
        let Device { client, storage, session, .. } = &mut self.devices[index];
        let requests = client.collect_requests(self.now, storage)?;
        session.iter_mut().for_each(|session| session.requests.extend(requests.iter().cloned()));
        for (connection, message) in client.collect_provisional_messages(self.now, storage, DEVICE_COUNT)?.0 {
            self.links.entry((index, connection.0 as usize)).and_modify(|link| link.push_back(message));
        }
        let mut all_records = Vec::new();
        while let Some(event) = self.devices[index].client.events.pop_front() {
            let Event::ReadFinished { read_id, result: Ok(output) } = event else { continue };
            let records = match output.value.clone() {
                ReadValue::Records(page) if page.items.len() == IDS.len() => page.items,
                ReadValue::Record(Some(record)) => vec![record],
                value => return Err(format!("device {index} lacks a record: {value:?}").into()),
            };
            let read = self.devices[index].reads.remove(&read_id).ok_or("a read finishes twice")?;
            records.iter().try_for_each(|record| self.check_record(index, read, &output, record))?;
            all_records.extend(records);
        }
        Ok(all_records)
    }

    fn check_record(
        &self,
        reader: usize,
        (includes_peers, start_count): (bool, usize),
        output: &ReadOutput,
        record: &RecordView,
    ) -> Result<(), Failure> {
        let counts = parse_counts(record);
        for (number, (author, write)) in self.writes.iter().enumerate() {
            let (position, is_own) = (self.find_receipt(write.id).map(|receipt| receipt.position), *author == reader);
            let is_marked = || {
                record
                    .peer_changes
                    .iter()
                    .any(|change| change.device == author.to_string() && change.members.contains(&format!("/{number}")))
            };
            let expected_counts = match position {
                _ if write.changes[0].key.id != record.id => 0..=0,
                Some(position) if position <= output.position => 1..=1,
                _ if is_own => u64::from(number < start_count)..=1,
                _ if includes_peers && is_marked() => 1..=1,
                Some(position) if Some(position) <= record.version => 1..=1,
                _ => 0..=0,
            };
            if !expected_counts.contains(&counts.get(&number).copied().unwrap_or(0)) {
                return Err(
                    format!("device {reader} must count write {number} {expected_counts:?} times: {output:?}").into()
                );
            }
        }
        Ok(())
    }
}

/// Returns how often `record` includes each write.
fn parse_counts(record: &RecordView) -> BTreeMap<usize, u64> {
    serde_json::from_slice(&record.value).expect("each write increments the member of its number")
}

//! The driver of a device: the real state machine and transport, on a store in memory.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::entry::{RecordKey, WriteId, WritePosition};
use pallas_device_core::acceptor::AcceptorConfig;
use pallas_device_core::memory_storage::MemoryStorage;
use pallas_device_core::storage::{StorageError, Transaction};
use pallas_device_core::{Consistency, Device, Event, Input, Read, ReadId, UploadPart, WriteRequest};
use pallas_net::{Credential, DeviceNetworkOptions, Discovery, Endpoint, start_device_on_socket};
use pallas_wire::access_point::AccessPoint;
use pallas_wire::message::ServerMessage;
use pallas_wire::query::{Query, Selection};
use pallas_wire::write::Change;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use crate::network::{SharedNetwork, VirtualSocket, get_device_address};
use crate::subscribers::COLLECTION;

/// A transaction takes up to the first time, and one in a hundred up to the second.
const MAX_USUAL_DELAY: Duration = Duration::from_millis(2);
const MAX_RARE_DELAY: Duration = Duration::from_millis(20);
const RARE_DELAY_PROBABILITY: f64 = 0.01;
const MAX_SLEEP: Duration = Duration::from_secs(60);

/// When a request started, and when it succeeded.
pub type RequestTimes = (Instant, Option<Instant>);

pub struct DeviceNode {
    pub machine: Device,
    pub writes: Vec<RequestTimes>,
    pub reads: Vec<RequestTimes>,
    pub last_saved_time: Option<Instant>,
    /// The index of each unfinished request in `writes` and in `reads`.
    pub pending_writes: HashMap<WriteId, usize>,
    pending_reads: HashMap<ReadId, usize>,
    /// The id of the card of each pending write that changes one.
    pending_cards: HashMap<WriteId, String>,
    /// The id, position and time of each saved change of a card.
    pub saved_cards: Vec<(String, WritePosition, Instant)>,
    /// Each position of the device's subscription, and when it has reached that.
    pub positions: Vec<(WritePosition, Instant)>,
    access_point: AccessPoint,
    storage: MemoryStorage,
    endpoint: Endpoint,
    discovery: Discovery,
    start_time: Instant,
    request_added: Arc<Notify>,
}

pub type SharedDevice = Arc<Mutex<DeviceNode>>;

struct MemoryCommit;

impl Transaction for MemoryCommit {
    fn commit(&mut self) -> Result<(), StorageError> {
        Ok(())
    }
}

pub fn start_device(network: &SharedNetwork, index: usize, credential: &Credential) -> SharedDevice {
    let listen = get_device_address(index);
    let options = DeviceNetworkOptions { listen, multicast: false, ..DeviceNetworkOptions::default() };
    let (endpoint, discovery, events) =
        start_device_on_socket(credential, options, VirtualSocket::bind(network, listen)).unwrap();
    let (signing_key, site) = (credential.signing_key().clone(), credential.site().clone());
    let (config, mut storage) =
        (AcceptorConfig { signing_key, previous_signing_key: None, site }, MemoryStorage::default());
    let node = Arc::new(Mutex::new(DeviceNode {
        machine: Device::load(config, credential.peer().clone(), &mut storage, &mut rand::rng()).unwrap(),
        writes: Vec::new(),
        reads: Vec::new(),
        last_saved_time: None,
        pending_writes: HashMap::new(),
        pending_reads: HashMap::new(),
        pending_cards: HashMap::new(),
        saved_cards: Vec::new(),
        positions: Vec::new(),
        access_point: AccessPoint::default(),
        storage,
        endpoint,
        discovery,
        start_time: Instant::now(),
        request_added: Arc::default(),
    }));
    tokio::spawn(run_device(node.clone(), events));
    node
}

async fn run_device(node: SharedDevice, mut events: mpsc::Receiver<pallas_net::Event>) {
    let (request_added, mut deadline) = (node.lock().request_added.clone(), Instant::now());
    loop {
        let first_event = tokio::select! {
            event = events.recv() => event,
            () = request_added.notified() => None,
            () = tokio::time::sleep_until(deadline) => None,
        };
        let max_delay = if rand::random_bool(RARE_DELAY_PROBABILITY) { MAX_RARE_DELAY } else { MAX_USUAL_DELAY };
        tokio::time::sleep(max_delay.mul_f64(rand::random())).await;
        let mut node = node.lock();
        for event in first_event.into_iter().chain(std::iter::from_fn(|| events.try_recv().ok())) {
            node.handle_event(event);
        }
        deadline = node.finish_transaction();
    }
}

impl DeviceNode {
    fn get_time(&self) -> pallas_wire::time::Instant {
        pallas_wire::time::Instant(self.start_time.elapsed())
    }

    pub fn set_access_point(&mut self, access_point: AccessPoint) {
        if std::mem::replace(&mut self.access_point, access_point) != access_point {
            self.machine.set_access_point(access_point);
            self.request_added.notify_one();
        }
    }

    pub fn submit_write(&mut self, change: Change) {
        let card_id = (change.key.collection == COLLECTION).then(|| change.key.id.clone());
        let request = WriteRequest { changes: vec![change], ..WriteRequest::default() };
        let write_id = self.machine.submit_write(&mut self.storage, request).unwrap();
        self.pending_cards.extend(card_id.map(|id| (write_id, id)));
        self.pending_writes.insert(write_id, self.writes.len());
        self.writes.push((Instant::now(), None));
        self.request_added.notify_one();
    }

    pub fn submit_upload(&mut self, parts: Vec<UploadPart>) {
        parts.into_iter().for_each(|part| _ = self.machine.submit_upload_part(&mut self.storage, part).unwrap());
        self.request_added.notify_one();
    }

    pub fn subscribe(&mut self, selection: Selection) {
        self.machine.set_subscription(&mut self.storage, COLLECTION, Some(selection), 0).unwrap();
        self.request_added.notify_one();
    }

    /// Starts a confirmed read, and returns its index in [`Self::reads`].
    pub fn start_read(&mut self, key: RecordKey) -> usize {
        let (now, read) = (self.get_time(), Read::new(Query::Get { key }, Consistency::Confirmed));
        self.pending_reads.insert(self.machine.start_read(now, &mut self.storage, read).unwrap(), self.reads.len());
        self.reads.push((Instant::now(), None));
        self.request_added.notify_one();
        self.reads.len() - 1
    }

    fn handle_event(&mut self, event: pallas_net::Event) {
        let input = match event {
            pallas_net::Event::Connected { id, peer, .. } => Input::Connected { connection: id, server: *peer },
            pallas_net::Event::Burst { .. } => return,
            pallas_net::Event::Disconnected { id } => Input::Disconnected { connection: id },
            pallas_net::Event::Message { id, bytes } => {
                let message = ServerMessage::decode(&bytes).unwrap();
                if message.cancels_reads() {
                    self.endpoint.cancel_messages(id);
                }
                Input::Message { connection: id, message }
            }
        };
        self.machine.handle_input(self.get_time(), &mut self.storage, input).unwrap();
    }

    /// Returns the next deadline.
    fn finish_transaction(&mut self) -> Instant {
        let ready = self.machine.finish_transaction(self.get_time(), &mut self.storage).unwrap();
        let output = ready.persist(&mut MemoryCommit).unwrap();
        output.events.into_iter().for_each(|event| self.record_result(event));
        if let Some(job) = output.block_job {
            self.machine.handle_input(self.get_time(), &mut self.storage, Input::BlockJobFinished(job.run())).unwrap();
            self.request_added.notify_one();
        }
        let position = self.machine.list_subscriptions().first().and_then(|status| status.position);
        if position > self.positions.last().map(|&(last, _)| last) {
            self.positions.extend(position.map(|position| (position, Instant::now())));
        }
        for (connection, message) in output.messages {
            self.endpoint.send_message(connection, message.to_outgoing());
        }
        output.closed_connections.into_iter().for_each(|connection| self.endpoint.close(connection));
        let acceptor = self.machine.acceptor();
        self.endpoint.set_link_advice(acceptor.link_advice());
        self.endpoint.set_certified_connection(acceptor.certified_server().map(|server| server.connection));
        self.discovery.set_mode(self.machine.discovery_mode());
        self.machine.next_deadline().map_or(Instant::now() + MAX_SLEEP, |deadline| self.start_time + deadline.0)
    }

    fn record_result(&mut self, event: Event) {
        let now = Some(Instant::now());
        match event {
            Event::Saved(receipt) => {
                let card_id = self.pending_cards.remove(&receipt.write_id).filter(|_| receipt.outcome.is_effective());
                self.saved_cards.extend(card_id.map(|id| (id, receipt.position, Instant::now())));
                if let Some(index) = self.pending_writes.remove(&receipt.write_id) {
                    (self.writes[index].1, self.last_saved_time) = (now, now);
                }
            }
            Event::ReadFinished { read_id, result } => {
                if let Some(index) = self.pending_reads.remove(&read_id).filter(|_| result.is_ok()) {
                    self.reads[index].1 = now;
                }
            }
        }
    }
}

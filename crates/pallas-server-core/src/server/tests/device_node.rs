//! A device with the real acceptor and holder, and a client that the scenario scripts.

use std::collections::BTreeMap;

use bytes::Bytes;
use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId};
use pallas_codec::signing::SigningKey;
use pallas_device_core::acceptor::{Acceptor, AcceptorConfig, Delivery};
use pallas_device_core::holder;
use pallas_device_core::memory_storage::MemoryStorage;
use pallas_device_core::space::FreeSpace;
use pallas_wire::client_message::{ClientReply, ClientRequest, ReadAnswer, ReadRefusal};
use pallas_wire::envelope::{Envelope, WriteContext};
use pallas_wire::erasure::BranchPosition;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::identity::{Peer, Role};
use pallas_wire::ids::{ConnectionId, StoreId};
use pallas_wire::message::{DeviceBody, ServerMessage};
use pallas_wire::time::Instant;
use pallas_wire::write::{Change, Receipt, Write};

use super::cluster::create_site;

pub struct DeviceNode {
    pub peer: Peer,
    pub acceptor: Acceptor,
    pub storage: MemoryStorage,
    pub receipts: BTreeMap<WriteId, Receipt>,
    pub read_results: Vec<Result<ReadAnswer, ReadRefusal>>,
    pub replies: Vec<ClientReply>,
    /// Whether the device answers the reads of standbys.
    pub serves_prefetches: bool,
    /// Whether the device ignores all messages, as with a disk that hangs.
    pub is_stalled: bool,
    index: u8,
    config: AcceptorConfig,
    last_write: WriteId,
}

impl DeviceNode {
    pub fn new(index: u8) -> Self {
        Self::with_credential(index, index)
    }

    /// Returns a device with a new store and the first credential of the device `credential_index`.
    pub fn with_credential(index: u8, credential_index: u8) -> Self {
        Self::with_store_id(index, credential_index, StoreId([1, index, 0, 0, 0, 0, 0, 0]))
    }

    pub fn with_store_id(index: u8, credential_index: u8, store_id: StoreId) -> Self {
        let config = AcceptorConfig {
            signing_key: SigningKey::from_seed(&[credential_index; 32]),
            previous_signing_key: None,
            site: create_site(),
        };
        let mut storage = MemoryStorage::default();
        Self {
            peer: Peer::new(config.signing_key.public_key(), format!("device-{index}"), Role::Device),
            acceptor: Acceptor::load(config.clone(), &mut storage, store_id).unwrap(),
            storage,
            receipts: BTreeMap::new(),
            read_results: Vec::new(),
            replies: Vec::new(),
            serves_prefetches: false,
            is_stalled: false,
            index,
            config,
            last_write: WriteId { producer: ProducerId([index; 12]), sequence: 0 },
        }
    }

    pub fn restart_with(&mut self, storage: MemoryStorage) {
        self.storage = storage;
        let store_id = StoreId([2, self.index, 0, 0, 0, 0, 0, 0]);
        self.acceptor = Acceptor::load(self.config.clone(), &mut self.storage, store_id).unwrap();
    }

    pub fn replace_credential(&mut self) {
        self.config.signing_key = SigningKey::from_seed(&self.peer.key.0);
        self.peer.key = self.config.signing_key.public_key();
        self.restart_with(self.storage.clone());
    }

    /// Returns the device's next write, a `put` in the collection `patients`.
    pub fn create_write(&mut self, value: impl Into<Bytes>) -> Write {
        self.last_write.sequence += 1;
        let key = RecordKey { collection: "patients".into(), id: self.last_write.to_string() };
        let change =
            Change { key, operation: Operation::Put, value: value.into(), if_version: None, read_version: None };
        Write { id: self.last_write, previous_producer_write: None, time_ms: 0, changes: vec![change] }
    }

    pub fn send_request(&mut self, request: ClientRequest) {
        self.acceptor.send(DeviceBody::Client(request));
    }

    /// Returns `writes` as accepted in the branch of the device's server, without knowledge of any erasure.
    pub fn create_envelopes(&self, writes: &[Write]) -> Vec<Envelope> {
        let branch = self.acceptor.certified_server().map_or(0, |server| server.epoch.branch());
        let context = WriteContext::new(BranchPosition { branch, ..BranchPosition::default() });
        writes.iter().map(|write| Envelope::new(context.clone(), write.clone())).collect()
    }

    pub fn offer_writes(&mut self, writes: &[Write], is_outbox_start: bool) {
        let envelopes = self.create_envelopes(writes);
        self.send_request(ClientRequest::Offer { envelopes, is_outbox_start, has_backlog: false });
    }

    pub fn offer_write(&mut self, write: &Write) {
        self.offer_writes(std::slice::from_ref(write), false);
    }

    pub fn handle_message(&mut self, now: Instant, connection: ConnectionId, message: ServerMessage) {
        if self.is_stalled {
            return;
        }
        let previous_server = self.acceptor.certified_server();
        let delivery = self.acceptor.handle_message(now, &mut self.storage, connection, message).unwrap();
        if let Some(Delivery::Client(reply)) = &delivery {
            self.replies.push(reply.clone());
        }
        match delivery {
            Some(Delivery::Holder(request)) => {
                let responses = holder::handle_request(&mut self.storage, request).unwrap();
                responses.into_iter().for_each(|response| self.acceptor.send(DeviceBody::Holder(response)));
            }
            Some(Delivery::Client(ClientReply::Saved { receipts, .. } | ClientReply::Logged { receipts })) => {
                self.receipts.extend(receipts.into_iter().map(|receipt| (receipt.write_id, receipt)));
            }
            Some(Delivery::Client(ClientReply::Read { result, .. })) => self.read_results.push(result),
            Some(Delivery::Prefetch(connection, request @ HolderRequest::Read { .. })) if self.serves_prefetches => {
                let response = holder::handle_request(&mut self.storage, request).unwrap().pop();
                self.acceptor.answer_prefetch(connection, response);
            }
            Some(Delivery::Client(_) | Delivery::Prefetch(..)) | None => {}
        }
        if self.acceptor.certified_server() != previous_server {
            self.report_free_space();
        }
    }

    pub fn limit_free_space(&mut self, free_bytes: u64) {
        let used_bytes: usize = self.storage.entries.values().map(Bytes::len).sum();
        self.storage.capacity_bytes = Some(used_bytes as u64 + free_bytes);
        self.report_free_space();
    }

    fn report_free_space(&mut self) {
        self.acceptor.send(DeviceBody::Holder(FreeSpace::measure(&self.storage).to_report(false)));
    }
}

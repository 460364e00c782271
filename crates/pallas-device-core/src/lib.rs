//! The state machine of a device: an acceptor, a holder of fragments, and the client that apps use.
//!
//! A driver repeats these steps:
//!
//! 1. Open a transaction, and pass it with any number of inputs, writes and reads.
//! 2. Call [`Device::finish_transaction`], also when [`Device::next_deadline`] has passed without an input.
//! 3. Call [`Ready::persist`], which commits the transaction and only then yields its messages and events.
//!
//! After any [`StorageError`], the driver discards the transaction and the state machine, closes all connections, and
//! calls [`Device::load`] again.

pub mod acceptor;
mod attachments;
mod block_jobs;
mod cache;
mod client;
mod content_upload;
mod error;
pub mod holder;
mod idempotency;
#[cfg(any(test, feature = "simulation"))]
pub mod memory_storage;
mod outbox;
pub mod power;
mod ready;
pub mod recent_uploads;
mod relay;
mod request;
mod request_gate;
mod rows;
mod session;
pub mod space;
mod status;
pub mod storage;
mod subscriptions;
#[cfg(test)]
mod tests;
mod upload;
mod work_budget;

use pallas_codec::entry::{WriteId, WritePosition};
use pallas_wire::client_message::{ClientReply, SiteState};
use pallas_wire::collection::ATTACHMENT_COLLECTION;
use pallas_wire::compatibility::Release;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::identity::Peer;
use pallas_wire::ids::{BranchId, ConnectionId, StoreId};
use pallas_wire::message::{DeviceBody, ServerMessage};
use pallas_wire::query::{Page, Selection};
use pallas_wire::time::Instant;
use pallas_wire::transport::DiscoveryMode;
use pallas_wire::write::Receipt;
use rand::Rng;

use self::attachments::OpenUploads;
pub use self::attachments::{Completion, UploadPart, UploadState, UploadStep};
pub use self::block_jobs::{BlockJob, BlockResult};
pub use self::client::{BootTime, Client, ConcurrentEdit, DeviceValue, PeerChange, PendingUpload, PreparedWrite};
pub use self::error::ClientError;
pub use self::idempotency::REMEMBERED_IDEMPOTENCY_KEY_COUNT;
pub use self::ready::{Output, Ready};
use self::relay::Relay;
pub use self::relay::{PeerInput, PeerOutput, RelayIdentity, RelayStatus};
pub use self::request::{
    Consistency, PartialPages, Read, ReadId, ReadOutput, ReadValue, RecordView, ShownVersions, Source, WriteFilter,
    WriteRequest, WriteState, WriteSummary,
};
pub use self::status::{AttachmentStatus, DeviceStatus, SubscriptionStatus};
use crate::acceptor::{Acceptor, AcceptorConfig, Delivery};
use crate::space::FreeSpace;
use crate::storage::{Storage, StorageError};

#[derive(Clone, Debug)]
pub enum Input {
    Connected { connection: ConnectionId, server: Peer },
    Message { connection: ConnectionId, message: ServerMessage },
    Disconnected { connection: ConnectionId },
    PowerChanged { is_charging: bool },
    BlockJobFinished(BlockResult),
    Peer(PeerInput),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Receipts come in the order of the writes. A new session repeats those of the writes that are still unsealed.
    Saved(Receipt),
    ReadFinished {
        read_id: ReadId,
        result: Result<ReadOutput, ClientError>,
    },
}

#[derive(Debug)]
pub struct Device {
    acceptor: Acceptor,
    client: Client,
    relay: Option<Relay>,
    open_uploads: OpenUploads,
    digest_job: Option<holder::DigestJob>,
    is_charging: bool,
    /// `None` while a report is due whatever the free space.
    reported_space: Option<FreeSpace>,
}

impl Device {
    /// Loads a store, or initializes an empty one. The transaction must commit before the device is used.
    /// `identity` is what the device's own credential certifies.
    pub fn load(
        mut config: AcceptorConfig,
        identity: Peer,
        storage: &mut dyn Storage,
        rng: &mut impl Rng,
    ) -> Result<Self, StorageError> {
        if identity.invitation.is_none() {
            config.discard_unconfirmed_key(storage)?;
        }
        let acceptor = Acceptor::load(config, storage, StoreId(rng.random()))?;
        let mut client = Client::load(identity, storage, rng)?;
        if let Some(revocations) = acceptor.revocations() {
            client.check_revocations(storage, revocations)?;
        }
        Ok(Self {
            acceptor,
            client,
            relay: None,
            open_uploads: OpenUploads::default(),
            digest_job: None,
            is_charging: false,
            reported_space: None,
        })
    }

    pub fn acceptor(&self) -> &Acceptor {
        &self.acceptor
    }

    /// Tells the servers of later connections whether the device is awake only for a round of scheduled work.
    pub fn set_background(&mut self, is_in_background: bool) {
        self.acceptor.is_in_background = is_in_background;
    }

    /// Tells the connected servers, and those of later connections, which access point the device uses.
    pub fn set_access_point(&mut self, access_point: pallas_wire::access_point::AccessPoint) {
        self.acceptor.set_access_point(access_point);
    }

    pub fn handle_input(&mut self, now: Instant, storage: &mut dyn Storage, input: Input) -> Result<(), StorageError> {
        let previous_server = self.acceptor.certified_server();
        match input {
            Input::Connected { connection, server } => {
                self.acceptor.on_connected(connection, server);
                self.handle_peer_input(now, storage, PeerInput::ServerDialed)?;
            }
            Input::Peer(input) => self.handle_peer_input(now, storage, input)?,
            Input::Message { connection, message } => {
                if let Some(delivery) = self.acceptor.handle_message(now, storage, connection, message)? {
                    self.handle_delivery(now, storage, delivery)?;
                }
            }
            Input::Disconnected { connection } => self.acceptor.on_disconnected(connection),
            Input::BlockJobFinished(result) => self.client.handle_block_result(result),
            Input::PowerChanged { is_charging } => {
                self.is_charging = is_charging;
                self.reported_space = None;
            }
        }
        if let Some(revocations) = self.acceptor.revocations() {
            self.client.check_revocations(storage, revocations)?;
        }
        let server = self.acceptor.certified_server();
        if server != previous_server {
            self.client.server_release = self.acceptor.get_server_release().unwrap_or(Release::CURRENT);
            self.client.replace_session(storage, server.map(|server| server.epoch))?;
            (self.reported_space, self.digest_job) = (None, None);
            self.reset_delivery();
        }
        // A device that takes part in a forced recovery has released all its writes before the order.
        if self.acceptor.has_recovery_order && matches!(self.client.get_site_state(), Some(SiteState::Restoring(_))) {
            self.client.accept_lost_writes(storage)?;
        }
        Ok(())
    }

    /// Sets the addresses of the site's servers that are too old for a connection. A voter reports them to its server.
    pub fn set_incompatible_servers(&mut self, addresses: Vec<std::sync::Arc<str>>) {
        self.acceptor.incompatible_servers = addresses;
    }

    /// Appends a write to the outbox (rule W1). It is accepted once the transaction has committed.
    pub fn submit_write(&mut self, storage: &mut dyn Storage, request: WriteRequest) -> Result<WriteId, ClientError> {
        self.submit_prepared_write(storage, PreparedWrite::new(request)?)
    }

    /// Runs one slice of the lookups of a large write, and returns whether [`Self::submit_prepared_write`] is next.
    pub fn prepare_write(
        &mut self,
        storage: &mut dyn Storage,
        write: &mut PreparedWrite,
    ) -> Result<bool, StorageError> {
        self.client.prepare_write(storage, write)
    }

    fn submit_changes(
        &mut self,
        storage: &mut dyn Storage,
        changes: Vec<pallas_wire::write::Change>,
        time_ms: i64,
        digests: Option<idempotency::RequestDigests>,
    ) -> Result<WriteId, ClientError> {
        self.submit_prepared_write(storage, PreparedWrite::from_changes(changes, time_ms, digests)?)
    }

    /// As [`Self::submit_write`].
    pub fn submit_prepared_write(
        &mut self,
        storage: &mut dyn Storage,
        write: PreparedWrite,
    ) -> Result<WriteId, ClientError> {
        let descriptor_changes = write.changes.iter().filter(|change| change.key.collection == ATTACHMENT_COLLECTION);
        let (descriptor_changes, time_ms) = (Vec::from_iter(descriptor_changes.cloned()), write.time_ms);
        let next_write_id = self.client.get_next_write_id();
        let write_id = self.client.submit_prepared_write(storage, write)?;
        // A repeated request supersedes no upload.
        if write_id == next_write_id {
            descriptor_changes.iter().try_for_each(|change| self.supersede_uploads(storage, change, time_ms))?;
        }
        Ok(write_id)
    }

    /// Fails if the server has said that the site lacks space for `byte_count` more bytes of attachments (rule B3).
    pub fn check_site_space(&self, byte_count: u64) -> Result<(), ClientError> {
        self.client.check_site_space(byte_count)
    }

    /// Returns `None` for a write of another store, or one that is too old. The server knows those.
    pub fn find_write(&self, storage: &dyn Storage, write_id: WriteId) -> Result<Option<WriteState>, StorageError> {
        self.client.find_write(storage, write_id)
    }

    /// Lists this store's writes in the order in which it issued them.
    pub fn list_writes(
        &self,
        storage: &dyn Storage,
        filter: WriteFilter,
        after: Option<u64>,
        limit: u32,
    ) -> Result<Page<WriteSummary, u64>, StorageError> {
        self.client.list_writes(storage, filter, after, limit)
    }

    /// Starts a read, which ends with exactly one [`Event::ReadFinished`].
    pub fn start_read(&mut self, now: Instant, storage: &mut dyn Storage, read: Read) -> Result<ReadId, StorageError> {
        self.client.start_read(now, storage, read)
    }

    /// Remembers that an app has received an answer, which decides whether its later writes are conflicts.
    pub fn record_read(&mut self, storage: &mut dyn Storage, shown: &ShownVersions) -> Result<(), StorageError> {
        self.client.record_read(storage, shown)
    }

    /// Creates or replaces the subscription `name`, or removes it if `selection` is `None`. It also holds the newest
    /// attachments of its records, up to `attachment_bytes` in all.
    pub fn set_subscription(
        &mut self,
        storage: &mut dyn Storage,
        name: &str,
        selection: Option<Selection>,
        attachment_bytes: u64,
    ) -> Result<(), ClientError> {
        self.client.set_subscription(storage, name, selection)?;
        Ok(self.client.set_attachment_limit(storage, name, attachment_bytes)?)
    }

    /// Sets the time at which the ages of subscriptions are measured. `time_ms` is the wall clock, since 1970. The times
    /// of this transaction's writes must be read after it.
    pub fn set_clocks(&mut self, now: Instant, time_ms: i64, boot_time: BootTime) {
        self.client.set_clocks(now, time_ms, boot_time);
    }

    /// Returns the JSON Schemas that this device applies, by collection.
    pub fn list_schemas(
        &self,
        storage: &dyn Storage,
    ) -> Result<std::collections::BTreeMap<String, bytes::Bytes>, StorageError> {
        self.client.list_schemas(storage)
    }

    pub fn list_subscriptions(&self) -> Vec<SubscriptionStatus> {
        self.client.list_subscriptions()
    }

    /// Returns the branch of the newest server, and an upper bound on the positions that answers had in earlier branches.
    pub fn get_branch_history(&self) -> (BranchId, WritePosition) {
        self.client.get_branch_history()
    }

    /// Handles the deadlines up to `now`, releases sealed writes, offers new ones, and collects all that is to be sent.
    pub fn finish_transaction(&mut self, now: Instant, storage: &mut dyn Storage) -> Result<Ready, StorageError> {
        for request in self.client.collect_requests(now, storage)? {
            self.acceptor.send(DeviceBody::Client(request));
        }
        if let Some(response) = self.digest_job.as_mut().map(|job| job.read_slice(storage)).transpose()?.flatten() {
            self.digest_job = None;
            self.acceptor.send(DeviceBody::Holder(response));
        }
        let peers = self.poll_relay(now, storage)?;
        self.report_changed_space(storage);
        let messages = std::iter::from_fn(|| self.acceptor.poll_message()).collect();
        let closed_connections = self.acceptor.take_closed_connections();
        Ok(Ready(Output {
            messages,
            events: self.client.events.drain(..).collect(),
            closed_connections,
            peers,
            block_job: self.client.take_block_job(),
        }))
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        let relay_deadline = self.relay.as_ref().and_then(|relay| relay.next_deadline);
        let digest_deadline = self.digest_job.as_ref().map(|_| Instant::default());
        [self.client.next_deadline, relay_deadline, digest_deadline].into_iter().flatten().min()
    }

    pub fn discovery_mode(&self) -> DiscoveryMode {
        match self.client.get_site_state() {
            None | Some(pallas_wire::client_message::SiteState::NoQuorum) => DiscoveryMode::Searching,
            Some(_) if self.acceptor.is_voter() => DiscoveryMode::Voter,
            Some(_) => DiscoveryMode::Settled,
        }
    }

    pub fn get_status(&self) -> DeviceStatus {
        DeviceStatus {
            epoch: self.acceptor.known_epochs().certified,
            is_voter: self.acceptor.is_voter(),
            is_charging: self.is_charging,
            relay: self.get_relay_status(),
            ..self.client.get_status()
        }
    }

    fn handle_delivery(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        delivery: Delivery,
    ) -> Result<(), StorageError> {
        match delivery {
            Delivery::Client(ClientReply::Custody(reply)) => self.handle_custody_reply(storage, reply),
            Delivery::Client(reply) => self.client.handle_reply(now, storage, reply),
            Delivery::Prefetch(_, HolderRequest::CancelReads) => Ok(()),
            Delivery::Prefetch(connection, request) => {
                // Rule S9. While a server restores, it needs the whole link.
                let is_allowed = matches!(request, HolderRequest::Read { .. })
                    && !matches!(self.client.get_site_state(), Some(SiteState::Restoring(_)));
                let response = if is_allowed { holder::handle_request(storage, request)?.pop() } else { None };
                self.acceptor.answer_prefetch(connection, response);
                Ok(())
            }
            Delivery::Holder(request) => {
                self.reported_space.take_if(|_| request == HolderRequest::ReportCapacity);
                if let HolderRequest::ComputeDigests { request_id, groups } = &request {
                    self.digest_job = Some(holder::DigestJob::new(*request_id, groups));
                }
                let responses = holder::handle_request(storage, request)?;
                responses.into_iter().for_each(|response| self.acceptor.send(DeviceBody::Holder(response)));
                Ok(())
            }
        }
    }

    fn report_changed_space(&mut self, storage: &dyn Storage) {
        let space = FreeSpace::measure(storage);
        if self.reported_space.is_none_or(|reported| space.differs_from(reported)) {
            self.reported_space = Some(space);
            self.acceptor.send(DeviceBody::Holder(space.to_report(self.is_charging)));
        }
    }
}

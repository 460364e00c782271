//! The driver of a simulated device. It holds back messages and results until their transaction is fsynced.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_codec::entry::WriteId;
use pallas_device_core::acceptor::AcceptorConfig;
use pallas_device_core::storage::{StorageError, Transaction};
use pallas_device_core::{Device, DeviceStatus, Input, ReadId, Ready, ShownVersions};
use pallas_wire::acceptor_message::AcceptorResponse;
use pallas_wire::client_message::ClientRequest;
use pallas_wire::holder_message::HolderResponse;
use pallas_wire::identity::Role;
use pallas_wire::ids::{ConnectionId, Epoch, Member, StoreId};
use pallas_wire::message::{DeviceBody, DeviceMessage};
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;
use rand::Rng;

use super::app::App;
use super::network::convert_device_id;
use super::process::ProcessClock;
use super::{Credential, World};
use crate::action::{Action, DeviceTask, NetworkAction, Side};
use crate::checks::{Holder, PendingRead};
use crate::environment::{Environment, Situation};
use crate::settings::Bug;
use crate::storage::SimulatedStorage;
use crate::trace::Abbreviated;
use crate::violation::Check;

const REOPEN_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum Output {
    WriteAccepted(WriteId),
    /// The cancellation of an upload has replaced this write.
    ReplacementAccepted(WriteId),
    /// Messages and events, with the device's certified epoch at the time.
    Ready(Epoch, Ready),
}

/// The commit of [`Bug::ReplyBeforeFsync`].
struct SkippedCommit;

impl Transaction for SkippedCommit {
    fn commit(&mut self) -> Result<(), StorageError> {
        Ok(())
    }
}

/// A copy of a device's files, for a later rollback.
#[derive(Clone)]
pub(crate) struct Backup {
    pub storage: SimulatedStorage,
    pub time: Duration,
}

pub(crate) struct DeviceNode {
    pub credential: Credential,
    /// The identity under which the store was last opened.
    pub member: Member,
    /// The identity that the store had before any damage.
    pub original_member: Option<Member>,
    /// The holder ids of all identities that the store has had.
    pub holder_ids: BTreeSet<HolderId>,
    /// How far faults have lowered the storage cap. The operator may restore up to this much, once.
    pub cap_reduction_bytes: u64,
    pub storage: SimulatedStorage,
    pub backup: Option<Backup>,
    pub process: Option<DeviceProcess>,
    /// When the device starts, if it is stopped.
    pub start_time: Option<Duration>,
    pub disk_full_end: Duration,
    pub fsync_failure_end: Duration,
    pub read_failure_end: Duration,
    pub app: App,
    /// Whether a server was told to revoke the key. The revocation may never commit.
    pub is_revoked: bool,
    pub is_destroyed: bool,
}

pub(crate) struct DeviceProcess {
    pub(super) machine: Device,
    pub clock: ProcessClock,
    pub(super) outputs: Vec<Output>,
    pub(super) pending_reads: BTreeMap<ReadId, PendingRead>,
    /// What the app has received. As in the real driver, the next transaction records it.
    pub(super) shown_versions: Vec<ShownVersions>,
    is_syncing: bool,
}

impl DeviceNode {
    pub(super) fn new(environment: &mut Environment, index: usize) -> Self {
        let cap_bytes = environment.rng.random_range(environment.settings.storage_cap_bytes.clone());
        let capacity_bytes = environment.rng.random_range(environment.settings.fragment_capacity_bytes.clone());
        let credential = Credential::generate(&mut environment.rng, format!("d{index}"), Role::Device);
        Self::with_storage(credential, SimulatedStorage::new(cap_bytes, capacity_bytes))
    }

    /// Returns a device that starts at the next tick.
    pub fn with_storage(credential: Credential, storage: SimulatedStorage) -> Self {
        Self {
            member: Member { device_key: credential.peer.key, store_id: StoreId::default() },
            original_member: None,
            holder_ids: BTreeSet::new(),
            cap_reduction_bytes: 0,
            credential,
            storage,
            backup: None,
            process: None,
            start_time: Some(Duration::ZERO),
            disk_full_end: Duration::ZERO,
            fsync_failure_end: Duration::ZERO,
            read_failure_end: Duration::ZERO,
            app: App::default(),
            is_revoked: false,
            is_destroyed: false,
        }
    }

    pub fn get_holder_id(&self) -> HolderId {
        self.original_member.unwrap_or(self.member).into()
    }

    pub fn as_holder(&self) -> Holder<'_> {
        Holder { id: self.get_holder_id(), peer: &self.credential.peer, storage: &self.storage }
    }

    pub fn machine(&self) -> Option<&Device> {
        self.process.as_ref().map(|process| &process.machine)
    }

    /// Returns false while the device restarts, as after it has found an earlier damage.
    pub fn has_status(&self, is_expected: impl FnOnce(DeviceStatus) -> bool) -> bool {
        self.machine().is_some_and(|machine| is_expected(machine.get_status()))
    }

    pub fn create_backup(&mut self, now: Duration) {
        self.backup = Some(Backup { storage: self.storage.copy_synced_state(), time: now });
    }
}

impl World {
    pub fn start_device(&mut self, index: usize) {
        self.devices[index].start_time = None;
        if self.devices[index].process.is_some() || self.devices[index].is_destroyed {
            return;
        }
        self.fuzz_store(index);
        let relay_identity = self.create_relay_identity(index);
        let (node, environment) = (&mut self.devices[index], &mut self.environment);
        let config = AcceptorConfig {
            signing_key: node.credential.signing_key.clone(),
            previous_signing_key: node.credential.original_key.clone(),
            site: self.site.clone(),
        };
        let rng = &mut environment.rng;
        let result =
            if environment.now < node.read_failure_end { node.storage.reopen_with_read_errors(rng) } else { Ok(()) };
        let result = result.and_then(|()| Device::load(config, node.credential.peer.clone(), &mut node.storage, rng));
        let result = result.and_then(|mut machine| {
            let enable_relay = |identity| machine.enable_relay(identity, &mut node.storage, rng);
            relay_identity.map_or(Ok(()), enable_relay).map(|()| machine)
        });
        node.storage.set_unreadable(false);
        let machine = match result {
            Ok(machine) => machine,
            Err(StorageError::Unreadable(_)) if environment.now < node.read_failure_end => {
                node.start_time = Some(environment.now + REOPEN_INTERVAL);
                return node.storage.discard_transaction();
            }
            Err(error) => {
                return environment.require(
                    Check::Progress,
                    false,
                    format_args!("d{index} cannot open its store: {error}"),
                );
            }
        };
        node.storage.sync_changes();
        (node.member, node.original_member) = (machine.acceptor().member(), machine.acceptor().original_member());
        node.holder_ids.extend([node.member.into(), node.get_holder_id()]);
        environment.print_trace(format_args!("d{index} starts with store id {:?}", node.member.store_id));
        let clock = ProcessClock::start(environment);
        node.process = Some(DeviceProcess {
            machine,
            clock,
            outputs: Vec::new(),
            pending_reads: BTreeMap::new(),
            shown_versions: Vec::new(),
            is_syncing: false,
        });
        // The search for a server starts with the first poll.
        if environment.options.has_relay {
            self.run_transaction(index, |_, _, _| Ok(()));
        }
    }

    /// Cuts the device's power. Nobody learns whether its open transaction is durable.
    pub fn crash_device(&mut self, index: usize, downtime: Option<Duration>) {
        let (node, environment) = (&mut self.devices[index], &mut self.environment);
        node.start_time = downtime.map(|downtime| environment.now + downtime);
        if node.process.take().is_none() {
            return;
        }
        environment.print_trace(format_args!("d{index} crashes"));
        if node.storage.needs_fsync() {
            environment.record_situation(Situation::UnsyncedTransactionLost);
        }
        node.storage.cut_power(&mut environment.rng);
        self.close_all_connections(Side::Device, index);
    }

    pub(super) fn run_device_task(&mut self, index: usize, process_id: u64, task: DeviceTask) {
        let (node, now) = (&mut self.devices[index], self.environment.now);
        let Some(process) = node.process.as_mut().filter(|process| process.clock.process_id == process_id) else {
            return;
        };
        if let Some(pause) = process.clock.get_remaining_pause(now) {
            return self.environment.schedule_action(pause, Action::Device { index, process_id, task });
        }
        match task {
            DeviceTask::Timer if !process.clock.take_expired_timer(now) => {}
            DeviceTask::Timer => self.run_transaction(index, |_, _, _| Ok(())).unwrap_or_default(),
            DeviceTask::RunBlockJob(job) => {
                let input = Input::BlockJobFinished(job.run());
                self.run_transaction(index, |process, now, storage| process.machine.handle_input(now, storage, input));
            }
            DeviceTask::FinishFsync if now < node.fsync_failure_end => self.crash_device(index, Some(Duration::ZERO)),
            DeviceTask::FinishFsync => {
                process.is_syncing = false;
                node.storage.sync_changes();
            }
        }
        self.release_outputs(index);
    }

    pub(super) fn pass_device_input(&mut self, index: usize, input: Input) {
        let digest_epoch = find_digest_epoch(&input);
        self.observe_custody_reply(index, &input);
        self.run_transaction(index, |process, now, storage| process.machine.handle_input(now, storage, input));
        if let Some(epoch) = digest_epoch {
            let node = &self.devices[index];
            self.monitor.partial_copies.record_request(node.as_holder(), &node.holder_ids, epoch);
        }
        self.release_outputs(index);
    }

    /// Runs `operation` in the open transaction. A storage error restarts the device, as its real driver does.
    pub(super) fn run_transaction<T>(
        &mut self,
        index: usize,
        operation: impl FnOnce(&mut DeviceProcess, Instant, &mut SimulatedStorage) -> Result<T, StorageError>,
    ) -> Option<T> {
        let (node, environment) = (&mut self.devices[index], &mut self.environment);
        let (process, storage) = (node.process.as_mut()?, &mut node.storage);
        let (now, process_id) = (process.clock.get_local_time(environment.now), process.clock.process_id);
        storage.is_disk_full = environment.now < node.disk_full_end;
        storage.set_unreadable(environment.now < node.read_failure_end);
        let previous_status = process.machine.get_status();
        let recorded =
            process.shown_versions.drain(..).try_for_each(|shown| process.machine.record_read(storage, &shown));
        let result = recorded.and_then(|()| operation(process, now, storage)).and_then(|value| {
            let ready = process.machine.finish_transaction(now, storage)?;
            process.outputs.push(Output::Ready(process.machine.acceptor().known_epochs().certified, ready));
            Ok(value)
        });
        storage.set_unreadable(false);
        if let Err(error) = &result {
            environment.print_trace(format_args!("d{index} discards a transaction: {error}"));
            storage.discard_transaction();
            self.crash_device(index, Some(Duration::ZERO));
            return None;
        }
        if let Some(delay) =
            process.machine.next_deadline().and_then(|time| process.clock.set_timer(environment.now, time))
        {
            environment.schedule_action(delay, Action::Device { index, process_id, task: DeviceTask::Timer });
        }
        if !process.is_syncing && storage.needs_fsync() {
            process.is_syncing = true;
            let latency = environment.draw_latency(environment.settings.max_disk_latency);
            environment.schedule_action(latency, Action::Device { index, process_id, task: DeviceTask::FinishFsync });
        }
        // A device appends the write of a cancellation once its outbox has space, or after damage to an upload.
        let status = process.machine.get_status();
        let has_new_write = status.outbox_write_count > previous_status.outbox_write_count
            || status.pending_write_count > previous_status.pending_write_count;
        if previous_status.background_upload_count > 0
            || has_new_write && !self.history.uploads.issued.is_empty()
            || self.history.uploads.cancellations.values().any(Option::is_none)
        {
            self.register_upload_writes(index);
        }
        result.ok()
    }

    /// Hands out the messages and results of the transaction, unless its fsync is still running (rule R1).
    pub(super) fn release_outputs(&mut self, index: usize) {
        let Some(process) = &mut self.devices[index].process else { return };
        if process.is_syncing && self.environment.options.bug != Some(Bug::ReplyBeforeFsync) {
            return;
        }
        let is_syncing = process.is_syncing;
        for output in std::mem::take(&mut process.outputs) {
            match output {
                Output::WriteAccepted(write_id) => self.record_accepted_write(index, write_id),
                Output::ReplacementAccepted(write_id) => self.history.accept_replacement(write_id),
                Output::Ready(epoch, ready) => {
                    let storage = &mut self.devices[index].storage;
                    let output = if is_syncing { ready.persist(&mut SkippedCommit) } else { ready.persist(storage) };
                    self.deliver_output(index, epoch, output.expect("the disk fails only during a crash"));
                }
            }
        }
    }

    fn deliver_output(&mut self, index: usize, epoch: Epoch, output: pallas_device_core::Output) {
        for (connection, mut message) in output.messages {
            if let DeviceMessage::Fenced { body: DeviceBody::Holder(HolderResponse::Data { data, .. }), .. } =
                &mut message
            {
                data.take_if(|_| self.network.withholds_fragments);
            }
            self.observe_custody_request(index, &mut message);
            self.send_device_message(index, convert_device_id(connection), &message);
        }
        self.deliver_peer_output(index, output.peers);
        for event in output.events {
            self.environment.print_trace(format_args!("d{index} tells its app {}", Abbreviated(&event)));
            self.handle_app_event(index, epoch, event);
        }
        if let (Some(job), Some(process)) = (output.block_job, &self.devices[index].process) {
            let action =
                Action::Device { index, process_id: process.clock.process_id, task: DeviceTask::RunBlockJob(job) };
            let latency = self.environment.draw_latency(self.environment.settings.max_disk_latency);
            self.environment.schedule_action(latency, action);
        }
        for connection in output.closed_connections {
            let action = Action::Network(NetworkAction::Close(convert_device_id(connection), Side::Device));
            self.environment.schedule_action(Duration::ZERO, action);
        }
    }

    fn send_device_message(&mut self, index: usize, connection: ConnectionId, message: &DeviceMessage) {
        if let DeviceMessage::Fenced { epoch, body: DeviceBody::Client(request) } = message {
            self.history.offered_writes.extend(request.list_writes().iter().map(|write| (epoch.branch(), write.id)));
            let envelopes = request.list_envelopes().into_iter().flatten();
            self.history
                .known_markers
                .extend(envelopes.filter_map(|envelope| Some((envelope.write.id, envelope.context.known_marker?))));
            // A device of release 0.4 states them ahead of its offer.
            if let ClientRequest::FindSharedPosition { informed_writes, .. } = request {
                for range in informed_writes {
                    let ids = (range.first.sequence..=range.last_sequence)
                        .map(|sequence| WriteId { sequence, ..range.first });
                    self.history.known_markers.extend(ids.map(|id| (id, range.marker)));
                }
            }
        }
        if let DeviceMessage::Report(_)
        | DeviceMessage::AbridgedReport(_)
        | DeviceMessage::Fenced { body: DeviceBody::Acceptor(AcceptorResponse::Accepted(_)), .. } = message
            && let Some(value) = self.devices[index].machine().and_then(|machine| machine.acceptor().accepted_value())
        {
            self.monitor.register.check_accepted_value(&mut self.environment, value);
        }
        let previous_root = self.monitor.get_committed_root();
        self.monitor.observe_device_message(&mut self.environment, self.devices[index].member, message);
        if self.monitor.get_committed_root() != previous_root {
            self.monitor.check_listed_fragments(&mut self.environment, self.devices.iter().map(DeviceNode::as_holder));
        } else if let DeviceMessage::Fenced { body: DeviceBody::Holder(HolderResponse::Deleted { .. }), .. } = message {
            self.monitor
                .check_listed_fragments(&mut self.environment, std::iter::once(self.devices[index].as_holder()));
        }
        self.send_message(connection, Side::Server, message.encode());
    }
}

/// Returns the epoch of a request for digests.
fn find_digest_epoch(input: &Input) -> Option<pallas_wire::ids::Epoch> {
    use pallas_wire::holder_message::HolderRequest;
    use pallas_wire::message::{ServerBody, ServerMessage};

    let Input::Message { message: ServerMessage::Fenced { epoch, body }, .. } = input else { return None };
    matches!(body, ServerBody::Holder(HolderRequest::ComputeDigests { .. })).then_some(*epoch)
}

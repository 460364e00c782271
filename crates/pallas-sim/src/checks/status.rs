//! Compares what a server's status says with what happens to the writes that it is offered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_codec::entry::WriteId;
use pallas_codec::hash::Hash;
use pallas_server_core::archive::{ArchiveEffect, ArchiveEvent, JobId, Work, WorkOutput};
use pallas_server_core::{Effect, EncryptedBatch, Event, Server, ServerState, StoreEvent};
use pallas_wire::acceptor_message::AcceptorResponse;
use pallas_wire::client_message::ClientReply;
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::holder_message::HolderResponse;
use pallas_wire::ids::{BatchPosition, ConnectionId, Epoch};
use pallas_wire::message::{DeviceBody, DeviceMessage, ServerBody, ServerMessage};
use pallas_wire::register::ExtentId;
use pallas_wire::stripe::FragmentId;
use pallas_wire::time::Instant;

use super::{FAULT_BOUND, History};
use crate::environment::{Environment, Situation};
use crate::violation::Check;

/// The status must report a stall after 10 s. The rest allows for one tick of the server.
const MAX_UNREPORTED_STALL: Duration = Duration::from_secs(11);

/// Watches one server process, by that process's clock.
#[derive(Default)]
pub(crate) struct StallMonitor {
    /// The writes that have arrived since the server last saved one.
    offers: BTreeMap<(ConnectionId, WriteId), (Epoch, Instant)>,
    /// The large writes that have arrived and are not in the log.
    large_writes: Vec<(ConnectionId, WriteId)>,
    /// The batches that carry a chunk, and who has acknowledged each.
    chunk_batches: BTreeMap<BatchPosition, Hash>,
    acknowledgements: BTreeMap<(ExtentId, BatchPosition), BTreeSet<ConnectionId>>,
    revoked_connections: Vec<ConnectionId>,
    /// The id of the chunk that each of `large_writes` puts.
    chunk_ids: BTreeMap<WriteId, String>,
    /// The ids of the chunks of each job and stripe of content.
    content_jobs: BTreeMap<JobId, Vec<String>>,
    content_stripes: BTreeMap<Hash, Vec<String>>,
    /// The fragments of `content_stripes` that any device has stored. Storing one again is no progress.
    stored_fragments: BTreeSet<FragmentId>,
}

impl StallMonitor {
    pub fn observe_event(&mut self, now: Instant, event: &Event) {
        match *event {
            Event::Message {
                connection,
                message: DeviceMessage::Fenced { epoch, body: DeviceBody::Client(ref request) },
            } => {
                for write in request.list_writes() {
                    self.offers.insert((connection, write.id), (epoch, now));
                    let is_bulk = write.is_bulk() || write.find_missing_content().is_some();
                    self.large_writes.extend(is_bulk.then_some((connection, write.id)));
                    let chunk = write.changes.first().filter(|change| change.key.collection == CHUNK_COLLECTION);
                    self.chunk_ids.extend(chunk.map(|chunk| (write.id, chunk.key.id.clone())));
                }
            }
            Event::Message {
                connection,
                message:
                    DeviceMessage::Fenced {
                        body: DeviceBody::Acceptor(AcceptorResponse::Appended { extent, ref positions, .. }),
                        ..
                    },
            } => {
                // Saving a chunk is progress too, but applies nothing.
                for &position in positions.iter().filter(|position| self.chunk_batches.contains_key(position)) {
                    let connections = self.acknowledgements.entry((extent, position)).or_default();
                    if connections.insert(connection) && connections.len() > 2 * FAULT_BOUND {
                        self.offers.values_mut().for_each(|(_, time)| *time = now);
                    }
                }
            }
            // So is placing the content of a bulk write, for the device that waits for it (rule A1).
            Event::Message {
                message:
                    DeviceMessage::Fenced {
                        body: DeviceBody::Holder(HolderResponse::Stored { id, is_stored: true, .. }),
                        ..
                    },
                ..
            } if self.content_stripes.contains_key(&id.stripe) && self.stored_fragments.insert(id) => {
                for (connection, write_id) in self.large_writes.clone() {
                    let chunk_id = self.chunk_ids.get(&write_id);
                    if chunk_id.is_some_and(|chunk_id| self.content_stripes[&id.stripe].contains(chunk_id)) {
                        self.restart_timers(now, connection, write_id);
                    }
                }
            }
            Event::Archive(ArchiveEvent::Finished { job, result: Ok(WorkOutput::Built { ref stripes, .. }) }) => {
                self.content_stripes.extend(self.content_jobs.remove(&job).map(|ids| (stripes[0].hash, ids)));
            }
            Event::BatchDurable(hash) if self.chunk_batches.values().any(|other| *other == hash) => {
                self.offers.values_mut().for_each(|(_, time)| *time = now)
            }
            Event::Disconnected { connection } => self.offers.retain(|&(other, _), _| other != connection),
            Event::Store { event: StoreEvent::Applied(_), .. } => self.offers.clear(),
            _ => {}
        }
    }

    pub fn observe_batch(&mut self, EncryptedBatch { batch, hash, .. }: &EncryptedBatch) {
        self.chunk_batches.extend(batch.chunk.is_some().then_some((batch.position, *hash)));
    }

    pub fn observe_effect(&mut self, effect: &Effect) {
        if let Effect::Archive(ArchiveEffect::Run { job, work: Work::BuildContent { chunks, .. }, .. }) = effect {
            self.content_jobs.insert(*job, chunks.iter().map(|chunk| chunk.id.clone()).collect());
        }
        if let Effect::Send {
            connection,
            message: ServerMessage::Fenced { body: ServerBody::Client(ClientReply::Revoked), .. },
        } = effect
        {
            self.revoked_connections.push(*connection);
        }
    }

    /// A bulk write (rule B3) that the status reports as waiting for space is no stall, nor are the later writes of its device.
    pub fn observe_waiting_writes(&mut self, now: Instant, history: &History, server: &Server) {
        self.large_writes.retain(|&(_, write_id)| !history.is_logged(server.archive().epoch().branch(), write_id));
        let is_reported = server.archive().get_space_status().is_some_and(|space| space.waiting_device_count > 0);
        if is_reported {
            for (connection, write_id) in self.large_writes.clone() {
                self.restart_timers(now, connection, write_id);
            }
        }
    }

    /// Counts progress for the write `large_id`, and for the writes of `large_connection` that wait behind it.
    fn restart_timers(&mut self, now: Instant, large_connection: ConnectionId, large_id: WriteId) {
        for (&(connection, write_id), (_, time)) in &mut self.offers {
            let is_earlier = write_id.producer == large_id.producer && write_id.sequence < large_id.sequence;
            if connection == large_connection && !is_earlier {
                *time = now;
            }
        }
    }

    pub fn check_status(&self, environment: &mut Environment, history: &History, now: Instant, server: &Server) {
        let epoch = server.archive().epoch();
        let is_unsaved = |&write_id: &WriteId| !history.is_logged(epoch.branch(), write_id);
        let is_stalled = self.offers.iter().any(|((connection, write_id), &(offer_epoch, time))| {
            offer_epoch == epoch
                && now - time > MAX_UNREPORTED_STALL
                && is_unsaved(write_id)
                && !self.revoked_connections.contains(connection)
        });
        if is_stalled && server.get_state() == ServerState::Serving {
            environment.record_situation(Situation::WritesStalled);
            let description = format_args!("the status says that work is being saved, but no offered write is");
            environment.require(
                Check::TruthfulStatus,
                server.get_status(now).write_stall_seconds.is_some(),
                description,
            );
        }
    }
}

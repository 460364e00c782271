//! Compares what a server's status says with what happens to the writes that it is offered.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_codec::entry::WriteId;
use pallas_server_core::{Effect, Event, Server, ServerState, StoreEvent};
use pallas_wire::client_message::{ClientReply, ClientRequest};
use pallas_wire::ids::{ConnectionId, Epoch};
use pallas_wire::message::{DeviceBody, DeviceMessage, ServerBody, ServerMessage};
use pallas_wire::time::Instant;

use super::{Check, History};
use crate::environment::{Environment, Situation};

/// The status must report a stall after 10 s. The rest allows for one tick of the server.
const MAX_UNREPORTED_STALL: Duration = Duration::from_secs(11);

/// Watches one server process, by that process's clock.
#[derive(Default)]
pub(crate) struct StallMonitor {
    /// The writes that have arrived since the server last saved one.
    offers: BTreeMap<(ConnectionId, WriteId), (Epoch, Instant)>,
    /// The large writes that have arrived. Saving a chunk is progress too.
    large_writes: Vec<WriteId>,
    revoked_connections: Vec<ConnectionId>,
}

impl StallMonitor {
    pub fn observe_event(&mut self, now: Instant, event: &Event) {
        match *event {
            Event::Message {
                connection,
                message:
                    DeviceMessage::Fenced { epoch, body: DeviceBody::Client(ClientRequest::Offer { ref writes, .. }) },
            } => {
                for write in writes {
                    self.offers.insert((connection, write.id), (epoch, now));
                    self.large_writes.extend(write.needs_credit_request().then_some(write.id));
                }
            }
            Event::Disconnected { connection } => self.offers.retain(|&(other, _), _| other != connection),
            Event::Store { event: StoreEvent::Applied(_), .. } => self.offers.clear(),
            _ => {}
        }
    }

    pub fn observe_effect(&mut self, effect: &Effect) {
        if let Effect::Send {
            connection,
            message: ServerMessage::Fenced { body: ServerBody::Client(ClientReply::Revoked), .. },
        } = effect
        {
            self.revoked_connections.push(*connection);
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
        if is_stalled && server.get_state() == ServerState::Serving && !self.large_writes.iter().any(is_unsaved) {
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

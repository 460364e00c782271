//! Resolves the hashes by which a server names revocation lists (rule I5).

use std::collections::VecDeque;

use pallas_codec::hash::Hash;
use pallas_wire::ids::ConnectionId;
use pallas_wire::message::revocations::{AbridgedRequest, EvictedList, ListMessage, MAX_DEFERRED_MESSAGES};
use pallas_wire::message::{DeviceMessage, ServerBody, ServerMessage};
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::time::Instant;

use super::Acceptor;
use crate::storage::{Storage, StorageError};

/// The lists of the store's records, and one or two from each of a few servers.
pub(super) const CACHED_LIST_COUNT: usize = 8;

/// The requests of one connection that wait for a list.
#[derive(Debug, Default)]
pub(super) struct DeferredRequests {
    requests: VecDeque<AbridgedRequest>,
    /// One list is requested at a time, so that the next can build on it.
    requested_hash: Option<Hash>,
}

impl Acceptor {
    pub(super) fn defer_request(&mut self, connection: ConnectionId, request: AbridgedRequest) {
        let Some(session) = self.sessions.get_mut(&connection) else { return };
        session.deferred.requests.push_back(request);
        if session.deferred.requests.len() > MAX_DEFERRED_MESSAGES {
            self.close_connection(connection);
        }
    }

    pub(super) fn handle_list_message(&mut self, connection: ConnectionId, message: ListMessage) {
        match self.revocation_cache.handle_message(message) {
            Ok(Some(response)) => self.messages.push_back((connection, DeviceMessage::RevocationList(response))),
            Ok(None) => {}
            Err(EvictedList) => self.close_connection(connection),
        }
    }

    /// Handles the deferred requests of `connection` in order, and asks for the first list that is missing.
    pub(super) fn resume_requests(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        connection: ConnectionId,
    ) -> Result<(), StorageError> {
        while let Some(message) = self.pop_restored_request(connection) {
            self.handle_message(now, storage, connection, message)?;
        }
        Ok(())
    }

    fn pop_restored_request(&mut self, connection: ConnectionId) -> Option<ServerMessage> {
        // The stored list is the likeliest base of a response.
        if let Some(membership) = &self.membership {
            self.revocation_cache.insert_list(&membership.revocations);
        }
        let deferred = &mut self.sessions.get_mut(&connection)?.deferred;
        match self.revocation_cache.restore_request(deferred.requests.front()?) {
            Ok(message) => {
                deferred.requests.pop_front();
                deferred.requested_hash = None;
                Some(message)
            }
            Err(_) if Mutation::IgnoreMissingRevocations.is_enabled() => {
                let AbridgedRequest { epoch, request, .. } = deferred.requests.pop_front()?;
                Some(ServerMessage::Fenced { epoch, body: ServerBody::Acceptor(request) })
            }
            Err(hash) => {
                if deferred.requested_hash.replace(hash) != Some(hash) {
                    RareState::RevocationListRequested.record();
                    let request = self.revocation_cache.create_request(hash);
                    self.messages.push_back((connection, DeviceMessage::RevocationList(request)));
                }
                None
            }
        }
    }

    fn close_connection(&mut self, connection: ConnectionId) {
        self.on_disconnected(connection);
        self.closed_connections.push(connection);
    }
}

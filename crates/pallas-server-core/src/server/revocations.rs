//! Names revocation lists by their hashes, and resolves the hashes in the devices' reports (rule I5).

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::compatibility::Release;
use pallas_wire::ids::ConnectionId;
use pallas_wire::message::ServerMessage;
use pallas_wire::message::revocations::{
    AbridgedReport, EvictedList, ListMessage, MAX_DEFERRED_MESSAGES, RevocationCache,
};
use pallas_wire::register::Membership;
use pallas_wire::time::Instant;

use super::Server;
use crate::Effect;

/// A device that is this many revocation commits behind gets the whole list.
const CACHED_LIST_COUNT: usize = 32;

/// A list is requested from one device at a time, and from the next after this long.
const REQUEST_INTERVAL: Duration = Duration::from_secs(2);

/// A device that is no voter is asked only after this long, because the voters dial first and tend to be on chargers.
const NON_VOTER_DELAY: Duration = Duration::from_millis(500);

struct DeferredReport {
    connection: ConnectionId,
    abridged: AbridgedReport,
    /// From this time on, the device may be asked for the list.
    due_time: Instant,
}

pub(super) struct RevocationLists {
    cache: RevocationCache,
    deferred_reports: Vec<DeferredReport>,
    /// For each missing list, the connections that were asked for it, and when the last was.
    requests: BTreeMap<Hash, (Vec<ConnectionId>, Instant)>,
}

impl RevocationLists {
    pub fn new() -> Self {
        Self { cache: RevocationCache::new(CACHED_LIST_COUNT), deferred_reports: Vec::new(), requests: BTreeMap::new() }
    }
}

impl Server {
    /// Returns `effect` as the driver has to perform it.
    pub fn abridge_effect(&mut self, effect: Effect) -> Effect {
        let Effect::Send { connection, mut message } = effect else { return effect };
        if self.context.sessions.get(&connection).is_some_and(|session| session.peer.release >= Release::V0_5) {
            message = self.revocation_lists.cache.abridge_server_message(message);
        }
        Effect::Send { connection, message }
    }

    pub(super) fn handle_abridged_report(&mut self, connection: ConnectionId, abridged: AbridgedReport) {
        let RevocationLists { cache, deferred_reports, .. } = &mut self.revocation_lists;
        // The disk or a device of release 0.4 may have supplied this list.
        if let Some(membership) = &self.discovery.membership {
            cache.insert_list(&membership.revocations);
        }
        if let Ok(message) = cache.restore_report(&abridged) {
            return self.handle_message(connection, message);
        }
        if deferred_reports.iter().filter(|deferred| deferred.connection == connection).count() >= MAX_DEFERRED_MESSAGES
        {
            return self.context.emit_effect(Effect::Close(connection));
        }
        let report = &abridged.report;
        let is_voter =
            |membership: &Membership| membership.iter_voters().any(|voter| voter.store_id == report.store_id);
        let is_preferred = report.value.is_some() || report.membership.as_deref().is_some_and(is_voter);
        let due_time = self.context.now + if is_preferred { Duration::ZERO } else { NON_VOTER_DELAY };
        let deferred = DeferredReport { connection, abridged, due_time };
        self.request_missing_list(&deferred);
        self.revocation_lists.deferred_reports.push(deferred);
    }

    pub(super) fn handle_list_message(&mut self, connection: ConnectionId, message: ListMessage) {
        match self.revocation_lists.cache.handle_message(message) {
            Ok(Some(response)) => self.send_list_message(connection, response),
            Ok(None) => self.resume_reports(),
            Err(EvictedList) => self.context.emit_effect(Effect::Close(connection)),
        }
    }

    /// Handles the deferred reports whose lists have arrived, and makes the requests that are due for the others.
    pub(super) fn resume_reports(&mut self) {
        for deferred in std::mem::take(&mut self.revocation_lists.deferred_reports) {
            if !self.context.sessions.contains_key(&deferred.connection) {
                continue;
            }
            if let Ok(message) = self.revocation_lists.cache.restore_report(&deferred.abridged) {
                self.handle_message(deferred.connection, message);
            } else {
                self.request_missing_list(&deferred);
                self.revocation_lists.deferred_reports.push(deferred);
            }
        }
        if self.revocation_lists.deferred_reports.is_empty() {
            self.revocation_lists.requests.clear();
        }
    }

    fn request_missing_list(&mut self, &DeferredReport { connection, ref abridged, due_time }: &DeferredReport) {
        let (now, RevocationLists { cache, requests, .. }) = (self.context.now, &mut self.revocation_lists);
        let Err(hash) = cache.restore_report(abridged) else { return };
        let (asked_connections, request_time) = requests.entry(hash).or_default();
        let is_pending = asked_connections.last().is_some_and(|asked| self.context.sessions.contains_key(asked))
            && now - *request_time < REQUEST_INTERVAL;
        if now >= due_time && !is_pending && !asked_connections.contains(&connection) {
            asked_connections.push(connection);
            *request_time = now;
            let request = cache.create_request(hash);
            self.send_list_message(connection, request);
        }
    }

    fn send_list_message(&mut self, connection: ConnectionId, message: ListMessage) {
        self.context.emit_effect(Effect::Send { connection, message: ServerMessage::RevocationList(message) });
    }
}

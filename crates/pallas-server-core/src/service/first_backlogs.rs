//! Which writes of a connection its device may have accepted before it learned of a marker, for a device that has not
//! recorded that (rule E4).
//!
//! Once a server serves, a device of 0.2 offers its backlog at once, and requests the markers that it has not applied.
//! It delays that request only while its outbox has a saved write from before the newest marker.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_codec::entry::{WriteId, WritePosition};
use pallas_model::erasure::Erasure;
use pallas_wire::client_message::{ClientRequest, ReadRequest};
use pallas_wire::collection::ERASURE_COLLECTION;
use pallas_wire::compatibility::Release;
use pallas_wire::ids::{ConnectionId, StoreId};
use pallas_wire::query::Query;
use pallas_wire::time::Instant;
use pallas_wire::write::{Receipt, Write};

use super::logged_backlogs::LoggedBacklogs;
use crate::context::Session;

/// How far one message may lag behind another that a device has sent with it.
const MAX_MESSAGE_LAG: Duration = Duration::from_secs(4);

/// The additional lag of a large offer on the slowest link.
const MAX_LAG_PER_BYTE: Duration = Duration::from_micros(500);

#[derive(Debug)]
struct Backlog {
    store_id: StoreId,
    /// The device had not applied the markers after this position when it accepted some write of the backlog.
    applied_position: Option<WritePosition>,
    has_requested_markers: bool,
    /// When the device first showed that it is free to offer writes.
    ready_time: Option<Instant>,
    first_upload_time: Option<Instant>,
    /// Whether a request for markers that the device has sent with its first upload has arrived by now.
    is_evidence_complete: bool,
    last_write: Option<WriteId>,
    last_dequeued: Option<WriteId>,
    is_admitted: bool,
}

impl Backlog {
    fn is_dequeued(&self) -> bool {
        self.is_admitted || (self.last_dequeued.is_some() && self.last_dequeued == self.last_write)
    }
}

#[derive(Debug, Default)]
pub struct FirstBacklogs {
    backlogs: BTreeMap<ConnectionId, Backlog>,
    /// The `applied_position` of each device whose backlog is unfinished, for its next connection.
    unfinished_positions: BTreeMap<StoreId, WritePosition>,
    /// The same for the next server.
    pub logged: LoggedBacklogs,
    /// The connections whose backlog may have writes of release 0.2.
    legacy_connections: BTreeSet<ConnectionId>,
    waiting_connections: BTreeSet<ConnectionId>,
}

impl FirstBacklogs {
    pub fn record_request(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        session: &Session,
        request: &ClientRequest,
    ) {
        // From 0.4, a device reports its writes of release 0.2 unasked.
        if session.peer.release < Release::V0_4 {
            self.record_legacy_outbox(connection);
        }
        // The backlog outlasts both the store's credential and, after damage, its current id.
        let report = session.report.as_ref();
        let store_id = report.map(|report| report.original_store_id.unwrap_or(report.store_id)).unwrap_or_default();
        let backlog = self.backlogs.entry(connection).or_insert_with(|| Backlog {
            store_id,
            applied_position: self
                .unfinished_positions
                .get(&store_id)
                .copied()
                .or(self.logged.find_applied_position(store_id)),
            has_requested_markers: false,
            ready_time: None,
            first_upload_time: None,
            is_evidence_complete: false,
            last_write: None,
            last_dequeued: None,
            is_admitted: false,
        });
        let byte_count = match request {
            ClientRequest::Read(ReadRequest { query, allow_stale: false, .. }) => {
                backlog.ready_time.get_or_insert(now);
                if let Query::Changes { filter, after, .. } = query
                    && filter.collection.as_deref() == Some(ERASURE_COLLECTION)
                {
                    backlog.has_requested_markers = true;
                    self.lower_applied_position(connection, Some(*after));
                }
                return;
            }
            _ if backlog.first_upload_time.is_some() => return,
            ClientRequest::Offer { writes, .. } => writes.iter().map(Write::size_bytes).sum(),
            ClientRequest::RequestCredit { .. } | ClientRequest::RequestTurn { .. } => 0,
            _ => return,
        };
        backlog.first_upload_time = Some(now);
        let max_lag = MAX_MESSAGE_LAG + MAX_LAG_PER_BYTE * byte_count as u32;
        backlog.is_admitted = backlog.ready_time.is_some_and(|time| time + max_lag < now);
        self.lower_applied_position(connection, None);
    }

    /// Takes the answer to an inquiry, before which the device offers nothing.
    pub fn record_inquiry(&mut self, connection: ConnectionId, receipts: &[Receipt]) {
        self.backlogs.entry(connection).and_modify(|backlog| backlog.ready_time = None);
        self.lower_applied_position(connection, receipts.iter().map(|receipt| receipt.position).min());
    }

    pub fn record_offer(&mut self, connection: ConnectionId, writes: &[Write], has_backlog: bool) {
        if let Some(backlog) = self.backlogs.get_mut(&connection).filter(|backlog| backlog.last_write.is_none())
            && let Some(write) = writes.last().filter(|_| !has_backlog)
        {
            self.logged.record_last_write(backlog.store_id, *backlog.last_write.insert(write.id));
        }
    }

    /// Records that the backlog of `connection` may have writes of release 0.2.
    pub fn record_legacy_outbox(&mut self, connection: ConnectionId) {
        if self.legacy_connections.insert(connection) {
            self.lower_applied_position(connection, None);
        }
    }

    /// Records that `write_id` has left the queue of `connection`, as a new write or as a duplicate.
    pub fn record_dequeued(&mut self, connection: ConnectionId, write_id: WriteId) {
        let Some(backlog) = self.backlogs.get_mut(&connection) else { return };
        backlog.is_admitted = backlog.is_dequeued();
        backlog.last_dequeued = Some(write_id);
        if backlog.is_dequeued() {
            self.unfinished_positions.remove(&backlog.store_id);
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.backlogs.remove(&connection);
        self.legacy_connections.remove(&connection);
        self.waiting_connections.remove(&connection);
    }

    /// Returns whether the next or the last dequeued write, `write_id`, is in a backlog from before the device applied
    /// the marker of `erasure`. `None` until the evidence is complete.
    pub fn precedes_marker(
        &self,
        connection: ConnectionId,
        (write_id, time_ms): (WriteId, i64),
        erasure: &Erasure,
    ) -> Option<bool> {
        let Some(backlog) = self.backlogs.get(&connection) else { return Some(true) };
        if backlog.is_admitted || (backlog.is_dequeued() && backlog.last_write != Some(write_id)) {
            return Some(false);
        }
        // A server before 0.4 may have answered the request for its marker, and has left no evidence but the write's date.
        let lacks_marker = backlog.applied_position.is_some_and(|applied| applied < erasure.position)
            || (!erasure.logs_backlogs && time_ms < erasure.time_ms);
        (lacks_marker || backlog.is_evidence_complete).then_some(lacks_marker)
    }

    pub fn await_evidence(&mut self, connection: ConnectionId) {
        self.waiting_connections.insert(connection);
    }

    /// Returns the connections whose evidence was awaited and is complete at `now`.
    pub fn take_resumed_connections(&mut self, now: Instant) -> Vec<ConnectionId> {
        let resumed = self.waiting_connections.extract_if(.., |connection| {
            self.backlogs.get_mut(connection).is_none_or(|backlog| {
                backlog.is_evidence_complete = *backlog.first_upload_time.get_or_insert(now) + MAX_MESSAGE_LAG <= now;
                backlog.is_evidence_complete
            })
        });
        resumed.collect()
    }

    fn lower_applied_position(&mut self, connection: ConnectionId, position: Option<WritePosition>) {
        let Some(backlog) = self.backlogs.get_mut(&connection) else { return };
        backlog.applied_position = backlog.applied_position.into_iter().chain(position).min();
        let is_unfinished = backlog.first_upload_time.is_some() && !backlog.is_dequeued();
        let Some(applied_position) = backlog.applied_position.filter(|_| is_unfinished) else { return };
        self.unfinished_positions.insert(backlog.store_id, applied_position);
        if backlog.has_requested_markers && self.legacy_connections.contains(&connection) {
            self.logged.record_start(backlog.store_id, applied_position);
            backlog.last_write.into_iter().for_each(|id| self.logged.record_last_write(backlog.store_id, id));
        }
    }
}

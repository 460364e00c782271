//! Telling devices the site's state. An idle device hears nothing while that state stays the same.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_wire::client_message::{ClientReply, RestoreProgress, SiteNotice, SiteSpace, SiteState};
use pallas_wire::compatibility::Release;
use pallas_wire::ids::ConnectionId;
use pallas_wire::time::Instant;

use super::{Leadership, Phase};
use crate::context::Context;
use crate::membership::roster::Roster;
use crate::service::INITIAL_CREDIT_BYTES;

/// A large site hears of progress less often, because its notices take airtime from the rebuild.
const PROGRESS_INTERVAL_PER_DEVICE: Duration = Duration::from_millis(250);
const MIN_PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const MAX_PROGRESS_INTERVAL: Duration = Duration::from_secs(120);
/// A sealed position reaches the devices over this many ticks, so that they do not all release their outboxes at once.
const SEALED_NOTICE_TICKS: usize = 40;
const MIN_SEALED_NOTICES_PER_TICK: usize = 8;
/// What a device transfers when it learns that the site is serving, if it has a backlog.
const FIRST_WRITE_BYTES: u64 = 2_000;
/// Their channel accesses, and the fragments of that write.
const FIRST_WRITE_OVERHEAD: Duration = Duration::from_micros(1_100);
/// The same for a notice and an inquiry.
const NOTICE_BYTES: u64 = 600;
const NOTICE_OVERHEAD: Duration = Duration::from_micros(500);
/// Hidden stations can use only this fraction of the airtime, and collapse before their first writes slow the notices.
const HIDDEN_NOTICE_MULTIPLE: u32 = 7;
/// The airtime of the first writes that may be requested at once. More would overflow the link's queue.
const MAX_FIRST_WRITE_BURST: Duration = Duration::from_millis(20);

/// The lowest position that each connection is waiting for.
#[derive(Debug, Default)]
struct Watches(BTreeMap<ConnectionId, WritePosition>);

impl Watches {
    fn insert(&mut self, connection: ConnectionId, position: WritePosition) {
        self.0.entry(connection).and_modify(|watched| *watched = position.min(*watched)).or_insert(position);
    }

    fn take_reached(&mut self, position: WritePosition, limit: usize) -> Vec<ConnectionId> {
        self.0.extract_if(.., |_, watched| *watched <= position).take(limit).map(|(connection, _)| connection).collect()
    }
}

#[derive(Debug)]
pub struct Notices {
    /// Its positions stay 0 until the epoch's first commit (rule S6).
    current: SiteNotice,
    saved_watches: Watches,
    sealed_watches: Watches,
    last_broadcast_at: Instant,
    last_broadcast_space: Option<SiteSpace>,
    /// The connections that have not been told the current state, the one with the cheapest link last.
    uninformed_connections: Vec<ConnectionId>,
    /// When the link will have carried the first writes of the devices that have been told.
    link_busy_until: Instant,
    /// No schema has changed after it (rule W10).
    schema_position: WritePosition,
    /// The connections that have been told that position.
    schema_recipients: BTreeSet<ConnectionId>,
}

impl Notices {
    pub fn new(now: Instant) -> Self {
        let current = SiteNotice {
            number: 0,
            state: SiteState::Restoring(RestoreProgress::default()),
            saved_position: WritePosition::default(),
            sealed_position: WritePosition::default(),
            credit_bytes: INITIAL_CREDIT_BYTES,
            space: None,
            erased_position: WritePosition::default(),
        };
        Self {
            current,
            saved_watches: Watches::default(),
            sealed_watches: Watches::default(),
            last_broadcast_at: now,
            last_broadcast_space: None,
            uninformed_connections: Vec::new(),
            link_busy_until: now,
            schema_position: WritePosition::default(),
            schema_recipients: BTreeSet::new(),
        }
    }

    pub fn current(&self) -> &SiteNotice {
        &self.current
    }

    pub fn send_notice(&mut self, context: &mut Context, roster: &Roster, connection: ConnectionId) {
        self.current.number += 1;
        roster.send_reply(context, connection, ClientReply::Notice(self.current));
        self.send_schema_position(context, roster, connection);
    }

    /// Before the site is serving, the devices learn `position` together with that state.
    pub fn raise_schema_position(&mut self, context: &mut Context, roster: &Roster, position: WritePosition) {
        if position > self.schema_position {
            self.schema_position = position;
            self.schema_recipients.clear();
            roster
                .iter_connections()
                .for_each(|(connection, _)| self.send_schema_position(context, roster, connection));
        }
    }

    fn send_schema_position(&mut self, context: &mut Context, roster: &Roster, connection: ConnectionId) {
        if self.schema_position.0 > 0
            && self.current.state == SiteState::Serving
            && context.sessions.get(&connection).is_some_and(|session| session.peer.release >= Release::V0_5)
            && self.schema_recipients.insert(connection)
        {
            roster.send_reply(context, connection, ClientReply::SchemasChanged(self.schema_position));
        }
    }

    /// Tells every device of a new state or a large change of `space`, and of restore progress at intervals.
    pub fn set_state(&mut self, context: &mut Context, roster: &Roster, state: SiteState, space: Option<SiteSpace>) {
        self.current.space = space;
        let progress_interval = (PROGRESS_INTERVAL_PER_DEVICE * context.sessions.len() as u32)
            .clamp(MIN_PROGRESS_INTERVAL, MAX_PROGRESS_INTERVAL);
        let is_progress_due =
            matches!(state, SiteState::Restoring(_)) && context.now - self.last_broadcast_at >= progress_interval;
        let previous_state = std::mem::replace(&mut self.current.state, state);
        if is_progress_due
            || discriminant(&state) != discriminant(&previous_state)
            || has_space_changed(self.last_broadcast_space, space)
        {
            (self.last_broadcast_at, self.last_broadcast_space) = (context.now, space);
            self.uninformed_connections = roster.iter_connections().map(|(connection, _)| connection).collect();
            self.uninformed_connections.sort_by_cached_key(|&connection| Reverse(context.get_link_cost(connection)));
            self.link_busy_until = context.now;
            self.continue_broadcast(context, roster);
        }
    }

    /// Announces that the site is serving no faster than the link can carry the first writes, and any other state at once.
    pub fn continue_broadcast(&mut self, context: &mut Context, roster: &Roster) {
        while self.next_deadline().is_some_and(|deadline| deadline <= context.now)
            && let Some(connection) = self.uninformed_connections.pop()
        {
            if self.current.state == SiteState::Serving {
                let airtime = context.get_link_cost(connection).get_airtime(NOTICE_BYTES) + NOTICE_OVERHEAD;
                let airtime =
                    airtime * if context.link.has_hidden_stations(context.now) { HIDDEN_NOTICE_MULTIPLE } else { 1 };
                self.reserve_airtime(context, airtime);
            }
            self.send_notice(context, roster, connection);
        }
    }

    /// Slows the announcement by the first write of a device that has a backlog, and as much again for the first reads.
    pub fn record_first_write(&mut self, context: &Context, connection: ConnectionId) {
        let airtime = context.get_link_cost(connection).get_airtime(FIRST_WRITE_BYTES) + FIRST_WRITE_OVERHEAD;
        self.reserve_airtime(context, 2 * airtime);
    }

    fn reserve_airtime(&mut self, context: &Context, airtime: Duration) {
        let cell_count = context.link.scheduler.get_cells().count_cells() as u32;
        self.link_busy_until = self.link_busy_until.max(context.now) + airtime / cell_count;
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        let deadline = Instant(self.link_busy_until.0.saturating_sub(MAX_FIRST_WRITE_BURST));
        (!self.uninformed_connections.is_empty()).then_some(deadline)
    }

    /// Sets the position that the devices learn together with the next state.
    pub fn set_erased_position(&mut self, position: WritePosition) {
        self.current.erased_position = position;
    }

    pub fn raise_erased_position(&mut self, context: &mut Context, roster: &Roster, position: WritePosition) {
        if position > self.current.erased_position {
            self.current.erased_position = position;
            roster.iter_connections().for_each(|(connection, _)| self.send_notice(context, roster, connection));
        }
    }

    pub fn raise_saved_position(&mut self, context: &mut Context, roster: &Roster, position: WritePosition) {
        self.current.saved_position = self.current.saved_position.max(position);
        for connection in self.saved_watches.take_reached(self.current.saved_position, usize::MAX) {
            self.send_notice(context, roster, connection);
        }
    }

    pub fn raise_sealed_position(&mut self, context: &mut Context, roster: &Roster, position: WritePosition) {
        self.current.sealed_position = position;
        self.raise_saved_position(context, roster, position);
        self.answer_sealed_watches(context, roster);
    }

    pub fn answer_sealed_watches(&mut self, context: &mut Context, roster: &Roster) {
        let limit = (context.sessions.len() / SEALED_NOTICE_TICKS).max(MIN_SEALED_NOTICES_PER_TICK);
        for connection in self.sealed_watches.take_reached(self.current.sealed_position, limit) {
            self.send_notice(context, roster, connection);
        }
    }

    pub fn watch_saved(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        connection: ConnectionId,
        position: WritePosition,
    ) {
        self.saved_watches.insert(connection, position);
        self.raise_saved_position(context, roster, self.current.saved_position);
    }

    pub fn watch_sealed(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        connection: ConnectionId,
        position: WritePosition,
    ) {
        if position <= self.current.sealed_position {
            self.send_notice(context, roster, connection);
        } else {
            self.sealed_watches.insert(connection, position);
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.saved_watches.0.remove(&connection);
        self.sealed_watches.0.remove(&connection);
        self.schema_recipients.remove(&connection);
    }
}

impl Leadership {
    /// Returns, by the name of each connected device, whether it has confirmed the marker at `position`, and asks the
    /// others.
    pub fn poll_erasure_confirmations(&mut self, position: WritePosition) -> BTreeMap<Arc<str>, bool> {
        let mut confirmations = BTreeMap::new();
        let Phase::Serving(service) = &mut self.phase else { return confirmations };
        for (connection, member) in self.roster.iter_connections() {
            if self.roster.is_active(connection, &member) {
                *confirmations.entry(self.roster.get_name(&member)).or_insert(true) &=
                    service.poll_erasure_confirmation(connection, position);
            }
        }
        confirmations
    }
}

fn has_space_changed(previous: Option<SiteSpace>, current: Option<SiteSpace>) -> bool {
    let Some((previous, current)) = previous.zip(current) else { return previous != current };
    let has_changed = |previous: u64, current: u64| previous.abs_diff(current) > previous / 8;
    previous.is_full != current.is_full
        || has_changed(previous.attachment_free_bytes, current.attachment_free_bytes)
        || has_changed(previous.max_write_bytes, current.max_write_bytes)
}

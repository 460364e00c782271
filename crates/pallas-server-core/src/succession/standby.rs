//! Connects the archive's prefetcher to the devices while the server has no epoch (rule S9).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pallas_wire::holder_message::HolderResponse;
use pallas_wire::ids::{ConnectionId, Member};
use pallas_wire::message::ServerMessage;
use pallas_wire::register::RegisterValue;
use pallas_wire::time::Instant;
use rand::Rng;

use crate::Effect;
use crate::archive::Prefetcher;
use crate::context::Context;

/// A candidate without a quorum starts to prefetch once no device has connected for this long.
const SETTLING_DELAY: Duration = Duration::from_secs(3);
/// Devices that are on find a new server within this time of each other, and all of them within the second.
const MAX_ARRIVAL_GAP: Duration = Duration::from_secs(7);
const MAX_ARRIVAL_PERIOD: Duration = Duration::from_secs(20);

pub(crate) struct Standby {
    pub prefetcher: Prefetcher,
    /// The connection on which each device reported last.
    connections: BTreeMap<Member, ConnectionId>,
    /// The connections whose device declined, each with the time at which to ask it again.
    declined: VecDeque<(Instant, ConnectionId)>,
    /// The newest value with the manifest of the prefetcher's current pass.
    pass_value: Option<Arc<RegisterValue>>,
    first_arrival_at: Option<Instant>,
    last_arrival_at: Instant,
}

impl Standby {
    pub fn new(context: &mut Context) -> Self {
        let prefetcher = Prefetcher::new(context.config.archive.clone(), context.rng.random());
        Self {
            prefetcher,
            connections: BTreeMap::new(),
            declined: VecDeque::new(),
            pass_value: None,
            first_arrival_at: None,
            last_arrival_at: context.now,
        }
    }

    pub fn on_report(&mut self, context: &Context, connection: ConnectionId, member: Member) {
        if self.connections.insert(member, connection) != Some(connection) {
            self.first_arrival_at.get_or_insert(context.now);
            self.last_arrival_at = context.now;
            self.prefetcher.on_offline(context.now, member);
            let session = &context.sessions[&connection];
            if let Some(store_id) = session.report.as_ref().and_then(|report| report.original_store_id) {
                self.prefetcher.transfer_fragments(context.now, Member { store_id, ..member }, member);
            }
            self.prefetcher.on_online(context.now, member, session.peer.name.clone());
        }
    }

    pub fn have_arrivals_ended(&self, now: Instant) -> bool {
        now - self.last_arrival_at >= SETTLING_DELAY
    }

    /// Returns whether the first devices have just found this process, and more may be about to.
    pub fn expects_arrivals(&self, now: Instant) -> bool {
        self.first_arrival_at.is_some_and(|time| now - time < MAX_ARRIVAL_PERIOD)
            && now - self.last_arrival_at < MAX_ARRIVAL_GAP
    }

    /// Must be called before the session is removed.
    pub fn on_disconnected(&mut self, context: &Context, connection: ConnectionId) {
        if let Some(member) = self.find_member(context, connection) {
            self.connections.remove(&member);
            self.prefetcher.on_offline(context.now, member);
        }
    }

    pub fn on_response(&mut self, context: &Context, connection: ConnectionId, response: Option<HolderResponse>) {
        let Some(member) = self.find_member(context, connection) else { return };
        match response {
            Some(HolderResponse::Data { request_id, data }) => {
                self.prefetcher.on_data(context.now, member, request_id, data.as_ref());
            }
            _ => {
                self.prefetcher.on_offline(context.now, member);
                let config = &context.config.archive;
                self.declined.retain(|&(_, other)| other != connection);
                self.declined.push_back((context.now + config.drain_period.max(config.retry_delay), connection));
            }
        }
    }

    /// Prefetches the stripes of `value`, and stores it (rule C1). `None` stops the prefetch.
    pub fn update_prefetch(&mut self, context: &mut Context, value: Option<&Arc<RegisterValue>>) {
        while let Some((_, connection)) = self.declined.pop_front_if(|(retry_at, _)| *retry_at <= context.now) {
            if let Some(member) = self.find_member(context, connection) {
                self.connections.remove(&member);
                self.on_report(context, connection, member);
            }
        }
        match value {
            // A prefetch does not follow the leader's frames, and slow hidden stations would not recover from it.
            Some(_)
                if self.prefetcher.is_standby
                    && context.link.has_hidden_stations(context.now)
                    && context.link.costs.has_slow_reports() =>
            {
                self.prefetcher.abandon_pass()
            }
            Some(value) => self.prefetcher.continue_pass(context.now, &value.archive),
            None => self.prefetcher.abandon_pass(),
        }
        let finished_value = self.pass_value.take_if(|value| !self.prefetcher.is_fetching(&value.archive));
        for value in finished_value.iter().chain(value).filter(|_| self.prefetcher.is_standby) {
            let stripes = self.prefetcher.get_prefetched_stripes(&value.archive);
            context.store_value(value, stripes.is_some(), |_| stripes.cloned());
        }
        if let Some(value) = value.filter(|value| self.prefetcher.is_fetching(&value.archive)) {
            self.pass_value = Some(value.clone());
        }
        while let Some((member, request)) = self.prefetcher.poll_message() {
            if let Some(&connection) = self.connections.get(&member) {
                context.emit_effect(Effect::Send { connection, message: ServerMessage::Prefetch(request) });
            }
        }
        while let Some(effect) = self.prefetcher.poll_effect() {
            context.emit_effect(Effect::Archive(effect));
        }
    }

    fn find_member(&self, context: &Context, connection: ConnectionId) -> Option<Member> {
        context.sessions.get(&connection)?.member().filter(|member| self.connections.get(member) == Some(&connection))
    }
}

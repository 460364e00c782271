//! The devices that have accepted this epoch's certificate, and which of them are online.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::client_message::ClientReply;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::identity::Peer;
use pallas_wire::ids::{ConnectionId, Epoch, Member};
use pallas_wire::message::ServerBody;
use pallas_wire::quorum::GENESIS_VOTER_COUNT;
use pallas_wire::quorum::QUORUM_CONTACT_TIMEOUT;
use pallas_wire::stripe::FragmentId;
use pallas_wire::time::Instant;

/// The interval and the timeout together detect an absent voter or ensemble member within 6 s.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(4);

/// After a short burst, heartbeats leave this far apart. The answers of a hundred hidden stations at once would collide.
const HEARTBEAT_SPACING: Duration = Duration::from_millis(2);
const HEARTBEAT_BURST: Duration = Duration::from_millis(32);

/// An urgent ping times out after this many smoothed round trips, but no sooner than [`MIN_PING_TIMEOUT`].
const PING_TIMEOUT_ROUND_TRIPS: u32 = 6;
const MIN_PING_TIMEOUT: Duration = Duration::from_secs(1);

/// While too few members are online to replace one, a member that has recently answered late gets this timeout.
const LATE_MEMBER_TIMEOUT: Duration = Duration::from_secs(15);
const LATE_ANSWER_RETENTION: Duration = Duration::from_secs(60);

/// The part of the server's state that a [`Roster`] reads and notifies.
pub trait RosterContext {
    fn now(&self) -> Instant;
    fn get_peer(&self, connection: ConnectionId) -> Option<&Peer>;
    fn send_fenced(&mut self, connection: ConnectionId, epoch: Epoch, body: ServerBody);
    fn close_connection(&mut self, connection: ConnectionId);
    /// `connection` must be open.
    fn set_online(&mut self, connection: ConnectionId, member: Member);
    fn set_offline(&mut self, member: Member);
    fn record_round_trip(&mut self, member: Member, round_trip: Duration);
}

#[derive(Clone, Copy, Debug)]
struct Ping {
    sent_at: Instant,
    deadline: Instant,
}

#[derive(Debug)]
struct Contact {
    name: Arc<str>,
    /// The connection for requests. A member has one for each address of the server, and more if it was cloned.
    connection: ConnectionId,
    last_heard_at: Instant,
    /// When a packet has last arrived that completed no message.
    last_packet_at: Instant,
    next_heartbeat_at: Instant,
    /// Any message ends it.
    ping: Option<Ping>,
    /// The send time of the oldest heartbeat whose own response is outstanding.
    heartbeat_sent_at: Option<Instant>,
    /// When it last answered after the deadline of a ping, but within [`LATE_MEMBER_TIMEOUT`], as with a slow disk.
    late_answer_at: Option<Instant>,
    /// False from a missed deadline until the next message.
    is_online: bool,
}

#[derive(Debug)]
pub struct Roster {
    epoch: Epoch,
    contacts: BTreeMap<Member, Contact>,
    members: BTreeMap<ConnectionId, Member>,
    /// The start of each unanswered session probe. A device answers only on the connection that it uses (rule S10).
    session_probes: BTreeMap<ConnectionId, FragmentId>,
    /// Whether the server is in contact with a voter quorum, as its heartbeats state (rule S2).
    pub has_quorum: bool,
    /// Whether its heartbeats invite other candidates, whose disks may have what the devices lack (rule S2).
    pub is_restore_blocked: bool,
    /// What a contended link adds to the timeout of each ping.
    pub answer_delay: Duration,
    smoothed_round_trip: Duration,
    /// Members that have come online, and need their outstanding requests again.
    arrivals: Vec<Member>,
    queued_heartbeats: VecDeque<(Instant, Member)>,
    last_heartbeat_slot: Instant,
    heartbeat_spacing: Duration,
}

impl Roster {
    pub fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            contacts: BTreeMap::new(),
            members: BTreeMap::new(),
            session_probes: BTreeMap::new(),
            has_quorum: true,
            is_restore_blocked: false,
            answer_delay: Duration::ZERO,
            smoothed_round_trip: Duration::ZERO,
            arrivals: Vec::new(),
            queued_heartbeats: VecDeque::new(),
            last_heartbeat_slot: Instant::default(),
            heartbeat_spacing: HEARTBEAT_SPACING,
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn get_member(&self, connection: ConnectionId) -> Option<Member> {
        self.members.get(&connection).copied()
    }

    pub fn get_name(&self, member: &Member) -> Arc<str> {
        self.contacts.get(member).map(|contact| contact.name.clone()).unwrap_or_default()
    }

    pub fn is_active(&self, connection: ConnectionId, member: &Member) -> bool {
        self.contacts.get(member).is_some_and(|contact| contact.connection == connection)
    }

    pub fn is_online(&self, member: &Member) -> bool {
        self.contacts.get(member).is_some_and(|contact| contact.is_online)
    }

    pub fn is_heard_since(&self, member: &Member, time: Instant) -> bool {
        self.contacts.get(member).is_some_and(|contact| contact.last_heard_at > time || contact.ping.is_none())
    }

    pub fn has_recent_contact(&self, now: Instant, member: &Member) -> bool {
        let contact_time = self.contacts.get(member).map(|contact| contact.last_heard_at.max(contact.last_packet_at));
        contact_time.is_some_and(|time| now - time < QUORUM_CONTACT_TIMEOUT)
    }

    /// Records that the device of `connection` tries to send a message.
    pub fn record_packet(&mut self, now: Instant, connection: ConnectionId) {
        let contact = self.members.get(&connection).and_then(|member| self.contacts.get_mut(member));
        contact
            .filter(|contact| contact.connection == connection)
            .into_iter()
            .for_each(|contact| contact.last_packet_at = now);
    }

    pub fn list_online_members(&self) -> Vec<Member> {
        self.contacts.iter().filter(|(_, contact)| contact.is_online).map(|(&member, _)| member).collect()
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = (ConnectionId, Member)> + '_ {
        self.members.iter().map(|(&connection, &member)| (connection, member))
    }

    pub fn take_arrivals(&mut self) -> Vec<Member> {
        std::mem::take(&mut self.arrivals)
    }

    pub fn add_connection(&mut self, context: &mut impl RosterContext, connection: ConnectionId, member: Member) {
        self.members.insert(connection, member);
        if self.contacts.get(&member).is_none_or(|contact| contact.connection < connection) {
            self.activate_connection(context, connection, member);
        }
        let connections = self.list_connections(member);
        if connections.len() > 1 {
            // Every release lists the empty page after its last fragment, and `CancelReads` does not discard that answer.
            let mut start = FragmentId { stripe: Hash([u8::MAX; 32]), ..FragmentId::default() };
            start.stripe.0[24..].copy_from_slice(&connection.0.to_be_bytes());
            for probed in connections {
                self.session_probes.insert(probed, start);
                context.send_fenced(probed, self.epoch, ServerBody::Holder(HolderRequest::List { start }));
            }
        }
    }

    pub fn is_session_probe(&self, connection: ConnectionId, start: FragmentId) -> bool {
        self.session_probes.get(&connection) == Some(&start)
    }

    /// Returns false if the device may have moved to another of its connections.
    pub fn is_in_use(&self, connection: ConnectionId) -> bool {
        !self.session_probes.contains_key(&connection)
    }

    /// Records that `member` uses `connection`. If clones use several, the requests go to the newest.
    pub fn finish_session_probe(&mut self, context: &mut impl RosterContext, connection: ConnectionId, member: Member) {
        self.session_probes.remove(&connection);
        let active = self.contacts.get(&member).map(|contact| contact.connection);
        if active.is_none_or(|active| active < connection || !self.is_in_use(active)) {
            self.activate_connection(context, connection, member);
        }
    }

    /// Also closes the member's unused connections, because a device resumes only on a new one.
    pub fn remove_connection(&mut self, context: &mut impl RosterContext, connection: ConnectionId) {
        let Some(member) = self.members.remove(&connection) else { return };
        let was_in_use = self.session_probes.remove(&connection).is_none();
        let (used, unused): (Vec<_>, Vec<_>) =
            self.list_connections(member).into_iter().partition(|&other| self.is_in_use(other));
        if was_in_use || used.is_empty() {
            unused.into_iter().for_each(|other| context.close_connection(other));
        }
        if self.is_active(connection, &member) {
            self.remove_contact(context, member);
            if let Some(&other) = used.last() {
                self.activate_connection(context, other, member);
            }
        }
    }

    fn list_connections(&self, member: Member) -> Vec<ConnectionId> {
        self.iter_connections().filter(|&(_, other)| other == member).map(|(connection, _)| connection).collect()
    }

    /// Records that a message has arrived from `member` on `connection`.
    pub fn record_message(&mut self, context: &mut impl RosterContext, connection: ConnectionId, member: Member) {
        let Some(contact) = self.contacts.get_mut(&member) else { return };
        if contact.connection == connection {
            contact.last_heard_at = context.now();
            if let Some(ping) = contact.ping.take() {
                if (ping.deadline..ping.sent_at + LATE_MEMBER_TIMEOUT).contains(&context.now()) {
                    contact.late_answer_at = Some(context.now());
                }
                let round_trip = (context.now() - ping.sent_at).min(HEARTBEAT_TIMEOUT);
                self.smoothed_round_trip = (self.smoothed_round_trip * 31 + round_trip) / 32;
            }
        }
        if !contact.is_online && (contact.connection == connection || self.is_in_use(connection)) {
            self.activate_connection(context, connection, member);
        }
    }

    pub fn record_heartbeat_response(&mut self, context: &mut impl RosterContext, member: Member) {
        if let Some(sent_at) = self.contacts.get_mut(&member).and_then(|contact| contact.heartbeat_sent_at.take()) {
            context.record_round_trip(member, context.now() - sent_at);
        }
    }

    fn activate_connection(&mut self, context: &mut impl RosterContext, connection: ConnectionId, member: Member) {
        let Some(name) = context.get_peer(connection).map(|peer| peer.name.clone()) else { return };
        let now = context.now();
        let late_answer_at = self.contacts.get(&member).and_then(|contact| contact.late_answer_at);
        self.remove_contact(context, member);
        context.set_online(connection, member);
        let contact = Contact {
            name,
            connection,
            last_heard_at: now,
            last_packet_at: now,
            next_heartbeat_at: now,
            ping: None,
            heartbeat_sent_at: None,
            late_answer_at,
            is_online: true,
        };
        self.contacts.insert(member, contact);
        self.arrivals.push(member);
    }

    fn remove_contact(&mut self, context: &mut impl RosterContext, member: Member) {
        if self.contacts.remove(&member).is_some_and(|contact| contact.is_online) {
            context.set_offline(member);
        }
    }

    /// Marks the members that have missed a deadline as offline. Their late answer brings them back.
    pub fn expire_pings(&mut self, context: &mut impl RosterContext) {
        let now = context.now();
        let has_few_members =
            self.contacts.values().filter(|contact| contact.is_online).nth(GENESIS_VOTER_COUNT).is_none();
        for (&member, contact) in &mut self.contacts {
            let is_late_member =
                has_few_members && contact.late_answer_at.is_some_and(|time| now - time < LATE_ANSWER_RETENTION);
            let get_deadline =
                |ping: Ping| if is_late_member { ping.sent_at + LATE_MEMBER_TIMEOUT } else { ping.deadline };
            if contact.is_online && contact.ping.is_some_and(|ping| get_deadline(ping) + self.answer_delay <= now) {
                contact.is_online = false;
                context.set_offline(member);
                // The archive has dropped its requests, and their responses may be what delays the answer.
                context.send_fenced(contact.connection, self.epoch, ServerBody::Holder(HolderRequest::CancelReads));
            }
        }
    }

    /// Spreads the heartbeats of `member_count` members over most of their interval. With 0, they leave close together.
    pub fn spread_heartbeats(&mut self, member_count: usize) {
        let spacing = (HEARTBEAT_INTERVAL * 3 / 4).checked_div(member_count as u32);
        self.heartbeat_spacing =
            spacing.map_or(HEARTBEAT_SPACING, |spacing| spacing.clamp(HEARTBEAT_SPACING, HEARTBEAT_BURST));
    }

    /// Lets the heartbeats leave at once, until the next [`Self::spread_heartbeats`].
    pub fn remove_heartbeat_spacing(&mut self) {
        self.heartbeat_spacing = Duration::ZERO;
    }

    pub fn is_heartbeat_due(&self, now: Instant, member: &Member) -> bool {
        // A voter whose answers are delayed must not conclude that the server is gone (rule S2).
        let may_send =
            |contact: &Contact| contact.is_online && (contact.ping.is_none() || !self.answer_delay.is_zero());
        self.contacts.get(member).is_some_and(|contact| may_send(contact) && contact.next_heartbeat_at <= now)
    }

    pub fn send_heartbeat_if_due(&mut self, context: &mut impl RosterContext, member: Member) {
        if self.is_heartbeat_due(context.now(), &member) {
            self.send_heartbeat(context, member, HEARTBEAT_TIMEOUT);
        }
    }

    /// Tests with a short timeout whether `members` are online.
    pub fn ping_members(&mut self, context: &mut impl RosterContext, members: &[Member]) {
        let timeout = (self.smoothed_round_trip * PING_TIMEOUT_ROUND_TRIPS).clamp(MIN_PING_TIMEOUT, HEARTBEAT_TIMEOUT);
        members.iter().for_each(|&member| self.send_heartbeat(context, member, timeout));
    }

    fn send_heartbeat(&mut self, context: &mut impl RosterContext, member: Member, timeout: Duration) {
        let is_due = self.is_heartbeat_due(context.now(), &member);
        let Some(contact) = self.contacts.get_mut(&member).filter(|contact| contact.is_online) else { return };
        if let Some(ping) = &mut contact.ping {
            ping.deadline = ping.deadline.min(ping.sent_at.max(context.now()) + timeout);
            if !is_due {
                return;
            }
        }
        self.last_heartbeat_slot =
            self.last_heartbeat_slot.max(Instant(context.now().0.saturating_sub(HEARTBEAT_BURST)))
                + self.heartbeat_spacing;
        let sent_at = self.last_heartbeat_slot.max(context.now());
        contact.ping.get_or_insert(Ping { sent_at, deadline: sent_at + timeout });
        contact.heartbeat_sent_at.get_or_insert(sent_at);
        // All heartbeats fall due together, so that bulk transfers pause only once for them.
        let interval_count = context.now().0.div_duration_f64(HEARTBEAT_INTERVAL) as u32;
        contact.next_heartbeat_at = Instant(HEARTBEAT_INTERVAL * (interval_count + 1));
        self.queued_heartbeats.push_back((sent_at, member));
        self.send_queued_heartbeats(context);
    }

    pub fn send_queued_heartbeats(&mut self, context: &mut impl RosterContext) {
        while let Some((_, member)) = self.queued_heartbeats.pop_front_if(|(time, _)| *time <= context.now()) {
            let Self { has_quorum, is_restore_blocked, .. } = *self;
            self.send_request(context, member, AcceptorRequest::Heartbeat { has_quorum, is_restore_blocked });
        }
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.queued_heartbeats.front().map(|&(time, _)| time)
    }

    /// Drops `body` if `member` is not connected.
    pub fn send_body(&self, context: &mut impl RosterContext, member: Member, body: ServerBody) {
        if let Some(contact) = self.contacts.get(&member) {
            context.send_fenced(contact.connection, self.epoch, body);
        }
    }

    pub fn send_request(&self, context: &mut impl RosterContext, member: Member, request: AcceptorRequest) {
        self.send_body(context, member, ServerBody::Acceptor(request));
    }

    /// Drops `reply` if `connection` has closed.
    pub fn send_reply(&self, context: &mut impl RosterContext, connection: ConnectionId, reply: ClientReply) {
        if self.members.contains_key(&connection) {
            context.send_fenced(connection, self.epoch, ServerBody::Client(reply));
        }
    }
}

//! The state that every step of the server shares.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::signing::PublicKey;
use pallas_wire::acceptor_message::{AcceptorRequest, DeviceReport};
use pallas_wire::access_point::AccessPoint;
use pallas_wire::airtime::ByteCost;
use pallas_wire::compatibility::Release;
use pallas_wire::identity::{Certificate, Peer};
use pallas_wire::ids::{CandidateId, ConnectionId, Epoch, Member};
use pallas_wire::message::{ServerBody, ServerMessage};
use pallas_wire::quorum::Ensemble;
use pallas_wire::register::{RegisterValue, Version};
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::archive::Archive;
use crate::link::Link;
use crate::local_copy::{LocalValue, StripeList};
use crate::membership::presence::Presence;
use crate::membership::roster::RosterContext;
use crate::membership::selection::SetSelector;
use crate::{Effect, ServerConfig};

/// The two channel accesses of a small message and its answer.
const EXCHANGE_ACCESS_AIRTIME: Duration = Duration::from_micros(600);

/// One connection to a device.
#[derive(Debug)]
pub(crate) struct Session {
    pub peer: Peer,
    /// The key of `peer`, unless its store has proved that it keeps the key of an earlier credential (rule I2).
    pub member_key: PublicKey,
    /// The device's last report, without its membership and value.
    pub report: Option<DeviceReport>,
    /// The last pre-vote round in which the device was probed.
    pub probed_round: u64,
    /// The last epoch that the device was asked to promise.
    pub claimed_epoch: Epoch,
    /// The last epoch whose certificate the device was sent.
    pub certified_epoch: Epoch,
    /// The names of the standbys that the device is in contact with.
    pub standbys: Vec<Arc<str>>,
    /// The names and releases of all other servers that the device is connected to.
    pub other_servers: Vec<(Arc<str>, Release)>,
    /// The addresses of the servers that are too old for the device to connect to.
    pub incompatible_servers: Vec<Arc<str>>,
    /// The names of the other servers that have told the device of a fault, and its text.
    pub faulty_servers: Vec<(Arc<str>, Arc<str>)>,
    /// The fault of this server that the device was last told of.
    pub reported_fault: Option<Arc<str>>,
    /// The highest round of a probe that the device has answered on this connection.
    pub max_answered_round: u64,
    /// The number of requests for the device's value that have timed out on this connection.
    pub value_timeout_count: u64,
    /// Whether the device was told to release a member key that it shares with another device.
    pub is_key_release_requested: bool,
    /// The older value that the device has reported as retained. Only a rollback may adopt it (rule D3).
    pub retained_value: Option<Arc<RegisterValue>>,
    pub access_point: AccessPoint,
}

impl Session {
    pub fn new(peer: Peer) -> Self {
        Self {
            member_key: peer.key,
            peer,
            report: None,
            probed_round: 0,
            claimed_epoch: Epoch::default(),
            certified_epoch: Epoch::default(),
            standbys: Vec::new(),
            other_servers: Vec::new(),
            incompatible_servers: Vec::new(),
            faulty_servers: Vec::new(),
            reported_fault: None,
            max_answered_round: 0,
            value_timeout_count: 0,
            is_key_release_requested: false,
            retained_value: None,
            access_point: AccessPoint::default(),
        }
    }

    pub fn member(&self) -> Option<Member> {
        self.report.as_ref().map(|report| Member { device_key: self.member_key, store_id: report.store_id })
    }
}

pub(crate) struct Context {
    pub now: Instant,
    pub config: ServerConfig,
    /// The certificate chain of `config.signing_key`.
    pub chain: Vec<Certificate>,
    pub candidate: CandidateId,
    pub rng: ChaCha8Rng,
    pub sessions: BTreeMap<ConnectionId, Session>,
    pub presence: Presence,
    pub link: Link,
    pub archive: Archive,
    pub is_link_saturated: bool,
    /// The highest generation in which this process has proposed a restore point.
    pub proposed_generation: u16,
    pub effects: VecDeque<Effect>,
    /// The version of the last [`Effect::StoreValue`], and whether the disk had its stripes.
    last_stored_value: Option<(Version, bool)>,
}

impl Context {
    pub fn new(now: Instant, config: ServerConfig) -> Self {
        let mut rng = ChaCha8Rng::from_seed(config.random_seed);
        Self {
            now,
            chain: Vec::new(),
            candidate: CandidateId(rng.random()),
            presence: Presence::new(config.archive.presence_slot),
            link: Link::default(),
            archive: Archive::new(config.archive.clone(), rng.random()),
            config,
            rng,
            sessions: BTreeMap::new(),
            is_link_saturated: false,
            proposed_generation: 0,
            effects: VecDeque::new(),
            last_stored_value: None,
        }
    }

    /// Returns the voters that should replace `current`, or `None` to keep them.
    pub fn select_voters(&mut self, current: &[Member]) -> Option<Vec<Member>> {
        let selector = SetSelector {
            presence: &mut self.presence,
            costs: &self.link.costs,
            now: self.now,
            has_statistics: self.archive.has_statistics(),
        };
        selector.select_voters(current, self.config.archive.max_voter_count, &mut self.rng)
    }

    /// Returns the ensemble that should replace `current`, or `None` to keep it or if too few devices are online.
    pub fn select_ensemble(&mut self, current: Option<&Ensemble>) -> Option<Ensemble> {
        let (members, max_size) = (current.map_or(&[][..], AsRef::as_ref), self.config.archive.max_ensemble_size);
        let mut selector = SetSelector {
            presence: &mut self.presence,
            costs: &self.link.costs,
            now: self.now,
            has_statistics: self.archive.has_statistics(),
        };
        selector.select_ensemble(members, self.archive.saved_point().batch, max_size, &mut self.rng)
    }

    /// Orders `members` at random within three classes: measured as fast, unmeasured, and slow.
    pub fn shuffle_fast_first(&mut self, members: &mut [Member]) {
        let costs = &self.link.costs;
        members.shuffle(&mut self.rng);
        members.sort_by_cached_key(|&member| {
            (self.is_slow(member), costs.needs_long_sample(self.presence.get_holder_id(member)))
        });
    }

    pub fn find_holder(&self, connection: ConnectionId) -> Option<HolderId> {
        Some(self.presence.get_holder_id(self.sessions.get(&connection)?.member()?))
    }

    pub fn is_slow(&self, member: Member) -> bool {
        self.link.costs.is_slow(self.presence.get_holder_id(member))
    }

    pub fn get_link_cost(&self, connection: ConnectionId) -> ByteCost {
        let costs = &self.link.costs;
        self.find_holder(connection).map_or(costs.base_cost(), |holder| costs.get_cost(holder))
    }

    pub fn list_connections(&self) -> Vec<ConnectionId> {
        self.sessions.keys().copied().collect()
    }

    pub fn emit_effect(&mut self, effect: Effect) {
        self.effects.push_back(effect);
    }

    /// Has the driver store `value`, unless the last call was the same (rule C1).
    pub fn store_value(
        &mut self,
        value: &Arc<RegisterValue>,
        is_complete: bool,
        list_stripes: impl FnOnce(&Archive) -> Option<StripeList>,
    ) {
        let state = (value.version(), is_complete);
        if self.last_stored_value.replace(state) != Some(state) {
            let local = LocalValue::new(value.clone(), list_stripes(&self.archive));
            self.emit_effect(Effect::StoreValue(Box::new(local)));
        }
    }

    pub fn send_fenced(&mut self, connection: ConnectionId, epoch: Epoch, body: ServerBody) {
        if let Some(byte_count) = estimate_broadcast_bytes(&body).filter(|_| !self.archive.is_restored()) {
            let airtime = EXCHANGE_ACCESS_AIRTIME + self.get_link_cost(connection).get_airtime(byte_count);
            self.link.scheduler.reserve_airtime(self.now, airtime);
        }
        self.emit_effect(Effect::Send { connection, message: ServerMessage::Fenced { epoch, body } });
    }
}

impl RosterContext for Context {
    fn now(&self) -> Instant {
        self.now
    }

    fn get_peer(&self, connection: ConnectionId) -> Option<&Peer> {
        self.sessions.get(&connection).map(|session| &session.peer)
    }

    fn send_fenced(&mut self, connection: ConnectionId, epoch: Epoch, body: ServerBody) {
        Context::send_fenced(self, connection, epoch, body);
    }

    fn close_connection(&mut self, connection: ConnectionId) {
        self.emit_effect(Effect::Close(connection));
    }

    fn set_online(&mut self, connection: ConnectionId, member: Member) {
        let Session { peer, report, access_point, .. } = &self.sessions[&connection];
        self.link.scheduler.record_access_point(self.presence.get_holder_id(member), Some(*access_point));
        let report = report.as_ref();
        if let Some(store_id) = report.and_then(|report| report.original_store_id) {
            self.archive.transfer_fragments(
                self.now,
                &mut self.presence,
                &mut self.link,
                Member { store_id, ..member },
                member,
            );
        }
        self.archive.on_online(self.now, &mut self.presence, &mut self.link, member, peer.name.clone());
        self.presence.record_release(member, peer.release);
        let is_in_background = report.is_some_and(|report| report.is_in_background);
        self.presence.set_background(self.presence.get_holder_id(member), is_in_background);
    }

    fn set_offline(&mut self, member: Member) {
        self.link.scheduler.record_access_point(self.presence.get_holder_id(member), None);
        self.archive.on_offline(self.now, &mut self.presence, &mut self.link, member);
    }

    fn record_round_trip(&mut self, member: Member, round_trip: Duration) {
        self.presence.ensemble_ranking.record_round_trip(self.now, member, round_trip);
    }
}

/// Returns the size of `body` and its answer, if it is of a kind that goes to many devices at once.
fn estimate_broadcast_bytes(body: &ServerBody) -> Option<u64> {
    match body {
        ServerBody::Acceptor(
            AcceptorRequest::Accept(_) | AcceptorRequest::AcceptAndRetain(_) | AcceptorRequest::UpdateMembership(_),
        ) => Some(6_000),
        ServerBody::Acceptor(AcceptorRequest::AdviseLink(_)) | ServerBody::Client(_) => Some(300),
        ServerBody::Acceptor(_) | ServerBody::Holder(_) => None,
    }
}

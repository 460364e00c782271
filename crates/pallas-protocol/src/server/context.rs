//! The state that every step of the server shares.

use std::collections::{BTreeMap, VecDeque};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Effect, ServerConfig};
use crate::acceptor::message::DeviceReport;
use crate::archive::Archive;
use crate::identity::Peer;
use crate::ids::{CandidateId, ConnectionId, Epoch, Member};
use crate::message::{ServerBody, ServerMessage};
use crate::time::Instant;

/// One connection to a device.
#[derive(Debug)]
pub(super) struct Session {
    pub peer: Peer,
    /// The device's last report, without its membership and value.
    pub report: Option<DeviceReport>,
    /// The last pre-vote round in which the device was probed.
    pub probed_round: u64,
    /// The last epoch that the device was asked to promise.
    pub claimed_epoch: Epoch,
    /// The last epoch whose certificate the device was sent.
    pub certified_epoch: Epoch,
}

impl Session {
    pub fn new(peer: Peer) -> Self {
        Self { peer, report: None, probed_round: 0, claimed_epoch: Epoch::default(), certified_epoch: Epoch::default() }
    }

    pub fn member(&self) -> Option<Member> {
        self.report.as_ref().map(|report| Member { device_key: self.peer.key, store_id: report.store_id })
    }
}

pub(super) struct Context {
    pub now: Instant,
    pub config: ServerConfig,
    pub candidate: CandidateId,
    pub rng: ChaCha8Rng,
    pub sessions: BTreeMap<ConnectionId, Session>,
    pub archive: Archive,
    pub effects: VecDeque<Effect>,
}

impl Context {
    pub fn new(now: Instant, config: ServerConfig) -> Self {
        let mut rng = ChaCha8Rng::from_seed(config.random_seed);
        Self {
            now,
            candidate: CandidateId(rng.random()),
            archive: Archive::new(config.archive.clone(), rng.random()),
            config,
            rng,
            sessions: BTreeMap::new(),
            effects: VecDeque::new(),
        }
    }

    pub fn list_connections(&self) -> Vec<ConnectionId> {
        self.sessions.keys().copied().collect()
    }

    pub fn emit_effect(&mut self, effect: Effect) {
        self.effects.push_back(effect);
    }

    pub fn send_fenced(&mut self, connection: ConnectionId, epoch: Epoch, body: ServerBody) {
        self.emit_effect(Effect::Send { connection, message: ServerMessage::Fenced { epoch, body } });
    }
}

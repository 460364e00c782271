//! Makes separate members of the copies of one store that run at once under their own credentials (rule I2).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::ids::{ConnectionId, Epoch, Member};
use pallas_wire::message::ServerBody;
use pallas_wire::time::Instant;

use super::Server;
use crate::ServerState;

/// A copy whose disk was full, or that was not certified yet, is probed again after this time.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

pub(super) struct CopyProbe {
    /// The round that both connections were probed with. `None` once the copy has been told.
    round: Option<u64>,
    started_at: Instant,
}

/// By the connections of a copy and of its original.
pub(super) type CopyProbes = BTreeMap<[ConnectionId; 2], CopyProbe>;

impl Server {
    /// A device that has restarted with a new credential leaves a dead connection behind, so both must answer a probe.
    /// That has a new round, because the answer to an earlier one may still be on its way.
    ///
    /// The member loses what only the copy has acknowledged, so a server that still restores separates none.
    pub(super) fn separate_store_copies(&mut self) {
        let mut previous_probes = std::mem::take(&mut self.copy_probes);
        let serving = self.leadership.as_ref().filter(|leadership| leadership.get_state() == ServerState::Serving);
        let Some(epoch) = serving.map(|leadership| leadership.epoch()) else { return };
        let now = self.context.now;
        for pair in self.list_copy_pairs() {
            let [copy_round, original_round] =
                pair.map(|connection| self.context.sessions[&connection].max_answered_round);
            let previous = previous_probes.remove(&pair).filter(|probe| now - probe.started_at < RETRY_INTERVAL);
            let mut probe = previous.unwrap_or_else(|| {
                self.discovery.round += 1;
                pair.into_iter().for_each(|connection| self.discovery.send_probe(&mut self.context, connection));
                CopyProbe { round: Some(self.discovery.round), started_at: now }
            });
            if probe.round.take_if(|round| copy_round.min(original_round) >= *round).is_some() {
                self.release_copy(pair, epoch);
            }
            self.copy_probes.insert(pair, probe);
        }
    }

    /// The original is the store whose credential has the member key, or else the one that connected first.
    fn list_copy_pairs(&self) -> Vec<[ConnectionId; 2]> {
        let sessions = &self.context.sessions;
        let later = sessions.values().filter(|session| session.member_key != session.peer.key);
        let keys = BTreeSet::from_iter(later.map(|session| session.member_key));
        let mut groups = BTreeMap::<Member, Vec<_>>::new();
        for (&connection, session) in sessions.iter().filter(|(_, session)| keys.contains(&session.member_key)) {
            if let Some(member) = self.discovery.get_member(session) {
                groups.entry(member).or_default().push((session.peer.key != member.device_key, connection));
            }
        }
        let mut pairs = Vec::new();
        for mut group in groups.into_values() {
            group.sort_unstable();
            for (index, &(_, copy)) in group.iter().enumerate() {
                let originals = group[..index].iter().map(|&(_, original)| original);
                let others = originals.filter(|original| sessions[original].peer.key != sessions[&copy].peer.key);
                pairs.extend(others.take(1).map(|original| [copy, original]));
            }
        }
        pairs
    }

    fn release_copy(&mut self, [connection, original]: [ConnectionId; 2], epoch: Epoch) {
        let context = &mut self.context;
        let session = &context.sessions[&connection];
        tracing::warn!(device = %session.peer.name, "a copy of another device's store becomes a member of its own");
        if let Some(member) = session.member() {
            // The record has the name and credential of the last arrival.
            context.presence.record_credential(member, &context.sessions[&original].peer);
            context.archive.on_member_failed(context.now, &mut context.presence, &mut context.link, member);
            context.archive.require_confirmation(context.now, &mut context.presence, &mut context.link, member);
        }
        context.send_fenced(
            connection,
            epoch,
            ServerBody::Acceptor(AcceptorRequest::ReleaseMemberKey { is_copy: true }),
        );
    }
}

//! When a server gives up an epoch that no higher one has ended: its disk fails or its restore is blocked (rule S8), or a newer
//! value turns up before its first proposal (rule F4).

use std::sync::Arc;
use std::time::Duration;

use pallas_wire::compatibility::Release;
use pallas_wire::ids::Member;
use pallas_wire::message::ServerMessage;
use pallas_wire::simulation::RareState;
use pallas_wire::status::{ServerFault, ServerState};
use pallas_wire::time::Instant;

use super::Server;
use crate::Effect;
use crate::context::Session;
use crate::succession::election::Election;

/// Two servers whose restores are both blocked take turns, at intervals that double up to 16 minutes.
const FIRST_CHALLENGE_DELAY: Duration = Duration::from_secs(120);
const MAX_CHALLENGE_DOUBLINGS: u32 = 3;

/// Limits how often a server whose own restore was blocked succeeds another blocked server.
#[derive(Debug, Default)]
pub(super) struct Challenges {
    next_allowed_at: Instant,
    /// The number of consecutive epochs that ended with a blocked restore.
    blocked_epoch_count: u32,
    is_blocked: bool,
}

impl Server {
    /// Returns whether this server holds an epoch, but is restoring or has not saved the offered writes for some time.
    pub fn is_site_waiting(&self, now: Instant) -> bool {
        let leadership = self.leadership.as_ref();
        leadership.is_some_and(|leadership| !leadership.is_restored() || leadership.find_write_stall(now).is_some())
    }

    pub(super) fn check_restore_progress(&mut self) {
        if let Some(error) = self.context.archive.get_persistent_error() {
            self.record_fault(ServerFault::Disk(error));
        }
        let (now, is_serving) = (self.context.now, self.get_state() == ServerState::Serving);
        let challenges = &mut self.challenges;
        match &self.leadership {
            Some(_) if is_serving => *challenges = Challenges::default(),
            Some(leadership) if leadership.is_restore_blocked() => {
                let factor = 1 << challenges.blocked_epoch_count.min(MAX_CHALLENGE_DOUBLINGS);
                (challenges.next_allowed_at, challenges.is_blocked) = (now + FIRST_CHALLENGE_DELAY * factor, true);
            }
            Some(_) => {}
            None => challenges.blocked_epoch_count += u32::from(std::mem::take(&mut challenges.is_blocked)),
        }
        self.discovery.challenges_blocked_server = now >= challenges.next_allowed_at || self.recovery_order.is_some();
    }

    pub(super) fn find_fault(&self) -> Option<ServerFault> {
        self.fault.clone().or_else(|| self.standby.prefetcher.get_persistent_error().map(ServerFault::Disk))
    }

    /// Tells the voters of a fault of this server's disk, and of its end. The serving server learns of it from them.
    pub(super) fn report_fault(&mut self) {
        let fault = self.find_fault().filter(|fault| matches!(fault, ServerFault::Disk(_)));
        let fault = fault.map(|fault| Arc::from(fault.to_string()));
        let mut connections = Vec::new();
        for (&connection, session) in &mut self.context.sessions {
            let is_voter = |session: &Session| {
                let membership = self.discovery.membership.as_ref();
                session.member().zip(membership).is_some_and(|(member, membership)| membership.is_voter(&member))
            };
            if session.reported_fault != fault
                && session.peer.release >= Release::V0_5
                && (session.reported_fault.is_some() || is_voter(session))
            {
                session.reported_fault.clone_from(&fault);
                connections.push(connection);
            }
        }
        for connection in connections {
            self.context.emit_effect(Effect::Send { connection, message: ServerMessage::Fault(fault.clone()) });
        }
    }

    /// Has a fault while all connected devices are in earlier branches than the server's disk, and `is_refused` shows
    /// that they have a server. This one is then no standby of theirs (rule C3).
    pub(super) fn check_followed_branch(&mut self, is_refused: bool) {
        let has_fault = self.fault == Some(ServerFault::OtherBranch);
        let Some(membership) = self.discovery.membership.as_ref().filter(|_| is_refused || has_fault) else { return };
        let own_epoch = membership.version.epoch;
        let sessions = self.context.sessions.values().filter(|session| !self.discovery.is_foreign(session));
        let mut epochs = sessions.filter_map(|session| Some(session.report.as_ref()?.epochs.certified));
        let is_isolated = self.leadership.is_none()
            && self.recovery_order.is_none()
            && epochs.all(|epoch| epoch < own_epoch && epoch.branch() != own_epoch.branch());
        if is_isolated && is_refused {
            self.record_fault(ServerFault::OtherBranch);
        } else if !is_isolated && has_fault {
            self.fault = None;
            self.election = Election::start_backoff(&mut self.context, Duration::ZERO);
        }
    }

    /// Runs the election again if it would now adopt a newer value, and this epoch has not yet started its generation.
    pub(super) fn check_adopted_value(&mut self) {
        let (Some(leadership), Some(newest)) = (&self.leadership, &self.discovery.value) else { return };
        if !leadership.is_generation_unstarted() || newest.version() <= leadership.value().version() {
            return;
        }
        let request = self.recovery_order.as_ref().map(|order| &order.request);
        let connected = self.list_connected_members();
        let is_counted = |voter: &Member| {
            connected.contains(voter) || request.is_some_and(|request| request.excluded.contains_key(voter))
        };
        let memberships = [self.discovery.membership.as_deref(), Some(&newest.membership)];
        let has_quorum = memberships.iter().flatten().all(|membership| membership.has_quorum(is_counted));
        if request.is_none_or(|request| !request.excludes_version(newest.version())) && has_quorum {
            RareState::NewerBaseAdopted.record();
            self.end_leadership();
            self.election = Election::start_pre_vote(self.context.now, &mut self.discovery, false);
        }
    }
}

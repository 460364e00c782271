//! Separates two devices that have the same member key, because one store began with the other's credential (rule I2).

use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::ids::{ConnectionId, Epoch};
use pallas_wire::message::ServerBody;

use super::Server;
use crate::context::Session;

impl Server {
    /// Has one of the stores give the key up, if the device that is certified on `connection` shares it with another.
    pub(super) fn separate_shared_key(&mut self, connection: ConnectionId, epoch: Epoch) {
        let sessions = &self.context.sessions;
        let Some(arrived) = sessions.get(&connection) else { return };
        // A copy of a store has its id, and a wiped or repaired store has its credential.
        let is_other_device = |other: &Session| {
            other.member_key == arrived.member_key
                && other.peer.key != arrived.peer.key
                && other.member().is_some_and(|member| Some(member) != arrived.member())
        };
        let mut others = sessions.iter().filter(|(_, other)| is_other_device(other)).map(|(&other, _)| other);
        let releasing = match arrived.member_key == arrived.peer.key {
            true => others.collect(),
            false => Vec::from_iter(others.next().map(|_| connection)),
        };
        for connection in releasing {
            self.context.send_fenced(
                connection,
                epoch,
                ServerBody::Acceptor(AcceptorRequest::ReleaseMemberKey { is_copy: false }),
            );
        }
    }
}

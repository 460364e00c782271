//! Separates two devices that have the same member key, because one store began with the other's credential (rule I2).

use std::collections::{BTreeMap, BTreeSet};

use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::ids::{ConnectionId, Member};
use pallas_wire::message::ServerBody;

use super::Server;
use crate::context::Context;
use crate::leadership::Leadership;

impl Server {
    /// Has each store with a shared key replaced in all sets, and then has it give the key up. An earlier release would
    /// leave the register with members that no store answers for.
    pub(super) fn separate_shared_keys(&mut self) {
        let Some(leadership) = self.leadership.as_ref().filter(|leadership| leadership.is_restored()) else { return };
        let context = &mut self.context;
        for [(connection, member), (owner_connection, owner)] in list_shared_key_pairs(context, leadership) {
            if !context.presence.is_replaced(context.presence.get_holder_id(member)) {
                // Of the stores with one key, only the last arrival is eligible.
                context.presence.set_online(context.now, owner, context.sessions[&owner_connection].peer.name.clone());
            }
            if leadership.is_member_selected(&member) {
                continue;
            }
            if leadership.value().extents.iter().any(|extent| extent.ensemble.members.contains(&member)) {
                context.archive.request_seal(context.now, &mut context.presence, &mut context.link);
            } else if let Some(session) = context.sessions.get_mut(&connection)
                && !std::mem::replace(&mut session.is_key_release_requested, true)
            {
                let request = AcceptorRequest::ReleaseMemberKey { is_copy: false };
                context.send_fenced(connection, leadership.epoch(), ServerBody::Acceptor(request));
            }
        }
    }
}

/// Lists each online store that must release its key, with the owner of that key: the store whose credential has it, or
/// else the one that connected first.
fn list_shared_key_pairs(context: &Context, leadership: &Leadership) -> Vec<[(ConnectionId, Member); 2]> {
    let sessions = &context.sessions;
    let later = sessions.values().filter(|session| session.member_key != session.peer.key);
    let keys = BTreeSet::from_iter(later.map(|session| session.member_key));
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (&connection, session) in sessions.iter().filter(|(_, session)| keys.contains(&session.member_key)) {
        if let Some(member) = session.member().filter(|member| leadership.is_online(member)) {
            groups.entry(member.device_key).or_default().push((connection, member));
        }
    }
    let get_credential_key = |connection| sessions[&connection].peer.key;
    let mut pairs = Vec::new();
    for (key, group) in groups {
        let owner = *group.iter().find(|&&(connection, _)| get_credential_key(connection) == key).unwrap_or(&group[0]);
        // A copy of a store has its id, and a wiped or repaired store has its credential.
        let others = group.into_iter().filter(|&(connection, member)| {
            member != owner.1 && get_credential_key(connection) != get_credential_key(owner.0)
        });
        pairs.extend(others.map(|other| [other, owner]));
    }
    pairs
}

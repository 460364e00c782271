//! Which members of a set are online, and which voters a quorum lacks.

use std::sync::Arc;

use pallas_wire::ids::Member;
use pallas_wire::quorum::get_voter_quorum;
use pallas_wire::register::Membership;
use pallas_wire::status::{MemberStatus, NeededDevices};

pub(crate) fn list_member_statuses<'a>(
    members: impl IntoIterator<Item = (&'a Member, &'a Arc<str>)>,
    is_online: impl Fn(&Member) -> bool,
) -> Vec<MemberStatus> {
    members
        .into_iter()
        .map(|(member, name)| MemberStatus { name: name.clone(), is_online: is_online(member) })
        .collect()
}

pub(crate) fn find_needed_voters(
    membership: &Membership,
    is_online: impl Fn(&Member) -> bool,
) -> Option<NeededDevices> {
    membership.voter_sets.iter().find_map(|voters| {
        NeededDevices::find_shortfall(list_member_statuses(voters, &is_online), get_voter_quorum(voters.len()))
    })
}

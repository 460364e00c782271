//! Makes invitations one-time: the first device key that connects with an invitation owns it for ever.
//!
//! The enrolments are too many for the register, so they are system records, which each epoch loads into this table.
//!
//! A forced recovery may lose an enrolment, so that another key takes the invitation. If salvage finds the lost one, the
//! server logs it again as salvaged, which overrides the other.

use std::collections::HashMap;

use pallas_codec::signing::PublicKey;
use pallas_wire::collection::ENROLMENT_COLLECTION;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::identity::{Peer, RevocationList};
use pallas_wire::system_record::{Enrolment, SystemRecord};
use pallas_wire::write::AdmittedWrite;

use super::system_records::create_system_write;

/// The device keys that have enrolled with one invitation.
#[derive(Debug, Default)]
struct Owners {
    first_keys: Vec<PublicKey>,
    salvaged_key: Option<PublicKey>,
}

impl Owners {
    fn permits_key(&self, key: PublicKey) -> bool {
        self.salvaged_key.map_or(self.first_keys.contains(&key), |owner| owner == key)
    }
}

#[derive(Debug, Default)]
pub struct Enrolments {
    /// By invitation. It includes the enrolments that await admission.
    owners: HashMap<PublicKey, Owners>,
    /// Whether an invitation has changed its owner since the connected devices were last authorized.
    pub has_new_owner: bool,
}

impl Enrolments {
    pub fn new(logged: &[Enrolment]) -> Self {
        let mut enrolments = Self::default();
        logged.iter().for_each(|enrolment| enrolments.insert_enrolment(enrolment));
        enrolments
    }

    /// Returns whether another device key owns the invitation of `peer`, or its administrator was revoked before its use.
    pub fn is_refused(&self, revocations: &RevocationList, peer: &Peer) -> bool {
        match peer.invitation.map(|invitation| self.owners.get(&invitation)) {
            None => false,
            Some(None) => peer.administrator.is_some_and(|key| revocations.contains(key)),
            Some(Some(owners)) => !owners.permits_key(peer.key),
        }
    }

    /// Returns whether `key` has enrolled with `invitation`.
    pub fn is_owner(&self, invitation: PublicKey, key: PublicKey) -> bool {
        self.owners.get(&invitation).is_some_and(|owners| owners.first_keys.contains(&key) || owners.permits_key(key))
    }

    /// Gives the invitation of `peer` to its key if it is unused, and returns the writes that record this.
    pub fn claim_invitation(
        &mut self,
        peer: &Peer,
        member_key: PublicKey,
        format_level: FormatLevel,
    ) -> Vec<AdmittedWrite> {
        let Some(invitation) = peer.invitation.filter(|invitation| !self.owners.contains_key(invitation)) else {
            return Vec::new();
        };
        let name = peer.name.clone();
        self.log_enrolment(
            Enrolment { invitation, device_key: peer.key, member_key, name, is_salvaged: false },
            format_level,
        )
    }

    /// Takes note if `salvaged` is an enrolment. If another key has taken its invitation here, gives that back, and returns
    /// the writes that record this. They must precede `salvaged` in the log.
    pub fn restore_owner(&mut self, salvaged: &AdmittedWrite, format_level: FormatLevel) -> Vec<AdmittedWrite> {
        let change = salvaged.write.changes.first().filter(|change| change.key.collection == ENROLMENT_COLLECTION);
        let Some(enrolment) = change.and_then(|change| Enrolment::parse(&change.key.id, &change.value)) else {
            return Vec::new();
        };
        let is_taken = self
            .owners
            .get(&enrolment.invitation)
            .is_some_and(|owners| owners.salvaged_key.is_none() && !owners.permits_key(enrolment.device_key));
        self.has_new_owner |= is_taken;
        self.insert_enrolment(&enrolment);
        if !is_taken || enrolment.is_salvaged {
            return Vec::new();
        }
        self.log_enrolment(Enrolment { is_salvaged: true, ..enrolment }, format_level)
    }

    fn insert_enrolment(&mut self, enrolment: &Enrolment) {
        let owners = self.owners.entry(enrolment.invitation).or_default();
        if enrolment.is_salvaged {
            owners.salvaged_key.get_or_insert(enrolment.device_key);
        } else if !owners.first_keys.contains(&enrolment.device_key) {
            owners.first_keys.push(enrolment.device_key);
        }
    }

    fn log_enrolment(&mut self, enrolment: Enrolment, format_level: FormatLevel) -> Vec<AdmittedWrite> {
        self.insert_enrolment(&enrolment);
        let mut records = vec![SystemRecord::Enrolment(enrolment.clone())];
        if format_level < FormatLevel::V0_5 {
            records.push(SystemRecord::UsedInvitation(enrolment));
        }
        records.iter().map(create_system_write).collect()
    }
}

#[cfg(test)]
mod tests {
    use pallas_wire::identity::Role;

    use super::*;

    #[test]
    fn a_later_epoch_finds_the_owner_of_an_invitation_in_the_records_of_either_level() {
        let [owner, rival] = [1, 2].map(|byte| Peer {
            invitation: Some(PublicKey([9; 32])),
            ..Peer::new(PublicKey([byte; 32]), "phone", Role::Device)
        });
        for (format_level, write_count) in [(FormatLevel::V0_4, 2), (FormatLevel::V0_5, 1)] {
            let writes = Enrolments::default().claim_invitation(&owner, PublicKey([3; 32]), format_level);
            assert_eq!(writes.len(), write_count);
            let changes = writes.iter().map(|admitted| &admitted.write.changes[0]);
            let logged = Vec::from_iter(changes.filter_map(|change| Enrolment::parse(&change.key.id, &change.value)));
            assert_eq!(Vec::from_iter(logged.iter().map(|enrolment| enrolment.member_key)), [PublicKey([3; 32])]);

            let mut enrolments = Enrolments::new(&logged);

            assert_eq!([&owner, &rival].map(|peer| enrolments.is_refused(&Default::default(), peer)), [false, true]);
            assert_eq!(enrolments.claim_invitation(&rival, rival.key, format_level), []);
        }
    }
}

//! Makes invitations one-time: the first device key that connects with an invitation owns it for ever.
//!
//! The bindings are too many for the register, so they are in the log. The server logs two writes for each, under
//! producer ids derived from the binding and from the invitation alone. The producer table, which every epoch rebuilds
//! (rule W2), then tells whether an invitation is used and whether by a given key, without a read of the record store.
//!
//! A forced recovery may lose a binding, so that another key takes the invitation. If salvage finds the lost binding,
//! the server logs a second pair of writes, which overrides the first.

use std::collections::HashMap;
use std::sync::Arc;

use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId};
use pallas_codec::hash::Hash;
use pallas_codec::signing::PublicKey;
use pallas_wire::collection::ENROLMENT_COLLECTION;
use pallas_wire::identity::{Peer, RevocationList};
use pallas_wire::write::{AdmittedWrite, Change, Write};

use super::producer_table::ProducerTable;

/// The two pairs of writes that an invitation can have.
#[derive(Clone, Copy)]
enum Binding {
    First,
    Salvaged,
}

#[derive(Debug, Default)]
pub struct Enrolments {
    /// The device key of each invitation that was bound in this epoch. Its writes may still await admission.
    claims: HashMap<PublicKey, PublicKey>,
    /// Whether an invitation has changed its owner since the connected devices were last authorized.
    pub has_new_owner: bool,
}

impl Enrolments {
    /// Returns whether another device key owns the invitation of `peer`, or its administrator was revoked before its use.
    pub fn is_refused(&self, producers: &ProducerTable, revocations: &RevocationList, peer: &Peer) -> bool {
        let Some(invitation) = peer.invitation else { return false };
        let is_owner = self.check_owner(producers, invitation, peer.key);
        is_owner.map_or_else(|| peer.administrator.is_some_and(|key| revocations.contains(key)), |is_owner| !is_owner)
    }

    /// Returns whether `key` has enrolled with `invitation`.
    pub fn is_owner(&self, producers: &ProducerTable, invitation: PublicKey, key: PublicKey) -> bool {
        self.claims.get(&invitation) == Some(&key) || Binding::First.is_logged(producers, &[invitation, key])
    }

    /// Returns whether `key` owns `invitation`, or `None` if that is unused.
    fn check_owner(&self, producers: &ProducerTable, invitation: PublicKey, key: PublicKey) -> Option<bool> {
        let check_binding = |binding: Binding| {
            let is_owner = binding.is_logged(producers, &[invitation, key]);
            (is_owner || binding.is_logged(producers, &[invitation])).then_some(is_owner)
        };
        let claim = self.claims.get(&invitation).map(|owner| *owner == key);
        claim.or_else(|| check_binding(Binding::Salvaged)).or_else(|| check_binding(Binding::First))
    }

    /// Gives the invitation of `peer` to its key if it is unused, and returns the writes that record this. They name the
    /// `member_key` of its store, which links the invitations of one device.
    pub fn claim_invitation(
        &mut self,
        producers: &ProducerTable,
        peer: &Peer,
        member_key: PublicKey,
    ) -> Option<[AdmittedWrite; 2]> {
        let invitation = peer.invitation.filter(|invitation| {
            !self.claims.contains_key(invitation) && !Binding::First.is_logged(producers, &[*invitation])
        })?;
        self.claims.insert(invitation, peer.key);
        Some(Binding::First.create_writes(
            invitation,
            peer.key,
            &peer.name,
            Some(member_key).filter(|&key| key != peer.key),
        ))
    }

    /// If `salvaged` binds an invitation that another key has taken here, gives it back to the key of `salvaged`. Returns
    /// the writes that record this, which must precede `salvaged` in the log.
    pub fn restore_owner(&mut self, producers: &ProducerTable, salvaged: &AdmittedWrite) -> Option<[AdmittedWrite; 2]> {
        let record_key = &salvaged.write.changes.first()?.key;
        let (invitation, key) =
            record_key.id.split_once('/').filter(|_| record_key.collection == ENROLMENT_COLLECTION)?;
        let [invitation, key] = [invitation, key].map(|text| hex::FromHex::from_hex(text).ok().map(PublicKey));
        let (invitation, key) = invitation.zip(key)?;
        let is_taken = self.check_owner(producers, invitation, key) == Some(false);
        if !is_taken || Binding::Salvaged.is_logged(producers, &[invitation]) {
            return None;
        }
        self.claims.insert(invitation, key);
        self.has_new_owner = true;
        Some(Binding::Salvaged.create_writes(invitation, key, &salvaged.device, None))
    }
}

impl Binding {
    fn is_logged(self, producers: &ProducerTable, keys: &[PublicKey]) -> bool {
        producers.has_reached(self.derive_write_id(keys))
    }

    /// The key's write comes first, so that a tail cut between the two cannot lock the owner out.
    fn create_writes(
        self,
        invitation: PublicKey,
        key: PublicKey,
        name: &Arc<str>,
        member_key: Option<PublicKey>,
    ) -> [AdmittedWrite; 2] {
        [self.create_write(&[invitation, key], name, member_key), self.create_write(&[invitation], name, None)]
    }

    fn get_prefix(self) -> &'static str {
        match self {
            Self::First => "",
            Self::Salvaged => "salvaged/",
        }
    }

    fn derive_write_id(self, keys: &[PublicKey]) -> WriteId {
        let hash = Hash::compute(&Vec::from_iter(self.get_prefix().bytes().chain(keys.iter().flat_map(|key| key.0))));
        let producer = ProducerId(*hash.0.first_chunk().expect("a hash is longer than a producer id"));
        WriteId { producer, sequence: 1 }
    }

    fn create_write(self, keys: &[PublicKey], name: &Arc<str>, member_key: Option<PublicKey>) -> AdmittedWrite {
        let mut value = serde_json::json!({"name": name});
        if let Some(key) = member_key {
            value["member_key"] = key.to_string().into();
        }
        let record_id = self.get_prefix().to_owned() + &Vec::from_iter(keys.iter().map(PublicKey::to_string)).join("/");
        let change = Change {
            key: RecordKey { collection: ENROLMENT_COLLECTION.to_owned(), id: record_id },
            operation: Operation::Put,
            value: value.to_string().into(),
            if_version: None,
            read_version: None,
        };
        // The state machine has no wall clock.
        let id = self.derive_write_id(keys);
        AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms: 0, changes: vec![change] }, name.clone())
    }
}

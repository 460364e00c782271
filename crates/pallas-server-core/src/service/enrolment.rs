//! Makes invitations one-time: the first device key that connects with an invitation owns it for ever.
//!
//! The bindings are too many for the register, so they are in the log. The server logs two writes for each, under
//! producer ids derived from the binding and from the invitation alone. The producer table, which every epoch rebuilds
//! (rule W2), then tells whether an invitation is used and whether by a given key, without a read of the record store.

use std::collections::HashMap;

use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId};
use pallas_codec::hash::Hash;
use pallas_codec::signing::PublicKey;
use pallas_wire::collection::ENROLMENT_COLLECTION;
use pallas_wire::identity::{Peer, RevocationList};
use pallas_wire::write::{AdmittedWrite, Change, Write};

use super::producer_table::ProducerTable;

#[derive(Debug, Default)]
pub struct Enrolments {
    /// The device key of each invitation that was first used in this epoch. Its writes may still await admission.
    claims: HashMap<PublicKey, PublicKey>,
}

impl Enrolments {
    /// Returns whether another device key owns the invitation of `peer`, or its administrator was revoked before its use.
    pub fn is_refused(&self, producers: &ProducerTable, revocations: &RevocationList, peer: &Peer) -> bool {
        let Some(invitation) = peer.invitation else { return false };
        let is_logged = |keys: &[PublicKey]| producers.has_reached(derive_write_id(keys));
        match self.claims.get(&invitation) {
            Some(owner) => *owner != peer.key,
            None if is_logged(&[invitation, peer.key]) => false,
            None => is_logged(&[invitation]) || peer.administrator.is_some_and(|key| revocations.contains(key)),
        }
    }

    /// Returns whether `key` has enrolled with `invitation`.
    pub fn is_owner(&self, producers: &ProducerTable, invitation: PublicKey, key: PublicKey) -> bool {
        self.claims.get(&invitation) == Some(&key) || producers.has_reached(derive_write_id(&[invitation, key]))
    }

    /// Gives the invitation of `peer` to its key if it is unused, and returns the writes that record this.
    pub fn claim_invitation(&mut self, producers: &ProducerTable, peer: &Peer) -> Option<[AdmittedWrite; 2]> {
        let invitation = peer.invitation.filter(|invitation| {
            !self.claims.contains_key(invitation) && !producers.has_reached(derive_write_id(&[*invitation]))
        })?;
        self.claims.insert(invitation, peer.key);
        // The binding comes first, so that a tail cut between the two writes cannot lock the owner out.
        Some([create_write(&[invitation, peer.key], peer), create_write(&[invitation], peer)])
    }
}

fn derive_write_id(keys: &[PublicKey]) -> WriteId {
    let hash = Hash::compute(&keys.iter().flat_map(|key| key.0).collect::<Vec<_>>());
    WriteId { producer: ProducerId(*hash.0.first_chunk().expect("a hash is longer than a producer id")), sequence: 1 }
}

fn create_write(keys: &[PublicKey], peer: &Peer) -> AdmittedWrite {
    let record_id = keys.iter().map(PublicKey::to_string).collect::<Vec<_>>().join("/");
    let change = Change {
        key: RecordKey { collection: ENROLMENT_COLLECTION.to_owned(), id: record_id },
        operation: Operation::Put,
        value: serde_json::json!({"name": peer.name}).to_string().into(),
        if_version: None,
        read_version: None,
    };
    // The state machine has no wall clock.
    let write = Write { id: derive_write_id(keys), previous_producer_write: None, time_ms: 0, changes: vec![change] };
    AdmittedWrite::new(write, peer.name.clone())
}

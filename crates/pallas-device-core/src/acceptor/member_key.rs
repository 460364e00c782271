//! The key under which a store votes and holds fragments. It outlives the credential that it came from (rule I2).

use pallas_codec::signing::SigningKey;
use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::epoch_certificate::Claim;
use pallas_wire::identity::MemberKeyProof;
use pallas_wire::ids::Member;
use pallas_wire::message::ServerBody;

use super::records::{MembershipRecord, PromiseRecord, Record};
use super::{Acceptor, AcceptorConfig};
use crate::rows::{load_row, try_store_row};
use crate::storage::{Storage, StorageError, Table};

/// A row of [`Table::ClientState`], which is mirrored and encrypted.
const ROW_KEY: &[u8] = b"member key";

impl AcceptorConfig {
    /// Forgets the previous key, unless the store is a voter under it. An issued credential leaves the key of an earlier
    /// invitation in the directory, so that key need not be the one of the last start.
    pub(crate) fn discard_unconfirmed_key(&mut self, storage: &dyn Storage) -> Result<(), StorageError> {
        let store_id = PromiseRecord::load_if_intact(storage)?.unwrap_or_default().store_id;
        let membership = MembershipRecord::load_if_intact(storage)?.flatten();
        let is_voter = |key: &SigningKey| {
            let member = Member { device_key: key.public_key(), store_id };
            membership.as_ref().is_some_and(|membership| membership.is_voter(&member))
        };
        self.previous_signing_key.take_if(|key| !is_voter(key) || is_voter(&self.signing_key));
        Ok(())
    }
}

/// A store follows its credential until a site relies on it, so a first start with a wrong one has no lasting effect.
pub(super) fn load_member_key(config: &AcceptorConfig, storage: &mut dyn Storage) -> Result<SigningKey, StorageError> {
    let stored_key = load_row(storage, Table::ClientState, ROW_KEY)?.map(|seed| SigningKey::from_seed(&seed));
    let has_joined =
        PromiseRecord::load(storage)?.promised != Claim::default() || MembershipRecord::load(storage)?.is_some();
    let earlier_key = stored_key.as_ref().or(config.previous_signing_key.as_ref());
    let member_key = earlier_key.filter(|_| has_joined).unwrap_or(&config.signing_key);
    if stored_key.as_ref().map(SigningKey::public_key) != Some(member_key.public_key()) {
        try_store_row(storage, Table::ClientState, ROW_KEY, member_key.get_seed())?;
    }
    Ok(member_key.clone())
}

impl Acceptor {
    /// Returns `None` if the member key is that of the credential.
    pub(crate) fn create_member_key_proof(&self) -> Option<Box<MemberKeyProof>> {
        let credential_key = self.config.signing_key.public_key();
        (self.member_key.public_key() != credential_key)
            .then(|| Box::new(MemberKeyProof::sign(&self.member_key, credential_key)))
    }

    /// Takes the credential's key as the member key once another device has the member key. A member key that is still a
    /// voter stays, because the quorum may need it, unless the original of this store goes on voting.
    pub(super) fn update_member_key(
        &mut self,
        storage: &mut dyn Storage,
        body: &ServerBody,
    ) -> Result<(), StorageError> {
        self.is_member_key_shared |= matches!(body, ServerBody::Acceptor(AcceptorRequest::ReleaseMemberKey { .. }));
        let is_copy = matches!(body, ServerBody::Acceptor(AcceptorRequest::ReleaseMemberKey { is_copy: true }));
        if self.is_member_key_shared
            && self.member_key.public_key() != self.config.signing_key.public_key()
            && (is_copy || !self.is_voter())
            && try_store_row(storage, Table::ClientState, ROW_KEY, self.config.signing_key.get_seed())?
        {
            self.member_key = self.config.signing_key.clone();
            // A connection belongs to one member.
            self.closed_connections.extend(std::mem::take(&mut self.sessions).into_keys());
            self.certified_server = None;
        }
        Ok(())
    }
}

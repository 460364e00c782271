//! The key under which a store votes and holds fragments. It outlives the credential that it came from (rule I2).

use pallas_codec::signing::SigningKey;
use pallas_wire::acceptor_message::{AcceptorRequest, DeviceReport};
use pallas_wire::compatibility::Feature;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::identity::MemberKeyProof;
use pallas_wire::ids::{ConnectionId, Member};
use pallas_wire::message::{DeviceMessage, ServerBody};

use super::{Acceptor, AcceptorConfig};
use crate::rows::{load_row, try_store_row};
use crate::storage::{Storage, StorageError, Table};

/// A row of [`Table::ClientState`], which is mirrored and encrypted.
const ROW_KEY: &[u8] = b"member key";

pub(super) fn load_member_key(config: &AcceptorConfig, storage: &mut dyn Storage) -> Result<SigningKey, StorageError> {
    if let Some(seed) = load_row(storage, Table::ClientState, ROW_KEY)? {
        return Ok(SigningKey::from_seed(&seed));
    }
    let member_key = config.previous_signing_key.as_ref().unwrap_or(&config.signing_key);
    try_store_row(storage, Table::ClientState, ROW_KEY, member_key.get_seed())?;
    Ok(member_key.clone())
}

impl Acceptor {
    /// Returns this store as a server without [`Feature::MemberKeys`] identifies it.
    pub(super) fn get_credential_member(&self) -> Member {
        Member { device_key: self.config.signing_key.public_key(), ..self.member() }
    }

    /// Returns the key by which the server on `connection` identifies this store.
    pub(super) fn get_signing_key(&self, connection: ConnectionId) -> &SigningKey {
        let has_member_keys = self.sessions[&connection].peer.supports(Feature::MemberKeys);
        if has_member_keys { &self.member_key } else { &self.config.signing_key }
    }

    pub(super) fn create_report_message(&self, connection: ConnectionId, report: DeviceReport) -> DeviceMessage {
        let (signing_key, credential_key) = (self.get_signing_key(connection), self.config.signing_key.public_key());
        if signing_key.public_key() == credential_key {
            DeviceMessage::Report(report)
        } else {
            DeviceMessage::MemberReport(report, Box::new(MemberKeyProof::sign(signing_key, credential_key)))
        }
    }

    /// Takes the credential's key as the member key once a server of an older release relies on that one, as a voter or
    /// for the data in `body`. A member key that is still a voter stays, because the quorum may need it.
    pub(super) fn update_member_key(
        &mut self,
        storage: &mut dyn Storage,
        connection: ConnectionId,
        body: &ServerBody,
    ) -> Result<(), StorageError> {
        if self.member() == self.get_credential_member() || self.has_voter(self.member()) {
            return Ok(());
        }
        let has_data = matches!(
            body,
            ServerBody::Acceptor(AcceptorRequest::Append { .. }) | ServerBody::Holder(HolderRequest::Store { .. })
        );
        if !self.sessions[&connection].peer.supports(Feature::MemberKeys)
            && (has_data || self.has_voter(self.get_credential_member()))
            && try_store_row(storage, Table::ClientState, ROW_KEY, self.config.signing_key.get_seed())?
        {
            self.member_key = self.config.signing_key.clone();
            // A connection belongs to one member.
            let outdated = self.sessions.extract_if(.., |_, session| session.peer.supports(Feature::MemberKeys));
            self.closed_connections.extend(outdated.map(|(other, _)| other));
        }
        Ok(())
    }
}

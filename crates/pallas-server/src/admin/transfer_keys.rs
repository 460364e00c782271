//! Uses the server's keys for `pallas transfer`, so that the command needs no credential.

use pallas_codec::cipher::DataKey;
use pallas_codec::key_wrapping::SitePublicKey;
use pallas_codec::keyring::{KeyId, Keyring};
use pallas_codec::signing::Signature;
use pallas_net::Credential;
use pallas_wire::identity::{Certificate, Site, SiteId};
use serde::{Deserialize, Serialize};

use super::AdminClient;
use super::error::Result;
use super::message::AdminRequest;

pub const SIGNATURE_DOMAIN: &str = "pallas transfer 1";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerIdentity {
    pub site: Site,
    pub chain: Vec<Certificate>,
}

/// The public key that a site's data key determines.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SiteKey {
    pub id: KeyId,
    pub public_key: SitePublicKey,
}

/// The key of a transfer file, which only the servers of one site can decrypt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncryptedFileKey {
    pub site_key_id: KeyId,
    ciphertext: Vec<u8>,
}

impl SiteKey {
    /// Binds the result to `sender`, so that no other site can present the file as its own.
    pub fn encrypt_file_key(&self, key: &DataKey, sender: SiteId) -> Option<EncryptedFileKey> {
        let ciphertext = self.public_key.encrypt(&key.0, &create_associated_data(sender), &mut rand::rng())?;
        Some(EncryptedFileKey { site_key_id: self.id, ciphertext })
    }
}

impl AdminClient {
    /// Returns the identity of a serving server, and its site's current key.
    pub fn get_identity(&mut self) -> Result<(ServerIdentity, SiteKey)> {
        self.send_request(&AdminRequest::GetIdentity)
    }

    /// Signs `message` under [`SIGNATURE_DOMAIN`].
    pub fn sign_transfer_message(&mut self, message: Vec<u8>) -> Result<Signature> {
        self.send_request(&AdminRequest::SignTransferMessage(message))
    }

    pub fn decrypt_file_key(&mut self, key: EncryptedFileKey, sender: SiteId) -> Result<Option<DataKey>> {
        self.send_request(&AdminRequest::DecryptFileKey { key, sender })
    }
}

pub(super) fn get_identity(credential: &Credential, keyring: &Keyring) -> (ServerIdentity, SiteKey) {
    let id = keyring.get_current_id();
    let public_key = SitePublicKey::derive(&keyring.find_key(id).expect("a keyring has its current key"));
    (ServerIdentity { site: credential.site().clone(), chain: credential.chain().to_vec() }, SiteKey { id, public_key })
}

pub(super) fn decrypt_file_key(keyring: &Keyring, key: &EncryptedFileKey, sender: SiteId) -> Option<DataKey> {
    let plaintext =
        SitePublicKey::decrypt(&keyring.find_key(key.site_key_id)?, &key.ciphertext, &create_associated_data(sender));
    Some(DataKey(plaintext?.try_into().ok()?))
}

fn create_associated_data(sender: SiteId) -> Vec<u8> {
    [SIGNATURE_DOMAIN.as_bytes(), &sender.0].concat()
}

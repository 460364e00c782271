//! What a server signs for a transfer: its site's address, a file's digest, and a receipt.

use anyhow::{Result, ensure};
use pallas_codec::hash::Hash;
use pallas_codec::signing::{PublicKey, Signature};
use pallas_codec::versioned::Format;
use pallas_net::document::Document;
use pallas_server::admin::AdminClient;
use pallas_server::admin::transfer_keys::{SIGNATURE_DOMAIN, ServerIdentity, SiteKey};
use pallas_wire::identity::{Role, Site, SiteId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The number of hexadecimal digits of a transfer's id.
pub const TRANSFER_ID_LENGTH: usize = 32;

pub trait Statement: Serialize + DeserializeOwned + 'static {
    /// The signature covers its name, so one kind of statement never passes for another.
    const FORMAT: Format;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Signed<T> {
    signer: ServerIdentity,
    statement: T,
    signature: Signature,
}

impl Statement for SiteKey {
    const FORMAT: Format = Format::new("site address", 1);
}

/// The hash of the hashes of a file's frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileDigest(pub Hash);

impl Statement for FileDigest {
    const FORMAT: Format = Format::new("transfer signature", 1);
}

impl FileDigest {
    /// The id includes the recipient, so only that site's receipt matches it.
    pub fn compute_transfer_id(self, recipient: SiteId) -> String {
        Hash::compute(&[&self.0.0[..], &recipient.0].concat()).to_string()[..TRANSFER_ID_LENGTH].to_owned()
    }
}

/// It names no record, so it may travel by any route.
#[derive(Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub file: FileDigest,
    pub record_count: u64,
    /// The records of the file that the site does not hold.
    pub skipped_count: u64,
}

impl Statement for Receipt {
    const FORMAT: Format = Format::new("transfer receipt", 1);
}

impl<T: Statement> Document for Signed<T> {
    const FORMAT: Format = T::FORMAT;
}

impl<T: Statement> Signed<T> {
    pub fn sign(server: &mut AdminClient, statement: T) -> Result<Self> {
        let (signer, _) = server.get_identity()?;
        let signature = server.sign_transfer_message(encode_for_signature(&signer.site, &statement))?;
        Ok(Self { signer, statement, signature })
    }

    /// Returns the statement and the site of its signer, if that is a server of the fleet with `fleet_key`.
    pub fn verify(self, fleet_key: PublicKey) -> Result<(Site, T)> {
        let (ServerIdentity { site, chain }, name) = (self.signer, T::FORMAT.name);
        ensure!(site.fleet_key == fleet_key, "the {name} is from site {:?} of another fleet", site.name);
        let message = encode_for_signature(&site, &self.statement);
        let server = site.verify_role(&chain, Role::Server);
        let is_valid = server.is_ok_and(|server| server.key.verify(SIGNATURE_DOMAIN, &message, &self.signature));
        ensure!(is_valid, "the {name} is not signed by a server of site {:?}", site.name);
        Ok((site, self.statement))
    }
}

fn encode_for_signature<T: Statement>(site: &Site, statement: &T) -> Vec<u8> {
    T::FORMAT.encode(&(T::FORMAT.name, site, statement))
}

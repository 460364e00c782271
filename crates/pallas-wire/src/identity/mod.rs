//! Who a node is and what it may do (rules I1 and I4).

mod access;
mod certificate;
mod member_key;
mod revocation;
#[cfg(test)]
mod tests;

use std::sync::Arc;

pub use access::{Access, Collections};
pub use certificate::{Certificate, CertificateError, Subject};
pub use member_key::MemberKeyProof;
use pallas_codec::define_byte_id;
use pallas_codec::rekey::KeyHolder;
use pallas_codec::signing::{PublicKey, SigningKey};
pub use revocation::{Revocation, RevocationList};
use serde::{Deserialize, Serialize};

use crate::compatibility::Release;

define_byte_id!(
    /// Random at the creation of a site, so that two sites of the same name share nothing.
    SiteId,
    16
);

/// The trust anchor of a node. Every signature that the node accepts leads to `fleet_key` and covers `id`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub fleet_key: PublicKey,
    pub id: SiteId,
    pub name: String,
}

impl Site {
    pub fn create_key_holder(&self, signing_key: &SigningKey) -> KeyHolder {
        KeyHolder { fleet_key: self.fleet_key, site_id: self.id.0, signing_key: signing_key.clone() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Server,
    Device,
    /// Signs invitations and revocations for one site.
    Administrator,
    /// Signs the key that one device generates when it joins.
    Invitation,
    /// Decrypts the site's backups. No node accepts its connections or signatures.
    Replica,
}

impl Role {
    pub fn has_data_key(self) -> bool {
        matches!(self, Self::Server | Self::Replica)
    }
}

impl std::fmt::Display for Role {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(match self {
            Self::Server => "server",
            Self::Device => "device",
            Self::Administrator => "administrator",
            Self::Invitation => "invitation",
            Self::Replica => "replica",
        })
    }
}

/// The result of verifying a certificate chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub key: PublicKey,
    pub name: Arc<str>,
    pub role: Role,
    pub access: Access,
    /// The key of the invitation that signed `key`, if one did.
    pub invitation: Option<PublicKey>,
    /// The key of the administrator who signed that invitation, if one did.
    pub administrator: Option<PublicKey>,
    /// On a connection, the older of its two sides' releases.
    pub release: Release,
}

impl Peer {
    /// Returns a peer with unrestricted access whose certificate the fleet key signed.
    pub fn new(key: PublicKey, name: impl Into<Arc<str>>, role: Role) -> Self {
        Self {
            key,
            name: name.into(),
            role,
            access: Access::default(),
            invitation: None,
            administrator: None,
            release: Release::CURRENT,
        }
    }
}

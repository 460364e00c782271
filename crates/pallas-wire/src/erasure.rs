//! Erasure: the signed order that asks for it, and the marker that records it in the log (rules E1 to E3).

use std::time::Duration;

use pallas_codec::entry::RecordKey;
use pallas_codec::hash::Hash;
use pallas_codec::signing::{Signature, SigningKey};
use serde::{Deserialize, Serialize};

use crate::identity::{Certificate, CertificateError, Site};

const SIGNATURE_DOMAIN: &str = "pallas erasure 1";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErasureTarget {
    /// With its history and attachments.
    Record(RecordKey),
    /// The attachments that were deleted or replaced at least this long ago.
    DeletedAttachments { min_age: Duration },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureOrder {
    pub target: ErasureTarget,
    /// The certificate of the administrator who signed, or `None` if the fleet key did.
    pub administrator: Option<Certificate>,
    signature: Signature,
}

impl ErasureOrder {
    pub fn sign(
        site: &Site,
        target: ErasureTarget,
        administrator: Option<Certificate>,
        signing_key: &SigningKey,
    ) -> Self {
        Self {
            signature: signing_key.sign(SIGNATURE_DOMAIN, &encode_for_signature(site, &target)),
            target,
            administrator,
        }
    }

    pub fn verify(&self, site: &Site) -> Result<(), CertificateError> {
        site.verify_authority(
            &self.administrator,
            SIGNATURE_DOMAIN,
            &encode_for_signature(site, &self.target),
            &self.signature,
        )
    }
}

fn encode_for_signature(site: &Site, target: &ErasureTarget) -> Vec<u8> {
    postcard::to_stdvec(&(site.id, target)).expect("postcard supports every field of a target")
}

/// The last change of a write whose other changes delete the erased keys, in the order of `key_digests`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureMarker {
    pub reason: ErasureReason,
    /// Every device may read the marker, so it names no key.
    pub key_digests: Vec<String>,
    /// Whether the sealed history has been rewritten without the values.
    pub is_complete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErasureReason {
    Record,
    DeletedAttachments,
    AbandonedUploads,
}

pub fn compute_key_digest(key: &RecordKey) -> String {
    Hash::compute(format!("{}\0{}", key.collection, key.id).as_bytes()).to_string()[..16].to_owned()
}

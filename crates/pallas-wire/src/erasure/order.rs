//! The signed order that asks for an erasure.

use std::time::Duration;

use pallas_codec::entry::RecordKey;
use pallas_codec::signing::{Signature, SigningKey};
use serde::{Deserialize, Serialize};

use crate::identity::{Access, Certificate, CertificateError, Site};

const SIGNATURE_DOMAIN: &str = "pallas erasure 1";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErasureTarget {
    /// With its history and attachments.
    Record(RecordKey),
    /// The attachments that were replaced or deleted, alone or with their record, at least this long ago.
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

    /// Returns the role of the signer, who may erase only in the collections that it may write.
    pub fn get_access(&self) -> Access {
        self.administrator.as_ref().map(|signer| signer.subject.access.clone()).unwrap_or_default()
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

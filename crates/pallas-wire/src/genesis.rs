//! The first value of a site's history (rule I3).

use pallas_codec::hash::Hash;
use pallas_codec::signing::{PublicKey, Signature, SigningKey};
use pallas_codec::versioned::{DecodeError, Format};
use serde::{Deserialize, Serialize};

use crate::compatibility::FormatLevel;
use crate::identity::RevocationList;
use crate::ids::CandidateId;
use crate::register::{Membership, Version, VoterSet};

const FORMAT: Format = Format::new("the genesis value", 1);
const SIGNATURE_DOMAIN: &str = "pallas genesis";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// Random, so that two histories of one site never share a genesis hash.
    creator: CandidateId,
    voters: VoterSet,
    server_key: PublicKey,
    signature: Signature,
}

impl Genesis {
    pub fn create(signing_key: &SigningKey, creator: CandidateId, voters: VoterSet) -> Self {
        let signature = signing_key.sign(SIGNATURE_DOMAIN, &FORMAT.encode(&(creator, &voters)));
        Self { creator, voters, server_key: signing_key.public_key(), signature }
    }

    pub fn encode(&self) -> Vec<u8> {
        FORMAT.encode(self)
    }

    /// Decodes the output of [`Self::encode`] and verifies its signature.
    pub fn decode(encoded: &[u8]) -> Result<Self, DecodeError> {
        let genesis: Self = FORMAT.decode(encoded)?;
        let signed = FORMAT.encode(&(genesis.creator, &genesis.voters));
        if !genesis.server_key.verify(SIGNATURE_DOMAIN, &signed, &genesis.signature) {
            return Err(FORMAT.report_corruption("its signature does not verify"));
        }
        Ok(genesis)
    }

    pub fn to_membership(&self) -> Membership {
        Membership {
            genesis: Hash::compute(&self.encode()),
            version: Version::default(),
            voter_sets: vec![self.voters.clone()],
            revocations: RevocationList::default(),
            format_level: FormatLevel::UNSET,
        }
    }
}

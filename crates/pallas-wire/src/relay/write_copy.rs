//! Envelopes that their author has encrypted to the site's servers and signed, so that any device can carry them (rule P3).

use std::ops::RangeInclusive;

use bytes::Bytes;
use pallas_codec::compression::{compress, decompress};
use pallas_codec::entry::WriteId;
use pallas_codec::hash::Hash;
use pallas_codec::key_wrapping::SitePublicKey;
use pallas_codec::keyring::{KeyId, Keyring};
use pallas_codec::signing::{Signature, SigningKey};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::MAX_PEER_MESSAGE_BYTES;
use crate::envelope::Envelope;
use crate::identity::{Certificate, MemberKeyProof};

const SIGNATURE_DOMAIN: &str = "pallas write copy 1";

/// The approximate encoded size of a header and a signature.
const OVERHEAD_BYTES: usize = 96;

/// No producer reaches this sequence, and no sum of sequences below it overflows.
const MAX_SEQUENCE: u64 = 1 << 62;

/// What a copy is bound to: a history of the site, and the whole credential of its author.
#[derive(Clone, Copy, Serialize)]
pub struct CopyOrigin<'a> {
    pub genesis: Hash,
    pub chain: &'a [Certificate],
}

/// What a carrier can read of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyHeader {
    pub first: WriteId,
    pub last_sequence: u64,
    pub predecessor: Option<WriteId>,
    /// Whether the copy has a bulk write (rule B3).
    pub is_bulk: bool,
    pub key_id: KeyId,
}

impl CopyHeader {
    /// Returns `None` unless `envelopes` are one or more consecutive writes of one producer.
    fn new(envelopes: &[Envelope], key_id: KeyId) -> Option<Self> {
        let (first, last) = (&envelopes.first()?.write, &envelopes.last()?.write);
        let is_consecutive = envelopes.windows(2).all(|pair| {
            pair[1].write.id.producer == first.id.producer && pair[1].write.predecessor() == Some(pair[0].write.id)
        });
        is_consecutive.then(|| Self {
            first: first.id,
            last_sequence: last.id.sequence,
            predecessor: first.predecessor(),
            is_bulk: envelopes.iter().any(|envelope| envelope.write.is_bulk()),
            key_id,
        })
    }

    pub fn get_sequences(&self) -> RangeInclusive<u64> {
        self.first.sequence..=self.last_sequence
    }
}

/// The plaintext of a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyContent {
    /// `None` if the member key of the author's store is that of its credential.
    pub member_key_proof: Option<MemberKeyProof>,
    pub envelopes: Vec<Envelope>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteCopy {
    pub header: CopyHeader,
    pub ciphertext: Bytes,
    pub signature: Signature,
}

impl WriteCopy {
    /// Returns `None` if the envelopes are not consecutive writes of one producer, or `site_key` is invalid.
    pub fn encrypt(
        content: &CopyContent,
        origin: CopyOrigin,
        (key_id, site_key): (KeyId, SitePublicKey),
        signing_key: &SigningKey,
        rng: &mut impl CryptoRng,
    ) -> Option<Self> {
        let header = CopyHeader::new(&content.envelopes, key_id)?;
        let (context, plaintext) = (encode_value(&(origin, header)), encode_value(content));
        let ciphertext = site_key.encrypt(&compress(&plaintext), &context, rng)?;
        let signature = signing_key.sign(SIGNATURE_DOMAIN, &[&context[..], &ciphertext].concat());
        (plaintext.len() <= MAX_PEER_MESSAGE_BYTES).then(|| Self { header, ciphertext: ciphertext.into(), signature })
    }

    /// Returns whether the last subject of `origin.chain` has signed this copy. The caller verifies that chain.
    pub fn verify(&self, origin: CopyOrigin) -> bool {
        let signed = [&encode_value(&(origin, self.header))[..], &self.ciphertext].concat();
        (1..=self.header.last_sequence).contains(&self.header.first.sequence)
            && self.header.last_sequence < MAX_SEQUENCE
            && origin
                .chain
                .last()
                .is_some_and(|leaf| leaf.subject.key.verify(SIGNATURE_DOMAIN, &signed, &self.signature))
    }

    /// Returns `None` unless the copy is authentic, `keyring` has its key, and its content matches its header.
    pub fn decrypt(&self, origin: CopyOrigin, keyring: &Keyring) -> Option<CopyContent> {
        let key = keyring.find_key(self.header.key_id).filter(|_| self.verify(origin))?;
        let compressed = SitePublicKey::decrypt(&key, &self.ciphertext, &encode_value(&(origin, self.header)))?;
        let content: CopyContent = postcard::from_bytes(&decompress(&compressed, MAX_PEER_MESSAGE_BYTES).ok()?).ok()?;
        (CopyHeader::new(&content.envelopes, self.header.key_id)? == self.header).then_some(content)
    }

    pub fn size_bytes(&self) -> usize {
        self.ciphertext.len() + OVERHEAD_BYTES
    }
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("serialization into memory cannot fail")
}

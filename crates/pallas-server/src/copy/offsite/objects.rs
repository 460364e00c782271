//! The names and formats of the objects in a bucket.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use hex::FromHex;
use itertools::Itertools;
use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_codec::rekey::RekeyOrders;
use pallas_codec::signing::{PublicKey, Signature};
use pallas_codec::versioned::{DecodeError, Format};
use pallas_net::Credential;
use pallas_server_core::local_copy::LocalValue;
use pallas_server_core::{join_batches, split_batches};
use pallas_wire::identity::{Certificate, RevocationList, Role, Site};
use pallas_wire::ids::{BatchPosition, BranchId, Epoch, LogPoint};
use serde::{Deserialize, Serialize};

use crate::copy::checked_file::{append_checksum, strip_checksum};
pub(super) use crate::copy::value_file::get_prefix;
use crate::copy::value_file::{ValueFile, ValueName};

pub(super) const STRIPE_PREFIX: &str = "stripes";
pub(super) const VALUE_PREFIX: &str = "values";
pub(super) const LOG_PREFIX: &str = "log";

const ENVELOPE_FORMAT: Format = Format::new("a signed object", 1);
const STATE_FORMAT: Format = Format::new("a state of an off-site backup", 1);
const PACK_FORMAT: Format = Format::new("a pack of batches", 1);
const SIGNATURE_DOMAIN: &str = "pallas off-site object";

pub(super) fn format_stripe_name(hash: Hash) -> String {
    format!("{STRIPE_PREFIX}/{:02x}/{hash}", hash.0[0])
}

/// `name` is relative to [`STRIPE_PREFIX`].
pub(super) fn parse_stripe_name(name: &str) -> Option<Hash> {
    let hash = Hash(FromHex::from_hex(name.split_once('/')?.1).ok()?);
    format_stripe_name(hash).ends_with(&format!("/{name}")).then_some(hash)
}

/// The end of a prefix of the log. Within one branch, it identifies the saved writes up to there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogOffset {
    pub batch: BatchPosition,
    /// An import raises it without a batch.
    pub write: WritePosition,
}

impl From<LogPoint> for LogOffset {
    fn from(LogPoint { batch, write, .. }: LogPoint) -> Self {
        Self { batch, write }
    }
}

/// Names sort by epoch and then by `end`, also as text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PackName {
    /// That of the uploader. The batches may be of earlier ones.
    pub epoch: Epoch,
    pub end: LogOffset,
    /// The server's clock, in seconds since 1970, when `end` was the end of the saved log. 0 if it is unknown.
    pub unix_time: u64,
    /// The offset before the first batch.
    pub start: LogOffset,
    pub genesis_prefix: u32,
    pub signer_prefix: u32,
}

impl PackName {
    pub(super) fn parse(text: &str) -> Option<Self> {
        let [epoch, end_batch, end_write, unix_time, start_batch, start_write, genesis, signer] =
            text.split('-').collect_array()?;
        let parse_offset = |batch: &str, write: &str| {
            Some(LogOffset { batch: BatchPosition(batch.parse().ok()?), write: WritePosition(write.parse().ok()?) })
        };
        let name = Self {
            epoch: epoch.parse::<u64>().ok()?.into(),
            end: parse_offset(end_batch, end_write)?,
            unix_time: unix_time.parse().ok()?,
            start: parse_offset(start_batch, start_write)?,
            genesis_prefix: u32::from_str_radix(genesis, 16).ok()?,
            signer_prefix: u32::from_str_radix(signer, 16).ok()?,
        };
        (name.to_string() == text).then_some(name)
    }

    pub(super) fn format_object_name(&self) -> String {
        format!("{LOG_PREFIX}/{self}")
    }

    pub(super) fn is_empty(&self) -> bool {
        self.start.batch == self.end.batch
    }

    /// Returns whether the pack has the batch after `offset`, with no import between the two.
    fn continues_offset(&self, offset: LogOffset) -> bool {
        self.start <= offset && offset.batch < self.end.batch
    }
}

impl fmt::Display for PackName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, end, unix_time, start, genesis_prefix, signer_prefix } = *self;
        write!(formatter, "{:015}-{:012}-{:012}-{unix_time:011}", u64::from(epoch), end.batch.0, end.write.0)?;
        write!(formatter, "-{}-{}-{genesis_prefix:08x}-{signer_prefix:08x}", start.batch.0, start.write.0)
    }
}

/// Returns those of `names` that continue the log of `branch` from `offset` without a gap, and the end of that log.
pub(super) fn follow_packs<'a>(
    names: impl IntoIterator<Item = &'a PackName>,
    branch: BranchId,
    mut offset: LogOffset,
) -> (Vec<PackName>, LogOffset) {
    let candidates = names.into_iter().filter(|name| name.epoch.branch() == branch && name.end.batch > offset.batch);
    let mut chain = Vec::new();
    for name in candidates.sorted_by_key(|name| (name.start, std::cmp::Reverse(**name))) {
        if name.continues_offset(offset) {
            chain.push(*name);
            offset = name.end;
        }
    }
    (chain, offset)
}

/// Consecutive saved batches. An empty pack reports the time, or claims the bucket for its epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Pack {
    pub name: PackName,
    pub ciphertexts: Vec<Bytes>,
    /// The stripes with the attachments of the batches (rule A2), each with its batch. They follow the pack.
    pub(super) content: BTreeMap<Hash, BatchPosition>,
}

impl Pack {
    pub(super) fn new(name: PackName) -> Self {
        Self { name, ..Self::default() }
    }

    pub(super) fn create_claim(genesis: Hash, epoch: Epoch) -> Self {
        Self::new(PackName { epoch, genesis_prefix: get_prefix(genesis.0), ..PackName::default() })
    }

    /// Returns the report that the saved log ended at `end` at `unix_time`.
    pub(super) fn create_report(genesis: Hash, epoch: Epoch, end: LogOffset, unix_time: u64) -> Self {
        Self::new(PackName { start: end, end, unix_time, ..Self::create_claim(genesis, epoch).name })
    }

    /// The body has the rekey orders of `keyring` unless they equal `stored_orders`, which the bucket has.
    pub(super) fn encode(&self, keyring: &Keyring, stored_orders: &RekeyOrders) -> Vec<u8> {
        if self.ciphertexts.is_empty() {
            return PACK_FORMAT.encode(&PackBody::default());
        }
        // In this order, the orders cover the key of the batches.
        let batches = join_batches(keyring, &self.ciphertexts);
        let rekey_orders = Some(keyring.get_orders()).filter(|orders| orders != stored_orders).unwrap_or_default();
        PACK_FORMAT.encode(&PackBody { batches, content: self.content.clone(), rekey_orders })
    }

    /// Returns the name and the contents of the object.
    pub(super) fn sign(
        mut self,
        credential: &Credential,
        keyring: &Keyring,
        stored_orders: &RekeyOrders,
    ) -> (String, Bytes) {
        self.name.signer_prefix = get_prefix(credential.peer().key.0);
        sign_object(credential, self.name.format_object_name(), self.encode(keyring, stored_orders))
    }
}

/// A [`Pack`] as a bucket stores it.
#[derive(Default, Serialize, Deserialize)]
pub struct PackBody {
    batches: Bytes,
    pub(super) content: BTreeMap<Hash, BatchPosition>,
    pub rekey_orders: RekeyOrders,
}

impl PackBody {
    pub(super) fn decode(encoded: &[u8]) -> Result<Self, DecodeError> {
        PACK_FORMAT.decode(encoded)
    }

    /// Returns the ciphertexts of the batches, and adds the keys of the pack's orders to `keyring`.
    pub fn split_batches(&self, keyring: &Keyring) -> Result<Vec<Bytes>, DecodeError> {
        keyring.open_orders(&self.rekey_orders);
        split_batches(keyring, &self.batches)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct StateName {
    pub value: ValueName,
    pub is_whole: bool,
}

impl StateName {
    pub fn parse(text: &str) -> Option<Self> {
        let (stem, extension) = text.split_once('.')?;
        let is_whole = extension == "whole";
        Some(Self { value: ValueName::parse(stem)?, is_whole }).filter(|_| is_whole || extension == "records")
    }

    pub fn format_object_name(&self) -> String {
        format!("{VALUE_PREFIX}/{}.{}", self.value, if self.is_whole { "whole" } else { "records" })
    }
}

/// A register value whose stripes were in the bucket before it.
#[derive(Clone)]
pub struct State {
    /// Only that of a stopped server has batches, whose last ones may not have been saved.
    pub(super) file: ValueFile,
    pub sealed: LogOffset,
    /// False if only the stripes of the records were in the bucket, and not yet those of the attachments.
    pub(super) is_whole: bool,
    pub(super) revocations: RevocationList,
    /// Identifies the erasures that the stripes reflect.
    pub(super) erasure_digest: Option<Hash>,
}

impl State {
    /// Returns `None` if `keyring` does not decrypt `file`.
    pub(super) fn new(file: ValueFile, keyring: &Keyring, erasure_digest: Option<Hash>) -> Option<Self> {
        let value = file.decrypt(keyring)?.value;
        let (sealed, revocations) = (value.archive.sealed.into(), value.membership.revocations.clone());
        Some(Self { file, sealed, is_whole: true, revocations, erasure_digest })
    }

    pub fn get_epoch(&self) -> Epoch {
        self.file.summary.version.epoch
    }

    pub fn decrypt(&self, keyring: &Keyring) -> Option<LocalValue> {
        self.file.decrypt(keyring)
    }

    pub(super) fn get_name(&self) -> StateName {
        StateName { value: self.file.get_name(), is_whole: self.is_whole }
    }

    /// Returns the name and the contents of the object.
    pub(super) fn sign(&self, credential: &Credential) -> (String, Bytes) {
        sign_object(credential, self.get_name().format_object_name(), self.encode())
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        STATE_FORMAT.encode(&(Bytes::from(self.file.encode()), self.sealed, &self.revocations, self.erasure_digest))
    }

    pub(super) fn decode(name: StateName, encoded: &[u8]) -> Result<Self, DecodeError> {
        let (file, sealed, revocations, erasure_digest): (&[u8], _, _, _) = STATE_FORMAT.decode(encoded)?;
        Ok(Self {
            file: ValueFile::decode_contents(file)?,
            sealed,
            is_whole: name.is_whole,
            revocations,
            erasure_digest,
        })
    }
}

/// The contents of a state or a pack.
#[derive(Serialize, Deserialize)]
pub(super) struct Envelope {
    pub site: Site,
    chain: Vec<Certificate>,
    signature: Signature,
    pub body: Bytes,
}

impl Envelope {
    /// Returns the envelope and its signer, or `None` unless a server of its site has signed it under `name`. It fails
    /// for a later version of the format.
    pub fn verify(name: &str, contents: &[u8]) -> Result<Option<(Self, PublicKey)>, DecodeError> {
        let Some(encoded) = strip_checksum(contents) else { return Ok(None) };
        let envelope: Self = ENVELOPE_FORMAT.decode(encoded)?;
        let signer = envelope.site.verify_role(&envelope.chain, Role::Server).ok().map(|peer| peer.key);
        let message = encode_for_signature(&envelope.site, name, &envelope.body);
        Ok(signer.filter(|key| key.verify(SIGNATURE_DOMAIN, &message, &envelope.signature)).map(|key| (envelope, key)))
    }
}

fn sign_object(credential: &Credential, name: String, body: Vec<u8>) -> (String, Bytes) {
    let (site, chain) = (credential.site().clone(), credential.chain().to_vec());
    let signature = credential.signing_key().sign(SIGNATURE_DOMAIN, &encode_for_signature(&site, &name, &body));
    let encoded = ENVELOPE_FORMAT.encode(&Envelope { site, chain, signature, body: body.into() });
    (name, append_checksum(encoded).into())
}

fn encode_for_signature(site: &Site, name: &str, body: &[u8]) -> Vec<u8> {
    [&site.id.0[..], &Hash::compute(body).0, name.as_bytes()].concat()
}

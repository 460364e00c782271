//! Rekey orders, by which the fleet key replaces a site's data key (rule K1).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::cipher::DataKey;
use crate::key_wrapping::{SitePublicKey, WrappedKey};
use crate::keyring::KeyId;
use crate::signing::{PublicKey, Signature, SigningKey};
use crate::versioned::Format;

const SIGNED_FORMAT: Format = Format::new("a rekey order", 1);
const SIGNATURE_DOMAIN: &str = "pallas rekey order 1";
const EARLIER_KEYS_DOMAIN: &str = "pallas earlier keys";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RekeyError {
    #[error("the rekey order is not signed by this fleet's key for this site")]
    InvalidSignature,
    #[error(
        "the rekey order of key {0} does not list this credential; issue a new one from the directory that signed it"
    )]
    NotRecipient(KeyId),
    #[error("recipient {0:?} has an invalid public key")]
    InvalidRecipient(String),
}

/// A node's or the fleet's own key, and what it needs to verify the orders of one site.
#[derive(Clone, Debug)]
pub struct KeyHolder {
    pub fleet_key: PublicKey,
    pub site_id: [u8; 16],
    pub signing_key: SigningKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct OrderContent {
    key_id: KeyId,
    /// The name of each server and replica, and the key wrapped to it.
    recipients: BTreeMap<PublicKey, (String, WrappedKey)>,
    /// The key wrapped to the fleet key, so that a fleet directory stores no further secret.
    fleet_copy: WrappedKey,
    /// The keys of all earlier orders that the signer knew.
    earlier_key_ids: BTreeSet<KeyId>,
    /// Those keys, encrypted under the new one.
    earlier_keys: Vec<u8>,
    site_public_key: SitePublicKey,
}

/// It has no secret in the clear. A clone takes constant time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RekeyOrder(Arc<(OrderContent, Signature)>);

impl RekeyOrder {
    /// Generates a key for `recipients`, which are public keys with their names. `fleet` has the fleet key.
    pub fn sign(
        fleet: &KeyHolder,
        recipients: impl IntoIterator<Item = (PublicKey, String)>,
        earlier_keys: &[DataKey],
        rng: &mut impl CryptoRng,
    ) -> Result<Self, RekeyError> {
        let key = DataKey::generate(rng);
        let mut wrap_key = |recipient, name: &str| {
            WrappedKey::wrap(&key, recipient, rng).ok_or_else(|| RekeyError::InvalidRecipient(name.to_owned()))
        };
        let fleet_copy = wrap_key(fleet.fleet_key, "the fleet")?;
        let recipients = recipients
            .into_iter()
            .map(|(recipient, name)| wrap_key(recipient, &name).map(|wrapped| (recipient, (name, wrapped))));
        let content = OrderContent {
            key_id: KeyId::from_key(&key),
            recipients: recipients.collect::<Result<_, _>>()?,
            fleet_copy,
            earlier_key_ids: earlier_keys.iter().map(KeyId::from_key).collect(),
            earlier_keys: key.encrypt(EARLIER_KEYS_DOMAIN, &Vec::from_iter(earlier_keys.iter().flat_map(|key| key.0))),
            site_public_key: SitePublicKey::derive(&key),
        };
        let signature = fleet.signing_key.sign(SIGNATURE_DOMAIN, &SIGNED_FORMAT.encode(&(fleet.site_id, &content)));
        Ok(Self(Arc::new((content, signature))))
    }

    fn content(&self) -> &OrderContent {
        &self.0.0
    }

    pub fn key_id(&self) -> KeyId {
        self.content().key_id
    }

    /// Returns 1 for a site's first order. An order that covers another has a higher number.
    pub fn get_number(&self) -> usize {
        self.content().earlier_key_ids.len() + 1
    }

    /// Iterates over the keys and names of the recipients.
    pub fn iter_recipients(&self) -> impl Iterator<Item = (PublicKey, &str)> {
        self.content().recipients.iter().map(|(key, (name, _))| (*key, name.as_str()))
    }

    /// Returns whether the order yields the key `id`.
    pub fn covers_key(&self, id: KeyId) -> bool {
        self.key_id() == id || self.content().earlier_key_ids.contains(&id)
    }

    pub fn get_site_public_key(&self) -> SitePublicKey {
        self.content().site_public_key
    }

    pub fn is_signed_by(&self, fleet_key: PublicKey, site_id: [u8; 16]) -> bool {
        let (content, signature) = &*self.0;
        fleet_key.verify(SIGNATURE_DOMAIN, &SIGNED_FORMAT.encode(&(site_id, content)), signature)
    }

    pub(crate) fn verify(&self, holder: &KeyHolder) -> Result<(), RekeyError> {
        self.is_signed_by(holder.fleet_key, holder.site_id).then_some(()).ok_or(RekeyError::InvalidSignature)
    }

    /// Returns the order's key, if `holder` is a recipient or the fleet.
    pub(crate) fn unwrap_key(&self, holder: &KeyHolder) -> Option<DataKey> {
        let (content, own_key) = (self.content(), holder.signing_key.public_key());
        let listed = content.recipients.get(&own_key).map(|(_, wrapped)| wrapped);
        listed.or((own_key == holder.fleet_key).then_some(&content.fleet_copy))?.unwrap_with(&holder.signing_key)
    }

    /// Returns the earlier keys and `key`, if that is the order's.
    pub(crate) fn decrypt_keys(&self, key: DataKey) -> Option<Vec<DataKey>> {
        let earlier_keys = key.decrypt(EARLIER_KEYS_DOMAIN, &self.content().earlier_keys).ok()?;
        Some(earlier_keys.as_chunks().0.iter().copied().map(DataKey).chain([key]).collect())
    }
}

/// The orders that no other known one covers. There are several only if copies of a fleet directory have signed them.
///
/// Merging is commutative and never loses a key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RekeyOrders(Vec<RekeyOrder>);

impl RekeyOrders {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates from the oldest to the newest.
    pub fn iter(&self) -> impl Iterator<Item = &RekeyOrder> {
        self.0.iter()
    }

    /// Returns the order whose key encrypts.
    pub fn get_newest(&self) -> Option<&RekeyOrder> {
        self.0.last()
    }

    pub fn covers_key(&self, id: KeyId) -> bool {
        self.iter().any(|order| order.covers_key(id))
    }

    /// Returns whether `order` has a new key.
    pub fn insert(&mut self, order: &RekeyOrder) -> bool {
        let is_new = !self.covers_key(order.key_id());
        if is_new {
            self.0.retain(|other| !order.covers_key(other.key_id()));
            self.0.push(order.clone());
            self.0.sort_by_key(|order| (order.get_number(), order.key_id()));
        }
        is_new
    }

    /// Returns whether `other` has a new key.
    pub fn merge(&mut self, other: &Self) -> bool {
        other.iter().filter(|order| self.insert(order)).count() > 0
    }
}

impl FromIterator<RekeyOrder> for RekeyOrders {
    fn from_iter<I: IntoIterator<Item = RekeyOrder>>(orders: I) -> Self {
        let mut collected = Self::default();
        orders.into_iter().for_each(|order| _ = collected.insert(&order));
        collected
    }
}

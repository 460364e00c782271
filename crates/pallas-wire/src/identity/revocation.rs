//! Signed revocations (rule I4), and the list in which they and the rekey orders travel (rule K2).

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use pallas_codec::hash::Hash;
use pallas_codec::rekey::RekeyOrders;
use pallas_codec::signing::{PublicKey, Signature, SigningKey};
use pallas_codec::versioned::Format;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{Certificate, CertificateError, Peer, Role, Site, Subject};

const SIGNATURE_DOMAIN: &str = "pallas revocation 1";
const ORDERS_FORMAT: Format = Format::new("the rekey orders of a revocation list", 1);

/// Permanently revokes `key`. Revoking an invitation also revokes its device. Revoking an administrator voids only their
/// unused invitations: if it revoked their devices too, it could leave the site with no device at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub key: PublicKey,
    /// The certificate of the administrator who signed, or `None` if the fleet key did.
    pub administrator: Option<Certificate>,
    signature: Signature,
}

fn encode_for_signature(site: &Site, key: PublicKey) -> Vec<u8> {
    [site.id.0.as_slice(), &key.0].concat()
}

impl Revocation {
    pub fn sign(site: &Site, key: PublicKey, administrator: Option<Certificate>, signing_key: &SigningKey) -> Self {
        Self { key, administrator, signature: signing_key.sign(SIGNATURE_DOMAIN, &encode_for_signature(site, key)) }
    }

    pub fn verify(&self, site: &Site) -> Result<(), CertificateError> {
        site.verify_authority(
            &self.administrator,
            SIGNATURE_DOMAIN,
            &encode_for_signature(site, self.key),
            &self.signature,
        )
    }
}

impl Site {
    /// Verifies that this site's `administrator`, or else the fleet key, has signed `message`.
    pub fn verify_authority(
        &self,
        administrator: &Option<Certificate>,
        domain: &str,
        message: &[u8],
        signature: &Signature,
    ) -> Result<(), CertificateError> {
        let signer_key = match administrator.as_slice() {
            [] => self.fleet_key,
            chain => self.verify_role(chain, Role::Administrator)?.key,
        };
        signer_key.verify(domain, message, signature).then_some(()).ok_or(CertificateError::InvalidSignature)
    }
}

/// The revocations of one signer. Grouping them stores each administrator's certificate once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SignerGroup {
    administrator: Option<Certificate>,
    signatures: BTreeMap<PublicKey, Signature>,
}

/// A device of release 0.4 may be the only survivor of a site, and decodes nothing but groups. So the rekey orders are
/// encoded as a last group that revokes no key, in the name of its certificate. See journal/rekey.md.
impl SignerGroup {
    fn from_rekey_orders(orders: &RekeyOrders) -> Self {
        let name = BASE64_STANDARD_NO_PAD.encode(ORDERS_FORMAT.encode(orders));
        let subject = Subject { key: PublicKey::default(), name, role: Role::Server, access: Default::default() };
        let administrator = Some(Certificate { subject, signature: Signature::default() });
        Self { administrator, signatures: BTreeMap::new() }
    }

    fn decode_rekey_orders<E: de::Error>(self) -> Result<RekeyOrders, E> {
        let name = self.administrator.map(|certificate| certificate.subject.name).unwrap_or_default();
        ORDERS_FORMAT.decode(&BASE64_STANDARD_NO_PAD.decode(name).map_err(E::custom)?).map_err(E::custom)
    }
}

#[derive(Clone, Debug, Default)]
struct ListContent {
    groups: Vec<SignerGroup>,
    rekey_orders: RekeyOrders,
    hash: OnceLock<Hash>,
}

impl Serialize for ListContent {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let last_group = (!self.rekey_orders.is_empty()).then(|| SignerGroup::from_rekey_orders(&self.rekey_orders));
        serializer.collect_seq(self.groups.iter().chain(&last_group))
    }
}

impl<'de> Deserialize<'de> for ListContent {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut groups = Vec::<SignerGroup>::deserialize(deserializer)?;
        let last_group = groups.pop_if(|group| group.signatures.is_empty());
        let rekey_orders = last_group.map(SignerGroup::decode_rekey_orders).transpose()?.unwrap_or_default();
        Ok(Self { groups, rekey_orders, hash: OnceLock::new() })
    }
}

/// The revocations and rekey orders that the register carries. The list only grows. A clone takes constant time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RevocationList(Arc<ListContent>);

impl Eq for RevocationList {}

impl PartialEq for RevocationList {
    fn eq(&self, other: &Self) -> bool {
        self.get_hash() == other.get_hash()
    }
}

impl RevocationList {
    /// The hash covers only the revoked keys and the ids of the data keys, so it depends neither on their order nor on who has signed.
    pub fn get_hash(&self) -> Hash {
        *self.0.hash.get_or_init(|| {
            let mut keys = Vec::from_iter(self.keys().map(|key| key.0));
            keys.sort_unstable();
            let mut bytes = keys.into_flattened();
            bytes.extend(self.rekey_orders().iter().flat_map(|order| order.key_id().0));
            Hash::compute(&bytes)
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.groups.is_empty() && self.rekey_orders().is_empty()
    }

    pub fn rekey_orders(&self) -> &RekeyOrders {
        &self.0.rekey_orders
    }

    /// Returns whether `orders` have a new key.
    pub fn merge_rekey_orders(&mut self, orders: &RekeyOrders) -> bool {
        if self.covers_rekey_orders(orders) {
            return false;
        }
        let content = Arc::make_mut(&mut self.0);
        content.hash = OnceLock::new();
        content.rekey_orders.merge(orders)
    }

    fn covers_rekey_orders(&self, orders: &RekeyOrders) -> bool {
        orders.iter().all(|order| self.rekey_orders().covers_key(order.key_id()))
    }

    /// Returns what [`Self::merge`] has to add to `base` to give this list, or `None` if `base` has another key.
    pub fn find_additions(&self, base: &Self) -> Option<Self> {
        (base.keys().all(|key| self.contains(key)) && self.covers_rekey_orders(base.rekey_orders())).then(|| {
            let mut groups = self.0.groups.clone();
            groups.retain_mut(|group| {
                group.signatures.retain(|&key, _| !base.contains(key));
                !group.signatures.is_empty()
            });
            let orders = self.rekey_orders().iter().filter(|order| !base.rekey_orders().covers_key(order.key_id()));
            Self(Arc::new(ListContent { groups, rekey_orders: orders.cloned().collect(), hash: OnceLock::new() }))
        })
    }

    /// Adds a verified `revocation`, unless its key or its signer is already revoked. Returns whether it was added.
    pub fn insert(&mut self, revocation: Revocation) -> bool {
        let Revocation { key, administrator, signature } = revocation;
        let is_signer_revoked = administrator.as_ref().is_some_and(|signer| self.contains(signer.subject.key));
        !is_signer_revoked && self.insert_signature(key, administrator, signature)
    }

    /// Adds the revocations of another branch, also those whose signer only this list revokes. Returns whether any is new.
    pub fn merge(&mut self, other: &Self) -> bool {
        let mut has_grown = self.merge_rekey_orders(other.rekey_orders());
        for group in &other.0.groups {
            for (&key, &signature) in &group.signatures {
                has_grown |= self.insert_signature(key, group.administrator.clone(), signature);
            }
        }
        has_grown
    }

    /// Adds those revocations and rekey orders of a list from a device that are valid for `site`. Returns whether any is new.
    pub fn merge_verified(&mut self, other: &Self, site: &Site) -> bool {
        let orders = other.rekey_orders().iter().filter(|order| order.is_signed_by(site.fleet_key, site.id.0));
        let mut has_grown = self.merge_rekey_orders(&orders.cloned().collect());
        let known = self.clone();
        for revocation in other.iter_revocations().filter(|revocation| !known.contains(revocation.key)) {
            let is_signer_revoked = revocation.administrator.iter().any(|signer| known.contains(signer.subject.key));
            has_grown |= !is_signer_revoked
                && revocation.verify(site).is_ok()
                && self.insert_signature(revocation.key, revocation.administrator, revocation.signature);
        }
        has_grown
    }

    fn insert_signature(&mut self, key: PublicKey, administrator: Option<Certificate>, signature: Signature) -> bool {
        if self.contains(key) {
            return false;
        }
        let content = Arc::make_mut(&mut self.0);
        content.hash = OnceLock::new();
        match content.groups.iter_mut().find(|group| group.administrator == administrator) {
            Some(group) => group.signatures.extend([(key, signature)]),
            None => content.groups.push(SignerGroup { administrator, signatures: [(key, signature)].into() }),
        }
        true
    }

    pub fn contains(&self, key: PublicKey) -> bool {
        self.0.groups.iter().any(|group| group.signatures.contains_key(&key))
    }

    /// Returns whether the list contains the key of `peer` or of its invitation.
    pub fn is_revoked(&self, peer: &Peer) -> bool {
        self.contains(peer.key) || peer.invitation.is_some_and(|key| self.contains(key))
    }

    pub fn iter_revocations(&self) -> impl Iterator<Item = Revocation> {
        self.0.groups.iter().flat_map(|SignerGroup { administrator, signatures }| {
            signatures.iter().map(|(&key, &signature)| Revocation {
                key,
                administrator: administrator.clone(),
                signature,
            })
        })
    }

    pub fn keys(&self) -> impl Iterator<Item = PublicKey> {
        self.0.groups.iter().flat_map(|group| group.signatures.keys().copied())
    }
}

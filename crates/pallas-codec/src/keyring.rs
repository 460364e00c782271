//! A site's data keys, and ciphertexts that name their key (rule I1).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::RwLock;

use crate::cipher::{DataKey, DecryptionError};
use crate::define_byte_id;
use crate::rekey::{KeyHolder, RekeyError, RekeyOrder, RekeyOrders};

define_byte_id!(
    /// Names a data key within its site.
    KeyId,
    8
);

impl KeyId {
    /// The key with which the site was created.
    pub const INITIAL: Self = Self([0; 8]);

    pub fn from_key(key: &DataKey) -> Self {
        Self(*key.derive_subkey("pallas key id").0.first_chunk().expect("a key is longer than its id"))
    }

    /// Returns the key that a ciphertext names in its first [`KEY_HEADER_SIZE`] bytes.
    pub fn from_ciphertext(ciphertext: &[u8]) -> Self {
        split_key_id(ciphertext).0
    }

    /// Returns the first [`KEY_HEADER_SIZE`] bytes of a ciphertext that names this key.
    pub(crate) fn encode_header(self) -> Vec<u8> {
        [&KEY_ID_PREFIX[..], &self.0].concat()
    }
}

/// Precedes the key id in a ciphertext of any key but the initial one. A ciphertext of the initial key starts with a
/// nonce of the same length, which has this value with a probability of 2^-96.
const KEY_ID_PREFIX: [u8; 12] = [0; 12];

pub const KEY_HEADER_SIZE: usize = KEY_ID_PREFIX.len() + size_of::<KeyId>();

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyringError {
    /// The ciphertext may be intact, so it must not be repaired or deleted.
    #[error("the data is encrypted under key {0}, which this node lacks")]
    UnknownKey(KeyId),
    #[error(transparent)]
    Corrupt(#[from] DecryptionError),
}

/// The data keys of one site. One encrypts, and each ciphertext names the one that decrypts it. Clones share their keys.
#[derive(Clone, Debug)]
pub struct Keyring {
    initial_key: DataKey,
    /// `None` if the keyring opens no orders.
    later_keys: Option<Arc<RwLock<LaterKeys>>>,
}

#[derive(Debug)]
struct LaterKeys {
    holder: KeyHolder,
    keys: BTreeMap<KeyId, DataKey>,
    /// The verified orders, also those that do not list `holder`.
    orders: RekeyOrders,
    /// The keys that intact ciphertexts have named before any order did.
    required_ids: BTreeSet<KeyId>,
    current_id: KeyId,
}

impl LaterKeys {
    fn open_order(&self, order: &RekeyOrder) -> Result<Vec<DataKey>, RekeyError> {
        order.verify(&self.holder)?;
        let key = self.keys.get(&order.key_id()).cloned().or_else(|| order.unwrap_key(&self.holder));
        key.and_then(|key| order.decrypt_keys(key)).ok_or(RekeyError::NotRecipient(order.key_id()))
    }

    fn has_seen(&self, order: &RekeyOrder) -> bool {
        let id = order.key_id();
        self.orders.covers_key(id) && self.keys.contains_key(&id) || self.orders.iter().any(|seen| seen == order)
    }

    fn insert_keys(&mut self, keys: impl IntoIterator<Item = DataKey>) {
        self.keys.extend(keys.into_iter().map(|key| (KeyId::from_key(&key), key)));
    }
}

impl Keyring {
    /// Returns a keyring that never gets another key.
    pub const fn new(initial_key: DataKey) -> Self {
        Self { initial_key, later_keys: None }
    }

    /// Returns a keyring that opens the orders which list `holder`, and those of `issued_keys`: the keys that existed
    /// when its credential was issued.
    pub fn for_holder(initial_key: DataKey, holder: KeyHolder, issued_keys: &[DataKey]) -> Self {
        let (keys, orders, required_ids) = Default::default();
        let mut later = LaterKeys { holder, keys, orders, required_ids, current_id: KeyId::INITIAL };
        later.insert_keys(issued_keys.iter().cloned());
        Self { initial_key, later_keys: Some(Arc::new(later.into())) }
    }

    fn read_later_keys<T: Default>(&self, read: impl FnOnce(&LaterKeys) -> T) -> T {
        self.later_keys.as_ref().map(|later| read(&later.read())).unwrap_or_default()
    }

    /// Succeeds if `order` is valid and yields its keys. It changes nothing.
    pub fn check_order(&self, order: &RekeyOrder) -> Result<(), RekeyError> {
        self.later_keys.as_ref().ok_or(RekeyError::NotRecipient(order.key_id()))?.read().open_order(order).map(drop)
    }

    /// Records the valid ones of `orders`, and adds their keys for decryption. It does not change the current key.
    pub fn open_orders(&self, orders: &RekeyOrders) {
        let Some(later) = &self.later_keys else { return };
        for order in orders.iter().filter(|order| !later.read().has_seen(order)) {
            let mut later = later.write();
            match later.open_order(order) {
                Ok(keys) => later.insert_keys(keys),
                Err(RekeyError::NotRecipient(_)) => {}
                Err(_) => continue,
            }
            later.orders.insert(order);
        }
    }

    pub fn get_orders(&self) -> RekeyOrders {
        self.read_later_keys(|later| later.orders.clone())
    }

    /// Records that a ciphertext, which its hash shows to be intact, names the key `id`.
    pub fn require_key(&self, id: KeyId) {
        self.later_keys.iter().for_each(|later| _ = later.write().required_ids.insert(id));
    }

    /// Returns a key that this keyring lacks, although it is required or that of a recorded order.
    pub fn find_missing_key(&self) -> Option<KeyId> {
        self.read_later_keys(|later| {
            let mut ids = later.orders.iter().map(RekeyOrder::key_id).chain(later.required_ids.iter().copied());
            ids.find(|id| !later.keys.contains_key(id))
        })
    }

    /// Lists all keys but the initial one.
    pub fn list_later_keys(&self) -> Vec<DataKey> {
        self.read_later_keys(|later| later.keys.values().cloned().collect())
    }

    /// Makes the key `id` the current one, which encrypts. Returns false, and changes nothing, if it is unknown.
    pub fn select_key(&self, id: KeyId) -> bool {
        let is_known = self.find_key(id).is_some();
        if let Some(later) = self.later_keys.as_ref().filter(|_| is_known) {
            later.write().current_id = id;
        }
        is_known
    }

    pub fn get_current_id(&self) -> KeyId {
        self.read_later_keys(|later| later.current_id)
    }

    /// Returns the key of the newest opened order, whether or not the site has committed that. It is for local files,
    /// which either have that order or are caches.
    pub fn get_newest_id(&self) -> KeyId {
        self.read_later_keys(|later| {
            later
                .orders
                .iter()
                .map(RekeyOrder::key_id)
                .filter(|id| later.keys.contains_key(id))
                .last()
                .unwrap_or_default()
        })
    }

    /// Returns the key that never changes. It is for checksums, which reveal nothing of what they cover.
    pub fn get_initial_key(&self) -> &DataKey {
        &self.initial_key
    }

    pub fn find_key(&self, id: KeyId) -> Option<DataKey> {
        if id == KeyId::INITIAL {
            return Some(self.initial_key.clone());
        }
        self.read_later_keys(|later| later.keys.get(&id).cloned())
    }

    /// Encrypts `plaintext` for `domain` under the current key.
    pub fn encrypt(&self, domain: &str, plaintext: &[u8]) -> Vec<u8> {
        self.encrypt_with(self.get_current_id(), domain, plaintext)
    }

    /// Encrypts under the key `id`, which the keyring must have.
    pub fn encrypt_with(&self, id: KeyId, domain: &str, plaintext: &[u8]) -> Vec<u8> {
        let ciphertext = self.find_key(id).expect("the keyring has key `id`").encrypt(domain, plaintext);
        if id == KeyId::INITIAL { ciphertext } else { [id.encode_header(), ciphertext].concat() }
    }

    /// Decrypts the output of [`Self::encrypt`] for the same `domain`, under the key that it names.
    pub fn decrypt(&self, domain: &str, ciphertext: &[u8]) -> Result<Vec<u8>, KeyringError> {
        let (id, body) = split_key_id(ciphertext);
        Ok(self.find_key(id).ok_or(KeyringError::UnknownKey(id))?.decrypt(domain, body)?)
    }
}

/// Returns the id of the key of `ciphertext`, and the bytes that this key decrypts.
fn split_key_id(ciphertext: &[u8]) -> (KeyId, &[u8]) {
    match ciphertext.strip_prefix(&KEY_ID_PREFIX).and_then(<[u8]>::split_first_chunk) {
        Some((id, body)) if KeyId(*id) != KeyId::INITIAL => (KeyId(*id), body),
        _ => (KeyId::INITIAL, ciphertext),
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::signing::SigningKey;

    const INITIAL_KEY: DataKey = DataKey([1; 32]);
    const FLEET: u8 = 0;

    fn create_holder(seed: u8) -> KeyHolder {
        let create_key = |seed| SigningKey::from_seed(&[seed; 32]);
        KeyHolder { fleet_key: create_key(FLEET).public_key(), site_id: [5; 16], signing_key: create_key(seed) }
    }

    fn create_keyring(seed: u8) -> Keyring {
        Keyring::for_holder(INITIAL_KEY, create_holder(seed), &[])
    }

    /// Signs an order that follows those which `fleet` has opened, and adds it to them.
    fn sign_order(fleet: &Keyring, recipients: &[u8]) -> RekeyOrders {
        let recipients =
            recipients.iter().map(|&seed| (create_holder(seed).signing_key.public_key(), seed.to_string()));
        let order = RekeyOrder::sign(&create_holder(FLEET), recipients, &fleet.list_later_keys(), &mut rand::rng());
        let orders = RekeyOrders::from_iter([order.unwrap()]);
        fleet.open_orders(&orders);
        orders
    }

    fn encrypt_with_newest(keyring: &Keyring) -> Vec<u8> {
        keyring.encrypt_with(keyring.get_newest_id(), "test", b"card")
    }

    #[test]
    fn an_opened_order_encrypts_only_once_it_is_selected_and_then_in_every_clone() {
        let (keyring, orders) = (create_keyring(1), sign_order(&create_keyring(FLEET), &[1]));
        let (clone, id) = (keyring.clone(), orders.get_newest().unwrap().key_id());
        assert!(!keyring.select_key(id));
        keyring.open_orders(&orders);
        assert_eq!(clone.encrypt("test", b"card"), INITIAL_KEY.encrypt("test", b"card"));

        assert!(keyring.select_key(id));
        assert_eq!(KeyId::from_ciphertext(&clone.encrypt("test", b"card")[..KEY_HEADER_SIZE]), id);
    }

    #[test]
    fn the_newest_order_alone_decrypts_the_ciphertexts_of_every_key() {
        let (fleet, mut ciphertexts) = (create_keyring(FLEET), Vec::new());
        for recipients in [[1], [1], [2]] {
            ciphertexts.push(encrypt_with_newest(&fleet));
            sign_order(&fleet, &recipients);
        }
        ciphertexts.push(encrypt_with_newest(&fleet));
        assert_eq!(Vec::from_iter(fleet.get_orders().iter().map(RekeyOrder::get_number)), [3]);

        let recipient = create_keyring(2);
        recipient.open_orders(&fleet.get_orders());
        let issued_later = Keyring::for_holder(INITIAL_KEY, create_holder(3), &fleet.list_later_keys());
        issued_later.open_orders(&fleet.get_orders());
        for keyring in [recipient, issued_later] {
            assert_eq!(keyring.find_missing_key(), None);
            ciphertexts.iter().for_each(|ciphertext| assert_eq!(keyring.decrypt("test", ciphertext).unwrap(), b"card"));
        }
    }

    #[test]
    fn distinguishes_an_unknown_key_from_corruption() {
        let (fleet, excluded) = (create_keyring(FLEET), create_keyring(2));
        excluded.open_orders(&sign_order(&fleet, &[1, 2]));
        excluded.open_orders(&sign_order(&fleet, &[1]));
        let (id, mut ciphertext) = (fleet.get_newest_id(), encrypt_with_newest(&fleet));
        assert_eq!(excluded.find_missing_key(), Some(id));
        assert_eq!(excluded.decrypt("test", &ciphertext), Err(KeyringError::UnknownKey(id)));

        *ciphertext.last_mut().unwrap() ^= 1;
        assert_eq!(fleet.decrypt("test", &ciphertext), Err(KeyringError::Corrupt(DecryptionError)));
        assert_eq!(fleet.decrypt("test", &[0; 64]), Err(KeyringError::Corrupt(DecryptionError)));
    }

    #[test]
    fn the_orders_of_two_copies_of_a_fleet_directory_merge_in_any_order() {
        let [first, second] = [(); 2].map(|()| sign_order(&create_keyring(FLEET), &[1]));
        let [forward, backward] = [[&first, &second], [&second, &first]].map(|sequence| {
            let keyring = create_keyring(1);
            sequence.into_iter().for_each(|orders| keyring.open_orders(orders));
            keyring
        });
        assert_eq!((forward.get_orders(), forward.list_later_keys().len()), (backward.get_orders(), 2));
    }

    #[test]
    fn ignores_an_order_of_another_site_or_signer() {
        let keyring = create_keyring(1);
        for signer in [KeyHolder { site_id: [6; 16], ..create_holder(FLEET) }, create_holder(1)] {
            let recipients = [(create_holder(1).signing_key.public_key(), String::new())];
            let order = RekeyOrder::sign(&signer, recipients, &[], &mut StdRng::seed_from_u64(1)).unwrap();
            assert_eq!(keyring.check_order(&order), Err(RekeyError::InvalidSignature));
            keyring.open_orders(&RekeyOrders::from_iter([order]));
        }
        assert!(keyring.get_orders().is_empty() && keyring.list_later_keys().is_empty());
    }

    #[test]
    fn matches_the_golden_vector() {
        let keyring = Keyring::for_holder(DataKey([9; 32]), create_holder(1), &[INITIAL_KEY]);
        assert_eq!(
            hex::encode(keyring.encrypt_with(KeyId::from_key(&INITIAL_KEY), "test", b"card")),
            "000000000000000000000000ad0b9b469760f0fe527640f3ef71be51a3a63e0bd421d953e9458c4f3d151e14c2874ba42fca1040"
        );
    }

    #[test]
    fn opens_the_golden_order() {
        let encoded = hex::decode(include_str!("golden_rekey_order.hex").trim()).unwrap();
        let order: RekeyOrder = postcard::from_bytes(&encoded).unwrap();
        let keyring = create_keyring(1);
        keyring.open_orders(&RekeyOrders::from_iter([order.clone()]));
        assert_eq!(keyring.find_key(KeyId::from_key(&DataKey([8; 32]))), Some(DataKey([8; 32])));
        assert_eq!((keyring.get_newest_id(), postcard::to_stdvec(&order).unwrap()), (order.key_id(), encoded));
    }
}

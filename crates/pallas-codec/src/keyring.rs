//! A site's data keys, and ciphertexts that name their key (rule I1).

use crate::cipher::{DataKey, DecryptionError};
use crate::define_byte_id;

define_byte_id!(
    /// Names a data key within its site.
    KeyId,
    8
);

impl KeyId {
    /// The key with which the site was created.
    pub const INITIAL: Self = Self([0; 8]);
}

/// Precedes the key id in a ciphertext of any key but the initial one. A ciphertext of the initial key starts with a
/// nonce of the same length, which has this value with a probability of 2^-96.
const KEY_ID_PREFIX: [u8; 12] = [0; 12];

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyringError {
    /// The ciphertext may be intact, so it must not be repaired or deleted.
    #[error("the data is encrypted under key {0}, which this node lacks")]
    UnknownKey(KeyId),
    #[error(transparent)]
    Corrupt(#[from] DecryptionError),
}

/// The data keys of one site. The newest encrypts, and each ciphertext names the one that decrypts it.
#[derive(Clone, Debug)]
pub struct Keyring {
    initial_key: DataKey,
    /// Oldest first.
    later_keys: Vec<(KeyId, DataKey)>,
}

impl Keyring {
    pub const fn new(initial_key: DataKey) -> Self {
        Self { initial_key, later_keys: Vec::new() }
    }

    /// Makes `key` the one that encrypts, and returns its id. Only format level 5 can store its ciphertexts.
    pub fn add_key(&mut self, key: DataKey) -> KeyId {
        let id = KeyId(*key.derive_subkey("pallas key id").0.first_chunk().expect("a key is longer than its id"));
        self.later_keys.push((id, key));
        id
    }

    /// Returns the key that never changes. It is for checksums, which reveal nothing of what they cover.
    pub fn get_initial_key(&self) -> &DataKey {
        &self.initial_key
    }

    /// Returns the key that encrypts. It is for caches, which are computed again if they do not decrypt.
    pub fn get_current_key(&self) -> &DataKey {
        self.later_keys.last().map_or(&self.initial_key, |(_, key)| key)
    }

    /// Encrypts `plaintext` for `domain` under the current key.
    pub fn encrypt(&self, domain: &str, plaintext: &[u8]) -> Vec<u8> {
        let ciphertext = self.get_current_key().encrypt(domain, plaintext);
        match self.later_keys.last() {
            None => ciphertext,
            Some((id, _)) => [&KEY_ID_PREFIX[..], &id.0, &ciphertext].concat(),
        }
    }

    /// Decrypts the output of [`Self::encrypt`] for the same `domain`, under the key that it names.
    pub fn decrypt(&self, domain: &str, ciphertext: &[u8]) -> Result<Vec<u8>, KeyringError> {
        let (id, body) = split_key_id(ciphertext);
        Ok(self.find_key(id).ok_or(KeyringError::UnknownKey(id))?.decrypt(domain, body)?)
    }

    fn find_key(&self, id: KeyId) -> Option<&DataKey> {
        if id == KeyId::INITIAL {
            return Some(&self.initial_key);
        }
        self.later_keys.iter().find(|(key_id, _)| *key_id == id).map(|(_, key)| key)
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
    use super::*;

    const INITIAL_KEY: DataKey = DataKey([1; 32]);

    #[test]
    fn the_initial_key_writes_the_ciphertexts_of_earlier_releases() {
        assert_eq!(Keyring::new(INITIAL_KEY).encrypt("test", b"card"), INITIAL_KEY.encrypt("test", b"card"));
    }

    #[test]
    fn decrypts_the_ciphertexts_of_every_earlier_key() {
        let mut keyring = Keyring::new(INITIAL_KEY);
        let mut ciphertexts = vec![keyring.encrypt("test", b"card")];
        for seed in [2, 3] {
            let id = keyring.add_key(DataKey([seed; 32]));
            ciphertexts.push(keyring.encrypt("test", b"card"));
            assert_eq!(split_key_id(ciphertexts.last().unwrap()).0, id);
        }
        for ciphertext in ciphertexts {
            assert_eq!(keyring.decrypt("test", &ciphertext).unwrap(), b"card");
        }
    }

    #[test]
    fn distinguishes_an_unknown_key_from_corruption() {
        let mut keyring = Keyring::new(INITIAL_KEY);
        let id = keyring.add_key(DataKey([2; 32]));
        let mut ciphertext = keyring.encrypt("test", b"card");
        assert_eq!(Keyring::new(INITIAL_KEY).decrypt("test", &ciphertext), Err(KeyringError::UnknownKey(id)));

        *ciphertext.last_mut().unwrap() ^= 1;
        assert_eq!(keyring.decrypt("test", &ciphertext), Err(KeyringError::Corrupt(DecryptionError)));
        assert_eq!(keyring.decrypt("test", &[0; 64]), Err(KeyringError::Corrupt(DecryptionError)));
    }

    #[test]
    fn matches_the_golden_vector() {
        let mut keyring = Keyring::new(DataKey([9; 32]));
        keyring.add_key(INITIAL_KEY);
        assert_eq!(
            hex::encode(keyring.encrypt("test", b"card")),
            "000000000000000000000000ad0b9b469760f0fe527640f3ef71be51a3a63e0bd421d953e9458c4f3d151e14c2874ba42fca1040"
        );
    }
}

//! Seekable ciphertexts, whose parts are decrypted and authenticated one by one.
//!
//! One consists of a header, a first part (the *head*), and further parts. The header and the head are its *prefix*.

use ring::aead::{Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce};

use crate::cipher::{DataKey, DecryptionError};
use crate::keyring::{KEY_HEADER_SIZE, KeyId, Keyring, KeyringError};

/// The number of bytes by which an encrypted part is longer than its plaintext.
pub const PART_OVERHEAD: usize = MAX_TAG_LEN;

/// Follows the key header. Any other ciphertext has its nonce or its body there.
const MAGIC: [u8; 12] = *b"seekable\0\0\0\x01";
const SALT_SIZE: usize = 16;
/// The key header, the magic bytes, the salt, and the size of the prefix.
const HEADER_SIZE: usize = KEY_HEADER_SIZE + MAGIC.len() + SALT_SIZE + size_of::<u32>();

/// Returns the salt and the size of the prefix, if `ciphertext` starts like a seekable one.
fn parse_header(ciphertext: &[u8]) -> Option<(&[u8; SALT_SIZE], u32)> {
    let (salt, rest) = ciphertext.get(KEY_HEADER_SIZE..)?.strip_prefix(&MAGIC)?.split_first_chunk()?;
    Some((salt, u32::from_le_bytes(*rest.first_chunk()?)))
}

/// Returns the size of the prefix of `ciphertext`, or `None` unless it is seekable.
pub fn read_prefix_size(ciphertext: &[u8]) -> Option<u32> {
    parse_header(ciphertext).map(|(_, prefix_size)| prefix_size)
}

/// The key of one ciphertext. A part's nonce is its offset, so it authenticates only where it was written.
pub struct SeekableCipher(LessSafeKey);

impl SeekableCipher {
    fn new(domain_key: &DataKey, salt: &[u8; SALT_SIZE]) -> Self {
        Self(
            DataKey(*blake3::keyed_hash(&domain_key.derive_subkey("pallas salt").0, salt).as_bytes()).create_aead_key(),
        )
    }

    /// Encrypts `parts`, the head first, under the current key. The salt is a keyed hash of all of them, for the same
    /// reason as the nonce of [`DataKey::encrypt`].
    pub fn encrypt_parts(keyring: &Keyring, domain: &str, parts: &[&[u8]]) -> Vec<u8> {
        let key_id = keyring.get_current_id();
        let domain_key = keyring.find_key(key_id).expect("the keyring has its current key").derive_subkey(domain);
        let mut hasher = blake3::Hasher::new_keyed(&domain_key.derive_subkey("pallas nonce").0);
        parts.iter().for_each(|part| _ = hasher.update(&(part.len() as u64).to_le_bytes()).update(part));
        let salt = *hasher.finalize().as_bytes().first_chunk().expect("a hash is longer than a salt");
        let prefix_size = (HEADER_SIZE + parts[0].len() + PART_OVERHEAD) as u32;
        let mut output = [&key_id.encode_header()[..], &MAGIC, &salt, &prefix_size.to_le_bytes()].concat();
        let Self(key) = Self::new(&domain_key, &salt);
        for part in parts {
            let offset = output.len();
            output.extend_from_slice(part);
            let tag = key.seal_in_place_separate_tag(create_nonce(offset), Aad::empty(), &mut output[offset..]);
            output.extend_from_slice(tag.expect("a part is below ChaCha20's limit of 256 GiB").as_ref());
        }
        output
    }

    /// Returns the cipher and the head of the ciphertext that starts with `prefix`.
    pub fn open_prefix(keyring: &Keyring, domain: &str, prefix: &[u8]) -> Result<(Self, Vec<u8>), KeyringError> {
        let ((salt, prefix_size), key_id) =
            (parse_header(prefix).ok_or(DecryptionError)?, KeyId::from_ciphertext(prefix));
        let domain_key = keyring.find_key(key_id).ok_or(KeyringError::UnknownKey(key_id))?.derive_subkey(domain);
        let cipher = Self::new(&domain_key, salt);
        let head =
            cipher.decrypt_part(HEADER_SIZE, prefix.get(HEADER_SIZE..prefix_size as usize).ok_or(DecryptionError)?)?;
        Ok((cipher, head))
    }

    /// Decrypts the `part` that starts at `offset` of the ciphertext.
    pub fn decrypt_part(&self, offset: usize, part: &[u8]) -> Result<Vec<u8>, DecryptionError> {
        let mut plaintext = part.to_vec();
        self.0.open_in_place(create_nonce(offset), Aad::empty(), &mut plaintext).map_err(|_| DecryptionError)?;
        plaintext.truncate(part.len() - PART_OVERHEAD);
        Ok(plaintext)
    }
}

fn create_nonce(offset: usize) -> Nonce {
    let bytes: [u8; NONCE_LEN] = *(offset as u128).to_le_bytes().first_chunk().expect("a nonce has 12 bytes");
    Nonce::assume_unique_for_key(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEYRING: Keyring = Keyring::new(DataKey([1; 32]));

    #[test]
    fn a_part_authenticates_only_unchanged_at_its_offset_in_its_own_ciphertext() {
        let [ciphertext, other] =
            [b"cd", b"ce"].map(|last| SeekableCipher::encrypt_parts(&KEYRING, "test", &[b"head", b"ab", last]));
        let offset = read_prefix_size(&ciphertext).unwrap() as usize;
        let (cipher, head) = SeekableCipher::open_prefix(&KEYRING, "test", &ciphertext[..offset]).unwrap();
        let (part, next_part) = ciphertext[offset..].split_at(2 + PART_OVERHEAD);
        assert_eq!((&head[..], &cipher.decrypt_part(offset, part).unwrap()[..]), (&b"head"[..], &b"ab"[..]));

        assert_eq!(cipher.decrypt_part(offset, next_part), Err(DecryptionError));
        assert_eq!(cipher.decrypt_part(offset, &other[offset..][..part.len()]), Err(DecryptionError));
        for index in KEY_HEADER_SIZE..offset + part.len() {
            let mut damaged = ciphertext.clone();
            damaged[index] ^= 1;
            let is_part_intact = cipher.decrypt_part(offset, &damaged[offset..][..part.len()]).is_ok();
            assert!(
                !is_part_intact || SeekableCipher::open_prefix(&KEYRING, "test", &damaged).is_err(),
                "byte {index}"
            );
        }
        assert!(SeekableCipher::open_prefix(&KEYRING, "other", &ciphertext).is_err());
        assert_eq!(read_prefix_size(&KEYRING.encrypt("test", &[0; 100])), None);
    }

    #[test]
    fn matches_the_golden_vector() {
        assert_eq!(
            hex::encode(SeekableCipher::encrypt_parts(&KEYRING, "test", &[b"head", b"card"])),
            "00000000000000000000000000000000000000007365656b61626c65000000016a9af64a410dd60eba7881d7ef2f54514800000004ff\
             e3f52c1bb4521a1e4bcf692ff9550699261b6e3afaa6ff144ef26f02422f95fbcde0c55120ac"
        );
    }
}

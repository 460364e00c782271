//! The random key of a store's encrypted tables, wrapped under the host's key.

use std::io::ErrorKind;
use std::path::Path;

use pallas_codec::cipher::DataKey;
use pallas_net::files::{FileError, replace_file};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::OpenError;

/// Two copies, because damage to a single one would make the whole outbox unreadable.
const KEY_FILES: [&str; 2] = ["store-key", "store-key-copy"];
const DOMAIN: &str = "pallas device store key";

/// A longer file is not a key with one flipped bit, so no correction is attempted.
const MAX_KEY_FILE_BYTES: usize = 256;

/// Takes the place of the host's key if it supplies none. It protects nothing.
const DEFAULT_HOST_KEY: DataKey = DataKey([0; 32]);

pub struct StoreKey {
    pub key: DataKey,
    /// What each of [`KEY_FILES`] should hold.
    file_contents: Vec<u8>,
}

impl StoreKey {
    /// Loads or generates the store key, and writes nothing. A store that had no `host_key` so far is put under it.
    pub fn load(directory: &Path, host_key: Option<&DataKey>) -> Result<Self, OpenError> {
        let host_key = host_key.unwrap_or(&DEFAULT_HOST_KEY);
        let copies = read_copies(directory);
        let key = match copies.iter().flatten().find_map(|copy| recover_wrapped_key(copy)) {
            Some(wrapped) => [host_key, &DEFAULT_HOST_KEY]
                .into_iter()
                .find_map(|key| key.decrypt(DOMAIN, &wrapped).ok()?.try_into().ok().map(DataKey))
                .ok_or(OpenError::WrongEncryptionKey)?,
            // An unreadable copy may be intact, so no new key may replace it.
            None => {
                copies.into_iter().find_map(Result::err).map_or_else(|| Ok(DataKey::generate(&mut rand::rng())), Err)?
            }
        };
        Ok(Self { file_contents: append_checksum(0, &host_key.encrypt(DOMAIN, &key.0)), key })
    }

    /// Replaces each copy that is missing, unreadable, damaged or outdated. Call this before the key encrypts any row.
    pub fn write_copies(&self, directory: &Path) -> Result<(), FileError> {
        let (copies, contents) = (read_copies(directory).map(Result::unwrap_or_default), &self.file_contents);
        for (name, _) in KEY_FILES.iter().zip(&copies).filter(|(_, copy)| *copy != contents) {
            match replace_file(&directory.join(name), contents) {
                Err(error) if copies.contains(contents) => tracing::warn!(%error, "the store key has only one copy"),
                result => result?,
            }
        }
        Ok(())
    }
}

fn append_checksum(seed: u64, data: &[u8]) -> Vec<u8> {
    [data, &xxh3_64_with_seed(data, seed).to_le_bytes()].concat()
}

pub fn strip_checksum(seed: u64, checked: &[u8]) -> Option<&[u8]> {
    let (data, checksum) = checked.split_last_chunk()?;
    (xxh3_64_with_seed(data, seed).to_le_bytes() == *checksum).then_some(data)
}

/// Returns `copy` without its checksum, after correcting at most one flipped bit.
fn recover_wrapped_key(copy: &[u8]) -> Option<Vec<u8>> {
    let flip_bit = |bit_index: usize| {
        let mut candidate = copy.to_vec();
        candidate[bit_index / 8] ^= 1 << (bit_index % 8);
        candidate
    };
    let bit_count = if copy.len() <= MAX_KEY_FILE_BYTES { 8 * copy.len() } else { 0 };
    std::iter::once(copy.to_vec())
        .chain((0..bit_count).map(flip_bit))
        .find_map(|candidate| strip_checksum(0, &candidate).map(<[u8]>::to_vec))
}

fn read_copies(directory: &Path) -> [Result<Vec<u8>, FileError>; 2] {
    KEY_FILES.map(|name| read_copy(&directory.join(name)))
}

fn read_copy(path: &Path) -> Result<Vec<u8>, FileError> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        result => result.map_err(FileError::wrap("read", path)),
    }
}

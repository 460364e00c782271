//! The random key of a store's encrypted tables, wrapped under the host's key.

use std::io::ErrorKind;
use std::path::Path;

use pallas_codec::cipher::DataKey;
use pallas_net::files::{FileError, replace_file};

use super::row_codec::{append_checksum, strip_checksum};
use crate::OpenError;

/// Two copies, because damage to a single one would make the whole outbox unreadable.
const KEY_FILES: [&str; 2] = ["store-key", "store-key-copy"];
const DOMAIN: &str = "pallas device store key";

/// Takes the place of the host's key if it supplies none. It protects nothing.
const DEFAULT_HOST_KEY: DataKey = DataKey([0; 32]);

/// Loads or creates the store key. A store that had no `host_key` so far is put under it.
pub fn load_store_key(directory: &Path, host_key: Option<&DataKey>) -> Result<DataKey, OpenError> {
    let host_key = host_key.unwrap_or(&DEFAULT_HOST_KEY);
    let paths = KEY_FILES.map(|name| directory.join(name));
    let copies = paths.iter().map(|path| read_copy(path)).collect::<Result<Vec<_>, _>>()?;
    let store_key = match copies.iter().find_map(|copy| strip_checksum(0, copy)) {
        Some(wrapped) => [host_key, &DEFAULT_HOST_KEY]
            .into_iter()
            .find_map(|key| key.decrypt(DOMAIN, wrapped).ok()?.try_into().ok().map(DataKey))
            .ok_or(OpenError::WrongEncryptionKey)?,
        None => DataKey::generate(&mut rand::rng()),
    };
    let contents = append_checksum(0, &host_key.encrypt(DOMAIN, &store_key.0));
    for (path, _) in paths.iter().zip(&copies).filter(|(_, copy)| **copy != contents) {
        match replace_file(path, &contents) {
            Err(error) if copies.contains(&contents) => tracing::warn!(%error, "the store key has only one copy"),
            result => result?,
        }
    }
    Ok(store_key)
}

fn read_copy(path: &Path) -> Result<Vec<u8>, FileError> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        result => result.map_err(FileError::wrap("read", path)),
    }
}

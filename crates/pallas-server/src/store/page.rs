//! The page, the unit in which local files are compressed, encrypted and read. See docs/formats/server-store.md.

use pallas_codec::compression::{compress, decompress};
use pallas_codec::keyring::{KeyId, Keyring};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::file_name::{FileKind, FileName};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct PageLocation {
    pub offset: u64,
    pub stored_size: u32,
    /// The size before compression.
    pub raw_size: u32,
}

/// Encodes the pages of one file. A page authenticates only in its own file and at its own offset.
pub(super) struct PageCodec {
    pub key_id: KeyId,
    key: LessSafeKey,
    /// Temporary files are read in sequence, and may hold a whole import. zstd makes them half as large as LZ4 does.
    uses_zstd: bool,
}

impl PageCodec {
    /// Returns `None` if `keyring` lacks the key `key_id`.
    pub fn new(keyring: &Keyring, key_id: KeyId, name: FileName) -> Option<Self> {
        let file_key = keyring.find_key(key_id)?.derive_subkey(&format!("pallas page file {name}"));
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &file_key.0).expect("AES-256 takes a 32-byte key"));
        Some(Self { key_id, key, uses_zstd: name.kind == FileKind::Staged })
    }

    /// Appends the page of the serialized value `raw` to `file`.
    pub fn append_page(&self, raw: &[u8], file: &mut Vec<u8>) -> PageLocation {
        let offset = file.len() as u64;
        let nonce: [u8; NONCE_LEN] = rand::random();
        let mut body = if self.uses_zstd {
            compress(raw)
        } else {
            lz4::block::compress(raw, None, false).expect("a page is below LZ4's limit of 2 GB")
        };
        self.key
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(offset.to_le_bytes()), &mut body)
            .expect("a page is below AES-GCM's limit of 64 GiB");
        file.extend_from_slice(&nonce);
        file.extend_from_slice(&body);
        PageLocation { offset, stored_size: (NONCE_LEN + body.len()) as u32, raw_size: raw.len() as u32 }
    }

    /// Returns `None` if `stored` is not the page that was written at `location`.
    pub fn decode_page<T: DeserializeOwned>(&self, location: PageLocation, stored: &mut [u8]) -> Option<T> {
        let (nonce, body) = stored.split_first_chunk_mut()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let compressed = self.key.open_in_place(nonce, Aad::from(location.offset.to_le_bytes()), body).ok()?;
        let raw = if self.uses_zstd {
            decompress(compressed, location.raw_size as usize).ok()?
        } else {
            lz4::block::decompress(compressed, Some(location.raw_size.try_into().ok()?)).ok()?
        };
        postcard::from_bytes(&raw).ok()
    }
}

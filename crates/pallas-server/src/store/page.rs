//! The page, the unit in which local files are compressed, encrypted and read. See docs/formats/server-store.md.

use pallas_codec::keyring::Keyring;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::file_name::FileName;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct PageLocation {
    pub offset: u64,
    pub stored_size: u32,
    /// The size before compression.
    pub raw_size: u32,
}

/// Encodes the pages of one file. A page authenticates only in its own file and at its own offset.
pub(super) struct PageCodec(LessSafeKey);

impl PageCodec {
    pub fn new(keyring: &Keyring, name: FileName) -> Self {
        let file_key = keyring.get_current_key().derive_subkey(&format!("pallas page file {name}"));
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &file_key.0).expect("AES-256 takes a 32-byte key")))
    }

    /// Appends the page of the serialized value `raw` to `file`.
    pub fn append_page(&self, raw: &[u8], file: &mut Vec<u8>) -> PageLocation {
        let offset = file.len() as u64;
        let nonce: [u8; NONCE_LEN] = rand::random();
        let mut body = lz4::block::compress(raw, None, false).expect("a page is below LZ4's limit of 2 GB");
        self.0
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
        let compressed = self.0.open_in_place(nonce, Aad::from(location.offset.to_le_bytes()), body).ok()?;
        postcard::from_bytes(&lz4::block::decompress(compressed, Some(location.raw_size.try_into().ok()?)).ok()?).ok()
    }
}

//! Blocks with outlines, for a [`super::memory_workspace::MemoryWorkspace`].
//!
//! The outline has all entries, so the log is whole without the block. Each entry also has a section, which stands for it:
//! the simulator lets nothing read the entry before that has been fetched.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_codec::seekable::{PART_OVERHEAD, SeekableCipher};

use super::effect::StripeRange;

const CIPHER_DOMAIN: &str = "pallas memory outline";
const SECTION: [u8; 3] = *b"abc";
const SECTION_SIZE: usize = SECTION.len() + PART_OVERHEAD;

pub(super) fn encrypt_outlined_block(keyring: &Keyring, plaintext: &[u8], entry_count: usize) -> Vec<u8> {
    let parts = [plaintext].into_iter().chain(std::iter::repeat_n(&SECTION[..], entry_count));
    SeekableCipher::encrypt_parts(keyring, CIPHER_DOMAIN, &Vec::from_iter(parts))
}

pub(super) fn decrypt_outline(keyring: &Keyring, prefix: &[u8]) -> Option<Vec<u8>> {
    SeekableCipher::open_prefix(keyring, CIPHER_DOMAIN, prefix).ok().map(|(_, plaintext)| plaintext)
}

/// By stripe hash, the prefix of each remote block and the indexes of the entries whose sections have been fetched.
#[derive(Clone, Debug, Default)]
pub(super) struct RemoteBlocks(pub BTreeMap<Hash, (Bytes, BTreeSet<usize>)>);

impl RemoteBlocks {
    /// Returns the range of the section of the entry at `index` of the block `hash`, if it has to be fetched.
    pub fn find_missing_range(&self, hash: Hash, index: usize) -> Option<StripeRange> {
        let (prefix, _) = self.0.get(&hash).filter(|(_, fetched)| !fetched.contains(&index))?;
        Some(StripeRange { hash, offset: (prefix.len() + index * SECTION_SIZE) as u32, length: SECTION_SIZE as u32 })
    }

    /// Returns false if `section` is not authentic.
    pub fn store_section(&mut self, keyring: &Keyring, range: StripeRange, section: &[u8]) -> bool {
        let Some((prefix, fetched)) = self.0.get_mut(&range.hash) else { return true };
        let (cipher, _) =
            SeekableCipher::open_prefix(keyring, CIPHER_DOMAIN, prefix).expect("the prefix was authentic");
        let is_authentic = cipher.decrypt_part(range.offset as usize, section).is_ok();
        fetched.extend(is_authentic.then(|| (range.offset as usize - prefix.len()) / SECTION_SIZE));
        is_authentic
    }
}

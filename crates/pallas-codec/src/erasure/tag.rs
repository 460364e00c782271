//! Keyed tags that let a server verify one fragment alone, so that the manifest needs no fragment hashes.

use crate::cipher::DataKey;
use crate::hash::Hash;
use crate::keyring::Keyring;

/// A tag only identifies which fragment is damaged. The stripe's hash decides whether the decoded data is right.
pub const FRAGMENT_TAG_SIZE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("fragment {index} is corrupt or belongs to another stripe")]
pub struct InvalidFragmentTag {
    pub index: usize,
}

/// Adds and verifies the tags of one stripe's or batch's fragments.
#[derive(Clone, Debug)]
pub struct FragmentAuthenticator {
    key: DataKey,
    stripe_hash: Hash,
}

impl FragmentAuthenticator {
    /// Tags keep the initial key, so that no fragment looks damaged to a server that lacks a later one.
    pub fn new(keyring: &Keyring, stripe_hash: Hash) -> Self {
        Self { key: keyring.get_initial_key().derive_subkey("pallas fragment tag"), stripe_hash }
    }

    /// Returns what [`super::encode_fragments`] does, with a tag appended to each fragment.
    pub fn encode_tagged_fragments(
        &self,
        data: &[u8],
        data_count: usize,
        indexes: impl IntoIterator<Item = usize> + Clone,
    ) -> Vec<Vec<u8>> {
        let mut fragments = super::encode_fragments(data, data_count, indexes.clone());
        for (index, fragment) in indexes.into_iter().zip(&mut fragments) {
            fragment.reserve_exact(FRAGMENT_TAG_SIZE);
            fragment.extend(self.compute_tag(index, fragment));
        }
        fragments
    }

    /// Verifies a tagged fragment and returns it without its tag, as [`super::decode_fragments`] takes it.
    pub fn verify_fragment<'a>(&self, index: usize, tagged: &'a [u8]) -> Result<&'a [u8], InvalidFragmentTag> {
        match tagged.split_last_chunk() {
            Some((fragment, tag)) if *tag == self.compute_tag(index, fragment) => Ok(fragment),
            _ => Err(InvalidFragmentTag { index }),
        }
    }

    fn compute_tag(&self, index: usize, fragment: &[u8]) -> [u8; FRAGMENT_TAG_SIZE] {
        let mut hasher = blake3::Hasher::new_keyed(&self.key.0);
        hasher.update(fragment).update(&self.stripe_hash.0).update(&(index as u64).to_le_bytes());
        *hasher.finalize().as_bytes().first_chunk().expect("a hash is longer than a tag")
    }
}

//! Digests of the fragments that each holder has of a page's deferrable stripes.

use std::collections::BTreeMap;

use pallas_wire::holder_message::compute_fragment_digest;
use pallas_wire::stripe::HolderId;

/// For each holder, the XOR of the first 8 bytes of the BLAKE3 hash of each of its fragments, tag included.
///
/// The order of the fragments does not matter, so a digest follows a repair from the changed fragments alone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HolderDigests(BTreeMap<HolderId, u64>);

impl HolderDigests {
    /// Returns 0 for a holder without fragments.
    pub fn get_digest(&self, holder: HolderId) -> u64 {
        self.0.get(&holder).copied().unwrap_or(0)
    }

    /// Adds `fragment` to the digest of `holder`, or removes it if the digest includes it.
    pub fn toggle_fragment(&mut self, holder: HolderId, fragment: &[u8]) {
        self.extend([(holder, compute_fragment_digest(fragment))]);
    }

    /// Toggles every fragment that `other` includes.
    pub(super) fn combine_with(&mut self, other: &Self) {
        self.extend(other.0.iter().map(|(&holder, &digest)| (holder, digest)));
    }
}

impl Extend<(HolderId, u64)> for HolderDigests {
    fn extend<Digests: IntoIterator<Item = (HolderId, u64)>>(&mut self, digests: Digests) {
        for (holder, digest) in digests {
            match self.get_digest(holder) ^ digest {
                0 => self.0.remove(&holder),
                combined => self.0.insert(holder, combined),
            };
        }
    }
}

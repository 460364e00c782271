//! Which holders have confirmed the fragments that the manifest lists for them.

use std::collections::{BTreeMap, BTreeSet};

use pallas_wire::stripe::{FragmentId, HolderId};

#[derive(Default)]
pub(super) struct Confirmations {
    /// The holders that may lack listed fragments, until an audit of them has finished.
    pub unaudited_holders: BTreeSet<HolderId>,
    /// What the last audit of each holder did not find. It stays listed until the next commit.
    pub missing_fragments: BTreeMap<HolderId, BTreeSet<FragmentId>>,
}

impl Confirmations {
    /// Returns whether the listed fragments of `holder` may count as redundancy.
    pub fn is_confirmed(&self, holder: HolderId) -> bool {
        !self.unaudited_holders.contains(&holder) && !self.missing_fragments.contains_key(&holder)
    }
}

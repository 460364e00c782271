//! The state of a site's data keys (rules K1 to K5).

use std::sync::Arc;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyStatus {
    /// The id of the key that encrypts, in hexadecimal, or `None` for the key with which the site was created.
    pub current_key: Option<String>,
    /// The key of a committed order that waits for format level 5.
    pub pending_key: Option<String>,
    /// A key that this server lacks. It claims no epoch meanwhile.
    pub missing_key: Option<String>,
    /// The recipients of the current key, and the servers that have served the site.
    pub holders: Vec<KeyHolderStatus>,
    /// The running servers that are not among `holders`, and have stopped asking for pre-votes since a rekey.
    pub unlisted_servers: Vec<Arc<str>>,
    /// The size of the local stripes that still have an earlier key. `None` until a serving server has surveyed them.
    pub remaining_bytes: Option<u64>,
    /// Whether the devices' copy of the history has only the current key.
    pub is_rewrite_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHolderStatus {
    pub name: Arc<str>,
    /// The public key of its credential, in hexadecimal.
    pub key: String,
    pub has_current_key: bool,
    pub is_revoked: bool,
}

impl KeyStatus {
    /// Lists the revoked servers and replicas that can open the current key. A rekey is due if there is any.
    pub fn list_revoked_holders(&self) -> Vec<Arc<str>> {
        self.iter_names(|holder| holder.is_revoked && holder.has_current_key).collect()
    }

    /// Lists the unrevoked servers that cannot open the current key, and so could not rebuild the site.
    pub fn list_excluded_servers(&self) -> Vec<Arc<str>> {
        let known = self.iter_names(|holder| !holder.is_revoked && !holder.has_current_key);
        known.chain(self.unlisted_servers.iter().cloned()).collect()
    }

    fn iter_names(&self, predicate: fn(&&KeyHolderStatus) -> bool) -> impl Iterator<Item = Arc<str>> {
        self.holders.iter().filter(predicate).map(|holder| holder.name.clone())
    }
}

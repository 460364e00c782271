//! What the device may still read (rule I4). It deletes its copies of everything else, and keeps its outbox.

use pallas_codec::signing::PublicKey;
use pallas_wire::client_message::ReadRefusal;
use pallas_wire::identity::{Access, Peer};
use serde::{Deserialize, Serialize};

use crate::ClientError;
use crate::cache::Cache;
use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const ROW_KEY: &[u8] = b"access";

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ReadAccess {
    /// The permissions in the device's credential. The cache holds nothing outside them.
    access: Access,
    /// The device's key, once a server has said that it is revoked.
    revoked_key: Option<PublicKey>,
}

impl ReadAccess {
    /// Adopts the credential of `identity`, which may differ from that of the previous start.
    pub fn load(storage: &mut dyn Storage, cache: &mut Cache, identity: &Peer) -> Result<Self, StorageError> {
        let stored: Self = load_row(storage, Table::ClientState, ROW_KEY)?.unwrap_or_default();
        let current = Self {
            access: identity.access.clone(),
            revoked_key: stored.revoked_key.filter(|key| *key == identity.key),
        };
        if current != stored {
            cache.remove_unreadable_entries(storage, &current.access)?;
            store_row(storage, Table::ClientState, ROW_KEY, &current)?;
        }
        Ok(current)
    }

    pub fn is_revoked(&self) -> bool {
        self.revoked_key.is_some()
    }

    pub fn set_revoked_key(
        &mut self,
        storage: &mut dyn Storage,
        cache: &mut Cache,
        revoked_key: Option<PublicKey>,
    ) -> Result<(), StorageError> {
        if std::mem::replace(&mut self.revoked_key, revoked_key) == revoked_key {
            return Ok(());
        }
        cache.clear_entries(storage)?;
        store_row(storage, Table::ClientState, ROW_KEY, self)
    }

    /// Fails if the device is revoked, or unless `is_permitted` holds for its permissions.
    pub fn check(&self, is_permitted: impl FnOnce(&Access) -> bool) -> Result<(), ClientError> {
        if !self.is_revoked() && is_permitted(&self.access) { Ok(()) } else { Err(ReadRefusal::Forbidden.into()) }
    }
}

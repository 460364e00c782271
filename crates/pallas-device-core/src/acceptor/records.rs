//! The acceptor's records in [`Table::Register`].

use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_codec::versioned::{DecodeError, Format, Migration, migrate};
use pallas_wire::epoch_certificate::Claim;
use pallas_wire::ids::StoreId;
use pallas_wire::register::{Membership, RegisterValue, RegisterValueV1};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::storage::{Storage, StorageError, Table};

const FORMAT: Format = Format::new("the device's register", 1);

/// A record that exists from the creation of the store, so that a missing record proves damage.
pub(super) trait Record: Serialize + DeserializeOwned + 'static {
    const TABLE: Table = Table::Register;
    const KEY: &'static [u8];
    const FORMAT: Format = FORMAT;
    const MIGRATIONS: &'static [Migration<Self>] = &[];

    fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        let encoded = storage.get(Self::TABLE, Self::KEY)?.ok_or(StorageError::Corrupt)?;
        Self::FORMAT.decode_migrating(&encoded, Self::MIGRATIONS).map_err(|error| match error {
            DecodeError::TooNew { .. } | DecodeError::TooOld { .. } | DecodeError::UnknownKey { .. } => {
                StorageError::Unsupported(error.to_string())
            }
            DecodeError::Corrupt { .. } => StorageError::Corrupt,
        })
    }

    /// Returns `None` if the record is missing or corrupt.
    fn load_if_intact(storage: &dyn Storage) -> Result<Option<Self>, StorageError> {
        match Self::load(storage) {
            Err(StorageError::Corrupt) => Ok(None),
            result => result.map(Some),
        }
    }

    fn store(&self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        storage.put(Self::TABLE, Self::KEY, &Self::FORMAT.encode(self))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct PromiseRecord {
    pub store_id: StoreId,
    pub genesis: Option<Hash>,
    /// The highest epoch that was promised or seen certified, and its candidate.
    pub promised: Claim,
    /// The claim of the newest verified certificate.
    pub certified: Claim,
}

impl Record for PromiseRecord {
    const KEY: &'static [u8] = b"promise";
}

/// The newest accepted value (rule R1).
pub(super) type ValueRecord = Option<Arc<RegisterValue>>;

impl Record for ValueRecord {
    const KEY: &'static [u8] = b"value";
    const FORMAT: Format = Format::new(FORMAT.name, 2);
    const MIGRATIONS: &'static [Migration<Self>] = &[|body| {
        let (value, trailing) = migrate::<Option<RegisterValueV1>, Option<RegisterValueV1>>(body)?;
        Ok((value.map(|value| Arc::new(value.into())), trailing))
    }];
}

/// The newest membership of any value, certificate or announcement.
pub(super) type MembershipRecord = Option<Arc<Membership>>;

impl Record for MembershipRecord {
    const KEY: &'static [u8] = b"membership";
}

/// The store's first id. Unlike the other records, it exists only once damage has replaced that id.
#[derive(Serialize, Deserialize)]
pub(super) struct OriginalStoreId(pub StoreId);

impl Record for OriginalStoreId {
    const KEY: &'static [u8] = b"original store id";
}

/// An older value whose manifest this device may hold. It exists only while the device lacks that of the newest (rule D3).
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RetainedValue(pub Arc<RegisterValue>);

impl Record for RetainedValue {
    const KEY: &'static [u8] = b"retained value";
}

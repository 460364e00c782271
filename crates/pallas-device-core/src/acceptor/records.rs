//! The acceptor's records in [`Table::Register`].

use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_codec::versioned::{DecodeError, Format, Migration, migrate};
use pallas_wire::epoch_certificate::Claim;
use pallas_wire::identity::RevocationList;
use pallas_wire::ids::StoreId;
use pallas_wire::register::{Membership, RegisterValue, RegisterValueV1};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::storage::{Storage, StorageError, Table};

const FORMAT: Format = Format::new("the device's register", 1);

/// Followed by its hash, the key of a revocation list.
const LIST_KEY_PREFIX: &[u8] = b"revocations/";

/// A record that exists from the creation of the store, so that a missing record proves damage.
pub(super) trait Record: Serialize + DeserializeOwned + 'static {
    const TABLE: Table = Table::Register;
    const KEY: &'static [u8];
    const FORMAT: Format = FORMAT;

    fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        decode_row(storage, Self::TABLE, Self::KEY, Self::FORMAT, &[])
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

fn decode_row<T: DeserializeOwned>(
    storage: &dyn Storage,
    table: Table,
    key: &[u8],
    format: Format,
    migrations: &[Migration<T>],
) -> Result<T, StorageError> {
    let encoded = storage.get(table, key)?.ok_or(StorageError::Corrupt)?;
    format.decode_migrating(&encoded, migrations).map_err(|error| match error {
        DecodeError::TooNew { .. } | DecodeError::TooOld { .. } | DecodeError::UnknownKey { .. } => {
            StorageError::Unsupported(error.to_string())
        }
        DecodeError::Corrupt { .. } => StorageError::Corrupt,
    })
}

/// A record with a membership, and the hash of its revocation list if that has a row of its own (rule I5).
type RowWithHash<T> = (T, Option<Hash>);

/// A record with a membership. A commit rewrites it, but not its revocation list.
trait RecordWithList: Clone + Serialize + DeserializeOwned + 'static {
    const ROW_KEY: &'static [u8];
    /// One for each earlier version of the row.
    const MIGRATIONS: &'static [Migration<RowWithHash<Self>>];

    fn get_membership_mut(&mut self) -> Option<&mut Membership>;
}

impl<T: RecordWithList> Record for T {
    const KEY: &'static [u8] = T::ROW_KEY;
    const FORMAT: Format = Format::new(FORMAT.name, T::MIGRATIONS.len() as u8 + 1);

    fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        let (mut record, hash) = decode_row(storage, Self::TABLE, Self::KEY, Self::FORMAT, T::MIGRATIONS)?;
        if let (Some(membership), Some(hash)) = (record.get_membership_mut(), hash) {
            membership.revocations = decode_row(storage, Self::TABLE, &create_list_key(hash), FORMAT, &[])?;
        }
        Ok(record)
    }

    /// The list is in the same transaction, so no device has accepted a hash without its list.
    fn store(&self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        let mut record = self.clone();
        let list = record.get_membership_mut().map(|membership| std::mem::take(&mut membership.revocations));
        let list = list.filter(|list| !list.is_empty());
        if let Some(list) = &list {
            let key = create_list_key(list.get_hash());
            match storage.get(Self::TABLE, &key) {
                Ok(None) | Err(StorageError::Corrupt) => storage.put(Self::TABLE, &key, &FORMAT.encode(list))?,
                result => drop(result?),
            }
        }
        storage.put(Self::TABLE, Self::KEY, &Self::FORMAT.encode(&(record, list.map(|list| list.get_hash()))))
    }
}

/// Before release 0.5, each row contained its list.
fn migrate_inline_list<T: DeserializeOwned>(body: &[u8]) -> postcard::Result<(RowWithHash<T>, &[u8])> {
    migrate::<T, T>(body).map(|(record, trailing)| ((record, None), trailing))
}

fn create_list_key(hash: Hash) -> Vec<u8> {
    [LIST_KEY_PREFIX, &hash.0].concat()
}

/// Deletes the row of every revocation list but `used_lists`.
pub(super) fn retain_lists(storage: &mut dyn Storage, used_lists: &[&RevocationList]) -> Result<(), StorageError> {
    for key in storage.list_keys(Table::Register, LIST_KEY_PREFIX, usize::MAX)? {
        if key.starts_with(LIST_KEY_PREFIX) && used_lists.iter().all(|list| create_list_key(list.get_hash()) != key) {
            storage.delete(Table::Register, &key)?;
        }
    }
    Ok(())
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

impl RecordWithList for ValueRecord {
    const ROW_KEY: &'static [u8] = b"value";
    const MIGRATIONS: &'static [Migration<RowWithHash<Self>>] = &[
        |body| {
            let ((value, hash), trailing) = migrate_inline_list::<Option<RegisterValueV1>>(body)?;
            Ok(((value.map(|value| Arc::new(value.into())), hash), trailing))
        },
        migrate_inline_list,
    ];

    fn get_membership_mut(&mut self) -> Option<&mut Membership> {
        self.as_mut().map(|value| &mut Arc::make_mut(value).membership)
    }
}

/// The newest membership of any value, certificate or announcement.
pub(super) type MembershipRecord = Option<Arc<Membership>>;

impl RecordWithList for MembershipRecord {
    const ROW_KEY: &'static [u8] = b"membership";
    const MIGRATIONS: &'static [Migration<RowWithHash<Self>>] = &[migrate_inline_list];

    fn get_membership_mut(&mut self) -> Option<&mut Membership> {
        self.as_mut().map(Arc::make_mut)
    }
}

/// The store's first id. Unlike the other records, it exists only once damage has replaced that id.
#[derive(Serialize, Deserialize)]
pub(super) struct OriginalStoreId(pub StoreId);

impl Record for OriginalStoreId {
    const KEY: &'static [u8] = b"original store id";
}

/// An older value whose manifest this device may hold. It exists only while the device lacks that of the newest (rule D3).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RetainedValue(pub Arc<RegisterValue>);

impl RecordWithList for RetainedValue {
    const ROW_KEY: &'static [u8] = b"retained value";
    const MIGRATIONS: &'static [Migration<RowWithHash<Self>>] = &[migrate_inline_list];

    fn get_membership_mut(&mut self) -> Option<&mut Membership> {
        Some(&mut Arc::make_mut(&mut self.0).membership)
    }
}

//! Typed access to the rows of the client's tables.

use pallas_codec::versioned::{DecodeError, Format};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::storage::{Storage, StorageError, Table};

const FORMAT: Format = Format::new("a row of the device store", 1);

/// Returns `None` for a row that is missing or corrupt. Every client table has its own way to recover from both.
pub(super) fn load_row<T: DeserializeOwned>(
    storage: &dyn Storage,
    table: Table,
    key: &[u8],
) -> Result<Option<T>, StorageError> {
    load_row_with(storage, table, key, |encoded| FORMAT.decode(encoded))
}

/// As [`load_row`], for a table with a format of its own.
pub(super) fn load_row_with<T>(
    storage: &dyn Storage,
    table: Table,
    key: &[u8],
    decode: impl Fn(&[u8]) -> Result<T, DecodeError>,
) -> Result<Option<T>, StorageError> {
    let decode_row = || Ok(storage.get(table, key)?.map(|encoded| decode(&encoded)).transpose()?);
    match decode_row() {
        Err(StorageError::Corrupt) => Ok(None),
        result => result,
    }
}

pub(super) fn store_row<T: Serialize>(
    storage: &mut dyn Storage,
    table: Table,
    key: &[u8],
    value: &T,
) -> Result<(), StorageError> {
    storage.put(table, key, &FORMAT.encode(value))
}

/// Like [`store_row`], but returns false instead of [`StorageError::Full`].
pub(super) fn try_store_row<T: Serialize>(
    storage: &mut dyn Storage,
    table: Table,
    key: &[u8],
    value: &T,
) -> Result<bool, StorageError> {
    match store_row(storage, table, key, value) {
        Err(StorageError::Full) => Ok(false),
        result => result.map(|()| true),
    }
}

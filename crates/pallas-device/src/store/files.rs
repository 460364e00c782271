//! A store's directory, its counters, and the classification of its failures.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};
use std::{fs, io};

use pallas_codec::cipher::DataKey;
use pallas_device_core::storage::StorageError;
use pallas_net::files::remove_file_if_present;
use rusqlite::ErrorCode;

use super::Store;
use super::key::StoreKey;
use super::quota::MIN_FREE_DISK_BYTES;
use super::row_codec::RowCodec;
use crate::OpenError;

const DISK_RESERVE_FILE: &str = "disk-reserve";

/// A disk counts as full for this long after a write failed for lack of space. A quota does not show in its free space.
const DISK_FULL_DURATION: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Database(#[from] rusqlite::Error),
    #[error(transparent)]
    File(#[from] io::Error),
}

impl Failure {
    fn is_disk_full(&self) -> bool {
        match self {
            Self::Database(error) => error.sqlite_error_code() == Some(ErrorCode::DiskFull),
            Self::File(error) => matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded),
        }
    }

    /// Every statement is valid, so an unknown table or a value of another type proves corruption too.
    fn is_corruption(&self) -> bool {
        use ErrorCode::{ConstraintViolation, DatabaseCorrupt, NotADatabase, ReadOnly, TooBig, Unknown};
        let Self::Database(error) = self else { return false };
        matches!(
            error.sqlite_error_code(),
            None | Some(ConstraintViolation | DatabaseCorrupt | NotADatabase | ReadOnly | TooBig | Unknown)
        )
    }
}

/// What outlives a [`Store`], which is opened anew after every failure.
pub struct StoreFiles {
    pub(super) directory: PathBuf,
    pub(super) key: StoreKey,
    pub(super) codec: RowCodec,
    pub(super) cap_bytes: u64,
    pub(super) needs_salvage: Cell<bool>,
    disk_full_time: Cell<Option<Instant>>,
    pub(super) fsync_count: Cell<u64>,
    pub(super) flash_bytes: Cell<u64>,
    pub(super) repair_count: Cell<u64>,
}

impl StoreFiles {
    pub fn new(directory: &Path, cap_bytes: u64, host_key: Option<&DataKey>) -> Result<Rc<Self>, OpenError> {
        let key = StoreKey::load(directory, host_key)?;
        Ok(Rc::new(Self {
            directory: directory.to_owned(),
            codec: RowCodec(key.key.clone()),
            key,
            cap_bytes,
            needs_salvage: Cell::default(),
            disk_full_time: Cell::default(),
            fsync_count: Cell::default(),
            flash_bytes: Cell::default(),
            repair_count: Cell::default(),
        }))
    }

    /// Opens the store and commits what `load` writes. Salvages the database if either finds it damaged.
    pub fn open_store<T>(
        self: &Rc<Self>,
        mut load: impl FnMut(&mut Store) -> Result<T, StorageError>,
    ) -> Result<(Store, T), StorageError> {
        let mut try_open = || {
            let mut store = Store::open(self)?;
            let loaded = load(&mut store)?;
            store.commit().map(|()| (store, loaded))
        };
        try_open().or_else(|error| if self.needs_salvage.get() { try_open() } else { Err(error) })
    }

    /// Runs `operation`, and schedules a salvage if it finds the database damaged.
    pub(super) fn run_operation<T>(&self, operation: impl FnOnce() -> Result<T, Failure>) -> Result<T, StorageError> {
        operation().map_err(|failure| {
            if failure.is_disk_full() {
                self.disk_full_time.set(Some(Instant::now()));
                return StorageError::Full;
            }
            self.needs_salvage.update(|needs_salvage| needs_salvage || failure.is_corruption());
            StorageError::Io(failure.to_string())
        })
    }

    pub(super) fn measure_free_disk(&self) -> io::Result<u64> {
        if self.disk_full_time.get().is_some_and(|time| time.elapsed() < DISK_FULL_DURATION) {
            return Ok(0);
        }
        let file_system = rustix::fs::statvfs(&self.directory)?;
        Ok(file_system.f_bavail.saturating_mul(file_system.f_frsize).min(u64::MAX / 2))
    }

    /// Keeps a file of `reserve_bytes` while the disk has room, and gives its space to the database once it has none.
    pub(super) fn adjust_disk_reserve(&self, reserve_bytes: u64) -> io::Result<()> {
        let (path, free_bytes) = (self.directory.join(DISK_RESERVE_FILE), self.measure_free_disk()?);
        if free_bytes < reserve_bytes {
            remove_file_if_present(&path)?;
        } else if free_bytes > MIN_FREE_DISK_BYTES
            && !path.metadata().is_ok_and(|metadata| metadata.len() == reserve_bytes)
        {
            fs::write(&path, vec![u8::MAX; reserve_bytes as usize]).or_else(|_| remove_file_if_present(&path))?;
        }
        Ok(())
    }
}

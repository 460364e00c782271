//! A store's directory, its key, its counters and the free space around it.

use std::cell::Cell;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use pallas_codec::cipher::DataKey;
use pallas_device_core::storage::{StorageError, Transaction};
use pallas_net::files::FileError;

use super::Store;
use super::disk::DiskCounters;
use super::key::StoreKey;
use super::quota::MIN_FREE_DISK_BYTES;
use super::row_codec::RowCodec;
use crate::OpenError;

/// A disk counts as full for this long after a write failed for lack of space. A quota does not show in its free space.
const DISK_FULL_DURATION: Duration = Duration::from_secs(5);
const FREE_SPACE_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct FreeSpaceSample {
    free_bytes: u64,
    expiry_time: Instant,
    /// The sample also expires once the store has written this many bytes.
    expiry_flash_bytes: u64,
}

/// What outlives a [`Store`], which is opened anew after every failure.
pub struct StoreFiles {
    pub(super) directory: PathBuf,
    pub(super) directory_id: u128,
    pub(super) key: StoreKey,
    pub(super) codec: RowCodec,
    pub(super) cap_bytes: u64,
    pub(super) counters: Rc<DiskCounters>,
    pub(super) repair_count: Cell<u64>,
    pub(super) has_interrupted_write: Cell<bool>,
    free_space: Cell<Option<FreeSpaceSample>>,
}

impl StoreFiles {
    pub fn new(directory: &Path, cap_bytes: u64, host_key: Option<&DataKey>) -> Result<Rc<Self>, OpenError> {
        let key = StoreKey::load(directory, host_key)?;
        Ok(Rc::new(Self {
            directory: directory.to_owned(),
            directory_id: read_directory_id(directory).map_err(FileError::wrap("read", directory))?,
            codec: RowCodec(key.key.clone()),
            key,
            cap_bytes,
            counters: Rc::default(),
            repair_count: Cell::default(),
            has_interrupted_write: Cell::default(),
            free_space: Cell::default(),
        }))
    }

    /// Opens the store and commits what `load` writes.
    pub fn open_store<T>(
        self: &Rc<Self>,
        load: impl FnOnce(&mut Store) -> Result<T, StorageError>,
    ) -> Result<(Store, T), StorageError> {
        let mut store = self.record_result(Store::open(self))?;
        let loaded = load(&mut store)?;
        store.commit().map(|()| (store, loaded))
    }

    /// Passes on the `result` of a write to the disk, and remembers a lack of space.
    pub(super) fn record_result<T>(&self, result: Result<T, StorageError>) -> Result<T, StorageError> {
        if let Err(StorageError::Full) = result {
            let expiry_time = Instant::now() + DISK_FULL_DURATION;
            self.free_space.set(Some(FreeSpaceSample { free_bytes: 0, expiry_time, expiry_flash_bytes: u64::MAX }));
        }
        result
    }

    pub(super) fn get_free_disk_bytes(&self) -> u64 {
        let (now, flash_bytes) = (Instant::now(), self.counters.flash_bytes.get());
        let is_valid = |sample: &FreeSpaceSample| now < sample.expiry_time && flash_bytes < sample.expiry_flash_bytes;
        let sample = self.free_space.get().filter(is_valid).unwrap_or_else(|| FreeSpaceSample {
            free_bytes: rustix::fs::statvfs(&self.directory)
                .map_or(0, |file_system| file_system.f_bavail.saturating_mul(file_system.f_frsize).min(u64::MAX / 2)),
            expiry_time: now + FREE_SPACE_MEASUREMENT_INTERVAL,
            expiry_flash_bytes: flash_bytes + MIN_FREE_DISK_BYTES / 4,
        });
        self.free_space.set(Some(sample));
        sample.free_bytes
    }
}

/// Returns the creation time, which no copy preserves. The inode number is only the fallback, because FAT and some
/// other file systems change it at each mount.
fn read_directory_id(directory: &Path) -> std::io::Result<u128> {
    let metadata = std::fs::metadata(directory)?;
    let creation_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(creation_time.filter(|time| !time.is_zero()).map_or(metadata.ino().into(), |time| time.as_nanos()))
}

//! Detects a disk that has stopped completing operations without reporting an error (rule S8).
//!
//! Only file operations are timed, so a starved CPU is no fault. Time is counted in checks, so neither is a paused process.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};

pub const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The disk hangs if an operation is outstanding for this many checks, during which no write becomes durable.
const MAX_CHECKS_WITHOUT_PROGRESS: u64 = 25;
/// The limit on one operation while others complete, as on a disk with an unreadable region.
const MAX_OPERATION_CHECKS: u64 = 300;
const CHECKS_PER_PROBE: u64 = 3;
/// An operation that all writes wait for also times out early if other writes overtake it in this many checks. Only its
/// file then hangs; a disk that is merely slow completes operations about in order.
const MAX_OVERTAKING_CHECKS: u64 = 5;

/// The subdirectories that a server uses. Any other may be a backup, on another disk.
const WATCHED_SUBDIRECTORIES: [&str; 4] = ["batches", "records", "stripes", "values"];

/// An operation finds its watchdog by its path, because the same code writes backups, whose disk may hang harmlessly.
static WATCHED_DISKS: RwLock<Vec<Weak<WatchedDisk>>> = RwLock::new(Vec::new());

struct WatchedDisk {
    data_directory: PathBuf,
    activity: Mutex<DiskActivity>,
}

#[derive(Default)]
struct DiskActivity {
    check_count: u64,
    /// The `check_count` at the end of the last durable write.
    last_progress: u64,
    /// The number of checks after which a write became durable.
    progress_count: u64,
    operation_count: u64,
    operations: BTreeMap<u64, Operation>,
}

struct Operation {
    path: PathBuf,
    start_check_count: u64,
    start_progress_count: u64,
    blocks_writes: bool,
}

impl WatchedDisk {
    fn find_by_path(path: &Path) -> Option<Arc<Self>> {
        let contains_path = |disk: &Arc<Self>| {
            path.strip_prefix(&disk.data_directory).is_ok_and(|relative| {
                relative.as_os_str().is_empty() || WATCHED_SUBDIRECTORIES.iter().any(|name| relative.starts_with(name))
            })
        };
        WATCHED_DISKS.read().iter().filter_map(Weak::upgrade).find(contains_path)
    }
}

/// Runs `operation`, which accesses `path` and computes little, under the timeouts of the disk that has `path`.
pub fn watch_operation<T>(path: &Path, operation: impl FnOnce() -> T) -> T {
    run_watched(path, false, operation)
}

/// Like [`watch_operation`], for one during which the server can save no write.
pub fn watch_blocking_operation<T>(path: &Path, operation: impl FnOnce() -> T) -> T {
    run_watched(path, true, operation)
}

fn run_watched<T>(path: &Path, blocks_writes: bool, operation: impl FnOnce() -> T) -> T {
    let Some(disk) = WatchedDisk::find_by_path(path) else { return operation() };
    let id = {
        let activity = &mut *disk.activity.lock();
        activity.operation_count += 1;
        let (start_check_count, start_progress_count) = (activity.check_count, activity.progress_count);
        let operation = Operation { path: path.to_owned(), start_check_count, start_progress_count, blocks_writes };
        activity.operations.insert(activity.operation_count, operation);
        activity.operation_count
    };
    let result = operation();
    disk.activity.lock().operations.remove(&id);
    result
}

/// Like [`watch_operation`], for one that ends with an fsync. No cache can complete that, so its success is progress.
pub fn watch_durable_write<T, E>(path: &Path, write: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
    let output = watch_operation(path, write)?;
    if let Some(disk) = WatchedDisk::find_by_path(path) {
        let activity = &mut *disk.activity.lock();
        activity.progress_count += u64::from(activity.last_progress < activity.check_count);
        activity.last_progress = activity.check_count;
    }
    Ok(output)
}

pub struct DiskWatchdog {
    disk: Arc<WatchedDisk>,
    /// The number of checks in a row at which the server was waiting.
    waiting_check_count: u64,
    probe: Option<JoinHandle<()>>,
}

impl DiskWatchdog {
    pub fn new(data_directory: &Path) -> Self {
        let disk = Arc::new(WatchedDisk { data_directory: data_directory.to_owned(), activity: Mutex::default() });
        WATCHED_DISKS.write().push(Arc::downgrade(&disk));
        Self { disk, waiting_check_count: 0, probe: None }
    }

    /// Returns the cause for as long as the disk hangs. It must be called every [`CHECK_INTERVAL`].
    ///
    /// While `is_server_waiting`, it also probes the disk, because a thread may hang in an operation that is not watched.
    pub fn check_disk(&mut self, is_server_waiting: bool) -> Option<String> {
        self.waiting_check_count = if is_server_waiting { self.waiting_check_count + 1 } else { 0 };
        if self.waiting_check_count >= CHECKS_PER_PROBE && self.probe.as_ref().is_none_or(JoinHandle::is_finished) {
            let directory = self.disk.data_directory.clone();
            let thread = std::thread::Builder::new().name("disk-probe".into());
            (self.probe, self.waiting_check_count) = (thread.spawn(move || probe_disk(&directory)).ok(), 0);
        }
        let activity = &mut *self.disk.activity.lock();
        activity.check_count += 1;
        let is_hung = |operation: &&Operation| {
            let age = activity.check_count - operation.start_check_count;
            let is_overtaken = activity.progress_count - operation.start_progress_count >= MAX_OVERTAKING_CHECKS;
            let is_stalled = activity.check_count - activity.last_progress >= MAX_CHECKS_WITHOUT_PROGRESS
                || (operation.blocks_writes && is_overtaken);
            age >= if is_stalled { MAX_CHECKS_WITHOUT_PROGRESS } else { MAX_OPERATION_CHECKS }
        };
        let hung = activity.operations.values().find(is_hung)?;
        Some(format!("an operation on {} does not finish", hung.path.display()))
    }
}

fn probe_disk(directory: &Path) {
    let write_file = || {
        let mut file = tempfile::tempfile_in(directory)?;
        file.write_all(&[0]).and_then(|()| file.sync_data())
    };
    // An operation that fails does not hang, so the server's own writes report such an error.
    if let Err(error) = watch_durable_write(directory, write_file) {
        tracing::debug!(%error, "cannot probe the disk");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operation_times_out_early_only_if_no_write_to_its_disk_becomes_durable() {
        let [data, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let mut watchdog = DiskWatchdog::new(data.path());
        let check_counts = [(&data, &backup), (&data, &data), (&backup, &backup)].map(|(blocked, written)| {
            let is_hung = |check_count: &u64| {
                if check_count.is_multiple_of(20) {
                    watch_durable_write(written.path(), || std::fs::File::open(written)?.sync_all()).unwrap();
                }
                watchdog.check_disk(false).is_some()
            };
            watch_operation(blocked.path(), || (1..400).find(is_hung))
        });
        assert_eq!(check_counts, [Some(MAX_CHECKS_WITHOUT_PROGRESS), Some(MAX_OPERATION_CHECKS), None]);
    }

    #[test]
    fn a_hung_batch_log_times_out_early_on_a_healthy_disk_but_not_on_a_slow_one() {
        let data = tempfile::tempdir().unwrap();
        let mut watchdog = DiskWatchdog::new(data.path());
        let check_counts = [("batches", 3), ("batches", 20), ("usb/stripes", 3)].map(|(name, probe_interval)| {
            let is_hung = |check_count: &u64| {
                if check_count.is_multiple_of(probe_interval) {
                    probe_disk(data.path());
                }
                watchdog.check_disk(false).is_some()
            };
            watch_blocking_operation(&data.path().join(name), || (1..400).find(is_hung))
        });
        assert_eq!(check_counts, [Some(MAX_CHECKS_WITHOUT_PROGRESS), Some(100), None]);
    }
}

//! Keeps the backup of the `backup_dir` setting current, and reports the age of the last backup.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use pallas_net::files::FileError;
use pallas_status::backup::BackupStatus;
use parking_lot::Mutex;

use super::backup::{BackupWriter, read_backup_time};
use super::{CopyError, CopyWriter};

const MIN_INTERVAL: Duration = Duration::from_secs(5);
const MAX_INTERVAL: Duration = Duration::from_secs(300);
/// The interval grows with the size of the last update to keep this average, which spares a flash drive.
const TARGET_BYTES_PER_SECOND: u64 = 20_000;
/// The time after which every stripe of the backup is hashed again.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);

/// The backup thread ends once every clone is dropped.
#[derive(Clone)]
pub struct BackupSchedule {
    data_directory: PathBuf,
    last_error: Arc<Mutex<Option<String>>>,
}

impl BackupSchedule {
    /// Without `backup_directory`, it only reports the backups of `pallas backup`.
    pub fn start(copy: CopyWriter, backup_directory: Option<PathBuf>) -> std::io::Result<Self> {
        let schedule = Self { data_directory: copy.data_directory.clone(), last_error: Arc::default() };
        if let Some(directory) = backup_directory {
            let (directory, last_error) = (std::path::absolute(directory)?, Arc::downgrade(&schedule.last_error));
            std::thread::Builder::new()
                .name("backup".into())
                .spawn(move || run_backups(&copy, &directory, &last_error))?;
        }
        Ok(schedule)
    }

    pub fn get_status(&self) -> BackupStatus {
        let age = read_backup_time(&self.data_directory).and_then(|time| time.elapsed().ok());
        BackupStatus { age_seconds: age.map(|age| age.as_secs()), error: self.last_error.lock().clone() }
    }
}

fn run_backups(copy: &CopyWriter, directory: &Path, last_error: &Weak<Mutex<Option<String>>>) {
    let create_writer = || (BackupWriter::new(&copy.data_directory, directory), Instant::now());
    let (mut writer, mut creation_time) = create_writer();
    while let Some(last_error) = last_error.upgrade() {
        if creation_time.elapsed() >= VERIFICATION_INTERVAL {
            (writer, creation_time) = create_writer();
        }
        let result = require_parent(directory).and_then(|()| writer.update_backup(|| copy.take_snapshot()));
        let (written_bytes, error) = match result {
            Ok(summary) => (summary.written_bytes, None),
            // The server is still rebuilding, which the status reports by itself.
            Err(CopyError::NoHistory(_) | CopyError::Incomplete) => (0, None),
            Err(error) => (0, Some(error.to_string())),
        };
        let previous_error = std::mem::replace(&mut *last_error.lock(), error.clone());
        if let Some(error) = error.filter(|error| Some(error) != previous_error.as_ref()) {
            tracing::warn!(%error, "the backup failed");
        }
        let interval = Duration::from_secs(written_bytes / TARGET_BYTES_PER_SECOND);
        std::thread::sleep(interval.clamp(MIN_INTERVAL, MAX_INTERVAL));
    }
}

/// A missing parent is the mount point of an unplugged disk. Creating it would put the backup on the server's own disk.
fn require_parent(directory: &Path) -> Result<(), CopyError> {
    let parent = directory.parent().unwrap_or(directory);
    Ok(parent.metadata().map(drop).map_err(FileError::wrap("open", parent))?)
}

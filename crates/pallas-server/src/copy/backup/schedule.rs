//! Keeps the backup of the `backup_dir` setting current, and reports the state of the last backup.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use pallas_status::backup::BackupStatus;
use parking_lot::Mutex;

use super::destination::read_backup_time;
use super::label::BackupLabel;
use super::source::BackupSource;
use super::{BackupWriter, Trigger};
use crate::copy::CopyError;

/// Also the interval at which the disk's presence is checked.
const MIN_INTERVAL: Duration = Duration::from_secs(5);
const MAX_INTERVAL: Duration = Duration::from_secs(300);
/// The interval grows with the size of the last update to keep this average, which spares a flash drive.
const TARGET_BYTES_PER_SECOND: u64 = 20_000;

/// The backup thread ends once every clone is dropped.
#[derive(Clone)]
pub struct BackupSchedule {
    data_directory: PathBuf,
    /// The result of the last update. It has no age.
    status: Arc<Mutex<BackupStatus>>,
}

impl BackupSchedule {
    /// Without `backup_directory`, it only reports the backups of `pallas backup`.
    pub fn start(source: BackupSource, backup_directory: Option<PathBuf>) -> std::io::Result<Self> {
        let status = BackupStatus { is_scheduled: backup_directory.is_some(), ..BackupStatus::default() };
        let schedule = Self { data_directory: source.copy.data_directory.clone(), status: Arc::new(status.into()) };
        if let Some(directory) = backup_directory {
            let (directory, status) = (std::path::absolute(directory)?, Arc::downgrade(&schedule.status));
            std::thread::Builder::new()
                .name("backup".into())
                .spawn(move || run_backups(&source, &directory, &status))?;
        }
        Ok(schedule)
    }

    pub fn get_status(&self) -> BackupStatus {
        let age = read_backup_time(&self.data_directory).and_then(|time| time.elapsed().ok());
        BackupStatus { age_seconds: age.map(|age| age.as_secs()), ..self.status.lock().clone() }
    }
}

fn run_backups(source: &BackupSource, directory: &Path, status: &Weak<Mutex<BackupStatus>>) {
    let mut writer = BackupWriter::new(&source.copy.data_directory, directory, Trigger::Schedule);
    while let Some(status) = status.upgrade() {
        let (written_bytes, error) = match writer.copy_running_server(|damaged| source.take_snapshot(damaged)) {
            Ok(summary) => {
                status.lock().is_on_server_disk = summary.is_on_server_disk;
                (summary.written_bytes, None)
            }
            // The server is still rebuilding, which the status reports by itself.
            Err(CopyError::NoHistory(_) | CopyError::Incomplete) => (0, None),
            Err(error) => (0, Some(error.to_string())),
        };
        let previous_error = std::mem::replace(&mut status.lock().error, error.clone());
        if let Some(error) = error.filter(|error| Some(error) != previous_error.as_ref()) {
            tracing::warn!(%error, "the backup failed");
        }
        wait_for_next_update(directory, Duration::from_secs(written_bytes / TARGET_BYTES_PER_SECOND).min(MAX_INTERVAL));
    }
}

/// Returns before the end of `interval` if the disk of `directory` is removed or swapped.
fn wait_for_next_update(directory: &Path, interval: Duration) {
    let (deadline, label) = (Instant::now() + interval, BackupLabel::read(directory).ok());
    std::thread::sleep(MIN_INTERVAL);
    while Instant::now() < deadline && label.is_some() && BackupLabel::read(directory).ok() == label {
        std::thread::sleep(MIN_INTERVAL.min(deadline.saturating_duration_since(Instant::now())));
    }
}

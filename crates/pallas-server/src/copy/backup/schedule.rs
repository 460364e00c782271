//! Keeps the backup of the `backup_dir` setting current, and reports the state of the last backup.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use pallas_server_core::BackupRecord;
use pallas_status::backup::BackupStatus;
use pallas_status::report::convert_to_unix_time;
use parking_lot::Mutex;

use super::destination::read_backup_time;
use super::source::{BackupSource, exchange_destinations};
use super::{BackupWriter, Trigger};
use crate::copy::backup_label::BackupLabel;
use crate::copy::offsite::OffsiteSchedule;
use crate::copy::{CopyError, CopyWriter};
use crate::handle::{ServerHandle, ServerStopped};

/// Also the interval at which the disk's presence is checked.
const MIN_INTERVAL: Duration = Duration::from_secs(5);
const MAX_INTERVAL: Duration = Duration::from_secs(300);
/// The interval grows with the size of the last update to keep this average, which spares a flash drive.
const TARGET_BYTES_PER_SECOND: u64 = 20_000;
/// A server cannot read its erasures until it has ingested its stripes. The checkpoints outlast a wait of this duration.
const MAX_UNKNOWN_ERASURES_DURATION: Duration = Duration::from_secs(10 * 60);
const NOTES_INTERVAL: Duration = Duration::from_secs(2);
const MAX_CLOCK_STEP_SECONDS: u64 = 600;

/// The backup thread ends once every clone is dropped.
#[derive(Clone)]
pub struct BackupSchedule {
    copy: CopyWriter,
    server: ServerHandle,
    started_at: Instant,
    offsite: Option<OffsiteSchedule>,
    /// The result of the last update. It has no age.
    status: Arc<Mutex<BackupStatus>>,
}

impl BackupSchedule {
    /// Without `backup_directory`, it only reports the backups of `pallas backup`.
    pub fn start(
        source: BackupSource,
        backup_directory: Option<PathBuf>,
        offsite: Option<OffsiteSchedule>,
    ) -> std::io::Result<Self> {
        let status = BackupStatus { is_scheduled: backup_directory.is_some(), ..BackupStatus::default() };
        let schedule = Self {
            copy: source.copy.clone(),
            server: source.server.clone(),
            started_at: Instant::now(),
            offsite,
            status: Arc::new(status.into()),
        };
        if let Some(directory) = backup_directory {
            let (directory, status) = (std::path::absolute(directory)?, Arc::downgrade(&schedule.status));
            std::thread::Builder::new()
                .name("backup".into())
                .spawn(move || run_backups(&source, &directory, &status))?;
        }
        tokio::spawn(schedule.clone().update_site_notes_periodically());
        Ok(schedule)
    }

    pub async fn get_status(&self) -> Result<BackupStatus, ServerStopped> {
        let ((own, site), now) = (self.update_site_notes().await?, convert_to_unix_time(SystemTime::now()));
        let is_future = |time: u64| time > now + MAX_CLOCK_STEP_SECONDS;
        let get_age = |record: BackupRecord| {
            record.unix_time.filter(|&time| !is_future(time)).map(|time| now.saturating_sub(time))
        };
        Ok(BackupStatus {
            age_seconds: get_age(own),
            unprotected_seconds: get_age(site).or(own.is_scheduled.then(|| self.started_at.elapsed().as_secs())),
            has_stopped: site.is_scheduled && !own.is_scheduled,
            unsalvaged_state_count: self.copy.get_unsalvaged_state_count(),
            is_future_dated: site.unix_time.is_some_and(is_future),
            offsite: self.offsite.as_ref().map(OffsiteSchedule::get_status),
            ..self.status.lock().clone()
        })
    }

    /// Returns this server's record, and the site's, which may be that of an earlier server.
    async fn update_site_notes(&self) -> Result<(BackupRecord, BackupRecord), ServerStopped> {
        let has_directory = self.status.lock().is_scheduled;
        // The off-site backup counts as the site's backup, but must not hide an outdated `backup_dir`.
        let offsite_time = self.offsite.as_ref().and_then(OffsiteSchedule::get_current_time).filter(|_| !has_directory);
        let unix_time = read_backup_time(&self.copy.data_directory).max(offsite_time).map(convert_to_unix_time);
        let own = BackupRecord { is_scheduled: has_directory || self.offsite.is_some(), unix_time };
        let site =
            self.server.call(move |server, _| server.update_site_notes(convert_to_unix_time(SystemTime::now()), own));
        Ok((own, site.await?))
    }

    async fn update_site_notes_periodically(self) {
        while self.update_site_notes().await.is_ok()
            && exchange_destinations(&self.server, &self.copy.data_directory).await.is_ok()
        {
            tokio::time::sleep(NOTES_INTERVAL).await;
        }
    }
}

fn run_backups(source: &BackupSource, directory: &Path, status: &Weak<Mutex<BackupStatus>>) {
    let mut writer = BackupWriter::new(&source.copy.data_directory, directory, Trigger::Schedule);
    let mut erasures_known_at = Instant::now();
    let mut take_snapshot = |damaged_stripes| {
        let mut snapshot = source.take_snapshot(damaged_stripes)?;
        if snapshot.erasure_digest.is_some() {
            erasures_known_at = Instant::now();
        } else if erasures_known_at.elapsed() < MAX_UNKNOWN_ERASURES_DURATION {
            snapshot.erasure_digest = BackupLabel::read(directory).ok().and_then(|label| label.erasure_digest);
        }
        Ok(snapshot)
    };
    while let Some(status) = status.upgrade() {
        let (written_bytes, error) = match writer.copy_running_server(&mut take_snapshot) {
            Ok(summary) => {
                let mut status = status.lock();
                (status.is_on_server_disk, status.is_in_memory) = (summary.is_on_server_disk, summary.is_in_memory);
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

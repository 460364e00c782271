//! Writes and verifies backups. Neither needs the site's key.
//!
//! A value file is written after its stripes, and older files are deleted after that, so a backup that is interrupted at
//! any point still holds its previous state.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;
use std::time::{Duration, SystemTime};

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_net::DataDirectory;
use pallas_net::files::{self, FileError};
use pallas_server_core::local_copy::list_retained_stripes;
use serde::Serialize;

use super::high_water_mark::HighWaterMark;
use super::value_file::{ValueDirectory, ValueFile};
use super::{CopyError, CopySnapshot};
use crate::archive::{FileId, StripeFiles};

/// A running server deletes the stripes of a manifest that it has replaced. Each attempt keeps what it has copied.
const MAX_ATTEMPT_COUNT: usize = 20;

/// In the data directory. It holds the start of the last complete backup, in seconds since 1970.
const BACKUP_TIME_FILE: &str = "last-backup";

#[derive(Debug, Default, Serialize)]
pub struct BackupSummary {
    pub sealed_position: WritePosition,
    /// `None` if the writes of the unsealed batches could not be counted, for lack of the key.
    pub last_position: Option<WritePosition>,
    pub stripe_count: usize,
    pub written_bytes: u64,
}

impl BackupSummary {
    fn new(newest: &ValueFile, written_bytes: u64) -> Self {
        let summary = &newest.summary;
        let (sealed_position, stripe_count) = (summary.sealed_position, summary.stripes.required.len());
        Self { sealed_position, last_position: summary.last_write, stripe_count, written_bytes }
    }
}

pub struct BackupWriter<'a> {
    data_directory: &'a Path,
    output_directory: &'a Path,
    /// The stripes of the backup that this writer has written or hashed. It replaces any other that is damaged.
    verified_stripes: BTreeSet<Hash>,
    written_bytes: u64,
}

impl<'a> BackupWriter<'a> {
    pub fn new(data_directory: &'a Path, output_directory: &'a Path) -> Self {
        Self { data_directory, output_directory, verified_stripes: BTreeSet::new(), written_bytes: 0 }
    }

    /// Brings the backup up to the state that `take_snapshot` returns.
    pub fn update_backup<Error: From<CopyError>>(
        &mut self,
        mut take_snapshot: impl FnMut() -> Result<CopySnapshot, Error>,
    ) -> Result<BackupSummary, Error> {
        let (start_time, mut attempt_count) = (SystemTime::now(), 1);
        self.written_bytes = 0;
        let summary = loop {
            match self.write_snapshot(take_snapshot()?) {
                Err(CopyError::DamagedStripe { .. }) if attempt_count < MAX_ATTEMPT_COUNT => attempt_count += 1,
                result => break result?,
            }
        };
        record_backup_time(self.data_directory, start_time);
        Ok(summary)
    }

    fn write_snapshot(&mut self, mut snapshot: CopySnapshot) -> Result<BackupSummary, CopyError> {
        let output = self.output_directory;
        snapshot.attach_batches(None);
        let newest = snapshot.values.last().ok_or_else(|| CopyError::NoHistory(self.data_directory.into()))?;
        if !newest.summary.is_complete {
            return Err(CopyError::Incomplete);
        }
        let mark = check_mark(snapshot.mark, &snapshot.values, self.data_directory)?;
        if snapshot.is_batch_log_damaged || mark.exceeds_attached_batches(newest) {
            return Err(CopyError::DamagedBatchLog(self.data_directory.into()));
        }
        if DataDirectory::is_bound(output) {
            return Err(CopyError::OutputIsDataDirectory(output.into()));
        }
        files::create_private_directory(output)?;
        let _lock = lock_directory(output, File::lock)?;
        let mut values = ValueDirectory::read(output);
        let is_known = |file: &ValueFile| snapshot.values.iter().any(|own| own.summary.genesis == file.summary.genesis);
        if values.values.last().is_some_and(|file| !is_known(file)) {
            return Err(CopyError::OtherHistory(output.into()));
        }
        let stripes = StripeFiles::open(output).map_err(FileError::wrap("open the stripes of", output))?;
        self.copy_stripes(&snapshot, &stripes)?;
        for file in &snapshot.values {
            self.written_bytes += values.write_value(file.clone(), false)?;
        }
        self.written_bytes += mark.with_values(&values.values).write_durably(output)?;
        values.remove_superseded_values()?;
        let retained = values.list_retained_stripes();
        stripes.retain_stripes(&retained).map_err(FileError::wrap("delete old stripes of", output))?;
        Ok(BackupSummary::new(newest, self.written_bytes))
    }

    /// Copies every readable stripe, then fails if the newest value needs another.
    fn copy_stripes(&mut self, snapshot: &CopySnapshot, target: &StripeFiles) -> Result<(), CopyError> {
        let wrap_error = || FileError::wrap("write stripes to", self.output_directory);
        let source = StripeFiles::open_seed(self.data_directory);
        self.verified_stripes = &self.verified_stripes & &target.list_inventory().map_err(wrap_error())?.stripes;
        let listed = list_retained_stripes(snapshot.values.iter().map(|file| &file.summary));
        for hash in &listed - &self.verified_stripes {
            if target.read_verified_stripe(hash).is_none() {
                let Some(stripe) = source.read_verified_stripe(hash) else { continue };
                target.write_file(FileId::Stripe(hash), &stripe).map_err(wrap_error())?;
                self.written_bytes += stripe.len() as u64;
            }
            self.verified_stripes.insert(hash);
        }
        target.sync_directory().map_err(wrap_error())?;
        let mut required = snapshot.values.last().into_iter().flat_map(|newest| &newest.summary.stripes.required);
        match required.find(|hash| !self.verified_stripes.contains(hash)) {
            Some(&hash) => Err(CopyError::DamagedStripe { directory: self.data_directory.into(), hash }),
            None => Ok(()),
        }
    }
}

/// Checks every value file of the backup in `directory` by its checksum, and every stripe by its hash.
pub fn verify_backup(directory: &Path) -> Result<BackupSummary, CopyError> {
    let _lock = lock_for_reading(directory)?;
    let ValueDirectory { values, damaged_paths, .. } = ValueDirectory::read(directory);
    if let Some(path) = damaged_paths.into_iter().next() {
        return Err(CopyError::DamagedValue(path));
    }
    let newest = values.iter().rfind(|file| file.summary.is_complete);
    let newest = newest.ok_or_else(|| CopyError::NoHistory(directory.into()))?;
    check_mark(HighWaterMark::read(directory), &values, directory)?;
    let stripes = StripeFiles::open_seed(directory);
    let mut hashes = stripes.list_inventory().map_err(FileError::wrap("list the stripes of", directory))?.stripes;
    hashes.extend(&newest.summary.stripes.required);
    match hashes.into_iter().find(|&hash| stripes.read_verified_stripe(hash).is_none()) {
        Some(hash) => Err(CopyError::DamagedStripe { directory: directory.into(), hash }),
        None => Ok(BackupSummary::new(newest, 0)),
    }
}

/// Returns `mark` if it is readable and `values` includes the value that it names.
fn check_mark(mark: Option<HighWaterMark>, values: &[ValueFile], directory: &Path) -> Result<HighWaterMark, CopyError> {
    let mark = mark.ok_or_else(|| CopyError::UnreadableMark(directory.into()))?;
    if mark.exceeds_values(values) { Err(CopyError::MissingValue(directory.into())) } else { Ok(mark) }
}

/// Keeps writers out of a backup or a stopped server's data directory until the result is dropped.
pub fn lock_for_reading(directory: &Path) -> Result<File, CopyError> {
    if !DataDirectory::is_bound(directory) {
        return Ok(lock_directory(directory, File::lock_shared)?);
    }
    let handle = File::open(directory).map_err(FileError::wrap("open", directory))?;
    match handle.try_lock_shared() {
        Err(std::fs::TryLockError::WouldBlock) => Err(CopyError::InUse(directory.into())),
        _ => Ok(handle),
    }
}

/// Some network file systems have no locks. A backup on one works without.
fn lock_directory(directory: &Path, lock: fn(&File) -> std::io::Result<()>) -> Result<File, FileError> {
    let handle = File::open(directory).map_err(FileError::wrap("open", directory))?;
    if let Err(error) = lock(&handle) {
        tracing::debug!(%error, path = %directory.display(), "cannot lock the backup directory");
    }
    Ok(handle)
}

fn record_backup_time(data_directory: &Path, time: SystemTime) {
    let seconds = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    if let Err(error) = files::replace_file(&data_directory.join(BACKUP_TIME_FILE), seconds.to_string().as_bytes()) {
        tracing::warn!(%error, "the status will not show the age of this backup");
    }
}

pub(super) fn read_backup_time(data_directory: &Path) -> Option<SystemTime> {
    let seconds = std::fs::read_to_string(data_directory.join(BACKUP_TIME_FILE)).ok()?.parse().ok()?;
    SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(seconds))
}

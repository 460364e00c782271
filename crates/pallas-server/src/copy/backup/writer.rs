//! Brings a backup up to a snapshot of the server's disk.
//!
//! A value file is written after its stripes, and older files are deleted after that, so a backup that is interrupted at
//! any point still holds its previous state.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use pallas_codec::hash::Hash;
use pallas_net::files::FileError;

use super::BackupSummary;
use super::destination::{Destination, Trigger, record_backup_time, record_old_states};
use super::directory::BackupDirectory;
use super::stripe_checks::StripeChecks;
use crate::archive::StripeFiles;
use crate::copy::transfer::read_earlier_stripes;
use crate::copy::{CopyError, CopyGap, CopySnapshot, count_earlier_states};

/// How long a running server may take to pull one of its damaged stripes from the devices.
pub(in crate::copy) const REPAIR_TIMEOUT: Duration = Duration::from_secs(20);
pub(in crate::copy) const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct BackupWriter<'a> {
    data_directory: &'a Path,
    output_directory: &'a Path,
    trigger: Trigger,
    checks: StripeChecks,
    /// The stripes that are not intact in the backup, and that the last attempt has not copied.
    unavailable_stripes: BTreeSet<Hash>,
    written_bytes: u64,
}

impl<'a> BackupWriter<'a> {
    pub fn new(data_directory: &'a Path, output_directory: &'a Path, trigger: Trigger) -> Self {
        let (checks, unavailable_stripes) = (StripeChecks::new(), BTreeSet::new());
        Self { data_directory, output_directory, trigger, checks, unavailable_stripes, written_bytes: 0 }
    }

    pub fn copy_stopped_server(&mut self) -> Result<BackupSummary, CopyError> {
        self.written_bytes = 0;
        self.write_snapshot(SystemTime::now(), CopySnapshot::read_directory(self.data_directory, None)?)
    }

    /// `take_snapshot` receives the stripes that the server could not supply. It has either deleted them together with
    /// their manifest, or must pull them again. Each attempt keeps what it has copied.
    pub fn copy_running_server<Error: From<CopyError>>(
        &mut self,
        mut take_snapshot: impl FnMut(BTreeSet<Hash>) -> Result<CopySnapshot, Error>,
    ) -> Result<BackupSummary, Error> {
        self.written_bytes = 0;
        let mut progress_at = Instant::now();
        self.unavailable_stripes.clear();
        loop {
            let unavailable = self.unavailable_stripes.clone();
            match self.write_snapshot(SystemTime::now(), take_snapshot(unavailable.clone())?) {
                Err(CopyError::DamagedStripe { .. }) if unavailable != self.unavailable_stripes => {
                    progress_at = Instant::now();
                }
                Err(CopyError::DamagedStripe { .. }) if progress_at.elapsed() < REPAIR_TIMEOUT => {
                    std::thread::sleep(REPAIR_POLL_INTERVAL);
                }
                result => return Ok(result?),
            }
        }
    }

    fn write_snapshot(&mut self, time: SystemTime, mut snapshot: CopySnapshot) -> Result<BackupSummary, CopyError> {
        let destination = Destination::identify_directory(
            self.data_directory,
            self.output_directory,
            self.trigger,
            snapshot.lacks_site_destinations,
        )?;
        // The source may itself be a backup, whose checkpoints are not copied.
        for index in (0..snapshot.values.len()).rev() {
            if snapshot.values[index].is_superseded_by(&snapshot.values[index + 1..], &BTreeSet::new()) {
                snapshot.values.remove(index);
            }
        }
        let newest = snapshot.get_restorable_value(self.data_directory)?;
        let mut backup = BackupDirectory::open(self.output_directory, &snapshot)?;
        if snapshot.has_unchecked_batches && backup.has_other_batches(newest) {
            let gaps = vec![CopyGap::TruncatedTail(newest.summary.sealed_position)];
            return Err(CopyError::IncompleteSource { directory: self.data_directory.into(), gaps });
        }
        destination.record_use(self.data_directory);

        let mut result = self.write_state(&mut backup, &snapshot);
        if is_disk_full(&result) {
            backup.remove_checkpoints(&snapshot, &self.unavailable_stripes)?;
            result = self.write_state(&mut backup, &snapshot);
        }
        let earlier_state_count = count_earlier_states(&backup.values.values);
        record_old_states(self.data_directory, destination.path, earlier_state_count > 0 || is_disk_full(&result));
        if is_disk_full(&result) {
            let missing_bytes = backup.sum_missing_bytes(&snapshot, &StripeFiles::open_seed(self.data_directory));
            let (directory, has_erased_values) = (self.output_directory.into(), backup.has_erased_values(&snapshot));
            return Err(CopyError::BackupDiskFull { directory, missing_bytes, has_erased_values });
        }
        result?;
        backup.require_same_directory()?;
        record_backup_time(self.data_directory, time);
        Ok(BackupSummary {
            written_bytes: self.written_bytes,
            is_on_server_disk: destination.is_on_server_disk,
            is_in_memory: destination.is_in_memory,
            earlier_state_count,
            ..BackupSummary::new(newest)
        })
    }

    fn write_state(&mut self, backup: &mut BackupDirectory, snapshot: &CopySnapshot) -> Result<(), CopyError> {
        self.copy_stripes(&(&snapshot.list_retained_stripes() | &backup.values.list_retained_stripes()), backup)?;
        let required = &snapshot.find_newest_complete_value(self.data_directory)?.summary.stripes.required;
        if let Some(&hash) = self.unavailable_stripes.intersection(required).next() {
            return Err(CopyError::DamagedStripe { directory: self.data_directory.into(), hash });
        }
        self.written_bytes += backup.commit_state(snapshot, &self.unavailable_stripes)?;
        let expected = &read_earlier_stripes(self.data_directory) & &snapshot.list_retained_stripes();
        let absent = &self.unavailable_stripes - &expected;
        self.written_bytes += backup.record_earlier_stripes(&absent)?;
        match self.unavailable_stripes.difference(&absent).next() {
            Some(&hash) => Err(CopyError::LostEarlierStripe { directory: self.data_directory.into(), hash }),
            None => Ok(()),
        }
    }

    /// Copies each stripe of `listed` that is not intact in `backup`, if the server has it.
    fn copy_stripes(&mut self, listed: &BTreeSet<Hash>, backup: &BackupDirectory) -> Result<(), CopyError> {
        let wrap_error = || FileError::wrap("write stripes to", self.output_directory);
        let (source, target) = (StripeFiles::open_seed(self.data_directory), &backup.stripes);
        let mut file_count = target.list_inventory().map_err(wrap_error())?.stripes.len();
        self.checks.expire_checks(listed);
        self.unavailable_stripes =
            listed.iter().copied().filter(|&hash| !self.checks.is_intact(target, hash)).collect();
        for hash in self.unavailable_stripes.clone() {
            let Some(stripe) = source.read_verified_stripe(hash) else { continue };
            target.write_backup_stripe(hash, &stripe, file_count).map_err(wrap_error())?;
            self.written_bytes += stripe.len() as u64;
            file_count += 1;
            if !self.checks.is_intact(target, hash) {
                return Err(CopyError::FaultyDisk(self.output_directory.into()));
            }
            self.unavailable_stripes.remove(&hash);
        }
        Ok(target.sync_directories().map_err(wrap_error())?)
    }
}

fn is_disk_full(result: &Result<(), CopyError>) -> bool {
    let Err(CopyError::File(error)) = result else { return false };
    pallas_net::files::is_disk_full(&error.cause)
}

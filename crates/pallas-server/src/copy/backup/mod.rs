//! Writes and verifies backups. Neither needs the site's key.

mod checkpoints;
mod destination;
mod directory;
pub(crate) mod schedule;
pub(crate) mod source;
mod stripe_checks;
#[cfg(test)]
mod tests;
mod verification;
mod writer;

use std::fs::File;
use std::path::Path;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_net::DataDirectory;
use pallas_net::files::FileError;
use serde::Serialize;

pub(super) use self::destination::{BACKUP_TIME_FILE, Destination, record_backup_time, record_old_states};
pub use self::destination::{Trigger, list_backups_with_old_states};
pub(super) use self::verification::summarize_verified_state;
pub use self::verification::verify_backup;
pub use self::writer::BackupWriter;
pub(super) use self::writer::{REPAIR_POLL_INTERVAL, REPAIR_TIMEOUT};
use super::CopyError;
use super::value_file::ValueFile;
use crate::archive::StripeFiles;

pub const PARTIAL_TRANSFER_WARNING: &str =
    "warning: this copy has only part of the backup's newest state, so an older state is used; repeat the transfer";
pub const EARLIER_STATES_WARNING: &str = "warning: this copy keeps states from before a forced recovery, which may have \
    erased values, and writes that its newest state lacks; a server with this copy as --seed-dir salvages those writes";

#[derive(Debug, Default, Serialize)]
pub struct BackupSummary {
    pub sealed_position: WritePosition,
    /// `None` if the writes of the unsealed batches could not be counted, for lack of the key.
    pub last_position: Option<WritePosition>,
    pub stripe_count: usize,
    pub written_bytes: u64,
    /// Whether the directory is a file copy of a backup, and has only some files of a newer state.
    pub is_partial_transfer: bool,
    /// Whether the update wrote to the file system of the data directory or of the operating system.
    pub is_on_server_disk: bool,
    /// Whether the update wrote to a tmpfs or a ramfs.
    pub is_in_memory: bool,
    /// The number of states from before a forced recovery that the backup keeps.
    pub earlier_state_count: usize,
}

impl BackupSummary {
    pub(super) fn new(ValueFile { summary, .. }: &ValueFile) -> Self {
        let (sealed_position, stripe_count) = (summary.sealed_position, summary.stripes.required.len());
        Self { sealed_position, last_position: summary.last_write, stripe_count, ..Self::default() }
    }

    pub fn format_end(&self) -> String {
        match self.last_position {
            Some(position) => position.0.to_string(),
            None => format!("{}, and the unsealed writes after it", self.sealed_position.0),
        }
    }
}

pub fn has_intact_stripe(directory: &Path, hash: Hash) -> bool {
    StripeFiles::open_seed(directory).verify_on_disk(hash).unwrap_or(false)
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

//! Checks that a backup can be restored.

use std::io::ErrorKind;
use std::path::Path;

use pallas_net::files::FileError;

use super::{BackupSummary, lock_for_reading};
use crate::archive::StripeFiles;
use crate::copy::backup_label::{self, BackupLabel};
use crate::copy::checked_file::ReadError;
use crate::copy::{CopyError, CopySnapshot};

/// Checks every value file of the backup in `directory` by its checksum, and every stripe of a value by its hash.
pub fn verify_backup(directory: &Path) -> Result<BackupSummary, CopyError> {
    let _lock = lock_for_reading(directory)?;
    match BackupLabel::read(directory) {
        Err(ReadError::Damaged) => return Err(CopyError::DamagedFile(directory.join(backup_label::FILE_NAME))),
        Err(ReadError::Unreadable(error)) => return Err(error.into()),
        Ok(_) | Err(ReadError::Missing) => {}
    }
    let snapshot = CopySnapshot::read_directory(directory, None)?;
    if let Some(path) = snapshot.damaged_values.first() {
        return Err(CopyError::DamagedFile(path.clone()));
    }
    let newest = snapshot.values.iter().rfind(|file| file.summary.is_complete);
    let newest = newest.ok_or_else(|| CopyError::NoHistory(directory.into()))?;
    snapshot.check_mark(directory)?;
    let stripes = StripeFiles::open_seed(directory);
    let present = stripes.list_inventory().map_err(FileError::wrap("list the stripes of", directory))?.stripes;
    let mut hashes = &present & &snapshot.list_retained_stripes();
    hashes.extend(&newest.summary.stripes.required);
    for hash in hashes {
        match stripes.verify_on_disk(hash) {
            Ok(true) => {}
            Err(error) if error.kind() != ErrorKind::NotFound => {
                return Err(FileError::wrap("read a stripe of", directory)(error).into());
            }
            _ => return Err(CopyError::DamagedStripe { directory: directory.into(), hash }),
        }
    }
    Ok(BackupSummary { is_partial_transfer: snapshot.is_partial_transfer, ..BackupSummary::new(newest) })
}

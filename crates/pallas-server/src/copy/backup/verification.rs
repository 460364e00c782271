//! Checks that a backup can be restored.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;

use pallas_codec::hash::Hash;
use pallas_net::files::FileError;

use super::{BackupSummary, lock_for_reading};
use crate::archive::StripeFiles;
use crate::copy::checked_file::{ReadError, read_checked_file};
use crate::copy::transfer::{list_transfer_files, read_earlier_stripes};
use crate::copy::{CopyError, CopySnapshot, backup_label, list_stripes};

/// Checks every small file of the backup in `directory` by its checksum, every stripe of a value by its hash, and that the
/// newest state has every write.
pub fn verify_backup(directory: &Path) -> Result<BackupSummary, CopyError> {
    let _lock = lock_for_reading(directory)?;
    let snapshot = CopySnapshot::read_directory(directory, None)?;
    let (stripes, present) = (StripeFiles::open_seed(directory), list_stripes(directory)?);
    let (mut intact, mut damaged) = (BTreeSet::new(), None);
    let retained = snapshot.list_retained_stripes();
    for &hash in present.intersection(&retained) {
        match stripes.verify_on_disk(hash) {
            Ok(true) => _ = intact.insert(hash),
            Err(error) if error.kind() != ErrorKind::NotFound => {
                return Err(FileError::wrap("read a stripe of", directory)(error).into());
            }
            _ => damaged = Some(hash),
        }
    }
    let summary = match summarize_verified_state(&snapshot, directory, &intact) {
        Err(error @ CopyError::IncompleteBackup { .. }) => return Err(error),
        result => result,
    };
    if let Some(path) = snapshot.damaged_values.first() {
        return Err(CopyError::DamagedFile(path.clone()));
    }
    if let Some(hash) = damaged {
        return Err(CopyError::DamagedStripe { directory: directory.into(), hash });
    }
    for path in list_transfer_files(directory)?.into_iter().chain([directory.join(backup_label::FILE_NAME)]) {
        match read_checked_file(&path) {
            Err(ReadError::Damaged) => return Err(CopyError::DamagedFile(path)),
            Err(ReadError::Unreadable(error)) => return Err(error.into()),
            Ok(_) | Err(ReadError::Missing) => {}
        }
    }
    let summary = summary?;
    if let Some(&hash) = (&retained - &intact).intersection(&read_earlier_stripes(directory)).next() {
        return Err(CopyError::LostEarlierStripe { directory: directory.into(), hash });
    }
    Ok(summary)
}

/// Fails unless the newest state of `snapshot` has every write, given the `intact` stripes of `directory`.
pub(in crate::copy) fn summarize_verified_state(
    snapshot: &CopySnapshot,
    directory: &Path,
    intact: &BTreeSet<Hash>,
) -> Result<BackupSummary, CopyError> {
    let newest = snapshot.find_newest_complete_value(directory)?;
    let gaps = snapshot.list_gaps_of(newest, newest.summary.stripes.required.difference(intact).count());
    if !gaps.is_empty() {
        let restorable = snapshot.iter_newest_branch().find(|file| file.has_all_stripes(intact));
        let restorable = restorable.map(|file| Box::new(BackupSummary::new(file)));
        return Err(CopyError::IncompleteBackup { directory: directory.into(), gaps, restorable });
    }
    // A later epoch may have discarded some of the batches.
    let tail = &snapshot.find_tail_value(newest).summary;
    Ok(BackupSummary {
        last_position: tail.last_write.filter(|_| tail.version.epoch == newest.summary.version.epoch),
        is_partial_transfer: snapshot.is_partial_transfer,
        earlier_state_count: snapshot.count_earlier_states(),
        ..BackupSummary::new(newest)
    })
}

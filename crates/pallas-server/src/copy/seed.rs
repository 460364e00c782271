//! Reads the seed directory: a backup, or the data directory of another server.

use std::collections::BTreeSet;
use std::path::Path;

use pallas_codec::keyring::Keyring;

use super::batch_log::read_without_changes;
use super::list_stripes;
use super::transfer::{exclude_truncated_stripes, is_transferred_backup};
use super::value_directory::ValueDirectory;
use super::value_file::ValueFile;
use crate::seed_reads::{STATE_TIMEOUT, read_with_timeout};

/// Returns the values of `directory` that an election may adopt. The partial states of a transfer are only salvaged, which
/// saves a round of the forced recovery.
pub(super) fn read_seed_bases(directory: &Path, keyring: &Keyring) -> Vec<ValueFile> {
    let keyring = keyring.clone();
    read_with_timeout(directory, STATE_TIMEOUT, move |directory| read_bases(directory, &keyring)).unwrap_or_default()
}

fn read_bases(directory: &Path, keyring: &Keyring) -> Vec<ValueFile> {
    let mut values = ValueDirectory::read(directory);
    match values.require_readable().and_then(|()| list_stripes(directory)) {
        Ok(mut present_stripes) if is_transferred_backup(directory) => {
            exclude_truncated_stripes(directory, &values.values, keyring, &mut present_stripes);
            values.ignore_partial_states(None, &present_stripes);
        }
        Ok(_) => {}
        Err(error) => tracing::warn!(%error, "cannot read all of the seed directory"),
    }
    values.values
}

/// Returns the values of `directory` with their batches, oldest first. Its checkpoints are included, because any stripe
/// may be damaged. A batch log without values is returned as a quarantine.
pub(super) fn read_seed_states(directory: &Path) -> Vec<ValueFile> {
    read_with_timeout(directory, STATE_TIMEOUT, read_states).unwrap_or_default()
}

fn read_states(directory: &Path) -> Vec<ValueFile> {
    let mut values = ValueDirectory::read(directory);
    values.values.retain(|file| !file.is_quarantine());
    match read_without_changes(directory) {
        Ok((rows, _)) if !rows.is_empty() => {
            if values.values.is_empty() {
                values.values.push(ValueFile::create_quarantine(BTreeSet::new(), BTreeSet::new()));
            }
            let newest_first = values.values.iter_mut().rev().enumerate();
            for (_, file) in newest_first.filter(|(index, file)| *index == 0 || file.summary.last_write.is_none()) {
                file.batches.extend(rows.iter().map(|row| row.batch.clone()));
            }
        }
        Ok(_) => {}
        Err(error) => tracing::warn!(%error, "cannot read the batches of the seed directory"),
    }
    values.values
}

//! Moves the files of another history, such as a training run, out of a data directory's copy (rule C5).
//!
//! Epochs, batch positions and the first batch's predecessor repeat in each history, so its files would pass as current.

use std::path::Path;

use pallas_codec::hash::Hash;
use pallas_net::files::{self, FileError};

use super::backup::BACKUP_TIME_FILE;
use super::value_directory::ValueDirectory;
use super::value_file::ValueFile;
use super::{batch_log, high_water_mark, sync_directory};
use crate::archive::StripeFiles;

/// Has one copy for each history, named by its genesis hash.
const DIRECTORY_NAME: &str = "other-histories";

/// Moves those of `values` that do not belong to `genesis`, with their stripes and batches. The batch log must be closed.
/// The value files are deleted last, so that the next call finishes an interrupted move.
pub(super) fn move_other_histories(
    directory: &Path,
    values: &mut ValueDirectory,
    genesis: Hash,
) -> Result<(), FileError> {
    while let Some(newest) = values.values.iter().rfind(|file| file.is_foreign_to(genesis)) {
        let other_genesis = newest.summary.genesis;
        let is_moved = |file: &ValueFile| file.summary.genesis == other_genesis;
        let target = directory.join(DIRECTORY_NAME).join(other_genesis.to_string());
        tracing::warn!(path = %target.display(), "moving the files of another history of the site");
        let mut moved_values = ValueDirectory::read(&target);
        moved_values.create_directory()?;
        for file in values.values.iter().filter(|file| is_moved(file)) {
            moved_values.write_value(file.clone(), false)?;
        }
        let (source, hashes) = (StripeFiles::open_seed(directory), moved_values.list_retained_stripes());
        let result = StripeFiles::open(&target).and_then(|stripes| source.move_stripes(&hashes, &stripes));
        result.map_err(FileError::wrap("move stripes to", &target))?;

        // Release 0.3.0 stored both histories in one copy, whose batch log belongs to the one that it served last.
        let owns_batch_log = values.values.iter().all(|file| file.summary.genesis != genesis);
        let log_names = batch_log::list_directory_names().into_iter().filter(|_| owns_batch_log);
        for name in log_names.chain([high_water_mark::FILE_NAME.into(), BACKUP_TIME_FILE.into()]) {
            move_entry(&directory.join(&name), &target.join(&name))?;
        }
        [&target, directory].into_iter().try_for_each(sync_directory)?;
        values.remove_values(is_moved)?;
    }
    Ok(())
}

/// Does nothing if `source` is absent. An existing `target`, from an earlier move of the same history, is renamed.
fn move_entry(source: &Path, target: &Path) -> Result<(), FileError> {
    let rename_entries = || {
        if source.try_exists()? {
            let renamed = target.with_added_extension(format!("{:016x}", rand::random::<u64>()));
            files::ignore_not_found(std::fs::rename(target, renamed))?;
            std::fs::rename(source, target)?;
        }
        Ok(())
    };
    rename_entries().map_err(FileError::wrap("move", source))
}

//! Backups that another program has copied, perhaps slowly or only in part.
//!
//! Such a program reads the file `high-water-mark` long before or after it lists the values. But it lists a directory
//! before its subdirectories. So each state has a *state mark* at the top level, under a name of its own, and a finished
//! transfer has all files of each state whose mark it has.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_codec::versioned::Format;
use pallas_net::DataDirectory;
use pallas_net::files::{self, FileError};
use pallas_server_core::local_copy::LocalManifest;

use super::backup_label::BackupLabel;
use super::batch_log;
use super::checked_file::{append_checksum, decode_checked_file, replace_if_changed};
use super::high_water_mark::HighWaterMark;
use super::value_file::{ValueFile, ValueName};
use crate::archive::StripeFiles;

const MARK_SUFFIX: &str = ".mark";
/// Lists the states that the backup keeps. The directory sorts last, so `rsync` copies the file at the end of a transfer.
const INDEX_DIRECTORY: &str = "versions";
const INDEX_FILE: &str = "index";
const INDEX_FORMAT: Format = Format::new("the index of a backup", 1);
const EARLIER_STRIPES_FILE: &str = "earlier-stripes";
const EARLIER_STRIPES_FORMAT: Format = Format::new("the earlier stripes of a backup", 1);

/// Writes `mark` for the newest of `values`, which must be durable, and deletes the marks of all states but `values`.
/// Returns the number of bytes written.
pub(super) fn write_state_marks(directory: &Path, values: &[ValueFile], mark: HighWaterMark) -> Result<u64, FileError> {
    let names = BTreeSet::from_iter(values.iter().map(ValueFile::get_name));
    let Some(&newest) = names.last() else { return Ok(0) };
    let written_bytes = replace_if_changed(&get_mark_path(directory, newest), &mark.encode())?;
    for path in list_marked_states(directory)?.difference(&names).map(|&name| get_mark_path(directory, name)) {
        files::remove_file_if_present(&path).map_err(FileError::wrap("delete", &path))?;
    }
    files::create_private_directory(&directory.join(INDEX_DIRECTORY))?;
    Ok(written_bytes + replace_if_changed(&get_index_path(directory), &append_checksum(INDEX_FORMAT.encode(&names)))?)
}

/// Returns the newest state whose mark a file copy has, except for states that were deleted during the transfer.
pub(super) fn find_transferred_state(directory: &Path) -> Result<Option<ValueName>, FileError> {
    let kept: BTreeSet<ValueName> = decode_checked_file(&get_index_path(directory), INDEX_FORMAT).unwrap_or_default();
    let was_kept = |name: &ValueName| kept.contains(name) || kept.last() < Some(name);
    Ok(list_marked_states(directory)?.into_iter().rfind(was_kept))
}

/// Returns the stripes that the backup has stored for its states from before a forced recovery. Such a state may list
/// others, whose loss was the reason for the recovery.
pub(super) fn read_earlier_stripes(directory: &Path) -> BTreeSet<Hash> {
    decode_checked_file(&get_earlier_stripes_path(directory), EARLIER_STRIPES_FORMAT).unwrap_or_default()
}

/// Must follow [`write_state_marks`]. Returns the number of bytes written.
pub(super) fn write_earlier_stripes(directory: &Path, hashes: &BTreeSet<Hash>) -> Result<u64, FileError> {
    let path = get_earlier_stripes_path(directory);
    if hashes.is_empty() {
        return files::remove_file_if_present(&path).map(|()| 0).map_err(FileError::wrap("delete", &path));
    }
    replace_if_changed(&path, &append_checksum(EARLIER_STRIPES_FORMAT.encode(hashes)))
}

fn get_earlier_stripes_path(directory: &Path) -> PathBuf {
    directory.join(INDEX_DIRECTORY).join(EARLIER_STRIPES_FILE)
}

/// Lists the state marks, the index and the list of earlier stripes.
pub(super) fn list_transfer_files(directory: &Path) -> Result<Vec<PathBuf>, FileError> {
    let marks = list_marked_states(directory)?.into_iter().map(|name| get_mark_path(directory, name));
    Ok(marks.chain([get_index_path(directory), get_earlier_stripes_path(directory)]).collect())
}

fn list_marked_states(directory: &Path) -> Result<BTreeSet<ValueName>, FileError> {
    let parse_path = |path: &PathBuf| ValueName::parse(path.file_name()?.to_str()?.strip_suffix(MARK_SUFFIX)?);
    Ok(files::list_directory(directory)?.iter().filter_map(parse_path).collect())
}

pub(super) fn get_mark_path(directory: &Path, name: ValueName) -> PathBuf {
    directory.join(format!("{name}{MARK_SUFFIX}"))
}

fn get_index_path(directory: &Path) -> PathBuf {
    directory.join(INDEX_DIRECTORY).join(INDEX_FILE)
}

pub(super) fn is_transferred_backup(directory: &Path) -> bool {
    !DataDirectory::is_bound(directory) && !batch_log::has_database(directory) && BackupLabel::is_file_copy(directory)
}

/// Removes the files that are too short from `present_stripes`, until the newest whole one of `values` has none.
pub(super) fn exclude_truncated_stripes(
    directory: &Path,
    values: &[ValueFile],
    keyring: &Keyring,
    present_stripes: &mut BTreeSet<Hash>,
) {
    let files = StripeFiles::open_seed(directory);
    for file in values.iter().rev() {
        let local = file.decrypt(keyring).filter(|_| file.has_all_stripes(present_stripes));
        let Some(root) = local.as_ref().and_then(|local| local.value.archive.manifest.as_ref()) else { continue };
        for content in LocalManifest::list_contents(keyring, root, |hash| files.read_verified_stripe(hash)) {
            if files.read_metadata(content.hash).is_ok_and(|metadata| metadata.len() < content.size.into()) {
                present_stripes.remove(&content.hash);
            }
        }
        if file.has_all_stripes(present_stripes) {
            return;
        }
    }
}

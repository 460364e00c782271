//! Backups that another program has copied, perhaps slowly or only in part.

use std::collections::BTreeSet;
use std::path::Path;

use pallas_codec::cipher::DataKey;
use pallas_codec::hash::Hash;
use pallas_net::DataDirectory;
use pallas_server_core::local_copy::LocalManifest;

use super::backup_label::BackupLabel;
use super::batch_log;
use super::value_file::ValueFile;
use crate::archive::StripeFiles;

pub(super) fn is_transferred_backup(directory: &Path) -> bool {
    !DataDirectory::is_bound(directory) && !batch_log::has_database(directory) && BackupLabel::is_file_copy(directory)
}

/// Removes the files that are too short from `present_stripes`, until the newest whole one of `values` has none.
pub(super) fn exclude_truncated_stripes(
    directory: &Path,
    values: &[ValueFile],
    data_key: &DataKey,
    present_stripes: &mut BTreeSet<Hash>,
) {
    let files = StripeFiles::open_seed(directory);
    for file in values.iter().rev() {
        let local = file.decrypt(data_key).filter(|_| file.has_all_stripes(present_stripes));
        let Some(root) = local.as_ref().and_then(|local| local.value.archive.manifest.as_ref()) else { continue };
        for content in LocalManifest::list_contents(data_key, root, |hash| files.read_verified_stripe(hash)) {
            if files.read_metadata(content.hash).is_ok_and(|metadata| metadata.len() < content.size.into()) {
                present_stripes.remove(&content.hash);
            }
        }
        if file.has_all_stripes(present_stripes) {
            return;
        }
    }
}

//! Decides whether a directory is the backup's disk, or only the path at which that disk is usually mounted.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use pallas_net::files::{self, FileError};
use pallas_status::report::convert_to_unix_time;

use crate::copy::CopyError;
use crate::copy::value_directory::ValueDirectory;

/// In the data directory: a JSON object that maps each backup's path to whether it was on one of the server's own disks.
const DESTINATIONS_FILE: &str = "backup-destinations";
/// In the data directory: the start of the last complete backup, in seconds since 1970.
const BACKUP_TIME_FILE: &str = "last-backup";
/// A directory under these that is on the root file system is a mount point without its disk.
const MOUNT_ROOTS: [&str; 3] = ["/media", "/mnt", "/Volumes"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    /// An operator has named the directory, so it may be new.
    Command,
    Schedule,
}

pub(super) struct Destination {
    path: PathBuf,
    pub is_on_server_disk: bool,
}

impl Destination {
    /// Fails if the disk that `output_directory` belongs on is not mounted. It changes no file.
    pub fn identify_directory(
        data_directory: &Path,
        output_directory: &Path,
        trigger: Trigger,
    ) -> Result<Self, CopyError> {
        let path = std::path::absolute(output_directory).map_err(FileError::wrap("resolve", output_directory))?;
        let get_device = |path: &Path| path.ancestors().find_map(|ancestor| Some(ancestor.metadata().ok()?.dev()));
        let is_on_root_disk = get_device(&path) == get_device(Path::new("/"));
        let is_on_server_disk = is_on_root_disk || get_device(&path) == get_device(data_directory);
        let is_unmounted = match read_destinations(data_directory).get(&path) {
            _ if is_on_root_disk && MOUNT_ROOTS.iter().any(|root| path.starts_with(root)) => true,
            Some(false) if is_on_server_disk => true,
            _ if trigger == Trigger::Command => false,
            Some(true) if is_on_server_disk && !ValueDirectory::exists_in(&path) => {
                return Err(CopyError::BackupVanished(path));
            }
            _ => !path.parent().is_some_and(Path::exists),
        };
        if is_unmounted { Err(CopyError::DiskNotMounted(path)) } else { Ok(Self { path, is_on_server_disk }) }
    }

    /// A failure is only logged, because the data directory of a stopped server may be read-only.
    pub fn record_use(&self, data_directory: &Path) {
        let mut destinations = read_destinations(data_directory);
        if destinations.insert(self.path.clone(), self.is_on_server_disk) != Some(self.is_on_server_disk)
            && let Ok(contents) = serde_json::to_vec(&destinations)
            && let Err(error) = files::replace_file(&data_directory.join(DESTINATIONS_FILE), &contents)
        {
            tracing::warn!(%error, "cannot record the backup's destination");
        }
    }
}

fn read_destinations(data_directory: &Path) -> BTreeMap<PathBuf, bool> {
    let contents = std::fs::read(data_directory.join(DESTINATIONS_FILE)).unwrap_or_default();
    serde_json::from_slice(&contents).unwrap_or_default()
}

pub(super) fn record_backup_time(data_directory: &Path, time: SystemTime) {
    let text = convert_to_unix_time(time).to_string();
    if let Err(error) = files::replace_file(&data_directory.join(BACKUP_TIME_FILE), text.as_bytes()) {
        tracing::warn!(%error, "the status will not show the age of this backup");
    }
}

pub(super) fn remove_backup_time(data_directory: &Path) -> Result<(), FileError> {
    let path = data_directory.join(BACKUP_TIME_FILE);
    files::remove_file_if_present(&path).map_err(FileError::wrap("delete", &path))
}

pub(super) fn read_backup_time(data_directory: &Path) -> Option<SystemTime> {
    let seconds = std::fs::read_to_string(data_directory.join(BACKUP_TIME_FILE)).ok()?.parse().ok()?;
    SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(seconds))
}

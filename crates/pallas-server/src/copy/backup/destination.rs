//! Decides whether a directory is the backup's disk, or only the path at which that disk is usually mounted.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use pallas_net::files::{self, FileError};
use pallas_status::report::convert_to_unix_time;
use serde::{Deserialize, Serialize};

use crate::copy::CopyError;
use crate::copy::value_directory::ValueDirectory;

/// In the data directory: a JSON object that maps each backup's path to its last [`Location`].
const DESTINATIONS_FILE: &str = "backup-destinations";
/// In the data directory: the start of the last complete backup, in seconds since 1970.
pub(in crate::copy) const BACKUP_TIME_FILE: &str = "last-backup";
/// A directory under these that is on the file system of their parent is a mount point without its disk.
const MOUNT_ROOTS: [&str; 4] = ["/media", "/mnt", "/run/media", "/Volumes"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    /// An operator has named the directory, so it may be new.
    Command,
    Schedule,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Location {
    /// Whether the backup was on one of the server's own disks.
    IsOnServerDisk(bool),
    /// The backup was on a separate disk with this mount point.
    MountPoint(PathBuf),
}

pub(super) struct Destination {
    path: PathBuf,
    mount_point: PathBuf,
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
        let is_on_server_disk = [Path::new("/"), data_directory].map(get_device).contains(&get_device(&path));
        let mount_point = find_mount_point(&path).unwrap_or_default();
        let is_below_mount_point = |other: &Path| other != mount_point && other.starts_with(&mount_point);
        let mut mount_roots = MOUNT_ROOTS.into_iter().map(Path::new).filter(|root| path.starts_with(root));
        let is_unmounted = match read_destinations(data_directory).get(&path) {
            _ if mount_roots.any(is_below_mount_point) => true,
            Some(Location::IsOnServerDisk(false) | Location::MountPoint(_)) if is_on_server_disk => true,
            Some(Location::MountPoint(usual)) if is_below_mount_point(usual) && !ValueDirectory::exists_in(&path) => {
                true
            }
            _ if trigger == Trigger::Command => false,
            Some(Location::IsOnServerDisk(true)) if is_on_server_disk && !ValueDirectory::exists_in(&path) => {
                return Err(CopyError::BackupVanished(path));
            }
            _ => !path.parent().is_some_and(Path::exists),
        };
        if is_unmounted {
            Err(CopyError::DiskNotMounted(path))
        } else {
            Ok(Self { path, mount_point, is_on_server_disk })
        }
    }

    pub fn record_use(&self, data_directory: &Path) {
        let mount_point = Location::MountPoint(self.mount_point.clone());
        let location = if self.is_on_server_disk { Location::IsOnServerDisk(true) } else { mount_point };
        record_location(data_directory, &self.path, location);
    }
}

/// Returns the mount point of the file system on which `path` is or would be created.
fn find_mount_point(path: &Path) -> Option<PathBuf> {
    let existing = path.ancestors().find_map(|ancestor| ancestor.canonicalize().ok())?;
    let get_device = |path: &Path| Some(path.metadata().ok()?.dev());
    existing.ancestors().take_while(|ancestor| get_device(ancestor) == get_device(&existing)).last().map(Path::to_owned)
}

/// A failure is only logged, because the data directory of a stopped server may be read-only.
fn record_location(data_directory: &Path, path: &Path, location: Location) {
    let mut destinations = read_destinations(data_directory);
    if destinations.insert(path.to_owned(), location.clone()) != Some(location)
        && let Ok(contents) = serde_json::to_vec(&destinations)
        && let Err(error) = files::replace_file(&data_directory.join(DESTINATIONS_FILE), &contents)
    {
        tracing::warn!(%error, "cannot record the backup's destination");
    }
}

fn read_destinations(data_directory: &Path) -> BTreeMap<PathBuf, Location> {
    let contents = std::fs::read(data_directory.join(DESTINATIONS_FILE)).unwrap_or_default();
    serde_json::from_slice(&contents).unwrap_or_default()
}

pub(super) fn record_backup_time(data_directory: &Path, time: SystemTime) {
    let text = convert_to_unix_time(time).to_string();
    if let Err(error) = files::replace_file(&data_directory.join(BACKUP_TIME_FILE), text.as_bytes()) {
        tracing::warn!(%error, "the status will not show the age of this backup");
    }
}

pub(super) fn read_backup_time(data_directory: &Path) -> Option<SystemTime> {
    let seconds = std::fs::read_to_string(data_directory.join(BACKUP_TIME_FILE)).ok()?.parse().ok()?;
    SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(seconds))
}

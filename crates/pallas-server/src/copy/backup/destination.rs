//! Decides whether a directory is the backup's disk, or only the path at which that disk is usually mounted.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use pallas_net::files::{self, FileError};
use pallas_status::report::convert_to_unix_time;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::copy::CopyError;
use crate::copy::value_directory::ValueDirectory;

/// In the data directory: a JSON object that maps each backup's path to its last [`Location`].
const DESTINATIONS_FILE: &str = "backup-destinations";
/// In the data directory: the start of the last complete backup, in seconds since 1970.
pub(in crate::copy) const BACKUP_TIME_FILE: &str = "last-backup";
/// In the data directory: a JSON array with the result of [`list_backups_with_old_states`].
const OLD_STATES_FILE: &str = "backups-with-old-states";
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

type Locations = BTreeMap<PathBuf, Location>;

pub(in crate::copy) struct Destination {
    pub path: PathBuf,
    mount_point: PathBuf,
    pub is_on_server_disk: bool,
    pub is_in_memory: bool,
}

impl Destination {
    /// Fails if the disk that `output_directory` belongs on is not mounted. It changes no file.
    pub fn identify_directory(
        data_directory: &Path,
        output_directory: &Path,
        trigger: Trigger,
        lacks_site_destinations: bool,
    ) -> Result<Self, CopyError> {
        let path = std::path::absolute(output_directory).map_err(FileError::wrap("resolve", output_directory))?;
        let get_device = |path: &Path| path.ancestors().find_map(|ancestor| Some(ancestor.metadata().ok()?.dev()));
        let is_on_server_disk = [Path::new("/"), data_directory].map(get_device).contains(&get_device(&path));
        let mount_point = find_mount_point(&path).unwrap_or_default();
        let is_below_mount_point = |other: &Path| other != mount_point && other.starts_with(&mount_point);
        let mut mount_roots = MOUNT_ROOTS.into_iter().map(Path::new).filter(|root| path.starts_with(root));
        let is_unmounted = match read_json::<Locations>(&data_directory.join(DESTINATIONS_FILE)).get(&path) {
            _ if mount_roots.any(is_below_mount_point) => true,
            Some(Location::IsOnServerDisk(false) | Location::MountPoint(_)) if is_on_server_disk => true,
            Some(Location::MountPoint(usual)) if is_below_mount_point(usual) && !ValueDirectory::exists_in(&path) => {
                true
            }
            _ if trigger == Trigger::Command => false,
            Some(Location::IsOnServerDisk(true)) if is_on_server_disk && !ValueDirectory::exists_in(&path) => {
                return Err(CopyError::BackupVanished(path));
            }
            None if lacks_site_destinations && is_on_server_disk && may_be_unmounted(&path) => {
                return Err(CopyError::PossibleMountPoint(path));
            }
            _ => !path.parent().is_some_and(Path::exists),
        };
        if is_unmounted {
            Err(CopyError::DiskNotMounted(path))
        } else {
            Ok(Self { is_in_memory: is_memory_file_system(&mount_point), path, mount_point, is_on_server_disk })
        }
    }

    pub fn record_use(&self, data_directory: &Path) {
        let mount_point = Location::MountPoint(self.mount_point.clone());
        let location = if self.is_on_server_disk { Location::IsOnServerDisk(true) } else { mount_point };
        update_json(&data_directory.join(DESTINATIONS_FILE), |locations: &mut Locations| {
            locations.insert(self.path.clone(), location);
        });
    }
}

/// `location` is the absolute path or the URL of a backup.
pub(in crate::copy) fn record_old_states(data_directory: &Path, location: PathBuf, has_old_states: bool) {
    update_json(&data_directory.join(OLD_STATES_FILE), |paths: &mut BTreeSet<PathBuf>| {
        paths.remove(&location);
        paths.extend(has_old_states.then_some(location));
    });
}

/// Lists the backups whose last update kept a state that no erasure reaches: the previous one for lack of space, or one
/// from before a forced recovery.
pub fn list_backups_with_old_states(data_directory: &Path) -> BTreeSet<PathBuf> {
    read_json(&data_directory.join(OLD_STATES_FILE))
}

/// Returns for the path of each known backup whether it belongs on a separate disk.
pub(super) fn list_destinations(data_directory: &Path) -> BTreeMap<String, bool> {
    let locations = read_json::<Locations>(&data_directory.join(DESTINATIONS_FILE)).into_iter();
    locations.map(|(path, location)| (path.display().to_string(), location != Location::IsOnServerDisk(true))).collect()
}

/// Records that another server had `separate_paths` on separate disks, unless this server has used them itself.
pub(super) fn inherit_destinations(data_directory: &Path, separate_paths: BTreeSet<String>) {
    update_json(&data_directory.join(DESTINATIONS_FILE), |locations: &mut Locations| {
        for path in separate_paths {
            locations.entry(path.into()).or_insert(Location::IsOnServerDisk(false));
        }
    });
}

/// Returns whether `path`, or else its nearest existing ancestor, is empty, as a mount point without its disk is.
fn may_be_unmounted(path: &Path) -> bool {
    path.ancestors().find_map(|ancestor| ancestor.read_dir().ok()).is_some_and(|mut entries| entries.next().is_none())
}

/// Returns the mount point of the file system on which `path` is or would be created.
fn find_mount_point(path: &Path) -> Option<PathBuf> {
    let existing = path.ancestors().find_map(|ancestor| ancestor.canonicalize().ok())?;
    let get_device = |path: &Path| Some(path.metadata().ok()?.dev());
    existing.ancestors().take_while(|ancestor| get_device(ancestor) == get_device(&existing)).last().map(Path::to_owned)
}

/// Returns whether the file system at `mount_point` loses its files at a restart.
fn is_memory_file_system(mount_point: &Path) -> bool {
    /// `TMPFS_MAGIC` and `RAMFS_MAGIC` of statfs(2).
    const MEMORY_TYPES: [u32; 2] = [0x0102_1994, 0x8584_58f6];
    rustix::fs::statfs(mount_point).is_ok_and(|status| MEMORY_TYPES.contains(&(status.f_type as u32)))
}

/// A failure is only logged, because the data directory of a stopped server may be read-only.
fn update_json<T: Clone + Default + PartialEq + Serialize + DeserializeOwned>(path: &Path, edit: impl FnOnce(&mut T)) {
    let stored: T = read_json(path);
    let mut edited = stored.clone();
    edit(&mut edited);
    if edited != stored
        && let Ok(contents) = serde_json::to_vec(&edited)
        && let Err(error) = files::replace_file(path, &contents)
    {
        tracing::warn!(%error, "cannot record the backup's destination");
    }
}

fn read_json<T: Default + DeserializeOwned>(path: &Path) -> T {
    serde_json::from_slice(&std::fs::read(path).unwrap_or_default()).unwrap_or_default()
}

pub(in crate::copy) fn record_backup_time(data_directory: &Path, time: SystemTime) {
    let text = convert_to_unix_time(time).to_string();
    if let Err(error) = files::replace_file(&data_directory.join(BACKUP_TIME_FILE), text.as_bytes()) {
        tracing::warn!(%error, "the status will not show the age of this backup");
    }
}

pub(super) fn read_backup_time(data_directory: &Path) -> Option<SystemTime> {
    let seconds = std::fs::read_to_string(data_directory.join(BACKUP_TIME_FILE)).ok()?.parse().ok()?;
    SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(seconds))
}

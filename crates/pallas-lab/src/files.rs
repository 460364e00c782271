//! Operations on directory trees and JSON files, with errors that name the path.

use std::fs::{self, Metadata};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use walkdir::WalkDir;

/// Returns the regular files under `directory` in name order, without those that vanish meanwhile.
pub fn list_files(directory: &Path) -> impl Iterator<Item = (PathBuf, Metadata)> + use<> {
    WalkDir::new(directory).sort_by_file_name().into_iter().flatten().filter_map(|entry| {
        let metadata = entry.metadata().ok().filter(Metadata::is_file)?;
        Some((entry.into_path(), metadata))
    })
}

pub fn sum_file_sizes(directory: &Path) -> u64 {
    list_files(directory).map(|(_, metadata)| metadata.len()).sum()
}

pub fn create_directory(directory: &Path) -> Result<()> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))
}

/// Removes `directory` with its contents, if it exists.
pub fn remove_directory(directory: &Path) -> Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", directory.display())),
    }
}

/// Replaces `destination` with a copy of the directories and regular files of `source`, with their permissions.
/// Files are synced, so that their write-back does not disturb a measurement that follows.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    remove_directory(destination)?;
    let copy_entry = |entry: walkdir::Result<walkdir::DirEntry>| -> Result<()> {
        let entry = entry?;
        let target = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(&target)?;
            fs::set_permissions(&target, entry.metadata()?.permissions())?;
        } else if entry.file_type().is_file() {
            fs::copy(entry.path(), &target)?;
            fs::File::open(&target)?.sync_all()?;
        }
        Ok(())
    };
    let result = WalkDir::new(source).into_iter().try_for_each(copy_entry);
    result.with_context(|| format!("cannot copy {} to {}", source.display(), destination.display()))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_slice(&bytes).with_context(|| format!("cannot parse {}", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    fs::write(path, serde_json::to_string_pretty(value)? + "\n")
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Reads a JSON object whose member `version` must be `supported_version`.
pub fn read_versioned_json<T: DeserializeOwned>(path: &Path, supported_version: u32) -> Result<T> {
    let object: serde_json::Value = read_json(path)?;
    let version = &object["version"];
    let path = path.display();
    anyhow::ensure!(
        *version == supported_version,
        "{path} has version {version}; this program reads {supported_version}"
    );
    serde_json::from_value(object).with_context(|| format!("cannot parse {path}"))
}

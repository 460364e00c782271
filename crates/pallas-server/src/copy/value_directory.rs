//! The directory `values/` of a copy. Files with other names than those of values are ignored, and never deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use pallas_codec::hash::Hash;
use pallas_net::files::{self, FileError};
use pallas_server_core::local_copy::list_retained_stripes;

use super::checked_file::ReadError;
use super::sync_directory;
use super::value_file::{ValueFile, ValueName};
use crate::disk_watchdog::watch_blocking_operation;

const DIRECTORY_NAME: &str = "values";
const EXTENSION: &str = "value";
const MIRROR_EXTENSION: &str = "mirror";

pub(super) struct ValueDirectory {
    path: PathBuf,
    /// Oldest first.
    pub values: Vec<ValueFile>,
    /// The files that are damaged and have no intact mirror.
    damaged_names: BTreeSet<ValueName>,
    /// The files that may be intact, but could not be read.
    read_errors: BTreeMap<ValueName, FileError>,
    listing_error: Option<FileError>,
}

impl ValueDirectory {
    pub fn exists_in(parent: &Path) -> bool {
        parent.join(DIRECTORY_NAME).is_dir()
    }

    pub fn list_names(parent: &Path) -> Result<BTreeSet<ValueName>, FileError> {
        Ok(files::list_directory(&parent.join(DIRECTORY_NAME))?.iter().filter_map(|path| parse_path(path)).collect())
    }

    /// A missing directory has no values. [`Self::require_readable`] reports I/O errors.
    pub fn read(parent: &Path) -> Self {
        let path = parent.join(DIRECTORY_NAME);
        let (names, listing_error) = match Self::list_names(parent) {
            Ok(names) => (names, None),
            Err(error) => (BTreeSet::new(), Some(error).filter(|error| error.cause.kind() != ErrorKind::NotFound)),
        };
        let (damaged_names, read_errors) = Default::default();
        let mut directory = Self { path, values: Vec::new(), damaged_names, read_errors, listing_error };
        for name in names {
            let read_file = |extension| ValueFile::read(&directory.get_path(name, extension));
            match read_file(EXTENSION).or_else(|error| read_file(MIRROR_EXTENSION).map_err(|other| (error, other))) {
                Ok(file) => directory.values.push(file),
                Err((ReadError::Unreadable(error), _) | (_, ReadError::Unreadable(error))) => {
                    directory.read_errors.insert(name, error);
                }
                Err((ReadError::Missing, ReadError::Missing)) => {}
                Err(_) => _ = directory.damaged_names.insert(name),
            }
        }
        directory
    }

    /// Fails if the directory may hold an intact value that `values` lacks.
    pub fn require_readable(&self) -> Result<(), FileError> {
        let Some(FileError { operation, path, cause }) =
            self.listing_error.iter().chain(self.read_errors.values()).next()
        else {
            return Ok(());
        };
        Err(FileError::wrap(operation, path)(io::Error::new(cause.kind(), cause.to_string())))
    }

    /// Lists the damaged and unreadable files.
    pub fn list_faulty_paths(&self) -> Vec<PathBuf> {
        let names = self.damaged_names.iter().chain(self.read_errors.keys());
        let paths = names.map(|&name| self.get_path(name, EXTENSION));
        paths.chain(self.listing_error.iter().map(|error| error.path.clone())).collect()
    }

    /// Returns whether a file, readable or not, has another genesis hash than all of `known_values`.
    pub fn has_other_history(&self, known_values: &[ValueFile]) -> bool {
        let faulty_names = self.damaged_names.iter().chain(self.read_errors.keys()).copied();
        let names = self.values.iter().filter(|file| !file.is_quarantine()).map(ValueFile::get_name);
        let is_known =
            |name: ValueName| known_values.iter().any(|file| file.get_name().genesis_prefix == name.genesis_prefix);
        !names.chain(faulty_names).all(is_known)
    }

    pub fn create_directory(&self) -> Result<(), FileError> {
        files::create_private_directory(&self.path)
    }

    pub fn sync_names(&self) -> Result<(), FileError> {
        sync_directory(&self.path)
    }

    /// Durably adds `file` and returns its size, or 0 if the directory already has it.
    pub fn write_value(&mut self, file: ValueFile, is_mirrored: bool) -> Result<u64, FileError> {
        if self.values.contains(&file) {
            // The process that renamed the file may have ended before its fsync.
            return self.sync_names().map(|()| 0);
        }
        let (name, contents) = (file.get_name(), file.encode());
        watch_blocking_operation(&self.path, || files::replace_file(&self.get_path(name, EXTENSION), &contents))?;
        if is_mirrored {
            // The mirror covers later damage, not a power loss, so it needs no fsync.
            let path = self.get_path(name, MIRROR_EXTENSION);
            std::fs::write(&path, &contents).map_err(FileError::wrap("write", &path))?;
        }
        self.damaged_names.remove(&name);
        self.read_errors.remove(&name);
        self.values.retain(|other| other.get_name() != name);
        self.values.push(file);
        self.values.sort_by_key(ValueFile::get_name);
        Ok(contents.len() as u64)
    }

    /// Durably deletes the files that are damaged, unfinished, or superseded by a later one (rule C2), except the values at
    /// `checkpoint_indexes`. An unreadable file is deleted only if its name proves that it is superseded.
    pub fn remove_superseded_values(
        &mut self,
        checkpoint_indexes: &BTreeSet<usize>,
        lost_stripes: &BTreeSet<Hash>,
    ) -> Result<(), FileError> {
        let superseded = self.values.iter().enumerate().filter(|(index, file)| {
            !checkpoint_indexes.contains(index) && file.is_superseded_by(&self.values[index + 1..], lost_stripes)
        });
        let mut names = BTreeSet::from_iter(superseded.map(|(_, file)| file.get_name()));
        names.extend(self.read_errors.keys().filter(|name| name.is_superseded_by(&self.values)));
        names.extend(&self.damaged_names);
        self.remove_files(names)?;
        files::remove_temporary_files(&self.path)?;
        self.sync_names()
    }

    /// Durably deletes the values for which `is_obsolete` holds.
    pub fn remove_values(&mut self, is_obsolete: impl Fn(&ValueFile) -> bool) -> Result<(), FileError> {
        self.remove_files(self.values.iter().filter(|file| is_obsolete(file)).map(ValueFile::get_name).collect())?;
        self.sync_names()
    }

    /// Forgets the states after `last_required` of which a transfer has brought only a part, if an older state is whole.
    /// Returns whether there were any.
    pub fn ignore_partial_states(
        &mut self,
        last_required: Option<ValueName>,
        present_stripes: &BTreeSet<Hash>,
    ) -> bool {
        let is_kept =
            |file: &ValueFile| Some(file.get_name()) <= last_required || file.has_all_stripes(present_stripes);
        let Some(index) = self.values.iter().rposition(is_kept) else { return false };
        let damaged_names = std::mem::take(&mut self.damaged_names).into_iter();
        let (truncated, others) = damaged_names
            .partition(|&name| Some(name) > last_required && ValueFile::is_truncated(&self.get_path(name, EXTENSION)));
        self.damaged_names = others;
        !self.values.split_off(index + 1).is_empty() || !truncated.is_empty()
    }

    /// Returns the modification time of the file of each value.
    pub fn list_write_times(&self) -> Result<Vec<SystemTime>, FileError> {
        let paths = self.values.iter().map(|file| self.get_path(file.get_name(), EXTENSION));
        let read_time = |path: &Path| path.metadata()?.modified();
        paths.map(|path| read_time(&path).map_err(FileError::wrap("read", &path))).collect()
    }

    pub fn list_retained_stripes(&self) -> BTreeSet<Hash> {
        list_retained_stripes(self.values.iter().map(|file| &file.summary))
    }

    fn remove_files(&mut self, names: BTreeSet<ValueName>) -> Result<(), FileError> {
        for name in names {
            for path in [MIRROR_EXTENSION, EXTENSION].map(|extension| self.get_path(name, extension)) {
                files::remove_file_if_present(&path).map_err(FileError::wrap("delete", &path))?;
            }
            self.values.retain(|file| file.get_name() != name);
            self.damaged_names.remove(&name);
            self.read_errors.remove(&name);
        }
        Ok(())
    }

    fn get_path(&self, name: ValueName, extension: &str) -> PathBuf {
        self.path.join(format!("{name}.{extension}"))
    }
}

pub(super) fn parse_path(path: &Path) -> Option<ValueName> {
    let (stem, extension) = path.file_name()?.to_str()?.split_once('.')?;
    ValueName::parse(stem).filter(|_| [EXTENSION, MIRROR_EXTENSION].contains(&extension))
}

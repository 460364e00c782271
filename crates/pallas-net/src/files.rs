//! Durable, owner-only files and directories.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

/// Starts the name of a file that an interrupted [`replace_file`] or [`create_new_file`] leaves behind.
const TEMPORARY_PREFIX: &str = ".tmp";
/// The length of the random part of such a name, which is the default of `tempfile`.
const TEMPORARY_SUFFIX_LENGTH: usize = 6;

#[derive(Debug, thiserror::Error)]
#[error("cannot {operation} {}: {cause}", path.display())]
pub struct FileError {
    pub operation: &'static str,
    pub path: PathBuf,
    pub cause: io::Error,
}

impl FileError {
    /// Returns a function for `map_err` that adds `operation` and `path` to an I/O error.
    pub fn wrap(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self { operation, path: path.to_owned(), cause }
    }
}

/// Creates `path` and its missing ancestors with mode 0700, and makes them durable.
pub fn create_private_directory(path: &Path) -> Result<(), FileError> {
    let is_missing = |ancestor: &&Path| !ancestor.as_os_str().is_empty() && !ancestor.exists();
    let missing_directories: Vec<_> = path.ancestors().take_while(is_missing).collect();
    let result = DirBuilder::new().recursive(true).mode(0o700).create(path);
    result
        .and_then(|()| missing_directories.into_iter().try_for_each(sync_parent))
        .map_err(FileError::wrap("create directory", path))
}

/// Atomically and durably replaces the contents of `path`. The file has mode 0600.
pub fn replace_file(path: &Path, contents: &[u8]) -> Result<(), FileError> {
    let write_file = || {
        write_temporary_file(path, contents)?.persist(path)?;
        sync_parent(path)
    };
    write_file().map_err(FileError::wrap("write", path))
}

/// Like [`replace_file`], but fails with [`io::ErrorKind::AlreadyExists`] if `path` exists.
pub fn create_new_file(path: &Path, contents: &[u8]) -> Result<(), FileError> {
    let write_file = || {
        if let Err(failure) = write_temporary_file(path, contents)?.persist_noclobber(path) {
            // FAT and exFAT under FUSE have neither an exclusive rename nor hard links, so the name is reserved first.
            File::create_new(path)?;
            failure.file.persist(path).inspect_err(|_| drop(fs::remove_file(path)))?;
        }
        sync_parent(path)
    };
    write_file().map_err(FileError::wrap("create", path))
}

/// Returns the sorted paths of the entries of `directory`, except temporary files.
pub fn list_directory(directory: &Path) -> Result<Vec<PathBuf>, FileError> {
    let entries: Vec<_> =
        fs::read_dir(directory).and_then(Iterator::collect).map_err(FileError::wrap("list", directory))?;
    let mut paths: Vec<_> = entries.iter().filter(|entry| !is_temporary(entry)).map(fs::DirEntry::path).collect();
    paths.sort();
    Ok(paths)
}

/// Returns those paths of [`list_directory`] whose names satisfy `is_expected`. A missing `directory` has none.
///
/// A file manager or a copy adds files of its own, such as `.DS_Store`.
pub fn list_expected_files(directory: &Path, is_expected: fn(&str) -> bool) -> Result<Vec<PathBuf>, FileError> {
    let mut paths = match list_directory(directory) {
        Err(error) if error.cause.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    paths.retain(|path| path.file_name().and_then(|name| name.to_str()).is_some_and(is_expected));
    Ok(paths)
}

/// Deletes the files that interrupted writes have left in `directory`.
pub fn remove_temporary_files(directory: &Path) -> Result<(), FileError> {
    let remove_files = || {
        fs::read_dir(directory)?.try_for_each(|entry| match entry? {
            entry if is_temporary(&entry) => remove_file_if_present(&entry.path()),
            _ => Ok(()),
        })
    };
    remove_files().map_err(FileError::wrap("delete the temporary files in", directory))
}

/// Other programs use the prefix too, as in `.tmp.driveupload`.
fn is_temporary(entry: &fs::DirEntry) -> bool {
    let is_random = |text: &str| text.len() == TEMPORARY_SUFFIX_LENGTH && text.chars().all(char::is_alphanumeric);
    entry.file_name().to_string_lossy().strip_prefix(TEMPORARY_PREFIX).is_some_and(is_random)
        && !entry.file_type().is_ok_and(|file_type| file_type.is_dir())
}

/// Treats the `removal_result` of a file or directory that does not exist as a success.
pub fn ignore_not_found(removal_result: io::Result<()>) -> io::Result<()> {
    removal_result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Fails if the parent of `path` is absent too.
pub fn create_directory_if_absent(path: &Path) -> io::Result<()> {
    fs::create_dir(path).or_else(|error| if path.is_dir() { Ok(()) } else { Err(error) })
}

pub fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

pub fn remove_file_if_present(path: &Path) -> io::Result<()> {
    ignore_not_found(fs::remove_file(path))
}

fn write_temporary_file(path: &Path, contents: &[u8]) -> io::Result<NamedTempFile> {
    let mut file = NamedTempFile::with_prefix_in(TEMPORARY_PREFIX, get_parent(path))?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(get_parent(path))?.sync_all()
}

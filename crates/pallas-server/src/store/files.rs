//! The store's directory. Each file is written once, under a name that determines its content.

use std::collections::HashMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use itertools::Itertools;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_net::files::{create_directory_if_absent, remove_file_if_present};
use parking_lot::Mutex;

use super::error::StoreError;
use super::file_name::{FileKind, FileName};
use super::page_file::{PageCaches, PageFile};
use super::remote::RemoteBlocks;
use crate::disk_watchdog::{watch_durable_write, watch_operation};

pub(super) struct FileSet {
    directory: PathBuf,
    pub keyring: Keyring,
    pub caches: Arc<PageCaches>,
    /// The blocks that have no file yet.
    pub remote: Arc<RemoteBlocks>,
    /// See [`super::RecordStore::set_chunk_packing`].
    pub packs_chunks: AtomicBool,
    /// The files that a view or a build still refers to.
    handles: Mutex<HashMap<PathBuf, Weak<PageFile>>>,
}

impl FileSet {
    /// Creates the directories, and deletes what an earlier process left unfinished.
    pub fn open(directory: &Path, keyring: &Keyring) -> io::Result<Self> {
        for kind in FileKind::STRIPE_KINDS.into_iter().chain([FileKind::Index, FileKind::Staged]) {
            std::fs::create_dir_all(directory.join(kind.get_directory_name()))?;
        }
        let (directory, keyring) = (directory.to_owned(), keyring.clone());
        let remote = RemoteBlocks::open(&directory)?.into();
        let (caches, packs_chunks, handles) = Default::default();
        let files = Self { directory, keyring, remote, caches, packs_chunks, handles };
        files.remove_unused_files(FileKind::Staged)?;
        Ok(files)
    }

    /// Returns the handle of a file, which need not exist yet. The file counts as used while the handle lives.
    pub fn get_handle(&self, name: FileName) -> Arc<PageFile> {
        let path = self.get_path(name);
        let mut handles = self.handles.lock();
        handles.get(&path).and_then(Weak::upgrade).unwrap_or_else(|| {
            let handle = Arc::new(PageFile::new(name, path.clone(), self.keyring.clone(), self.caches.clone()));
            handles.insert(path, Arc::downgrade(&handle));
            handle
        })
    }

    /// Writes a file so that it is complete or absent after a power loss. An absent file is recomputed, so the rename
    /// itself need not be durable.
    pub fn write_file(&self, name: FileName, content: &[u8]) -> io::Result<()> {
        let temporary = self.get_handle(FileName::create_temporary());
        let temporary_path = self.get_path(temporary.name);
        let write_and_rename = || {
            self.restore_directory(temporary.name.kind)?;
            self.restore_directory(name.kind)?;
            let mut file = std::fs::File::create(&temporary_path)?;
            file.write_all(content)?;
            if name.kind != FileKind::Staged {
                watch_durable_write(&self.directory, || file.sync_data())?;
            }
            std::fs::rename(&temporary_path, self.get_path(name))
        };
        // On a full disk, the partial file must not keep the space that is left.
        watch_operation(&self.directory, write_and_rename)
            .or_else(|error| remove_file_if_present(&temporary_path).and(Err(error)))
    }

    pub fn list_ids(&self, kind: FileKind) -> io::Result<Vec<Hash>> {
        let entries = std::fs::read_dir(self.restore_directory(kind)?)?;
        entries
            .filter_map_ok(|entry| hex::FromHex::from_hex(entry.file_name().as_encoded_bytes()).ok().map(Hash))
            .collect()
    }

    pub fn remove_file(&self, name: FileName) -> io::Result<()> {
        remove_file_if_present(&self.get_path(name))
    }

    /// Fails unless the disk has `required_bytes` free.
    pub fn check_free_space(&self, required_bytes: u64) -> Result<(), StoreError> {
        match read_free_bytes(self.restore_directory(FileKind::Staged)?)? {
            free_bytes if free_bytes < required_bytes => Err(StoreError::NoSpaceToMerge { required_bytes, free_bytes }),
            _ => Ok(()),
        }
    }

    /// Deletes a file unless it has a handle.
    pub fn remove_unused_file(&self, name: FileName) -> io::Result<()> {
        let (path, handles) = (self.get_path(name), self.handles.lock());
        if handles.get(&path).is_some_and(|handle| handle.strong_count() > 0) {
            Ok(())
        } else {
            remove_file_if_present(&path)
        }
    }

    /// Deletes the files of `kind` that have no handle.
    pub fn remove_unused_files(&self, kind: FileKind) -> io::Result<()> {
        self.handles.lock().retain(|_, handle| handle.strong_count() > 0);
        for directory_entry in std::fs::read_dir(self.restore_directory(kind)?)? {
            let path = directory_entry?.path();
            let handles = self.handles.lock();
            if !handles.contains_key(&path) {
                remove_file_if_present(&path)?;
            }
        }
        Ok(())
    }

    /// Returns the directory of `kind`, and creates it again if it has been deleted.
    fn restore_directory(&self, kind: FileKind) -> io::Result<PathBuf> {
        let path = self.directory.join(kind.get_directory_name());
        create_directory_if_absent(&self.directory)?;
        create_directory_if_absent(&path).map(|()| path)
    }

    fn get_path(&self, name: FileName) -> PathBuf {
        self.directory.join(name.to_string())
    }
}

pub(crate) fn read_free_bytes(directory: impl AsRef<std::path::Path>) -> io::Result<u64> {
    let statistics = rustix::fs::statvfs(directory.as_ref())?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

//! The server's local copies of stripes, and the fragments of stripes that it is still pulling.
//!
//! Each file is verified when it is read. A backup has a directory of the same form.

use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use hex::FromHex;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::{KEY_HEADER_SIZE, KeyId};
use pallas_net::files::{create_directory_if_absent, ignore_not_found, remove_temporary_files};
use pallas_server_core::archive::LocalInventory;
use pallas_wire::stripe::{FragmentId, verify_stripe};
use tempfile::NamedTempFile;

use crate::disk_watchdog::{watch_durable_write, watch_operation};

const DIRECTORY_NAME: &str = "stripes";
/// A FAT32 directory holds about 10,900 names of stripes. A backup with more files than this therefore puts each new one
/// into a subdirectory that is named after the first byte of its hash.
const MAX_FLAT_FILE_COUNT: usize = 2_000;

#[derive(Clone, Copy)]
pub(crate) enum FileId {
    Stripe(Hash),
    Fragment(FragmentId),
}

impl FileId {
    fn format_name(self) -> String {
        match self {
            Self::Stripe(hash) => hash.to_string(),
            Self::Fragment(FragmentId { stripe, data_count, index }) => format!("{stripe}.{data_count}.{index}"),
        }
    }

    fn parse_name(name: &str) -> Option<Self> {
        let parts: Vec<_> = name.split('.').collect();
        let stripe = Hash(FromHex::from_hex(parts[0]).ok()?);
        let id = match parts[1..] {
            [] => Some(Self::Stripe(stripe)),
            [data_count, index] => Some(Self::Fragment(FragmentId {
                stripe,
                data_count: data_count.parse().ok()?,
                index: index.parse().ok()?,
            })),
            _ => None,
        };
        id.filter(|id| id.format_name() == name)
    }
}

#[derive(Clone)]
pub(crate) struct StripeFiles {
    directory: PathBuf,
}

impl StripeFiles {
    /// Creates the stripe directory in `parent`, and deletes the temporary files of an earlier process.
    pub fn open(parent: &Path) -> io::Result<Self> {
        let directory = parent.join(DIRECTORY_NAME);
        std::fs::create_dir_all(&directory)?;
        remove_temporary_files(&directory).map_err(|error| error.cause)?;
        Ok(Self { directory })
    }

    /// Opens a copy of another server's data directory, or of only its stripe directory, without changing it.
    pub fn open_seed(directory: &Path) -> Self {
        let nested = directory.join(DIRECTORY_NAME);
        Self { directory: if matches!(nested.try_exists(), Ok(false)) { directory.to_owned() } else { nested } }
    }

    /// Creates the directory again if it has been deleted since [`Self::open`].
    pub fn restore_directory(&self) -> io::Result<()> {
        create_directory_if_absent(&self.directory)
    }

    /// Returns the stripe only if it has this hash.
    pub fn read_verified_stripe(&self, hash: Hash) -> Option<Bytes> {
        verify_stripe(hash, self.read_file(FileId::Stripe(hash))?)
    }

    pub fn list_inventory(&self) -> io::Result<LocalInventory> {
        let mut inventory = LocalInventory::default();
        for id in self.list_files()?.into_iter().map(|(_, id)| id) {
            match id {
                FileId::Stripe(hash) => _ = inventory.stripes.insert(hash),
                FileId::Fragment(id) => inventory.add_fragment(id),
            }
        }
        Ok(inventory)
    }

    pub fn read_file(&self, id: FileId) -> Option<Bytes> {
        self.access_file(id, |path| watch_operation(path, || std::fs::read(path))).ok().map(Bytes::from)
    }

    /// Returns the key that a stripe names, without reading the rest of it.
    pub fn read_key_id(&self, hash: Hash) -> Option<KeyId> {
        let read_header = |path: &Path| {
            let mut header = [0; KEY_HEADER_SIZE];
            std::fs::File::open(path)?.read_exact_at(&mut header, 0).map(|()| KeyId::from_ciphertext(&header))
        };
        self.access_file(FileId::Stripe(hash), |path| watch_operation(path, || read_header(path))).ok()
    }

    pub fn read_metadata(&self, hash: Hash) -> io::Result<Metadata> {
        self.access_file(FileId::Stripe(hash), Path::metadata)
    }

    /// Returns whether the bytes on the disk, not those in the page cache, have this hash.
    pub fn verify_on_disk(&self, hash: Hash) -> io::Result<bool> {
        Ok(verify_stripe(hash, self.access_file(FileId::Stripe(hash), read_uncached)?).is_some())
    }

    /// A concurrent reader sees the old or the new content.
    pub fn write_file(&self, id: FileId, content: &[u8]) -> io::Result<()> {
        watch_operation(&self.directory, || write_file_in(&self.directory, id, content))
    }

    /// Adds or replaces a stripe in a backup that has `file_count` stripes.
    pub fn write_backup_stripe(&self, hash: Hash, content: &[u8], file_count: usize) -> io::Result<()> {
        let (id, subdirectory) = (FileId::Stripe(hash), self.get_subdirectory(hash.0[0]));
        let is_in = |directory: &Path| directory.join(id.format_name()).try_exists();
        if is_in(&self.directory)? || file_count < MAX_FLAT_FILE_COUNT && !is_in(&subdirectory)? {
            return self.write_file(id, content);
        }
        if !subdirectory.try_exists()? {
            std::fs::create_dir(&subdirectory)?;
        }
        write_file_in(&subdirectory, id, content)
    }

    /// Makes the names of the files from [`Self::write_file`] durable.
    pub fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
    }

    /// Makes the names of the files from [`Self::write_backup_stripe`] durable.
    pub fn sync_directories(&self) -> io::Result<()> {
        self.list_directories()?.into_iter().try_for_each(|directory| File::open(directory)?.sync_all())
    }

    /// Durably moves those of `hashes` that this data directory has into `target`.
    pub fn move_stripes(&self, hashes: &BTreeSet<Hash>, target: &Self) -> io::Result<()> {
        for name in hashes.iter().map(|&hash| FileId::Stripe(hash).format_name()) {
            ignore_not_found(std::fs::rename(self.directory.join(&name), target.directory.join(&name)))?;
        }
        target.sync_directory().and_then(|()| self.sync_directory())
    }

    /// Makes `target`, which is on the same file system, keep the stripe even if this data directory deletes it.
    pub fn link_stripe(&self, hash: Hash, target: &Self) -> io::Result<()> {
        let name = FileId::Stripe(hash).format_name();
        std::fs::hard_link(self.directory.join(&name), target.directory.join(&name))
    }

    /// Durably deletes all other stripes and all fragments.
    pub fn retain_stripes(&self, hashes: &BTreeSet<Hash>) -> io::Result<()> {
        let is_retained = |id: &FileId| matches!(id, FileId::Stripe(hash) if hashes.contains(hash));
        let mut obsolete_files = self.list_files()?.into_iter().filter(|(_, id)| !is_retained(id));
        obsolete_files.try_for_each(|(path, _)| std::fs::remove_file(path))?;
        self.sync_directories()
    }

    fn access_file<T>(&self, id: FileId, access: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
        match (access(&self.directory.join(id.format_name())), id) {
            (Err(error), FileId::Stripe(hash)) if error.kind() == ErrorKind::NotFound => {
                access(&self.get_subdirectory(hash.0[0]).join(id.format_name()))
            }
            (result, _) => result,
        }
    }

    fn get_subdirectory(&self, first_byte: u8) -> PathBuf {
        self.directory.join(hex::encode([first_byte]))
    }

    fn list_directories(&self) -> io::Result<Vec<PathBuf>> {
        let mut directories = Vec::new();
        for entry in std::fs::read_dir(&self.directory)? {
            let entry = entry?;
            if <[u8; 1]>::from_hex(entry.file_name().as_encoded_bytes()).is_ok() && entry.file_type()?.is_dir() {
                directories.push(entry.path());
            }
        }
        directories.push(self.directory.clone());
        Ok(directories)
    }

    /// Omits whatever other programs have added.
    fn list_files(&self) -> io::Result<Vec<(PathBuf, FileId)>> {
        let mut files = Vec::new();
        for directory in self.list_directories()? {
            for entry in std::fs::read_dir(directory)? {
                let entry = entry?;
                let id = entry.file_name().to_str().and_then(FileId::parse_name);
                let is_directory = entry.file_type().is_ok_and(|file_type| file_type.is_dir());
                files.extend(id.filter(|_| !is_directory).map(|id| (entry.path(), id)));
            }
        }
        Ok(files)
    }
}

fn write_file_in(directory: &Path, id: FileId, content: &[u8]) -> io::Result<()> {
    let mut file = NamedTempFile::new_in(directory)?;
    file.as_file_mut().write_all(content)?;
    if matches!(id, FileId::Stripe(_)) {
        // Without this, a power loss discards the last 30 s of a rebuild, which is half of it.
        watch_durable_write(directory, || file.as_file().sync_data())?;
    }
    file.persist(directory.join(id.format_name()))?;
    Ok(())
}

/// Reads `path` after evicting it from the page cache, which would hide a disk that has failed or been unplugged.
pub(crate) fn read_uncached(path: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut contents) = (File::open(path)?, Vec::new());
    // The advice is optional for a file system.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
    file.read_to_end(&mut contents)?;
    Ok(contents)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_stripes_and_fragments_after_reopening_and_deletes_unlisted_ones() {
        let directory = tempfile::tempdir().unwrap();
        let open_files = || StripeFiles::open(directory.path()).unwrap();
        let [listed, unlisted, partial] = [1, 2, 3].map(|byte| Hash([byte; 32]));
        let fragment = FileId::Fragment(FragmentId { stripe: partial, data_count: 24, index: 95 });
        for id in [FileId::Stripe(listed), FileId::Stripe(unlisted), fragment] {
            open_files().write_file(id, b"content").unwrap();
        }

        let files = open_files();
        let expected =
            LocalInventory { stripes: [listed, unlisted].into(), fragments: [((partial, 24), vec![95])].into() };
        assert_eq!(files.list_inventory().unwrap(), expected);

        files.retain_stripes(&[listed].into()).unwrap();
        assert_eq!(files.list_inventory().unwrap(), LocalInventory { stripes: [listed].into(), ..Default::default() });
        assert_eq!(files.read_file(FileId::Stripe(listed)).unwrap(), "content");
    }
}

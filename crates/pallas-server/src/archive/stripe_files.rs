//! The server's local copies of stripes, and the fragments of stripes that it is still pulling.
//!
//! Each file is verified when it is read. A backup has a directory of the same form.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use hex::FromHex;
use pallas_codec::hash::Hash;
use pallas_net::files::remove_temporary_files;
use pallas_server_core::archive::LocalInventory;
use pallas_wire::stripe::{FragmentId, verify_stripe};
use tempfile::NamedTempFile;

const DIRECTORY_NAME: &str = "stripes";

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
        match parts[1..] {
            [] => Some(Self::Stripe(stripe)),
            [data_count, index] => Some(Self::Fragment(FragmentId {
                stripe,
                data_count: data_count.parse().ok()?,
                index: index.parse().ok()?,
            })),
            _ => None,
        }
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
        Self { directory: if nested.is_dir() { nested } else { directory.to_owned() } }
    }

    /// Returns the stripe only if it has this hash.
    pub fn read_verified_stripe(&self, hash: Hash) -> Option<Bytes> {
        verify_stripe(hash, self.read_file(FileId::Stripe(hash))?)
    }

    pub fn list_inventory(&self) -> io::Result<LocalInventory> {
        let mut inventory = LocalInventory::default();
        for id in self.list_files()?.into_iter().filter_map(|(_, id)| id) {
            match id {
                FileId::Stripe(hash) => _ = inventory.stripes.insert(hash),
                FileId::Fragment(id) => inventory.add_fragment(id),
            }
        }
        Ok(inventory)
    }

    pub fn read_file(&self, id: FileId) -> Option<Bytes> {
        std::fs::read(self.directory.join(id.format_name())).ok().map(Bytes::from)
    }

    /// A concurrent reader sees the old or the new content.
    pub fn write_file(&self, id: FileId, content: &[u8]) -> io::Result<()> {
        let mut file = NamedTempFile::new_in(&self.directory)?;
        file.write_all(content)?;
        if matches!(id, FileId::Stripe(_)) {
            // Without this, a power loss discards the last 30 s of a rebuild, which is half of it.
            file.as_file().sync_data()?;
        }
        file.persist(self.directory.join(id.format_name()))?;
        Ok(())
    }

    /// Makes the names of all written files durable.
    pub fn sync_directory(&self) -> io::Result<()> {
        std::fs::File::open(&self.directory)?.sync_all()
    }

    /// Deletes all other stripes and all fragments.
    pub fn retain_stripes(&self, hashes: &BTreeSet<Hash>) -> io::Result<()> {
        self.remove_files(|id| id.is_some_and(|id| !matches!(id, FileId::Stripe(hash) if hashes.contains(&hash))))
    }

    fn remove_files(&self, is_obsolete: impl Fn(Option<FileId>) -> bool) -> io::Result<()> {
        let mut obsolete_files = self.list_files()?.into_iter().filter(|(_, id)| is_obsolete(*id));
        obsolete_files.try_for_each(|(path, _)| std::fs::remove_file(path))
    }

    fn list_files(&self) -> io::Result<Vec<(PathBuf, Option<FileId>)>> {
        let describe_entry =
            |entry: std::fs::DirEntry| (entry.path(), entry.file_name().to_str().and_then(FileId::parse_name));
        std::fs::read_dir(&self.directory)?.map(|entry| entry.map(describe_entry)).collect()
    }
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

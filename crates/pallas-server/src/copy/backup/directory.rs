//! A backup's directory while a writer has locked it: which states it keeps, and which it deletes to free space.

use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use pallas_codec::hash::Hash;
use pallas_net::DataDirectory;
use pallas_net::files::{self, FileError};
use pallas_server_core::local_copy::list_retained_stripes;
use pallas_status::report::convert_to_unix_time;

use super::checkpoints::select_checkpoints;
use super::lock_directory;
use crate::archive::StripeFiles;
use crate::copy::backup_label::BackupLabel;
use crate::copy::value_directory::ValueDirectory;
use crate::copy::value_file::ValueFile;
use crate::copy::{CopyError, CopySnapshot};

/// Covers the mark, the label and the growth of directories, in blocks of the file system.
const METADATA_BLOCK_COUNT: u64 = 16;
/// An upper bound on the size of a stripe's directory entry.
const DIRECTORY_ENTRY_BYTES: u64 = 256;

pub(super) struct BackupDirectory<'a> {
    path: &'a Path,
    lock: File,
    metadata: Metadata,
    pub values: ValueDirectory,
    pub stripes: StripeFiles,
}

impl<'a> BackupDirectory<'a> {
    /// Creates and locks `path`. It must be new, or a backup of the same history as `snapshot`.
    pub fn open(path: &'a Path, snapshot: &CopySnapshot) -> Result<Self, CopyError> {
        if DataDirectory::is_bound(path) {
            return Err(CopyError::OutputIsDataDirectory(path.into()));
        }
        files::create_private_directory(path)?;
        let lock = lock_directory(path, File::lock)?;
        let metadata = lock.metadata().map_err(FileError::wrap("open", path))?;
        let values = ValueDirectory::read(path);
        if values.has_other_history(&snapshot.values) {
            return Err(CopyError::OtherHistory(path.into()));
        }
        values.create_directory()?;
        files::remove_temporary_files(path)?;
        let stripes = StripeFiles::open(path).map_err(FileError::wrap("open the stripes of", path))?;
        Ok(Self { path, lock, metadata, values, stripes })
    }

    /// Fails if the disk has been unmounted or swapped since [`Self::open`].
    pub fn require_same_directory(&self) -> Result<(), CopyError> {
        let get_id = |metadata: &Metadata| (metadata.dev(), metadata.ino());
        let is_same = self.path.metadata().is_ok_and(|actual| get_id(&actual) == get_id(&self.metadata));
        if is_same { Ok(()) } else { Err(CopyError::DiskNotMounted(self.path.into())) }
    }

    /// Writes the values of `snapshot`, whose stripes are durable, and deletes what is then obsolete. Returns the number
    /// of bytes written.
    pub fn commit_state(&mut self, snapshot: &CopySnapshot, lost_stripes: &BTreeSet<Hash>) -> Result<u64, CopyError> {
        let stored_digest = BackupLabel::read(self.path).ok().and_then(|label| label.erasure_digest);
        let digest = snapshot.erasure_digest;
        let mut written_bytes = 0;
        for file in &snapshot.values {
            written_bytes += self.values.write_value(file.clone(), false)?;
        }
        written_bytes += snapshot.mark.unwrap_or_default().with_values(&self.values.values).write_durably(self.path)?;
        let mut checkpoints = BTreeSet::new();
        if digest.is_some() && digest == stored_digest {
            let write_times = Vec::from_iter(self.values.list_write_times()?.into_iter().map(convert_to_unix_time));
            checkpoints = select_checkpoints(&write_times, convert_to_unix_time(SystemTime::now()));
            // The digest says nothing about the erasures of another branch.
            let is_current_branch = |file: &ValueFile| {
                snapshot.values.last().is_some_and(|newest| newest.summary.has_same_branch(&file.summary))
            };
            let is_useful =
                |file: &ValueFile| is_current_branch(file) && file.summary.stripes.required.is_disjoint(lost_stripes);
            checkpoints.retain(|&index| is_useful(&self.values.values[index]));
        }
        self.values.remove_superseded_values(&checkpoints)?;
        self.remove_unlisted_stripes(snapshot)?;
        Ok(written_bytes + BackupLabel::new(&self.metadata, digest).write_durably(self.path)?)
    }

    /// Frees the space of the checkpoints, and of stripes from failed updates that `snapshot` does not list.
    pub fn remove_checkpoints(&mut self, snapshot: &CopySnapshot) -> Result<(), CopyError> {
        self.values.remove_superseded_values(&BTreeSet::new())?;
        self.remove_unlisted_stripes(snapshot)
    }

    /// Returns whether [`Self::remove_replaced_state`] frees enough space for `snapshot`, and `source` has every stripe
    /// that would still have to be copied.
    pub fn fits_in_place(&self, snapshot: &CopySnapshot, source: &StripeFiles) -> bool {
        let Ok(file_system) = rustix::fs::fstatvfs(&self.lock) else { return false };
        let count_blocks = |size: u64| size.div_ceil(file_system.f_frsize.max(1));
        let remaining = self.values.values.iter().filter(|file| !is_replaced(file, snapshot));
        let retained = list_retained_stripes(remaining.chain(&snapshot.values).map(|file| &file.summary));
        let freed = self.values.list_retained_stripes().into_iter().filter(|hash| !retained.contains(hash));
        let freed_block_count: u64 =
            freed.filter_map(|hash| Some(count_blocks(self.stripes.read_metadata(hash).ok()?.len()))).sum();

        let mut sizes = Vec::from_iter(snapshot.values.iter().map(|file| file.encode().len() as u64));
        for hash in snapshot.list_retained_stripes() {
            if !self.stripes.verify_on_disk(hash).is_ok_and(|is_equal| is_equal) {
                match source.read_verified_stripe(hash) {
                    Some(stripe) => sizes.push(stripe.len() as u64),
                    None if snapshot.is_required(hash) => return false,
                    None => {}
                }
            }
        }
        sizes.push(sizes.len() as u64 * DIRECTORY_ENTRY_BYTES);
        let needed_block_count = METADATA_BLOCK_COUNT + sizes.into_iter().map(count_blocks).sum::<u64>();
        // If the free blocks already suffice, a quota or another limit caused the error.
        (file_system.f_bavail + 1..=file_system.f_bavail + freed_block_count).contains(&needed_block_count)
    }

    /// Deletes the states whose writes `snapshot` has. The backup cannot be restored until `snapshot` is committed.
    pub fn remove_replaced_state(&mut self, snapshot: &CopySnapshot) -> Result<(), CopyError> {
        self.values.remove_values(|file| is_replaced(file, snapshot))?;
        self.remove_unlisted_stripes(snapshot)
    }

    fn remove_unlisted_stripes(&mut self, snapshot: &CopySnapshot) -> Result<(), CopyError> {
        // An unreadable value may list any stripe.
        self.values.require_readable()?;
        let retained = &self.values.list_retained_stripes() | &snapshot.list_retained_stripes();
        Ok(self.stripes.retain_stripes(&retained).map_err(FileError::wrap("delete old stripes of", self.path))?)
    }
}

fn is_replaced(file: &ValueFile, snapshot: &CopySnapshot) -> bool {
    !snapshot.values.contains(file) && file.is_superseded_by(&snapshot.values)
}

//! A backup's directory while a writer has locked it: which states it keeps, and which it deletes to free space.

use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use pallas_codec::hash::Hash;
use pallas_net::DataDirectory;
use pallas_net::files::{self, FileError};
use pallas_status::report::convert_to_unix_time;

use super::checkpoints::select_checkpoints;
use super::lock_directory;
use crate::archive::StripeFiles;
use crate::copy::backup_label::BackupLabel;
use crate::copy::checked_file::{ReadError, read_checked_file};
use crate::copy::high_water_mark::HighWaterMark;
use crate::copy::offsite::has_signed_values;
use crate::copy::transfer::{list_transfer_files, read_earlier_stripes, write_earlier_stripes, write_state_marks};
use crate::copy::value_directory::ValueDirectory;
use crate::copy::value_file::ValueFile;
use crate::copy::{CopyError, CopySnapshot, is_of_newest_branch, sync_directory};

/// Covers the mark, the label and the growth of directories, in blocks of the file system.
const METADATA_BLOCK_COUNT: u64 = 16;

pub(super) struct BackupDirectory<'a> {
    path: &'a Path,
    _lock: File,
    metadata: Metadata,
    pub values: ValueDirectory,
    pub stripes: StripeFiles,
    /// The stripes that earlier updates have verified, for the then newest state and for those of earlier branches.
    stored_stripes: BTreeSet<Hash>,
}

impl<'a> BackupDirectory<'a> {
    /// Creates and locks `path`. It must be new, or a backup of the same history as `snapshot`.
    pub fn open(path: &'a Path, snapshot: &CopySnapshot) -> Result<Self, CopyError> {
        if DataDirectory::is_bound(path) {
            return Err(CopyError::OutputIsDataDirectory(path.into()));
        }
        if has_signed_values(path) {
            return Err(CopyError::OutputIsBucket(path.into()));
        }
        files::create_private_directory(path)?;
        let lock = lock_directory(path, File::lock)?;
        let metadata = lock.metadata().map_err(FileError::wrap("open", path))?;
        let values = ValueDirectory::read(path);
        if values.has_other_history(&snapshot.values) {
            return Err(CopyError::OtherHistory(path.into()));
        }
        // A reader takes the newest value, which would not be that of `snapshot`.
        if let Some((stored, newest)) = values.values.last().zip(snapshot.values.last())
            && !stored.summary.has_same_branch(&newest.summary)
            && stored.summary.version > newest.summary.version
        {
            return Err(CopyError::LaterBranch(path.into()));
        }
        values.create_directory()?;
        files::remove_temporary_files(path)?;
        let stripes = StripeFiles::open(path).map_err(FileError::wrap("open the stripes of", path))?;
        sync_ancestors(path, &metadata)?;
        let mut stored_stripes = read_earlier_stripes(path);
        let newest = values.values.iter().rfind(|file| file.summary.is_complete);
        stored_stripes.extend(newest.into_iter().flat_map(|file| &file.summary.stripes.required));
        Ok(Self { path, _lock: lock, metadata, values, stripes, stored_stripes })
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
        let (stored_digest, digest) = (self.read_erasure_digest(), snapshot.erasure_digest);
        let mut written_bytes = 0;
        for file in &snapshot.values {
            // Discarded batches can give `file` the name of a state with saved ones.
            if self.values.values.iter().all(|stored| stored.get_name() != file.get_name() || file.supersedes(stored)) {
                written_bytes += self.values.write_value(file.clone(), false)?;
            }
        }
        let mark = self.select_mark(snapshot);
        written_bytes += mark.write_durably(self.path)?;
        let mut checkpoints = BTreeSet::new();
        if digest.is_some() && digest == stored_digest {
            let write_times = Vec::from_iter(self.values.list_write_times()?.into_iter().map(convert_to_unix_time));
            checkpoints = select_checkpoints(&write_times, convert_to_unix_time(SystemTime::now()));
            // The digest says nothing about the erasures of another branch.
            let is_useful = |file: &ValueFile| {
                is_of_newest_branch(file, &snapshot.values) && file.summary.stripes.required.is_disjoint(lost_stripes)
            };
            checkpoints.retain(|&index| is_useful(&self.values.values[index]));
        }
        self.values.remove_superseded_values(&checkpoints, lost_stripes)?;
        for path in list_transfer_files(self.path)? {
            if matches!(read_checked_file(&path), Err(ReadError::Damaged)) {
                files::remove_file_if_present(&path).map_err(FileError::wrap("delete", &path))?;
            }
        }
        written_bytes += write_state_marks(self.path, &self.values.values, mark)?;
        self.remove_unlisted_stripes(snapshot)?;
        // The label says that the erased values are gone, so it follows the durable deletions.
        Ok(written_bytes + BackupLabel::new(&self.metadata, digest).write_durably(self.path)?)
    }

    /// Returns the mark once the values of `snapshot` are written. Neither an outdated server nor a standby lowers it.
    fn select_mark(&self, snapshot: &CopySnapshot) -> HighWaterMark {
        let (values, stored) = (&self.values.values, HighWaterMark::read(self.path).ok().flatten());
        let is_outdated = values.last() != snapshot.values.last();
        let newest = stored.filter(|_| is_outdated).or(snapshot.mark).unwrap_or_default();
        let is_higher =
            |mark: &HighWaterMark| mark.has_later_batch_than(&newest) && mark.find_reaching_value(values).is_some();
        [stored, snapshot.mark].into_iter().flatten().find(is_higher).unwrap_or(newest).with_values(values)
    }

    /// Records the stripes that the states of earlier branches require. It omits those of `absent` that were never here.
    /// Returns the number of bytes written.
    pub fn record_earlier_stripes(&self, absent: &BTreeSet<Hash>) -> Result<u64, FileError> {
        let (files, omitted) = (&self.values.values, absent - &self.stored_stripes);
        let earlier = files.iter().filter(|file| !is_of_newest_branch(file, files));
        let hashes = earlier.flat_map(|file| file.summary.stripes.required.difference(&omitted));
        write_earlier_stripes(self.path, &hashes.copied().collect())
    }

    /// Frees the space of the checkpoints, and of stripes from failed updates that `snapshot` does not list.
    pub fn remove_checkpoints(
        &mut self,
        snapshot: &CopySnapshot,
        lost_stripes: &BTreeSet<Hash>,
    ) -> Result<(), CopyError> {
        self.values.remove_superseded_values(&BTreeSet::new(), lost_stripes)?;
        self.remove_unlisted_stripes(snapshot)
    }

    /// Returns the size of the files of `snapshot` that are not yet here. `source` has its stripes.
    pub fn sum_missing_bytes(&self, snapshot: &CopySnapshot, source: &StripeFiles) -> u64 {
        let missing =
            snapshot.list_retained_stripes().into_iter().filter(|&hash| self.stripes.read_metadata(hash).is_err());
        let stripe_sizes = missing.filter_map(|hash| Some(source.read_metadata(hash).ok()?.len()));
        let value_sizes = snapshot.values.iter().map(|file| file.encode().len() as u64);
        let block_bytes = self.metadata.blksize().max(1);
        let file_bytes: u64 = stripe_sizes.chain(value_sizes).map(|size| size.next_multiple_of(block_bytes)).sum();
        file_bytes + METADATA_BLOCK_COUNT * block_bytes
    }

    /// Returns whether the log has an erasure that the states of the backup do not reflect.
    pub fn has_erased_values(&self, snapshot: &CopySnapshot) -> bool {
        self.read_erasure_digest().zip(snapshot.erasure_digest).is_some_and(|(stored, current)| stored != current)
    }

    /// Returns whether the backup has a batch of the epoch of `file` that `file` should have too, but lacks.
    pub fn has_other_batches(&self, file: &ValueFile) -> bool {
        let states =
            self.values.values.iter().filter(|stored| stored.summary.version.epoch == file.summary.version.epoch);
        let first_position = file.batches.first().map_or(file.summary.last_batch.next(), |first| first.position);
        let positions = first_position..=file.summary.last_batch;
        let mut batches = states.flat_map(|stored| &stored.batches);
        batches.any(|batch| positions.contains(&batch.position) && !file.batches.contains(batch))
    }

    fn read_erasure_digest(&self) -> Option<Hash> {
        BackupLabel::read(self.path).ok()?.erasure_digest
    }

    fn remove_unlisted_stripes(&mut self, snapshot: &CopySnapshot) -> Result<(), CopyError> {
        // An unreadable value may list any stripe.
        self.values.require_readable()?;
        let retained = &self.values.list_retained_stripes() | &snapshot.list_retained_stripes();
        Ok(self.stripes.retain_stripes(&retained).map_err(FileError::wrap("delete old stripes of", self.path))?)
    }
}

/// Makes `path` durable, which an interrupted update may have created. No update has created a directory that it cannot
/// read, or one on another file system than that of `metadata`.
fn sync_ancestors(path: &Path, metadata: &Metadata) -> Result<(), FileError> {
    let path = path.canonicalize().map_err(FileError::wrap("resolve", path))?;
    let may_be_new = |ancestor: &&Path| {
        File::open(ancestor).and_then(|handle| handle.metadata()).is_ok_and(|actual| actual.dev() == metadata.dev())
    };
    path.ancestors().take_while(may_be_new).try_for_each(sync_directory)
}

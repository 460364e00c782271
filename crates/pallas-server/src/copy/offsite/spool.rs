//! The packs that wait on the server's disk for the uplink. The batch log keeps a batch only until its seal.
//!
//! Any of them may be lost, because a state replaces them. So no file is fsynced.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_codec::versioned::Format;
use pallas_net::files;
use pallas_wire::ids::{BatchPosition, BranchId};

use super::objects::{LogOffset, Pack, PackName, follow_packs, get_prefix};
use super::packer::MAX_PACK_BYTES;
use crate::copy::checked_file::{append_checksum, strip_checksum};
use crate::store::read_free_bytes;

const FORMAT: Format = Format::new("a spooled pack", 1);
/// Its upload takes 3 hours at 256 kbit/s.
const MAX_BYTES: u64 = 1 << 30;
/// A working uplink takes a pack within this time, so an erasure need not interrupt the log.
const ERASURE_DELAY: Duration = Duration::from_secs(10 * 60);

struct SpooledFile {
    path: PathBuf,
    size_bytes: u64,
    /// Identifies the erasures that were logged before the pack.
    erasure_prefix: u32,
}

pub(super) struct Spool {
    directory: PathBuf,
    files: BTreeMap<PackName, SpooledFile>,
}

impl Spool {
    pub fn open(directory: &Path) -> Self {
        let read_entry = |path: PathBuf| {
            let (name, erasure_prefix) = path.file_name()?.to_str()?.split_once('.')?;
            let (name, erasure_prefix) = (PackName::parse(name)?, erasure_prefix.parse().ok()?);
            Some((name, SpooledFile { size_bytes: path.metadata().ok()?.len(), path, erasure_prefix }))
        };
        let files = files::list_directory(directory).into_iter().flatten().filter_map(read_entry).collect();
        Self { directory: directory.to_owned(), files }
    }

    /// The oldest packs give way, so that the spool never takes more than half of the disk's free space.
    pub fn add_pack(&mut self, pack: &Pack, erasure_digest: Hash) {
        let (contents, erasure_prefix) =
            (append_checksum(FORMAT.encode(&(&pack.ciphertexts, &pack.content))), get_prefix(erasure_digest.0));
        let path = self.directory.join(format!("{}.{erasure_prefix}", pack.name));
        if let Err(error) = std::fs::create_dir_all(&self.directory).and_then(|()| std::fs::write(&path, &contents)) {
            tracing::warn!(%error, "cannot spool saved writes; the off-site backup gets them with their seal");
        }
        self.files.insert(pack.name, SpooledFile { path, size_bytes: contents.len() as u64, erasure_prefix });
        let max_bytes = read_free_bytes(&self.directory).unwrap_or_default().min(MAX_BYTES);
        let mut total_bytes: u64 = self.files.values().map(|file| file.size_bytes).sum();
        while total_bytes > max_bytes
            && let Some((_, file)) = self.files.pop_first()
        {
            total_bytes -= file.size_bytes;
            remove_file(&file);
        }
    }

    pub fn remove_packs(&mut self, is_obsolete: impl Fn(&PackName) -> bool) {
        self.files.extract_if(.., |name, _| is_obsolete(name)).for_each(|(_, file)| remove_file(&file));
    }

    /// Removes the packs that may hold a value which was erased since.
    pub fn remove_erased_packs(&mut self, erasure_digest: Hash) {
        let is_expired = |file: &SpooledFile| {
            let age = file.path.metadata().and_then(|metadata| metadata.modified()).map(|time| time.elapsed());
            !matches!(age, Ok(Ok(age)) if age < ERASURE_DELAY)
        };
        let is_erased = |_: &PackName, file: &mut SpooledFile| {
            file.erasure_prefix != get_prefix(erasure_digest.0) && is_expired(file)
        };
        self.files.extract_if(.., is_erased).for_each(|(_, file)| remove_file(&file));
    }

    /// Returns the size and the end of the packs that continue the log of `branch` from `offset`.
    pub fn measure_backlog(&self, branch: BranchId, offset: LogOffset) -> (u64, LogOffset) {
        let (names, end) = follow_packs(self.files.keys(), branch, offset);
        (names.iter().map(|name| self.files[name].size_bytes).sum(), end)
    }

    /// Returns the next batches after `offset`, in one pack of about [`MAX_PACK_BYTES`] at most.
    pub fn read_next_pack(&mut self, branch: BranchId, offset: LogOffset) -> Option<Pack> {
        let (mut joined, mut total_bytes) = (None::<Pack>, 0);
        for name in follow_packs(self.files.keys(), branch, offset).0 {
            total_bytes += self.files[&name].size_bytes;
            if joined.as_ref().is_some_and(|pack| pack.name.end != name.start || total_bytes > MAX_PACK_BYTES as u64) {
                break;
            }
            let contents = std::fs::read(&self.files[&name].path).unwrap_or_default();
            let fields = strip_checksum(&contents)
                .and_then(|encoded| FORMAT.decode::<(Vec<Bytes>, BTreeMap<Hash, BatchPosition>)>(encoded).ok());
            let Some((ciphertexts, content)) = fields else {
                self.remove_packs(|other| *other == name);
                break;
            };
            let joined = joined.get_or_insert(Pack::new(name));
            joined.name = PackName { start: joined.name.start, ..name };
            joined.ciphertexts.extend(ciphertexts);
            joined.content.extend(content);
        }
        joined
    }
}

fn remove_file(file: &SpooledFile) {
    if let Err(error) = files::remove_file_if_present(&file.path) {
        tracing::warn!(%error, path = %file.path.display(), "cannot delete a spooled pack");
    }
}

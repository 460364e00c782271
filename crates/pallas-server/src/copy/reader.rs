//! Restores a copy into a temporary record store, with no device and no change to the copy.

use std::path::{Path, PathBuf};

use pallas_codec::cipher::DataKey;
use pallas_codec::entry::WritePosition;
use pallas_net::files::FileError;
use pallas_server_core::LocalTail;
use pallas_server_core::local_copy::{LocalManifest, LocalValue};
use pallas_wire::ids::BatchPosition;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::value_directory::parse_path;
use super::value_file::ValueFile;
use super::{CopyError, CopySnapshot};
use crate::archive::StripeFiles;
use crate::store::RecordStore;

/// Evidence that a copy lacks saved writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CopyGap {
    #[error("{0} of its stripes are missing or damaged")]
    UnreadableStripes(usize),
    #[error("a batch after position {} is missing or damaged", .0.0)]
    TruncatedTail(WritePosition),
    #[error("it ends at position {}, but the site has sealed position {}", end.0, sealed.0)]
    Outdated { end: WritePosition, sealed: WritePosition },
    #[error("value file {} is damaged or unreadable", .0.display())]
    DamagedValue(PathBuf),
    #[error("the batches after position {}, up to batch {}, are missing or damaged", end.0, last_batch.0)]
    MissingBatches { end: WritePosition, last_batch: BatchPosition },
    #[error("its newest value file is missing or damaged")]
    MissingValue,
    #[error("its file high-water-mark is missing or damaged, so its last write is unknown")]
    UnreadableMark,
}

pub struct CopyReader {
    pub store: RecordStore,
    pub gaps: Vec<CopyGap>,
    _scratch: TempDir,
}

impl CopyReader {
    /// Restores the newest state of `snapshot`, whose stripes are in `directory`. The store's files, which are encrypted,
    /// go into a new directory in `scratch_parent`.
    pub fn open(
        snapshot: &CopySnapshot,
        directory: &Path,
        data_key: &DataKey,
        scratch_parent: &Path,
    ) -> Result<Self, CopyError> {
        let stripes = StripeFiles::open_seed(directory);
        let (manifest, base) = select_base(snapshot, &stripes, data_key).ok_or_else(|| {
            let is_foreign = snapshot.values.last().is_some_and(|file| file.decrypt(data_key).is_none());
            if is_foreign { CopyError::WrongKey(directory.into()) } else { CopyError::NoHistory(directory.into()) }
        })?;
        let scratch = TempDir::with_prefix_in("pallas-export-", scratch_parent)
            .map_err(FileError::wrap("create a directory in", scratch_parent))?;
        let store = RecordStore::open(scratch.path(), data_key)?;
        let source = stripes.clone();
        store.set_stripe_source(move |hash| source.read_verified_stripe(hash));
        // `par_bridge` starts them in order, so dictionaries precede their blocks.
        manifest.segments.iter().flat_map(|segment| &segment.stripes).par_bridge().try_for_each(|&hash| {
            let report_damage = || CopyError::DamagedStripe { directory: directory.into(), hash };
            Ok::<_, CopyError>(store.ingest_stripe(&stripes.read_verified_stripe(hash).ok_or_else(report_damage)?)?)
        })?;
        store.install_segments(&manifest.segments)?;

        // A checkpoint may hold batches that a later epoch has discarded.
        let is_checkpoint = |file: &ValueFile| {
            base.as_ref().is_some_and(|base| base.summary != file.summary && base.summary.supersedes(&file.summary))
        };
        let files = snapshot.values.iter().filter(|file| !is_checkpoint(file));
        let batches = files.flat_map(|file| &file.batches).chain(&snapshot.batches);
        let value = base.as_ref().map(|base| &base.value);
        let ciphertexts = batches.map(|batch| batch.ciphertext.clone());
        let mut tail = match value {
            Some(value) => LocalTail::read(data_key, value, ciphertexts),
            None => LocalTail::read_without_value(data_key, ciphertexts),
        };
        if value.is_none() {
            let write_ids = Vec::from_iter(tail.writes.iter().map(|admitted| admitted.write.id));
            tail.writes.drain(..store.find_receipts(&write_ids)?.len());
        }
        store.apply(WritePosition(store.get_position().0 + 1), &tail.writes)?;

        let end = store.get_position();
        let sealed = snapshot.values.last().map(|file| file.summary.sealed_position).unwrap_or_default();
        let unreadable_count = manifest.unreadable_stripes.len();
        let mark = snapshot.mark.unwrap_or_default();
        let lacks_batches = mark.exceeds_log(tail.end, value.and_then(|value| value.epoch_history.last()));
        // The longest manifest and a batch log that reaches the mark have every write, even without a value.
        let has_whole_log = snapshot.values.is_empty() && !snapshot.batches.is_empty() && !lacks_batches;
        let gaps = [
            snapshot.mark.is_none().then_some(CopyGap::UnreadableMark),
            (mark.exceeds_values(&snapshot.values) && !has_whole_log).then_some(CopyGap::MissingValue),
            lacks_batches.then_some(CopyGap::MissingBatches { end, last_batch: mark.last_batch }),
            (unreadable_count > 0).then_some(CopyGap::UnreadableStripes(unreadable_count)),
            (tail.is_truncated || snapshot.is_batch_log_damaged).then_some(CopyGap::TruncatedTail(end)),
            (end < sealed).then_some(CopyGap::Outdated { end, sealed }),
        ];
        let is_needed = |path: &&PathBuf| parse_path(path).is_none_or(|name| !name.is_superseded_by(&snapshot.values));
        let damaged_values = snapshot.damaged_values.iter().filter(is_needed).cloned().map(CopyGap::DamagedValue);
        Ok(Self { store, gaps: gaps.into_iter().flatten().chain(damaged_values).collect(), _scratch: scratch })
    }
}

/// Returns the newest value whose stripes are all readable, or else the newest whose root is.
///
/// Without any, as in a directory of release 0.1.0, it returns the longest manifest among the stripes.
fn select_base(
    snapshot: &CopySnapshot,
    stripes: &StripeFiles,
    data_key: &DataKey,
) -> Option<(LocalManifest, Option<LocalValue>)> {
    let read_manifest = |root| LocalManifest::read(data_key, root, |hash| stripes.read_verified_stripe(hash));
    let newest = snapshot.values.last();
    let mut fallback = None;
    for local in snapshot.values.iter().rev().filter_map(|file| file.decrypt(data_key)) {
        // A value of another branch is not an earlier state of this one.
        if fallback.is_some() && newest.is_some_and(|newest| !newest.summary.has_same_branch(&local.summary)) {
            break;
        }
        let root = local.value.archive.manifest.as_ref();
        match root.map_or(Some(LocalManifest::default()), |root| read_manifest(root.hash())) {
            Some(manifest) if manifest.unreadable_stripes.is_empty() => return Some((manifest, Some(local))),
            Some(manifest) => _ = fallback.get_or_insert((manifest, Some(local))),
            None => {}
        }
    }
    fallback.or_else(|| {
        let manifests = stripes.list_inventory().ok()?.stripes.into_iter().filter_map(read_manifest);
        let get_end = |manifest: &LocalManifest| manifest.segments.last().map(|segment| segment.last_position);
        Some((manifests.max_by_key(|manifest| (get_end(manifest), manifest.unreadable_stripes.is_empty()))?, None))
    })
}

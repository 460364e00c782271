//! Restores a copy into a temporary record store, with no device and no change to the copy.

use std::path::Path;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_net::files::FileError;
use pallas_server_core::LocalTail;
use pallas_server_core::local_copy::{LocalManifest, LocalValue};
use rayon::prelude::*;
use tempfile::TempDir;

use super::gaps::{CopyGap, ReadableLog};
use super::value_file::ValueFile;
use super::{CopyError, CopySnapshot};
use crate::archive::StripeFiles;
use crate::store::RecordStore;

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
        keyring: &Keyring,
        scratch_parent: &Path,
    ) -> Result<Self, CopyError> {
        snapshot.values.iter().for_each(|file| keyring.open_orders(&file.rekey_orders));
        if let Some(key_id) = keyring.find_missing_key() {
            return Err(CopyError::MissingKey { directory: directory.into(), key_id });
        }
        let stripes = StripeFiles::open_seed(directory);
        let (manifest, base) = select_base(snapshot, &stripes, keyring).ok_or_else(|| {
            let is_foreign = snapshot.values.last().is_some_and(|file| file.decrypt(keyring).is_none());
            if is_foreign { CopyError::WrongKey(directory.into()) } else { CopyError::NoHistory(directory.into()) }
        })?;
        let scratch = TempDir::with_prefix_in("pallas-export-", scratch_parent)
            .map_err(FileError::wrap("create a directory in", scratch_parent))?;
        let store = RecordStore::open(scratch.path(), keyring)?;
        let source = stripes.clone();
        store.set_stripe_source(move |hash| source.read_verified_stripe(hash));
        // `par_bridge` starts them in order, so dictionaries precede their blocks.
        manifest.segments.iter().flat_map(|segment| &segment.stripes).par_bridge().try_for_each(|&hash| {
            let report_damage = || CopyError::DamagedStripe { directory: directory.into(), hash };
            Ok::<_, CopyError>(store.ingest_stripe(&stripes.read_verified_stripe(hash).ok_or_else(report_damage)?)?)
        })?;
        store.install_segments(&manifest.segments)?;

        // A checkpoint may hold batches that a later epoch has discarded.
        let base_file = base.as_ref().and_then(|base| snapshot.values.iter().find(|file| file.summary == base.summary));
        let is_checkpoint =
            |file: &ValueFile| base_file.is_some_and(|base| base.summary != file.summary && base.supersedes(file));
        let files = snapshot.values.iter().filter(|file| !is_checkpoint(file));
        let batches = files.flat_map(|file| &file.batches).chain(&snapshot.batches);
        let value = base.as_ref().map(|base| &base.value);
        let ciphertexts = batches.clone().map(|batch| batch.ciphertext.clone());
        let mut tail = match value {
            Some(value) => LocalTail::read(keyring, value, ciphertexts),
            None => LocalTail::read_without_value(keyring, ciphertexts),
        };
        if value.is_none() {
            let write_ids = Vec::from_iter(tail.writes.iter().map(|admitted| admitted.write.id));
            tail.writes.drain(..store.find_receipts(&write_ids)?.len());
        }
        let unreadable_content_count = restore_content(&store, &stripes, &mut tail);
        store.apply(WritePosition(store.get_position().0 + 1), &tail.writes)?;

        tail.end.write = store.get_position();
        // An older value's batches may be ones that a later epoch has discarded.
        let newest_seal =
            snapshot.values.last().and_then(|file| file.decrypt(keyring)).map(|newest| newest.value.archive.sealed);
        let has_newest_seal = value.zip(newest_seal).is_none_or(|(value, seal)| {
            let mut candidates = batches.filter(|batch| batch.position == seal.batch);
            value.archive.sealed.write >= seal.write
                || candidates.any(|batch| Hash::compute(&batch.ciphertext) == seal.batch_hash)
        });
        let skipped = snapshot
            .find_newest_complete_value(directory)
            .ok()
            .filter(|newest| base.as_ref().is_some_and(|base| base.summary.version < newest.summary.version));
        let skipped_stripes = skipped.into_iter().flat_map(|newest| &newest.summary.stripes.required);
        let skipped_count = skipped_stripes.filter(|&&hash| stripes.read_verified_stripe(hash).is_none()).count();
        let gaps = snapshot.list_gaps(ReadableLog {
            end: tail.end,
            last_epoch: value.and_then(|value| value.epoch_history.last().copied()),
            unreadable_stripe_count: (manifest.unreadable_stripes.len() + unreadable_content_count).max(skipped_count),
            is_truncated: tail.is_truncated,
            has_sealed_writes: has_newest_seal && tail.end.write >= snapshot.get_sealed_position(),
        });
        Ok(Self { store, gaps, _scratch: scratch })
    }
}

/// Gives the writes of `tail` their content, and returns how many lack it. Their uploads then fail as incomplete.
fn restore_content(store: &RecordStore, stripes: &StripeFiles, tail: &mut LocalTail) -> usize {
    let mut missing_count = 0;
    for admitted in &mut tail.writes {
        let Some(hash) = admitted.get_content_stripe() else { continue };
        let chunks = stripes.read_verified_stripe(hash).and_then(|stripe| store.decode_content(&stripe).ok());
        missing_count += usize::from(!admitted.write.restore_content(&chunks.unwrap_or_default()));
        admitted.content = None;
    }
    missing_count
}

/// Returns the newest value whose stripes are all readable, or else the newest whose root is.
///
/// Without any, as in a directory of release 0.1.0, it returns the longest manifest among the stripes.
fn select_base(
    snapshot: &CopySnapshot,
    stripes: &StripeFiles,
    keyring: &Keyring,
) -> Option<(LocalManifest, Option<LocalValue>)> {
    let read_manifest = |root| LocalManifest::read(keyring, root, |hash| stripes.read_verified_stripe(hash));
    let newest = snapshot.values.last();
    let mut fallback = None;
    for local in snapshot.values.iter().rev().filter_map(|file| file.decrypt(keyring)) {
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

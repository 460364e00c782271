//! Reads a bucket as a backup directory, so that verification, exports and seeds use the code of those.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_net::Credential;
use pallas_net::files::{self, FileError};
use pallas_wire::ids::BatchPosition;

use super::objects::{State, format_stripe_name};
use super::schedule::remove_directory;
use super::{BackupLocation, Bucket, BucketUrl, Catalog, Result};
use crate::archive::StripeFiles;
use crate::copy::backup::{BackupSummary, summarize_verified_state};
use crate::copy::backup_label::BackupLabel;
use crate::copy::batch_log::StoredBatch;
use crate::copy::high_water_mark::HighWaterMark;
use crate::copy::value_directory::ValueDirectory;
use crate::copy::value_file::ValueFile;
use crate::copy::{CopySnapshot, CopyWriter, list_stripes};

/// In the data directory: the download of a seed that is a URL.
const SEED_DIRECTORY_NAME: &str = "downloaded-seed";
const PACKS_PER_READ: usize = 64;
const SEED_RETRY_DELAY: Duration = Duration::from_secs(15);

/// Makes `directory` a backup with the contents of `bucket`. A repeated call downloads only the stripes that it lacks,
/// and never those for which `is_unneeded` holds. What the bucket has lost is missing there too.
pub fn download_backup(
    bucket: &Bucket,
    credential: &Credential,
    directory: &Path,
    is_unneeded: impl Fn(Hash) -> bool,
) -> Result<()> {
    files::create_private_directory(directory)?;
    let wrap_error = || FileError::wrap("write stripes to", directory);
    let files = StripeFiles::open(directory).map_err(wrap_error())?;
    let mut file_count = list_stripes(directory)?.len();
    let mut catalog = Catalog::new(bucket.clone(), Some(credential.site().clone()));
    let keyring = credential.create_keyring()?;
    let is_present = |hash| is_unneeded(hash) || files.read_verified_stripe(hash).is_some();
    let (snapshot, _) = read_bucket(&mut catalog, Some(&keyring), is_present, |hash, stripe| {
        file_count += 1;
        Ok(files.write_backup_stripe(hash, &stripe, file_count).map_err(wrap_error())?)
    })?;
    files.sync_directories().map_err(wrap_error())?;
    let mut values = ValueDirectory::read(directory);
    values.create_directory()?;
    snapshot.values.iter().try_for_each(|file| values.write_value(file.clone(), false).map(drop))?;
    values.remove_values(|file| !snapshot.values.contains(file))?;
    snapshot.mark.unwrap_or_default().write_durably(directory)?;
    BackupLabel::new(&directory.metadata().map_err(FileError::wrap("open", directory))?, None)
        .write_durably(directory)?;
    Ok(files.retain_stripes(&snapshot.list_retained_stripes()).map_err(wrap_error())?)
}

/// Checks the signature of every state and pack, the hash of every stripe, and that the log has no gap.
pub fn verify_bucket(bucket: &Bucket) -> Result<BackupSummary> {
    let mut catalog = Catalog::new(bucket.clone(), None);
    let (snapshot, intact) = read_bucket(&mut catalog, None, |_| false, |_, _| Ok(()))?;
    let mut unreadable_packs = Vec::new();
    for names in Vec::from_iter(catalog.iter_packs().copied()).chunks(PACKS_PER_READ) {
        unreadable_packs.extend(
            names.iter().zip(catalog.read_packs(names)?).filter(|(_, pack)| pack.is_none()).map(|(&name, _)| name),
        );
    }
    // An object that is still listed was not deleted meanwhile.
    catalog.reload()?;
    let mut expected = BTreeSet::from_iter(bucket.list_stripes()?.into_keys());
    expected.extend(snapshot.values.iter().flat_map(|file| &file.summary.stripes.required));
    let stripes = &(&snapshot.list_retained_stripes() & &expected) - &intact;
    let packs =
        catalog.iter_packs().filter(|name| unreadable_packs.contains(name)).map(|name| name.format_object_name());
    let states = catalog.iter_damaged_states().map(|name| name.format_object_name());
    let names = stripes.into_iter().map(format_stripe_name).chain(packs).chain(states);
    let errors = Vec::from_iter(names.map(|name| bucket.report_damage(name)));
    errors.iter().for_each(|error| tracing::warn!("{error}"));
    let summary = summarize_verified_state(&snapshot, bucket.url.to_string().as_ref(), &intact)?;
    errors.into_iter().next().map_or(Ok(summary), Err)
}

/// Returns the values of the bucket with their batches, and the intact stripes. It passes those to `visit_stripe` for
/// which `is_present` is false.
fn read_bucket(
    catalog: &mut Catalog,
    keyring: Option<&Keyring>,
    is_present: impl Fn(Hash) -> bool,
    mut visit_stripe: impl FnMut(Hash, Bytes) -> Result<()>,
) -> Result<(CopySnapshot, BTreeSet<Hash>)> {
    let mut intact = BTreeSet::new();
    catalog.refresh()?;
    loop {
        let (snapshot, has_all_packs) = read_values(catalog, keyring)?;
        let retained = snapshot.list_retained_stripes();
        intact.extend((&retained - &intact).into_iter().filter(|&hash| is_present(hash)));
        catalog.bucket.visit_stripes(&Vec::from_iter(&retained - &intact), |stripes| {
            stripes.into_iter().filter_map(|(hash, stripe)| Some((hash, stripe?))).try_for_each(|(hash, stripe)| {
                intact.insert(hash);
                visit_stripe(hash, stripe)
            })
        })?;
        let is_whole = has_all_packs && snapshot.values.iter().all(|file| file.has_all_stripes(&intact));
        // The server deletes objects only after it has added a newer state.
        if is_whole || !catalog.reload()? {
            return Ok((snapshot, intact));
        }
    }
}

/// Without `keyring`, the values only count their batches. Also returns whether every listed pack was readable.
fn read_values(catalog: &mut Catalog, keyring: Option<&Keyring>) -> Result<(CopySnapshot, bool)> {
    // A state without its attachments counts only if no whole one leads to its writes.
    let is_redundant = |state: &State| {
        let (branch, end) = (state.get_epoch().branch(), catalog.find_log_end(state));
        let mut whole_states =
            catalog.iter_states().filter(|other| other.is_whole && other.get_epoch().branch() == branch);
        !state.is_whole && whole_states.any(|other| catalog.find_log_end(other) >= end)
    };
    let states = Vec::from_iter(catalog.iter_states().filter(|state| !is_redundant(state)).cloned());
    let Some(newest) = states.last() else { return Err(catalog.get_newest_state().err().expect("there is no state")) };
    let (mut snapshot, mut has_all_packs, mut end) = (CopySnapshot::default(), true, newest.sealed);
    let newest_orders = catalog.iter_states().flat_map(|state| state.file.rekey_orders.iter().cloned()).collect();
    for state in &states {
        let (names, _) = catalog.follow_log(state.get_epoch().branch(), state.sealed);
        let mut file: ValueFile = state.file.clone();
        end = state.sealed;
        file.rekey_orders.merge(&newest_orders);
        keyring.inspect(|keyring| keyring.open_orders(&file.rekey_orders));
        for (name, pack) in names.iter().zip(catalog.read_packs(&names)?) {
            let Some(pack) = pack else {
                has_all_packs = false;
                break;
            };
            let ciphertexts = keyring.map(|keyring| pack.split_batches(keyring)).transpose()?.unwrap_or_default();
            let batches = ciphertexts.into_iter().zip(name.start.batch.0 + 1..);
            let batches =
                batches.map(|(ciphertext, position)| StoredBatch { position: BatchPosition(position), ciphertext });
            file.batches.extend(batches.filter(|batch| batch.position > state.sealed.batch));
            let content = pack.content.into_iter().filter(|&(_, position)| position > state.sealed.batch);
            file.summary.stripes.required.extend(content.map(|(hash, _)| hash));
            file.rekey_orders.merge(&pack.rekey_orders);
            end = name.end;
        }
        if end.batch >= file.summary.last_batch {
            (file.summary.last_batch, file.summary.last_write) = (end.batch, Some(end.write));
        }
        snapshot.values.push(file);
    }
    snapshot.values.sort_by_key(ValueFile::get_name);
    let mut mark = HighWaterMark::default().with_values(&snapshot.values);
    let saved = catalog.find_saved_offset(newest.get_epoch().branch());
    // After an import, the log can lack writes without lacking a batch.
    let is_incomplete = saved > end || catalog.get_newest_state().is_err();
    mark.last_batch = if is_incomplete { saved.batch.max(end.batch.next()) } else { end.batch };
    mark.batch_epoch = newest.get_epoch();
    snapshot.mark = Some(mark);
    Ok((snapshot, has_all_packs))
}

/// Returns the directory from which the server in `data_directory` reads `seed`.
pub(crate) fn prepare_seed_directory(
    seed: Option<&BackupLocation>,
    data_directory: &Path,
) -> io::Result<Option<PathBuf>> {
    let directory = data_directory.join(SEED_DIRECTORY_NAME);
    if let Some(BackupLocation::Bucket(_)) = seed {
        return StripeFiles::open(&directory).map(|_| Some(directory));
    }
    // No erasure reaches an earlier download.
    remove_directory(&directory);
    Ok(seed.and_then(BackupLocation::get_directory).map(Path::to_owned))
}

/// Downloads `url` in the background, because a rebuild from the devices never waits for the uplink.
pub(crate) fn start_seed_download(url: BucketUrl, credential: Credential, copy: &CopyWriter) -> io::Result<()> {
    let (directory, obstacle) = (copy.data_directory.join(SEED_DIRECTORY_NAME), copy.seed_obstacle.clone());
    *obstacle.lock() = Some(format!("{url} is still being downloaded"));
    let repeat_download = move || {
        while let Err(error) =
            Bucket::open(&url).and_then(|bucket| download_backup(&bucket, &credential, &directory, |_| false))
        {
            tracing::warn!(%error, "cannot download the seed; retrying");
            *obstacle.lock() = Some(format!("its download is being repeated after this failure: {error}"));
            std::thread::sleep(SEED_RETRY_DELAY);
        }
        tracing::info!(%url, "the seed is downloaded");
        *obstacle.lock() = None;
    };
    std::thread::Builder::new().name("seed-download".into()).spawn(repeat_download).map(drop)
}

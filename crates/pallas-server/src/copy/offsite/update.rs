//! One complete update of a bucket, for `pallas backup`.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Instant, SystemTime};

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_codec::signing::PublicKey;
use pallas_net::Credential;
use pallas_server_core::{EncryptedBatch, LocalTail};
use pallas_status::report::convert_to_unix_time;
use pallas_wire::identity::Site;
use pallas_wire::ids::{Epoch, LogPoint};
use serde::{Deserialize, Serialize};

use super::objects::{Envelope, LOG_PREFIX, Pack, PackName, State, StateName};
use super::packer::{LogEvent, Packer};
use super::round::RoundSize;
use super::writer::BucketWriter;
use super::{Bucket, OffsiteError, Result};
use crate::archive::StripeFiles;
use crate::copy::backup::{BackupSummary, REPAIR_POLL_INTERVAL, REPAIR_TIMEOUT, Trigger, record_backup_time};
use crate::copy::{CopyError, CopySnapshot};

/// The signed objects that describe a server's disk at one moment, each with its name.
#[derive(Serialize, Deserialize)]
pub struct OffsiteUpdate {
    claim: (String, Bytes),
    state: (String, Bytes),
    packs: Vec<(String, Bytes)>,
    /// Whether the server held its epoch, so that no other had a newer state.
    is_newest: bool,
}

impl OffsiteUpdate {
    /// `saved` is the server's epoch and the end of its saved log before `snapshot`, if it held one.
    ///
    /// Otherwise only a later batch shows that a batch was saved. The others stay in the value, which followers ignore.
    pub fn create(
        snapshot: &CopySnapshot,
        directory: &Path,
        (credential, keyring): (&Credential, &Keyring),
        saved: Option<(Epoch, LogPoint)>,
    ) -> Result<Self, CopyError> {
        let mut file = snapshot.get_restorable_value(directory)?.clone();
        let value = file.decrypt(keyring).ok_or_else(|| CopyError::WrongKey(directory.into()))?.value;
        let (genesis, epoch, sealed) = (value.membership.genesis, value.version().epoch, value.archive.sealed);
        let ciphertexts = Vec::from_iter(file.batches.iter().map(|batch| batch.ciphertext.clone()));
        let saved_end = saved.filter(|(other, _)| *other == epoch).map(|(_, end)| end);
        let end = saved_end.unwrap_or_else(|| {
            let batches = ciphertexts.iter().filter_map(|bytes| EncryptedBatch::decrypt(keyring, bytes.clone()).ok());
            let batches = Vec::from_iter(batches);
            let last_hash = LocalTail::read(keyring, &value, ciphertexts.clone()).end.batch_hash;
            let position = batches.iter().find(|last| last.hash == last_hash).map(|last| last.batch.saved_position);
            let proven = batches.into_iter().filter(|other| Some(other.batch.position) <= position);
            LocalTail::read(keyring, &value, proven.map(|other| other.ciphertext)).end
        });
        let mut packer = Packer::default();
        packer.add_event(LogEvent::Seal { epoch, end: sealed }, keyring);
        ciphertexts.into_iter().for_each(|ciphertext| packer.add_event(LogEvent::Batch(ciphertext), keyring));
        let mut packs = packer.take_packs(genesis, epoch, end, 0);
        if saved_end.is_some() {
            file.batches.clear();
            (file.summary.last_batch, file.summary.last_write) = (sealed.batch, None);
            let (end, unix_time) =
                (super::LogOffset::from(end).max(sealed.into()), convert_to_unix_time(SystemTime::now()));
            packs.push(Pack::create_report(genesis, epoch, end, unix_time));
        }
        let state =
            State::new(file, keyring, snapshot.erasure_digest).ok_or_else(|| CopyError::WrongKey(directory.into()))?;
        Ok(Self {
            claim: Pack::create_claim(genesis, epoch).sign(credential, keyring, &Default::default()),
            state: state.sign(credential),
            packs: packs.into_iter().map(|pack| pack.sign(credential, keyring, &Default::default())).collect(),
            is_newest: saved_end.is_some(),
        })
    }

    fn decode_state(&self, bucket: &Bucket) -> Result<(State, Site, PublicKey)> {
        let (object_name, contents) = &self.state;
        let name = object_name.split_once('/').and_then(|(_, name)| StateName::parse(name));
        let opened = name.zip(Envelope::verify(object_name, contents)?);
        let (name, (envelope, signer)) = opened.ok_or_else(|| bucket.report_damage(object_name.clone()))?;
        Ok((State::decode(name, &envelope.body)?, envelope.site, signer))
    }
}

/// Brings `bucket` up to the server in `data_directory`. An interrupted call leaves the previous state, and the stripes
/// that it has uploaded.
///
/// `create_update` receives the stripes that the server could not supply. It has deleted them after a merge, or must
/// pull them again.
pub fn upload_update<Error: From<OffsiteError>>(
    bucket: &Bucket,
    data_directory: &Path,
    mut create_update: impl FnMut(BTreeSet<Hash>) -> Result<OffsiteUpdate, Error>,
) -> Result<BackupSummary, Error> {
    let (mut writer, mut unavailable, mut progress_at) = (None::<BucketWriter>, BTreeSet::new(), Instant::now());
    loop {
        let older_stripes = writer.as_ref().map(BucketWriter::list_stored_stripes).unwrap_or_default();
        let (time, update) = (SystemTime::now(), create_update(unavailable.clone())?);
        let (state, site, signer) = update.decode_state(bucket)?;
        let Some(writer) = writer.as_mut().filter(|writer| writer.epoch == state.get_epoch()) else {
            writer = Some(claim_bucket(bucket, data_directory, (&site, signer), &state, update.claim)?);
            continue;
        };
        let previous = std::mem::replace(&mut unavailable, upload_stripes(writer, &state, data_directory)?);
        let Some(&hash) = unavailable.first() else {
            let older_stripes = if update.is_newest { older_stripes } else { BTreeSet::new() };
            let summary = commit_update(writer, update, &state, &older_stripes)?;
            record_backup_time(data_directory, time);
            return Ok(summary);
        };
        if previous != unavailable {
            progress_at = Instant::now();
        } else if progress_at.elapsed() >= REPAIR_TIMEOUT {
            return Err(OffsiteError::from(CopyError::DamagedStripe { directory: data_directory.into(), hash }).into());
        }
        std::thread::sleep(REPAIR_POLL_INTERVAL);
    }
}

fn claim_bucket(
    bucket: &Bucket,
    directory: &Path,
    signer: (&Site, PublicKey),
    state: &State,
    claim: (String, Bytes),
) -> Result<BucketWriter> {
    let mut writer = BucketWriter::open(bucket.clone(), signer, state, directory, Trigger::Command)?;
    bucket.write_object(claim)?;
    writer.list_stripes()?;
    writer.forget_truncated_stripes(&StripeFiles::open_seed(directory));
    Ok(writer)
}

/// Returns the required stripes of `state` that neither the bucket nor `data_directory` has.
fn upload_stripes(writer: &mut BucketWriter, state: &State, data_directory: &Path) -> Result<BTreeSet<Hash>> {
    let source = StripeFiles::open_seed(data_directory);
    let (mut missing_stripes, mut round) = (writer.list_missing_stripes(state, &source), RoundSize::default());
    while !missing_stripes.is_empty() {
        let stripes = round.read_stripes(missing_stripes.iter().rev().copied(), std::slice::from_ref(&source));
        round.write_stripes(writer, stripes, false)?;
        // The last one is stored now, or unreadable.
        missing_stripes.pop();
        missing_stripes.retain(|&(hash, _)| !writer.has_stripe(hash));
    }
    Ok(state.file.summary.stripes.required.iter().copied().filter(|&hash| !writer.has_stripe(hash)).collect())
}

fn commit_update(
    writer: &mut BucketWriter,
    update: OffsiteUpdate,
    state: &State,
    older_stripes: &BTreeSet<Hash>,
) -> Result<BackupSummary> {
    writer.write_state(state, update.state.1)?;
    let end = writer.catalog.find_log_end(state);
    for (object_name, contents) in update.packs {
        let name = object_name.strip_prefix(LOG_PREFIX).and_then(|name| PackName::parse(&name[1..]));
        if name.is_none_or(|name| name.is_empty() || name.end > end) {
            writer.written_bytes += contents.len() as u64;
            writer.catalog.bucket.write_object((object_name, contents))?;
        }
    }
    writer.catalog.reload()?;
    let earlier_state_count = writer.delete_obsolete_objects(state, older_stripes, &BTreeSet::new())?;
    // A bucket may acknowledge what it does not keep.
    writer.list_stripes()?;
    let newest = writer.catalog.get_newest_state()?;
    if newest.is_whole && !writer.has_all_stripes(newest) {
        return Err(writer.catalog.bucket.report_damage(newest.get_name().format_object_name()));
    }
    let summary = BackupSummary::new(&writer.catalog.extend_value(newest));
    Ok(BackupSummary { written_bytes: writer.written_bytes, earlier_state_count, ..summary })
}

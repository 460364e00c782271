//! Decides which state the bucket gets next, and uploads its stripes in the time that new writes leave (rule O4).

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use pallas_codec::hash::Hash;

use super::objects::{Pack, State};
use super::packer::MAX_PACK_BYTES;
use super::round::RoundSize;
use super::schedule::{LogCursor, SavedLog, Uplink, remove_directory};
use super::writer::BucketWriter;
use super::{OffsiteError, Result};
use crate::archive::StripeFiles;
use crate::copy::CopyError;
use crate::copy::backup::Trigger;
use crate::copy::backup::source::BackupSource;

/// With fewer bytes of attachments left, followers wait for the whole state.
const MIN_DEFERRED_BYTES: u64 = 1 << 20;
/// Typical batches shrink by this factor in a pack.
const JOINING_RATIO: u64 = 3;
/// A state lists every stripe, so its interval grows by this factor for each such number of them.
const STRIPES_PER_INTERVAL: usize = 10_000;
/// The stripes of the bucket are listed again about daily, which finds those that were deleted or truncated there.
const STATE_INTERVALS_PER_LISTING: u32 = 144;
/// The server is asked for this many stripes at a time that it has not copied yet. They go before the rest of its copy.
const MAX_REQUESTED_STRIPE_COUNT: usize = 16;

/// What the uploader needs from the server.
pub(super) trait StateSource: Send {
    /// Returns the newest state, if it is of the epoch of `saved`. With `lists_stripes`, it names all its stripes,
    /// also those that the server has yet to copy.
    fn find_state(&self, saved: &SavedLog, lists_stripes: bool) -> Option<State>;
    fn list_attachment_stripes(&self, state: &State) -> BTreeSet<Hash>;
    /// Has the server pull a stripe whose local file is missing or damaged.
    fn request_repair(&self, hash: Hash);
}

impl StateSource for BackupSource {
    fn find_state(&self, saved: &SavedLog, lists_stripes: bool) -> Option<State> {
        let mut file = self.copy.list_value_files().pop()?;
        if (file.summary.genesis, file.summary.version.epoch) != (saved.genesis, saved.epoch) {
            return None;
        }
        // The bucket may have the stripes that this disk lacks, so it does not wait for the server's copy.
        if lists_stripes && !file.summary.is_complete {
            let value = file.decrypt(&self.copy.keyring)?.value;
            file.summary.stripes = self.call_server(move |server| server.list_value_stripes(&value))??;
            file.summary.is_complete = true;
        }
        State::new(file, &self.copy.keyring, Some(saved.erasure_digest))
    }

    fn list_attachment_stripes(&self, state: &State) -> BTreeSet<Hash> {
        let manifest = state.decrypt(&self.copy.keyring).and_then(|local| self.read_manifest(&local.value));
        manifest.map(|manifest| manifest.attachment_stripes).unwrap_or_default()
    }

    fn request_repair(&self, hash: Hash) {
        self.request_stripes([hash].into());
    }
}

/// The state that is being uploaded. Hard links keep its stripes through merges, so the upload always ends.
struct Target {
    state: State,
    /// With their sizes, or 0 if the server has no file. The next is last, and those of attachments are first.
    missing_stripes: Vec<(Hash, u64)>,
    attachment_stripes: BTreeSet<Hash>,
    /// The stripes that the bucket had before `state` was selected.
    older_stripes: BTreeSet<Hash>,
    /// Whether the bucket is incomplete without the state, or keeps erased values. It then does not yield to packs.
    is_urgent: bool,
    has_published_records: bool,
    pin_directory: PathBuf,
}

impl Drop for Target {
    fn drop(&mut self) {
        remove_directory(&self.pin_directory);
    }
}

pub(super) struct StateUploader {
    source: Box<dyn StateSource>,
    writer: Option<BucketWriter>,
    listed_at: Option<Instant>,
    /// The last completed upload or check of a state.
    updated_at: Option<Instant>,
    planned_at: Option<Instant>,
    target: Option<Target>,
    /// Whether the bucket lacks a whole state from which the packs continue.
    is_incomplete: bool,
    /// That of the bucket's newest whole state.
    erasure_digest: Option<Hash>,
    round: RoundSize,
    has_failed: bool,
}

impl StateUploader {
    pub fn new(source: Box<dyn StateSource>) -> Self {
        let (writer, listed_at, updated_at, planned_at, target) = Default::default();
        Self {
            source,
            writer,
            listed_at,
            updated_at,
            planned_at,
            target,
            is_incomplete: true,
            erasure_digest: None,
            round: RoundSize::default(),
            has_failed: false,
        }
    }

    /// Returns whether more work is ready.
    pub fn run_step(&mut self, uplink: &Uplink) -> Result<bool> {
        let saved = uplink.progress.lock().saved;
        if self.writer.as_ref().is_some_and(|writer| saved.is_none_or(|saved| saved.epoch != writer.epoch)) {
            self.close_writer(uplink);
        }
        let Some(saved) = saved else { return Ok(false) };
        let result = self.advance(uplink, &saved);
        match result {
            Err(OffsiteError::Copy(CopyError::DamagedStripe { .. }) | OffsiteError::RemoteStripes { .. }) => {
                self.target = None
            }
            Ok(_)
            | Err(
                OffsiteError::Unreachable { .. } | OffsiteError::Refused { .. } | OffsiteError::BudgetExhausted { .. },
            ) => {}
            // Nothing that is known of the bucket may still hold.
            Err(_) => self.close_writer(uplink),
        }
        self.has_failed = result.is_err();
        let stripes = self.target.iter().flat_map(|target| &target.missing_stripes);
        uplink.progress.lock().status.missing_bytes = stripes.map(|(_, size)| size).sum();
        result
    }

    fn close_writer(&mut self, uplink: &Uplink) {
        (self.writer, self.target, self.listed_at, self.updated_at, self.erasure_digest) = Default::default();
        let progress = &mut *uplink.progress.lock();
        (progress.cursor, progress.lacks_content) = (None, true);
    }

    fn advance(&mut self, uplink: &Uplink, saved: &SavedLog) -> Result<bool> {
        if self.writer.is_none() {
            self.writer = self.open_writer(uplink, saved)?;
        }
        let Some(writer) = &mut self.writer else { return Ok(false) };
        let stripe_count = writer.count_stripes();
        let interval = uplink.state_interval * (1 + stripe_count / STRIPES_PER_INTERVAL) as u32;
        if self.target.is_none() && has_elapsed(self.listed_at, interval * STATE_INTERVALS_PER_LISTING) {
            writer.list_stripes()?;
            writer.forget_truncated_stripes(&StripeFiles::open_seed(&uplink.data_directory));
            let stored = find_newest_state(writer);
            self.is_incomplete = stored.is_none_or(|state| !state.is_whole || !writer.has_all_stripes(state));
            self.erasure_digest = self.erasure_digest.or(stored.and_then(|state| state.erasure_digest));
            (self.listed_at, self.planned_at) = (Some(Instant::now()), None);
        }
        // The plan needs no uplink, so it also bounds the spool and drops erased stripes during an outage.
        if has_elapsed(self.planned_at, uplink.pack_interval.min(Duration::from_secs(2))) {
            self.planned_at = Some(Instant::now());
            self.select_target(uplink, saved, has_elapsed(self.updated_at, interval));
        }
        Ok(self.upload_content(uplink)? || self.upload_round(uplink)?)
    }

    /// Claims the bucket, and lets the packs continue its log.
    fn open_writer(&self, uplink: &Uplink, saved: &SavedLog) -> Result<Option<BucketWriter>> {
        // A server may copy its attachments for hours after its rebuild.
        let Some(state) = self.source.find_state(saved, false) else { return Ok(None) };
        let (bucket, credential, epoch) = (uplink.bucket.clone(), &uplink.credential, saved.epoch);
        let writer = BucketWriter::open(
            bucket,
            (credential.site(), credential.peer().key),
            &state,
            &uplink.data_directory,
            Trigger::Schedule,
        )?;
        uplink.bucket.write_object(Pack::create_claim(saved.genesis, epoch).sign(
            credential,
            &uplink.keyring,
            &Default::default(),
        ))?;
        let offset = find_newest_state(&writer).map(|state| writer.catalog.find_log_end(state));
        let progress = &mut *uplink.progress.lock();
        progress.cursor = offset.map(|offset| LogCursor { epoch, offset, is_connected: true });
        progress.stored_orders =
            find_newest_state(&writer).map(|state| state.file.rekey_orders.clone()).unwrap_or_default();
        progress.is_restorable = writer.catalog.iter_states().any(|state| {
            let has_same_branch = state.get_epoch().branch() == epoch.branch();
            state.is_whole && has_same_branch && Some(writer.catalog.find_log_end(state)) == offset
        });
        Ok(Some(writer))
    }

    fn select_target(&mut self, uplink: &Uplink, saved: &SavedLog, is_due: bool) {
        let (Some(writer), cursor) = (&self.writer, uplink.progress.lock().cursor) else { return };
        let backlog = cursor.map(|cursor| uplink.spool.lock().measure_backlog(saved.epoch.branch(), cursor.offset));
        // The log uploader may have taken packs from the spool since the cursor was read.
        let uploaded = uplink.progress.lock().cursor.map(|cursor| cursor.offset);
        let has_gap = backlog.is_none_or(|(_, end)| end < saved.end && uploaded == cursor.map(|cursor| cursor.offset));
        let backlog_bytes = backlog.map_or(0, |(size, _)| size);
        let digest = self.target.as_ref().map_or(self.erasure_digest, |target| target.state.erasure_digest);
        let has_new_erasures = digest != Some(saved.erasure_digest);
        let is_incomplete = self.is_incomplete && self.target.is_none();
        let is_due = is_due && self.target.is_none();
        // An upload that connects the log is not restarted while it progresses, or an overload would never let it end.
        let may_skip = (has_gap || backlog_bytes > MAX_PACK_BYTES as u64)
            && (self.has_failed || self.target.is_none() || cursor.is_none_or(|cursor| cursor.is_connected));
        if !(may_skip || has_new_erasures || is_incomplete || is_due) {
            return;
        }
        let Some(state) = self.source.find_state(saved, true) else { return };
        let source = StripeFiles::open_seed(&uplink.data_directory);
        let mut missing_stripes = writer.list_missing_stripes(&state, &source);
        let is_cheaper = sum_sizes(&missing_stripes) < backlog_bytes / JOINING_RATIO;
        let skips_log = may_skip && (has_gap || is_cheaper) && cursor.is_none_or(|cursor| cursor.offset < state.sealed);
        let is_urgent = skips_log || has_new_erasures || is_incomplete;
        if !is_urgent && !is_due {
            return;
        }
        if skips_log {
            self.is_incomplete = true;
            let progress = &mut *uplink.progress.lock();
            progress.cursor = Some(LogCursor { epoch: saved.epoch, offset: state.sealed, is_connected: false });
            (progress.is_restorable, progress.is_report_due) = (false, true);
            progress.content.retain(|_, position| *position > state.sealed.batch);
            uplink.spool.lock().remove_packs(|name| name.end <= state.sealed);
        }
        let attachment_stripes = match missing_stripes.is_empty() {
            true => BTreeSet::new(),
            false => self.source.list_attachment_stripes(&state),
        };
        missing_stripes.sort_by_key(|(hash, size)| (!attachment_stripes.contains(hash), *size > 0));
        self.target = None;
        let pin_directory = uplink.get_pin_directory();
        // Without its link, a stripe is read from the data directory while that has it.
        if let Ok(pinned) = StripeFiles::open(&pin_directory) {
            missing_stripes.iter().for_each(|&(hash, _)| _ = source.link_stripe(hash, &pinned));
        }
        self.target = Some(Target {
            older_stripes: writer.list_stored_stripes(),
            state,
            missing_stripes,
            attachment_stripes,
            is_urgent,
            has_published_records: false,
            pin_directory,
        });
    }

    /// Uploads attachments that packs name, once no pack waits. Returns whether it has.
    fn upload_content(&mut self, uplink: &Uplink) -> Result<bool> {
        let Some(writer) = &mut self.writer else { return Ok(false) };
        let mut missing = {
            let progress = &mut *uplink.progress.lock();
            let content =
                progress.content.iter().filter(|&(&hash, _)| progress.lacks_content && !writer.has_stripe(hash));
            let missing = Vec::from_iter(content.map(|(&hash, &position)| (position, hash)));
            progress.lacks_content = !missing.is_empty();
            missing
        };
        if missing.is_empty() || !is_log_idle(uplink) {
            return Ok(false);
        }
        missing.sort_unstable();
        // One that a seal or an erasure has replaced is missing until the next state.
        let source = StripeFiles::open_seed(&uplink.data_directory);
        let sizes = missing.into_iter().filter_map(|(_, hash)| Some((hash, source.read_metadata(hash).ok()?.len())));
        let stripes = self.round.read_stripes(sizes, std::slice::from_ref(&source));
        self.round.write_stripes(writer, stripes, self.has_failed)
    }

    fn upload_round(&mut self, uplink: &Uplink) -> Result<bool> {
        let (Some(writer), Some(target)) = (&mut self.writer, &mut self.target) else { return Ok(false) };
        target.missing_stripes.retain(|&(hash, _)| !writer.has_stripe(hash));
        let Some(&(next_hash, _)) = target.missing_stripes.last() else { return self.publish_target(uplink) };
        let cursor = uplink.progress.lock().cursor;
        let is_connected = cursor.is_some_and(|cursor| cursor.is_connected);
        if !is_connected && !target.has_published_records && target.attachment_stripes.contains(&next_hash) {
            if sum_sizes(&target.missing_stripes) >= MIN_DEFERRED_BYTES {
                let state = State { is_whole: false, ..target.state.clone() };
                writer.write_state(&state, state.sign(&uplink.credential).1)?;
                record_state(uplink, &state);
                writer.delete_obsolete_objects(&state, &BTreeSet::new(), &list_content(uplink))?;
            }
            target.has_published_records = true;
        }
        let is_attachment = target.attachment_stripes.contains(&next_hash);
        let is_connected = uplink.progress.lock().cursor.is_some_and(|cursor| cursor.is_connected);
        if is_connected && (!target.is_urgent || is_attachment) && !is_log_idle(uplink) {
            return Ok(false);
        }
        let mut total_bytes = 0;
        let candidates = target.missing_stripes.iter().rev().copied().take_while(|(hash, size)| {
            total_bytes += size;
            target.attachment_stripes.contains(hash) == is_attachment
                && (target.is_urgent || uplink.budget.has_spare_bytes(total_bytes))
        });
        let (mut candidates, sources) = (candidates.peekable(), [&target.pin_directory, &uplink.data_directory]);
        if candidates.peek().is_none() {
            return Ok(false);
        }
        let stripes = self.round.read_stripes(candidates, &sources.map(|path| StripeFiles::open_seed(path)));
        if stripes.first().is_none_or(|&(hash, _)| hash != next_hash) {
            return self.skip_unreadable_stripe(uplink, next_hash);
        }
        self.round.write_stripes(writer, stripes, self.has_failed)
    }

    fn skip_unreadable_stripe(&mut self, uplink: &Uplink, hash: Hash) -> Result<bool> {
        if let Some(target) =
            self.target.as_mut().filter(|target| !target.state.file.summary.stripes.required.contains(&hash))
        {
            target.missing_stripes.pop();
            return Ok(true);
        }
        let stripes = self.target.iter().flat_map(|target| target.missing_stripes.iter().rev());
        let remote_hashes = Vec::from_iter(stripes.filter(|(_, size)| *size == 0).map(|&(hash, _)| hash));
        if remote_hashes.first() == Some(&hash) {
            remote_hashes.iter().take(MAX_REQUESTED_STRIPE_COUNT).for_each(|&hash| self.source.request_repair(hash));
            return Err(OffsiteError::RemoteStripes { stripe_count: remote_hashes.len() });
        }
        // The server has deleted it after a merge, or must pull it again.
        self.source.request_repair(hash);
        Err(CopyError::DamagedStripe { directory: uplink.data_directory.clone(), hash }.into())
    }

    fn publish_target(&mut self, uplink: &Uplink) -> Result<bool> {
        let (Some(writer), Some(target)) = (&mut self.writer, &self.target) else { return Ok(false) };
        writer.write_state(&target.state, target.state.sign(&uplink.credential).1)?;
        record_state(uplink, &target.state);
        let earlier_state_count =
            writer.delete_obsolete_objects(&target.state, &target.older_stripes, &list_content(uplink))?;
        uplink.progress.lock().status.earlier_state_count = earlier_state_count;
        (self.is_incomplete, self.erasure_digest) = (false, target.state.erasure_digest);
        (self.target, self.updated_at) = (None, Some(Instant::now()));
        Ok(true)
    }
}

/// Returns whether the packs continue a state of the bucket, and none waits.
fn is_log_idle(uplink: &Uplink) -> bool {
    let cursor = uplink.progress.lock().cursor.filter(|cursor| cursor.is_connected);
    cursor.is_some_and(|cursor| uplink.spool.lock().measure_backlog(cursor.epoch.branch(), cursor.offset).0 == 0)
}

/// Returns the maximum if the server has no file of a stripe, because its copy may take hours.
fn sum_sizes(stripes: &[(Hash, u64)]) -> u64 {
    stripes.iter().try_fold(0, |sum, &(_, size)| (size > 0).then_some(sum + size)).unwrap_or(u64::MAX)
}

fn list_content(uplink: &Uplink) -> BTreeSet<Hash> {
    uplink.progress.lock().content.keys().copied().collect()
}

fn has_elapsed(time: Option<Instant>, interval: Duration) -> bool {
    time.is_none_or(|time| time.elapsed() >= interval)
}

fn find_newest_state(writer: &BucketWriter) -> Option<&State> {
    writer.catalog.iter_states().rfind(|state| state.get_epoch().branch() == writer.epoch.branch())
}

/// Lets the packs continue from `state`, which the bucket now has.
fn record_state(uplink: &Uplink, state: &State) {
    let progress = &mut *uplink.progress.lock();
    let offset = progress.cursor.map_or(state.sealed, |cursor| cursor.offset.max(state.sealed));
    progress.cursor = Some(LogCursor { epoch: state.get_epoch(), offset, is_connected: true });
    progress.status.position = Some(offset.write.0);
    progress.is_restorable |= state.is_whole;
    progress.content.retain(|_, position| *position > state.sealed.batch);
    progress.is_report_due = true;
    progress.stored_orders = state.file.rekey_orders.clone();
}

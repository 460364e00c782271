//! Finds the keys that an erasure deletes (rule E1).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_codec::entry::{LogEntry, Operation, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_model::erasure::ErasureIndex;
use pallas_model::execution::QuerySource;
use pallas_wire::attachment::{Attachment, create_descriptor_prefix, get_progress_id, is_progress_key};
use pallas_wire::collection::{
    ATTACHMENT_COLLECTION, CHUNK_COLLECTION, PLACEHOLDER_COLLECTION, get_owning_collection, is_reserved_collection,
};
use pallas_wire::erasure::{ErasureMarker, ErasureReason, ErasureTarget};
use pallas_wire::identity::Access;
use pallas_wire::write::{AdmittedWrite, Change, Write};
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::clocks::{Age, AgeContext, Clocks};
use super::log_scans::list_keys;

/// The author of the writes that no administrator has ordered.
pub const SERVER_AUTHOR: &str = "server";

/// With keys of the largest size, an erasing write still fits into one batch.
const MAX_KEYS_PER_WRITE: usize = 90;

/// An unfinished upload can be resumed for this long after its last chunk.
const UPLOAD_LIFETIME: Duration = Duration::from_secs(30 * 24 * 60 * 60);

/// What an erasure removes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureSummary {
    /// The writes to the record that have a value.
    pub version_count: usize,
    /// Each version of an attachment counts, and so does an unfinished upload.
    pub attachment_count: usize,
    /// Before compression.
    pub value_bytes: u64,
    /// The attachments that are kept because their age is not confirmed (rule E6).
    pub disputed_count: usize,
    /// Whether the log has no data of the record, and the marker is for what a salvage may add.
    pub is_preemptive: bool,
}

pub struct ErasurePlan {
    reason: ErasureReason,
    planned_position: WritePosition,
    keys: Vec<RecordKey>,
    /// The versions that some of the keys must still have.
    preconditions: BTreeMap<RecordKey, WritePosition>,
    pub summary: ErasureSummary,
}

impl ErasurePlan {
    /// Gives the record `key` a marker, even if the log has no value of it.
    pub fn include_record(&mut self, key: &RecordKey) {
        self.summary.is_preemptive |= self.keys.is_empty();
        self.keys.extend((!self.keys.contains(key)).then(|| key.clone()));
    }

    /// Returns the writes that log the plan. If only the first of them are saved, a survey derives the others.
    pub fn create_writes(mut self, rng: &mut impl Rng, author: &str, time_ms: i64) -> Vec<AdmittedWrite> {
        self.keys.sort_by_key(|key| (is_reserved_collection(&key.collection), !is_progress_key(key)));
        let create_write = |keys| {
            let marker =
                ErasureMarker { planned_position: Some(self.planned_position), ..ErasureMarker::new(self.reason) };
            let mut changes = marker.into_changes(format!("{:032x}", rng.random::<u128>()), keys);
            changes.iter_mut().for_each(|change| change.if_version = self.preconditions.get(&change.key).copied());
            create_server_write(rng, author, time_ms, changes)
        };
        self.keys.chunks(MAX_KEYS_PER_WRITE).map(create_write).collect()
    }
}

pub(super) fn create_server_write(
    rng: &mut impl Rng,
    author: &str,
    time_ms: i64,
    changes: Vec<Change>,
) -> AdmittedWrite {
    let id = WriteId { producer: ProducerId(rng.random()), sequence: 1 };
    AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms, changes }, author.into())
}

/// For each upload that a descriptor names, by its progress key: the entry that deleted or replaced it, that deleted
/// its record, or that failed to publish it. It is `None` while the upload is current.
type Publications = BTreeMap<RecordKey, Option<LogEntry>>;

/// Its plans omit what is erased already.
pub struct ErasurePlanner<'a, S: ?Sized> {
    log: &'a S,
    erasures: ErasureIndex,
}

impl<'a, S: QuerySource + ?Sized> ErasurePlanner<'a, S> {
    pub fn new(log: &'a S) -> Self {
        Self { log, erasures: log.get_erasures() }
    }

    /// `access` limits the collections whose deleted attachments are erased.
    pub fn plan_order(
        &self,
        target: &ErasureTarget,
        access: &Access,
        context: AgeContext,
    ) -> Result<ErasurePlan, S::Error> {
        match target {
            ErasureTarget::Record(key) => {
                let mut plan =
                    self.plan_attachments(ErasureReason::Record, &[(key.clone(), WritePosition(u64::MAX))].into())?;
                plan.summary.version_count = self.add_key(&mut plan, key.clone())?;
                if !plan.keys.is_empty() {
                    plan.include_record(key);
                }
                Ok(plan)
            }
            ErasureTarget::DeletedAttachments { min_age } => {
                let (mut clocks, mut ages) = (Clocks::read(self.log, context)?, BTreeMap::new());
                for (upload, removal) in self.read_publications()? {
                    let is_eligible = access.can_write(get_owning_collection(&upload)) && !self.has_marker(&upload);
                    if let Some(removal) = removal.filter(|_| is_eligible) {
                        ages.insert(upload, clocks.check_age(&removal, *min_age)?);
                    }
                }
                let is_selected = |upload: &RecordKey| Ok(ages.get(upload) == Some(&Age::Reached));
                let mut plan = self.plan_uploads(ErasureReason::DeletedAttachments, is_selected)?;
                plan.summary.disputed_count = ages.values().filter(|&&age| age == Age::Disputed).count();
                Ok(plan)
            }
        }
    }

    /// Plans the attachments that each of `records` had before its position, and the rest of each partly erased upload.
    pub(super) fn plan_attachments(
        &self,
        reason: ErasureReason,
        records: &BTreeMap<RecordKey, WritePosition>,
    ) -> Result<ErasurePlan, S::Error> {
        let find_selected_upload = |entry: &LogEntry| {
            let attachment = Attachment::parse(&entry.key, &entry.value)?;
            (entry.position < *records.get(&attachment.key.create_record_key())?)
                .then(|| attachment.create_progress_key())
        };
        let (mut descriptor_keys, mut published) = (Vec::new(), BTreeSet::new());
        for (record, &end) in records {
            let prefix = create_descriptor_prefix(&record.collection, &record.id);
            let placeholder_keys = list_keys(self.log, PLACEHOLDER_COLLECTION, &prefix)?;
            for key in list_keys(self.log, ATTACHMENT_COLLECTION, &prefix)?.into_iter().chain(placeholder_keys) {
                let history = self.read_history(&key)?;
                published.extend(history.iter().filter_map(find_selected_upload));
                let is_reused = history.iter().any(|entry| entry.position > end && !entry.value.is_empty());
                descriptor_keys.extend((!is_reused).then_some((key, end)));
            }
        }
        let collections = BTreeSet::from_iter(records.keys().map(|key| &*key.collection));
        let mut plan = self.plan_uploads(reason, |upload| {
            Ok(self.has_marker(upload)
                || published.contains(upload)
                || collections.contains(get_owning_collection(upload))
                    && self.read_history(upload)?.iter().any(|entry| find_selected_upload(entry).is_some()))
        })?;
        for (key, end) in descriptor_keys {
            // The record may have a new attachment of that name by the time that a survey's marker is logged.
            if self.add_key(&mut plan, key.clone())? > 0 && end <= plan.planned_position {
                plan.preconditions.insert(key.clone(), self.read_version(&key)?);
            }
        }
        Ok(plan)
    }

    /// An upload is abandoned if its store has aborted it, or has written something else after its lifetime.
    ///
    /// Time alone proves nothing: the rest of a finished upload may be in the outbox of an absent device (promise 5).
    pub fn plan_abandoned_uploads(&self, context: AgeContext) -> Result<ErasurePlan, S::Error> {
        let (publications, mut clocks, mut preconditions) = (self.read_publications()?, None, BTreeMap::new());
        let mut plan = self.plan_uploads(ErasureReason::AbandonedUploads, |upload| {
            if publications.contains_key(upload) || self.has_marker(upload) {
                return Ok(false);
            }
            let Some(last) = self.read_history(upload)?.pop() else { return Ok(false) };
            preconditions.insert(upload.clone(), self.read_version(upload)?);
            if last.operation == Operation::Delete && last.outcome.is_effective() {
                return Ok(true);
            }
            if self.has_placeholder(&last)? {
                return Ok(false);
            }
            let clocks = match &mut clocks {
                Some(clocks) => clocks,
                unread => unread.insert(Clocks::read(self.log, context)?),
            };
            let Some(later) = clocks.find_later_write(&last, UPLOAD_LIFETIME) else { return Ok(false) };
            // An import has one producer for all authors, and logs each change as a write of its own.
            let is_same_store = later.producer.get_store_tag() == last.write_id.producer.get_store_tag()
                && (later.producer != last.write_id.producer || self.is_written_with_chunk(&last)?);
            Ok(is_same_store
                && last.position > context.recovery_position
                && clocks.check_age(&last, UPLOAD_LIFETIME)? == Age::Reached)
        })?;
        // An upload may be resumed before its marker is logged. A survey adds the chunks of those that were not.
        plan.keys.retain(is_progress_key);
        Ok(ErasurePlan { preconditions, ..plan })
    }

    /// Returns whether `progress` is of a background upload, which the later writes of its store overtake (rule A4).
    fn has_placeholder(&self, progress: &LogEntry) -> Result<bool, S::Error> {
        let Some(upload) = Attachment::parse(&progress.key, &progress.value) else { return Ok(false) };
        let history = self.read_history(&upload.key.create_placeholder_key())?;
        let mut placeholders = history.iter().filter_map(|entry| Attachment::parse(&entry.key, &entry.value));
        Ok(placeholders.any(|placeholder| placeholder.upload_id == upload.upload_id))
    }

    /// Returns whether the write of the `progress` record also has the last chunk that it counts.
    fn is_written_with_chunk(&self, progress: &LogEntry) -> Result<bool, S::Error> {
        let Some(upload) = Attachment::parse(&progress.key, &progress.value) else { return Ok(false) };
        let history = self.read_history(&upload.create_chunk_key(upload.size.saturating_sub(1)))?;
        Ok(history.iter().any(|chunk| chunk.write_id == progress.write_id))
    }

    /// Plans the uploads whose progress keys `is_selected` accepts.
    fn plan_uploads(
        &self,
        reason: ErasureReason,
        mut is_selected: impl FnMut(&RecordKey) -> Result<bool, S::Error>,
    ) -> Result<ErasurePlan, S::Error> {
        let mut plan = ErasurePlan {
            reason,
            planned_position: self.log.get_last_position(),
            keys: Vec::new(),
            preconditions: BTreeMap::new(),
            summary: ErasureSummary::default(),
        };
        let chunk_keys = list_keys(self.log, CHUNK_COLLECTION, "")?;
        for keys in chunk_keys.chunk_by(|left, right| get_progress_id(left) == get_progress_id(right)) {
            let upload = RecordKey { collection: CHUNK_COLLECTION.into(), id: get_progress_id(&keys[0]).into() };
            let key_count = plan.keys.len();
            if is_selected(&upload)? {
                keys.iter().try_for_each(|key| self.add_key(&mut plan, key.clone()).map(drop))?;
            }
            if let Some(first_key) = plan.keys.get(key_count) {
                plan.summary.attachment_count += 1;
                // An imported upload has no progress record, but the marker of that key stands for the whole upload.
                let lacks_marker = *first_key != upload && !self.has_marker(&upload);
                plan.keys.extend(lacks_marker.then_some(upload));
            }
        }
        Ok(plan)
    }

    /// Adds `key` if it has values that are not erased, and returns their number.
    fn add_key(&self, plan: &mut ErasurePlan, key: RecordKey) -> Result<usize, S::Error> {
        let after = self.erasures.find_erasure(&key).map(|erasure| erasure.position).unwrap_or_default();
        let mut value_count = 0;
        for entry in self.log.scan_history(&key, after) {
            let size = entry?.value.len();
            value_count += usize::from(size > 0);
            plan.summary.value_bytes += size as u64;
        }
        plan.keys.extend((value_count > 0).then_some(key));
        Ok(value_count)
    }

    fn read_publications(&self) -> Result<Publications, S::Error> {
        let (mut publications, mut current_uploads) = (Publications::new(), Vec::new());
        for key in list_keys(self.log, ATTACHMENT_COLLECTION, "")? {
            let mut current = None;
            for entry in self.read_history(&key)? {
                let named = Attachment::parse(&entry.key, &entry.value).map(|attachment| (attachment, entry.clone()));
                let removed = if entry.outcome.is_effective() { std::mem::replace(&mut current, named) } else { named };
                publications.extend(removed.map(|(attachment, _)| (attachment.create_progress_key(), Some(entry))));
            }
            let Some((attachment, descriptor)) = current else { continue };
            match self.find_deletion(&attachment.key.create_record_key())? {
                Some(deletion) => {
                    let removal = std::cmp::max_by_key(deletion, descriptor, |entry| entry.position);
                    publications.insert(attachment.create_progress_key(), Some(removal));
                }
                None => current_uploads.push(attachment.create_progress_key()),
            }
        }
        publications.extend(current_uploads.into_iter().map(|upload| (upload, None)));
        Ok(publications)
    }

    /// Returns the entry that deleted the record `key`, unless the record exists.
    fn find_deletion(&self, key: &RecordKey) -> Result<Option<LogEntry>, S::Error> {
        let position = self.log.read_key_state(key, self.log.get_last_position())?.get_deletion_position();
        position.and_then(|position| self.log.scan_history(key, WritePosition(position.0 - 1)).next()).transpose()
    }

    /// Returns 0 for a missing record.
    fn read_version(&self, key: &RecordKey) -> Result<WritePosition, S::Error> {
        let state = self.log.read_key_state(key, self.log.get_last_position())?.to_record();
        Ok(state.map(|state| state.version).unwrap_or_default())
    }

    fn has_marker(&self, key: &RecordKey) -> bool {
        self.erasures.find_erasure(key).is_some()
    }

    fn read_history(&self, key: &RecordKey) -> Result<Vec<LogEntry>, S::Error> {
        self.log.scan_history(key, WritePosition(0)).collect()
    }
}

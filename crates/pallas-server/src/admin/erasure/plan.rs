//! Finds the keys that an erasure deletes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use pallas_codec::entry::{LogEntry, Operation, RecordKey, WritePosition};
use pallas_wire::attachment::{Attachment, create_descriptor_prefix, get_progress_id};
use pallas_wire::erasure::{ErasureReason, ErasureTarget};
use pallas_wire::query::ChangeFilter;
use pallas_wire::record::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION};
use serde::{Deserialize, Serialize};

use crate::store::{RecordStore, StoreError};

type Result<T> = std::result::Result<T, StoreError>;

/// An unfinished upload can be resumed for this long after its last chunk.
const UPLOAD_LIFETIME: Duration = Duration::from_secs(30 * 24 * 60 * 60);

/// The number of entries around a deletion whose clocks are compared with its author's.
const CLOCK_SAMPLE_COUNT: u64 = 200;

/// The number of newest entries in which the author of an unfinished upload is looked for.
const RECENT_ENTRY_COUNT: u64 = 10_000;

/// What an erasure removes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureSummary {
    /// The writes to the record that have a value.
    pub version_count: usize,
    /// Each version of an attachment counts, and so does an unfinished upload.
    pub attachment_count: usize,
    /// Before compression.
    pub value_bytes: u64,
}

pub(super) struct Plan {
    pub reason: ErasureReason,
    /// Descriptors precede their chunks, so that no reader finds an attachment whose data is gone.
    pub keys: Vec<RecordKey>,
    pub summary: ErasureSummary,
}

/// What the descriptors say about each upload that one of them names, by the id of its progress record: the entry that
/// deleted, replaced or failed to publish it, or `None` while it is current.
type Publications = BTreeMap<String, Option<LogEntry>>;

pub(super) struct Planner<'a> {
    pub store: &'a RecordStore,
    /// The server's clock.
    pub now_ms: i64,
}

impl Planner<'_> {
    pub fn plan_order(&self, target: &ErasureTarget) -> Result<Plan> {
        match target {
            ErasureTarget::Record(key) => self.plan_record(key),
            ErasureTarget::DeletedAttachments { min_age } => {
                let mut expired = BTreeSet::new();
                for (progress_id, removal) in self.read_publications("")? {
                    if let Some(removal) = removal
                        && (min_age.is_zero() || has_elapsed(self.estimate_time_ms(&removal)?, self.now_ms, *min_age))
                    {
                        expired.insert(progress_id);
                    }
                }
                self.create_plan(ErasureReason::DeletedAttachments, Vec::new(), "", |id| Ok(expired.contains(id)))
            }
        }
    }

    fn plan_record(&self, key: &RecordKey) -> Result<Plan> {
        let descriptor_prefix = create_descriptor_prefix(&key.collection, &key.id);
        let publications = self.read_publications(&descriptor_prefix)?;
        let names_record = |entry: &LogEntry| parse_descriptor(entry).is_some_and(|upload| upload.key.id == key.id);
        let keys = [vec![key.clone()], self.store.list_keys(ATTACHMENT_COLLECTION, &descriptor_prefix)?].concat();
        self.create_plan(ErasureReason::Record, keys, &format!("{}\0", key.collection), |progress_id| {
            Ok(publications.contains_key(progress_id) || self.read_progress(progress_id)?.iter().any(names_record))
        })
    }

    /// An upload is abandoned if its author has aborted it, or has written something else after its lifetime.
    ///
    /// Time alone proves nothing: the rest of a finished upload may be in the outbox of an absent device (promise 5).
    pub fn plan_abandoned_uploads(&self) -> Result<Plan> {
        let publications = self.read_publications("")?;
        let has_unpublished_upload = self
            .store
            .list_keys(CHUNK_COLLECTION, "")?
            .iter()
            .any(|key| !publications.contains_key(get_progress_id(key)));
        let entry_count = if has_unpublished_upload { RECENT_ENTRY_COUNT } else { 0 };
        let after = WritePosition(self.store.get_position().0.saturating_sub(entry_count));
        let recent_entries = self.store.read_entries(&ChangeFilter::default(), after, entry_count)?;
        let last_entries: BTreeMap<Arc<str>, LogEntry> =
            recent_entries.into_iter().map(|entry| (entry.device.clone(), entry)).collect();
        self.create_plan(ErasureReason::AbandonedUploads, Vec::new(), "", |progress_id| {
            if publications.contains_key(progress_id) {
                return Ok(false);
            }
            let progress = self.read_progress(progress_id)?;
            let Some((upload, last)) = progress.iter().find_map(parse_descriptor).zip(progress.last()) else {
                return Ok(false);
            };
            let has_expired = last_entries.get(&last.device).is_some_and(|later| {
                later.position > last.position && has_elapsed(last.time_ms, later.time_ms, UPLOAD_LIFETIME)
            }) && has_elapsed(self.estimate_time_ms(last)?, self.now_ms, UPLOAD_LIFETIME);
            // The upload may have been finished since `publications` was read.
            Ok((last.operation == Operation::Delete || has_expired)
                && !self.read_publications(&upload.key.create_descriptor_key().id)?.contains_key(progress_id))
        })
    }

    /// Plans to erase `keys`, and the uploads under `chunk_prefix` that `is_selected` accepts. It omits what is erased.
    fn create_plan(
        &self,
        reason: ErasureReason,
        keys: Vec<RecordKey>,
        chunk_prefix: &str,
        is_selected: impl Fn(&str) -> Result<bool>,
    ) -> Result<Plan> {
        let mut plan = Plan { reason, keys: Vec::new(), summary: ErasureSummary::default() };
        keys.into_iter().try_for_each(|key| self.add_key(&mut plan, key))?;
        let chunk_keys = self.store.list_keys(CHUNK_COLLECTION, chunk_prefix)?;
        for upload_keys in chunk_keys.chunk_by(|left, right| get_progress_id(left) == get_progress_id(right)) {
            if is_selected(get_progress_id(&upload_keys[0]))? {
                let key_count = plan.keys.len();
                // The progress record goes last, so that an erasure which is interrupted finds the other chunks again.
                upload_keys.iter().rev().try_for_each(|key| self.add_key(&mut plan, key.clone()))?;
                plan.summary.attachment_count += usize::from(plan.keys.len() > key_count);
            }
        }
        Ok(plan)
    }

    fn add_key(&self, plan: &mut Plan, key: RecordKey) -> Result<()> {
        let mut sizes = self.store.map_history(&key, |entry| entry.value.len() as u64)?;
        sizes.retain(|&size| size > 0);
        if !matches!(&*key.collection, ATTACHMENT_COLLECTION | CHUNK_COLLECTION) {
            plan.summary.version_count += sizes.len();
        }
        plan.summary.value_bytes += sizes.iter().sum::<u64>();
        plan.keys.extend((!sizes.is_empty()).then_some(key));
        Ok(())
    }

    fn read_publications(&self, descriptor_prefix: &str) -> Result<Publications> {
        let (mut publications, mut current_ids) = (Publications::new(), Vec::new());
        for key in self.store.list_keys(ATTACHMENT_COLLECTION, descriptor_prefix)? {
            let mut current_id = None;
            for entry in self.store.map_history(&key, |entry| entry)? {
                let named_id = parse_descriptor(&entry).map(|attachment| attachment.create_progress_key().id);
                let removed_id =
                    if entry.outcome.is_effective() { std::mem::replace(&mut current_id, named_id) } else { named_id };
                publications.extend(removed_id.map(|id| (id, Some(entry))));
            }
            current_ids.extend(current_id);
        }
        publications.extend(current_ids.into_iter().map(|id| (id, None)));
        Ok(publications)
    }

    fn read_progress(&self, progress_id: &str) -> Result<Vec<LogEntry>> {
        self.store
            .map_history(&RecordKey { collection: CHUNK_COLLECTION.into(), id: progress_id.into() }, |entry| entry)
    }

    /// Returns when `entry` was logged. Its author may have been offline for long, or have a clock that is behind.
    fn estimate_time_ms(&self, entry: &LogEntry) -> Result<i64> {
        let after = WritePosition(entry.position.0.saturating_sub(CLOCK_SAMPLE_COUNT / 2));
        let neighbors = self.store.read_entries(&ChangeFilter::default(), after, CLOCK_SAMPLE_COUNT)?;
        let clocks: BTreeMap<_, _> =
            neighbors.into_iter().map(|neighbor| (neighbor.device, neighbor.time_ms)).collect();
        let median_ms = clocks.values().sorted().nth(clocks.len() / 2);
        Ok(median_ms.map_or(entry.time_ms, |&median_ms| median_ms.max(entry.time_ms)))
    }
}

fn parse_descriptor(entry: &LogEntry) -> Option<Attachment> {
    serde_json::from_slice(&entry.value).ok()
}

fn has_elapsed(start_ms: i64, end_ms: i64, duration: Duration) -> bool {
    u128::try_from(end_ms.saturating_sub(start_ms)).is_ok_and(|elapsed_ms| elapsed_ms >= duration.as_millis())
}

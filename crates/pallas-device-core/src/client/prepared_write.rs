//! Looks up what a write needs from the cache: read versions, seen attachments, and the records that a schema checks.
//!
//! A large write may need a pack for each of its records, so a driver runs those lookups in slices, between other requests.

use std::collections::BTreeSet;
use std::ops::Range;

use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_model::record::validate_change;
use pallas_wire::collection::{SCHEMA_COLLECTION, is_reserved_collection};
use pallas_wire::envelope::{MAX_SEEN_ATTACHMENTS, WriteContext};
use pallas_wire::write::{Change, MAX_BATCH_CHANGES, MAX_WRITE_BYTES, UNMATCHED_VERSION};

use super::Client;
use crate::cache::LOWEST_VERSION;
use crate::idempotency::RequestDigests;
use crate::outbox::lacks_read_version;
use crate::storage::{SLICE_ROW_COUNT, Storage, StorageError};
use crate::work_budget::WorkBudget;
use crate::{ClientError, WriteRequest};

/// Decoding a pack takes as long as reading this many rows.
const ROWS_PER_PACK: usize = 12;

/// A valid write, and the results of its lookups so far.
#[derive(Clone)]
pub struct PreparedWrite {
    pub(crate) changes: Vec<Change>,
    pub time_ms: i64,
    pub(crate) digests: Option<RequestDigests>,
    lookups: Option<Lookups>,
}

#[derive(Clone)]
struct Lookups {
    /// What the device knew at the first lookup.
    context: WriteContext,
    schema_position: WritePosition,
    outbox_end_index: u64,
    /// The indexes of the changes. Those of one record are adjacent and ascending, and so are the records of one pack.
    order: Vec<usize>,
    /// The length of the prefix of `order` that has been looked up.
    finished_count: usize,
    /// By the index of the change: its read version, and whether that stands for an unknown one.
    read_versions: Vec<(Option<WritePosition>, bool)>,
    /// The indexes of the changes whose `if_version` may be one of an earlier branch.
    stale_indexes: BTreeSet<usize>,
    seen_attachments: BTreeSet<WritePosition>,
}

impl PreparedWrite {
    /// Parses and hashes every value, so a driver calls it outside its storage thread.
    pub fn new(request: WriteRequest) -> Result<Self, ClientError> {
        let digests = request.compute_digests();
        Self::from_changes(request.changes, request.time_ms, digests)
    }

    pub(crate) fn from_changes(
        changes: Vec<Change>,
        time_ms: i64,
        digests: Option<RequestDigests>,
    ) -> Result<Self, ClientError> {
        validate_changes(&changes).map(|()| Self { changes, time_ms, digests, lookups: None })
    }

    /// Returns whether the lookups can take longer than one slice.
    pub fn needs_slices(&self) -> bool {
        self.changes.len() * ROWS_PER_PACK > SLICE_ROW_COUNT || self.changes.iter().any(deletes_record)
    }
}

impl Lookups {
    /// Returns the offsets in `order` of the changes of the record that starts at `start`.
    fn find_record(&self, changes: &[Change], start: usize) -> Option<Range<usize>> {
        let key = &changes[*self.order.get(start)?].key;
        Some(start..start + self.order[start..].iter().take_while(|&&index| changes[index].key == *key).count())
    }
}

impl Client {
    /// Runs one slice of the lookups of `write`. Returns true if the rest is left to [`Self::submit_prepared_write`].
    pub fn prepare_write(
        &mut self,
        storage: &mut dyn Storage,
        write: &mut PreparedWrite,
    ) -> Result<bool, StorageError> {
        let mut lookups = self.take_lookups(write);
        let mut budget = WorkBudget::create_slice(storage);
        // A repeated request gets its first result, even if it now breaks a schema.
        let result = self.continue_lookups(storage, &write.changes, &mut lookups, &mut budget);
        write.lookups = Some(lookups);
        Ok(ClientError::split_storage_error(result)?.unwrap_or(true))
    }

    /// Checks the schemas, fills in the read versions of `write`, and returns its context.
    pub(super) fn finish_lookups(
        &mut self,
        storage: &mut dyn Storage,
        write: &mut PreparedWrite,
    ) -> Result<WriteContext, ClientError> {
        let mut lookups = self.take_lookups(write);
        let (changes, mut start) = (&write.changes, 0);
        // Another write of this device may have changed a record, or the schema of its collection, between two slices.
        while lookups.outbox_end_index < self.outbox.indexes().end
            && let Some(record) = lookups.find_record(changes, start).filter(|_| start < lookups.finished_count)
        {
            let key = &changes[lookups.order[start]].key;
            let schema_key = RecordKey { collection: SCHEMA_COLLECTION.into(), id: key.collection.clone() };
            let is_changed = |key| self.outbox.keys.find_by_key(key, lookups.outbox_end_index).next().is_some();
            start = record.end;
            if is_changed(key) || is_changed(&schema_key) {
                self.look_up_record(storage, changes, &mut lookups, record)?;
            }
        }
        self.continue_lookups(storage, changes, &mut lookups, &mut WorkBudget::create_unlimited())?;

        let mut context = lookups.context;
        for (change, (version, is_unknown)) in write.changes.iter_mut().zip(lookups.read_versions) {
            change.read_version = version;
            context.has_unknown_read_versions |= is_unknown;
        }
        for index in lookups.stale_indexes {
            (write.changes[index].if_version, write.changes[index].read_version) = (Some(UNMATCHED_VERSION), None);
        }
        let versions = lookups.seen_attachments.into_iter().filter(|version| version.0 > 0);
        Ok(WriteContext { seen_attachments: versions.take(MAX_SEEN_ATTACHMENTS).collect(), ..context })
    }

    /// Discards the results so far if they are of another branch, or from before an erasure or a new schema.
    fn take_lookups(&self, write: &mut PreparedWrite) -> Lookups {
        let (context, changes) = (self.outbox.create_context(), &write.changes);
        let schema_position = self.schemas.get_position();
        let is_current = |lookups: &Lookups| lookups.context == context && lookups.schema_position == schema_position;
        write.lookups.take().filter(is_current).unwrap_or_else(|| {
            let mut order = Vec::from_iter(0..changes.len());
            order.sort_by_cached_key(|&index| (self.cache.find_pack_id(&changes[index].key), &changes[index].key));
            Lookups {
                context,
                schema_position,
                outbox_end_index: self.outbox.indexes().end,
                order,
                finished_count: 0,
                read_versions: changes.iter().map(|change| (change.read_version, false)).collect(),
                stale_indexes: BTreeSet::new(),
                seen_attachments: BTreeSet::new(),
            }
        })
    }

    /// Returns whether `budget` sufficed.
    fn continue_lookups(
        &mut self,
        storage: &mut dyn Storage,
        changes: &[Change],
        lookups: &mut Lookups,
        budget: &mut WorkBudget,
    ) -> Result<bool, ClientError> {
        let mut previous_pack = None;
        while let Some(record) = lookups.find_record(changes, lookups.finished_count) {
            // The search for the attachments of a deleted record needs the index of the ids, and visits every pack.
            let is_deleted = lookups.order[record.clone()].iter().any(|&index| deletes_record(&changes[index]));
            if budget.is_spent() || is_deleted && !self.prepare_index(storage, None, budget)? {
                return Ok(false);
            }
            let pack = self.cache.find_pack_id(&changes[lookups.order[record.start]].key);
            if std::mem::replace(&mut previous_pack, pack) != pack || is_deleted {
                (0..ROWS_PER_PACK).for_each(|_| budget.record_row(0));
            }
            self.look_up_record(storage, changes, lookups, record.clone())?;
            lookups.finished_count = record.end;
            lookups.order[record].iter().for_each(|&index| budget.record_row(changes[index].value.len()));
        }
        Ok(true)
    }

    /// The read version tells the server what the app has seen of the record, which decides whether a change is a conflict.
    fn look_up_record(
        &mut self,
        storage: &mut dyn Storage,
        changes: &[Change],
        lookups: &mut Lookups,
        record: Range<usize>,
    ) -> Result<(), ClientError> {
        self.check_schema(storage, changes, &lookups.order[record.clone()])?;
        for &index in &lookups.order[record] {
            let change = &changes[index];
            if let Some(expected) = change.if_version {
                lookups.stale_indexes.extend(self.may_predate_branch(storage, &change.key, expected)?.then_some(index));
                let follows_own_writes = self.follows_own_writes(storage, &change.key, expected)?;
                lookups.read_versions[index] = (follows_own_writes.then_some(expected), false);
            } else if lacks_read_version(change) {
                let version = self.find_read_version(storage, &change.key)?;
                lookups.read_versions[index] = (Some(version.unwrap_or(LOWEST_VERSION)), version.is_none());
            }
            lookups.seen_attachments.extend(self.list_seen_attachments(storage, change)?);
        }
        Ok(())
    }

    /// Returns whether the app may have `version` from before a forced recovery, which gave its position to another
    /// write (rule F7). Wherever the app has it from, only a read, a `put` or a change event in the current branch
    /// proves that the app has seen the write that now has `version`.
    fn may_predate_branch(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
        version: WritePosition,
    ) -> Result<bool, StorageError> {
        Ok(self.position_bounds.may_be_reused(version)
            && !self.shown_changes.contains(version)
            && self.find_read_version(storage, key)? < Some(version))
    }
}

fn deletes_record(change: &Change) -> bool {
    change.operation == Operation::Delete && !is_reserved_collection(&change.key.collection)
}

fn validate_changes(changes: &[Change]) -> Result<(), ClientError> {
    if changes.is_empty() {
        return Err(ClientError::InvalidRequest("a batch needs at least one write".into()));
    }
    ClientError::check_limit("writes", changes.len(), MAX_BATCH_CHANGES)?;
    ClientError::check_limit("bytes", changes.iter().map(|change| change.value.len()).sum(), MAX_WRITE_BYTES)?;
    for (index, change) in changes.iter().enumerate() {
        validate_change(&change.key, change.operation, &change.value).map_err(|error| match changes.len() {
            1 => error.into(),
            _ => ClientError::InvalidRequest(format!("writes[{index}]: {error}")),
        })?;
    }
    Ok(())
}

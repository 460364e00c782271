//! The entries of one key in this log, each with what it was in the other branch.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WriteId, WritePosition};
use pallas_model::record::{KeyState, RecordReplay};
use pallas_wire::attachment::create_descriptor_prefix;
use pallas_wire::collection::{
    ATTACHMENT_COLLECTION, CHUNK_COLLECTION, RESOLVED_CONFLICT_COLLECTION, is_reserved_collection,
};
use pallas_wire::erasure::hash_key;
use pallas_wire::ids::BranchId;
use pallas_wire::write::{AdmittedWrite, Change};
use serde::{Deserialize, Serialize};

use super::Replay;
use super::origins::{ChangeId, Origin, list_change_ids};
use super::queries::{
    QueryResult, QueryRunner, find_entry, list_attachments, read_changes, read_history, read_logged_entries,
};
use crate::annotation::{create_generated_write, derive_write_id, generate_write_id, is_generated_for_branch};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Source {
    /// A change of the other branch: a shared one, or one that salvage or its author has logged.
    Branch(Origin),
    /// An entry that salvage has derived from the others.
    Generated,
    /// An entry that the other branch is not known to have. If it has an effect, it is a *rival*.
    Foreign,
}

/// Who has resolved a conflict in this log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Resolution {
    /// An app of this log, or the salvage of a third branch.
    App,
    /// A write of the other branch.
    Branch,
    /// An adoption, or a correction of release 0.4. With `is_retry`, that correction has applied a foreign entry.
    Salvage { is_retry: bool },
}

/// The value of a resolution that salvage has generated.
#[derive(Serialize, Deserialize)]
struct SalvageResolution {
    salvaged_branch: BranchId,
    is_retry: bool,
}

pub(super) fn create_resolution_key(position: WritePosition) -> RecordKey {
    RecordKey { collection: RESOLVED_CONFLICT_COLLECTION.into(), id: position.0.to_string() }
}

/// Returns the position of the conflict that a change of `key` resolves.
pub(super) fn parse_resolution_key(key: &RecordKey) -> Option<WritePosition> {
    key.id.parse().ok().filter(|_| key.collection == RESOLVED_CONFLICT_COLLECTION).map(WritePosition)
}

#[derive(Clone, Debug)]
pub(super) struct KeyEntry {
    pub entry: LogEntry,
    /// Has the id of the original write, if the entry is logged under a derived one.
    pub id: ChangeId,
    pub source: Source,
    pub resolution: Option<Resolution>,
}

impl KeyEntry {
    pub fn get_origin(&self) -> Option<&Origin> {
        if let Source::Branch(origin) = &self.source { Some(origin) } else { None }
    }

    /// Returns whether the entry took effect in this log, by itself or through an adoption.
    pub fn has_effect(&self) -> bool {
        self.entry.outcome.is_effective()
            || match self.resolution {
                Some(Resolution::Salvage { is_retry }) => {
                    self.get_origin().map_or(is_retry, |origin| origin.outcome.is_effective())
                }
                _ => false,
            }
    }

    pub fn is_rival(&self) -> bool {
        self.source == Source::Foreign && self.has_effect()
    }

    /// Returns whether the list of conflicts shows the entry.
    pub fn is_open_conflict(&self) -> bool {
        is_listable(&self.entry) && self.resolution.is_none()
    }
}

pub(super) fn is_listable(entry: &LogEntry) -> bool {
    entry.outcome != Outcome::Applied
        && ![CHUNK_COLLECTION, RESOLVED_CONFLICT_COLLECTION].contains(&&*entry.key.collection)
}

/// Applies `entries` to `state`. An edit whose record is missing has no effect, as in the record store.
pub(super) fn replay_entries(state: KeyState, entries: impl IntoIterator<Item = LogEntry>) -> KeyState {
    let apply_entry = |replay: RecordReplay, entry| replay.clone().apply_entry(&entry).unwrap_or(replay);
    entries.into_iter().fold(RecordReplay::new(state), apply_entry).into_state()
}

/// Returns the change that gives `key` the `value` if it has `version`.
pub(super) fn create_state_change(key: &RecordKey, value: Option<Bytes>, version: WritePosition) -> Change {
    let operation = if value.is_some() { Operation::Put } else { Operation::Delete };
    Change { if_version: Some(version), ..Change::new(key.clone(), operation, value.unwrap_or_default()) }
}

impl Replay {
    /// Returns the entries of `key` above `after`, which must not be inside a write.
    pub(super) fn read_key_entries(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        after: WritePosition,
    ) -> QueryResult<Vec<KeyEntry>> {
        let (history, mut entries) = (read_history(run_query, key, after)?, Vec::new());
        let original_ids = self.map_derived_ids(key, &history);
        for write in history.chunk_by(|left, right| left.write_id == right.write_id) {
            let write_id = original_ids.get(&write[0].write_id).copied().unwrap_or(write[0].write_id);
            for (entry, id) in write.iter().zip(list_change_ids(write_id, write.iter().map(|_| key))) {
                let (source, resolution) = (self.find_source(entry, id), self.find_resolution(run_query, entry)?);
                entries.push(KeyEntry { entry: entry.clone(), id, source, resolution });
            }
        }
        Ok(entries)
    }

    /// Maps the ids that may be derived for `key` to those of their original writes.
    fn map_derived_ids(&self, key: &RecordKey, history: &[LogEntry]) -> BTreeMap<WriteId, WriteId> {
        let may_be_derived = |entry: &LogEntry| {
            entry.position > self.fork.position
                && entry.write_id.sequence == 1
                && !self.origins.contains_write(entry.write_id)
        };
        let mut original_ids = BTreeMap::new();
        if history.iter().any(may_be_derived) {
            let branch_ids = self.origins.iter_key_changes(hash_key(key)).map(|(id, _)| id.write_id);
            for write_id in branch_ids.chain(history.iter().map(|entry| entry.write_id)) {
                let original_id = original_ids.get(&write_id).copied().unwrap_or(write_id);
                original_ids.insert(derive_write_id(write_id, key), original_id);
            }
        }
        // The branch may have derived a write itself.
        original_ids.retain(|&derived_id, _| !self.origins.contains_write(derived_id));
        original_ids
    }

    fn find_source(&self, entry: &LogEntry, id: ChangeId) -> Source {
        if entry.position <= self.fork.position {
            let change = self.origins.find_change(entry.position).filter(|(own, _)| own.write_id == entry.write_id);
            Source::Branch(change.map_or_else(|| Origin::from_entry(entry), |(_, origin)| origin.clone()))
        } else if let Some(origin) = self.origins.find_origin(id) {
            Source::Branch(origin.clone())
        } else if is_generated_for_branch(entry.write_id, self.fork.branch)
            // Release 0.4 appended changes to a salvaged write.
            || self.origins.find_origin(ChangeId { occurrence: 0, ..id }).is_some()
        {
            Source::Generated
        } else {
            Source::Foreign
        }
    }

    /// Returns `None` also if `entry` is no conflict.
    pub(super) fn find_resolution(
        &self,
        run_query: QueryRunner<'_>,
        entry: &LogEntry,
    ) -> QueryResult<Option<Resolution>> {
        if !is_listable(entry) {
            return Ok(None);
        }
        let history = read_history(run_query, &create_resolution_key(entry.position), entry.position)?;
        let Some(resolution) = history.into_iter().find(|entry| entry.outcome.is_effective()) else { return Ok(None) };
        Ok(Some(match serde_json::from_slice(&resolution.value) {
            Ok(SalvageResolution { salvaged_branch, is_retry }) if salvaged_branch == self.fork.branch => {
                Resolution::Salvage { is_retry }
            }
            _ if resolution.position <= self.fork.position || self.origins.contains_write(resolution.write_id) => {
                Resolution::Branch
            }
            _ => Resolution::App,
        }))
    }

    pub(super) fn create_resolution(&self, position: WritePosition) -> Change {
        let resolution = SalvageResolution { salvaged_branch: self.fork.branch, is_retry: false };
        let value = serde_json::to_vec(&resolution).expect("a resolution has only an integer and a flag");
        Change::new(create_resolution_key(position), Operation::Put, value)
    }

    /// Returns the entry of this log for the change at `position` of the branch.
    pub(super) fn find_branch_entry(
        &self,
        run_query: QueryRunner<'_>,
        position: WritePosition,
    ) -> QueryResult<Option<LogEntry>> {
        if position <= self.fork.position
            && let Some(entry) = find_entry(run_query, position)?
        {
            return Ok(Some(entry));
        }
        let Some((id, _)) = self.origins.find_change(position) else { return Ok(None) };
        let mut entries = read_logged_entries(run_query, id.write_id)?;
        entries.retain(|entry| hash_key(&entry.key) == id.key_digest);
        // These are the other changes of a write that a lost stripe has divided.
        if let Some(shared) = entries.first().filter(|entry| entry.position <= self.fork.position) {
            entries = read_logged_entries(run_query, derive_write_id(id.write_id, &shared.key))?;
        }
        Ok(entries.into_iter().nth(id.occurrence as usize))
    }

    /// Returns the entries of the record `key` and of all its descriptors that are not erased, in the order of the log.
    pub(super) fn read_record_entries(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
    ) -> QueryResult<Vec<KeyEntry>> {
        let prefix = create_descriptor_prefix(&key.collection, &key.id);
        let descriptors = read_changes(run_query, ATTACHMENT_COLLECTION, &prefix, WritePosition(0))?;
        let mut entries = self.read_key_entries(run_query, key, self.erasures.get_erased_position(key))?;
        for key in BTreeSet::from_iter(descriptors.into_iter().map(|entry| entry.key)) {
            entries.extend(self.read_key_entries(run_query, &key, WritePosition(0))?);
        }
        entries.retain(|logged| !self.erasures.is_erased(&logged.entry));
        entries.sort_by_key(|logged| logged.entry.position);
        Ok(entries)
    }

    /// Returns whether a deletion of the record `key` would hide an attachment that the branch does not have.
    pub(super) fn has_rival_attachment(&self, run_query: QueryRunner<'_>, key: &RecordKey) -> QueryResult<bool> {
        if is_reserved_collection(&key.collection) {
            return Ok(false);
        }
        for attachment in list_attachments(run_query, &create_descriptor_prefix(&key.collection, &key.id))? {
            let entries =
                self.read_key_entries(run_query, &attachment.key.create_descriptor_key(), self.fork.position)?;
            if entries.iter().any(|logged| logged.is_rival() && !logged.entry.value.is_empty()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns a write of the server whose id is a hash of `identity`.
    pub(super) fn generate_write(
        &self,
        identity: &impl Serialize,
        time_ms: i64,
        changes: Vec<Change>,
    ) -> AdmittedWrite {
        create_generated_write(self.generate_id(identity), time_ms, changes)
    }

    pub(super) fn generate_id(&self, identity: &impl Serialize) -> WriteId {
        generate_write_id(self.fork.branch, &postcard::to_stdvec(identity).expect("an identity is serializable"))
    }
}

//! The entries of one key in this log, each with the branch that it comes from.

use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WritePosition};
use pallas_wire::collection::{CHUNK_COLLECTION, RESOLVED_CONFLICT_COLLECTION};
use pallas_wire::ids::BranchId;
use pallas_wire::write::Change;
use serde::{Deserialize, Serialize};

use super::Replay;
use super::origins::{ChangeId, Origin, Rank, list_change_ids};
use super::queries::{QueryFailure, QueryRunner, find_entry, find_record, read_history};
use super::write_ids::is_generated_for_branch;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Source {
    /// Up to the fork position.
    Shared,
    /// A change of the other branch, whether salvage or its author has logged it.
    Branch(ChangeId, Origin),
    /// An entry that salvage has derived from the others.
    Correction,
    /// An entry that the other branch is not known to have. If it has an effect, it is a *rival*.
    Foreign,
}

/// Who has resolved a conflict in this log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Resolution {
    /// An app, or the salvage of a third branch.
    App,
    /// A correction, or a write of the branch.
    Salvage,
    /// The correction that ends at this position has applied the entry, a foreign edit.
    Retry(WritePosition),
}

/// The value of a resolution that is part of a correction.
#[derive(Serialize, Deserialize)]
pub(super) struct SalvageResolution {
    pub salvaged_branch: BranchId,
    pub is_retry: bool,
}

impl SalvageResolution {
    pub fn create_change(&self, position: WritePosition) -> Change {
        let value = serde_json::to_vec(self).expect("a resolution has only an integer and a flag");
        Change::new(create_resolution_key(position), Operation::Put, value)
    }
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
    pub source: Source,
    pub resolution: Option<Resolution>,
}

impl KeyEntry {
    pub fn get_origin(&self) -> Option<&Origin> {
        if let Source::Branch(_, origin) = &self.source { Some(origin) } else { None }
    }

    /// Returns `None` unless the other branch has the entry.
    pub fn get_rank(&self) -> Option<Rank> {
        match &self.source {
            Source::Shared => Some(Rank::from_position(self.entry.position)),
            _ => self.get_origin().map(|origin| origin.rank),
        }
    }

    /// Returns `None` unless the other branch has the entry.
    pub fn get_branch_outcome(&self) -> Option<Outcome> {
        self.get_origin().map(|origin| origin.outcome).or((self.source == Source::Shared).then_some(self.entry.outcome))
    }

    /// Returns whether the entry took effect in this log, by itself or through a correction.
    pub fn has_effect(&self) -> bool {
        self.entry.outcome.is_effective()
            || match (self.resolution, self.get_origin()) {
                (Some(Resolution::Salvage | Resolution::Retry(_)), Some(origin)) => origin.outcome.is_effective(),
                (resolution, _) => matches!(resolution, Some(Resolution::Retry(_))),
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
    entry.outcome != Outcome::Applied && entry.key.collection != CHUNK_COLLECTION
}

impl Replay {
    /// Returns the entries of `key` above `after`, which must not be inside a write.
    pub(super) fn read_key_entries(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        after: WritePosition,
    ) -> Result<Vec<KeyEntry>, QueryFailure> {
        let (history, mut entries) = (read_history(run_query, key, after)?, Vec::new());
        for write in history.chunk_by(|left, right| left.write_id == right.write_id) {
            for (entry, id) in write.iter().zip(list_change_ids(write[0].write_id, write.iter().map(|_| key))) {
                let source = self.find_source(entry, id);
                let resolution =
                    if is_listable(entry) { self.find_resolution(run_query, entry.position)? } else { None };
                entries.push(KeyEntry { entry: entry.clone(), source, resolution });
            }
        }
        Ok(entries)
    }

    fn find_source(&self, entry: &LogEntry, id: ChangeId) -> Source {
        let origin = self.origins.find_origin(id);
        if entry.position <= self.fork.position && origin.is_none_or(|origin| !origin.is_restored) {
            Source::Shared
        } else if let Some(origin) = origin {
            Source::Branch(self.origins.resolve_alias(id), origin.clone())
        } else if is_generated_for_branch(entry.write_id, self.fork.branch)
            || self.origins.find_origin(ChangeId { occurrence: 0, ..id }).is_some()
        {
            Source::Correction
        } else {
            Source::Foreign
        }
    }

    /// Returns the entry of this log for the conflict at `position` of the branch.
    pub(super) fn find_conflict_entry(
        &self,
        run_query: QueryRunner<'_>,
        position: WritePosition,
    ) -> Result<Option<LogEntry>, QueryFailure> {
        match self.origins.find_conflict(position) {
            Some((id, _)) => self.find_logged_entry(run_query, id),
            None if position <= self.fork.position => Ok(find_entry(run_query, position)?.filter(is_listable)),
            None => Ok(None),
        }
    }

    /// Returns whether an app has resolved, in this log, the conflict at `position` of the branch.
    pub(super) fn is_resolved_by_app(
        &self,
        run_query: QueryRunner<'_>,
        position: WritePosition,
    ) -> Result<bool, QueryFailure> {
        let Some(entry) = self.find_conflict_entry(run_query, position)? else { return Ok(false) };
        Ok(self.find_resolution(run_query, entry.position)? == Some(Resolution::App))
    }

    pub(super) fn find_resolution(
        &self,
        run_query: QueryRunner<'_>,
        position: WritePosition,
    ) -> Result<Option<Resolution>, QueryFailure> {
        let key = create_resolution_key(position);
        let Some(record) = find_record(run_query, &key)? else { return Ok(None) };
        if let Ok(SalvageResolution { salvaged_branch, is_retry }) = serde_json::from_slice(&record.value)
            && salvaged_branch == self.fork.branch
        {
            return Ok(Some(if is_retry { Resolution::Retry(record.version) } else { Resolution::Salvage }));
        }
        let mut is_salvaged = false;
        if position <= self.fork.position && self.origins.iter_key_origins(&key).next().is_some() {
            let entry = read_history(run_query, &key, WritePosition(record.version.0 - 1))?.into_iter().next();
            is_salvaged = entry
                .is_some_and(|entry| self.origins.iter_key_origins(&key).any(|(id, _)| id.write_id == entry.write_id));
        }
        Ok(Some(if is_salvaged { Resolution::Salvage } else { Resolution::App }))
    }
}

//! Compares the value and the conflicts of one key with those that its branch showed.

use std::collections::BTreeMap;

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WritePosition};
use pallas_model::record::KeyState;
use pallas_wire::attachment::{Attachment, get_progress_id};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION, is_reserved_collection};
use pallas_wire::erasure::hash_key;
use pallas_wire::write::{AdmittedWrite, Authorization, Change};

use crate::annotation::create_generated_write;
use crate::salvage::Replay;
use crate::salvage::branch_log::{Availability, BranchEntry};
use crate::salvage::erasures::find_record_key;
use crate::salvage::history::{KeyEntry, Resolution, create_resolution_key, create_state_change, replay_entries};
use crate::salvage::origins::{ChangeId, Rank};
use crate::salvage::queries::{QueryResult, QueryRunner, read_history, read_logged_entries, read_version};
use crate::salvage::source::convert_entry;

/// What readers get of a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum State {
    NeverWritten,
    /// This hides the attachments of a record.
    Deleted,
    Value(Bytes),
}

/// How one key differs from the branch.
#[derive(Default)]
pub(super) struct Difference {
    pub change: Option<(Change, State)>,
    /// The record that a report names.
    pub record_key: Option<RecordKey>,
    /// The conflicts that the branch does not list.
    pub resolved_positions: Vec<WritePosition>,
    /// The writes that list the values which the branch lists, and this log does not.
    pub listings: Vec<AdmittedWrite>,
    /// Whether this log has written the key, or an app has reviewed one of its conflicts.
    pub is_edited: bool,
    /// Whether an open conflict took effect in the branch.
    pub has_unapplied_change: bool,
    pub last_entry: Option<(WritePosition, i64)>,
}

impl Replay {
    pub(super) fn compare_key(&self, run_query: QueryRunner<'_>, key: &RecordKey) -> QueryResult<Difference> {
        // The version is read first, so that a write which the history lacks fails the precondition.
        let version = read_version(run_query, key)?;
        let history = self.read_key_entries(run_query, key, WritePosition(0))?;
        let mut changes = self.list_branch_entries(run_query, key, &history, &BTreeMap::new())?;
        changes.retain(|change| change.availability != Availability::Unlogged);
        for BranchEntry { entry, rank, availability, .. } in &mut changes {
            if *availability != Availability::Intact
                || self.is_change_erased(&convert_entry(entry), *rank, entry.time_ms)
            {
                (entry.operation, entry.value, *availability) = (Operation::Delete, Bytes::new(), Availability::Erased);
            }
        }
        let is_erased_here = |upload: &RecordKey| self.erasures.filter.index.find_erasure(upload).is_some();
        let is_erased_in_branch = |upload: &RecordKey| {
            is_erased_here(upload)
                || self
                    .origins
                    .iter_key_changes(hash_key(upload))
                    .any(|(_, origin)| origin.is_erasure && origin.outcome.is_effective())
        };
        let expected = replay_state(key, changes.iter().map(|change| change.entry.clone()), is_erased_in_branch);
        let actual = replay_state(key, history.iter().map(|logged| logged.entry.clone()), is_erased_here);
        let is_reviewed = |logged: &KeyEntry| is_unapplied(logged) && logged.resolution == Some(Resolution::App);
        let mut intact = history.iter().filter(|logged| !self.erasures.is_erased(&logged.entry));
        let mut difference = Difference {
            is_edited: intact.clone().any(|logged| logged.is_rival() || is_reviewed(logged))
                || expected == State::Deleted && self.has_rival_attachment(run_query, key)?,
            has_unapplied_change: intact.any(|logged| {
                is_unapplied(logged) && logged.is_open_conflict() && logged.entry.outcome != Outcome::Erased
            }),
            last_entry: history.last().map(|logged| (logged.entry.position, logged.entry.time_ms)),
            ..Difference::default()
        };
        let value = if let State::Value(value) = &expected { Some(value.clone()) } else { None };
        // The uploads of this log have their own markers.
        if expected != actual && (value.is_some() || key.collection != CHUNK_COLLECTION) {
            difference.change = Some((create_state_change(key, value, version), expected));
            difference.record_key = find_owning_record(run_query, key)?;
        }
        self.compare_conflicts(run_query, &history, &changes, &mut difference)?;
        Ok(difference)
    }

    /// Adds to `difference` what makes the conflicts of `history` list the values that those of `changes` do.
    fn compare_conflicts(
        &self,
        run_query: QueryRunner<'_>,
        history: &[KeyEntry],
        changes: &[BranchEntry],
        difference: &mut Difference,
    ) -> QueryResult<()> {
        let mut logged_entries = BTreeMap::<Rank, Vec<&KeyEntry>>::new();
        for logged in history.iter().filter(|logged| logged.entry.key.collection != CHUNK_COLLECTION) {
            logged
                .get_origin()
                .into_iter()
                .for_each(|origin| logged_entries.entry(origin.rank).or_default().push(logged));
        }
        for (index, BranchEntry { rank, id, entry, availability }) in changes.iter().enumerate() {
            let Some(logged_entries) = logged_entries.get(rank) else { continue };
            let mut resolutions = self.origins.iter_key_changes(hash_key(&create_resolution_key(rank.position)));
            let is_open =
                entry.outcome != Outcome::Applied && !resolutions.any(|(_, origin)| origin.outcome.is_effective());
            let mut is_listed = *availability != Availability::Intact;
            for logged in logged_entries {
                let outcome = logged.entry.outcome;
                let mut is_equivalent =
                    outcome != Outcome::Applied && outcome.is_effective() == entry.outcome.is_effective();
                if is_open && is_equivalent && outcome.is_effective() {
                    is_equivalent =
                        self.has_branch_previous_value(run_query, history, &logged.entry, &changes[..=index])?;
                }
                let is_visible = !self.erasures.is_erased(&logged.entry);
                is_listed |= is_equivalent && is_visible && logged.is_open_conflict()
                    || matches!(logged.resolution, Some(Resolution::App | Resolution::Branch));
                // It may have overwritten a value of this log.
                let is_needed = is_open && is_equivalent || outcome == Outcome::Overwrote && difference.is_edited;
                difference
                    .resolved_positions
                    .extend((logged.is_open_conflict() && !is_needed).then_some(logged.entry.position));
            }
            if is_open && !is_listed {
                difference.listings.extend(self.create_listing(run_query, *id, entry, &changes[..index])?);
            }
        }
        Ok(())
    }

    /// Returns whether `overwrite`, an entry of `history`, lists the previous value that it did as the last of `changes`.
    fn has_branch_previous_value(
        &self,
        run_query: QueryRunner<'_>,
        history: &[KeyEntry],
        overwrite: &LogEntry,
        changes: &[BranchEntry],
    ) -> QueryResult<bool> {
        let Some((change, earlier_changes)) = changes.split_last() else { return Ok(true) };
        let Some(expected) = replay_value(earlier_changes.iter().map(|change| &change.entry)) else { return Ok(true) };
        let is_earlier = |logged: &&KeyEntry| logged.entry.position < overwrite.position;
        if let Some(key) = find_record_key(&overwrite.key, &expected).filter(|key| *key != overwrite.key) {
            // A deleted record hides the previous descriptor.
            let record_history = self.read_key_entries(run_query, &key, WritePosition(0))?;
            let record_changes = self.list_branch_entries(run_query, &key, &record_history, &BTreeMap::new())?;
            let record_changes = record_changes.into_iter().filter(|other| other.rank < change.rank);
            let entries = record_history.iter().filter(is_earlier).map(|logged| logged.entry.clone());
            if replay_state(&key, record_changes.map(|other| other.entry), |_| false) == State::Deleted {
                return Ok(true);
            } else if replay_state(&key, entries, |_| false) == State::Deleted {
                return Ok(false);
            }
        }
        Ok(replay_value(history.iter().filter(is_earlier).map(|logged| &logged.entry)) == Some(expected))
    }

    /// Returns a conflict with the value that the branch lists for the change `id`, unless the log has it. That is the
    /// value of `entry`, or the one after `earlier_changes` if it has overwritten that.
    fn create_listing(
        &self,
        run_query: QueryRunner<'_>,
        id: ChangeId,
        entry: &LogEntry,
        earlier_changes: &[BranchEntry],
    ) -> QueryResult<Option<AdmittedWrite>> {
        let mut change = convert_entry(entry);
        if entry.outcome == Outcome::Overwrote {
            let previous = replay_value(earlier_changes.iter().map(|change| &change.entry));
            change = create_state_change(&entry.key, previous, WritePosition(0));
        }
        // An earlier adoption may have known less of `earlier_changes`, or a purge may have erased its listing.
        let mut write_id = self.generate_id(&(id, entry.outcome));
        while let Some(listing) = read_logged_entries(run_query, write_id)?.pop() {
            if listing.value == change.value {
                return Ok(None);
            }
            write_id = self.generate_id(&write_id);
        }
        let (device, authorization) = (entry.device.clone(), Authorization::create_rejection(Outcome::Conflict));
        Ok(Some(AdmittedWrite {
            device,
            authorization,
            ..create_generated_write(write_id, entry.time_ms, vec![change])
        }))
    }
}

/// Returns the value of a key after `entries`.
fn replay_value<'a>(entries: impl Iterator<Item = &'a LogEntry>) -> Option<Bytes> {
    replay_entries(KeyState::default(), entries.cloned()).to_record().map(|record| record.value)
}

/// Returns the state of `key` after `entries`. A descriptor counts as deleted if its upload `is_erased`.
fn replay_state(
    key: &RecordKey,
    entries: impl Iterator<Item = LogEntry>,
    is_erased: impl Fn(&RecordKey) -> bool,
) -> State {
    let state = replay_entries(KeyState::default(), entries);
    let is_removed = |value: &Bytes| {
        let attachment = Attachment::parse(key, value).filter(|_| key.collection == ATTACHMENT_COLLECTION);
        attachment.is_some_and(|attachment| is_erased(&attachment.create_progress_key()))
    };
    match state.to_record().map(|record| record.value).filter(|value| !is_removed(value)) {
        Some(value) => State::Value(value),
        None if state.get_deletion_position().is_some() || is_reserved_collection(&key.collection) => State::Deleted,
        None => State::NeverWritten,
    }
}

/// Returns the record whose attachment `key` belongs to, or otherwise `key`. An imported chunk names no record.
fn find_owning_record(run_query: QueryRunner<'_>, key: &RecordKey) -> QueryResult<Option<RecordKey>> {
    let described_key = match &*key.collection {
        ATTACHMENT_COLLECTION => key.clone(),
        CHUNK_COLLECTION => RecordKey { id: get_progress_id(key).into(), ..key.clone() },
        _ => return Ok(Some(key.clone())),
    };
    let history = read_history(run_query, &described_key, WritePosition(0))?;
    Ok(history.iter().find_map(|entry| find_record_key(&entry.key, &entry.value)))
}

/// Returns whether `logged` took effect in the branch, and has none here.
fn is_unapplied(logged: &KeyEntry) -> bool {
    !logged.has_effect() && logged.get_origin().is_some_and(|origin| origin.outcome.is_effective())
}

//! Decides the outcome of each queued write, once (rule F5).
//!
//! A write has the outcome that it had in its branch, unless it would replace the effect of an entry that does not precede
//! it there. It is then a listed conflict.

use std::collections::BTreeSet;

use pallas_codec::entry::{Operation, Outcome, RecordKey, WritePosition};
use pallas_wire::attachment::is_progress_key;
use pallas_wire::collection::ORIGIN_COLLECTION;
use pallas_wire::erasure::is_marker_write;
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::write::{AdmittedWrite, Authorization, Change, Rules};

use super::Replay;
use super::effects::{Effects, list_edited_members};
use super::history::{KeyEntry, Source, create_resolution_key, is_listable, parse_resolution_key};
use super::origins::{Origin, Rank};
use super::queries::{QueryResult, QueryRunner, find_receipt, read_version};
use super::replay::MAX_PLAN_BYTES;
use super::source::SalvagedWrite;

/// What this log has changed of one key, as of `checked_position`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct KeyEffects {
    /// The rank of the write for which the search has started. The effects are valid for later ones of the same exactness.
    first_rank: Rank,
    checked_position: WritePosition,
    effects: Effects,
}

impl Replay {
    pub(super) fn plan_queued_writes(&mut self, run_query: QueryRunner<'_>) -> QueryResult<Vec<AdmittedWrite>> {
        let (mut planned, mut planned_keys, mut byte_count, mut write_count) = (Vec::new(), BTreeSet::new(), 0, 0);
        while let Some(salvaged) = self.queue.get(write_count).filter(|_| byte_count < MAX_PLAN_BYTES) {
            let salvaged = self.apply_known_origins(salvaged.clone());
            let write = &salvaged.admitted.write;
            // A precondition cannot name the version that a planned write will give its record.
            let depends_on_plan = write.changes.iter().zip(&salvaged.origins).any(|(change, origin)| {
                origin.resolved_position.is_some()
                    || needs_precondition(change, origin) && planned_keys.contains(&change.key)
            });
            if !planned.is_empty() && (depends_on_plan || is_marker_write(write)) {
                break;
            }
            // An outbox may have supplied the write since it was queued.
            if find_receipt(run_query, write.id)?.is_none() {
                if is_marker_write(write) {
                    // It stays queued until it has a receipt, because admission may reject it.
                    self.queue.drain(..write_count);
                    return self.plan_marker(run_query, salvaged);
                }
                planned_keys.extend(write.changes.iter().map(|change| change.key.clone()));
                byte_count += write.size_bytes();
                planned.extend(self.list_upload_markers(&salvaged));
                planned.push(self.decide_write(run_query, salvaged)?);
            }
            write_count += 1;
        }
        self.queue.drain(..write_count);
        Ok(planned)
    }

    /// Returns `salvaged` as this log takes it.
    fn decide_write(&mut self, run_query: QueryRunner<'_>, mut salvaged: SalvagedWrite) -> QueryResult<AdmittedWrite> {
        // A placeholder has no change.
        let Some(outcome) = salvaged.origins.first().map(|origin| origin.outcome) else { return Ok(salvaged.admitted) };
        let rejection = if !self.remove_erased_changes(&mut salvaged) && outcome != Outcome::Refused {
            Some(Outcome::Erased)
        } else if !outcome.is_effective() {
            Some(outcome)
        } else if self.is_closed || salvaged.is_dependent_part || !self.guard_changes(run_query, &mut salvaged)? {
            RareState::SalvageConflict.record();
            Some(Outcome::Conflict)
        } else {
            None
        };
        let indexes = (0..).zip(&salvaged.origins).filter(|(_, origin)| origin.outcome == Outcome::Overwrote);
        let authorization = match rejection {
            Some(outcome) => Authorization::create_rejection(outcome),
            None => create_authorization(indexes.map(|(index, _)| index).collect()),
        };
        Ok(AdmittedWrite { authorization, context: None, ..salvaged.admitted })
    }

    /// Replaces the preconditions of `salvaged`, so that it fails if a rival is saved first. Returns false if it would
    /// replace an effect.
    fn guard_changes(&mut self, run_query: QueryRunner<'_>, salvaged: &mut SalvagedWrite) -> QueryResult<bool> {
        let (write, mut guarded_changes) = (&mut salvaged.admitted.write, Vec::new());
        let neutral_key = RecordKey { collection: ORIGIN_COLLECTION.into(), id: format!("omitted/{}", write.id) };
        for (change, origin) in write.changes.iter().zip(&salvaged.origins) {
            let mut guarded = Change { if_version: None, read_version: None, ..change.clone() };
            let mut is_omitted = false;
            if let Some(position) = parse_resolution_key(&change.key) {
                let position = self.map_conflict_position(run_query, position)?;
                guarded.key = position.map_or(guarded.key, create_resolution_key);
                // An adoption may have resolved the conflict, or a write of a restored tail that failed in the branch.
                // Neither may fail the rest of this write.
                let is_absent_in_branch = |logged: &KeyEntry| {
                    let has_failed = logged.get_origin().is_some_and(|origin| !origin.outcome.is_effective());
                    logged.source == Source::Generated || has_failed && logged.entry.outcome.is_effective()
                };
                let resolutions = self.read_key_entries(run_query, &guarded.key, WritePosition(0))?;
                is_omitted = position.is_none() || resolutions.iter().any(is_absent_in_branch);
            } else {
                // The version is read first, so that a rival which the search misses fails the precondition.
                let version = read_version(run_query, &change.key)?;
                guarded.if_version = needs_precondition(change, origin).then_some(version);
                if self.replaces_effect(run_query, change, origin)? && !Mutation::SalvageReplacesNewerValue.is_enabled()
                {
                    // A later part of the upload has set its progress.
                    is_omitted = is_progress_key(&change.key);
                    if !is_omitted {
                        return Ok(false);
                    }
                }
            }
            guarded_changes.push(if is_omitted {
                Change::new(neutral_key.clone(), Operation::Delete, "")
            } else {
                guarded
            });
        }
        write.changes = guarded_changes;
        Ok(true)
    }

    /// Returns the position in this log of the conflict at `position` of the branch, unless it has another outcome here.
    fn map_conflict_position(
        &self,
        run_query: QueryRunner<'_>,
        position: WritePosition,
    ) -> QueryResult<Option<WritePosition>> {
        let Some(entry) = self.find_branch_entry(run_query, position)?.filter(is_listable) else { return Ok(None) };
        let outcome = self.origins.find_change(position).map_or(entry.outcome, |(_, origin)| origin.outcome);
        Ok((outcome.is_effective() == entry.outcome.is_effective()).then_some(entry.position))
    }

    fn replaces_effect(&mut self, run_query: QueryRunner<'_>, change: &Change, origin: &Origin) -> QueryResult<bool> {
        if change.operation == Operation::Delete && self.has_rival_attachment(run_query, &change.key)? {
            return Ok(true);
        }
        let rank = origin.rank;
        let is_valid = |cached: &KeyEffects| {
            cached.first_rank <= rank && cached.first_rank.batch_offset.is_some() == rank.batch_offset.is_some()
        };
        let mut cached = self.key_effects.remove(&change.key).filter(is_valid).unwrap_or_else(|| {
            // A write of a lost stripe is below the fork position.
            let first_position =
                self.fork.position.min(rank.position).max(self.erasures.get_erased_position(&change.key));
            KeyEffects { first_rank: rank, checked_position: first_position, effects: Effects::default() }
        });
        for logged in self.read_key_entries(run_query, &change.key, cached.checked_position)? {
            let (entry, logged_origin) = (&logged.entry, logged.get_origin());
            cached.checked_position = entry.position;
            if !logged.has_effect() || self.erasures.is_erased(entry) || logged_origin.is_none() && !logged.is_rival() {
                continue;
            }
            let logged_rank = logged_origin.map(|origin| origin.rank);
            let known_rank = logged_rank.filter(|&other| self.origins.compare_ranks(other, rank).is_some());
            // An imported history may have a copy of the write.
            let is_exclusive = logged_origin.is_some_and(Origin::is_conditional)
                || logged_origin.is_none() && entry.write_id.producer.is_import();
            let members = list_edited_members(entry.operation, &entry.value, is_exclusive);
            cached.effects.add_change(known_rank.unwrap_or(Rank::MAX), members);
        }
        let members = list_edited_members(change.operation, &change.value, origin.is_conditional());
        let has_conflict = cached.effects.conflicts_with(rank, members);
        self.key_effects.insert(change.key.clone(), cached);
        Ok(has_conflict)
    }
}

/// Returns the authorization of a write whose changes at `overwriting_indexes` get the outcome `overwrote`.
pub(super) fn create_authorization(overwriting_indexes: BTreeSet<u32>) -> Authorization {
    if overwriting_indexes.is_empty() {
        return Authorization::default();
    }
    Authorization { overwriting_indexes, ..Authorization::with_rules(Rules::V0_4) }
}

/// Increments commute, so an unconditional one need not fail because another is saved between its plan and its admission.
fn needs_precondition(change: &Change, origin: &Origin) -> bool {
    change.operation != Operation::Increment || origin.is_conditional()
}

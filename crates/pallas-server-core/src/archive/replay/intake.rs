//! Records the origins of the writes of a source, and queues those that the log lacks.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WritePosition};
use pallas_model::erasure::Erasure;
use pallas_wire::collection::{
    ERASURE_COLLECTION, ORIGIN_COLLECTION, RESOLVED_CONFLICT_COLLECTION, get_owning_collection, is_reserved_collection,
};
use pallas_wire::erasure::is_marker_write;
use pallas_wire::write::{AdmittedWrite, Change, Receipt, Write};

use super::Replay;
use super::origins::Origin;
use super::queries::{QueryFailure, QueryRunner, SalvagedWrite, find_receipt, read_history, read_logged_entries};
use super::write_ids::derive_write_id;

impl Replay {
    pub(super) fn record_incoming_writes(&mut self, run_query: QueryRunner<'_>) -> Result<(), QueryFailure> {
        self.origins.read_new_lists(run_query)?;
        self.origin_start.read_new_lists(run_query)?;
        // A new origin turns a rival into a write of the branch.
        self.records.clear();
        let (incoming, mut missing) = (std::mem::take(&mut self.incoming), Vec::new());
        let mut imports = BTreeMap::new();
        let result = incoming.iter().cloned().try_for_each(|mut salvaged| {
            if salvaged.is_unsealed() {
                self.align_positions(run_query, &mut salvaged)?;
            }
            self.mark_deleted_records(run_query, &mut salvaged)?;
            self.split_imported_changes(run_query, salvaged, &mut imports)?.iter().try_for_each(|part| {
                if part.is_unsealed() {
                    self.unsealed_writes.insert(part.admitted.write.id, part.admitted.clone());
                }
                self.record_write(run_query, part, &mut missing)
            })
        });
        result.inspect_err(|_| self.incoming = incoming)?;
        self.queue.extend(missing);
        Ok(())
    }

    /// The batches of a loss report are counted from its restore point. That counts those twice which a recovery has
    /// taken from a disk (rule C3), and which this log therefore shares.
    fn align_positions(
        &mut self,
        run_query: QueryRunner<'_>,
        salvaged: &mut SalvagedWrite,
    ) -> Result<(), QueryFailure> {
        if let Some(positions) = &salvaged.positions
            && let Some(receipt) = find_receipt(run_query, salvaged.admitted.write.id)?
            && receipt.position <= self.fork.position
        {
            self.excess_position_count = positions.end().0.saturating_sub(receipt.position.0);
        }
        salvaged.lower_positions(self.excess_position_count);
        Ok(())
    }

    /// An earlier unsealed write may be evaluated after a marker of `salvaged` has erased its record.
    fn mark_deleted_records(
        &self,
        run_query: QueryRunner<'_>,
        salvaged: &mut SalvagedWrite,
    ) -> Result<(), QueryFailure> {
        for (Change { key, .. }, origin) in salvaged.admitted.write.changes.iter().zip(&mut salvaged.origins) {
            if origin.is_erasure && !is_reserved_collection(&key.collection) {
                let mut entries = read_history(run_query, key, WritePosition(0))?.into_iter();
                let last = entries.rfind(|entry| entry.position <= self.fork.position && entry.outcome.is_effective());
                origin.is_deleted_at_fork = self.get_erased_position(key) <= self.fork.position
                    && last.is_some_and(|last| {
                        last.operation == Operation::Delete && !self.erasures.index.is_erased_alone(last.position)
                    });
            }
        }
        Ok(())
    }

    /// Adds to `missing` what the log lacks of `salvaged`.
    fn record_write(
        &mut self,
        run_query: QueryRunner<'_>,
        salvaged: &SalvagedWrite,
        missing: &mut Vec<SalvagedWrite>,
    ) -> Result<(), QueryFailure> {
        let receipt = find_receipt(run_query, salvaged.admitted.write.id)?;
        // A placeholder has none of the changes, and separate writes of them would not be atomic.
        if receipt.is_some_and(|receipt| receipt.outcome == Outcome::Lost) {
            return Ok(());
        }
        if receipt.is_some_and(|receipt| self.is_salvaged_by_earlier_release(salvaged, receipt)) {
            return Ok(());
        }
        if receipt.is_none_or(|receipt| receipt.position > self.fork.position) {
            self.record_origins(salvaged, receipt.is_none());
        }
        let Some(receipt) = receipt else {
            missing.push(salvaged.clone());
            return Ok(());
        };
        for part in self.list_missing_parts(run_query, salvaged, receipt)? {
            self.origins.insert_alias(part.admitted.write.id, salvaged.admitted.write.id);
            self.record_write(run_query, &part, missing)?;
        }
        Ok(())
    }

    /// Releases before 0.4 logged no origins. A batch write that one of them has logged with `receipt` keeps its outcome,
    /// which apps may have acted on.
    fn is_salvaged_by_earlier_release(&self, salvaged: &SalvagedWrite, receipt: Receipt) -> bool {
        (self.has_finished_source
            || self.fork.position < receipt.position && receipt.position < self.origin_start.cursor)
            && !self.origins.has_sealed_origin
            && salvaged.is_unsealed()
            && salvaged.list_change_ids().into_iter().all(|id| self.origins.find_origin(id).is_none())
    }

    fn record_origins(&mut self, salvaged: &SalvagedWrite, is_missing: bool) {
        let changes = salvaged.admitted.write.changes.iter().zip(salvaged.list_change_ids());
        for ((Change { key, .. }, id), origin) in changes.zip(&salvaged.origins) {
            if get_owning_collection(key) == ORIGIN_COLLECTION {
                continue;
            }
            let is_stale = self.origins.find_origin(id).is_some_and(Origin::is_outcome_stale);
            // The evaluation that follows a sealed source may have been interrupted, so it is always repeated.
            if self.origins.insert_origin(id, origin) || is_missing || is_stale || origin.conditions.is_none() {
                let rank = self.origins.find_origin(id).unwrap_or(origin).rank;
                self.unevaluated_rank = Some(self.unevaluated_rank.map_or(rank, |lowest| lowest.min(rank)));
            }
            self.schedule_check(key);
        }
    }

    pub(super) fn schedule_check(&mut self, key: &RecordKey) {
        if key.collection != ERASURE_COLLECTION {
            self.unchecked_keys.entry(key.clone()).or_default();
        }
    }

    /// Returns the changes of `salvaged` that its logged write lacks, as one write for each key.
    ///
    /// A lost stripe can take part of an atomic batch. And a salvaged marker erases the writes that an outbox has logged
    /// ahead of it, although they follow it in the branch.
    fn list_missing_parts(
        &self,
        run_query: QueryRunner<'_>,
        salvaged: &SalvagedWrite,
        receipt: Receipt,
    ) -> Result<Vec<SalvagedWrite>, QueryFailure> {
        let SalvagedWrite { admitted: AdmittedWrite { write, .. }, positions, origins } = salvaged;
        let is_shared = receipt.position <= self.fork.position;
        if is_shared && *positions == Some(receipt.position..=receipt.position) {
            return Ok(Vec::new());
        }
        let create_part = |key, (changes, origins)| {
            let write = Write { id: derive_write_id(write.id, key), changes, ..*write };
            let (device, authorization) = (salvaged.admitted.device.clone(), salvaged.admitted.authorization.clone());
            SalvagedWrite {
                admitted: AdmittedWrite { write, device, authorization, context: None },
                positions: positions.clone(),
                origins,
            }
        };
        let entries = read_logged_entries(run_query, write.id)?;
        // Of each key, an entry with a value if it has one.
        let (deletions, others) = entries.iter().partition::<Vec<_>, _>(|entry| entry.value.is_empty());
        let logged = BTreeMap::from_iter(deletions.into_iter().chain(others).map(|entry| (&entry.key, entry)));
        // A logged marker lacks the deletions of the keys that it does not erase here. A missing one needs them all.
        if let Some(Change { key, .. }) = write.changes.last().filter(|_| is_marker_write(write)) {
            // A lost stripe can take either part.
            let is_missing = logged.keys().all(|key| key.collection != ERASURE_COLLECTION)
                || is_shared && !salvaged.is_unsealed() && entries.len() < write.changes.len();
            return Ok(Vec::from_iter(is_missing.then(|| create_part(key, (write.changes.clone(), origins.clone())))));
        }
        let mut parts = BTreeMap::<&RecordKey, (Vec<Change>, Vec<Origin>)>::new();
        let mut missing_keys = BTreeSet::new();
        for (change, origin) in write.changes.iter().zip(origins) {
            let mut entry = logged.get(&change.key).copied();
            // Stripes may divide even the changes of one record.
            if is_shared && !salvaged.is_unsealed() {
                if entries.binary_search_by_key(&origin.rank.position, |entry| entry.position).is_ok() {
                    continue;
                }
                entry = None;
            }
            // A replay leaves a resolution to a correction, which needs only its origin.
            if (is_shared || change.key.collection != RESOLVED_CONFLICT_COLLECTION)
                && self.is_change_missing(change, origin, entry, receipt)
            {
                missing_keys.insert(&change.key);
            }
            let (changes, origins) = parts.entry(&change.key).or_default();
            changes.push(change.clone());
            origins.push(origin.clone());
        }
        parts.retain(|key, _| missing_keys.contains(key));
        Ok(parts.into_iter().map(|(key, part)| create_part(key, part)).collect())
    }

    fn is_change_missing(&self, change: &Change, origin: &Origin, logged: Option<&LogEntry>, receipt: Receipt) -> bool {
        let Some(erasure) = self.erasures.find_erasure(change) else { return logged.is_none() };
        let is_erased_later =
            self.origins.iter_key_origins(&change.key).any(|(_, other)| other.is_erasure && other.rank > origin.rank);
        let is_allowed = self.follows_marker(origin.rank, erasure)
            && !is_erased_later
            && !self.erasures.is_erased_upload_part(change);
        let Some(entry) = logged else {
            // Otherwise an earlier replay has omitted the change because of the erasure.
            let salvage_period = self.fork.position.min(origin.rank.position)..receipt.position;
            let is_retained = erasure.position == WritePosition(0);
            return is_allowed
                || if is_retained {
                    self.knows_erasure(origin.rank, i64::MAX, erasure)
                } else {
                    !salvage_period.contains(&erasure.position)
                };
        };
        (is_allowed || self.is_filtered_despite_knowledge(entry, origin, erasure))
            && !change.value.is_empty()
            && (entry.value.is_empty() || entry.position < erasure.position)
    }

    /// Returns whether `erasure` has filtered `entry` only because the position of its marker in the branch is unknown.
    fn is_filtered_despite_knowledge(&self, entry: &LogEntry, origin: &Origin, erasure: &Erasure) -> bool {
        let Some(marker_rank) = self.origins.find_marker_rank(erasure.write_id) else { return false };
        let mut markers = self.origins.iter_key_origins(&entry.key).filter(|(_, other)| other.is_erasure);
        marker_rank.get_exact_position().is_none()
            && !is_reserved_collection(&entry.key.collection)
            && !entry.outcome.is_effective()
            && entry.position > erasure.position
            && self.iter_informed_writes(marker_rank, &[]).any(|range| range.contains(entry.write_id))
            && !markers.any(|(_, other)| origin.rank.certainly_precedes(other.rank, self.fork.position))
    }
}

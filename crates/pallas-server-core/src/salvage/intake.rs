//! Records the origins of the writes of a source, and queues those that the log lacks.

use std::collections::BTreeMap;

use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey};
use pallas_wire::attachment::is_progress_key;
use pallas_wire::collection::{
    ERASURE_COLLECTION, ORIGIN_COLLECTION, RESOLVED_CONFLICT_COLLECTION, is_reserved_collection,
};
use pallas_wire::erasure::is_marker_write;
use pallas_wire::write::{AdmittedWrite, Change, Receipt, Write};

use super::Replay;
use super::origins::{Origin, Origins};
use super::queries::{QueryResult, QueryRunner, find_receipt, read_logged_entries};
use super::source::SalvagedWrite;
use crate::annotation::derive_write_id;

impl Replay {
    /// Schedules the origins of `writes`, the unsealed ones that a forced recovery has kept although it gave up earlier
    /// stripes. Batches store no outcomes, so this log has evaluated them without those stripes.
    pub fn push_restored_writes(&mut self, writes: Vec<AdmittedWrite>) {
        self.restored_writes.extend(writes.into_iter().filter(|admitted| !is_marker_write(&admitted.write)));
    }

    pub(super) fn record_restored_writes(&mut self, run_query: QueryRunner<'_>) -> QueryResult<()> {
        while let Some(admitted) = self.restored_writes.last() {
            let entries = read_logged_entries(run_query, admitted.write.id)?;
            if let Some(first) = entries.first().filter(|first| first.key.collection != ORIGIN_COLLECTION) {
                let restored = SalvagedWrite::from_batch(admitted.clone(), first.position);
                let origins = restored.list_change_ids().into_iter().zip(restored.origins);
                for ((id, origin), entry) in origins.zip(&entries) {
                    self.origins.insert_origin(id, &Origin { outcome: entry.outcome, is_restored: true, ..origin });
                }
            }
            self.restored_writes.pop();
        }
        Ok(())
    }

    pub(super) fn record_incoming_writes(&mut self, run_query: QueryRunner<'_>) -> QueryResult<()> {
        if self.incoming.is_empty() {
            return Ok(());
        }
        let (mut writes, initial_excess_count) = (self.incoming.clone(), self.excess_position_count);
        let missing = self.record_writes(run_query, &mut writes).inspect_err(|_| {
            // The new origins may lack their outcomes. The log has all others.
            (self.origins, self.excess_position_count) = (Origins::new(self.fork), initial_excess_count);
        })?;
        self.queue.extend(missing);
        self.incoming.clear();
        Ok(())
    }

    /// Returns what the log lacks of `writes`.
    fn record_writes(
        &mut self,
        run_query: QueryRunner<'_>,
        writes: &mut [SalvagedWrite],
    ) -> QueryResult<Vec<SalvagedWrite>> {
        let (mut receipts, mut unevaluated) = (Vec::new(), Vec::new());
        for salvaged in writes.iter_mut() {
            let receipt = find_receipt(run_query, salvaged.original_id)?;
            self.align_positions(salvaged, receipt);
            if let Some(receipt) = receipt.filter(|receipt| receipt.position <= self.fork.position) {
                copy_sealed_outcome(run_query, salvaged, receipt)?;
            }
            receipts.push(receipt);
        }
        for (salvaged, &receipt) in writes.iter().zip(&receipts) {
            if self.record_origins(run_query, salvaged, receipt)? && salvaged.is_unsealed() {
                unevaluated.push(salvaged.admitted.clone());
            }
        }
        self.evaluate_writes(run_query, &unevaluated, writes)?;
        let mut missing = Vec::new();
        for (salvaged, receipt) in writes.iter().zip(receipts) {
            let keys =
                salvaged.admitted.write.changes.iter().filter_map(|change| self.erasures.find_erased_record(change));
            self.unpurged_keys.extend(Vec::from_iter(keys));
            match receipt {
                None => missing.push(salvaged.clone()),
                Some(receipt) => missing.extend(self.list_missing_parts(run_query, salvaged, receipt)?),
            }
        }
        Ok(missing)
    }

    /// The batches of a loss report are counted from its restore point. That counts those twice which a recovery has
    /// taken from a disk (rule C3), and which this log therefore shares.
    fn align_positions(&mut self, salvaged: &mut SalvagedWrite, receipt: Option<Receipt>) {
        if !salvaged.is_unsealed() {
            return;
        }
        if let Some((positions, receipt)) = salvaged.positions.as_ref().zip(receipt)
            && receipt.position <= self.fork.position
        {
            self.excess_position_count = positions.end().0.saturating_sub(receipt.position.0);
        }
        salvaged.lower_positions(self.excess_position_count);
    }

    /// Returns whether an origin of `salvaged`, which the log has with `receipt`, is new.
    fn record_origins(
        &mut self,
        run_query: QueryRunner<'_>,
        salvaged: &SalvagedWrite,
        receipt: Option<Receipt>,
    ) -> QueryResult<bool> {
        if receipt.is_some_and(|receipt| !self.needs_origins(salvaged, receipt)) {
            return Ok(false);
        }
        if receipt.is_some_and(|receipt| receipt.position <= self.fork.position) {
            let entries = read_logged_entries(run_query, salvaged.original_id)?;
            let describe_origin = |origin: &Origin| (origin.rank.position, origin.operation, origin.outcome);
            let logged = entries.iter().map(|entry| (entry.position, entry.operation, entry.outcome));
            let is_masked = entries.iter().any(|entry| self.erasures.is_erased(entry));
            if !is_masked && logged.eq(salvaged.origins.iter().map(describe_origin)) {
                return Ok(false);
            }
        }
        let mut is_new = false;
        let changes = salvaged.admitted.write.changes.iter().zip(salvaged.list_change_ids());
        for ((change, id), origin) in changes.zip(&salvaged.origins) {
            if origin.is_erasure && !is_reserved_collection(&change.key.collection) {
                self.record_shared_entries(run_query, &change.key)?;
            }
            if self.origins.is_improved_by(id, origin) {
                self.origins.insert_origin(id, origin);
                is_new = true;
            }
        }
        if is_new && receipt.is_some() {
            // An origin turns a rival into a write of the branch.
            self.key_effects.clear();
        }
        Ok(is_new)
    }

    fn needs_origins(&self, salvaged: &SalvagedWrite, receipt: Receipt) -> bool {
        // A shared write needs them only if a lost stripe or a later marker has hidden a part of it.
        let is_complete_entry = || {
            salvaged.positions == Some(receipt.position..=receipt.position)
                && !salvaged
                    .admitted
                    .write
                    .changes
                    .iter()
                    .any(|change| self.erasures.find_erased_record(change).is_some())
        };
        receipt.outcome != Outcome::Lost
            && (receipt.position > self.fork.position || !salvaged.is_unsealed() && !is_complete_entry())
    }

    /// Records the operations of the shared entries of `key` that later evaluations need, because a marker is about to
    /// make all of them read as deletions.
    pub(super) fn record_shared_entries(&mut self, run_query: QueryRunner<'_>, key: &RecordKey) -> QueryResult<()> {
        let mut entries = self.read_key_entries(run_query, key, self.erasures.get_erased_position(key))?;
        entries.retain(|logged| logged.entry.position <= self.fork.position && !self.erasures.is_erased(&logged.entry));
        for logged in entries {
            if self.origins.find_change(logged.entry.position).is_none() {
                self.origins.insert_origin(logged.id, &Origin::from_entry(&logged.entry));
            }
        }
        Ok(())
    }

    /// Returns `salvaged` with the best origins that any source has stated.
    pub(super) fn apply_known_origins(&self, mut salvaged: SalvagedWrite) -> SalvagedWrite {
        for (id, origin) in salvaged.list_change_ids().into_iter().zip(&mut salvaged.origins) {
            *origin = self.origins.find_origin(id).unwrap_or(origin).clone();
        }
        salvaged
    }

    /// Returns the changes of `salvaged` that its logged write lacks, as one write for each key.
    ///
    /// A lost stripe can take a part of an atomic batch. And a change loses its value to a marker if it is not known to
    /// follow that marker, which a later source may show.
    fn list_missing_parts(
        &self,
        run_query: QueryRunner<'_>,
        salvaged: &SalvagedWrite,
        receipt: Receipt,
    ) -> QueryResult<Vec<SalvagedWrite>> {
        let write = &salvaged.admitted.write;
        let is_single_entry = write.changes.len() == 1 && receipt.outcome != Outcome::Erased;
        let is_shared = receipt.position <= self.fork.position;
        // A placeholder has none of the changes, and separate writes of them would not be atomic.
        if receipt.outcome == Outcome::Lost
            || is_shared && (salvaged.is_unsealed() || salvaged.positions == Some(receipt.position..=receipt.position))
            || !is_shared && is_single_entry && salvaged.is_unsealed()
        {
            return Ok(Vec::new());
        }
        let entries = read_logged_entries(run_query, write.id)?;
        // Release 0.4 logged this in place of the changes that an import had restored.
        if entries
            .iter()
            .any(|entry| entry.key.collection == ORIGIN_COLLECTION && entry.key.id.starts_with("imported/"))
        {
            return Ok(Vec::new());
        }
        if let Some(Change { key, .. }) = write.changes.last().filter(|_| is_marker_write(write)) {
            // A salvaged marker lacks the deletions of the keys that it retains.
            let is_missing = entries.iter().all(|entry| entry.key.collection != ERASURE_COLLECTION)
                || is_shared && entries.len() < write.changes.len();
            return Ok(Vec::from_iter(is_missing.then(|| create_part(salvaged, key, 0..write.changes.len()))));
        }
        let (mut logged, mut indexes) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        entries.iter().for_each(|entry| logged.entry(&entry.key).or_default().push(entry));
        write.changes.iter().zip(0..).for_each(|(change, index)| indexes.entry(&change.key).or_default().push(index));
        let (key_count, mut parts) = (indexes.len(), Vec::new());
        let has_omission = entries.iter().any(|entry| entry.key.collection == ORIGIN_COLLECTION);
        let erased_flags = self.list_erased_changes(&self.apply_known_origins(salvaged.clone()));
        let is_erased =
            |&index: &usize| erased_flags[index] || self.erasures.filter.is_erased_upload_part(&write.changes[index]);
        for (key, indexes) in indexes.into_iter().filter(|(_, indexes)| !indexes.iter().any(is_erased)) {
            let logged = logged.get(key).map_or(&[][..], Vec::as_slice);
            let mut part = create_part(salvaged, key, indexes);
            // A salvaged resolution has the position of its conflict in this log, and a superseded progress record is omitted.
            let is_replaced = key.collection == RESOLVED_CONFLICT_COLLECTION || is_progress_key(key) && has_omission;
            if (is_shared || !is_replaced) && is_part_missing(&part.admitted.write, logged) {
                part.is_dependent_part = logged.iter().any(|entry| entry.outcome.is_effective());
                parts.push(part);
            }
        }
        if !receipt.outcome.is_effective() && parts.len() < key_count {
            parts.iter_mut().for_each(|part| part.is_dependent_part = true);
        }
        Ok(parts)
    }
}

/// Makes `salvaged` a sealed write with the outcome of `receipt`, if a lost stripe has taken a part of its shared entries.
fn copy_sealed_outcome(run_query: QueryRunner<'_>, salvaged: &mut SalvagedWrite, receipt: Receipt) -> QueryResult<()> {
    let change_count = salvaged.origins.len();
    if salvaged.is_unsealed()
        && change_count > 1
        && read_logged_entries(run_query, receipt.write_id)?.len() < change_count
    {
        let outcome = if receipt.outcome.is_effective() { Outcome::Applied } else { receipt.outcome };
        salvaged.origins.iter_mut().for_each(|origin| (origin.outcome, origin.conditions) = (outcome, None));
    }
    Ok(())
}

/// Returns whether `logged`, the entries of the write of `part` for its key, lack a change or a value of `part`.
fn is_part_missing(part: &Write, logged: &[&LogEntry]) -> bool {
    let has_lost_value = |(change, entry): (&Change, &&LogEntry)| {
        entry.outcome == Outcome::Erased && entry.value.is_empty() && change.operation != Operation::Delete
    };
    logged.len() < part.changes.len() || part.changes.iter().zip(logged).any(has_lost_value)
}

/// Returns the changes of `salvaged` at `indexes` as a write whose id is derived for `key`.
fn create_part(salvaged: &SalvagedWrite, key: &RecordKey, indexes: impl IntoIterator<Item = usize>) -> SalvagedWrite {
    let AdmittedWrite { write, device, .. } = &salvaged.admitted;
    let select_change = |index: usize| (write.changes[index].clone(), salvaged.origins[index].clone());
    let (changes, origins) = indexes.into_iter().map(select_change).unzip();
    let write = Write { id: derive_write_id(write.id, key), changes, ..*write };
    SalvagedWrite { admitted: AdmittedWrite::new(write, device.clone()), origins, positions: None, ..*salvaged }
}

//! The unsealed writes that a forced recovery has kept although it gave up earlier stripes (rule F8).
//!
//! Batches store no outcomes, so this log has evaluated these *restored* writes without those stripes. They get origins
//! below the fork position, and are evaluated again when the stripes return.

use std::collections::BTreeMap;

use pallas_codec::entry::RecordKey;
use pallas_wire::collection::{ORIGIN_COLLECTION, RESOLVED_CONFLICT_COLLECTION};
use pallas_wire::erasure::is_marker_write;
use pallas_wire::write::{AdmittedWrite, Write};

use super::Replay;
use super::origins::Origin;
use super::queries::{QueryFailure, QueryRunner, SalvagedWrite, read_logged_entries};

impl Replay {
    /// Schedules the origins of `writes`, which the log has at their positions in the branch.
    pub fn push_restored_writes(&mut self, writes: Vec<AdmittedWrite>) {
        self.restored_writes.extend(writes.into_iter().filter(|admitted| !is_marker_write(&admitted.write)));
    }

    pub(super) fn record_restored_writes(&mut self, run_query: QueryRunner<'_>) -> Result<(), QueryFailure> {
        self.origins.read_new_lists(run_query)?;
        while let Some(admitted) = self.restored_writes.last() {
            let entries = read_logged_entries(run_query, admitted.write.id)?;
            if let Some(first) = entries.first() {
                let restored = SalvagedWrite::from_batch(admitted.clone(), first.position);
                let origins = restored.list_change_ids().into_iter().zip(restored.origins);
                for ((id, origin), entry) in origins.zip(&entries) {
                    if entry.key.collection != ORIGIN_COLLECTION {
                        self.origins.insert_origin(id, &Origin { outcome: entry.outcome, is_restored: true, ..origin });
                    }
                }
            }
            self.restored_writes.pop();
        }
        Ok(())
    }

    /// Returns whether a salvaged write may have changed the outcome of the restored `write`.
    ///
    /// `affected_keys` caches whether the state of a key may have changed. The calls must be in the order of the branch.
    pub(super) fn needs_evaluation(&self, write: &Write, affected_keys: &mut BTreeMap<RecordKey, bool>) -> bool {
        let iter_keys = || write.changes.iter().map(|change| &change.key);
        let has_lost_write = |key: &RecordKey| {
            let mut origins = self.origins.iter_key_origins(key);
            origins.any(|(_, other)| !other.is_restored && other.rank.position <= self.fork.position)
        };
        let is_affected = |key: &RecordKey| {
            key.collection == RESOLVED_CONFLICT_COLLECTION
                || *affected_keys.entry(key.clone()).or_insert_with_key(has_lost_write)
        };
        let is_needed = iter_keys().any(is_affected);
        affected_keys.extend(iter_keys().filter(|_| is_needed).map(|key| (key.clone(), true)));
        is_needed
    }
}

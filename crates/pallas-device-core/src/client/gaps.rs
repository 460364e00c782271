//! Decides whether the overlay adds exactly the own writes that an answer lacks (rule W4).
//!
//! An answer names only the last own write that it includes. After a forced recovery, an earlier one may be missing.

use pallas_codec::entry::RecordKey;
use pallas_wire::query::Query;
use pallas_wire::simulation::RareState;

use super::Client;
use super::observation::{AnswerScope, Observation};
use crate::cache::Snapshot;

impl Client {
    /// Returns false if `query` must be repeated. A gap delays only the reads of the records that it may concern.
    pub(super) fn can_overlay(&self, query: &Query, &Observation { snapshot, ref result, .. }: &Observation) -> bool {
        // The writes that have left the outbox since can no longer be overlaid.
        if snapshot.outbox_end_index < self.outbox.indexes().start {
            RareState::ReadOvertakenByRelease.record();
            return false;
        }
        let scope = AnswerScope::from_result(query, result);
        if scope.is_some() && self.cache.evictions.has_dropped_newer(snapshot.position) {
            return false;
        }
        match scope.filter(|_| self.outbox.may_have_gaps()) {
            Some(AnswerScope::Record(key)) => !self.may_lack_write_to(key, snapshot),
            Some(AnswerScope::Collection(name)) => {
                !self.outbox.keys.find_by_collection(name).into_iter().any(|index| self.may_lack_write(index, snapshot))
            }
            None => true,
        }
    }

    pub(super) fn may_lack_write_to(&self, key: &RecordKey, snapshot: Snapshot) -> bool {
        self.outbox.may_have_gaps()
            && self.outbox.keys.find_by_key(key, 0).any(|index| self.may_lack_write(index, snapshot))
    }

    /// Returns whether the log at `snapshot` may lack the write at `index`, although it has a later one.
    fn may_lack_write(&self, index: u64, snapshot: Snapshot) -> bool {
        let receipt = self.outbox.get_receipt(index).or_else(|| self.session.as_ref()?.upload.get_early_receipt(index));
        // The key index still lists a released write that had become unreadable.
        (self.outbox.indexes().start..snapshot.outbox_end_index.min(self.offered_end_index)).contains(&index)
            && receipt.is_none_or(|receipt| receipt.position > snapshot.position)
    }
}

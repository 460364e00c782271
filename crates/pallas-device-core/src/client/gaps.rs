//! Decides whether the overlay adds exactly the own writes that an answer lacks (rule W4).
//!
//! An answer names only the last own write that it includes. After a forced recovery, an earlier one may be missing.

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::query::Query;
use pallas_wire::simulation::RareState;

use super::Client;
use super::observation::{AnswerScope, Observation};
use crate::cache::Snapshot;

impl Client {
    /// Returns false if `query` must be repeated. A gap delays only the reads of the records that it may concern.
    pub(super) fn can_overlay(&self, query: &Query, &Observation { snapshot, ref result, .. }: &Observation) -> bool {
        // The writes that have left the outbox since can no longer be overlaid.
        if snapshot.outbox_end_index < self.get_released_end_index() {
            RareState::ReadOvertakenByRelease.record();
            return false;
        }
        let scope = AnswerScope::from_result(query, result);
        if scope.is_some() && self.cache.evictions.has_dropped_newer(snapshot.position) {
            return false;
        }
        scope.is_none_or(|scope| !self.may_lack_write(scope, snapshot.position, self.get_gap_end_index(snapshot)))
    }

    /// Returns whether an answer has a gap that no repetition can close, because the site has no space for the write.
    pub(super) fn is_gap_awaiting_space(
        &self,
        query: &Query,
        &Observation { snapshot, ref result, .. }: &Observation,
    ) -> bool {
        self.get_site_space().is_some_and(|space| space.is_full)
            && AnswerScope::from_result(query, result)
                .is_some_and(|scope| self.may_lack_write(scope, snapshot.position, self.get_gap_end_index(snapshot)))
    }

    /// Returns whether an answer may lack a write that was saved in another branch, and that the outbox offers again.
    /// A confirmed read has no overlay that would add it (rule F6).
    pub(super) fn may_lack_saved_write(&self, query: &Query, observation: &Observation) -> bool {
        AnswerScope::from_result(query, &observation.result).is_some_and(|scope| {
            self.may_lack_write(scope, observation.snapshot.position, self.missing_writes.saved_end_index)
        })
    }

    pub(super) fn may_lack_write_to(&self, key: &RecordKey, snapshot: Snapshot) -> bool {
        self.may_lack_write(AnswerScope::Record(key), snapshot.position, self.get_gap_end_index(snapshot))
    }

    /// Below this index, the log at `snapshot` may lack a write although it has a later one.
    fn get_gap_end_index(&self, snapshot: Snapshot) -> u64 {
        snapshot.outbox_end_index.min(self.offered_end_index)
    }

    /// Returns whether the log at `position` may lack a write to `scope` below `end_index` of the outbox.
    fn may_lack_write(&self, scope: AnswerScope, position: WritePosition, end_index: u64) -> bool {
        let is_missing = |index| {
            let receipt =
                self.outbox.get_receipt(index).or_else(|| self.session.as_ref()?.upload.get_early_receipt(index));
            // The key index still lists a released write that had become unreadable.
            (self.outbox.indexes().start..end_index).contains(&index)
                && receipt.is_none_or(|receipt| receipt.position > position)
        };
        self.outbox.may_have_gaps()
            && match scope {
                AnswerScope::Record(key) => self.outbox.keys.find_by_key(key, 0).any(is_missing),
                AnswerScope::Collection(name) => {
                    self.outbox.keys.find_by_collection(name, 0).take_while(|&index| index < end_index).any(is_missing)
                }
            }
    }
}

//! The writes that an outbox has logged ahead of a marker which their author knew of (rule E7).
//!
//! They have no origin, and may never get one: the branch need not have logged them. So the log gets a list of them first.

use std::collections::BTreeSet;

use pallas_codec::entry::RecordKey;
use pallas_wire::attachment::Attachment;
use pallas_wire::erasure::{BranchPosition, InformedWrites};
use pallas_wire::ids::is_same_branch;

use super::Replay;
use super::origins::Rank;
use super::queries::{QueryFailure, QueryRunner, read_logged_entries};

impl Replay {
    /// Iterates over the writes whose authors may have known of the marker with `rank`, which has `origins` in further
    /// branches.
    pub(super) fn iter_informed_writes(
        &self,
        rank: Rank,
        origins: &[BranchPosition],
    ) -> impl Iterator<Item = &InformedWrites> {
        self.informed_writes.items.iter().filter(move |&&InformedWrites { marker: known, .. }| {
            // A marker whose position is unknown is at none of those that have an origin.
            let may_precede = || !self.origins.is_complete_through(known.position);
            origins
                .iter()
                .any(|origin| is_same_branch(origin.branch, known.branch) && origin.position <= known.position)
                || is_same_branch(known.branch, self.fork.branch)
                    && rank.get_exact_position().map_or_else(may_precede, |position| position <= known.position)
        })
    }

    /// Returns whether the log has a value or deletion of the record `key`, or a part of an upload to it, whose author
    /// may have known of the marker with `rank`. That marker has `origins` in further branches.
    pub(super) fn has_informed_value(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        rank: Rank,
        origins: &[BranchPosition],
    ) -> Result<bool, QueryFailure> {
        let (erased_position, mut checked_ids) = (self.get_erased_position(key), BTreeSet::new());
        for range in self.iter_informed_writes(rank, origins) {
            // Only the entries of an unfinished upload show that it belongs to the record.
            for write_id in range.iter_write_ids().filter(|&write_id| checked_ids.insert(write_id)) {
                let mut entries = read_logged_entries(run_query, write_id)?;
                entries.retain(|entry| {
                    (!entry.value.is_empty() || entry.outcome.is_effective()) && entry.position > erased_position
                });
                if entries.iter().any(|entry| {
                    let upload = Attachment::parse(&entry.key, &entry.value);
                    entry.key == *key || upload.is_some_and(|upload| upload.key.create_record_key() == *key)
                }) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

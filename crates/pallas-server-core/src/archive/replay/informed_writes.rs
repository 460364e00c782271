//! The writes that an outbox has logged ahead of a marker which their author knew of (rule E7).
//!
//! They have no origin, and may never get one: the branch need not have logged them. So the log gets a list of them first.

use std::collections::BTreeSet;

use pallas_codec::entry::{RecordKey, WriteId, WritePosition};
use pallas_wire::attachment::Attachment;
use pallas_wire::erasure::BranchPosition;

use super::Replay;
use super::origins::Rank;
use super::queries::{QueryFailure, QueryRunner, read_logged_entries};

impl Replay {
    /// Returns the position of the newest marker of the branch that the author of `write_id` knew of, or 0.
    pub(super) fn find_known_position(&self, write_id: WriteId) -> WritePosition {
        let mut ranges = self.informed_writes.items.iter().filter(|range| range.marker.branch == self.fork.branch);
        ranges.find(|range| range.contains(write_id)).map(|range| range.marker.position).unwrap_or_default()
    }

    /// Returns whether the log has a value of the record `key`, or a part of an upload to it, whose author may have known
    /// of the marker with `rank`. That marker has `origins` in further branches.
    pub(super) fn has_informed_value(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        rank: Rank,
        origins: &[BranchPosition],
    ) -> Result<bool, QueryFailure> {
        let includes_marker = |known: BranchPosition| {
            // A marker whose position is unknown is at none of those that have an origin.
            let may_precede = || !self.origins.is_complete_through(known.position);
            origins.iter().any(|origin| origin.branch == known.branch && origin.position <= known.position)
                || known.branch == self.fork.branch
                    && rank.get_exact_position().map_or_else(may_precede, |position| position <= known.position)
        };
        let ranges = self.informed_writes.items.iter().filter(|range| includes_marker(range.marker));
        let (erased_position, mut checked_ids) = (self.get_erased_position(key), BTreeSet::new());
        for range in ranges {
            // Only the entries of an unfinished upload show that it belongs to the record.
            for write_id in range.iter_write_ids().filter(|&write_id| checked_ids.insert(write_id)) {
                let mut entries = read_logged_entries(run_query, write_id)?;
                entries.retain(|entry| !entry.value.is_empty() && entry.position > erased_position);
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

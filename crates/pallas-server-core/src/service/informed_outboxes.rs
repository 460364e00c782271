//! Keeps a salvaged marker from erasing the writes of an outbox whose author knew of it (rule E7).
//!
//! The list of those writes enters the log before them, so each plan that sees one also sees the
//! list. A marker whose plan may have missed one is not admitted, and is planned again.

use std::collections::BTreeMap;

use pallas_codec::entry::WriteId;
use pallas_wire::collection::is_reserved_collection;
use pallas_wire::erasure::{BranchPosition, InformedWrites, is_marker_write};
use pallas_wire::ids::ConnectionId;
use pallas_wire::write::{AdmittedWrite, Write};

use super::producer_table::ProducerTable;
use crate::annotation::{InformedList, create_annotation_write};

#[derive(Debug, Default)]
pub struct InformedOutboxes {
    /// The listed ranges that name a marker, by their first write.
    ranges: BTreeMap<WriteId, InformedWrites>,
    /// The shared positions that are sent once the list with that id is admitted.
    pending_replies: Vec<(ConnectionId, BranchPosition, Option<WriteId>)>,
    /// The admitted writes of `ranges` that the current plan may have missed.
    recent_writes: Vec<WriteId>,
    /// The markers that salvage has to plan again.
    pub rejected_markers: Vec<WriteId>,
}

impl InformedOutboxes {
    /// Queues the reply `shared` for a device of release 0.4, and returns the list that must be admitted before it.
    pub fn record_request(
        &mut self,
        connection: ConnectionId,
        shared: BranchPosition,
        ranges: Vec<InformedWrites>,
    ) -> Option<AdmittedWrite> {
        let list = self.record_list(&InformedList::from_items(ranges));
        self.pending_replies.push((connection, shared, list.as_ref().map(|list| list.write.id)));
        list
    }

    /// Returns the write that must be admitted before those that `list` names.
    pub fn record_list(&mut self, list: &InformedList) -> Option<AdmittedWrite> {
        for range in list.iter_ranges().filter(|range| range.marker.position.0 > 0) {
            let known = self.ranges.entry(range.first).or_insert(*range);
            known.last_sequence = known.last_sequence.max(range.last_sequence);
        }
        create_annotation_write(list)
    }

    pub fn take_due_replies(&mut self, producers: &ProducerTable) -> Vec<(ConnectionId, BranchPosition)> {
        let due = self.pending_replies.extract_if(.., |(.., list_id)| list_id.is_none_or(|id| producers.contains(id)));
        due.map(|(connection, shared, _)| (connection, shared)).collect()
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.pending_replies.retain(|&(other, ..)| other != connection);
    }

    pub fn contains_write(&self, write_id: WriteId) -> bool {
        let ranges = self.ranges.range(WriteId { sequence: 0, ..write_id }..=write_id);
        ranges.rev().any(|(_, range)| range.contains(write_id))
    }

    pub fn record_write(&mut self, write_id: WriteId) {
        self.recent_writes.extend(self.contains_write(write_id).then_some(write_id));
    }

    /// Returns whether the salvaged `write` erases a record, and has to be planned again.
    pub fn reject_outdated_marker(&mut self, write: &Write) -> bool {
        let is_outdated = !self.recent_writes.is_empty()
            && is_marker_write(write)
            && write.changes.iter().any(|change| !is_reserved_collection(&change.key.collection));
        self.rejected_markers.extend(is_outdated.then_some(write.id));
        is_outdated
    }

    pub fn retain_writes(&mut self, is_unapplied: impl Fn(&WriteId) -> bool) {
        self.recent_writes.retain(is_unapplied);
    }
}

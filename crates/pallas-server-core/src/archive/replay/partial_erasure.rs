//! Erases the values that a salvaged marker covered in its branch, of a record whose later values must stay (rule E7).

use pallas_codec::entry::{Operation, RecordKey};
use pallas_wire::collection::{CHUNK_COLLECTION, ERASURE_COLLECTION};
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::erasure::{ErasureMarker, ErasureReason};
use pallas_wire::write::Change;

use super::Replay;
use super::effects::is_edit;
use super::history::{KeyEntry, Source};
use super::merge::KeyHistory;
use super::write_ids::generate_write_id;

/// A marker with this many positions is no large write.
const MAX_POSITIONS_PER_MARKER: usize = 2000;

impl Replay {
    /// Returns a marker for the entries of `history` that precede an erasure in the branch, and still have their values.
    ///
    /// It omits those from which the current value derives. A rival has then edited it, and the record is in conflict.
    pub(super) fn create_partial_marker(&self, history: &KeyHistory) -> Option<Change> {
        (self.format_level >= FormatLevel::V0_4 && history.key.collection != CHUNK_COLLECTION).then_some(())?;
        let origins = self.origins.iter_key_origins(&history.key).map(|(_, origin)| origin);
        let erasure = origins
            .filter(|origin| origin.is_erasure && origin.outcome.is_effective())
            .max_by_key(|origin| origin.rank)?;
        let mut applied = history.actual.applied_indexes.iter().map(|&index| &history.entries[index].entry);
        let base_position = applied.rfind(|entry| !is_edit(entry.operation))?.position;
        let is_erasable = |KeyEntry { entry, .. }: &&KeyEntry| {
            !entry.value.is_empty() && (entry.position < base_position || !entry.outcome.is_effective())
        };
        let erasable = history.entries.iter().filter(is_erasable);
        let precedes_erasure = |logged: &KeyEntry| {
            logged.get_rank().is_some_and(|rank| rank.certainly_precedes(erasure.rank, self.fork.position))
        };
        erasable.clone().any(precedes_erasure).then_some(())?;
        // A correction may repeat those values. It goes first, because only they show that it must be erased.
        let corrections = erasable.clone().filter(|logged| logged.source == Source::Correction);
        let erased = corrections.chain(erasable.filter(|logged| precedes_erasure(logged)));
        let erased_positions = erased.map(|logged| logged.entry.position).take(MAX_POSITIONS_PER_MARKER).collect();
        let value = ErasureMarker { erased_positions, ..ErasureMarker::new(ErasureReason::Record) }.encode();
        let id = generate_write_id(self.fork.branch, &value).producer.to_string();
        Some(Change::new(RecordKey { collection: ERASURE_COLLECTION.into(), id }, Operation::Put, value))
    }
}

//! Which writes are in the log, unsaved batches included (rule W2).

use std::collections::HashMap;

use pallas_codec::entry::{ProducerId, WriteId};
use pallas_wire::write::Write;

#[derive(Debug, Default)]
pub struct ProducerTable {
    last_sequences: HashMap<ProducerId, u64>,
    /// Writes below their producer's last sequence that a forced recovery lost, and whether each is back in the log.
    gaps: HashMap<WriteId, bool>,
}

impl ProducerTable {
    pub fn new(last_writes: &[WriteId]) -> Self {
        Self { last_sequences: last_writes.iter().map(|id| (id.producer, id.sequence)).collect(), gaps: HashMap::new() }
    }

    /// Returns whether the log has `id` or a later write of its producer.
    pub fn has_reached(&self, id: WriteId) -> bool {
        self.last_sequences.get(&id.producer).is_some_and(|&last| id.sequence <= last)
    }

    /// Returns whether the log lacks `write` and its successors, and has its predecessor.
    pub fn is_next(&self, write: &Write) -> bool {
        !self.has_reached(write.id) && write.predecessor().is_none_or(|predecessor| self.has_reached(predecessor))
    }

    /// Returns the id after the last write of `producer`.
    pub fn get_next_id(&self, producer: ProducerId) -> WriteId {
        WriteId { producer, sequence: self.last_sequences.get(&producer).map_or(1, |last| last.saturating_add(1)) }
    }

    pub fn contains(&self, id: WriteId) -> bool {
        self.has_reached(id) && self.gaps.get(&id).is_none_or(|&is_filled| is_filled)
    }

    pub fn insert(&mut self, id: WriteId) {
        let last = self.last_sequences.entry(id.producer).or_default();
        *last = id.sequence.max(*last);
        self.gaps.entry(id).and_modify(|is_filled| *is_filled = true);
    }

    /// Records that the record store did not find `id`, unless the write has been admitted since.
    pub fn record_gap(&mut self, id: WriteId) {
        self.gaps.entry(id).or_insert(false);
    }
}

//! The writes of an outbox whose author knew of markers of another branch (rule E7).

use pallas_codec::entry::WriteId;
use serde::{Deserialize, Serialize};

use super::marker::BranchPosition;

/// Consecutive writes of one producer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InformedWrites {
    pub first: WriteId,
    pub last_sequence: u64,
    /// The newest marker that had been announced when the device accepted the writes.
    pub marker: BranchPosition,
}

impl InformedWrites {
    /// Returns the runs in `writes`, each of which has the newest marker that its author knew of.
    pub fn collect_ranges(writes: impl IntoIterator<Item = (WriteId, BranchPosition)>) -> Vec<Self> {
        let mut ranges = Vec::<Self>::new();
        for (id, marker) in writes {
            match ranges.last_mut() {
                Some(last)
                    if (last.first.producer, last.marker) == (id.producer, marker)
                        && last.last_sequence.checked_add(1) == Some(id.sequence) =>
                {
                    last.last_sequence = id.sequence
                }
                _ => ranges.push(Self { first: id, last_sequence: id.sequence, marker }),
            }
        }
        ranges
    }

    pub fn contains(&self, write_id: WriteId) -> bool {
        write_id.producer == self.first.producer
            && (self.first.sequence..=self.last_sequence).contains(&write_id.sequence)
    }

    pub fn iter_write_ids(self) -> impl Iterator<Item = WriteId> {
        (self.first.sequence..=self.last_sequence).map(move |sequence| WriteId { sequence, ..self.first })
    }
}

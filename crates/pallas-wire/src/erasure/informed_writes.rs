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
    pub fn contains(&self, write_id: WriteId) -> bool {
        write_id.producer == self.first.producer
            && (self.first.sequence..=self.last_sequence).contains(&write_id.sequence)
    }

    pub fn iter_write_ids(self) -> impl Iterator<Item = WriteId> {
        (self.first.sequence..=self.last_sequence).map(move |sequence| WriteId { sequence, ..self.first })
    }
}

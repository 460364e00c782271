//! Which writes without a store tag belong to an upgraded store (rule W7).

use pallas_codec::entry::WritePosition;
use serde::{Deserialize, Serialize};

use super::provenance::{NewestNames, Reader};
use pallas_wire::untagged_producers::UntaggedProducers;
use pallas_wire::write::Rules;

/// A store lists at most [`UntaggedProducers::MAX_COUNT`] producers before its last, so one of this many is foreign.
const MAX_TRACED_PRODUCERS: usize = UntaggedProducers::MAX_COUNT + 2;

/// What an upgraded store owns besides the writes of its last untagged producer.
#[derive(Default)]
pub(super) struct InheritedWrites {
    pub earlier_tags: Vec<[u8; 3]>,
    /// Up to this position, only the name identifies the store's writes.
    pub unlisted_position: WritePosition,
}

/// The writes to a value whose ids have no store tag.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct UntaggedWrites {
    names: NewestNames,
    /// The newest write of each of the newest producers, newest first.
    producers: Vec<(WritePosition, [u8; 3])>,
}

impl UntaggedWrites {
    pub fn new(write: NewestNames, tag: [u8; 3]) -> Self {
        Self { producers: vec![(write.last_position, tag)], names: write }
    }

    pub fn get_last_position(&self) -> WritePosition {
        self.names.last_position
    }

    /// Returns whether a write after the version of `reader` has a producer that its store never had, or another name.
    /// From [`Rules::V0_5`], a store also owns the writes of its listed producers under one earlier name.
    pub fn has_foreign_write(
        &self,
        Reader { device, producer, rules, read_version, inherited, .. }: Reader<'_>,
    ) -> bool {
        let has_foreign_producer = |start_position| {
            let mut writes = self.producers.iter().take_while(|(position, _)| *position > start_position);
            writes.any(|(_, tag)| *tag != producer.get_store_tag() && !inherited.earlier_tags.contains(tag))
        };
        if self.names.get_other_device_position(device) <= read_version {
            return has_foreign_producer(read_version.max(inherited.unlisted_position));
        }
        rules < Rules::V0_5 || self.names.other_device_position > read_version || has_foreign_producer(read_version)
    }

    /// Omits the producers up to the newest write of another name, because whoever has missed one has missed two names.
    pub fn add_writes(&mut self, other: &Self) {
        self.names.add_writes(&other.names);
        for &(position, tag) in &other.producers {
            match self.producers.iter_mut().find(|write| write.1 == tag) {
                Some(write) => write.0 = write.0.max(position),
                None => self.producers.push((position, tag)),
            }
        }
        self.producers.retain(|(position, _)| *position > self.names.other_device_position);
        self.producers.sort_unstable_by(|left, right| right.cmp(left));
        self.producers.truncate(MAX_TRACED_PRODUCERS);
    }
}

//! Finds the store tags under which two stores write, as copies of a disk image do (rule W7).
//!
//! The producers of one store have disjoint ranges of outbox indexes. Those of two copies overlap once both have written.
//! Stores that have drawn the same tag need not overlap, but each has a write that begins the tag.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{ProducerId, WriteId};
use pallas_wire::ids::ConnectionId;
use pallas_wire::write::{AdmittedWrite, Rules, Write};

use super::offer_queue::OfferedWrite;
use crate::effect::Source;
use crate::tail::encode_large_write;

#[derive(Debug, Default)]
pub struct SharedTags {
    /// The end index of each tagged producer. The ids sort by tag, and then by first index.
    end_indexes: BTreeMap<ProducerId, u64>,
    shared_tags: BTreeSet<[u8; 3]>,
    /// The connections that have yet to learn that a store tag of their offers is shared.
    pub notices: Vec<(ConnectionId, [u8; 3])>,
}

impl SharedTags {
    pub fn new(last_writes: &[WriteId]) -> Self {
        let mut tags = Self::default();
        last_writes.iter().for_each(|&id| tags.record_write(id));
        tags
    }

    pub fn record_offer(&mut self, write: &Write) {
        let (producer, store_tag) = (write.id.producer, write.id.producer.get_store_tag());
        let has_tag = |other: ProducerId| other.has_store_tag() && other.get_store_tag() == store_tag;
        let begins_tag = has_tag(producer) && !write.predecessor().is_some_and(|previous| has_tag(previous.producer));
        let first_of_tag = self.end_indexes.range(ProducerId([0; 12]).with_store_tag(store_tag)..).next();
        if begins_tag
            && !self.end_indexes.contains_key(&producer)
            && first_of_tag.is_some_and(|(&other, _)| has_tag(other))
        {
            self.shared_tags.insert(store_tag);
        }
        self.record_write(write.id);
    }

    fn record_write(&mut self, WriteId { producer, sequence }: WriteId) {
        if !producer.has_store_tag() || producer.is_upload_copy() {
            return;
        }
        let (store_tag, first_index) = (producer.get_store_tag(), producer.get_first_index());
        let end_index = first_index.saturating_add(sequence).max(self.end_indexes.remove(&producer).unwrap_or(0));
        let has_same_tag = |(other, _): &(&ProducerId, &u64)| other.get_store_tag() == store_tag;
        let previous = self.end_indexes.range(..producer).next_back().filter(has_same_tag);
        let next = self.end_indexes.range(producer..).next().filter(has_same_tag);
        if previous.is_some_and(|(_, &previous_end)| previous_end > first_index)
            || next.is_some_and(|(next, _)| next.get_first_index() < end_index)
        {
            self.shared_tags.insert(store_tag);
        }
        self.end_indexes.insert(producer, end_index);
    }

    /// Returns whether another store uses the tag of `admitted`, which is not marked so yet.
    pub fn lacks_mark(&self, admitted: &AdmittedWrite) -> bool {
        admitted.authorization.rules >= Rules::V0_4
            && !admitted.authorization.is_tag_shared
            && self.shared_tags.contains(&admitted.write.id.producer.get_store_tag())
    }

    pub fn mark_write(&mut self, source: Source, offered: &mut OfferedWrite) {
        if offered.is_tag_evaluated
            && self.lacks_mark(&offered.admitted)
            && let Source::Device(connection) = source
        {
            offered.admitted.authorization.is_tag_shared = true;
            offered.chunk_data = offered.chunk_data.take().map(|_| encode_large_write(&offered.admitted));
            let notice = (connection, offered.admitted.write.id.producer.get_store_tag());
            self.notices.extend((self.notices.last() != Some(&notice)).then_some(notice));
        }
    }
}

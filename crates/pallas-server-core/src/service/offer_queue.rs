//! The offered writes that wait for a batch, served in fair order between devices.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::entry::WriteId;
use pallas_wire::content::MIN_UNPACKED_CHUNK_BYTES;
use pallas_wire::write::{AdmittedWrite, compute_content_segment_bytes};

use super::allowance::Demand;
use super::erasure_gate::Knowledge;
use super::producer_table::ProducerTable;
use crate::archive::{PendingChunk, SpaceUse};
use crate::effect::Source;
use crate::tail::encode_large_write;

/// The bytes that one source may add to a batch in one turn. Several writes a turn let the device refill its credit
/// with one offer, which compresses better and takes fewer packets.
pub const TURN_BYTES: usize = 32 << 10;

/// A source with no more than this queued has a *short* turn.
const MAX_SHORT_TURN_BYTES: usize = TURN_BYTES / 4;

/// After short turns of this many bytes, one long turn follows, so that a backlog cannot starve.
const MAX_CONSECUTIVE_SHORT_BYTES: usize = 4 * TURN_BYTES;

#[derive(Clone, Debug)]
pub struct OfferedWrite {
    pub admitted: AdmittedWrite,
    /// Whether the write may enter the log without its predecessor, which a forced recovery has lost.
    pub is_predecessor_waived: bool,
    /// Whether it arrived in a granted turn, and so needed no credit.
    pub is_granted: bool,
    /// Whether its store tag identifies its author (rule W7).
    pub is_tag_evaluated: bool,
    /// Whether a device of release 0.4 has offered it, without an envelope.
    pub is_legacy: bool,
    /// Whether its device accepted it in another branch.
    pub is_returning: bool,
    /// `None` if the device has no record of the markers that it knew of.
    pub knowledge: Option<Knowledge>,
    /// The writes of the server that must precede it in the log.
    pub prerequisites: Vec<WriteId>,
    /// What the chunks of a large write carry.
    pub chunk_data: Option<Bytes>,
    /// The value that `admitted` lacks until it enters a batch.
    pub content: Option<Arc<PendingChunk>>,
    segment_bytes: u64,
    /// Whether the server has all that applying it will read.
    has_records: bool,
}

impl OfferedWrite {
    pub fn new(admitted: AdmittedWrite, is_predecessor_waived: bool) -> Self {
        let chunk_data = admitted.write.needs_credit_request().then(|| encode_large_write(&admitted));
        Self {
            segment_bytes: admitted.write.compute_max_segment_bytes(),
            admitted,
            is_predecessor_waived,
            is_granted: false,
            is_tag_evaluated: false,
            is_legacy: false,
            is_returning: false,
            knowledge: None,
            prerequisites: Vec::new(),
            chunk_data,
            content: None,
            has_records: false,
        }
    }

    pub fn has_prerequisites_in(&self, producers: &ProducerTable) -> bool {
        self.prerequisites.iter().all(|&id| producers.contains(id))
    }

    pub fn get_demand(&self, source: Source) -> Demand {
        let byte_count = self.chunk_data.as_ref().map_or_else(|| self.admitted.write.size_bytes(), Bytes::len);
        let content_size = self.content.as_ref().map(|pending| pending.chunk.value.len());
        // A seal may pack small content again, so its size is reserved. Larger content needs no further space.
        let is_packed = content_size.is_some_and(|size| size < MIN_UNPACKED_CHUNK_BYTES);
        let space_use = match source {
            Source::Erasure => SpaceUse::Erasure,
            _ if is_packed || self.admitted.write.is_bulk() => SpaceUse::Bulk,
            _ => SpaceUse::Record,
        };
        let content_bytes = content_size.map_or(0, compute_content_segment_bytes);
        Demand { batch_bytes: byte_count as u64, segment_bytes: self.segment_bytes + content_bytes, space_use }
    }
}

#[derive(Debug, Default)]
struct Queue {
    writes: VecDeque<OfferedWrite>,
    byte_count: usize,
    granted_bytes: usize,
    is_scheduled: bool,
}

/// Round robin in two classes, so that a device with one new write goes ahead of the devices with backlogs.
#[derive(Debug, Default)]
pub struct OfferQueues {
    /// Holds no empty queue.
    queues: BTreeMap<Source, Queue>,
    short_turns: VecDeque<Source>,
    long_turns: VecDeque<Source>,
    consecutive_short_bytes: usize,
    /// Set while a write has to wait for its records, and the later ones of its source with it (rule S12).
    has_record_gate: bool,
    /// The sources that may have such a write, and no fetch yet.
    unfetched_sources: BTreeSet<Source>,
    fetching_sources: BTreeSet<Source>,
}

impl OfferQueues {
    pub fn get_byte_count(&self, source: Source) -> usize {
        self.queues.get(&source).map_or(0, |queue| queue.byte_count)
    }

    /// Returns the part of [`Self::get_byte_count`] that needed no credit.
    pub fn get_granted_bytes(&self, source: Source) -> usize {
        self.queues.get(&source).map_or(0, |queue| queue.granted_bytes)
    }

    pub fn sum_granted_bytes(&self, is_included: impl Fn(Source) -> bool) -> usize {
        self.queues.iter().filter(|(source, _)| is_included(**source)).map(|(_, queue)| queue.granted_bytes).sum()
    }

    pub fn count_writes(&self) -> usize {
        self.queues.values().map(|queue| queue.writes.len()).sum()
    }

    pub fn source_count(&self) -> usize {
        self.queues.len()
    }

    pub fn has_turns(&self) -> bool {
        !self.short_turns.is_empty() || !self.long_turns.is_empty()
    }

    pub fn push_writes(&mut self, source: Source, writes: impl IntoIterator<Item = OfferedWrite>) {
        for offered in writes {
            let queue = self.queues.entry(source).or_default();
            queue.byte_count += offered.admitted.write.size_bytes();
            queue.granted_bytes += offered.admitted.write.size_bytes() * usize::from(offered.is_granted);
            queue.writes.push_back(offered);
        }
        self.unfetched_sources.extend(self.has_record_gate.then_some(source));
        self.schedule_turn(source);
    }

    pub fn has_record_gate(&self) -> bool {
        self.has_record_gate
    }

    pub fn set_record_gate(&mut self, has_record_gate: bool) {
        if std::mem::replace(&mut self.has_record_gate, has_record_gate) && !has_record_gate {
            (self.unfetched_sources, self.fetching_sources) = Default::default();
            self.schedule_all();
        }
    }

    /// Returns the writes without records of each source that has no fetch yet. [`Self::finish_fetch`] must follow for each.
    pub fn start_fetches(&mut self) -> Vec<(Source, Vec<AdmittedWrite>)> {
        let mut fetches = Vec::new();
        for source in std::mem::take(&mut self.unfetched_sources) {
            let writes = self.queues.get(&source).into_iter().flat_map(|queue| &queue.writes);
            let mut writes = writes.filter(|offered| !offered.has_records).peekable();
            if writes.peek().is_some() && self.fetching_sources.insert(source) {
                fetches.push((source, writes.map(|offered| offered.admitted.clone()).collect()));
            }
        }
        fetches
    }

    /// Records that the first `write_count` writes of the fetch of `source` have their records.
    pub fn finish_fetch(&mut self, source: Source, write_count: usize) {
        if self.fetching_sources.remove(&source) {
            let writes = self.queues.get_mut(&source).into_iter().flat_map(|queue| &mut queue.writes);
            writes
                .filter(|offered| !offered.has_records)
                .take(write_count)
                .for_each(|offered| offered.has_records = true);
            self.unfetched_sources.insert(source);
            self.schedule_turn(source);
        }
    }

    /// Gives `source` a turn, if it has writes and no turn yet.
    pub fn schedule_turn(&mut self, source: Source) {
        let is_open = |queue: &Queue| !self.has_record_gate || queue.writes[0].has_records;
        if let Some(queue) = self.queues.get_mut(&source).filter(|queue| !queue.is_scheduled && is_open(queue)) {
            queue.is_scheduled = true;
            let is_short = queue.byte_count <= MAX_SHORT_TURN_BYTES;
            if is_short { &mut self.short_turns } else { &mut self.long_turns }.push_back(source);
        }
    }

    pub fn schedule_all(&mut self) {
        for source in self.queues.keys().copied().collect::<Vec<_>>() {
            self.schedule_turn(source);
        }
    }

    pub fn pop_turn(&mut self) -> Option<Source> {
        let is_long_due = self.short_turns.is_empty() || self.consecutive_short_bytes >= MAX_CONSECUTIVE_SHORT_BYTES;
        let long_source = self.long_turns.pop_front_if(|_| is_long_due);
        let source = long_source.or_else(|| self.short_turns.pop_front())?;
        self.consecutive_short_bytes = match long_source {
            Some(_) => 0,
            None => self.consecutive_short_bytes.saturating_add(self.get_byte_count(source)),
        };
        self.queues.entry(source).and_modify(|queue| queue.is_scheduled = false);
        Some(source)
    }

    /// Removes the oldest write of `source` that `is_ready` accepts.
    pub fn take_write(&mut self, source: Source, is_ready: impl FnMut(&OfferedWrite) -> bool) -> Option<OfferedWrite> {
        let queue = self.queues.get_mut(&source)?;
        let index = queue
            .writes
            .iter()
            .take_while(|offered| offered.has_records || !self.has_record_gate)
            .position(is_ready)?;
        let offered = queue.writes.remove(index)?;
        queue.byte_count -= offered.admitted.write.size_bytes();
        queue.granted_bytes -= offered.admitted.write.size_bytes() * usize::from(offered.is_granted);
        if queue.writes.is_empty() {
            self.queues.remove(&source);
        }
        Some(offered)
    }

    pub fn remove_source(&mut self, source: Source) {
        self.queues.remove(&source);
        self.fetching_sources.remove(&source);
        self.short_turns.retain(|scheduled| *scheduled != source);
        self.long_turns.retain(|scheduled| *scheduled != source);
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::ProducerId;
    use pallas_wire::content::ContentChunk;
    use pallas_wire::write::Write;

    use super::*;

    #[test]
    fn a_write_whose_content_a_seal_may_pack_leaves_the_share_of_records() {
        for (size, expected) in [(5_000, SpaceUse::Bulk), (MIN_UNPACKED_CHUNK_BYTES, SpaceUse::Record)] {
            let id = WriteId { producer: ProducerId([1; 12]), sequence: 1 };
            let write = Write { id, previous_producer_write: None, time_ms: 0, changes: Vec::new() };
            let mut offered = OfferedWrite::new(AdmittedWrite::new(write, "".into()), false);
            offered.content = Some(PendingChunk::new(ContentChunk { id: "".into(), value: vec![0; size].into() }));

            assert_eq!(offered.get_demand(Source::Salvage).space_use, expected);
        }
    }
}

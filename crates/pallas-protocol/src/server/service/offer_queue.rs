//! The offered writes that wait for a batch, served in fair order between devices.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::ids::ConnectionId;
use crate::write::AdmittedWrite;

/// The bytes that one source may add to a batch in one turn. Several writes a turn let the device refill its credit
/// with one offer, which compresses better and takes fewer packets.
pub const TURN_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Device(ConnectionId),
    /// Batches that a forced recovery had given up.
    Salvage,
    /// The server's own record of a used invitation.
    Enrolment,
}

#[derive(Debug)]
pub struct OfferedWrite {
    pub admitted: AdmittedWrite,
    /// Whether the write may enter the log without its predecessor, which a forced recovery has lost.
    pub is_predecessor_waived: bool,
}

#[derive(Debug, Default)]
struct Queue {
    writes: VecDeque<OfferedWrite>,
    byte_count: usize,
    is_scheduled: bool,
}

/// Self-clocked fair queueing: a turn is due after the virtual time that its bytes take. A device with one new write
/// therefore goes ahead of the devices with backlogs, and no device starves.
#[derive(Debug, Default)]
pub struct OfferQueues {
    /// Holds no empty queue.
    queues: BTreeMap<Source, Queue>,
    turns: BTreeSet<(u64, Source)>,
    virtual_time: u64,
}

impl OfferQueues {
    pub fn source_count(&self) -> usize {
        self.queues.len()
    }

    pub fn get_byte_count(&self, source: Source) -> usize {
        self.queues.get(&source).map_or(0, |queue| queue.byte_count)
    }

    pub fn has_turns(&self) -> bool {
        !self.turns.is_empty()
    }

    pub fn push_writes(&mut self, source: Source, writes: impl IntoIterator<Item = OfferedWrite>) {
        for offered in writes {
            let queue = self.queues.entry(source).or_default();
            queue.byte_count += offered.admitted.write.size_bytes();
            queue.writes.push_back(offered);
        }
        self.schedule_turn(source);
    }

    /// Gives `source` a turn, if it has writes and no turn yet.
    pub fn schedule_turn(&mut self, source: Source) {
        if let Some(queue) = self.queues.get_mut(&source).filter(|queue| !queue.is_scheduled) {
            queue.is_scheduled = true;
            self.turns.insert((self.virtual_time + queue.byte_count.min(TURN_BYTES) as u64, source));
        }
    }

    pub fn schedule_all(&mut self) {
        for source in self.queues.keys().copied().collect::<Vec<_>>() {
            self.schedule_turn(source);
        }
    }

    pub fn pop_turn(&mut self) -> Option<Source> {
        let (due_time, source) = self.turns.pop_first()?;
        self.virtual_time = due_time;
        self.queues.entry(source).and_modify(|queue| queue.is_scheduled = false);
        Some(source)
    }

    /// Removes the oldest write of `source` that `is_ready` accepts.
    pub fn take_write(&mut self, source: Source, is_ready: impl Fn(&OfferedWrite) -> bool) -> Option<AdmittedWrite> {
        let queue = self.queues.get_mut(&source)?;
        let OfferedWrite { admitted, .. } = queue.writes.remove(queue.writes.iter().position(is_ready)?)?;
        queue.byte_count -= admitted.write.size_bytes();
        if queue.writes.is_empty() {
            self.queues.remove(&source);
        }
        Some(admitted)
    }

    pub fn remove_source(&mut self, source: Source) {
        self.queues.remove(&source);
        self.turns.retain(|(_, scheduled)| *scheduled != source);
    }
}

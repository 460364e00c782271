//! Reads the unsealed batches of another branch, and finds the positions that their writes had there.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_wire::ids::{BatchPosition, LogPoint};
use pallas_wire::register::branch::Branch;
use pallas_wire::register::fork::Fork;
use pallas_wire::register::{Extent, ExtentId, RegisterValue, Version};
use pallas_wire::simulation::RareState;
use pallas_wire::time::Instant;
use pallas_wire::write::AdmittedWrite;

use crate::archive::ContentAvailability;
use crate::context::Context;
use crate::effect::Effect;
use crate::membership::roster::Roster;
use crate::salvage::SalvagedWrite;
use crate::tail::{EncryptedBatch, ExtentReader, LogBuilder};

/// Ranks the other writes of a batch after those of its chunks, whose number may be unknown.
const SMALL_WRITE_OFFSET: u64 = 1 << 32;

/// The batches after a missing one wait this long for it, and for the outboxes, which have no gaps. A new source also
/// counts as pending for this long, while the holders and the local disk answer.
const GAP_DELAY: Duration = Duration::from_secs(30);

/// Consecutive extents of one branch.
pub(super) struct Tail<'a> {
    /// That of a recorded state, or the epoch of a loss report with the counter 0, which no value has.
    pub version: Version,
    /// Not empty.
    pub extents: &'a [Extent],
    fork: Fork,
    /// The position of the write before the first batch, if it is known.
    previous_position: Option<WritePosition>,
}

/// Lists the tails of the loss reports and of the recorded states of `value`.
pub(super) fn list_tails(value: &RegisterValue) -> Vec<Tail<'_>> {
    let create_fork = |extents: &[Extent], position| Some(Fork { branch: extents.last()?.id.epoch.branch(), position });
    let mut tails = Vec::new();
    for report in &value.loss_reports {
        let (version, extents) = (Version { epoch: report.epoch, counter: 0 }, &report.quarantined_extents[..]);
        let (fork, previous_position) = (create_fork(extents, report.restore_point), Some(report.restore_point));
        tails.extend(fork.map(|fork| Tail { version, extents, fork, previous_position }));
    }
    for state @ &Branch { version, .. } in &value.branches {
        // The extents that the state's own recoveries gave up follow its open extent.
        let mut runs = state.extents.split_inclusive(|extent| extent.end.is_none());
        let (fork, previous_position) = (value.find_fork(state), Some(state.archive.sealed.write));
        tails.extend(runs.next().map(|extents| Tail { version, extents, fork, previous_position }));
        tails.extend(runs.filter_map(|extents| {
            Some(Tail { version, extents, fork: create_fork(extents, fork.position)?, previous_position: None })
        }));
    }
    tails
}

/// Lists each branch of which `value` has or had a source, with its lowest fork position.
pub(crate) fn list_forks(value: &RegisterValue) -> Vec<Fork> {
    let states = value.branches.iter().filter(|state| !state.is_base() || state.has_lost_stripes());
    let tails = list_tails(value).into_iter().map(|tail| tail.fork);
    let mut forks = Vec::from_iter(states.map(|state| value.find_fork(state)).chain(tails));
    forks.sort_by_key(|fork| (fork.branch, fork.position));
    forks.dedup_by_key(|fork| fork.branch);
    forks
}

#[derive(Debug)]
pub(super) struct TailSource {
    pub readers: Vec<ExtentReader>,
    pub fork: Fork,
    start_time: Instant,
    /// The writes after a missing batch, and when they are due.
    deferred_writes: Option<(Instant, Vec<SalvagedWrite>)>,
    /// The decoded batches that lack content, and those that wait behind one whose content is being fetched.
    held_batches: BTreeMap<BatchPosition, HeldBatch>,
    batches: BatchSequence,
}

#[derive(Debug)]
struct HeldBatch {
    extent: ExtentId,
    encrypted: EncryptedBatch,
    /// Whether the holders of its content are absent, so that it counts as missing, and its other writes have gone ahead.
    is_skipped: bool,
}

impl TailSource {
    pub fn start(context: &mut Context, roster: &Roster, tail: Tail<'_>) -> Self {
        let mut readers = Vec::from_iter(tail.extents.iter().cloned().map(ExtentReader::new));
        for reader in &mut readers {
            roster
                .list_online_members()
                .into_iter()
                .for_each(|member| reader.request_inventory(context, roster, member));
        }
        context.emit_effect(Effect::LoadBatches);
        let batches = BatchSequence::new(tail.extents[0].start, tail.previous_position);
        Self {
            readers,
            fork: tail.fork,
            start_time: context.now,
            deferred_writes: None,
            held_batches: BTreeMap::new(),
            batches,
        }
    }

    pub fn has_batches(&self) -> bool {
        self.readers.iter().any(ExtentReader::has_batches) || self.held_batches.values().any(|held| !held.is_skipped)
    }

    pub fn awaits_content(&self) -> bool {
        !self.held_batches.is_empty()
    }

    pub fn has_deferred_batches(&self, now: Instant) -> bool {
        now < self.start_time + GAP_DELAY || self.deferred_writes.is_some() || self.has_batches()
    }

    /// Returns the writes of newly decoded batches, and again those whose positions have become known. The sealed
    /// positions of `states` bound the unknown ones.
    pub fn take_writes(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        states: &[Branch],
        write_counts: &mut BTreeMap<ExtentId, usize>,
    ) -> Vec<SalvagedWrite> {
        let (now, mut writes, mut is_fetching) = (context.now, Vec::new(), false);
        for reader in &mut self.readers {
            for encrypted in reader.take_batches_when_idle(roster) {
                RareState::BatchSalvaged.record();
                let held = HeldBatch { extent: reader.extent().id, encrypted, is_skipped: false };
                self.held_batches.insert(held.encrypted.batch.position, held);
            }
        }
        for (position, mut held) in std::mem::take(&mut self.held_batches) {
            let states = states.iter().filter(|state| state.version.epoch.branch() == self.fork.branch);
            let seals = states.map(|state| state.archive.sealed).filter(|sealed| sealed.batch >= position);
            let max_position = seals.map(|sealed| sealed.write).min();
            let content = context.restore_content(&mut held.encrypted.batch.writes);
            is_fetching |= content == ContentAvailability::Fetching;
            if content == ContentAvailability::Restored && !is_fetching {
                *write_counts.entry(held.extent).or_default() +=
                    self.batches.add_batch(held.encrypted, max_position, &mut writes);
                continue;
            }
            if !is_fetching && !std::mem::replace(&mut held.is_skipped, true) {
                self.batches.read_skipped_batch(&held.encrypted, max_position, &mut writes);
            }
            self.held_batches.insert(position, held);
        }
        for salvaged in Vec::from_iter(writes.extract_if(.., |salvaged| salvaged.positions.is_none())) {
            self.deferred_writes.get_or_insert((now + GAP_DELAY, Vec::new())).1.push(salvaged);
        }
        if let Some((_, deferred)) = self.deferred_writes.take_if(|(due_time, _)| now >= *due_time && writes.is_empty())
        {
            writes = deferred;
        }
        writes
    }
}

/// Decodes batches that arrive in any order.
#[derive(Debug)]
struct BatchSequence {
    /// Ends before the first missing batch. It is `None` if the position of the first write is unknown.
    contiguous_log: Option<LogBuilder>,
    /// The other batches, until `contiguous_log` reaches them.
    batches_after_gap: BTreeMap<BatchPosition, EncryptedBatch>,
}

impl BatchSequence {
    fn new(first_batch: BatchPosition, previous_position: Option<WritePosition>) -> Self {
        let batch = BatchPosition(first_batch.0.saturating_sub(1));
        Self {
            contiguous_log: previous_position
                .map(|write| LogBuilder::new(LogPoint { batch, write, ..LogPoint::default() })),
            batches_after_gap: BTreeMap::new(),
        }
    }

    /// Adds to `writes` those of `batch` and of the later batches whose gap it closes. Returns the count of the former.
    fn add_batch(
        &mut self,
        batch: EncryptedBatch,
        max_position: Option<WritePosition>,
        writes: &mut Vec<SalvagedWrite>,
    ) -> usize {
        let (position, initial_length) = (batch.batch.position, writes.len());
        let Some(log) = self.contiguous_log.as_mut().filter(|log| log.end().batch.next() == position) else {
            self.batches_after_gap.insert(position, batch);
            self.read_batch_after_gap(position, max_position, writes);
            return writes.len() - initial_length;
        };
        append_contiguous_batch(log, batch, writes);
        let write_count = writes.len() - initial_length;
        while let Some(later) = self.batches_after_gap.remove(&log.end().batch.next()) {
            append_contiguous_batch(log, later, writes);
        }
        write_count
    }

    /// Adds to `writes` those of `batch` that lack no content, as if it followed a gap. The batch stays missing.
    fn read_skipped_batch(
        &mut self,
        batch: &EncryptedBatch,
        max_position: Option<WritePosition>,
        writes: &mut Vec<SalvagedWrite>,
    ) {
        self.batches_after_gap.insert(batch.batch.position, batch.clone());
        self.read_batch_after_gap(batch.batch.position, max_position, writes);
        self.batches_after_gap.remove(&batch.batch.position);
        writes.retain(|salvaged| salvaged.admitted.write.find_missing_content().is_none());
    }

    /// Adds to `writes` those of the batch at `position`, and those of a later batch whose chunks it completes.
    fn read_batch_after_gap(
        &self,
        position: BatchPosition,
        max_position: Option<WritePosition>,
        writes: &mut Vec<SalvagedWrite>,
    ) {
        let continues_write = |position: &u64| {
            let chunk = self.batches_after_gap.get(&BatchPosition(*position)).and_then(|own| own.batch.chunk.as_ref());
            chunk.is_some_and(|chunk| chunk.offset > 0)
        };
        let first = BatchPosition(position.0 - (1..=position.0).rev().take_while(continues_write).count() as u64);
        let last = BatchPosition(position.0 + (position.0 + 1..).take_while(continues_write).count() as u64);
        let mut log = LogBuilder::default();
        for (&current, encrypted) in self.batches_after_gap.range(first..=last) {
            let mut chunked_writes = log.append_batch(encrypted.clone()).writes;
            let small_writes = chunked_writes.split_off(chunked_writes.len() - encrypted.batch.writes.len());
            let mut add_writes = |new_writes: Vec<AdmittedWrite>, mut offset| {
                for admitted in new_writes {
                    let position_count = admitted.write.position_count();
                    writes.push(SalvagedWrite::from_batch_after_gap(admitted, current, offset, max_position));
                    offset += position_count;
                }
            };
            if current >= position {
                add_writes(chunked_writes, 0);
            }
            if current == position {
                add_writes(small_writes, SMALL_WRITE_OFFSET);
            }
        }
    }
}

fn append_contiguous_batch(log: &mut LogBuilder, batch: EncryptedBatch, writes: &mut Vec<SalvagedWrite>) {
    let mut position = WritePosition(log.end().write.0 + 1);
    for admitted in log.append_batch(batch).writes {
        let position_count = admitted.write.position_count();
        writes.push(SalvagedWrite::from_batch(admitted, position));
        position.0 += position_count;
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::cipher::DataKey;
    use pallas_codec::entry::WriteId;
    use pallas_codec::keyring::Keyring;
    use pallas_wire::write::Write;

    use super::*;
    use crate::tail::{Batch, Chunk, encode_large_write};

    #[test]
    fn the_chunks_of_a_write_after_a_gap_may_arrive_in_any_order() {
        let id = WriteId { producer: Default::default(), sequence: 1 };
        let write = Write { id, previous_producer_write: None, time_ms: 0, changes: Vec::new() };
        let encoded = encode_large_write(&AdmittedWrite::new(write, "ana".into()));
        let offsets = [0, 1, 2, encoded.len()];
        let create_batch = |index: usize| {
            let data = encoded.slice(offsets[index]..offsets[index + 1]);
            let chunk = Some(Chunk { offset: offsets[index], data, is_last: index == 2 });
            let (epoch, previous_hash, writes, saved_position) = Default::default();
            let position = BatchPosition(2 + index as u64);
            Batch { epoch, position, previous_hash, chunk, writes, saved_position, outcomes: None }
                .encrypt(&Keyring::new(DataKey([1; 32])))
        };
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let (mut batches, mut writes) = (BatchSequence::new(BatchPosition(1), Some(WritePosition(0))), Vec::new());

            order.into_iter().for_each(|index| _ = batches.add_batch(create_batch(index), None, &mut writes));

            assert_eq!(Vec::from_iter(writes.iter().map(|salvaged| salvaged.admitted.write.id)), [id], "{order:?}");
        }
    }
}

//! Saving batches on the open extent's ensemble, and confirming the epoch for reads (rules T1 to T4).

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::erasure::FragmentAuthenticator;
use pallas_codec::hash::Hash;
use pallas_wire::acceptor_message::{AcceptorRequest, TailFragment};
use pallas_wire::ids::{BatchPosition, LogPoint, Member};
use pallas_wire::quorum::{Ensemble, MIN_ENSEMBLE_SIZE};
use pallas_wire::register::{Extent, ExtentId};
use pallas_wire::simulation::{Mutation, RareState};

use super::batch::LoggedBatch;
use super::rounds::Rounds;
use crate::context::Context;
use crate::membership::roster::Roster;

/// The limit on unsaved fragment bytes: enough to fill a 50 Mbit/s link, yet only about 40 ms of queueing on it.
const MAX_UNSAVED_BYTES: usize = 256 << 10;
/// The limit for each member while a bundle is sent. The smallest ensemble reaches it without one (rule B1).
const MAX_UNSAVED_MEMBER_BYTES: usize = MAX_UNSAVED_BYTES / MIN_ENSEMBLE_SIZE;
/// The airtime of a bundle's unsaved fragments: a round trip, and the two batches that queue meanwhile.
const BUNDLE_WINDOW_AIRTIME: Duration = Duration::from_millis(80);
const MIN_BUNDLE_CHUNK_BYTES: usize = 256;
const MAX_UNSAVED_BATCHES: usize = 64;

/// The part of a member's recovery reserve that a serving server may use.
const MAX_RESERVE_BYTES: usize = 128 << 10;

/// A slow member is sent no more until it catches up. It skips the batches that the others save meanwhile.
const MAX_UNACKNOWLEDGED_BATCHES: usize = 64;

#[derive(Clone, Debug, Default)]
struct MemberProgress {
    last_sent_position: BatchPosition,
    last_sent_round: u64,
    unacknowledged: BTreeSet<BatchPosition>,
    last_acknowledged_position: BatchPosition,
    last_acknowledged_round: u64,
}

#[derive(Debug)]
struct UnsavedBatch {
    batch: LoggedBatch,
    /// The fragment of each member that has not acknowledged it.
    fragments: Vec<Option<Bytes>>,
    is_locally_durable: bool,
}

#[derive(Debug)]
pub struct Replicator {
    extent: Extent,
    /// In the order of the ensemble's members.
    progress: Vec<MemberProgress>,
    unsaved: VecDeque<UnsavedBatch>,
    saved: LogPoint,
    rounds: Rounds,
    /// The last batch that an earlier epoch created.
    recovered_end: BatchPosition,
    /// The last batch of this epoch that may use the recovery reserves in this extent (rule B1).
    reserve_end: BatchPosition,
    /// What a member may have taken from its reserve, in any extent, since the ensemble last had space for a batch.
    used_reserve_bytes: usize,
    /// Set from the proposal of another extent until its commit (rule T3).
    is_suspended: bool,
}

impl Replicator {
    /// Continues the log after `saved`, on the ensemble of `extent`.
    pub fn new(extent: Extent, saved: LogPoint) -> Self {
        let progress = vec![MemberProgress::default(); extent.ensemble.members.len()];
        Self {
            extent,
            progress,
            unsaved: VecDeque::new(),
            saved,
            rounds: Rounds::default(),
            recovered_end: BatchPosition::default(),
            reserve_end: BatchPosition::default(),
            used_reserve_bytes: 0,
            is_suspended: false,
        }
    }

    pub fn extent(&self) -> &Extent {
        &self.extent
    }

    pub fn saved(&self) -> LogPoint {
        self.saved
    }

    pub fn rounds(&self) -> &Rounds {
        &self.rounds
    }

    pub fn is_drained(&self) -> bool {
        self.unsaved.is_empty()
    }

    pub fn can_take_batch(&self, context: &Context, has_bundle: bool) -> bool {
        let max_bytes =
            if has_bundle { self.compute_bundle_limit(context) } else { self.get_data_size(MAX_UNSAVED_BYTES) };
        self.unsaved.len() < MAX_UNSAVED_BATCHES && self.sum_unsaved_bytes() < max_bytes
    }

    /// Returns the least space for batches that any member has.
    pub fn find_min_free_bytes(&self, context: &Context) -> u64 {
        let get_free_bytes = |&member| context.presence.get_tail_free_bytes(context.presence.get_holder_id(member));
        self.extent.ensemble.members.iter().map(get_free_bytes).min().unwrap_or(0)
    }

    /// Returns the limit on unsaved bytes while a bundle is sent. A successor may copy those at k = 1, so they exceed
    /// what the recovery reserve holds only if every member has far more space (rule B1).
    fn compute_bundle_limit(&self, context: &Context) -> usize {
        let max_bytes = MAX_UNSAVED_MEMBER_BYTES * self.extent.ensemble.data_count;
        let has_space = self.find_min_free_bytes(context) >= 8 * max_bytes as u64;
        if has_space { max_bytes } else { self.get_data_size(MAX_UNSAVED_BYTES) }
    }

    /// Returns the size of a bundle's next chunk. It leaves a part of the limit on unsaved bytes to new writes.
    pub fn compute_bundle_chunk_size(&self, context: &Context) -> usize {
        let get_cost = |&member| context.link.costs.get_rounded_cost(context.presence.get_holder_id(member));
        let mut costs = Vec::from_iter(self.extent.ensemble.members.iter().map(get_cost));
        // New writes wait behind the chunk, until the slowest member of the quorum has it.
        let quorum_cost = *costs.select_nth_unstable(self.get_write_quorum() - 1).1;
        let coded_bytes = quorum_cost.get_byte_count(BUNDLE_WINDOW_AIRTIME) as usize;
        let window_bytes = self.get_data_size(coded_bytes).min(self.compute_bundle_limit(context) * 3 / 4);
        window_bytes.saturating_sub(self.sum_unsaved_bytes()).min(window_bytes / 2).max(MIN_BUNDLE_CHUNK_BYTES)
    }

    /// Returns whether the unsaved fragments are enough to queue on the link.
    pub fn is_congested(&self) -> bool {
        self.sum_unsaved_bytes() >= self.get_data_size(MAX_UNSAVED_BYTES / 2)
    }

    pub fn sum_unsaved_bytes(&self) -> usize {
        self.unsaved.iter().map(|unsaved| unsaved.batch.ciphertext.len()).sum()
    }

    /// Returns the size of the data whose n fragments take `coded_size` bytes.
    pub fn get_data_size(&self, coded_size: usize) -> usize {
        coded_size * self.extent.ensemble.data_count / self.progress.len()
    }

    pub fn push_batch(&mut self, context: &Context, batch: LoggedBatch, is_recovered: bool) {
        self.used_reserve_bytes = 0;
        if is_recovered {
            self.recovered_end = batch.end.batch;
        }
        let fragments = encode_fragments(context, &self.extent.ensemble, &batch);
        self.unsaved.push_back(UnsavedBatch { batch, fragments, is_locally_durable: is_recovered });
    }

    /// Lets the unsaved batches, whose members have lost the space for them, use the recovery reserves. Nothing can be
    /// sealed or admitted past them. Half of the smallest reserve stays free for the copies of a successor.
    pub fn allow_recovery_reserve(&mut self, context: &mut Context, roster: &Roster) {
        let previous_end = self.reserve_end;
        self.extend_reserve();
        if self.reserve_end > previous_end {
            self.extent.ensemble.members.clone().into_iter().for_each(|member| self.resend_to(context, roster, member));
        }
    }

    fn extend_reserve(&mut self) {
        let used_bytes = self.used_reserve_bytes + self.sum_unsaved_bytes() / self.extent.ensemble.data_count;
        if let Some(last) = self.unsaved.back().filter(|last| last.batch.end.batch > self.reserve_end)
            && used_bytes <= MAX_RESERVE_BYTES
        {
            (self.reserve_end, self.used_reserve_bytes) = (last.batch.end.batch, used_bytes);
        }
    }

    /// Starts a round, which carries the batches that were pushed since the last one.
    pub fn start_round(&mut self, context: &mut Context, roster: &Roster) {
        self.rounds.frame = context.link.scheduler.get_service_frame();
        self.rounds.is_downlink_full = context.link.is_downlink_full;
        self.rounds.requests_per_second = context.link.scheduler.shares.get_cell_request_rate(context.now);
        self.rounds.start_round(context.now);
        (0..self.progress.len()).for_each(|index| self.send_append(context, roster, index));
    }

    /// Sends `member` everything that it has not acknowledged, after a new connection or a failure.
    pub fn resend_to(&mut self, context: &mut Context, roster: &Roster, member: Member) {
        let Some(index) = self.extent.ensemble.find_member(member) else { return };
        let progress = &mut self.progress[index];
        progress.last_sent_position = BatchPosition::default();
        progress.last_sent_round = progress.last_acknowledged_round;
        progress.unacknowledged.clear();
        self.send_append(context, roster, index);
    }

    fn send_append(&mut self, context: &mut Context, roster: &Roster, index: usize) {
        let (member, progress) = (self.extent.ensemble.members[index], &mut self.progress[index]);
        let free_count = MAX_UNACKNOWLEDGED_BATCHES - progress.unacknowledged.len();
        // A full member answers rounds without acknowledging their batches.
        // A slow member gets one request at a time, so that it cannot fill a queue that all devices share.
        let is_behind =
            (free_count == 0 || context.is_slow(member)) && progress.last_acknowledged_round < progress.last_sent_round;
        if self.is_suspended || is_behind || !roster.is_online(&member) {
            return;
        }
        let get_fragment = |unsaved: &UnsavedBatch| {
            let LogPoint { batch: position, batch_hash, .. } = unsaved.batch.end;
            let data = unsaved.fragments[index].as_ref().filter(|_| position > progress.last_sent_position)?;
            Some(TailFragment { position, batch_hash, data: data.clone() })
        };
        let fragments: Vec<TailFragment> = self.unsaved.iter().filter_map(get_fragment).take(free_count).collect();
        let round = self.rounds.last_started();
        if fragments.is_empty() && (progress.last_sent_round == round || self.rounds.last_confirmed() == round) {
            return;
        }
        progress.last_sent_round = round;
        for fragment in &fragments {
            progress.last_sent_position = fragment.position;
            progress.unacknowledged.insert(fragment.position);
        }
        let is_recovery = self.saved.batch < self.recovered_end.max(self.reserve_end);
        roster.send_request(
            context,
            member,
            AcceptorRequest::Append { extent: self.extent.id, round, fragments, is_recovery },
        );
    }

    pub fn on_appended(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        member: Member,
        round: u64,
        positions: &[BatchPosition],
    ) {
        let Some(index) = self.extent.ensemble.find_member(member).filter(|_| !self.is_suspended) else { return };
        let progress = &mut self.progress[index];
        progress.last_acknowledged_round = progress.last_acknowledged_round.max(round);
        for position in positions {
            progress.unacknowledged.remove(position);
            progress.last_acknowledged_position = progress.last_acknowledged_position.max(*position);
            if let Ok(offset) = self.unsaved.binary_search_by_key(position, |unsaved| unsaved.batch.end.batch) {
                self.unsaved[offset].fragments[index] = None;
            }
        }
        let mut rounds: Vec<u64> = self.progress.iter().map(|progress| progress.last_acknowledged_round).collect();
        rounds.sort_unstable();
        self.rounds.confirm_through(context.now, rounds[rounds.len() - self.get_write_quorum()]);
        self.send_append(context, roster, index);
    }

    pub fn on_batch_durable(&mut self, hash: Hash) {
        if let Some(offset) = self.unsaved.iter().position(|unsaved| unsaved.batch.end.batch_hash == hash) {
            self.unsaved.range_mut(..=offset).for_each(|unsaved| unsaved.is_locally_durable = true);
        }
    }

    /// Returns the next batch once the server and w members have fsynced it (rule T2).
    pub fn pop_saved_batch(&mut self) -> Option<LoggedBatch> {
        let oldest = self.unsaved.front().filter(|oldest| oldest.is_locally_durable && !self.is_suspended)?;
        if oldest.fragments.iter().filter(|fragment| fragment.is_none()).count() < self.get_write_quorum() {
            return None;
        }
        self.saved = oldest.batch.end;
        self.unsaved.pop_front().map(|unsaved| unsaved.batch)
    }

    /// Saves no batch and confirms no round until [`Self::replace_extent`] (rule T3).
    pub fn suspend(&mut self) {
        self.is_suspended = !Mutation::SaveDuringEnsembleChange.is_enabled();
    }

    /// Continues on the ensemble of the newly committed `extent`, and sends it the unsaved batches (rule T3).
    pub fn replace_extent(&mut self, context: &mut Context, roster: &Roster, extent: Extent) {
        if !self.is_drained() {
            RareState::UnsavedBatchesResent.record();
        }
        for unsaved in &mut self.unsaved {
            unsaved.fragments = encode_fragments(context, &extent.ensemble, &unsaved.batch);
        }
        self.progress = vec![MemberProgress::default(); extent.ensemble.members.len()];
        self.extent = extent;
        self.is_suspended = false;
        if std::mem::take(&mut self.reserve_end) > self.saved.batch {
            self.extend_reserve();
        }
        self.rounds.queue_delay.reset_base();
        self.start_round(context, roster);
    }

    /// Returns the newest fragment that `member` has acknowledged in this extent.
    pub fn get_last_acknowledged(&self, member: Member) -> Option<(ExtentId, BatchPosition)> {
        Some((self.extent.id, self.progress[self.extent.ensemble.find_member(member)?].last_acknowledged_position))
    }

    fn get_write_quorum(&self) -> usize {
        self.extent.ensemble.write_quorum - usize::from(Mutation::SmallerWriteQuorum.is_enabled())
    }
}

fn encode_fragments(context: &Context, ensemble: &Ensemble, batch: &LoggedBatch) -> Vec<Option<Bytes>> {
    FragmentAuthenticator::new(&context.config.keyring, batch.end.batch_hash)
        .encode_tagged_fragments(&batch.ciphertext, ensemble.data_count, 0..ensemble.members.len())
        .into_iter()
        .map(|fragment| Some(fragment.into()))
        .collect()
}

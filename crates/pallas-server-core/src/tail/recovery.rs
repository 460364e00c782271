//! Finding the end of the log after a succession (rule S5), and which batches need new holders (rule S6).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_wire::acceptor_message::AcceptorResponse;
use pallas_wire::ids::{BatchPosition, LogPoint, Member};
use pallas_wire::register::{EpochStart, Extent, RegisterValue};
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::time::Instant;
use pallas_wire::write::AdmittedWrite;

use super::batch::{EncryptedBatch, LogBuilder, LoggedBatch, decode_chunked_writes};
use super::extent_reader::{Answer, ExtentReader};
use super::local_chain::{append_chain, decrypt_batches, insert_local_batches, select_chain};
use crate::archive::ContentAvailability;
use crate::bundle::{decode_bundle_remainders, is_bundle};
use crate::context::Context;
use crate::membership::member_status::list_member_statuses;
use crate::membership::roster::Roster;
use crate::{Effect, NeededDevices};

/// Rewriting up to this much is quicker than waiting for members that are still connecting.
const MAX_IMMEDIATE_REWRITE_BYTES: usize = 256 << 10;

/// How long after the start of recovery a larger rewrite waits for those members. Only cost depends on it.
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a forced recovery waits for an excluded member that is connected, but has not answered the certificate.
const EXCLUDED_MEMBER_TIMEOUT: Duration = Duration::from_secs(10);

/// The batches from the sealed position to the restore point.
#[derive(Debug, Default)]
pub struct RecoveredTail {
    pub batches: Vec<LoggedBatch>,
    /// The bundles of which `batches` have only the remainders, by the last of their batches. Decoding them here would
    /// stall the pull for 0.1 s each.
    pub undecoded_bundles: BTreeMap<BatchPosition, Bytes>,
    pub restore_point: LogPoint,
    /// Each batch up to here was saved or has k + 2f holders, and stays in its extent. Later ones move to the new extent.
    pub placed_end: LogPoint,
    /// The same if the new extent lacks space. It is later only under an order, whose excluded holders will not return.
    pub decodable_end: LogPoint,
    /// Whether one of those that stay has fewer holders in reach. A seal gives it new ones.
    pub needs_seal: bool,
    /// The distinct sets of members that have listed a batch up to `placed_end`, each with k + 2f of its extent.
    pub holder_sets: BTreeSet<(Vec<Member>, usize)>,
    /// The members that had not answered, and may hold the first batch after `placed_end`.
    pub unanswered_members: Vec<Member>,
    /// The parts of extents that a forced recovery gave up.
    pub abandoned_extents: Vec<Extent>,
    /// The bytes of fragments that the members have sent.
    pub received_bytes: u64,
    /// How many of `batches`, from the first on, have their content.
    pub restored_count: usize,
}

impl RecoveredTail {
    /// Replaces the remainders of the bundle that ends in the batch at `position` with its `writes`.
    pub fn insert_bundle(&mut self, position: BatchPosition, writes: Vec<AdmittedWrite>) {
        if self.undecoded_bundles.remove(&position).is_some() {
            let index = self.batches.partition_point(|batch| batch.end.batch < position);
            self.batches[index].writes.splice(..writes.len(), writes);
            self.restored_count = self.restored_count.min(index);
        }
    }

    /// Returns whether all batches have their content, and otherwise goes on reading it.
    pub fn restore_content(&mut self, context: &mut Context) -> bool {
        restore_content(context, &mut self.batches, &mut self.restored_count) == ContentAvailability::Restored
    }

    pub fn get_unplaced_batches(&self) -> &[LoggedBatch] {
        &self.batches[self.batches.partition_point(|batch| batch.end.batch <= self.placed_end.batch)..]
    }
}

/// Reads the content of all `batches` at once, and returns the state of the first that lacks some (rule A3).
fn restore_content(
    context: &mut Context,
    batches: &mut [LoggedBatch],
    restored_count: &mut usize,
) -> ContentAvailability {
    let mut first_missing = None;
    for batch in &mut batches[*restored_count..] {
        match context.restore_content(&mut batch.writes) {
            ContentAvailability::Restored => *restored_count += usize::from(first_missing.is_none()),
            missing => _ = first_missing.get_or_insert(missing),
        }
    }
    first_missing.unwrap_or(ContentAvailability::Restored)
}

#[derive(Debug)]
pub struct TailRecovery {
    readers: Vec<ExtentReader>,
    sealed: LogPoint,
    log: LogBuilder,
    batches: Vec<LoggedBatch>,
    undecoded_bundles: BTreeMap<BatchPosition, Bytes>,
    /// How many of `batches`, from the first on, have their content.
    restored_count: usize,
    /// Whether only missing content keeps an order from deciding the end of the log.
    awaits_content: bool,
    /// The last of `batches` that is known to have been saved in the extent that lists it.
    saved_position: BatchPosition,
    /// The hashes in the local batch log, once it is loaded.
    local_hashes: Option<BTreeSet<Hash>>,
    /// Under a recovery order, every local batch.
    fallback_batches: Vec<EncryptedBatch>,
    epoch_history: Vec<EpochStart>,
    abandoned_extents: Vec<Extent>,
    /// The members that a recovery order gives up.
    excluded: Option<BTreeSet<Member>>,
    start_time: Instant,
    /// A larger rewrite waits for [`INVENTORY_TIMEOUT`].
    pub max_immediate_rewrite_bytes: usize,
}

impl TailRecovery {
    pub fn start(context: &mut Context, value: &RegisterValue, excluded: Option<BTreeSet<Member>>) -> Self {
        context.emit_effect(Effect::LoadBatches);
        Self {
            readers: value.extents.iter().cloned().map(ExtentReader::new).collect(),
            sealed: value.archive.sealed,
            log: LogBuilder::new(value.archive.sealed),
            batches: Vec::new(),
            undecoded_bundles: BTreeMap::new(),
            restored_count: 0,
            awaits_content: false,
            saved_position: value.archive.sealed.batch,
            local_hashes: None,
            fallback_batches: Vec::new(),
            epoch_history: value.epoch_history.clone(),
            abandoned_extents: Vec::new(),
            excluded,
            start_time: context.now,
            max_immediate_rewrite_bytes: MAX_IMMEDIATE_REWRITE_BYTES,
        }
    }

    /// Uses the local batches that a hash chain connects to the adopted value.
    pub fn use_local_batches(&mut self, context: &mut Context, roster: &Roster, ciphertexts: Vec<Bytes>) {
        let (batches, _) = decrypt_batches(&context.config.keyring, ciphertexts);
        self.local_hashes = Some(batches.iter().map(|local| local.hash).collect());
        insert_local_batches(&mut self.readers, &batches);
        if self.excluded.is_some() {
            self.fallback_batches = batches;
        }
        self.request_fragments(context, roster);
    }

    pub fn request_inventory(&mut self, context: &mut Context, roster: &Roster, member: Member) {
        self.readers.iter_mut().for_each(|reader| reader.request_inventory(context, roster, member));
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        member: Member,
        response: &AcceptorResponse,
    ) {
        self.readers.iter_mut().for_each(|reader| reader.handle_response(context, member, response));
        self.request_fragments(context, roster);
    }

    /// Returns when [`Self::request_fragments`] must be called again.
    pub fn next_deadline(&self) -> Option<Instant> {
        self.readers.iter().filter_map(|reader| reader.retry_time).min()
    }

    pub fn request_fragments(&mut self, context: &mut Context, roster: &Roster) {
        if self.local_hashes.is_some() {
            self.readers.iter_mut().for_each(|reader| reader.request_fragments(context, roster));
        }
    }

    /// Returns the tail once its end is decided.
    pub fn poll_tail(&mut self, context: &mut Context, roster: &Roster) -> Option<RecoveredTail> {
        self.local_hashes.as_ref()?;
        while self.abandoned_extents.is_empty() && self.keep_next_batch(context).is_some() {}
        let next_position = self.log.end().batch.next();
        // Only the genesis value has no extent for the next position.
        if self.abandoned_extents.is_empty()
            && let Some(index) = self.find_reader(next_position)
            && !self.is_proven_unsaved(context.now, &self.readers[index], next_position)
        {
            if !self.is_unrecoverable_under_order(context, roster, &self.readers[index], next_position) {
                return None;
            }
            self.abandoned_extents = self.list_salvage_extents();
            let chain = select_chain(&self.fallback_batches, self.log.end());
            self.batches.extend(append_chain(&mut self.log, chain, &self.epoch_history));
        }
        // Without an order, the end of the log does not depend on content, which is read beside the archive.
        let content = restore_content(context, &mut self.batches, &mut self.restored_count);
        self.awaits_content = content != ContentAvailability::Restored && self.excluded.is_some();
        if self.awaits_content && content == ContentAvailability::Blocked {
            self.cut_at_lost_content();
        } else if self.awaits_content {
            return None;
        }
        let (placed_end, decodable_end) = (self.find_placed_end(self.excluded.is_none()), self.find_placed_end(true));
        let unplaced = self.batches.iter().filter(|batch| batch.end.batch > placed_end.batch);
        let rewrite_bytes: usize = unplaced.map(|batch| batch.ciphertext.len()).sum();
        if rewrite_bytes > self.max_immediate_rewrite_bytes && context.now - self.start_time < INVENTORY_TIMEOUT {
            return None;
        }
        if self.count_holders(next_position) > 0 {
            RareState::PartialBatchCut.record();
        }
        let (batches, abandoned_extents) = (std::mem::take(&mut self.batches), self.abandoned_extents.clone());
        let mut undecoded_bundles = std::mem::take(&mut self.undecoded_bundles);
        undecoded_bundles.retain(|&position, _| position < self.log.end().batch.next());
        let needs_seal = batches
            .iter()
            .map(|batch| batch.end.batch)
            .any(|position| position <= placed_end.batch && !self.has_enough_holders(position, false));
        if needs_seal {
            RareState::SavedBatchLeftInExtent.record();
        }
        let placed_positions =
            batches.iter().map(|batch| batch.end.batch).filter(|&position| position <= placed_end.batch);
        let holder_sets = BTreeSet::from_iter(placed_positions.filter_map(|position| {
            let reader = self.get_reader(position)?;
            Some((reader.iter_holders(position).collect(), reader.extent().ensemble.get_min_holder_count()))
        }));
        let first_unplaced = placed_end.batch.next();
        let answers =
            self.get_reader(first_unplaced).into_iter().flat_map(|reader| reader.iter_answers(first_unplaced));
        Some(RecoveredTail {
            undecoded_bundles,
            unanswered_members: answers.filter(|(_, answer)| answer.is_none()).map(|(member, _)| *member).collect(),
            batches,
            restore_point: self.log.end(),
            placed_end,
            decodable_end,
            needs_seal,
            holder_sets,
            abandoned_extents,
            received_bytes: self.measure_transfer().0,
            restored_count: self.restored_count,
        })
    }

    /// Ends the log before the first batch that lacks its content, as before one that cannot be decoded.
    fn cut_at_lost_content(&mut self) {
        RareState::TailCutAtLostContent.record();
        self.batches.truncate(self.restored_count);
        self.log = LogBuilder::new(self.batches.last().map_or(self.sealed, |batch| batch.end));
        let extents = self.list_salvage_extents();
        let get_start = |extents: &[Extent]| extents.first().map_or(BatchPosition(u64::MAX), |extent| extent.start);
        if get_start(&extents) < get_start(&self.abandoned_extents) {
            self.abandoned_extents = extents;
        }
        self.awaits_content = false;
    }

    /// Lists the extents after the last sealable batch, because a salvage needs all chunks of an unfinished large write.
    fn list_salvage_extents(&self) -> Vec<Extent> {
        let last_sealable = self.batches.iter().rfind(|batch| batch.is_sealable);
        let start = last_sealable.map_or(self.sealed, |batch| batch.end).batch.next();
        let extents = self.readers.iter().map(ExtentReader::extent).skip_while(|extent| !extent.contains(start));
        extents.map(|extent| Extent { start: extent.start.max(start), ..extent.clone() }).collect()
    }

    fn keep_next_batch(&mut self, context: &mut Context) -> Option<()> {
        let position = self.log.end().batch.next();
        let index = self.find_reader(position)?;
        let encrypted = self.readers[index].take_batch(position)?;
        if encrypted.batch.previous_hash != self.log.end().batch_hash {
            tracing::error!(position = position.0, "a recovered batch does not continue the log's hash chain");
            return None;
        }
        if self.readers[index].extent().end.is_some_and(|end| end.batch == position) {
            RareState::ClosedExtentRecovered.record();
        }
        // An extent is closed only at a saved batch, and lists those of older epochs only once they are saved in it.
        let extent = self.readers[index].extent();
        let is_saved = extent.end.is_some() || encrypted.batch.epoch != extent.id.epoch;
        self.saved_position = self.saved_position.max(if is_saved { position } else { encrypted.batch.saved_position });
        let EncryptedBatch { hash, ref ciphertext, .. } = encrypted;
        if !self.local_hashes.as_ref()?.contains(&hash) {
            context.emit_effect(Effect::AppendBatch { position, hash, ciphertext: ciphertext.clone() });
        }
        self.batches.push(self.log.append_batch_with(encrypted, |chunk_data| {
            let remainders = is_bundle(chunk_data).then(|| decode_bundle_remainders(chunk_data).ok()).flatten();
            let Some(remainders) = remainders else { return decode_chunked_writes(chunk_data) };
            self.undecoded_bundles.insert(position, Bytes::copy_from_slice(chunk_data));
            remainders
        }));
        Some(())
    }

    /// Returns whether n - w + f + 1 members of the open extent say *absent*.
    fn is_proven_unsaved(&self, now: Instant, reader: &ExtentReader, position: BatchPosition) -> bool {
        let is_fenced =
            reader.count_answers(position, Some(Answer::Absent)) >= reader.extent().ensemble.get_fence_quorum();
        let is_timed_out = Mutation::CutOnTimeout.is_enabled() && now - self.start_time >= INVENTORY_TIMEOUT;
        reader.extent().end.is_none() && (is_fenced || is_timed_out)
    }

    /// Returns whether an order is in force, every member that it spares has answered, and under k hold the batch.
    fn is_unrecoverable_under_order(
        &self,
        context: &Context,
        roster: &Roster,
        reader: &ExtentReader,
        position: BatchPosition,
    ) -> bool {
        let Some(excluded) = &self.excluded else { return false };
        let is_joining = |member: &Member| {
            context.now - self.start_time < EXCLUDED_MEMBER_TIMEOUT
                && context.sessions.values().any(|session| session.member() == Some(*member))
        };
        let answers: Option<Vec<Answer>> = reader
            .iter_answers(position)
            .filter(|(member, _)| !excluded.contains(member) || roster.is_online(member) || is_joining(member))
            .map(|(_, answer)| answer)
            .collect();
        answers.is_some_and(|answers| {
            answers.iter().filter(|&&answer| answer == Answer::Present).count() < reader.extent().ensemble.data_count
        })
    }

    /// Returns the end of the batches that have enough holders. With `keeps_saved_batches`, k suffice for a saved one.
    fn find_placed_end(&self, keeps_saved_batches: bool) -> LogPoint {
        let is_placed = |batch: &&LoggedBatch| {
            let was_saved = batch.end.batch <= self.saved_position && keeps_saved_batches;
            self.has_enough_holders(batch.end.batch, was_saved) || Mutation::NoTailRewrite.is_enabled()
        };
        self.batches.iter().take_while(is_placed).last().map_or(self.sealed, |batch| batch.end)
    }

    /// A batch that `was_saved` had k + 2f holders, so it suffices that those in reach can decode it.
    fn has_enough_holders(&self, position: BatchPosition, was_saved: bool) -> bool {
        self.get_reader(position).map(|reader| &reader.extent().ensemble).is_some_and(|ensemble| {
            self.count_holders(position)
                >= if was_saved { ensemble.data_count } else { ensemble.get_min_holder_count() }
        })
    }

    /// Returns the bytes of fragments that have arrived, and an estimate of the missing ones from their average size.
    pub fn measure_transfer(&self) -> (u64, u64) {
        let sum_over = |get_count: fn(&ExtentReader) -> u64| self.readers.iter().map(get_count).sum::<u64>();
        let received_bytes = sum_over(|reader| reader.received_bytes);
        let average_bytes = received_bytes / sum_over(|reader| reader.received_count).max(1);
        (received_bytes, average_bytes * sum_over(ExtentReader::count_missing_fragments))
    }

    /// Names the offline members of the extent that blocks the recovery, or the offline holders of its content.
    pub fn find_needed_devices(&self, context: &Context, roster: &Roster) -> Option<NeededDevices> {
        if self.awaits_content {
            return context.find_needed_content_holders();
        }
        let position = self.log.end().batch.next();
        let reader = self.get_reader(position)?;
        let ensemble = &reader.extent().ensemble;
        let may_hold = |(member, answer): &(&Member, Option<Answer>)| {
            roster.is_online(member) && answer.is_none_or(|answer| answer == Answer::Present)
        };
        let mut count = ensemble.data_count.saturating_sub(reader.iter_answers(position).filter(may_hold).count());
        if reader.extent().end.is_none() {
            count = count
                .min(ensemble.get_fence_quorum().saturating_sub(reader.count_answers(position, Some(Answer::Absent))));
        }
        let members = list_member_statuses(reader.extent().iter_named_members(), |member| roster.is_online(member));
        let online_count = members.iter().filter(|member| member.is_online).count();
        NeededDevices::find_shortfall(members, online_count + count)
    }

    fn count_holders(&self, position: BatchPosition) -> usize {
        self.get_reader(position).map_or(0, |reader| {
            let unknown_count = reader.count_answers(position, Some(Answer::Unknown));
            reader.iter_holders(position).count()
                + if Mutation::UnknownIsHolder.is_enabled() { unknown_count } else { 0 }
        })
    }

    fn get_reader(&self, position: BatchPosition) -> Option<&ExtentReader> {
        self.find_reader(position).map(|index| &self.readers[index])
    }

    fn find_reader(&self, position: BatchPosition) -> Option<usize> {
        self.readers.iter().position(|reader| reader.extent().contains(position))
    }
}

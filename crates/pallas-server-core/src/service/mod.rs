//! The write and read paths of a restored server.
//!
//! An offered write waits in `admission`, joins a batch, is saved by the replicator, is applied to the record store,
//! and only then gets its receipt. The record store therefore holds nothing but saved writes (rule T2).

mod admission;
mod allowance;
mod authorization;
mod block_turns;
mod bundler;
mod congestion;
mod content_turns;
mod credit;
mod custody;
mod enrolment;
mod erasure_gate;
mod growth;
mod informed_outboxes;
mod legacy_devices;
mod offer_queue;
mod producer_owners;
mod producer_table;
mod push;
mod reads;
mod recent_deletions;
mod record_fetches;
mod salvage;
mod shared_tags;
mod snapshots;
mod space_budget;
mod system_records;
mod tail_space;
mod unsealed_log;
mod upload_turns;
mod uploads;

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use pallas_codec::entry::{WriteId, WritePosition};
use pallas_codec::signing::PublicKey;
use pallas_model::erasure::ErasureIndex;
use pallas_wire::airtime::ByteCost;
use pallas_wire::client_message::{ClientReply, ClientRequest, SiteSpace};
use pallas_wire::collection::SCHEMA_COLLECTION;
use pallas_wire::erasure::{BranchPosition, InformedWrites};
use pallas_wire::identity::{Peer, RevocationList};
use pallas_wire::ids::{BatchPosition, BranchId, ConnectionId, LogPoint};
use pallas_wire::register::RegisterValue;
use pallas_wire::system_record::Enrolment;
use pallas_wire::time::Instant;
use pallas_wire::write::{AdmittedWrite, Receipt};

use self::admission::{Admission, Offer, Selection};
use self::allowance::{Allowance, Demand};
use self::congestion::CongestionControl;
use self::content_turns::ContentTurns;
pub(crate) use self::credit::INITIAL_CREDIT_BYTES;
use self::custody::Custody;
pub(crate) use self::custody::CustodyContext;
use self::enrolment::Enrolments;
use self::erasure_gate::Knowledge;
pub use self::offer_queue::OfferedWrite;
pub use self::push::FrameJob;
use self::push::Push;
use self::reads::Reads;
use self::salvage::Salvage;
pub(crate) use self::salvage::list_forks;
pub use self::snapshots::{SnapshotJob, SnapshotResult};
use self::space_budget::SpaceBudget;
use self::unsealed_log::{UnsealedLog, measure_record_bytes};
use self::upload_turns::{BlockState, Upload, UploadTurns};
use crate::context::Context;
use crate::effect::LookupPurpose;
use crate::effect::Source;
use crate::link::{Class, Flow};
use crate::membership::roster::Roster;
use crate::merge_policy;
use crate::tail::{Batch, LogBuilder, LoggedBatch, MAX_STATED_BYTES, RecoveredTail, Replicator, StatedOutcomes};
use crate::{Effect, ReceiptLookup, StoreEffect};
use pallas_wire::compatibility::FormatLevel;

/// The fragment bytes that a large write adds to each batch: 10 ms of a 50 Mbit/s link.
const CODED_CHUNK_BYTES: usize = 64 << 10;

/// A round takes several channel accesses for each member, so bundles travel in few, large rounds.
const BUNDLE_ROUND_INTERVAL: Duration = Duration::from_millis(100);

/// Admission waits while the record store is this many batches behind.
const MAX_UNAPPLIED_BATCHES: usize = 64;
/// No bundle starts while it is this many full bundles behind.
const MAX_UNAPPLIED_BUNDLES: u64 = 2;

/// At the start of service, backlogs wait this long for each device, whose first write and reads go ahead.
const STARTUP_AIRTIME_PER_DEVICE: Duration = Duration::from_micros(4_500);
/// A slow device counts as its relative cost to this power, because a channel access costs the same at any rate.
const STARTUP_COST_EXPONENT: f64 = 0.8;
/// Hidden stations have only the windows of frames for that.
const HIDDEN_STARTUP_MULTIPLE: u32 = 3;
const MAX_STARTUP_DURATION: Duration = Duration::from_secs(8);

/// A saved batch that the record store is applying.
#[derive(Debug)]
struct UnappliedBatch {
    end: LogPoint,
    raw_bytes: u64,
    record_bytes: u64,
    is_sealable: bool,
    changes_schema: bool,
}

#[derive(Debug)]
pub(crate) struct Service {
    admission: Admission,
    congestion: CongestionControl,
    turns: UploadTurns,
    content_turns: ContentTurns,
    custody: Custody,
    /// The connections whose block is being decoded, and whether it starts their outbox.
    decoding_blocks: BTreeMap<ConnectionId, bool>,
    startup_end: Instant,
    /// Set from a known backlog of about a full bundle until little of it remains.
    pub is_draining: bool,
    /// Whether every member of the ensemble has the space for a drain.
    has_drain_space: bool,
    pub reads: Reads,
    pub push: Push,
    pub salvage: Salvage,
    /// The end of the last batch or import of this epoch that may have changed a schema, or 0.
    pub schema_position: WritePosition,
    log: LogBuilder,
    budget: SpaceBudget,
    /// The batch with the first chunk of the newest large write.
    first_chunk_position: BatchPosition,
    /// The batches with the chunks of the last large write that ran out of space. A seal may fall between them.
    abandoned_chunks: Range<BatchPosition>,
    unapplied: VecDeque<UnappliedBatch>,
    unsealed: UnsealedLog,
    /// The outcomes that no batch has stated yet (rule T7).
    outcomes: StatedOutcomes,
    /// When the next round starts, if there is work for it.
    next_round_time: Option<Instant>,
    /// During a drain or an overload, no round starts earlier.
    earliest_round_time: Instant,
    /// The last time at which a write, or a chunk of one, was saved, or at which none was waiting.
    pub last_progress_at: Instant,
}

impl Service {
    pub fn new(
        context: &mut Context,
        roster: &Roster,
        value: &RegisterValue,
        tail: &RecoveredTail,
        last_writes: &[WriteId],
        erasures: ErasureIndex,
        enrolments: &[Enrolment],
    ) -> Self {
        let mut budget = SpaceBudget::default();
        let mut unsealed = UnsealedLog::default();
        for batch in &tail.batches {
            budget.record_batch(batch);
            unsealed.record_applied(0, measure_record_bytes(&batch.writes));
        }
        let base_cost = context.link.costs.base_cost();
        let costs = context.sessions.keys().map(|&connection| context.get_link_cost(connection).max(base_cost));
        let device_weight = costs.map(|cost| cost.get_ratio(base_cost).powf(STARTUP_COST_EXPONENT)).sum();
        let multiple = if context.link.has_hidden_stations(context.now) { HIDDEN_STARTUP_MULTIPLE } else { 1 };
        let startup_duration = MAX_STARTUP_DURATION.min(STARTUP_AIRTIME_PER_DEVICE.mul_f64(device_weight) * multiple);
        let mut admission = Admission::new(last_writes, erasures, !value.loss_reports.is_empty());
        admission.enrolments = Enrolments::new(enrolments);
        admission.queues.set_record_gate(context.archive.has_remote_blocks());
        admission.format_level = context.archive.get_format_level();
        Self {
            admission,
            outcomes: StatedOutcomes::new(tail.restore_point.write),
            congestion: CongestionControl::new(),
            turns: UploadTurns::new(),
            content_turns: ContentTurns::default(),
            custody: Custody::default(),
            decoding_blocks: BTreeMap::new(),
            startup_end: context.now + startup_duration,
            is_draining: false,
            has_drain_space: false,
            reads: Reads::default(),
            push: Push::default(),
            salvage: Salvage::start(context, roster, value),
            schema_position: WritePosition::default(),
            log: LogBuilder::new(tail.restore_point),
            budget,
            first_chunk_position: BatchPosition::default(),
            abandoned_chunks: Range::default(),
            unapplied: VecDeque::new(),
            unsealed,
            next_round_time: None,
            earliest_round_time: context.now,
            last_progress_at: context.now,
        }
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        let deadlines = [self.turns.next_deadline, self.content_turns.next_deadline, self.push.next_deadline];
        deadlines
            .into_iter()
            .chain([self.reads.snapshots.get_next_deadline(), self.next_round_time, self.custody.next_deadline])
            .flatten()
            .min()
    }

    /// Returns whether the link is still reserved for the first write of each device, and for reads.
    fn is_in_startup_period(&self, now: Instant) -> bool {
        now < self.startup_end
    }

    /// Returns whether optional traffic, such as probes and advice, should wait.
    pub fn needs_whole_link(&self, now: Instant) -> bool {
        self.is_in_startup_period(now) || self.is_draining || self.congestion.is_overloaded()
    }

    pub fn expects_congestion(&self, now: Instant) -> bool {
        self.needs_whole_link(now) || self.congestion.is_pacing()
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        replicator: &Replicator,
        connection: ConnectionId,
        request: ClientRequest,
        find_shared_position: impl Fn(BranchId) -> WritePosition,
    ) {
        // The pace does not apply to the receipt of a frame.
        if !matches!(request, ClientRequest::FrameReceived(_))
            && let Some(reply) = self.congestion.update_pace(
                connection,
                context.get_link_cost(connection),
                context.link.costs.base_cost(),
            )
        {
            roster.send_reply(context, connection, reply);
        }
        let branch = roster.epoch().branch();
        match request {
            ClientRequest::Inquire(write_ids) => {
                let may_have_gaps = self.admission.may_have_gaps;
                find_receipts(context, roster, write_ids, LookupPurpose::Inquiry { connection, may_have_gaps })
            }
            ClientRequest::RequestCredit { bytes } => {
                self.turns.push_upload(context, connection, Upload::LargeWrite { byte_count: bytes })
            }
            ClientRequest::RequestTurn { write_count } => self.request_backlog_turn(context, connection, write_count),
            ClientRequest::BlockPrepared { byte_count } => {
                self.turns.set_block_state(connection, BlockState::Prepared { byte_count })
            }
            ClientRequest::BlockTurn { block, is_outbox_start, remaining_write_count } => {
                self.finish_backlog_turn(context, connection, block.size_bytes(), remaining_write_count);
                self.start_block_decoding(context, roster, connection, block, is_outbox_start);
            }
            ClientRequest::Offer { envelopes, is_outbox_start, .. } => {
                self.handle_offer(
                    context,
                    connection,
                    Offer::new(envelopes, is_outbox_start, branch, find_shared_position),
                );
            }
            ClientRequest::Turn { envelopes, is_outbox_start, remaining_write_count } => {
                let offer = envelopes
                    .decode()
                    .map(|decoded| Offer::new(decoded, is_outbox_start, branch, find_shared_position));
                self.handle_turn(context, connection, offer, envelopes.0.len(), remaining_write_count);
            }
            ClientRequest::LegacyOffer { writes, is_outbox_start, has_backlog } => {
                self.handle_offer(context, connection, legacy_devices::convert_offer(writes, is_outbox_start, branch));
                if !has_backlog {
                    self.admission.returning_outboxes.finish_legacy_backlog(connection);
                }
            }
            ClientRequest::LegacyTurn { writes, is_outbox_start, remaining_write_count } => {
                let offer =
                    writes.decode().map(|decoded| legacy_devices::convert_offer(decoded, is_outbox_start, branch));
                self.handle_turn(context, connection, offer, writes.0.len(), remaining_write_count);
                if remaining_write_count == 0 {
                    self.admission.returning_outboxes.finish_legacy_backlog(connection);
                }
            }
            ClientRequest::RequestContentTurn { byte_count } => {
                self.request_content_turn(context, roster, connection, byte_count)
            }
            ClientRequest::ContentTurn { parts, remaining_bytes } => {
                self.handle_content_turn(context, roster, connection, parts, remaining_bytes)
            }
            ClientRequest::DiscardContent(chunk_id) => self.admission.content.discard_chunk(connection, &chunk_id),
            ClientRequest::Read(request) => {
                self.reads.push_read(context, roster, replicator.rounds().last_started() + 1, connection, request);
            }
            ClientRequest::Follow(set) => self.push.replace_follows(context, connection, set),
            ClientRequest::FrameReceived(receipt) => self.push.handle_receipt(context.now, connection, &receipt),
            ClientRequest::SnapshotReceipt(receipt) => {
                self.reads.snapshots.handle_receipt(context, connection, receipt)
            }
            ClientRequest::RequestFrame => self.push.request_frame(context.now, connection),
            ClientRequest::UntaggedProducers(list) => {
                if let Some(session) = context.sessions.get(&connection) {
                    self.admission.record_untagged_producers(connection, &session.peer.name, list);
                }
            }
            ClientRequest::WatchSaved(_)
            | ClientRequest::WatchSealed(_)
            | ClientRequest::KnownErasures { .. }
            | ClientRequest::TaggedKnownErasures { .. }
            | ClientRequest::FindSharedPosition { .. }
            | ClientRequest::Custody(_)
            | ClientRequest::CheckSalvage => {}
        }
    }

    pub fn is_enrolment_refused(&self, revocations: &RevocationList, peer: &Peer) -> bool {
        self.admission.enrolments.is_refused(revocations, peer)
    }

    pub fn is_invitation_owner(&self, invitation: PublicKey, key: PublicKey) -> bool {
        self.admission.enrolments.is_owner(invitation, key)
    }

    /// Returns whether an invitation has changed its owner since the last call.
    pub fn take_owner_change(&mut self) -> bool {
        std::mem::take(&mut self.admission.enrolments.has_new_owner)
    }

    /// Logs that `peer` has used its invitation, unless the log says so already.
    pub fn record_enrolment(&mut self, peer: &Peer, member_key: PublicKey) {
        let writes = self.admission.enrolments.claim_invitation(peer, member_key, self.admission.format_level);
        if !writes.is_empty() {
            self.admission.push_recovered(Source::Enrolment, writes);
        }
    }

    pub fn push_erasure_writes(&mut self, writes: Vec<AdmittedWrite>) {
        // An empty push would give a marker that waits for space another turn, and so start a round after every input.
        if !writes.is_empty() {
            self.admission.push_recovered(Source::Erasure, writes);
        }
    }

    /// Returns the position of the newest marker.
    pub fn get_erased_position(&self) -> WritePosition {
        self.admission.erasures.erased_position
    }

    pub fn record_known_erasures(&mut self, connection: ConnectionId, write_id: WriteId, knowledge: Option<Knowledge>) {
        self.admission.record_known_erasures(connection, write_id, knowledge);
    }

    /// Sends `shared` once the list of `informed_writes` is admitted (rule E7).
    pub fn report_shared_position(
        &mut self,
        connection: ConnectionId,
        shared: BranchPosition,
        informed_writes: Vec<InformedWrites>,
    ) {
        self.admission.returning_outboxes.start_legacy_backlog(connection, shared.branch);
        let list = self.admission.informed_outboxes.record_request(connection, shared, informed_writes);
        self.push_erasure_writes(Vec::from_iter(list));
    }

    /// Like [`Self::remove_connection`], but also keeps the device's bundled writes out of the log (rule I4).
    pub fn revoke_connection(&mut self, connection: ConnectionId) {
        let bundler = &mut self.admission.bundler;
        bundler.revoked_sources.extend(bundler.sources.take(&Source::Device(connection)));
        self.remove_connection(connection);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.admission.remove_connection(connection);
        self.congestion.remove_connection(connection);
        self.turns.remove_connection(connection);
        self.content_turns.remove_connection(connection);
        self.custody.remove_connection(connection);
        self.push.remove_connection(connection);
        self.reads.snapshots.remove_connection(connection);
        self.decoding_blocks.remove(&connection);
    }

    pub fn on_tick(&mut self, context: &mut Context, roster: &Roster, replicator: &Replicator) {
        // The first writes and reads cause a queue that ends by itself.
        if !self.is_in_startup_period(context.now) {
            let queue_delay = replicator.rounds().estimate_queue_delay(context.now);
            let costs = context.sessions.keys().map(|&connection| context.get_link_cost(connection));
            let device_weight = costs.map(|cost| cost.get_ratio(ByteCost::MIN)).sum();
            self.congestion.on_tick(
                queue_delay,
                device_weight,
                !self.turns.is_empty(),
                std::mem::take(&mut self.turns.was_blocked),
            );
        }
        if !self.admission.has_unanswered_offers() {
            self.last_progress_at = context.now;
        }
        self.update_drain_state(context, replicator);
        self.expedite_seal(context);
        self.turns.cancel_late_turns(context);
        self.content_turns.cancel_late_turns(context);
        self.reads.snapshots.cancel_late_turns(context);
        self.push.on_tick(context.now);
        self.request_blocks(context, roster);
        self.salvage.on_tick(context, roster, &mut self.admission);
    }

    /// Keeps the seals of a drain going, and gives a seal the class of the most urgent work that waits for it.
    fn expedite_seal(&mut self, context: &mut Context) {
        let bundle_bytes = context.config.archive.bundle_raw_bytes;
        let has_backlogs = self.is_draining || self.turns.has_waiting_uploads();
        if has_backlogs && self.unsealed.take_seal_request(bundle_bytes) {
            context.archive.request_seal(context.now, &mut context.presence, &mut context.link);
        }
        // Backlogs would have to wait for a full seal before it ends, unless it has their class from its start.
        let delays_backlogs = has_backlogs && self.unsealed.has_full_seal(bundle_bytes);
        let delays_records = !self.unsealed.admits_records() && self.admission.has_offers();
        let get_class = |demand: &Demand| if demand.is_bulk() { Class::Attachment } else { Class::Interactive };
        let classes = self.admission.waiting.values().map(get_class);
        let classes = classes.chain(delays_backlogs.then_some(Class::Backlog));
        if let Some(class) = classes.chain(delays_records.then_some(Class::Interactive)).min() {
            context.link.inherit_class(context.now, Flow::Seal, class);
        }
    }

    pub fn update_space(&mut self, context: &mut Context, roster: &Roster, replicator: &mut Replicator) {
        let demands =
            Vec::from_iter(self.admission.waiting.values().copied().chain(self.list_content_demands(context)));
        self.budget.refresh_space(context, roster, replicator, &demands);
        self.admission.resume_waiting(self.compute_allowance(context, replicator));
        let saved = replicator.saved();
        if self.abandoned_chunks.contains(&saved.batch) && self.unapplied.is_empty() {
            self.abandoned_chunks.start = saved.batch.next();
            self.record_sealable(context, saved, 0);
        }
    }

    pub fn get_site_space(&self) -> Option<SiteSpace> {
        self.budget.get_site_space()
    }

    fn compute_allowance(&self, context: &Context, replicator: &Replicator) -> Allowance {
        let mut allowance = self.budget.compute_allowance(context, replicator);
        if !self.unsealed.admits_bulk_writes() {
            allowance.exclude_bulk();
        }
        allowance
    }

    /// Applies what is saved, answers what is confirmed, and starts the next round if it is due.
    pub fn run_due_work(&mut self, context: &mut Context, roster: &Roster, replicator: &mut Replicator) {
        self.admission.format_level = context.archive.get_format_level();
        while let Some(batch) = replicator.pop_saved_batch() {
            self.apply_batch(context, roster, batch);
        }
        self.admission.bundler.is_paused = self.unapplied.iter().map(|batch| batch.record_bytes).sum::<u64>()
            >= MAX_UNAPPLIED_BUNDLES * context.config.archive.bundle_raw_bytes as u64;
        self.salvage.admit_planned_writes(context, &mut self.admission);
        self.push_erasure_writes(context.archive.take_erasure_writes());
        self.collect_placed_content(context, roster);
        self.start_record_fetches(context, roster);
        self.reads.answer_confirmed(context, roster, replicator.rounds().last_confirmed());
        if self.get_next_round_time(context, replicator).is_some_and(|time| time <= context.now) {
            self.start_round(context, roster, replicator);
        }
        self.next_round_time = self.get_next_round_time(context, replicator);
        self.advance_uploads(context, roster, replicator);
        self.advance_content(context, roster);
        self.reads.snapshots.run_due_work(context, roster, self.admission.erasures.erased_position);
        while let Some((connection, bytes)) =
            self.admission.grants.pop_grant(context.now, |other| roster.is_in_use(other))
        {
            roster.send_reply(context, connection, ClientReply::Credit { bytes });
        }
        let Admission { erasures, legacy_devices, .. } = &mut self.admission;
        for (connection, question) in
            erasures.pending_questions.drain(..).chain(legacy_devices.pending_questions.drain(..))
        {
            roster.send_reply(context, connection, question);
        }
        for (connection, shared) in self.admission.informed_outboxes.take_due_replies(&self.admission.producers) {
            roster.send_reply(context, connection, ClientReply::SharedPosition(shared));
        }
        for (connection, store_tag) in self.admission.shared_tags.notices.drain(..) {
            roster.send_reply(context, connection, ClientReply::StoreTagShared(store_tag));
        }
        let is_drained = replicator.is_drained()
            && self.unapplied.is_empty()
            && !self.admission.has_chunks()
            && !self.abandoned_chunks.contains(&replicator.saved().batch);
        if is_drained && context.archive.is_holding_admission() {
            context.archive.on_tail_drained(context.now, &mut context.presence, &mut context.link);
        }
    }

    fn admits_offers(&self, context: &Context) -> bool {
        !context.archive.is_holding_admission() && self.unsealed.admits_records()
    }

    fn can_create_batch(&self, context: &Context, replicator: &Replicator) -> bool {
        (self.admission.has_chunks() || (self.admission.has_offers() && self.admits_offers(context)))
            && self.unapplied.len() < MAX_UNAPPLIED_BATCHES
            && replicator.can_take_batch(context, self.admission.has_bundle_chunks())
    }

    fn get_next_round_time(&self, context: &Context, replicator: &Replicator) -> Option<Instant> {
        let rounds = replicator.rounds();
        let has_batch = self.can_create_batch(context, replicator);
        let has_work = has_batch || self.reads.needs_round(rounds.last_started());
        let start_time =
            has_work.then(|| rounds.get_next_start_time(has_batch && self.admission.is_backlogged()))??;
        Some(start_time.max(self.earliest_round_time))
    }

    /// Writes the next batch to the local disk and the ensemble at the same time (rule T1).
    fn start_round(&mut self, context: &mut Context, roster: &Roster, replicator: &mut Replicator) {
        if self.can_create_batch(context, replicator)
            && let Some(batch) = self.create_batch(context, roster, replicator)
        {
            let LogPoint { batch: position, batch_hash: hash, .. } = batch.end;
            context.emit_effect(Effect::AppendBatch { position, hash, ciphertext: batch.ciphertext.clone() });
            self.budget.record_batch(&batch);
            replicator.push_batch(context, batch, false);
        }
        let is_draining = self.is_draining || self.admission.has_bundle_chunks();
        let min_interval = self.congestion.get_round_interval().max(BUNDLE_ROUND_INTERVAL * u32::from(is_draining));
        // Without bundles, a backlog needs many rounds.
        self.earliest_round_time = context.now + min_interval * u32::from(!self.admission.is_backlogged());
        replicator.start_round(context, roster);
    }

    fn create_batch(&mut self, context: &mut Context, roster: &Roster, replicator: &Replicator) -> Option<LoggedBatch> {
        if self.admits_offers(context) {
            self.admission.start_bundle();
        }
        let chunk_size = match self.admission.get_max_bundle_chunk_size(context.config.archive.bundle_raw_bytes) {
            Some(max_size) => replicator.compute_bundle_chunk_size(context).min(max_size),
            None => replicator.get_data_size(CODED_CHUNK_BYTES),
        };
        let allowance = self.compute_allowance(context, replicator);
        let end = self.log.end();
        // Before its first chunk, `first_chunk_position` still belongs to the previous write, which no seal may split.
        let has_started_chunks = self.admission.has_started_chunks();
        if self.admission.requeue_oversized_chunks(chunk_size, allowance) && has_started_chunks {
            self.abandoned_chunks = self.first_chunk_position..end.batch.next();
        }
        if !self.admission.has_started_chunks() {
            self.first_chunk_position = end.batch.next();
        }
        let Selection { chunk, chunked_writes, writes, segment_bytes, duplicates } =
            self.admission.select_batch(chunk_size, self.admits_offers(context), allowance);
        context.archive.ledger_mut().large_write_segment_bytes = self.admission.get_large_write_segment_bytes();
        for (source, writes) in duplicates {
            let write_ids = writes.iter().map(|offered| offered.admitted.write.id).collect();
            find_receipts(context, roster, write_ids, LookupPurpose::Duplicates { source, writes });
        }
        if chunk.as_ref().is_some_and(|chunk| !chunk.is_last) && !self.admission.has_started_chunks() {
            self.abandoned_chunks = self.first_chunk_position..end.batch.next().next();
        }
        if chunk.is_none() && writes.is_empty() {
            return None;
        }
        let batch_bytes = chunk_size + writes.iter().map(|admitted| admitted.write.size_bytes()).sum::<usize>();
        // The outcomes are optional, so they take no space that a write may need.
        let may_state_outcomes = self.admission.format_level >= FormatLevel::V0_5
            && allowance.tail_bytes >= MAX_STATED_BYTES + batch_bytes as u64;
        let batch = Batch {
            outcomes: self.outcomes.take_if_due().filter(|_| may_state_outcomes),
            epoch: roster.epoch(),
            position: end.batch.next(),
            previous_hash: end.batch_hash,
            chunk,
            writes,
            saved_position: replicator.saved().batch,
        };
        let batch = self.log.append_batch_with(batch.encrypt(&context.config.keyring), |_| chunked_writes);
        context.archive.ledger_mut().reserve_batch(batch.end, segment_bytes, batch.is_sealable);
        context.archive.record_logged_content(batch.end.batch, &batch.writes);
        Some(batch)
    }

    fn apply_batch(&mut self, context: &mut Context, roster: &Roster, batch: LoggedBatch) {
        let LoggedBatch { end, writes, is_sealable, .. } = batch;
        if writes.is_empty() {
            self.last_progress_at = context.now;
            return;
        }
        let (raw_bytes, record_bytes) = (measure_raw_bytes(&writes), measure_record_bytes(&writes));
        let mut changes = writes.iter().flat_map(|admitted| &admitted.write.changes);
        let changes_schema = changes.any(|change| change.key.collection == SCHEMA_COLLECTION);
        self.unapplied.push_back(UnappliedBatch { end, raw_bytes, record_bytes, is_sealable, changes_schema });
        let position_count: u64 = writes.iter().map(|admitted| admitted.write.position_count()).sum();
        let effect = StoreEffect::Apply { first_position: WritePosition(end.write.0 - position_count + 1), writes };
        context.emit_effect(Effect::Store { epoch: roster.epoch(), effect });
    }

    /// Sends the receipts of the oldest unapplied batch, and returns its last position.
    pub fn on_applied(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        receipts: Vec<Receipt>,
    ) -> Option<WritePosition> {
        let UnappliedBatch { end, raw_bytes, record_bytes, is_sealable, changes_schema } =
            self.unapplied.pop_front()?;
        if changes_schema {
            self.schema_position = end.write;
        }
        self.last_progress_at = context.now;
        self.outcomes.record_receipts(&receipts);
        self.salvage.record_receipts(context, &receipts);
        if self.admission.erasures.record_receipts(&receipts) {
            context.archive.on_markers_changed(
                context.now,
                &mut context.presence,
                &mut context.link,
                self.get_erased_position(),
            );
        }
        for (connection, receipts) in self.admission.route_receipts(receipts) {
            self.send_receipts(context, roster, connection, receipts);
        }
        self.unsealed.record_applied(raw_bytes, record_bytes);
        if is_sealable {
            self.record_sealable(context, end, 0);
        }
        Some(end.write)
    }

    /// Tells the archive that it may seal up to `end`, which adds `raw_bytes` to the record store.
    pub fn record_sealable(&mut self, context: &mut Context, end: LogPoint, raw_bytes: u64) {
        self.unsealed.record_applied(raw_bytes, 0);
        let raw_bytes = self.unsealed.record_sealable(end.write);
        context.archive.on_saved(context.now, &mut context.presence, &mut context.link, end, raw_bytes);
    }

    pub fn on_sealed(&mut self, sealed: LogPoint) {
        self.unsealed.record_sealed(sealed.write);
        self.budget.on_sealed(sealed.batch);
        // A bulk load appends writes without batches, while admission is held.
        if sealed.write > self.log.end().write {
            self.log = LogBuilder::new(LogPoint { write: sealed.write, ..self.log.end() });
            self.budget.on_import();
            self.schema_position = sealed.write;
        }
    }

    pub fn on_receipts_found(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        lookup: ReceiptLookup,
        receipts: Vec<Receipt>,
    ) {
        match lookup.purpose {
            LookupPurpose::Inquiry { connection, .. } => {
                roster.send_reply(context, connection, ClientReply::Logged { receipts })
            }
            LookupPurpose::Custody(carrier) => self.record_carried_receipts(carrier, &lookup.write_ids, &receipts),
            LookupPurpose::Duplicates { source, mut writes } => {
                let found: HashSet<WriteId> = receipts.iter().map(|receipt| receipt.write_id).collect();
                writes.retain(|offered| !found.contains(&offered.admitted.write.id));
                self.admission.fill_gaps(source, writes);
                self.salvage.record_receipts(context, &receipts);
                if let Source::Device(connection) = source {
                    self.send_receipts(context, roster, connection, receipts);
                }
            }
        }
    }
}

fn find_receipts(context: &mut Context, roster: &Roster, write_ids: Vec<WriteId>, purpose: LookupPurpose) {
    let effect = StoreEffect::FindReceipts(ReceiptLookup { write_ids, purpose });
    context.emit_effect(Effect::Store { epoch: roster.epoch(), effect });
}

/// Returns the size of `writes` as the merge policy counts it.
pub(crate) fn measure_raw_bytes(writes: &[AdmittedWrite]) -> u64 {
    let changes = writes.iter().flat_map(|admitted| &admitted.write.changes);
    changes.map(|change| merge_policy::measure_raw_bytes(&change.key, &change.value)).sum()
}

//! How writes reach admission: as offers within a credit, or in granted turns, whose writes go into bundles.

use std::time::Duration;

use bytes::Bytes;
use pallas_wire::client_message::ClientReply;
use pallas_wire::ids::ConnectionId;
use pallas_wire::status::BacklogStatus;
use pallas_wire::write::{Receipt, Write};
use pallas_wire::write_block::DecodedBlock;

use super::Service;
use super::admission::{InvalidOffer, Offer};
use super::bundler::MIN_CHANGE_BYTES;
use super::upload_turns::{BlockState, MAX_RECENT_WRITE_COUNT, Upload, UploadKind};
use crate::Effect;
use crate::context::Context;
use crate::effect::Source;
use crate::membership::roster::Roster;
use crate::tail::Replicator;

/// No turn starts while the writes of this many full bundles wait, or this many encoded bytes.
const MAX_WAITING_BUNDLES: usize = 6;
const MAX_WAITING_ENCODED_BYTES: usize = 1 << 20;

/// The same for the blocks that wait to be decoded.
const MAX_DECODING_BLOCKS: usize = 6;

/// Known backlogs below this fraction of a full bundle go into ordinary batches, which save them sooner.
const MIN_BUNDLE_DIVISOR: usize = 16;

/// With less space for batches on any member, backlogs go into ordinary batches, whose space is checked write by write.
const MIN_DRAIN_FREE_BYTES: u64 = 256 << 10;
/// A backlog that makes no progress for this long, as on a full site, is no drain.
const MAX_DRAIN_STALL: Duration = Duration::from_secs(5);

const SLOTTED_CREDIT_BYTES: u32 = 32 << 10;

const SEAL_DELAY: Duration = Duration::from_secs(2);

/// The status omits a smaller backlog, which is saved within about a second.
const MIN_REPORTED_WRITE_COUNT: u64 = 200;

impl Service {
    pub fn get_backlog(&self) -> Option<BacklogStatus> {
        Some(self.measure_backlog()).filter(|status| status.write_count >= MIN_REPORTED_WRITE_COUNT)
    }

    pub(super) fn update_drain_state(&mut self, context: &mut Context, replicator: &Replicator) {
        self.has_drain_space = replicator.find_min_free_bytes(context) >= MIN_DRAIN_FREE_BYTES;
        let min_bytes = context.config.archive.bundle_raw_bytes / if self.is_draining { MIN_BUNDLE_DIVISOR } else { 1 };
        let write_count = self.measure_backlog().write_count;
        self.is_draining = write_count as usize * MIN_CHANGE_BYTES >= min_bytes
            && self.has_drain_space
            && context.now - self.last_progress_at < MAX_DRAIN_STALL;
        if self.is_draining {
            context.archive.defer_early_seal(context.now + SEAL_DELAY);
        }
    }

    fn measure_backlog(&self) -> BacklogStatus {
        let mut status = self.turns.get_status();
        status.write_count += self.admission.count_unanswered_writes() as u64;
        status
    }

    pub fn on_bundle_prepared(&mut self, number: u64, encoded: Bytes) {
        self.admission.bundler.on_encoded(number, encoded);
    }

    pub(super) fn handle_offer(&mut self, context: &mut Context, connection: ConnectionId, offer: Offer) {
        let is_large = offer.iter_writes().any(Write::needs_credit_request);
        self.queue_writes(context, connection, Some(offer), false);
        if is_large {
            self.turns.finish_turn(context, connection, UploadKind::LargeWrite);
        }
    }

    /// `offer` is `None` if its `compressed_bytes` could not be decoded.
    pub(super) fn handle_turn(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        offer: Option<Offer>,
        compressed_bytes: usize,
        remaining_write_count: u32,
    ) {
        self.turns.record_turn_size(offer.as_ref().map_or(0, |offer| offer.envelopes.len()), compressed_bytes);
        let is_recent = self.turns.has_recent_turn(connection);
        self.finish_backlog_turn(context, connection, compressed_bytes, remaining_write_count);
        self.queue_writes(context, connection, offer, true);
        if !is_recent {
            self.bundle_backlog(context, connection, None);
        }
    }

    pub(super) fn finish_backlog_turn(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        byte_count: usize,
        remaining_write_count: u32,
    ) {
        self.turns.charge_excess(context, connection, byte_count, self.congestion.get_turn_period());
        self.turns.finish_turn(context, connection, UploadKind::Backlog);
        if remaining_write_count > 0 {
            self.request_backlog_turn(context, connection, remaining_write_count);
        }
    }

    pub(super) fn request_backlog_turn(&mut self, context: &Context, connection: ConnectionId, write_count: u32) {
        // The next tick decides whether it gets a block. Until then it must not overtake those that wait for theirs.
        let block = if self.turns.is_long_drain && write_count > MAX_RECENT_WRITE_COUNT {
            BlockState::Planned
        } else {
            BlockState::Unused
        };
        self.turns.push_upload(context, connection, Upload::Backlog { write_count, block });
    }

    pub(super) fn queue_writes(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        offer: Option<Offer>,
        is_granted: bool,
    ) {
        let Some(session) = context.sessions.get(&connection) else { return };
        let push_offer = |offer| self.admission.push_offer(connection, session, offer, is_granted);
        if let Err(error) = offer.ok_or(InvalidOffer::Corrupt).and_then(push_offer) {
            tracing::warn!(device = %session.peer.name, %error, "closing a connection whose offer is invalid");
            context.emit_effect(Effect::Close(connection));
        }
    }

    /// `block` is the one in which the newest writes of `connection` have arrived.
    pub(super) fn bundle_backlog(&mut self, context: &Context, connection: ConnectionId, block: Option<DecodedBlock>) {
        let (source, bundle_bytes) = (Source::Device(connection), context.config.archive.bundle_raw_bytes);
        let known_bytes = self.admission.queues.get_byte_count(source)
            + self.admission.bundler.sum_raw_bytes()
            + self.turns.get_status().write_count as usize * MIN_CHANGE_BYTES;
        // Writes that wait for their records are bundled later, and encoded again.
        let block = block.filter(|_| !self.admission.queues.has_record_gate());
        if self.has_drain_space && known_bytes >= bundle_bytes / MIN_BUNDLE_DIVISOR {
            self.admission.bundle_writes(context.now, source, if block.is_some() { usize::MAX } else { bundle_bytes });
            if let Some(block) = block {
                self.admission.bundler.attach_block(bundle_bytes, block);
            }
        }
    }

    /// Starts to encode the bundles that are due, and grants the turns that are.
    pub(super) fn advance_uploads(&mut self, context: &mut Context, roster: &Roster, replicator: &Replicator) {
        let expects_writes = !self.turns.is_empty() || !self.decoding_blocks.is_empty();
        while let Some(effect) = self.admission.bundler.close_due_bundle(context.now, expects_writes) {
            context.emit_effect(Effect::Store { epoch: roster.epoch(), effect });
        }
        self.turns.next_deadline = None;
        if !self.turns.has_waiting_uploads() {
            return;
        }
        let (bundler, queues) = (&self.admission.bundler, &self.admission.queues);
        // A bulk write that waits for space delays only its own device (rule B2).
        let can_advance = |source| self.admission.waiting.get(&source).is_none_or(|demand| !demand.is_bulk());
        let has_started = !self.is_in_startup_period(context.now);
        let has_capacity = self.unsealed.admits_backlogs(context.config.archive.bundle_raw_bytes)
            && self.decoding_blocks.len() < MAX_DECODING_BLOCKS
            && bundler.sum_encoded_bytes() < MAX_WAITING_ENCODED_BYTES
            && bundler.sum_raw_bytes() + queues.sum_granted_bytes(can_advance)
                < MAX_WAITING_BUNDLES * context.config.archive.bundle_raw_bytes;
        let is_ready = |connection, upload: &Upload, is_recent| match upload {
            Upload::Backlog { .. } => {
                has_started
                    && (has_capacity || is_recent)
                    && !self.decoding_blocks.contains_key(&connection)
                    && queues.get_granted_bytes(Source::Device(connection)) == 0
            }
            Upload::LargeWrite { .. } => true,
        };
        let queue_delay = replicator.rounds().estimate_queue_delay(context.now);
        while let Some((connection, upload, max_bytes)) =
            self.turns.start_due_turn(context, queue_delay, self.congestion.get_turn_period(), is_ready)
        {
            match upload {
                Upload::Backlog { .. } => {
                    roster.send_reply(context, connection, ClientReply::TurnGranted { max_bytes: max_bytes as u32 });
                }
                Upload::LargeWrite { byte_count } => self.admission.grants.push_request(connection, byte_count),
            }
        }
    }

    pub(super) fn send_receipts(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        connection: ConnectionId,
        receipts: Vec<Receipt>,
    ) {
        let is_busy = self.turns.has_waiting_uploads() || self.is_in_startup_period(context.now);
        let cost = context.get_link_cost(connection);
        let credit_bytes = self.congestion.compute_credit_bytes(cost, is_busy);
        // The offers of a slow device have slots, like a turn, and an answer takes most of a second.
        let has_slots = context.link.scheduler.get_service_frame().is_some()
            && context.find_holder(connection).is_some_and(|holder| context.link.costs.is_slow(holder));
        let credit_bytes = if has_slots { credit_bytes.max(SLOTTED_CREDIT_BYTES) } else { credit_bytes };
        roster.send_reply(context, connection, ClientReply::Saved { receipts, credit_bytes });
    }
}

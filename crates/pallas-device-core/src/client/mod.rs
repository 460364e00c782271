//! The part of a device that serves its apps.

mod access;
mod ages;
mod app_reads;
mod background;
mod custody;
mod deletions;
mod erasure;
mod following;
mod gaps;
mod held_attachments;
mod hidden_attachments;
mod legacy_server;
mod missing_writes;
mod observation;
mod output;
mod overlay;
mod page;
mod position_bounds;
mod preparation;
mod prepared_write;
mod progress;
mod provisional;
mod read_queue;
mod reads;
mod reconciliation;
mod release;
mod schemas;
mod site_space;
mod snapshots;
mod subscriber;
mod subscription_reads;
mod totals;
mod unexplained_edits;
mod uploads;
mod view;
mod writes;

use std::collections::{BTreeMap, VecDeque};

use pallas_codec::entry::WritePosition;
use pallas_wire::client_message::{ClientReply, ClientRequest, NEXT_WRITE_PRODUCER, SiteState};
use pallas_wire::compatibility::Release;
use pallas_wire::identity::{Peer, RevocationList};
use pallas_wire::ids::{BranchId, Epoch, get_branch_tag};
use pallas_wire::message::measure_client_bytes;
use pallas_wire::query::Selection;
use pallas_wire::time::Instant;
use rand::Rng;

use self::access::ReadAccess;
use self::ages::SubscriptionAges;
use self::app_reads::AppRead;
use self::background::BackgroundUploads;
use self::erasure::ErasurePoll;
use self::following::Following;
use self::held_attachments::HeldAttachments;
use self::legacy_server::LegacyServer;
use self::missing_writes::MissingWrites;
pub(crate) use self::observation::Observation;
use self::overlay::Overlay;
use self::position_bounds::{PositionBounds, ShownChanges};
pub use self::prepared_write::PreparedWrite;
use self::progress::UploadProgress;
pub(crate) use self::provisional::PendingEdits;
use self::provisional::Provisional;
pub use self::provisional::{BootTime, ConcurrentEdit, DeviceValue, PeerChange};
use self::reads::Reads;
use self::release::WriteRelease;
use self::schemas::Schemas;
use self::snapshots::Snapshots;
use self::subscription_reads::SubscriptionRead;
use self::totals::LocalTotals;
use self::unexplained_edits::HeldReceipts;
pub use self::uploads::PendingUpload;
use super::cache::{Cache, FirstReads};
use super::idempotency::IdempotencyKeys;
use super::outbox::Outbox;
use super::session::Session;
use super::subscriptions::Subscriptions;
use super::upload::Upload;
use super::{ClientError, DeviceStatus, Event, Read, ReadId, SubscriptionStatus};
use crate::block_jobs::{BlockJob, BlockResult, Outcome};
use crate::storage::{Storage, StorageError};

/// Drivers use it through [`crate::Device`]. It is public for the simulator's model of answers.
#[derive(Debug)]
pub struct Client {
    identity: Peer,
    access: ReadAccess,
    outbox: Outbox,
    pub(crate) background: BackgroundUploads,
    release: Option<WriteRelease>,
    missing_writes: MissingWrites,
    first_reads: FirstReads,
    position_bounds: PositionBounds,
    shown_changes: ShownChanges,
    cache: Cache,
    overlay: Overlay,
    pub(crate) idempotency_keys: IdempotencyKeys,
    session: Option<Session>,
    /// No server has been offered a write at or above this outbox index, except in the current session.
    offered_end_index: u64,
    reads: Reads,
    /// The pages that wait for an index, oldest first.
    unprepared_reads: VecDeque<(ReadId, Read)>,
    app_reads: BTreeMap<ReadId, AppRead>,
    subscriptions: Subscriptions,
    snapshots: Snapshots,
    held_attachments: HeldAttachments,
    subscription_reads: Vec<SubscriptionRead>,
    local_totals: VecDeque<LocalTotals>,
    following: Following,
    provisional: Provisional,
    held_receipts: HeldReceipts,
    pub(crate) ages: SubscriptionAges,
    progress: UploadProgress,
    /// The first index of the outbox when the last write was refused for lack of space.
    full_outbox_start: Option<u64>,
    is_last_write_too_large: bool,
    /// The release of the next session's server.
    pub server_release: Release,
    /// Set if the current session's server is of release 0.4.
    legacy_server: Option<LegacyServer>,
    erasure_poll: ErasurePoll,
    schemas: Schemas,
    pub events: VecDeque<Event>,
    /// Computed by [`Self::collect_requests`].
    pub next_deadline: Option<Instant>,
}

impl Client {
    pub fn load(identity: Peer, storage: &mut dyn Storage, rng: &mut impl Rng) -> Result<Self, StorageError> {
        let mut outbox = Outbox::load(storage, rng)?;
        let mut cache = Cache::load(storage, outbox.is_new, rng)?;
        outbox.load_contexts(storage, rng, cache.erased_position, |storage, key| {
            Ok(cache.load_entry(storage, key)?.marks.version)
        })?;
        Ok(Self {
            access: ReadAccess::load(storage, &mut cache, &identity)?,
            identity,
            server_release: Release::CURRENT,
            legacy_server: None,
            first_reads: FirstReads::load(storage, &mut cache)?,
            provisional: Provisional::load(storage, &cache, &outbox)?,
            cache,
            position_bounds: PositionBounds::load(storage, outbox.is_new)?,
            shown_changes: ShownChanges::default(),
            idempotency_keys: IdempotencyKeys::load(storage)?,
            offered_end_index: outbox.indexes().end,
            missing_writes: MissingWrites::load(storage, &outbox)?,
            background: BackgroundUploads::load(storage, &outbox)?,
            outbox,
            release: None,
            overlay: Overlay::default(),
            session: None,
            progress: UploadProgress::default(),
            full_outbox_start: None,
            is_last_write_too_large: false,
            erasure_poll: ErasurePoll::default(),
            schemas: Schemas::load(storage)?,
            reads: Reads::default(),
            unprepared_reads: VecDeque::new(),
            app_reads: BTreeMap::new(),
            subscriptions: Subscriptions::default(),
            snapshots: Snapshots::default(),
            held_attachments: HeldAttachments::load(storage)?,
            subscription_reads: Vec::new(),
            local_totals: VecDeque::new(),
            following: Following::default(),
            held_receipts: HeldReceipts::default(),
            ages: SubscriptionAges::load(storage)?,
            events: VecDeque::new(),
            next_deadline: None,
        })
    }

    pub fn set_subscription(
        &mut self,
        storage: &mut dyn Storage,
        name: &str,
        selection: Option<Selection>,
    ) -> Result<(), ClientError> {
        self.subscriptions.set_selection(storage, &mut self.cache, name, selection)
    }

    pub fn list_subscriptions(&self) -> Vec<SubscriptionStatus> {
        let mut statuses = self.cache.list_subscriptions(|slot| self.ages.get_age(slot));
        statuses.iter_mut().for_each(|status| status.attachments = self.held_attachments.get_status(&status.name));
        statuses
    }

    /// See [`crate::Device::get_branch_history`].
    pub fn get_branch_history(&self) -> (BranchId, WritePosition) {
        (self.outbox.get_branch(), self.position_bounds.earlier)
    }

    pub fn get_site_state(&self) -> Option<SiteState> {
        Some(self.session.as_ref()?.notice?.state)
    }

    pub fn get_status(&self) -> DeviceStatus {
        let (indexes, pending_indexes) = (self.outbox.indexes(), self.outbox.pending_indexes());
        DeviceStatus {
            site_state: self.get_site_state(),
            site_space: self.get_site_space(),
            saved_position: self.get_saved_position(),
            pending_write_count: pending_indexes.end - pending_indexes.start,
            background_upload_count: self.background.count_uploads() as u64,
            outbox_write_count: indexes.end - indexes.start,
            unreadable_write_count: self.outbox.unreadable_count,
            is_revoked: self.access.is_revoked(),
            is_outbox_full: self.full_outbox_start == Some(indexes.start),
            is_upload_stalled: self.progress.is_stalled,
            is_waiting_for_space: self.is_waiting_for_space(),
            is_last_write_too_large: self.is_last_write_too_large,
            ..DeviceStatus::default()
        }
    }

    /// Ends the current session, and starts one with the server of `epoch` if there is one.
    pub fn replace_session(&mut self, storage: &mut dyn Storage, epoch: Option<Epoch>) -> Result<(), StorageError> {
        if let Some(session) = self.session.take() {
            self.offered_end_index = self.offered_end_index.max(session.upload.get_offered_end_index());
        }
        self.legacy_server = (self.server_release < Release::V0_5).then(LegacyServer::default);
        self.release = None;
        self.abandon_reads(storage)?;
        self.subscriptions.end_session();
        self.schemas.end_session();
        (self.following, self.held_receipts) = Default::default();
        let Some(epoch) = epoch else { return Ok(()) };
        // A forced recovery may have dropped writes that the cache includes, and reuses their positions.
        if self.outbox.set_generation(storage, epoch)? {
            self.cache.clear_entries(storage)?;
            self.position_bounds.start_generation(storage)?;
            self.shown_changes = ShownChanges::default();
            self.provisional.start_generation(storage, &self.outbox)?;
            self.schemas.start_generation(storage)?;
            hidden_attachments::clear_retained_deletions(storage)?;
            self.missing_writes = MissingWrites::start_generation(storage, &self.outbox)?;
            self.overlay = Overlay::default();
        }
        let mut upload = Upload::new(&self.outbox, self.offered_end_index);
        upload.content.is_declined = self.legacy_server.is_some();
        self.session = Some(Session::new(upload));
        Ok(())
    }

    pub fn handle_reply(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        reply: ClientReply,
    ) -> Result<(), StorageError> {
        let Some(reply) = self.hold_receipts(storage, reply)? else { return Ok(()) };
        self.apply_reply(now, storage, reply)?;
        let saved_position = self.get_saved_position();
        if saved_position.0 > 0 || self.get_site_state() == Some(SiteState::Serving) {
            self.position_bounds.raise_bound(storage, saved_position)?;
        }
        Ok(())
    }

    fn apply_reply(&mut self, now: Instant, storage: &mut dyn Storage, reply: ClientReply) -> Result<(), StorageError> {
        let Some(session) = &mut self.session else { return Ok(()) };
        // A revocation can be lost with its server before it is committed. The next server then serves the device.
        if !session.is_revoked
            && matches!(
                reply,
                ClientReply::Saved { .. } | ClientReply::Read { result: Ok(_), .. } | ClientReply::Snapshot(..)
            )
        {
            self.access.set_revoked_key(storage, &mut self.cache, None)?;
        }
        let mut saved_receipts = Vec::new();
        match reply {
            ClientReply::Notice(notice) => {
                session.handle_notice(notice);
                return self.record_erased_position(storage, notice);
            }
            ClientReply::AskKnownErasures(write_id) => {
                let known = match self.outbox.producers.find_index(write_id) {
                    Some(index) if self.outbox.indexes().contains(&index) => {
                        self.outbox.read_envelope(storage, index)?.context.known_marker
                    }
                    _ => self.outbox.create_context().known_marker.filter(|_| write_id.producer == NEXT_WRITE_PRODUCER),
                };
                session.requests.push(match known {
                    Some(known) if get_branch_tag(known.branch) != 0 => {
                        ClientRequest::TaggedKnownErasures { write_id, known }
                    }
                    _ => ClientRequest::KnownErasures { write_id, known: known.map(Into::into) },
                });
            }
            ClientReply::SharedPosition(shared) => {
                if let Some(server) = &mut self.legacy_server {
                    server.record_shared_position(shared);
                }
            }
            // The relay handles it.
            ClientReply::Custody(_) => {}
            ClientReply::SchemasChanged(position) => self.schemas.record_announcement(position),
            ClientReply::SalvagePending => self.missing_writes.record_pending_salvage(),
            ClientReply::StoreTagShared(store_tag) => self.outbox.replace_store_tag(storage, store_tag)?,
            ClientReply::AskUntaggedProducers(store_tag) => {
                session.requests.push(ClientRequest::UntaggedProducers(self.outbox.producers.list_untagged(store_tag)))
            }
            ClientReply::Revoked => {
                session.is_revoked = true;
                return self.record_revocation(storage);
            }
            ClientReply::Credit { .. } => session.upload.handle_grant(),
            ClientReply::PrepareBlock { max_bytes } => {
                session.upload.prepare_block(storage, &self.outbox, max_bytes)?
            }
            ClientReply::TurnGranted { max_bytes } => session.upload.handle_turn_grant(max_bytes),
            ClientReply::ContentTurnGranted { max_bytes } => session.upload.content.handle_grant(max_bytes),
            ClientReply::ContentPlaced(chunk_ids) => session.upload.content.handle_placement(chunk_ids),
            ClientReply::ContentDeclined => session.upload.content.is_declined = true,
            ClientReply::SetPace { number, pace } => session.gate.set_pace(number, pace),
            ClientReply::Logged { receipts } => {
                self.missing_writes.record_receipts(storage, &receipts)?;
                saved_receipts = session.upload.handle_receipts(storage, &mut self.outbox, receipts)?;
                session.upload.finish_inquiry();
            }
            ClientReply::Saved { receipts, credit_bytes } => {
                saved_receipts = session.upload.handle_receipts(storage, &mut self.outbox, receipts)?;
                session.upload.credit_bytes = credit_bytes;
            }
            ClientReply::Snapshot(read_id, reply) => {
                return self.handle_snapshot_reply(now, storage, ReadId(read_id), reply);
            }
            ClientReply::Frame(frame) => return self.handle_frame(now, storage, frame),
            ClientReply::Read { read_id, result } => {
                session.gate.record_answer(|| measure_client_bytes(&result));
                session.raise_saved_position(result.as_ref().map(|read| read.answer.position).unwrap_or_default());
                return self.handle_read_reply(now, storage, ReadId(read_id), result);
            }
        }
        for receipt in saved_receipts {
            session.raise_saved_position(receipt.position);
            self.events.push_back(Event::Saved(receipt));
        }
        Ok(())
    }

    /// Stops waiting for released writes that the log lacks, because a recovery order has given them up.
    pub fn accept_lost_writes(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        self.missing_writes.clear_writes(storage)
    }

    /// Takes note if the register's `revocations` name this device.
    pub fn check_revocations(
        &mut self,
        storage: &mut dyn Storage,
        revocations: &RevocationList,
    ) -> Result<(), StorageError> {
        self.remove_revoked_peer_writes(storage, revocations)?;
        if revocations.is_revoked(&self.identity) { self.record_revocation(storage) } else { Ok(()) }
    }

    fn record_revocation(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        self.overlay = Overlay::default();
        self.access.set_revoked_key(storage, &mut self.cache, Some(self.identity.key))
    }

    /// Returns the requests for the current session's server.
    pub fn collect_requests(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
    ) -> Result<Vec<ClientRequest>, StorageError> {
        let has_unprepared_read = self.continue_preparation(now, storage)?;
        self.update_follows(now, storage)?;
        let read_deadline = self.expire_reads(now, storage)?;
        let subscription_read_deadline = self.finish_subscription_reads(now, storage)?;
        let has_local_totals = self.continue_local_totals(storage)?;
        self.end_replaced_uploads(storage)?;
        let release_deadline = self.release_sealed_writes(storage)?.then_some(now);
        self.advance_background_uploads(storage)?;
        self.send_content(storage)?;
        self.start_due_purge(storage)?;
        let poll_deadline = self.poll_subscriptions(now, storage)?;
        self.update_ages(now, storage)?;
        self.update_peer_writes(storage)?;
        let inquiry_deadline = self.missing_writes.poll_inquiry(now, storage, &mut self.session)?;
        let is_serving = self.session.as_ref().is_some_and(Session::is_serving);
        let stall_deadline =
            self.progress.record_oldest_write(now, self.outbox.pending_indexes().next().filter(|_| is_serving));
        self.next_deadline = [read_deadline, stall_deadline, release_deadline, poll_deadline, self.poll_erasures(now)]
            .into_iter()
            .flatten()
            .chain(inquiry_deadline)
            .chain(self.poll_schemas(now))
            .chain((has_unprepared_read || has_local_totals || self.cache.is_scanning()).then_some(now))
            .chain(subscription_read_deadline)
            .min();

        self.cache.evictions.store_needed(storage, |key, snapshot| {
            self.outbox.keys.find_by_key(key, 0).next().is_some_and(|index| index < snapshot.outbox_end_index)
        })?;
        self.outbox.trim_memory();
        // No power loss may bring back a state that is older than an answer (rule W5).
        if self.events.iter().any(|event| matches!(event, Event::ReadFinished { result: Ok(_), .. })) {
            storage.sync_superseding_changes();
        }
        let answers = self.events.iter().filter_map(|event| match event {
            Event::ReadFinished { result: Ok(output), .. } => Some(&output.shown_versions),
            _ => None,
        });
        self.first_reads.record_answers(storage, &mut self.cache, answers)?;
        let is_watching = self.needs_saved_notice();
        let Some(session) = &mut self.session else { return Ok(Vec::new()) };
        let is_upload_due = session.gate.get_next_exchange_time() <= now || session.upload.has_grant();
        if session.is_serving() {
            while is_upload_due && let Some(request) = session.upload.poll_request(storage, &self.outbox)? {
                session.requests.push(request);
            }
            self.outbox.record_offers(storage, session.upload.get_claimed_end_index())?;
            if is_watching {
                session.watch_next_saved_write();
            }
        }
        self.reads.queue.update_requests(&mut session.requests);
        let has_unoffered_writes = session.upload.next_index() < self.outbox.indexes().end;
        let (mut requests, deadline) = session.take_due_requests(now, !is_upload_due && has_unoffered_writes);
        requests.extend(self.following.receipt.take().map(ClientRequest::FrameReceived));
        self.reads.queue.record_transmission(now, &requests);
        self.next_deadline = self.next_deadline.into_iter().chain(deadline).min();
        if let Some(server) = &mut self.legacy_server {
            requests = server.convert_requests(requests, self.outbox.get_branch());
        }
        Ok(requests)
    }

    pub fn take_block_job(&mut self) -> Option<BlockJob> {
        self.session.as_mut()?.upload.block_job.take().or_else(|| self.snapshots.job.take())
    }

    pub fn handle_block_result(&mut self, BlockResult(outcome): BlockResult) {
        match (outcome, &mut self.session) {
            (Outcome::Encoded(encoded), Some(session)) => {
                session.requests.extend(session.upload.handle_encoded_block(encoded))
            }
            (Outcome::Encoded(_), None) => {}
            (Outcome::Decoded(encoded, page), _) => self.handle_decoded_page(&encoded, page),
        }
    }

    fn get_saved_position(&self) -> WritePosition {
        self.session.as_ref().map(|session| session.saved_position).unwrap_or_default()
    }
}

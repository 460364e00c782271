//! Fetches the writes of absent authors from the devices that carry copies of them (rules P5 and P6).
//!
//! The writes of one turn enter admission under a connection id of their own, as an offer of their author.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use pallas_codec::entry::{ProducerId, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_codec::key_wrapping::SitePublicKey;
use pallas_codec::signing::PublicKey;
use pallas_wire::client_message::ClientReply;
use pallas_wire::envelope::Envelope;
use pallas_wire::identity::{Peer, RevocationList, Role};
use pallas_wire::ids::{BranchId, ConnectionId};
use pallas_wire::register::RegisterValue;
use pallas_wire::relay::{
    AuthoredCopies, CarriedRange, CarriedRanges, CopyCursor, CopyOrigin, CustodyReply, CustodyRequest, EnrolmentProof,
};
use pallas_wire::simulation::Mutation;
use pallas_wire::time::Instant;
use pallas_wire::write::Receipt;

use super::admission::Offer;
use super::upload_turns::get_max_backlog_bytes;
use super::{Service, find_receipts};
use crate::context::{Context, Session};
use crate::effect::LookupPurpose;
use crate::link::{Class, Flow, Transfer, TurnId};
use crate::membership::roster::Roster;

const SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// A connected author delivers its writes itself, unless none of a producer has arrived for this long.
const AUTHOR_TIMEOUT: Duration = Duration::from_secs(30);
/// The limit on the wait for a carrier's answer, and again on that for the admission of its writes.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// A carrier must read its copies before it can send them.
const MAX_PREPARATION_DELAY: Duration = Duration::from_secs(1);
const MAX_DELIVERY_COUNT: usize = 8;
/// The copies of a turn are verified and decrypted on the server's main thread, at 0.2 ms each.
const MAX_TURN_BYTES: u64 = 32 << 10;
/// The limit on the producers whose progress is remembered.
const MAX_WATCHED_PRODUCER_COUNT: usize = 1 << 16;

/// What the leadership knows, and custody needs.
pub struct CustodyContext<'a> {
    roster: &'a Roster,
    genesis: Hash,
    revocations: &'a RevocationList,
    sealed_position: WritePosition,
}

impl<'a> CustodyContext<'a> {
    /// `revocations` include those that `committed` does not have yet.
    pub fn new(roster: &'a Roster, committed: &RegisterValue, revocations: &'a RevocationList) -> Self {
        Self {
            roster,
            genesis: committed.membership.genesis,
            revocations,
            sealed_position: committed.archive.sealed.write,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RangeState {
    /// The log lacks the last write. It is not fetched before this time.
    Unlogged(Instant),
    /// The carrier has failed to supply the write with this sequence, so the range waits for others to supply that.
    Failed(u64),
    AwaitingReceipt,
    /// This position covers the range.
    Logged(WritePosition),
}

#[derive(Debug)]
enum DeliveryState {
    Requested { turn: Option<TurnId> },
    Queued { source: ConnectionId, author: Box<Peer>, last_id: WriteId },
}

#[derive(Debug)]
struct Delivery {
    cursor: CopyCursor,
    deadline: Instant,
    state: DeliveryState,
}

#[derive(Debug, Default)]
pub struct Custody {
    inventories: BTreeMap<ConnectionId, Vec<(CarriedRange, RangeState)>>,
    /// At most one for each carrier, and one for each producer.
    deliveries: BTreeMap<ConnectionId, Delivery>,
    /// For each producer of a connected author: its first missing sequence, and since when that is missing.
    author_progress: HashMap<ProducerId, (u64, Instant)>,
    /// The authors whose background uploads need no carrier while they are connected.
    uploading_connections: BTreeSet<ConnectionId>,
    /// For the copy of each upload, the last sequence that is known to have had an effect. Only the next is fetched.
    effective_sequences: HashMap<ProducerId, u64>,
    source_count: u64,
    pub next_deadline: Option<Instant>,
}

impl Custody {
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.inventories.remove(&connection);
        self.uploading_connections.remove(&connection);
        if let Some(Delivery { deadline, state: DeliveryState::Requested { .. }, .. }) =
            self.deliveries.get_mut(&connection)
        {
            *deadline = Instant::default();
        }
    }

    /// Returns whether `write_id` belongs to the copy of an upload that must not continue now (rule P8).
    fn is_upload_held(&self, context: &Context, author: PublicKey, write_id: WriteId) -> bool {
        let mut sessions = self.uploading_connections.iter().filter_map(|connection| context.sessions.get(connection));
        write_id.producer.is_upload_copy()
            && (write_id.sequence > 1 + self.effective_sequences.get(&write_id.producer).unwrap_or(&0)
                || sessions.any(|session| session.peer.key == author))
    }

    /// Gives `state` to the unlogged ranges of `carrier` that have the write of `cursor`.
    fn set_range_state(&mut self, carrier: ConnectionId, cursor: CopyCursor, state: RangeState) {
        for (range, current) in self.inventories.get_mut(&carrier).into_iter().flatten() {
            if range.author == cursor.author
                && range.contains_write(cursor.write_id)
                && matches!(current, RangeState::Unlogged(_) | RangeState::Failed(_))
            {
                *current = state;
            }
        }
    }
}

impl Service {
    pub fn handle_custody_request(
        &mut self,
        context: &mut Context,
        site: &CustodyContext,
        connection: ConnectionId,
        request: CustodyRequest,
        find_shared_position: impl Fn(BranchId) -> WritePosition,
    ) {
        match request {
            CustodyRequest::RequestProof => {
                let Some(session) = context.sessions.get(&connection) else { return };
                let config = &context.config;
                let initial_key = SitePublicKey::derive(config.keyring.get_initial_key());
                let proof = EnrolmentProof::sign(
                    session.peer.key,
                    site.genesis,
                    initial_key,
                    context.chain.clone(),
                    &config.signing_key,
                );
                return site.roster.send_reply(
                    context,
                    connection,
                    ClientReply::Custody(CustodyReply::Proof(proof.into())),
                );
            }
            CustodyRequest::Inventory(CarriedRanges(ranges)) => {
                let ranges = ranges.into_iter().map(|range| (range, RangeState::Unlogged(context.now)));
                self.custody.inventories.insert(connection, ranges.collect());
            }
            CustodyRequest::SetUploading(true) => _ = self.custody.uploading_connections.insert(connection),
            CustodyRequest::SetUploading(false) => {
                self.custody.uploading_connections.remove(&connection);
                // The author's last completion gets the time to enter the log.
                self.custody.author_progress.retain(|producer, _| !producer.is_upload_copy());
            }
            CustodyRequest::Deliver(copies) => {
                let Some(&Delivery { cursor, state: DeliveryState::Requested { turn }, .. }) =
                    self.custody.deliveries.get(&connection)
                else {
                    return;
                };
                turn.into_iter().for_each(|turn| context.link.scheduler.finish_turn(context.now, turn));
                self.custody.deliveries.remove(&connection);
                if self.custody.is_upload_held(context, cursor.author, cursor.write_id) {
                    return;
                }
                match self.queue_copies(context, site, cursor, &copies, find_shared_position) {
                    Some(state) => {
                        let deadline = context.now + DELIVERY_TIMEOUT;
                        self.custody.deliveries.insert(connection, Delivery { cursor, deadline, state });
                    }
                    None => {
                        self.custody.set_range_state(connection, cursor, RangeState::Failed(cursor.write_id.sequence))
                    }
                }
            }
        }
        self.custody.next_deadline = Some(context.now);
    }

    /// Offers the writes of `copies` that continue the log. Returns `None` if there is none, or its author may not write.
    fn queue_copies(
        &mut self,
        context: &mut Context,
        site: &CustodyContext,
        cursor: CopyCursor,
        copies: &AuthoredCopies,
        find_shared_position: impl Fn(BranchId) -> WritePosition,
    ) -> Option<DeliveryState> {
        let author = context.config.site.verify_role(&copies.chain, Role::Device).ok()?;
        if author.key != cursor.author || self.is_author_refused(site, &author) {
            return None;
        }
        let mut session = Session::new(author);
        let envelopes = self.decrypt_next_writes(context, site, cursor, copies, &mut session);
        let last_id = envelopes.last()?.write.id;
        if is_superseded(context, &session) {
            return None;
        }
        // Drivers count their ids up from 0.
        self.custody.source_count += 1;
        let source = ConnectionId(u64::MAX - self.custody.source_count);
        self.record_enrolment(&session.peer, session.member_key);
        // A carrier cannot know that the author's outbox starts here, so it never gets the waiver of a forced recovery.
        let offer = Offer::new(envelopes, false, site.roster.epoch().branch(), find_shared_position);
        if let Err(error) = self.admission.push_offer(source, &session, offer, true) {
            tracing::warn!(device = %session.peer.name, %error, "refusing the copies of a device's writes");
            self.admission.remove_connection(source);
            return None;
        }
        self.bundle_backlog(context, source, None);
        Some(DeliveryState::Queued { source, author: session.peer.into(), last_id })
    }

    /// Returns the envelopes up to the first copy that is invalid or out of order, and sets the member key of `author`.
    fn decrypt_next_writes(
        &self,
        context: &Context,
        site: &CustodyContext,
        cursor: CopyCursor,
        AuthoredCopies { chain, copies }: &AuthoredCopies,
        author: &mut Session,
    ) -> Vec<Envelope> {
        let (origin, producers) = (CopyOrigin { genesis: site.genesis, chain }, &self.admission.producers);
        let own_copies = copies.iter().take_while(|copy| copy.header.first.producer == cursor.write_id.producer);
        let (mut envelopes, mut raw_bytes) = (Vec::<Envelope>::new(), 0);
        for content in own_copies.map_while(|copy| copy.decrypt(origin, &context.config.keyring)) {
            let member_key = content.member_key_proof.and_then(|proof| proof.verify(author.peer.key));
            author.member_key = member_key.unwrap_or(author.peer.key);
            for envelope in content.envelopes {
                let previous_id = envelopes.last().map(|previous| previous.write.id);
                let write = &envelope.write;
                if previous_id.map_or_else(|| producers.is_next(write), |id| write.predecessor() == Some(id)) {
                    raw_bytes += write.size_bytes();
                    envelopes.push(envelope);
                }
            }
            if raw_bytes >= context.config.archive.bundle_raw_bytes
                || cursor.write_id.producer.is_upload_copy() && !envelopes.is_empty()
            {
                break;
            }
        }
        envelopes
    }

    fn is_author_refused(&self, site: &CustodyContext, author: &Peer) -> bool {
        site.revocations.is_revoked(author) || self.is_enrolment_refused(site.revocations, author)
    }

    /// Records where the log has the last writes of the ranges of `carrier`. A rejected write ends the copy of an upload.
    pub(super) fn record_carried_receipts(
        &mut self,
        carrier: ConnectionId,
        write_ids: &[WriteId],
        receipts: &[Receipt],
    ) {
        let positions = HashMap::<_, _>::from_iter(receipts.iter().map(|receipt| (receipt.write_id, receipt.position)));
        let mut rejection_positions = HashMap::new();
        for receipt in receipts.iter().filter(|receipt| receipt.write_id.producer.is_upload_copy()) {
            if receipt.outcome.is_effective() {
                self.custody.effective_sequences.insert(receipt.write_id.producer, receipt.write_id.sequence);
                self.custody.next_deadline = Some(Instant::default());
            } else {
                rejection_positions.insert(receipt.write_id.producer, receipt.position);
            }
        }
        for (range, state) in self.custody.inventories.get_mut(&carrier).into_iter().flatten() {
            if let Some(&position) = rejection_positions.get(&range.first.producer) {
                *state = RangeState::Logged(position);
            } else if *state == RangeState::AwaitingReceipt && write_ids.contains(&range.get_last_id()) {
                // A write that is admitted and not yet applied has no receipt.
                *state =
                    RangeState::Logged(positions.get(&range.get_last_id()).copied().unwrap_or(self.log.end().write));
                self.custody.next_deadline = Some(Instant::default());
            }
        }
    }

    /// Ends the deliveries that are over, and at intervals releases and fetches copies. It must precede each batch, so
    /// that none has a write of an author who has been revoked since its delivery.
    pub fn advance_custody(&mut self, context: &mut Context, site: &CustodyContext) {
        let now = context.now;
        for (carrier, mut delivery) in std::mem::take(&mut self.custody.deliveries) {
            if self.continue_delivery(context, site, carrier, &mut delivery) {
                self.custody.deliveries.insert(carrier, delivery);
            } else {
                self.custody.next_deadline = Some(now);
            }
        }
        if self.custody.next_deadline.is_none_or(|deadline| now < deadline) {
            return;
        }
        self.custody.inventories.retain(|_, ranges| !ranges.is_empty());
        let has_work = !self.custody.inventories.is_empty() || !self.custody.deliveries.is_empty();
        self.custody.next_deadline = has_work.then(|| now + SCAN_INTERVAL);
        if !self.needs_whole_link(now) {
            self.release_sealed_ranges(context, site);
            self.fetch_copies(context, site);
        }
    }

    /// Returns false once `delivery` is over.
    fn continue_delivery(
        &mut self,
        context: &mut Context,
        site: &CustodyContext,
        carrier: ConnectionId,
        delivery: &mut Delivery,
    ) -> bool {
        let (now, scheduler) = (context.now, &mut context.link.scheduler);
        let is_late = delivery.deadline <= now;
        match &mut delivery.state {
            DeliveryState::Requested { turn } => {
                let late_turn =
                    turn.take_if(|turn| is_late || now > scheduler.get_deadline(*turn) + MAX_PREPARATION_DELAY);
                late_turn.into_iter().for_each(|turn| scheduler.cancel_turn(now, turn));
            }
            DeliveryState::Queued { source, author, .. } if self.is_author_refused(site, author) => {
                self.revoke_connection(*source);
                return false;
            }
            DeliveryState::Queued { source, last_id, .. } => {
                // A bundle keeps the writes of a removed source, which a revocation could then no longer stop.
                let is_bundled = self.admission.has_bundle() || !self.admission.bundler.is_empty();
                if self.admission.producers.has_reached(*last_id) {
                    self.admission.remove_connection(*source);
                    return false;
                } else if !is_late || is_bundled {
                    return true;
                }
                self.admission.remove_connection(*source);
            }
        }
        if is_late {
            let (cursor, state) = (delivery.cursor, RangeState::Unlogged(now + DELIVERY_TIMEOUT));
            self.custody.set_range_state(carrier, cursor, state);
        }
        !is_late
    }

    fn release_sealed_ranges(&mut self, context: &mut Context, site: &CustodyContext) {
        for (&carrier, ranges) in &mut self.custody.inventories {
            let mut write_ids = Vec::new();
            for (range, state) in ranges.iter_mut() {
                let (producer, producers) = (range.first.producer, &self.admission.producers);
                let logged_sequence = producers.get_next_id(producer).sequence - 1;
                if !matches!(state, RangeState::Unlogged(_) | RangeState::Failed(_)) {
                    continue;
                } else if producers.has_reached(range.get_last_id()) {
                    *state = RangeState::AwaitingReceipt;
                    write_ids.push(range.get_last_id());
                } else if producer.is_upload_copy()
                    && logged_sequence > *self.custody.effective_sequences.get(&producer).unwrap_or(&0)
                {
                    write_ids.push(WriteId { producer, sequence: logged_sequence });
                }
            }
            if !write_ids.is_empty() {
                find_receipts(context, site.roster, write_ids, LookupPurpose::Custody(carrier));
            }
            let is_sealed = |position| position <= site.sealed_position || Mutation::ReleaseUnsealedCopy.is_enabled();
            let sealed = ranges
                .extract_if(.., |(_, state)| matches!(*state, RangeState::Logged(position) if is_sealed(position)));
            let sealed = CarriedRanges::from_iter(sealed.map(|(range, _)| range));
            if !sealed.0.is_empty() {
                site.roster.send_reply(context, carrier, ClientReply::Custody(CustodyReply::Sealed(sealed)));
            }
        }
    }

    fn fetch_copies(&mut self, context: &mut Context, site: &CustodyContext) {
        for (carrier, cursor) in self.list_due_cursors(context, site) {
            let custody = &mut self.custody;
            let is_fetched = |delivery: &Delivery| delivery.cursor.write_id.producer == cursor.write_id.producer;
            if custody.deliveries.len() >= MAX_DELIVERY_COUNT
                || custody.deliveries.contains_key(&carrier)
                || custody.deliveries.values().any(is_fetched)
            {
                continue;
            }
            let Some(holder) = context.find_holder(carrier) else { continue };
            let grant = match context.link.poll_grant(context.now, Transfer::new(Flow::Upload, Class::Backlog, holder))
            {
                Ok(grant) => grant,
                Err(retry_time) => return custody.next_deadline = custody.next_deadline.min(Some(retry_time)),
            };
            let max_bytes = grant.max_bytes.min(get_max_backlog_bytes(context, holder)).min(MAX_TURN_BYTES);
            let state = DeliveryState::Requested { turn: Some(context.link.start_turn(context.now, grant, max_bytes)) };
            custody.deliveries.insert(carrier, Delivery { cursor, deadline: context.now + DELIVERY_TIMEOUT, state });
            let reply = CustodyReply::Fetch { cursor, max_bytes: max_bytes as u32 };
            site.roster.send_reply(context, carrier, ClientReply::Custody(reply));
        }
    }

    /// Lists the carried writes that could enter the log next, and whose authors have had their chance.
    fn list_due_cursors(&mut self, context: &Context, site: &CustodyContext) -> Vec<(ConnectionId, CopyCursor)> {
        let (now, producers) = (context.now, &self.admission.producers);
        let Custody { inventories, author_progress, effective_sequences, .. } = &mut self.custody;
        if author_progress.len().max(effective_sequences.len()) > MAX_WATCHED_PRODUCER_COUNT {
            author_progress.clear();
            effective_sequences.clear();
        }
        let connected_keys = BTreeSet::from_iter(context.sessions.values().map(|session| session.peer.key));
        let mut cursors = Vec::new();
        for (&carrier, ranges) in inventories.iter().filter(|&(&carrier, _)| site.roster.is_in_use(carrier)) {
            for (range, state) in ranges {
                let write_id = producers.get_next_id(range.first.producer);
                let is_ready = match *state {
                    RangeState::Unlogged(retry_time) => retry_time <= now,
                    RangeState::Failed(sequence) => sequence != write_id.sequence,
                    RangeState::AwaitingReceipt | RangeState::Logged(_) => false,
                };
                // After a forced recovery, the log may start a producer at any sequence.
                let has_predecessor =
                    write_id.sequence > 1 || range.predecessor.is_none_or(|id| producers.has_reached(id));
                if !is_ready || !range.contains_write(write_id) || !has_predecessor {
                    continue;
                }
                if connected_keys.contains(&range.author) {
                    let progress = author_progress.entry(write_id.producer).or_insert((0, now));
                    if progress.0 != write_id.sequence {
                        *progress = (write_id.sequence, now);
                    }
                    if now - progress.1 < AUTHOR_TIMEOUT {
                        continue;
                    }
                }
                cursors.push((carrier, CopyCursor { author: range.author, write_id }));
            }
        }
        cursors.retain(|(_, cursor)| !self.custody.is_upload_held(context, cursor.author, cursor.write_id));
        cursors
    }
}

/// Returns whether the author's store is known to have a later credential, under which the writes may have other outcomes.
fn is_superseded(context: &Context, author: &Session) -> bool {
    let sessions = context.sessions.values().filter(|session| session.member_key == author.member_key);
    let connected_keys = Vec::from_iter(sessions.map(|session| session.peer.key));
    if !connected_keys.is_empty() {
        return !connected_keys.contains(&author.peer.key);
    }
    // The recorded credentials may be older than the copy, unless that has the store's first.
    author.member_key == author.peer.key && context.presence.has_replaced_credential(author.member_key)
}

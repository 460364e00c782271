//! Deciding which offered writes enter the log, and in which order (rule W2).

mod bulk_shares;
mod chunks;
mod content;
mod offers;
mod returning_outboxes;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use pallas_codec::entry::WriteId;
use pallas_model::erasure::ErasureIndex;
use pallas_wire::client_message::NEXT_WRITE_PRODUCER;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::erasure::is_marker_write;
use pallas_wire::ids::ConnectionId;
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::untagged_producers::UntaggedProducers;
use pallas_wire::write::{AdmittedWrite, Receipt};

use self::bulk_shares::BulkShares;
pub use self::bulk_shares::compute_bulk_share;
use self::chunks::{Chunks, LargeWrite};
use self::content::ContentIntake;
pub use self::offers::{InvalidOffer, Offer};
use self::returning_outboxes::ReturningOutboxes;
use super::allowance::{Allowance, Demand};
use super::bundler::Bundler;
use super::credit::Grants;
use super::enrolment::Enrolments;
use super::erasure_gate::{ErasureGate, Knowledge};
use super::informed_outboxes::InformedOutboxes;
use super::legacy_devices::LegacyDevices;
use super::offer_queue::{OfferQueues, OfferedWrite, TURN_BYTES};
use super::producer_owners::ProducerOwners;
use super::producer_table::ProducerTable;
use super::recent_deletions::RecentDeletions;
use super::shared_tags::SharedTags;
use crate::effect::Source;
use crate::tail::{Chunk, encode_large_write};

/// A batch ends with the turn that reaches this size. Its fragments then take about 12 ms of a 50 Mbit/s link.
const MAX_BATCH_BYTES: usize = 64 << 10;

/// After this many batches without another write, the chunks of a large write no longer wait for paced rounds.
const MIN_CHUNK_ONLY_BATCHES: usize = 8;

/// The contents of the next batch.
#[derive(Debug, Default)]
pub struct Selection {
    pub chunk: Option<Chunk>,
    /// The writes that enter the log if `chunk` is the last.
    pub chunked_writes: Vec<AdmittedWrite>,
    pub writes: Vec<AdmittedWrite>,
    /// The most that the writes which enter the log with this batch add to a segment.
    pub segment_bytes: u64,
    /// Offered writes that the record store has applied before.
    pub duplicates: BTreeMap<Source, Vec<OfferedWrite>>,
}

#[derive(Debug)]
pub struct Admission {
    pub producers: ProducerTable,
    pub shared_tags: SharedTags,
    producer_owners: ProducerOwners,
    pub legacy_devices: LegacyDevices,
    /// The committed level of the site, which bounds what a batch may store.
    pub format_level: FormatLevel,
    /// The queued writes of the server for which offered writes wait.
    queued_prerequisites: BTreeSet<WriteId>,
    pub enrolments: Enrolments,
    pub queues: OfferQueues,
    pub grants: Grants,
    pub content: ContentIntake,
    bulk_shares: BulkShares,
    pub bundler: Bundler,
    pub erasures: ErasureGate,
    pub informed_outboxes: InformedOutboxes,
    pub returning_outboxes: ReturningOutboxes,
    large_write: Option<LargeWrite>,
    /// The bundle whose chunks are being added to batches. It excludes a large write.
    bundle: Option<(Chunks, Vec<(Source, OfferedWrite)>)>,
    /// The sources that get the receipt of each write that is admitted and not yet applied.
    receipt_sources: HashMap<WriteId, Vec<Source>>,
    /// The sources whose next write did not fit.
    pub waiting: BTreeMap<Source, Demand>,
    /// Whether a forced recovery may have left gaps in the producers' sequences.
    pub may_have_gaps: bool,
    /// Whether outboxes wait for their predecessors all the same, because salvage is about to supply them.
    defers_waivers: bool,
    recent_deletions: RecentDeletions,
    is_backlogged: bool,
    /// The number of consecutive batches, up to the last, that held only a chunk.
    chunk_only_count: usize,
}

impl Admission {
    pub fn new(last_writes: &[WriteId], erasures: ErasureIndex, may_have_gaps: bool) -> Self {
        Self {
            producers: ProducerTable::new(last_writes),
            shared_tags: SharedTags::new(last_writes),
            producer_owners: ProducerOwners::default(),
            legacy_devices: LegacyDevices::new(last_writes),
            format_level: FormatLevel::V0_4,
            queued_prerequisites: BTreeSet::new(),
            enrolments: Enrolments::default(),
            queues: OfferQueues::default(),
            grants: Grants::default(),
            content: ContentIntake::default(),
            bulk_shares: BulkShares::default(),
            bundler: Bundler::default(),
            bundle: None,
            erasures: ErasureGate::new(erasures),
            informed_outboxes: InformedOutboxes::default(),
            returning_outboxes: ReturningOutboxes::default(),
            large_write: None,
            receipt_sources: HashMap::new(),
            waiting: BTreeMap::new(),
            may_have_gaps,
            defers_waivers: false,
            recent_deletions: RecentDeletions::default(),
            is_backlogged: false,
            chunk_only_count: 0,
        }
    }

    /// Records that the site has another branch, whose writes leave gaps in the producers' sequences.
    pub fn allow_gaps(&mut self, defers_waivers: bool) {
        if (self.may_have_gaps, self.defers_waivers) != (true, defers_waivers) {
            (self.may_have_gaps, self.defers_waivers) = (true, defers_waivers);
            self.queues.schedule_all();
        }
    }

    /// Sets whether the writes wait that devices have accepted in another branch.
    pub fn hold_returning_outboxes(&mut self, is_held: bool) {
        if std::mem::replace(&mut self.returning_outboxes.is_held, is_held) && !is_held {
            self.queues.schedule_all();
        }
    }

    /// Must not be called between the start of a salvage plan and the admission of its writes.
    pub fn forget_applied_deletions(&mut self) {
        self.erasures.planned_position = self.erasures.erased_position;
        self.recent_deletions.retain_writes(|write_id| self.receipt_sources.contains_key(write_id));
        self.informed_outboxes.retain_writes(|write_id| self.receipt_sources.contains_key(write_id));
    }

    /// Leaves out the sources whose write waits for content that is being placed, or as bulk data for space: that
    /// delays no other, and the status reports a shortage.
    pub fn has_unanswered_offers(&self) -> bool {
        let bulk_count = self.waiting.values().filter(|demand| demand.is_bulk()).count();
        let content_count = if self.content.is_stalled { 0 } else { self.content.waiting_sources.len() };
        self.queues.source_count() > bulk_count + content_count
            || !self.receipt_sources.is_empty()
            || self.has_bundle()
            || !self.bundler.is_empty()
    }

    /// Returns the number of writes that have arrived and have no receipt yet.
    pub fn count_unanswered_writes(&self) -> usize {
        let bundled_count = self.bundler.count_writes() + self.bundle.as_ref().map_or(0, |(_, writes)| writes.len());
        self.queues.count_writes() + bundled_count + self.receipt_sources.len()
    }

    pub fn has_offers(&self) -> bool {
        self.queues.has_turns() || self.bundler.has_encoded_bundle()
    }

    /// Returns whether the last batch was full, so that waiting would not make the next one larger.
    pub fn is_backlogged(&self) -> bool {
        self.is_backlogged
    }

    /// Queues writes that a forced recovery had lost, whatever became of their predecessors.
    pub fn push_recovered(&mut self, source: Source, writes: Vec<AdmittedWrite>) {
        let salvaged = writes.iter().filter(|_| source == Source::Salvage);
        let enrolments =
            Vec::from_iter(salvaged.flat_map(|write| self.enrolments.restore_owner(write, self.format_level)));
        let offered = Vec::from_iter(enrolments.into_iter().chain(writes).map(|mut admitted| {
            admitted.restrict_to_level(self.format_level);
            let content = self.take_recovered_content(&mut admitted);
            let mut offered = OfferedWrite::new(admitted, true);
            offered.content = content;
            offered
        }));
        self.queues.push_writes(source, offered);
    }

    /// Queues again the apparent duplicates that the record store does not have.
    pub fn fill_gaps(&mut self, source: Source, mut writes: Vec<OfferedWrite>) {
        if self.may_have_gaps {
            for offered in &mut writes {
                self.producers.record_gap(offered.admitted.write.id);
                (offered.is_predecessor_waived, offered.is_granted) = (true, false);
            }
            self.queues.push_writes(source, writes);
        } else if let Some(OfferedWrite { admitted, .. }) = writes.first() {
            tracing::error!(write_id = %admitted.write.id, "the record store lacks a write that the log has passed");
        }
    }

    /// Records the answer to [`pallas_wire::client_message::ClientReply::AskKnownErasures`].
    pub fn record_known_erasures(&mut self, connection: ConnectionId, write_id: WriteId, knowledge: Option<Knowledge>) {
        if write_id.producer == NEXT_WRITE_PRODUCER {
            return self.erasures.record_confirmation(connection, knowledge);
        }
        self.legacy_devices.record_known_marker(connection, write_id, knowledge);
        self.queues.schedule_turn(Source::Device(connection));
    }

    pub fn record_untagged_producers(&mut self, connection: ConnectionId, device: &str, list: UntaggedProducers) {
        if let Some(write) = self.legacy_devices.record_untagged_producers(connection, device, list) {
            self.queue_prerequisite(write);
        }
        self.queues.schedule_turn(Source::Device(connection));
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.queues.remove_source(Source::Device(connection));
        self.grants.remove_connection(connection);
        self.content.remove_connection(connection);
        self.bundler.sources.remove(&Source::Device(connection));
        self.erasures.remove_connection(connection);
        self.informed_outboxes.remove_connection(connection);
        self.returning_outboxes.remove_connection(connection);
        self.legacy_devices.remove_connection(connection);
        self.waiting.remove(&Source::Device(connection));
        if let Some(large) = &mut self.large_write {
            large.offer.take_if(|(source, _)| *source == Source::Device(connection));
        }
    }

    /// Gives a turn to each waiting source whose write now fits.
    pub fn resume_waiting(&mut self, allowance: Allowance) {
        self.bulk_shares.remove_sealed_writes(allowance.sealed_batch);
        for (source, _) in
            self.waiting.extract_if(.., |&source, demand| self.bulk_shares.has_space(source, *demand, allowance))
        {
            self.queues.schedule_turn(source);
        }
    }

    /// Takes the next chunk of up to `chunk_size` bytes and, if `admits_offers`, the due turns.
    pub fn select_batch(&mut self, chunk_size: usize, admits_offers: bool, mut allowance: Allowance) -> Selection {
        let mut selection = Selection::default();
        self.take_chunk(chunk_size, admits_offers, &mut selection, &mut allowance);
        let mut byte_count = 0;
        while admits_offers
            && byte_count < MAX_BATCH_BYTES
            && let Some(source) = self.queues.pop_turn()
        {
            byte_count += self.serve_turn(source, &mut selection, &mut allowance);
        }
        self.chunk_only_count = if selection.writes.is_empty() {
            self.chunk_only_count + usize::from(selection.chunk.is_some())
        } else {
            0
        };
        let is_large_write_alone = self.large_write.is_some() && self.chunk_only_count >= MIN_CHUNK_ONLY_BATCHES;
        self.is_backlogged = byte_count >= MAX_BATCH_BYTES && self.queues.has_turns() || is_large_write_alone;
        selection
    }

    /// Returns the bytes taken. A source that has no ready write gets no further turn until it offers again.
    fn serve_turn(&mut self, source: Source, selection: &mut Selection, allowance: &mut Allowance) -> usize {
        let mut byte_count = 0;
        while let Some(offered) = self.take_ready_write(source, *allowance) {
            byte_count += offered.admitted.write.size_bytes().min(TURN_BYTES);
            self.admit_write(source, offered, selection, allowance);
            if byte_count >= TURN_BYTES {
                self.queues.schedule_turn(source);
                break;
            }
        }
        byte_count
    }

    fn take_ready_write(&mut self, source: Source, allowance: Allowance) -> Option<OfferedWrite> {
        self.waiting.remove(&source);
        self.content.waiting_sources.remove(&source);
        let allows_waiver = !matches!(source, Source::Device(_)) || (self.may_have_gaps && !self.defers_waivers);
        self.queues.take_write(source, |offered| {
            let write = &offered.admitted.write;
            let is_in_order = write.predecessor().is_none_or(|predecessor| self.producers.has_reached(predecessor))
                || self.producers.has_reached(write.id)
                || (offered.is_predecessor_waived && allows_waiver)
                || Mutation::NoPredecessorCheck.is_enabled();
            // The large write is not yet in `producers`, and its author may now offer a placeholder under its id.
            // It has passed the erasure gate, so no marker may overtake it. Nor may a write that it would take for its own.
            let waits_for = |large: &LargeWrite| {
                let has_same_tag = write.id.producer.get_store_tag() == large.id.producer.get_store_tag();
                write.needs_credit_request()
                    || write.id == large.id
                    || is_marker_write(write)
                    || has_same_tag && self.shared_tags.lacks_mark(&large.admitted)
            };
            let waits_for_bundle = write.needs_credit_request() && self.bundle.is_some();
            if !is_in_order
                || waits_for_bundle
                || self.returning_outboxes.holds_write(offered)
                || self.large_write.as_ref().is_some_and(waits_for)
                || !offered.has_prerequisites_in(&self.producers)
                || !self.producers.contains(write.id)
                    && self.legacy_devices.await_answers(source, offered, &self.erasures, &self.producers)
            {
                return false;
            }
            let has_space = self.bulk_shares.has_space(source, offered.get_demand(source), allowance)
                || self.producers.contains(write.id);
            if !has_space {
                RareState::WriteAwaitedSpace.record();
                self.waiting.insert(source, offered.get_demand(source));
            }
            has_space && (self.producers.contains(write.id) || self.content.check_placement(source, offered))
        })
    }

    fn admit_write(
        &mut self,
        source: Source,
        mut offered: OfferedWrite,
        selection: &mut Selection,
        allowance: &mut Allowance,
    ) {
        let id = offered.admitted.write.id;
        if self.queued_prerequisites.remove(&id) {
            self.queues.schedule_all();
        }
        let is_duplicate = self.producers.contains(id) && !Mutation::NoDeduplication.is_enabled();
        if is_duplicate {
            RareState::DuplicateWriteOffered.record();
            self.release_grant(source, &offered);
            match self.receipt_sources.get_mut(&id) {
                Some(sources) => sources.push(source),
                None => selection.duplicates.entry(source).or_default().push(offered),
            }
            return;
        }
        if source == Source::Salvage && self.informed_outboxes.reject_outdated_marker(&offered.admitted.write) {
            return;
        }
        if offered.admitted.write.predecessor().is_some_and(|predecessor| !self.producers.has_reached(predecessor)) {
            RareState::PredecessorWaived.record();
        }
        self.receipt_sources.insert(id, vec![source]);
        if source != Source::Salvage {
            self.recent_deletions.record_write(&offered.admitted.write);
            self.informed_outboxes.record_write(id);
        } else if !is_marker_write(&offered.admitted.write)
            && self.recent_deletions.guard_salvaged_write(&mut offered.admitted.write)
        {
            offered.chunk_data = offered.chunk_data.map(|_| encode_large_write(&offered.admitted));
        }
        self.shared_tags.mark_write(source, &mut offered);
        self.legacy_devices.complete_write(source, &mut offered);
        self.apply_erasures(source, &mut offered);
        let demand @ Demand { batch_bytes, segment_bytes, .. } = offered.get_demand(source);
        self.bulk_shares.record_write(source, demand, allowance.next_batch);
        allowance.deduct_bytes(batch_bytes, segment_bytes);
        if let Some(remaining) = offered.chunk_data.clone() {
            let (admitted, chunks) = (offered.admitted.clone(), Chunks::new(remaining));
            self.large_write = Some(LargeWrite { id, admitted, chunks, segment_bytes, offer: Some((source, offered)) });
        } else {
            self.producers.insert(id);
            selection.segment_bytes += segment_bytes;
            selection.writes.push(offered.into_logged_write());
        }
    }

    fn apply_erasures(&mut self, source: Source, offered: &mut OfferedWrite) {
        let granted_bytes = offered.chunk_data.as_ref().map(|_| offered.admitted.write.size_bytes());
        if self.erasures.filter_write(source, &mut offered.admitted, offered.knowledge)
            && let Some(granted_bytes) = granted_bytes
        {
            // The checks that keep two chunked writes apart go by size, also if this one is queued again.
            let write = &offered.admitted.write;
            let chunked_bytes = write.needs_credit_request().then(|| write.size_bytes());
            offered.chunk_data = chunked_bytes.map(|_| encode_large_write(&offered.admitted));
            if let Source::Device(connection) = source {
                self.grants.release_grant(connection, granted_bytes - chunked_bytes.unwrap_or(0));
            }
        }
    }

    fn release_grant(&mut self, source: Source, offered: &OfferedWrite) {
        if let (Source::Device(connection), Some(_)) = (source, &offered.chunk_data) {
            self.grants.release_grant(connection, offered.admitted.write.size_bytes());
        }
    }

    /// Groups the receipts of applied writes by the connections that wait for them.
    pub fn route_receipts(&mut self, receipts: Vec<Receipt>) -> BTreeMap<ConnectionId, Vec<Receipt>> {
        let mut routed: BTreeMap<ConnectionId, Vec<Receipt>> = BTreeMap::new();
        for receipt in receipts {
            for source in self.receipt_sources.remove(&receipt.write_id).unwrap_or_default() {
                if let Source::Device(connection) = source {
                    routed.entry(connection).or_default().push(receipt);
                }
            }
        }
        routed
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::{Operation, Outcome, ProducerId, RecordKey, WritePosition};
    use pallas_wire::erasure::{BranchPosition, ErasureMarker, ErasureReason, InformedWrites};
    use pallas_wire::write::{Change, Write};

    use super::*;

    fn create_write(producer: u8, changes: Vec<Change>) -> AdmittedWrite {
        let id = WriteId { producer: ProducerId([producer; 12]), sequence: 1 };
        AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms: 0, changes }, "ana".into())
    }

    #[test]
    fn a_large_write_that_an_erasure_has_shrunk_displaces_no_other_after_a_lack_of_space() {
        let create_key = |id: &str| RecordKey { collection: "patients".into(), id: id.into() };
        let create_put = |(id, size)| Change::new(create_key(id), Operation::Put, vec![1; size]);
        let create_large_write =
            |producer, id| create_write(producer, [(id, 100_000), ("other", 20_000)].map(create_put).into());
        let marker = ErasureMarker::create_changes("marker".into(), ErasureReason::Record, &[create_key("erased")]);
        let writes = [create_write(0, marker), create_large_write(1, "erased"), create_large_write(2, "kept")];
        let (mut admission, mut logged_ids) = (Admission::new(&[], ErasureIndex::default(), false), Vec::new());
        let mut select_batch = |admission: &mut Admission| {
            let selection = admission.select_batch(10_000, true, Allowance::create_unlimited());
            logged_ids.extend(selection.chunked_writes.iter().chain(&selection.writes).map(|logged| logged.write.id));
        };
        for (source, write) in [Source::Erasure, Source::Salvage].into_iter().zip(&writes) {
            admission.push_recovered(source, vec![write.clone()]);
            select_batch(&mut admission);
        }
        admission.push_recovered(Source::Erasure, vec![writes[2].clone()]);
        admission.requeue_oversized_chunks(10_000, Allowance::default());
        (0..30).for_each(|_| select_batch(&mut admission));
        logged_ids.sort();
        assert_eq!(logged_ids, writes.map(|admitted| admitted.write.id));
    }

    #[test]
    fn a_salvaged_marker_is_rejected_if_its_plan_may_have_missed_an_informed_write() {
        let key = RecordKey { collection: "patients".into(), id: "1".into() };
        let informed = create_write(1, vec![Change::new(key.clone(), Operation::Put, "{}")]);
        let marker = create_write(2, ErasureMarker::create_changes("marker".into(), ErasureReason::Record, &[key]));
        let (connection, known) = (ConnectionId(1), BranchPosition { branch: 0, position: WritePosition(2) });
        let range = InformedWrites { first: informed.write.id, last_sequence: 1, marker: known };
        let mut admission = Admission::new(&[], ErasureIndex::default(), true);
        admission.informed_outboxes.record_request(connection, BranchPosition::default(), vec![range]);
        let is_admitted = |admission: &mut Admission, source, write: &AdmittedWrite| {
            admission.push_recovered(source, vec![write.clone()]);
            !admission.select_batch(10_000, true, Allowance::create_unlimited()).writes.is_empty()
        };

        assert!(is_admitted(&mut admission, Source::Device(connection), &informed));
        admission.forget_applied_deletions();
        assert!(!is_admitted(&mut admission, Source::Salvage, &marker));
        assert_eq!(admission.informed_outboxes.rejected_markers, [marker.write.id]);

        let receipt = Receipt { write_id: informed.write.id, position: WritePosition(1), outcome: Outcome::Applied };
        admission.route_receipts(vec![receipt]);
        admission.forget_applied_deletions();
        assert!(is_admitted(&mut admission, Source::Salvage, &marker));
    }
}

use pallas_codec::entry::{LogEntry, Operation, Outcome, ProducerId, RecordKey};
use pallas_codec::signing::PublicKey;
use pallas_model::erasure::ErasureIndex;
use pallas_model::record::append_writes;
use pallas_wire::client_message::ClientReply;
use pallas_wire::collection::ORIGIN_COLLECTION;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::envelope::{OutboxId, WriteContext};
use pallas_wire::erasure::{ErasureMarker, ErasureReason};
use pallas_wire::identity::{Peer, Role};
use pallas_wire::time::Instant;
use pallas_wire::untagged_producers::UntaggedProducers;
use pallas_wire::write::Change;

use super::*;
use crate::annotation::create_closing_write;
use crate::service::allowance::Allowance;
use crate::service::legacy_devices::convert_offer;

const OWN_BRANCH: BranchId = 1;
const OTHER_BRANCH: BranchId = 0;
const SHARED_POSITION: WritePosition = WritePosition(1);

struct Site {
    admission: Admission,
    log: Vec<LogEntry>,
    admitted: Vec<AdmittedWrite>,
}

impl Site {
    fn new(format_level: FormatLevel) -> Self {
        let mut admission = Admission::new(&[], ErasureIndex::default(), false);
        admission.format_level = format_level;
        Self { admission, log: Vec::new(), admitted: Vec::new() }
    }

    /// `device` selects both the connection and the member key.
    fn push_offer(&mut self, device: u8, offer: Offer) -> Result<(), InvalidOffer> {
        let session = Session::new(Peer::new(PublicKey([device; 32]), "tablet", Role::Device));
        self.admission.push_offer(ConnectionId(device.into()), &session, offer, true)
    }

    fn offer_envelope(&mut self, device: u8, envelope: Envelope) -> Result<(), InvalidOffer> {
        self.push_offer(device, Offer::new(vec![envelope], false, OWN_BRANCH, |_| SHARED_POSITION))
    }

    fn offer_legacy_write(&mut self, device: u8, write: Write) {
        self.push_offer(device, convert_offer(vec![write], false, OWN_BRANCH)).unwrap();
    }

    fn log_batches(&mut self, batch_count: usize) {
        self.admission.hold_returning_outboxes(false);
        for _ in 0..batch_count {
            let selection = self.admission.select_batch(10, true, Allowance::create_unlimited());
            let writes = [selection.chunked_writes, selection.writes].concat();
            self.admission.erasures.record_receipts(&append_writes(&mut self.log, &writes));
            self.admitted.extend(writes);
        }
    }

    /// Logs a marker of the record at position 2.
    fn erase_record(&mut self) {
        let changes = ErasureMarker::create_changes("marker".into(), ErasureReason::Record, &[create_key()]);
        let write = Write { changes, ..create_put(create_producer(9), 0) };
        self.admission.push_recovered(Source::Erasure, vec![AdmittedWrite::new(write, "server".into())]);
        self.log_batches(1);
    }

    fn get_last_outcome(&self) -> Outcome {
        self.log.last().unwrap().outcome
    }
}

fn create_key() -> RecordKey {
    RecordKey { collection: "patients".into(), id: "1".into() }
}

fn create_producer(store: u8) -> ProducerId {
    ProducerId([store; 12]).with_store_tag([store; 3]).with_first_index(0)
}

fn create_put(producer: ProducerId, value_size: usize) -> Write {
    let value = format!(r#"{{"{producer}":"{}"}}"#, "x".repeat(value_size));
    let put = Change { read_version: Some(WritePosition(0)), ..Change::new(create_key(), Operation::Put, value) };
    Write { id: WriteId { producer, sequence: 1 }, previous_producer_write: None, time_ms: 0, changes: vec![put] }
}

fn create_envelope(branch: BranchId, known_position: u64, write: Write) -> Envelope {
    Envelope::new(WriteContext::new(BranchPosition { branch, position: WritePosition(known_position) }), write)
}

#[test]
fn the_envelope_decides_whether_a_write_to_an_erased_record_keeps_its_value() {
    for format_level in [FormatLevel::V0_4, FormatLevel::V0_5] {
        for (branch, known_position, expected) in
            [(OWN_BRANCH, 0, Outcome::Erased), (OWN_BRANCH, 2, Outcome::Applied), (OTHER_BRANCH, 2, Outcome::Erased)]
        {
            let mut site = Site::new(format_level);
            site.erase_record();

            site.offer_envelope(1, create_envelope(branch, known_position, create_put(create_producer(1), 0))).unwrap();
            site.log_batches(2);

            assert_eq!(site.get_last_outcome(), expected, "branch {branch}, position {known_position}");
            assert_eq!(site.admission.legacy_devices.pending_questions, []);
        }
    }
}

#[test]
fn a_write_that_is_dated_before_an_inferred_marker_is_a_conflict_with_its_value() {
    for format_level in [FormatLevel::V0_4, FormatLevel::V0_5] {
        for (known_position, time_ms, expected) in
            [(2, -1, Outcome::Conflict), (2, 1, Outcome::Applied), (0, -1, Outcome::Erased)]
        {
            let mut site = Site::new(format_level);
            site.erase_record();
            let write = Write { time_ms, ..create_put(ProducerId([1; 12]), 0) };
            let mut envelope = create_envelope(OWN_BRANCH, known_position, write);
            envelope.context.is_marker_inferred = true;

            site.offer_envelope(1, envelope).unwrap();
            site.log_batches(2);

            let has_value = !site.log.last().unwrap().value.is_empty();
            assert_eq!((site.get_last_outcome(), has_value), (expected, expected != Outcome::Erased));
        }
    }
}

#[test]
fn a_device_of_0_4_is_asked_about_its_write_to_an_erased_record() {
    for (known_position, expected) in [(0, Outcome::Erased), (2, Outcome::Applied)] {
        let (mut site, write) = (Site::new(FormatLevel::V0_5), create_put(create_producer(1), 0));
        site.erase_record();
        site.offer_legacy_write(1, write.clone());
        site.log_batches(2);
        let question = (ConnectionId(1), ClientReply::AskKnownErasures(write.id));
        assert_eq!((site.log.len(), &site.admission.legacy_devices.pending_questions[..]), (2, &[question][..]));

        let known = BranchPosition { branch: OWN_BRANCH, position: WritePosition(known_position) };
        site.admission.record_known_erasures(ConnectionId(1), write.id, Some((known, WritePosition(u64::MAX))));
        site.log_batches(1);

        assert_eq!((site.log.len(), site.get_last_outcome()), (3, expected));
    }
}

#[test]
fn a_version_of_another_branch_hides_no_write_and_its_marker_is_logged_first() {
    for (branch, expected, list_count) in [(OWN_BRANCH, Outcome::Applied, 0), (OTHER_BRANCH, Outcome::Overwrote, 1)] {
        let mut site = Site::new(FormatLevel::V0_5);
        for store in [1, 2] {
            site.offer_envelope(store, create_envelope(OWN_BRANCH, 0, create_put(create_producer(store), 0))).unwrap();
            site.log_batches(1);
        }
        let mut write = create_put(create_producer(3), 0);
        write.changes[0].read_version = Some(WritePosition(2));

        site.offer_envelope(3, create_envelope(branch, 7, write)).unwrap();
        site.log_batches(2);

        let lists = site.log.iter().filter(|entry| entry.key.collection == ORIGIN_COLLECTION);
        assert_eq!((site.get_last_outcome(), lists.count()), (expected, list_count));
    }
}

#[test]
fn a_batch_stores_the_context_only_from_format_level_5() {
    let envelope = create_envelope(OWN_BRANCH, 7, create_put(create_producer(1), 0));
    for (format_level, rules, context) in
        [(FormatLevel::V0_4, Rules::V0_4, None), (FormatLevel::V0_5, Rules::V0_5, Some(&envelope.context))]
    {
        let mut site = Site::new(format_level);
        site.offer_envelope(1, envelope.clone()).unwrap();
        site.log_batches(1);
        assert_eq!((site.admitted[0].authorization.rules, site.admitted[0].context.as_ref()), (rules, context));
    }
}

#[test]
fn only_the_member_or_the_outbox_of_a_producer_may_continue_it() {
    let create_write = |sequence, outbox_byte: Option<u8>| {
        let write =
            Write { id: WriteId { producer: create_producer(1), sequence }, ..create_put(create_producer(1), 0) };
        Envelope { outbox_id: outbox_byte.map(|byte| OutboxId([byte; 8])), ..create_envelope(OWN_BRANCH, 0, write) }
    };
    for (device, outbox_byte, is_admitted) in
        [(1, Some(2), true), (2, Some(1), true), (2, Some(2), false), (2, None, false)]
    {
        let (mut site, next) = (Site::new(FormatLevel::V0_5), create_write(2, outbox_byte));
        site.offer_envelope(1, create_write(1, Some(1))).unwrap();

        let expected = if is_admitted { Ok(()) } else { Err(InvalidOffer::ForeignProducer(next.write.id)) };
        assert_eq!(site.offer_envelope(device, next), expected);
        site.log_batches(2);
        assert_eq!(site.log.len(), 1 + usize::from(is_admitted));
    }
}

#[test]
fn stores_with_one_tag_hide_no_overwrite_whatever_their_outbox_indexes() {
    for first_indexes in [[0, 5000], [5000, 0]] {
        let mut site = Site::new(FormatLevel::V0_5);
        for (device, first_index) in (1..).zip(first_indexes) {
            let producer = ProducerId([device; 12]).with_store_tag([7; 3]).with_first_index(first_index);
            site.offer_envelope(device, create_envelope(OWN_BRANCH, 0, create_put(producer, 0))).unwrap();
            site.log_batches(1);
        }

        assert_eq!(site.get_last_outcome(), Outcome::Overwrote, "{first_indexes:?}");
    }
}

#[test]
fn a_write_that_waits_when_a_copy_of_its_store_first_writes_hides_no_overwrite() {
    let producers = [1, 2].map(|byte| ProducerId([byte; 12]).with_store_tag([7; 3]).with_first_index(0));
    for (value_size, is_bundled, batch_count) in [(20_000, false, 0), (20_000, true, 0), (100_000, false, 1)] {
        let mut site = Site::new(FormatLevel::V0_5);
        site.offer_envelope(1, create_envelope(OWN_BRANCH, 0, create_put(producers[0], value_size))).unwrap();
        if is_bundled {
            site.admission.bundle_writes(Instant::default(), Source::Device(ConnectionId(1)), 1);
            site.admission.bundler.close_due_bundle(Instant::default(), false).unwrap();
            site.admission.bundler.on_encoded(1, vec![0; 20].into());
            site.admission.start_bundle();
        }
        site.log_batches(batch_count);

        site.offer_envelope(2, create_envelope(OWN_BRANCH, 0, create_put(producers[1], 0))).unwrap();
        site.log_batches(100);

        let outcomes = Vec::from_iter(site.log.iter().map(|entry| entry.outcome));
        assert_eq!(outcomes, [Outcome::Applied, Outcome::Overwrote], "{value_size} bytes, bundled: {is_bundled}");
    }
}

/// Returns a site whose log has one write of an untagged producer, which starts with the tag of store 1.
fn create_upgraded_site() -> Site {
    let mut site = Site::new(FormatLevel::V0_5);
    site.offer_legacy_write(2, create_put(ProducerId([1; 12]), 0));
    site.log_batches(1);
    site
}

#[test]
fn the_list_in_an_envelope_precedes_its_write_and_an_equal_tag_alone_logs_nothing() {
    let list = UntaggedProducers { store_tag: [1; 3], earlier_tags: Vec::new(), is_complete: true };
    for (untagged_producers, expected_keys) in
        [(Some(list), vec![UntaggedProducers::create_key([1; 3], "tablet"), create_key()]), (None, vec![create_key()])]
    {
        let mut site = create_upgraded_site();
        let envelope = create_envelope(OWN_BRANCH, 0, create_put(create_producer(1), 0));

        site.offer_envelope(1, Envelope { untagged_producers, ..envelope }).unwrap();
        site.log_batches(2);

        assert_eq!(Vec::from_iter(site.log[1..].iter().map(|entry| entry.key.clone())), expected_keys);
        assert_eq!(site.admission.legacy_devices.pending_questions, []);
    }
}

#[test]
fn a_device_of_0_4_is_asked_for_its_untagged_producers_and_an_empty_list_is_not_logged() {
    for (is_complete, expected_keys) in
        [(true, vec![UntaggedProducers::create_key([1; 3], "tablet"), create_key()]), (false, vec![create_key()])]
    {
        let mut site = create_upgraded_site();
        site.offer_legacy_write(1, create_put(create_producer(1), 0));
        site.log_batches(2);
        let question = (ConnectionId(1), ClientReply::AskUntaggedProducers([1; 3]));
        assert_eq!((site.log.len(), &site.admission.legacy_devices.pending_questions[..]), (1, &[question][..]));

        let list = UntaggedProducers { store_tag: [1; 3], earlier_tags: Vec::new(), is_complete };
        site.admission.record_untagged_producers(ConnectionId(1), "tablet", list);
        site.log_batches(2);

        assert_eq!(Vec::from_iter(site.log[1..].iter().map(|entry| entry.key.clone())), expected_keys);
    }
}

#[test]
fn the_limits_of_a_write_are_exact() {
    for (change_count, id_size, value_size, expected) in [
        (MAX_BATCH_CHANGES, 512, 0, true),
        (MAX_BATCH_CHANGES + 1, 1, 0, false),
        (1, 513, 0, false),
        (1, 0, 0, false),
        (2, 1, MAX_WRITE_BYTES / 2, true),
        (2, 1, MAX_WRITE_BYTES / 2 + 1, false),
    ] {
        let key = RecordKey { collection: "stock".into(), id: "a".repeat(id_size) };
        let changes = vec![Change::new(key, Operation::Put, vec![0; value_size]); change_count];
        assert_eq!(is_within_limits(&Write { changes, ..create_put(create_producer(1), 0) }), expected);
    }
}

#[test]
fn a_write_of_another_branch_waits_for_its_salvage_and_is_a_conflict_once_that_branch_is_closed() {
    for (is_legacy, is_closed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut site, write) = (Site::new(FormatLevel::V0_4), create_put(create_producer(1), 0));
        site.admission
            .push_recovered(Source::Erasure, Vec::from_iter(is_closed.then(|| create_closing_write(OTHER_BRANCH))));
        site.log_batches(1);
        if is_legacy {
            site.admission.returning_outboxes.start_legacy_backlog(ConnectionId(1), OTHER_BRANCH);
            site.offer_legacy_write(1, write.clone());
        } else {
            let context = WriteContext { branch: OTHER_BRANCH, ..WriteContext::default() };
            site.offer_envelope(1, Envelope::new(context, write.clone())).unwrap();
        }

        for _ in 0..2 {
            let selection = site.admission.select_batch(10, true, Allowance::create_unlimited());
            assert!(selection.writes.iter().all(|admitted| admitted.write.id != write.id));
        }
        site.log_batches(2);

        let expected_outcome = if is_closed { Outcome::Conflict } else { Outcome::Applied };
        assert_eq!((site.log.last().unwrap().write_id, site.get_last_outcome()), (write.id, expected_outcome));
    }
}

#[test]
fn a_creation_is_listed_only_while_the_log_lacks_an_earlier_marker_that_its_author_knew() {
    for (position, is_salvaged, is_listed) in [(SHARED_POSITION.0, false, false), (5, false, true), (5, true, false)] {
        let mut site = Site::new(FormatLevel::V0_5);
        let marker = BranchPosition { branch: OTHER_BRANCH, position: WritePosition(position) };
        if is_salvaged {
            let (salvaged, mut index) = (
                ErasureMarker { origins: vec![marker], ..ErasureMarker::new(ErasureReason::Record) },
                ErasureIndex::default(),
            );
            index.insert_marker(&salvaged, WritePosition(2), create_put(create_producer(9), 0).id, 0);
            site.admission.erasures = ErasureGate::new(index);
        }
        let context = WriteContext { branch: OWN_BRANCH, earlier_markers: vec![marker], ..WriteContext::default() };
        let write = create_put(create_producer(1), 0);

        site.offer_envelope(1, Envelope::new(context, write.clone())).unwrap();
        site.log_batches(2);

        let (last, lists) = site.log.split_last().unwrap();
        let creations =
            lists.iter().flat_map(|entry| serde_json::from_slice::<InformedList>(&entry.value).unwrap().creations);
        let expected =
            is_listed.then_some(InformedWrites { first: write.id, last_sequence: write.id.sequence, marker });
        assert_eq!((last.write_id, Vec::from_iter(creations)), (write.id, Vec::from_iter(expected)));
    }
}

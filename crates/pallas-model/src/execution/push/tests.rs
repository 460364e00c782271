use pallas_codec::delta::apply_delta;
use pallas_codec::entry::{Operation, WriteId};
use pallas_wire::collection::{ERASURE_COLLECTION, INDEX_COLLECTION};
use pallas_wire::erasure::{ErasureMarker, ErasureReason, compute_key_digest};
use pallas_wire::index::IndexCondition;
use pallas_wire::push::BaseHash;
use pallas_wire::write::{AdmittedWrite, Change, Write};

use super::*;
use crate::record::{append_writes, parse_index_definition};

const WARD_INDEX: &str = r#"{"collection":"patients","field":"ward"}"#;

#[derive(Default)]
struct Site {
    log: Vec<LogEntry>,
    recent: RecentChanges,
}

fn create_card(ward: &str, weight: u32) -> String {
    format!(r#"{{"name":"Amina Yusuf","notes":"fever since Monday, no cough","ward":"{ward}","weight":{weight}}}"#)
}

fn select_collection(collection: &str) -> FollowTarget {
    FollowTarget::Records(Selection::Prefix { collection: collection.into(), prefix: String::new() }, None)
}

fn select_ward(ward: &str) -> FollowTarget {
    let selection = Selection::Index { name: "ward".into(), condition: IndexCondition::Prefix(ward.into()) };
    FollowTarget::Records(selection, parse_index_definition(WARD_INDEX.as_bytes()).ok())
}

fn list_changes(frame: &PushFrame) -> Vec<&RecordChange> {
    let pages =
        frame.parts.iter().filter_map(|(_, part)| if let FramePart::Records(page) = part { Some(page) } else { None });
    pages.flat_map(|page| &page.items).collect()
}

impl Site {
    fn save_changes(&mut self, changes: Vec<Change>) {
        let id = WriteId { producer: Default::default(), sequence: self.log.len() as u64 + 1 };
        let write = Write { id, previous_producer_write: None, time_ms: 0, changes };
        append_writes(&mut self.log, &[AdmittedWrite::new(write, "ana".into())]);
    }

    fn put_record(&mut self, collection: &str, id: &str, value: impl Into<String>) {
        self.save_changes(vec![Change::new(create_key(collection, id), Operation::Put, value.into())]);
    }

    fn erase_record(&mut self, id: &str) {
        let key = create_key("patients", id);
        let marker =
            ErasureMarker { key_digests: vec![compute_key_digest(&key)], ..ErasureMarker::new(ErasureReason::Record) };
        let marker =
            Change::new(create_key(ERASURE_COLLECTION, "m"), Operation::Put, serde_json::to_vec(&marker).unwrap());
        self.save_changes(vec![Change::new(key, Operation::Delete, ""), marker]);
    }

    fn create_follower(&self, targets: Vec<FollowTarget>, access: Access) -> Follower {
        let after = WritePosition(self.log.len() as u64);
        let follows = targets.into_iter().map(|target| Follow { target, after }).collect();
        Follower::new(FollowSet { number: 1, producers: Vec::new(), follows }, access)
    }

    /// Returns the next frame, which the device receives without the bases of `lost_ids` in its first follow.
    fn deliver_frame(&mut self, follower: &mut Follower, max_bytes: usize, lost_ids: &[&str]) -> Option<PushFrame> {
        let frame = follower.create_frame(&self.log[..], &mut self.recent, max_bytes, false)?;
        let lost_bases = lost_ids.iter().map(|&id| (0, id.into())).collect();
        assert!(follower.handle_receipt(&FrameReceipt { id: follower.next_id, lost_bases }));
        Some(frame)
    }
}

#[test]
fn the_edits_of_a_record_coalesce_into_one_delta_against_what_each_device_has() {
    let mut site = Site::default();
    let followers = Vec::from_iter((60..63).map(|weight| {
        site.put_record("patients", "p1", create_card("a", weight));
        (site.create_follower(vec![select_collection("patients")], Access::default()), create_card("a", weight))
    }));
    site.put_record("patients", "p1", create_card("a", 70));
    for (mut follower, base) in followers.into_iter().rev() {
        let frame = site.deliver_frame(&mut follower, 1000, &[]).unwrap();
        let [RecordChange { state: PushedState::Delta { version, base_hash, delta }, .. }] = list_changes(&frame)[..]
        else {
            panic!("{frame:?}");
        };
        assert_eq!((*version, *base_hash), (WritePosition(4), BaseHash::compute(base.as_bytes())));
        assert_eq!(apply_delta(base.as_bytes(), delta, 1000), Some(create_card("a", 70).into_bytes()));
        assert_eq!(site.deliver_frame(&mut follower, 1000, &[]), None);
    }
}

#[test]
fn a_catch_up_sends_each_record_once_and_repeats_only_one_whose_base_is_lost() {
    let mut site = Site::default();
    let ids = Vec::from_iter((0..10).map(|number| format!("p{number}")));
    ids.iter().for_each(|id| site.put_record("patients", id, create_card("a", 0)));
    let mut follower = site.create_follower(vec![select_collection("patients")], Access::default());
    for weight in 1..20 {
        ids.iter().for_each(|id| site.put_record("patients", id, create_card("a", weight)));
    }
    let frames =
        Vec::from_iter((0..).map_while(|index| site.deliver_frame(&mut follower, 60, &["p1"][..1 - index.min(1)])));
    let changes = Vec::from_iter(frames.iter().flat_map(list_changes));
    let (whole, deltas): (Vec<&RecordChange>, Vec<_>) =
        changes.iter().partition(|change| matches!(change.state, PushedState::Whole { .. }));
    assert!(frames.len() > 3 && !follower.is_behind(WritePosition(200)));
    assert_eq!(Vec::from_iter(deltas.iter().map(|change| change.id.clone())), ids);
    assert_eq!(Vec::from_iter(whole.iter().map(|change| &change.id)), ["p1"]);
}

#[test]
fn an_index_follow_gets_the_records_that_were_in_its_selection_at_any_time_and_ends_with_its_definition() {
    let mut site = Site::default();
    site.put_record(INDEX_COLLECTION, "ward", WARD_INDEX);
    for (id, ward) in [("leaves", "a"), ("enters", "b"), ("passes", "b"), ("outside", "b")] {
        site.put_record("patients", id, create_card(ward, 1));
    }
    let mut follower = site.create_follower(vec![select_ward("a")], Access::default());
    for (id, ward) in [("leaves", "b"), ("enters", "a"), ("passes", "a"), ("outside", "c"), ("passes", "c")] {
        site.put_record("patients", id, create_card(ward, 2));
    }
    let frame = site.deliver_frame(&mut follower, 1000, &[]).unwrap();
    let changes = list_changes(&frame).into_iter();
    let kinds = changes.map(|change| (&*change.id, matches!(change.state, PushedState::Delta { .. })));
    assert_eq!(Vec::from_iter(kinds), [("leaves", true), ("enters", false), ("passes", false)]);
    site.put_record(INDEX_COLLECTION, "ward", r#"{"collection":"patients","field":"name"}"#);
    assert_eq!(site.deliver_frame(&mut follower, 1000, &[]).unwrap().parts, [(0, FramePart::Ended)]);
    assert!(follower.is_empty());
}

#[test]
fn a_role_gets_nothing_of_a_collection_that_it_may_not_read() {
    let mut site = Site::default();
    site.put_record(INDEX_COLLECTION, "ward", WARD_INDEX);
    let create_stream = |collection: Option<&str>| {
        FollowTarget::Changes(ChangeFilter { collection: collection.map(Into::into), id_prefix: String::new() })
    };
    let targets =
        vec![select_collection("patients"), select_ward("a"), create_stream(Some("patients")), create_stream(None)];
    let mut unrestricted = site.create_follower(targets.clone(), Access::default());
    let mut follower =
        site.create_follower(targets, Access { read: Some("stock".into()).into_iter().collect(), ..Access::default() });
    site.put_record("patients", "p1", create_card("a", 1));
    site.put_record("stock", "s1", "{}");
    site.deliver_frame(&mut unrestricted, 1000, &[]).unwrap();
    let entries = FramePart::Entries(Page { items: site.log[2..].to_vec(), next: None });
    let expected = [(0, FramePart::Ended), (1, FramePart::Ended), (2, FramePart::Ended), (3, entries)];
    assert_eq!(site.deliver_frame(&mut follower, 1000, &[]).unwrap().parts, expected);
}

#[test]
fn no_frame_has_an_erased_value_that_an_earlier_frame_had() {
    let mut site = Site::default();
    site.put_record(INDEX_COLLECTION, "ward", WARD_INDEX);
    let targets = vec![select_collection("patients"), select_ward("a"), FollowTarget::Changes(ChangeFilter::default())];
    let [mut early, mut late] = [(); 2].map(|()| site.create_follower(targets.clone(), Access::default()));
    site.put_record("patients", "p1", create_card("a", 1));
    let has_value = |frame: &PushFrame| postcard::to_stdvec(frame).unwrap().windows(5).any(|text| text == b"Amina");
    assert!(has_value(&site.deliver_frame(&mut early, 1000, &[]).unwrap()));
    site.erase_record("p1");
    let frame = site.deliver_frame(&mut late, 1000, &[]).unwrap();
    assert!(!has_value(&frame), "{frame:?}");
    assert_eq!(list_changes(&frame), [&RecordChange { id: "p1".into(), state: PushedState::Deleted }; 2]);
}

#[test]
fn an_erasure_ends_the_history_of_the_compression() {
    let mut site = Site::default();
    let mut follower = site.create_follower(vec![select_collection("patients")], Access::default());
    let mut needs_history = |site: &mut Site, id| {
        site.put_record("patients", id, create_card("a", 1));
        let frame = site.deliver_frame(&mut follower, 1000, &[]).unwrap();
        follower.encode_frame(&site.log[..], &frame).decode(&mut StreamHistory::default()) != Some(frame)
    };
    assert_eq!(["p1", "p2"].map(|id| needs_history(&mut site, id)), [false, true]);
    site.erase_record("p1");
    assert_eq!(["p3", "p4"].map(|id| needs_history(&mut site, id)), [false, true]);
}

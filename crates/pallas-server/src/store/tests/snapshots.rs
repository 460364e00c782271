//! Records with long chains of edits.

use pallas_codec::entry::Operation;
use pallas_wire::record::RecordReplay;

use super::fixture::Fixture;
use super::writes::{create_change, create_key};
use crate::store::block::get_decoded_bytes;

fn increment_counter(fixture: &mut Fixture, increment_count: usize) {
    for _ in 0..increment_count / 50 {
        fixture.apply_write(vec![create_change("stock", "ors", Operation::Increment, r#"{"count":1}"#); 50]);
    }
    fixture.seal_tail();
}

fn create_counter(increment_counts: &[usize]) -> Fixture {
    let mut fixture = Fixture::new(0);
    fixture.apply_write([create_change("stock", "ors", Operation::Put, r#"{"count":0}"#)]);
    increment_counts.iter().for_each(|&increment_count| increment_counter(&mut fixture, increment_count));
    fixture
}

#[test]
fn reading_and_editing_a_counter_after_a_rebuild_decodes_none_of_its_history() {
    let mut fixture = create_counter(&[1000, 1000]);
    fixture.apply_random_writes(1400);
    fixture.seal_tail();
    fixture.merge_segments(0..3);
    fixture.rebuild_store();
    assert!(fixture.list_files("blocks").is_empty(), "the counter must be in a compact block");
    let decoded_bytes = get_decoded_bytes();
    assert_eq!(fixture.read_value("stock", "ors").unwrap(), r#"{"count":2000}"#);
    fixture.apply_write([create_change("stock", "ors", Operation::Increment, r#"{"count":1}"#)]);
    assert_eq!(get_decoded_bytes(), decoded_bytes);
    fixture.assert_store_matches_model();
    assert!(get_decoded_bytes() > decoded_bytes);
}

#[test]
fn every_past_state_equals_a_replay_from_the_start() {
    let mut fixture = create_counter(&[300, 50, 400]);
    fixture.apply_write([create_change("stock", "ors", Operation::Put, r#"{"count":7}"#)]);
    increment_counter(&mut fixture, 200);
    fixture.merge_segments(2..4);
    fixture.rebuild_store();
    let mut replay = RecordReplay::default();
    let expected_states = Vec::from_iter(fixture.log.iter().map(|entry| {
        replay = replay.clone().apply_entry(entry).unwrap();
        (entry.position, replay.clone().into_state())
    }));
    // In descending order, no cached checkpoint takes the place of a snapshot.
    for (position, expected) in expected_states.into_iter().rev() {
        let actual = fixture.store.shared.get_view().read_key_state(&create_key("stock", "ors"), position);
        assert_eq!(actual.unwrap(), expected);
    }
}

#[test]
fn a_snapshot_that_includes_lost_entries_is_ignored() {
    let mut fixture = create_counter(&[100, 200, 400]);
    (fixture.listings[1].stripes, fixture.listings[1].has_gaps) = (Vec::new(), true);
    fixture.rebuild_store();
    assert_eq!(fixture.read_value("stock", "ors").unwrap(), r#"{"count":500}"#);
    fixture.merge_segments(0..3);
    fixture.rebuild_store();
    assert_eq!(fixture.read_value("stock", "ors").unwrap(), r#"{"count":500}"#);
}

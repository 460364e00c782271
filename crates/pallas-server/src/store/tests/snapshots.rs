//! Records with long chains of edits.

use itertools::Itertools;
use pallas_codec::block::get_raw_size;
use pallas_codec::entry::{Operation, WritePosition};
use pallas_model::record::RecordReplay;
use pallas_wire::query::{Query, QueryResult};

use super::fixture::Fixture;
use super::writes::{create_change, create_key};
use crate::store::block::get_decoded_bytes;
use crate::store::view::get_replayed_bytes;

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

#[test]
fn a_record_whose_provenance_far_exceeds_its_value_is_sealed_and_rebuilt() {
    let mut fixture = Fixture::new(0);
    let changes = [(Operation::Put, "0"), (Operation::Patch, "null")].map(|(operation, member)| {
        let members = (0..256).map(|index| format!(r#""{index:x}":{member}"#)).join(",");
        let objects = (0..2200).map(|index| format!(r#""{index}":{{{members}}}"#)).join(",");
        create_change("grids", "g", operation, format!("{{{objects}}}"))
    });
    let mut write = fixture.admit_write(changes.into());
    write.device = "d".repeat(128).into();
    fixture.store.apply(WritePosition(1), &[write]).unwrap();
    fixture.apply_write(vec![create_change("grids", "g", Operation::Patch, r#"{"ward":1}"#); 32]);
    let expected = fixture.read_value("grids", "g").unwrap();

    fixture.seal_tail();
    fixture.rebuild_store();

    assert_eq!(fixture.read_value("grids", "g").unwrap(), expected);
}

#[test]
fn a_page_of_conflicts_replays_the_history_of_a_record_once() {
    let mut fixture = Fixture::new(0);
    fixture.apply_write([create_change("stock", "ors", Operation::Put, r#"{"unit":"sachet"}"#)]);
    fixture.apply_write(vec![create_change("stock", "ors", Operation::Increment, r#"{"unit":1}"#); 200]);
    fixture.seal_tail();
    let history_bytes = fixture.log.iter().map(get_raw_size).sum::<usize>() as u64;
    for _ in 0..2 {
        let replayed_bytes = get_replayed_bytes();
        let query = Query::Conflicts { filter: Default::default(), after: WritePosition(0), limit: 200 };
        assert!(matches!(fixture.run_query(query), Ok(QueryResult::Conflicts(page)) if page.items.len() == 200));
        // A checkpoint follows every third entry.
        assert!(get_replayed_bytes() - replayed_bytes < 3 * history_bytes);
    }
}

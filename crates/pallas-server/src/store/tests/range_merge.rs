//! Merges that proceed by key range.

use pallas_codec::entry::{Operation, WritePosition};
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::index::IndexCondition;
use rand::Rng;
use serde_json::{Value, json};

use super::erasure::{NAME, create_segment_with_text, erase_keys, has_dictionary_with_text, survey_erasures};
use super::fixture::Fixture;
use super::writes::{create_change, create_key};
use crate::store::BuiltSegment;
use crate::store::view::get_replayed_bytes;

const STEP_BYTES: u64 = 3 << 10;

fn increment_counter(fixture: &mut Fixture) {
    for _ in 0..21 {
        let values = [(); 50].map(|()| json!({"count": 1, "sum": fixture.rng.random::<u32>()}).to_string());
        fixture.apply_write(values.map(|value| create_change("patients", "p-1x", Operation::Increment, value)));
    }
}

/// Returns a base and two newer segments. One counter has snapshots in each, and spans several blocks.
fn create_segments() -> Fixture {
    let mut fixture = Fixture::new(3);
    fixture.max_block_bytes = 2 << 10;
    let definition = r#"{"collection":"patients","field":"name"}"#;
    fixture.apply_write([create_change(INDEX_COLLECTION, "names", Operation::Put, definition)]);
    fixture.apply_write([create_change("patients", "p-1x", Operation::Put, r#"{"count":0}"#)]);
    for write_count in [1400, 200, 50] {
        increment_counter(&mut fixture);
        fixture.apply_random_writes(write_count);
        fixture.seal_tail();
    }
    fixture
}

fn run_step(fixture: &mut Fixture, last_position: WritePosition, max_bytes: u64) -> BuiltSegment {
    let (positions, max_block_bytes) = (WritePosition(1)..=last_position, fixture.max_block_bytes);
    fixture.commit_build(positions.clone(), |store, sink| {
        store.merge_key_range(positions, max_bytes, max_block_bytes, sink).unwrap()
    })
}

fn count_dictionaries(fixture: &Fixture) -> usize {
    let view = fixture.store.shared.get_view();
    view.segments[0].dictionary_parts.iter().filter(|part| part.summary.header.part_index == 0).count()
}

#[test]
fn every_answer_is_right_after_each_step_and_a_successor_continues() {
    let mut fixture = create_segments();
    let search_names = |fixture: &Fixture| fixture.search_ids("names", IndexCondition::Prefix("an".into()));
    let (last_position, expected_ids) = (fixture.get_position(), search_names(&fixture));
    assert!(!expected_ids.is_empty() && fixture.store.find_unmerged_segment().is_none());
    let mut step_count = 0;
    while step_count == 0 || fixture.store.find_unmerged_segment().is_some() {
        let built = run_step(&mut fixture, last_position, STEP_BYTES);
        step_count += 1;
        let new_stripes = built.stripes.iter().filter(|stripe| !stripe.is_reused);
        assert!(step_count == 1 || new_stripes.map(|stripe| stripe.size).sum::<u64>() < 2 * STEP_BYTES);
        assert!(step_count < 60, "the merge does not end");
        if step_count % 2 == 0 {
            fixture.rebuild_store();
        }
        assert_eq!(search_names(&fixture), expected_ids, "step {step_count}");
        fixture.assert_store_matches_model();
    }
    assert!(step_count > 3, "{step_count} steps");
    assert_eq!(fixture.store.shared.get_view().segments[0].list_runs().count(), 1);
    assert_eq!(count_dictionaries(&fixture), 1);
}

#[test]
fn snapshots_are_right_when_steps_end_within_a_record() {
    let mut fixture = create_segments();
    // This segment has no snapshot, so the newest one is no longer final.
    fixture.apply_write([create_change("patients", "p-1x", Operation::Increment, r#"{"count":1}"#)]);
    fixture.seal_tail();
    let (last_position, key) = (fixture.get_position(), create_key("patients", "p-1x"));
    let positions = Vec::from_iter(fixture.log.iter().filter(|entry| entry.key == key).map(|entry| entry.position));
    run_step(&mut fixture, last_position, 0);
    while fixture.store.find_unmerged_segment().is_some() {
        run_step(&mut fixture, last_position, 0);
        fixture.reopen_store();
        fixture.store.install_segments(&fixture.listings).unwrap();
        for (count, &position) in positions.iter().enumerate().rev().step_by(50) {
            let replayed_bytes = get_replayed_bytes();
            let state = fixture.store.shared.get_view().read_state_at(&key, position).unwrap().unwrap();
            assert!(get_replayed_bytes() - replayed_bytes < 48 << 10, "no snapshot precedes increment {count}");
            assert_eq!(serde_json::from_slice::<Value>(&state.value).unwrap()["count"], count);
        }
    }
}

#[test]
fn an_erasure_during_a_merge_removes_its_text_from_every_dictionary() {
    for is_merge_joined in [true, false] {
        let mut fixture = create_segment_with_text(NAME);
        fixture.apply_random_writes(if is_merge_joined { 100 } else { 0 });
        fixture.apply_write([create_change("a", "a", Operation::Put, "{}")]);
        fixture.seal_tail();
        let last_position = fixture.get_position();
        run_step(&mut fixture, last_position, 0);
        assert_eq!(fixture.store.shared.get_view().segments[0].list_runs().count() > 1, is_merge_joined);
        assert!(count_dictionaries(&fixture) == 2 && has_dictionary_with_text(&fixture, NAME));

        erase_keys(&mut fixture, &[create_key("cases", "a"), create_key("visits", "a")]);
        fixture.seal_tail();
        let positions = WritePosition(1)..=last_position;
        while let values = survey_erasures(&fixture).stored_values
            && !values.is_empty()
        {
            fixture.commit_build(positions.clone(), |store, sink| {
                store.rewrite_segment(positions.clone(), &values, 4 * STEP_BYTES, sink).unwrap()
            });
        }
        assert!(!has_dictionary_with_text(&fixture, NAME), "is_merge_joined={is_merge_joined}");
        fixture.assert_store_matches_model();
    }
}

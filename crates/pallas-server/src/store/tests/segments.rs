//! Building and installing segments.

use std::sync::atomic::{AtomicBool, Ordering};

use pallas_codec::entry::{Operation, Outcome, WritePosition};
use pallas_wire::query::{Query, QueryResult};
use pallas_wire::write::{Change, MAX_WRITE_BYTES};
use rand::distr::{Alphanumeric, SampleString};

use super::fixture::Fixture;
use super::writes::{create_change, create_key};
use crate::store::{StoreError, get_next_position};

#[test]
fn loses_no_write_that_is_applied_while_segments_are_installed() {
    const INCREMENT_COUNT: u64 = 5000;
    let mut fixture = Fixture::new(0);
    fixture.apply_write([create_change("stock", "ors", Operation::Put, r#"{"count":1}"#)]);
    let increment = create_change("stock", "ors", Operation::Increment, r#"{"count":1}"#);
    let writes: Vec<_> = (0..INCREMENT_COUNT).map(|_| fixture.admit_write(vec![increment.clone()])).collect();
    let (store, is_done) = (fixture.store.clone(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for (write, position) in writes.chunks(1).zip(2..) {
                store.apply(WritePosition(position), write).unwrap();
            }
        });
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                let answer = store.run_query(&Query::Get { key: create_key("stock", "ors") }, &[]).unwrap();
                let Ok(QueryResult::Record(Some(record))) = answer.result else { panic!("expected a record") };
                assert_eq!(record.value, format!(r#"{{"count":{}}}"#, answer.position.0));
            }
        });
        while !writer.is_finished() {
            let unsealed = get_next_position(store.get_sealed_position())..=store.get_position();
            if !unsealed.is_empty() {
                fixture.commit_segment(unsealed);
            }
        }
        is_done.store(true, Ordering::Relaxed);
    });
    fixture.assert_store_matches_model();
    fixture.rebuild_store();
    fixture.assert_store_matches_model();
}

#[test]
fn discarding_the_tail_forgets_its_cached_states() {
    let mut fixture = Fixture::new(0);
    fixture.apply_random_writes(300);
    fixture.seal_tail();
    let mut divergent = Fixture { store: fixture.store.clone(), ..Fixture::new(1) };
    (divergent.log, divergent.states) = (fixture.log.clone(), fixture.states.clone());
    divergent.last_sequences = fixture.last_sequences.clone();
    divergent.apply_random_writes(600);
    divergent.assert_store_matches_model();

    fixture.store.discard_tail().unwrap();
    fixture.assert_store_matches_model();
    fixture.apply_random_writes(900);
    fixture.seal_tail();
    fixture.assert_store_matches_model();
}

#[test]
fn refuses_gaps() {
    let mut fixture = Fixture::new(0);
    fixture.apply_random_writes(10);
    let beyond_end = WritePosition(fixture.get_position().0 + 2);
    assert!(matches!(fixture.store.apply(beyond_end, &[]), Err(StoreError::UnexpectedPosition { .. })));
    let built = fixture.store.build_segment(WritePosition(1)..=beyond_end, &|_, _| Ok(()));
    assert!(matches!(built, Err(StoreError::IncompleteRange { .. })));

    fixture.seal_tail();
    fixture.apply_random_writes(10);
    fixture.seal_tail();
    assert!(matches!(fixture.store.install_segments(&fixture.listings[1..]), Err(StoreError::IncompleteRange { .. })));
    fixture.assert_store_matches_model();
}

#[test]
fn keeps_the_tail_and_frees_its_files_when_the_sink_fails() {
    let mut fixture = Fixture::new(0);
    fixture.apply_random_writes(10);
    let full_disk = |_, _| Err(std::io::ErrorKind::StorageFull.into());
    let built = fixture.store.build_segment(WritePosition(1)..=fixture.get_position(), &full_disk);
    assert!(matches!(built, Err(StoreError::Io(_))));
    assert_eq!(fixture.list_files("blocks").len(), 0);
    fixture.assert_store_matches_model();
}

#[test]
fn large_repetitive_and_random_values_survive_a_seal_a_merge_and_a_rebuild() {
    let mut fixture = Fixture::new(0);
    let random_text = Alphanumeric.sample_string(&mut fixture.rng, 2 << 20);
    for text in ["a".repeat(MAX_WRITE_BYTES - 8), random_text[..70_000].repeat(30), random_text] {
        fixture.apply_write([create_change("stock", "large", Operation::Put, format!(r#"{{"a":"{text}"}}"#))]);
        fixture.seal_tail();
    }
    fixture.merge_segments(0..3);
    fixture.rebuild_store();
    fixture.assert_store_matches_model();
}

#[test]
fn a_put_over_an_unread_delete_is_an_overwrite_before_and_after_a_rebuild() {
    let mut fixture = Fixture::new(0);
    let put = create_change("patients", "p", Operation::Put, "{}");
    for is_rebuilt in [false, true].repeat(5) {
        let read_version = Some(fixture.apply_write([put.clone()]).position);
        let delete = fixture.apply_write([create_change("patients", "p", Operation::Delete, "")]);
        if is_rebuilt {
            fixture.rebuild_store();
        }
        let receipt = fixture.apply_write([Change { read_version, ..put.clone() }]);
        assert_eq!(receipt.outcome == Outcome::Overwrote, receipt.write_id.producer != delete.write_id.producer);
    }
}

//! Staging and the segments that it yields.

use pallas_codec::entry::WritePosition;
use pallas_server_core::merge_policy::{MergePolicy, measure_raw_bytes};
use pallas_wire::write::AdmittedWrite;

use super::fixture::Fixture;
use super::writes::generate_change;
use crate::store::{SegmentLayout, StoreError};

fn admit_random_writes(fixture: &mut Fixture, write_count: usize) -> Vec<AdmittedWrite> {
    let changes: Vec<_> = (0..write_count).map(|_| generate_change(&mut fixture.rng)).collect();
    changes.into_iter().map(|change| fixture.admit_write(vec![change])).collect()
}

/// Loads `writes` in calls of `call_size`, and returns the raw sizes of the new segments.
fn load_writes(fixture: &mut Fixture, writes: &[AdmittedWrite], call_size: usize) -> Vec<u64> {
    let mut raw_sizes = Vec::new();
    for (call_index, call_writes) in writes.chunks(call_size).enumerate() {
        let remaining = writes.iter().skip((call_index + 1) * call_size).map(|admitted| &admitted.write.changes[0]);
        let remaining_raw_bytes = remaining.map(|change| measure_raw_bytes(&change.key, &change.value)).sum();
        fixture.store.stage_writes(fixture.store.get_staging_generation(), call_writes.to_vec()).unwrap();
        for positions in fixture
            .store
            .plan_staged_segments(
                fixture.store.get_staging_generation(),
                &MergePolicy::default(),
                SegmentLayout::Merged { remaining_raw_bytes },
            )
            .unwrap()
        {
            raw_sizes.push(fixture.commit_segment(positions).raw_bytes);
        }
    }
    raw_sizes
}

#[test]
fn yields_the_log_of_live_writes_in_a_layout_that_needs_no_merge() {
    let layouts = [6000, 700].map(|call_size| {
        let mut fixture = Fixture::new(0);
        let writes = admit_random_writes(&mut fixture, 6000);
        let raw_sizes = load_writes(&mut fixture, &writes, call_size);
        assert_eq!(fixture.list_files("temporary").len(), 0);
        fixture.rebuild_store();
        fixture.assert_store_matches_model();
        raw_sizes
    });
    assert_eq!(layouts[0], layouts[1], "the layout depends on the number of calls");
    assert!(layouts[0].len() > 1);
    assert_eq!(MergePolicy::default().select_tier_merge(&layouts[0]), None);
}

#[test]
fn frees_the_disk_of_a_large_load_before_its_segment_is_installed() {
    let mut fixture = Fixture::new(0);
    let (writes, generation) = (admit_random_writes(&mut fixture, 6000), fixture.store.get_staging_generation());
    fixture.store.stage_writes(generation, writes).unwrap();
    let mut segments =
        fixture.store.plan_staged_segments(generation, &MergePolicy::default(), SegmentLayout::Single).unwrap();

    fixture.store.build_segment(segments.remove(0), &|_, _| Ok(())).unwrap();

    assert_eq!(fixture.list_files("temporary").len(), 0);
}

#[test]
fn continues_a_live_log_and_skips_writes_that_it_already_has() {
    let mut fixture = Fixture::new(0);
    fixture.apply_random_writes(200);
    fixture.seal_tail();
    let writes = admit_random_writes(&mut fixture, 400);
    load_writes(&mut fixture, &writes[..150], 150);
    fixture.store.stage_writes(fixture.store.get_staging_generation(), writes[..300].to_vec()).unwrap();
    load_writes(&mut fixture, &writes, 400);
    assert_eq!(load_writes(&mut fixture, &writes, 400).len(), 0);
    fixture.apply_random_writes(50);
    fixture.assert_store_matches_model();
}

#[test]
fn never_overlaps_with_unsealed_live_writes() {
    let mut fixture = Fixture::new(0);
    let writes = admit_random_writes(&mut Fixture::new(1), 1);
    fixture.store.stage_writes(fixture.store.get_staging_generation(), writes.clone()).unwrap();
    assert!(matches!(fixture.store.apply(WritePosition(1), &writes), Err(StoreError::BulkLoadOverlap)));

    fixture.store.discard_staged().unwrap();
    fixture.apply_random_writes(5);
    assert!(matches!(
        fixture.store.stage_writes(fixture.store.get_staging_generation(), writes),
        Err(StoreError::BulkLoadOverlap)
    ));
    fixture.assert_store_matches_model();
}

#[test]
fn a_load_of_an_earlier_epoch_neither_continues_nor_affects_the_current_one() {
    let mut fixture = Fixture::new(0);
    let writes = admit_random_writes(&mut fixture, 10);
    let store = &fixture.store;
    let plan_segments =
        |generation| store.plan_staged_segments(generation, &MergePolicy::default(), SegmentLayout::Single);
    let stale = store.get_staging_generation();
    store.stage_writes(stale, writes[..3].to_vec()).unwrap();
    store.discard_tail().unwrap();
    assert!(matches!(plan_segments(stale), Err(StoreError::BulkLoadEnded)));

    let current = store.get_staging_generation();
    store.stage_writes(current, writes[..5].to_vec()).unwrap();
    assert!(matches!(store.stage_writes(stale, writes), Err(StoreError::BulkLoadEnded)));
    store.discard_generation(stale).unwrap();
    assert_eq!(plan_segments(current).unwrap(), [WritePosition(1)..=WritePosition(5)]);
}

#[test]
fn a_load_fails_if_a_restore_installs_other_writes_at_its_positions() {
    let mut fixture = Fixture::new(0);
    fixture.apply_random_writes(20);
    fixture.seal_tail();
    let listings = fixture.listings.clone();
    fixture.store.install_segments(&[]).unwrap();
    fixture.store.discard_tail().unwrap();
    let (writes, store) = (admit_random_writes(&mut Fixture::new(1), 3), &fixture.store);
    let generation = store.get_staging_generation();
    store.stage_writes(generation, writes).unwrap();
    store.install_segments(&listings).unwrap();
    let result = store.plan_staged_segments(generation, &MergePolicy::default(), SegmentLayout::Single);
    assert!(matches!(result, Err(StoreError::BulkLoadEnded)), "{result:?}");
}

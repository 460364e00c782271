//! Reads from the sections of stripes, and the switch to decoded blocks.

use std::time::{Duration, Instant};

use pallas_codec::entry::Operation;
use pallas_model::record::parse_index_definition;
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::index::IndexCondition;

use super::dictionaries::create_large_segment;
use super::fixture::{Fixture, KEYRING};
use super::writes::create_change;
use crate::store::Priority;
use crate::store::block::get_decoded_bytes;
use crate::store::files::FileSet;
use crate::store::index_candidates::collect_block_candidates;
use crate::store::index_prefetch::IndexPrefetcher;
use crate::store::ingest::{BlockForm, Ingester};
use crate::store::maintenance::{decode_next_block, list_compact_blocks, move_hot_block_to_end};

const DEFINITION: &str = r#"{"collection":"stock","field":"count"}"#;

fn search_all_ids(fixture: &Fixture) -> Vec<String> {
    fixture.search_ids("count", IndexCondition::Range { min: None, max: None })
}

pub(super) fn create_indexed_fixture() -> Fixture {
    let mut fixture = create_large_segment();
    fixture.apply_write([create_change(INDEX_COLLECTION, "count", Operation::Put, DEFINITION)]);
    fixture.seal_tail();
    fixture
}

#[test]
fn answers_are_the_same_before_and_after_compact_blocks_are_decoded() {
    let mut fixture = create_indexed_fixture();
    let expected_ids = search_all_ids(&fixture);
    fixture.rebuild_store();
    assert_eq!(search_all_ids(&fixture), expected_ids);
    fixture.apply_random_writes(100);
    fixture.assert_store_matches_model();
    let expected_ids = search_all_ids(&fixture);

    let mut compact_blocks = list_compact_blocks(&fixture.store.shared);
    assert_eq!(compact_blocks.len(), 1);
    decode_next_block(&fixture.store.shared, &mut compact_blocks).unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while !fixture.list_files("compact-blocks").is_empty() {
        assert!(Instant::now() < deadline, "the compact block was not deleted");
        fixture.store.maintenance.request_pass();
    }
    fixture.connect_stripe_source();
    fixture.list_files("blocks").into_iter().try_for_each(std::fs::remove_file).unwrap();
    assert_eq!(search_all_ids(&fixture), expected_ids);
    fixture.assert_store_matches_model();
}

#[test]
fn a_block_is_hot_after_reads_of_its_records_but_not_after_a_scan() {
    let mut fixture = create_large_segment();
    // After an ingest, the maintenance thread reads each block for index definitions, which would count too.
    fixture.reopen_store();
    fixture.store.install_segments(&fixture.listings).unwrap();
    let (shared, view) = (&fixture.store.shared, fixture.store.shared.get_view());
    let mut compact_blocks = list_compact_blocks(shared);
    assert!(view.segments[0].list_blocks().flat_map(|block| block.scan_all()).all(|entry| entry.is_ok()));
    assert!(!move_hot_block_to_end(shared, &mut compact_blocks));
    fixture.assert_store_matches_model();
    assert!(move_hot_block_to_end(shared, &mut compact_blocks));
}

#[test]
fn a_rebuilt_block_has_the_candidates_of_a_scan_without_decoding_a_value() {
    let mut fixture = create_indexed_fixture();
    let expected_ids = search_all_ids(&fixture);
    fixture.merge_segments(0..2);
    fixture.rebuild_store();
    let (view, definition) = (fixture.store.shared.get_view(), parse_index_definition(DEFINITION.as_bytes()).unwrap());
    let [block] = Vec::from_iter(view.segments[0].list_compact_blocks())[..] else { panic!("expected one block") };

    let decoded_bytes = get_decoded_bytes();
    let stored = block.read_stored_candidates(&[&definition]).unwrap().unwrap().remove(0);
    assert_eq!(get_decoded_bytes(), decoded_bytes);

    let expected = collect_block_candidates(block, &[&definition]).unwrap().remove(0);
    assert!(!expected.cursors.is_empty() && !expected.unresolved_ids.is_empty());
    assert_eq!((stored.cursors, stored.unresolved_ids), (expected.cursors, expected.unresolved_ids));
    assert_eq!(search_all_ids(&fixture), expected_ids);
    let other = parse_index_definition(br#"{"collection":"stock","field":"name"}"#).unwrap();
    assert!(block.read_stored_candidates(&[&definition, &other]).unwrap().is_none());
}

#[test]
fn prefetches_the_candidates_of_blocks_that_arrived_before_the_definition() {
    let fixture = create_indexed_fixture();
    let directory = tempfile::tempdir().unwrap();
    let files = FileSet::open(directory.path(), &KEYRING).unwrap();
    let (ingester, mut prefetcher) = (Ingester::default(), IndexPrefetcher::default());
    for hash in fixture.listings.iter().flat_map(|listing| &listing.stripes) {
        ingester.ingest_stripe(&files, &fixture.stripes.lock()[hash], BlockForm::Compact).unwrap();
        prefetcher.prefetch_candidates(&files, &ingester, || Priority::Background).unwrap();
    }
    let block = ingester.open_block(&files, *fixture.listings[0].stripes.last().unwrap()).unwrap();
    let definition = parse_index_definition(DEFINITION.as_bytes()).unwrap();
    let candidates = prefetcher.read_candidates(&block, &[&definition]).unwrap().remove(0);
    let candidate_ids =
        Vec::from_iter(candidates.cursors.into_iter().map(|cursor| cursor.id).chain(candidates.unresolved_ids));
    let expected_ids = search_all_ids(&fixture);
    assert!(!expected_ids.is_empty() && expected_ids.iter().all(|id| candidate_ids.contains(id)));
}

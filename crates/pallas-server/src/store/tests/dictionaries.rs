//! Segments whose blocks share a dictionary.

use rand::seq::SliceRandom;

use super::fixture::Fixture;

pub fn create_large_segment() -> Fixture {
    let mut fixture = Fixture::new(0);
    fixture.apply_random_writes(1300);
    fixture.seal_tail();
    fixture.apply_random_writes(100);
    fixture.seal_tail();
    fixture.merge_segments(0..2);
    fixture.rebuild_store();
    assert!(fixture.list_files("dictionaries").len() > 1);
    fixture
}

#[test]
fn ingests_stripes_in_any_order_and_across_a_restart() {
    let mut fixture = create_large_segment();
    let mut hashes = fixture.listings[0].stripes.clone();
    for _ in 0..3 {
        hashes.shuffle(&mut fixture.rng);
        fixture.reopen_store();
        fixture.store.retain_stripes(&Default::default()).unwrap();
        for hashes in [&hashes[..hashes.len() / 2], &hashes] {
            fixture.reopen_store();
            for hash in hashes.iter().filter(|&&hash| !fixture.store.has_stripe(hash)) {
                fixture.store.ingest_stripe(&fixture.stripes.lock()[hash]).unwrap();
            }
        }
        fixture.store.install_segments(&fixture.listings).unwrap();
        assert_eq!(fixture.list_files("temporary").len(), 0);
    }
    fixture.assert_store_matches_model();
}

#[test]
fn repairs_a_block_whose_dictionary_is_damaged_too() {
    let fixture = create_large_segment();
    fixture.connect_stripe_source();
    let parts = fixture.list_files("dictionaries");
    std::fs::remove_file(&parts[0]).unwrap();
    let mut content = std::fs::read(&parts[1]).unwrap();
    content[50] ^= 1;
    std::fs::write(&parts[1], content).unwrap();
    fixture.list_files("compact-blocks").into_iter().try_for_each(std::fs::remove_file).unwrap();
    fixture.assert_store_matches_model();
}

#[test]
fn only_a_segment_with_gaps_is_installed_and_merged_without_a_part_of_its_dictionary() {
    let mut fixture = create_large_segment();
    fixture.apply_random_writes(100);
    fixture.seal_tail();
    fixture.listings[0].stripes.remove(0);
    fixture.ingest_into_empty_store(|_| true);
    assert!(fixture.store.install_segments(&fixture.listings).is_err());

    fixture.listings[0].has_gaps = true;
    fixture.store.install_segments(&fixture.listings).unwrap();
    fixture.merge_segments(0..2);

    let (lost, kept) = (fixture.receipts[0], *fixture.receipts.last().unwrap());
    assert_eq!(fixture.store.find_receipts(&[lost.write_id, kept.write_id]).unwrap(), [kept]);
}

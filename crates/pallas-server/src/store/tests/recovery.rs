//! Restarts, damaged files, and what the files reveal.

use pallas_codec::cipher::DataKey;
use pallas_codec::entry::Operation;
use pallas_codec::keyring::Keyring;
use pallas_codec::versioned::{Corruption, DecodeError};
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::query::{Query, QueryResult};

use super::fixture::Fixture;
use super::writes::{create_change, create_key};
use crate::store::{RecordStore, StoreError};

fn create_sealed_fixture(write_count: usize) -> Fixture {
    let mut fixture = Fixture::new(0);
    fixture.apply_write([create_change("clinic", "secret-id", Operation::Put, r#"{"name":"secret-name"}"#)]);
    fixture.apply_random_writes(write_count);
    fixture.seal_tail();
    fixture
}

#[test]
fn restarts_from_its_own_files() {
    let mut fixture = create_sealed_fixture(500);
    fixture.reopen_store();
    assert!(fixture.store.has_stripe(fixture.listings[0].stripes[0]));
    let query = Query::Get { key: create_key("clinic", "secret-id") };
    assert_eq!(fixture.run_query(query), Ok(QueryResult::Record(None)), "an unlisted file must not count");
    fixture.store.install_segments(&fixture.listings).unwrap();
    fixture.assert_store_matches_model();
}

#[test]
fn deletes_only_the_files_that_are_not_retained() {
    let mut fixture = create_sealed_fixture(10);
    fixture.apply_random_writes(10);
    fixture.seal_tail();
    let [retained, deleted] = [0, 1].map(|index| fixture.listings[index].stripes[0]);
    fixture.reopen_store();
    fixture.store.retain_stripes(&[retained].into()).unwrap();
    assert!(fixture.store.has_stripe(retained) && !fixture.store.has_stripe(deleted));
}

#[test]
fn repairs_a_flipped_bit_or_a_truncation_anywhere_from_the_stripe() {
    let mut fixture = create_sealed_fixture(30);
    let path = fixture.list_files("blocks").remove(0);
    let intact = std::fs::read(&path).unwrap();
    for offset in (0..8).chain((8..intact.len()).step_by(intact.len() / 20)) {
        let mut flipped = intact.clone();
        flipped[offset] ^= 0x80;
        for damaged in [&flipped[..], &intact[..offset]] {
            std::fs::write(&path, damaged).unwrap();
            fixture.reopen_store();
            fixture.connect_stripe_source();
            fixture.store.install_segments(&fixture.listings).unwrap();
            fixture.assert_store_matches_model();
        }
    }
}

#[test]
fn reports_damage_that_it_cannot_repair() {
    const OFFSET_IN_FIRST_PAGE: usize = 50;
    let mut fixture = create_sealed_fixture(0);
    let (path, hash) = (fixture.list_files("blocks").remove(0), fixture.listings[0].stripes[0]);
    let mut content = std::fs::read(&path).unwrap();
    content[OFFSET_IN_FIRST_PAGE] ^= 1;
    std::fs::write(&path, content).unwrap();
    fixture.reopen_store();
    let query = Query::Get { key: create_key("clinic", "secret-id") };
    let result = fixture.store.install_segments(&fixture.listings).and_then(|()| fixture.store.run_query(&query, &[]));
    assert!(matches!(result, Err(StoreError::Damaged { file }) if file.id == hash));
    assert!(!fixture.store.has_stripe(hash));

    fixture.store.ingest_stripe(&fixture.stripes.lock()[&hash]).unwrap();
    fixture.store.install_segments(&fixture.listings).unwrap();
    fixture.assert_store_matches_model();
}

#[test]
fn reveals_nothing_without_the_keyring() {
    let mut fixture = create_sealed_fixture(0);
    let definition = r#"{"collection":"clinic","field":"name"}"#;
    fixture.apply_write([create_change(INDEX_COLLECTION, "secret-index", Operation::Put, definition)]);
    fixture.seal_tail();
    let hash = fixture.merge_segments(0..2).stripes[0].hash;
    fixture.reopen_store();
    assert!(!fixture.list_files("indexes").is_empty());
    for path in [fixture.list_files("blocks"), fixture.list_files("indexes")].concat() {
        let content = std::fs::read(&path).unwrap();
        assert!(!content.windows(6).any(|text| text == b"secret" || text == b"clinic"), "{path:?} has plaintext");
    }
    let other_store = RecordStore::open(&fixture.directory, &Keyring::new(DataKey([8; 32]))).unwrap();
    assert!(!other_store.has_stripe(hash));
    assert!(matches!(
        other_store.ingest_stripe(&fixture.stripes.lock()[&hash]),
        Err(StoreError::Decode(DecodeError::Corrupt { reason: Corruption::Decryption(_), .. }))
    ));
}

#[test]
fn a_former_server_deletes_the_files_of_its_last_epoch() {
    let mut fixture = create_sealed_fixture(10);
    fixture.apply_random_writes(10);
    fixture.seal_tail();
    fixture.apply_random_writes(10);
    let [retained, deleted] = [0, 1].map(|index| fixture.listings[index].stripes[0]);

    fixture.store.uninstall_segments().unwrap();
    fixture.store.retain_stripes(&[retained].into()).unwrap();

    assert!(fixture.store.has_stripe(retained) && !fixture.store.has_stripe(deleted));
    assert_eq!(fixture.store.get_position().0, 0);
}

//! Values with stripes of their own, and erasure.

use std::collections::HashSet;

use pallas_codec::block::encode_rows;
use pallas_codec::entry::{Operation, WritePosition};
use pallas_codec::hash::Hash;
use pallas_codec::versioned::Format;
use pallas_wire::collection::{CHUNK_COLLECTION, INDEX_COLLECTION};
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{Query, QueryResult};
use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};

use super::erasure::{erase_keys, survey_erasures};
use super::fixture::{Fixture, KEYRING};
use super::writes::{create_change, create_key};
use crate::store::{BuiltSegment, StoreError};

pub(super) fn put_chunk(fixture: &mut Fixture, id: &str) {
    let mut chunk = vec![0_u8; 200_000];
    fixture.rng.fill(&mut chunk[..]);
    fixture.apply_write([create_change(CHUNK_COLLECTION, id, Operation::Put, chunk)]);
}

fn put_photo(fixture: &mut Fixture, id: &str, name: &str, photo: &str) {
    fixture.apply_write([create_change(
        "patients",
        id,
        Operation::Put,
        format!(r#"{{"name":"{name}","photo":"{photo}"}}"#),
    )]);
}

fn generate_photo(fixture: &mut Fixture) -> String {
    Alphanumeric.sample_string(&mut fixture.rng, 100_000)
}

/// Returns the numbers of all stripes and of the reused ones.
fn count_stripes(segment: &BuiltSegment) -> (usize, usize) {
    (segment.stripes.len(), segment.stripes.iter().filter(|stripe| stripe.is_reused).count())
}

#[test]
fn merges_reuse_the_stripes_of_large_attachment_chunks() {
    let mut fixture = Fixture::new(0);
    for id in ["b", "a", "b"] {
        fixture.apply_write([create_change(CHUNK_COLLECTION, id, Operation::Put, "short")]);
        put_chunk(&mut fixture, id);
        fixture.apply_random_writes(20);
        assert_eq!(fixture.seal_tail().stripes.len(), 2);
    }
    assert_eq!(count_stripes(&fixture.merge_segments(0..3)), (4, 3));
    fixture.rebuild_store();
    fixture.assert_store_matches_model();
}

#[test]
fn a_photo_in_a_record_is_external_and_indexed_unless_its_versions_repeat_it() {
    let mut fixture = Fixture::new(0);
    let [single, repeated] = [(); 2].map(|()| generate_photo(&mut fixture));
    fixture.apply_write([create_change(
        INDEX_COLLECTION,
        "name",
        Operation::Put,
        r#"{"collection":"patients","field":"name"}"#,
    )]);
    put_photo(&mut fixture, "single", "Ana", &single);
    put_photo(&mut fixture, "compressible", "Bo", &"a".repeat(100_000));
    for name in ["Eva", "Zoe"] {
        put_photo(&mut fixture, "repeated", name, &repeated);
        fixture.seal_tail();
    }
    assert_eq!(count_stripes(&fixture.merge_segments(0..2)), (2, 1));
    fixture.rebuild_store();
    fixture.assert_store_matches_model();
    assert_eq!(
        fixture.search_ids("name", IndexCondition::Prefix(String::new())),
        ["single", "compressible", "repeated"]
    );
}

#[test]
fn only_reads_of_a_pending_attachment_wait_for_its_stripe() {
    let mut fixture = Fixture::new(0);
    put_chunk(&mut fixture, "a");
    fixture.apply_random_writes(20);
    let stripe = *fixture.seal_tail().stripes.last().unwrap();
    assert!(stripe.is_attachment);
    fixture.ingest_into_empty_store(|hash| hash != stripe.hash);
    let refusal = fixture.store.install_segments(&fixture.listings);
    assert!(matches!(refusal, Err(StoreError::Damaged { file }) if file.id == stripe.hash));

    fixture.store.allow_pending_attachments();
    fixture.store.install_segments(&fixture.listings).unwrap();
    fixture.apply_random_writes(20);
    fixture.seal_tail();
    assert_eq!(count_stripes(&fixture.merge_segments(0..2)), (2, 1));
    assert_eq!(fixture.store.find_receipts(&[fixture.receipts[0].write_id]).unwrap(), fixture.receipts[..1]);
    let changes =
        fixture.run_query(Query::Changes { filter: Default::default(), after: WritePosition(0), limit: 1000 });
    assert!(matches!(changes, Ok(QueryResult::Entries(page)) if page.items == fixture.log[1..]));
    let read = fixture.store.run_query(&Query::Get { key: create_key(CHUNK_COLLECTION, "a") }, &[]);
    assert!(matches!(read, Err(StoreError::Pending(missing)) if missing.hash == stripe.hash));

    fixture.store.ingest_stripe(&fixture.stripes.lock()[&stripe.hash]).unwrap();
    fixture.assert_store_matches_model();
}

#[test]
fn an_entry_whose_value_is_lost_stays_omitted_after_a_merge() {
    let mut fixture = Fixture::new(0);
    let photo = generate_photo(&mut fixture);
    put_photo(&mut fixture, "p", "Ana", "");
    put_photo(&mut fixture, "p", "Eva", &photo);
    fixture.seal_tail();
    fixture.listings[0].stripes.pop();
    fixture.ingest_into_empty_store(|_| true);
    assert!(matches!(fixture.store.install_segments(&fixture.listings), Err(StoreError::IncompleteRange { .. })));
    fixture.listings[0].has_gaps = true;
    fixture.store.install_segments(&fixture.listings).unwrap();
    fixture.apply_random_writes(1);
    fixture.seal_tail();
    assert_eq!(count_stripes(&fixture.merge_segments(0..2)), (1, 0));
    fixture.rebuild_store();
    assert_eq!(fixture.read_value("patients", "p").unwrap(), r#"{"name":"Ana","photo":""}"#);
}

#[test]
fn a_merge_keeps_no_value_up_to_its_marker() {
    let mut fixture = Fixture::new(0);
    put_chunk(&mut fixture, "erased");
    put_photo(&mut fixture, "erased", "Ana", "");
    put_chunk(&mut fixture, "kept");
    fixture.seal_tail();
    erase_keys(&mut fixture, &[create_key(CHUNK_COLLECTION, "erased"), create_key("patients", "erased")]);
    put_photo(&mut fixture, "erased", "Eva", "");
    fixture.seal_tail();

    assert_eq!(count_stripes(&fixture.merge_segments(0..2)), (2, 1));

    fixture.reopen_store();
    fixture.store.install_segments(&fixture.listings).unwrap();
    fixture.store.retain_stripes(&HashSet::new()).unwrap();
    assert_eq!(["blocks", "values"].map(|directory| fixture.list_files(directory).len()), [1, 1]);
    assert_eq!(survey_erasures(&fixture).stored_values, [].into());
    fixture.assert_store_matches_model();
}

#[test]
fn a_segment_is_restored_and_merged_without_the_stripe_of_an_erased_chunk() {
    let mut fixture = Fixture::new(0);
    put_chunk(&mut fixture, "erased");
    put_chunk(&mut fixture, "kept");
    fixture.seal_tail();
    erase_keys(&mut fixture, &[create_key(CHUNK_COLLECTION, "erased")]);
    let erased_stripes = survey_erasures(&fixture).attachment_stripes;
    assert_eq!(erased_stripes.len(), 1);

    fixture.listings[0].stripes.retain(|hash| !erased_stripes.contains(hash));

    fixture.rebuild_store();
    fixture.assert_store_matches_model();
    assert_eq!(count_stripes(&fixture.merge_segments(0..2)), (2, 1));
    fixture.rebuild_store();
    fixture.assert_store_matches_model();
}

#[test]
fn a_segment_of_version_1_opens_and_a_merge_rewrites_its_standalone_chunk() {
    let mut fixture = Fixture::new(0);
    for id in ["a", "c"] {
        fixture.apply_write([create_change(CHUNK_COLLECTION, id, Operation::Put, "short")]);
    }
    put_chunk(&mut fixture, "b");
    fixture.apply_random_writes(50);
    let mut entries = fixture.log.clone();
    let chunk = entries.remove(2);
    entries.sort_by(|left, right| left.key.cmp(&right.key));
    let stripes = [entries, vec![chunk]].map(|entries| {
        const BLOCK_VARIANT: u8 = 0;
        let plaintext = Format::new("segment stripe", 1).encode(&(BLOCK_VARIANT, encode_rows(&entries)));
        let stripe = KEYRING.encrypt("pallas segment stripe", &plaintext);
        let hash = Hash::compute(&stripe);
        fixture.stripes.lock().insert(hash, stripe.into());
        hash
    });
    fixture.seal_tail();
    fixture.listings[0].stripes = stripes.into();
    fixture.rebuild_store();
    fixture.assert_store_matches_model();

    let merged = fixture.merge_segments(0..1);
    assert_eq!((count_stripes(&merged), merged.stripes[1].is_attachment), ((2, 0), true));
    fixture.rebuild_store();
    fixture.assert_store_matches_model();
}

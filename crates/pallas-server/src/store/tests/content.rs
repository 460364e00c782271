//! Stripes of content that a seal takes over, and packs that an erasure replaces.

use std::collections::BTreeSet;
use std::sync::Arc;

use pallas_codec::entry::{Operation, WritePosition};
use pallas_codec::hash::Hash;
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::content::{ContentChunk, ContentReference};
use pallas_wire::stripe::{Stripe, StripeContent};
use rand::Rng;

use super::erasure::{erase_keys, survey_erasures};
use super::fixture::Fixture;
use super::writes::{create_change, create_key};
use crate::store::{BuiltSegment, StoreError, get_next_position};

const CHUNK_BYTES: usize = 10_000;

fn format_chunk_id(upload: &str) -> String {
    format!("patients\0{upload}/0")
}

/// Returns the chunks of `uploads`, and the reference to the stripe that has all of them.
fn place_chunks(fixture: &mut Fixture, uploads: &[&str]) -> (Vec<ContentChunk>, ContentReference) {
    let mut create_chunk = |upload: &&str| {
        let value = Vec::from_iter((0..CHUNK_BYTES).map(|_| fixture.rng.random::<u8>()));
        ContentChunk { id: format_chunk_id(upload), value: value.into() }
    };
    let chunks = Vec::from_iter(uploads.iter().map(&mut create_chunk));
    let (hash, encoded) = fixture.store.encode_content([0; 16], chunks.clone()).unwrap();
    let stripe =
        Arc::new(Stripe::new(StripeContent { outline_size: 0, hash, size: encoded.len() as u32 }, 1, Vec::new()));
    fixture.stripes.lock().insert(hash, encoded);
    (chunks, ContentReference { stripe, chunk_count: uploads.len() as u32, chunk_bytes: CHUNK_BYTES as u32 })
}

fn log_chunks(fixture: &mut Fixture, chunks: &[ContentChunk], reference: &ContentReference) {
    for ContentChunk { id, value } in chunks {
        let first_position = get_next_position(fixture.get_position());
        let mut admitted =
            fixture.admit_write(vec![create_change(CHUNK_COLLECTION, id, Operation::Put, value.to_vec())]);
        admitted.content = Some(reference.clone());
        fixture.store.apply(first_position, &[admitted]).unwrap();
    }
}

fn list_attachments(segment: &BuiltSegment) -> Vec<Hash> {
    segment.stripes.iter().filter(|stripe| stripe.is_attachment).map(|stripe| stripe.hash).collect()
}

/// Returns the ids of the chunks that the listed stripes of content have.
fn list_stored_ids(fixture: &Fixture) -> BTreeSet<String> {
    let (stripes, hashes) = (fixture.stripes.lock(), fixture.listings.iter().flat_map(|listing| &listing.stripes));
    let chunks = hashes.filter_map(|hash| fixture.store.decode_content(&stripes[hash]).ok());
    chunks.flatten().map(|chunk| chunk.id).collect()
}

fn assert_stored_uploads(fixture: &mut Fixture, expected: &[&str]) {
    assert_eq!(list_stored_ids(fixture), expected.iter().copied().map(format_chunk_id).collect());
    fixture.assert_store_matches_model();
    fixture.rebuild_store();
    fixture.assert_store_matches_model();
}

#[test]
fn seals_and_merges_take_over_placed_stripes() {
    let (mut fixture, mut expected) = (Fixture::new(0), BTreeSet::new());
    for uploads in [&["a"][..], &["b", "c", "d"]] {
        let (chunks, reference) = place_chunks(&mut fixture, uploads);
        log_chunks(&mut fixture, &chunks, &reference);
        fixture.apply_random_writes(20);
        assert_eq!(list_attachments(&fixture.seal_tail()), [reference.stripe.hash()]);
        expected.insert(reference.stripe.hash());
    }

    let merged = fixture.merge_segments(0..2);

    assert_eq!((list_attachments(&merged).len(), BTreeSet::from_iter(list_attachments(&merged))), (2, expected));
    assert_stored_uploads(&mut fixture, &["a", "b", "c", "d"]);
}

#[test]
fn small_chunks_without_a_stripe_move_to_packs_from_level_5() {
    let (mut fixture, uploads) = (Fixture::new(0), Vec::from_iter((0..30).map(|index| format!("{index:02}"))));
    let seal_chunks = |fixture: &mut Fixture, uploads: &[String]| {
        for upload in uploads {
            let value = Vec::from_iter((0..CHUNK_BYTES).map(|_| fixture.rng.random::<u8>()));
            fixture.apply_write([create_change(CHUNK_COLLECTION, &format_chunk_id(upload), Operation::Put, value)]);
        }
        list_attachments(&fixture.seal_tail()).len()
    };
    fixture.max_block_bytes = u64::MAX;
    assert_eq!(seal_chunks(&mut fixture, &uploads), 0);
    fixture.store.set_chunk_packing(true);
    assert_eq!(seal_chunks(&mut fixture, &["repeated", "repeated"].map(String::from)), 2);

    assert_eq!(list_attachments(&fixture.merge_segments(0..2)).len(), 4);

    assert_stored_uploads(&mut fixture, &Vec::from_iter(uploads.iter().map(String::as_str).chain(["repeated"])));
}

#[test]
fn a_seal_packs_again_what_it_has_only_a_part_of() {
    let mut fixture = Fixture::new(0);
    let (chunks, reference) = place_chunks(&mut fixture, &["a", "erased", "b", "next", "cancelled"]);
    log_chunks(&mut fixture, &chunks[..3], &reference);
    erase_keys(&mut fixture, &[create_key(CHUNK_COLLECTION, &format_chunk_id("erased"))]);

    assert_eq!(list_attachments(&fixture.seal_tail()).len(), 1);
    log_chunks(&mut fixture, &chunks[3..4], &reference);
    fixture.seal_tail();

    assert_stored_uploads(&mut fixture, &["a", "b", "next"]);
}

#[test]
fn an_erasure_replaces_a_pack_in_one_step_although_many_blocks_name_it() {
    let mut fixture = Fixture::new(0);
    fixture.max_block_bytes = 1;
    let (chunks, reference) = place_chunks(&mut fixture, &["a", "erased", "z"]);
    log_chunks(&mut fixture, &chunks, &reference);
    fixture.seal_tail();
    erase_keys(&mut fixture, &[create_key(CHUNK_COLLECTION, &format_chunk_id("erased"))]);
    fixture.seal_tail();
    // A merge must not hide the chunk from the survey while the pack has it.
    fixture.merge_segments(0..2);
    let (survey, positions) = (survey_erasures(&fixture), WritePosition(1)..=fixture.listings[0].last_position);
    assert_eq!((survey.stored_values.len(), survey.attachment_stripes.len()), (1, 0));

    fixture.commit_build(positions.clone(), |store, sink| {
        store.rewrite_segment(positions, &survey.stored_values, 0, sink).unwrap()
    });

    assert_eq!(survey_erasures(&fixture).stored_values, [].into());
    assert_stored_uploads(&mut fixture, &["a", "z"]);
}

#[test]
fn a_pack_whose_chunks_are_all_erased_is_only_unlisted() {
    let mut fixture = Fixture::new(0);
    let (chunks, reference) = place_chunks(&mut fixture, &["a", "b"]);
    log_chunks(&mut fixture, &chunks, &reference);
    fixture.seal_tail();
    erase_keys(&mut fixture, &Vec::from_iter(chunks.iter().map(|chunk| create_key(CHUNK_COLLECTION, &chunk.id))));

    assert_eq!(survey_erasures(&fixture).attachment_stripes, [reference.stripe.hash()].into());
}

#[test]
fn a_write_without_the_content_that_it_names_is_not_applied() {
    let mut fixture = Fixture::new(0);
    let (chunks, reference) = place_chunks(&mut fixture, &["a"]);
    let mut admitted = fixture.admit_write(vec![create_change(CHUNK_COLLECTION, &chunks[0].id, Operation::Put, "")]);
    admitted.content = Some(reference);

    assert!(matches!(fixture.store.apply(WritePosition(1), &[admitted]), Err(StoreError::MissingContent(_))));
}

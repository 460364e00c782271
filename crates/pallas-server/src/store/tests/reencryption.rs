//! The rewrite of sealed stripes under a later key.

use std::collections::BTreeSet;

use pallas_codec::entry::WritePosition;
use pallas_codec::keyring::{KeyId, Keyring};
use pallas_codec::rekey::{KeyHolder, RekeyOrder};
use pallas_codec::signing::SigningKey;
use pallas_server_core::archive::Reencryption;
use pallas_wire::stripe::StripeContent;

use super::external_values::put_chunk;
use super::fixture::{Fixture, KEYRING};
use crate::store::RecordStore;

fn create_holder() -> KeyHolder {
    let signing_key = SigningKey::from_seed(&[1; 32]);
    KeyHolder { fleet_key: signing_key.public_key(), site_id: [0; 16], signing_key }
}

fn create_keyring() -> Keyring {
    Keyring::for_holder(KEYRING.get_initial_key().clone(), create_holder(), &[])
}

fn open_store(fixture: &mut Fixture, keyring: &Keyring) {
    fixture.store = RecordStore::open(&fixture.directory, keyring).unwrap().into();
    fixture.store.install_segments(&fixture.listings).unwrap();
}

/// Gives the last outdated stripe of the one segment the key `key_id`. Returns false if there is none.
fn run_step(fixture: &mut Fixture, key_id: KeyId) -> bool {
    let (stripes, hashes) = (fixture.stripes.lock().clone(), &fixture.listings[0].stripes);
    let outdated =
        Vec::from_iter(hashes.iter().copied().filter(|hash| KeyId::from_ciphertext(&stripes[hash]) != key_id));
    let Some(&selected) = outdated.last() else { return false };
    let step = Reencryption {
        positions: WritePosition(1)..=fixture.listings[0].last_position,
        has_gaps: false,
        raw_bytes: 0,
        attachment_count: 0,
        stripes: hashes
            .iter()
            .map(|&hash| StripeContent { outline_size: 0, hash, size: stripes[&hash].len() as u32 })
            .collect(),
        selected: [selected].into(),
        is_last_step: outdated.len() == 1,
    };
    let sink = |hash, stripe| {
        fixture.stripes.lock().insert(hash, stripe);
        Ok(())
    };
    let replacements = fixture.store.reencrypt_segment(&step, &sink).unwrap();
    fixture.listings[0].stripes = step.replace_stripes(&replacements).iter().map(|stripe| stripe.hash).collect();
    fixture.store.install_segments(&fixture.listings).unwrap();
    fixture.store.retain_stripes(&Default::default()).unwrap();
    true
}

#[test]
fn every_step_keeps_the_entries_and_the_earlier_key_opens_no_new_file() {
    let (mut fixture, keyring) = (Fixture::new(0), create_keyring());
    open_store(&mut fixture, &keyring);
    for id in ["a", "b", "c"] {
        put_chunk(&mut fixture, id);
        fixture.apply_random_writes(300);
    }
    let old_hashes = BTreeSet::from_iter(fixture.seal_tail().stripes.iter().map(|stripe| stripe.hash));
    let order = RekeyOrder::sign(&create_holder(), [], &[], &mut fixture.rng).unwrap();
    keyring.open_orders(&[order.clone()].into_iter().collect());
    assert!(keyring.select_key(order.key_id()));

    // Without a source of stripes, the store opens only if the rekey has left its files valid.
    open_store(&mut fixture, &keyring);
    fixture.connect_stripe_source();
    while run_step(&mut fixture, order.key_id()) {
        fixture.assert_store_matches_model();
    }

    let hashes = fixture.listings[0].stripes.clone();
    assert!(hashes.len() == old_hashes.len() && hashes.iter().all(|hash| !old_hashes.contains(hash)));
    fixture.store = RecordStore::open(&fixture.directory, &create_keyring()).unwrap().into();
    assert!(hashes.iter().all(|&hash| !fixture.store.has_stripe(hash)));

    fixture.directory = tempfile::TempDir::new().unwrap();
    fixture.store = RecordStore::open(&fixture.directory, &keyring).unwrap().into();
    hashes.iter().for_each(|hash| fixture.store.ingest_stripe(&fixture.stripes.lock()[hash]).unwrap());
    fixture.store.install_segments(&fixture.listings).unwrap();
    fixture.assert_store_matches_model();
}

#[test]
fn an_outlined_block_keeps_its_outline_and_names_the_new_stripes_of_its_values() {
    let (mut fixture, keyring) = (Fixture::new(1), create_keyring());
    open_store(&mut fixture, &keyring);
    fixture.store.set_outline_writing(true);
    fixture.max_block_bytes = 6 << 10;
    put_chunk(&mut fixture, "a");
    fixture.apply_random_writes(1600);
    fixture.seal_tail();
    let block_count = fixture.list_outlined_stripes().len();
    let order = RekeyOrder::sign(&create_holder(), [], &[], &mut fixture.rng).unwrap();
    keyring.open_orders(&[order.clone()].into_iter().collect());
    assert!(keyring.select_key(order.key_id()));
    fixture.connect_stripe_source();

    while run_step(&mut fixture, order.key_id()) {}

    let blocks = Vec::from_iter(fixture.list_outlined_stripes().into_iter().map(|(content, _)| content.hash));
    assert!(block_count > 1 && blocks.len() == block_count);
    fixture.directory = tempfile::TempDir::new().unwrap();
    fixture.store = RecordStore::open(&fixture.directory, &keyring).unwrap().into();
    for hash in fixture.listings[0].stripes.iter().filter(|hash| !blocks.contains(hash)) {
        fixture.store.ingest_stripe(&fixture.stripes.lock()[hash]).unwrap();
    }
    fixture.ingest_outlines();
    fixture.connect_range_source();
    fixture.store.install_segments(&fixture.listings).unwrap();
    assert!(fixture.store.has_remote_blocks());
    fixture.assert_records_match();
}

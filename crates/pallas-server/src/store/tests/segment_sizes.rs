//! The bounds on the sizes of segments and blocks, on which the reservation of space relies (rule B2).

use pallas_codec::entry::Operation;
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::write::{Change, Write};
use rand::distr::{Alphanumeric, SampleString};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::fixture::Fixture;
use super::writes::{create_change, generate_change};

/// The header and the encryption of one block, which the fixed overhead of a seal covers.
const BLOCK_OVERHEAD_BYTES: u64 = 128;

fn generate_record(rng: &mut impl Rng, byte_count: usize) -> String {
    format!(r#"{{"data":"{}"}}"#, Alphanumeric.sample_string(rng, byte_count))
}

fn create_put(id: usize, value: String) -> Change {
    create_change("forms", &id.to_string(), Operation::Put, value)
}

#[test]
fn no_segment_exceeds_the_bound_of_its_writes() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let (form, note) = (generate_record(rng, 100_000), generate_record(rng, 30_000));
    let create_patch = || create_change("forms", "0", Operation::Patch, format!(r#"{{"a":1{}}}"#, " ".repeat(70_000)));
    let chunk = Vec::from_iter(rng.random_iter::<u8>().take(64 << 10));
    let workloads: [(&str, Vec<Vec<Change>>); 7] = [
        ("copies in stripes of their own", vec![(0..20).map(|id| create_put(id, form.clone())).collect()]),
        ("copies in one block", vec![(0..20).map(|id| create_put(id, note.clone())).collect()]),
        ("tiny changes", vec![(0..10_000).map(|_| create_put(rng.random::<u32>() as usize, "{}".into())).collect()]),
        ("small writes", (0..200).map(|_| vec![generate_change(rng)]).collect()),
        ("placeholders", vec![Vec::new(); 10]),
        ("an attachment", vec![vec![create_change(CHUNK_COLLECTION, "a", Operation::Put, chunk)]]),
        ("patches that cause a snapshot", vec![vec![create_patch()]; 32]),
    ];
    let mut fixture = Fixture::new(0);
    for (name, writes) in workloads {
        let mut max_bytes = BLOCK_OVERHEAD_BYTES;
        for changes in writes {
            let id = fixture.apply_write(changes.clone()).write_id;
            max_bytes += Write { id, previous_producer_write: None, time_ms: 0, changes }.compute_max_segment_bytes();
        }
        let actual_bytes: u64 = fixture.seal_tail().stripes.iter().map(|stripe| stripe.size).sum();
        assert!(actual_bytes <= max_bytes, "{name}: {actual_bytes} bytes exceed the bound of {max_bytes}");
    }
}

#[test]
fn blocks_are_limited_by_their_stored_size() {
    let mut fixture = Fixture::new(0);
    fixture.max_block_bytes = 64 << 10;
    for id in 0..200 {
        let record = generate_record(&mut fixture.rng, 4_000);
        fixture.apply_write([create_put(id, record)]);
    }
    let stripes = fixture.seal_tail().stripes;
    assert!(stripes.len() <= 14 && stripes.iter().all(|stripe| stripe.size <= 64 << 10), "{stripes:?}");

    (0..200).for_each(|id| _ = fixture.apply_write([create_put(id, format!(r#"{{"data":"{}"}}"#, "a".repeat(4_000)))]));
    assert_eq!(fixture.seal_tail().stripes.len(), 1);
    fixture.rebuild_store();
}

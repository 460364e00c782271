//! Fuzzes the stored files and the contents of stripes.

use pallas_codec::entry::{Operation, Outcome, WritePosition};
use pallas_codec::mutation::mutate_file;
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{ChangeFilter, Query};
use rand::Rng;
use rand::seq::{IndexedMutRandom, IndexedRandom};

use super::fixture::{Fixture, KEYRING};
use super::writes::create_change;
use crate::store::SegmentListing;
use crate::store::stripe::encode_block_stripe;

fn create_indexed_fixture() -> Fixture {
    let mut fixture = Fixture::new(0);
    let definition = r#"{"collection":"stock","field":"count"}"#;
    fixture.apply_write([create_change(INDEX_COLLECTION, "count", Operation::Put, definition)]);
    for _ in 0..2 {
        fixture.apply_random_writes(40);
        fixture.seal_tail();
    }
    fixture
}

fn list_queries() -> [Query; 3] {
    let (condition, limit) = (IndexCondition::Range { min: None, max: None }, 1000);
    [
        Query::Index { name: "count".to_owned(), condition, after: None, limit, order: Default::default() },
        Query::List {
            collection: "patients".to_owned(),
            prefix: String::new(),
            after: None,
            limit,
            order: Default::default(),
            as_of: None,
        },
        Query::Changes { filter: ChangeFilter::default(), after: WritePosition(0), limit },
    ]
}

#[test]
fn answers_correctly_whatever_happens_to_a_file() {
    assert_answers_after_mutations(create_indexed_fixture(), &["blocks", "indexes"], 300);
}

#[test]
fn answers_correctly_whatever_happens_to_a_compact_block() {
    let mut fixture = super::compact_blocks::create_indexed_fixture();
    fixture.rebuild_store();
    assert_answers_after_mutations(fixture, &["compact-blocks"], 40);
}

fn assert_answers_after_mutations(mut fixture: Fixture, directories: &[&str], mutation_count: usize) {
    let expected = list_queries().map(|query| fixture.run_query(query));
    let decoded_paths = fixture.list_files("blocks");
    for _ in 0..mutation_count {
        fixture.reopen_store();
        fixture.connect_stripe_source();
        let paths = Vec::from_iter(directories.iter().flat_map(|directory| fixture.list_files(directory)));
        let [path, other_path] = [(); 2].map(|()| paths.choose(&mut fixture.rng).unwrap());
        let intact = std::fs::read(path).unwrap();
        let is_replaced = fixture.rng.random_ratio(1, 6);
        let content =
            if is_replaced { std::fs::read(other_path).unwrap() } else { mutate_file(&mut fixture.rng, &intact) };
        std::fs::write(path, content).unwrap();
        fixture.store.install_segments(&fixture.listings).unwrap();
        assert_eq!(list_queries().map(|query| fixture.run_query(query)), expected);
        fixture.reopen_store();
        std::fs::write(path, intact).unwrap();
        // A repair replaces a compact block with a decoded one, which would hide the next mutation.
        let repaired_paths = fixture.list_files("blocks").into_iter().filter(|path| !decoded_paths.contains(path));
        repaired_paths.for_each(|path| std::fs::remove_file(path).unwrap());
    }
}

#[test]
#[ignore = "slow; .ci/run-tests runs it"]
fn inconsistent_entries_in_a_stripe_cause_errors_and_no_panic() {
    let Fixture { log, mut rng, .. } = create_indexed_fixture();
    let error_count = (0..100).filter(|_| {
        let mut entries = log.clone();
        for _ in 0..3 {
            let entry = entries.choose_mut(&mut rng).unwrap();
            match rng.random_range(0..8) {
                0 => entry.position = WritePosition(*[0, 1, 50, u64::MAX].choose(&mut rng).unwrap()),
                1..4 => entry.value.truncate(entry.value.len() / 2),
                _ => entry.outcome = Outcome::Applied,
            }
        }
        entries.sort_by_key(|entry| (entry.key.clone(), entry.position));
        let (hash, stripe) = encode_block_stripe(&KEYRING, &Default::default(), &entries, &Default::default()).unwrap();
        let listing =
            SegmentListing { last_position: WritePosition(log.len() as u64), stripes: vec![hash], has_gaps: false };
        let fixture = Fixture::new(0);
        let store = &fixture.store;
        let installed = store.ingest_stripe(&stripe).and_then(|()| store.install_segments(&[listing]));
        installed.is_err() || list_queries().iter().any(|query| store.run_query(query, &[]).is_err())
    });
    assert!(error_count.count() > 20);
}

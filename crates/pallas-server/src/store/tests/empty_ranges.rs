//! Queries pass over deleted records, outdated index rows and resolved conflicts, and miss none that returns.

use pallas_codec::entry::{Operation, WritePosition};
use pallas_model::execution::answer_from_log;
use pallas_wire::collection::{INDEX_COLLECTION, RESOLVED_CONFLICT_COLLECTION};
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{ChangeFilter, Query, QueryResult, SortOrder};
use pallas_wire::write::Change;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::fixture::Fixture;
use super::writes::create_key;
use crate::store::view::get_replayed_bytes;

fn create_change(number: usize, operation: Operation, value: &str) -> Change {
    Change::new(create_key("queue", &format!("t{number:05}")), operation, value.to_owned())
}

fn resolve_conflicts(fixture: &mut Fixture, positions: impl Iterator<Item = u64>, operation: Operation) {
    let value = if operation == Operation::Put { "{}" } else { "" };
    let keys = positions.map(|position| create_key(RESOLVED_CONFLICT_COLLECTION, &position.to_string()));
    fixture.apply_write(Vec::from_iter(keys.map(|key| Change::new(key, operation, value))));
}

/// Returns a store with `row_count` deleted records, outdated index rows and resolved conflicts.
fn create_fixture(row_count: usize) -> Fixture {
    let mut fixture = Fixture::new(1);
    let definition = r#"{"collection":"queue","field":"desk"}"#;
    fixture.apply_write([Change::new(create_key(INDEX_COLLECTION, "desk"), Operation::Put, definition)]);
    for (operation, value) in [(Operation::Put, r#"{"desk":1}"#), (Operation::Delete, ""), (Operation::Patch, "{}")] {
        fixture.apply_write(Vec::from_iter((0..row_count).map(|number| create_change(number, operation, value))));
    }
    let end = fixture.get_position().0 + 1;
    resolve_conflicts(&mut fixture, end - row_count as u64..end, Operation::Put);
    fixture.seal_tail();
    fixture
}

fn list_queries(order: SortOrder) -> [Query; 3] {
    let (condition, limit) = (IndexCondition::Range { min: Some("0".into()), max: None }, 1000);
    [
        Query::List { collection: "queue".into(), prefix: String::new(), after: None, limit, order, as_of: None },
        Query::Index { name: "desk".into(), condition, after: None, limit, order },
        Query::Conflicts { filter: ChangeFilter::default(), after: WritePosition(0), limit },
    ]
}

/// Waits for the index of a new segment.
fn run_query(fixture: &Fixture, query: &Query) -> QueryResult {
    std::iter::repeat_with(|| fixture.run_query(query.clone())).take(100).find_map(Result::ok).unwrap()
}

#[test]
fn a_repeated_query_reads_no_more_rows_after_ten_times_the_deletions() {
    let [small, large] = [300, 3000].map(|row_count| {
        let mut fixture = create_fixture(row_count);
        list_queries(SortOrder::Ascending).map(|query| {
            run_query(&fixture, &query);
            fixture.apply_write([create_change(150, Operation::Put, r#"{"desk":1}"#)]);
            let start_bytes = get_replayed_bytes();
            run_query(&fixture, &query);
            get_replayed_bytes() - start_bytes
        })
    });
    assert!(small.iter().zip(&large).all(|(small, large)| *large <= 2 * small), "{small:?}, {large:?}");
}

#[test]
fn queries_find_each_row_that_returns_to_an_empty_range() {
    const ROW_COUNT: usize = 200;
    let (mut fixture, mut rng) = (create_fixture(ROW_COUNT), StdRng::seed_from_u64(1));
    let mut numbers = vec![0];
    for step in 0..120 {
        let (number, earlier) = (rng.random_range(0..ROW_COUNT + 2), numbers[rng.random_range(0..numbers.len())]);
        match rng.random_range(0..8) {
            0 | 1 => {
                numbers.push(number);
                fixture.apply_write([create_change(number, Operation::Put, &format!(r#"{{"desk":{}}}"#, step % 2))]);
            }
            2 => _ = fixture.apply_write([create_change(earlier, Operation::Increment, r#"{"desk":1}"#)]),
            3 => _ = fixture.apply_write([create_change(earlier, Operation::Patch, r#"{"desk":1}"#)]),
            4 | 5 => _ = fixture.apply_write([create_change(earlier, Operation::Delete, "")]),
            6 => resolve_conflicts(&mut fixture, [(2 * ROW_COUNT + number) as u64].into_iter(), Operation::Delete),
            _ => _ = fixture.seal_tail(),
        }
        let order = if rng.random() { SortOrder::Ascending } else { SortOrder::Descending };
        for query in list_queries(order).into_iter().filter(|_| rng.random()) {
            let expected = answer_from_log(&fixture.log, &query, &[], &Default::default()).result.unwrap();
            assert_eq!(run_query(&fixture, &query), expected, "step {step}: {query:?}");
        }
    }
}

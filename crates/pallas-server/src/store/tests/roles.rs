//! What a device with a restricted role can read.

use pallas_codec::entry::{Operation, WritePosition};
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::identity::Access;
use pallas_wire::query::{ChangeFilter, Query, QueryResult};

use super::fixture::Fixture;
use super::writes::{COLLECTIONS, create_change};

const START: WritePosition = WritePosition(0);
const LIMIT: u32 = 1000;

/// Each collection has an index of the same name.
fn create_indexed_fixture() -> Fixture {
    let mut fixture = Fixture::new(0);
    for collection in COLLECTIONS {
        let definition = format!(r#"{{"collection":"{collection}","field":"name"}}"#);
        fixture.apply_write([create_change(INDEX_COLLECTION, collection, Operation::Put, definition)]);
    }
    fixture.apply_random_writes(200);
    fixture
}

fn run_as_stock_reader(fixture: &Fixture, query: &Query) -> Option<QueryResult> {
    let access = Access { read: ["stock".to_owned()].into_iter().collect(), ..Access::default() };
    fixture.store.run_restricted_query(query, &[], &access).unwrap().result.ok()
}

#[test]
fn omits_other_collections_from_unfiltered_queries() {
    let fixture = create_indexed_fixture();
    let changes = Query::Changes { filter: ChangeFilter::default(), after: START, limit: LIMIT };
    for query in [changes, Query::Conflicts { filter: ChangeFilter::default(), after: START, limit: LIMIT }] {
        let mut expected = fixture.run_query(query.clone()).unwrap();
        let omitted_count = match &mut expected {
            QueryResult::Entries(page) => page.items.extract_if(.., |entry| entry.key.collection == "patients").count(),
            QueryResult::Conflicts(page) => {
                page.items.extract_if(.., |item| item.entry.key.collection == "patients").count()
            }
            _ => 0,
        };
        assert!(omitted_count > 0);
        assert_eq!(run_as_stock_reader(&fixture, &query), Some(expected));
    }
    let collections = run_as_stock_reader(&fixture, &Query::Collections { after: None, limit: LIMIT });
    assert!(matches!(collections, Some(QueryResult::Collections(page)) if page.items == ["stock"]));
}

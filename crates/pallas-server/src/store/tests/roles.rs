//! What a device with a restricted role can read.

use pallas_codec::entry::{Operation, WritePosition};
use pallas_wire::identity::Access;
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{ChangeFilter, Query, QueryResult, Selection};
use pallas_wire::record::{CHUNK_COLLECTION, INDEX_COLLECTION};

use super::fixture::Fixture;
use super::writes::{COLLECTIONS, create_change, create_key};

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
    fixture.store.run_restricted_query(query, &[], &access).unwrap().map(|answer| answer.result.unwrap())
}

fn list_queries(collection: &str) -> Vec<Query> {
    let name = || collection.to_owned();
    let filter = || ChangeFilter { collection: Some(name()), id_prefix: String::new() };
    let condition = || IndexCondition::Prefix(String::new());
    let create_updates = |selection| Query::Updates { selection, after: START, limit: LIMIT };
    vec![
        Query::Get { key: create_key(collection, "p-0") },
        Query::Get { key: create_key(CHUNK_COLLECTION, &format!("{collection}\0chunk")) },
        Query::History { key: create_key(collection, "p-0"), after: START, limit: LIMIT },
        Query::List { collection: name(), prefix: String::new(), after: None, limit: LIMIT, as_of: None },
        Query::Changes { filter: filter(), after: START, limit: LIMIT },
        Query::Conflicts { filter: filter(), after: START, limit: LIMIT },
        Query::Index { name: name(), condition: condition(), after: None, limit: LIMIT },
        create_updates(Selection::Prefix { collection: name(), prefix: String::new() }),
        create_updates(Selection::Index { name: name(), condition: condition() }),
    ]
}

#[test]
fn refuses_exactly_the_queries_of_other_collections() {
    let fixture = create_indexed_fixture();
    for query in list_queries("patients") {
        assert_eq!(run_as_stock_reader(&fixture, &query), None, "{query:?}");
    }
    for query in list_queries("stock") {
        assert_eq!(run_as_stock_reader(&fixture, &query), fixture.run_query(query).ok());
    }
}

#[test]
fn omits_other_collections_from_unfiltered_queries() {
    let fixture = create_indexed_fixture();
    let changes = Query::Changes { filter: ChangeFilter::default(), after: START, limit: LIMIT };
    for query in [changes, Query::Conflicts { filter: ChangeFilter::default(), after: START, limit: LIMIT }] {
        let Ok(QueryResult::Entries(mut expected)) = fixture.run_query(query.clone()) else { panic!("{query:?}") };
        assert!(expected.items.extract_if(.., |entry| entry.key.collection == "patients").count() > 0);
        assert_eq!(run_as_stock_reader(&fixture, &query), Some(QueryResult::Entries(expected)));
    }
    let collections = run_as_stock_reader(&fixture, &Query::Collections { after: None, limit: LIMIT });
    assert!(matches!(collections, Some(QueryResult::Collections(page)) if page.items == ["stock"]));
}

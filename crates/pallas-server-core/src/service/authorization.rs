//! What the role of a device lets it read and write.

use pallas_codec::entry::{Outcome, RecordKey};
use pallas_wire::collection::RESOLVED_CONFLICT_COLLECTION;
use pallas_wire::identity::{Access, Collections};
use pallas_wire::query::{ChangeFilter, Query, QueryResult, Selection};
use pallas_wire::write::{Authorization, Permission, Write};

pub fn authorize_write(access: &Access, write: &Write) -> Authorization {
    let mut keys = write.changes.iter().map(|change| &change.key);
    match &access.write {
        _ if !keys.clone().all(|key| access.can_write_key(key)) => Authorization::create_rejection(Outcome::Refused),
        Collections::Only(names) if keys.any(|key| key.collection == RESOLVED_CONFLICT_COLLECTION) => {
            Authorization { permission: Permission::ResolvesWithin(names.clone()), ..Authorization::default() }
        }
        _ => Authorization::default(),
    }
}

/// Returns whether `access` covers the collection that `query` names, if it names one.
pub fn is_query_permitted(access: &Access, query: &Query) -> bool {
    match query {
        Query::Get { key } => access.can_get_key(key),
        Query::History { key, .. } => access.can_read_key(key),
        Query::List { collection, prefix, .. }
        | Query::Updates { selection: Selection::Prefix { collection, prefix }, .. }
        | Query::Changes { filter: ChangeFilter { collection: Some(collection), id_prefix: prefix }, .. }
        | Query::Conflicts { filter: ChangeFilter { collection: Some(collection), id_prefix: prefix }, .. } => {
            access.can_read_key(&RecordKey { collection: collection.clone(), id: prefix.clone() })
        }
        Query::Snapshot(query) => is_query_permitted(access, &query.to_plain_query()),
        Query::Position | Query::Receipt(_) => true,
        // The execution of these omits unreadable collections.
        Query::Collections { .. } | Query::Changes { .. } | Query::Conflicts { .. } => true,
        // See `is_result_permitted`.
        Query::Index { .. } | Query::Totals(_) | Query::Updates { selection: Selection::Index { .. }, .. } => true,
    }
}

/// The collection of an index is in the log, so it is known only from the result.
pub fn is_result_permitted(access: &Access, result: &QueryResult) -> bool {
    result.get_index().is_none_or(|index| access.can_read(&index.collection))
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::{Operation, WriteId, WritePosition};
    use pallas_model::execution::answer_from_log;
    use pallas_model::record::append_writes;
    use pallas_wire::collection::{CHUNK_COLLECTION, INDEX_COLLECTION};
    use pallas_wire::index::IndexCondition;
    use pallas_wire::query::SortOrder;
    use pallas_wire::snapshot::SnapshotQuery;
    use pallas_wire::write::{AdmittedWrite, Change};

    use super::*;

    fn create_key(collection: &str, id: &str) -> RecordKey {
        RecordKey { collection: collection.into(), id: id.into() }
    }

    fn list_queries(collection: &str) -> Vec<Query> {
        let (name, after, limit, order) = (|| collection.to_owned(), WritePosition(0), 10, SortOrder::Ascending);
        let filter = || ChangeFilter { collection: Some(name()), id_prefix: String::new() };
        let condition = || IndexCondition::Prefix(String::new());
        let create_updates = |selection| Query::Updates { selection, after, limit };
        let create_snapshot = |selection, since| {
            Query::Snapshot(SnapshotQuery { selection, since, after: None, limit, size_limits: None }.into())
        };
        vec![
            create_snapshot(Selection::Prefix { collection: name(), prefix: String::new() }, None),
            create_snapshot(Selection::Prefix { collection: name(), prefix: String::new() }, Some(after)),
            create_snapshot(Selection::Index { name: name(), condition: condition() }, None),
            create_snapshot(Selection::Index { name: name(), condition: condition() }, Some(after)),
            Query::Get { key: create_key(collection, "p-0") },
            Query::Get { key: create_key(CHUNK_COLLECTION, &format!("{collection}\0chunk")) },
            Query::History { key: create_key(collection, "p-0"), after, limit },
            Query::List { collection: name(), prefix: String::new(), after: None, limit, order, as_of: None },
            Query::Changes { filter: filter(), after, limit },
            Query::Conflicts { filter: filter(), after, limit },
            Query::Index { name: name(), condition: condition(), after: None, limit, order },
            create_updates(Selection::Prefix { collection: name(), prefix: String::new() }),
            create_updates(Selection::Index { name: name(), condition: condition() }),
        ]
    }

    #[test]
    fn refuses_exactly_the_queries_of_other_collections() {
        let access = Access { read: ["stock".to_owned()].into_iter().collect(), ..Access::default() };
        for collection in ["patients", "stock"] {
            let definition = format!(r#"{{"collection":"{collection}","field":"name"}}"#);
            let changes = vec![Change::new(create_key(INDEX_COLLECTION, collection), Operation::Put, definition)];
            let id = WriteId { producer: Default::default(), sequence: 1 };
            let write = Write { id, previous_producer_write: None, time_ms: 0, changes };
            let mut log = Vec::new();
            append_writes(&mut log, &[AdmittedWrite::new(write, "ana".into())]);
            for query in list_queries(collection) {
                let result = answer_from_log(&log, &query, &[], &access).result.unwrap();
                let is_permitted = is_query_permitted(&access, &query) && is_result_permitted(&access, &result);
                assert_eq!(is_permitted, collection == "stock", "{query:?}");
            }
        }
    }
}

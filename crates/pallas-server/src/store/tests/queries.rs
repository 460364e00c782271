//! Reads by key, by position and by write id.

use std::collections::BTreeMap;

use itertools::Itertools;
use pallas_codec::entry::{LogEntry, Operation, Outcome, ProducerId, WriteId, WritePosition};
use pallas_model::record::apply_operation;
use pallas_wire::collection::{CHUNK_COLLECTION, RESOLVED_CONFLICT_COLLECTION};
use pallas_wire::query::{ChangeFilter, Conflict, MAX_PAGE_BYTES, Query, QueryError, QueryResult, Record, SortOrder};

use super::fixture::{Fixture, read_all_pages};
use super::writes::{COLLECTIONS, create_change, create_key};

/// Small, so that most results take several pages.
const LIMIT: u32 = 37;

impl Fixture {
    pub fn assert_store_matches_model(&self) {
        self.assert_records_match();
        self.assert_lists_match();
        self.assert_feeds_match();
        let write_ids = self.receipts.iter().map(|receipt| receipt.write_id).collect_vec();
        assert_eq!(self.store.find_receipts(&write_ids).unwrap(), self.receipts);
        let last_writes = self.last_sequences.iter().map(|(&producer, &sequence)| WriteId { producer, sequence });
        assert_eq!(self.store.list_last_writes(), last_writes.collect_vec());
    }

    /// Replays the model's log up to `as_of`.
    pub fn compute_records(&self, collection: &str, as_of: WritePosition) -> Vec<Record> {
        let mut records: BTreeMap<&str, Record> = BTreeMap::new();
        let entries = self.log[..as_of.0 as usize].iter();
        for entry in entries.filter(|entry| entry.key.collection == collection && entry.outcome.is_effective()) {
            let current = records.remove(entry.key.id.as_str()).map(|record| record.value);
            if let Some(value) = apply_operation(current.as_ref(), entry.operation, &entry.value).unwrap() {
                records.insert(&entry.key.id, Record { id: entry.key.id.clone(), value, version: entry.position });
            }
        }
        records.into_values().collect()
    }

    fn select_entries(&self, predicate: impl Fn(&LogEntry) -> bool) -> Vec<LogEntry> {
        self.log.iter().filter(|entry| predicate(entry)).cloned().collect()
    }

    fn list_conflicts(&self, filter: &ChangeFilter) -> Vec<LogEntry> {
        let conflicts = read_all_pages!(self, Conflicts, |after| {
            Query::Conflicts { filter: filter.clone(), after: after.unwrap_or_default(), limit: LIMIT }
        });
        for Conflict { entry, previous } in conflicts.iter().step_by(16) {
            let records = self.compute_records(&entry.key.collection, WritePosition(entry.position.0 - 1));
            assert_eq!(previous.as_ref(), records.iter().find(|record| record.id == entry.key.id));
        }
        conflicts.into_iter().map(|conflict| conflict.entry).collect()
    }

    pub fn assert_records_match(&self) {
        for (key, state) in &self.states {
            let expected = state.to_record().map(|state| Record {
                id: key.id.clone(),
                value: state.value,
                version: state.version,
            });
            assert_eq!(self.run_query(Query::Get { key: key.clone() }), Ok(QueryResult::Record(expected)));
            let history = read_all_pages!(self, Entries, |after| {
                Query::History { key: key.clone(), after: after.unwrap_or_default(), limit: LIMIT }
            });
            assert_eq!(history, self.select_entries(|entry| entry.key == *key));
        }
    }

    pub fn assert_lists_match(&self) {
        let earlier_position = WritePosition(self.get_position().0 / 2);
        for (collection, prefix, as_of) in
            itertools::iproduct!(COLLECTIONS, ["", "p-1"], [None, Some(earlier_position)])
        {
            let mut expected = self.compute_records(collection, as_of.unwrap_or(self.get_position()));
            expected.retain(|record| record.id.starts_with(prefix));
            for order in [SortOrder::Ascending, SortOrder::Descending] {
                let actual = read_all_pages!(self, Records, |after| {
                    Query::List {
                        collection: collection.into(),
                        prefix: prefix.into(),
                        after,
                        limit: LIMIT,
                        order,
                        as_of,
                    }
                });
                assert_eq!(actual, expected, "{collection} with prefix {prefix:?} as of {as_of:?}, {order:?}");
                expected.reverse();
            }
        }
        let names = self.log.iter().map(|entry| entry.key.collection.clone()).filter(|name| !name.is_empty());
        let collections = read_all_pages!(self, Collections, |after| Query::Collections { after, limit: 1 });
        assert_eq!(collections, names.sorted().dedup().collect_vec());
    }

    fn assert_feeds_match(&self) {
        let stock_filter = ChangeFilter { collection: Some("stock".to_owned()), id_prefix: "p-1".to_owned() };
        for filter in [ChangeFilter::default(), stock_filter] {
            let mut expected = self.select_entries(|entry| filter.matches_key(&entry.key));
            let changes = read_all_pages!(self, Entries, |after| {
                Query::Changes { filter: filter.clone(), after: after.unwrap_or_default(), limit: LIMIT }
            });
            assert_eq!(changes, expected);
            expected.retain(|entry| entry.outcome != Outcome::Applied);
            assert_eq!(self.list_conflicts(&filter), expected);
        }
    }
}

#[test]
fn matches_the_model_through_seals_merges_and_rebuilds() {
    for seed in 0..4 {
        let mut fixture = Fixture::new(seed);
        fixture.assert_store_matches_model();
        for _ in 0..12 {
            fixture.run_random_step();
            fixture.assert_store_matches_model();
        }
        assert_eq!(fixture.log.iter().map(|entry| entry.outcome).unique().count(), 4);
    }
}

#[test]
fn reports_the_last_included_write_of_each_known_producer() {
    let mut fixture = Fixture::new(0);
    fixture.apply_random_writes(20);
    let receipt = fixture.apply_write([create_change("stock", "ors", Operation::Put, "{}")]);
    let answer = fixture.store.run_query(&Query::Position, &[ProducerId([9; 12]), receipt.write_id.producer]).unwrap();
    assert_eq!((answer.position, answer.included_writes), (receipt.position, vec![receipt.write_id]));
    let unknown_id = WriteId { sequence: receipt.write_id.sequence + 1, ..receipt.write_id };
    assert_eq!(fixture.run_query(Query::Receipt(unknown_id)), Ok(QueryResult::Receipt(None)));
}

#[test]
fn omits_resolved_conflicts() {
    let mut fixture = Fixture::new(0);
    let [resolved, open] =
        ["a", "b"].map(|id| fixture.apply_write([create_change("stock", id, Operation::Patch, "{}")]));
    let resolved_id = resolved.position.0.to_string();
    fixture.apply_write([create_change(RESOLVED_CONFLICT_COLLECTION, &resolved_id, Operation::Put, "{}")]);
    let conflicts = fixture.list_conflicts(&ChangeFilter::default());
    assert_eq!(conflicts.iter().map(|entry| entry.position).collect_vec(), [open.position]);
}

#[test]
fn bounds_a_page_by_bytes_and_ends_the_last_page_without_a_cursor() {
    let mut fixture = Fixture::new(0);
    for _ in 0..4 {
        fixture.apply_write([create_change(CHUNK_COLLECTION, "a", Operation::Put, vec![0; MAX_PAGE_BYTES / 2])]);
    }
    for (after, expected_next) in [(0, Some(WritePosition(2))), (2, None)] {
        let query =
            Query::History { key: create_key(CHUNK_COLLECTION, "a"), after: WritePosition(after), limit: LIMIT };
        let Ok(QueryResult::Entries(page)) = fixture.run_query(query) else { panic!("expected entries") };
        assert_eq!((page.items.len(), page.next), (2, expected_next));
    }
}

#[test]
fn handles_positions_beyond_the_log() {
    let mut fixture = Fixture::new(0);
    fixture.run_random_step();
    let after = WritePosition(u64::MAX);
    let history = Query::History { key: create_key("stock", "p-0"), after, limit: 0 };
    for query in [history, Query::Changes { filter: ChangeFilter::default(), after, limit: u32::MAX }] {
        assert!(matches!(fixture.run_query(query), Ok(QueryResult::Entries(page)) if page.items.is_empty()));
    }
    let list = Query::List {
        collection: "stock".into(),
        prefix: "".into(),
        after: None,
        limit: 1,
        order: SortOrder::Ascending,
        as_of: Some(after),
    };
    assert!(matches!(fixture.run_query(list), Err(QueryError::Invalid(_))));
}

#[test]
fn entries_that_are_appended_without_an_evaluation_read_like_evaluated_ones() {
    let mut fixture = Fixture::new(7);
    for _ in 0..3 {
        fixture.apply_random_writes(60);
        fixture.append_random_entries(200);
        fixture.apply_random_writes(20);
        fixture.append_random_entries(20);
        fixture.assert_store_matches_model();
        fixture.seal_tail();
    }
}

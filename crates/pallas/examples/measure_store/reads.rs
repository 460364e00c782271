//! Times each kind of query, starting with empty caches, and checks the answers.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_codec::hash::Hash;
use pallas_server::store::RecordStore;
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{Query, QueryError, QueryResult, Record};
use serde_json::Value;

use crate::{LoadSummary, measure_phase};

/// The collection and the field of each index. The field is also its name.
pub const INDEXES: [(&str, &str); 3] =
    [("patients", "name.family"), ("patients", "registration_number"), ("visits", "patient_id")];

const PAGE_LIMIT: u32 = 100;
const SCAN_COUNT: usize = 200;

pub fn measure_reads(store: &RecordStore, summary: &LoadSummary) -> Result<()> {
    let records = measure_phase("point reads, then wait for the indexes", || {
        let records = measure_point_reads(store, summary)?;
        for (_, name) in INDEXES {
            let query = create_index_query(name, IndexCondition::Prefix(String::new()));
            while matches!(store.run_query(&query, &[])?.result, Err(QueryError::IndexBuilding(_))) {}
        }
        Ok(records)
    })?;
    measure_phase("scans", || {
        measure_scans(store, &records[..records.len().min(SCAN_COUNT)])?;
        INDEXES.iter().try_for_each(|(collection, field)| measure_index(store, &records, collection, field))
    })
}

fn measure_point_reads(store: &RecordStore, summary: &LoadSummary) -> Result<Vec<(RecordKey, Record)>> {
    let queries = summary.expected_records.iter().map(|(key, _)| Query::Get { key: key.clone() });
    let mut records = Vec::new();
    for (result, (key, expected_hash)) in time_queries(store, "get", queries)?.zip(&summary.expected_records) {
        let QueryResult::Record(record) = result else { bail!("unexpected result {result:?}") };
        ensure!(record.as_ref().map(|record| Hash::compute(&record.value)) == *expected_hash, "{key:?} is wrong");
        records.extend(record.map(|record| (key.clone(), record)));
    }
    Ok(records)
}

fn measure_scans(store: &RecordStore, records: &[(RecordKey, Record)]) -> Result<()> {
    type CreateQuery = fn(RecordKey, WritePosition) -> Query;
    let scans: [(&str, CreateQuery); 3] = [
        ("history", |key, _| Query::History { key, after: WritePosition(0), limit: PAGE_LIMIT }),
        ("changes", |_, version| Query::Changes {
            filter: Default::default(),
            after: WritePosition(version.0 - 1),
            limit: PAGE_LIMIT,
        }),
        ("list", |RecordKey { collection, mut id }, _| {
            id.pop();
            Query::List {
                collection,
                prefix: String::new(),
                after: Some(id),
                limit: PAGE_LIMIT,
                order: Default::default(),
                as_of: None,
            }
        }),
    ];
    for (name, create_query) in scans {
        let queries = records.iter().map(|(key, record)| create_query(key.clone(), record.version));
        time_queries(store, name, queries)?
            .zip(records)
            .try_for_each(|(page, (_, record))| check_page(&page, record))?;
    }
    Ok(())
}

fn measure_index(store: &RecordStore, records: &[(RecordKey, Record)], collection: &str, field: &str) -> Result<()> {
    if store.run_query(&create_index_query(field, IndexCondition::Prefix(String::new())), &[])?.result.is_err() {
        return Ok(());
    }
    let records = records.iter().filter(|(key, _)| key.collection == collection).take(SCAN_COUNT);
    let queries = records.clone().map(|(_, record)| {
        let value: Value = serde_json::from_slice(&record.value).expect("a record is JSON");
        let operand = field.split('.').fold(&value, |value, name| &value[name]).to_string().to_ascii_uppercase();
        create_index_query(field, IndexCondition::Equal(operand))
    });
    let pages = time_queries(store, &format!("index {field}"), queries)?;
    pages.zip(records).try_for_each(|(page, (_, record))| check_page(&page, record))
}

fn create_index_query(name: &str, condition: IndexCondition) -> Query {
    Query::Index { name: name.to_owned(), condition, after: None, limit: PAGE_LIMIT, order: Default::default() }
}

/// Checks that `result` holds the current version of `record`, unless it is a full page.
fn check_page(result: &QueryResult, record: &Record) -> Result<()> {
    let (item_count, has_record) = match result {
        QueryResult::Entries(page) => {
            (page.items.len(), page.items.iter().any(|entry| entry.position == record.version))
        }
        QueryResult::Records(page) => (page.items.len(), page.items.contains(record)),
        QueryResult::Matches(page, _) => (page.items.len(), page.items.contains(record)),
        _ => (0, false),
    };
    ensure!(has_record || item_count == PAGE_LIMIT as usize, "record {} is missing from its page", record.id);
    Ok(())
}

fn time_queries(
    store: &RecordStore,
    name: &str,
    queries: impl Iterator<Item = Query>,
) -> Result<std::vec::IntoIter<QueryResult>> {
    let (mut results, mut latencies) = (Vec::new(), Vec::<Duration>::new());
    for query in queries {
        let start = Instant::now();
        results.push(store.run_query(&query, &[])?.result?);
        latencies.push(start.elapsed());
    }
    latencies.sort_unstable();
    let count = latencies.len();
    let [p50, p99, max] = [50, 99, 100].map(|percentile| latencies[(count - 1) * percentile / 100]);
    println!("  {name}: {count} queries, p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}");
    Ok(results.into_iter())
}

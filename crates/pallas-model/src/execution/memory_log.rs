//! Queries of a log in memory, which simulated servers use in place of a record store. Every read replays the log.

use std::collections::BTreeSet;
use std::convert::Infallible;

use pallas_codec::entry::{LogEntry, Outcome, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_wire::identity::Access;
use pallas_wire::index::IndexCursor;
use pallas_wire::query::{ChangeFilter, Query, QueryAnswer, SortOrder};
use pallas_wire::write::Receipt;

use super::{QuerySource, Rows, execute_query, read_current};
use crate::erasure::ErasureIndex;
use crate::index::IndexEvaluation;
use crate::record::LogReader;

/// Answers `query` for a reader whose own writes come from `producers` (rule W4).
pub fn answer_from_log(log: &[LogEntry], query: &Query, producers: &[ProducerId], access: &Access) -> QueryAnswer {
    let Ok(result) = execute_query(log, query, access);
    let included_writes = producers.iter().filter_map(|&producer| log.find_last_write(producer)).collect();
    QueryAnswer { position: log.get_last_position(), included_writes, result }
}

impl QuerySource for [LogEntry] {
    fn get_erasures(&self) -> ErasureIndex {
        self.iter().collect()
    }

    fn find_receipt(&self, write_id: WriteId) -> Result<Option<Receipt>, Infallible> {
        let mut entries = self.iter().rev().filter(|entry| entry.write_id == write_id);
        Ok(entries.next().map(|last| {
            let outcome = entries.find(|entry| entry.outcome == Outcome::Overwrote).unwrap_or(last).outcome;
            Receipt { write_id, position: last.position, outcome }
        }))
    }

    fn find_last_write(&self, producer: ProducerId) -> Option<WriteId> {
        self.iter().map(|entry| entry.write_id).filter(|id| id.producer == producer).max()
    }

    fn scan_keys(&self, start: RecordKey, order: SortOrder) -> Rows<'_, RecordKey, Infallible> {
        scan_set(self.iter().map(|entry| &entry.key).collect::<BTreeSet<_>>().into_iter().cloned(), start, order)
    }

    fn scan_history<'a>(&'a self, key: &'a RecordKey, after: WritePosition) -> Rows<'a, LogEntry, Infallible> {
        scan_entries(self, after, move |entry| entry.key == *key)
    }

    fn scan_changes<'a>(&'a self, filter: &'a ChangeFilter, after: WritePosition) -> Rows<'a, LogEntry, Infallible> {
        scan_entries(self, after, |entry| filter.matches_key(&entry.key))
    }

    fn scan_conflicts<'a>(&'a self, _: &'a ChangeFilter, after: WritePosition) -> Rows<'a, LogEntry, Infallible> {
        scan_entries(self, after, |entry| entry.outcome != Outcome::Applied)
    }

    fn scan_index(
        &self,
        name: &str,
        start: IndexCursor,
        order: SortOrder,
    ) -> Option<Rows<'_, IndexCursor, Infallible>> {
        let definition = self.find_index(name).ok()??;
        let keys = self.iter().map(|entry| &entry.key).filter(|key| key.collection == definition.collection);
        let records = BTreeSet::from_iter(keys).into_iter().filter_map(|key| read_current(self, key).ok()?);
        let rows = records.flat_map(|record| {
            let terms = definition.extract_terms(&record.value);
            terms.into_iter().map(move |term| IndexCursor { term, id: record.id.clone() })
        });
        Some(scan_set(rows, start, order))
    }
}

fn scan_entries<'a>(
    log: &'a [LogEntry],
    after: WritePosition,
    is_included: impl Fn(&&LogEntry) -> bool + 'a,
) -> Rows<'a, LogEntry, Infallible> {
    Box::new(log[log.partition_point(|entry| entry.position <= after)..].iter().filter(is_included).cloned().map(Ok))
}

fn scan_set<'a, T: Ord + 'a>(rows: impl Iterator<Item = T>, start: T, order: SortOrder) -> Rows<'a, T, Infallible> {
    let mut rows = Vec::from_iter(rows.filter(|row| order.compare(row, &start).is_ge()));
    rows.sort_by(|left, right| order.compare(left, right));
    Box::new(rows.into_iter().map(Ok))
}

//! Converts a server's answer into what the app gets.

use pallas_wire::query::{Page, Query, QueryResult, Record};

use super::Client;
use super::observation::{Evidence, Observation};
use super::page::PageBasis;
use super::view::PageQuery;
use crate::cache::{CacheEntry, ShownVersion};
use crate::request::ShownVersions;
use crate::storage::{Storage, StorageError};
use crate::{Consistency, Read, ReadOutput, ReadValue, RecordView};

impl Client {
    /// Answers a `read` that has no [`PageBasis`].
    pub(super) fn create_output(
        &mut self,
        storage: &mut dyn Storage,
        read: &Read,
        Observation { result, snapshot, source, entries, evidence }: Observation,
    ) -> Result<ReadOutput, StorageError> {
        if read.consistency != Consistency::Confirmed
            && let Query::Get { key } = &read.query
            && let Some(output) = self.view_record(storage, key, &entries, source, read.includes_peers)?
        {
            return Ok(output);
        }
        // A fetch may have replaced some of `entries` with newer states, which the app does not get.
        let states = match (&read.query, &result, &evidence) {
            (Query::Get { key }, QueryResult::Record(record), _) => vec![(key.clone(), record.clone())],
            (_, QueryResult::Records(Page { items, .. }), Some(Evidence::Page { range, .. }))
            | (_, QueryResult::Matches(Page { items, .. }, _), Some(Evidence::Page { range, .. })) => {
                items.iter().map(|record| (range.selector.create_key(&record.id), Some(record.clone()))).collect()
            }
            _ => Vec::new(),
        };
        let mut versions = Vec::new();
        for (key, record) in states {
            let mut shown = CacheEntry::new(key, record.into(), snapshot);
            let cached = self.cache.load_entry(storage, &shown.key)?;
            shown.is_deleted = cached.is_deleted && shown.state == cached.state;
            versions.extend(shown.find_shown_version(&cached.marks));
        }
        let mut shown_versions = self.collect_shown_versions(versions);
        if let QueryResult::Entries(page) = &result {
            let positions = page.items.iter().map(|entry| entry.position);
            shown_versions
                .reused_positions
                .extend(positions.filter(|&position| self.position_bounds.may_be_reused(position)));
        }
        let value = convert_result(result);
        Ok(ReadOutput { value, source, position: snapshot.position, is_complete: true, shown_versions })
    }

    pub(super) fn collect_shown_versions(&self, versions: impl IntoIterator<Item = ShownVersion>) -> ShownVersions {
        ShownVersions {
            branch: self.outbox.get_branch(),
            versions: Vec::from_iter(versions),
            reused_positions: Vec::new(),
        }
    }

    pub fn record_read(&mut self, storage: &mut dyn Storage, shown: &ShownVersions) -> Result<(), StorageError> {
        // Another branch has other writes at the same positions.
        if shown.branch == self.outbox.get_branch() {
            shown.versions.iter().try_for_each(|version| self.cache.record_read(storage, version))?;
            self.shown_changes.insert_positions(&shown.reused_positions);
        }
        shown.versions.iter().for_each(|version| self.first_reads.record_marks(&self.cache, &version.key));
        Ok(())
    }
}

/// Returns `None` unless `read` is a list or index query that includes the device's own later writes.
pub(super) fn create_page_basis<'a>(read: &Read, observation: &'a Observation) -> Option<PageBasis<'a>> {
    let &Observation { snapshot, source, ref entries, ref evidence, .. } = observation;
    let Some(Evidence::Page { range, .. }) = evidence else { return None };
    let limit = PageQuery::from_query(&read.query).filter(|_| read.consistency != Consistency::Confirmed)?.limit;
    let includes_peers = read.includes_peers;
    Some(PageBasis { range, limit, scope: None, snapshot: Some(snapshot), fetched: entries, source, includes_peers })
}

/// Returns `result` as the server gave it.
fn convert_result(result: QueryResult) -> ReadValue {
    let create_page = |records: Vec<Record>, next| {
        ReadValue::Records(Page { items: records.into_iter().map(RecordView::from).collect(), next })
    };
    match result {
        QueryResult::Record(record) => ReadValue::Record(record.map(RecordView::from)),
        QueryResult::Records(page) => create_page(page.items, page.next),
        QueryResult::Matches(page, _) => create_page(page.items, page.next.map(|cursor| cursor.to_string())),
        QueryResult::Entries(page) => ReadValue::Entries(page),
        QueryResult::Conflicts(page) => ReadValue::Conflicts(page),
        QueryResult::Collections(page) => ReadValue::Collections(page),
        QueryResult::Totals(groups, _) => ReadValue::Totals(groups),
        QueryResult::Receipt(receipt) => ReadValue::Receipt(receipt),
        QueryResult::Position | QueryResult::Updates(..) | QueryResult::ChangedRecords(..) => ReadValue::Position,
    }
}

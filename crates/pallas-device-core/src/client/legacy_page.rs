//! An index page of a server of 0.2, whose terms differ from the device's (rule U3).
//!
//! The server's cursors bound the page, so only the server can tell which saved records lie in it.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use pallas_model::index::IndexEvaluation;
use pallas_wire::query::{Page, QueryResult};

use super::Client;
use super::observation::Observation;
use super::view::{OverlaidRecords, PageBasis};
use crate::cache::CacheEntry;
use crate::storage::{Storage, StorageError};
use crate::{ReadOutput, ReadValue};

impl Client {
    /// Returns the server's records in its order, except that the device places those whose terms have changed since.
    /// If they then exceed the limit, no cursor can continue the page, so it is incomplete.
    pub(super) fn view_legacy_page(
        &mut self,
        storage: &mut dyn Storage,
        basis: &PageBasis<'_>,
        Observation { result, snapshot, .. }: &Observation,
        records: OverlaidRecords,
    ) -> Result<ReadOutput, StorageError> {
        let QueryResult::Matches(page, definition) = result else { return self.view_page(storage, basis, records) };
        let (range, selector) = (basis.range, &basis.range.selector);
        let has_terms_of = |entry: &CacheEntry, value: Option<&Bytes>| {
            let extract_terms = |value: &Bytes| definition.extract_terms(value);
            entry.state.value().map(extract_terms) == value.map(extract_terms)
        };
        let (mut listed, mut moved) = (Vec::new(), Vec::new());
        for record in &page.items {
            let Some(entry) = records.entries.get(&selector.create_key(&record.id)) else { continue };
            if has_terms_of(entry, Some(&record.value)) { &mut listed } else { &mut moved }.push(entry);
        }
        let listed_ids = BTreeSet::from_iter(page.items.iter().map(|record| &record.id));
        for (key, entry) in records.entries.iter().filter(|(key, _)| !listed_ids.contains(&key.id)) {
            if self.outbox.keys.find_by_key(key, snapshot.outbox_end_index).next().is_some() {
                let saved = self.load_newest_entry(storage, key, basis.fetched)?;
                let has_later_write = saved.snapshot.outbox_end_index > snapshot.outbox_end_index;
                moved.extend((has_later_write || !has_terms_of(entry, saved.state.value())).then_some(entry));
            }
        }
        let moved = moved.into_iter().filter_map(|entry| Some((range.find_row(entry)?, entry)));
        let moved = moved.sorted_by(|(left, _), (right, _)| range.order.compare(left, right));
        let listed = listed.into_iter().map(|entry| (selector.find_row(entry).unwrap_or_default(), entry));
        let rows = listed.merge_by(moved, |(left, _), (right, _)| range.order.compare(left, right).is_le());
        let entries = rows.map(|(_, entry)| entry.clone()).collect_vec();
        if entries.len() > page.items.len().max(basis.limit as usize) {
            return Ok(ReadOutput { is_complete: false, ..self.view_page(storage, basis, records)? });
        }
        let shown_versions =
            self.collect_shown_versions(entries.iter().filter_map(|entry| entry.find_shown_version(&entry.marks)));
        let items = entries.into_iter().filter_map(CacheEntry::into_view).collect();
        let value = ReadValue::Records(Page { items, next: page.next.as_ref().map(ToString::to_string) });
        Ok(ReadOutput { value, source: basis.source, position: records.position, is_complete: true, shown_versions })
    }
}

//! Computes a page by the rule of [`super::view`]. It reads only the records that may lie in the page.
//!
//! A record's row comes from its saved state, or from one of its own writes. So the candidates are the rows of the cache,
//! of the outbox, and of the records that are evaluated first.

use std::collections::BTreeMap;

use itertools::Itertools;
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::index::IndexCursor;
use pallas_wire::query::Page;
use pallas_wire::simulation::Mutation;

use super::Client;
use super::view::FetchedEntries;
use super::writes::is_page_full;
use crate::cache::{CacheEntry, CachedState, PageRange, RecordWrite, Selector, Snapshot};
use crate::storage::{Storage, StorageError};
use crate::work_budget::WorkBudget;
use crate::{ReadOutput, ReadValue, Source};

/// A page ends early after this many candidates that are not in it.
const MAX_SKIPPED_ROWS: usize = 2500;

/// What a page is computed from.
pub(super) struct PageBasis<'a> {
    pub range: &'a PageRange,
    pub limit: u32,
    /// Restricts the page to the records of a subscription.
    pub scope: Option<&'a Selector>,
    /// The device knows every record that was in the range at this snapshot. `None` for a partial page.
    pub snapshot: Option<Snapshot>,
    pub fetched: &'a FetchedEntries,
    pub source: Source,
    pub includes_peers: bool,
}

impl PageBasis<'_> {
    pub fn find_row(&self, entry: &CacheEntry) -> Option<IndexCursor> {
        self.range.find_row(entry).filter(|_| self.scope.is_none_or(|scope| scope.find_row(entry).is_some()))
    }
}

/// The records that are fetched or have writes in the outbox, as far as the page has needed them.
#[derive(Debug)]
pub(super) struct OverlaidRecords {
    pub entries: BTreeMap<RecordKey, CacheEntry>,
    /// The records that an edit may move into the page. The device has no copy, or one that is older than the server's page.
    pub missing_keys: Vec<RecordKey>,
    /// That of the page's snapshot, or of the oldest copy that the page depends on.
    pub position: WritePosition,
}

impl OverlaidRecords {
    pub fn new(position: WritePosition) -> Self {
        Self { entries: BTreeMap::new(), missing_keys: Vec::new(), position }
    }

    /// Notes that the answer includes `entry`.
    pub fn record_item(&mut self, entry: &CacheEntry) {
        if !entry.overlay.is_replaced {
            self.position = self.position.min(entry.snapshot.position);
        }
    }
}

impl Client {
    /// Returns the page, and the records that a server must supply before it is complete.
    pub(super) fn view_page(
        &mut self,
        storage: &mut dyn Storage,
        basis: &PageBasis<'_>,
    ) -> Result<(ReadOutput, Vec<RecordKey>), StorageError> {
        let PageBasis { range, limit, snapshot, source, .. } = *basis;
        let mut records = self.overlay_unordered_records(storage, basis)?;
        let rows = records.entries.values().filter_map(|entry| basis.find_row(entry));
        let mut known_rows = rows.sorted_by(|left, right| range.order.compare(left, right)).peekable();
        let mut cached_row = self.cache.find_next_row(storage, range, None)?;
        let mut written_row = self.outbox.keys.find_next_row(range, None);
        let (mut items, mut byte_count, mut skipped_count, mut last_row) = (Vec::new(), 0, 0, None);
        let next = loop {
            let candidates = cached_row.iter().chain(&written_row).chain(known_rows.peek());
            let Some(row) = candidates.min_by(|left, right| range.order.compare(left, right)).cloned() else {
                break range.last.clone();
            };
            known_rows.next_if_eq(&row);
            if cached_row.as_ref() == Some(&row) {
                cached_row = self.cache.find_next_row(storage, range, Some(&row))?;
            }
            if written_row.as_ref() == Some(&row) {
                written_row = self.outbox.keys.find_next_row(range, Some(&row));
            }
            let entry = self.load_page_entry(storage, basis, &mut records, range.selector.create_key(&row.id))?;
            let is_full = is_page_full(items.len(), byte_count, limit);
            if basis.find_row(&entry).as_ref() != Some(&row) {
                skipped_count += 1;
                if skipped_count == MAX_SKIPPED_ROWS {
                    break Some(row);
                }
                continue;
            }
            if is_full {
                break last_row;
            }
            records.record_item(&entry);
            byte_count += entry.get_value_size();
            items.push(entry);
            last_row = Some(row);
        };
        let OverlaidRecords { missing_keys, position, .. } = records;
        let shown_versions =
            self.collect_shown_versions(items.iter().filter_map(|entry| entry.find_shown_version(&entry.marks)));
        let items = items.into_iter().filter_map(CacheEntry::into_view).collect();
        let value = ReadValue::Records(Page { items, next: next.map(|row| range.selector.format_cursor(row)) });
        let is_complete = snapshot.is_some() && missing_keys.is_empty();
        Ok((ReadOutput { value, source, position, is_complete, shown_versions }, missing_keys))
    }

    /// Evaluates the records of which neither the cache nor the outbox may have the row.
    fn overlay_unordered_records(
        &mut self,
        storage: &mut dyn Storage,
        basis: &PageBasis<'_>,
    ) -> Result<OverlaidRecords, StorageError> {
        let (selector, budget) = (&basis.range.selector, &mut WorkBudget::create_unlimited());
        self.prepare_index(storage, selector.index(), budget)?;
        let mut keys = self.outbox.keys.list_unresolved_keys(selector);
        let slot = self.cache.find_covering_slot(basis.scope.unwrap_or(selector));
        if let Some(slot) = slot.filter(|_| basis.source == Source::Local) {
            keys.retain(|key| {
                !(self.outbox.keys.keeps_first_field(selector, &key.id)
                    && self.cache.is_excluded_by_first_field(key, selector, slot))
            });
        }
        // An edit may move a record into the scope without naming its term in the page's index.
        if selector.index().is_some()
            && let Some(scope) = basis.scope
            && let Some(definition) = scope.index()
        {
            self.outbox.index_terms(storage, definition, budget)?;
            keys.extend(self.outbox.keys.list_edited_keys(scope));
        }
        if basis.includes_peers {
            keys.extend(self.list_peer_candidates(basis.range, basis.scope));
        }
        self.cache.sort_by_pack(&mut keys);
        let mut records = OverlaidRecords::new(basis.snapshot.unwrap_or_default().position);
        for key in keys.into_iter().chain(basis.fetched.keys().cloned()) {
            self.load_page_entry(storage, basis, &mut records, key)?;
        }
        Ok(records)
    }

    pub(super) fn load_page_entry(
        &mut self,
        storage: &mut dyn Storage,
        basis: &PageBasis<'_>,
        records: &mut OverlaidRecords,
        key: RecordKey,
    ) -> Result<CacheEntry, StorageError> {
        if let Some(entry) = records.entries.get(&key) {
            return Ok(entry.clone());
        }
        let mut entry = self.load_newest_entry(storage, &key, basis.fetched)?;
        let has_writes = self.outbox.keys.find_by_key(&key, 0).next().is_some()
            && !(basis.source != Source::Local && Mutation::NoOverlayOnServerPage.is_enabled());
        let saved = (basis.includes_peers && self.has_peer_writes(&key)).then(|| entry.clone());
        if has_writes {
            self.overlay_record(storage, basis, records, &mut entry)?;
        }
        let (position, has_peer_writes) = (basis.snapshot.unwrap_or_default().position, saved.is_some());
        saved.map(|saved| self.overlay_peer_writes(storage, saved, position, &mut entry)).transpose()?;
        if has_writes || has_peer_writes || basis.fetched.contains_key(&key) {
            records.entries.insert(key, entry.clone());
        }
        Ok(entry)
    }

    /// Applies the outbox to `entry`, and notes in `records` whether the result needs a newer saved state.
    fn overlay_record(
        &mut self,
        storage: &dyn Storage,
        basis: &PageBasis<'_>,
        records: &mut OverlaidRecords,
        entry: &mut CacheEntry,
    ) -> Result<(), StorageError> {
        let (key, snapshot, range) = (&entry.key.clone(), basis.snapshot.unwrap_or_default(), basis.range);
        let was_in_page = basis.find_row(entry).is_some();
        let is_current = entry.snapshot.position >= snapshot.position && entry.state != CachedState::Unknown;
        // A released edit that has refuted the absence leaves the state unknown, at the position of the absence.
        let may_be_missing =
            entry.state.value().is_none() && (entry.state == CachedState::Missing || entry.snapshot.position.0 > 0);
        let absence_position = may_be_missing.then_some(entry.snapshot.position);
        self.overlay.apply_outbox(storage, &self.outbox, entry)?;
        // A write that only awaits its receipt may have been superseded.
        let first_pending_index = self.outbox.keys.find_by_key(key, self.outbox.pending_indexes().start).next();
        entry.overlay.is_replaced &= first_pending_index.is_none_or(|index| index >= snapshot.outbox_end_index);
        if is_current && entry.state != CachedState::Unknown {
            return Ok(());
        }
        let later_writes = &self.outbox.read_key_writes(
            storage,
            key,
            snapshot.outbox_end_index..u64::MAX,
            RecordWrite::replaces_any_state,
        )?;
        let selector = basis.scope.unwrap_or(&range.selector);
        let depends_on_state = selector.may_select_by_edits(later_writes);
        if depends_on_state && !is_current && basis.source != Source::Local && !basis.fetched.contains_key(key) {
            records.missing_keys.push(key.clone());
        } else if entry.state == CachedState::Unknown {
            let may_enter_page = selector.may_select_by_writes(later_writes)
                && (range.selector.index().is_some() || range.covers_key(key));
            let is_in_page = range.covers_key(key)
                && selector.covers_key(key)
                && later_writes.iter().any(RecordWrite::has_taken_effect);
            records.missing_keys.extend((may_enter_page || is_in_page || was_in_page).then(|| key.clone()));
            // The page omits the record, which is right only for the time at which it was missing.
            if let Some(position) = absence_position.filter(|_| may_enter_page && basis.source == Source::Local) {
                records.position = records.position.min(position);
            }
        } else if depends_on_state && !entry.overlay.is_replaced {
            records.position = records.position.min(entry.snapshot.position);
        }
        Ok(())
    }
}

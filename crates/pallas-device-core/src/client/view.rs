//! The one rule for a device's answers (rule W4), online and offline.
//!
//! A record is the newest saved state that the device knows of it, with the device's own later writes on top. A page
//! is the records that, seen this way, lie in its range. A server's answer or a subscription only adds to what the
//! device knows, and vouches that no other record lies in the range.

use std::collections::BTreeMap;

use itertools::Itertools;
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::index::IndexCursor;
use pallas_wire::query::{Page, Query, QueryError, Selection, SortOrder};
use pallas_wire::simulation::Mutation;

use super::Client;
use super::overlay::read_collection_writes;
use super::writes::is_page_full;
use crate::cache::{CacheEntry, CachedState, PageRange, RecordWrite, Selector, Snapshot, create_id_row};
use crate::storage::{Storage, StorageError};
use crate::{ClientError, ReadOutput, ReadValue, Source};

/// The states that a server has supplied for one read. The cache may have had no space for them.
pub(super) type FetchedEntries = BTreeMap<RecordKey, CacheEntry>;

/// A list or index query of current records.
pub(super) struct PageQuery {
    pub selection: Selection,
    pub order: SortOrder,
    pub after: Option<IndexCursor>,
    pub limit: u32,
}

impl PageQuery {
    pub fn from_query(query: &Query) -> Option<Self> {
        match query.clone() {
            Query::List { collection, prefix, after, limit, order, as_of: None } => Some(Self {
                selection: Selection::Prefix { collection, prefix },
                order,
                after: after.map(create_id_row),
                limit,
            }),
            Query::Index { name, condition, after, limit, order } => {
                Some(Self { selection: Selection::Index { name, condition }, order, after, limit })
            }
            _ => None,
        }
    }
}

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
}

impl PageBasis<'_> {
    fn find_row(&self, entry: &CacheEntry) -> Option<IndexCursor> {
        self.range.find_row(entry).filter(|_| self.scope.is_none_or(|scope| scope.find_row(entry).is_some()))
    }
}

/// The records of a collection that are fetched or have writes in the outbox.
pub(super) struct OverlaidRecords {
    pub entries: BTreeMap<RecordKey, CacheEntry>,
    /// The records that an edit may move into the page, and of which the device has no copy.
    pub unknown_keys: Vec<RecordKey>,
    /// That of the page's snapshot, or of the oldest copy that an edit may move into the page.
    pub position: WritePosition,
}

impl Client {
    /// Answers `query` without a server. Returns `None` unless the device has the whole answer or `allows_partial`.
    pub(super) fn read_locally(
        &mut self,
        storage: &mut dyn Storage,
        query: &Query,
        allows_partial: bool,
    ) -> Result<Option<ReadOutput>, ClientError> {
        if let Query::Get { key } = query {
            self.access.check(|access| access.can_get_key(key))?;
            return Ok(self.view_record(storage, key, &FetchedEntries::new(), Source::Local)?);
        }
        self.access.check(|_| true)?;
        let Some(query) = PageQuery::from_query(query) else { return Ok(None) };
        match ClientError::split_storage_error(self.resolve_range(storage, &query))? {
            Ok(range) => self.view_local_page(storage, &range, query.limit, None, allows_partial),
            // Without the definition, the device knows of no record in the index.
            Err(ClientError::Query(QueryError::UnknownIndex(_))) if allows_partial => Ok(Some(ReadOutput {
                value: ReadValue::Records(Page { items: Vec::new(), next: None }),
                source: Source::Local,
                position: WritePosition::default(),
                is_complete: false,
                shown_versions: Default::default(),
            })),
            Err(_) => Ok(None),
        }
    }

    pub(super) fn query_subscription(
        &mut self,
        storage: &mut dyn Storage,
        name: &str,
        query: &Query,
    ) -> Result<ReadOutput, ClientError> {
        self.access.check(|_| true)?;
        let slot = self.cache.find_slot(name);
        let slot = slot.ok_or_else(|| ClientError::NotFound(format!("subscription {name:?} does not exist")))?;
        let report_incomplete = || ClientError::IncompleteSubscription(name.into());
        let scope = self.cache.subscriptions[&slot].get_complete_state().ok_or_else(report_incomplete)?.0.clone();
        let query = PageQuery::from_query(query).ok_or_else(|| {
            ClientError::InvalidRequest("a subscription answers only queries of current records".into())
        })?;
        let range = self.resolve_range(storage, &query)?;
        let (expected, actual) = (scope.collection(), range.selector.collection());
        if expected != actual {
            let message = format!("subscription {name:?} holds collection {expected:?}, not {actual:?}");
            return Err(ClientError::InvalidRequest(message));
        }
        self.view_local_page(storage, &range, query.limit, Some(&scope), false)?.ok_or_else(report_incomplete)
    }

    /// Returns `None` if the record's state is unknown.
    pub(super) fn view_record(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
        fetched: &FetchedEntries,
        source: Source,
    ) -> Result<Option<ReadOutput>, StorageError> {
        let mut entry = self.load_newest_entry(storage, key, fetched)?;
        self.overlay.apply_outbox(storage, &self.outbox, &mut entry)?;
        if entry.state == CachedState::Unknown {
            return Ok(None);
        }
        let shown_versions = self.collect_shown_versions(entry.find_shown_version(&entry.marks));
        let position = fetched.get(key).unwrap_or(&entry).snapshot.position;
        Ok(Some(ReadOutput {
            value: ReadValue::Record(entry.into_view()),
            source,
            position,
            is_complete: true,
            shown_versions,
        }))
    }

    pub(super) fn view_page(
        &mut self,
        storage: &mut dyn Storage,
        basis: &PageBasis<'_>,
        OverlaidRecords { entries, unknown_keys, mut position }: OverlaidRecords,
    ) -> Result<ReadOutput, StorageError> {
        let PageBasis { range, limit, snapshot, source, .. } = *basis;
        let rows = entries.values().filter_map(|entry| basis.find_row(entry));
        let mut entry_rows = rows.sorted_by(|left, right| range.order.compare(left, right)).peekable();
        let mut cached_row = self.cache.find_next_row(storage, range, None)?;
        let (mut items, mut byte_count, mut last_row) = (Vec::new(), 0, None);
        let next = loop {
            let candidates = cached_row.iter().chain(entry_rows.peek());
            let Some(row) = candidates.min_by(|left, right| range.order.compare(left, right)).cloned() else {
                break range.last.clone();
            };
            let is_entry_row = entry_rows.next_if_eq(&row).is_some();
            if cached_row.as_ref() == Some(&row) {
                cached_row = self.cache.find_next_row(storage, range, Some(&row))?;
            }
            let key = range.selector.create_key(&row.id);
            let entry = match entries.get(&key) {
                Some(entry) => is_entry_row.then(|| entry.clone()),
                None => Some(self.cache.load_entry(storage, &key)?)
                    .filter(|entry| basis.find_row(entry).as_ref() == Some(&row)),
            };
            let Some(entry) = entry else { continue };
            if is_page_full(items.len(), byte_count, limit) {
                break last_row;
            }
            if !entry.overlay.is_replaced {
                position = position.min(entry.snapshot.position);
            }
            byte_count += entry.state.value().map_or(0, |value| value.len());
            items.push(entry);
            last_row = Some(row);
        };
        let shown_versions =
            self.collect_shown_versions(items.iter().filter_map(|entry| entry.find_shown_version(&entry.marks)));
        let items = items.into_iter().filter_map(CacheEntry::into_view).collect();
        let value = ReadValue::Records(Page { items, next: next.map(|row| range.selector.format_cursor(row)) });
        Ok(ReadOutput {
            value,
            source,
            position,
            is_complete: snapshot.is_some() && unknown_keys.is_empty(),
            shown_versions,
        })
    }

    fn view_local_page(
        &mut self,
        storage: &mut dyn Storage,
        range: &PageRange,
        limit: u32,
        scope: Option<&Selector>,
        allows_partial: bool,
    ) -> Result<Option<ReadOutput>, ClientError> {
        self.access.check(|access| range.selector.is_readable(access))?;
        let selector = scope.unwrap_or(&range.selector);
        let snapshot = self.cache.find_covering_snapshot(selector);
        if snapshot.is_none() && !allows_partial {
            return Ok(None);
        }
        let basis = PageBasis { range, limit, scope, snapshot, fetched: &FetchedEntries::new(), source: Source::Local };
        let records = self.overlay_collection(storage, &basis)?;
        let output = self.view_page(storage, &basis, records)?;
        // A corrupt row may have restarted the subscription meanwhile.
        Ok((self.cache.find_covering_snapshot(selector) == snapshot).then_some(output))
    }

    fn resolve_range(&mut self, storage: &mut dyn Storage, query: &PageQuery) -> Result<PageRange, ClientError> {
        let selector = self.cache.load_selector(storage, query.selection.clone(), |storage, definition| {
            self.overlay.apply_outbox(storage, &self.outbox, definition)
        })?;
        Ok(PageRange { selector, order: query.order, after: query.after.clone(), last: None })
    }

    pub(super) fn load_newest_entry(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
        fetched: &FetchedEntries,
    ) -> Result<CacheEntry, StorageError> {
        let mut entry = self.cache.load_entry(storage, key)?;
        match fetched.get(key) {
            Some(fetched) if entry.state == CachedState::Unknown => entry.adopt_state(fetched),
            Some(fetched) => entry.adopt_newer_state(fetched),
            None => {}
        }
        Ok(entry)
    }

    pub(super) fn overlay_collection(
        &mut self,
        storage: &mut dyn Storage,
        basis: &PageBasis<'_>,
    ) -> Result<OverlaidRecords, StorageError> {
        let mut own_writes = read_collection_writes(storage, &self.outbox, basis.range.selector.collection())?;
        if basis.source != Source::Local && Mutation::NoOverlayOnServerPage.is_enabled() {
            own_writes.clear();
        }
        let snapshot = basis.snapshot.unwrap_or_default();
        let mut records =
            OverlaidRecords { entries: BTreeMap::new(), unknown_keys: Vec::new(), position: snapshot.position };
        for key in own_writes.keys().merge(basis.fetched.keys()).dedup() {
            let writes = own_writes.get(key).map_or(&[][..], Vec::as_slice);
            let mut entry = self.load_newest_entry(storage, key, basis.fetched)?;
            let was_in_page = basis.find_row(&entry).is_some();
            let absence_position = (entry.state == CachedState::Missing).then_some(entry.snapshot.position);
            entry.overlay_writes(writes);
            let (selector, (included_writes, later_writes)) =
                (basis.scope.unwrap_or(&basis.range.selector), snapshot.split_writes(writes));
            // A write that only awaits its receipt may have been superseded.
            entry.overlay.is_replaced &= included_writes.last().is_none_or(|write| write.receipt.is_some());
            if entry.state == CachedState::Unknown {
                let may_enter_page = selector.may_select_by_writes(later_writes)
                    && (basis.range.selector.index().is_some() || basis.range.covers_key(key));
                let is_in_page = basis.range.covers_key(key)
                    && selector.covers_key(key)
                    && later_writes.iter().any(RecordWrite::has_taken_effect);
                records.unknown_keys.extend((may_enter_page || is_in_page || was_in_page).then(|| key.clone()));
                // The page omits the record, which is right only for the time at which it was missing.
                if let Some(position) = absence_position.filter(|_| may_enter_page && basis.source == Source::Local) {
                    records.position = records.position.min(position);
                }
            } else if !entry.overlay.is_replaced && selector.may_select_by_edits(later_writes) {
                records.position = records.position.min(entry.snapshot.position);
            }
            records.entries.insert(key.clone(), entry);
        }
        Ok(records)
    }
}

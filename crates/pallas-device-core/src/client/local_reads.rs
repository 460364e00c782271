//! Answers reads from the cache, with the device's own later writes on top (rule W4).

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::index::{IndexCursor, IndexDefinition};
use pallas_wire::query::{Page, Query, QueryError, Selection};
use pallas_wire::record::INDEX_COLLECTION;

use super::Client;
use super::writes::is_page_full;
use crate::cache::{CacheEntry, CachedState, Selector, Slot, Snapshot, split_write};
use crate::storage::{Storage, StorageError};
use crate::{ClientError, ReadOutput, ReadValue, Source};

/// A list or index query.
struct PageQuery {
    selector: Selector,
    after: Option<IndexCursor>,
    limit: u32,
}

/// A subscription whose first load has finished.
struct Scope {
    slot: Slot,
    selector: Selector,
    snapshot: Snapshot,
}

/// The records of one collection that the outbox changes, by id.
struct EditedRecords {
    entries: BTreeMap<String, CacheEntry>,
    /// That of the subscription, or of the oldest cached copy that an edit may move into it.
    position: WritePosition,
}

impl Client {
    /// Returns `None` unless the cache has the complete answer.
    pub(super) fn read_cache(
        &mut self,
        storage: &mut dyn Storage,
        query: &Query,
    ) -> Result<Option<ReadOutput>, StorageError> {
        if let Query::Get { key } = query {
            return self.read_cached_record(storage, key);
        }
        let Ok(query) = ClientError::split_storage_error(self.resolve_query(storage, query))? else { return Ok(None) };
        let Some(scope) = self.find_scope(|_, selector| selector.covers_selector(&query.selector)) else {
            return Ok(None);
        };
        self.read_cached_page(storage, &scope, &query)
    }

    pub(super) fn query_subscription(
        &mut self,
        storage: &mut dyn Storage,
        name: &str,
        query: &Query,
    ) -> Result<ReadOutput, ClientError> {
        let slot = self.cache.find_slot(name);
        let slot = slot.ok_or_else(|| ClientError::NotFound(format!("subscription {name:?} does not exist")))?;
        let report_incomplete = || ClientError::IncompleteSubscription(name.into());
        let scope = self.find_scope(|other, _| other == slot).ok_or_else(report_incomplete)?;
        let query = self.resolve_query(storage, query)?;
        let (expected, actual) = (scope.selector.collection(), query.selector.collection());
        if expected != actual {
            let message = format!("subscription {name:?} holds collection {expected:?}, not {actual:?}");
            return Err(ClientError::InvalidRequest(message));
        }
        self.read_cached_page(storage, &scope, &query)?.ok_or_else(report_incomplete)
    }

    /// Looks up the index of `selection`, and returns its version too. `has_overlay` includes pending definitions.
    pub(super) fn resolve_selection(
        &mut self,
        storage: &mut dyn Storage,
        selection: Selection,
        has_overlay: bool,
    ) -> Result<(Selector, Option<WritePosition>), ClientError> {
        let (name, condition) = match selection {
            Selection::Prefix { collection, prefix } => return Ok((Selector::Prefix { collection, prefix }, None)),
            Selection::Index { name, condition } => (name, condition),
        };
        let mut entry =
            self.load_record(storage, &RecordKey { collection: INDEX_COLLECTION.into(), id: name.clone() })?;
        if has_overlay {
            self.overlay.apply_outbox(storage, &self.outbox, &mut entry)?;
        }
        let definition = IndexDefinition::parse(entry.state.value().ok_or(QueryError::UnknownIndex(name))?)?;
        Ok((Selector::Index { terms: definition.resolve_condition(&condition)?, definition }, entry.state.version()))
    }

    fn read_cached_record(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
    ) -> Result<Option<ReadOutput>, StorageError> {
        let mut entry = self.load_record(storage, key)?;
        self.overlay.apply_outbox(storage, &self.outbox, &mut entry)?;
        if entry.state == CachedState::Unknown {
            return Ok(None);
        }
        self.cache.record_read(storage, &entry)?;
        let position = entry.snapshot.position;
        Ok(Some(ReadOutput { value: ReadValue::Record(entry.into_view()), source: Source::Local, position }))
    }

    fn load_record(&mut self, storage: &mut dyn Storage, key: &RecordKey) -> Result<CacheEntry, StorageError> {
        let mut entry = self.cache.load_entry(storage, key)?;
        if let Some(scope) = self.find_scope(|_, selector| selector.covers_key(key)) {
            scope.exclude_outdated_entry(&mut entry);
        }
        Ok(entry)
    }

    /// Prefers a prefix subscription, which also holds the records that an edit moves between indexed values.
    fn find_scope(&self, is_suitable: impl Fn(Slot, &Selector) -> bool) -> Option<Scope> {
        let scopes = self.cache.subscriptions.iter().filter_map(|(&slot, subscription)| {
            let (selector, snapshot) = subscription.get_complete_state()?;
            is_suitable(slot, selector).then(|| Scope { slot, selector: selector.clone(), snapshot })
        });
        scopes.min_by_key(|scope| scope.selector.index().is_some())
    }

    fn resolve_query(&mut self, storage: &mut dyn Storage, query: &Query) -> Result<PageQuery, ClientError> {
        let (selection, after, limit) = match query.clone() {
            Query::List { collection, prefix, after, limit, as_of: None } => (
                Selection::Prefix { collection, prefix },
                after.map(|id| IndexCursor { id, ..IndexCursor::default() }),
                limit,
            ),
            Query::Index { name, condition, after, limit } => (Selection::Index { name, condition }, after, limit),
            _ => {
                return Err(ClientError::InvalidRequest(
                    "a subscription answers only queries of current records".into(),
                ));
            }
        };
        Ok(PageQuery { selector: self.resolve_selection(storage, selection, true)?.0, after, limit })
    }

    /// Returns `None` if a record of `scope` turns out to be corrupt or unknown.
    fn read_cached_page(
        &mut self,
        storage: &mut dyn Storage,
        scope: &Scope,
        query: &PageQuery,
    ) -> Result<Option<ReadOutput>, StorageError> {
        let find_cursor = |entry: &CacheEntry| {
            scope.selector.find_term(entry)?;
            Some(IndexCursor { term: query.selector.find_term(entry)?, id: entry.key.id.clone() })
        };
        let is_after_start = |cursor: &IndexCursor| query.after.as_ref().is_none_or(|after| cursor > after);
        let Some(EditedRecords { entries: edited_entries, position }) = self.overlay_collection(storage, scope)? else {
            return Ok(None);
        };
        let edited_rows = edited_entries.values().filter_map(find_cursor).filter(is_after_start).sorted().collect_vec();
        let stored_rows = self.cache.get_sorted_rows(storage, scope.slot, query.selector.index())?;
        let stored_rows =
            select_rows(&stored_rows[stored_rows.partition_point(|row| !is_after_start(row))..], &query.selector);

        let (mut page, mut byte_count) = (Page { items: Vec::new(), next: None }, 0);
        let mut rows = stored_rows.iter().merge(&edited_rows).dedup().peekable();
        while let Some(row) = rows.next() {
            let entry = match edited_entries.get(&row.id) {
                Some(entry) => entry.clone(),
                None => self.cache.load_entry(
                    storage,
                    &RecordKey { collection: scope.selector.collection().into(), id: row.id.clone() },
                )?,
            };
            if find_cursor(&entry).as_ref() != Some(row) {
                continue;
            }
            self.cache.record_read(storage, &entry)?;
            byte_count += entry.state.value().map_or(0, |value| value.len());
            page.items.extend(entry.into_view());
            if is_page_full(page.items.len(), byte_count, query.limit) && rows.peek().is_some() {
                page.next = Some(if query.selector.index().is_some() { row.to_string() } else { row.id.clone() });
                break;
            }
        }
        let output = ReadOutput { value: ReadValue::Records(page), source: Source::Local, position };
        Ok(self.find_scope(|slot, _| slot == scope.slot).map(|_| output))
    }

    /// Returns `None` if an edit may move a record into `scope` of which the device has no copy.
    fn overlay_collection(
        &mut self,
        storage: &mut dyn Storage,
        scope: &Scope,
    ) -> Result<Option<EditedRecords>, StorageError> {
        let (collection, mut entries, mut entering_ids) =
            (scope.selector.collection(), BTreeMap::new(), BTreeSet::new());
        for index in self.outbox.keys.find_by_collection(collection) {
            let (write, receipt) = (self.outbox.read_write(storage, index)?, self.outbox.get_receipt(index));
            for (key, record_write) in
                split_write(index, &write, receipt).into_iter().filter(|(key, _)| key.collection == collection)
            {
                let entry = match entries.entry(key.id.clone()) {
                    Entry::Occupied(occupied) => occupied.into_mut(),
                    Entry::Vacant(vacant) => {
                        let entry = vacant.insert(self.cache.load_entry(storage, key)?);
                        scope.exclude_outdated_entry(entry);
                        entry
                    }
                };
                entry.overlay_write(&record_write);
            }
            if index >= scope.snapshot.outbox_end_index && receipt.is_none_or(|receipt| receipt.outcome.is_effective())
            {
                let edits = write
                    .changes
                    .iter()
                    .filter(|change| change.key.collection == collection && scope.selector.may_select_by_edit(change));
                entering_ids.extend(edits.map(|change| change.key.id.clone()));
            }
        }
        let mut position = scope.snapshot.position;
        for entry in
            entering_ids.iter().map(|id| &entries[id]).filter(|entry| !scope.slot.is_in_mask(entry.subscription_mask))
        {
            if entry.state == CachedState::Unknown {
                return Ok(None);
            }
            position = position.min(entry.snapshot.position);
        }
        Ok(Some(EditedRecords { entries, position }))
    }
}

impl Scope {
    /// A record that the subscription does not hold was outside its selection at its snapshot. Only under a prefix does
    /// that prove it missing.
    fn exclude_outdated_entry(&self, entry: &mut CacheEntry) {
        if self.slot.is_in_mask(entry.subscription_mask) {
            return;
        }
        let is_older = entry.snapshot.position < self.snapshot.position;
        if self.selector.covers_key(&entry.key) && (is_older || entry.state == CachedState::Unknown) {
            (entry.state, entry.snapshot) = (CachedState::Missing, self.snapshot);
        } else if is_older && self.selector.find_term(entry).is_some() {
            (entry.state, entry.snapshot) = (CachedState::Unknown, self.snapshot);
        }
    }
}

/// Returns the part of the sorted `rows` that `selector` may select.
fn select_rows<'a>(rows: &'a [IndexCursor], selector: &Selector) -> &'a [IndexCursor] {
    match selector {
        Selector::Prefix { prefix, .. } => {
            let rows = &rows[rows.partition_point(|row| row.id < *prefix)..];
            &rows[..rows.partition_point(|row| row.id.starts_with(prefix))]
        }
        Selector::Index { terms, .. } => {
            let rows = &rows[rows.partition_point(|row| row.term < terms.start)..];
            &rows[..rows.partition_point(|row| row.term < terms.end)]
        }
    }
}

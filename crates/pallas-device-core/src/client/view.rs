//! The one rule for a device's answers (rule W4), online and offline.
//!
//! A record is the newest saved state that the device knows of it, with the device's own later writes on top. A page
//! is the records that, seen this way, lie in its range. A server's answer or a subscription only adds to what the
//! device knows, and vouches that no other record lies in the range.

use std::collections::BTreeMap;

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::index::IndexCursor;
use pallas_wire::query::{Page, Query, QueryError, Selection, SortOrder};

use super::Client;
use super::page::PageBasis;
use crate::cache::{CacheEntry, CachedState, PageRange, Selector, Slot, create_id_row};
use crate::storage::{Storage, StorageError};
use crate::{ClientError, Read, ReadOutput, ReadValue, Source};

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

impl Client {
    /// Answers a read without a server. Returns `None` unless the device has the whole answer or `allows_partial`.
    pub(super) fn read_locally(
        &mut self,
        storage: &mut dyn Storage,
        &Read { ref query, includes_peers, .. }: &Read,
        allows_partial: bool,
    ) -> Result<Option<ReadOutput>, ClientError> {
        if let Query::Get { key } = query {
            self.access.check(|access| access.can_get_key(key))?;
            return Ok(self.view_record(storage, key, &FetchedEntries::new(), Source::Local, includes_peers)?);
        }
        self.access.check(|_| true)?;
        let Some(query) = PageQuery::from_query(query) else { return Ok(None) };
        match ClientError::split_storage_error(self.resolve_range(storage, &query))? {
            Ok(range) => self.view_local_page(storage, &range, query.limit, None, allows_partial, includes_peers),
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
        &Read { ref query, includes_peers, .. }: &Read,
    ) -> Result<ReadOutput, ClientError> {
        self.access.check(|_| true)?;
        let query = PageQuery::from_query(query).ok_or_else(|| {
            ClientError::InvalidRequest("a subscription answers only queries of current records".into())
        })?;
        let (range, slot) = self.resolve_subscription_range(storage, name, &query)?;
        let report_incomplete = || ClientError::IncompleteSubscription(name.into());
        let scope = self.cache.subscriptions[&slot].get_complete_state().ok_or_else(report_incomplete)?.0.clone();
        self.view_local_page(storage, &range, query.limit, Some(&scope), false, includes_peers)?
            .ok_or_else(report_incomplete)
    }

    /// Returns the range of `query` and the slot of the subscription `name`, if that is complete and has its collection.
    pub(super) fn resolve_subscription_range(
        &mut self,
        storage: &mut dyn Storage,
        name: &str,
        query: &PageQuery,
    ) -> Result<(PageRange, Slot), ClientError> {
        let slot = self.cache.find_slot(name);
        let slot = slot.ok_or_else(|| ClientError::NotFound(format!("subscription {name:?} does not exist")))?;
        let state = self.cache.subscriptions[&slot].get_complete_state();
        let expected = state.ok_or_else(|| ClientError::IncompleteSubscription(name.into()))?.0.collection().to_owned();
        let range = self.resolve_range(storage, query)?;
        let actual = range.selector.collection();
        if expected != actual {
            let message = format!("subscription {name:?} holds collection {expected:?}, not {actual:?}");
            return Err(ClientError::InvalidRequest(message));
        }
        Ok((range, slot))
    }

    /// Returns `None` if the record's state is unknown.
    pub(super) fn view_record(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
        fetched: &FetchedEntries,
        source: Source,
        includes_peers: bool,
    ) -> Result<Option<ReadOutput>, StorageError> {
        let mut entry = self.load_newest_entry(storage, key, fetched)?;
        let saved = (includes_peers && self.has_peer_writes(key)).then(|| entry.clone());
        self.overlay.apply_outbox(storage, &self.outbox, &mut entry)?;
        saved
            .map(|saved| self.overlay_peer_writes(storage, saved, WritePosition::default(), &mut entry))
            .transpose()?;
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

    fn view_local_page(
        &mut self,
        storage: &mut dyn Storage,
        range: &PageRange,
        limit: u32,
        scope: Option<&Selector>,
        allows_partial: bool,
        includes_peers: bool,
    ) -> Result<Option<ReadOutput>, ClientError> {
        self.access.check(|access| range.selector.is_readable(access))?;
        let selector = scope.unwrap_or(&range.selector);
        let snapshot = self.cache.find_covering_snapshot(selector);
        if snapshot.is_none() && !allows_partial {
            return Ok(None);
        }
        let basis = PageBasis {
            range,
            limit,
            scope,
            snapshot,
            fetched: &FetchedEntries::new(),
            source: Source::Local,
            includes_peers,
        };
        let (output, _) = self.view_page(storage, &basis)?;
        // A corrupt row may have restarted the subscription meanwhile.
        Ok((self.cache.find_covering_snapshot(selector) == snapshot).then_some(output))
    }

    pub(super) fn resolve_range(
        &mut self,
        storage: &mut dyn Storage,
        query: &PageQuery,
    ) -> Result<PageRange, ClientError> {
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
        if fetched.is_empty() && self.is_unused_descriptor(storage, &entry)? {
            entry.forget_state();
        }
        match fetched.get(key) {
            Some(fetched) if entry.state == CachedState::Unknown => entry.adopt_state(fetched),
            Some(fetched) => entry.adopt_newer_state(fetched),
            None => {}
        }
        Ok(entry)
    }
}

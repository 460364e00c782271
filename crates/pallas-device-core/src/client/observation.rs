//! What a server's answer says about saved records, including those that it does not contain.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{LogEntry, RecordKey, WritePosition};
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::ATTACHMENT_COLLECTION;
use pallas_wire::query::{Page, Query, QueryError, QueryResult, Record, RecordUpdate, Selection};

use super::view::{FetchedEntries, PageQuery};
use crate::Source;
use crate::cache::{CacheEntry, CachedState, PageRange, Selector, Snapshot, create_id_row};

#[derive(Debug)]
pub(crate) struct Observation {
    pub result: QueryResult,
    pub snapshot: Snapshot,
    pub source: Source,
    /// The records whose whole state is in the answer, and those that were fetched to complete it.
    pub entries: FetchedEntries,
    pub evidence: Option<Evidence>,
}

/// The records whose state an answer shows.
pub(super) enum AnswerScope<'a> {
    Record(&'a RecordKey),
    Collection(&'a str),
}

impl<'a> AnswerScope<'a> {
    /// Returns `None` for a feed, which gets each write when that arrives.
    pub fn from_result(query: &'a Query, result: &'a QueryResult) -> Option<Self> {
        match (query, result) {
            (Query::Get { key } | Query::History { key, .. }, _) => Some(Self::Record(key)),
            (Query::List { collection, .. }, _)
            | (Query::Updates { selection: Selection::Prefix { collection, .. }, .. }, _) => {
                Some(Self::Collection(collection))
            }
            _ => result.get_index().map(|index| Self::Collection(&index.collection)),
        }
    }
}

/// Proves some copies outdated, without supplying their newer state.
#[derive(Clone, Debug)]
pub(crate) enum Evidence {
    /// At `position`, exactly `ids` were in `range`.
    Page { range: Box<PageRange>, ids: BTreeSet<String>, position: WritePosition },
    /// The position of the last entry of each record in a page of log entries.
    Entries(BTreeMap<RecordKey, WritePosition>),
    /// At `position`, the record under `key` had a listed attachment, so it was not deleted.
    Attachment { key: RecordKey, position: WritePosition },
}

impl Evidence {
    pub fn is_outdated(&self, entry: &CacheEntry) -> bool {
        match self {
            Self::Page { range, ids, position } => {
                entry.snapshot.position < *position && !ids.contains(&entry.key.id) && range.find_row(entry).is_some()
            }
            Self::Entries(positions) => positions.get(&entry.key).is_some_and(|&last| entry.snapshot.position < last),
            Self::Attachment { key, position } => {
                entry.key == *key && entry.state == CachedState::Missing && entry.snapshot.position < *position
            }
        }
    }

    /// Returns whether this is a newer page of an index of the collection of `entry`, and lacks that record.
    pub fn omits_from_index(&self, CacheEntry { key, snapshot, .. }: &CacheEntry) -> bool {
        let Self::Page { range, ids, position } = self else { return false };
        snapshot.position < *position
            && !ids.contains(&key.id)
            && range.selector.index().is_some_and(|definition| definition.collection == key.collection)
    }

    pub fn lists_id(&self, id: &str) -> bool {
        matches!(self, Self::Page { ids, .. } if ids.contains(id))
    }

    fn from_entries<'a>(entries: impl Iterator<Item = &'a LogEntry>) -> Self {
        Self::Entries(entries.map(|entry| (entry.key.clone(), entry.position)).collect())
    }
}

impl Observation {
    pub fn new(query: &Query, result: QueryResult, snapshot: Snapshot, source: Source) -> Result<Self, QueryError> {
        let mut entries = FetchedEntries::new();
        let mut add_entry = |key: RecordKey, record: Option<&Record>| {
            let is_deleted = record.is_none() && matches!(query, Query::Updates { .. });
            entries.insert(
                key.clone(),
                CacheEntry { is_deleted, ..CacheEntry::new(key, record.cloned().into(), snapshot) },
            );
        };
        let mut add_page = |records: &[Record], definition, last| {
            let Some(PageQuery { selection, order, after, .. }) = PageQuery::from_query(query) else { return Ok(None) };
            let range = PageRange { selector: Selector::new(selection, definition)?, order, after, last };
            records.iter().for_each(|record| add_entry(range.selector.create_key(&record.id), Some(record)));
            let ids = records.iter().map(|record| record.id.clone()).collect();
            Ok::<_, QueryError>(Some(Evidence::Page { range: range.into(), ids, position: snapshot.position }))
        };
        let evidence = match (query, &result) {
            (_, QueryResult::Records(Page { items, next })) => add_page(items, None, next.clone().map(create_id_row))?,
            (_, QueryResult::Matches(Page { items, next }, index)) => {
                add_page(items, Some(index.clone()), next.clone())?
            }
            (_, QueryResult::Entries(page)) => {
                Some(Evidence::from_entries(page.items.iter().filter(|entry| entry.outcome.is_effective())))
            }
            (_, QueryResult::Conflicts(page)) => {
                Some(Evidence::from_entries(page.items.iter().map(|item| &item.entry)))
            }
            (Query::Get { key }, QueryResult::Record(record)) => {
                add_entry(key.clone(), record.as_ref());
                None
            }
            (
                Query::Updates { selection, .. },
                QueryResult::Updates(Page { items, .. }, index)
                | QueryResult::ChangedRecords(Page { items, .. }, index),
            ) => {
                let selector = Selector::new(selection.clone(), index.clone())?;
                items.iter().for_each(|update| match update {
                    RecordUpdate::Changed(record) => add_entry(selector.create_key(&record.id), Some(record)),
                    RecordUpdate::Deleted { id } => add_entry(selector.create_key(id), None),
                });
                None
            }
            _ => None,
        };
        Ok(Self { result, snapshot, source, entries, evidence })
    }

    /// Returns the range of a list or index query.
    pub fn get_range(&self) -> Option<&PageRange> {
        if let Some(Evidence::Page { range, .. }) = &self.evidence { Some(range) } else { None }
    }

    /// Returns the keys of the records of which the answer has an attachment.
    pub fn list_attached_records(&self) -> BTreeSet<RecordKey> {
        self.entries.values().filter_map(|entry| parse_record_key(&entry.key, entry.state.value()?)).collect()
    }

    /// Yields all that the answer proves about the records that it does not contain.
    pub fn list_evidence(&self) -> impl Iterator<Item = Evidence> {
        let position = self.snapshot.position;
        let attachments =
            self.list_attached_records().into_iter().map(move |key| Evidence::Attachment { key, position });
        self.evidence.clone().into_iter().chain(attachments)
    }
}

/// Returns the key of the attachment's record if `value` under `key` is a descriptor.
pub(super) fn parse_record_key(key: &RecordKey, value: &[u8]) -> Option<RecordKey> {
    let attachment = (key.collection == ATTACHMENT_COLLECTION).then(|| Attachment::parse(key, value))??;
    Some(attachment.key.create_record_key())
}

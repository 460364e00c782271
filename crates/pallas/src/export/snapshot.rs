//! Reads the records or the history of a site, as they were at one position.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::{Result, bail, ensure};
use pallas_codec::entry::{LogEntry, RecordKey, WritePosition};
use pallas_wire::attachment::{Attachment, AttachmentKey, create_descriptor_prefix};
use pallas_wire::collection::{
    ATTACHMENT_COLLECTION, CHUNK_COLLECTION, ENROLMENT_COLLECTION, is_portable_collection, is_reserved_collection,
};
use pallas_wire::query::{ChangeFilter, MAX_PAGE_ITEMS, Page, Query, QueryResult, Record};

use super::source::Source;

/// A collection and an id prefix.
pub type Scope = (String, String);

/// The entries of one filter that are yet to be merged into a history.
struct ChangeCursor<'a> {
    filter: &'a ChangeFilter,
    entries: VecDeque<LogEntry>,
    /// The position after which the next page starts.
    next: Option<WritePosition>,
}

pub struct Snapshot {
    source: Source,
    pub position: WritePosition,
}

/// Passes each item of all pages of `$query`, an expression of the cursor `$after`, to `$visit_item`.
macro_rules! visit_pages {
    ($source:expr, $variant:ident, |$after:ident| $query:expr, |$item:ident| $visit_item:expr) => {{
        let mut $after = None;
        loop {
            let QueryResult::$variant(Page { items, next }) = $source.run_query($query)?.result? else {
                bail!("the server's answer does not match the query");
            };
            for $item in items {
                $visit_item;
            }
            $after = next;
            if $after.is_none() {
                break;
            }
        }
    }};
}

impl Snapshot {
    /// Fixes the position at `as_of`, or else at the last saved write.
    pub fn open(mut source: Source, as_of: Option<u64>) -> Result<Self> {
        let WritePosition(saved) = source.run_query(Query::Position)?.position;
        let position = as_of.unwrap_or(saved);
        ensure!(position <= saved, "--as-of {position} is beyond the last saved position, {saved}");
        Ok(Self { source, position: WritePosition(position) })
    }

    /// Returns the scopes of `collections` and their attachments, or of the whole site if `collections` is empty.
    pub fn list_scopes(&mut self, collections: &[String]) -> Result<Vec<Scope>> {
        let mut existing = Vec::new();
        visit_pages!(self.source, Collections, |after| Query::Collections { after, limit: MAX_PAGE_ITEMS }, |name| {
            existing.push(name)
        });
        existing.retain(|name| is_portable_collection(name));
        if collections.is_empty() {
            return Ok(existing.into_iter().map(|name| (name, String::new())).collect());
        }
        let mut scopes = Vec::new();
        for collection in collections {
            if !existing.contains(collection) {
                existing.retain(|name| !is_reserved_collection(name));
                bail!("the site has no collection {collection:?}; its collections are {existing:?}");
            }
            scopes.push((collection.clone(), String::new()));
            let attachments =
                existing.iter().filter(|name| [ATTACHMENT_COLLECTION, CHUNK_COLLECTION].contains(&&***name));
            scopes.extend(attachments.map(|name| (name.clone(), format!("{collection}\0"))));
        }
        Ok(scopes)
    }

    /// Replaces each scope of chunks by those of the current attachments. Chunks outlive their attachment.
    /// Also returns the attachment of each of those chunks, by the chunk's id.
    pub fn exclude_obsolete_chunks(
        &mut self,
        scopes: Vec<Scope>,
    ) -> Result<(Vec<Scope>, BTreeMap<String, AttachmentKey>)> {
        #[derive(serde::Deserialize)]
        struct Descriptor {
            collection: String,
            upload_id: String,
        }
        let (mut current_scopes, mut chunk_owners) = (Vec::new(), BTreeMap::new());
        for (collection, prefix) in scopes {
            let mut prefixes = BTreeSet::new();
            if collection == CHUNK_COLLECTION {
                self.visit_records(&[(ATTACHMENT_COLLECTION.to_owned(), prefix)], |_, record| {
                    let descriptor = serde_json::from_slice::<Descriptor>(&record.value);
                    prefixes
                        .extend(descriptor.map(|current| format!("{}\0{}/", current.collection, current.upload_id)));
                    if let Ok(attachment) = serde_json::from_slice::<Attachment>(&record.value) {
                        chunk_owners
                            .extend(super::list_chunk_keys(&attachment).map(|key| (key.id, attachment.key.clone())));
                    }
                    Ok(())
                })?;
            } else {
                prefixes.insert(prefix);
            }
            current_scopes.extend(prefixes.into_iter().map(|prefix| (collection.clone(), prefix)));
        }
        Ok((current_scopes, chunk_owners))
    }

    /// Visits the records of each scope in id order.
    pub fn visit_records(&mut self, scopes: &[Scope], visit: impl FnMut(&str, &Record) -> Result<()>) -> Result<()> {
        self.visit_records_as_of(scopes, self.position, visit)
    }

    pub(super) fn visit_records_as_of(
        &mut self,
        scopes: &[Scope],
        as_of: WritePosition,
        mut visit: impl FnMut(&str, &Record) -> Result<()>,
    ) -> Result<()> {
        let (limit, as_of) = (MAX_PAGE_ITEMS, Some(as_of));
        for (collection, prefix) in scopes {
            visit_pages!(
                self.source,
                Records,
                |after| Query::List {
                    collection: collection.clone(),
                    prefix: prefix.clone(),
                    after,
                    limit,
                    order: Default::default(),
                    as_of
                },
                |record| visit(collection, &record)?
            );
        }
        Ok(())
    }

    /// Visits the entries after position `start` and up to `end` that one of `filters` matches, in commit order. All
    /// filters but the first are those of attachments. Enrolments are omitted.
    pub fn visit_entries(
        &mut self,
        filters: &[ChangeFilter],
        start: WritePosition,
        end: WritePosition,
        mut visit_entry: impl FnMut(&mut Self, &LogEntry) -> Result<()>,
    ) -> Result<()> {
        let create_cursor = |filter| ChangeCursor { filter, entries: VecDeque::new(), next: Some(start) };
        let mut cursors = Vec::from_iter(filters[1..].iter().map(create_cursor));
        let mut read_page = self.source.scan_history(filters[0].clone(), start, end)?;
        while let page @ [_, ..] = &read_page(&mut self.source)?[..] {
            for entry in page.iter().filter(|entry| entry.key.collection != ENROLMENT_COLLECTION) {
                while let Some(earlier) = self.pop_earliest_entry(&mut cursors, entry.position)? {
                    visit_entry(self, &earlier)?;
                }
                visit_entry(self, entry)?;
            }
        }
        while let Some(entry) = self.pop_earliest_entry(&mut cursors, end)? {
            visit_entry(self, &entry)?;
        }
        Ok(())
    }

    /// Removes the earliest entry of all `cursors`, unless it is after `last_position`.
    fn pop_earliest_entry(
        &mut self,
        cursors: &mut [ChangeCursor<'_>],
        last_position: WritePosition,
    ) -> Result<Option<LogEntry>> {
        for cursor in cursors.iter_mut() {
            while let Some(after) = cursor.next.filter(|&after| cursor.entries.is_empty() && after < last_position) {
                let query = Query::Changes { filter: cursor.filter.clone(), after, limit: MAX_PAGE_ITEMS };
                let QueryResult::Entries(page) = self.source.run_query(query)?.result? else {
                    bail!("the server's answer does not match the query");
                };
                (cursor.entries, cursor.next) = (page.items.into(), page.next);
            }
        }
        let queues = cursors.iter_mut().map(|cursor| &mut cursor.entries);
        let due_queues = queues.filter(|entries| entries.front().is_some_and(|entry| entry.position <= last_position));
        Ok(due_queues.min_by_key(|entries| entries[0].position).and_then(VecDeque::pop_front))
    }

    pub(super) fn read_saved_position(&mut self) -> Result<WritePosition> {
        Ok(self.source.run_query(Query::Position)?.position)
    }

    /// Returns `None` if the record did not exist at position `as_of`.
    pub(super) fn read_version(&mut self, key: &RecordKey, as_of: WritePosition) -> Result<Option<WritePosition>> {
        let (collection, prefix, as_of) = (key.collection.clone(), key.id.clone(), Some(as_of));
        let query = Query::List { collection, prefix, after: None, limit: 1, order: Default::default(), as_of };
        let QueryResult::Records(page) = self.source.run_query(query)?.result? else {
            bail!("the server's answer does not match the query");
        };
        Ok(page.items.first().filter(|record| record.id == key.id).map(|record| record.version))
    }

    /// Returns the last effective write to the record `key` up to position `as_of`. An erased write is a deletion.
    pub(super) fn read_last_write(&mut self, key: &RecordKey, as_of: WritePosition) -> Result<Option<LogEntry>> {
        // The first write of most records is already beyond `as_of`.
        let (mut cursor, mut limit, mut last_write) = (Some(WritePosition(0)), 1, None);
        while let Some(after) = cursor.filter(|&after| after < as_of) {
            let query = Query::History { key: key.clone(), after, limit };
            let QueryResult::Entries(page) = self.source.run_query(query)?.result? else {
                bail!("the server's answer does not match the query");
            };
            let is_match = |entry: &LogEntry| entry.position <= as_of && entry.outcome.is_effective();
            (cursor, limit, last_write) =
                (page.next, MAX_PAGE_ITEMS, page.items.into_iter().rfind(is_match).or(last_write));
        }
        Ok(last_write)
    }

    /// Returns the attachments that the record `key` listed at position `as_of`.
    pub(super) fn list_attachments(&mut self, key: &RecordKey, as_of: WritePosition) -> Result<Vec<Attachment>> {
        let scope = (ATTACHMENT_COLLECTION.to_owned(), create_descriptor_prefix(&key.collection, &key.id));
        let mut attachments = Vec::new();
        self.visit_records_as_of(&[scope], as_of, |_, record| {
            attachments.extend(serde_json::from_slice::<Attachment>(&record.value));
            Ok(())
        })?;
        Ok(attachments)
    }
}

//! What a part of a history, from `--after`, states about the writes before it.

use std::collections::{BTreeMap, HashSet};

use anyhow::Result;
use itertools::Itertools;
use pallas_codec::entry::{LogEntry, Operation, RecordKey, WritePosition};
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::{CHUNK_COLLECTION, is_portable_collection, is_reserved_collection};
use pallas_wire::query::ChangeFilter;
use serde::{Deserialize, Serialize};

use super::list_chunk_keys;
use super::snapshot::{Scope, Snapshot};
use super::table::compute_record_digest;

/// Bounds the length of a header's line after a bulk delete.
const MAX_DELETIONS_PER_LINE: usize = 1000;

/// The first lines of a part. It lets an import notice that writes before the part are missing.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PartHeader {
    pub after: WritePosition,
    pub predecessors: Vec<Predecessor>,
    /// The digest of each collection's records at position `after`. It stands in for the positions that a CSV export lacks.
    #[serde(default)]
    pub digests: BTreeMap<String, u32>,
    /// The records that `digests` omits although an earlier export may have them, because they were erased since.
    #[serde(default)]
    pub erased_keys: Vec<RecordKey>,
}

impl PartHeader {
    /// `filter_groups` select the writes of `scopes`.
    pub fn read(
        snapshot: &mut Snapshot,
        scopes: &[Scope],
        filter_groups: &[Vec<ChangeFilter>],
        after: WritePosition,
    ) -> Result<Self> {
        let mut header = Self { after, ..Self::default() };
        for scope in scopes.iter().filter(|(collection, _)| !is_reserved_collection(collection)) {
            let mut digest = 0u32;
            snapshot.visit_records_as_of(std::slice::from_ref(scope), after, |_, record| {
                digest = digest.wrapping_add(compute_record_digest(&record.id, &record.value));
                Ok(())
            })?;
            header.digests.insert(scope.0.clone(), digest);
        }
        for filters in filter_groups {
            header.predecessors.push(Predecessor::read(snapshot, filters, after)?);
            header.add_erased_keys(snapshot, &filters[0])?;
        }
        Ok(header)
    }

    /// Returns this header without its deletions beyond one line's, followed by headers that have only those.
    pub fn split_into_lines(mut self) -> Vec<Self> {
        let mut continuations = Vec::new();
        for predecessor in &mut self.predecessors {
            let chunks = std::mem::take(&mut predecessor.deletions).into_iter().chunks(MAX_DELETIONS_PER_LINE);
            let mut chunks = chunks.into_iter().map(BTreeMap::from_iter);
            predecessor.deletions = chunks.next().unwrap_or_default();
            continuations.extend(chunks.map(|deletions| {
                let rest = Predecessor { collection: predecessor.collection.clone(), deletions, ..Default::default() };
                Self { after: self.after, predecessors: vec![rest], ..Self::default() }
            }));
        }
        std::iter::once(self).chain(continuations).collect()
    }

    /// An erased write reads as a deletion, so such a record has one on each side of position `after`.
    fn add_erased_keys(&mut self, snapshot: &mut Snapshot, filter: &ChangeFilter) -> Result<()> {
        let (end, mut visited_keys) = (snapshot.read_saved_position()?, HashSet::new());
        snapshot.visit_entries(std::slice::from_ref(filter), self.after, end, |snapshot, entry| {
            let is_deletion = |entry: &LogEntry| entry.operation == Operation::Delete;
            if entry.outcome.is_effective()
                && !is_reserved_collection(&entry.key.collection)
                && visited_keys.insert(entry.key.clone())
                && is_deletion(entry)
                && snapshot.read_last_write(&entry.key, self.after)?.as_ref().is_some_and(is_deletion)
            {
                self.erased_keys.push(entry.key.clone());
            }
            Ok(())
        })
    }
}

/// How the history of a collection and its attachments ends before a part. Chunks do not count.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Predecessor {
    /// `None` for the whole site.
    pub collection: Option<String>,
    /// The position of the last write that an import reads, or 0.
    pub position: WritePosition,
    /// The highest version in an export of the records, or 0.
    pub newest_version: WritePosition,
    /// The last deletions after `newest_version`, of which an export of the records shows no position.
    pub deletions: BTreeMap<WritePosition, RecordKey>,
}

impl Predecessor {
    /// `filters` are those of the site or of one collection, followed by those of its attachments.
    pub fn read(snapshot: &mut Snapshot, filters: &[ChangeFilter], after: WritePosition) -> Result<Self> {
        let mut predecessor = Self { collection: filters[0].collection.clone(), ..Self::default() };
        for filter in filters.iter().filter(|filter| filter.collection.as_deref() != Some(CHUNK_COLLECTION)) {
            predecessor.add_last_writes(snapshot, filter, after)?;
        }
        Ok(predecessor)
    }

    /// Searches backwards from position `after` to the newest version, in ranges of growing length.
    fn add_last_writes(&mut self, snapshot: &mut Snapshot, filter: &ChangeFilter, after: WritePosition) -> Result<()> {
        let (mut end, mut range_length, mut visited_keys) = (after, 64, HashSet::new());
        while end > self.newest_version {
            let start = WritePosition(end.0.saturating_sub(range_length)).max(self.newest_version);
            let mut writes = Vec::new();
            snapshot.visit_entries(std::slice::from_ref(filter), start, end, |_, entry| {
                writes.extend(is_imported(entry).then(|| (entry.position, entry.operation, entry.key.clone())));
                Ok(())
            })?;
            let last_writes = writes.into_iter().rev().filter(|(.., key)| visited_keys.insert(key.clone()));
            for (position, operation, key) in last_writes {
                self.position = self.position.max(position);
                if operation == Operation::Delete {
                    self.deletions.insert(position, key);
                } else if snapshot.read_version(&key, after)?.is_some() {
                    self.newest_version = position;
                    break;
                }
            }
            (end, range_length) = (start, 4 * range_length);
        }
        Ok(())
    }
}

pub enum HistoryItem<'a> {
    /// A write of the part. The first one of each record has the position of that record's last write before the part.
    Write(&'a LogEntry, Option<WritePosition>),
    /// A write before the part that an export of records omits, and on which an attachment of the part depends.
    Dependency(&'a LogEntry),
}

/// Passes the writes after position `after` to `visit`, each with what it depends on.
pub struct PartVisitor<Visit> {
    after: WritePosition,
    visit: Visit,
    written_keys: HashSet<RecordKey>,
    /// The keys that were examined for a dependency.
    examined_keys: HashSet<RecordKey>,
    /// The `written_keys` of the records that were deleted before the part, and are not restored yet.
    deleted_keys: HashSet<RecordKey>,
}

impl<Visit: FnMut(HistoryItem<'_>) -> Result<()>> PartVisitor<Visit> {
    pub fn new(after: WritePosition, visit: Visit) -> Self {
        let (written_keys, examined_keys, deleted_keys) = Default::default();
        Self { after, visit, written_keys, examined_keys, deleted_keys }
    }

    pub fn visit_entry(&mut self, snapshot: &mut Snapshot, entry: &LogEntry) -> Result<()> {
        if self.after.0 == 0 || !is_imported(entry) {
            return (self.visit)(HistoryItem::Write(entry, None));
        }
        let is_first = self.written_keys.insert(entry.key.clone());
        let previous_position = if is_first { self.read_previous_position(snapshot, entry)? } else { None };
        if let Some(attachment) = parse_descriptor(entry) {
            self.visit_deletion(snapshot, &attachment.key.create_record_key())?;
            self.visit_upload(snapshot, &attachment)?;
        }
        (self.visit)(HistoryItem::Write(entry, previous_position))?;
        if entry.operation != Operation::Delete && self.deleted_keys.remove(&entry.key) {
            self.visit_restored_attachments(snapshot, entry)?;
        }
        Ok(())
    }

    fn read_previous_position(&mut self, snapshot: &mut Snapshot, entry: &LogEntry) -> Result<Option<WritePosition>> {
        let version = snapshot.read_version(&entry.key, self.after)?;
        // The history of a new chunk would read its bytes a second time.
        if version.is_some() || (entry.key.collection == CHUNK_COLLECTION && entry.operation == Operation::Put) {
            return Ok(version);
        }
        let last_write = snapshot.read_last_write(&entry.key, self.after)?;
        if last_write.is_some() && !is_reserved_collection(&entry.key.collection) {
            self.deleted_keys.insert(entry.key.clone());
        }
        Ok(last_write.map(|write| write.position))
    }

    /// Returns whether the part has no line with `key` yet, and `key` is examined for the first time.
    fn examine_key(&mut self, key: &RecordKey) -> bool {
        !self.written_keys.contains(key) && self.examined_keys.insert(key.clone())
    }

    /// Visits the earlier deletion of the record `key`, which hides its attachments.
    fn visit_deletion(&mut self, snapshot: &mut Snapshot, key: &RecordKey) -> Result<()> {
        let is_absent = self.examine_key(key) && snapshot.read_version(key, self.after)?.is_none();
        if is_absent { self.visit_last_write(snapshot, key) } else { Ok(()) }
    }

    /// Visits the earlier chunks of `attachment`, after the progress record by which an erasure finds them.
    fn visit_upload(&mut self, snapshot: &mut Snapshot, attachment: &Attachment) -> Result<()> {
        for key in std::iter::once(attachment.create_progress_key()).chain(list_chunk_keys(attachment)) {
            if self.examine_key(&key) {
                self.visit_last_write(snapshot, &key)?;
            }
        }
        Ok(())
    }

    /// Visits the earlier attachments that `restoration` shows again.
    fn visit_restored_attachments(&mut self, snapshot: &mut Snapshot, restoration: &LogEntry) -> Result<()> {
        for attachment in snapshot.list_attachments(&restoration.key, restoration.position)? {
            let key = attachment.key.create_descriptor_key();
            if self.examine_key(&key) {
                self.visit_upload(snapshot, &attachment)?;
                self.visit_last_write(snapshot, &key)?;
            }
        }
        Ok(())
    }

    fn visit_last_write(&mut self, snapshot: &mut Snapshot, key: &RecordKey) -> Result<()> {
        snapshot.read_last_write(key, self.after)?.map_or(Ok(()), |entry| (self.visit)(HistoryItem::Dependency(&entry)))
    }
}

fn parse_descriptor(entry: &LogEntry) -> Option<Attachment> {
    Attachment::parse(&entry.key, &entry.value).filter(|_| entry.key.collection != CHUNK_COLLECTION)
}

fn is_imported(entry: &LogEntry) -> bool {
    entry.outcome.is_effective() && is_portable_collection(&entry.key.collection)
}

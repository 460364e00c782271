//! Decodes entries in four passes: the metadata of each record, the timeline, the ids, and the values. In version 1, each
//! id directly precedes the record's values.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::Decoder;
use crate::block::ENTRY_OVERHEAD;
use crate::block::columns::CellCoder;
use crate::block::dictionary::{Author, get_shared_or_local};
use crate::block::document::{Document, RecordState};
use crate::block::positions::{VersionRange, code_known_stamps, code_position};
use crate::block::references::{IdentifierContext, code_announcement};
use crate::block::schema::{BlockColumn, OPERATIONS, OUTCOMES, PathId, Role, Scope, Stamp, UNSHARED_AUTHOR};
use crate::block::timeline::code_timeline;
use crate::entry::{LogEntry, Operation, Outcome, ProducerId, RecordKey, WriteId, WritePosition};

struct Record {
    collection: usize,
    root: PathId,
    /// Indexes among the section's entries.
    versions: Range<usize>,
    announced: Option<u128>,
    /// Offsets in [`Ids::text`].
    id: Range<usize>,
}

#[derive(Default)]
struct Ids {
    text: String,
    latest: Document,
    scratch: Document,
}

/// The result of the passes before the values.
#[derive(Default)]
struct Headers {
    records: Vec<Record>,
    stamps: Vec<Stamp>,
    effects: Vec<(Operation, Outcome)>,
    ids: Ids,
}

impl Decoder<'_> {
    pub fn visit_entries(mut self, visit_entry: &mut dyn FnMut(LogEntry)) -> Option<()> {
        let Headers { records, stamps, effects, mut ids } = self.decode_headers()?;
        let (mut value, mut state, mut key) = <(Document, RecordState, RecordKey)>::default();
        for mut record in records {
            if self.version_1.is_some() {
                self.decode_id(&mut record, &stamps, &mut ids)?;
            }
            self.copy_key(&record, &ids, &mut key)?;
            key.id.as_bytes().clone_into(&mut self.record_id);
            state.clear();
            for (version_index, index) in record.versions.enumerate() {
                let (stamp, (operation, _)) = (stamps[index], effects[index]);
                self.identifier_context = IdentifierContext { position: stamp.position, announced: None };
                stamp.observe(&mut self.cells);
                let scope = self.schema.begin_value(&mut self.cells, record.root, version_index, operation);
                self.decode_document(scope, state.get_base(operation), &mut value)?;
                self.consume_size(value.text.len())?;
                visit_entry(self.create_entry(
                    stamp,
                    effects[index],
                    key.clone(),
                    Bytes::copy_from_slice(&value.text),
                )?);
                state.apply_write(operation, &mut value);
            }
        }
        (self.remaining_size == 0 && self.raw_stream.is_empty() && !self.cells.has_malformed_plan()).then_some(())
    }

    /// Yields each entry with an empty value.
    pub fn visit_headers(mut self, visit_header: &mut dyn FnMut(&LogEntry)) -> Option<()> {
        let (Headers { records, stamps, effects, ids }, mut key) = (self.decode_headers()?, RecordKey::default());
        for record in records {
            self.copy_key(&record, &ids, &mut key)?;
            for index in record.versions {
                let entry = self.create_entry(stamps[index], effects[index], key, Bytes::new())?;
                visit_header(&entry);
                key = entry.key;
            }
        }
        Some(())
    }

    fn decode_headers(&mut self) -> Option<Headers> {
        self.consume_size(self.entry_count.checked_mul(ENTRY_OVERHEAD)?)?;
        let is_in_timeline = self.version_1.is_none() && self.cells.read(BlockColumn::IsInTimeline) != 0;
        let (dictionary, mut headers) = (self.dictionary, Headers::default());
        while headers.stamps.len() < self.entry_count {
            self.decode_metadata(&mut headers, is_in_timeline)?;
        }
        if is_in_timeline {
            let ranges = headers
                .records
                .iter()
                .map(|record| VersionRange { collection: record.collection, indexes: record.versions.clone() });
            code_known_stamps(&mut self.cells, &dictionary.timeline, ranges.collect(), &mut headers.stamps)?;
        } else {
            code_timeline(&mut self.cells, &mut headers.stamps, &dictionary.time_curve, |author| {
                match &self.version_1 {
                    Some(state) => state.sequence_curves[author],
                    None => dictionary.get_sequence_curve(author),
                }
            });
        }
        for stamp in &headers.stamps {
            self.consume_size(self.get_author(stamp.author)?.1.len())?;
        }
        if self.version_1.is_none() {
            headers
                .records
                .iter_mut()
                .try_for_each(|record| self.decode_id(record, &headers.stamps, &mut headers.ids))?;
        }
        Some(headers)
    }

    fn decode_id(&mut self, record: &mut Record, stamps: &[Stamp], ids: &mut Ids) -> Option<()> {
        let stamp = stamps[record.versions.start];
        self.identifier_context = IdentifierContext { position: stamp.position, announced: record.announced };
        stamp.observe(&mut self.cells);
        let scope = match self.version_1 {
            Some(_) => Scope::new(self.schema.get_or_add_child(&mut self.cells, record.root, Role::RecordId)),
            None => self.schema.begin_id(&mut self.cells, record.root, record.announced.is_some()),
        };
        self.decode_document(scope, ids.latest.get_root(), &mut ids.scratch)?;
        std::mem::swap(&mut ids.scratch, &mut ids.latest);
        self.consume_size(ids.latest.text.len().checked_mul(record.versions.len())?)?;
        record.id = ids.text.len()..ids.text.len() + ids.latest.text.len();
        ids.text.push_str(str::from_utf8(&ids.latest.text).ok()?);
        Some(())
    }

    fn decode_metadata(&mut self, headers: &mut Headers, is_in_timeline: bool) -> Option<()> {
        let (dictionary, start) = (self.dictionary, headers.stamps.len());
        let (collection, root) = self.decode_collection()?;
        let announcement = match self.version_1 {
            Some(_) => None,
            None => code_announcement(&mut self.cells, &dictionary.identifiers, None)?,
        };
        let version_count = self.cells.read_usize(BlockColumn::VersionCount);
        (1..=self.entry_count - start).contains(&version_count).then_some(())?;
        let (versions, announced) = (start..start + version_count, announcement.map(|(identifier, _)| identifier));
        headers.records.push(Record { collection, root, versions, announced, id: 0..0 });

        self.consume_size(self.get_collection_name(collection)?.len().checked_mul(version_count)?)?;
        for version_index in 0..version_count {
            let (author_column, operation_column) = BlockColumn::select_for_version(version_index);
            self.cells.observe(BlockColumn::VersionIndex, version_index as i64);
            let mut stamp = Stamp::default();
            if version_index == 0 || !is_in_timeline {
                stamp.position = code_position(&mut self.cells, announcement, &headers.stamps[start..], 0);
            }
            if !is_in_timeline {
                stamp.author = self.decode_author(author_column)?;
            }
            let operation = *OPERATIONS.get(self.cells.read_usize(operation_column))?;
            headers.effects.push((operation, *OUTCOMES.get(self.cells.read_usize(BlockColumn::Outcome))?));
            headers.stamps.push(stamp);
        }
        Some(())
    }

    fn decode_collection(&mut self) -> Option<(usize, PathId)> {
        let tables = &self.dictionary.sections;
        let index = self.cells.read_usize(BlockColumn::Collection);
        if index == tables.collections.len() + self.collections.len() {
            self.cells.observe(BlockColumn::CollectionCount, index as i64 + 1);
            let name = String::from_utf8(self.decode_name()?).ok()?;
            self.collection_paths.push(self.schema.add_collection(&mut self.cells, &name));
            self.collections.push(name);
        }
        Some((index, *get_shared_or_local(&tables.collection_paths, &self.collection_paths, index)?))
    }

    fn decode_author(&mut self, column: BlockColumn) -> Option<usize> {
        let author = self.cells.read_usize(column);
        if author == self.shared_authors.len() + self.authors.len() {
            self.cells.observe(BlockColumn::AuthorCount, author as i64 + 1);
            let shared_index = self.version_1.as_mut().map_or(UNSHARED_AUTHOR, |state| {
                let shared_index = self.cells.read(BlockColumn::SharedAuthor);
                state.sequence_curves.push(self.dictionary.get_sequence_curve(shared_index as usize));
                shared_index
            });
            let identity = match shared_index {
                UNSHARED_AUTHOR => {
                    let producer;
                    (producer, self.raw_stream) = self.raw_stream.split_first_chunk()?;
                    (ProducerId(*producer), String::from_utf8(self.decode_name()?).ok()?.into())
                }
                index => self.dictionary.authors.get(index as usize)?.clone(),
            };
            self.authors.push(identity);
        }
        self.cells.observe(BlockColumn::LaterAuthor, author as i64);
        Some(author)
    }

    fn get_author(&self, index: usize) -> Option<&Author> {
        get_shared_or_local(self.shared_authors, &self.authors, index)
    }

    fn get_collection_name(&self, index: usize) -> Option<&String> {
        get_shared_or_local(&self.dictionary.sections.collections, &self.collections, index)
    }

    fn copy_key(&self, record: &Record, ids: &Ids, key: &mut RecordKey) -> Option<()> {
        key.collection.clone_from(self.get_collection_name(record.collection)?);
        ids.text[record.id.clone()].clone_into(&mut key.id);
        Some(())
    }

    #[inline]
    fn create_entry(
        &self,
        stamp: Stamp,
        effect: (Operation, Outcome),
        key: RecordKey,
        value: Bytes,
    ) -> Option<LogEntry> {
        let ((producer, device), (operation, outcome)) = (self.get_author(stamp.author)?, effect);
        Some(LogEntry {
            position: WritePosition(stamp.position as u64),
            write_id: WriteId { producer: *producer, sequence: stamp.sequence as u64 },
            device: Arc::clone(device),
            time_ms: stamp.time_ms,
            key,
            operation,
            value,
            outcome,
        })
    }
}

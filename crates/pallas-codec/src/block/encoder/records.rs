//! Encodes entries in four passes: the metadata of each record, the timeline, the ids, and the values.

use super::Encoder;
use crate::block::columns::CellCoder;
use crate::block::dictionary::{Author, get_shared_or_local};
use crate::block::document::{Document, RecordState};
use crate::block::positions::{VersionRange, code_known_stamps, code_position};
use crate::block::references::{IdentifierContext, code_announcement};
use crate::block::schema::{BlockColumn, PathId, Stamp};
use crate::block::text::identifier::parse_suffix;
use crate::block::timeline::code_timeline;
use crate::entry::LogEntry;

/// Bounds the encoder's memory: it starts no further entry after this many cells and observations of values.
pub const MAX_VALUE_EVENT_COUNT: usize = 4 << 20;

/// What the first pass found out about a record.
struct Record<'a> {
    versions: &'a [LogEntry],
    /// The index of its first version in the section.
    start: usize,
    collection: usize,
    root: PathId,
    announced: Option<u128>,
}

fn get_author(entry: &LogEntry) -> Author {
    (entry.write_id.producer, entry.device.clone())
}

impl Encoder<'_> {
    /// Returns the number of entries that it encoded. If that is not all of them, the cells cannot be decoded.
    pub fn encode_entries(&mut self, entries: &[LogEntry]) -> usize {
        let dictionary = self.dictionary;
        dictionary.timeline.prefetch_stamps(entries.iter().map(|entry| entry.position.0 as i64));
        let find_stamp = |entry: &LogEntry| {
            let stamp = dictionary.timeline.get_stamp(entry.position.0 as i64)?;
            let (producer, device) = &dictionary.authors[stamp.author];
            let is_author = *producer == entry.write_id.producer && *device == entry.device;
            (is_author && stamp == Stamp::new(entry, stamp.author)).then_some(stamp)
        };
        let known_stamps: Option<Vec<Stamp>> = entries.iter().map(find_stamp).collect();
        let is_in_timeline = known_stamps.is_some();
        self.cells.write(BlockColumn::IsInTimeline, is_in_timeline.into());
        let mut stamps = known_stamps.unwrap_or_else(|| entries.iter().map(|entry| Stamp::new(entry, 0)).collect());
        let (mut records, mut start) = (Vec::new(), 0);
        for versions in entries.chunk_by(|left, right| left.key == right.key) {
            records.push(self.encode_metadata(versions, start, is_in_timeline, &mut stamps[start..]));
            start += versions.len();
        }
        if is_in_timeline {
            let ranges = records.iter().map(|&Record { versions, start, collection, .. }| VersionRange {
                collection,
                indexes: start..start + versions.len(),
            });
            code_known_stamps(&mut self.cells, &dictionary.timeline, ranges.collect(), &mut stamps)
                .expect("the table has every stamp");
        } else {
            code_timeline(&mut self.cells, &mut stamps, &dictionary.time_curve, |author| {
                dictionary.get_sequence_curve(author)
            });
        }
        self.encode_ids(&records, &stamps);
        self.encode_values(&records, &stamps)
    }

    fn encode_ids(&mut self, records: &[Record], stamps: &[Stamp]) {
        let (mut id, mut previous_id) = <(Document, Document)>::default();
        for &Record { versions, start, root, announced, .. } in records {
            self.identifier_context = IdentifierContext { position: stamps[start].position, announced };
            stamps[start].observe(&mut self.cells);
            let scope = self.schema.begin_id(&mut self.cells, root, announced.is_some());
            id.set_scalar(versions[0].key.id.as_bytes());
            self.encode_document(scope, previous_id.get_root(), &id);
            std::mem::swap(&mut id, &mut previous_id);
        }
    }

    fn encode_values(&mut self, records: &[Record], stamps: &[Stamp]) -> usize {
        let max_event_count = self.cells.get_event_count() + MAX_VALUE_EVENT_COUNT;
        let (mut value, mut state) = <(Document, RecordState)>::default();
        for record in records {
            state.clear();
            record.versions[0].key.id.as_bytes().clone_into(&mut self.record_id);
            for (version_index, (entry, stamp)) in record.versions.iter().zip(&stamps[record.start..]).enumerate() {
                if self.cells.get_event_count() > max_event_count {
                    return record.start + version_index;
                }
                self.identifier_context = IdentifierContext { position: stamp.position, announced: None };
                stamp.observe(&mut self.cells);
                let scope = self.schema.begin_value(&mut self.cells, record.root, version_index, entry.operation);
                value.parse(&entry.value);
                self.encode_document(scope, state.get_base(entry.operation), &value);
                state.apply_write(entry.operation, &mut value);
            }
        }
        stamps.len()
    }

    /// `stamps` begins with those of `versions`, and gets their authors.
    fn encode_metadata<'a>(
        &mut self,
        versions: &'a [LogEntry],
        start: usize,
        is_in_timeline: bool,
        stamps: &mut [Stamp],
    ) -> Record<'a> {
        let (dictionary, key) = (self.dictionary, &versions[0].key);
        let (collection, root) = self.encode_collection(&key.collection);
        let announcement = code_announcement(&mut self.cells, &dictionary.identifiers, parse_suffix(key.id.as_bytes()))
            .expect("the table has the identifier that it found");
        self.cells.write(BlockColumn::VersionCount, versions.len() as i64);
        for (version_index, entry) in versions.iter().enumerate() {
            let (author_column, operation_column) = BlockColumn::select_for_version(version_index);
            let position = entry.position.0 as i64;
            self.cells.observe(BlockColumn::VersionIndex, version_index as i64);
            if version_index == 0 || !is_in_timeline {
                code_position(&mut self.cells, announcement, &stamps[..version_index], position);
            }
            if !is_in_timeline {
                stamps[version_index].author = self.encode_author(author_column, entry);
            }
            self.cells.write(operation_column, entry.operation as i64);
            self.cells.write(BlockColumn::Outcome, entry.outcome as i64);
        }
        Record { versions, start, collection, root, announced: announcement.map(|(identifier, _)| identifier) }
    }

    fn encode_collection(&mut self, name: &str) -> (usize, PathId) {
        let (index, is_new) = self.collections.write_index(&mut self.cells, BlockColumn::Collection, name);
        if is_new {
            self.encode_name(name.as_bytes());
            self.collection_paths.push(self.schema.add_collection(&mut self.cells, name));
        }
        let path = get_shared_or_local(&self.dictionary.sections.collection_paths, &self.collection_paths, index);
        (index, *path.expect("each collection has a path"))
    }

    fn encode_author(&mut self, column: BlockColumn, entry: &LogEntry) -> usize {
        let (author, is_new) = self.authors.write_index(&mut self.cells, column, &get_author(entry));
        if is_new {
            self.raw_stream.extend(entry.write_id.producer.0);
            self.encode_name(entry.device.as_bytes());
        }
        self.cells.observe(BlockColumn::LaterAuthor, author as i64);
        author
    }
}

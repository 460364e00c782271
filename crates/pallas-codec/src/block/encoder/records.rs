//! Encodes entries in three passes: the metadata of each record, the timeline, and the ids and values.

use super::Encoder;
use crate::block::columns::CellCoder;
use crate::block::document::{Document, RecordState};
use crate::block::schema::{BlockColumn, Role, Scope, UNSHARED_AUTHOR};
use crate::block::timeline::{Stamp, code_position, code_timeline};
use crate::entry::LogEntry;

/// Bounds the encoder's memory: it starts no further entry after this many cells and observations of values.
const MAX_VALUE_EVENT_COUNT: usize = 4 << 20;

impl Encoder<'_> {
    /// Returns the number of entries that it encoded. If that is not all of them, the cells cannot be decoded.
    pub fn encode_entries(&mut self, entries: &[LogEntry]) -> usize {
        let records = entries.chunk_by(|left, right| left.key == right.key);
        let mut stamps = Vec::with_capacity(entries.len());
        let collections: Vec<usize> =
            records.clone().map(|versions| self.encode_metadata(versions, &mut stamps)).collect();
        code_timeline(&mut self.cells, &mut stamps, self.dictionary.time_curve.as_slice(), &self.sequence_curves);
        let (max_event_count, mut encoded_count) = (self.cells.get_event_count() + MAX_VALUE_EVENT_COUNT, 0);

        let (mut id, mut previous_id, mut value) = <(Document, Document, Document)>::default();
        let (mut state, mut stamps) = (RecordState::default(), stamps.into_iter());
        for (versions, collection) in records.zip(collections) {
            let root = self.collection_paths[collection];
            state.clear();
            for (version_index, (entry, stamp)) in versions.iter().zip(&mut stamps).enumerate() {
                if self.cells.get_event_count() > max_event_count {
                    return encoded_count;
                }
                encoded_count += 1;
                stamp.observe(&mut self.cells);
                if version_index == 0 {
                    id.set_scalar(entry.key.id.as_bytes());
                    let scope = Scope::new(self.schema.get_or_add_child(&mut self.cells, root, Role::RecordId));
                    self.encode_document(scope, previous_id.get_root(), &id);
                    self.record_id.clone_from(&id.text);
                    std::mem::swap(&mut id, &mut previous_id);
                }
                let scope = self.schema.begin_value(&mut self.cells, root, version_index, entry.operation);
                value.parse(&entry.value);
                self.encode_document(scope, state.get_base(entry.operation), &value);
                state.apply_write(entry.operation, &mut value);
            }
        }
        encoded_count
    }

    /// Returns the index of the record's collection.
    fn encode_metadata(&mut self, versions: &[LogEntry], stamps: &mut Vec<Stamp>) -> usize {
        let name = versions[0].key.collection.as_str();
        let (collection, is_new) = self.collections.write_index(&mut self.cells, BlockColumn::Collection, name);
        if is_new {
            self.encode_name(name.as_bytes());
            self.collection_paths.push(self.schema.add_collection(&mut self.cells, name));
        }
        self.cells.write(BlockColumn::VersionCount, versions.len() as i64);
        let mut previous_position = None;
        for (version_index, entry) in versions.iter().enumerate() {
            let position = code_position(&mut self.cells, version_index, previous_position, entry.position.0 as i64);
            previous_position = Some(position);
            let (author_column, operation_column) = BlockColumn::select_for_version(version_index);
            let author = self.encode_author(author_column, entry);
            self.cells.write(operation_column, entry.operation as i64);
            self.cells.write(BlockColumn::Outcome, entry.outcome as i64);
            stamps.push(Stamp { position, author, time_ms: entry.time_ms, sequence: entry.write_id.sequence as i64 });
        }
        collection
    }

    fn encode_author(&mut self, column: BlockColumn, entry: &LogEntry) -> usize {
        let identity = (entry.write_id.producer, entry.device.clone());
        let (author, is_new) = self.authors.write_index(&mut self.cells, column, &identity);
        if is_new {
            let shared_index = self.dictionary.find_author(&identity);
            self.cells.write(BlockColumn::SharedAuthor, shared_index.map_or(UNSHARED_AUTHOR, |index| index as i64));
            if shared_index.is_none() {
                self.raw_stream.extend(entry.write_id.producer.0);
                self.encode_name(entry.device.as_bytes());
            }
            self.sequence_curves.push(self.dictionary.get_sequence_curve(&identity));
        }
        self.cells.observe(BlockColumn::LaterAuthor, author as i64);
        author
    }
}

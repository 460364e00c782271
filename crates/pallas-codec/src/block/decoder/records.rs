//! Decodes entries in three passes: the metadata of each record, the timeline, and the ids and values.

use bytes::Bytes;

use super::Decoder;
use crate::block::ENTRY_OVERHEAD;
use crate::block::columns::CellCoder;
use crate::block::document::{Document, RecordState};
use crate::block::schema::{BlockColumn, OPERATIONS, OUTCOMES, Role, Scope, UNSHARED_AUTHOR};
use crate::block::timeline::{Stamp, code_position, code_timeline};
use crate::entry::{LogEntry, Operation, Outcome, ProducerId, RecordKey, WriteId, WritePosition};

/// The result of the first pass.
#[derive(Default)]
struct Metadata {
    /// The collection index and the version count of each record.
    records: Vec<(usize, usize)>,
    stamps: Vec<Stamp>,
    effects: Vec<(Operation, Outcome)>,
}

impl Decoder<'_> {
    pub fn decode_entries(&mut self, entry_count: usize, visit_entry: &mut dyn FnMut(LogEntry)) -> Option<()> {
        self.consume_size(entry_count.checked_mul(ENTRY_OVERHEAD)?)?;
        let mut metadata = Metadata::default();
        while metadata.stamps.len() < entry_count {
            self.decode_metadata(&mut metadata, entry_count)?;
        }
        code_timeline(&mut self.cells, &mut metadata.stamps, &self.dictionary.time_curve, &self.sequence_curves);
        self.decode_records(metadata, visit_entry)?;
        (self.remaining_size == 0 && self.raw_stream.is_empty() && !self.cells.has_malformed_plan()).then_some(())
    }

    fn decode_records(&mut self, metadata: Metadata, visit_entry: &mut dyn FnMut(LogEntry)) -> Option<()> {
        let (mut id, mut previous_id, mut value) = <(Document, Document, Document)>::default();
        let (mut state, mut versions) = (RecordState::default(), metadata.stamps.into_iter().zip(metadata.effects));
        for (collection, version_count) in metadata.records {
            let (name, root) = self.collections[collection].clone();
            let mut key = RecordKey { collection: name, id: String::new() };
            state.clear();
            for (version_index, (stamp, (operation, outcome))) in versions.by_ref().take(version_count).enumerate() {
                stamp.observe(&mut self.cells);
                if version_index == 0 {
                    let scope = Scope::new(self.schema.get_or_add_child(&mut self.cells, root, Role::RecordId));
                    self.decode_document(scope, previous_id.get_root(), &mut id)?;
                    key.id = str::from_utf8(&id.text).ok()?.to_owned();
                    self.record_id.clone_from(&id.text);
                    std::mem::swap(&mut id, &mut previous_id);
                }
                let scope = self.schema.begin_value(&mut self.cells, root, version_index, operation);
                self.decode_document(scope, state.get_base(operation), &mut value)?;
                self.consume_size(key.id.len() + value.text.len())?;
                let (producer, device) = self.authors[stamp.author].clone();
                visit_entry(LogEntry {
                    position: WritePosition(stamp.position as u64),
                    write_id: WriteId { producer, sequence: stamp.sequence as u64 },
                    device,
                    time_ms: stamp.time_ms,
                    key: key.clone(),
                    operation,
                    value: Bytes::copy_from_slice(&value.text),
                    outcome,
                });
                state.apply_write(operation, &mut value);
            }
        }
        Some(())
    }

    fn decode_metadata(&mut self, metadata: &mut Metadata, entry_count: usize) -> Option<()> {
        let collection = self.cells.read_usize(BlockColumn::Collection);
        if collection == self.collections.len() {
            self.cells.observe(BlockColumn::CollectionCount, collection as i64 + 1);
            let name = String::from_utf8(self.decode_name()?).ok()?;
            let root = self.schema.add_collection(&mut self.cells, &name);
            self.collections.push((name, root));
        }
        let version_count = self.cells.read_usize(BlockColumn::VersionCount);
        (1..=entry_count - metadata.stamps.len()).contains(&version_count).then_some(())?;
        metadata.records.push((collection, version_count));

        let mut previous_position = None;
        for version_index in 0..version_count {
            let position = code_position(&mut self.cells, version_index, previous_position, 0);
            previous_position = Some(position);
            let (author_column, operation_column) = BlockColumn::select_for_version(version_index);
            let author = self.decode_author(author_column)?;
            self.consume_size(self.authors.get(author)?.1.len() + self.collections.get(collection)?.0.len())?;
            let operation = *OPERATIONS.get(self.cells.read_usize(operation_column))?;
            metadata.effects.push((operation, *OUTCOMES.get(self.cells.read_usize(BlockColumn::Outcome))?));
            metadata.stamps.push(Stamp { position, author, ..Stamp::default() });
        }
        Some(())
    }

    fn decode_author(&mut self, column: BlockColumn) -> Option<usize> {
        let author = self.cells.read_usize(column);
        if author == self.authors.len() {
            self.cells.observe(BlockColumn::AuthorCount, author as i64 + 1);
            let (identity, curve) = match self.cells.read(BlockColumn::SharedAuthor) {
                UNSHARED_AUTHOR => {
                    let producer;
                    (producer, self.raw_stream) = self.raw_stream.split_first_chunk()?;
                    ((ProducerId(*producer), String::from_utf8(self.decode_name()?).ok()?.into()), &[][..])
                }
                index => {
                    let (identity, curve) = self.dictionary.authors.get(usize::try_from(index).ok()?)?;
                    // Sharing the name would make all decoding threads contend for its reference count.
                    ((identity.0, identity.1[..].into()), &curve[..])
                }
            };
            self.authors.push(identity);
            self.sequence_curves.push(curve);
        }
        self.cells.observe(BlockColumn::LaterAuthor, author as i64);
        Some(author)
    }
}

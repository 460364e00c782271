//! Turns log entries into cells.

mod containers;
mod keys;
mod records;
mod scalars;
mod values;
mod words;

use std::borrow::Borrow;
use std::hash::Hash;

use foldhash::{HashMap, HashSet};
use strum::EnumCount;

use super::columns::{CellCoder, CellWriter, ColumnCost, ColumnId};
use super::dictionary::language::{WordRuns, WordStream};
use super::dictionary::{Author, Dictionary, Point};
use super::planner::{Planner, SectionCache};
use super::schema::{BlockColumn, PathId, ScalarKind, Schema};
use super::text::recognizer::{Recognizer, SplitText};
use super::text::words::split_ending;

/// Numbers distinct items in order of first use, as the decoder does.
struct Interner<T> {
    indexes: HashMap<T, u32>,
    first_index: usize,
    size_column: BlockColumn,
}

impl<T: Hash + Eq> Interner<T> {
    fn new(size_column: BlockColumn) -> Self {
        Self { indexes: HashMap::default(), first_index: 0, size_column }
    }

    /// Writes the index of `item`, and returns it and whether `item` is new. The caller then writes its content.
    fn write_index<Q>(&mut self, cells: &mut CellWriter, column: impl Into<ColumnId>, item: &Q) -> (usize, bool)
    where
        Q: Hash + Eq + ToOwned<Owned = T> + ?Sized,
        T: Borrow<Q>,
    {
        let size = self.first_index + self.indexes.len();
        let index = self.indexes.get(item).map_or(size, |&index| index as usize);
        cells.write_index(column, self.size_column, index);
        if index == size {
            self.indexes.insert(item.to_owned(), index as u32);
            cells.observe(self.size_column, size as i64 + 1);
        }
        (index, index == size)
    }
}

pub struct Encoder<'a> {
    dictionary: &'a Dictionary,
    /// The words that the dictionary's language model codes, by class.
    word_runs: Vec<WordRuns>,
    cells: CellWriter,
    /// Bytes that are not worth modeling, which zstd compresses.
    pub raw_stream: Vec<u8>,
    schema: Schema,
    collections: Interner<String>,
    collection_paths: Vec<PathId>,
    authors: Interner<Author>,
    /// By author index.
    sequence_curves: Vec<&'a [Point]>,
    styles: Interner<Vec<u8>>,
    templates: Interner<Vec<u8>>,
    words: Interner<Vec<u8>>,
    identifiers: Interner<u128>,
    /// The hashes of templates that were spliced instead of stored. One that recurs is stored.
    spliced_templates: HashSet<u64>,
    /// By path index.
    hints: Vec<PathHints>,
    record_id: Vec<u8>,
    /// Reused buffers.
    split: SplitText,
    style_text: Vec<u8>,
}

/// The choices last made at a path, which are repeated where the text allows several.
#[derive(Default)]
struct PathHints {
    recognizer: Recognizer,
    separator: Vec<u8>,
    keys: keys::KeyStatistics,
}

impl<'a> Encoder<'a> {
    pub fn new(dictionary: &'a Dictionary) -> Self {
        let mut cells = CellWriter::default();
        Self {
            schema: Schema::new(&mut cells),
            cells,
            dictionary,
            word_runs: dictionary.language.create_runs(),
            sequence_curves: Vec::new(),
            raw_stream: Vec::new(),
            collections: Interner::new(BlockColumn::CollectionCount),
            collection_paths: Vec::new(),
            authors: Interner::new(BlockColumn::AuthorCount),
            styles: Interner { first_index: ScalarKind::COUNT, ..Interner::new(BlockColumn::KindCount) },
            templates: Interner::new(BlockColumn::TemplateCount),
            words: Interner::new(BlockColumn::WordCount),
            identifiers: Interner::new(BlockColumn::IdentifierCount),
            spliced_templates: HashSet::default(),
            hints: Vec::new(),
            record_id: Vec::new(),
            split: SplitText::default(),
            style_text: Vec::new(),
        }
    }

    /// Plans and encodes the cells, and fills `costs`, if given, by column index.
    pub fn encode_cells(&self, costs: Option<&mut [ColumnCost]>) -> Vec<u8> {
        // The writer lacks the columns after the last one with an event, so no cached plan may refer to them.
        let column_keys = &self.schema.get_column_keys()[..self.cells.get_columns().len()];
        let cache = SectionCache::new(&self.dictionary.plan_cache, column_keys);
        let planner = Planner::new(&self.cells, cache, BlockColumn::ENTRY_METADATA.map(ColumnId::from));
        self.cells.encode(|column| planner.choose_plan(column), costs)
    }

    pub fn encode_word_streams(&self) -> Vec<WordStream> {
        self.dictionary.language.encode_streams(&self.word_runs)
    }

    /// Returns the distinct templates in order of first use, as the texts that are split into words.
    pub fn into_templates(self) -> impl Iterator<Item = Vec<u8>> {
        let mut templates = Vec::from_iter(self.templates.indexes);
        templates.sort_unstable_by_key(|&(_, index)| index);
        templates.into_iter().map(|(template, _)| split_ending(&template).0)
    }

    /// Returns the path and the name of each column, by column index.
    pub fn label_columns(&self) -> Vec<(String, String)> {
        let collections = self.collections.indexes.iter();
        self.schema
            .label_columns(collections.map(|(name, &index)| (self.collection_paths[index as usize], name.clone())))
    }

    fn get_hints(&mut self, path: PathId) -> &mut PathHints {
        if self.hints.len() <= path.to_index() {
            self.hints.resize_with(self.schema.get_path_count(), PathHints::default);
        }
        &mut self.hints[path.to_index()]
    }
}

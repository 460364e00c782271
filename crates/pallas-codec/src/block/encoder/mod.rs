//! Turns log entries into cells.

mod containers;
mod copies;
mod interner;
mod keys;
mod records;
mod scalars;
mod sections;
mod values;
mod words;

use std::cell::LazyCell;

use foldhash::{HashMap, HashSet};
use strum::EnumCount;

use self::interner::Interner;
pub use self::records::MAX_VALUE_EVENT_COUNT;
pub use self::sections::split_records;
pub use self::words::SampledTemplate;
use super::columns::{CellWriter, ColumnCost, ColumnId};
use super::dictionary::{Author, Dictionary};
use super::entropy::RangeEncoder;
use super::layout::Section;
use super::planner::{Planner, Sampling, SectionCache};
use super::references::IdentifierContext;
use super::schema::{BlockColumn, PathId, ScalarKind, Schema};
use super::text::matching::MatchIndex;
use super::text::recognizer::{Recognizer, SplitText};
use crate::compression::compress;

pub struct Encoder<'a> {
    dictionary: &'a Dictionary,
    pub cells: CellWriter,
    /// The words that the dictionary's language model codes, and their number.
    word_stream: RangeEncoder,
    word_count: usize,
    /// Bytes that are not worth modeling, which zstd compresses.
    raw_stream: Vec<u8>,
    pub schema: Schema,
    collections: Interner<'a, String>,
    /// Of the collections that the dictionary lacks.
    collection_paths: Vec<PathId>,
    authors: Interner<'a, Author>,
    pub styles: Interner<'a, Vec<u8>>,
    templates: Interner<'a, Vec<u8>>,
    words: Interner<'a, Vec<u8>>,
    pub identifiers: Interner<'a, u128>,
    /// The section's own templates, as the decoder holds them.
    template_text: Vec<u8>,
    /// The hashes of templates that were spliced instead of stored. One that recurs is stored.
    spliced_templates: HashSet<u64>,
    record_id: Vec<u8>,
    identifier_context: IdentifierContext,
    /// If set, new templates are collected here for training instead of written.
    pub sampled_templates: Option<Vec<SampledTemplate>>,
    hints: Hints,
    /// Reused buffers.
    split: SplitText,
    style_text: Vec<u8>,
}

/// What guides the encoder's choices. The decoder needs none of it, so it lasts from one static section to the next.
#[derive(Default)]
struct Hints {
    /// By path index.
    paths: Vec<PathHints>,
    /// The hash of the first text with each template of prose, by the template's hash; `None` after a second text.
    prose_templates: HashMap<u64, Option<u64>>,
    /// Offsets in `template_text`.
    match_index: MatchIndex,
    text_class: Option<usize>,
    /// The raw size of the next static section, or 0 before the first.
    section_size: usize,
    has_small_sections: bool,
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
        Self::with_buffers(dictionary, CellWriter::default(), Hints::default())
    }

    fn with_buffers(dictionary: &'a Dictionary, mut cells: CellWriter, hints: Hints) -> Self {
        let tables = &dictionary.sections;
        Self {
            schema: dictionary.begin_section(&mut cells),
            cells,
            dictionary,
            word_stream: RangeEncoder::default(),
            word_count: 0,
            raw_stream: Vec::new(),
            collections: Interner::new(&tables.collections, BlockColumn::CollectionCount, 0),
            collection_paths: Vec::new(),
            authors: Interner::new(&dictionary.authors, BlockColumn::AuthorCount, 0),
            styles: Interner::new(&tables.styles, BlockColumn::KindCount, ScalarKind::COUNT),
            templates: Interner::new(&tables.templates, BlockColumn::TemplateCount, 0),
            words: Interner::new(&tables.words, BlockColumn::WordCount, 0),
            identifiers: Interner::new(&tables.identifiers, BlockColumn::IdentifierCount, 0),
            template_text: Vec::new(),
            spliced_templates: HashSet::default(),
            record_id: Vec::new(),
            identifier_context: IdentifierContext::default(),
            sampled_templates: None,
            hints,
            split: SplitText::default(),
            style_text: Vec::new(),
        }
    }

    /// Returns the section of what was written, and adds to `costs`, if given, by column index.
    pub fn finish_section(&mut self, entry_count: usize, raw_size: usize, costs: Option<&mut [ColumnCost]>) -> Section {
        let word_stream = std::mem::take(&mut self.word_stream).finish().into();
        let planner = LazyCell::new(|| self.create_planner(&self.cells, None));
        let static_models = self.dictionary.sections.get_models();
        Section {
            entry_count,
            raw_size,
            cell_stream: self.cells.encode(static_models, |column| planner.choose_plan(column), costs).into(),
            word_stream,
            compressed_raw_stream: if self.raw_stream.is_empty() { Vec::new() } else { compress(&self.raw_stream) }
                .into(),
            version_1_streams: None,
        }
    }

    /// Creates a planner for `cells`, which have this encoder's schema.
    pub fn create_planner<'b>(&'b self, cells: &'b CellWriter, sampling: Option<Sampling>) -> Planner<'b> {
        // The writer lacks the columns after the last one with an event, so no cached plan may refer to them.
        let column_keys = &self.schema.get_column_keys()[..cells.get_columns().len()];
        let cache = SectionCache::new(&self.dictionary.plan_cache, column_keys);
        Planner::new(cells, cache, BlockColumn::ENTRY_METADATA.map(ColumnId::from), sampling)
    }

    /// Returns the path and the name of each column, by column index.
    pub fn label_columns(&self) -> Vec<(String, String)> {
        let tables = &self.dictionary.sections;
        let names = tables.collections.iter().cloned().chain(self.collections.list_local_items());
        self.schema.label_columns(tables.collection_paths.iter().chain(&self.collection_paths).copied().zip(names))
    }

    fn get_hints(&mut self, path: PathId) -> &mut PathHints {
        if self.hints.paths.len() <= path.to_index() {
            self.hints.paths.resize_with(self.schema.get_path_count(), PathHints::default);
        }
        &mut self.hints.paths[path.to_index()]
    }
}

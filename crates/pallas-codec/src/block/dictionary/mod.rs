//! What all blocks of one segment share, so that it is stored once instead of in each block.
//!
//! A dictionary affects only the size of a block. Any entries can be encoded with any dictionary.

mod curve;
mod identifiers;
pub mod language;
mod packed_integers;
mod passages;
mod shared_list;
mod timeline_table;

use std::sync::Arc;

use strum::EnumCount;

pub use self::curve::{CurveCursor, Point, StoredCurve};
pub use self::identifiers::{IdentifierTable, MAX_SHARED_IDENTIFIER_COUNT, StoredGroup, StoredIdentifiers};
use self::language::LanguageModel;
pub use self::passages::Passages;
pub use self::shared_list::{SharedList, get_shared_or_local};
pub use self::timeline_table::{MAX_TIMELINE_LENGTH, StoredTimeline, TimelineSlot, TimelineTable};
use super::columns::CellCoder;
use super::columns::static_model::StaticModels;
use super::planner::PlanCache;
use super::schema::{BlockColumn, PathId, ScalarKind, Schema};
use crate::entry::ProducerId;
use crate::hash::Hash;

/// The limit on the points of the time curve, and on those of all sequence curves together.
pub const MAX_POINT_COUNT: usize = 1 << 20;

/// A producer and the name of its device.
pub type Author = (ProducerId, Arc<str>);

/// A decoded dictionary. The default is empty, and suits small segments.
#[derive(Default)]
pub struct Dictionary {
    pub(super) hash: Option<Hash>,
    pub(super) identifiers: IdentifierTable,
    pub(super) language: LanguageModel,
    pub(super) passages: Passages,
    pub(super) authors: SharedList<Author>,
    pub(super) timeline: TimelineTable,
    /// For a segment without `timeline`: `time_ms` by position, and each author's sequence by position.
    pub(super) time_curve: Vec<Point>,
    pub(super) sequence_curves: Vec<Vec<Point>>,
    pub(super) sections: SectionTables,
    /// Not stored: the plans of the adaptive sections that were encoded with this dictionary so far.
    pub(super) plan_cache: PlanCache,
}

/// What a static section starts with, and an adaptive section has to learn. All are empty for adaptive sections.
#[derive(Default)]
pub struct SectionTables {
    pub schema: Option<Schema>,
    pub collections: SharedList<String>,
    pub collection_paths: Vec<PathId>,
    pub styles: SharedList<Vec<u8>>,
    pub templates: SharedList<Vec<u8>>,
    /// Always empty: the language model holds the shared words.
    pub words: SharedList<Vec<u8>>,
    pub identifiers: SharedList<u128>,
    pub models: StaticModels,
}

impl SectionTables {
    pub fn is_static(&self) -> bool {
        self.schema.is_some()
    }

    pub fn get_models(&self) -> Option<&StaticModels> {
        self.is_static().then_some(&self.models)
    }

    pub fn set_schema(&mut self, (schema, collections): (Schema, Vec<(String, PathId)>)) {
        self.schema = Some(schema);
        self.collection_paths = collections.iter().map(|&(_, path)| path).collect();
        self.collections = collections.into_iter().map(|(name, _)| name).collect();
    }
}

impl Dictionary {
    /// Returns the hash by which blocks name this dictionary, or `None` for the empty one.
    pub fn get_hash(&self) -> Option<Hash> {
        self.hash
    }

    /// Observes the sizes of the shared lists, and returns the schema with which a section starts.
    pub(super) fn begin_section(&self, cells: &mut impl CellCoder) -> Schema {
        let tables = &self.sections;
        let schema = tables.schema.clone().unwrap_or_else(|| Schema::new(cells));
        for (column, size) in [
            (BlockColumn::PathCount, schema.get_path_count()),
            (BlockColumn::KindCount, ScalarKind::COUNT + tables.styles.len()),
            (BlockColumn::TemplateCount, tables.templates.len()),
            (BlockColumn::IdentifierCount, tables.identifiers.len()),
            (BlockColumn::AuthorCount, self.authors.len()),
            (BlockColumn::CollectionCount, tables.collections.len()),
        ] {
            cells.observe(column, size as i64);
        }
        schema
    }

    pub(super) fn get_sequence_curve(&self, author_index: usize) -> &[Point] {
        self.sequence_curves.get(author_index).map_or(&[], Vec::as_slice)
    }
}

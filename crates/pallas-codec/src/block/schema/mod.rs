//! What the encoder and the decoder share: the paths seen so far, their columns, and the meaning of cells.
//!
//! In an adaptive section, both sides grow the schema identically as values use new paths. Static sections share the
//! frozen schema of their dictionary.

mod cells;
mod columns;
mod labels;
mod stamp;
mod stored;

use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use strum::EnumCount;

pub use self::cells::*;
pub use self::columns::{BlockColumn, ColumnGroup, ColumnKey, IdentifierColumn, NumberColumn, PathColumn};
pub use self::stamp::Stamp;
use self::stored::Addition;
pub use self::stored::StoredSchema;
use super::columns::{CellCoder, ColumnId};
use super::text::field::{FieldKind, PLACEHOLDER_SIZE};

/// Past this many paths, new ones share `PathId::OVERFLOW`.
const MAX_PATH_COUNT: usize = 4096;
/// Past this many, a path's new fields share the columns of its last one.
const MAX_FIELDS_PER_PATH: usize = 32;
/// Past this many columns, a path gets at most one field. It bounds the memory of the models.
const MAX_COLUMN_COUNT: usize = 1 << 17;
/// Later fields of a template share this slot.
const LAST_FIELD_SLOT: usize = 7;
/// A number has fewer.
const COLUMNS_PER_FIELD: usize = IdentifierColumn::COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PathId(u32);

impl PathId {
    /// The path of names: keys, collections, devices and container styles.
    pub const NAMES: Self = Self(0);
    const OVERFLOW: Self = Self(1);

    #[inline]
    pub fn to_index(self) -> usize {
        self.0 as usize
    }
}

/// The children of a path that have no key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, strum::EnumCount, strum::FromRepr)]
pub enum Role {
    /// The items of an array, and the members of an object whose keys are data.
    Item,
    /// The keys of those members. Below a key: the colon and whitespace after it.
    Key,
    /// The text that a splice inserts.
    Splice,
    /// Below a collection: the ids of its records.
    RecordId,
    /// Below a collection: the values of its increments, which are unlike the members that they change.
    Increment,
}

#[derive(Clone)]
struct FieldColumns {
    slot: u8,
    kind: FieldKind,
    columns: ColumnGroup,
}

#[derive(Clone)]
struct Path {
    columns: ColumnGroup,
    /// The quoted key with its colon, or empty.
    key: Box<[u8]>,
    fields: SmallVec<[FieldColumns; 2]>,
    roles: [Option<PathId>; Role::COUNT],
    members: HashMap<Box<[u8]>, PathId>,
}

/// Cloning is cheap.
#[derive(Clone, Default)]
pub struct Schema {
    paths: Arc<Vec<Path>>,
    /// By column index.
    column_keys: Arc<Vec<ColumnKey>>,
    /// What was added after the reserved paths, in order.
    additions: Vec<Addition>,
    columns_per_path: usize,
    /// Set if the schema is frozen: the columns of all numbers, and of all identifiers, that have none of their own.
    spare_fields: Option<[ColumnGroup; 2]>,
}

impl Schema {
    pub fn new(cells: &mut impl CellCoder) -> Self {
        Self::with_column_counts(cells, BlockColumn::COUNT, PathColumn::COUNT)
    }

    /// Plans refer to columns by number, so version 1 keeps its numbering.
    pub fn new_for_version_1(cells: &mut impl CellCoder) -> Self {
        Self::with_column_counts(cells, BlockColumn::IsInTimeline as usize, PathColumn::CopyDistance as usize)
    }

    pub fn iter_member_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.paths.iter().map(|path| &*path.key)
    }

    fn with_column_counts(cells: &mut impl CellCoder, block_column_count: usize, columns_per_path: usize) -> Self {
        let mut schema = Self { columns_per_path, ..Self::default() };
        schema.allocate_columns(ColumnKey::default(), block_column_count);
        for reserved in [PathId::NAMES, PathId::OVERFLOW] {
            schema.add_path(cells, &[], ColumnKey::default().derive_child(&reserved.0.to_le_bytes()));
        }
        schema
    }

    pub fn is_full(&self) -> bool {
        self.paths.len() >= MAX_PATH_COUNT || self.spare_fields.is_some()
    }

    /// Returns the path at `index` if it has a key.
    #[inline]
    pub fn get_member_at(&self, index: usize) -> Option<PathId> {
        (!self.paths.get(index)?.key.is_empty()).then_some(PathId(index as u32))
    }

    pub fn get_path_count(&self) -> usize {
        self.paths.len()
    }

    #[inline]
    pub fn get_key(&self, path: PathId) -> &[u8] {
        &self.paths[path.to_index()].key
    }

    #[inline]
    pub fn get_column(&self, path: PathId, column: PathColumn) -> ColumnId {
        self.paths[path.to_index()].columns.get_column(column as u32)
    }

    pub fn find_member(&self, parent: PathId, key: &[u8]) -> Option<PathId> {
        self.paths[parent.to_index()].members.get(key).copied()
    }

    pub fn count_members(&self, parent: PathId) -> usize {
        self.paths[parent.to_index()].members.len()
    }

    pub fn add_member(&mut self, cells: &mut impl CellCoder, parent: PathId, key: &[u8]) -> PathId {
        if self.is_full() {
            return PathId::OVERFLOW;
        }
        self.additions.push(Addition::Member(parent, key.to_vec()));
        let member = self.add_path(cells, key, self.derive_key(parent, key));
        Arc::make_mut(&mut self.paths)[parent.to_index()].members.insert(key.into(), member);
        member
    }

    pub fn find_child(&self, parent: PathId, role: Role) -> Option<PathId> {
        self.paths[parent.to_index()].roles[role as usize]
    }

    #[inline]
    pub fn get_or_add_child(&mut self, cells: &mut impl CellCoder, parent: PathId, role: Role) -> PathId {
        self.find_child(parent, role).unwrap_or_else(|| self.add_child(cells, parent, role))
    }

    fn add_child(&mut self, cells: &mut impl CellCoder, parent: PathId, role: Role) -> PathId {
        if self.is_full() {
            return PathId::OVERFLOW;
        }
        self.additions.push(Addition::Child(parent, role));
        let child = self.add_path(cells, &[], self.derive_key(parent, &[role as u8]));
        *Arc::make_mut(&mut self.paths)[parent.to_index()].roles[role as usize].insert(child)
    }

    pub fn add_collection(&mut self, cells: &mut impl CellCoder, name: &str) -> PathId {
        if self.is_full() {
            return PathId::OVERFLOW;
        }
        self.additions.push(Addition::Collection(name.to_owned()));
        self.add_path(cells, &[], self.column_keys[BlockColumn::Collection as usize].derive_child(name.as_bytes()))
    }

    pub fn get_column_keys(&self) -> &[ColumnKey] {
        &self.column_keys
    }

    fn derive_key(&self, parent: PathId, name: &[u8]) -> ColumnKey {
        self.column_keys[self.paths[parent.to_index()].columns.0 as usize].derive_child(name)
    }

    #[cold]
    fn add_path(&mut self, cells: &mut impl CellCoder, key: &[u8], column_key: ColumnKey) -> PathId {
        let columns = self.allocate_columns(column_key, self.columns_per_path);
        let (fields, roles, members) = Default::default();
        Arc::make_mut(&mut self.paths).push(Path { columns, key: key.into(), fields, roles, members });
        cells.observe(BlockColumn::PathCount, self.paths.len() as i64);
        PathId(self.paths.len() as u32 - 1)
    }

    /// Returns the columns of the fields of `kind` that are at `field_index` in the templates of `path`.
    #[inline]
    pub fn get_or_add_field(&mut self, path: PathId, field_index: usize, kind: FieldKind) -> ColumnGroup {
        let slot = field_index.min(LAST_FIELD_SLOT) as u8;
        let is_match = |field: &&FieldColumns| match (field.kind, kind) {
            _ if field.slot != slot => false,
            (FieldKind::Number(format), FieldKind::Number(other)) => format.is_compatible_with(other),
            _ => field.kind == kind,
        };
        let fields = &self.paths[path.to_index()].fields;
        let is_full = || fields.len() >= MAX_FIELDS_PER_PATH || self.column_keys.len() >= MAX_COLUMN_COUNT;
        if let Some(field) = fields.iter().find(is_match).or_else(|| fields.last().filter(|_| is_full())) {
            return field.columns;
        }
        match self.spare_fields {
            Some(spare_fields) => spare_fields[usize::from(matches!(kind, FieldKind::Identifier(_)))],
            None => self.add_field(path, slot, kind),
        }
    }

    #[cold]
    fn add_field(&mut self, path: PathId, slot: u8, kind: FieldKind) -> ColumnGroup {
        self.additions.push(Addition::Field(path, slot, kind.to_placeholder()));
        let column_key = self.derive_key(path, &kind.to_placeholder()[..PLACEHOLDER_SIZE - 1]).derive_child(&[slot]);
        let columns = self.allocate_columns(column_key, COLUMNS_PER_FIELD);
        Arc::make_mut(&mut self.paths)[path.to_index()].fields.push(FieldColumns { slot, kind, columns });
        columns
    }

    fn allocate_columns(&mut self, group_key: ColumnKey, count: usize) -> ColumnGroup {
        let group = ColumnGroup(self.column_keys.len() as u32);
        Arc::make_mut(&mut self.column_keys).extend((0..count as u8).map(|offset| group_key.derive_child(&[offset])));
        group
    }
}

//! What the encoder and the decoder share: the paths seen so far, their columns, and the meaning of cells.
//!
//! The schema is not stored. Both sides grow it identically as values use new paths.

mod cells;
mod columns;
mod labels;

use foldhash::HashMap;
use smallvec::SmallVec;
use strum::EnumCount;

pub use self::cells::*;
pub use self::columns::{BlockColumn, ColumnGroup, ColumnKey, IdentifierColumn, NumberColumn, PathColumn};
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
#[derive(Clone, Copy, Debug, strum::EnumCount, strum::FromRepr)]
pub enum Role {
    /// The items of an array, and the members of an object whose keys are data.
    Item,
    /// The keys of those members.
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

#[derive(Clone)]
pub struct Schema {
    paths: Vec<Path>,
    /// By column index.
    column_keys: Vec<ColumnKey>,
}

impl Schema {
    pub fn new(cells: &mut impl CellCoder) -> Self {
        let mut schema = Self { paths: Vec::new(), column_keys: Vec::new() };
        schema.allocate_columns(ColumnKey::default(), BlockColumn::COUNT);
        for reserved in [PathId::NAMES, PathId::OVERFLOW] {
            schema.add_path(cells, &[], ColumnKey::default().derive_child(&reserved.0.to_le_bytes()));
        }
        cells.observe(BlockColumn::KindCount, ScalarKind::COUNT as i64);
        schema
    }

    pub fn is_full(&self) -> bool {
        self.paths.len() >= MAX_PATH_COUNT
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
        let member = self.add_path(cells, key, self.derive_key(parent, key));
        self.paths[parent.to_index()].members.insert(key.into(), member);
        member
    }

    #[inline]
    pub fn get_or_add_child(&mut self, cells: &mut impl CellCoder, parent: PathId, role: Role) -> PathId {
        self.paths[parent.to_index()].roles[role as usize].unwrap_or_else(|| {
            let child = self.add_path(cells, &[], self.derive_key(parent, &[role as u8]));
            *self.paths[parent.to_index()].roles[role as usize].insert(child)
        })
    }

    pub fn add_collection(&mut self, cells: &mut impl CellCoder, name: &str) -> PathId {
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
        if self.is_full() {
            return PathId::OVERFLOW;
        }
        let columns = self.allocate_columns(column_key, PathColumn::COUNT);
        let (fields, roles, members) = Default::default();
        self.paths.push(Path { columns, key: key.into(), fields, roles, members });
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
        let column_key = self.derive_key(path, &kind.to_placeholder()[..PLACEHOLDER_SIZE - 1]).derive_child(&[slot]);
        let columns = self.allocate_columns(column_key, NumberColumn::COUNT.max(IdentifierColumn::COUNT));
        self.paths[path.to_index()].fields.push(FieldColumns { slot, kind, columns });
        columns
    }

    fn allocate_columns(&mut self, group_key: ColumnKey, count: usize) -> ColumnGroup {
        let group = ColumnGroup(self.column_keys.len() as u32);
        self.column_keys.extend((0..count as u8).map(|offset| group_key.derive_child(&[offset])));
        group
    }
}

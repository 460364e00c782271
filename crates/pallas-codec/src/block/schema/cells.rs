//! The meaning of structural cells, and the choice of a column where a value has several.

use super::{BlockColumn, ColumnGroup, NumberColumn, PathColumn, PathId, Role, Schema};
use crate::block::columns::{CellCoder, ColumnId};
use crate::block::text::number::NumberFormat;
use crate::entry::{Operation, Outcome};

/// A member cell is the index of the member's path, or one of these two. The reserved paths have no key.
pub const END_OF_MEMBERS: usize = 0;
/// The member's key is data, and is coded as text.
pub const DYNAMIC_MEMBER: usize = 1;

pub const END_OF_EDITS: i64 = -1;

/// A run cell is the index of a class of the dictionary's language model, or one of these.
pub const ADAPTIVE_RUN: i64 = -1;
pub const END_OF_RUNS: i64 = -2;
/// Bytes of the section's earlier templates.
pub const COPY_RUN: i64 = -3;
/// Bytes of the dictionary's passages.
pub const PASSAGE_RUN: i64 = -4;

/// A `SharedAuthor` cell, which only version 1 has, is an index in the dictionary, or this.
pub const UNSHARED_AUTHOR: i64 = -1;

/// No template is longer.
pub const MAX_TEMPLATE_LENGTH: usize = 1 << 20;
/// Templates with at least this many words are prose, whose statistics all paths share.
const MIN_PROSE_WORDS: usize = 5;

/// A `Kind` cell is one of these, or their count plus the index of a container style.
#[derive(Clone, Copy, PartialEq, Eq, strum::EnumCount, strum::FromRepr)]
pub enum ScalarKind {
    /// A template between quotes.
    String,
    /// A template without quotes: a number, a literal, an empty container, or text that is not JSON.
    Bare,
    /// Bytes of the block's raw stream.
    Raw,
    /// The record's id between quotes.
    RecordId,
}

/// How a value relates to its base, the corresponding value of the previous version.
#[derive(Clone, Copy, strum::FromRepr)]
pub enum Change {
    Keep,
    Replace,
    /// A container with the base's style and some of its children.
    Edit,
    /// A scalar with a prefix and a suffix of the base.
    Splice,
    /// The same, with a space after the prefix.
    SpliceAfterSpace,
}

#[derive(Clone, Copy, PartialEq, Eq, strum::FromRepr)]
pub enum EditAction {
    Change,
    Remove,
    /// Insert before the target.
    Insert,
}

/// How an edit names its target among the base's children that earlier edits have not passed.
#[derive(Clone, Copy, strum::FromRepr)]
pub enum Addressing {
    /// The first member with the key of this path.
    ByPath,
    /// After this many children.
    FromStart,
    /// With this many children left, the target included.
    FromEnd,
}

pub struct EditCell {
    pub action: EditAction,
    pub addressing: Addressing,
    pub address: usize,
}

impl EditCell {
    pub fn pack(self) -> i64 {
        (self.address << 4 | (self.addressing as usize) << 2 | self.action as usize) as i64
    }

    #[inline]
    pub fn unpack(cell: i64) -> Option<Self> {
        let cell = usize::try_from(cell).ok()?;
        let (action, addressing) = (EditAction::from_repr(cell & 3)?, Addressing::from_repr(cell >> 2 & 3)?);
        Some(Self { action, addressing, address: cell >> 4 })
    }
}

/// Where a value is, as far as that selects its columns.
#[derive(Clone, Copy)]
pub struct Scope {
    pub path: PathId,
    /// The column of the numbers that replace no other.
    pub number_column: NumberColumn,
    /// Whether the value belongs to a merge patch, whose objects list only some members of their base.
    pub is_patch: bool,
    pub depth: u8,
}

impl Scope {
    pub const NAMES: Self = Self::new(PathId::NAMES);

    pub const fn new(path: PathId) -> Self {
        Self { path, number_column: NumberColumn::Initial, is_patch: false, depth: 0 }
    }

    #[inline]
    pub fn enter_child(self, path: PathId) -> Self {
        Self { path, depth: self.depth + 1, ..self }
    }

    #[inline]
    pub fn enter_item(self, path: PathId, index: usize) -> Self {
        let number_column = if index == 0 { self.number_column } else { NumberColumn::Following };
        Self { number_column, is_patch: false, ..self.enter_child(path) }
    }

    /// Returns the column of an object's first member, and that of the member after another.
    #[inline]
    pub fn select_member_columns(self) -> (PathColumn, PathColumn) {
        match self.is_patch {
            true => (PathColumn::FirstPatchMember, PathColumn::NextPatchMember),
            false => (PathColumn::FirstMember, PathColumn::NextMember),
        }
    }
}

impl Schema {
    /// Returns the columns of the words of a new template, and of the characters of its new words.
    #[inline]
    pub fn select_word_columns(
        &self,
        cells: &mut impl CellCoder,
        path: PathId,
        word_count: usize,
    ) -> (ColumnId, ColumnId) {
        if word_count < MIN_PROSE_WORDS {
            return (self.get_column(path, PathColumn::Word), self.get_column(path, PathColumn::Character));
        }
        cells.observe(BlockColumn::ProsePath, path.to_index() as i64);
        get_prose_columns()
    }
}

/// Returns the word and character columns of prose, and of the words that a language model lacks.
pub fn get_prose_columns() -> (ColumnId, ColumnId) {
    (BlockColumn::ProseWord.into(), BlockColumn::ProseCharacter.into())
}

/// The text of a field's base from the field's offset, if there is a base.
pub type BaseText<'a> = Option<&'a [u8]>;

impl ColumnGroup {
    #[inline]
    pub fn code_number(
        self,
        cells: &mut impl CellCoder,
        scope: Scope,
        format: NumberFormat,
        base: BaseText,
        value: i64,
    ) -> i64 {
        let column = match base.and_then(|base| format.parse(base)) {
            Some((base_value, _)) => {
                cells.observe(self.get_column(NumberColumn::Changed as u32), base_value);
                NumberColumn::Changed
            }
            None => scope.number_column,
        };
        let value = cells.code(self.get_column(column as u32), value);
        if column != NumberColumn::Initial {
            cells.observe(self.get_column(NumberColumn::Initial as u32), value);
        }
        value
    }
}

/// An operation's or outcome's cell is its index here.
pub const OPERATIONS: [Operation; 4] = [Operation::Put, Operation::Patch, Operation::Increment, Operation::Delete];
pub const OUTCOMES: [Outcome; 6] =
    [Outcome::Applied, Outcome::Overwrote, Outcome::Conflict, Outcome::Lost, Outcome::Refused, Outcome::Erased];

impl Schema {
    /// Observes whether a record's metadata announced the identifier in its id, and returns the scope of the id.
    pub fn begin_id(&mut self, cells: &mut impl CellCoder, collection: PathId, is_announced: bool) -> Scope {
        cells.observe(BlockColumn::IdGroup, is_announced.into());
        Scope::new(self.get_or_add_child(cells, collection, Role::RecordId))
    }

    /// Observes what is known about a record's version, and returns the scope of its value.
    pub fn begin_value(
        &mut self,
        cells: &mut impl CellCoder,
        collection: PathId,
        version_index: usize,
        operation: Operation,
    ) -> Scope {
        cells.observe(BlockColumn::VersionIndex, version_index as i64);
        cells.observe(BlockColumn::Operation, operation as i64);
        let is_increment = operation == Operation::Increment;
        Scope {
            number_column: if version_index == 0 { NumberColumn::Initial } else { NumberColumn::Added },
            is_patch: operation == Operation::Patch,
            ..Scope::new(if is_increment {
                self.get_or_add_child(cells, collection, Role::Increment)
            } else {
                collection
            })
        }
    }
}

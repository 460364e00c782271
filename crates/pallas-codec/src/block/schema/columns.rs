//! The numbering of columns: the block's own, then one group for each path and each field, in order of first use.

use crate::block::columns::ColumnId;

/// The columns that exist once in a block. `Position` to `VersionIndex` are observed before each value.
#[derive(Clone, Copy, Debug, strum::EnumCount, strum::FromRepr)]
#[repr(u32)]
pub enum BlockColumn {
    // The sizes of the dictionaries.
    PathCount,
    KindCount,
    TemplateCount,
    WordCount,
    IdentifierCount,
    AuthorCount,
    CollectionCount,

    Collection,
    VersionCount,
    FirstPosition,
    PositionGap,
    SharedAuthor,
    FirstAuthor,
    LaterAuthor,
    FirstOperation,
    LaterOperation,
    Outcome,

    // In order of position.
    SortedAuthor,
    TimeDistance,
    ExpectedTime,
    ExpectedTimeFromAverageRate,
    SortedTime,
    SequenceDistance,
    ExpectedSequence,
    SortedSequence,

    ProsePath,
    ProseWord,
    ProseCharacter,

    Position,
    Time,
    Sequence,
    Author,
    Operation,
    VersionIndex,

    // Since version 2.
    IsInTimeline,
    GapUnit,
    /// The expected bit length of a gap.
    GapClass,
    RankGap,
    IdGroup,
    IdIndex,
    FirstPositionError,
    /// The class of the latest run of the language model.
    TextClass,
    LastRun,
}

impl BlockColumn {
    /// The columns that describe the current entry, and may therefore predict any cell of its value.
    pub const ENTRY_METADATA: [Self; 8] = [
        Self::Position,
        Self::Time,
        Self::Sequence,
        Self::Author,
        Self::Operation,
        Self::VersionIndex,
        Self::Collection,
        Self::TextClass,
    ];

    /// Returns the columns of the author and of the operation of a record's version.
    pub fn select_for_version(version_index: usize) -> (Self, Self) {
        if version_index == 0 {
            (Self::FirstAuthor, Self::FirstOperation)
        } else {
            (Self::LaterAuthor, Self::LaterOperation)
        }
    }
}

impl From<BlockColumn> for ColumnId {
    #[inline]
    fn from(column: BlockColumn) -> Self {
        Self(column as u32)
    }
}

/// The columns of each path.
#[derive(Clone, Copy, Debug, strum::EnumCount, strum::FromRepr)]
#[repr(u32)]
pub enum PathColumn {
    /// The member after this one.
    NextMember,
    Kind,
    StringTemplate,
    BareTemplate,
    Change,
    /// The edit after one of this member or item.
    NextEdit,
    FirstEdit,
    FirstMember,
    ItemCount,
    ItemIndex,
    InsertedMember,
    FirstPatchMember,
    NextPatchMember,
    Ending,
    FirstRun,
    NextRun,
    WordCount,
    Word,
    Character,
    SpliceRemovedLength,
    SpliceSuffixLength,
    RawLength,

    // Since version 2.
    CopyDistance,
    PassageOffset,
    CopyLength,
}

/// The columns of each numeric field. They differ in what predicts the number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumCount, strum::FromRepr)]
#[repr(u32)]
pub enum NumberColumn {
    /// In a record's first version in the block. This column also observes the other three.
    Initial,
    /// In an array item that follows another new item.
    Following,
    /// Added by a later version.
    Added,
    /// Replacing a number, which is observed first.
    Changed,
}

/// The columns of each identifier field. Those after `Index` exist only for an identifier that is new in the block.
#[derive(Clone, Copy, Debug, strum::EnumCount, strum::FromRepr)]
#[repr(u32)]
pub enum IdentifierColumn {
    Index,
    /// The group in the dictionary's table, and the rank by position within it.
    Group,
    Rank,
    // The parts of an identifier that is not shared.
    Head,
    Version,
    Middle,
    Variant,
    TailHigh,
    TailLow,
}

/// Names a column, path or field in the same way in every block. It is a hash, and only the planner uses it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct ColumnKey(u64);

impl ColumnKey {
    pub fn derive_child(self, name: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64_with_seed(name, self.0))
    }
}

/// The first of the consecutive columns of a path or field.
#[derive(Clone, Copy)]
pub struct ColumnGroup(pub u32);

impl ColumnGroup {
    #[inline]
    pub fn get_column(self, offset: u32) -> ColumnId {
        ColumnId(self.0 + offset)
    }
}

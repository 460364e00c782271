//! The names of the store's files. A name determines the file's content.

use pallas_codec::hash::Hash;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FileKind {
    /// A block whose entries are decoded. The file's id is the stripe's hash, as for the next three kinds.
    Block,
    /// A block whose entries are still in the sections of its stripe.
    CompactBlock,
    /// One part of a segment's dictionary.
    Dictionary,
    /// One external value.
    Value,
    /// One sorted run of a secondary index.
    Index,
    /// Entries of a bulk load that no segment holds yet, a block that waits for its dictionary, or the index
    /// candidates of one block.
    Staged,
}

impl FileKind {
    /// The kinds that are the local form of a stripe.
    pub(super) const STRIPE_KINDS: [Self; 4] = [Self::Block, Self::CompactBlock, Self::Dictionary, Self::Value];

    pub(super) fn get_directory_name(self) -> &'static str {
        match self {
            Self::Block => "blocks",
            Self::CompactBlock => "compact-blocks",
            Self::Dictionary => "dictionaries",
            Self::Value => "values",
            Self::Index => "indexes",
            Self::Staged => "temporary",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FileName {
    pub kind: FileKind,
    pub id: Hash,
}

impl FileName {
    pub(super) fn create_temporary() -> Self {
        Self { kind: FileKind::Staged, id: Hash(rand::random()) }
    }
}

/// The path within the store's directory.
impl std::fmt::Display for FileName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.kind.get_directory_name(), self.id)
    }
}

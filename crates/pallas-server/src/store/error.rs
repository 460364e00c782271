//! The failures of the record store.

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::versioned::DecodeError;
use pallas_model::record::OperationConflict;

use super::file_name::FileName;

pub(super) type Result<T, E = StoreError> = std::result::Result<T, E>;

/// A part of the history that is only on the devices so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissingData {
    pub hash: Hash,
    /// The index of the section of that stripe, which the store has requested. `None` if the whole stripe is needed.
    pub section: Option<usize>,
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("record store I/O failed: {0}")]
    Io(#[from] std::io::Error),
    /// The store has deleted the file. For a block file, the caller must ingest its stripe again.
    #[error("record store file {file} is missing or damaged")]
    Damaged { file: FileName },
    /// The read can get further once [`super::RecordStore::has_data`] holds.
    #[error("the server has not copied stripe {} from the devices yet; `pallas status` shows its progress", .0.hash)]
    Pending(MissingData),
    #[error("write {0} lacks the content that its batch names")]
    MissingContent(pallas_codec::entry::WriteId),
    #[error("a stripe cannot be read: {0}")]
    Decode(#[from] DecodeError),
    #[error("a block is empty, or its entries are not sorted by key and position")]
    InvalidBlock,
    #[error("a new stripe does not decode to the entries that it was built from")]
    VerificationFailed,
    #[error("the store does not hold exactly the entries at positions {} to {}", .first.0, .last.0)]
    IncompleteRange { first: WritePosition, last: WritePosition },
    #[error("expected the write at position {}, but got the one at {}", .expected.0, .actual.0)]
    UnexpectedPosition { expected: WritePosition, actual: WritePosition },
    #[error("the entry at position {} is logged as effective, but {source}", .position.0)]
    InconsistentLog { position: WritePosition, source: OperationConflict },
    #[error("rewriting blocks needs {required_bytes} bytes of free disk space, but {free_bytes} are free")]
    NoSpaceToMerge { required_bytes: u64, free_bytes: u64 },
    #[error("live writes and a bulk load cannot be unsealed at the same time")]
    BulkLoadOverlap,
    #[error("the server has discarded the staged writes, because it began a new epoch or another import")]
    BulkLoadEnded,
    #[error("a write of a bulk load has {0} changes instead of 1")]
    BulkChangeCount(usize),
}

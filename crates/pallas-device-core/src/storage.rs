//! The durable state of a device, as its state machines see it.
//!
//! The driver opens a transaction, passes it to the state machine with one or more events, commits it with one fsync,
//! and only then sends the resulting messages. If the commit fails, it discards the messages and reloads the state
//! machine from storage.

use bytes::Bytes;
use pallas_codec::versioned::DecodeError;

/// The row of [`Table::ClientState`] with the bounds of the outbox. Each write within them is delivered or reported lost.
pub const OUTBOX_HEAD_KEY: &[u8] = b"outbox";

/// Reading and indexing this many small rows takes about 10 ms.
pub const SLICE_ROW_COUNT: usize = 1000;

/// A key space of the device store. Stored keys start with the discriminant, so a new table goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Table {
    /// The store id, promise, register value and epoch certificate.
    Register,
    /// Fragments of batches.
    Tail,
    /// Fragments of stripes.
    Fragments,
    /// The stamp and size of each fragment in `Fragments` (rule D1).
    FragmentStamps,
    Outbox,
    /// The bounds of the outbox, and the subscriptions.
    ClientState,
    IdempotencyKeys,
    Receipts,
    /// Records that may be evicted.
    Cache,
    /// The records of subscriptions, and how far each subscription has got.
    Subscribed,
    /// Which fragments of `Tail` the device has acknowledged (rule S5).
    TailIndex,
    /// Which records of each pack in `Subscribed` are still current. A row is smaller than the record that it frees, so
    /// the store never refuses one.
    LiveRecords,
    /// The chunks of attachments that the device uploads, and its background uploads.
    Content,
    /// Encrypted copies of the pending writes of other devices.
    Custody,
    /// The pending writes of peers in readable form, for provisional reads.
    Provisional,
}

impl Table {
    pub const ALL: [Self; 15] = [
        Self::Register,
        Self::Tail,
        Self::Fragments,
        Self::FragmentStamps,
        Self::Outbox,
        Self::ClientState,
        Self::IdempotencyKeys,
        Self::Receipts,
        Self::Cache,
        Self::Subscribed,
        Self::TailIndex,
        Self::LiveRecords,
        Self::Content,
        Self::Custody,
        Self::Provisional,
    ];

    /// Returns whether no other node has this table's data, so that the store keeps two copies of it.
    pub fn is_irreplaceable(self) -> bool {
        matches!(self, Self::Register | Self::Outbox | Self::Content | Self::ClientState | Self::IdempotencyKeys)
    }

    /// Returns whether a missing or outdated row would cause a wrong answer. A store that may have lost rows empties
    /// these tables.
    pub fn must_be_complete(self) -> bool {
        matches!(self, Self::TailIndex | Self::Cache | Self::Subscribed | Self::LiveRecords)
    }

    /// Returns whether another node can supply this table's data again. A transaction that changes only such tables
    /// needs no fsync, as long as the next fsync covers it.
    pub fn is_recomputable(self) -> bool {
        matches!(self, Self::Receipts | Self::Cache | Self::Subscribed | Self::LiveRecords | Self::Provisional)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    #[error("stored data failed its checksum")]
    Corrupt,
    #[error("the storage cap is reached or the disk is full")]
    Full,
    /// The data may be intact, so a later attempt can succeed.
    #[error("the store cannot be read: {0}")]
    Unreadable(String),
    #[error("storage I/O failed: {0}")]
    Io(String),
    /// No later attempt of this program can succeed.
    #[error("the store has an unsupported format: {0}")]
    Unsupported(String),
}

/// Data of a newer format is intact, so it must not be repaired or deleted like corrupt data.
impl From<DecodeError> for StorageError {
    fn from(error: DecodeError) -> Self {
        match error {
            DecodeError::TooNew { .. } | DecodeError::TooOld { .. } | DecodeError::UnknownKey { .. } => {
                Self::Unsupported(error.to_string())
            }
            DecodeError::Corrupt { .. } => Self::Corrupt,
        }
    }
}

/// An open transaction on an ordered, checksummed key-value store. Reads see the transaction's own writes.
pub trait Storage {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError>;

    /// Returns up to `limit` keys that are not below `start_key`, in ascending order.
    fn list_keys(&self, table: Table, start_key: &[u8], limit: usize) -> Result<Vec<Vec<u8>>, StorageError>;

    /// Fails with [`StorageError::Full`], and changes nothing, if the entry exceeds [`Storage::available_bytes`].
    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<(), StorageError>;

    fn delete(&mut self, table: Table, key: &[u8]) -> Result<(), StorageError>;

    /// The bytes that `table` may still grow by, after the reserves of the other tables.
    fn available_bytes(&self, table: Table) -> u64;

    /// How much of the available bytes of [`Table::Tail`] only recovered batches may use (rule B1).
    fn recovery_reserve_bytes(&self) -> u64;

    /// Notes that a recomputable change of this transaction outdates an answer that the durable rows would give.
    fn mark_superseding_change(&mut self);

    /// Makes the commit take an fsync, unless each change of [`Self::mark_superseding_change`] is durable already.
    fn sync_superseding_changes(&mut self);

    /// Returns false if [`Storage::put`] would refuse this row even after the deletion of all of [`Table::Cache`].
    fn may_fit_after_eviction(&self, _table: Table, _key: &[u8], _value: &[u8]) -> bool {
        true
    }

    /// Returns how much of [`Storage::available_bytes`] this row takes.
    fn measure_row(&self, _table: Table, _key: &[u8], value: &[u8]) -> u64 {
        value.len() as u64
    }

    /// Returns the sum of [`Storage::measure_row`] over `table`.
    fn measure_table(&self, table: Table) -> u64;

    /// Makes the next reads come from the flash, and not from a cache that would hide its damage.
    fn evict_cached_pages(&self) {}

    /// Lets [`Table::Cache`] take this much more of the unreserved space, for the chunks that subscriptions hold.
    fn set_held_bytes(&mut self, _byte_count: u64) {}

    /// Returns how many rows a long job may read in one transaction.
    fn get_slice_row_count(&self) -> usize {
        SLICE_ROW_COUNT
    }

    /// Returns whether this opening of the store has emptied the tables that [must be complete](Table::must_be_complete).
    fn has_lost_rows(&self) -> bool {
        false
    }

    /// Returns a value that stays the same for a data directory, and differs for a copy of it.
    fn get_directory_id(&self) -> u128 {
        0
    }

    /// Returns whether the outbox exceeds its share, so that the release of its writes frees space for other tables.
    fn has_excess_outbox(&self) -> bool {
        false
    }

    /// Returns whether [`Table::Custody`] must shrink, because other tables may soon need its space.
    fn has_excess_custody(&self) -> bool {
        false
    }

    /// Returns whether the disk has less free space than the storage cap leaves.
    fn is_limited_by_disk(&self) -> bool {
        false
    }

    /// Returns whether receipts and idempotency keys exceed their share, and take the reserves of other tables.
    fn has_excess_history(&self) -> bool {
        false
    }
}

pub trait Transaction {
    /// Commits the open transaction and starts the next. It takes an fsync if a change is not recomputable, or for
    /// [`Storage::sync_superseding_changes`].
    ///
    /// After [`StorageError::Full`], nothing has taken effect.
    ///
    /// If it fails otherwise or is interrupted, the changes of the irreplaceable tables may take effect without the others, but
    /// only if they delete no row, and if the others change no table of the cache.
    fn commit(&mut self) -> Result<(), StorageError>;
}

//! The format of the rows in [`Table::Cache`] and [`Table::Subscribed`].

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_codec::versioned::{Format, migrate};
use pallas_model::index::TermRange;
use pallas_wire::collection::is_reserved_collection;
use pallas_wire::index::IndexDefinition;
use serde::Deserialize;

use super::entry::{CacheEntry, CachedState, ReadMarks, Snapshot};
use super::selector::Selector;
use super::subscription::{Phase, Progress};
use crate::outbox::load_receipt_position;
use crate::rows::load_row_with;
use crate::storage::{Storage, StorageError, Table};

pub(super) const FORMAT: Format = Format::new("a row of the device's cache", 5);

pub(super) fn load_entry_row(
    storage: &dyn Storage,
    table: Table,
    key: &[u8],
) -> Result<Option<CacheEntry>, StorageError> {
    let row = load_row_with(storage, table, key, |encoded| {
        let migrations = [
            migrate::<CacheEntryV1, _>,
            migrate::<CacheEntryV2, _>,
            migrate::<CacheEntryV2, _>,
            migrate::<CacheEntry, _>,
        ];
        let is_migrated = FORMAT.split_version(encoded)?.0 < 4;
        Ok((FORMAT.decode_migrating(encoded, &migrations)?, is_migrated))
    })?;
    row.map(|(entry, is_migrated)| if is_migrated { derive_missing_fields(storage, entry) } else { Ok(entry) })
        .transpose()
}

/// Adds what the rows before version 4 do not say about the device's own released writes.
fn derive_missing_fields(storage: &dyn Storage, mut entry: CacheEntry) -> Result<CacheEntry, StorageError> {
    entry.is_deleted = entry.state == CachedState::Missing
        && entry.marks.version.0 > 0
        && !is_reserved_collection(&entry.key.collection);
    // A server's answer includes no write after its position, so the device has applied such a write to this record.
    if let Some(index) = entry.snapshot.outbox_end_index.checked_sub(1).filter(|_| entry.state.version().is_some()) {
        entry.edit_position =
            load_receipt_position(storage, index)?.filter(|&position| position > entry.snapshot.position);
    }
    Ok(entry)
}

pub(super) fn load_progress_row(storage: &dyn Storage, key: &[u8]) -> Result<Option<Progress>, StorageError> {
    load_row_with(storage, Table::Subscribed, key, |encoded| {
        let migrations =
            [migrate::<ProgressV1, _>, migrate::<ProgressV2, _>, migrate::<ProgressV2, _>, migrate::<Progress, _>];
        FORMAT.decode_migrating(encoded, &migrations)
    })
}

#[derive(Deserialize)]
struct CacheEntryV1 {
    key: RecordKey,
    state: CachedState,
    snapshot: Snapshot,
    read_version: Option<WritePosition>,
    subscription_mask: u64,
}

impl From<CacheEntryV1> for CacheEntry {
    fn from(CacheEntryV1 { key, state, snapshot, read_version, subscription_mask }: CacheEntryV1) -> Self {
        let marks = ReadMarks { version: read_version.unwrap_or_default(), ..ReadMarks::default() };
        Self { marks, subscription_mask, ..Self::new(key, state, snapshot) }
    }
}

/// Versions 2 and 3.
#[derive(Deserialize)]
struct CacheEntryV2 {
    key: RecordKey,
    state: CachedState,
    snapshot: Snapshot,
    read_version: WritePosition,
    overlaid_version: Option<WritePosition>,
    subscription_mask: u64,
}

impl From<CacheEntryV2> for CacheEntry {
    fn from(
        CacheEntryV2 { key, state, snapshot, read_version, overlaid_version, subscription_mask }: CacheEntryV2,
    ) -> Self {
        let overlaid_version = overlaid_version.filter(|version| version.0 > 0 || read_version.0 == 0);
        let marks = ReadMarks {
            version: read_version,
            overlaid_versions: Vec::from_iter(overlaid_version),
            ..ReadMarks::default()
        };
        Self { marks, subscription_mask, ..Self::new(key, state, snapshot) }
    }
}

#[derive(Deserialize)]
enum SelectorV1 {
    Prefix { collection: String, prefix: String },
    Index { definition: IndexDefinition, terms: TermRange },
}

#[derive(Deserialize)]
struct ProgressV1 {
    selector: SelectorV1,
    _index_version: Option<WritePosition>,
    phase: Phase,
}

/// Text matching has changed. Without its `server_release`, an index subscription is loaded again at its next poll.
impl From<ProgressV1> for Progress {
    fn from(ProgressV1 { selector, phase, .. }: ProgressV1) -> Self {
        let selector = match selector {
            SelectorV1::Prefix { collection, prefix } => Selector::Prefix { collection, prefix },
            SelectorV1::Index { definition, terms } => Selector::Index { definition, matcher: terms.into() },
        };
        Self { selector, server_release: None, phase }
    }
}

/// Versions 2 and 3.
#[derive(Deserialize)]
struct ProgressV2 {
    selector: Selector,
    _index_version: Option<WritePosition>,
    phase: Phase,
}

impl From<ProgressV2> for Progress {
    fn from(ProgressV2 { selector, phase, .. }: ProgressV2) -> Self {
        Self { selector, server_release: None, phase }
    }
}

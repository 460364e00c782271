//! The device's side of the archive: it stores, reads, lists and deletes fragments of stripes.
//!
//! A fragment is one record in [`Table::FragmentStamps`] and a run of chunks in [`Table::Fragments`], so that reading
//! a range does not load the whole fragment.

mod digests;
mod rows;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_codec::versioned::Format;
use pallas_wire::holder_message::{HolderRequest, HolderResponse};
use pallas_wire::simulation::RareState;
use pallas_wire::stripe::{FragmentId, Stamp};
use serde::{Deserialize, Serialize};

pub use self::digests::DigestJob;
use crate::storage::{Storage, StorageError, Table};

/// The longest range that one request may read.
pub const MAX_READ_LENGTH: u32 = 1 << 20;

const RECORD_FORMAT: Format = Format::new("fragment record", 1);
const CHUNK_SIZE: usize = 128 << 10;
/// A page of an inventory ends at the first of these limits, so that an audit never delays a vote for long.
const INVENTORY_PAGE_FRAGMENTS: usize = 256;
const INVENTORY_PAGE_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct FragmentRecord {
    stamp: Stamp,
    size: usize,
}

/// Executes a request of the certified server. The responses may be sent only after the transaction has committed.
pub fn handle_request(storage: &mut dyn Storage, request: HolderRequest) -> Result<Vec<HolderResponse>, StorageError> {
    let response = match request {
        HolderRequest::Store { id, stamp, data } => {
            let is_stored = store_fragment(storage, id, stamp, &data)?;
            HolderResponse::Stored { id, stamp, is_stored, free_bytes: get_free_bytes(storage) }
        }
        HolderRequest::Read { request_id, length, .. } if length > MAX_READ_LENGTH => {
            HolderResponse::Data { request_id, data: None }
        }
        HolderRequest::Read { request_id, id, offset, length } => {
            HolderResponse::Data { request_id, data: read_range(storage, id, offset as usize, length as usize)? }
        }
        HolderRequest::ReadRows { request_id, ranges, is_granted } => {
            HolderResponse::Rows { request_id, extracts: rows::read_rows(storage, &ranges)?, is_granted }
        }
        HolderRequest::Delete { floor, ids } => {
            for id in ids {
                match read_record(storage, id)? {
                    Some(record) if record.stamp < floor => delete_fragment(storage, id)?,
                    Some(_) => RareState::DeletionAboveFloorRefused.record(),
                    None => {}
                }
            }
            HolderResponse::Deleted { free_bytes: get_free_bytes(storage) }
        }
        HolderRequest::List { start } => list_fragments(storage, start)?,
        // The answer includes the power state, so the device sends it.
        HolderRequest::ReportCapacity => return Ok(Vec::new()),
        // The driver has passed it to the transport.
        HolderRequest::CancelReads => return Ok(Vec::new()),
        // The caller runs a `DigestJob`.
        HolderRequest::ComputeDigests { .. } => {
            storage.evict_cached_pages();
            return Ok(Vec::new());
        }
        HolderRequest::Pad { length } => HolderResponse::Padding(vec![0; length.into()].into()),
    };
    Ok(vec![response])
}

fn get_free_bytes(storage: &dyn Storage) -> u64 {
    storage.available_bytes(Table::Fragments)
}

/// Returns whether the fragment fits. A failure never removes an intact copy, which a manifest may list.
fn store_fragment(storage: &mut dyn Storage, id: FragmentId, stamp: Stamp, data: &[u8]) -> Result<bool, StorageError> {
    let previous = read_record(storage, id)?;
    let has_intact_copy = match previous {
        Some(record) => read_range(storage, id, 0, record.size)?.is_some_and(|stored| stored == data),
        None => false,
    };
    // A delayed request must not lower the stamp that a later placement relies on.
    let record = FragmentRecord { stamp: previous.map_or(stamp, |record| record.stamp.max(stamp)), size: data.len() };
    let result = if has_intact_copy { Ok(()) } else { replace_chunks(storage, id, data) }
        .and_then(|()| storage.put(Table::FragmentStamps, &encode_record_key(id), &RECORD_FORMAT.encode(&record)));
    match result {
        Ok(()) => Ok(true),
        Err(StorageError::Full) if has_intact_copy => Ok(false),
        Err(StorageError::Full) => delete_fragment(storage, id).map(|()| false),
        Err(error) => Err(error),
    }
}

fn replace_chunks(storage: &mut dyn Storage, id: FragmentId, data: &[u8]) -> Result<(), StorageError> {
    delete_fragment(storage, id)?;
    let mut chunks = data.chunks(CHUNK_SIZE).enumerate();
    chunks.try_for_each(|(chunk_index, chunk)| storage.put(Table::Fragments, &encode_chunk_key(id, chunk_index), chunk))
}

/// Finds the chunks by their keys, so that it also works when the fragment's record is corrupt.
fn delete_fragment(storage: &mut dyn Storage, id: FragmentId) -> Result<(), StorageError> {
    let record_key = encode_record_key(id);
    while let Some(key) = storage.list_keys(Table::Fragments, &record_key, 1)?.pop()
        && key.starts_with(&record_key)
    {
        storage.delete(Table::Fragments, &key)?;
    }
    storage.delete(Table::FragmentStamps, &record_key)
}

fn read_range(
    storage: &dyn Storage,
    id: FragmentId,
    offset: usize,
    length: usize,
) -> Result<Option<Bytes>, StorageError> {
    let mut data = Vec::new();
    while data.len() < length {
        let position = offset + data.len();
        let chunk = read_intact(storage, Table::Fragments, &encode_chunk_key(id, position / CHUNK_SIZE))?;
        match chunk.as_deref().and_then(|chunk| chunk.get(position % CHUNK_SIZE..)) {
            None | Some([]) => return Ok(None),
            Some(rest) => data.extend_from_slice(&rest[..rest.len().min(length - data.len())]),
        }
    }
    Ok(Some(data.into()))
}

/// Deletes the damaged fragments that it finds. The server learns of them by their absence from the page.
fn list_fragments(storage: &mut dyn Storage, start: FragmentId) -> Result<HolderResponse, StorageError> {
    let keys = storage.list_keys(Table::FragmentStamps, &encode_record_key(start), INVENTORY_PAGE_FRAGMENTS + 1)?;
    let mut ids = keys.iter().filter_map(|key| decode_record_key(key));
    let mut fragments = Vec::new();
    let mut verified_bytes = 0;
    for id in ids.by_ref().take(INVENTORY_PAGE_FRAGMENTS) {
        match read_record(storage, id)? {
            Some(record) if read_range(storage, id, 0, record.size)?.is_some() => {
                fragments.push((id, record.stamp));
                verified_bytes += record.size;
            }
            _ => delete_fragment(storage, id)?,
        }
        if verified_bytes >= INVENTORY_PAGE_BYTES {
            break;
        }
    }
    Ok(HolderResponse::Inventory { start, fragments, next: ids.next(), free_bytes: get_free_bytes(storage) })
}

fn read_record(storage: &dyn Storage, id: FragmentId) -> Result<Option<FragmentRecord>, StorageError> {
    let encoded = read_intact(storage, Table::FragmentStamps, &encode_record_key(id))?;
    // The checksum has passed, so a decoding error means a newer format, which must not be deleted as damage.
    encoded
        .map(|encoded| RECORD_FORMAT.decode(&encoded).map_err(|error| StorageError::Unsupported(error.to_string())))
        .transpose()
}

/// Treats a value that fails its checksum as missing: the server can recompute every fragment.
fn read_intact(storage: &dyn Storage, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
    match storage.get(table, key) {
        Err(StorageError::Corrupt) => Ok(None),
        result => result,
    }
}

fn encode_record_key(id: FragmentId) -> Vec<u8> {
    [&id.stripe.0[..], &[id.data_count, id.index]].concat()
}

fn decode_record_key(key: &[u8]) -> Option<FragmentId> {
    let (hash, &[data_count, index]) = key.split_last_chunk()?;
    Some(FragmentId { stripe: Hash(hash.try_into().ok()?), data_count, index })
}

fn encode_chunk_key(id: FragmentId, chunk_index: usize) -> Vec<u8> {
    [&encode_record_key(id)[..], &(chunk_index as u32).to_be_bytes()].concat()
}

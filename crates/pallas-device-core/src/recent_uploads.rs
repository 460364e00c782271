//! The progress of a store's newest uploads. The cache may evict the progress records, or have no space for them.

use pallas_codec::entry::WriteId;
use pallas_codec::hash::Hash;
use pallas_wire::attachment::{Attachment, AttachmentKey};
use serde::{Deserialize, Serialize};

use crate::UploadState;
use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const KEY_PREFIX: &[u8] = b"upload/";
const MAX_UPLOAD_COUNT: usize = 128;

/// It names no record, so an erasure or a revocation need not delete it.
#[derive(Serialize, Deserialize)]
struct Row {
    time_ms: i64,
    content_type: String,
    size: usize,
    final_write: Option<WriteId>,
}

fn create_row_key(key: &AttachmentKey, upload_id: &str) -> Vec<u8> {
    let hash = Hash::compute(format!("{}\0{upload_id}", key.create_descriptor_key().id).as_bytes());
    [KEY_PREFIX, &hash.0[..16]].concat()
}

pub fn load_upload_state(
    storage: &dyn Storage,
    key: &AttachmentKey,
    upload_id: &str,
) -> Result<Option<UploadState>, StorageError> {
    let row = load_row(storage, Table::ClientState, &create_row_key(key, upload_id))?;
    Ok(row.map(|Row { content_type, size, final_write, .. }| UploadState {
        attachment: Attachment { key: key.clone(), content_type, size, upload_id: upload_id.to_owned() },
        final_write,
    }))
}

/// A new upload replaces the one that has been idle for longest, once there are [`MAX_UPLOAD_COUNT`].
pub(crate) fn store_upload_state(
    storage: &mut dyn Storage,
    UploadState { attachment, final_write }: UploadState,
    time_ms: i64,
) -> Result<(), StorageError> {
    let row_key = create_row_key(&attachment.key, &attachment.upload_id);
    let mut row_keys = storage.list_keys(Table::ClientState, KEY_PREFIX, MAX_UPLOAD_COUNT)?;
    row_keys.retain(|key| key.starts_with(KEY_PREFIX) && *key != row_key);
    if row_keys.len() == MAX_UPLOAD_COUNT {
        let read_time = |key| load_row::<Row>(storage, Table::ClientState, key).ok()?.map(|row| row.time_ms);
        let oldest_key = row_keys.iter().min_by_key(|key| read_time(key)).expect("`row_keys` is not empty");
        storage.delete(Table::ClientState, oldest_key)?;
    }
    let row = Row { time_ms, content_type: attachment.content_type, size: attachment.size, final_write };
    store_row(storage, Table::ClientState, &row_key, &row)
}

/// Returns the write that has completed the background upload whose request has returned `write_id`.
pub(crate) fn load_completion(
    storage: &dyn Storage,
    key: &AttachmentKey,
    write_id: WriteId,
) -> Result<Option<WriteId>, StorageError> {
    Ok(load_upload_state(storage, key, &write_id.to_string())?.and_then(|state| state.final_write))
}

/// Stores the final `state` of the background upload whose request has returned `write_id`.
pub fn store_completion(
    storage: &mut dyn Storage,
    write_id: WriteId,
    mut state: UploadState,
    time_ms: i64,
) -> Result<(), StorageError> {
    state.attachment.upload_id = write_id.to_string();
    store_upload_state(storage, state, time_ms)
}

pub(crate) fn delete_upload_state(storage: &mut dyn Storage, attachment: &Attachment) -> Result<(), StorageError> {
    storage.delete(Table::ClientState, &create_row_key(&attachment.key, &attachment.upload_id))
}

//! The parts of uploads, of which any may be repeated or overlap another, and attachments of deleted records.

use std::collections::VecDeque;

use bytes::Bytes;
use pallas_codec::entry::{Operation, RecordKey, WriteId};
use pallas_codec::hash::Hash;
use pallas_wire::attachment::{Attachment, AttachmentKey};
use pallas_wire::write::Change;
use serde::{Deserialize, Serialize};

use crate::idempotency::RequestDigests;
use crate::recent_uploads::{delete_upload_state, load_upload_state, store_upload_state};
use crate::storage::{Storage, StorageError};
use crate::{ClientError, Device};

const MAX_OPEN_UPLOADS: usize = 1024;

/// The value of an upload's progress record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadState {
    /// Its size counts the bytes that are stored.
    #[serde(flatten)]
    pub attachment: Attachment,
    /// The write that has finished the upload.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub final_write: Option<WriteId>,
}

impl UploadState {
    /// Fails if the upload is finished with a size other than `size`, or by a release that has not recorded its write.
    pub fn check_size(&self, size: usize) -> Result<(), ClientError> {
        let Attachment { size: final_size, upload_id, .. } = &self.attachment;
        // Before 0.4.0, only a short last chunk showed that an upload was finished.
        let is_finished =
            self.final_write.is_some() || !final_size.is_multiple_of(pallas_wire::attachment::ATTACHMENT_CHUNK_BYTES);
        if is_finished && (size != *final_size || self.final_write.is_none()) {
            let message = format!("upload {upload_id} is finished with {final_size} bytes; start another");
            return Err(ClientError::InvalidRequest(message));
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadStep {
    Begin,
    Append,
    /// Appends after discarding the parts from the same offset on.
    Rewrite,
    Finish,
    /// Aborts instead if a request that began later has replaced or deleted the attachment.
    FinishUnlessSuperseded,
    Abort,
}

impl UploadStep {
    pub fn is_finish(self) -> bool {
        matches!(self, Self::Finish | Self::FinishUnlessSuperseded)
    }
}

#[derive(Clone, Debug)]
pub struct UploadPart {
    pub step: UploadStep,
    /// Its size includes `chunk`.
    pub attachment: Attachment,
    pub chunk: Bytes,
    pub time_ms: i64,
    /// For the last part: the idempotency key of the upload, and the hash of all its bytes.
    pub idempotency: Option<(String, Hash)>,
}

impl UploadPart {
    fn compute_digests(&self) -> Option<RequestDigests> {
        let (idempotency_key, content_hash) = self.idempotency.as_ref()?;
        let content = Attachment { upload_id: content_hash.to_string(), ..self.attachment.clone() };
        Some(RequestDigests::compute(idempotency_key, &[content.create_change(content.key.create_descriptor_key())]))
    }
}

#[derive(Debug)]
struct OpenUpload {
    upload_id: String,
    descriptor_key: RecordKey,
    is_superseded: bool,
}

/// The unfinished uploads of this opening of the store, in the order in which they began.
#[derive(Debug, Default)]
pub(super) struct OpenUploads(VecDeque<OpenUpload>);

impl OpenUploads {
    fn insert_upload(&mut self, Attachment { key, upload_id, .. }: &Attachment) {
        self.0.drain(..self.0.len().saturating_sub(MAX_OPEN_UPLOADS - 1));
        let (upload_id, descriptor_key) = (upload_id.clone(), key.create_descriptor_key());
        self.0.push_back(OpenUpload { upload_id, descriptor_key, is_superseded: false });
    }

    /// Marks the uploads that began before the request behind `change`, and that have its key.
    pub fn record_change(&mut self, change: &Change) {
        let uploads = self.0.iter_mut().filter(|upload| upload.descriptor_key == change.key);
        let upload_id = Attachment::parse(&change.key, &change.value).map(|attachment| attachment.upload_id);
        uploads
            .take_while(|upload| Some(&upload.upload_id) != upload_id.as_ref())
            .for_each(|upload| upload.is_superseded = true);
    }
}

impl Device {
    /// Writes the chunk, the progress and any descriptor of `part` in one batch. Returns the write that has ended the
    /// upload, if any. A part that the upload already has changes nothing.
    pub fn submit_upload_part(
        &mut self,
        storage: &mut dyn Storage,
        part: UploadPart,
    ) -> Result<Option<WriteId>, ClientError> {
        if let Some(write_id) = self.find_repeated_upload(storage, &part)? {
            // An overlapping request has finished first. If the abort does not fit, the upload expires instead.
            let abort = UploadPart { step: UploadStep::Abort, idempotency: None, ..part };
            _ = ClientError::split_storage_error(self.submit_upload_part(storage, abort))?;
            return Ok(Some(write_id));
        }
        let (digests, UploadPart { step, attachment, chunk, time_ms, .. }) = (part.compute_digests(), part);
        let (progress_key, size) = (attachment.create_progress_key(), attachment.size);
        let progress = self.client.load_overlaid_entry(storage, &progress_key)?;
        let stored = match progress.state.value() {
            Some(value) => serde_json::from_slice::<UploadState>(value).ok(),
            None => load_upload_state(storage, &attachment.key, &attachment.upload_id)?,
        };
        if let Some(stored) = stored {
            if step == UploadStep::Append && size <= stored.attachment.size {
                return Ok(None);
            }
            stored.check_size(size)?;
            if stored.final_write.is_some() {
                return Ok(stored.final_write);
            }
        }
        let is_own_upload = |upload: &OpenUpload| upload.upload_id == attachment.upload_id;
        let is_superseded = step == UploadStep::FinishUnlessSuperseded
            && self.open_uploads.0.iter().any(|upload| is_own_upload(upload) && upload.is_superseded);
        let is_last_part = !matches!(step, UploadStep::Begin | UploadStep::Append | UploadStep::Rewrite);
        let final_write = is_last_part.then(|| self.client.get_next_write_id());
        let state = UploadState { attachment: attachment.clone(), final_write };
        let changes = if step == UploadStep::Abort || is_superseded {
            let deletion = Change::new(progress_key, Operation::Delete, "");
            self.client.discard_unsent_parts(storage, &deletion)?;
            vec![deletion]
        } else {
            let chunk_key = attachment.create_chunk_key(size - chunk.len());
            let chunk_change = (!chunk.is_empty()).then(|| Change::new(chunk_key, Operation::Put, chunk));
            let value = serde_json::to_vec(&state).expect("JSON supports every field");
            let progress = Change::new(progress_key, Operation::Put, value);
            let descriptor = is_last_part.then(|| attachment.create_change(attachment.key.create_descriptor_key()));
            chunk_change.into_iter().chain([progress]).chain(descriptor).collect()
        };
        self.submit_changes(storage, changes, time_ms, digests)?;
        match step {
            // Nobody resumes these.
            UploadStep::FinishUnlessSuperseded | UploadStep::Abort => delete_upload_state(storage, &attachment)?,
            _ => store_upload_state(storage, state, time_ms)?,
        }
        match step {
            UploadStep::Begin => self.open_uploads.insert_upload(&attachment),
            UploadStep::Append | UploadStep::Rewrite => {}
            _ => self.open_uploads.0.retain(|upload| !is_own_upload(upload)),
        }
        Ok(final_write)
    }

    /// Returns the write that has finished an upload with the idempotency key of `part`. Fails if the content differs.
    pub fn find_repeated_upload(
        &self,
        storage: &dyn Storage,
        part: &UploadPart,
    ) -> Result<Option<WriteId>, ClientError> {
        part.compute_digests().map_or(Ok(None), |digests| self.client.idempotency_keys.find_write(storage, digests))
    }

    pub fn has_idempotency_key(&self, storage: &dyn Storage, key: &str) -> Result<bool, StorageError> {
        self.client.idempotency_keys.has_key(storage, key)
    }

    /// Returns whether the device knows that the record under `key` is deleted, which hides its attachments.
    pub fn is_record_deleted(&mut self, storage: &mut dyn Storage, key: &RecordKey) -> Result<bool, StorageError> {
        self.client.is_record_deleted(storage, key)
    }

    /// Returns the last pending write that puts the record under `key`, unless the record is deleted after it.
    pub fn find_pending_put(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
    ) -> Result<Option<WriteId>, StorageError> {
        self.client.find_pending_put(storage, key)
    }

    /// Returns whether an attachment that the device knows as missing may have returned with its record since.
    pub fn may_have_restored_attachment(
        &mut self,
        storage: &mut dyn Storage,
        key: &AttachmentKey,
    ) -> Result<bool, StorageError> {
        self.client.may_have_restored_attachment(storage, key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upload_that_release_0_3_has_finished_is_not_published_again() {
        let progress = r#"{"collection":"a","id":"1","name":"photo","content_type":"","size":9,"upload_id":"1"}"#;
        let state: UploadState = serde_json::from_str(progress).unwrap();
        assert!(state.check_size(9).is_err());
    }
}

//! The parts of uploads, of which any may be repeated or overlap another, and attachments of deleted records.

use std::collections::VecDeque;

use bytes::Bytes;
use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId};
use pallas_codec::hash::Hash;
use pallas_wire::attachment::{ATTACHMENT_CHUNK_BYTES, Attachment, AttachmentKey};
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::content::ContentChunk;
use pallas_wire::write::Change;
use serde::{Deserialize, Serialize};

use crate::idempotency::RequestDigests;
use crate::outbox::{delete_chunk, has_chunk, store_chunk};
use crate::recent_uploads::{delete_upload_state, load_completion, load_upload_state, store_upload_state};
use crate::storage::{Storage, StorageError};
use crate::{ClientError, Device, PendingUpload};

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
        let is_finished = self.final_write.is_some() || !final_size.is_multiple_of(ATTACHMENT_CHUNK_BYTES);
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
    /// See [`Device::supports_background_uploads`]. Such an upload cannot be resumed.
    pub is_background: bool,
    /// Its size includes `chunk`.
    pub attachment: Attachment,
    pub chunk: Bytes,
    pub time_ms: i64,
    /// For the last part: the idempotency key of the upload, and the hash of all its bytes.
    pub idempotency: Option<(String, Hash)>,
}

/// How far a background upload is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Completion {
    Uploading,
    /// The write that publishes the attachment is in the outbox, or has left it.
    Written(WriteId),
    /// It was cancelled or replaced, or so many uploads have followed that the device has forgotten it.
    Unknown,
}

/// The writes with which carriers deliver a background upload (rule P8).
#[derive(Clone, Copy, Debug)]
pub(crate) struct UploadCopy {
    /// The outbox index of the placeholder.
    pub index: u64,
    pub last_id: WriteId,
}

impl UploadCopy {
    pub fn new(index: u64, placeholder: WriteId, attachment: &Attachment) -> Self {
        let producer = ProducerId::create_for_upload_copy(&attachment.upload_id, placeholder.producer.get_store_tag());
        let sequence = attachment.size.div_ceil(ATTACHMENT_CHUNK_BYTES) as u64 + 2;
        Self { index, last_id: WriteId { producer, sequence } }
    }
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
    is_cancelled: bool,
}

/// The unfinished uploads of this opening of the store, in the order in which they began.
#[derive(Debug, Default)]
pub(super) struct OpenUploads(VecDeque<OpenUpload>);

impl OpenUploads {
    fn insert_upload(&mut self, Attachment { key, upload_id, .. }: &Attachment) {
        self.0.drain(..self.0.len().saturating_sub(MAX_OPEN_UPLOADS - 1));
        let (upload_id, descriptor_key) = (upload_id.clone(), key.create_descriptor_key());
        self.0.push_back(OpenUpload { upload_id, descriptor_key, is_superseded: false, is_cancelled: false });
    }

    fn find_upload(&mut self, upload_id: &str) -> Option<&mut OpenUpload> {
        self.0.iter_mut().find(|upload| upload.upload_id == upload_id)
    }

    fn remove_upload(&mut self, upload_id: &str) {
        self.0.retain(|upload| upload.upload_id != upload_id);
    }

    /// Marks the uploads that began before the request behind `change`, and that have its key.
    fn record_change(&mut self, change: &Change) {
        let uploads = self.0.iter_mut().filter(|upload| upload.descriptor_key == change.key);
        let upload_id = Attachment::parse(&change.key, &change.value).map(|attachment| attachment.upload_id);
        uploads
            .take_while(|upload| Some(&upload.upload_id) != upload_id.as_ref())
            .for_each(|upload| upload.is_superseded = true);
    }
}

/// Returns the changes that add `chunk`, if it has bytes, and bring the upload to `state`. The last of a final write is the
/// descriptor.
pub(crate) fn create_part_changes(state: &UploadState, chunk: Bytes) -> Vec<Change> {
    let attachment = &state.attachment;
    let chunk_key = attachment.create_chunk_key(attachment.size - chunk.len());
    let chunk_change = (!chunk.is_empty()).then(|| Change::new(chunk_key, Operation::Put, chunk));
    let value = serde_json::to_vec(state).expect("JSON supports every field");
    let progress = Change::new(attachment.create_progress_key(), Operation::Put, value);
    let descriptor = state.final_write.map(|_| attachment.create_change(attachment.key.create_descriptor_key()));
    chunk_change.into_iter().chain([progress]).chain(descriptor).collect()
}

impl Device {
    /// Returns whether the site is known to have format level 5, without which no server evaluates a completion.
    pub fn supports_background_uploads(&self) -> bool {
        self.acceptor.find_format_level() >= Some(FormatLevel::V0_5)
    }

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
        let open = self.open_uploads.find_upload(&part.attachment.upload_id);
        if part.step != UploadStep::Abort && open.as_ref().is_some_and(|upload| upload.is_cancelled) {
            return Err(ClientError::InvalidRequest(format!("upload {} is cancelled", part.attachment.upload_id)));
        }
        let is_superseded =
            part.step == UploadStep::FinishUnlessSuperseded && open.is_some_and(|upload| upload.is_superseded);
        if part.is_background {
            return self.submit_background_part(storage, part, is_superseded);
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
        let is_last_part = !matches!(step, UploadStep::Begin | UploadStep::Append | UploadStep::Rewrite);
        let final_write = is_last_part.then(|| self.client.get_next_write_id());
        let state = UploadState { attachment: attachment.clone(), final_write };
        let changes = if step == UploadStep::Abort || is_superseded {
            vec![self.client.discard_upload(storage, &attachment)?]
        } else {
            create_part_changes(&state, chunk)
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
            _ => self.open_uploads.remove_upload(&attachment.upload_id),
        }
        Ok(final_write)
    }

    /// Stores the chunk of `part` outside the outbox. Only the last part adds a write: the placeholder (rule A4).
    fn submit_background_part(
        &mut self,
        storage: &mut dyn Storage,
        part: UploadPart,
        is_superseded: bool,
    ) -> Result<Option<WriteId>, ClientError> {
        let (digests, UploadPart { step, attachment, chunk, time_ms, .. }) = (part.compute_digests(), part);
        if step == UploadStep::Abort || is_superseded {
            // A failed part may have stored chunks beyond the size that its caller knows.
            let mut offsets =
                (0..).step_by(ATTACHMENT_CHUNK_BYTES).map(|offset| attachment.create_chunk_key(offset).id);
            while let Some(id) = offsets.next().filter(|id| has_chunk(storage, id)) {
                delete_chunk(storage, &id)?;
            }
            self.open_uploads.remove_upload(&attachment.upload_id);
            let deletion = Change::new(attachment.create_progress_key(), Operation::Delete, "");
            return is_superseded.then(|| self.submit_changes(storage, vec![deletion], time_ms, digests)).transpose();
        }
        if !chunk.is_empty() {
            let chunk =
                ContentChunk { id: attachment.create_chunk_key(attachment.size - chunk.len()).id, value: chunk };
            store_chunk(storage, &chunk).map_err(ClientError::from_refused_row)?;
        }
        if step == UploadStep::Begin {
            self.open_uploads.insert_upload(&attachment);
        }
        if !step.is_finish() {
            return Ok(None);
        }
        let write_id = self.client.start_background_upload(storage, attachment.clone(), time_ms, digests)?;
        self.supersede_uploads(storage, &attachment.create_change(attachment.key.create_descriptor_key()), time_ms)?;
        self.open_uploads.remove_upload(&attachment.upload_id);
        Ok(Some(write_id))
    }

    /// Ends the earlier uploads of the attachment that `change` deletes. A put only suspends those in the background,
    /// because it may still be cancelled.
    pub(super) fn supersede_uploads(
        &mut self,
        storage: &mut dyn Storage,
        change: &Change,
        time_ms: i64,
    ) -> Result<(), StorageError> {
        self.open_uploads.record_change(change);
        let own = Attachment::parse(&change.key, &change.value);
        let uploads = self.client.background.iter_uploads().map(|(attachment, _)| attachment);
        let superseded =
            uploads.filter(|other| other.key.create_descriptor_key() == change.key && Some(*other) != own.as_ref());
        for attachment in Vec::from_iter(superseded.cloned()) {
            if change.operation == Operation::Delete {
                _ = ClientError::split_storage_error(self.end_upload(storage, &attachment, time_ms))?;
            } else {
                self.client.discard_sent_content(&attachment);
            }
        }
        Ok(())
    }

    /// Returns the state of the background upload of `key` whose request has returned `write_id`.
    pub fn find_completion(
        &self,
        storage: &dyn Storage,
        key: &AttachmentKey,
        write_id: WriteId,
    ) -> Result<Completion, StorageError> {
        if self.client.background.has_placeholder(write_id) {
            return Ok(Completion::Uploading);
        }
        Ok(load_completion(storage, key, write_id)?.map_or(Completion::Unknown, Completion::Written))
    }

    /// Lists the uploads of this store whose attachments are not saved yet.
    pub fn list_uploads(&self, storage: &dyn Storage) -> Result<Vec<PendingUpload>, StorageError> {
        self.client.list_uploads(storage)
    }

    /// Ends one of [`Self::list_uploads`] without its attachment. It frees the space of the bytes that no server has been
    /// offered, and the later writes no longer wait for them.
    pub fn cancel_upload(
        &mut self,
        storage: &mut dyn Storage,
        upload_id: &str,
        time_ms: i64,
    ) -> Result<(), ClientError> {
        let upload = self.list_uploads(storage)?.into_iter().find(|upload| upload.attachment.upload_id == upload_id);
        let upload =
            upload.ok_or_else(|| ClientError::NotFound(format!("the device has no pending upload {upload_id:?}")))?;
        if self.client.background.has_sent_copy(|attachment| attachment.upload_id == upload_id) {
            return Err(ClientError::UploadCompleted(upload_id.to_owned()));
        }
        self.end_upload(storage, &upload.attachment, time_ms)
    }

    fn end_upload(
        &mut self,
        storage: &mut dyn Storage,
        attachment: &Attachment,
        time_ms: i64,
    ) -> Result<(), ClientError> {
        let deletion = self.client.discard_upload(storage, attachment)?;
        delete_upload_state(storage, attachment)?;
        self.open_uploads.find_upload(&attachment.upload_id).into_iter().for_each(|upload| upload.is_cancelled = true);
        Ok(self.client.log_upload_end(storage, deletion, time_ms)?)
    }

    /// See [`Client::find_background_upload`](crate::Client::find_background_upload).
    pub fn find_background_upload(&self, key: &AttachmentKey) -> Option<Attachment> {
        self.client.find_background_upload(key)
    }

    /// See [`Client::read_background_chunk`](crate::Client::read_background_chunk).
    pub fn read_background_chunk(
        &self,
        storage: &dyn Storage,
        attachment: &Attachment,
        offset: usize,
    ) -> Result<Option<Bytes>, StorageError> {
        self.client.read_background_chunk(storage, attachment, offset)
    }

    /// Returns whether this device knows that the upload of `attachment` is cancelled.
    pub fn is_upload_cancelled(
        &mut self,
        storage: &mut dyn Storage,
        attachment: &Attachment,
    ) -> Result<bool, StorageError> {
        Ok(self.client.load_overlaid_entry(storage, &attachment.create_progress_key())?.is_deleted)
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

//! The device's unfinished uploads of attachments: which content goes to the server next, and their cancellation.

use std::collections::BTreeSet;

use bytes::Bytes;
use pallas_codec::entry::{Operation, RecordKey};
use pallas_wire::attachment::{Attachment, AttachmentKey, is_progress_key};
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::write::{Change, UNMATCHED_VERSION};

use super::Client;
use crate::content_upload::{ContentUpload, WINDOW_BYTES};
use crate::outbox::{ChunkSummary, load_chunk};
use crate::storage::{Storage, StorageError};
use crate::{ClientError, UploadState};

/// Content is sent only if so few writes precede its own that this is logged before the server gives up the stripe.
const MAX_PRECEDING_WRITES: u64 = 64;

/// An upload of this device whose attachment is not saved yet.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct PendingUpload {
    /// The size of an upload that the app has not finished counts the bytes so far.
    #[serde(flatten)]
    pub attachment: Attachment,
    /// The bytes that are not saved yet.
    pub remaining_bytes: usize,
}

impl Client {
    /// Requests and fills the turns for content.
    pub(super) fn send_content(&mut self, storage: &dyn Storage) -> Result<(), StorageError> {
        let Some(session) = self.session.as_mut().filter(|session| session.is_serving()) else { return Ok(()) };
        let (outbox, background, upload) = (&self.outbox, &self.background, &mut session.upload);
        let (saved_end_index, next_index, is_inquiring) =
            (upload.saved_end_index(), upload.next_index(), upload.is_inquiring());
        let list_unsent = |content: &ContentUpload| {
            let (mut unsent, mut ids, mut byte_count) = (Vec::<ChunkSummary>::new(), BTreeSet::new(), 0);
            let end_index = if is_inquiring { saved_end_index } else { next_index + MAX_PRECEDING_WRITES };
            let mut offered_bytes = 0;
            for (index, (id, size)) in outbox.iter_contents(saved_end_index..end_index) {
                // The server keeps one chunk for each id.
                if byte_count >= WINDOW_BYTES || !ids.insert(id) {
                    return unsent;
                }
                byte_count += size;
                offered_bytes += if index < next_index { *size } else { 0 };
                unsent.extend((index >= next_index && !content.is_sent(id)).then(|| (id.clone(), *size)));
            }
            if unsent.is_empty() && !is_inquiring && outbox.indexes().end <= end_index {
                let mut byte_count = offered_bytes + content.sum_sent_bytes();
                let waiting = background.iter_contents(outbox).filter(|(id, _)| !content.is_sent(id));
                unsent.extend(waiting.take_while(|(_, size)| {
                    byte_count += size;
                    byte_count <= WINDOW_BYTES
                }));
            }
            unsent
        };
        let read_chunk = |id: &str| match outbox.iter_contents(next_index..).find(|(_, (other, _))| other == id) {
            Some((index, _)) => Ok(outbox.read_write(storage, index)?.take_content().map(|chunk| chunk.value)),
            None => load_chunk(storage, id),
        };
        upload.content.collect_requests(&mut session.requests, list_unsent, read_chunk)
    }

    /// Lists the uploads that have pending writes, and then the background uploads that have none.
    pub fn list_uploads(&self, storage: &dyn Storage) -> Result<Vec<PendingUpload>, StorageError> {
        let mut uploads = Vec::<PendingUpload>::new();
        let start_index = self.outbox.pending_indexes().start;
        for key in self.outbox.keys.list_keys(CHUNK_COLLECTION).into_iter().filter(is_progress_key) {
            let indexes = Vec::from_iter(self.outbox.keys.find_by_key(&key, start_index));
            let Some(&last_index) = indexes.last() else { continue };
            let Some(attachment) = self.read_progress(storage, last_index, &key)?.map(|state| state.attachment) else {
                continue;
            };
            let contents = indexes.iter().flat_map(|&index| self.outbox.iter_contents(index..=index));
            uploads.push(PendingUpload { attachment, remaining_bytes: contents.map(|(_, (_, size))| size).sum() });
        }
        for (attachment, mut remaining_bytes) in self.background.iter_uploads() {
            let logged = uploads.extract_if(.., |upload| upload.attachment.upload_id == attachment.upload_id);
            remaining_bytes += logged.map(|upload| upload.remaining_bytes).sum::<usize>();
            uploads.push(PendingUpload { attachment: attachment.clone(), remaining_bytes });
        }
        Ok(uploads)
    }

    fn read_progress(
        &self,
        storage: &dyn Storage,
        index: u64,
        key: &RecordKey,
    ) -> Result<Option<UploadState>, StorageError> {
        let changes = self.outbox.read_write(storage, index)?.changes;
        Ok(changes
            .iter()
            .find(|change| change.key == *key)
            .and_then(|change| serde_json::from_slice(&change.value).ok()))
    }

    /// Returns the background upload of the attachment `key`, until its completion is in the outbox.
    pub fn find_background_upload(&self, key: &AttachmentKey) -> Option<Attachment> {
        self.access.check(|access| access.can_get_key(&key.create_descriptor_key())).ok()?;
        self.background.find_active_upload(&self.outbox, key).cloned()
    }

    /// Returns the chunk at `offset` of a background upload, if the store still has it.
    pub fn read_background_chunk(
        &self,
        storage: &dyn Storage,
        attachment: &Attachment,
        offset: usize,
    ) -> Result<Option<Bytes>, StorageError> {
        match self.find_background_upload(&attachment.key).filter(|own| own == attachment) {
            Some(_) => load_chunk(storage, &attachment.create_chunk_key(offset).id),
            None => Ok(None),
        }
    }

    /// Frees the parts of the upload of `attachment` that no server has been offered, and returns the change that ends it.
    /// Fails if the write that publishes it may be in a server's log.
    pub(crate) fn discard_upload(
        &mut self,
        storage: &mut dyn Storage,
        attachment: &Attachment,
    ) -> Result<Change, ClientError> {
        let deletion = Change::new(attachment.create_progress_key(), Operation::Delete, "");
        let session_index = self.session.as_ref().map_or(0, |session| session.upload.get_claimed_end_index());
        let start_index = self.offered_end_index.max(session_index).min(self.outbox.find_unoffered_index());
        let last_index = self.outbox.keys.find_by_key(&deletion.key, 0).next_back();
        let progress = last_index.map(|index| self.read_progress(storage, index, &deletion.key)).transpose()?.flatten();
        let final_index = last_index.filter(|_| progress.is_some_and(|state| state.final_write.is_some()));
        if final_index.is_some_and(|index| index < start_index) {
            return Err(ClientError::UploadCompleted(attachment.upload_id.clone()));
        }
        for index in Vec::from_iter(self.outbox.keys.find_by_key(&deletion.key, start_index)) {
            // The app may wait for the final write, which must not be reported as effective.
            let if_version = (Some(index) == final_index).then_some(UNMATCHED_VERSION);
            self.outbox.replace_changes(storage, index, &Change { if_version, ..deletion.clone() })?;
        }
        self.overlay = Default::default();
        self.background.remove_upload(storage, &attachment.upload_id)?;
        self.discard_sent_content(attachment);
        Ok(deletion)
    }

    /// Takes the chunks of `attachment` that have no write out of the window of sent content.
    pub(crate) fn discard_sent_content(&mut self, attachment: &Attachment) {
        if let Some(session) = &mut self.session {
            let prefix = attachment.create_progress_key().id;
            let is_unwritten =
                |chunk_id: &str| chunk_id.starts_with(&prefix) && self.outbox.find_chunk_owner(chunk_id).is_none();
            session.upload.content.discard_chunks(is_unwritten);
        }
    }
}

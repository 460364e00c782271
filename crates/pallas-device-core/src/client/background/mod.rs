//! Background uploads (rule A4). Each chunk waits outside the outbox until the server has placed it, so that no other
//! write waits for it.

mod copies;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use pallas_codec::entry::{Operation, WriteId, WritePosition};
use pallas_wire::attachment::{ATTACHMENT_CHUNK_BYTES, Attachment, AttachmentKey};
use pallas_wire::envelope::WriteContext;
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::write::{Change, MAX_SMALL_ATTACHMENT_BYTES};
use serde::{Deserialize, Serialize};

use self::copies::{CopyRecord, Inquiry};
use super::Client;
use crate::attachments::{UploadCopy, create_part_changes};
use crate::cache::LOWEST_VERSION;
use crate::idempotency::RequestDigests;
use crate::outbox::{ChunkSummary, Outbox, delete_chunk, list_chunk_ids, load_chunk};
use crate::recent_uploads::store_completion;
use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};
use crate::{ClientError, UploadState};

const ROW_PREFIX: &[u8] = b"upload/";
/// Starts the keys of the client state's rows that have an element of [`BackgroundUploads::unlogged_ends`].
const END_ROW_PREFIX: &str = "upload end/";
/// The write that ends an upload is smaller.
const MAX_END_WRITE_BYTES: u64 = 4096;

#[derive(Debug, Serialize, Deserialize)]
struct Row {
    key: AttachmentKey,
    content_type: String,
    size: usize,
    upload_id: String,
    placeholder: WriteId,
    /// That of the placeholder. All writes of the upload repeat it, so that none passes a later erasure (rule E4).
    context: WriteContext,
    /// The version of the attachment that the app had read.
    read_version: WritePosition,
    time_ms: i64,
    copies: CopyRecord,
}

impl Row {
    fn create_attachment(&self) -> Attachment {
        let (key, content_type, upload_id) = (self.key.clone(), self.content_type.clone(), self.upload_id.clone());
        Attachment { key, content_type, size: self.size, upload_id }
    }
}

#[derive(Debug)]
struct BackgroundUpload {
    row: Row,
    attachment: Attachment,
    /// The start of the first chunk that has no write yet.
    next_offset: usize,
    /// The offsets of the chunks that were missing or damaged when the store was loaded.
    lost_offsets: Vec<usize>,
    copy: UploadCopy,
    inquiry: Inquiry,
}

impl BackgroundUpload {
    fn new(index: u64, row: Row) -> Self {
        let attachment = row.create_attachment();
        let copy = UploadCopy::new(index, row.placeholder, &attachment);
        Self { row, attachment, next_offset: 0, lost_offsets: Vec::new(), copy, inquiry: Inquiry::Due }
    }

    fn iter_offsets(&self) -> impl Iterator<Item = usize> + use<> {
        (self.next_offset..self.attachment.size).step_by(ATTACHMENT_CHUNK_BYTES)
    }

    /// Returns the changes that add `chunk` and bring the upload, or its copy, to `state`.
    fn create_changes(&self, state: &UploadState, chunk: Bytes) -> Vec<Change> {
        let mut changes = create_part_changes(state, chunk);
        if let Some(descriptor) = changes.last_mut().filter(|_| state.final_write.is_some()) {
            descriptor.read_version = Some(self.row.read_version);
            // The descriptor stays last, so that the receipt has its position.
            let deletion = Change::new(self.attachment.key.create_placeholder_key(), Operation::Delete, "");
            changes.insert(changes.len() - 1, deletion);
        }
        changes
    }

    /// Returns the first write of the descriptor after the placeholder, which is at `index`.
    fn find_replacing_write(&self, index: u64, outbox: &Outbox) -> Option<u64> {
        outbox.keys.find_by_key(&self.attachment.key.create_descriptor_key(), index).next()
    }

    /// Returns `None` if the chunk at `offset` travels in its write, or is lost.
    fn find_content(&self, offset: usize) -> Option<ChunkSummary> {
        let size = ATTACHMENT_CHUNK_BYTES.min(self.attachment.size - offset);
        (size > MAX_SMALL_ATTACHMENT_BYTES && !self.lost_offsets.contains(&offset))
            .then(|| (self.attachment.create_chunk_key(offset).id, size))
    }
}

#[derive(Debug, Default)]
pub(crate) struct BackgroundUploads {
    /// By the outbox index of their placeholders.
    uploads: BTreeMap<u64, BackgroundUpload>,
    /// The deletions of progress records for which the outbox had no space, each with its time.
    unlogged_ends: Vec<(Change, i64)>,
}

fn create_end_row_key(deletion: &Change) -> Vec<u8> {
    [END_ROW_PREFIX, &deletion.key.id].concat().into()
}

fn create_row_key(index: u64) -> Vec<u8> {
    [ROW_PREFIX, &index.to_be_bytes()].concat()
}

impl BackgroundUploads {
    /// Also deletes the chunks of no upload and no write, such as those of a request that a crash has interrupted.
    pub fn load(storage: &mut dyn Storage, outbox: &Outbox) -> Result<Self, StorageError> {
        let (mut uploads, mut unused_ids) = (BTreeMap::new(), list_chunk_ids(storage)?);
        for row_key in storage.list_keys(Table::Content, ROW_PREFIX, usize::MAX)? {
            let index =
                row_key.strip_prefix(ROW_PREFIX).and_then(|bytes| bytes.try_into().ok()).map(u64::from_be_bytes);
            let Some((index, row)) = index.zip(load_row::<Row>(storage, Table::Content, &row_key)?) else {
                storage.delete(Table::Content, &row_key)?;
                continue;
            };
            let mut upload = BackgroundUpload::new(index, row);
            // A chunk that has a write is in the outbox, or was deleted with that write.
            let is_waiting = |&offset: &usize| {
                let id = upload.attachment.create_chunk_key(offset).id;
                unused_ids.contains(&id) && outbox.find_chunk_owner(&id).is_none()
            };
            let last_offset = upload.iter_offsets().last().unwrap_or(0);
            upload.next_offset = upload.iter_offsets().find(is_waiting).unwrap_or(last_offset);
            for offset in upload.iter_offsets() {
                let id = upload.attachment.create_chunk_key(offset).id;
                upload.lost_offsets.extend(load_chunk(storage, &id)?.is_none().then_some(offset));
                unused_ids.remove(&id);
            }
            uploads.insert(index, upload);
        }
        for id in unused_ids.iter().filter(|id| outbox.find_chunk_owner(id).is_none()) {
            delete_chunk(storage, id)?;
        }
        let mut unlogged_ends = Vec::new();
        for row_key in storage.list_keys(Table::ClientState, END_ROW_PREFIX.as_bytes(), usize::MAX)? {
            if row_key.starts_with(END_ROW_PREFIX.as_bytes()) {
                unlogged_ends.extend(load_row(storage, Table::ClientState, &row_key)?);
            }
        }
        Ok(Self { uploads, unlogged_ends })
    }

    pub fn has_placeholder(&self, write_id: WriteId) -> bool {
        self.uploads.values().any(|upload| upload.row.placeholder == write_id)
    }

    pub fn count_uploads(&self) -> usize {
        self.uploads.len()
    }

    pub fn sum_remaining_bytes(&self) -> u64 {
        self.uploads.values().map(|upload| (upload.attachment.size - upload.next_offset) as u64).sum()
    }

    /// Oldest first, each with the bytes that have no write yet.
    pub fn iter_uploads(&self) -> impl Iterator<Item = (&Attachment, usize)> {
        self.uploads.values().map(|upload| (&upload.attachment, upload.attachment.size - upload.next_offset))
    }

    /// Iterates over the uploads that no later one of the same name suspends. They resume if that is cancelled.
    fn iter_active(&self, outbox: &Outbox) -> impl Iterator<Item = (u64, &BackgroundUpload)> {
        self.uploads.iter().map(|(&index, upload)| (index, upload)).filter(|&(index, _)| self.is_active(index, outbox))
    }

    pub fn is_active(&self, index: u64, outbox: &Outbox) -> bool {
        self.uploads.get(&index).is_some_and(|upload| {
            upload.find_replacing_write(index, outbox).is_none()
                && self.uploads.range(index + 1..).all(|(_, later)| later.attachment.key != upload.attachment.key)
        })
    }

    /// Iterates over the active uploads, up to the first that a carrier may have delivered.
    fn iter_sendable(&self, outbox: &Outbox) -> impl Iterator<Item = (u64, &BackgroundUpload)> {
        self.iter_active(outbox).take_while(|(_, upload)| !upload.may_be_delivered())
    }

    fn find_next_index(&self, outbox: &Outbox) -> Option<u64> {
        self.iter_sendable(outbox).next().map(|(index, _)| index)
    }

    pub fn find_active_upload(&self, outbox: &Outbox, key: &AttachmentKey) -> Option<&Attachment> {
        let (&index, upload) = self.uploads.iter().rfind(|(_, upload)| upload.attachment.key == *key)?;
        upload.find_replacing_write(index, outbox).is_none().then_some(&upload.attachment)
    }

    /// Iterates over the content that has no write yet, in the order in which it gets one.
    pub fn iter_contents(&self, outbox: &Outbox) -> impl Iterator<Item = ChunkSummary> {
        self.iter_sendable(outbox)
            .flat_map(|(_, upload)| upload.iter_offsets().filter_map(|offset| upload.find_content(offset)))
    }

    /// Deletes the upload with `upload_id`, and its chunks that have no write.
    pub fn remove_upload(&mut self, storage: &mut dyn Storage, upload_id: &str) -> Result<(), StorageError> {
        for (index, upload) in self.uploads.extract_if(.., |_, upload| upload.attachment.upload_id == upload_id) {
            storage.delete(Table::Content, &create_row_key(index))?;
            for offset in upload.iter_offsets() {
                delete_chunk(storage, &upload.attachment.create_chunk_key(offset).id)?;
            }
        }
        Ok(())
    }
}

impl Client {
    /// Logs the placeholder of `attachment`, whose chunks are stored, and queues those. Returns the placeholder's write.
    pub(crate) fn start_background_upload(
        &mut self,
        storage: &mut dyn Storage,
        attachment: Attachment,
        time_ms: i64,
        digests: Option<RequestDigests>,
    ) -> Result<WriteId, ClientError> {
        let read_version = self.find_read_version(storage, &attachment.key.create_descriptor_key())?;
        let context =
            WriteContext { has_unknown_read_versions: read_version.is_none(), ..self.outbox.create_context() };
        let Attachment { key, content_type, size, upload_id } = attachment.clone();
        let read_version = read_version.unwrap_or(LOWEST_VERSION);
        let placeholder = self.get_next_write_id();
        let copies = CopyRecord::default();
        let row = Row { key, content_type, size, upload_id, placeholder, context, read_version, time_ms, copies };
        let index = self.outbox.indexes().end;
        store_row(storage, Table::Content, &create_row_key(index), &row).map_err(ClientError::from_refused_row)?;
        let empty = UploadState { attachment: Attachment { size: 0, ..attachment.clone() }, final_write: None };
        let mut changes = create_part_changes(&empty, Bytes::new());
        changes.push(attachment.create_change(attachment.key.create_placeholder_key()));
        let result = self.submit_changes(storage, changes, time_ms, digests);
        match result {
            Ok(_) => _ = self.background.uploads.insert(index, BackgroundUpload::new(index, row)),
            Err(_) => storage.delete(Table::Content, &create_row_key(index))?,
        }
        result
    }

    /// Ends the uploads that a saved write of this device has replaced.
    pub(super) fn end_replaced_uploads(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        let replaced = self.background.uploads.iter().filter(|&(&index, upload)| {
            upload
                .find_replacing_write(index, &self.outbox)
                .is_some_and(|index| index < self.outbox.pending_indexes().start)
        });
        self.end_uploads(storage, replaced.map(|(&index, _)| index).collect())
    }

    /// Ends the uploads whose placeholders have the outbox `indexes`.
    fn end_uploads(&mut self, storage: &mut dyn Storage, indexes: Vec<u64>) -> Result<(), StorageError> {
        let uploads = indexes.iter().filter_map(|index| self.background.uploads.get(index));
        for (attachment, time_ms) in
            Vec::from_iter(uploads.map(|upload| (upload.attachment.clone(), upload.row.time_ms)))
        {
            if let Ok(deletion) = ClientError::split_storage_error(self.discard_upload(storage, &attachment))? {
                self.log_upload_end(storage, deletion, time_ms)?;
            }
        }
        Ok(())
    }

    /// Appends `deletion`, a result of [`Self::discard_upload`], to the outbox, now or once that has space.
    pub(crate) fn log_upload_end(
        &mut self,
        storage: &mut dyn Storage,
        deletion: Change,
        time_ms: i64,
    ) -> Result<(), StorageError> {
        let result = self.submit_changes(storage, vec![deletion.clone()], time_ms, None);
        if ClientError::split_storage_error(result)? == Err(ClientError::StorageFull) {
            store_row(storage, Table::ClientState, &create_end_row_key(&deletion), &(&deletion, time_ms))?;
            self.background.unlogged_ends.push((deletion, time_ms));
        }
        Ok(())
    }

    fn retry_upload_ends(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        for _ in 0..self.background.unlogged_ends.len() {
            if storage.available_bytes(Table::Outbox) >= MAX_END_WRITE_BYTES
                && let Some((deletion, time_ms)) = self.background.unlogged_ends.pop()
            {
                storage.delete(Table::ClientState, &create_end_row_key(&deletion))?;
                self.log_upload_end(storage, deletion, time_ms)?;
            }
        }
        Ok(())
    }

    /// Appends the writes of the chunks that are placed. The last write of an upload is its completion.
    pub(super) fn advance_background_uploads(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        self.retry_upload_ends(storage)?;
        self.advance_upload_inquiry(storage)?;
        while let Some(session) = self.session.as_ref().filter(|session| session.is_serving())
            && let Some(index) = self.background.find_next_index(&self.outbox)
            && let Entry::Occupied(mut entry) = self.background.uploads.entry(index)
        {
            let (upload, content_upload) = (entry.get(), &session.upload.content);
            let (offset, content) = (upload.next_offset, upload.find_content(upload.next_offset));
            // A server that takes content only in writes gets one chunk at a time.
            let is_ready = match &content {
                Some(_) if content_upload.is_declined => self.outbox.pending_indexes().is_empty(),
                Some((id, _)) => content_upload.is_placed(id),
                None => true,
            };
            if !is_ready {
                break;
            }
            let chunk_id = upload.attachment.create_chunk_key(offset).id;
            // Without a lost chunk, this write and all later ones of the upload are conflicts.
            let chunk = load_chunk(storage, &chunk_id)?.unwrap_or_default();
            let size = upload.attachment.size.min(offset + ATTACHMENT_CHUNK_BYTES);
            let final_write = (size == upload.attachment.size).then(|| self.outbox.create_write(0, Vec::new()).id);
            let state = UploadState { attachment: Attachment { size, ..upload.attachment.clone() }, final_write };
            let changes = upload.create_changes(&state, chunk);
            let context = match Mutation::CompletionKnowsLaterErasure.is_enabled() {
                true => self.outbox.create_context(),
                false => upload.row.context.clone(),
            };
            let write = self.outbox.create_write(upload.row.time_ms, changes);
            if !self.outbox.append_write(storage, &write, context, |_| Ok(true))? {
                break;
            }
            if write.find_content().is_none() {
                delete_chunk(storage, &chunk_id)?;
            }
            entry.get_mut().next_offset = size;
            if final_write.is_some() {
                RareState::BackgroundUploadCompleted.record();
                let (index, BackgroundUpload { row, .. }) = entry.remove_entry();
                storage.delete(Table::Content, &create_row_key(index))?;
                store_completion(storage, row.placeholder, state, row.time_ms)?;
                self.retain_attached_deletions(storage, &write)?;
            }
        }
        Ok(())
    }
}

//! Binary attachments of records.
//!
//! An attachment is a run of immutable chunks and a descriptor, all ordinary writes. The descriptor comes last, so by
//! rule W2 it is saved and visible only after every chunk, and an interrupted transfer repeats at most one chunk.

use bytes::Bytes;
use pallas_codec::entry::{Operation, RecordKey, WriteId};
use pallas_device_core::{ClientError, Consistency, RecordView};
pub use pallas_wire::attachment::{ATTACHMENT_CHUNK_BYTES, Attachment, AttachmentKey, MAX_ATTACHMENT_BYTES};
use pallas_wire::attachment::{MAX_NAME_BYTES, create_descriptor_prefix};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION};
use pallas_wire::query::Page;
use pallas_wire::record::validate_key;
use pallas_wire::write::{Change, MAX_SMALL_ATTACHMENT_BYTES};

use super::writes::refuse_reserved_collection;
use super::{Answer, Device, ListOptions, create_key};

/// An attachment that is being written. Other readers see nothing of it before [`Self::finish`].
pub struct AttachmentUpload {
    device: Device,
    /// Its size counts the chunks that are in the outbox.
    stored: Attachment,
    buffer: Vec<u8>,
    /// The total size that has passed [`Self::declare_size`].
    declared_bytes: usize,
}

impl AttachmentUpload {
    /// The `upload_id` for [`Device::resume_attachment`].
    pub fn upload_id(&self) -> &str {
        &self.stored.upload_id
    }

    /// The bytes that are durable. A resumed upload, or one whose last call failed, continues from this offset.
    pub fn stored_bytes(&self) -> usize {
        self.stored.size
    }

    /// Fails at once if the upload cannot grow to `size` bytes: that exceeds the limit, or the site has no space for it.
    pub async fn declare_size(&mut self, size: usize) -> Result<(), ClientError> {
        if size > self.declared_bytes {
            self.device.check_attachment_size(size, self.stored.size).await?;
            self.declared_bytes = size;
        }
        Ok(())
    }

    /// Adds `data`, and moves each chunk that it completes to the outbox.
    pub async fn append_bytes(&mut self, mut data: &[u8]) -> Result<(), ClientError> {
        self.declare_size(self.stored.size + self.buffer.len() + data.len()).await?;
        if !data.is_empty() && !self.stored.size.is_multiple_of(ATTACHMENT_CHUNK_BYTES) {
            return Err(ClientError::InvalidRequest(format!("upload {} is finished; start another", self.upload_id())));
        }
        while let Some(part) = data.split_off(..ATTACHMENT_CHUNK_BYTES - self.buffer.len()) {
            self.buffer.extend_from_slice(part);
            self.store_buffer(None).await?;
        }
        self.buffer.extend_from_slice(data);
        Ok(())
    }

    /// Publishes the attachment. Once the returned write is saved, so is every byte.
    pub async fn finish(mut self) -> Result<WriteId, ClientError> {
        self.store_buffer(Some(create_valid_descriptor_key(&self.stored.key)?)).await
    }

    /// For an upload that nobody will resume: finishes it if `result` is a success. If either fails, it tells the server
    /// to free the chunks.
    pub async fn finish_or_abort<Error: From<ClientError>>(self, result: Result<(), Error>) -> Result<WriteId, Error> {
        let (device, progress_key) = (self.device.clone(), self.stored.create_progress_key());
        let result = async {
            result?;
            Ok(self.finish().await?)
        }
        .await;
        if result.is_err() {
            // If this write fails too, the upload expires instead.
            _ = device.submit_write(vec![Change::new(progress_key, Operation::Delete, "")], None).await;
        }
        result
    }

    /// Writes the buffered chunk, the upload's progress and the descriptor under `descriptor_key` in one atomic batch.
    async fn store_buffer(&mut self, descriptor_key: Option<RecordKey>) -> Result<WriteId, ClientError> {
        let chunk = std::mem::take(&mut self.buffer);
        let updated = Attachment { size: self.stored.size + chunk.len(), ..self.stored.clone() };
        let chunk_change =
            (!chunk.is_empty()).then(|| Change::new(updated.create_chunk_key(self.stored.size), Operation::Put, chunk));
        let keys = [updated.create_progress_key()].into_iter().chain(descriptor_key);
        let changes = chunk_change.into_iter().chain(keys.map(|key| updated.create_change(key))).collect();
        let write_id = self.device.submit_write(changes, None).await?;
        self.stored = updated;
        Ok(write_id)
    }
}

impl Device {
    /// Creates or replaces an attachment.
    pub async fn put_attachment(
        &self,
        key: AttachmentKey,
        content_type: &str,
        data: &[u8],
    ) -> Result<WriteId, ClientError> {
        let mut upload = self.begin_sized_attachment(key, content_type, data.len()).await?;
        let result = upload.append_bytes(data).await;
        upload.finish_or_abort(result).await
    }

    /// Starts an upload that takes its bytes in parts, and can be resumed after a restart.
    pub async fn begin_attachment(
        &self,
        key: AttachmentKey,
        content_type: &str,
    ) -> Result<AttachmentUpload, ClientError> {
        self.begin_sized_attachment(key, content_type, 0).await
    }

    /// Like [`Self::begin_attachment`], but fails before it writes anything unless `min_size` bytes can be stored.
    pub async fn begin_sized_attachment(
        &self,
        key: AttachmentKey,
        content_type: &str,
        min_size: usize,
    ) -> Result<AttachmentUpload, ClientError> {
        create_valid_descriptor_key(&key)?;
        self.check_attachment_size(min_size, 0).await?;
        ClientError::check_limit("bytes in its content type", content_type.len(), MAX_NAME_BYTES)?;
        let upload_id = format!("{:032x}", rand::random::<u128>());
        let stored = Attachment { key, content_type: content_type.into(), size: 0, upload_id };
        let mut upload =
            AttachmentUpload { device: self.clone(), stored, buffer: Vec::new(), declared_bytes: min_size };
        upload.store_buffer(None).await?;
        Ok(upload)
    }

    async fn check_attachment_size(&self, size: usize, stored_bytes: usize) -> Result<(), ClientError> {
        ClientError::check_limit("bytes", size, MAX_ATTACHMENT_BYTES)?;
        if size <= MAX_SMALL_ATTACHMENT_BYTES {
            return Ok(());
        }
        self.call_engine(move |engine| engine.machine.check_site_space(size.saturating_sub(stored_bytes) as u64)).await
    }

    pub async fn resume_attachment(
        &self,
        key: AttachmentKey,
        upload_id: &str,
    ) -> Result<AttachmentUpload, ClientError> {
        let progress =
            self.get(CHUNK_COLLECTION, &key.create_progress_key(upload_id).id, Consistency::Available).await?;
        let stored = progress.value.map(parse_descriptor).transpose()?.filter(|stored| stored.key == key);
        let stored = stored
            .ok_or_else(|| ClientError::NotFound(format!("attachment {:?} has no upload {upload_id:?}", key.name)))?;
        Ok(AttachmentUpload { device: self.clone(), stored, buffer: Vec::new(), declared_bytes: 0 })
    }

    pub async fn delete_attachment(&self, key: &AttachmentKey) -> Result<WriteId, ClientError> {
        self.submit_write(vec![Change::new(create_valid_descriptor_key(key)?, Operation::Delete, "")], None).await
    }

    /// Reads an attachment's descriptor.
    pub async fn get_attachment(
        &self,
        key: &AttachmentKey,
        consistency: Consistency,
    ) -> Result<Answer<Option<Attachment>>, ClientError> {
        let answer = self.get(ATTACHMENT_COLLECTION, &create_valid_descriptor_key(key)?.id, consistency).await?;
        answer.try_map(|record| record.map(parse_descriptor).transpose())
    }

    /// Lists the descriptors of a record's attachments, in the order of their names.
    pub async fn list_attachments(
        &self,
        collection: &str,
        id: &str,
        options: ListOptions,
    ) -> Result<Answer<Page<Attachment, String>>, ClientError> {
        validate_record_key(collection, id)?;
        let answer = self.list(ATTACHMENT_COLLECTION, &create_descriptor_prefix(collection, id), options).await?;
        answer.try_map(|Page { items, next }| {
            Ok(Page { items: items.into_iter().map(parse_descriptor).collect::<Result<_, _>>()?, next })
        })
    }

    /// Returns the bytes from `offset` to the end of their chunk, or none at the end of the attachment.
    pub async fn read_attachment(&self, attachment: &Attachment, offset: usize) -> Result<Bytes, ClientError> {
        if offset >= attachment.size {
            return Ok(Bytes::new());
        }
        // A chunk never changes, so a stale copy is as good as a confirmed one.
        let chunk = self.get(CHUNK_COLLECTION, &attachment.create_chunk_key(offset).id, Consistency::Stale).await?;
        match (chunk.value, offset % ATTACHMENT_CHUNK_BYTES) {
            (Some(chunk), start) if start < chunk.value.len() => Ok(chunk.value.slice(start..)),
            _ => Err(ClientError::NotFound(format!(
                "the chunk at offset {offset} is erased, or was lost on its author's device"
            ))),
        }
    }
}

fn validate_record_key(collection: &str, id: &str) -> Result<(), ClientError> {
    refuse_reserved_collection(collection)?;
    Ok(validate_key(&create_key(collection, id))?)
}

fn create_valid_descriptor_key(key: &AttachmentKey) -> Result<RecordKey, ClientError> {
    if !(1..=MAX_NAME_BYTES).contains(&key.name.len()) {
        return Err(ClientError::InvalidRequest(format!("an attachment's name has 1 to {MAX_NAME_BYTES} bytes")));
    }
    validate_record_key(&key.collection, &key.id)?;
    Ok(key.create_descriptor_key())
}

fn parse_descriptor(record: RecordView) -> Result<Attachment, ClientError> {
    serde_json::from_slice(&record.value)
        .map_err(|error| ClientError::NotFound(format!("the attachment's descriptor is invalid: {error}")))
}

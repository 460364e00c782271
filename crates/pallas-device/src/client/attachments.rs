//! Binary attachments of records.
//!
//! An attachment is a run of immutable chunks and a descriptor, all ordinary writes. The descriptor comes last, so by
//! rule W2 it is saved and visible only after every chunk, and an interrupted transfer repeats at most one chunk.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::entry::{Operation, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_device_core::recent_uploads::{load_upload_state, store_completion};
use pallas_device_core::{
    ClientError, Consistency, Read, ReadValue, RecordView, Source, UploadPart, UploadState, UploadStep,
};
use pallas_model::record::validate_key;
pub use pallas_wire::attachment::{ATTACHMENT_CHUNK_BYTES, Attachment, AttachmentKey, MAX_ATTACHMENT_BYTES};
use pallas_wire::attachment::{MAX_NAME_BYTES, create_descriptor_prefix};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION};
use pallas_wire::query::{Page, Query};
use pallas_wire::write::{Change, MAX_SMALL_ATTACHMENT_BYTES};
use tokio::sync::oneshot;

use super::writes::{get_time_ms, refuse_reserved_collection};
use super::{Answer, DeferredReads, Device, ListOptions, STORAGE_TIMEOUT, create_key};
use crate::runtime::{Command, Engine};

/// How long a read of attachments waits for each query about a record with a pending `put`, and for that write.
const RECREATION_TIMEOUT: Duration = Duration::from_millis(500);

/// An attachment that is being written. Other readers see nothing of it before [`Self::finish`].
#[derive(Clone)]
pub struct AttachmentUpload {
    device: Device,
    stored: UploadState,
    buffer: Vec<u8>,
    /// The total size that has passed [`Self::declare_size`].
    declared_bytes: usize,
    /// The end offset and hash of each chunk that a failed or cancelled call may have stored.
    attempted_chunks: BTreeSet<(usize, Hash)>,
    idempotent_request: Option<Box<IdempotentRequest>>,
    order: UploadOrder,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum UploadOrder {
    /// The device's later writes wait for the upload.
    #[default]
    Ordered,
    Background,
    /// As `Ordered`, although the app has asked for the background, which the site's format level lacks.
    Fallback,
}

#[derive(Clone)]
struct IdempotentRequest {
    key: String,
    content_hasher: blake3::Hasher,
    /// Whether `key` already has a write, so that the bytes are only hashed.
    is_repeated: bool,
}

/// Aborts the upload when it is dropped, unless that has ended.
struct AbortGuard(Option<AttachmentUpload>);

impl Drop for AbortGuard {
    fn drop(&mut self) {
        let Some(upload) = self.0.take() else { return };
        let part = upload.create_part(UploadStep::Abort);
        let submit_part = move |engine: &mut Engine| engine.machine.submit_upload_part(&mut engine.store, part);
        // If the queue is full, the upload expires instead.
        _ = upload.device.commands.try_send(Command::create_call(submit_part, oneshot::channel().0));
    }
}

impl AttachmentUpload {
    fn new(device: Device, stored: UploadState) -> Self {
        let (buffer, declared_bytes, attempted_chunks, idempotent_request, order) = Default::default();
        Self { device, stored, buffer, declared_bytes, attempted_chunks, idempotent_request, order }
    }

    /// The `upload_id` for [`Device::resume_attachment`].
    pub fn upload_id(&self) -> &str {
        &self.stored.attachment.upload_id
    }

    /// The offset at which [`Self::append_bytes`] continues. Ask for it after resuming, and after cancelling a call.
    pub fn stored_bytes(&self) -> usize {
        self.get_durable_bytes() + self.buffer.len()
    }

    /// Returns the bytes that a resumed upload still has.
    pub fn get_durable_bytes(&self) -> usize {
        self.stored.attachment.size
    }

    /// Fails at once if the upload cannot grow to `size` bytes: that exceeds the limit, or the site has no space for it.
    pub async fn declare_size(&mut self, size: usize) -> Result<(), ClientError> {
        if size > self.declared_bytes {
            let stored_bytes = if self.is_repeated() { size } else { self.get_durable_bytes() };
            self.device.check_attachment_size(size, stored_bytes).await?;
            self.declared_bytes = size;
        }
        Ok(())
    }

    /// Adds `data`, and moves each chunk that it completes to the outbox. A call that fails or is cancelled leaves
    /// [`Self::stored_bytes`] as it was, and the next call replaces its bytes.
    pub async fn append_bytes(&mut self, mut data: &[u8]) -> Result<(), ClientError> {
        self.stored.check_size(self.stored_bytes() + data.len())?;
        self.declare_size(self.stored_bytes() + data.len()).await?;
        let added_bytes = data;
        if self.buffer.len() + data.len() >= ATTACHMENT_CHUNK_BYTES {
            let mut updated = self.clone();
            while let Some(part) = data.split_off(..ATTACHMENT_CHUNK_BYTES - updated.buffer.len()) {
                updated.buffer.extend_from_slice(part);
                let (end_offset, hash) = (updated.stored_bytes(), Hash::compute(&updated.buffer));
                let is_changed = self.attempted_chunks.iter().any(|other| other.0 == end_offset && other.1 != hash);
                self.attempted_chunks.insert((end_offset, hash));
                updated.submit_buffer(if is_changed { UploadStep::Rewrite } else { UploadStep::Append }).await?;
                updated.attempted_chunks.retain(|other| other.0 > end_offset);
            }
            *self = updated;
        }
        self.buffer.extend_from_slice(data);
        self.idempotent_request.iter_mut().for_each(|request| _ = request.content_hasher.update(added_bytes));
        Ok(())
    }

    /// Publishes the attachment. Once the returned write is saved, so is every byte. For an upload that is already
    /// finished, it returns the same write and changes nothing.
    pub async fn finish(mut self) -> Result<WriteId, ClientError> {
        self.publish_attachment().await
    }

    /// As [`Self::finish`], but keeps the upload, so that the call can be repeated.
    pub async fn publish_attachment(&mut self) -> Result<WriteId, ClientError> {
        self.end_upload(UploadStep::Finish).await
    }

    /// For an upload that nobody will resume: finishes it if `result` is a success. If either fails, it frees the chunks.
    /// A replacement or deletion of the attachment that began after this upload stays in effect.
    pub async fn finish_or_abort<Error: From<ClientError>>(
        mut self,
        result: Result<(), Error>,
    ) -> Result<WriteId, Error> {
        let result = match result {
            Ok(()) => self.end_upload(UploadStep::FinishUnlessSuperseded).await.map_err(Error::from),
            Err(error) => Err(error),
        };
        if result.is_err() && !self.is_repeated() && self.stored.final_write.is_none() {
            // If this write fails too, the upload expires instead.
            _ = self.submit_buffer(UploadStep::Abort).await;
        }
        result
    }

    /// Appends `data`, and finishes or aborts the upload, also if the call is cancelled.
    pub(super) async fn finish_with_bytes(mut self, data: &[u8]) -> Result<WriteId, ClientError> {
        let mut guard = AbortGuard(Some(self.clone()));
        let result = self.append_bytes(data).await;
        let result = self.finish_or_abort(result).await;
        guard.0 = None;
        result
    }

    async fn end_upload(&mut self, step: UploadStep) -> Result<WriteId, ClientError> {
        if self.stored.final_write.is_none() {
            self.submit_buffer(step).await?;
        }
        Ok(self.stored.final_write.expect("`step` ends the upload"))
    }

    fn is_repeated(&self) -> bool {
        self.idempotent_request.as_ref().is_some_and(|request| request.is_repeated)
    }

    fn create_part(&self, step: UploadStep) -> UploadPart {
        let request = self.idempotent_request.as_ref().filter(|_| step.is_finish());
        UploadPart {
            step,
            is_background: self.order == UploadOrder::Background,
            attachment: Attachment { size: self.stored_bytes(), ..self.stored.attachment.clone() },
            chunk: self.buffer.clone().into(),
            time_ms: get_time_ms(),
            idempotency: request.map(|request| (request.key.clone(), Hash(request.content_hasher.finalize().into()))),
        }
    }

    async fn submit_buffer(&mut self, step: UploadStep) -> Result<(), ClientError> {
        let (part, is_repeated) = (self.create_part(step), self.is_repeated());
        let attachment = part.attachment.clone();
        let is_own_completion = self.order == UploadOrder::Fallback && step.is_finish();
        let submit_part = move |engine: &mut Engine| {
            if is_repeated {
                return engine.machine.find_repeated_upload(&engine.store, &part);
            }
            let (attachment, time_ms) = (part.attachment.clone(), part.time_ms);
            let final_write = engine.machine.submit_upload_part(&mut engine.store, part)?;
            if let Some(write_id) = final_write.filter(|_| is_own_completion) {
                store_completion(&mut engine.store, write_id, UploadState { attachment, final_write }, time_ms)?;
            }
            Ok(final_write)
        };
        let final_write = self.device.call_when_space_is_free(true, submit_part).await?;
        if step.is_finish() && final_write.is_none() {
            return Err(ClientError::InvalidRequest("the idempotency key has expired during the request".into()));
        }
        self.stored = UploadState { attachment, final_write };
        self.buffer.clear();
        Ok(())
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
        self.begin_sized_attachment(key, content_type, data.len(), None, false).await?.finish_with_bytes(data).await
    }

    /// Starts an upload that takes its bytes in parts, and can be resumed after a restart.
    pub async fn begin_attachment(
        &self,
        key: AttachmentKey,
        content_type: &str,
    ) -> Result<AttachmentUpload, ClientError> {
        self.begin_sized_attachment(key, content_type, 0, None, false).await
    }

    /// Like [`Self::begin_attachment`], but fails before it writes anything unless `min_size` bytes can be stored.
    /// An upload with a repeated `idempotency_key` writes nothing, and finishes with the write of the first.
    /// With `is_background` it is one of [`Self::put_attachment_in_background`], and cannot be resumed.
    pub async fn begin_sized_attachment(
        &self,
        key: AttachmentKey,
        content_type: &str,
        min_size: usize,
        idempotency_key: Option<String>,
        is_background: bool,
    ) -> Result<AttachmentUpload, ClientError> {
        create_valid_descriptor_key(&key)?;
        ClientError::check_limit("bytes in its content type", content_type.len(), MAX_NAME_BYTES)?;
        let upload_id = format!("{:032x}", rand::random::<u128>());
        let attachment = Attachment { key, content_type: content_type.into(), size: 0, upload_id };
        let stored = UploadState { attachment, final_write: None };
        let mut upload = AttachmentUpload::new(self.clone(), stored);
        if is_background {
            let is_supported = self.call_engine(|engine| Ok(engine.machine.supports_background_uploads())).await?;
            upload.order = if is_supported { UploadOrder::Background } else { UploadOrder::Fallback };
        }
        if let Some(key) = idempotency_key {
            let create_request = move |engine: &mut Engine| {
                let is_repeated = engine.machine.has_idempotency_key(&engine.store, &key)?;
                Ok(Box::new(IdempotentRequest { key, content_hasher: blake3::Hasher::new(), is_repeated }))
            };
            upload.idempotent_request = Some(self.call_engine(create_request).await?);
        }
        upload.declare_size(min_size).await?;
        upload.submit_buffer(UploadStep::Begin).await?;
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
        let progress = self.get(CHUNK_COLLECTION, &key.create_progress_key(upload_id).id, Consistency::Available).await;
        let stored = match progress {
            Err(error) if error.is_transient() => {
                let (key, upload_id) = (key.clone(), upload_id.to_owned());
                let load_state = move |engine: &mut Engine| Ok(load_upload_state(&engine.store, &key, &upload_id)?);
                Some(self.call_engine(load_state).await?.ok_or(error)?)
            }
            progress => progress?.value.map(parse_descriptor).transpose()?,
        };
        let stored = stored
            .filter(|stored: &UploadState| stored.attachment.key == key)
            .ok_or_else(|| ClientError::NotFound(format!("attachment {:?} has no upload {upload_id:?}", key.name)))?;
        Ok(AttachmentUpload::new(self.clone(), stored))
    }

    pub async fn delete_attachment(&self, key: &AttachmentKey) -> Result<WriteId, ClientError> {
        self.delete_attachment_once(key, None).await
    }

    /// A repeated `idempotency_key` returns the id of the first write and adds none.
    pub async fn delete_attachment_once(
        &self,
        key: &AttachmentKey,
        idempotency_key: Option<String>,
    ) -> Result<WriteId, ClientError> {
        let deletion = Change::new(create_valid_descriptor_key(key)?, Operation::Delete, "");
        self.submit_write(vec![deletion], idempotency_key).await
    }

    /// Reads an attachment's descriptor.
    pub async fn get_attachment(
        &self,
        key: &AttachmentKey,
        consistency: Consistency,
    ) -> Result<Answer<Option<Attachment>>, ClientError> {
        let descriptor_key = create_valid_descriptor_key(key)?;
        if let Some(answer) = self.find_background_upload(key, consistency).await? {
            return Ok(answer);
        }
        let id = &descriptor_key.id;
        let get_descriptor = |reader: Self| async move { reader.get(ATTACHMENT_COLLECTION, id, consistency).await };
        let (answer, deferred_reads) =
            self.read_descriptors(key.create_record_key(), consistency, get_descriptor, Option::is_none).await?;
        if answer.value.is_some() && self.is_record_deleted(key.create_record_key(), consistency, answer.source).await?
        {
            return answer.try_map(|_| Ok(None));
        } else if (&answer.value, answer.source) == (&None, Source::Local) {
            let key = key.clone();
            if self
                .call_engine(move |engine| Ok(engine.machine.may_have_restored_attachment(&mut engine.store, &key)?))
                .await?
            {
                return Err(ClientError::Offline);
            }
        } else if !answer.is_complete {
            return Err(ClientError::Timeout);
        }
        let answer = answer.try_map(|record| record.map(parse_descriptor).transpose())?;
        deferred_reads.record_reads().await;
        Ok(answer)
    }

    /// The author of a background upload reads it like a pending write.
    async fn find_background_upload(
        &self,
        key: &AttachmentKey,
        consistency: Consistency,
    ) -> Result<Option<Answer<Option<Attachment>>>, ClientError> {
        let key = key.clone();
        let find_upload = move |engine: &mut Engine| {
            let Some(upload) = engine.machine.find_background_upload(&key) else { return Ok(None) };
            Ok((!engine.machine.is_record_deleted(&mut engine.store, &key.create_record_key())?).then_some(upload))
        };
        let upload = if consistency == Consistency::Confirmed { None } else { self.call_engine(find_upload).await? };
        let (position, cursor) = Default::default();
        Ok(upload.map(|upload| Answer {
            value: Some(upload),
            source: Source::Local,
            position,
            cursor,
            is_complete: true,
        }))
    }

    /// Lists the descriptors of a record's attachments, in the order of their names.
    pub async fn list_attachments(
        &self,
        collection: &str,
        id: &str,
        options: ListOptions,
    ) -> Result<Answer<Page<Attachment, String>>, ClientError> {
        validate_record_key(collection, id)?;
        let consistency = options.consistency;
        let (prefix, options) = (&create_descriptor_prefix(collection, id), &options);
        let list_descriptors =
            |reader: Self| async move { reader.list(ATTACHMENT_COLLECTION, prefix, options.clone()).await };
        let (answer, deferred_reads) =
            self.read_descriptors(create_key(collection, id), consistency, list_descriptors, |_| true).await?;
        if !answer.value.items.is_empty()
            && self.is_record_deleted(create_key(collection, id), consistency, answer.source).await?
        {
            return answer.try_map(|_| Ok(Page { items: Vec::new(), next: None }));
        }
        let answer = answer.try_map(|Page { items, next }| {
            Ok(Page { items: items.into_iter().map(parse_descriptor).collect::<Result<_, _>>()?, next })
        })?;
        deferred_reads.record_reads().await;
        Ok(answer)
    }

    /// A server hides the attachments of the record under `key` until it has saved the `put` that follows its deletion.
    /// An answer that may lack some for that reason is read again after the receipt, or else marked as incomplete.
    async fn read_descriptors<T, Reading: Future<Output = Result<Answer<T>, ClientError>>>(
        &self,
        key: RecordKey,
        consistency: Consistency,
        start_read: impl Fn(Self) -> Reading,
        may_lack_descriptor: fn(&T) -> bool,
    ) -> Result<(Answer<T>, DeferredReads), ClientError> {
        let local_key = key.clone();
        let find_put = move |engine: &mut Engine| Ok(engine.machine.find_pending_put(&mut engine.store, &local_key)?);
        let put_id = if consistency == Consistency::Confirmed { None } else { self.call_engine(find_put).await? };
        let (reader, deferred_reads) = self.defer_reads();
        let mut answer = start_read(reader).await?;
        if let Some(put_id) = put_id.filter(|_| answer.source != Source::Local && may_lack_descriptor(&answer.value))
            && self.may_have_been_deleted(key, answer.position).await.unwrap_or(true)
        {
            if self.get_status().has_quorum && self.wait_saved(put_id, RECREATION_TIMEOUT).await?.is_some() {
                let (reader, deferred_reads) = self.defer_reads();
                return Ok((start_read(reader).await?, deferred_reads));
            }
            answer.is_complete = false;
        }
        Ok((answer, deferred_reads))
    }

    /// Returns false if the server shows that the record under `key` existed at `position`, or has never been written.
    async fn may_have_been_deleted(&self, key: RecordKey, position: WritePosition) -> Result<bool, ClientError> {
        let read_saved = |query| {
            let read = Read { timeout: RECREATION_TIMEOUT, ..Read::new(query, Consistency::Confirmed) };
            self.send_command(STORAGE_TIMEOUT, |responder| Command::Read(read, responder))
        };
        if let ReadValue::Record(Some(record)) = read_saved(Query::Get { key: key.clone() }).await?.value {
            return Ok(record.version > Some(position));
        }
        let history = read_saved(Query::History { key, after: WritePosition(0), limit: 1 }).await?;
        Ok(!matches!(history.value, ReadValue::Entries(Page { items, next: None }) if items.is_empty()))
    }

    /// Returns whether the record under `key` has a deletion that an answer from `source` may lack.
    async fn is_record_deleted(
        &self,
        key: RecordKey,
        consistency: Consistency,
        source: Source,
    ) -> Result<bool, ClientError> {
        let local_key = key.clone();
        let is_deleted =
            move |engine: &mut Engine| Ok(engine.machine.is_record_deleted(&mut engine.store, &local_key)?);
        if consistency == Consistency::Confirmed || !self.call_engine(is_deleted.clone()).await? {
            return Ok(false);
        }
        if source != Source::Local {
            // The server has listed an attachment, so another device may have created the record again.
            let read = Read::new(Query::Get { key }, consistency);
            self.send_command(read.timeout, |responder| Command::Read(read, responder)).await?;
        }
        self.call_engine(is_deleted).await
    }

    /// Returns the bytes from `offset` to the end of their chunk, or none at the end of the attachment.
    pub async fn read_attachment(&self, attachment: &Attachment, offset: usize) -> Result<Bytes, ClientError> {
        if offset >= attachment.size {
            return Ok(Bytes::new());
        }
        let own = attachment.clone();
        let read_own =
            move |engine: &mut Engine| Ok(engine.machine.read_background_chunk(&engine.store, &own, offset)?);
        if let Some(chunk) = self.call_engine(read_own).await? {
            return Ok(chunk.slice(offset % ATTACHMENT_CHUNK_BYTES..));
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

pub(super) fn validate_record_key(collection: &str, id: &str) -> Result<(), ClientError> {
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

pub(super) fn parse_descriptor<T: serde::de::DeserializeOwned>(record: RecordView) -> Result<T, ClientError> {
    serde_json::from_slice(&record.value)
        .map_err(|error| ClientError::NotFound(format!("the attachment's descriptor is invalid: {error}")))
}

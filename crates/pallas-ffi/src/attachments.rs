//! Binary attachments.

use std::time::Duration;

use pallas_device::{
    Answer, Attachment, AttachmentKey, Consistency, Page, PendingUpload, Receipt, Source, WriteId, WritePosition,
};
use tokio::sync::Mutex;

use crate::device::Device;
use crate::error::Result;
use crate::reads::{ListOptions, convert_options};

type ByteCount = usize;

uniffi::custom_type!(ByteCount, u64, {
    remote,
    try_lift: |count| Ok(count.try_into()?),
    lower: |count| count as u64,
});

#[uniffi::remote(Record)]
struct AttachmentKey {
    collection: String,
    id: String,
    name: String,
}

#[uniffi::remote(Record)]
struct Attachment {
    key: AttachmentKey,
    content_type: String,
    size: ByteCount,
    upload_id: String,
}

#[uniffi::remote(Record)]
struct PendingUpload {
    attachment: Attachment,
    remaining_bytes: ByteCount,
}

#[derive(uniffi::Record)]
pub struct AttachmentPage {
    items: Vec<Attachment>,
    next: Option<String>,
    source: Source,
    position: WritePosition,
    /// False if the page may lack attachments, because the device has no copy of them.
    is_complete: bool,
}

impl From<Answer<Page<Attachment, String>>> for AttachmentPage {
    fn from(Answer { value: page, source, position, is_complete, .. }: Answer<Page<Attachment, String>>) -> Self {
        Self { items: page.items, next: page.next, source, position, is_complete }
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl Device {
    /// Creates or replaces an attachment. Once the returned write is saved, so is every byte.
    pub async fn put_attachment(&self, key: AttachmentKey, content_type: String, data: Vec<u8>) -> Result<WriteId> {
        Ok(self.0.put_attachment(key, &content_type, &data).await?)
    }

    /// As `put_attachment`, but the device's later writes do not wait for the bytes. The returned write is only a
    /// placeholder; `wait_attachment_saved` tells when the attachment is saved.
    pub async fn put_attachment_in_background(
        &self,
        key: AttachmentKey,
        content_type: String,
        data: Vec<u8>,
    ) -> Result<WriteId> {
        Ok(self.0.put_attachment_in_background(key, &content_type, &data).await?)
    }

    /// Waits until the background upload that has returned `write_id` is saved. Returns nothing if it is still pending
    /// after `timeout_ms`, and fails if it was cancelled or replaced.
    #[uniffi::method(default(timeout_ms = 30000))]
    pub async fn wait_attachment_saved(
        &self,
        key: AttachmentKey,
        write_id: WriteId,
        timeout_ms: u32,
    ) -> Result<Option<Receipt>> {
        Ok(self.0.wait_attachment_saved(&key, write_id, Duration::from_millis(timeout_ms.into())).await?)
    }

    /// Lists this device's uploads whose attachments are not saved yet.
    pub async fn list_uploads(&self) -> Result<Vec<PendingUpload>> {
        Ok(self.0.list_uploads().await?)
    }

    /// Ends one of `list_uploads` without its attachment. That frees its space, and the later writes proceed.
    pub async fn cancel_upload(&self, upload_id: String) -> Result<()> {
        Ok(self.0.cancel_upload(&upload_id).await?)
    }

    /// Lists the attachments of a record that any device is still uploading in the background.
    #[uniffi::method(default(options = None))]
    pub async fn list_placeholders(
        &self,
        collection: String,
        id: String,
        options: Option<ListOptions>,
    ) -> Result<AttachmentPage> {
        Ok(self.0.list_placeholders(&collection, &id, convert_options(options)).await?.into())
    }

    /// Starts an upload that takes its bytes in parts, and can be resumed after a restart.
    pub async fn begin_attachment(&self, key: AttachmentKey, content_type: String) -> Result<AttachmentUpload> {
        Ok(self.0.begin_attachment(key, &content_type).await?.into())
    }

    pub async fn resume_attachment(&self, key: AttachmentKey, upload_id: String) -> Result<AttachmentUpload> {
        Ok(self.0.resume_attachment(key, &upload_id).await?.into())
    }

    pub async fn delete_attachment(&self, key: AttachmentKey) -> Result<WriteId> {
        Ok(self.0.delete_attachment(&key).await?)
    }

    /// Reads an attachment's descriptor.
    #[uniffi::method(default(consistency = None))]
    pub async fn get_attachment(
        &self,
        key: AttachmentKey,
        consistency: Option<Consistency>,
    ) -> Result<Option<Attachment>> {
        Ok(self.0.get_attachment(&key, consistency.unwrap_or_default()).await?.value)
    }

    #[uniffi::method(default(options = None))]
    pub async fn list_attachments(
        &self,
        collection: String,
        id: String,
        options: Option<ListOptions>,
    ) -> Result<AttachmentPage> {
        Ok(self.0.list_attachments(&collection, &id, convert_options(options)).await?.into())
    }

    /// Returns the bytes from `offset` to the end of their chunk, or none at the end of the attachment.
    pub async fn read_attachment(&self, attachment: Attachment, offset: ByteCount) -> Result<Vec<u8>> {
        Ok(self.0.read_attachment(&attachment, offset).await?.into())
    }
}

/// An attachment that is being written. Other readers see nothing of it before `finish`.
#[derive(uniffi::Object)]
pub struct AttachmentUpload {
    upload_id: String,
    upload: Mutex<pallas_device::AttachmentUpload>,
}

impl From<pallas_device::AttachmentUpload> for AttachmentUpload {
    fn from(upload: pallas_device::AttachmentUpload) -> Self {
        Self { upload_id: upload.upload_id().to_owned(), upload: upload.into() }
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl AttachmentUpload {
    pub fn get_upload_id(&self) -> String {
        self.upload_id.clone()
    }

    /// Returns the offset at which `append_bytes` continues. Ask for it after resuming, and after cancelling a call.
    pub async fn get_stored_bytes(&self) -> Result<ByteCount> {
        Ok(self.upload.lock().await.stored_bytes())
    }

    /// A call that fails adds nothing, so it can be repeated.
    pub async fn append_bytes(&self, data: Vec<u8>) -> Result<()> {
        Ok(self.upload.lock().await.append_bytes(&data).await?)
    }

    /// Publishes the attachment. A repeated call returns the same write.
    pub async fn finish(&self) -> Result<WriteId> {
        Ok(self.upload.lock().await.publish_attachment().await?)
    }
}

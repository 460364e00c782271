//! Binary attachments.

use pallas_device::{Answer, Attachment, AttachmentKey, Consistency, Source, WriteId, WritePosition};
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

#[derive(uniffi::Record)]
pub struct AttachmentPage {
    items: Vec<Attachment>,
    next: Option<String>,
    source: Source,
    position: WritePosition,
    /// False if the page may lack attachments, because the device has no copy of them.
    is_complete: bool,
}

#[uniffi::export(async_runtime = "tokio")]
impl Device {
    /// Creates or replaces an attachment. Once the returned write is saved, so is every byte.
    pub async fn put_attachment(&self, key: AttachmentKey, content_type: String, data: Vec<u8>) -> Result<WriteId> {
        Ok(self.0.put_attachment(key, &content_type, &data).await?)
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
        let Answer { value: page, source, position, is_complete, .. } =
            self.0.list_attachments(&collection, &id, convert_options(options)).await?;
        Ok(AttachmentPage { items: page.items, next: page.next, source, position, is_complete })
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

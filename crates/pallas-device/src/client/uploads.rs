//! Uploads of attachments that are not complete: those in the background, their placeholders, and cancellation.

use std::time::Duration;

use pallas_codec::entry::WriteId;
use pallas_device_core::{ClientError, Completion, PendingUpload};
use pallas_wire::attachment::{Attachment, AttachmentKey, create_descriptor_prefix};
use pallas_wire::collection::PLACEHOLDER_COLLECTION;
use pallas_wire::query::Page;
use pallas_wire::write::Receipt;
use tokio::time::{Instant, timeout_at};

use super::attachments::{parse_descriptor, validate_record_key};
use super::writes::get_time_ms;
use super::{Answer, Device, ListOptions};
use crate::runtime::Engine;

impl Device {
    /// As [`Self::put_attachment`], but the device's later writes do not wait for the bytes. The returned write is only a
    /// placeholder; [`Self::wait_attachment_saved`] tells when the attachment is saved.
    pub async fn put_attachment_in_background(
        &self,
        key: AttachmentKey,
        content_type: &str,
        data: &[u8],
    ) -> Result<WriteId, ClientError> {
        self.begin_sized_attachment(key, content_type, data.len(), None, true).await?.finish_with_bytes(data).await
    }

    /// Waits until the background upload of `key` that has returned `write_id` is saved, and returns the receipt of its
    /// completion. Returns `None` if it is still pending after `timeout`, and fails if it was cancelled or replaced.
    pub async fn wait_attachment_saved(
        &self,
        key: &AttachmentKey,
        write_id: WriteId,
        timeout: Duration,
    ) -> Result<Option<Receipt>, ClientError> {
        let (deadline, mut status) = (Instant::now() + timeout, self.status.clone());
        loop {
            status.mark_unchanged();
            let key = key.clone();
            match self
                .call_engine(move |engine| Ok(engine.machine.find_completion(&engine.store, &key, write_id)?))
                .await?
            {
                Completion::Written(completion) => return self.wait_saved(completion, deadline - Instant::now()).await,
                Completion::Unknown => {
                    return Err(ClientError::NotFound(format!(
                        "the upload of write {write_id} is cancelled, replaced or too old"
                    )));
                }
                Completion::Uploading => match timeout_at(deadline, status.changed()).await {
                    Ok(changed) => changed.map_err(|_| ClientError::Closed)?,
                    Err(_) => return Ok(None),
                },
            }
        }
    }

    /// Lists this device's uploads whose attachments are not saved yet.
    pub async fn list_uploads(&self) -> Result<Vec<PendingUpload>, ClientError> {
        self.call_engine(|engine| Ok(engine.machine.list_uploads(&engine.store)?)).await
    }

    /// Ends one of [`Self::list_uploads`] without its attachment. That frees its space, and the later writes proceed.
    /// Fails if a server may already have its last write.
    pub async fn cancel_upload(&self, upload_id: &str) -> Result<(), ClientError> {
        let upload_id = upload_id.to_owned();
        self.call_engine(move |engine| engine.machine.cancel_upload(&mut engine.store, &upload_id, get_time_ms())).await
    }

    /// Lists the attachments of a record that any device is still uploading in the background, in the order of their names.
    pub async fn list_placeholders(
        &self,
        collection: &str,
        id: &str,
        options: ListOptions,
    ) -> Result<Answer<Page<Attachment, String>>, ClientError> {
        validate_record_key(collection, id)?;
        let answer = self.list(PLACEHOLDER_COLLECTION, &create_descriptor_prefix(collection, id), options).await?;
        let parse_items = answer.value.items.iter().cloned().map(parse_descriptor);
        let placeholders: Vec<Attachment> = parse_items.collect::<Result<_, _>>()?;
        let remove_cancelled = move |engine: &mut Engine| {
            let mut items = Vec::new();
            for placeholder in placeholders {
                if !engine.machine.is_upload_cancelled(&mut engine.store, &placeholder)? {
                    items.push(placeholder);
                }
            }
            Ok(items)
        };
        let items = self.call_engine(remove_cancelled).await?;
        answer.try_map(|Page { next, .. }| Ok(Page { items, next }))
    }

    /// Returns whether the attachment `key` has a placeholder, as far as the device can tell now.
    pub async fn has_placeholder(&self, key: &AttachmentKey) -> bool {
        let is_supported = self.call_engine(|engine| Ok(engine.machine.supports_background_uploads())).await;
        is_supported == Ok(true)
            && (self.list_placeholders(&key.collection, &key.id, ListOptions::default()).await)
                .is_ok_and(|answer| answer.value.items.iter().any(|placeholder| placeholder.key == *key))
    }
}

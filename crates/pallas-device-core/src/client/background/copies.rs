//! The copy of a background upload that carriers can deliver (rule P8).
//!
//! The upload has no writes until a server has placed its content. Its copy is therefore an upload of its own, under
//! another upload id and producer: a first write, one for each chunk, and the completion.

use bytes::Bytes;
use pallas_codec::entry::{RecordKey, WriteId};
use pallas_codec::signing::PublicKey;
use pallas_wire::attachment::{ATTACHMENT_CHUNK_BYTES, Attachment};
use pallas_wire::client_message::ReadRefusal;
use pallas_wire::envelope::Envelope;
use pallas_wire::query::Query;
use pallas_wire::write::Write;
use serde::{Deserialize, Serialize};

use super::{BackgroundUpload, BackgroundUploads, create_row_key};
use crate::attachments::UploadCopy;
use crate::client::Client;
use crate::client::observation::Observation;
use crate::client::reads::Purpose;
use crate::outbox::load_chunk;
use crate::recent_uploads::store_completion;
use crate::rows::try_store_row;
use crate::storage::{Storage, StorageError, Table};
use crate::{ClientError, UploadState};

/// A larger upload would take most of a carrier's quota.
const MAX_COPIED_BYTES: usize = 8 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct CopyRecord {
    /// Whether the completion of the copy may have left the device.
    is_sent: bool,
    /// The credential that has signed the copies of `carriers`.
    author: PublicKey,
    /// The devices that have said that they store the whole copy.
    carriers: Vec<PublicKey>,
}

/// What the current session has shown about a copy that was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Inquiry {
    Due,
    NotDelivered,
    /// The cache lacks the descriptor.
    Delivered,
    DescriptorRead,
}

impl BackgroundUpload {
    pub(super) fn may_be_delivered(&self) -> bool {
        self.row.copies.is_sent && self.inquiry != Inquiry::NotDelivered
    }

    fn get_carriers(&self, author: PublicKey) -> &[PublicKey] {
        if self.row.copies.author == author { &self.row.copies.carriers } else { &[] }
    }

    /// Returns false, and keeps the previous record, if the row does not fit.
    fn store_copy_record(&mut self, storage: &mut dyn Storage, mut record: CopyRecord) -> Result<bool, StorageError> {
        std::mem::swap(&mut self.row.copies, &mut record);
        let is_stored = self.row.copies == record
            || try_store_row(storage, Table::Content, &create_row_key(self.copy.index), &self.row)?;
        if !is_stored {
            self.row.copies = record;
        }
        Ok(is_stored)
    }

    /// Returns the record whose state the inquiry needs next.
    fn create_inquiry_key(&self) -> RecordKey {
        match self.inquiry {
            Inquiry::Delivered => self.attachment.key.create_descriptor_key(),
            _ => self.attachment.reverse_upload_id().create_progress_key(),
        }
    }
}

impl BackgroundUploads {
    /// Iterates over the uploads that can have a copy, oldest first, each with its carriers under the credential `author`.
    pub fn iter_copies(&self, author: PublicKey) -> impl Iterator<Item = (UploadCopy, &[PublicKey])> {
        let can_copy =
            |upload: &&BackgroundUpload| upload.attachment.size <= MAX_COPIED_BYTES && upload.lost_offsets.is_empty();
        self.uploads.values().filter(can_copy).map(move |upload| (upload.copy, upload.get_carriers(author)))
    }

    /// Returns whether any upload that `is_selected` accepts may have a complete copy.
    pub fn has_sent_copy(&self, is_selected: impl Fn(&Attachment) -> bool) -> bool {
        self.uploads.values().any(|upload| upload.row.copies.is_sent && is_selected(&upload.attachment))
    }

    /// Records that `carrier` stores exactly the copies that `has_copy` accepts.
    pub fn record_carrier(
        &mut self,
        storage: &mut dyn Storage,
        (author, carrier): (PublicKey, PublicKey),
        has_copy: impl Fn(UploadCopy) -> bool,
    ) -> Result<(), StorageError> {
        for upload in self.uploads.values_mut().filter(|upload| upload.row.copies.is_sent) {
            let (has_copy, previous) = (has_copy(upload.copy), upload.get_carriers(author));
            if has_copy != previous.contains(&carrier) {
                let others = previous.iter().copied().filter(|&other| other != carrier);
                let carriers = others.chain(has_copy.then_some(carrier)).collect();
                if !upload.store_copy_record(storage, CopyRecord { is_sent: true, author, carriers })? && !has_copy {
                    upload.row.copies.carriers.retain(|&other| other != carrier);
                }
            }
        }
        Ok(())
    }

    /// Called when a session ends. A carrier may deliver a copy before the next begins.
    pub fn restart_inquiries(&mut self) {
        self.uploads.values_mut().for_each(|upload| upload.inquiry = Inquiry::Due);
    }
}

impl Client {
    /// Returns the write of `copy` with `sequence`, or `None` if the store lacks its chunk or the space to record it.
    pub(crate) fn create_copy_envelope(
        &mut self,
        storage: &mut dyn Storage,
        copy: UploadCopy,
        sequence: u64,
    ) -> Result<Option<Envelope>, StorageError> {
        let Some(upload) = self.background.uploads.get_mut(&copy.index) else { return Ok(None) };
        let (id, is_last) = (WriteId { sequence, ..copy.last_id }, sequence == copy.last_id.sequence);
        let end_offset = (sequence as usize - 1) * ATTACHMENT_CHUNK_BYTES;
        let chunk = if is_last {
            upload.inquiry = Inquiry::Due;
            let record = CopyRecord { is_sent: true, ..upload.row.copies.clone() };
            upload.store_copy_record(storage, record)?.then(Bytes::new)
        } else {
            // The first write has no chunk, so that a server can cheaply find the copy obsolete.
            let chunk_id = upload.attachment.create_chunk_key(end_offset.saturating_sub(1)).id;
            load_chunk(storage, &chunk_id)?.map(|chunk| if sequence == 1 { Bytes::new() } else { chunk })
        };
        let Some(chunk) = chunk else { return Ok(None) };
        let attachment =
            Attachment { size: upload.attachment.size.min(end_offset), ..upload.attachment.reverse_upload_id() };
        let write = Write {
            id,
            previous_producer_write: (sequence == 1).then_some(upload.row.placeholder),
            time_ms: upload.row.time_ms,
            changes: upload.create_changes(&UploadState { attachment, final_write: is_last.then_some(id) }, chunk),
        };
        Ok(Some(Envelope::new(upload.row.context.clone(), write)))
    }

    /// Asks the server about the first upload that a carrier may have delivered, or ends that upload.
    pub(super) fn advance_upload_inquiry(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        while self.session.as_ref().is_some_and(|session| session.is_serving())
            && let Some(upload) =
                self.background.uploads.values().find(|upload| {
                    upload.may_be_delivered() && self.background.is_active(upload.copy.index, &self.outbox)
                })
        {
            let purpose = Purpose::Upload(upload.copy.index);
            if upload.inquiry != Inquiry::DescriptorRead {
                if !self.reads.has_sent_read(purpose) {
                    self.send_read(Query::Get { key: upload.create_inquiry_key() }, purpose);
                }
                break;
            }
            // The app waits for the receipt of a write. A deletion of the progress would make a salvaged copy obsolete.
            let empty = Attachment { size: 0, ..upload.attachment.clone() };
            let (attachment, row) = (upload.attachment.clone(), &upload.row);
            let (placeholder, time_ms) = (row.placeholder, row.time_ms);
            let changes = upload.create_changes(&UploadState { attachment: empty, final_write: None }, Bytes::new());
            let write = self.outbox.create_write(time_ms, changes);
            if !self.outbox.append_write(storage, &write, row.context.clone(), |_| Ok(true))? {
                break;
            }
            self.background.remove_upload(storage, &attachment.upload_id)?;
            self.discard_sent_content(&attachment);
            // The upload was active, so all others of its name are earlier ones, which it has replaced.
            let replaced = self.background.uploads.iter().filter(|(_, other)| other.attachment.key == attachment.key);
            self.end_uploads(storage, replaced.map(|(&index, _)| index).collect())?;
            store_completion(storage, placeholder, UploadState { attachment, final_write: Some(write.id) }, time_ms)?;
        }
        Ok(())
    }

    /// Handles the answer to the read for the upload whose placeholder has the outbox `index`.
    pub(in crate::client) fn handle_upload_answer(
        &mut self,
        storage: &mut dyn Storage,
        index: u64,
        answer: Result<Option<Observation>, ClientError>,
    ) -> Result<(), StorageError> {
        let observation = match answer {
            Ok(Some(observation)) => Some(observation),
            Err(error) if error == ReadRefusal::Forbidden.into() => None,
            Ok(None) | Err(_) => return Ok(()),
        };
        let Some(upload) = self.background.uploads.get_mut(&index) else { return Ok(()) };
        let key = upload.create_inquiry_key();
        let state =
            observation.as_ref().and_then(|observation| observation.entries.get(&key)).map(|entry| &entry.state);
        let stored = state.and_then(|state| serde_json::from_slice::<UploadState>(state.value()?).ok());
        if upload.inquiry != Inquiry::Delivered {
            let is_delivered = stored.is_some_and(|stored| stored.final_write == Some(upload.copy.last_id));
            upload.inquiry = if is_delivered { Inquiry::Delivered } else { Inquiry::NotDelivered };
            return Ok(());
        }
        upload.inquiry = Inquiry::DescriptorRead;
        let is_own = stored.is_some_and(|stored| stored.attachment == upload.attachment.reverse_upload_id());
        let own_version = state.and_then(|state| state.version()).filter(|_| is_own);
        observation.map_or(Ok(()), |observation| self.store_states(storage, &observation))?;
        // The app has put this version, so its next upload overwrites nothing unseen.
        let mark_version = |version| {
            self.cache.update_entry(storage, &key, |entry| entry.marks.version = entry.marks.version.max(version))
        };
        own_version.map(mark_version).transpose().map(drop)
    }
}

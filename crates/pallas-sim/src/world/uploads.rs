//! Attachments that the apps upload, replace, cancel and delete.

use pallas_codec::entry::Operation;
use pallas_device_core::storage::{Storage, StorageError, Table};
use pallas_device_core::{ClientError, Device, UploadPart, UploadStep, WriteFilter};
use pallas_server_core::{Effect, StoreEffect};
use pallas_wire::attachment::{ATTACHMENT_CHUNK_BYTES, Attachment, AttachmentKey};
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::message::{ServerBody, ServerMessage};
use pallas_wire::query::MAX_PAGE_ITEMS;
use pallas_wire::write::{Change, Write};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::World;
use super::device::Output;
use crate::checks::erasure::ERASABLE_COLLECTION;
use crate::checks::history::UploadWrite;
use crate::checks::uploads::{IssuedUpload, generate_chunk};
use crate::fault::Fault;
use crate::phase::Phase;
use crate::settings::choose_value;
use crate::violation::Check;

const TIME_MS: i64 = 1_800_000_000_000;
/// An upper bound on the size of the outbox row that deletes a progress record.
const MAX_DELETION_BYTES: u64 = 256;
const UPLOAD_PHASES: [Phase; 6] = [
    Phase::ContentTurn,
    Phase::ContentBuild,
    Phase::StripePlacement,
    Phase::ContentReport,
    Phase::BatchApplication,
    Phase::ContentRead,
];

impl World {
    pub fn issue_upload_request(&mut self, index: usize) {
        let (settings, rng) = (&mut self.environment.settings, &mut self.environment.rng);
        settings.upload_count -= 1;
        let collection = if settings.has_erasures && rng.random() { ERASABLE_COLLECTION } else { "scans" };
        let key = AttachmentKey::new(collection, &rng.random_range(0..2).to_string(), "photo");
        match rng.random_range(0..10) {
            0 => self.delete_attachment(index, &key),
            1 => self.cancel_upload(index),
            draw => {
                self.fault_plan
                    .phase_faults
                    .extend((draw == 2).then(|| (choose_value(rng, &UPLOAD_PHASES), Fault::ServerCrash)));
                self.fault_plan
                    .phase_faults
                    .extend((draw == 3).then(|| (choose_value(rng, &UPLOAD_PHASES), Fault::DeviceCrash)));
                self.upload_attachment(index, key);
                if draw == 4 {
                    self.cancel_upload(index);
                }
            }
        }
    }

    fn delete_attachment(&mut self, index: usize, key: &AttachmentKey) {
        let deletion = Change::new(key.create_descriptor_key(), Operation::Delete, "");
        self.history.erasures.owning_records.insert(deletion.key.clone(), key.create_record_key());
        let write_id = self.submit_write(index, vec![deletion]);
        self.history.erasures.issued_at.extend(write_id.map(|write_id| (write_id, (index, self.environment.now))));
    }

    fn upload_attachment(&mut self, index: usize, key: AttachmentKey) {
        let rng = &mut self.environment.rng;
        // Only a seal that takes over stripes has no need for the space of a whole chunk, and a simulated one takes over none.
        let has_space = self.devices.iter().all(|node| node.storage.cap_bytes >= 64 * ATTACHMENT_CHUNK_BYTES as u64);
        let size =
            rng.random_range(3_000..9_000) + ATTACHMENT_CHUNK_BYTES * usize::from(rng.random_bool(0.1) && has_space);
        let (upload_id, prefers_background) = (format!("{:032x}", rng.random::<u128>()), rng.random_bool(0.6));
        let attachment = Attachment { key, content_type: "image/jpeg".into(), size, upload_id };
        self.environment.print_trace(format_args!("d{index} uploads {attachment:?}, background: {prefers_background}"));
        let issued = IssuedUpload {
            device: index,
            time: self.environment.now,
            attachment: attachment.clone(),
            placeholder: None,
            is_copy: false,
        };
        let upload = self.history.uploads.issued.entry(attachment.upload_id.clone()).insert_entry(issued).key().clone();
        self.fault_plan.last_author = Some(index);
        let placeholder = self.run_upload_transaction(index, |machine, storage| {
            let is_background = prefers_background && machine.supports_background_uploads();
            let mut submit_part = |step, offset, size| {
                let (chunk, attachment) =
                    (generate_chunk(&attachment.create_chunk_key(offset).id, size - offset), attachment.clone());
                let attachment = Attachment { size, ..attachment };
                let part = UploadPart { step, is_background, attachment, chunk, time_ms: TIME_MS, idempotency: None };
                ClientError::split_storage_error(machine.submit_upload_part(storage, part))
            };
            let last_offset = size / ATTACHMENT_CHUNK_BYTES * ATTACHMENT_CHUNK_BYTES;
            let appended = (last_offset > 0).then_some((UploadStep::Append, 0, last_offset));
            let last = (UploadStep::FinishUnlessSuperseded, last_offset, size);
            let mut final_write = None;
            for (step, offset, size) in [(UploadStep::Begin, 0, 0)].into_iter().chain(appended).chain([last]) {
                match submit_part(step, offset, size)? {
                    Ok(write_id) => final_write = write_id,
                    Err(_) => return submit_part(UploadStep::Abort, offset, offset).map(|_| None),
                }
            }
            Ok(final_write.filter(|_| is_background))
        });
        self.history.uploads.issued.entry(upload).and_modify(|issued| issued.placeholder = placeholder.flatten());
    }

    fn cancel_upload(&mut self, index: usize) {
        let (Some(process), storage) = (&self.devices[index].process, &self.devices[index].storage) else { return };
        let uploads = process.machine.list_uploads(storage).unwrap_or_default();
        let Some(upload) = uploads.into_iter().choose(&mut self.environment.rng) else { return };
        let upload_id = upload.attachment.upload_id;
        self.environment.print_trace(format_args!("d{index} cancels upload {upload_id}"));
        let deletion = self.run_upload_transaction(index, |machine, storage| {
            let previous_count = machine.get_status().outbox_write_count;
            let result = ClientError::split_storage_error(machine.cancel_upload(storage, &upload_id, TIME_MS))?;
            let has_deletion = result.is_ok() && machine.get_status().outbox_write_count > previous_count;
            let deletion = list_pending_upload_writes(machine, storage)?.pop().filter(|_| has_deletion);
            let is_outbox_full = result.is_ok() && storage.available_bytes(Table::Outbox) < MAX_DELETION_BYTES;
            Ok((deletion.is_some() || is_outbox_full).then(|| deletion.map(|write| write.id)))
        });
        self.history.uploads.cancellations.extend(deletion.flatten().map(|write_id| (upload_id, write_id)));
    }

    fn run_upload_transaction<T>(
        &mut self,
        index: usize,
        operation: impl FnOnce(&mut Device, &mut dyn Storage) -> Result<T, StorageError>,
    ) -> Option<T> {
        let result = self.run_transaction(index, |process, _, storage| operation(&mut process.machine, storage))?;
        self.register_upload_writes(index);
        Some(result)
    }

    /// Returns the size of the largest pending write of any upload that is no bulk data (rule B3).
    pub fn measure_pending_small_attachment(&self) -> usize {
        let writes =
            self.devices.iter().filter_map(|node| list_pending_upload_writes(node.machine()?, &node.storage).ok());
        writes.flatten().filter(|write| !write.is_bulk()).map(|write| write.size_bytes()).max().unwrap_or(0)
    }

    /// Tells the history of a write of an upload's copy, which the device at `index` has given to a carrier.
    pub(super) fn register_upload_copy(&mut self, index: usize, write: Write) {
        let copy = write.changes.iter().find_map(|change| Attachment::parse(&change.key, &change.value));
        let copy = copy.expect("each write of a copy has its progress");
        let original = &self.history.uploads.issued[&copy.reverse_upload_id().upload_id];
        let issued = IssuedUpload { attachment: original.attachment.reverse_upload_id(), is_copy: true, ..*original };
        self.history.uploads.issued.insert(copy.upload_id, issued);
        if let UploadWrite::New =
            self.history.register_upload_write(write.id, index, write.predecessor(), write.changes)
        {
            self.history.forbidden_writes.extend(self.is_revocation_committed(index).then_some(write.id));
        }
    }

    /// Tells the history of the writes that the device at `index` has added to its uploads, or has replaced.
    pub(super) fn register_upload_writes(&mut self, index: usize) {
        let is_revoked = self.is_revocation_committed(index);
        let node = &mut self.devices[index];
        let Some(process) = &mut node.process else { return };
        for Write { id, changes, .. } in list_pending_upload_writes(&process.machine, &node.storage).unwrap_or_default()
        {
            match self.history.register_upload_write(id, index, node.app.last_accepted_write, changes) {
                UploadWrite::New => {
                    process.outputs.push(Output::WriteAccepted(id));
                    self.history.forbidden_writes.extend(is_revoked.then_some(id));
                }
                UploadWrite::Replaced => process.outputs.push(Output::ReplacementAccepted(id)),
                UploadWrite::Known => {}
            }
        }
    }
}

fn list_pending_upload_writes(machine: &Device, storage: &dyn Storage) -> Result<Vec<Write>, StorageError> {
    let (mut writes, mut after) = (Vec::new(), None);
    loop {
        let page = machine.list_writes(storage, WriteFilter::Pending, after, MAX_PAGE_ITEMS)?;
        writes.extend(page.items.into_iter().map(|summary| summary.write));
        after = page.next;
        if after.is_none() {
            // The deletion of an attachment is an ordinary request.
            writes
                .retain(|write| write.changes.first().is_some_and(|change| change.key.collection == CHUNK_COLLECTION));
            return Ok(writes);
        }
    }
}

impl World {
    /// Requires that a server's deletions leave each fragment that a saved, unsealed write names (rule A2).
    pub(super) fn observe_content(&mut self, effect: &Effect) {
        match effect {
            Effect::Store {
                epoch,
                effect: StoreEffect::Apply { writes, .. } | StoreEffect::RestoreTail { writes, .. },
            } => {
                for admitted in writes {
                    let Some(stripe) = admitted.content.as_ref().map(|reference| &reference.stripe) else { continue };
                    self.monitor.archive.record_stripes(epoch.branch(), &[stripe.content], Vec::new());
                    self.history.uploads.named_stripes.insert((epoch.branch(), admitted.write.id), stripe.clone());
                }
            }
            Effect::Send {
                message: ServerMessage::Fenced { epoch, body: ServerBody::Holder(HolderRequest::Delete { ids, .. }) },
                connection,
            } => {
                let Some(value) = self.monitor.register.get_branch_value(epoch.branch()) else { return };
                let holder = self.devices[self.network.get_device_index(*connection)].get_holder_id();
                let deleted = self.history.iter_unsealed_content(value).find(|stripe| {
                    let mut locations = stripe.locations.iter().filter(|location| location.holder == holder);
                    locations.any(|location| ids.contains(&stripe.get_fragment_id(location.index)))
                });
                let description = format_args!("the content of an unsealed write is deleted: {deleted:?}");
                self.environment.require(Check::Rule("A2"), deleted.is_none(), description);
            }
            _ => {}
        }
    }
}

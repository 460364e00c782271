//! Checks the uploads of attachments (rules A1 to A4).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_server_core::annotation::{generate_write_id, is_generated_by_salvage};
use pallas_wire::attachment::{ATTACHMENT_CHUNK_BYTES, Attachment, get_progress_id, is_progress_key};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION};
use pallas_wire::ids::BranchId;
use pallas_wire::register::RegisterValue;
use pallas_wire::stripe::Stripe;
use pallas_wire::write::Write;

use super::History;
use super::erasure::iter_markers;
use crate::environment::{Environment, Situation};
use crate::violation::Check;

/// Returns the value of a chunk. It differs for each id, and compresses well, so that seals stay small.
pub(crate) fn generate_chunk(chunk_id: &str, size: usize) -> Bytes {
    Hash::compute(chunk_id.as_bytes()).0.into_iter().cycle().take(size).collect()
}

pub(crate) struct IssuedUpload {
    pub device: usize,
    pub time: Duration,
    pub attachment: Attachment,
    /// The first write of a background upload.
    pub placeholder: Option<WriteId>,
    /// Whether this is the copy that carriers deliver (rule P8).
    pub is_copy: bool,
}

#[derive(Default)]
pub(crate) struct UploadMonitor {
    /// By upload id.
    pub issued: BTreeMap<String, IssuedUpload>,
    /// The write that each cancellation has appended, by upload id, or `None` if the outbox had no space for it.
    pub cancellations: BTreeMap<String, Option<WriteId>>,
    /// The stripe of content that each saved write names in the log of each branch.
    pub named_stripes: BTreeMap<(BranchId, WriteId), Arc<Stripe>>,
    /// The keys of the chunks in each stripe of content.
    pub stripe_chunks: BTreeMap<Hash, Vec<RecordKey>>,
    /// The writes with which adoptions change descriptors (rule F8).
    adopting_writes: BTreeSet<WriteId>,
}

impl UploadMonitor {
    /// Records `write`, which a salvage has planned for a log of `entry_count` entries, if it adopts a descriptor. Of all
    /// generated writes, only an adoption's has an id that is the hash of a position and of the write's keys.
    pub fn record_planned_write(&mut self, write: &Write, entry_count: usize) {
        /// The bytes of a generated producer id that hold its prefix and the label of a branch.
        const PREFIX_BYTES: usize = 4;
        let keys = Vec::from_iter(write.changes.iter().map(|change| &change.key));
        let is_hashed_position = |position| {
            let identity = postcard::to_stdvec(&(WritePosition(position), &keys)).expect("keys are serializable");
            generate_write_id(0, &identity).producer.0[PREFIX_BYTES..] == write.id.producer.0[PREFIX_BYTES..]
        };
        if is_generated_by_salvage(write.id)
            && keys.iter().any(|key| key.collection == ATTACHMENT_COLLECTION)
            && (0..=entry_count as u64).rev().any(is_hashed_position)
        {
            self.adopting_writes.insert(write.id);
        }
    }

    /// Returns the upload whose chunk, progress record, placeholder or descriptor `entry` puts.
    pub fn find_upload(&self, entry: &LogEntry) -> Option<&IssuedUpload> {
        match Attachment::parse(&entry.key, &entry.value) {
            Some(attachment) => self.issued.get(&attachment.upload_id),
            None => self.find_upload_of_key(&entry.key).filter(|_| entry.operation == Operation::Put),
        }
    }

    /// Returns the upload whose chunk or progress record has `key`.
    pub fn find_upload_of_key(&self, key: &RecordKey) -> Option<&IssuedUpload> {
        self.issued.get(get_progress_id(key).split_once('\0').filter(|_| key.collection == CHUNK_COLLECTION)?.1)
    }

    /// Checks the last entry of `log`. `is_accepted` tells whether a device has accepted a write and cannot have forgotten it.
    /// `prevents_adoption` tells whether an entry is an app's write that no other branch has or erases (rule F8).
    pub(super) fn check_last_entry(
        &self,
        environment: &mut Environment,
        log: &[LogEntry],
        is_accepted: impl Fn(WriteId) -> bool,
        prevents_adoption: impl Fn(&LogEntry) -> bool,
    ) {
        let Some((entry, earlier)) = log.split_last() else { return };
        let Some(IssuedUpload { attachment, placeholder, is_copy, .. }) = self.find_upload(entry) else { return };
        let original = if *is_copy { attachment.reverse_upload_id() } else { attachment.clone() };
        let upload_id = &original.upload_id;
        if *is_copy && entry.outcome == Outcome::Conflict {
            environment.record_situation(Situation::ObsoleteUploadCopyRejected);
        }
        if entry.key.collection == CHUNK_COLLECTION && !is_progress_key(&entry.key) {
            let mut offsets = (0..attachment.size).step_by(ATTACHMENT_CHUNK_BYTES);
            let offset = offsets.find(|&offset| attachment.create_chunk_key(offset) == entry.key);
            let is_intact = offset.is_some_and(|offset| {
                let size = ATTACHMENT_CHUNK_BYTES.min(attachment.size - offset);
                entry.value == generate_chunk(&original.create_chunk_key(offset).id, size)
            });
            environment.require(Check::Rule("A1"), is_intact, format_args!("chunk {:?} is altered", entry.key.id));
        }
        if entry.key.collection != ATTACHMENT_COLLECTION || !entry.outcome.is_effective() {
            return;
        }
        environment.record_situation(Situation::AttachmentPublished);
        if *is_copy {
            environment.record_situation(Situation::UploadDeliveredByCarrier);
        }
        let has_chunk = |offset| {
            let last = earlier.iter().rfind(|other| other.key == attachment.create_chunk_key(offset));
            last.is_some_and(|last| last.outcome.is_effective() && last.operation == Operation::Put)
        };
        let is_whole = (0..attachment.size).step_by(ATTACHMENT_CHUNK_BYTES).all(has_chunk);
        environment.require(
            Check::Rule("A1"),
            is_whole,
            format_args!("upload {upload_id} is published without a chunk"),
        );
        let is_cancelled = self.cancellations.get(upload_id).is_some_and(|deletion| deletion.is_some_and(&is_accepted));
        environment.require(
            Check::Rule("A4"),
            !is_cancelled,
            format_args!("the cancelled upload {upload_id} is published"),
        );
        // Damage to the author's store may have taken the placeholder, which its app is told (rule W3).
        let is_placeholder = |other: &LogEntry| Some(other.write_id) == *placeholder && other.outcome != Outcome::Lost;
        let Some(start) = earlier.iter().rposition(is_placeholder) else { return };
        // An erasure of the previous descriptor is no write of the name, so it does not prevent an adoption (rule F8).
        let is_adopted_after_erasure = |other: &LogEntry| {
            self.adopting_writes.contains(&entry.write_id)
                && (!prevents_adoption(other)
                    || iter_markers(earlier).any(|(_, marker)| marker.write_id == other.write_id))
        };
        let is_overriding = earlier[start + 1..].iter().any(|other| {
            other.key.id == entry.key.id
                && other.write_id != entry.write_id
                && other.outcome.is_effective()
                && !is_adopted_after_erasure(other)
        });
        environment.require(
            Check::Rule("A4"),
            !is_overriding,
            format_args!("upload {upload_id} overrides a later write"),
        );
    }

    /// Iterates over the background uploads whose placeholders `log` has, but neither their completions nor their ends.
    pub fn iter_unfinished<'a>(&'a self, log: &'a [LogEntry]) -> impl Iterator<Item = &'a IssuedUpload> {
        self.issued.values().filter(|upload| !upload.is_copy).filter(|upload| {
            let is_delivery = |entry: &LogEntry| {
                entry.key.collection == ATTACHMENT_COLLECTION
                    && entry.outcome.is_effective()
                    && Attachment::parse(&entry.key, &entry.value) == Some(upload.attachment.reverse_upload_id())
            };
            let key = upload.attachment.create_progress_key();
            let is_end = |entry: &LogEntry| {
                entry.key == key
                    && Attachment::parse(&key, &entry.value).is_none_or(|state| state.size == upload.attachment.size)
            };
            log.iter().any(|entry| Some(entry.write_id) == upload.placeholder)
                && !log.iter().any(|entry| is_end(entry) || is_delivery(entry))
        })
    }
}

impl History {
    /// Iterates over the stripes that the saved writes name which `value` has not sealed.
    pub fn iter_unsealed_content(&self, value: &RegisterValue) -> impl Iterator<Item = &Stripe> {
        let branch = value.version().epoch.branch();
        let unsealed = self.get_entries(branch).iter().skip(value.archive.sealed.write.0 as usize);
        unsealed.filter_map(move |entry| self.uploads.named_stripes.get(&(branch, entry.write_id))).map(Arc::as_ref)
    }
}

//! Keeps erased values from entering the log again, from an outbox, a salvage or an import (rule E4).

use std::collections::BTreeSet;

use pallas_codec::entry::{Operation, Outcome, RecordKey};
use pallas_wire::attachment::{Attachment, get_progress_id};
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::write::{AdmittedWrite, Authorization, Change};

use super::index::{Erasure, ErasureIndex};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriteFilter {
    pub index: ErasureIndex,
    /// The progress keys of the uploads from which this filter has removed a part.
    filtered_uploads: BTreeSet<RecordKey>,
}

impl WriteFilter {
    pub fn new(index: ErasureIndex) -> Self {
        Self { index, filtered_uploads: BTreeSet::new() }
    }

    /// Returns the newest erasure of the record that `change` edits, or whose attachment it adds or deletes.
    pub fn find_erasure(&self, change: &Change) -> Option<&Erasure> {
        if self.index.is_empty() {
            return None;
        }
        match Attachment::parse(&change.key, &change.value) {
            Some(attachment) => self.index.find_erasure(&attachment.key.create_record_key()),
            None => self.index.find_owner_erasure(&change.key).or_else(|| self.index.find_erasure(&change.key)),
        }
    }

    /// Returns whether `change` belongs to an erased record or upload.
    pub fn may_filter_change(&self, change: &Change) -> bool {
        self.find_erasure(change).is_some() || self.is_erased_upload_part(change)
    }

    /// Returns whether `change` continues or publishes an erased upload.
    pub fn is_erased_upload_part(&self, change: &Change) -> bool {
        !self.index.is_empty() && find_progress_key(change).is_some_and(|key| self.is_upload_erased(&key))
    }

    fn is_upload_erased(&self, progress_key: &RecordKey) -> bool {
        self.filtered_uploads.contains(progress_key) || self.index.find_erasure(progress_key).is_some()
    }

    /// Removes the value of each change whose author did not know of its record's erasure, according to `is_known`, and
    /// of each part of an erased upload. Returns whether there was such a change; the whole write then has no effect.
    pub fn filter_write(&mut self, admitted: &mut AdmittedWrite, is_known: impl Fn(&Change, &Erasure) -> bool) -> bool {
        !self.remove_erased_values(admitted, is_known).is_empty()
    }

    /// As [`Self::filter_write`], but returns those changes as they were.
    pub fn remove_erased_values(
        &mut self,
        admitted: &mut AdmittedWrite,
        is_known: impl Fn(&Change, &Erasure) -> bool,
    ) -> Vec<Change> {
        let mut removed = Vec::new();
        if self.index.is_empty() {
            return removed;
        }
        // Only the progress record names the record of an upload, and it follows the chunk in the same write.
        for change in admitted.write.changes.iter_mut().rev() {
            let upload = find_progress_key(change);
            if upload.as_ref().is_some_and(|key| self.is_upload_erased(key))
                || self.find_erasure(change).is_some_and(|erasure| !is_known(change, erasure))
            {
                self.filtered_uploads.extend(upload);
                removed.push(std::mem::replace(change, Change::new(change.key.clone(), Operation::Delete, "")));
            }
        }
        if !removed.is_empty() && !admitted.is_refused() {
            admitted.authorization = Authorization::create_rejection(Outcome::Erased);
        }
        removed
    }
}

/// Returns the progress key of the upload that `change` continues or publishes.
fn find_progress_key(change: &Change) -> Option<RecordKey> {
    if change.key.collection == CHUNK_COLLECTION && change.operation == Operation::Put {
        return Some(RecordKey { collection: CHUNK_COLLECTION.into(), id: get_progress_id(&change.key).into() });
    }
    Attachment::parse(&change.key, &change.value).map(|attachment| attachment.create_progress_key())
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::{ProducerId, WriteId};

    use super::*;
    use crate::record::append_writes;
    use pallas_wire::attachment::AttachmentKey;
    use pallas_wire::erasure::{ErasureMarker, ErasureReason};
    use pallas_wire::write::Write;

    #[test]
    fn a_deletion_of_an_attachment_of_an_erased_record_needs_knowledge_of_the_marker() {
        let create_write = |changes| {
            let id = WriteId { producer: ProducerId([1; 12]), sequence: 1 };
            AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms: 0, changes }, "ana".into())
        };
        let (mut log, key) = (Vec::new(), RecordKey { collection: "patients".into(), id: "1".into() });
        append_writes(
            &mut log,
            &[create_write(ErasureMarker::create_changes("1".into(), ErasureReason::Record, &[key]))],
        );
        let mut filter = WriteFilter::new(log.iter().collect());

        for (collection, id, name, is_known, expected) in [
            ("patients", "1", "photo", false, true),
            ("patients", "1", "scans/chest", false, true),
            ("patients", "1", "photo", true, false),
            ("patients", "2", "photo", false, false),
            ("visits", "1", "photo", false, false),
        ] {
            let key = AttachmentKey::new(collection, id, name);
            let mut deletion = create_write(vec![Change::new(key.create_descriptor_key(), Operation::Delete, "")]);
            assert_eq!(filter.filter_write(&mut deletion, |_, _| is_known), expected, "{key:?}, is_known: {is_known}");
        }
    }
}

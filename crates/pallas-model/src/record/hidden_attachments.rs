//! Decides whether the deletion of a record hides an attachment that its author had not seen.

use std::collections::BTreeMap;

use pallas_codec::entry::{Operation, RecordKey};
use pallas_wire::attachment::{Attachment, create_descriptor_prefix};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, is_reserved_collection};
use pallas_wire::write::{AdmittedWrite, Change, Rules};

use super::document::Document;
use super::get_prefix_end;
use super::log_reader::LogReader;
use super::open_record::OpenRecord;
use super::provenance::Reader;
use super::replay::RecordReplay;
use super::untagged_producers::InheritedWrites;

/// Returns whether `change`, the last of its record in `admitted`, is a deletion whose author states what it has seen.
pub(super) fn is_checked_deletion(admitted: &AdmittedWrite, change: &Change) -> bool {
    admitted.authorization.rules >= Rules::V0_5
        && admitted.context.is_some()
        && change.operation == Operation::Delete
        && change.if_version.or(change.read_version).is_some()
        && !is_reserved_collection(&change.key.collection)
}

/// Returns whether the record under `key` has an attachment of another author than that of `admitted`, in a version that
/// its context does not name, and whose upload is not erased. `open_records` supersede the states in `log`.
pub(super) fn has_unseen_attachment<L: LogReader + ?Sized>(
    log: &L,
    open_records: &BTreeMap<RecordKey, OpenRecord>,
    admitted: &AdmittedWrite,
    key: &RecordKey,
) -> Result<bool, L::Error> {
    let prefix = create_descriptor_prefix(&key.collection, &key.id);
    let [start, end] =
        [prefix.clone(), get_prefix_end(&prefix)].map(|id| RecordKey { collection: ATTACHMENT_COLLECTION.into(), id });
    let mut descriptor_keys = log.list_descriptor_keys(&prefix)?;
    descriptor_keys.extend(open_records.range(start..end).map(|(key, _)| key.clone()));
    let inherited = InheritedWrites::default();
    let is_unseen = |RecordReplay { document, provenance }: &RecordReplay| {
        let version = provenance.writes.get_last_position();
        document.is_some()
            && provenance.writes.has_unseen_write(Reader::new(admitted, &inherited))
            && admitted.context.as_ref().is_none_or(|context| !context.seen_attachments.contains(&version))
    };
    let read_replay = |key: &RecordKey| match open_records.get(key) {
        Some(record) => Ok(record.get_replay().clone()),
        None => log.read_key_state(key, log.get_last_position()).map(RecordReplay::new),
    };
    for key in descriptor_keys {
        let descriptor = read_replay(&key)?;
        if !is_unseen(&descriptor) {
            continue;
        }
        // The erasure of an upload deletes its progress record and leaves the descriptor, which no query returns.
        let attachment =
            descriptor.document.map(Document::into_bytes).and_then(|value| Attachment::parse(&key, &value));
        let progress = attachment.map(|attachment| read_replay(&attachment.create_progress_key())).transpose()?;
        if progress.is_none_or(|progress| progress.into_state().get_deletion_position().is_none()) {
            return Ok(true);
        }
    }
    Ok(false)
}

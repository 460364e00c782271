//! The placeholder of a background upload, and when a later write supersedes it (rule A4).

use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::{ATTACHMENT_COLLECTION, PLACEHOLDER_COLLECTION};
use pallas_wire::simulation::Mutation;
use pallas_wire::write::{AdmittedWrite, Rules};

use super::KeyState;

/// Returns whether the upload of a placeholder at `version` is cancelled, or its attachment has changed since.
pub fn is_placeholder_superseded<Error>(
    upload: &Attachment,
    version: WritePosition,
    read_state: impl Fn(&RecordKey) -> Result<KeyState, Error>,
) -> Result<bool, Error> {
    Ok(read_state(&upload.key.create_descriptor_key())?.get_version() > version
        || read_state(&upload.create_progress_key())?.get_deletion_position().is_some())
}

/// Returns whether `admitted` belongs to the copy of an upload that its author has completed, ended or replaced (rule P8).
pub(super) fn is_obsolete_copy<Error>(
    admitted: &AdmittedWrite,
    read_state: impl Fn(&RecordKey) -> Result<KeyState, Error>,
) -> Result<bool, Error> {
    let mut changes = admitted.write.changes.iter().filter(|_| admitted.write.id.producer.is_upload_copy());
    let Some(copy) = changes.find_map(|change| Attachment::parse(&change.key, &change.value)) else { return Ok(false) };
    let (original, placeholder_key) = (copy.reverse_upload_id(), copy.key.create_placeholder_key());
    let (placeholder, descriptor) = (read_state(&placeholder_key)?, read_state(&copy.key.create_descriptor_key())?);
    let named = placeholder.to_record().and_then(|record| Attachment::parse(&placeholder_key, &record.value));
    let last = if descriptor.get_version() > placeholder.get_version() { &descriptor } else { &placeholder };
    let is_replaced = descriptor.get_version() > placeholder.get_version()
        || named.is_none_or(|named| named.upload_id != original.upload_id);
    // After another device's upload, the content is kept as a rejected write.
    if is_replaced && last.get_last_device() == &*admitted.device {
        return Ok(true);
    }
    let state = read_state(&original.create_progress_key())?;
    let progress = state.to_record().and_then(|record| serde_json::from_slice::<serde_json::Value>(&record.value).ok());
    Ok(state.get_deletion_position().is_some() || progress.is_some_and(|progress| !progress["final_write"].is_null()))
}

/// Returns whether `admitted` completes a background upload after a later placeholder, upload or deletion of its name.
pub(super) fn is_superseded_completion<Error>(
    admitted: &AdmittedWrite,
    read_state: impl Fn(&RecordKey) -> Result<KeyState, Error>,
) -> Result<bool, Error> {
    let changes = &admitted.write.changes;
    let [.., deletion, descriptor] = &changes[..] else { return Ok(false) };
    let is_completion = admitted.authorization.rules >= Rules::V0_5
        && (&*deletion.key.collection, deletion.operation) == (PLACEHOLDER_COLLECTION, Operation::Delete)
        && descriptor.key.collection == ATTACHMENT_COLLECTION
        && !Mutation::CompletionOverridesLaterWrite.is_enabled();
    let Some(upload) = is_completion.then(|| Attachment::parse(&descriptor.key, &descriptor.value)).flatten() else {
        return Ok(false);
    };
    let state = read_state(&deletion.key)?;
    // Only a forced recovery can have lost the placeholder. A later completion deletes it.
    let Some(placeholder) = state.to_record() else { return Ok(state.get_deletion_position().is_some()) };
    let original =
        if admitted.write.id.producer.is_upload_copy() { upload.reverse_upload_id() } else { upload.clone() };
    Ok(Attachment::parse(&deletion.key, &placeholder.value).is_none_or(|named| named.upload_id != original.upload_id)
        || is_placeholder_superseded(&upload, placeholder.version, read_state)?)
}

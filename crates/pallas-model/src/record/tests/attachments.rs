//! The outcome of a deletion that hides attachments.

use pallas_wire::attachment::{Attachment, AttachmentKey};
use pallas_wire::envelope::WriteContext;

use super::*;

fn create_attachment_change(id: &str, name: &str, operation: Operation) -> Change {
    let value = if operation == Put { "{}" } else { "" };
    Change::new(AttachmentKey::new("stock", id, name).create_descriptor_key(), operation, value)
}

fn create_deletion() -> Change {
    Change { read_version: Some(WritePosition(1)), ..create_change("a", Delete, "") }
}

/// Returns the outcome of `changes` by "ana", who has read the record at position 1 and the attachments at `seen_positions`.
/// `earlier_writes` follow that record. The outcome must not depend on the grouping of the writes.
fn evaluate_changes(
    earlier_writes: &[(&str, Change)],
    changes: &[Change],
    seen_positions: &[u64],
    rules: Rules,
) -> Outcome {
    let record = [("bo", create_change("a", Put, "{}"))];
    let earlier = record.iter().chain(earlier_writes).map(|(device, change)| admit_write(device, vec![change.clone()]));
    let seen_attachments = seen_positions.iter().copied().map(WritePosition).collect();
    let last = AdmittedWrite {
        authorization: Authorization::with_rules(rules),
        context: Some(WriteContext { seen_attachments, ..WriteContext::default() }),
        ..admit_write("ana", changes.to_vec())
    };
    let writes = Vec::from_iter(earlier.chain([last]));
    let [separate, together] = [1, usize::MAX].map(|group_size| {
        let mut entries = Vec::new();
        writes.chunks(group_size).flat_map(|group| append_writes(&mut entries, group)).last().unwrap().outcome
    });
    assert_eq!(separate, together);
    together
}

#[test]
fn a_deletion_overwrites_exactly_the_unseen_attachments_of_other_authors() {
    let [photo, scan] = ["photo", "scan"].map(|name| create_attachment_change("a", name, Put));
    for (earlier_writes, seen_positions, expected) in [
        (vec![("bo", photo.clone())], vec![], Overwrote),
        (vec![("bo", photo.clone())], vec![2], Applied),
        (vec![("ana", photo.clone())], vec![], Applied),
        (vec![("bo", photo.clone()), ("bo", photo.clone())], vec![2], Overwrote),
        (vec![("bo", photo.clone()), ("bo", scan.clone())], vec![3], Overwrote),
        (vec![("bo", photo.clone()), ("bo", create_attachment_change("a", "photo", Delete))], vec![], Applied),
        (vec![("bo", create_attachment_change("b", "photo", Put))], vec![], Applied),
        (vec![("bo", photo.clone()), ("bo", create_change("a", Delete, ""))], vec![], Applied),
    ] {
        let outcome = evaluate_changes(&earlier_writes, &[create_deletion()], &seen_positions, Rules::V0_5);
        assert_eq!(outcome, expected, "{earlier_writes:?}, seen: {seen_positions:?}");
    }
}

#[test]
fn only_a_write_that_leaves_the_record_deleted_hides_an_attachment() {
    let earlier_writes = [("bo", create_attachment_change("a", "photo", Put))];
    let conditional = Change { if_version: Some(WritePosition(1)), ..create_change("a", Delete, "") };
    for (changes, rules, expected) in [
        (vec![conditional], Rules::V0_5, Overwrote),
        (vec![create_deletion(), create_change("a", Put, "{}")], Rules::V0_5, Applied),
        (vec![create_deletion(), create_attachment_change("a", "photo", Delete)], Rules::V0_5, Applied),
        (vec![create_deletion(), create_change("missing", Patch, "{}")], Rules::V0_5, Conflict),
        (vec![create_deletion()], Rules::V0_4, Applied),
    ] {
        assert_eq!(evaluate_changes(&earlier_writes, &changes, &[], rules), expected, "{changes:?}, {rules:?}");
    }
}

#[test]
fn a_deletion_does_not_overwrite_an_attachment_whose_upload_is_erased() {
    let key = AttachmentKey::new("stock", "a", "photo");
    let photo = Attachment { key: key.clone(), content_type: "image/png".into(), size: 1, upload_id: "1".into() };
    let [progress, descriptor] =
        [photo.create_progress_key(), key.create_descriptor_key()].map(|key| ("bo", photo.create_change(key)));
    let create_marker = |upload_id| ("server", Change::new(key.create_progress_key(upload_id), Delete, ""));
    for (earlier_writes, expected) in [
        (vec![progress.clone(), descriptor.clone()], Overwrote),
        (vec![progress.clone(), descriptor.clone(), create_marker("1")], Applied),
        (vec![progress, descriptor.clone(), create_marker("2")], Overwrote),
        // An imported upload has no progress record.
        (vec![descriptor.clone()], Overwrote),
        (vec![descriptor, create_marker("1")], Applied),
    ] {
        let outcome = evaluate_changes(&earlier_writes, &[create_deletion()], &[], Rules::V0_5);
        assert_eq!(outcome, expected, "{earlier_writes:?}");
    }
}

use std::time::Duration;

use pallas_codec::entry::Operation::{Delete, Patch, Put};
use pallas_codec::entry::{WriteId, WritePosition};
use pallas_model::erasure::WriteFilter;
use pallas_model::execution::QuerySource;
use pallas_model::record::RecordReplay;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::erasure::{
    BranchPosition, ErasureMarker, ErasureReason, ErasureTarget, InformedWrites, is_marker_write,
};
use pallas_wire::ids::BatchPosition;
use pallas_wire::register::fork::Fork;
use pallas_wire::write::Change;

use super::{adopt_branch, read_stripes, salvage_source};
use crate::annotation::{InformedList, create_annotation_write};
use crate::erasure::test_log::{TestLog, create_key, create_photo, create_photo_changes};
use crate::salvage::{AdoptionOptions, Replay, SalvagedWrite};

/// Salvages `branch` twice, as after a restart.
fn salvage_branch(log: &mut TestLog, branch: &TestLog, fork_position: WritePosition) {
    salvage_at_level(log, branch, fork_position, FormatLevel::CURRENT);
}

fn salvage_at_level(log: &mut TestLog, branch: &TestLog, fork_position: WritePosition, level: FormatLevel) {
    for _ in 0..2 {
        salvage_source(log, fork_position, read_stripes(branch, 1..=branch.get_position().0), level);
        log.run_survey();
    }
}

/// Returns two logs that share a record with a photo, and their fork position.
fn create_fork() -> (TestLog, TestLog, WritePosition) {
    let mut log = TestLog::default();
    log.save_patient("old");
    (log.clone(), log.clone(), log.get_position())
}

#[test]
fn a_salvaged_erasure_covers_the_writes_that_knew_of_no_erasure() {
    let (mut log, mut branch, fork_position) = create_fork();
    branch.erase_patient();
    log.save_patient("uninformed");

    salvage_branch(&mut log, &branch, fork_position);

    assert!(!log.has_text("old") && !log.has_text("uninformed"));
}

#[test]
fn a_salvaged_erasure_keeps_a_record_that_follows_the_same_erasure_of_this_log() {
    let (mut log, mut branch, fork_position) = create_fork();
    branch.erase_patient();
    log.erase_patient();
    log.save_patient("new");

    salvage_branch(&mut log, &branch, fork_position);

    assert!(log.has_patient("new") && !log.has_text("old"));
}

#[test]
fn a_creation_that_knew_of_the_salvaged_erasure_is_erased_only_by_a_later_one() {
    for (erasure_day, is_kept) in [(1, true), (3, false)] {
        let (mut log, mut branch, fork_position) = create_fork();
        branch.erase_patient();
        (branch.day, log.day) = (2, erasure_day);
        branch.save_patient("new");
        log.erase_patient();

        salvage_branch(&mut log, &branch, fork_position);

        assert_eq!(log.has_text("new"), is_kept);
    }
}

#[test]
fn the_marker_of_a_lost_stripe_keeps_its_successors_and_rejects_older_pending_writes() {
    let (_, mut branch, _) = create_fork();
    let start_index = branch.entries.len();
    branch.erase_patient();
    let (lost_indexes, marker_position) = (start_index..branch.entries.len(), branch.get_position());
    branch.save_patient("new");
    let mut log = branch.clone();
    log.entries.drain(lost_indexes);

    salvage_branch(&mut log, &branch, branch.get_position());

    assert!(log.has_patient("new"));
    let erasures = log.entries.get_erasures();
    let is_known = |(branch, position)| {
        let erasure = erasures.find_erasure(&create_key("1")).unwrap();
        erasure.is_known(BranchPosition { branch, position }, WritePosition(u64::MAX), 0)
    };
    assert_eq!([(0, WritePosition(0)), (0, marker_position), (1, WritePosition(0))].map(is_known), [false, true, true]);
}

#[test]
fn a_marker_is_salvaged_if_a_lost_stripe_has_taken_only_its_deletion() {
    let mut branch = TestLog::default();
    branch.save_change("1", Put, r#"{"note":"old"}"#);
    branch.erase_patient();
    let mut log = branch.clone();
    log.entries.remove(1);

    salvage_branch(&mut log, &branch, branch.get_position());

    assert!(log.entries.iter().any(|entry| entry.key == create_key("1") && entry.operation == Delete));
}

#[test]
fn a_salvaged_erasure_of_deleted_attachments_keeps_a_listed_photo() {
    for (is_imported, is_edited) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut log = TestLog::default();
        log.save_change("1", Put, "{}");
        if is_imported {
            log.import_photo("old")
        } else {
            log.save_photo("old")
        }
        let (mut branch, fork_position) = (log.clone(), log.get_position());
        branch.save_change("1", Delete, "");
        branch.erase_target(&ErasureTarget::DeletedAttachments { min_age: Duration::ZERO });
        if is_edited {
            log.save_change("1", Patch, r#"{"ward":2}"#);
        }

        salvage_branch(&mut log, &branch, fork_position);

        assert_eq!((log.has_photo("old"), log.has_text("bytes of old")), (is_edited, is_edited));
    }
}

#[test]
fn an_imported_photo_is_erased_if_its_deletion_returns_after_its_marker() {
    let mut log = TestLog::default();
    log.save_change("1", Put, "{}");
    log.import_photo("old");
    let (mut branch, fork_position) = (log.clone(), log.get_position());
    branch.save_change("1", Delete, "");
    branch.erase_target(&ErasureTarget::DeletedAttachments { min_age: Duration::ZERO });
    let markers = read_stripes(&branch, fork_position.0 + 2..=branch.get_position().0);

    salvage_source(&mut log, fork_position, markers, FormatLevel::CURRENT);
    salvage_branch(&mut log, &branch, fork_position);

    assert!(!log.has_text("bytes of old"));
}

#[test]
fn a_salvaged_sweep_keeps_an_upload_that_this_log_has_finished() {
    let (mut log, mut branch, fork_position) = create_fork();
    let photo = create_photo("old");
    // A survey gives the chunks the reason of the newest marker.
    for (reason, key) in [
        (ErasureReason::AbandonedUploads, photo.create_progress_key()),
        (ErasureReason::Record, photo.create_chunk_key(0)),
    ] {
        branch.save_changes(ErasureMarker::create_changes(format!("{reason:?}"), reason, &[key]));
    }

    salvage_branch(&mut log, &branch, fork_position);

    assert!(log.has_photo("old"));
}

#[test]
fn a_salvaged_write_publishes_no_upload_whose_parts_its_branch_has_erased() {
    let (mut log, mut branch, fork_position) = create_fork();
    let photo = create_photo("erased");
    let deletions = [photo.create_chunk_key(0), photo.create_progress_key()].map(|key| Change::new(key, Delete, ""));
    branch.save_changes([&deletions[..], &[photo.create_change(photo.key.create_descriptor_key())]].concat());

    salvage_branch(&mut log, &branch, fork_position);

    assert_eq!(log.read_value(photo.key.create_descriptor_key()), None);
}

#[test]
fn an_erasure_removes_only_its_record_from_a_salvaged_batch() {
    let (mut log, mut branch, fork_position) = create_fork();
    let create_change = |id| Change::new(create_key(id), Put, format!(r#"{{"note":"batch {id}"}}"#));
    branch.save_changes(["1", "2"].map(create_change).into());
    log.erase_patient();

    salvage_branch(&mut log, &branch, fork_position);

    assert!(!log.has_text("batch 1") && log.read_value(create_key("2")).is_some());
}

#[test]
fn a_salvaged_survey_keeps_a_placeholder_that_follows_the_erasure() {
    let create_placeholder = |upload_id| {
        let photo = create_photo(upload_id);
        photo.create_change(photo.key.create_placeholder_key())
    };
    let mut log = TestLog::default();
    log.save_changes(vec![create_placeholder("old")]);
    log.save_changes(ErasureMarker::create_changes("marker".into(), ErasureReason::Record, &[create_key("1")]));
    let (mut branch, fork_position) = (log.clone(), log.get_position());
    branch.run_survey();
    log.save_changes(vec![create_placeholder("new")]);

    salvage_branch(&mut log, &branch, fork_position);

    assert!(log.has_text(r#""upload_id":"new""#));
}

#[test]
fn the_salvaged_completion_of_an_erased_upload_has_no_effect() {
    let (mut log, mut branch, fork_position) = create_fork();
    let mut changes = Vec::from(crate::erasure::test_log::create_photo_changes("late"));
    changes.insert(2, Change::new(create_photo("late").key.create_placeholder_key(), Delete, ""));
    let completion = branch.save_changes(changes);
    log.erase_patient();

    salvage_branch(&mut log, &branch, fork_position);

    let entries = log.entries.iter().filter(|entry| entry.write_id == completion);
    assert_eq!(Vec::from_iter(entries.map(|entry| entry.outcome)), [pallas_codec::entry::Outcome::Erased; 4]);
}

#[test]
fn an_erasure_covers_a_salvaged_photo_that_was_imported() {
    let (mut log, mut branch, fork_position) = create_fork();
    branch.import_photo("imported");
    log.erase_patient();

    salvage_branch(&mut log, &branch, fork_position);

    assert!(!log.has_text("imported"));
}

#[test]
fn a_second_salvaged_erasure_covers_its_values_and_keeps_the_record_of_this_log() {
    for is_created_in_log in [false, true] {
        let (mut log, mut branch, fork_position) = create_fork();
        log.erase_patient();
        if is_created_in_log {
            log.save_patient("independent");
        }
        branch.erase_patient();
        branch.day = 2;
        branch.save_patient("second");
        salvage_branch(&mut log, &branch, fork_position);
        assert!(log.has_text("second"));
        branch.erase_patient();

        salvage_branch(&mut log, &branch, fork_position);

        assert_eq!(log.has_patient("independent"), is_created_in_log);
        assert!(!log.has_text("second"));
    }
}

/// Saves `changes` in `log` as the write of an outbox whose author knew of the markers of `branch`.
fn save_informed_write(log: &mut TestLog, branch: &TestLog, changes: Vec<Change>) -> WriteId {
    let marker = BranchPosition { branch: 0, position: branch.entries.get_erasures().find_last_position() };
    let first = branch.clone().save_changes(changes.clone());
    let range = InformedWrites { first, last_sequence: first.sequence, marker };
    log.append_writes(create_annotation_write(&InformedList::from_items(vec![range])).as_slice());
    assert!(log.entries.last().unwrap().outcome.is_effective());
    log.save_write("ana", first, changes);
    first
}

#[test]
fn a_salvaged_erasure_keeps_a_later_photo_that_an_outbox_has_logged_ahead_of_it() {
    for is_logged_in_branch in [false, true] {
        let (mut log, mut branch, fork_position) = create_fork();
        branch.save_change("1", Patch, r#"{"ward":"edited"}"#);
        branch.erase_patient();
        let stripes = read_stripes(&branch, 1..=branch.get_position().0);
        for changes in
            [vec![Change::new(create_key("1"), Put, r#"{"note":"new"}"#)], create_photo_changes("new").into()]
        {
            let write_id = save_informed_write(&mut log, &branch, changes.clone());
            if is_logged_in_branch {
                branch.save_write("ana", write_id, changes);
            }
        }

        salvage_source(&mut log, fork_position, stripes, FormatLevel::CURRENT);
        log.run_survey();
        salvage_branch(&mut log, &branch, fork_position);

        assert!(log.has_patient("new") && !log.has_text("old") && !log.has_text("edited"));
    }
}

#[test]
fn a_salvaged_erasure_keeps_a_later_upload_whose_record_is_created_afterwards() {
    for logged_count in [2, 3] {
        let (mut log, mut branch, fork_position) = create_fork();
        branch.erase_patient();
        let changes = create_photo_changes("new");
        save_informed_write(&mut log, &branch, changes[..logged_count].into());

        salvage_branch(&mut log, &branch, fork_position);

        assert!(log.read_value(create_key("1")).is_none() && !log.has_text("old"));
        log.save_changes(changes[2..].into());
        log.save_change("1", Put, r#"{"note":"new"}"#);
        assert!(log.has_patient("new"));
    }
}

/// Logs the first `change_count` changes of an upload after an erasure that both logs share. Returns that log after it has
/// salvaged a second erasure of the record.
fn salvage_second_erasure_after_upload(change_count: usize) -> TestLog {
    let (mut log, ..) = create_fork();
    log.erase_patient();
    let (mut branch, fork_position) = (log.clone(), log.get_position());
    branch.save_changes(ErasureMarker::create_changes("second".into(), ErasureReason::Record, &[create_key("1")]));
    log.save_changes(create_photo_changes("new")[..change_count].into());
    assert!(log.has_text("bytes of new"));
    salvage_branch(&mut log, &branch, fork_position);
    log
}

#[test]
fn a_second_salvaged_erasure_keeps_a_finished_upload_that_follows_the_first() {
    let mut log = salvage_second_erasure_after_upload(3);
    log.save_change("1", Put, r#"{"note":"new"}"#);
    assert!(log.has_patient("new"));
}

#[test]
#[should_panic(expected = "the unfinished upload is erased")]
fn a_second_salvaged_erasure_keeps_an_unfinished_upload_that_follows_the_first() {
    assert!(salvage_second_erasure_after_upload(2).has_text("bytes of new"), "the unfinished upload is erased");
}

#[test]
fn a_rejected_marker_is_planned_again() {
    let (mut log, mut branch, fork_position) = create_fork();
    branch.erase_patient();
    let mut replay = Replay::new(Fork { branch: 0, position: fork_position }, FormatLevel::CURRENT);
    replay.push_writes(read_stripes(&branch, 1..=branch.get_position().0));
    let mut marker_count = 0;

    while replay.has_work() {
        let planned = replay.plan_writes(&|query| Ok(log.run_query(query))).unwrap();
        marker_count += planned.iter().filter(|admitted| is_marker_write(&admitted.write)).count();
        log.append_writes(if marker_count == 1 { &[] } else { &planned });
    }

    assert!(marker_count == 2 && !log.has_text("old"));
}

#[test]
fn a_later_edit_of_an_outbox_keeps_no_erased_value() {
    let (mut log, mut branch, fork_position) = create_fork();
    branch.erase_patient();
    save_informed_write(&mut log, &branch, vec![Change::new(create_key("1"), Patch, r#"{"ward":1}"#)]);

    salvage_branch(&mut log, &branch, fork_position);

    assert!(log.read_value(create_key("1")).is_none() && !log.has_text("old"));
}

#[test]
fn a_salvaged_erasure_covers_the_writes_of_an_outbox_that_knew_only_of_an_earlier_marker() {
    let (mut log, mut branch, fork_position) = create_fork();
    branch.erase_patient();
    branch.save_change("1", Put, "{}");
    save_informed_write(&mut log, &branch, create_photo_changes("between").into());
    branch.erase_patient();

    salvage_branch(&mut log, &branch, fork_position);

    assert!(!log.has_text("between") && !log.has_text("old"));
}

#[test]
fn a_record_with_an_informed_write_keeps_no_erased_or_uninformed_value() {
    let creation = Change::new(create_key("1"), Put, r#"{"note":"new"}"#);
    let informed_writes = [
        (vec![creation.clone()], Some(creation.value.clone())),
        // It has met the erased value, so it is a listed conflict.
        (vec![Change { if_version: Some(WritePosition(0)), ..creation.clone() }], None),
        (vec![Change { operation: Patch, ..creation }], None),
        (create_photo_changes("new").into(), None),
    ];
    for level in [FormatLevel::V0_4, FormatLevel::CURRENT] {
        for (changes, expected_value) in &informed_writes {
            for operation in [None, Some(Patch), Some(Put)] {
                let (mut log, mut branch, fork_position) = create_fork();
                branch.erase_patient();
                if let Some(operation) = operation {
                    log.save_change("1", operation, r#"{"ward":"uninformed"}"#);
                    log.save_photo("uninformed");
                }
                save_informed_write(&mut log, &branch, changes.clone());

                salvage_at_level(&mut log, &branch, fork_position, level);

                let context = format!("{level:?}, {operation:?}, {changes:?}");
                assert_eq!(log.read_value(create_key("1")), *expected_value, "{context}");
                assert_eq!(
                    ["old", "uninformed", "new"].map(|text| log.has_text(text)),
                    [false, false, true],
                    "{context}"
                );
            }
        }
    }
}

#[test]
fn a_listed_creation_of_this_branch_stays_and_spares_no_other_record_of_its_store() {
    let (log, mut branch, fork_position) = create_fork();
    branch.erase_patient();
    let marker = BranchPosition { branch: 0, position: branch.entries.get_erasures().find_last_position() };
    for (id, expected_value) in [("1", Some(r#"{"note":"new"}"#.into())), ("2", None)] {
        let mut log = log.clone();
        let changes = vec![Change::new(create_key(id), Put, r#"{"note":"new"}"#)];
        let first = branch.clone().save_changes(changes.clone());
        let creations = vec![InformedWrites { first, last_sequence: first.sequence, marker }];
        log.append_writes(create_annotation_write(&InformedList { items: Vec::new(), creations }).as_slice());
        log.save_write("ana", first, changes);
        if id != "1" {
            let changes = vec![Change::new(create_key("1"), Put, r#"{"note":"old","ward":2}"#)];
            log.save_write("ana", WriteId { sequence: first.sequence + 1, ..first }, changes);
        }

        salvage_branch(&mut log, &branch, fork_position);

        assert_eq!((log.read_value(create_key("1")), log.has_text("old")), (expected_value, false));
    }
}

#[test]
fn a_creation_after_the_erasure_of_this_branch_stays_although_it_lists_an_older_marker() {
    let (mut log, mut branch, fork_position) = create_fork();
    branch.erase_patient();
    let marker = BranchPosition { branch: 0, position: branch.entries.get_erasures().find_last_position() };
    branch.save_change("1", Put, "{}");
    branch.erase_patient();
    log.erase_patient();
    let changes = vec![Change::new(create_key("1"), Put, r#"{"note":"new"}"#)];
    let first = branch.clone().save_changes(changes.clone());
    let creations = vec![InformedWrites { first, last_sequence: first.sequence, marker }];
    log.append_writes(create_annotation_write(&InformedList { items: Vec::new(), creations }).as_slice());
    log.save_write("ana", first, changes);

    salvage_branch(&mut log, &branch, fork_position);

    assert_eq!(log.read_value(create_key("1")), Some(r#"{"note":"new"}"#.into()));
}

#[test]
fn a_write_after_an_informed_creation_stays_unless_it_has_overwritten_it() {
    for has_read_creation in [false, true] {
        let (mut log, mut branch, fork_position) = create_fork();
        branch.erase_patient();
        save_informed_write(&mut log, &branch, vec![Change::new(create_key("1"), Put, r#"{"note":"new"}"#)]);
        let read_version = Some(if has_read_creation { log.get_position() } else { WritePosition(1) });
        let change = Change { read_version, ..Change::new(create_key("1"), Put, r#"{"note":"edited"}"#) };
        log.save_changes_as("ben", vec![change]);
        log.save_photo("later");

        salvage_branch(&mut log, &branch, fork_position);

        let expected_note = if has_read_creation { "edited" } else { "new" };
        assert_eq!(log.read_value(create_key("1")).unwrap(), format!(r#"{{"note":"{expected_note}"}}"#));
        assert_eq!((log.has_text("edited"), log.has_photo("later")), (has_read_creation, true));
    }
}

#[test]
fn an_edit_of_an_erased_value_is_erased_and_logged_again() {
    let (mut log, mut branch, fork_position) = create_fork();
    branch.erase_patient();
    branch.save_change("1", Put, r#"{"note":"new"}"#);
    let changes = vec![Change::new(create_key("1"), Patch, r#"{"ward":1}"#)];
    let write_id = save_informed_write(&mut log, &branch, changes.clone());
    branch.save_write("ana", write_id, changes);

    salvage_branch(&mut log, &branch, fork_position);
    adopt_branch(&mut log, fork_position, AdoptionOptions::default());

    assert!(!log.has_text("old"));
    assert_eq!(log.read_value(create_key("1")), branch.read_value(create_key("1")));
    let erasures = log.entries.get_erasures();
    let entries = log.entries.into_iter().filter(|entry| entry.key == create_key("1"));
    let mut entries = entries.map(|entry| erasures.mask_entry(entry));
    assert!(entries.try_fold(RecordReplay::default(), |replay, entry| replay.apply_entry(&entry)).is_ok());
}

#[test]
fn repeated_saves_of_the_erased_record_after_an_informed_creation_are_erased() {
    for (informed_operations, operations) in
        [(&[Put][..], &[Put, Put][..]), (&[Put, Patch], &[Put]), (&[Put], &[Patch, Put])]
    {
        let (mut log, mut branch, fork_position) = create_fork();
        branch.erase_patient();
        for &operation in informed_operations {
            save_informed_write(&mut log, &branch, vec![Change::new(create_key("1"), operation, r#"{"note":"new"}"#)]);
        }
        for &operation in operations {
            let value = if operation == Put { r#"{"note":"old"}"# } else { "{}" };
            let change = Change::new(create_key("1"), operation, value);
            log.save_changes_as("ben", vec![Change { read_version: Some(WritePosition(1)), ..change }]);
        }

        salvage_branch(&mut log, &branch, fork_position);

        assert_eq!(
            (log.read_value(create_key("1")).unwrap(), log.has_text("old")),
            (r#"{"note":"new"}"#.into(), false)
        );
    }
}

#[test]
fn an_informed_deletion_of_a_later_record_stays() {
    let (mut log, mut branch, fork_position) = create_fork();
    branch.erase_patient();
    branch.save_change("1", Put, r#"{"note":"new"}"#);
    save_informed_write(&mut log, &branch, vec![Change::new(create_key("1"), Delete, "")]);

    salvage_branch(&mut log, &branch, fork_position);

    assert!(log.read_value(create_key("1")).is_none() && !log.has_text("old"));
}

/// Erases the record in `branch`, and salvages that marker from a batch which follows a missing one.
fn salvage_marker_after_gap(log: &mut TestLog, branch: &mut TestLog, fork_position: WritePosition) {
    branch.save_change("2", Put, "{}");
    branch.erase_patient();
    let marker = read_stripes(branch, 1..=branch.get_position().0).pop().unwrap();
    let marker = SalvagedWrite::from_batch_after_gap(marker.admitted, BatchPosition(2), 0, None);
    salvage_source(log, fork_position, vec![marker], FormatLevel::CURRENT);
}

/// Logs the last write of `branch` as the server admits it from an outbox, and returns it as a stripe has it.
fn offer_last_write(log: &mut TestLog, branch: &TestLog, fork_position: WritePosition) -> SalvagedWrite {
    let salvaged = read_stripes(branch, 1..=branch.get_position().0).pop().unwrap();
    let (mut offered, first) = (salvaged.admitted.clone(), salvaged.admitted.write.id);
    let marker = BranchPosition { branch: 0, position: branch.entries.get_erasures().find_last_position() };
    let list = InformedList::from_items(vec![InformedWrites { first, last_sequence: 1, marker }]);
    log.append_writes(create_annotation_write(&list).as_slice());
    WriteFilter::new(log.entries.get_erasures())
        .filter_write(&mut offered, |_, erasure| erasure.is_known(marker, fork_position, 0));
    log.append_writes(&[offered]);
    salvaged
}

#[test]
fn a_source_restores_a_creation_that_was_filtered_by_a_marker_without_a_position() {
    let (mut log, mut branch, fork_position) = create_fork();
    salvage_marker_after_gap(&mut log, &mut branch, fork_position);
    let earlier_state = branch.clone();
    branch.save_change("1", Put, r#"{"note":"new"}"#);
    let creation = offer_last_write(&mut log, &branch, fork_position);

    salvage_source(&mut log, fork_position, vec![creation], FormatLevel::CURRENT);
    salvage_branch(&mut log, &earlier_state, fork_position);

    assert_eq!(log.read_value(create_key("1")), branch.read_value(create_key("1")));
}

#[test]
fn a_marker_without_a_position_keeps_a_later_creation_that_only_an_outbox_has() {
    let (mut log, mut branch, fork_position) = create_fork();
    salvage_marker_after_gap(&mut log, &mut branch, fork_position);
    branch.save_change("1", Put, r#"{"note":"new"}"#);

    offer_last_write(&mut log, &branch, fork_position);

    assert!(log.has_text("new"));
}

#[test]
fn a_marker_without_a_position_rejects_a_pending_write_that_knew_only_of_an_earlier_marker_in_the_gap() {
    let (mut log, mut branch, fork_position) = create_fork();
    branch.save_change("3", Put, "{}");
    branch.erase_target(&ErasureTarget::Record(create_key("3")));
    let mut offline_view = branch.clone();
    offline_view.save_change("1", Put, r#"{"note":"uninformed"}"#);
    salvage_marker_after_gap(&mut log, &mut branch, fork_position);

    offer_last_write(&mut log, &offline_view, fork_position);

    assert!(!log.has_text("uninformed"));
}

#[test]
fn the_marker_of_a_lost_stripe_covers_an_uninformed_outbox_and_keeps_a_later_creation() {
    for is_created_again in [false, true] {
        let (_, mut branch, _) = create_fork();
        let (offline_view, start_index) = (branch.clone(), branch.entries.len());
        branch.erase_patient();
        let lost_indexes = start_index + branch.entries[start_index..].len() - 1..branch.entries.len();
        branch.save_change("2", Put, "{}");
        let mut log = branch.clone();
        log.entries.drain(lost_indexes);
        save_informed_write(
            &mut log,
            &offline_view,
            vec![Change::new(create_key("1"), Put, r#"{"note":"uninformed"}"#)],
        );
        if is_created_again {
            log.save_changes_as("ben", vec![Change::new(create_key("1"), Delete, "")]);
            log.save_changes_as("ben", vec![Change::new(create_key("1"), Put, r#"{"note":"new"}"#)]);
        }

        salvage_branch(&mut log, &branch, branch.get_position());

        let expected = is_created_again.then(|| r#"{"note":"new"}"#.into());
        assert_eq!((log.read_value(create_key("1")), log.has_text("uninformed")), (expected, false));
    }
}

#[test]
fn a_purge_of_the_other_branch_erases_its_values_here_too() {
    for is_purge_first in [false, true] {
        let (mut log, mut first_branch, fork_position) = create_fork();
        let mut second_branch = log.clone();
        first_branch.erase_patient();
        second_branch.save_change("1", Put, r#"{"note":"uninformed"}"#);
        let earlier_stripes = read_stripes(&second_branch, 1..=second_branch.get_position().0);
        save_informed_write(
            &mut second_branch,
            &first_branch,
            vec![Change::new(create_key("1"), Put, r#"{"note":"new"}"#)],
        );
        let end = second_branch.get_position().0;
        salvage_branch(&mut second_branch, &first_branch, fork_position);
        let mut sources = [earlier_stripes, read_stripes(&second_branch, end - 1..=second_branch.get_position().0)];
        sources.rotate_left(is_purge_first.into());

        for writes in sources {
            let mut replay = Replay::new(Fork { branch: 1, position: fork_position }, FormatLevel::CURRENT);
            replay.push_writes(writes);
            super::run_replay(&mut log, &mut replay);
        }

        assert_eq!(log.read_value(create_key("1")).unwrap(), r#"{"note":"new"}"#);
        assert!(!log.has_text("uninformed") && !log.has_text("old"));
    }
}

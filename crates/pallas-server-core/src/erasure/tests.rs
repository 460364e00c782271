//! What is erased by its age, and by a survey.

use pallas_codec::entry::{Operation, ProducerId, WriteId};
use pallas_wire::erasure::{ErasureMarker, ErasureReason, ErasureTarget};
use pallas_wire::write::Change;

use super::test_log::{TestLog, create_key, create_photo, create_photo_changes};
use super::{AgeContext, ErasurePlanner, survey_erasures};

fn create_visit() -> Vec<Change> {
    vec![Change::new(create_key("visit"), Operation::Put, "{}")]
}

fn save_visits(log: &mut TestLog, day: i64, devices: &[&str]) {
    log.day = day;
    devices.iter().for_each(|device| _ = log.save_changes_as(device, create_visit()));
}

/// Returns the numbers of attachments that are deleted for 90 days, and for which that is disputed.
fn count_old_attachments(log: &TestLog, context: AgeContext) -> (usize, usize) {
    let target = ErasureTarget::DeletedAttachments { min_age: std::time::Duration::from_secs(90 * 86_400) };
    let Ok(plan) = ErasurePlanner::new(&log.entries[..]).plan_order(&target, &Default::default(), context);
    (plan.summary.attachment_count, plan.summary.disputed_count)
}

fn count_abandoned_uploads(log: &TestLog, context: AgeContext) -> usize {
    let Ok(plan) = ErasurePlanner::new(&log.entries[..]).plan_abandoned_uploads(context);
    plan.summary.attachment_count
}

/// Returns a log on day 100, in which a photo was deleted on day 0 by its author's clock, and then `witnesses` wrote.
fn create_deletion(witnesses: &[&str]) -> TestLog {
    let mut log = TestLog::default();
    log.save_patient("old");
    save_visits(&mut log, 0, &["ben", "eva"]);
    log.save_change("1", Operation::Delete, "");
    save_visits(&mut log, 0, &["ana"; 500]);
    save_visits(&mut log, 0, witnesses);
    save_visits(&mut log, 100, &["ana", "ben"]);
    log
}

#[test]
fn a_survey_keeps_an_attachment_that_is_saved_between_its_plan_and_its_marker() {
    let mut log = TestLog::default();
    log.save_patient("old");
    log.save_changes(ErasureMarker::create_changes("marker".into(), ErasureReason::Record, &[create_key("1")]));
    let Ok(survey) = survey_erasures(&log.entries[..], Default::default(), [0; 32]);

    log.save_patient("new");
    log.append_writes(&survey.writes);
    log.run_survey();

    assert!(log.has_patient("new") && !log.has_text("bytes of old"));
}

#[test]
fn an_age_needs_the_later_writes_of_two_other_devices() {
    for (witnesses, expected) in [(&[][..], (0, 1)), (&["ben"], (0, 1)), (&["eva"], (0, 0)), (&["ben", "eva"], (1, 0))]
    {
        let log = create_deletion(witnesses);
        assert_eq!(count_old_attachments(&log, log.get_age_context()), expected, "{witnesses:?}");
    }
}

#[test]
fn an_attachment_that_is_saved_after_the_deletion_of_its_record_is_deleted_from_then_on() {
    let mut log = create_deletion(&["ben", "eva"]);
    log.save_photo("late");
    save_visits(&mut log, 100, &["ben", "eva"]);
    assert!(!log.has_photo("late"));
    assert_eq!(count_old_attachments(&log, log.get_age_context()), (0, 0));

    save_visits(&mut log, 200, &["ana", "ben", "eva"]);
    assert_eq!(count_old_attachments(&log, log.get_age_context()), (2, 0));
    log.save_change("1", Operation::Put, "{}");
    assert!(log.has_photo("late"));
    assert_eq!(count_old_attachments(&log, log.get_age_context()), (1, 0));
}

#[test]
fn an_imported_deletion_is_as_old_as_its_import() {
    let chunk_producers = [1, 2, 3].map(|byte| ProducerId::create_for_import([byte; 12]));
    for (release, producers) in [("0.4", chunk_producers), ("0.3", [ProducerId([1; 12]); 3])] {
        let mut log = TestLog { day: 5, ..TestLog::default() };
        log.save_patient("new");
        log.day = 0;
        let deletion = vec![Change::new(create_key("1"), Operation::Delete, "")];
        let writes = [("ana", deletion), ("ben", create_visit()), ("eva", create_visit())];
        for (((device, changes), producer), sequence) in writes.into_iter().zip(producers).zip(1..) {
            log.save_write(device, WriteId { producer, sequence }, changes);
        }
        (4..700)
            .for_each(|sequence| log.save_write("eva", WriteId { producer: producers[2], sequence }, create_visit()));

        for (day, expected) in [(100, (0, 0)), (190, (1, 0))] {
            save_visits(&mut log, day, &["ana", "ben", "eva"]);
            assert_eq!(count_old_attachments(&log, log.get_age_context()), expected, "release {release}, day {day}");
        }
    }
}

/// Returns a log on day 40 with an unfinished upload of day 0. `get_next_id` identifies the next write of its author's name.
fn create_upload(is_imported: bool, get_next_id: impl Fn(WriteId) -> WriteId) -> TestLog {
    let (mut log, [chunk, progress, _]) = (TestLog::default(), create_photo_changes("unfinished"));
    let mut changes = vec![chunk];
    if is_imported {
        log.save_changes(std::mem::take(&mut changes));
    }
    let write_id = log.save_changes([changes, vec![progress]].concat());
    [0, 40].into_iter().for_each(|day| save_visits(&mut log, day, &["ben", "eva"]));
    log.save_write("ana", get_next_id(write_id), create_visit());
    log
}

fn increment_sequence(id: WriteId) -> WriteId {
    WriteId { sequence: id.sequence + 1, ..id }
}

#[test]
fn only_a_later_write_of_the_same_store_shows_that_an_upload_is_abandoned() {
    let open_store = |store_tag| WriteId { producer: ProducerId([7; 12]).with_store_tag(store_tag), sequence: 1 };
    for (description, log, expected) in [
        ("same producer", create_upload(false, increment_sequence), 1),
        ("restart", create_upload(false, |id| open_store(id.producer.get_store_tag())), 1),
        ("replacement phone", create_upload(false, |_| open_store([7; 3])), 0),
        ("import", create_upload(true, increment_sequence), 0),
    ] {
        assert_eq!(count_abandoned_uploads(&log, log.get_age_context()), expected, "{description}");
    }
}

#[test]
fn a_later_write_does_not_show_that_a_background_upload_is_abandoned() {
    let mut log = create_upload(false, increment_sequence);
    let upload = create_photo("unfinished");

    log.save_changes(vec![upload.create_change(upload.key.create_placeholder_key())]);

    assert_eq!(count_abandoned_uploads(&log, log.get_age_context()), 0);
}

#[test]
fn nothing_is_erased_by_age_if_the_log_may_lack_a_later_write() {
    let log = create_upload(false, increment_sequence);
    assert_eq!(count_abandoned_uploads(&log, AgeContext { is_log_incomplete: true, ..log.get_age_context() }), 0);
    let recovery_position = log.get_position();
    assert_eq!(count_abandoned_uploads(&log, AgeContext { recovery_position, ..log.get_age_context() }), 0);
    let log = create_deletion(&["ben", "eva"]);
    assert_eq!(count_old_attachments(&log, AgeContext { is_log_incomplete: true, ..log.get_age_context() }), (0, 1));
}

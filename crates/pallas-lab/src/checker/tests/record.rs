use std::fs;
use std::path::{Path, PathBuf};

use super::*;

/// Records one unanswered write and an empty log, and returns the event file's path.
fn record_minimal_run(run_directory: &Path, shard: Shard) -> PathBuf {
    let recorder = Recorder::create(run_directory, shard).unwrap();
    recorder.record_write("a", "a", &create_line(Put, "x", 1));
    recorder
        .record(Event::Changes { sent_us: recorder.get_time_us(), page: LogPage { items: Vec::new(), next: None } });
    recorder.sync().unwrap();
    fs::read_dir(get_record_directory(run_directory)).unwrap().next().unwrap().unwrap().path()
}

#[test]
fn run_without_observations_shows_its_promises_as_untested() {
    let run_directory = tempfile::tempdir().unwrap();
    record_minimal_run(run_directory.path(), Shard::default());
    let verdict = check_run(run_directory.path()).unwrap();
    assert_eq!(verdict.violations, []);
    for report in &verdict.promises {
        let expected =
            if report.promise == Promise::CompleteRun { PromiseResult::Passed } else { PromiseResult::Untested };
        assert_eq!(report.result, expected, "{}", report.statement);
    }
    assert!(verdict.to_string().contains("(promise 1): Untested"));
}

#[test]
fn missing_shard_is_a_violation() {
    let run_directory = tempfile::tempdir().unwrap();
    record_minimal_run(run_directory.path(), Shard { count: 2, ..Shard::default() });
    assert_eq!(check_run(run_directory.path()).unwrap().violations[0].check, Check::AllShardsPresent);
    record_minimal_run(run_directory.path(), Shard { index: 1, count: 2, ..Shard::default() });
    assert_eq!(check_run(run_directory.path()).unwrap().violations, []);
}

#[test]
fn missing_log_is_one_violation_and_leaves_writes_undecided() {
    let mut script = Script::new();
    script.save_write("a", Put, "x", 1);
    script.read_confirmed("a", "x", 1, 1);
    script.sample_device("a", DeviceState::Online, 1, 0);
    let verdict = script.check_record();
    assert_eq!(
        verdict.violations.iter().map(|violation| violation.check).collect::<Vec<_>>(),
        [Check::FinalLogCollected]
    );
    assert_eq!(get_report(&verdict, Check::SavedWriteLogged).undecided, 1);
}

#[test]
fn failure_reported_by_the_lab_is_a_violation() {
    let mut script = Script::new();
    script.record(Event::Failure { message: "device a crashed".into() });
    assert_eq!(script.assert_violations(&[Check::NoLabFailure]).violations[0].message, "device a crashed");
}

#[test]
fn incomplete_last_line_is_ignored_and_other_damage_is_named() {
    let run_directory = tempfile::tempdir().unwrap();
    let describe_error = || format!("{:#}", check_run(run_directory.path()).unwrap_err());
    assert!(describe_error().contains("has no run record"));
    let path = record_minimal_run(run_directory.path(), Shard::default());
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{text}{{\"time_")).unwrap();
    assert_eq!(check_run(run_directory.path()).unwrap().violations, []);
    fs::write(&path, format!("{text}{{\"time_\n")).unwrap();
    assert!(describe_error().contains("line 4 is corrupt"));
    fs::write(&path, "{\"version\":2}\n").unwrap();
    assert!(describe_error().contains("requires a newer pallas"));
}

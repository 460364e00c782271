use super::*;

#[test]
fn saved_write_missing_from_the_log_is_caught() {
    let mut script = Script::new();
    script.save_write("a", Put, "x", 1);
    script.sample_server("primary", ServerState::Serving, 1);
    script.log.clear();
    script.assert_violations(&[Check::SavedWriteLogged, Check::SavedPositionLogged]);
}

#[test]
fn saved_write_lost_in_a_rebuild_is_caught_although_its_author_was_destroyed() {
    let mut script = Script::new();
    script.save_write("a", Put, "x", 1);
    script.inject_fault("a", Fault::Destroy);
    script.log.clear();
    script.rebuild_server();
    script.assert_violations(&[Check::SavedWriteSurvived]);
}

#[test]
fn saved_write_that_returns_at_another_position_is_caught() {
    let mut script = Script::new();
    let pending = script.accept_write("b", Put, "y", 1);
    let saved = script.save_write("a", Put, "x", 1);
    script.log.clear();
    script.rebuild_server();
    script.commit_write(pending);
    script.commit_write(saved);
    script.assert_violations(&[Check::SavedWriteSurvived]);
}

#[test]
fn duplicate_is_caught_under_the_same_and_under_a_new_id() {
    for write_id in ["w0", "new"] {
        for is_answered in [true, false] {
            let mut script = Script::new();
            let request = script.send_write("a", Put, "x", 1);
            if is_answered {
                script.reply_pending(request);
            }
            script.commit_write(request);
            script.commit_write(request).write_id = Some(write_id.into());
            script.assert_violations(&[Check::LoggedWriteRequested]);
        }
    }
}

#[test]
fn altered_log_entry_is_caught() {
    let mutations: [fn(&mut LogItem); 3] = [
        |item| item.value = Some(ValueDigest::compute(r#"{"n":1.0}"#)),
        |item| item.key = Some(create_key("y")),
        |item| item.device = "b".into(),
    ];
    for mutate_item in mutations {
        let mut script = Script::new();
        script.save_write("a", Put, "x", 1);
        mutate_item(&mut script.log[0]);
        script.assert_violations(&[Check::LoggedWriteRequested]);
    }
}

#[test]
fn unanswered_writes_may_each_be_logged_or_not() {
    for logged_count in 0..=2 {
        let mut script = Script::new();
        let requests = [(); 2].map(|()| script.send_write("a", Put, "x", 1));
        script.save_write("a", Put, "y", 1);
        for &request in requests.iter().rev().take(logged_count) {
            script.commit_write(request);
        }
        script.sample_device("a", DeviceState::Online, 1, 0);
        script.assert_violations(&[]);
    }
}

#[test]
fn refused_write_must_not_be_logged_but_a_failed_one_may_be() {
    for (status, expected) in [(507, &[Check::LoggedWriteRequested][..]), (500, &[])] {
        let mut script = Script::new();
        let request = script.send_write("a", Put, "x", 1);
        script.record(Event::WriteReply { request, reply: WriteReply::Error { status, code: String::new() } });
        script.commit_write(request);
        script.assert_violations(expected);
    }
}

#[test]
fn write_id_reused_after_a_rollback_is_caught() {
    let mut script = Script::new();
    script.inject_fault("a", Fault::Snapshot);
    script.save_write("a", Put, "x", 1);
    script.inject_fault("a", Fault::Rollback);
    let request = script.send_write("a", Put, "x", 2);
    script.record(Event::WriteReply { request, reply: WriteReply::Pending { write_id: "w0".into() } });
    script.assert_violations(&[Check::UniqueWriteId]);
}

#[test]
fn gap_or_change_in_the_log_is_caught() {
    let mutations: [fn(&mut LogItem); 2] = [|item| item.position = 3, |item| item.time_ms = 1];
    for mutate_item in mutations {
        let mut script = Script::new();
        script.save_write("a", Put, "x", 1);
        script.collect_log();
        mutate_item(&mut script.log[0]);
        script.assert_violations(&[Check::StableLog]);
    }
}

/// Saves writes at the positions 1 and 3. The positions 2 and 4 are missing from the change feed.
fn create_script_with_gaps(unlisted_positions: &[u64]) -> Script {
    let mut script = Script::new();
    script.save_write("a", Put, "x", 1);
    let system_write = script.send_write("system", Put, "y", 1);
    script.commit_write(system_write);
    script.save_write("a", Put, "x", 2);
    script.log.remove(1);
    script.sample_server_at("primary", ServerState::Serving, 1, 4);
    script.record(Event::UnlistedChanges { positions: unlisted_positions.to_vec() });
    script
}

#[test]
fn only_an_entry_of_an_unlisted_collection_explains_a_gap() {
    let verdict = create_script_with_gaps(&[2, 4]).assert_violations(&[]);
    assert_eq!(get_report(&verdict, Check::SavedWriteLogged).passed, 2);
    create_script_with_gaps(&[4]).assert_violations(&[Check::StableLog]);
    create_script_with_gaps(&[2]).assert_violations(&[Check::SavedPositionLogged]);
}

#[test]
fn saved_write_whose_position_has_an_unlisted_entry_is_caught() {
    let mut script = create_script_with_gaps(&[2, 3, 4]);
    script.log.pop();
    script.assert_violations(&[Check::SavedWriteLogged]);
}

#[test]
fn only_an_erasure_marker_of_the_server_needs_no_request() {
    for (device, collection, is_correct) in
        [("server", "_erasures", true), ("server", "c", false), ("a", "_erasures", false)]
    {
        let mut script = Script::new();
        script.save_write("a", Put, "x", 1);
        let key = Some(crate::workload::Key { collection: collection.into(), id: "marker".into() });
        script.log.push(LogItem { position: 2, write_id: None, device: device.into(), key, ..script.log[0].clone() });
        script.assert_violations(if is_correct { &[] } else { &[Check::LoggedWriteRequested] });
    }
}

#[test]
fn outcome_must_equal_the_models() {
    for (op, id, outcome, is_correct) in [
        (Patch, "missing", Outcome::Conflict, true),
        (Patch, "missing", Outcome::Applied, false),
        (Increment, "x", Outcome::Conflict, false),
        (Increment, "x", Outcome::Overwrote, false),
        (Put, "x", Outcome::Overwrote, true),
        (Delete, "missing", Outcome::Applied, true),
    ] {
        let mut script = Script::new();
        script.save_write("a", Put, "x", 1);
        let request = script.accept_write("b", op, id, 1);
        script.commit_write(request).outcome = outcome;
        script.assert_violations(if is_correct { &[] } else { &[Check::WriteOutcome] });
    }
}

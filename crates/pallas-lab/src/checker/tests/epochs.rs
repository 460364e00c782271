use super::*;

#[test]
fn two_servers_may_claim_but_not_serve_one_epoch() {
    for (state, expected) in [(ServerState::Electing, &[][..]), (ServerState::Serving, &[Check::OneServerPerEpoch])] {
        let mut script = Script::new();
        script.sample_server("spare", state, 1);
        script.assert_violations(expected);
    }
}

#[test]
fn device_epoch_may_decrease_only_to_that_of_a_snapshot() {
    for (fault, epoch, is_correct) in
        [(Fault::PowerLoss, 2, false), (Fault::Rollback, 2, true), (Fault::Rollback, 1, false), (Fault::Wipe, 0, true)]
    {
        let mut script = Script::new();
        script.sample_device("a", DeviceState::Online, 2, 0);
        script.inject_fault("a", Fault::Snapshot);
        script.sample_device("a", DeviceState::Online, 3, 0);
        script.inject_fault("a", fault);
        script.sample_device("a", DeviceState::Offline, epoch, 0);
        script.assert_violations(if is_correct { &[] } else { &[Check::MonotonicDeviceEpoch] });
    }
}

#[test]
fn write_saved_by_an_older_epoch_is_caught() {
    let mut script = Script::new();
    script.sample_device("a", DeviceState::Restoring, 2, 0);
    script.save_write("a", Put, "x", 1);
    script.sample_server("primary", ServerState::Serving, 1);
    script.assert_violations(&[Check::NoWriteInOldEpoch]);
}

#[test]
fn replaced_server_must_not_serve_its_old_epoch_after_a_restart() {
    for (state, epoch, is_correct) in
        [(ServerState::Standby, 1, true), (ServerState::Serving, 3, true), (ServerState::Serving, 1, false)]
    {
        let mut script = Script::new();
        script.rebuild_server();
        script.inject_fault("primary", Fault::Start);
        script.sample_server("primary", state, epoch);
        script.assert_violations(if is_correct { &[] } else { &[Check::ReplacedServerFenced] });
    }
}

#[test]
fn partitioned_server_may_report_serving_but_must_save_nothing() {
    for (saved_position, expected) in [(0, &[][..]), (1, &[Check::WholeHistoryServed])] {
        let mut script = Script::new();
        script.sample_server("spare", ServerState::Serving, 2);
        script.save_write("a", Put, "x", 1);
        script.sample_server_at("primary", ServerState::Serving, 1, saved_position);
        script.assert_violations(expected);
    }
}

#[test]
fn even_a_correct_answer_from_a_restoring_server_is_caught() {
    let refusal = ReadReply::Error { status: 503, code: "restoring".into() };
    for (reply, expected) in
        [(refusal, &[][..]), (create_answer(1, 1, Source::Confirmed), &[Check::NoAnswerWithoutServer])]
    {
        let mut script = Script::new();
        script.save_write("a", Put, "x", 1);
        script.start_spare();
        for sample_index in 0..200 {
            script.sample_server("spare", ServerState::Restoring, 2);
            if sample_index == 100 {
                script.read_record("b", "x", Consistency::Confirmed, reply.clone());
            }
        }
        // The status may lag behind the first answers.
        script.read_confirmed("b", "x", 1, 1);
        script.sample_server("spare", ServerState::Restoring, 2);
        script.sample_server("spare", ServerState::Serving, 2);
        let verdict = script.assert_violations(expected);
        let report = get_report(&verdict, Check::NoAnswerWithoutServer);
        assert_eq!(report.passed + report.violated, 1);
    }
}

#[test]
fn record_missing_just_after_a_rebuild_is_caught() {
    let mut script = Script::new();
    script.save_write("a", Put, "x", 1);
    script.rebuild_server();
    script.read_record("a", "x", Consistency::Confirmed, create_not_found(Source::Confirmed));
    script.save_write("a", Put, "y", 1);
    script.assert_violations(&[Check::ConfirmedRead, Check::ReadAroundRebuild, Check::OwnWriteAfterRebuild]);
}

use super::*;

/// Saves `x` = 1 at position 1, and commits `x` = 2 at position 2 without a receipt.
fn create_script_with_unacknowledged_write() -> Script {
    let mut script = Script::new();
    script.save_write("a", Put, "x", 1);
    let request = script.accept_write("a", Put, "x", 2);
    script.commit_write(request);
    script
}

#[test]
fn confirmed_reads_may_advance_but_not_regress() {
    for (numbers, expected) in [([1, 1, 2], &[][..]), ([1, 2, 1], &[Check::ConfirmedRead, Check::FinalRecord])] {
        let mut script = create_script_with_unacknowledged_write();
        for (node, number) in ["b", "c", "d"].into_iter().zip(numbers) {
            script.read_confirmed(node, "x", number, number as u64);
        }
        script.assert_violations(expected);
    }
}

#[test]
fn receipt_for_another_key_makes_a_read_stale() {
    let mut script = create_script_with_unacknowledged_write();
    script.save_write("b", Put, "y", 1);
    script.read_confirmed("c", "x", 1, 1);
    script.save_write("b", Put, "y", 2);
    script.assert_violations(&[Check::ConfirmedRead]);
}

#[test]
fn slow_read_may_return_the_state_at_its_start() {
    let mut script = Script::new();
    let sent_us = script.advance_time();
    script.save_write("a", Put, "x", 1);
    let (consistency, reply) = (Consistency::Confirmed, create_not_found(Source::Confirmed));
    script.record(Event::Read { node: "b".into(), sent_us, key: create_key("x"), consistency, reply });
    script.assert_violations(&[]);
}

#[test]
fn read_of_a_future_or_never_saved_write_is_caught() {
    for is_committed in [true, false] {
        let mut script = Script::new();
        script.accept_write("c", Put, "x", 1);
        script.read_confirmed("b", "x", 1, 1);
        script.save_write("a", Put, if is_committed { "x" } else { "y" }, 1);
        script.assert_violations(&[Check::ConfirmedRead]);
    }
}

#[test]
fn final_record_must_have_the_models_value_version_and_source() {
    for (number, version, source, is_correct) in [
        (12, 3, Source::Confirmed, true),
        (17, 3, Source::Confirmed, false),
        (12, 2, Source::Confirmed, false),
        (12, 3, Source::Local, false),
    ] {
        let mut script = Script::new();
        for (op, operand) in [(Put, 1), (Patch, 7), (Increment, 5)] {
            script.save_write("a", op, "x", operand);
        }
        script.read_record("b", "x", Consistency::Confirmed, create_answer(number, version, source));
        script.assert_violations(if is_correct { &[] } else { &[Check::ConfirmedRead, Check::FinalRecord] });
    }
}

#[test]
fn events_of_different_shards_are_concurrent_within_the_clock_skew() {
    for (delay_us, expected) in [(50_000, &[][..]), (150_000, &[Check::ConfirmedRead, Check::FinalRecord])] {
        let mut script = Script::new();
        script.save_write("a", Put, "x", 1);
        script.shard_index = 1;
        script.time_us += delay_us;
        script.read_record("b", "x", Consistency::Confirmed, create_not_found(Source::Confirmed));
        script.assert_violations(expected);
    }
}

#[test]
fn own_increment_counts_exactly_once_on_any_cached_version() {
    for (number, is_correct) in [(11, true), (111, true), (10, false), (110, false), (112, false)] {
        let mut script = Script::new();
        script.save_write("b", Put, "x", 10);
        script.save_write("b", Increment, "x", 100);
        script.save_write("a", Increment, "x", 1);
        script.read_local("a", "x", number);
        script.assert_violations(if is_correct { &[] } else { &[Check::OwnWrite] });
    }
}

#[test]
fn pending_write_must_be_read_unless_it_was_rolled_back() {
    for (fault, expected) in [(Fault::PowerLoss, &[Check::OwnWrite][..]), (Fault::Rollback, &[])] {
        let mut script = Script::new();
        script.save_write("a", Put, "x", 1);
        script.inject_fault("a", Fault::Snapshot);
        script.accept_write("a", Delete, "x", 0);
        script.read_record("a", "x", Consistency::Available, create_not_found(Source::Local));
        script.inject_fault("a", fault);
        script.read_local("a", "x", 1);
        script.assert_violations(expected);
    }
}

#[test]
fn unanswered_write_may_be_overlaid_or_not() {
    let mut script = Script::new();
    script.save_write("a", Put, "x", 1);
    script.send_write("a", Increment, "x", 10);
    script.read_local("a", "x", 1);
    script.read_local("a", "x", 11);
    script.assert_violations(&[]);
}

#[test]
fn available_read_must_not_show_another_devices_pending_write() {
    let mut script = Script::new();
    script.accept_write("a", Put, "x", 1);
    script.read_local("b", "x", 1);
    script.assert_violations(&[Check::AvailableRead]);
}

#[test]
fn available_read_may_be_old_only_if_its_source_is_local() {
    for (source, is_correct) in [(Source::Local, true), (Source::Confirmed, false), (Source::Stale, false)] {
        let mut script = Script::new();
        script.save_write("a", Put, "x", 1);
        script.save_write("a", Put, "x", 2);
        script.read_record("b", "x", Consistency::Available, create_answer(1, 1, source));
        script.assert_violations(if is_correct { &[] } else { &[Check::AvailableRead] });
    }
}

#[test]
fn write_may_be_logged_before_a_concurrent_write_but_not_before_a_saved_one() {
    for (is_concurrent, expected) in [(true, &[][..]), (false, &[Check::RealTimeWriteOrder])] {
        let mut script = Script::new();
        let first = script.accept_write("a", Put, "x", 1);
        let concurrent = is_concurrent.then(|| script.accept_write("b", Put, "y", 2));
        let reply = WriteReply::Saved { write_id: "w0".into(), position: 2, outcome: Outcome::Applied };
        script.record(Event::WriteReply { request: first, reply });
        let second = concurrent.unwrap_or_else(|| script.accept_write("b", Put, "y", 2));
        script.commit_write(second);
        script.commit_write(first);
        script.assert_violations(expected);
    }
}

#[test]
fn write_of_a_clone_does_not_reorder_the_overlay() {
    for (number, expected) in [(2, &[][..]), (1, &[Check::OwnWrite])] {
        let mut script = Script::new();
        script.inject_fault("a", Fault::Clone { clone: "a.clone".into() });
        let first = script.accept_write("a", Put, "x", 1);
        script.accept_write("a", Put, "x", 2);
        script.save_write("a.clone", Put, "x", 3);
        script.read_local("a", "x", number);
        script.commit_write(first);
        script.assert_violations(expected);
    }
}

#[test]
fn concurrent_requests_are_overlaid_in_log_order_or_in_any_order_if_unlogged() {
    for (logged_count, number, expected) in
        [(2, 1, &[][..]), (2, 2, &[Check::OwnWrite]), (1, 1, &[]), (1, 2, &[Check::OwnWrite]), (0, 1, &[]), (0, 2, &[])]
    {
        let mut script = Script::new();
        let requests = [1, 2].map(|number| script.send_write("a", Put, "x", number));
        requests.into_iter().for_each(|request| script.reply_pending(request));
        script.read_local("a", "x", number);
        for request in requests.into_iter().rev().take(logged_count) {
            script.commit_write(request);
        }
        script.assert_violations(expected);
    }
}

#[test]
fn value_that_no_order_of_concurrent_writes_produces_is_caught() {
    for is_corrupted in [false, true] {
        for (number, is_correct) in
            [(110, true), (111, true), (112, true), (113, true), (13, false), (114, false), (1103, false)]
        {
            let mut script = Script::new();
            script.save_write("a", Put, "x", 1000);
            let requests =
                [(Put, 10), (Increment, 1), (Increment, 2)].map(|(op, number)| script.send_write("a", op, "x", number));
            requests.into_iter().for_each(|request| script.reply_pending(request));
            script.accept_write("a", Increment, "x", 100);
            script.read_local("a", "x", number);
            if is_corrupted {
                script.inject_fault("a", Fault::Corrupt);
            }
            let verdict = script.assert_violations(if is_correct { &[] } else { &[Check::OwnWrite] });
            assert_eq!(get_report(&verdict, Check::OwnWrite).undecided, 0);
        }
    }
}

#[test]
fn search_of_orders_is_undecided_only_above_its_step_limit() {
    for (write_count, expected, undecided_count) in [(8, &[Check::OwnWrite][..], 0), (40, &[], 1)] {
        let mut script = Script::new();
        let requests: Vec<_> = (0..write_count).map(|number| script.send_write("a", Put, "x", number)).collect();
        requests.into_iter().for_each(|request| script.reply_pending(request));
        script.read_local("a", "x", -1);
        assert_eq!(get_report(&script.assert_violations(expected), Check::OwnWrite).undecided, undecided_count);
    }
}

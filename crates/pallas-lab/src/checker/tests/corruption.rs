use super::*;

fn commit_lost_entry(script: &mut Script, request: RequestId, has_write_id: bool) {
    let item = script.commit_write(request);
    (item.outcome, item.key, item.op, item.value) = (Outcome::Lost, None, None, None);
    item.write_id.take_if(|_| !has_write_id);
}

#[test]
fn reordered_writes_are_caught_at_any_time_of_corruption() {
    for (node, fault_step) in [("a", 0), ("a", 1), ("a", 2), ("b", 2), ("a", 3)] {
        let corrupt_at_step = |script: &mut Script, step| {
            if step == fault_step {
                script.inject_fault(node, Fault::Corrupt);
            }
        };
        let mut script = Script::new();
        script.save_write("a", Put, "x", 0);
        corrupt_at_step(&mut script, 0);
        let first = script.accept_write("a", Put, "x", 1);
        corrupt_at_step(&mut script, 1);
        let second = script.accept_write("a", Put, "x", 2);
        corrupt_at_step(&mut script, 2);
        script.commit_write(second);
        script.commit_write(first);
        let reply = WriteReply::Saved { write_id: "w2".into(), position: 2, outcome: Outcome::Applied };
        script.record(Event::WriteReply { request: second, reply });
        corrupt_at_step(&mut script, 3);
        script.assert_violations(&[Check::IssueOrder]);
    }
}

#[test]
fn only_an_earlier_copy_may_deliver_a_corrupted_write_late() {
    let (clone, violation) = (Fault::Clone { clone: "a.clone".into() }, &[Check::IssueOrder][..]);
    for (faults, last_fault, expected) in [
        ([clone.clone(), Fault::Corrupt], Fault::Kill, &[][..]),
        ([Fault::Snapshot, Fault::Corrupt], Fault::Rollback, &[]),
        ([Fault::Snapshot, Fault::Corrupt], Fault::Kill, violation),
        ([Fault::Corrupt, clone], Fault::Kill, violation),
    ] {
        let mut script = Script::new();
        let first = script.accept_write("a", Put, "x", 1);
        faults.into_iter().for_each(|fault| script.inject_fault("a", fault));
        script.save_write("a", Put, "x", 2);
        script.inject_fault("a", last_fault);
        script.commit_write(first);
        script.assert_violations(expected);
    }
}

fn sample_repair_count(script: &mut Script, repair_count: Option<u64>, pending_writes: u64) {
    let storage = repair_count.map(|repair_count| StorageStatus { repair_count });
    script.record_device_status("a", DeviceStatus { state: DeviceState::Online, epoch: 1, pending_writes, storage });
}

#[test]
fn last_pending_write_may_vanish_only_with_a_reported_repair() {
    let violation = &[Check::UnloggedWritePending][..];
    for (repair_count, pending_writes, has_successor, expected, undecided_count) in [
        (Some(0), 0, false, violation, 0),
        (Some(0), 1, true, violation, 0),
        (Some(0), 1, false, &[], 0),
        (Some(1), 0, true, &[], 0),
        (None, 0, true, &[], 1),
    ] {
        let mut script = Script::new();
        script.accept_write("a", Put, "x", 1);
        script.inject_fault("a", Fault::Corrupt);
        script.inject_fault("a", Fault::Start);
        sample_repair_count(&mut script, repair_count, pending_writes);
        if has_successor {
            script.save_write("a", Put, "x", 2);
        }
        let verdict = script.assert_violations(expected);
        assert_eq!(get_report(&verdict, Check::UnloggedWritePending).undecided, undecided_count);
    }
}

#[test]
fn each_gap_inside_an_outbox_requires_a_lost_entry() {
    for repair_count in [0, 1] {
        for (has_write_id, is_second_gap_logged) in [(true, true), (false, true), (true, false), (false, false)] {
            let mut script = Script::new();
            let requests = [0, 1, 2, 3].map(|number| script.accept_write("a", Put, "x", number));
            script.inject_fault("a", Fault::Corrupt);
            sample_repair_count(&mut script, Some(repair_count), 4);
            commit_lost_entry(&mut script, requests[0], has_write_id);
            script.commit_write(requests[1]);
            if is_second_gap_logged {
                commit_lost_entry(&mut script, requests[2], has_write_id);
                sample_repair_count(&mut script, Some(repair_count), 1);
            }
            script.commit_write(requests[3]);
            script.assert_violations(if is_second_gap_logged { &[] } else { &[Check::NoGap] });
        }
    }
}

#[test]
fn repairable_damage_excuses_no_pending_write_even_if_the_repair_is_reported() {
    let mut script = Script::new();
    script.accept_write("a", Put, "x", 1);
    script.inject_fault("a", Fault::RepairableDamage);
    sample_repair_count(&mut script, Some(1), 0);
    script.assert_violations(&[Check::UnloggedWritePending]);
}

use super::*;

fn create_clone_fault() -> Fault {
    Fault::Clone { clone: "a.clone".into() }
}

#[test]
fn reordered_writes_are_caught_across_a_restart() {
    let mut script = Script::new();
    let first = script.accept_write("a", Put, "x", 1);
    script.inject_fault("a", Fault::PowerLoss);
    script.inject_fault("a", Fault::Start);
    script.save_write("a", Put, "y", 2);
    script.commit_write(first);
    script.assert_violations(&[Check::IssueOrder]);
}

#[test]
fn concurrent_requests_and_clones_have_no_order() {
    let mut script = Script::new();
    script.inject_fault("a", create_clone_fault());
    let on_clone = script.accept_write("a.clone", Put, "x", 0);
    let slow = script.send_write("a", Put, "x", 1);
    script.save_write("a", Put, "x", 2);
    script.reply_pending(slow);
    script.read_local("a", "x", 1);
    script.commit_write(slow);
    script.commit_write(on_clone);
    script.assert_violations(&[]);
}

#[test]
fn dropped_write_is_caught_by_its_successor() {
    for (state, expected) in [(DeviceState::Online, Check::NoGap), (DeviceState::Offline, Check::OfflineWriteLogged)] {
        let mut script = Script::new();
        script.sample_device("a", state, 1, 0);
        script.accept_write("a", Put, "x", 1);
        script.save_write("a", Put, "y", 2);
        script.inject_fault("a", Fault::Destroy);
        script.assert_violations(&[expected]);
    }
}

#[test]
fn pending_write_may_vanish_only_with_its_store() {
    for (faults, is_retained) in [
        (vec![], true),
        (vec![Fault::PowerLoss, Fault::Start], true),
        (vec![Fault::Other { action: "fill_disk".into() }], true),
        (vec![Fault::Snapshot, Fault::Rollback], true),
        (vec![Fault::Snapshot, Fault::Wipe, Fault::Rollback], true),
        (vec![Fault::Rollback], false),
        (vec![Fault::Wipe], false),
    ] {
        let mut script = Script::new();
        script.inject_fault("a", Fault::Snapshot);
        script.accept_write("a", Put, "x", 1);
        script.sample_device("a", DeviceState::Offline, 1, 1);
        faults.into_iter().for_each(|fault| script.inject_fault("a", fault));
        script.sample_device("a", DeviceState::Online, 1, 0);
        script.save_write("a", Put, "y", 1);
        script.assert_violations(if is_retained { &[Check::UnloggedWritePending, Check::NoGap] } else { &[] });
    }
}

#[test]
fn copied_write_may_vanish_only_with_its_store_and_as_many_others_as_it_had_copies() {
    for (destroyed_nodes, expected) in [(&["a", "b"][..], &[Check::CopiedWriteLogged][..]), (&["a", "b", "c"], &[])] {
        let mut script = Script::new();
        let request = script.accept_write("a", Put, "x", 1);
        script.record(Event::Copied { request, copy_count: 2 });
        destroyed_nodes.iter().for_each(|node| script.inject_fault(node, Fault::Destroy));
        script.assert_violations(expected);
    }
}

#[test]
fn write_accepted_after_a_store_fault_must_be_kept() {
    for fault in [Fault::Rollback, Fault::Wipe, Fault::Corrupt] {
        let mut script = Script::new();
        script.inject_fault("a", fault);
        script.accept_write("a", Put, "x", 1);
        script.sample_device("a", DeviceState::Online, 1, 0);
        script.assert_violations(&[Check::UnloggedWritePending]);
    }
}

#[test]
fn clone_inherits_the_outbox_of_a_destroyed_device() {
    let mut script = Script::new();
    script.accept_write("a", Put, "x", 1);
    script.inject_fault("a", create_clone_fault());
    script.inject_fault("a", Fault::Destroy);
    script.sample_device("a.clone", DeviceState::Online, 1, 0);
    script.assert_violations(&[Check::UnloggedWritePending]);
}

#[test]
fn write_in_flight_during_a_snapshot_or_wipe_binds_no_later_store() {
    let mut script = Script::new();
    for (node, fault) in [("a", Fault::Snapshot), ("b", Fault::Wipe)] {
        let request = script.send_write(node, Put, "x", 1);
        script.inject_fault(node, fault);
        script.reply_pending(request);
    }
    script.inject_fault("a", Fault::Rollback);
    for node in ["a", "b"] {
        script.save_write(node, Put, "y", 1);
        script.sample_device(node, DeviceState::Online, 1, 0);
    }
    script.assert_violations(&[]);
}

#[test]
fn unlogged_write_on_a_stopped_device_is_undecided() {
    let mut script = Script::new();
    script.accept_write("a", Put, "x", 1);
    script.inject_fault("a", Fault::Kill);
    assert_eq!(get_report(&script.assert_violations(&[]), Check::UnloggedWritePending).undecided, 1);
}

#[test]
fn lost_placeholder_requires_a_later_corruption_of_its_device() {
    for (corrupted_node, expected) in [("a", &[][..]), ("b", &[Check::LossExplained])] {
        let mut script = Script::new();
        script.save_write("a", Put, "x", 1);
        script.inject_fault("a", Fault::Corrupt);
        let request = script.accept_write("a", Put, "x", 2);
        script.inject_fault(corrupted_node, Fault::Corrupt);
        let item = script.commit_write(request);
        (item.outcome, item.key, item.op, item.value) = (Outcome::Lost, None, None, None);
        script.read_confirmed("b", "x", 1, 1);
        script.assert_violations(expected);
    }
}

#[test]
fn storage_above_the_cap_is_caught() {
    for (used_bytes, expected) in [(100, &[][..]), (101, &[Check::StorageWithinCap])] {
        let mut script = Script::new();
        script.record(Event::StorageUse { node: "a".into(), used_bytes, cap_bytes: 100 });
        script.assert_violations(expected);
    }
}

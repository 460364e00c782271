//! Faults of a server's disk, and readers that would overload it.

use pallas_lab::DiskFault;
use serde_json::{Value, json};

use crate::device_faults::restart_under_shim;
use crate::device_library::list_members;
use crate::harness::{Node, Site, wait_until};

fn create_form() -> Value {
    json!({"text": "x".repeat(20_000)})
}

/// Asserts that the log holds exactly the writes of `receipts`, each at its acknowledged position.
#[track_caller]
fn assert_log_matches(reader: &Node, receipts: &[Value]) {
    for member in ["write_id", "position"] {
        let expected: Vec<Value> = receipts.iter().map(|receipt| receipt[member].clone()).collect();
        assert_eq!(list_members(reader, "/v1/changes?collection=forms", member), expected);
    }
}

/// Makes each device send a packet, so that it notices a restarted server without waiting for a keep-alive.
fn notify_network_change(devices: &[Node]) {
    for device in devices {
        device.send_request("POST", "/v1/host", &json!({"network_changed": true}));
    }
}

#[test]
fn power_loss_at_any_disk_operation_of_a_commit_reuses_no_position() {
    let (site, mut server, devices) = Site::start_with_server_arguments(7, "--seal-interval 1h");
    let shim = restart_under_shim(&site, &mut server, 0);
    let mut receipts = vec![devices[0].save_write("PUT", "forms/f", &json!({}))];
    // A commit to the batch log writes a frame header and a page, then calls fsync.
    for operation_count in 0..4 {
        shim.schedule_kill(operation_count).unwrap();
        let mut write_ids = Vec::new();
        wait_until("the server loses power", || {
            write_ids.push(devices[0].enqueue_write("PUT", "forms/f", &json!({})));
            server.process.as_mut().unwrap().try_wait().unwrap().is_some()
        });
        let get_state = |write_id| devices[0].send_get(&format!("/v1/writes/{write_id}")).1;
        receipts.extend(write_ids.iter().map(get_state).take_while(|write| write["state"] == "saved"));
        write_ids.retain(|write_id| receipts.iter().all(|receipt| receipt["write_id"] != **write_id));
        shim.discard_unsynced_writes(&server.data_directory).unwrap();
        restart_under_shim(&site, &mut server, 0);
        notify_network_change(&devices);
        receipts.extend(write_ids.iter().map(|write_id| devices[0].wait_until_saved(write_id)));
    }
    devices[1].read_confirmed("forms/f");
    assert_log_matches(&devices[1], &receipts);
}

#[test]
fn server_with_a_full_disk_steps_down_and_resumes_once_there_is_space() {
    let (site, mut server, devices) = Site::start(7);
    let shim = restart_under_shim(&site, &mut server, 0);
    let mut receipts = vec![devices[0].save_write("PUT", "forms/f", &json!({}))];

    shim.set_disk_fault(DiskFault::Full, true).unwrap();
    let mut write_ids = Vec::new();
    wait_until("the server reports its disk", || {
        write_ids.push(devices[0].enqueue_write("PUT", "forms/f", &json!({})));
        server.get_status()["fault"]["disk"].is_string()
    });
    assert_eq!(server.get_status()["state"], "standby");
    shim.set_disk_fault(DiskFault::Full, false).unwrap();

    receipts.extend(write_ids.iter().map(|write_id| devices[0].wait_until_saved(write_id)));
    server.wait_until_sealed();
    assert_log_matches(&devices[0], &receipts);
}

#[test]
fn standby_succeeds_a_server_whose_fsync_never_returns() {
    let (mut site, mut server, devices) = Site::start(7);
    let shim = restart_under_shim(&site, &mut server, 0);
    let mut receipts = vec![devices[0].save_write("PUT", "forms/f", &json!({}))];

    shim.set_disk_fault(DiskFault::StalledFsync, true).unwrap();
    let write_id = devices[0].enqueue_write("PUT", "forms/f", &json!({}));
    server.wait_for_page_text("cannot use its disk");
    let standby = site.start_spare("standby");

    receipts.push(devices[0].wait_until_saved(&write_id));
    standby.wait_for_state("serving");
    assert_log_matches(&devices[0], &receipts);
}

#[test]
fn server_that_can_append_batches_but_cannot_write_a_seal_steps_down() {
    let (_site, server, devices) = Site::start(7);
    let records_path = server.data_directory.join("records");
    wait_until("a file replaces the directory", || {
        std::fs::remove_dir_all(&records_path).and_then(|()| std::fs::write(&records_path, "")).is_ok()
    });

    devices[0].enqueue_write("PUT", "forms/f", &json!({}));

    wait_until("the server reports its disk", || server.get_status()["fault"]["disk"].is_string());
}

#[test]
fn server_seals_and_reads_after_the_deletion_of_its_directories() {
    let (_site, server, devices) = Site::start(7);
    let mut receipts = vec![devices[0].save_write("PUT", "forms/f", &json!({}))];
    server.wait_until_sealed();
    for name in ["records", "stripes"] {
        wait_until("the directory is deleted", || std::fs::remove_dir_all(server.data_directory.join(name)).is_ok());
        receipts.push(devices[0].save_write("PUT", "forms/f", &json!({})));
        server.wait_until_sealed();
    }
    assert_log_matches(&devices[0], &receipts);
}

#[test]
fn writes_are_saved_and_the_status_answers_while_devices_read_the_whole_history() {
    const FORM_COUNT: usize = 40;
    const SCANS_PER_READER: usize = 5;
    let (_site, server, devices) = Site::start(7);
    for index in 0..FORM_COUNT {
        devices[0].save_write("PUT", &format!("forms/{index}"), &create_form());
    }
    let scan_history = |reader: &Node| {
        for _ in 0..SCANS_PER_READER {
            assert_eq!(list_members(reader, "/v1/changes?collection=forms", "id").len(), FORM_COUNT);
        }
    };
    std::thread::scope(|scope| {
        let readers = devices[1..].iter().cycle().take(48).map(|reader| scope.spawn(|| scan_history(reader)));
        let readers: Vec<_> = readers.collect();
        while !readers.iter().all(|reader| reader.is_finished()) {
            devices[0].save_write("PUT", "visits/v", &json!({}));
            assert_eq!(server.get_status()["state"], "serving");
        }
    });
}

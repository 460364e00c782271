//! Phones that run only in scheduled jobs.

use serde_json::{Value, json};

use crate::harness::{Node, Site, TIMEOUT, wait_until};

pub fn update_host(device: &Node, update: Value) -> Value {
    let (code, status) = device.send_request("POST", "/v1/host", &update);
    assert_eq!(code, 200, "{status}");
    status
}

#[test]
fn a_round_saves_the_pending_write_and_returns_the_device_to_sleep() {
    let (_site, primary, devices) = Site::start(9);
    let phone = &devices[0];
    update_host(phone, json!({"suspended": true}));
    phone.enqueue_write("PUT", "notes/1", &json!({"ward": 1}));
    assert_eq!(phone.get_status()["power"]["next_run_in_ms"], 0);

    wait_until("a round saves the write, and the server replaces the sleeping voter", || {
        let status = update_host(phone, json!({"run_ms": TIMEOUT.as_millis() as u64}));
        let power = &status["power"];
        assert_eq!([&power["needs_wake_lock"], &power["needs_multicast_lock"]], [false, false]);
        assert!((1..=60_000).contains(&power["next_run_in_ms"].as_u64().unwrap()) || status["is_voter"] == false);
        assert_eq!(json!([status["state"], status["is_suspended"]]), json!(["offline", true]));
        let voters = primary.get_status()["voters"].take();
        status["pending_writes"] == 0 && voters.as_array().unwrap().iter().all(|voter| voter["name"] != *phone.name)
    });
    assert_eq!(devices[1].read_confirmed("notes/1"), json!({"ward": 1}));
}

#[test]
fn sleeping_devices_ask_for_both_locks_and_rebuild_a_spare() {
    let (mut site, mut primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "notes/1", &json!({"ward": 1}));
    primary.wait_until_sealed();
    primary.kill();
    for device in &devices {
        let status = update_host(device, json!({"suspended": true, "run_ms": 10}));
        assert_eq!(status["power"]["needs_wake_lock"], true);
        wait_until("the device searches", || device.get_status()["power"]["needs_multicast_lock"] == true);
    }
    let spare = site.start_spare("spare");
    spare.wait_for_state("serving");
    assert_eq!(devices[1].read_confirmed("notes/1"), json!({"ward": 1}));
}

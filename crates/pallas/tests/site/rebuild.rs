//! The main job: a server is lost, and another takes over with every saved write.

use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{Node, Site};

fn create_patient(index: usize) -> Value {
    json!({"name": format!("Ñandú {index}"), "visits": [index, null]})
}

/// Saves one patient and one increment of `stock/ors` for each index.
fn save_patients(devices: &[Node], indexes: std::ops::Range<usize>) {
    if indexes.start == 0 {
        devices[0].save_write("PUT", "stock/ors", &json!({"count": 0}));
    }
    for index in indexes {
        let device = &devices[index % devices.len()];
        device.enqueue_write("POST", "stock/ors/increment", &json!({"count": 1}));
        device.save_write("PUT", &format!("patients/p-{index}"), &create_patient(index));
    }
}

#[track_caller]
fn assert_patients_appear_once(device: &Node, patient_count: usize) {
    assert_eq!(device.read_confirmed("stock/ors"), json!({"count": patient_count}));
    for index in 0..patient_count {
        assert_eq!(device.read_confirmed(&format!("patients/p-{index}")), create_patient(index));
    }
}

#[test]
fn spare_rebuilds_sealed_history_and_the_old_server_becomes_a_standby() {
    let (mut site, mut primary, mut devices) = Site::start(10);
    save_patients(&devices, 0..30);
    primary.wait_until_sealed();
    let old_epoch = primary.get_status()["epoch"].as_u64();
    primary.kill();
    devices.truncate(8);

    let spare = site.start_spare("spare");
    assert_patients_appear_once(&devices[1], 30);
    let new_epoch = spare.get_status()["epoch"].as_u64();
    assert!(new_epoch > old_epoch);

    primary.start();
    primary.wait_for_state("standby");
    save_patients(&devices, 30..40);
    assert_patients_appear_once(&devices[2], 40);
    assert_eq!(spare.get_status()["epoch"].as_u64(), new_epoch);
}

#[test]
fn spare_recovers_unsealed_writes_of_lost_devices_and_receives_offline_writes() {
    let (mut site, mut primary, mut devices) = Site::start_with_server_arguments(10, "--seal-interval 1h");
    save_patients(&devices, 0..30);
    primary.kill();
    devices.truncate(8);
    let enqueue_step = |step| devices[0].enqueue_write("PUT", "transfers/t-1", &json!({"step": step}));
    let write_ids = [0, 1, 2].map(enqueue_step);
    devices[0].kill();
    devices[0].start();

    let _spare = site.start_spare("spare");
    assert_patients_appear_once(&devices[1], 30);
    devices[0].wait_until_saved(&write_ids[2]);
    let (_, history) = devices[1].retry_get("/v1/records/transfers/t-1/history");
    let steps: Vec<_> = history["items"].as_array().unwrap().iter().map(|item| &item["value"]["step"]).collect();
    assert_eq!(steps, [0, 1, 2]);
}

#[test]
fn server_with_an_old_disk_regains_later_writes_before_it_answers() {
    let (mut site, mut primary, devices) = Site::start(8);
    save_patients(&devices, 0..10);
    primary.wait_until_sealed();
    primary.kill();
    let old_disk = site.get_path("old-disk");
    assert!(Command::new("cp").arg("-Rp").args([&primary.data_directory, &old_disk]).status().unwrap().success());
    primary.start();
    save_patients(&devices, 10..20);
    primary.wait_until_sealed();
    save_patients(&devices, 20..25);
    primary.kill();

    std::fs::remove_dir_all(&primary.data_directory).unwrap();
    std::fs::rename(old_disk, &primary.data_directory).unwrap();
    primary.start();
    assert_patients_appear_once(&devices[0], 25);

    // The devices have kept all that a later rebuild needs.
    primary.wait_until_sealed();
    primary.kill();
    let _spare = site.start_spare("spare");
    assert_patients_appear_once(&devices[1], 25);
}

#[test]
fn a_drained_backlog_survives_the_loss_of_its_authors_and_the_server_before_its_seal() {
    const PATIENT_COUNT: usize = 300;
    let (mut site, mut primary, mut devices) = Site::start_with_server_arguments(10, "--seal-interval 1h");
    save_patients(&devices, 0..0);
    primary.kill();
    let mut last_write_ids = [String::new(), String::new()];
    for index in 0..PATIENT_COUNT {
        let device = &devices[8 + index % 2];
        device.enqueue_write("POST", "stock/ors/increment", &json!({"count": 1}));
        last_write_ids[index % 2] = device.enqueue_write("PUT", &format!("patients/p-{index}"), &create_patient(index));
    }

    primary.start();
    devices[8..].iter().zip(&last_write_ids).for_each(|(device, write_id)| _ = device.wait_until_saved(write_id));
    primary.kill();
    devices.truncate(8);

    let _spare = site.start_spare("spare");
    assert_patients_appear_once(&devices[0], PATIENT_COUNT);
}

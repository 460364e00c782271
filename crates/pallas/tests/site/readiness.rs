//! `pallas check`, `pallas drill`, and spares that get the sealed history ahead of their epoch.

use std::collections::BTreeSet;
use std::ffi::OsString;

use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_for_value, wait_until};

fn run_report(site: &Site, command: &str) -> (Option<i32>, Value) {
    let output = site.create_command(&format!("{command} --data-dir primary --json")).output().unwrap();
    (output.status.code(), serde_json::from_slice(&output.stdout).unwrap_or_default())
}

fn seal_patient(server: &Node, device: &Node, index: usize) {
    device.save_write("PUT", &format!("patients/p-{index}"), &json!({"index": index}));
    server.wait_until_sealed();
}

fn list_stripe_files(server: &Node) -> BTreeSet<OsString> {
    let entries = std::fs::read_dir(server.data_directory.join("stripes")).unwrap();
    entries.map(|entry| entry.unwrap().file_name()).collect()
}

#[test]
fn check_and_drill_follow_the_connected_devices() {
    let (site, mut primary, mut devices) = Site::start(10);
    (0..3).for_each(|index| seal_patient(&primary, &devices[0], index));

    let (exit_code, report) = run_report(&site, "check");
    assert_eq!((exit_code, &report["verdict"]), (Some(0), &json!("ready")), "{report}");
    let (exit_code, report) = run_report(&site, "drill");
    assert_eq!((exit_code, &report["outcome"], &report["sealed_position"]), (Some(0), &json!("passed"), &json!(3)));
    wait_until("the drill's files are deleted", || !primary.data_directory.join("drill").exists());

    devices.truncate(3);
    let (exit_code, report) = run_report(&site, "check");
    assert_eq!((exit_code, &report["verdict"]), (Some(2), &json!("blocked")), "{report}");
    let needed_devices = report["now"]["needed_devices"].as_array().unwrap();
    assert!(!needed_devices.is_empty() && devices.iter().all(|device| !needed_devices.contains(&json!(device.name))));

    primary.kill();
    assert_eq!(run_report(&site, "check").0, Some(3));
}

#[test]
fn standby_prefetches_each_seal_and_takes_over() {
    let (mut site, mut primary, devices) = Site::start(8);
    let standby = site.start_spare("standby");
    let epoch = primary.get_status()["epoch"].clone();
    for index in 1..=2 {
        seal_patient(&primary, &devices[0], index);
        wait_until("the standby has the seal", || standby.get_status()["prefetch"]["position"] == index);
    }
    wait_until("both servers have the same stripes", || list_stripe_files(&standby) == list_stripe_files(&primary));
    assert_eq!(primary.get_status()["epoch"], epoch);

    devices[0].save_write("PUT", "patients/p-3", &json!({"index": 3}));
    primary.kill();
    standby.wait_for_state("serving");
    for index in 1..=3 {
        assert_eq!(devices[1].read_confirmed(&format!("patients/p-{index}")), json!({"index": index}));
    }
}

#[test]
fn spare_takes_intact_stripes_from_a_seed_directory_and_pulls_damaged_ones() {
    let (mut site, mut server, devices) = Site::start(8);
    let noise: Vec<_> = (0..20_000_u32).map(|index| index.wrapping_pow(5).rotate_left(index)).collect();
    let value = json!({"noise": noise});
    devices[0].save_write("PUT", "scans/s-1", &value);
    server.wait_until_sealed();
    let stored_bytes = server.get_status()["archive"]["stored_bytes"].as_u64().unwrap();
    let seed_directory = server.data_directory.join("stripes");

    let mut rebuild_from_seed = |name| {
        server.kill();
        server = site.create_server(name, "--seed-dir primary");
        server.start();
        server.wait_for_state("serving");
        assert_eq!(devices[1].read_confirmed("scans/s-1"), value);
        wait_for_value("the restore's traffic", || {
            let archive = &server.get_status()["archive"];
            Some(archive["restored_bytes"].as_u64()? + archive["standby_bytes"].as_u64()?)
        })
    };
    assert!(rebuild_from_seed("first-spare") < stored_bytes / 2);
    for entry in std::fs::read_dir(seed_directory).unwrap() {
        std::fs::write(entry.unwrap().path(), "damaged").unwrap();
    }
    assert!(rebuild_from_seed("second-spare") >= stored_bytes);
    assert!(std::fs::read_to_string(site.get_path("first-spare.log")).unwrap().contains("listed the seed directory"));
}

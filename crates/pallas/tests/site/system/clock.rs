//! No node needs the right date.

use std::process::Command;

use serde_json::json;

use crate::harness::{Node, Site, wait_until};
use crate::status::read_fleet_table;

const YEAR_MS: u64 = 365 * 86_400_000;

/// Starts `node` with a wall clock that begins at `date`.
fn start_at_date(node: &mut Node, date: &str) {
    let output = Command::new("faketime").args(["-m", "now", "printenv", "LD_PRELOAD"]).output().unwrap();
    node.kill();
    node.command.env("LD_PRELOAD", String::from_utf8(output.stdout).unwrap().trim());
    node.command.env("FAKETIME", format!("@{date} 12:00:00")).env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    node.start();
}

#[test]
#[ignore = "needs faketime"]
fn spare_and_devices_with_wrong_clocks_connect_and_keep_the_order_of_writes() {
    let (mut site, mut primary, mut devices) = Site::start(7);
    start_at_date(&mut devices[0], "2099-01-01");
    devices[0].save_write("PUT", "transfers/t-1", &json!({"step": 0}));
    devices[1].save_write("PUT", "transfers/t-1", &json!({"step": 1}));
    primary.wait_until_sealed();
    primary.kill();
    devices[1].enqueue_write("PUT", "transfers/t-1", &json!({"step": 2}));
    start_at_date(&mut devices[1], "1970-01-02");
    let write_id = devices[1].enqueue_write("PUT", "transfers/t-1", &json!({"step": 3}));

    for date in ["1970-01-02", "2099-01-01"] {
        let mut spare = site.create_server(date, "--seal-interval 1s");
        start_at_date(&mut spare, date);
        devices[1].wait_until_saved(&write_id);
        let (_, history) = devices[2].retry_get("/v1/records/transfers/t-1/history");
        let items = history["items"].as_array().unwrap();
        assert_eq!(Vec::from_iter(items.iter().map(|item| &item["value"]["step"])), [0, 1, 2, 3]);
        assert!(
            items[0]["time_ms"].as_u64().unwrap() > 128 * YEAR_MS && items[3]["time_ms"].as_u64().unwrap() < YEAR_MS
        );
        assert_eq!(devices[0].read_confirmed("transfers/t-1"), json!({"step": 3}));
        spare.wait_until_sealed();
    }
}

#[test]
#[ignore = "needs faketime"]
fn headquarters_shows_the_reports_of_a_server_whose_fast_clock_was_corrected() {
    let (mut site, mut primary, mut devices) = Site::start(7);
    let mut collector = site.create_device("collector", "");
    let address = collector.http_address;
    std::fs::create_dir(site.get_path("sent")).unwrap();
    let arguments = format!("fleet collect --public-key fleet/fleet-public-key --reports sent --listen {address}");
    collector.process = Some(site.create_command(&arguments).spawn().unwrap());
    let set_offset =
        |offset: &str| pallas_net::files::replace_file(&site.get_path("offset"), offset.as_bytes()).unwrap();
    set_offset("+365d");
    start_at_date(&mut primary, "2099-01-01");
    primary.kill();
    primary.command.env_remove("FAKETIME").env("FAKETIME_TIMESTAMP_FILE", site.get_path("offset"));
    primary.command.env("FAKETIME_CACHE_DURATION", "1").env("NO_PROXY", "127.0.0.1");
    primary.command.args(["--report-url", &format!("http://{address}/")]);
    primary.start();
    let wait_for_row = |state: &str, has_age: bool| {
        wait_until(&format!("headquarters shows {state}"), || {
            let row = read_fleet_table(&site, "sent")[0].take();
            row["report"]["state"] == state && row["age_seconds"].is_u64() == has_age
        });
    };
    wait_for_row("serving", false);
    set_offset("+0d");
    wait_for_row("serving", true);
    devices.truncate(1);
    devices[0].enqueue_write("PUT", "patients/1", &json!({}));
    wait_for_row("electing", true);
}

#[test]
#[ignore = "needs faketime"]
fn a_deleted_attachment_is_old_enough_only_if_the_server_and_most_devices_say_so() {
    let (site, mut primary, mut devices) = Site::start(7);
    devices[0].save_attachment("patients/1/attachments/photo", "photo".into());
    devices[0].save_write("DELETE", "patients/1/attachments/photo", &json!(null));
    let save_and_erase = |devices: &[Node]| {
        devices.iter().for_each(|device| drop(device.save_write("PUT", "visits/1", &json!({}))));
        site.run_command(
            "erase --deleted-attachments --older-than 90d --fleet-dir fleet --site north --data-dir primary",
        )
    };
    assert!(save_and_erase(&devices).contains("attachments: 0,"));

    start_at_date(&mut primary, "2099-01-01");
    start_at_date(&mut devices[0], "2099-01-01");
    assert!(save_and_erase(&devices).contains("attachments: 0,"));

    devices[1..4].iter_mut().for_each(|device| start_at_date(device, "2099-01-01"));
    assert!(save_and_erase(&devices).contains("attachments: 1,"));
}

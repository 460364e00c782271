//! No node needs the right date.

use std::process::Command;

use serde_json::json;

use crate::harness::{Node, Site};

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

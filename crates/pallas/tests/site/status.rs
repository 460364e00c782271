//! `pallas status`, status pages, metrics, site reports and the configuration file.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_for_value, wait_until};

pub fn read_fleet_table(site: &Site, reports: &str) -> Value {
    site.run_command(&format!("fleet status --fleet-dir fleet --reports {reports} --json")).parse().unwrap()
}

#[test]
fn status_metrics_and_logs_describe_the_site_and_reveal_no_record() {
    let (site, mut primary, devices) =
        Site::start_with_server_arguments(7, "--seal-interval 1s --log-format json --log-level debug");
    devices[0].save_write("PUT", "patients/secret-id", &json!({"name": "secret-name"}));
    primary.wait_until_sealed();

    for arguments in ["--data-dir primary", "--data-dir device-0", &format!("--http {}", primary.http_address)] {
        assert!(site.run_command(&format!("status {arguments}")).contains("Work is being saved."), "{arguments}");
    }
    assert!(site.run_command("status --data-dir device-0").contains("rebuild"), "expected the server's findings");
    let status: Value = site.run_command("status --data-dir primary --json").parse().unwrap();
    assert_eq!((&status["state"], &status["sealed_position"]), (&json!("serving"), &json!(1)));
    site.assert_command_fails(&format!("status --http {}", devices[0].http_address), "pass its --data-dir");

    let metrics = primary.get_text("/metrics");
    for expected in ["pallas_state{state=\"serving\"} 1", "pallas_saved_position 1", "pallas_voters 7"] {
        assert!(metrics.lines().any(|line| line == expected), "expected {expected:?} in {metrics}");
    }
    devices[0].wait_for_page_text("Server primary");
    let log = fs::read_to_string(site.get_path("primary.log")).unwrap();
    assert!(log.lines().next().unwrap().parse::<Value>().unwrap()["level"].is_string());
    for text in [log, metrics, status.to_string(), primary.get_text("/devices"), devices[0].get_text("/")] {
        assert!(!text.contains("secret-"), "{text}");
    }

    primary.kill();
    let search =
        std::process::Command::new("grep").args(["-r", "secret-"]).arg(&primary.data_directory).status().unwrap();
    assert_eq!(search.code(), Some(1), "the server's data directory contains plaintext");
    assert!(devices[0].get_text("/").contains("Work is not being saved."));
    assert!(site.run_command("status --data-dir device-1").contains("Work is not being saved."));
    let status: Value = site.run_command("status --data-dir device-2 --json").parse().unwrap();
    assert_eq!(status["findings"][0]["level"], "critical");
    site.assert_command_fails("status --data-dir primary", "no server or device answers");
}

#[test]
fn fleet_table_uses_sent_and_carried_reports_and_rejects_foreign_ones() {
    let (mut site, mut primary, _devices) = Site::start(7);
    site.run_command("site create south --fleet-dir fleet");
    site.run_command("status --data-dir primary --report carried.txt");
    let table = read_fleet_table(&site, "carried.txt primary.credential");
    assert_eq!((&table[0]["site"], &table[0]["summary"]), (&json!("south"), &json!("No report.")));
    assert_eq!((&table[1]["server"], &table[1]["report"]["state"]), (&json!("primary"), &json!("serving")));
    assert!(table[1]["age_seconds"].is_u64());

    site.run_command("fleet init --fleet-dir other");
    site.run_command("site create north --fleet-dir other");
    assert!(site.run_command("fleet status --fleet-dir other --reports carried.txt").contains("No report."));

    // The spare starts while headquarters is unreachable.
    primary.kill();
    let mut collector = site.create_device("collector", "");
    let address = collector.http_address;
    let mut spare = site.create_server("spare", &format!("--report-url http://{address}/"));
    spare.command.env("NO_PROXY", "127.0.0.1");
    spare.start();
    spare.wait_for_state("serving");
    let arguments = format!("fleet collect --public-key fleet/fleet-public-key --reports sent --listen {address}");
    fs::create_dir(site.get_path("sent")).unwrap();
    collector.process = Some(site.create_command(&arguments).spawn().unwrap());
    wait_until("the spare's report replaces the carried one", || {
        let table = read_fleet_table(&site, "sent carried.txt");
        table.as_array().unwrap().iter().any(|row| row["server"] == "spare" && row["report"]["state"] == "serving")
    });
    assert_eq!(collector.build_request("POST", "/").body("no report").send().unwrap().status(), 400);
}

#[test]
fn fleet_table_shows_a_spare_that_finds_no_device_with_cause_and_action() {
    let (mut site, mut primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/p-1", &json!({}));
    primary.wait_until_sealed();
    site.run_command("status --data-dir primary --report healthy.txt");
    primary.kill();
    drop(devices);
    let _spare = site.start_spare("spare");
    site.run_command("status --data-dir spare --report isolated.txt");

    let row = read_fleet_table(&site, "healthy.txt isolated.txt")[0].take();
    assert_eq!((&row["level"], &row["server"]), (&json!("critical"), &json!("spare")));
    assert_eq!(row["advice"][0], "The server finds no device of the site.");
    assert!(row["advice"][1].as_str().unwrap().starts_with("Check the router"));
    assert!(row["stored_bytes"].as_u64() > Some(0));
}

#[test]
fn server_page_leads_with_absent_devices_and_shows_the_margin_of_the_check() {
    let (_site, primary, mut devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/p-1", &json!({}));
    primary.wait_until_sealed();
    devices.truncate(4);

    primary.wait_for_page_text("<dt>Rebuild margin</dt><dd>-1</dd>");
    let page = primary.get_text("/");
    assert!(page.contains(r#"<span class="critical">-1</span>"#) && !page.contains(r#"<span class="ok">"#), "{page}");
    assert!(page.find("<td>device-6</td>").unwrap() < page.find("<td>device-0</td>").unwrap());
}

#[test]
fn phone_names_the_cause_when_the_server_dies_and_when_the_spare_is_revoked() {
    let (mut site, mut primary, devices) = Site::start(7);
    let mut revoked = site.create_server("revoked", "");
    site.run_command("revoke revoked --fleet-dir fleet --site north --data-dir primary");
    let mut standby = site.start_spare("standby");
    primary.wait_for_page_text("<dt>Standbys</dt><dd>standby</dd>");

    primary.kill();
    let page = devices[0].get_text("/");
    assert!(page.contains("Work is not being saved.") || page.contains("Server standby"), "{page}");
    standby.kill();
    revoked.start();
    devices[0].wait_for_page_text("credential is revoked");
}

#[test]
fn one_trip_for_the_devices_that_a_spare_names_is_enough() {
    let (mut site, mut primary, mut devices) =
        Site::start_with_server_arguments(20, "--seal-interval 1s --max-ensemble 7");
    devices[0].save_write("PUT", "patients/p-1", &json!({"name": "Ana"}));
    wait_until("most devices vote", || !primary.get_status()["voters"][17].is_null());
    primary.wait_until_sealed();
    let status = primary.get_status();
    primary.kill();
    devices.iter_mut().for_each(Node::kill);

    let is_in =
        |set: &str, device: &Node| status[set].as_array().unwrap().iter().any(|member| member["name"] == device.name);
    devices.sort_by_key(|device| (is_in("ensemble", device), !is_in("voters", device)));
    let spare = site.start_spare("spare");
    devices[..3].iter_mut().for_each(Node::start);
    let needed = wait_for_value("the spare has read the manifest", || {
        let mut status = spare.get_status();
        (status["connected_device_count"] == 3)
            .then(|| status["needed_devices"].take())
            .filter(|needed| needed["is_sufficient"] == true)
    });
    let named = devices.iter_mut().filter(|device| needed["names"].as_array().unwrap().contains(&json!(device.name)));
    named.take(needed["count"].as_u64().unwrap() as usize).for_each(Node::start);
    assert!(devices.iter().any(|device| device.process.is_none()), "the spare asked for every device: {needed}");
    assert_eq!(devices[0].read_confirmed("patients/p-1"), json!({"name": "Ana"}));
}

#[test]
fn configuration_file_supplies_flags_and_a_flag_overrides_it() {
    let mut site = Site::create();
    let mut spare = site.create_server("spare", "");
    let configuration = format!(
        "\u{feff}credential = 'spare.credential'\r\ndata_dir = 'overridden'\r\nlisten = '127.0.0.1:0'\r\n\
         http = '{}'\r\nno_multicast = true\r\nlog_format = 'json'\r\n",
        spare.http_address
    );
    fs::write(site.get_path("server.toml"), &configuration).unwrap();
    spare.command = site.create_command("serve --config server.toml --data-dir spare");
    spare.start();
    assert!(site.get_path("spare").exists() && !site.get_path("overridden").exists());

    fs::write(site.get_path("server.toml"), configuration + "data_directory = 'x'").unwrap();
    site.assert_command_fails("serve --config server.toml", "unknown key \"data_directory\"");
}

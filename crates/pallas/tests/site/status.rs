//! `pallas status`, status pages, metrics, site reports and the configuration file.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Site, wait_until};

fn read_fleet_table(site: &Site, reports: &str) -> Value {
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

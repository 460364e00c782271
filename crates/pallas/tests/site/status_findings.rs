//! What the site's and the fleet's pages say about backups, missing reports, rebuilds and devices.

use std::time::SystemTime;

use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_until};
use crate::status::read_fleet_table;

/// Returns the fleet's row from the current report of `server` alone.
fn get_fleet_row(site: &Site, server: &Node) -> Value {
    std::fs::write(site.get_path("report.txt"), server.get_text("/v1/report")).unwrap();
    read_fleet_table(site, "report.txt")[0].take()
}

#[test]
fn a_stale_or_future_dated_backup_is_a_finding_at_the_site_and_at_headquarters() {
    const BACKUP: &str = "backup --data-dir primary --output backup";
    let (site, primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({}));
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    for (time, cause) in [(now - 200 * 86_400, "none for 200 days"), (now + 86_400, "dated in the future")] {
        site.run_command(BACKUP);
        assert!(!primary.get_text("/").contains("The backup is"));
        std::fs::write(site.get_path("primary/last-backup"), time.to_string()).unwrap();
        devices[1].wait_for_page_text(cause);
        let row = get_fleet_row(&site, &primary);
        assert!(row["level"] != "ok" && row["advice"].to_string().contains("make a backup"), "{row}");
    }
}

#[test]
fn a_spare_without_a_backup_directory_reports_that_backups_have_stopped() {
    let (mut site, mut server, mut devices) =
        Site::start_with_server_arguments(9, "--seal-interval 1s --backup-dir backup");
    devices[0].save_write("PUT", "patients/1", &json!({}));
    server.wait_until_sealed();
    devices.truncate(7);
    for name in ["first-spare", "second-spare"] {
        server.kill();
        server = site.start_spare(name);
        devices[0].wait_for_page_text("Backups stopped when this server took over.");
        assert!(get_fleet_row(&site, &server)["advice"].to_string().contains("Move the backup disk"));
        // The last statistics list the absent devices as online.
        wait_until("two devices are away", || server.get_text("/").matches("away up to").count() == 2);
        devices[0].save_write("PUT", "patients/1", &json!({}));
        server.wait_until_sealed();
    }
    site.run_command("backup --data-dir second-spare --output backup");
    assert!(!server.get_text("/").contains("Backups stopped"));
}

#[test]
fn a_standby_and_a_waiting_spare_list_their_devices_and_ask_for_others_only_after_the_arrivals() {
    let (mut site, primary, mut devices) = Site::start(7);
    let standby = site.start_spare("standby");
    standby.wait_for_page_text("Devices (7 of 7)");
    drop((standby, primary));
    devices.truncate(2);

    let spare = site.start_spare("spare");
    wait_until("the spare asks for devices", || {
        let status = spare.get_status();
        let findings = status["findings"].to_string();
        if status["are_devices_arriving"] == true && status["state"] != "standby" {
            assert!(findings.contains("is rebuilding") && !findings.contains("critical"), "{findings}");
        }
        findings.contains("The server needs")
    });
    spare.wait_for_page_text("Devices (2 of 2)");
    assert!(spare.get_text("/").contains("<td>device-1</td><td>online</td>"));
}

//! What the site's and the fleet's pages say about backups, missing reports, rebuilds and devices, and in which language.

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

#[test]
fn pages_findings_and_the_staff_card_are_in_the_requested_language() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("sw.ftl"), "saving = <b>Kazi inahifadhiwa.\nready = {").unwrap();
    let option = format!("--catalogue-dir {}", directory.path().display());
    let (site, primary, devices) = Site::start_with_arguments(7, &option, &option);
    for node in [&primary, &devices[0]] {
        for (path, preferences, expected) in [
            ("/", "de, es-MX;q=0.8, en;q=0.5", "El trabajo se está guardando."),
            ("/?lang=fr", "es", "Le travail est enregistré."),
            ("/?lang=de&other=1", "ar", r#"<html lang="ar" dir="rtl">"#),
            ("/?lang=sw", "", "&lt;b&gt;Kazi inahifadhiwa."),
            ("/card", "fr", "par un modèle"),
        ] {
            let request = || node.build_request("GET", path).header("accept-language", preferences);
            wait_until(expected, || request().send().unwrap().text().unwrap().contains(expected));
        }
    }
    let findings = devices[0].send_get("/v1/status/findings?lang=es").1;
    assert_eq!([&findings[0]["code"], &findings[0]["headline"]], ["saving", "El trabajo se está guardando."]);
    assert!(site.run_command("status --data-dir primary --lang FR").contains("Appareils connectés"));

    let write_card = format!("staff-card --output card.html --lang sw {option}");
    site.assert_command_fails("staff-card --output card.html --lang sw", "choose one of en, fr, es, ar");
    site.assert_command_fails(&write_card, "lines [2]");
    std::fs::write(directory.path().join("sw.ftl"), "saving = Kazi inahifadhiwa.").unwrap();
    site.run_command(&write_card);
    assert!(std::fs::read_to_string(site.get_path("card.html")).unwrap().contains("Kazi inahifadhiwa."));
}

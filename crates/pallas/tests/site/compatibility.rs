//! The data of each release opens in this build.
//!
//! Add the archive of a release to tests/releases with its program:
//! `PALLAS_RELEASE=PROGRAM cargo test --test site -- --ignored record_release`. Never replace the archive of an earlier
//! release. Its keys belong to a fleet that exists only there.

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_until};
use crate::level_5_data;

const RELEASE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases");
const DEVICE_COUNT: usize = 7;
const SEALED_PATIENT_COUNT: usize = 200;

fn create_patient(index: usize) -> Value {
    json!({"name": format!("Ñandú {index}"), "ward": index % 3})
}

fn get_archive_path(release: &str) -> PathBuf {
    format!("{RELEASE_DIRECTORY}/{release}.tar.gz").into()
}

fn run_tar(site: &Site, operation: &str, archive: &Path) {
    let mut command = Command::new("tar");
    command.arg(operation).arg(archive).args([
        "--exclude=*.log",
        "--exclude=*.socket",
        "--exclude=fleet",
        "--exclude=./primary",
        "--exclude=overwrite-reserve",
        ".",
    ]);
    assert!(command.current_dir(site.get_path(".")).status().unwrap().success());
}

/// Records a site with a revocation, a sealed batch, a write that is saved but unsealed, and a pending write.
#[test]
#[ignore = "writes the archive of a release"]
fn record_release() {
    let mut site = Site::create();
    site.program = std::env::var_os("PALLAS_RELEASE").expect("PALLAS_RELEASE is set").into();
    let version = site.run_command("--version");
    let archive = get_archive_path(version.split_whitespace().nth(1).unwrap());
    assert!(!archive.exists(), "{} exists", archive.display());
    let mut primary = site.create_server("primary", "--seal-interval 1s");
    site.run_command("site init --credential primary.credential --data-dir primary");
    primary.start();
    let mut devices = Vec::from_iter((0..DEVICE_COUNT).map(|_| site.start_device("")));
    primary.wait_for_state("serving");
    site.issue_credential("device", "stolen");
    site.run_command("revoke stolen --fleet-dir fleet --site north --data-dir primary");
    let create_put = |index| json!({"collection": "patients", "id": format!("p-{index}"), "op": "put", "value": create_patient(index)});
    let writes: Vec<_> = (0..SEALED_PATIENT_COUNT).map(create_put).collect();
    assert_eq!(devices[0].send_request("POST", "/v1/batch", &json!({"writes": writes})).0, 202);
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 1}));
    level_5_data::add_sealed_data(&mut site, &primary, &devices);
    primary.wait_until_sealed();
    primary.kill();

    let mut server = site.create_server("server", "--seal-interval 1h");
    server.start();
    devices[1].save_write("POST", "stock/ors/increment", &json!({"count": 10}));
    level_5_data::add_unsealed_data(&devices);
    server.kill();
    level_5_data::add_pending_data(&devices);
    devices[2].enqueue_write("POST", "stock/ors/increment", &json!({"count": 100}));
    devices.iter_mut().for_each(Node::kill);
    site.issue_credential("server", "spare");
    run_tar(&site, "-czf", &archive);
}

/// The site of an archive, whose devices run this build.
pub struct StoredSite {
    pub devices: Vec<Node>,
    pub site: Site,
    stock_count: u64,
    /// Only the archives of level 5 have this device.
    carrier: Option<Node>,
}

impl StoredSite {
    /// Returns the site, and its stopped server `server_name`. That is `server` or the empty `spare`.
    pub fn open(release: &str, server_name: &str) -> (Self, Node) {
        let mut site = Site::create();
        let server = site.create_server(server_name, "--seal-interval 1s");
        let mut devices =
            Vec::from_iter((0..DEVICE_COUNT).map(|index| site.create_device(&format!("device-{index}"), "")));
        run_tar(&site, "-xzf", &get_archive_path(release));
        let export = |collection: &str| {
            site.run_command(&format!(
                "export --offline --credential spare.credential --data-dir server --collection {collection}"
            ))
        };
        assert_eq!(export("patients").lines().count(), SEALED_PATIENT_COUNT);
        assert!(export("stock").contains(r#"{"count":11}"#));
        devices.iter_mut().for_each(Node::start);
        assert_eq!(devices[2].get_status()["pending_writes"], 1);
        let carrier = (release >= "0.5.0").then(|| level_5_data::open_offline(&mut site, &devices));
        assert!(devices.iter().all(|device| device.get_status()["storage"]["repair_count"] == 0));
        (Self { devices, site, stock_count: 111, carrier }, server)
    }

    /// Saves one more write after the pending one, and reads every record.
    pub fn assert_all_records(&mut self) {
        self.devices[2].save_write("POST", "stock/ors/increment", &json!({"count": 1000}));
        self.stock_count += 1000;
        assert_eq!(self.devices[3].read_confirmed("stock/ors"), json!({"count": self.stock_count}));
        for index in 0..SEALED_PATIENT_COUNT {
            assert_eq!(self.devices[3].read_confirmed(&format!("patients/p-{index}")), create_patient(index));
        }
        if self.carrier.is_some() {
            level_5_data::assert_all_data(&self.devices);
        }
    }
}

/// Opens each archive, which gives it at least format level 4. The stored server then raises the level, and loses its disk.
fn assert_releases_open(server_name: &str) {
    let names = std::fs::read_dir(RELEASE_DIRECTORY).unwrap().map(|entry| entry.unwrap().file_name());
    let releases = Vec::from_iter(names.map(|name| name.to_str().unwrap().trim_end_matches(".tar.gz").to_owned()));
    assert!(!releases.is_empty());
    for release in releases {
        let (mut stored, mut server) = StoredSite::open(&release, server_name);
        server.start();
        stored.assert_all_records();
        let status = server.get_status();
        assert_eq!(status["releases"]["format_level"], if stored.carrier.is_some() { 5 } else { 4 }, "{release}");
        assert_eq!(
            status["revoked_keys"].as_array().unwrap().len(),
            usize::from(release.as_str() >= "0.4.0" && release != "0.4.0-pre"),
            "{release}"
        );
        if server_name == "server" {
            let command = format!("site upgrade --data-dir {server_name} --yes");
            wait_until("the upgrade succeeds", || {
                stored.site.create_command(&command).output().unwrap().status.success()
            });
            stored.assert_all_records();
            server.wait_until_sealed();
            server.kill();
            std::fs::remove_dir_all(stored.site.get_path(server_name)).unwrap();
            server.start();
            stored.assert_all_records();
        }
    }
}

#[test]
fn server_opens_and_upgrades_the_data_directory_of_each_release() {
    assert_releases_open("server");
}

#[test]
fn spare_rebuilds_from_the_device_stores_of_each_release() {
    assert_releases_open("spare");
}

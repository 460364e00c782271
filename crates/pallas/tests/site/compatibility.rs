//! The data of each release opens in this build.
//!
//! Before a release, add its archive to tests/releases with `cargo test --test site -- --ignored record_release`.
//! Never replace the archive of an earlier release. Its keys belong to a fleet that exists only there.

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{Node, Site};

const RELEASE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases");
const DEVICE_COUNT: usize = 7;
const SEALED_PATIENT_COUNT: usize = 200;

fn create_patient(index: usize) -> Value {
    json!({"name": format!("Ñandú {index}"), "ward": index % 3})
}

fn run_tar(site: &Site, operation: &str, archive: &Path) {
    let mut command = Command::new("tar");
    command.arg(operation).arg(archive).args(["--exclude=*.log", "--exclude=*.socket", "--exclude=fleet", "."]);
    assert!(command.current_dir(site.get_path(".")).status().unwrap().success());
}

/// Records a site with a sealed batch, a write that is saved but unsealed, and a pending write.
#[test]
#[ignore = "writes the archive of a release"]
fn record_release() {
    let archive = PathBuf::from(format!("{RELEASE_DIRECTORY}/{}.tar.gz", env!("CARGO_PKG_VERSION")));
    assert!(!archive.exists(), "{} exists; raise the version first", archive.display());
    let (mut site, mut primary, mut devices) = Site::start(DEVICE_COUNT);
    let create_put = |index| json!({"collection": "patients", "id": format!("p-{index}"), "op": "put", "value": create_patient(index)});
    let writes: Vec<_> = (0..SEALED_PATIENT_COUNT).map(create_put).collect();
    assert_eq!(devices[0].send_request("POST", "/v1/batch", &json!({"writes": writes})).0, 202);
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 1}));
    primary.wait_until_sealed();
    primary.kill();

    let mut server = site.create_server("server", "--seal-interval 1h");
    server.start();
    devices[1].save_write("POST", "stock/ors/increment", &json!({"count": 10}));
    server.kill();
    devices[2].enqueue_write("POST", "stock/ors/increment", &json!({"count": 100}));
    devices.iter_mut().for_each(Node::kill);
    site.issue_credential("server", "spare");
    run_tar(&site, "-czf", &archive);
}

fn assert_releases_open(server_name: &str) {
    let archives: Vec<_> = std::fs::read_dir(RELEASE_DIRECTORY).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!archives.is_empty());
    for archive in archives {
        let mut site = Site::create();
        let mut server = site.create_server(server_name, "");
        let mut devices: Vec<_> =
            (0..DEVICE_COUNT).map(|index| site.create_device(&format!("device-{index}"), "")).collect();
        run_tar(&site, "-xzf", &archive);
        let records = site.run_command("export --offline --credential spare.credential --data-dir server");
        assert!(
            records.lines().count() == SEALED_PATIENT_COUNT + 1 && records.contains(r#"{"count":11}"#),
            "{records}"
        );
        devices.iter_mut().for_each(Node::start);
        assert_eq!(devices[2].get_status()["pending_writes"], 1);
        assert!(devices.iter().all(|device| device.get_status()["storage"]["repair_count"] == 0));
        server.start();

        devices[2].save_write("POST", "stock/ors/increment", &json!({"count": 1000}));
        assert_eq!(devices[3].read_confirmed("stock/ors"), json!({"count": 1111}));
        for index in 0..SEALED_PATIENT_COUNT {
            assert_eq!(devices[3].read_confirmed(&format!("patients/p-{index}")), create_patient(index));
        }
    }
}

#[test]
fn server_opens_the_data_directory_of_each_release() {
    assert_releases_open("server");
}

#[test]
fn spare_rebuilds_from_the_device_stores_of_each_release() {
    assert_releases_open("spare");
}

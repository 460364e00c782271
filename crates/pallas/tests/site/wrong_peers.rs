//! Nodes of another site, with the wrong role or with an old version get nothing and interrupt nothing.

use pallas_net::{Credential, DeviceNetworkOptions, ServerNetworkOptions};
use pallas_server::runtime::{ServerOptions, run_server};
use pallas_server_core::archive::ArchiveConfig;
use pallas_wire::compatibility::FormatLevel;
use serde_json::json;

use crate::harness::{Node, Site, wait_until};

/// Returns the options with which `pallas serve` would start `server`.
fn get_network_options(server: &Node) -> ServerNetworkOptions {
    let address = server.command.get_args().skip_while(|argument| *argument != "--listen").nth(1).unwrap();
    ServerNetworkOptions {
        listen: address.to_string_lossy().parse().unwrap(),
        multicast: false,
        beacon_targets: Vec::new(),
    }
}

fn load_credential(site: &Site, name: &str) -> Credential {
    Credential::load_any_role(&site.get_path(&format!("{name}.credential"))).unwrap()
}

#[test]
fn nodes_of_another_site_or_fleet_get_nothing_and_interrupt_nothing() {
    let (mut site, mut primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/p-1", &json!({"name": "Ana"}));
    primary.wait_until_sealed();
    let epoch = primary.get_status()["epoch"].as_u64().unwrap();
    site.run_command("site create south --fleet-dir fleet");
    site.run_command("fleet init --fleet-dir other");
    site.run_command("site create north --fleet-dir other");

    // The site's devices probe the address of `foreign_server`, and `foreign_device` probes the site's server.
    let (mut foreign_server, mut foreign_device) = (site.create_server("south", ""), site.create_device("foreign", ""));
    std::fs::remove_file(site.get_path("south.credential")).unwrap();
    site.run_command(
        "credential issue --fleet-dir fleet --site south --role server --name s --output south.credential",
    );
    site.run_command(
        "credential issue --fleet-dir other --site north --role device --name v --output foreign.credential",
    );
    foreign_server.start();
    foreign_device.start();
    foreign_device.enqueue_write("PUT", "patients/p-1", &json!({"name": "Eva"}));
    foreign_device.wait_for_page_text("belongs to another site");
    assert_eq!(foreign_device.send_get("/v1/records/patients/p-1?consistency=confirmed").0, 503);
    devices[1].save_write("PUT", "patients/p-2", &json!({}));
    assert_eq!(primary.get_status()["epoch"], epoch);

    // Devices refuse `foreign_server` when it is the only server, too. No node has a system trust store to consult.
    primary.kill();
    devices.iter().for_each(|device| device.wait_for_page_text("belongs to another site"));
    let status = foreign_server.get_status();
    assert_eq!([&status["epoch"], &status["connected_device_count"], &status["archive"]["stored_bytes"]], [0; 3]);
    let mut spare = site.create_server("spare", "");
    spare.command.env("SSL_CERT_FILE", "/dev/null").env("SSL_CERT_DIR", "/nonexistent");
    spare.start();
    assert_eq!(devices[2].read_confirmed("patients/p-1"), json!({"name": "Ana"}));
    assert_eq!(spare.get_status()["epoch"], epoch + 1);
    assert_eq!(foreign_device.get_status()["pending_writes"], 1);
}

/// The commands refuse a credential of the wrong role, so this test opens its endpoints through the library.
#[test]
fn device_credential_cannot_act_as_a_server_nor_an_administrator_as_a_device() {
    let (mut site, mut primary, devices) = Site::start(7);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _runtime_guard = runtime.enter();
    site.issue_credential("administrator", "admin");
    let options = DeviceNetworkOptions {
        listen: site.allocate_address(),
        multicast: false,
        probe_addresses: vec![get_network_options(&primary).listen],
        ..DeviceNetworkOptions::default()
    };
    let _client = pallas_net::start_device(&load_credential(&site, "admin"), options).unwrap();
    wait_until("the server refuses a handshake", || {
        !primary.get_text("/metrics").contains("pallas_refused_handshakes_total 0")
    });
    assert_eq!(primary.get_status()["connected_device_count"], 7);
    devices[0].save_write("PUT", "patients/p-1", &json!({"name": "Ana"}));
    let epoch = primary.get_status()["epoch"].clone();

    primary.kill();
    let options = get_network_options(&site.create_server("wrong-role", ""));
    let (_wrong_role_server, wrong_role_server_events) =
        pallas_net::start_server(&load_credential(&site, "device-0"), options).unwrap();
    for device in &devices {
        device.wait_for_page_text("authentication failed");
        assert_eq!(device.get_status()["epoch"], epoch);
    }
    assert!(wrong_role_server_events.is_empty());
    primary.start();
    assert_eq!(devices[1].read_confirmed("patients/p-1"), json!({"name": "Ana"}));
}

#[test]
fn spare_that_is_too_old_for_the_history_says_so_and_claims_no_epoch() {
    let (mut site, mut primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/p-1", &json!({"name": "Ana"}));
    primary.kill();
    // A server in this process stands for a later release. It runs until the returned runtime is dropped.
    let start_later_release = |site: &mut Site, name| {
        let server = site.create_server(name, "");
        let options = ServerOptions {
            credential: load_credential(site, name),
            data_directory: server.data_directory.clone(),
            network: get_network_options(&server),
            http_address: server.http_address,
            report_url: None,
            has_public_device_names: false,
            catalogues: Default::default(),
            seed: None,
            offsite: None,
            backup_directory: None,
            archive: ArchiveConfig { max_format_level: FormatLevel(99), ..ArchiveConfig::default() },
        };
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.spawn(run_server(options, std::future::pending()));
        runtime
    };
    let later_release = start_later_release(&mut site, "later-1");
    devices[0].save_write("PUT", "patients/p-2", &json!({"name": "Eva"}));
    site.run_command("site upgrade --data-dir later-1 --yes");
    let epoch = devices[0].get_status()["epoch"].as_u64().unwrap();
    drop(later_release);

    let old_spare = site.start_spare("old-spare");
    old_spare.wait_for_page_text("format version 99");
    devices[1].wait_for_page_text("upgrade pallas");

    let _later_release = start_later_release(&mut site, "later-2");
    assert_eq!(devices[0].read_confirmed("patients/p-1"), json!({"name": "Ana"}));
    assert_eq!(devices[0].read_confirmed("patients/p-2"), json!({"name": "Eva"}));
    assert_eq!(devices[0].get_status()["epoch"], epoch + 1);
}

use super::*;
use crate::harness::Site;

pub fn issue_storekeeper_credential(site: &Site, output_name: &str) {
    site.run_command(
        "credential issue --fleet-dir fleet --site north --role device --name storekeeper --read stock --write stock \
         --output new.credential",
    );
    std::fs::rename(site.get_path("new.credential"), site.get_path(&format!("{output_name}.credential"))).unwrap();
}

#[test]
fn a_role_resolves_only_the_conflicts_that_it_could_write() {
    let (mut site, _server, devices) = Site::start(7);
    issue_storekeeper_credential(&site, "storekeeper");
    let mut storekeeper = site.create_device("storekeeper", "");
    storekeeper.start();
    for (key, expected) in [("stock/s1", "applied"), ("patients/p1", "refused")] {
        let path = format!("/v1/conflicts/{}/resolve", devices[0].save_write("PATCH", key, &json!({}))["position"]);
        assert_eq!(save_request(&storekeeper, "POST", &path, &Value::Null)["outcome"], expected);
    }
    assert_eq!(list_conflict_ids(&devices[0]), ["p1"]);
}

#[test]
fn withdrawn_access_survives_an_offline_restart_and_spares_the_outbox() {
    let (site, mut server, mut devices) = Site::start(8);
    for collection in ["patients", "stock"] {
        devices[2].save_write("PUT", &format!("{collection}/1"), &json!({}));
        devices[..2]
            .iter()
            .for_each(|device| create_subscription(device, collection, &json!({ "collection": collection })));
    }
    site.run_command("revoke device-0 --fleet-dir fleet --site north --data-dir primary");
    wait_until("device-0 knows its revocation", || devices[0].get_status()["is_revoked"] == true);
    server.kill();
    issue_storekeeper_credential(&site, "device-1");

    for (device, is_revoked) in devices.iter_mut().zip([true, false]) {
        device.enqueue_write("PUT", "patients/2", &json!({}));
        device.kill();
        device.start();
        for path in ["patients", "patients?partial=true", "patients/1", "patients/2"] {
            assert_eq!(device.send_get(&format!("/v1/records/{path}")).0, 403, "{path} on {}", device.name);
        }
        assert_eq!(device.send_get("/v1/records/stock").0, if is_revoked { 403 } else { 200 });
        let status = device.get_status();
        assert_eq!((&status["is_revoked"], &status["pending_writes"]), (&json!(is_revoked), &json!(1)));
        assert_eq!(status["storage"]["cache_bytes"] == 0, is_revoked);
    }
}

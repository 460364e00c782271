//! `pallas restore`: recovery under a signed order, after devices that the spare needs are destroyed.

use pallas_device_core::storage::{Storage, Table};
use pallas_net::document::Document;
use pallas_wire::forced_recovery::RecoveryOrder;
use serde_json::{Value, json};

use crate::device_damage::edit_store;
use crate::harness::{Node, Site, wait_for_value, wait_until};

const TABLET_COUNT: usize = 7;
const PHONE_COUNT: usize = 8;

/// The first 7 devices stay the voters and the ensemble, and only [`seal_log`] starts a seal.
const SERVER_ARGUMENTS: &str =
    "--seal-interval 1h --seal-size 100kB --max-voters 7 --max-ensemble 7 --merge-policy time-ordered";

fn list_names(members: &Value) -> Vec<&str> {
    let mut names: Vec<_> = members.as_array().unwrap().iter().map(|member| member["name"].as_str().unwrap()).collect();
    names.sort_unstable();
    names
}

/// Saves a write that fills the tail, and returns its position once it is sealed.
fn seal_log(server: &Node, device: &Node) -> Value {
    let mut receipt = device.save_write("PUT", "scans/large", &json!({"data": "x".repeat(100_000)}));
    server.wait_until_sealed();
    receipt["position"].take()
}

pub fn start_connected_spare(site: &mut Site, device_count: usize) -> Node {
    let spare = site.start_spare("spare");
    wait_until("every device is connected", || spare.get_status()["connected_device_count"] == device_count);
    spare
}

/// Has the spare's request signed, into the file `order`.
pub fn create_order(site: &Site) {
    for name in ["request", "order"] {
        let _ = std::fs::remove_file(site.get_path(name));
    }
    wait_until("the spare has found a register value", || {
        site.create_command("restore request --data-dir spare --output request").output().unwrap().status.success()
    });
    site.assert_command_fails("restore sign request --fleet-dir fleet --output order", "--accept-loss");
    site.run_command("restore sign request --fleet-dir fleet --output order --accept-loss");
}

fn read_last_report(site: &Site, arguments: &str) -> Value {
    let output = site.run_command(&format!("restore {arguments} --data-dir spare --json"));
    serde_json::from_str::<Vec<Value>>(&output).unwrap().pop().unwrap()
}

fn save_visits(collection: &str, devices: &[Node]) {
    for device in devices {
        device.save_write("POST", "stock/ors/increment", &json!({"count": 1}));
        device.save_write("PUT", &format!("{collection}/{}", device.name), &json!({"by": device.name}));
    }
}

fn enqueue_visits(devices: &[Node]) {
    for device in devices {
        device.enqueue_write("POST", "stock/ors/increment", &json!({"count": 1}));
    }
}

#[track_caller]
fn assert_visits(reader: &Node, collection: &str, authors: &[Node]) {
    for Node { name, .. } in authors {
        assert_eq!(reader.read_confirmed(&format!("{collection}/{name}")), json!({"by": name}));
    }
}

#[track_caller]
fn wait_for_visit_count(reader: &Node, expected: usize) {
    let read_count = || reader.read_confirmed("stock/ors")["count"].as_u64().map(|count| count as usize);
    assert_eq!(
        wait_for_value("every increment is logged", || read_count().filter(|&count| count >= expected)),
        expected
    );
}

/// Returns the site, its server, tablets and phones, and the position between their sealed and unsealed writes. Returns
/// `None` if a phone has replaced a tablet that a busy machine has stalled, because the flood must take both sets whole.
fn start_site_before_flood() -> Option<(Site, Node, [Vec<Node>; 2], Value)> {
    let (mut site, primary, tablets) = Site::start_with_server_arguments(TABLET_COUNT, SERVER_ARGUMENTS);
    for tablet in &tablets {
        assert_eq!(tablet.send_request("POST", "/v1/host", &json!({"charging": true})).0, 200);
    }
    let phones: Vec<Node> = (0..PHONE_COUNT).map(|_| site.start_device("")).collect();
    phones.iter().for_each(|phone| phone.wait_for_state("online"));
    site.assert_command_fails("restore request --data-dir primary --output request", "needs no forced recovery");

    tablets[0].save_write("PUT", "stock/ors", &json!({"count": 0}));
    save_visits("sealed", &tablets);
    save_visits("sealed", &phones);
    let sealed_position = seal_log(&primary, &tablets[0]);
    save_visits("unsealed", &tablets);
    save_visits("unsealed", &phones);
    let (status, tablet_names) = (primary.get_status(), Vec::from_iter(tablets.iter().map(|node| node.name.clone())));
    assert_eq!(status["sealed_position"], sealed_position);
    let has_only_tablets = ["voters", "ensemble"].iter().all(|set| list_names(&status[set]) == tablet_names);
    has_only_tablets.then_some((site, primary, [tablets, phones], sealed_position))
}

#[test]
fn flood_loses_no_sealed_write_and_no_write_of_a_surviving_author() {
    let (mut site, mut primary, [mut tablets, phones], sealed_position) =
        (0..3).find_map(|_| start_site_before_flood()).expect("phones replace the tablets in every site");
    let tablet_names = Vec::from_iter(tablets.iter().map(|node| node.name.clone()));

    primary.kill();
    tablets.iter_mut().for_each(Node::kill);
    enqueue_visits(&phones);
    let mut spare = start_connected_spare(&mut site, PHONE_COUNT);
    create_order(&site);
    assert_ne!(spare.get_status()["state"], "serving");
    assert_eq!(spare.get_status()["needed_devices"]["count"], 5);

    site.run_command("fleet init --fleet-dir other-fleet");
    site.run_command("site create north --fleet-dir other-fleet");
    site.run_command("restore sign request --fleet-dir other-fleet --output other-order --accept-loss");
    site.assert_command_fails("restore force other-order --data-dir spare", "not signed by this fleet's key");
    site.run_command("restore sign request --fleet-dir fleet --output second-order --accept-loss");
    let report = read_last_report(&site, "force second-order");
    let [first, second] = ["order", "second-order"]
        .map(|name| RecoveryOrder::read_from(&site.get_path(name)).unwrap().request.generation);
    assert!(first < second && first as u8 != second as u8, "no generation or branch is signed twice");
    assert_eq!(report["epoch"].as_u64().unwrap() >> 32, u64::from(second));
    assert_eq!(report["restore_point"], sealed_position);
    assert_eq!(report["salvage_devices"], json!(tablet_names));

    let reader = &phones[0];
    wait_for_visit_count(reader, TABLET_COUNT + 3 * PHONE_COUNT);
    assert_visits(reader, "sealed", &tablets);
    assert_visits(reader, "sealed", &phones);
    assert_visits(reader, "unsealed", &phones);
    assert_eq!(reader.read_confirmed("unsealed/device-6"), Value::Null);

    // One tablet works again. Its quarantined fragments supply the writes of the other tablets.
    tablets[0].start();
    wait_until("the last write is salvaged", || !reader.read_confirmed("unsealed/device-6").is_null());
    assert_eq!(read_last_report(&site, "report")["salvaged_write_count"], 2 * (TABLET_COUNT + PHONE_COUNT));

    // The next rebuild needs no order.
    spare.kill();
    enqueue_visits(&phones);
    let _next_spare = site.start_spare("next-spare");
    assert_visits(reader, "unsealed", &tablets);
    wait_for_visit_count(reader, 2 * TABLET_COUNT + 4 * PHONE_COUNT);
}

#[test]
fn order_with_three_survivors_asks_for_two_new_devices() {
    const ADVICE: &str = "enrol 2 more devices, any will do";
    let (mut site, mut primary, mut devices) = Site::start_with_server_arguments(TABLET_COUNT, SERVER_ARGUMENTS);
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 5}));
    primary.kill();
    devices.truncate(3);
    enqueue_visits(&devices);
    let spare = start_connected_spare(&mut site, devices.len());
    create_order(&site);
    assert!(site.run_command("restore request --data-dir spare --output second-request").contains(ADVICE));
    site.assert_command_fails("restore force order --data-dir spare", ADVICE);
    let status = site.run_command("status --data-dir spare");
    assert!(status.contains("Enrol or connect 2 more devices."), "{status}");
    assert!(!status.contains("device-6") && !status.contains("% done"), "{status}");

    devices.extend([site.start_device(""), site.start_device("")]);
    spare.wait_for_state("serving");
    wait_for_visit_count(&devices[0], 8);
}

#[test]
fn order_gives_up_a_segment_whose_fragments_are_gone_and_keeps_the_rest() {
    let (mut site, mut primary, mut devices) = Site::start_with_server_arguments(TABLET_COUNT, SERVER_ARGUMENTS);
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 0}));
    let lost_end = seal_log(&primary, &devices[0]);
    let list_fragments =
        |device| edit_store(device, |store| store.list_keys(Table::Fragments, &[], usize::MAX).unwrap());
    let first_segment_keys = Vec::from_iter(devices.iter_mut().map(list_fragments));
    save_visits("kept", &devices);
    seal_log(&primary, &devices[0]);
    primary.kill();
    for (device, keys) in devices.iter_mut().zip(first_segment_keys) {
        edit_store(device, |store| keys.iter().for_each(|key| store.delete(Table::Fragments, key).unwrap()));
    }

    let mut spare = start_connected_spare(&mut site, TABLET_COUNT);
    wait_until("only the first segment blocks the spare", || {
        let output = site.create_command("restore request --data-dir spare --output request").output().unwrap();
        let _ = std::fs::remove_file(site.get_path("request"));
        String::from_utf8_lossy(&output.stdout).contains(&format!("positions 1 to {lost_end}\n"))
    });
    assert_eq!(spare.get_status()["state"], "restoring");
    create_order(&site);
    let report = read_last_report(&site, "force order");
    assert_eq!(report["incomplete_ranges"], json!([{"start": 1, "end": lost_end}]));

    let reader = &devices[0];
    assert_eq!(reader.read_confirmed("stock/ors"), Value::Null, "increments of a lost record have no effect");
    reader.save_write("PUT", "stock/ors", &json!({"count": 5}));
    spare.kill();
    let _next_spare = site.start_spare("next-spare");
    assert_visits(reader, "kept", &devices);
    assert_eq!(reader.read_confirmed("stock/ors"), json!({"count": 5}));
}

#[test]
fn damaged_stores_serve_their_values_and_fragments_to_a_forced_recovery() {
    let (mut site, mut primary, mut devices) = Site::start_with_server_arguments(TABLET_COUNT, SERVER_ARGUMENTS);
    devices[0].save_write("PUT", "patients/sealed", &json!({"ward": 1}));
    seal_log(&primary, &devices[0]);
    // The author of the unsealed write is lost, so that only the tail's fragments have it.
    site.start_device("").save_write("PUT", "patients/unsealed", &json!({"ward": 2}));
    wait_until("the sealed writes leave the outbox", || devices[0].get_status()["outbox_writes"] == 0);
    primary.kill();
    devices.iter_mut().for_each(crate::device_damage::damage_main_log);

    let spare = start_connected_spare(&mut site, TABLET_COUNT);
    create_order(&site);
    site.run_command("restore force order --data-dir spare");
    spare.wait_for_state("serving");
    assert_eq!(devices[1].read_confirmed("patients/sealed"), json!({"ward": 1}));
    wait_until("the unsealed write is back", || devices[1].read_confirmed("patients/unsealed") == json!({"ward": 2}));
}

/// The one surviving device has a newer value than the backup, and no fragment.
fn assert_rollback_to_backup(is_manifest_readable: bool) {
    let (mut site, mut primary, mut devices) = Site::start(TABLET_COUNT);
    let mut save_random_record = |key: &str| {
        let text = String::from_iter((0..2000).map(|_| rand::random::<u64>().to_string()));
        devices[1].save_write("PUT", key, &json!({"text": text}));
        primary.wait_until_sealed();
    };
    save_random_record("patients/backed-up");
    site.run_command("backup --data-dir primary --output backup");
    ["patients/later"; 10].into_iter().for_each(&mut save_random_record);
    if is_manifest_readable {
        wait_until("the segments are merged", || {
            // A merge needs four segments, and the remainder depends on when the earlier merges started.
            let segment_count = primary.get_status()["archive"]["segment_count"].as_u64().unwrap();
            if (2..4).contains(&segment_count) {
                save_random_record("patients/later");
            }
            segment_count == 1
        });
        site.run_command("backup --data-dir primary --output newer");
        for entry in std::fs::read_dir(site.get_path("newer/stripes")).unwrap().map(Result::unwrap) {
            if entry.metadata().unwrap().len() < 10_000 {
                std::fs::copy(entry.path(), site.get_path("backup/stripes").join(entry.file_name())).unwrap();
            }
        }
    }
    primary.kill();
    devices.truncate(1);
    edit_store(&mut devices[0], |store| {
        let keys = store.list_keys(Table::Fragments, &[], usize::MAX).unwrap();
        keys.iter().for_each(|key| store.delete(Table::Fragments, key).unwrap());
    });

    let mut spare = site.create_server("spare", "--seed-dir backup");
    spare.start();
    devices.extend((0..TABLET_COUNT).map(|_| site.start_device("")));
    wait_until("every device is connected", || spare.get_status()["connected_device_count"] == devices.len());
    create_order(&site);
    site.assert_command_fails("restore force order --data-dir spare", "cannot complete");
    ["request", "order"].into_iter().for_each(|name| std::fs::remove_file(site.get_path(name)).unwrap());
    create_order(&site);
    site.run_command("restore force order --data-dir spare");
    assert!(devices[1].read_confirmed("patients/backed-up").is_object());
}

#[test]
fn order_rolls_back_to_a_backup_if_the_newer_manifest_is_lost() {
    assert_rollback_to_backup(false);
}

#[test]
fn order_rolls_back_to_a_backup_instead_of_giving_up_its_writes() {
    assert_rollback_to_backup(true);
}

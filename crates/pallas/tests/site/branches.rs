//! Devices that a recovery order gave up come back, with a history of their own or with stripes that were lost.

use pallas_device_core::storage::{Storage, Table};
use pallas_net::document::Document;
use pallas_wire::forced_recovery::RecoveryRequest;
use serde_json::{Value, json};

use crate::device_damage::edit_store;
use crate::forced_recovery::{create_order, start_connected_spare};
use crate::harness::{Node, Site, wait_for_value, wait_until};

const GROUP_SIZE: usize = 7;
/// The first 7 devices stay the voters and the ensemble.
pub const SERVER_ARGUMENTS: &str = "--seal-interval 1s --max-voters 7 --max-ensemble 7";

pub fn start_phones(site: &mut Site, count: usize) -> Vec<Node> {
    (0..count).map(|_| site.start_device("")).collect()
}

/// Afterwards only the stripes have the writes of `author`.
pub fn seal_and_release(server: &Node, author: &Node) {
    server.wait_until_sealed();
    wait_until("the outbox is empty", || author.get_status()["outbox_writes"] == 0);
}

/// An idle device that is no voter takes half a minute to notice that its server has died.
pub fn start_spare_for(site: &mut Site, devices: &mut [Node]) -> Node {
    devices.iter_mut().for_each(Node::kill);
    devices.iter_mut().for_each(Node::start);
    start_connected_spare(site, devices.len())
}

pub fn force_recovery(site: &Site) {
    create_order(site);
    site.run_command("restore force order --data-dir spare");
}

/// Gives the spare an order under which it cannot serve, and returns once `condition` holds for its status.
fn force_blocked_recovery(site: &Site, spare: &Node, condition: impl Fn(&Value) -> bool) {
    create_order(site);
    let mut command = site.create_command("restore force order --data-dir spare").spawn().unwrap();
    wait_until("the order has taken effect", || condition(&spare.get_status()));
    command.kill().unwrap();
    command.wait().unwrap();
}

fn wait_for_salvaged_branch(server: &Node) -> Value {
    wait_for_value("the branch is salvaged", || {
        let branches = server.get_status()["branches"].take();
        Some(branches[0].clone()).filter(|branch| branch["is_salvaged"] == true && branches[1].is_null())
    })
}

#[test]
fn rejoin_keeps_the_writes_and_revocations_of_both_branches() {
    let (mut site, mut primary, mut tablets) = Site::start_with_server_arguments(GROUP_SIZE, SERVER_ARGUMENTS);
    let mut phones = start_phones(&mut site, GROUP_SIZE);
    phones.iter().for_each(|phone| phone.wait_for_state("online"));
    for key in ["stock/ors", "patients/replaced", "patients/patched", "patients/deleted"] {
        tablets[0].save_write("PUT", key, &json!({"count": 0}));
    }
    seal_and_release(&primary, &tablets[0]);
    primary.kill();
    tablets.iter_mut().for_each(Node::kill);

    let mut spare = start_spare_for(&mut site, &mut phones);
    force_recovery(&site);
    phones[0].save_write("POST", "stock/ors/increment", &json!({"count": 1}));
    phones[0].save_write("PUT", "patients/replaced", &json!({"branch": "new"}));
    phones[0].save_write("PATCH", "patients/patched", &json!({"ward": 2}));
    phones[0].save_write("DELETE", "patients/deleted", &Value::Null);
    spare.kill();
    phones.iter_mut().for_each(Node::kill);

    primary.start();
    tablets.iter_mut().for_each(Node::start);
    let author = &tablets[0];
    author.save_write("POST", "stock/ors/increment", &json!({"count": 10}));
    author.save_write("PUT", "patients/replaced", &json!({"branch": "old"}));
    author.save_write("PATCH", "patients/patched", &json!({"allergy": "none"}));
    author.save_write("PUT", "patients/deleted", &json!({"branch": "old"}));
    for (method, value) in [("PUT", json!({"step": 1})), ("PUT", json!({"step": 2})), ("PATCH", json!({"ward": 3}))] {
        author.save_write(method, "patients/created", &value);
    }
    site.run_command(&format!("revoke {} --fleet-dir fleet --site north --data-dir primary", phones[6].name));
    seal_and_release(&primary, author);
    primary.kill();

    spare.start();
    phones.iter_mut().for_each(Node::start);
    let branch = wait_for_salvaged_branch(&spare);
    assert_eq!(
        [&branch["is_fork"], &branch["salvaged_write_count"], &branch["conflict_count"]],
        [&json!(true), &json!(7), &json!(2)]
    );
    assert!(site.run_command("status --data-dir spare").contains("Two groups of devices worked apart"));
    assert_eq!(spare.get_status()["revoked_keys"].as_array().unwrap().len(), 1);

    spare.kill();
    let _next_spare = site.start_spare("next-spare");
    for (key, expected) in [
        ("stock/ors", json!({"count": 11})),
        ("patients/replaced", json!({"branch": "new"})),
        ("patients/patched", json!({"count": 0, "ward": 2, "allergy": "none"})),
        ("patients/deleted", Value::Null),
        ("patients/created", json!({"step": 2, "ward": 3})),
    ] {
        assert_eq!(phones[0].read_confirmed(key), expected, "{key}");
    }
    let conflicts = phones[0].retry_get("/v1/conflicts").1.to_string();
    assert_eq!(conflicts.matches(r#"{"branch":"old"}"#).count(), 2, "{conflicts}");
}

/// Signs with a fleet directory that has no record of any order, and varies the request until its hash selects generation 1.
fn force_recovery_in_first_generation(site: &Site) {
    create_order(site);
    let mut request = RecoveryRequest::read_from(&site.get_path("request")).unwrap();
    while request.clone().select_unused_generation(&[]).unwrap().generation != 1 {
        request.connected_device_count += 1;
    }
    request.write_to(&site.get_path("request")).unwrap();
    std::fs::remove_dir_all(site.get_path("fleet/sites/north/recovery-orders")).unwrap();
    std::fs::remove_file(site.get_path("order")).unwrap();
    site.run_command("restore sign request --fleet-dir fleet --output order --accept-loss");
    site.run_command("restore force order --data-dir spare");
}

#[test]
fn two_recoveries_in_one_generation_keep_all_writes_and_list_a_pending_overwrite() {
    let (mut site, mut primary, mut devices) = Site::start_with_server_arguments(2 * GROUP_SIZE, "--seal-interval 1s");
    wait_until("both groups have voters", || primary.get_status()["voters"].as_array().unwrap().len() >= 13);
    primary.kill();
    devices.iter_mut().for_each(Node::kill);
    let mut epochs = Vec::new();
    let mut spare = site.start_spare("spare");
    for (index, group) in devices.chunks_mut(GROUP_SIZE).enumerate() {
        group.iter_mut().for_each(Node::start);
        wait_until("the group is connected", || spare.get_status()["connected_device_count"] == GROUP_SIZE);
        force_recovery_in_first_generation(&site);
        for id in ["shared".to_string(), index.to_string()] {
            group[0].save_write("PUT", &format!("patients/{id}"), &json!({"group": index}));
        }
        seal_and_release(&spare, &group[0]);
        assert_eq!(group[1].read_confirmed("patients/shared"), json!({"group": index}));
        epochs.push(spare.get_status()["epoch"].as_u64().unwrap());
        spare.kill();
        group.iter_mut().for_each(Node::kill);
        std::fs::remove_dir_all(site.get_path("spare")).unwrap();
        spare.start();
    }
    let author_index = usize::from(epochs[1] < epochs[0]) * GROUP_SIZE + 1;
    let author = &mut devices[author_index];
    author.start();
    author.enqueue_write("PUT", "patients/shared", &json!({"group": "pending"}));

    author.kill();
    // The author's own branch may serve for a moment. A write that it saved would be salvaged, and not be pending.
    devices.iter_mut().enumerate().filter(|(index, _)| *index != author_index).for_each(|(_, device)| device.start());
    let newest_epoch = epochs[0].max(epochs[1]);
    wait_until("the other branch has won", || spare.get_status()["epoch"].as_u64() > Some(newest_epoch));
    devices[author_index].start();

    for (reader, index) in [(&devices[0], 1), (&devices[GROUP_SIZE], 0)] {
        let key = format!("patients/{index}");
        wait_until("the other group's record is readable", || reader.read_confirmed(&key) == json!({"group": index}));
    }
    wait_until("the overwrite is listed", || devices[0].retry_get("/v1/conflicts").1.to_string().contains("overwrote"));
}

#[test]
fn stripes_that_an_order_gave_up_are_salvaged_when_their_holders_return() {
    let (mut site, mut primary, mut tablets) = Site::start_with_server_arguments(GROUP_SIZE, SERVER_ARGUMENTS);
    tablets[0].save_write("PUT", "patients/lost", &json!({"step": 1}));
    tablets[0].save_write("PUT", "patients/replaced", &json!({"step": 1}));
    let create_change = |id| json!({"collection": "patients", "id": id, "op": "put", "value": {"step": 1}});
    let batch = json!({"writes": (["patched", "sibling", "replaced"].map(create_change))});
    assert_eq!(tablets[0].send_request("POST", "/v1/batch?wait=saved&timeout_ms=120000", &batch).0, 200);
    seal_and_release(&primary, &tablets[0]);
    // A server repairs nothing in its first 30 s, so the phones get only the second segment.
    primary.kill();
    let mut phones = start_phones(&mut site, GROUP_SIZE);
    primary.start();
    phones.iter().for_each(|phone| phone.wait_for_state("online"));
    phones[0].save_write("PUT", "patients/replaced", &json!({"step": 2}));
    phones[0].save_write("PATCH", "patients/patched", &json!({"allergy": "penicillin"}));
    primary.wait_until_sealed();
    primary.kill();
    tablets.iter_mut().for_each(Node::kill);

    let spare = start_spare_for(&mut site, &mut phones);
    force_blocked_recovery(&site, &spare, |status| {
        status["archive"]["restore"]["blocked_stripe_count"].as_u64() > Some(0)
            && !status["forced_recoveries"][0].is_null()
    });
    force_recovery(&site);
    assert_eq!(phones[0].read_confirmed("patients/lost"), Value::Null);
    phones[0].save_write("PUT", "patients/new", &json!({}));
    spare.wait_until_sealed();

    tablets.iter_mut().for_each(Node::start);
    assert_eq!(wait_for_salvaged_branch(&spare)["is_fork"], false);
    assert_eq!(phones[0].read_confirmed("patients/lost"), json!({"step": 1}));
    assert_eq!(phones[0].read_confirmed("patients/replaced"), json!({"step": 2}));
    assert_eq!(phones[0].read_confirmed("patients/patched"), json!({"step": 1, "allergy": "penicillin"}));
    assert_eq!(phones[0].read_confirmed("patients/sibling"), json!({"step": 1}));
}

#[test]
fn phone_that_saw_an_abandoned_order_rejoins_the_site() {
    let (mut site, mut primary, mut tablets) = Site::start_with_server_arguments(GROUP_SIZE, SERVER_ARGUMENTS);
    let mut phone = site.start_device("");
    phone.wait_for_state("online");
    tablets[0].save_write("PUT", "patients/earlier", &json!({}));
    seal_and_release(&primary, &tablets[0]);
    primary.kill();
    tablets.iter_mut().for_each(Node::kill);
    let spare = start_spare_for(&mut site, std::slice::from_mut(&mut phone));
    force_blocked_recovery(&site, &spare, |_| phone.get_status()["epoch"].as_u64() > Some(1 << 32));
    drop(spare);
    phone.kill();

    primary.start();
    tablets.iter_mut().for_each(Node::start);
    tablets[0].save_write("PUT", "patients/later", &json!({"step": 1}));
    phone.start();
    phone.save_write("PATCH", "patients/later", &json!({"ward": 2}));
    assert_eq!(tablets[1].read_confirmed("patients/later"), json!({"step": 1, "ward": 2}));
    assert_eq!(primary.get_status()["forced_recoveries"], json!([]));
}

#[test]
fn rejoined_device_reads_no_record_without_its_own_saved_write() {
    let (mut site, mut primary, mut tablets) = Site::start_with_server_arguments(GROUP_SIZE, SERVER_ARGUMENTS);
    let mut phones = start_phones(&mut site, GROUP_SIZE);
    phones.iter().for_each(|phone| _ = phone.save_write("PUT", "stock/ors", &json!({"count": 1})));
    phones[0].save_write("PUT", "patients/omar", &json!({}));
    primary.wait_until_sealed();
    primary.kill();
    tablets.iter_mut().for_each(Node::kill);
    let mut spare = start_spare_for(&mut site, &mut phones);
    force_recovery(&site);
    phones.iter_mut().chain([&mut spare]).for_each(Node::kill);

    tablets.iter_mut().chain([&mut primary]).for_each(Node::start);
    tablets[0].save_write("PATCH", "patients/omar", &json!({"allergy": "penicillin"}));
    seal_and_release(&primary, &tablets[0]);
    tablets.iter_mut().chain([&mut primary]).for_each(Node::kill);

    // The author returns first, and holds no fragment of its write.
    let mut author = tablets.remove(0);
    edit_store(&mut author, |store| {
        for table in [Table::Fragments, Table::Tail] {
            store.list_keys(table, &[], usize::MAX).unwrap().iter().for_each(|key| store.set_row(table, key, None));
        }
    });
    for _ in ["after the rejoin", "after a restart of all nodes"] {
        for node in phones.iter_mut().chain([&mut spare, &mut author]) {
            node.kill();
            node.start();
        }
        assert_eq!(author.read_confirmed("stock/ors"), json!({"count": 1}));
        for path in ["/v1/records/patients/omar", "/v1/records/patients"] {
            let (code, body) = author.send_get(&format!("{path}?consistency=confirmed"));
            assert_eq!(code, 503, "{path}: {body}");
        }
        assert_eq!(author.send_get("/v1/records/patients/omar").0, 503);
    }
    tablets.iter_mut().for_each(Node::start);
    assert_eq!(author.retry_get("/v1/records/patients/omar").1["value"], json!({"allergy": "penicillin"}));
}

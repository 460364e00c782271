use super::*;
use crate::harness::Site;

#[test]
fn every_write_over_an_unseen_value_is_listed_with_both_values() {
    let (_site, _server, devices) = Site::start(7);
    let (online, offline) = (&devices[0], &devices[1]);
    let cases = [
        ("same-member", "PATCH", json!({"allergy": "none"})),
        ("other-member", "PATCH", json!({"ward": 2})),
        ("deleted", "DELETE", Value::Null),
    ];
    for (id, ..) in &cases {
        online.save_write("PUT", &format!("cards/{id}"), &json!({"allergy": "none", "ward": 1}));
    }
    assert_eq!(list_ids(offline, "/v1/records/cards?limit=9").len(), cases.len());
    set_suspended(offline, true);
    for (id, method, value) in &cases {
        offline.enqueue_write(method, &format!("cards/{id}"), value);
        online.save_write("PATCH", &format!("cards/{id}"), &json!({"allergy": "penicillin"}));
    }
    online.save_write("PUT", "cards/created", &json!({"allergy": "penicillin", "ward": 1}));
    offline.enqueue_write("PUT", "cards/created", &json!({"height": 80}));
    let write_id = offline.enqueue_write("PUT", "cards/one-author", &json!({}));
    set_suspended(offline, false);
    offline.wait_until_saved(&write_id);

    assert_eq!(list_conflict_ids(online), ["same-member", "deleted", "created"]);
    let [values, previous] = ["value", "previous"].map(|member| list_members(online, "/v1/conflicts?limit=9", member));
    assert_eq!(values, [json!({"allergy": "none"}), Value::Null, json!({"height": 80})]);
    assert!(
        previous.iter().all(|record| record["value"] == json!({"allergy": "penicillin", "ward": 1})),
        "{previous:?}"
    );
    assert_eq!(online.read_confirmed("cards/other-member"), json!({"allergy": "penicillin", "ward": 2}));
}

#[test]
fn a_precondition_disregards_own_pending_writes_only() {
    let (_site, _server, devices) = Site::start(7);
    let (device, other) = (&devices[0], &devices[1]);
    let keys = ["patients/own", "patients/contended"];
    let versions = keys.map(|key| device.save_write("PUT", key, &json!({}))["position"].take());
    assert_eq!(list_members(device, "/v1/records/patients?order=descending", "version"), versions);
    set_suspended(device, true);
    let mut write_id = String::new();
    for (key, patch) in keys.into_iter().flat_map(|key| [(key, json!({"weight": 50})), (key, json!({"height": 150}))]) {
        let version = device.send_get(&format!("/v1/records/{key}")).1["version"].take();
        write_id = device.enqueue_write("PATCH", &format!("{key}?if_version={version}"), &patch);
    }
    assert_eq!(device.send_get("/v1/records/patients/own").1["value"], json!({"weight": 50, "height": 150}));
    other.save_write("PATCH", keys[1], &json!({"weight": 60}));
    set_suspended(device, false);
    device.wait_until_saved(&write_id);

    assert_eq!(
        keys.map(|key| other.read_confirmed(key)),
        [json!({"weight": 50, "height": 150}), json!({"weight": 60})]
    );
    assert_eq!(list_conflict_ids(other), ["contended"; 2]);
    let version = device.retry_get("/v1/records/patients/own?consistency=confirmed").1["version"].take();
    for expected in ["applied", "conflict"] {
        let path = format!("/v1/records/patients/own?if_version={version}");
        assert_eq!(save_request(device, "PATCH", &path, &json!({}))["outcome"], expected);
    }
}

#[test]
fn a_second_resolution_does_not_count_a_decimal_down_again() {
    let (_site, _server, devices) = Site::start(7);
    devices[0].save_write("PUT", "stock/ors", &json!({"litres": 0.3}));
    let conflict = save_request(&devices[0], "PUT", "/v1/records/stock/ors?if_version=999", &json!({}));
    let path = format!("/v1/conflicts/{}/resolve", conflict["position"]);
    let batch = json!({"writes": [{"collection": "stock", "id": "ors", "op": "increment", "value": {"litres": -0.1}}]});
    for (device, expected) in devices.iter().zip(["applied", "conflict"]) {
        assert_eq!(save_request(device, "POST", &path, &batch)["outcome"], expected);
        assert_eq!(device.read_confirmed("stock/ors"), json!({"litres": 0.2}));
    }
}

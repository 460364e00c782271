//! JSON Schemas (rule W10).

use serde_json::{Value, json};

use super::{save_request, set_suspended};
use crate::harness::{Node, Site, wait_until};

fn wait_for_schema_count(device: &Node, expected: usize) {
    let count_schemas = || device.send_get("/v1/schemas").1["items"].as_array().unwrap().len();
    wait_until("the device has the schemas", || count_schemas() == expected);
}

#[track_caller]
fn assert_refused(device: &Node, method: &str, path: &str, body: Value, expected_member: &str) {
    let (code, error) = device.send_request(method, path, &body);
    assert_eq!((code, &error["member"]), (400, &json!(expected_member)), "{error}");
}

#[test]
fn every_device_refuses_a_write_that_breaks_a_schema_and_keeps_those_that_it_had_accepted() {
    let (mut site, mut server, mut devices) = Site::start(9);
    devices[0].save_write("PUT", "stock/ors", &json!({"name": "ORS", "count": 2}));
    set_suspended(&devices[2], true);
    let early_write_id = devices[2].enqueue_write("PUT", "stock/zinc", &json!({"count": "many"}));
    assert_eq!(devices[0].send_request("PUT", "/v1/schemas/stock", &json!({"type": "record"})).0, 400);
    let schema = json!({"required": ["name"], "properties": {"count": {"type": "integer", "minimum": 0}}});
    save_request(&devices[0], "PUT", "/v1/schemas/stock", &schema);

    wait_for_schema_count(&devices[1], 1);
    devices[1].read_confirmed("stock/ors");
    server.wait_until_sealed();
    server.kill();
    devices[1].kill();
    devices[1].start();
    assert_refused(&devices[1], "PUT", "/v1/records/stock/new", json!({"count": 1}), "name");
    assert_refused(&devices[1], "PATCH", "/v1/records/stock/uncached", json!({"count": "1"}), "count");
    devices[1].enqueue_write("PATCH", "stock/ors", &json!({"count": 1}));
    assert_refused(&devices[1], "POST", "/v1/records/stock/ors/increment", json!({"count": -2}), "count");
    let writes = [json!({"name": "A"}), json!({"name": "B", "count": 1.5})]
        .map(|value| json!({"collection": "stock", "id": value["name"], "op": "put", "value": value}));
    assert_refused(&devices[1], "POST", "/v1/batch", json!({"writes": writes}), "count");
    assert_eq!(devices[1].get_status()["pending_writes"], 1);

    let _spare = site.start_spare("spare");
    set_suspended(&devices[2], false);
    assert_eq!(devices[2].wait_until_saved(&early_write_id)["outcome"], "applied");
    super::access::issue_storekeeper_credential(&site, "device-3");
    devices[3].kill();
    devices[3].start();
    devices[2..4].iter().for_each(|device| wait_for_schema_count(device, 1));
    assert_eq!(save_request(&devices[3], "DELETE", "/v1/schemas/stock", &Value::Null)["outcome"], "refused");
    assert_refused(&devices[3], "PUT", "/v1/records/stock/new", json!({}), "name");

    save_request(&devices[0], "DELETE", "/v1/schemas/stock", &Value::Null);
    wait_for_schema_count(&devices[3], 0);
    devices[3].save_write("PUT", "stock/new", &json!({}));
}

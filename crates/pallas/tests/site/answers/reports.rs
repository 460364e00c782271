//! Indexes on several fields, and totals.

use serde_json::{Value, json};

use super::{create_subscription, list_ids, save_request, set_suspended};
use crate::harness::{Node, Site};

const ADMITTED: &str = r#"type=json&equal=[3,"admitted"]"#;

fn save_cards(device: &Node) {
    let definition = json!({"collection": "cards", "field": ["ward", "status", "since"]});
    assert_eq!(save_request(device, "PUT", "/v1/indexes/list", &definition)["outcome"], "applied");
    for (id, card) in [
        ("a", json!({"ward": 3, "status": "admitted", "since": "2026-03-01"})),
        ("b", json!({"ward": 3, "status": "Admitted", "since": "2026-01-15"})),
        ("c", json!({"ward": 3, "status": "discharged", "since": "2026-02-01"})),
        ("d", json!({"ward": 4, "status": "admitted", "since": "2026-02-02"})),
        ("e", json!({"ward": 3, "status": "admitted"})),
    ] {
        device.save_write("PUT", &format!("cards/{id}"), &card);
    }
}

fn list_cards(device: &Node, parameters: &str) -> Vec<Value> {
    list_ids(device, &format!("/v1/indexes/list/records?limit=2&{parameters}"))
}

#[test]
fn a_ward_list_follows_edits_of_single_fields_online_offline_and_after_a_rebuild() {
    let (mut site, mut server, devices) = Site::start(8);
    let (author, reader) = (&devices[0], &devices[1]);
    save_cards(author);
    create_subscription(reader, "ward", &json!({"index": "list", "equal": [3]}));
    assert_eq!(list_cards(author, ADMITTED), ["e", "b", "a"]);
    assert_eq!(list_cards(author, r#"type=json&min=[3,"admitted","2026-02"]"#), ["a"]);
    for parameters in ["equal=[3,4,5,6]", "equal=[]", "min=[3,1]&max=[4,1]"] {
        let (code, error) = author.send_get(&format!("/v1/indexes/list/records?type=json&{parameters}"));
        assert_eq!((code, &error["error"]), (400, &json!("invalid_request")), "{parameters}");
    }

    server.wait_until_sealed();
    author.save_write("PATCH", "cards/d", &json!({"ward": 3}));
    assert_eq!(list_cards(reader, ADMITTED), ["e", "b", "d", "a"]);
    set_suspended(reader, true);
    reader.enqueue_write("PATCH", "cards/c", &json!({"status": "admitted"}));
    let write_id = reader.enqueue_write("PATCH", "cards/e", &json!({"since": "2026-04-01"}));
    let expected = ["e", "a", "d", "c", "b"];
    assert_eq!(list_cards(reader, &format!("{ADMITTED}&order=descending")), expected);

    set_suspended(reader, false);
    reader.wait_until_saved(&write_id);
    server.wait_until_sealed();
    server.kill();
    let _spare = site.start_spare("spare");
    assert_eq!(list_cards(&devices[2], &format!("{ADMITTED}&order=descending&consistency=confirmed")), expected);
}

#[test]
fn a_stock_report_is_exact_online_and_offline_and_needs_the_role() {
    let (site, server, mut devices) = Site::start(8);
    save_request(&devices[0], "PUT", "/v1/indexes/list", &json!({"collection": "lots", "field": "store"}));
    let create_put = |number: usize| {
        let value = json!({"store": number % 3, "drug": (["ORS", "ors", "zinc", "zinc"][number % 4]), "price": 0.1});
        json!({"collection": "lots", "id": number.to_string(), "op": "put", "value": value})
    };
    save_request(&devices[0], "POST", "/v1/batch", &json!({"writes": Vec::from_iter((0..1800).map(create_put))}));
    server.wait_until_sealed();
    let path = "/v1/indexes/list/totals?type=number&equal=0&group_by=drug&sum=price";
    let assert_totals = |device: &Node, parameters: &str, zinc_sum: f64, expected_completeness: bool| {
        let (_, answer) = device.retry_get(&format!("{path}{parameters}"));
        let create_group = |key, sum| json!({"key": key, "count": 300, "sums": {"price": sum}, "non_numeric_count": 0});
        assert_eq!(answer["groups"], json!([create_group("ORS", 30.0), create_group("zinc", zinc_sum)]), "{answer}");
        assert_eq!(answer["complete"], expected_completeness);
    };
    let reader = &devices[1];
    reader.enqueue_write("PATCH", "lots/3", &json!({"price": 0.35}));
    assert_totals(reader, "", 30.25, true);

    create_subscription(reader, "store", &json!({"index": "list", "equal": 0}));
    set_suspended(reader, true);
    reader.enqueue_write("PATCH", "lots/6", &json!({"price": 1.1}));
    assert_totals(reader, "", 31.25, true);
    assert_eq!(reader.send_get("/v1/indexes/list/totals").1["error"], "offline");
    assert_eq!(reader.send_get("/v1/indexes/list/totals?subscription=store").1["groups"][0]["count"], 600);
    reader.enqueue_write("PATCH", "lots/7", &json!({"store": 0}));
    assert_totals(reader, "&subscription=store", 31.25, false);

    super::access::issue_storekeeper_credential(&site, "device-2");
    devices[2].kill();
    devices[2].start();
    assert_eq!(devices[2].retry_get(path).1["error"], "forbidden");
}

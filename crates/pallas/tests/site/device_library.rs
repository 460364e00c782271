//! What apps do with a device, through its HTTP API.

use std::io::{BufRead, BufReader};

use pallas_device::ATTACHMENT_CHUNK_BYTES;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_until};

/// Returns the member `name` of the items of all pages of `path`, which must have a query string.
pub fn list_members(device: &Node, path: &str, name: &str) -> Vec<Value> {
    let (mut members, mut after) = (Vec::new(), String::new());
    loop {
        let (code, page) = device.retry_get(&format!("{path}&after={after}"));
        assert_eq!(code, 200, "{path}: {page}");
        members.extend(page["items"].as_array().unwrap().iter().map(|item| item[name].clone()));
        if page["next"].is_null() {
            return members;
        }
        after = page["next"].to_string().replace('"', "");
    }
}

fn open_event_stream(device: &Node, path: &str) -> impl Iterator<Item = Value> + use<> {
    let lines = BufReader::new(device.build_request("GET", path).send().unwrap()).lines();
    lines.filter_map(|line| Some(serde_json::from_str(line.unwrap().strip_prefix("data:")?).unwrap()))
}

#[test]
fn conflicts_are_listed_until_they_are_resolved() {
    let (_site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/p", &json!({"weight": 1}));
    devices[1].read_confirmed("patients/p");
    devices[0].save_write("PATCH", "patients/p", &json!({"allergy": "nuts"}));
    assert_eq!(devices[1].save_write("PUT", "patients/p", &json!({"weight": 2}))["outcome"], "overwrote");

    let batch = json!({"writes": [
        {"collection": "stock", "id": "ors", "op": "put", "value": {}},
        {"collection": "patients", "id": "p", "op": "delete", "if_version": 1},
    ]});
    assert_eq!(devices[2].send_request("POST", "/v1/batch?wait=saved", &batch).1["outcome"], "conflict");
    assert_eq!(devices[2].read_confirmed("stock/ors"), Value::Null);
    assert_eq!(list_members(&devices[3], "/v1/conflicts?limit=2", "position"), [3, 4, 5]);

    let merge = json!({"writes": [{"collection": "patients", "id": "p", "op": "patch", "value": {"allergy": "nuts"}}]});
    devices[3].send_request("POST", "/v1/conflicts/3/resolve", &merge);
    devices[3].send_request("POST", "/v1/conflicts/5/resolve?wait=saved", &Value::Null);
    assert_eq!(list_members(&devices[4], "/v1/conflicts?limit=2", "position"), [4]);
    assert_eq!(devices[4].read_confirmed("patients/p"), json!({"weight": 2, "allergy": "nuts"}));
}

#[test]
fn a_write_outside_the_role_is_kept_in_the_log_and_reported() {
    let (mut site, _primary, devices) = Site::start(7);
    site.run_command("credential issue --fleet-dir fleet --site north --role device --name clerk --output clerk.credential --read stock --write stock");
    let mut clerk = site.create_device("clerk", "");
    clerk.start();
    let refused_id = clerk.enqueue_write("PUT", "patients/p", &json!({"name": "Ana"}));
    assert_eq!(clerk.save_write("PUT", "stock/ors/attachments/receipt", &json!("text"))["outcome"], "applied");
    assert_eq!(clerk.wait_until_saved(&refused_id)["outcome"], "refused");
    assert_eq!(list_members(&clerk, "/v1/writes?state=rejected", "write_id"), [refused_id]);
    assert_eq!(clerk.retry_get("/v1/records/patients/p").0, 403);
    assert_eq!(devices[0].read_confirmed("patients/p"), Value::Null);
    assert_eq!(list_members(&devices[0], "/v1/conflicts?collection=patients", "value"), [json!({"name": "Ana"})]);
}

#[test]
fn subscriptions_and_feeds_resume_across_a_rebuild() {
    let (mut site, mut primary, mut devices) = Site::start(8);
    let (mut nurse, author) = (devices.pop().unwrap(), &devices[0]);
    for field in ["name", "ward"] {
        author.send_request("PUT", &format!("/v1/indexes/{field}"), &json!({"collection": "patients", "field": field}));
    }
    for (id, name, ward) in [("a", "Ángela", 3), ("b", "ANA", 3), ("c", "Andrés", 4), ("d", "Anwar", 3)] {
        author.save_write("PUT", &format!("patients/{id}"), &json!({"name": name, "ward": ward}));
    }
    assert_eq!(list_members(&nurse, "/v1/indexes/name/records?prefix=an&limit=3", "id"), ["b", "c", "a", "d"]);
    nurse.send_request("PUT", "/v1/subscriptions/ward-3", &json!({"index": "ward", "equal": 3}));
    wait_until("the subscription is loaded", || nurse.send_get("/v1/subscriptions/ward-3").1["complete"] == true);
    let changes = open_event_stream(&nurse, "/v1/changes/stream?collection=patients&after=5");
    let mut statuses = open_event_stream(&nurse, "/v1/status/stream");

    primary.kill();
    statuses.find(|status| status["state"] == "offline").unwrap();
    let mut spare = site.start_spare("spare");
    statuses.find(|status| status["state"] == "online").unwrap();
    author.save_write("PATCH", "patients/b", &json!({"ward": 4}));
    author.save_write("PATCH", "patients/c", &json!({"ward": 3}));
    let position = author.save_write("DELETE", "patients/d", &Value::Null)["position"].clone();
    assert_eq!(Vec::from_iter(changes.take(4).map(|change| change["id"].clone())), ["d", "b", "c", "d"]);
    wait_until("the subscription is current", || nurse.send_get("/v1/subscriptions/ward-3").1["position"] == position);

    spare.kill();
    let get_age_ms = |device: &Node| device.send_get("/v1/subscriptions/ward-3").1["age_ms"].as_u64().unwrap();
    statuses.find(|status| status["state"] == "offline").unwrap();
    let age_ms = get_age_ms(&nurse);
    wait_until("the age grows", || get_age_ms(&nurse) > age_ms + 100);
    nurse.kill();
    nurse.start();
    assert!(get_age_ms(&nurse) > age_ms);
    nurse.enqueue_write("PUT", "patients/e", &json!({"name": "anahí", "ward": 3}));
    assert_eq!(list_members(&nurse, "/v1/indexes/ward/records?equal=3&type=number&limit=2", "id"), ["a", "c", "e"]);
    let name_query = "/v1/indexes/name/records?prefix=AN&limit=1";
    assert_eq!(list_members(&nurse, &format!("{name_query}&subscription=ward-3"), "id"), ["e", "c", "a"]);
    assert_eq!(nurse.send_get(name_query).1["error"], "offline");
}

#[test]
fn an_attachment_survives_an_interrupted_upload_and_a_rebuild() {
    const PATH: &str = "/v1/records/patients/p/attachments/x-ray.png";
    let (mut site, mut primary, mut devices) = Site::start(8);
    let data: Vec<u8> = StdRng::seed_from_u64(1).random_iter().take(3 * ATTACHMENT_CHUNK_BYTES + 7).collect();
    let mut author = devices.pop().unwrap();
    assert_eq!(author.send_request("POST", "/v1/host", &json!({"suspended": true})).1["state"], "offline");
    let request = author.build_request("POST", &format!("{PATH}/uploads")).header("content-type", "image/png");
    let upload: Value = request.send().unwrap().json().unwrap();
    let upload_path = format!("{PATH}/uploads/{}", upload["upload_id"].as_str().unwrap());
    author.build_request("PUT", &format!("{upload_path}?more=true")).body(data[..300_000].to_vec()).send().unwrap();

    author.kill();
    author.start();
    assert_eq!(author.retry_get(&upload_path).1["offset"], ATTACHMENT_CHUNK_BYTES);
    assert_eq!(devices[0].retry_get(PATH).0, 404);
    assert_eq!(author.send_request("PUT", &format!("{upload_path}?offset=300000"), &Value::Null).0, 400);
    let request = author.build_request("PUT", &format!("{upload_path}?offset=200000&wait=saved"));
    assert_eq!(request.body(data[200_000..].to_vec()).send().unwrap().status(), 200);

    author.kill();
    primary.kill();
    let _spare = site.start_spare("spare");
    assert_eq!(list_members(&devices[1], "/v1/records/patients/p/attachments?limit=9", "size"), [data.len()]);
    let response = devices[1].build_request("GET", PATH).send().unwrap();
    assert_eq!(response.headers()["content-type"], "image/png");
    assert!(response.bytes().unwrap() == data);
    let response = devices[1].build_request("GET", PATH).header("range", "bytes=262000-600000").send().unwrap();
    assert_eq!(response.status(), 206);
    assert!(response.bytes().unwrap() == data[262_000..=600_000]);
}

#[test]
fn ids_and_values_come_back_as_written_after_a_suspension() {
    const PATH: &str = "/v1/records/patients/a%2Fb%20%3F%23%25%2B%C3%91";
    const VALUE: &str = r#"{"z":1.10,"a":1E+30,"n":1180591620717411303424}"#;
    let (_site, _primary, devices) = Site::start(8);
    devices[0].send_request("POST", "/v1/host", &json!({"suspended": true, "charging": true}));
    for _ in 0..2 {
        let request = devices[0].build_request("PUT", PATH).header("idempotency-key", "form-1");
        assert_eq!(request.body(format!("\u{feff}{VALUE}\r\n")).send().unwrap().status(), 202);
    }
    assert_eq!(devices[0].get_status()["pending_writes"], 1);
    let report_bssid =
        |bssid| devices[0].send_request("POST", "/v1/host", &json!({"access_point": {"bssid": bssid}})).0;
    assert_eq!(["A4-2B-B0-01-02-03", "tent"].map(report_bssid), [200, 400]);
    devices[0].send_request("POST", "/v1/host", &json!({"suspended": false, "network_changed": true}));
    let largest_value = json!({"a": "x".repeat((16 << 20) - 8)});
    devices[0].save_write("PUT", "scans/large", &largest_value);

    assert!(devices[1].read_confirmed("scans/large") == largest_value);
    assert!(devices[1].build_request("GET", PATH).send().unwrap().text().unwrap().contains(VALUE));
    assert_eq!(list_members(&devices[1], "/v1/records/patients?prefix=a%2F", "id"), ["a/b ?#%+Ñ"]);
}

#[test]
fn other_origins_hosts_and_tokens_are_refused() {
    let mut site = Site::create();
    let device = site.start_device("--allow-origin http://localhost:8000/ --allow-host tablet.test");
    let own_origin = format!("http://{}", device.http_address);
    let cases = [
        ("origin", "http://other.test", 403),
        ("origin", "null", 403),
        ("origin", &own_origin, 200),
        ("origin", "http://localhost:8000", 200),
        ("host", "other.test", 403),
        ("host", "tablet.test:7481", 200),
    ];
    for (name, value, expected_code) in cases {
        let response = device.build_request("GET", "/v1/writes").header(name, value).send().unwrap();
        assert_eq!(response.status(), expected_code, "{name}: {value}");
        assert_eq!(response.headers().contains_key("access-control-allow-origin"), value == "http://localhost:8000");
    }
    assert_eq!(device.send_request("PUT", "/v1/records/a/b?ifversion=1", &json!({})).0, 400);
    assert_eq!(device.send_request("PUT", "/v1/records/_indexes/b", &json!({})).0, 400);

    std::fs::write(device.data_directory.join("http-token"), "wrong").unwrap();
    assert_eq!(device.send_get("/v1/writes").0, 401);
    assert!((0..100_000).any(|_| device.send_get("/v1/writes").0 == 429));
    let limited_device = site.start_device("--max-request-rate 1");
    wait_until("the rate limit applies", || limited_device.send_get("/v1/writes").1["error"] == "rate_limited");
}

#[test]
fn a_record_outside_an_index_subscription_is_neither_missing_nor_current() {
    const WARD_QUERY: &str = "/v1/indexes/ward/records?equal=1&type=number";
    let (_site, _primary, devices) = Site::start(7);
    let [author, nurse, doctor, ..] = &devices[..] else { unreachable!() };
    author.send_request("PUT", "/v1/indexes/ward", &json!({"collection": "patients", "field": "ward"}));
    author.save_write("PUT", "patients/moved", &json!({"ward": 1}));
    let cached_position = author.save_write("PUT", "patients/cached", &json!({"ward": 2}))["position"].take();
    nurse.read_confirmed("patients/cached");
    doctor.send_request("PUT", "/v1/subscriptions/all", &json!({"collection": "patients"}));
    let wait_for_position = |device: &Node, position: &Value| {
        wait_until("the subscriptions are current", || {
            list_members(device, "/v1/subscriptions?", "position").iter().all(|actual| actual == position)
        });
    };
    for device in [nurse, doctor] {
        device.send_request("PUT", "/v1/subscriptions/ward", &json!({"index": "ward", "equal": 1}));
        wait_for_position(device, &cached_position);
    }
    author.save_write("PATCH", "patients/moved", &json!({"ward": 2}));
    let position = author.save_write("PATCH", "patients/cached", &json!({"allergy": "nuts"}))["position"].take();
    [nurse, doctor].iter().for_each(|device| wait_for_position(device, &position));
    for device in [nurse, doctor] {
        device.send_request("POST", "/v1/host", &json!({"suspended": true}));
    }

    assert_eq!(nurse.send_get("/v1/records/patients/moved").1["value"], json!({"ward": 2}));
    assert_eq!(list_members(doctor, "/v1/records/patients?", "id"), ["cached", "moved"]);
    assert_eq!(nurse.send_get(WARD_QUERY).1["position"], position);
    nurse.enqueue_write("PATCH", "patients/cached", &json!({"ward": 1}));
    let page = nurse.send_get(WARD_QUERY).1;
    assert_eq!((&page["items"][0]["id"], &page["position"]), (&json!("cached"), &cached_position));
    for device in [nurse, doctor] {
        device.enqueue_write("PATCH", "patients/moved", &json!({"ward": 1}));
    }
    assert_eq!(list_members(nurse, WARD_QUERY, "id"), ["cached", "moved"]);
    assert_eq!(list_members(doctor, WARD_QUERY, "id"), ["moved"]);
}

#[test]
fn a_repeated_request_for_an_attachment_returns_its_first_write() {
    const PATH: &str = "/v1/records/patients/p/attachments/photo";
    let (_site, _primary, devices) = Site::start(7);
    let send_request = |method, idempotency_key, data: &[u8]| {
        let request = devices[0].build_request(method, &format!("{PATH}?wait=saved"));
        let response = request.header("idempotency-key", idempotency_key).body(data.to_vec()).send().unwrap();
        (response.status().as_u16(), response.json::<Value>().unwrap())
    };
    let mut photo = vec![1; 2 * ATTACHMENT_CHUNK_BYTES + 7];
    let first_responses = [send_request("PUT", "put", &photo), send_request("DELETE", "delete", &[])];
    let last_position = send_request("PUT", "replacement", b"new").1["position"].clone();

    assert_eq!([send_request("PUT", "put", &photo), send_request("DELETE", "delete", &[])], first_responses);
    photo[0] = 2;
    assert_eq!(send_request("PUT", "put", &photo).0, 400);

    assert_eq!(
        devices[1].build_request("GET", &format!("{PATH}?consistency=confirmed")).send().unwrap().text().unwrap(),
        "new"
    );
    assert_eq!(devices[0].save_write("PUT", "notes/1", &json!({}))["position"], last_position.as_u64().unwrap() + 1);
}

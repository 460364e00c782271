//! Conflicts, the agreement of a device's answers, search, access and large edits, through the HTTP API.

mod access;
mod conflicts;
mod large_edits;
mod lists;
mod reports;
mod schemas;

use serde_json::{Value, json};

use crate::harness::{Node, wait_until};

fn set_suspended(device: &Node, is_suspended: bool) {
    assert_eq!(device.send_request("POST", "/v1/host", &json!({ "suspended": is_suspended })).0, 200);
    device.wait_for_state(if is_suspended { "offline" } else { "online" });
}

fn create_subscription(device: &Node, name: &str, selection: &Value) {
    let path = format!("/v1/subscriptions/{name}");
    assert_eq!(device.send_request("PUT", &path, selection).0, 200);
    wait_until("the subscription is complete", || device.send_get(&path).1["complete"] == true);
}

/// Sends a write to `path`, which may have parameters, and returns its receipt.
fn save_request(device: &Node, method: &str, path: &str, body: &Value) -> Value {
    let (code, response) = device.send_request(method, path, body);
    assert_eq!(code, 202, "{method} {path}: {response}");
    device.wait_until_saved(response["write_id"].as_str().unwrap())
}

/// Returns `member` of the items of all pages of `path`, which has a parameter.
fn list_members(device: &Node, path: &str, member: &str) -> Vec<Value> {
    let (mut values, mut after) = (Vec::new(), String::new());
    loop {
        let (code, page) = device.retry_get(&format!("{path}{after}"));
        assert_eq!(code, 200, "GET {path}: {page}");
        values.extend(page["items"].as_array().unwrap().iter().map(|item| item[member].clone()));
        if page["next"].is_null() {
            return values;
        }
        after = format!("&after={}", page["next"].to_string().trim_matches('"'));
    }
}

fn list_ids(device: &Node, path: &str) -> Vec<Value> {
    list_members(device, path, "id")
}

fn list_conflict_ids(device: &Node) -> Vec<Value> {
    list_ids(device, "/v1/conflicts?limit=2")
}

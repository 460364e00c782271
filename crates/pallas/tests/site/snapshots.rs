//! First loads and catch-ups of subscriptions (rule W9).

use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_for_value, wait_until};

const TEXT_BYTES: usize = 2000;

fn save_batch(author: &Node, writes: Vec<Value>) {
    let (code, body) = author.send_request("POST", "/v1/batch", &json!({"writes": writes}));
    assert!(code < 300, "{code} {body}");
    assert_eq!(author.wait_until_saved(body["write_id"].as_str().unwrap())["outcome"], "applied");
}

/// The text of a card takes three quarters of its size in any compression.
pub fn save_cards(author: &Node, collection: &str, card_count: usize) {
    let mut rng = StdRng::seed_from_u64(1);
    let mut create_put = |number: usize| {
        let value = json!({"count": 0, "text": Alphanumeric.sample_string(&mut rng, TEXT_BYTES)});
        json!({"collection": collection, "id": format!("c{number:05}"), "op": "put", "value": value})
    };
    for start in (0..card_count).step_by(1000) {
        save_batch(author, (start..card_count.min(start + 1000)).map(&mut create_put).collect());
    }
}

fn subscribe(device: &Node, collection: &str) {
    let path = format!("/v1/subscriptions/{collection}");
    assert_eq!(device.send_request("PUT", &path, &json!({"collection": collection})).0, 200);
}

fn wait_until_current(server: &Node, device: &Node, collection: &str) {
    let saved_position = server.get_status()["saved_position"].as_u64();
    let get_position = || device.send_get(&format!("/v1/subscriptions/{collection}")).1["position"].as_u64();
    wait_until("the subscription is current", || get_position() >= saved_position);
}

fn get_received_bytes(device: &Node) -> usize {
    device.get_status()["network"]["received_bytes"].as_u64().unwrap() as usize
}

/// Returns the number of cards in the subscription, and the sum of their counts.
fn sum_counts(device: &Node, collection: &str) -> (usize, u64) {
    let (mut counts, mut after) = (Vec::new(), String::new());
    loop {
        let (_, page) =
            device.send_get(&format!("/v1/records/{collection}?subscription={collection}&limit=2000{after}"));
        counts.extend(page["items"].as_array().unwrap().iter().map(|item| item["value"]["count"].as_u64().unwrap()));
        let Some(next) = page["next"].as_str() else { return (counts.len(), counts.iter().sum()) };
        after = format!("&after={next}");
    }
}

#[test]
fn a_load_that_cannot_fit_is_refused_unsent_and_one_of_several_pages_survives_a_restart() {
    let (mut site, server, devices) = Site::start(7);
    save_cards(&devices[0], "archive", 6000);
    save_cards(&devices[0], "stock", 10);
    server.wait_until_sealed();

    let small = site.start_device("--storage-cap 8MB");
    subscribe(&small, "archive");
    let failure = wait_for_value("the subscription fails", || {
        small.send_get("/v1/subscriptions/archive").1["failure"]["error"].as_str().map(String::from)
    });
    assert_eq!(failure, "storage_full");
    assert!(small.get_status()["storage"]["cache_bytes"].as_u64() < Some(10_000));
    subscribe(&small, "stock");
    wait_until_current(&server, &small, "stock");

    let mut large = site.start_device("");
    subscribe(&large, "archive");
    wait_until("the load has begun", || large.get_status()["storage"]["cache_bytes"].as_u64() > Some(1_000_000));
    large.kill();
    large.start();
    wait_until_current(&server, &large, "archive");
    assert_eq!(sum_counts(&large, "archive"), (6000, 0));
}

#[test]
fn a_returning_device_downloads_each_changed_record_about_once() {
    const CARD_COUNT: usize = 400;
    let (mut site, server, devices) = Site::start(7);
    save_cards(&devices[0], "stock", CARD_COUNT);
    let mut reader = site.start_device("");
    subscribe(&reader, "stock");
    wait_until_current(&server, &reader, "stock");

    let (mut rng, mut total_count) = (StdRng::seed_from_u64(2), 0);
    // The first absence is short enough for pushed frames, and the second is not.
    for batch_count in [1, 11] {
        reader.kill();
        for _ in 0..batch_count {
            let create_increment = |_| {
                let id = format!("c{:05}", rng.random_range(0..CARD_COUNT));
                json!({"collection": "stock", "id": id, "op": "increment", "value": {"count": 1}})
            };
            save_batch(&devices[0], (0..10_000).map(create_increment).collect());
            total_count += 10_000;
        }
        server.wait_until_sealed();
        reader.start();
        wait_until_current(&server, &reader, "stock");

        let (received_bytes, fragment_bytes) =
            (get_received_bytes(&reader), &reader.get_status()["storage"]["fragment_bytes"]);
        let max_bytes = 2 * CARD_COUNT * TEXT_BYTES + 2 * fragment_bytes.as_u64().unwrap() as usize;
        assert!(received_bytes < max_bytes, "{received_bytes} bytes after {batch_count} batches");
        assert_eq!(sum_counts(&reader, "stock"), (CARD_COUNT, total_count));
    }
}

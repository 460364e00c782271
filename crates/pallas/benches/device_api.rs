//! Times each device operation through the Rust API and the HTTP API, on a site of real processes on loopback.
//!
//! Run it with `cargo bench --bench device_api`. It prints Markdown tables.

#[allow(dead_code)]
#[path = "../tests/site/harness/mod.rs"]
mod harness;

use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use harness::{Node, Site, TIMEOUT, wait_until};
use pallas_device::Consistency::{Available, Confirmed};
use pallas_device::{
    AttachmentKey, Change, ChangeFilter, Credential, Device, DeviceOptions, IndexCondition, ListOptions, Operation,
    Selection, WriteFilter, WritePosition, create_key,
};
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;

const RECORD_BYTES: usize = 1800;
const SUBSCRIBED_RECORD_COUNT: usize = 20_000;
const STORAGE_CAP_BYTES: u64 = 1_000_000_000;

struct Benchmark {
    runtime: tokio::runtime::Runtime,
    library: Device,
    process: Node,
    client: reqwest::blocking::Client,
}

fn create_value(byte_count: usize) -> Bytes {
    let [name, text] = [8, byte_count - 29].map(|length| Alphanumeric.sample_string(&mut rand::rng(), length));
    json!({"name": name, "text": text}).to_string().into()
}

/// Returns the same batch for both APIs.
fn create_batch(collection: &str, indexes: std::ops::Range<usize>) -> (Vec<Change>, serde_json::Value) {
    let changes = Vec::from_iter(indexes.map(|index| {
        Change::new(create_key(collection, &index.to_string()), Operation::Put, create_value(RECORD_BYTES))
    }));
    let writes = changes.iter().map(|Change { key, value, .. }| {
        json!({"collection": collection, "id": key.id, "op": "put", "value": serde_json::from_slice::<serde_json::Value>(value).unwrap()})
    });
    let body = json!({"writes": Vec::from_iter(writes)});
    (changes, body)
}

fn measure_duration(operation: impl FnOnce()) -> Duration {
    let start_time = Instant::now();
    operation();
    start_time.elapsed()
}

fn format_percentiles(mut durations: Vec<Duration>) -> String {
    durations.sort();
    [50, 99].map(|percent| format!("{:.2}", durations[durations.len() * percent / 100].as_secs_f64() * 1e3)).join(" | ")
}

impl Benchmark {
    fn start(site: &mut Site) -> Self {
        site.issue_credential("device", "library");
        let credential = Credential::load_any_role(&site.get_path("library.credential")).unwrap();
        let mut options = DeviceOptions::new(credential, site.get_path("library"));
        options.storage_cap_bytes = STORAGE_CAP_BYTES;
        (options.network.multicast, options.network.listen) = (false, site.allocate_address());
        options.network.probe_addresses = vec![site.server_addresses[0].parse().unwrap()];
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        Self {
            library: runtime.block_on(Device::open(options)).unwrap(),
            runtime,
            process: site.start_device(&format!("--storage-cap {STORAGE_CAP_BYTES}")),
            client: reqwest::blocking::Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap(),
        }
    }

    /// Runs `request`, which is a method and a path, and `call` alternately, and prints one row.
    fn compare_apis<T>(
        &self,
        name: &str,
        count: usize,
        request: &str,
        body: impl Into<Bytes>,
        call: impl AsyncFn(&Device) -> Result<T, pallas_device::ClientError>,
    ) {
        let (method, path) = request.split_once(' ').unwrap();
        let request = self.process.build_request(method, path).body(body.into()).build().unwrap();
        let send_request = || {
            _ = self.client.execute(request.try_clone().unwrap()).unwrap().error_for_status().unwrap().bytes().unwrap()
        };
        let call_library = || _ = self.runtime.block_on(call(&self.library)).unwrap();
        let (rust_durations, http_durations) =
            (0..count).map(|_| (measure_duration(call_library), measure_duration(send_request))).unzip();
        println!("| {name} | {} | {} |", format_percentiles(rust_durations), format_percentiles(http_durations));
    }

    fn wait_until_synchronized(&self) {
        wait_until("both outboxes are empty and all subscriptions are loaded", || {
            let subscriptions = self.runtime.block_on(self.library.list_subscriptions()).unwrap();
            self.library.get_status().outbox_writes == 0
                && self.process.get_status()["outbox_writes"] == 0
                && subscriptions.iter().all(|subscription| subscription.position.is_some())
                && self.process.send_get("/v1/subscriptions/all").1["complete"] != false
        });
    }

    fn measure_saved_writes(&self, sizes: &[(&str, usize, usize)]) {
        for &(name, byte_count, count) in sizes {
            let value = create_value(byte_count);
            self.compare_apis(
                &format!("put until saved, {name}"),
                count,
                "PUT /v1/records/forms/f?wait=saved",
                value.clone(),
                async |device| device.wait_saved(device.put("forms", "f", value.clone()).await?, TIMEOUT).await,
            );
            let request = "GET /v1/records/forms/f?consistency=confirmed";
            self.compare_apis(&format!("confirmed get, {name}"), count, request, "", async |device| {
                device.get("forms", "f", Confirmed).await
            });
        }
        self.wait_until_synchronized();
    }

    fn measure_queries(&self, source: &str) {
        for (limit, count) in [(100, 100), (2000, 10)] {
            let options = ListOptions { limit, ..ListOptions::default() };
            let request = format!("GET /v1/records/patients?limit={limit}");
            self.compare_apis(&format!("{source} list of {limit}"), count, &request, "", async |device| {
                device.list("patients", "", options.clone()).await
            });
        }
        self.compare_apis(
            &format!("{source} name search"),
            200,
            "GET /v1/indexes/name/records?prefix=an",
            "",
            async |device| {
                device.query_index("name", IndexCondition::Prefix("an".into()), ListOptions::default()).await
            },
        );
    }

    fn measure_log_reads(&self) {
        self.compare_apis("100 changes", 100, "GET /v1/changes", "", async |device| {
            device.list_changes(ChangeFilter::default(), WritePosition(0), 100).await
        });
        self.compare_apis("history of 100", 100, "GET /v1/records/forms/f/history", "", async |device| {
            device.list_history("forms", "f", WritePosition(0), 100).await
        });
    }

    fn measure_local_operations(&self) {
        for (name, byte_count, count) in [("16 MiB", 16 << 20, 5), ("1.8 kB", RECORD_BYTES, 2000)] {
            let value = create_value(byte_count);
            self.compare_apis(
                &format!("local put, {name}"),
                count,
                "PUT /v1/records/stock/s",
                value.clone(),
                async |device| device.put("stock", "s", value.clone()).await,
            );
            self.compare_apis(
                &format!("local get after {count} puts, {name}"),
                5,
                "GET /v1/records/stock/s",
                "",
                async |device| device.get("stock", "s", Available).await,
            );
        }
        let deltas = r#"{"count":1}"#;
        self.compare_apis("local patch", 500, "PATCH /v1/records/stock/s", deltas, async |device| {
            device.patch("stock", "s", deltas).await
        });
        self.compare_apis("local increment", 5000, "POST /v1/records/stock/s/increment", deltas, async |device| {
            device.increment("stock", "s", deltas).await
        });
        self.compare_apis("local get after those edits", 20, "GET /v1/records/stock/s", "", async |device| {
            device.get("stock", "s", Available).await
        });
        self.compare_apis("local get from the cache", 2000, "GET /v1/records/patients/7", "", async |device| {
            device.get("patients", "7", Available).await
        });
        self.compare_apis("local delete", 500, "DELETE /v1/records/stock/s", "", async |device| {
            device.delete("stock", "s").await
        });
        let (changes, body) = create_batch("visits", 0..1000);
        self.compare_apis("local batch of 1000", 10, "POST /v1/batch", body.to_string(), async |device| {
            device.write(changes.clone(), None).await
        });
        self.compare_apis("100 pending writes", 100, "GET /v1/writes?after=2000", "", async |device| {
            device.list_writes(WriteFilter::Pending, Some(2000), 100).await
        });
    }

    fn measure_attachments(&self) {
        let (key, data) = (AttachmentKey::new("a", "b", "c"), create_value(10_000_000));
        self.compare_apis(
            "local attachment write, 10 MB",
            5,
            "PUT /v1/records/a/b/attachments/c",
            data.clone(),
            async |device| device.put_attachment(key.clone(), "image/png", &data).await,
        );
        self.compare_apis("local attachment read, 10 MB", 5, "GET /v1/records/a/b/attachments/c", "", async |device| {
            let (attachment, mut offset) = (device.get_attachment(&key, Available).await?.value.unwrap(), 0);
            while offset < attachment.size {
                offset += device.read_attachment(&attachment, offset).await?.len();
            }
            Ok(())
        });
    }

    fn describe_memory(&self, phase: &str) -> String {
        let rollup =
            std::fs::read_to_string(format!("/proc/{}/smaps_rollup", self.process.process.as_ref().unwrap().id()));
        let rollup = rollup.unwrap_or_default();
        let read_size = |field| rollup.lines().find_map(|line| line.strip_prefix(field)).unwrap_or_default().trim();
        format!("| {phase} | {} |\n", ["Pss:", "Rss:", "Anonymous:"].map(read_size).join(" | "))
    }
}

fn main() {
    let (mut site, _primary, devices) = Site::start(7);
    devices[0].send_request("PUT", "/v1/indexes/name", &json!({"collection": "patients", "field": "name"}));
    for start in (0..SUBSCRIBED_RECORD_COUNT).step_by(1000) {
        devices[0].send_request("POST", "/v1/batch?wait=saved", &create_batch("patients", start..start + 1000).1);
    }
    let benchmark = Benchmark::start(&mut site);
    println!("| Operation (ms) | Rust p50 | Rust p99 | HTTP p50 | HTTP p99 |\n|---|--:|--:|--:|--:|");
    benchmark.measure_saved_writes(&[("1.8 kB", RECORD_BYTES, 300)]);
    let mut memory_rows = benchmark.describe_memory("small writes and reads");
    benchmark.measure_log_reads();
    benchmark.measure_queries("confirmed");
    benchmark.measure_saved_writes(&[("1 MB", 1_000_000, 5)]);

    benchmark.process.send_request("PUT", "/v1/subscriptions/all", &json!({"collection": "patients"}));
    let selection = Selection::Prefix { collection: "patients".into(), prefix: String::new() };
    benchmark.runtime.block_on(benchmark.library.subscribe("all", selection)).unwrap();
    let load_duration = measure_duration(|| benchmark.wait_until_synchronized());
    benchmark.process.send_request("POST", "/v1/host", &json!({"suspended": true}));
    benchmark.runtime.block_on(benchmark.library.suspend()).unwrap();
    benchmark.measure_queries("local");
    memory_rows += &benchmark.describe_memory("queries of the subscription");
    benchmark.measure_local_operations();
    benchmark.measure_attachments();
    memory_rows += &benchmark.describe_memory("all operations");

    println!("\n| `pallas device` after | PSS | RSS | Heap and stacks |\n|---|--:|--:|--:|\n{memory_rows}");
    let file = std::fs::File::create(site.get_path("fsync-probe")).unwrap();
    let sync_page = || file.write_all_at(&[1; 4096], 0).and_then(|()| file.sync_data()).unwrap();
    let request =
        benchmark.process.build_request("PUT", "/v1/records/a/b").body(create_value(RECORD_BYTES)).build().unwrap();
    let put_record = || _ = benchmark.client.execute(request.try_clone().unwrap()).unwrap().bytes().unwrap();
    let before = benchmark.process.get_status()["storage"].take();
    let (fsync_durations, put_durations) =
        (0..1000).map(|_| (measure_duration(sync_page), measure_duration(put_record))).unzip();
    println!(
        "Alternating, p50 | p99 in ms: fsync {}; HTTP put {}",
        format_percentiles(fsync_durations),
        format_percentiles(put_durations)
    );
    println!("Subscribing to {SUBSCRIBED_RECORD_COUNT} records: {load_duration:.1?}");
    for counter in ["fsync_count", "flash_bytes"] {
        let difference =
            benchmark.process.get_status()["storage"][counter].as_f64().unwrap() - before[counter].as_f64().unwrap();
        println!("{counter} per local put: {}", difference / 1000.0);
    }
}

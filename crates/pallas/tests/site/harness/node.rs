//! One server or device process, and a client of its HTTP API.

use std::fs::File;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::LazyLock;

use reqwest::blocking::{Client, RequestBuilder};
use serde_json::Value;

use super::{TIMEOUT, wait_for_value, wait_until};

/// Keeps no idle connection, which a restarted node would reset.
static CLIENT: LazyLock<Client> =
    LazyLock::new(|| Client::builder().no_proxy().pool_max_idle_per_host(0).timeout(2 * TIMEOUT).build().unwrap());

/// Dropping a node kills its process.
pub struct Node {
    pub name: String,
    pub data_directory: PathBuf,
    pub http_address: SocketAddr,
    /// What [`Self::start`] runs. A test may add arguments or environment variables.
    pub command: Command,
    pub process: Option<Child>,
}

impl Node {
    pub(super) fn new(name: &str, data_directory: PathBuf, http_address: SocketAddr, command: Command) -> Self {
        Self { name: name.to_owned(), data_directory, http_address, command, process: None }
    }

    /// Starts the process, and waits until it answers over HTTP.
    pub fn start(&mut self) {
        let log_path = self.data_directory.with_extension("log");
        let log = File::options().create(true).append(true).open(&log_path).unwrap();
        self.process = Some(self.command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap());
        wait_until(&format!("{} answers GET /v1/status", self.name), || {
            let exit_status = self.process.as_mut().unwrap().try_wait().unwrap();
            assert_eq!(
                exit_status,
                None,
                "{} exited during its start: {:?}",
                self.name,
                std::fs::read_to_string(&log_path)
            );
            self.build_request("GET", "/v1/status").send().is_ok_and(|response| response.status().is_success())
        });
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    pub fn pause(&self) {
        pallas_lab::pause_process(self.process.as_ref().unwrap()).unwrap();
    }

    pub fn resume(&self) {
        pallas_lab::resume_process(self.process.as_ref().unwrap()).unwrap();
    }

    /// Builds a request that carries the node's token, if it has one.
    pub fn build_request(&self, method: &str, path: &str) -> RequestBuilder {
        let request = CLIENT.request(method.parse().unwrap(), format!("http://{}{path}", self.http_address));
        match std::fs::read_to_string(self.data_directory.join("http-token")) {
            Ok(token) => request.bearer_auth(token.trim()),
            Err(_) => request,
        }
    }

    /// Returns the HTTP status code and the JSON body. A null `body` is not sent.
    pub fn send_request(&self, method: &str, path: &str, body: &Value) -> (u16, Value) {
        let request = self.build_request(method, path);
        let response = if body.is_null() { request } else { request.json(body) }.send().unwrap();
        (response.status().as_u16(), response.json().unwrap())
    }

    pub fn send_get(&self, path: &str) -> (u16, Value) {
        self.send_request("GET", path, &Value::Null)
    }

    /// Repeats the request while the status code is 503.
    pub fn retry_get(&self, path: &str) -> (u16, Value) {
        let description = format!("GET {path} on {} is not 503", self.name);
        wait_for_value(&description, || Some(self.send_get(path)).filter(|(code, _)| *code != 503))
    }

    pub fn get_status(&self) -> Value {
        self.send_get("/v1/status").1
    }

    #[track_caller]
    pub fn wait_for_state(&self, state: &str) {
        wait_until(&format!("{} is {state}", self.name), || self.get_status()["state"] == state);
    }

    pub fn get_text(&self, path: &str) -> String {
        self.build_request("GET", path).send().unwrap().error_for_status().unwrap().text().unwrap()
    }

    #[track_caller]
    pub fn wait_for_page_text(&self, expected: &str) {
        wait_until(&format!("the page of {} shows {expected:?}", self.name), || self.get_text("/").contains(expected));
    }

    /// Waits until this server has sealed every write that is saved now.
    pub fn wait_until_sealed(&self) {
        let position = self.get_status()["saved_position"].as_u64();
        wait_until("the saved position is sealed", || self.get_status()["sealed_position"].as_u64() >= position);
    }

    /// Writes to `key`, which is `collection/id`, and returns the write id without waiting for the server.
    #[track_caller]
    pub fn enqueue_write(&self, method: &str, key: &str, value: &Value) -> String {
        let (code, body) = self.send_request(method, &format!("/v1/records/{key}"), value);
        assert_eq!(code, 202, "{method} {key} on {}: {body}", self.name);
        body["write_id"].as_str().unwrap().to_owned()
    }

    /// Writes to `key`, and returns the response once the write is saved.
    #[track_caller]
    pub fn save_write(&self, method: &str, key: &str, value: &Value) -> Value {
        let path = format!("/v1/records/{key}?wait=saved&timeout_ms={}", TIMEOUT.as_millis());
        let (code, body) = self.send_request(method, &path, value);
        assert_eq!(code, 200, "{method} {key} on {}: {body}", self.name);
        body
    }

    /// Uploads `data` to `key`, which is `collection/id/attachments/name`, and waits until it is saved.
    #[track_caller]
    pub fn save_attachment(&self, key: &str, data: Vec<u8>) {
        let path = format!("/v1/records/{key}?wait=saved&timeout_ms={}", TIMEOUT.as_millis());
        let response = self.build_request("PUT", &path).body(data).send().unwrap();
        assert_eq!(response.status(), 200, "PUT {key} on {}: {}", self.name, response.text().unwrap());
    }

    /// Returns the attachment's data, or `None` if it does not exist. Repeats the request while the status code is 503.
    #[track_caller]
    pub fn read_attachment(&self, key: &str) -> Option<Vec<u8>> {
        let send = || self.build_request("GET", &format!("/v1/records/{key}?consistency=confirmed")).send().unwrap();
        let response = wait_for_value(&format!("GET {key} is not 503"), || {
            Some(send()).filter(|response| response.status() != 503)
        });
        (response.status() != 404).then(|| response.error_for_status().unwrap().bytes().unwrap().into())
    }

    pub fn wait_until_saved(&self, write_id: &str) -> Value {
        wait_for_value(&format!("write {write_id} of {} is saved", self.name), || {
            Some(self.send_get(&format!("/v1/writes/{write_id}")).1).filter(|body| body["state"] == "saved")
        })
    }

    /// Returns the record's saved value, or null if it does not exist.
    #[track_caller]
    pub fn read_confirmed(&self, key: &str) -> Value {
        let (code, mut body) = self.retry_get(&format!("/v1/records/{key}?consistency=confirmed"));
        assert!(matches!(code, 200 | 404), "GET {key} on {}: {code} {body}", self.name);
        body["value"].take()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}

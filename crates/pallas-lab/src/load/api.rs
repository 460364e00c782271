//! Requests of the device's HTTP API, and the recording of reads.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;

use crate::checker::{Consistency, Event, LogPage, ReadReply};
use crate::site::{Device, Request, Site};
use crate::workload::{Key, Operation, TraceLine};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(20);

pub fn format_record_path(key: &Key) -> String {
    let [collection, id] = [&key.collection, &key.id].map(|text| utf8_percent_encode(text, NON_ALPHANUMERIC));
    format!("/v1/records/{collection}/{id}")
}

pub(super) fn create_write_request(line: &TraceLine) -> Request {
    let (method, suffix) = match line.op {
        Operation::Put => (Method::PUT, ""),
        Operation::Patch => (Method::PATCH, ""),
        Operation::Increment => (Method::POST, "/increment"),
        Operation::Delete => (Method::DELETE, ""),
    };
    let body = line.get_value_text().map(|text| Bytes::copy_from_slice(text.as_bytes()));
    Request { method, path: format_record_path(&line.to_key()) + suffix, body, timeout: REQUEST_TIMEOUT }
}

/// Returns a long poll that ends once `write_id` is saved.
pub(super) fn create_wait_request(write_id: &str) -> Request {
    let path = format!("/v1/writes/{write_id}?wait=saved&timeout_ms={}", LONG_POLL_TIMEOUT.as_millis());
    Request::new_get(path, REQUEST_TIMEOUT)
}

/// Sends and records a read. Returns whether the response was a value or "not found".
pub async fn read_record(site: &Site, device: &Device, key: Key, consistency: Consistency) -> bool {
    let name = match consistency {
        Consistency::Available => "available",
        Consistency::Confirmed => "confirmed",
        Consistency::Stale => "stale",
    };
    let request = Request::new_get(format!("{}?consistency={name}", format_record_path(&key)), REQUEST_TIMEOUT);
    let sent_us = site.recorder.get_time_us();
    let Ok(response) = site.send_request(&device.node, &request).await else { return false };
    let Some(reply) = site.parse_response(&device.node, &response, ReadReply::parse) else { return false };
    let is_answered = matches!(reply, ReadReply::Answer(_));
    site.recorder.record(Event::Read { node: device.node.name.clone(), sent_us, key, consistency, reply });
    is_answered
}

/// Fetches a page of the change feed or of a record's history, or `None` if the device cannot answer now.
pub async fn fetch_log_page(site: &Site, device: &Device, path: String) -> Option<LogPage> {
    let response = site.send_request(&device.node, &Request::new_get(path, REQUEST_TIMEOUT)).await.ok()?;
    if response.status == reqwest::StatusCode::SERVICE_UNAVAILABLE {
        return None;
    }
    site.parse_response(&device.node, &response, |_, body| LogPage::parse(body))
}

/// Closes or reopens the sockets of `device`, as its host app would.
pub async fn set_suspended(site: &Site, device: &Device, is_suspended: bool) -> Result<()> {
    let body = Some(serde_json::json!({ "suspended": is_suspended }).to_string().into());
    let request = Request { method: Method::POST, path: "/v1/host".to_owned(), body, timeout: REQUEST_TIMEOUT };
    let status = site.send_request(&device.node, &request).await.map(|response| response.status);
    ensure!(status == Ok(200), "POST /v1/host on {} ended with {status:?}", device.node.name);
    Ok(())
}

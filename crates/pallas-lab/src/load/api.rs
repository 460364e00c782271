//! Requests of the device's HTTP API, and the recording of reads.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, PercentEncode, utf8_percent_encode};
use reqwest::Method;
use xxhash_rust::xxh3::xxh3_64;

use super::photos::{Photo, SavedAttachment};
use crate::checker::{Consistency, Download, Event, ListQuery, ReadReply, RecordPage};
use crate::site::{Device, Request, Site};
use crate::workload::{Key, Operation, TraceLine};

const BACKGROUND_UPLOAD_TIMEOUT: Duration = Duration::from_secs(3600);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(20);
const SEARCH_ITEM_COUNT: usize = 20;
/// The name of the scenario's `workload.index`.
pub const INDEX_NAME: &str = "lab";

pub fn encode_component(text: &str) -> PercentEncode<'_> {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}

pub fn format_record_path(key: &Key) -> String {
    format!("/v1/records/{}/{}", encode_component(&key.collection), encode_component(&key.id))
}

fn format_attachment_path(key: &Key, name: &str) -> String {
    format!("{}/attachments/{}", format_record_path(key), encode_component(name))
}

pub(super) fn create_upload_request(photo: &Photo) -> Request {
    let path = format_attachment_path(&photo.key, &photo.format_name());
    Request {
        content_type: "image/jpeg",
        ..Request::new(Method::PUT, path, Some(photo.generate_bytes()), REQUEST_TIMEOUT)
    }
}

pub(super) fn create_background_upload_request(photo: &Photo) -> Request {
    let (request, timeout_ms) = (create_upload_request(photo), BACKGROUND_UPLOAD_TIMEOUT.as_millis());
    let path = format!("{}?background=true&wait=saved&timeout_ms={timeout_ms}", request.path);
    Request { path, timeout: BACKGROUND_UPLOAD_TIMEOUT + REQUEST_TIMEOUT, ..request }
}

pub(super) fn create_write_request(line: &TraceLine) -> Request {
    let (method, suffix) = match line.op {
        Operation::Put => (Method::PUT, ""),
        Operation::Patch => (Method::PATCH, ""),
        Operation::Increment => (Method::POST, "/increment"),
        Operation::Delete => (Method::DELETE, ""),
    };
    let body = line.get_value_text().map(|text| Bytes::copy_from_slice(text.as_bytes()));
    Request::new(method, format_record_path(&line.to_key()) + suffix, body, REQUEST_TIMEOUT)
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

/// Fetches and parses a page, or returns `None` if the device cannot answer now.
pub async fn fetch_page<T>(
    site: &Site,
    device: &Device,
    path: String,
    parse: fn(&[u8]) -> serde_json::Result<T>,
) -> Option<T> {
    let response = site.send_request(&device.node, &Request::new_get(path, REQUEST_TIMEOUT)).await.ok()?;
    if response.status == reqwest::StatusCode::SERVICE_UNAVAILABLE {
        return None;
    }
    site.parse_response(&device.node, &response, |_, body| parse(body))
}

/// Returns the body of a response with the status 200, and records nothing.
pub async fn fetch_optional<T: serde::de::DeserializeOwned>(site: &Site, device: &Device, path: String) -> Option<T> {
    let response = site.send_request(&device.node, &Request::new_get(path, REQUEST_TIMEOUT)).await.ok()?;
    let response = Some(response).filter(|response| response.status == reqwest::StatusCode::OK)?;
    site.parse_response(&device.node, &response, |_, body| serde_json::from_slice(body))
}

/// Sends the request for a page of records, which is `query`, and records the page if there is one.
pub(super) async fn list_records(site: &Site, device: &Device, path: String, query: ListQuery) -> Option<RecordPage> {
    let sent_us = site.recorder.get_time_us();
    let response = site.send_request(&device.node, &Request::new_get(path, REQUEST_TIMEOUT)).await.ok()?;
    // A subscription may be missing from a replaced store.
    if matches!((response.status, &query), (503 | 507, _) | (404, ListQuery::Subscription { .. })) {
        return None;
    }
    let page = site.parse_response(&device.node, &response, |_, body| RecordPage::parse(body))?;
    site.recorder.record(Event::List { node: device.node.name.clone(), sent_us, query, page: page.clone() });
    Some(page)
}

/// Sends and records a confirmed search for the records whose indexed field is `text`. Returns whether it was answered.
pub async fn search_records(site: &Site, device: &Device, text: &str) -> bool {
    let operand = encode_component(text);
    let path =
        format!("/v1/indexes/{INDEX_NAME}/records?consistency=confirmed&limit={SEARCH_ITEM_COUNT}&equal={operand}");
    list_records(site, device, path, ListQuery::Search { text: text.to_owned() }).await.is_some()
}

/// Sends and records a confirmed download. Returns whether the response was the bytes or "not found".
pub async fn download_attachment(site: &Site, device: &Device, attachment: &SavedAttachment) -> bool {
    let SavedAttachment { key, name, digest: uploaded } = attachment.clone();
    let path = format!("{}?consistency=confirmed", format_attachment_path(&key, &name));
    let sent_us = site.recorder.get_time_us();
    let downloaded = match site.send_request(&device.node, &Request::new_get(path, REQUEST_TIMEOUT)).await {
        Ok(response) if response.status == 200 => Some(xxh3_64(&response.body)),
        Ok(response) if response.status == 404 => None,
        _ => return false,
    };
    let node = device.node.name.clone();
    site.recorder.record(Event::Download(Download { node, sent_us, key, name, uploaded, downloaded }));
    true
}

/// Closes or reopens the sockets of `device`, as its host app would.
pub async fn set_suspended(site: &Site, device: &Device, is_suspended: bool) -> Result<()> {
    let body = Some(serde_json::json!({ "suspended": is_suspended }).to_string().into());
    let request = Request::new(Method::POST, "/v1/host", body, REQUEST_TIMEOUT);
    let status = site.send_request(&device.node, &request).await.map(|response| response.status);
    ensure!(status == Ok(200), "POST /v1/host on {} ended with {status:?}", device.node.name);
    Ok(())
}

//! Extractors whose rejections are API errors.

use std::time::Duration;

use axum::body::{Body, BodyDataStream, Bytes};
use axum::extract::FromRequestParts;
use axum::http::Method;
use axum::http::request::Parts;
use futures_util::TryStreamExt;
use pallas_device::{ClientError, Device};
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{ApiError, ApiResult};

/// An oversized body is read up to this size, because many clients see no response until they have sent it all.
const MAX_DISCARDED_BYTES: usize = 128 << 20;

/// These parameters have their default value if they are empty, as they are in a URL template for the first page.
const OPTIONAL_EMPTY_PARAMETERS: [&str; 3] = ["after=", "limit=", "consistency="];

/// Bounds the memory of requests: a body above [`LARGE_BODY_BYTES`] holds a permit until its write is stored.
static LARGE_BODY_PERMITS: Semaphore = Semaphore::const_new(4);
const LARGE_BODY_BYTES: usize = 64 << 10;
/// A client that sends nothing for this long loses its request, and with it its permit.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
struct BodyBuffer {
    text: Vec<u8>,
    permit: Option<SemaphorePermit<'static>>,
}

impl AsRef<[u8]> for BodyBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        Ok(Self(axum::extract::Path::from_request_parts(parts, state).await.map_err(ApiError::from_invalid_request)?.0))
    }
}

pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        parse_query(list_query_pairs(parts)).map(Self).map_err(ApiError::from_invalid_request)
    }
}

/// Lists the `name=value` pairs of the request's query, still percent-encoded.
pub fn list_query_pairs(parts: &Parts) -> impl Iterator<Item = &str> {
    parts.uri.query().unwrap_or_default().split('&').filter(|pair| !OPTIONAL_EMPTY_PARAMETERS.contains(pair))
}

pub fn parse_query<'a, T: DeserializeOwned>(pairs: impl IntoIterator<Item = &'a str>) -> anyhow::Result<T> {
    let uri = format!("/?{}", Vec::from_iter(pairs).join("&")).parse()?;
    Ok(axum::extract::Query::try_from_uri(&uri)?.0)
}

/// The device, for a handler that reads records. The response to `HEAD` has no body, so its reads do not count as seen.
pub struct Reader(pub Device);

impl FromRequestParts<Device> for Reader {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, device: &Device) -> ApiResult<Self> {
        Ok(Self(if parts.method == Method::HEAD { device.defer_reads().0 } else { device.clone() }))
    }
}

/// Reads JSON text of up to `limit` bytes, and removes a byte-order mark and surrounding white space.
pub async fn read_json_text(body: Body, limit: usize) -> ApiResult<Bytes> {
    let (mut chunks, mut buffer, mut byte_count) = (body.into_data_stream(), BodyBuffer::default(), 0);
    while byte_count <= MAX_DISCARDED_BYTES
        && let Some(chunk) = read_chunk(&mut chunks).await?
    {
        byte_count += chunk.len();
        if byte_count > LARGE_BODY_BYTES && buffer.permit.is_none() {
            buffer.permit = LARGE_BODY_PERMITS.acquire().await.ok();
        }
        if byte_count <= limit {
            buffer.text.extend_from_slice(&chunk);
        }
    }
    ClientError::check_limit("bytes", byte_count, limit)?;
    let text = Bytes::from_owner(buffer);
    Ok(text.slice_ref(text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text).trim_ascii()))
}

pub async fn read_chunk(chunks: &mut BodyDataStream) -> ApiResult<Option<Bytes>> {
    let result = tokio::time::timeout(BODY_IDLE_TIMEOUT, chunks.try_next()).await;
    let report_timeout = |_| ApiError::from_invalid_request(format!("the body stalled for {BODY_IDLE_TIMEOUT:?}"));
    result.map_err(report_timeout)?.map_err(ApiError::from_invalid_request)
}

/// Reads a body that holds settings, not records.
pub async fn read_settings<T: DeserializeOwned>(body: Body) -> ApiResult<T> {
    parse_json(&read_json_text(body, 64 << 10).await?)
}

pub fn parse_json<'a, T: serde::Deserialize<'a>>(text: &'a [u8]) -> ApiResult<T> {
    serde_json::from_slice(text)
        .map_err(|error| ApiError::from_invalid_request(format!("the body is invalid: {error}")))
}

/// The query of a path that takes no parameter.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoParameters {}

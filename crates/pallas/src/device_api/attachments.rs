//! Streaming, resumable uploads and downloads of attachments.

use std::ops::{Bound, Range};
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::State;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::IntoResponse;
use futures_util::{StreamExt, TryStreamExt, stream};
use headers::{AcceptRanges, ContentLength, ContentRange, ETag, HeaderMapExt, IfRange};
use pallas_device::{
    Answer, Attachment, AttachmentKey, AttachmentUpload, ClientError, Consistency, DeferredReads, Device, ListOptions,
    RecordKey, Source,
};
use serde::Deserialize;
use serde_json::json;

use super::extract::{NoParameters, Path, Query, Reader, read_chunk};
use super::reads::{GetParameters, Limit};
use super::representation::respond_with_page;
use super::writes::{AwaitedState, IdempotencyKey, WaitParameters, respond_with_state};
use super::{ApiError, ApiResult};

const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);
const CHUNK_RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const CHUNK_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const DEFAULT_CONTENT_TYPE: &str = "application/octet-stream";

#[derive(Deserialize)]
pub struct UploadPath {
    upload_id: String,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UploadParameters {
    offset: usize,
    /// Whether a later request continues the upload.
    more: bool,
    wait: AwaitedState,
    timeout_ms: Option<u32>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PutParameters {
    background: bool,
    wait: AwaitedState,
    timeout_ms: Option<u32>,
}

pub async fn put_attachment(
    State(device): State<Device>,
    Path(key): Path<AttachmentKey>,
    Query(PutParameters { background, wait, timeout_ms }): Query<PutParameters>,
    IdempotencyKey(idempotency_key): IdempotencyKey,
    headers: HeaderMap,
    body: Body,
) -> ApiResult {
    let body = UploadBody(body.into_data_stream());
    let (content_type, min_size) = (get_content_type(&headers)?, body.get_min_size());
    let mut upload =
        device.begin_sized_attachment(key.clone(), content_type, min_size, idempotency_key, background).await?;
    // A task of its own outlasts the request, so that a client that disconnects leaves no chunks behind.
    let task = tokio::spawn(async move {
        let result = append_body(&mut upload, 0, body).await;
        upload.finish_or_abort(result).await
    });
    let (write_id, parameters) = (task.await.map_err(|_| ClientError::Closed)??, WaitParameters { wait, timeout_ms });
    if !background || wait == AwaitedState::Pending {
        return parameters.respond(&device, write_id).await;
    }
    match device.wait_attachment_saved(&key, write_id, parameters.get_timeout()).await {
        Ok(Some(receipt)) => respond_with_state(receipt.write_id, Some(receipt)),
        Err(error @ ClientError::NotFound(_)) => Err(error.into()),
        // The upload is durable, so no other error while waiting may make the app repeat it.
        _ => respond_with_state(write_id, None),
    }
}

pub async fn list_uploads(State(device): State<Device>, _: Query<NoParameters>) -> ApiResult {
    Ok(Json(json!({"items": device.list_uploads().await?})).into_response())
}

pub async fn cancel_upload(
    State(device): State<Device>,
    Path(path): Path<UploadPath>,
    parameters: Query<NoParameters>,
) -> ApiResult {
    device.cancel_upload(&path.upload_id).await?;
    list_uploads(State(device), parameters).await
}

pub async fn list_placeholders(
    Reader(device): Reader,
    Path(key): Path<RecordKey>,
    Query(parameters): Query<AttachmentListParameters>,
) -> ApiResult {
    Ok(respond_with_page(
        device.list_placeholders(&key.collection, &key.id, parameters.into()).await?,
        std::convert::identity,
    ))
}

pub async fn begin_upload(
    State(device): State<Device>,
    Path(key): Path<AttachmentKey>,
    _: Query<NoParameters>,
    headers: HeaderMap,
) -> ApiResult {
    respond_with_progress(&device.begin_attachment(key, get_content_type(&headers)?).await?)
}

pub async fn get_upload(
    State(device): State<Device>,
    Path(key): Path<AttachmentKey>,
    Path(path): Path<UploadPath>,
    _: Query<NoParameters>,
) -> ApiResult {
    respond_with_progress(&device.resume_attachment(key, &path.upload_id).await?)
}

pub async fn continue_upload(
    State(device): State<Device>,
    Path(key): Path<AttachmentKey>,
    Path(path): Path<UploadPath>,
    Query(UploadParameters { offset, more, wait, timeout_ms }): Query<UploadParameters>,
    body: Body,
) -> ApiResult {
    let mut upload = device.resume_attachment(key, &path.upload_id).await?;
    append_body(&mut upload, offset, UploadBody(body.into_data_stream())).await?;
    if more {
        return respond_with_progress(&upload);
    }
    WaitParameters { wait, timeout_ms }.respond(&device, upload.finish().await?).await
}

pub async fn delete_attachment(
    State(device): State<Device>,
    Path(key): Path<AttachmentKey>,
    Query(wait): Query<WaitParameters>,
    IdempotencyKey(idempotency_key): IdempotencyKey,
) -> ApiResult {
    wait.respond(&device, device.delete_attachment_once(&key, idempotency_key).await?).await
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AttachmentListParameters {
    after: Option<String>,
    limit: Limit,
    consistency: Consistency,
}

impl From<AttachmentListParameters> for ListOptions {
    fn from(AttachmentListParameters { after, limit, consistency }: AttachmentListParameters) -> Self {
        Self { after, limit: limit.into(), consistency, ..Self::default() }
    }
}

pub async fn list_attachments(
    Reader(device): Reader,
    Path(key): Path<RecordKey>,
    Query(parameters): Query<AttachmentListParameters>,
) -> ApiResult {
    Ok(respond_with_page(
        device.list_attachments(&key.collection, &key.id, parameters.into()).await?,
        std::convert::identity,
    ))
}

pub async fn get_attachment(
    Reader(device): Reader,
    Path(key): Path<AttachmentKey>,
    Query(parameters): Query<GetParameters>,
    request_headers: HeaderMap,
) -> ApiResult {
    let (reader, deferred_reads) = device.defer_reads();
    let Answer { value, source, .. } = reader.get_attachment(&key, parameters.consistency).await?;
    let Some(attachment) = value else {
        deferred_reads.record_reads().await;
        if device.has_placeholder(&key).await {
            let message = format!("attachment {:?} is not uploaded yet; retry later", key.name);
            return Err(ApiError::new(StatusCode::NOT_FOUND, "not_uploaded", message));
        }
        return Err(ClientError::NotFound(format!("the record has no attachment {:?}", key.name)).into());
    };
    let mut headers = create_download_headers(&attachment);
    let requested_range = parse_range(&request_headers, headers.typed_get(), attachment.size)?;
    let range = requested_range.clone().unwrap_or(0..attachment.size);
    headers.typed_insert(ContentLength(range.len() as u64));
    let mut status = StatusCode::OK;
    if requested_range.is_some() {
        status = StatusCode::PARTIAL_CONTENT;
        let content_range = ContentRange::bytes(range.start as u64..range.end as u64, attachment.size as u64);
        headers.typed_insert(content_range.expect("`parse_range` returns no empty range"));
    }
    let body = stream_range(device, attachment, range, deferred_reads).await.map_err(|error| match error {
        // The cached descriptor may name a version that has been replaced and erased since.
        ClientError::NotFound(_) if source == Source::Local => ClientError::Offline,
        error => error,
    })?;
    Ok((status, headers, body).into_response())
}

/// Reads the first chunk before the response starts, so that an attachment which is not cached gets a proper error.
/// `deferred_reads` count as seen with the last chunk of `range`.
async fn stream_range(
    device: Device,
    attachment: Attachment,
    range: Range<usize>,
    deferred_reads: DeferredReads,
) -> Result<Body, ClientError> {
    let state = Some((device, attachment, range, deferred_reads, Duration::ZERO));
    let mut chunks = Box::pin(stream::try_unfold(state, async |state| {
        let Some((device, attachment, mut range, deferred_reads, timeout)) = state else {
            return Ok::<_, ClientError>(None);
        };
        let mut chunk = read_chunk_with_retries(&device, &attachment, range.start, timeout).await?;
        chunk.truncate(range.len());
        range.start += chunk.len();
        if range.is_empty() {
            deferred_reads.record_reads().await;
            return Ok(Some((chunk, None)));
        }
        Ok(Some((chunk, Some((device, attachment, range, deferred_reads, CHUNK_RETRY_TIMEOUT)))))
    }));
    let first_chunk = chunks.try_next().await?;
    let chunks = chunks.inspect_err(|error| tracing::warn!(%error, "aborting a download"));
    Ok(first_chunk.map_or_else(Body::empty, |chunk| Body::from_stream(stream::iter([Ok(chunk)]).chain(chunks))))
}

/// A response that has started can no longer report an error, so it retries a transient one for up to `timeout`.
async fn read_chunk_with_retries(
    device: &Device,
    attachment: &Attachment,
    offset: usize,
    timeout: Duration,
) -> Result<bytes::Bytes, ClientError> {
    let deadline = Instant::now() + timeout;
    loop {
        match device.read_attachment(attachment, offset).await {
            Err(error) if error.is_transient() && Instant::now() < deadline => {
                tracing::debug!(%error, offset, "retrying a chunk of a download");
                tokio::time::sleep(CHUNK_RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

fn create_download_headers(attachment: &Attachment) -> HeaderMap {
    let content_type = HeaderValue::from_bytes(attachment.content_type.as_bytes())
        .unwrap_or(HeaderValue::from_static(DEFAULT_CONTENT_TYPE));
    // An uploaded HTML or SVG file must not run as a page of the API's origin.
    let mut headers = HeaderMap::from_iter([
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, HeaderValue::from_static("sandbox")),
        (header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
    ]);
    headers.extend(format!("\"{}\"", attachment.upload_id).parse::<HeaderValue>().map(|tag| (header::ETAG, tag)));
    headers.typed_insert(AcceptRanges::bytes());
    headers
}

/// Returns the first range of a `Range` header, or `None` if the whole attachment is to be sent.
fn parse_range(headers: &HeaderMap, tag: Option<ETag>, size: usize) -> ApiResult<Option<Range<usize>>> {
    let is_modified = headers.typed_get::<IfRange>().is_some_and(|condition| condition.is_modified(tag.as_ref(), None));
    let Some(ranges) = headers.typed_get::<headers::Range>().filter(|_| !is_modified) else { return Ok(None) };
    match ranges.satisfiable_ranges(size as u64).next() {
        Some((Bound::Included(first), Bound::Included(last))) if first <= last && first < size as u64 => {
            Ok(Some(first as usize..last.min(size as u64 - 1) as usize + 1))
        }
        Some((Bound::Included(first), Bound::Unbounded)) if first < size as u64 => Ok(Some(first as usize..size)),
        None => Ok(None),
        Some(_) => Err(ApiError::new(
            StatusCode::RANGE_NOT_SATISFIABLE,
            "invalid_request",
            format!("the attachment has {size} bytes"),
        )),
    }
}

/// Appends `body`, whose first byte belongs at `offset`. It skips the bytes that the upload already has.
async fn append_body(upload: &mut AttachmentUpload, offset: usize, mut body: UploadBody) -> ApiResult<()> {
    let mut skip_count = upload.stored_bytes().checked_sub(offset).ok_or_else(|| {
        ApiError::from_invalid_request(format!("offset {offset} leaves a gap; continue at {}", upload.stored_bytes()))
    })?;
    upload.declare_size(offset.saturating_add(body.get_min_size())).await?;
    while let Some(mut part) = read_chunk(&mut body.0).await? {
        skip_count -= part.split_to(skip_count.min(part.len())).len();
        upload.append_bytes(&part).await?;
    }
    Ok(())
}

/// Discards its unread rest when dropped. Most clients read a response only after sending the whole body, and would
/// otherwise report a broken pipe instead of the refusal.
struct UploadBody(BodyDataStream);

impl UploadBody {
    /// Returns the Content-Length, or 0 if there is none.
    fn get_min_size(&self) -> usize {
        HttpBody::size_hint(&self.0).lower().try_into().unwrap_or(usize::MAX)
    }
}

impl Drop for UploadBody {
    fn drop(&mut self) {
        let rest = std::mem::replace(&mut self.0, Body::empty().into_data_stream());
        tokio::spawn(tokio::time::timeout(DISCARD_TIMEOUT, rest.try_for_each(async |_| Ok(()))));
    }
}

fn get_content_type(headers: &HeaderMap) -> ApiResult<&str> {
    let text =
        headers.get(header::CONTENT_TYPE).map_or(Ok(DEFAULT_CONTENT_TYPE), |value| str::from_utf8(value.as_bytes()));
    text.map_err(|error| ApiError::from_invalid_request(format!("the Content-Type is not UTF-8: {error}")))
}

fn respond_with_progress(upload: &AttachmentUpload) -> ApiResult {
    Ok(Json(json!({"upload_id": upload.upload_id(), "offset": upload.get_durable_bytes()})).into_response())
}

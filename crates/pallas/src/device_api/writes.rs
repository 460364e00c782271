//! Writes and their states.

use std::time::Duration;

use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::IntoResponse;
use pallas_device::{
    Change, Device, MAX_WRITE_BYTES, Operation, Page, Receipt, RecordKey, WriteFilter, WriteId, WritePosition,
    WriteState, WriteSummary,
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::extract::{Path, Query, parse_json, read_json_text};
use super::reads::Limit;
use super::representation::{JsonText, WriteBody};
use super::{ApiError, ApiResult};

const DEFAULT_WAIT_TIMEOUT_MS: u32 = 30_000;
/// Leaves space for the keys of a batch whose values have the largest size.
const MAX_BATCH_BODY_BYTES: usize = 2 * MAX_WRITE_BYTES;

#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AwaitedState {
    #[default]
    Pending,
    Saved,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WaitParameters {
    pub wait: AwaitedState,
    pub timeout_ms: Option<u32>,
}

impl WaitParameters {
    /// Responds to a request that has added `write_id` to the outbox.
    pub async fn respond(self, device: &Device, write_id: WriteId) -> ApiResult {
        let receipt = match self.wait {
            AwaitedState::Pending => None,
            // The write is durable, so an error while waiting must not make the app repeat it.
            AwaitedState::Saved => device.wait_saved(write_id, self.get_timeout()).await.unwrap_or_default(),
        };
        respond_with_state(write_id, receipt)
    }

    pub fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms.unwrap_or(DEFAULT_WAIT_TIMEOUT_MS).into())
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RecordWriteParameters {
    wait: AwaitedState,
    timeout_ms: Option<u32>,
    if_version: Option<WritePosition>,
    read_version: Option<WritePosition>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WriteListParameters {
    state: WriteFilter,
    after: Option<u64>,
    limit: Limit,
}

pub struct IdempotencyKey(pub Option<String>);

impl<S: Sync> FromRequestParts<S> for IdempotencyKey {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        match parts.headers.get("idempotency-key").map(|value| str::from_utf8(value.as_bytes())) {
            Some(Ok("") | Err(_)) => {
                Err(ApiError::from_invalid_request("Idempotency-Key must be non-empty UTF-8 text"))
            }
            key => Ok(Self(key.and_then(Result::ok).map(str::to_owned))),
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ChangeBody<Value> {
    collection: String,
    id: String,
    op: Operation,
    value: Option<Value>,
    if_version: Option<WritePosition>,
    read_version: Option<WritePosition>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchBody<'a> {
    #[serde(borrow)]
    writes: Vec<ChangeBody<&'a RawValue>>,
}

#[derive(Serialize)]
struct WriteSummaryBody {
    #[serde(flatten)]
    state: WriteBody,
    time_ms: Option<i64>,
    writes: Vec<ChangeBody<JsonText>>,
}

impl From<WriteSummary> for WriteSummaryBody {
    fn from(WriteSummary { write, receipt }: WriteSummary) -> Self {
        let convert_change = |Change {
                                  key: RecordKey { collection, id },
                                  operation,
                                  value,
                                  if_version,
                                  read_version,
                              }| {
            ChangeBody { collection, id, op: operation, value: Some(JsonText(value)), if_version, read_version }
        };
        Self {
            state: WriteBody::new(write.id, receipt),
            time_ms: (!write.changes.is_empty()).then_some(write.time_ms),
            writes: write.changes.into_iter().map(convert_change).collect(),
        }
    }
}

pub async fn write_record(
    State(device): State<Device>,
    method: Method,
    Path(key): Path<RecordKey>,
    Query(RecordWriteParameters { wait, timeout_ms, if_version, read_version }): Query<RecordWriteParameters>,
    IdempotencyKey(idempotency_key): IdempotencyKey,
    body: Body,
) -> ApiResult {
    let operation = match method {
        Method::PUT => Operation::Put,
        Method::PATCH => Operation::Patch,
        Method::DELETE => Operation::Delete,
        _ => Operation::Increment,
    };
    let value = read_json_text(body, MAX_WRITE_BYTES).await?;
    let write_id =
        device.write(vec![Change { key, operation, value, if_version, read_version }], idempotency_key).await?;
    WaitParameters { wait, timeout_ms }.respond(&device, write_id).await
}

pub async fn write_batch(
    State(device): State<Device>,
    Query(wait): Query<WaitParameters>,
    IdempotencyKey(idempotency_key): IdempotencyKey,
    body: Body,
) -> ApiResult {
    let changes = parse_batch(read_json_text(body, MAX_BATCH_BODY_BYTES).await?)?;
    wait.respond(&device, device.write(changes, idempotency_key).await?).await
}

pub async fn resolve_conflict(
    State(device): State<Device>,
    Path(position): Path<u64>,
    Query(wait): Query<WaitParameters>,
    IdempotencyKey(idempotency_key): IdempotencyKey,
    body: Body,
) -> ApiResult {
    let text = read_json_text(body, MAX_BATCH_BODY_BYTES).await?;
    let changes = if text.is_empty() { Vec::new() } else { parse_batch(text)? };
    wait.respond(&device, device.resolve_conflict(WritePosition(position), changes, idempotency_key).await?).await
}

pub async fn get_write(
    State(device): State<Device>,
    Path(write_id): Path<String>,
    Query(wait): Query<WaitParameters>,
) -> ApiResult {
    let write_id = write_id.parse().map_err(ApiError::from_invalid_request)?;
    let receipt = match wait.wait {
        AwaitedState::Saved => device.wait_saved(write_id, wait.get_timeout()).await?,
        AwaitedState::Pending => match device.get_write_state(write_id).await? {
            WriteState::Pending => None,
            WriteState::Saved(receipt) => Some(receipt),
        },
    };
    if receipt.is_some() {
        return respond_with_state(write_id, receipt);
    }
    let status = if wait.wait == AwaitedState::Saved { StatusCode::ACCEPTED } else { StatusCode::OK };
    Ok((status, Json(WriteBody::from_copy_count(write_id, device.count_copies(write_id).await?))).into_response())
}

pub async fn list_writes(State(device): State<Device>, Query(parameters): Query<WriteListParameters>) -> ApiResult {
    let Page { items, next } = device.list_writes(parameters.state, parameters.after, parameters.limit.into()).await?;
    Ok(Json(Page { items: items.into_iter().map(WriteSummaryBody::from).collect(), next }).into_response())
}

pub fn respond_with_state(write_id: WriteId, receipt: Option<Receipt>) -> ApiResult {
    let status = if receipt.is_some() { StatusCode::OK } else { StatusCode::ACCEPTED };
    Ok((status, Json(WriteBody::new(write_id, receipt))).into_response())
}

fn parse_batch(text: Bytes) -> ApiResult<Vec<Change>> {
    let convert_change = |ChangeBody { collection, id, op, value, if_version, read_version }: ChangeBody<&RawValue>| {
        let value = value.map(|value| text.slice_ref(value.get().as_bytes())).unwrap_or_default();
        Change { key: RecordKey { collection, id }, operation: op, value, if_version, read_version }
    };
    Ok(parse_json::<BatchBody>(&text)?.writes.into_iter().map(convert_change).collect())
}

//! The JSON forms of records, log entries and writes.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::response::{IntoResponse, Response};
use pallas_device::{
    Answer, ChangeCursor, ConcurrentEdit, Conflict, DeviceValue, LogEntry, Operation, Outcome, Page, PeerChange,
    Receipt, RecordView, Source, WriteId, WritePosition,
};
use serde::{Serialize, Serializer};
use serde_json::value::RawValue;

/// JSON text that is copied unchanged, so that member order and the text of numbers are kept.
pub struct JsonText(pub Bytes);

/// The value of a `delete` or of an attachment's chunk is not JSON, and becomes null.
impl Serialize for JsonText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serde_json::from_slice::<&RawValue>(&self.0).ok().serialize(serializer)
    }
}

#[derive(Serialize)]
pub struct RecordBody {
    id: String,
    value: JsonText,
    version: Option<WritePosition>,
    #[serde(skip_serializing_if = "Option::is_none")]
    edit_position: Option<WritePosition>,
    pending: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    peer_changes: Vec<PeerChange>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    concurrent_edits: Vec<ConcurrentEditBody>,
}

#[derive(Serialize)]
struct ConcurrentEditBody {
    member: String,
    values: Vec<DeviceValueBody>,
}

#[derive(Serialize)]
struct DeviceValueBody {
    device: String,
    value: Option<JsonText>,
}

impl From<ConcurrentEdit> for ConcurrentEditBody {
    fn from(ConcurrentEdit { member, values }: ConcurrentEdit) -> Self {
        let convert_value = |DeviceValue { device, value }| DeviceValueBody { device, value: value.map(JsonText) };
        Self { member, values: values.into_iter().map(convert_value).collect() }
    }
}

impl From<RecordView> for RecordBody {
    fn from(record: RecordView) -> Self {
        Self {
            id: record.id,
            value: JsonText(record.value),
            version: record.version,
            edit_position: record.edit_position,
            pending: record.has_pending_writes,
            peer_changes: record.peer_changes,
            concurrent_edits: record.concurrent_edits.into_iter().map(Into::into).collect(),
        }
    }
}

#[derive(Serialize)]
pub struct EntryBody {
    position: WritePosition,
    write_id: String,
    device: Arc<str>,
    time_ms: i64,
    collection: String,
    id: String,
    op: Operation,
    value: JsonText,
    outcome: Outcome,
}

impl From<LogEntry> for EntryBody {
    fn from(LogEntry { position, write_id, device, time_ms, key, operation, value, outcome }: LogEntry) -> Self {
        let (write_id, value) = (write_id.to_string(), JsonText(value));
        Self {
            position,
            write_id,
            device,
            time_ms,
            collection: key.collection,
            id: key.id,
            op: operation,
            value,
            outcome,
        }
    }
}

/// An event of the change stream.
#[derive(Serialize)]
pub struct ChangeBody {
    #[serde(flatten)]
    pub entry: EntryBody,
    pub cursor: ChangeCursor,
}

#[derive(Serialize)]
pub struct ConflictBody {
    #[serde(flatten)]
    entry: EntryBody,
    previous: Option<VersionBody>,
}

#[derive(Serialize)]
struct VersionBody {
    value: JsonText,
    version: WritePosition,
}

impl From<Conflict> for ConflictBody {
    fn from(Conflict { entry, previous }: Conflict) -> Self {
        let previous = previous.map(|record| VersionBody { value: JsonText(record.value), version: record.version });
        Self { entry: entry.into(), previous }
    }
}

#[derive(Serialize)]
pub struct WriteBody {
    write_id: String,
    #[serde(flatten)]
    state: WriteStateBody,
    #[serde(skip_serializing_if = "Option::is_none")]
    copy_count: Option<u32>,
}

#[derive(Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
enum WriteStateBody {
    Pending,
    Saved { position: WritePosition, outcome: Outcome },
}

impl WriteBody {
    pub fn new(write_id: WriteId, receipt: Option<Receipt>) -> Self {
        let state = receipt.map_or(WriteStateBody::Pending, |Receipt { position, outcome, .. }| {
            WriteStateBody::Saved { position, outcome }
        });
        Self { write_id: write_id.to_string(), state, copy_count: None }
    }

    pub fn from_copy_count(write_id: WriteId, copy_count: u32) -> Self {
        Self { copy_count: Some(copy_count), ..Self::new(write_id, None) }
    }
}

/// The members of `body`, and where they came from.
#[derive(Serialize)]
pub struct SourcedBody<T> {
    #[serde(flatten)]
    pub body: T,
    pub source: Source,
    pub position: WritePosition,
}

#[derive(Serialize)]
struct PageBody<Item, Cursor> {
    #[serde(flatten)]
    page: SourcedBody<Page<Item, Cursor>>,
    complete: bool,
    cursor: ChangeCursor,
}

pub fn respond_with_page<Item, Body: Serialize>(
    answer: Answer<Page<Item, impl Serialize>>,
    convert_item: fn(Item) -> Body,
) -> Response {
    let Answer { value: Page { items, next }, source, position, cursor, is_complete } = answer;
    let body = Page { items: items.into_iter().map(convert_item).collect(), next };
    Json(PageBody { page: SourcedBody { body, source, position }, complete: is_complete, cursor }).into_response()
}

//! The responses of the documented HTTP API, reduced to what the checker judges.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::json::ValueDigest;
use crate::workload::{Key, Operation};

const ATTACHMENT_COLLECTION: &str = "_attachments";

/// Returns the key and the value under which the checker tracks the upload of an attachment of `record`.
pub fn describe_attachment(record: &Key, name: &str, size: usize) -> (Key, String) {
    (
        Key { collection: ATTACHMENT_COLLECTION.to_owned(), id: format!("{record}/{name}") },
        format!(r#"{{"size":{size}}}"#),
    )
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Applied,
    Overwrote,
    Conflict,
    /// The placeholder of an unreadable outbox entry (W3).
    Lost,
}

impl Outcome {
    pub fn is_effective(self) -> bool {
        matches!(self, Self::Applied | Self::Overwrote)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    Confirmed,
    Local,
    Stale,
}

#[derive(Deserialize)]
struct ErrorBody {
    error: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum WriteReply {
    Pending { write_id: String },
    Saved { write_id: String, position: u64, outcome: Outcome },
    Error { status: u16, code: String },
}

impl WriteReply {
    /// Fails if `body` is not a documented response.
    pub fn parse(status: u16, body: &[u8]) -> serde_json::Result<Self> {
        match status {
            200 | 202 => serde_json::from_slice(body),
            _ => Ok(Self::Error { status, code: serde_json::from_slice::<ErrorBody>(body)?.error }),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadReply {
    Answer(ReadAnswer),
    Error { status: u16, code: String },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadAnswer {
    /// `None` means "not found".
    pub value: Option<ValueDigest>,
    pub version: Option<u64>,
    pub source: Source,
}

impl ReadReply {
    /// Fails if `body` is not a documented response.
    pub fn parse(status: u16, body: &[u8]) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct FoundBody<'a> {
            #[serde(borrow)]
            value: &'a RawValue,
            version: Option<u64>,
            source: Source,
        }
        #[derive(Deserialize)]
        struct NotFoundBody {
            source: Source,
        }
        Ok(match status {
            200 => {
                let FoundBody { value, version, source } = serde_json::from_slice(body)?;
                Self::Answer(ReadAnswer { value: Some(ValueDigest::compute(value.get())), version, source })
            }
            404 => {
                let NotFoundBody { source } = serde_json::from_slice(body)?;
                Self::Answer(ReadAnswer { value: None, version: None, source })
            }
            _ => Self::Error { status, code: serde_json::from_slice::<ErrorBody>(body)?.error },
        })
    }
}

/// An item of the change feed or of a record's history. History items lack `key` and `write_id`; a `lost` placeholder
/// may lack `key` and `op`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogItem {
    pub position: u64,
    pub write_id: Option<String>,
    pub device: String,
    pub time_ms: i64,
    pub key: Option<Key>,
    pub op: Option<Operation>,
    pub value: Option<ValueDigest>,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPage {
    pub items: Vec<LogItem>,
    /// The `after` of the next page, or `None` on the last page.
    pub next: Option<u64>,
}

#[derive(Deserialize)]
struct LogItemBody<'a> {
    position: u64,
    write_id: Option<String>,
    device: String,
    time_ms: i64,
    collection: Option<String>,
    id: Option<String>,
    #[serde(borrow)]
    op: Option<&'a RawValue>,
    #[serde(borrow)]
    value: Option<&'a RawValue>,
    outcome: Outcome,
}

impl LogItemBody<'_> {
    fn into_item(self) -> serde_json::Result<LogItem> {
        let Self { position, write_id, device, time_ms, collection, id, op, value, outcome } = self;
        let op = op.filter(|_| outcome != Outcome::Lost).map(|op| serde_json::from_str(op.get())).transpose()?;
        let (key, value) = match (collection.as_deref(), value) {
            (Some(ATTACHMENT_COLLECTION), Some(descriptor)) => {
                let AttachmentBody { record, name, size } = serde_json::from_str(descriptor.get())?;
                let (key, value) = describe_attachment(&record, &name, size);
                (Some(key), Some(ValueDigest::compute(&value)))
            }
            _ => (
                collection.zip(id).map(|(collection, id)| Key { collection, id }),
                value.map(|value| ValueDigest::compute(value.get())),
            ),
        };
        Ok(LogItem { position, write_id, device, time_ms, key, op, value, outcome })
    }
}

#[derive(Deserialize)]
struct AttachmentBody {
    #[serde(flatten)]
    record: Key,
    name: String,
    size: usize,
}

impl LogItem {
    /// Parses the data of a `change` event. Fails if it is not a documented one.
    pub fn parse(data: &[u8]) -> serde_json::Result<Self> {
        serde_json::from_slice::<LogItemBody>(data)?.into_item()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedRecord {
    pub id: String,
    pub value: ValueDigest,
    pub version: Option<u64>,
}

/// A page of a list of records or of an index query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordPage {
    pub items: Vec<ListedRecord>,
    pub next: Option<String>,
    pub complete: bool,
    pub source: Source,
    /// The page claims to include all writes up to this position.
    pub position: u64,
}

impl RecordPage {
    /// Parses the body of a 200 response. Fails if it is not a documented response.
    pub fn parse(body: &[u8]) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct RecordBody<'a> {
            id: String,
            #[serde(borrow)]
            value: &'a RawValue,
            version: Option<u64>,
        }
        #[derive(Deserialize)]
        struct PageBody<'a> {
            #[serde(borrow)]
            items: Vec<RecordBody<'a>>,
            next: Option<String>,
            complete: bool,
            source: Source,
            position: u64,
        }
        let PageBody { items, next, complete, source, position } = serde_json::from_slice(body)?;
        let reduce_item =
            |RecordBody { id, value, version }| ListedRecord { id, value: ValueDigest::compute(value.get()), version };
        Ok(Self { items: items.into_iter().map(reduce_item).collect(), next, complete, source, position })
    }
}

impl LogPage {
    /// Parses the body of a 200 response. Fails if it is not a documented response.
    pub fn parse(body: &[u8]) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct PageBody<'a> {
            #[serde(borrow)]
            items: Vec<LogItemBody<'a>>,
            next: Option<u64>,
        }
        let PageBody { items, next } = serde_json::from_slice(body)?;
        Ok(Self { items: items.into_iter().map(LogItemBody::into_item).collect::<Result<_, _>>()?, next })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerState {
    Bootstrapping,
    Electing,
    Restoring,
    Serving,
    Standby,
}

/// Deserializes from the body of a server's `GET /v1/status`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerStatus {
    pub state: ServerState,
    pub epoch: u64,
    pub saved_position: u64,
    pub sealed_position: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeviceState {
    Online,
    Restoring,
    Offline,
}

/// Deserializes from the body of a device's `GET /v1/status`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceStatus {
    pub state: DeviceState,
    pub epoch: u64,
    pub pending_writes: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub storage: Option<StorageStatus>,
}

/// The `storage` object of a device's status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageStatus {
    /// How often the device found its store corrupt or truncated, and kept only the intact rows.
    pub repair_count: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_responses_are_parsed() {
        let saved = WriteReply::parse(200, br#"{"write_id":"w","state":"saved","position":7,"outcome":"overwrote"}"#);
        assert_eq!(
            saved.unwrap(),
            WriteReply::Saved { write_id: "w".into(), position: 7, outcome: Outcome::Overwrote }
        );
        let refused = WriteReply::parse(507, br#"{"error":"storage_full","message":"m"}"#);
        assert_eq!(refused.unwrap(), WriteReply::Error { status: 507, code: "storage_full".into() });
        assert!(WriteReply::parse(200, br#"{"write_id":"w","state":"saved"}"#).is_err());
    }

    #[test]
    fn not_found_must_state_its_source() {
        let reply = ReadReply::parse(404, br#"{"error":"not_found","message":"m","source":"local"}"#).unwrap();
        assert_eq!(reply, ReadReply::Answer(ReadAnswer { value: None, version: None, source: Source::Local }));
        assert!(ReadReply::parse(404, br#"{"error":"not_found","message":"m"}"#).is_err());
    }

    #[test]
    fn page_accepts_deletes_and_lost_placeholders() {
        let body = br#"{"items":[
            {"position":1,"device":"d","time_ms":1,"op":"delete","value":null,"outcome":"applied"},
            {"position":2,"device":"d","time_ms":0,"op":"lost","outcome":"lost","write_id":"w"}],"next":2}"#;
        let page = LogPage::parse(body).unwrap();
        assert_eq!((page.items[0].op, page.items[0].value), (Some(Operation::Delete), None));
        assert_eq!((page.items[1].op, page.next), (None, Some(2)));
    }
}

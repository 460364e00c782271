//! One line of an NDJSON export: a record, or a write of the history.

use std::borrow::Cow;
use std::io::Write;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use indexmap::IndexMap;
use pallas_codec::entry::{LogEntry, Operation, Outcome, WritePosition};
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::query::Record;
use pallas_wire::write::Change;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use super::part::{HistoryItem, PartHeader};

/// The collection of the lines that describe what precedes a part of a history, and their ids.
pub const CONTEXT_COLLECTION: &str = "_export";
pub const HEADER_ID: &str = "header";
pub const DEPENDENCY_ID: &str = "dependency";

/// No member may be added, because every earlier release imports a line with an unknown member as a plain record.
#[derive(Default, Serialize, Deserialize)]
pub struct ExportLine<'a> {
    pub collection: Cow<'a, str>,
    pub id: Cow<'a, str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<WritePosition>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<WritePosition>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub write_id: Option<String>,
    /// A name, or a number in a trace.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub device: Option<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time_ms: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub op: Option<Operation>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outcome: Option<Outcome>,
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    value: Option<&'a RawValue>,
    /// Replaces `value` for bytes that are not JSON.
    #[serde(skip_serializing_if = "Option::is_none")]
    value_base64: Option<String>,
}

impl<'a> ExportLine<'a> {
    pub fn from_record(collection: &'a str, record: &'a Record) -> Self {
        Self { version: Some(record.version), ..Self::from_value(collection, &record.id, &record.value) }
    }

    pub fn from_change(change: &'a Change) -> Self {
        Self { op: Some(change.operation), ..Self::from_value(&change.key.collection, &change.key.id, &change.value) }
    }

    fn from_entry(entry: &'a LogEntry) -> Self {
        Self {
            position: Some(entry.position),
            write_id: Some(entry.write_id.to_string()),
            device: Some((*entry.device).into()),
            time_ms: Some(entry.time_ms),
            op: Some(entry.operation),
            outcome: Some(entry.outcome),
            ..Self::from_value(&entry.key.collection, &entry.key.id, &entry.value)
        }
    }

    pub(super) fn from_value(collection: &'a str, id: &'a str, bytes: &'a [u8]) -> Self {
        let value = serde_json::from_slice(bytes).ok().filter(|_| collection != CHUNK_COLLECTION);
        let value_base64 = (value.is_none() && !bytes.is_empty()).then(|| BASE64_STANDARD.encode(bytes));
        Self { collection: collection.into(), id: id.into(), value, value_base64, ..Self::default() }
    }

    /// Returns whether the object of `members` is such a line, and not a record itself.
    pub fn matches_members(members: &IndexMap<String, &RawValue>) -> bool {
        let (mut key_member_count, mut has_content) = (0, false);
        for (name, json) in members {
            match name.as_str() {
                "collection" | "id" => key_member_count += usize::from(json.get().starts_with('"')),
                "value" => has_content |= json.get().starts_with('{'),
                "op" => has_content |= serde_json::from_str::<Operation>(json.get()).is_ok(),
                "value_base64" => has_content = true,
                "version" | "position" | "write_id" | "device" | "time_ms" | "outcome" => {}
                _ => return false,
            }
        }
        key_member_count == 2 && has_content
    }

    pub fn decode_value(&self) -> Result<Vec<u8>> {
        match (self.value, &self.value_base64) {
            (None, Some(encoded)) => BASE64_STANDARD.decode(encoded).context("member \"value_base64\" is invalid"),
            (value, _) => Ok(value.map_or("", RawValue::get).into()),
        }
    }

    pub fn write_to(&self, output: &mut impl Write) -> std::io::Result<()> {
        const ENVELOPE_BYTES: usize = 256;
        let mut line = Vec::with_capacity(ENVELOPE_BYTES + self.value.map_or(0, |value| value.get().len()));
        serde_json::to_writer(&mut line, self)?;
        // A value keeps the white space that it was written with. JSON has no raw line break within a string.
        line.iter_mut().for_each(|byte| *byte = if matches!(byte, b'\n' | b'\r') { b' ' } else { *byte });
        line.push(b'\n');
        output.write_all(&line)
    }
}

pub fn write_part_header(header: PartHeader, output: &mut impl Write) -> Result<()> {
    header.split_into_lines().iter().try_for_each(|line| write_context(HEADER_ID, line, output))
}

pub fn write_history_item(item: HistoryItem<'_>, output: &mut impl Write) -> Result<()> {
    match item {
        HistoryItem::Write(entry, version) => {
            Ok(ExportLine { version, ..ExportLine::from_entry(entry) }.write_to(output)?)
        }
        HistoryItem::Dependency(entry) => write_context(DEPENDENCY_ID, &ExportLine::from_entry(entry), output),
    }
}

/// The line has the form of a write without effect, which earlier releases and other readers of a history skip.
fn write_context(id: &str, content: &impl Serialize, output: &mut impl Write) -> Result<()> {
    let value = serde_json::to_vec(content)?;
    let line = ExportLine::from_value(CONTEXT_COLLECTION, id, &value);
    Ok(ExportLine { op: Some(Operation::Put), outcome: Some(Outcome::Refused), ..line }.write_to(output)?)
}

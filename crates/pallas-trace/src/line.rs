//! The trace format: one JSON object per line, each a write, in issue order.

use std::borrow::Cow;
use std::fmt;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

/// The address of a record.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub collection: String,
    pub id: String,
}

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.collection, self.id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Put,
    Patch,
    Increment,
    Delete,
}

impl Operation {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Put => "put",
            Self::Patch => "patch",
            Self::Increment => "increment",
            Self::Delete => "delete",
        }
    }
}

/// One write of a trace. It borrows from the parsed text; `TraceLine<'static>` owns its fields.
#[derive(Clone, Debug, Serialize)]
pub struct TraceLine<'a> {
    pub device: u32,
    pub time_ms: i64,
    pub collection: Cow<'a, str>,
    pub id: Cow<'a, str>,
    /// If present, the line puts or deletes the record's attachment of this name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attachment: Option<String>,
    pub op: Operation,
    /// The JSON text as written. `None` exactly when `op` is `Delete`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<Cow<'a, RawValue>>,
}

/// serde borrows a `RawValue` only through a plain reference, not through a `Cow`.
#[derive(Deserialize)]
struct BorrowedLine<'a> {
    device: u32,
    time_ms: i64,
    #[serde(borrow)]
    collection: Cow<'a, str>,
    #[serde(borrow)]
    id: Cow<'a, str>,
    attachment: Option<String>,
    op: Operation,
    #[serde(borrow)]
    value: Option<&'a RawValue>,
}

impl<'a> TraceLine<'a> {
    pub fn parse(line: &'a [u8]) -> Result<Self> {
        let BorrowedLine { device, time_ms, collection, id, attachment, op, value } = serde_json::from_slice(line)?;
        let value = if op == Operation::Delete {
            None
        } else {
            let value = value.with_context(|| format!("op \"{}\" requires \"value\"", op.as_str()))?;
            ensure!(value.get().starts_with('{'), "\"value\" must be a JSON object");
            Some(Cow::Borrowed(value))
        };
        Ok(Self { device, time_ms, collection, id, attachment, op, value })
    }

    pub fn into_owned(self) -> TraceLine<'static> {
        TraceLine {
            device: self.device,
            time_ms: self.time_ms,
            collection: Cow::Owned(self.collection.into_owned()),
            id: Cow::Owned(self.id.into_owned()),
            attachment: self.attachment,
            op: self.op,
            value: self.value.map(|value| Cow::Owned(value.into_owned())),
        }
    }

    pub fn to_key(&self) -> Key {
        Key { collection: self.collection.to_string(), id: self.id.to_string() }
    }

    pub fn get_value_text(&self) -> Option<&str> {
        self.value.as_deref().map(RawValue::get)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn line_round_trips_with_member_order_and_number_text() {
        let text = r#"{"device":17,"time_ms":5,"collection":"a\"b","id":"p-1","op":"put","value":{"z":1.50,"a":1e3}}"#;
        let line = TraceLine::parse(text.as_bytes()).unwrap().into_owned();
        assert_eq!(line.collection, "a\"b");
        assert_eq!(serde_json::to_string(&line).unwrap(), text);
    }

    #[test]
    fn only_a_delete_may_lack_an_object_value() {
        let parse_suffix = |suffix: &str| {
            let text = format!(r#"{{"device":0,"time_ms":0,"collection":"c","id":"i",{suffix}}}"#);
            TraceLine::parse(text.as_bytes()).map(TraceLine::into_owned)
        };
        assert!(parse_suffix(r#""op":"delete""#).unwrap().value.is_none());
        assert!(parse_suffix(r#""op":"delete","value":null"#).unwrap().value.is_none());
        assert!(parse_suffix(r#""op":"put""#).is_err());
        assert!(parse_suffix(r#""op":"patch","value":[1]"#).is_err());
    }
}

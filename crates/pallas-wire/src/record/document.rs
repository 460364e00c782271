//! JSON edits that keep the order of members and the text of every value that they do not change.

use bytes::Bytes;
use indexmap::IndexMap;
use pallas_codec::entry::Operation;
use serde_json::value::RawValue;

/// Why an operation cannot take effect (rule W2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OperationConflict {
    #[error("the record does not exist")]
    MissingRecord,
    #[error("the value is not a JSON object")]
    NotAnObject,
    #[error("an incremented member or its delta is not an integer, or their sum exceeds 128 bits")]
    NotAnInteger,
}

/// Returns the record that `operation` with `value` makes of `current`. `None` is a missing record.
///
/// `value` must have passed [`super::validate_change`].
pub fn apply_operation(
    current: Option<&Bytes>,
    operation: Operation,
    value: &Bytes,
) -> Result<Option<Bytes>, OperationConflict> {
    let document = edit_document(current.cloned().map(Document::Text), operation, value)?;
    Ok(document.map(Document::into_bytes))
}

pub(super) fn edit_document(
    current: Option<Document>,
    operation: Operation,
    value: &Bytes,
) -> Result<Option<Document>, OperationConflict> {
    let edit = match operation {
        Operation::Put => return Ok(Some(Document::Text(value.clone()))),
        Operation::Delete => return Ok(None),
        Operation::Patch => Document::merge_patch,
        Operation::Increment => Document::add_deltas,
    };
    let mut document = current.ok_or(OperationConflict::MissingRecord)?;
    edit(&mut document, value)?;
    Ok(Some(document))
}

/// A JSON value that is parsed only as deep as edits reach, so a run of edits parses the record once.
#[derive(Clone, Debug)]
pub(super) enum Document {
    Text(Bytes),
    Object(IndexMap<String, Document>),
}

impl Document {
    pub(super) fn into_bytes(self) -> Bytes {
        if let Self::Text(text) = self {
            return text;
        }
        let mut output = Vec::new();
        self.write_json(&mut output);
        output.into()
    }

    fn write_json(&self, output: &mut Vec<u8>) {
        let members = match self {
            Self::Text(text) => return output.extend_from_slice(text),
            Self::Object(members) => members,
        };
        output.push(b'{');
        for (index, (name, value)) in members.iter().enumerate() {
            if index > 0 {
                output.push(b',');
            }
            serde_json::to_writer(&mut *output, name).expect("writing a string to a vector cannot fail");
            output.push(b':');
            value.write_json(output);
        }
        output.push(b'}');
    }

    fn expand_members(&mut self) -> Result<&mut IndexMap<String, Document>, OperationConflict> {
        match self {
            Self::Object(members) => Ok(members),
            Self::Text(text) => {
                let members = split_members(text)?.map(|(name, value)| (name, Self::Text(value))).collect();
                *self = Self::Object(members);
                self.expand_members()
            }
        }
    }

    /// Applies the object `patch` as RFC 7396 specifies.
    fn merge_patch(&mut self, patch: &Bytes) -> Result<(), OperationConflict> {
        let members = self.expand_members()?;
        for (name, value) in split_members(patch)? {
            if value == "null" {
                members.shift_remove(&name);
            } else if value.starts_with(b"{") {
                let target = members.entry(name).or_insert(Self::Object(IndexMap::new()));
                if matches!(target, Self::Text(text) if !text.starts_with(b"{")) {
                    *target = Self::Object(IndexMap::new());
                }
                target.merge_patch(&value)?;
            } else {
                members.insert(name, Self::Text(value));
            }
        }
        Ok(())
    }

    /// Adds each member of `deltas` to the member of the same name. A missing member counts as 0.
    fn add_deltas(&mut self, deltas: &Bytes) -> Result<(), OperationConflict> {
        let members = self.expand_members()?;
        for (name, delta) in split_members(deltas)? {
            let Self::Text(text) = members.entry(name).or_insert(Self::Text(Bytes::from_static(b"0"))) else {
                return Err(OperationConflict::NotAnInteger);
            };
            let sum = parse_integer(text).and_then(|current| current.checked_add(parse_integer(&delta)?));
            *text = sum.ok_or(OperationConflict::NotAnInteger)?.to_string().into();
        }
        Ok(())
    }
}

fn split_members(object: &Bytes) -> Result<impl Iterator<Item = (String, Bytes)>, OperationConflict> {
    let members = parse_members(object).map_err(|_| OperationConflict::NotAnObject)?;
    Ok(members.into_iter().map(|(name, value)| (name, object.slice_ref(value.get().as_bytes()))))
}

/// Parses the top level of a JSON object. Of members with the same name, the last value counts.
pub(super) fn parse_members(object: &[u8]) -> serde_json::Result<IndexMap<String, &RawValue>> {
    serde_json::from_slice(object)
}

pub(super) fn parse_integer(text: &[u8]) -> Option<i128> {
    std::str::from_utf8(text).ok()?.parse().ok()
}

//! The reference model of one record, written from the documented semantics and sharing no code with the product.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::json::{IncrementError, ValueDigest, apply_increment, apply_merge_patch};
use crate::workload::Operation;

/// What the model knows of a record's value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    #[default]
    Absent,
    Text(Arc<str>),
    /// The text was evicted to bound memory. Reads are still checked exactly.
    Digest(ValueDigest),
    /// The record exists, but it was patched or incremented after its text was evicted.
    Unknown,
}

/// The model's prediction for one write.
pub enum Prediction {
    Effective(Content),
    Conflict,
    /// Either outcome is possible. If the write takes effect, the content is `Unknown`.
    Undecided,
}

impl Content {
    pub fn predict_write(&self, op: Operation, value: Option<&str>) -> Prediction {
        let value = value.unwrap_or_default();
        match (op, self) {
            (Operation::Put, _) => Prediction::Effective(Self::Text(value.into())),
            (Operation::Delete, _) => Prediction::Effective(Self::Absent),
            (Operation::Patch | Operation::Increment, Self::Absent) => Prediction::Conflict,
            (Operation::Patch, Self::Text(text)) => {
                Prediction::Effective(Self::Text(apply_merge_patch(text, value).into()))
            }
            (Operation::Patch, _) => Prediction::Effective(Self::Unknown),
            (Operation::Increment, Self::Text(text)) => match apply_increment(text, value) {
                Ok(sum) => Prediction::Effective(Self::Text(sum.into())),
                Err(IncrementError::NotANumber) => Prediction::Conflict,
                Err(IncrementError::OutOfRange) => Prediction::Undecided,
            },
            (Operation::Increment, _) => Prediction::Undecided,
        }
    }

    /// Returns the same content with any text replaced by its digest.
    pub fn to_digest(&self) -> Self {
        match self {
            Self::Text(text) => Self::Digest(ValueDigest::compute(text)),
            other => other.clone(),
        }
    }

    /// Whether a read may return `value`, where `None` means "not found".
    pub fn allows_value(&self, value: Option<ValueDigest>) -> bool {
        match self {
            Self::Absent => value.is_none(),
            Self::Text(text) => value == Some(ValueDigest::compute(text)),
            Self::Digest(digest) => value == Some(*digest),
            Self::Unknown => value.is_some(),
        }
    }

    pub fn get_text_bytes(&self) -> usize {
        if let Self::Text(text) = self { text.len() } else { 0 }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordState {
    pub content: Content,
    /// The position of the last effective write, if the model knows it.
    pub version: Option<u64>,
}

impl RecordState {
    /// Applies a write whose outcome was not observed. Returns whether it takes effect, if the model can decide that.
    pub fn apply_write(&mut self, position: u64, op: Operation, value: Option<&str>) -> Option<bool> {
        match self.content.predict_write(op, value) {
            Prediction::Effective(content) => {
                *self = Self { content, version: Some(position) };
                Some(true)
            }
            Prediction::Conflict => Some(false),
            Prediction::Undecided => {
                *self = Self { content: Content::Unknown, version: None };
                None
            }
        }
    }
}

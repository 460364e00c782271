//! Secondary indexes: their definitions, and the terms under which they list a record.
//!
//! The server and the device's offline queries share this code, so both return the same records in the same order.

mod extraction;
mod term;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::query::QueryError;
use crate::record::{InvalidChange, is_reserved_collection, validate_collection};
pub use term::IndexTerm;

const MAX_FIELD_BYTES: usize = 256;

/// The JSON value of a record in [`crate::record::INDEX_COLLECTION`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IndexDefinition {
    pub collection: String,
    /// Member names joined by dots. An array on the path contributes each of its elements.
    pub field: String,
    #[serde(default)]
    pub text: TextMatching,
}

/// How an index compares strings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TextMatching {
    /// Ignores case, accents and repeated white space.
    #[default]
    Folded,
    /// As `Folded`, and also lists a string under each of its words.
    Words,
    /// Compares bytes.
    Exact,
}

/// Selects values of an indexed field. Operands of `Equal` and `Range` are the JSON text of a string, number or boolean.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexCondition {
    Equal(String),
    /// Strings that start with this text, which is not JSON.
    Prefix(String),
    /// Values of the bounds' type from `min` to `max`, both included. Without bounds, all values.
    Range {
        min: Option<String>,
        max: Option<String>,
    },
}

/// One row of an index. Results are sorted by it, and it is the cursor of a page.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IndexCursor {
    pub term: IndexTerm,
    pub id: String,
}

/// An opaque, URL-safe token.
impl std::fmt::Display for IndexCursor {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}-{}", hex::encode(&self.term.0), hex::encode(&self.id))
    }
}

impl std::str::FromStr for IndexCursor {
    type Err = QueryError;

    fn from_str(text: &str) -> Result<Self, QueryError> {
        let parse_fields = || {
            let (term, id) = text.split_once('-')?;
            Some(Self { term: IndexTerm(hex::decode(term).ok()?), id: String::from_utf8(hex::decode(id).ok()?).ok()? })
        };
        parse_fields().ok_or_else(|| QueryError::Invalid(format!("{text:?} is not the `next` of an index query")))
    }
}

/// The terms that satisfy an [`IndexCondition`].
pub type TermRange = std::ops::Range<IndexTerm>;

impl IndexDefinition {
    pub fn parse(json: &[u8]) -> Result<Self, InvalidChange> {
        let invalid = InvalidChange::InvalidIndexDefinition;
        let definition: Self = serde_json::from_slice(json).map_err(|error| invalid(error.to_string()))?;
        validate_collection(&definition.collection)?;
        if is_reserved_collection(&definition.collection) {
            return Err(invalid(format!("collection {} is reserved", definition.collection)));
        }
        if definition.field.len() > MAX_FIELD_BYTES || definition.field.split('.').any(str::is_empty) {
            return Err(invalid(format!("field must be member names joined by dots, {MAX_FIELD_BYTES} bytes at most")));
        }
        Ok(definition)
    }

    /// Returns the distinct terms of the JSON object `record`, in ascending order.
    pub fn extract_terms(&self, record: &[u8]) -> Vec<IndexTerm> {
        let mut terms = Vec::new();
        for scalar in extraction::find_field_values(record, &self.field) {
            let Some(term) = IndexTerm::from_json(scalar.get(), self.text) else { continue };
            if self.text == TextMatching::Words {
                terms.extend(term.split_words());
            }
            terms.push(term);
        }
        terms.sort_unstable();
        terms.dedup();
        terms
    }

    /// Returns the lowest term of `record` within `range`. A query lists the record once, under that term.
    pub fn find_matching_term(&self, record: &[u8], range: &TermRange) -> Option<IndexTerm> {
        self.extract_terms(record).into_iter().find(|term| range.contains(term))
    }

    pub fn resolve_condition(&self, condition: &IndexCondition) -> Result<TermRange, QueryError> {
        let parse_operand = |json: &String| {
            let term =
                serde_json::from_str(json).ok().and_then(|raw: &RawValue| IndexTerm::from_json(raw.get(), self.text));
            term.ok_or_else(|| QueryError::Invalid(format!("{json} is not a JSON string, number or boolean")))
        };
        let (min, max) = match condition {
            IndexCondition::Prefix(prefix) => return Ok(IndexTerm::from_text(prefix, self.text).into_prefix_range()),
            IndexCondition::Equal(value) => (Some(value), Some(value)),
            IndexCondition::Range { min, max } => (min.as_ref(), max.as_ref()),
        };
        Ok(match (min.map(parse_operand).transpose()?, max.map(parse_operand).transpose()?) {
            (Some(min), Some(max)) => min..max.into_successor(),
            (Some(min), None) => TermRange { end: min.get_type_range().end, start: min },
            (None, Some(max)) => max.get_type_range().start..max.into_successor(),
            (None, None) => IndexTerm::default().into_prefix_range(),
        })
    }
}

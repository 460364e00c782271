//! Secondary indexes as messages name them: definitions, conditions and cursors.

use serde::{Deserialize, Serialize};

/// The limit on the folded text of a word search, each of whose words is compared with every candidate.
pub const MAX_SEARCH_BYTES: usize = 4096;

/// The JSON value of a record in [`crate::collection::INDEX_COLLECTION`].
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
    /// As `Folded`, but `Equal` and `Prefix` find the records that have all words of their operand, in any order.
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

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidOperand {
    #[error("{0:?} is not the `next` of an index query")]
    Cursor(String),
    #[error("{0} is not a JSON string, number or boolean")]
    NotAScalar(String),
    #[error("the search text exceeds {MAX_SEARCH_BYTES} bytes")]
    SearchTooLong,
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
    type Err = InvalidOperand;

    fn from_str(text: &str) -> Result<Self, InvalidOperand> {
        let parse_fields = || {
            let (term, id) = text.split_once('-')?;
            Some(Self { term: IndexTerm(hex::decode(term).ok()?), id: String::from_utf8(hex::decode(id).ok()?).ok()? })
        };
        parse_fields().ok_or_else(|| InvalidOperand::Cursor(text.to_owned()))
    }
}

/// A type tag and a payload. Terms sort bytewise: booleans, then numbers by value, then strings.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IndexTerm(pub Vec<u8>);

impl IndexDefinition {}

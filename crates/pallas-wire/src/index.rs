//! Secondary indexes as messages name them: definitions, conditions and cursors.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The limit on the folded text of a word search, each of whose words is compared with every candidate.
pub const MAX_SEARCH_BYTES: usize = 4096;

/// Joins the fields of an index on several. No path contains it, because a member name in a path is never empty.
const FIELD_SEPARATOR: &str = "..";

/// The JSON value of a record in [`crate::collection::INDEX_COLLECTION`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IndexDefinition {
    pub collection: String,
    /// Member names joined by dots. An array on the path contributes each of its elements.
    ///
    /// [`Self::from_fields`] joins several paths into it, which keeps the binary encoding. JSON has those as an array.
    #[serde(serialize_with = "serialize_fields", deserialize_with = "deserialize_fields")]
    pub field: String,
    #[serde(default)]
    pub text: TextMatching,
}

impl IndexDefinition {
    /// Defines an index that sorts by each of `fields` in turn. With more than one, the site needs format level 5.
    pub fn from_fields(collection: &str, fields: &[impl std::borrow::Borrow<str>], text: TextMatching) -> Self {
        Self { collection: collection.into(), field: fields.join(FIELD_SEPARATOR), text }
    }

    pub fn iter_fields(&self) -> impl Iterator<Item = &str> {
        self.field.split(FIELD_SEPARATOR)
    }

    pub fn has_several_fields(&self) -> bool {
        self.field.contains(FIELD_SEPARATOR)
    }
}

fn serialize_fields<S: Serializer>(field: &str, serializer: S) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() && field.contains(FIELD_SEPARATOR) {
        return serializer.collect_seq(field.split(FIELD_SEPARATOR));
    }
    serializer.serialize_str(field)
}

fn deserialize_fields<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "`field` must be a string or an array of strings")]
    enum Fields {
        One(String),
        Several(Vec<String>),
    }

    if !deserializer.is_human_readable() {
        return String::deserialize(deserializer);
    }
    let fields = match Fields::deserialize(deserializer)? {
        Fields::One(field) => vec![field],
        Fields::Several(fields) => fields,
    };
    match fields.iter().find(|field| field.contains(FIELD_SEPARATOR)) {
        Some(field) => Err(serde::de::Error::custom(format!("field {field:?} must be member names joined by dots"))),
        None => Ok(fields.join(FIELD_SEPARATOR)),
    }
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
///
/// On an index of several fields, they apply to the first. An array such as `[3, "admitted", "2026-01-31"]` requires its
/// other values of the first fields, and applies its last to the next. There, `null` stands for a missing field.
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
    #[error("{operand} is not a JSON string, number, boolean or null, nor an array of 1 to {field_count} of those")]
    NotFieldValues { operand: String, field_count: usize },
    #[error("`min` and `max` must be equally long, and may differ only in their last value")]
    UnequalLeadingValues,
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

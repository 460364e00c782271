//! Secondary indexes: their definitions, and the terms under which they list a record.
//!
//! The server and the device's offline queries share this code, so both return the same records in the same order.

mod extraction;
mod matcher;
mod term;
#[cfg(test)]
mod tests;
mod text;
mod words;

use pallas_codec::entry::Operation;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::compatibility::Release;
use crate::panic_guard::catch_panic;
pub use matcher::TermMatcher;
pub use term::IndexTerm;

/// The limit on the folded text of a word search, each of whose words is compared with every candidate.
const MAX_SEARCH_BYTES: usize = 4096;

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

/// The terms in one contiguous part of an index.
pub type TermRange = std::ops::Range<IndexTerm>;

impl IndexDefinition {
    /// Returns the distinct terms of the rows of the JSON object `record`, in ascending order.
    pub fn extract_terms(&self, record: &[u8]) -> Vec<IndexTerm> {
        let mut terms = self.extract_whole_terms(record);
        terms.iter_mut().filter(|term| term.exceeds_row()).for_each(|term| *term = term.to_row_term());
        terms.dedup();
        terms
    }

    fn extract_whole_terms(&self, record: &[u8]) -> Vec<IndexTerm> {
        catch_panic(|| self.collect_terms(record)).unwrap_or_default()
    }

    fn collect_terms(&self, record: &[u8]) -> Vec<IndexTerm> {
        let mut terms = Vec::new();
        for scalar in extraction::find_field_values(record, &self.field) {
            let Some(term) = IndexTerm::from_json(scalar.get(), self.text) else { continue };
            if self.text == TextMatching::Words
                && let Some(text) = term.as_text()
            {
                let expanded = extraction::parse_text(scalar.get()).and_then(|raw| fold_expanded(&raw));
                for spelling in [text].into_iter().chain(expanded.as_deref()) {
                    words::visit_words(spelling, |word| terms.push(IndexTerm::from_folded(word)));
                }
            }
            terms.push(term);
        }
        terms.sort_unstable();
        terms.dedup();
        terms
    }

    /// Returns whether an indexed text of `record` has an unpaired surrogate. Releases before 0.4 skip such a text.
    pub fn has_unpaired_surrogate(&self, record: &[u8]) -> bool {
        let mut values = extraction::find_field_values(record, &self.field).into_iter().map(RawValue::get);
        values.any(|json| json.starts_with('"') && serde_json::from_str::<String>(json).is_err())
    }

    /// Returns whether a server of `release` folds and splits the texts of this index differently.
    pub fn has_other_terms_in(&self, release: Release) -> bool {
        release == Release::V0_2 && self.text != TextMatching::Exact
    }

    /// Returns the one term under which a query lists `record`, or `None` if it does not match.
    pub fn find_matching_term(&self, record: &[u8], matcher: &TermMatcher) -> Option<IndexTerm> {
        Some(matcher.find_term(self.extract_whole_terms(record))?.to_row_term())
    }

    /// Returns whether `operation` with `value` can make a record match that did not.
    pub fn may_match_after(&self, operation: Operation, value: &[u8], matcher: &TermMatcher) -> bool {
        match operation {
            Operation::Put | Operation::Patch => self.find_matching_term(value, matcher).is_some(),
            Operation::Increment => !self.extract_terms(value).is_empty(),
            Operation::Delete => false,
        }
    }

    pub fn resolve_condition(&self, condition: &IndexCondition) -> Result<TermMatcher, InvalidOperand> {
        let range = self.resolve_range(condition)?;
        let raw_search = match condition {
            _ if self.text != TextMatching::Words => None,
            IndexCondition::Prefix(text) => Some(text.clone()),
            IndexCondition::Equal(json) => extraction::parse_text(json),
            IndexCondition::Range { .. } => None,
        };
        let Some((raw_search, search)) = raw_search.zip(range.start.as_text()) else { return Ok(range.into()) };
        if search.len() > MAX_SEARCH_BYTES {
            return Err(InvalidOperand::SearchTooLong);
        }
        let is_prefix = matches!(condition, IndexCondition::Prefix(_));
        Ok(TermMatcher::from_words(search, fold_expanded(&raw_search).as_deref(), is_prefix).unwrap_or(range.into()))
    }

    fn resolve_range(&self, condition: &IndexCondition) -> Result<TermRange, InvalidOperand> {
        let parse_operand = |json: &String| {
            let term =
                serde_json::from_str(json).ok().and_then(|raw: &RawValue| IndexTerm::from_json(raw.get(), self.text));
            term.ok_or_else(|| InvalidOperand::NotAScalar(json.clone()))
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

/// Returns the other spelling of `raw_text`, folded for a `words` index, if it has one.
fn fold_expanded(raw_text: &str) -> Option<String> {
    let mut folded = String::new();
    text::append_folded(&text::expand_spelling(raw_text)?, true, &mut folded);
    Some(folded)
}

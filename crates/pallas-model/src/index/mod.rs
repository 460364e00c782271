//! The terms under which a secondary index lists a record.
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
use pallas_wire::index::{IndexCondition, IndexDefinition, IndexTerm, InvalidOperand, MAX_SEARCH_BYTES, TextMatching};
use serde_json::value::RawValue;

use crate::panic_guard::catch_panic;
pub use matcher::TermMatcher;
pub(crate) use term::TermEncoding;

/// The terms in one contiguous part of an index.
pub type TermRange = std::ops::Range<IndexTerm>;

/// Applies an index definition to records and conditions.
pub trait IndexEvaluation {
    /// Returns the distinct terms of the rows of the JSON object `record`, in ascending order.
    fn extract_terms(&self, record: &[u8]) -> Vec<IndexTerm>;

    /// Returns the one term under which a query lists `record`, or `None` if it does not match.
    fn find_matching_term(&self, record: &[u8], matcher: &TermMatcher) -> Option<IndexTerm>;

    /// Returns whether `operation` with `value` can make a record match that did not.
    fn may_match_after(&self, operation: Operation, value: &[u8], matcher: &TermMatcher) -> bool;

    fn resolve_condition(&self, condition: &IndexCondition) -> Result<TermMatcher, InvalidOperand>;
}

impl IndexEvaluation for IndexDefinition {
    fn extract_terms(&self, record: &[u8]) -> Vec<IndexTerm> {
        let mut terms = extract_whole_terms(self, record);
        terms.iter_mut().filter(|term| term.exceeds_row()).for_each(|term| *term = term.to_row_term());
        terms.dedup();
        terms
    }

    fn find_matching_term(&self, record: &[u8], matcher: &TermMatcher) -> Option<IndexTerm> {
        Some(matcher.find_term(&extract_whole_terms(self, record))?.to_row_term())
    }

    fn may_match_after(&self, operation: Operation, value: &[u8], matcher: &TermMatcher) -> bool {
        RecordTerms::extract(self, value).may_match_after(operation, matcher)
    }

    fn resolve_condition(&self, condition: &IndexCondition) -> Result<TermMatcher, InvalidOperand> {
        let range = resolve_range(self, condition)?;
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
}

/// The terms of one value under one definition, against which many conditions can be matched.
#[derive(Clone, Debug)]
pub(crate) struct RecordTerms(Vec<IndexTerm>);

impl RecordTerms {
    pub fn extract(definition: &IndexDefinition, value: &[u8]) -> Self {
        Self(extract_whole_terms(definition, value))
    }

    pub fn get_size(&self) -> usize {
        self.0.iter().map(|term| size_of::<IndexTerm>() + term.0.len()).sum()
    }

    pub fn matches(&self, matcher: &TermMatcher) -> bool {
        matcher.find_term(&self.0).is_some()
    }

    /// See [`IndexEvaluation::may_match_after`].
    pub fn may_match_after(&self, operation: Operation, matcher: &TermMatcher) -> bool {
        match operation {
            Operation::Put | Operation::Patch => self.matches(matcher),
            Operation::Increment => !self.0.is_empty(),
            Operation::Delete => false,
        }
    }
}

/// Returns the other spelling of `raw_text`, folded for a `words` index, if it has one.
fn fold_expanded(raw_text: &str) -> Option<String> {
    let mut folded = String::new();
    text::append_folded(&text::expand_spelling(raw_text)?, true, &mut folded);
    Some(folded)
}

fn extract_whole_terms(definition: &IndexDefinition, record: &[u8]) -> Vec<IndexTerm> {
    catch_panic(|| collect_terms(definition, record)).unwrap_or_default()
}

fn collect_terms(definition: &IndexDefinition, record: &[u8]) -> Vec<IndexTerm> {
    let mut terms = Vec::new();
    for scalar in extraction::find_field_values(record, &definition.field) {
        let Some(term) = IndexTerm::from_json(scalar.get(), definition.text) else { continue };
        if definition.text == TextMatching::Words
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

fn resolve_range(definition: &IndexDefinition, condition: &IndexCondition) -> Result<TermRange, InvalidOperand> {
    let parse_operand = |json: &String| {
        let term =
            serde_json::from_str(json).ok().and_then(|raw: &RawValue| IndexTerm::from_json(raw.get(), definition.text));
        term.ok_or_else(|| InvalidOperand::NotAScalar(json.clone()))
    };
    let (min, max) = match condition {
        IndexCondition::Prefix(prefix) => return Ok(IndexTerm::from_text(prefix, definition.text).into_prefix_range()),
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

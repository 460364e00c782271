//! The terms under which a secondary index lists a record.
//!
//! The server and the device's offline queries share this code, so both return the same records in the same order.

mod compound;
mod extraction;
mod matcher;
mod term;
#[cfg(test)]
mod tests;
mod text;
mod totals;
mod words;

use pallas_codec::entry::Operation;
use pallas_wire::index::{IndexCondition, IndexDefinition, IndexTerm, InvalidOperand, MAX_SEARCH_BYTES, TextMatching};
use serde_json::value::RawValue;

use crate::panic_guard::catch_panic;
use compound::FieldTerms;
pub use matcher::TermMatcher;
pub(crate) use term::TermEncoding;
pub use totals::{Totals, append_cell, validate_aggregation};

/// The terms in one contiguous part of an index.
pub type TermRange = std::ops::Range<IndexTerm>;

/// Applies an index definition to records and conditions.
pub trait IndexEvaluation {
    /// Returns the distinct terms of the rows of the JSON object `record`, in ascending order.
    fn extract_terms(&self, record: &[u8]) -> Vec<IndexTerm>;

    /// Returns the terms that `operation` with `value` gives its record, or `None` if they depend on the record's state.
    /// The result is empty if the record keeps or loses its terms.
    fn find_change_terms(&self, operation: Operation, value: &[u8]) -> Option<Vec<IndexTerm>>;

    /// Returns false if `operation` with `value` leaves the first field as it is, or deletes its record.
    fn may_change_first_field(&self, operation: Operation, value: &[u8]) -> bool;

    /// Returns the one term under which a query lists `record`, or `None` if it does not match.
    fn find_matching_term(&self, record: &[u8], matcher: &TermMatcher) -> Option<IndexTerm>;

    /// Returns whether `operation` with `value` can give a record a matching row that it lacked.
    fn may_match_after(&self, operation: Operation, value: &[u8], matcher: &TermMatcher) -> bool;

    /// Returns true only if every record that matches `other_matcher` of `other` matches `matcher` of this index too.
    fn covers_condition(&self, matcher: &TermMatcher, other: &Self, other_matcher: &TermMatcher) -> bool;

    fn resolve_condition(&self, condition: &IndexCondition) -> Result<TermMatcher, InvalidOperand>;
}

impl IndexEvaluation for IndexDefinition {
    fn extract_terms(&self, record: &[u8]) -> Vec<IndexTerm> {
        let mut terms = match RecordTerms::extract(self, record) {
            RecordTerms::OneField(terms) => terms,
            RecordTerms::SeveralFields(fields) => fields.list_row_terms(),
        };
        terms.iter_mut().filter(|term| term.exceeds_row()).for_each(|term| *term = term.to_row_term());
        terms.dedup();
        terms
    }

    fn find_change_terms(&self, operation: Operation, value: &[u8]) -> Option<Vec<IndexTerm>> {
        match operation {
            Operation::Patch | Operation::Increment if self.has_several_fields() => {
                (!self.iter_fields().any(|field| extraction::has_member(value, field))).then(Vec::new)
            }
            _ => Some(self.extract_terms(value)).filter(|terms| operation != Operation::Increment || terms.is_empty()),
        }
    }

    fn may_change_first_field(&self, operation: Operation, value: &[u8]) -> bool {
        operation == Operation::Put || self.iter_fields().take(1).any(|field| extraction::has_member(value, field))
    }

    fn find_matching_term(&self, record: &[u8], matcher: &TermMatcher) -> Option<IndexTerm> {
        RecordTerms::extract(self, record).find_row_term(matcher)
    }

    fn may_match_after(&self, operation: Operation, value: &[u8], matcher: &TermMatcher) -> bool {
        RecordTerms::extract(self, value).may_match_after(operation, matcher)
    }

    fn covers_condition(&self, matcher: &TermMatcher, other: &Self, other_matcher: &TermMatcher) -> bool {
        if self == other {
            return matcher.covers_matcher(other_matcher);
        }
        (&self.collection, Some(&*self.field), self.text) == (&other.collection, other.iter_fields().next(), other.text)
            && other_matcher.restrict_to_first_field().is_some_and(|first| matcher.covers_matcher(&first))
    }

    fn resolve_condition(&self, condition: &IndexCondition) -> Result<TermMatcher, InvalidOperand> {
        if self.has_several_fields() {
            return compound::resolve_condition(self, condition);
        }
        let range = resolve_range(condition, self.text, |json| {
            let value = serde_json::from_str::<&RawValue>(json).ok();
            let term = value.and_then(|value| IndexTerm::from_json(value.get(), self.text));
            term.ok_or_else(|| InvalidOperand::NotAScalar(json.into()))
        })?;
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
pub(crate) enum RecordTerms {
    OneField(Vec<IndexTerm>),
    SeveralFields(FieldTerms),
}

impl RecordTerms {
    pub fn extract(definition: &IndexDefinition, value: &[u8]) -> Self {
        match definition.has_several_fields() {
            false => Self::OneField(collect_field_terms(&definition.field, definition.text, value)),
            true => Self::SeveralFields(FieldTerms::extract(definition, value)),
        }
    }

    pub fn get_size(&self) -> usize {
        let measure_term = |term: &IndexTerm| size_of::<IndexTerm>() + term.0.len();
        match self {
            Self::OneField(terms) => terms.iter().map(measure_term).sum(),
            Self::SeveralFields(fields) => fields.iter_terms().map(measure_term).sum(),
        }
    }

    pub fn matches(&self, matcher: &TermMatcher) -> bool {
        self.find_row_term(matcher).is_some()
    }

    /// Returns whether `operation` with this value can make a record match that did not. Unlike
    /// [`IndexEvaluation::may_match_after`], it disregards moves among the matching rows.
    pub fn may_select_after(&self, operation: Operation, matcher: &TermMatcher) -> bool {
        self.may_match_after(operation, matcher)
            && !matches!(self, Self::SeveralFields(fields)
                if operation != Operation::Put && !fields.has_leading_field(matcher.field_ranges.len()))
    }

    fn may_match_after(&self, operation: Operation, matcher: &TermMatcher) -> bool {
        match (self, operation) {
            (_, Operation::Delete) => false,
            (_, Operation::Put) | (Self::OneField(_), Operation::Patch) => self.matches(matcher),
            (Self::OneField(terms), Operation::Increment) => !terms.is_empty(),
            (Self::SeveralFields(fields), _) => {
                fields.has_any_field() && fields.may_satisfy(operation, &matcher.field_ranges)
            }
        }
    }

    fn find_row_term(&self, matcher: &TermMatcher) -> Option<IndexTerm> {
        match self {
            Self::OneField(terms) => matcher.find_term(terms).map(IndexTerm::to_row_term),
            Self::SeveralFields(fields) => Some(fields.find_row_term(&matcher.field_ranges)?.to_row_term()),
        }
    }
}

/// Returns the other spelling of `raw_text`, folded for a `words` index, if it has one.
fn fold_expanded(raw_text: &str) -> Option<String> {
    let mut folded = String::new();
    text::append_folded(&text::expand_spelling(raw_text)?, true, &mut folded);
    Some(folded)
}

/// Returns the distinct whole terms of one field of `record`, in ascending order.
fn collect_field_terms(field: &str, matching: TextMatching, record: &[u8]) -> Vec<IndexTerm> {
    catch_panic(|| collect_terms(field, matching, record)).unwrap_or_default()
}

fn collect_terms(field: &str, matching: TextMatching, record: &[u8]) -> Vec<IndexTerm> {
    let mut terms = Vec::new();
    for scalar in extraction::find_field_values(record, field) {
        let Some(term) = IndexTerm::from_json(scalar.get(), matching) else { continue };
        if matching == TextMatching::Words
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

fn resolve_range(
    condition: &IndexCondition,
    matching: TextMatching,
    mut parse_operand: impl FnMut(&str) -> Result<IndexTerm, InvalidOperand>,
) -> Result<TermRange, InvalidOperand> {
    let (min, max) = match condition {
        IndexCondition::Prefix(prefix) => return Ok(IndexTerm::from_text(prefix, matching).into_prefix_range()),
        IndexCondition::Equal(value) => (Some(value.as_str()), Some(value.as_str())),
        IndexCondition::Range { min, max } => (min.as_deref(), max.as_deref()),
    };
    Ok(match (min.map(&mut parse_operand).transpose()?, max.map(parse_operand).transpose()?) {
        (Some(min), Some(max)) => min..max.into_successor(),
        (Some(min), None) => TermRange { end: min.get_type_range().end, start: min },
        (None, Some(max)) => max.get_type_range().start..max.into_successor(),
        (None, None) => IndexTerm::default().into_prefix_range(),
    })
}

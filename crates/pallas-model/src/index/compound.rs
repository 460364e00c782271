//! Indexes on several fields. A row's term is one term of each field, concatenated so that it sorts field by field.

use pallas_codec::entry::Operation;
use pallas_wire::index::{IndexCondition, IndexDefinition, IndexTerm, InvalidOperand};
use serde_json::value::RawValue;

use super::extraction::has_member;
use super::term::TermEncoding;
use super::{TermMatcher, TermRange, collect_field_terms, resolve_range};

/// Arrays in several fields multiply a record's rows. Above this total size, it has only the [`create_overflow_term`].
const MAX_ROW_BYTES: usize = 1 << 20;

/// Sorts behind every other term. Each query reads the records that have it.
pub(super) const OVERFLOW_TERM: &[u8] = &[u8::MAX];

pub(super) fn create_overflow_term() -> IndexTerm {
    IndexTerm(OVERFLOW_TERM.into())
}

/// For each field, the distinct terms that a JSON object has in it, ascending. `None` if it lacks the top-level member.
#[derive(Clone, Debug, Default)]
pub(crate) struct FieldTerms(Vec<Option<Vec<IndexTerm>>>);

impl FieldTerms {
    pub fn extract(definition: &IndexDefinition, value: &[u8]) -> Self {
        let extract_field = |field| {
            let terms = collect_field_terms(field, definition.text, value);
            (!terms.is_empty() || has_member(value, field)).then_some(terms)
        };
        Self(definition.iter_fields().filter(|_| !value.is_empty()).map(extract_field).collect())
    }

    pub fn iter_terms(&self) -> impl Iterator<Item = &IndexTerm> {
        self.0.iter().flatten().flatten()
    }

    /// Returns whether an edit with this value can change the rows of its record.
    pub fn has_any_field(&self) -> bool {
        self.0.iter().any(Option::is_some)
    }

    /// Returns the terms of the record's rows, in ascending order.
    pub fn list_row_terms(&self) -> Vec<IndexTerm> {
        if self.overflows() {
            return vec![create_overflow_term()];
        }
        let null_terms = [IndexTerm::create_null()];
        let mut rows = vec![IndexTerm::default(); usize::from(!self.0.is_empty())];
        for terms in self.iter_fields(&null_terms) {
            rows = rows.iter().flat_map(|row| terms.iter().map(|term| append_field(row.clone(), term))).collect();
        }
        rows
    }

    /// Returns the lowest of [`Self::list_row_terms`] whose first fields are in `field_ranges`.
    pub fn find_row_term(&self, field_ranges: &[TermRange]) -> Option<IndexTerm> {
        let (null_terms, mut row) = ([IndexTerm::create_null()], IndexTerm::default());
        for (index, terms) in self.iter_fields(&null_terms).enumerate() {
            let term = terms.iter().find(|term| field_ranges.get(index).is_none_or(|range| range.contains(term)))?;
            row = append_field(row, term);
        }
        (!self.0.is_empty()).then(|| if self.overflows() { create_overflow_term() } else { row })
    }

    /// Returns false if an edit with this value leaves a field of any record outside its range.
    pub fn may_satisfy(&self, operation: Operation, field_ranges: &[TermRange]) -> bool {
        let is_excluded = |(terms, range): (&Option<Vec<IndexTerm>>, &TermRange)| {
            terms.as_ref().is_some_and(|terms| !terms.is_empty() && !terms.iter().any(|term| range.contains(term)))
        };
        operation != Operation::Patch || !self.0.iter().zip(field_ranges).any(is_excluded)
    }

    /// Returns whether an edit with this value can change one of the first `field_count` fields.
    pub fn has_leading_field(&self, field_count: usize) -> bool {
        self.0.iter().take(field_count).any(Option::is_some)
    }

    /// Yields `null_terms` for a field without a term.
    fn iter_fields<'a>(&'a self, null_terms: &'a [IndexTerm]) -> impl Iterator<Item = &'a [IndexTerm]> {
        self.0.iter().map(move |terms| terms.as_deref().filter(|terms| !terms.is_empty()).unwrap_or(null_terms))
    }

    fn overflows(&self) -> bool {
        let (mut row_count, mut row_bytes) = (1usize, 0);
        for terms in self.0.iter().flatten() {
            row_count = row_count.saturating_mul(terms.len().max(1));
            row_bytes += terms.iter().map(|term| term.0.len()).max().unwrap_or(0);
        }
        row_count > 1 && row_count.saturating_mul(row_bytes) > MAX_ROW_BYTES
    }
}

/// Appends `bound`, which is a term or the end of a range. Bytes past the fixed part rise by one, which frees the byte 0.
fn append_bound(mut row: IndexTerm, bound: &IndexTerm) -> IndexTerm {
    let (fixed, text) = bound.0.split_at(bound.get_fixed_size());
    row.0.extend(fixed.iter().copied().chain(text.iter().map(|byte| byte.saturating_add(1))));
    row
}

/// Returns the rows that start with `prefix`, and whose next field is in `range`.
pub(super) fn append_range(prefix: IndexTerm, range: &TermRange) -> TermRange {
    append_bound(prefix.clone(), &range.start)..append_bound(prefix, &range.end)
}

fn append_field(row: IndexTerm, term: &IndexTerm) -> IndexTerm {
    append_bound(row, term).into_successor()
}

/// An operand is the value of the first field, or an array with those of the first fields. All but its last must be equal.
pub(super) fn resolve_condition(
    definition: &IndexDefinition,
    condition: &IndexCondition,
) -> Result<TermMatcher, InvalidOperand> {
    let mut leading_terms = None;
    let last_range = resolve_range(condition, definition.text, |json| {
        let mut terms = parse_operand(definition, json).ok_or_else(|| InvalidOperand::NotFieldValues {
            operand: json.into(),
            field_count: definition.iter_fields().count(),
        })?;
        let last_term = terms.pop().expect("an operand has a value");
        let is_consistent = leading_terms.replace(terms.clone()).is_none_or(|other| other == terms);
        is_consistent.then_some(last_term).ok_or(InvalidOperand::UnequalLeadingValues)
    })?;
    let leading_terms: Vec<IndexTerm> = leading_terms.unwrap_or_default();
    let prefix = leading_terms.iter().fold(IndexTerm::default(), append_field);
    let range = append_range(prefix, &last_range);
    let leading_ranges = leading_terms.into_iter().map(|term| term.clone()..term.into_successor());
    Ok(TermMatcher::from_fields(range, leading_ranges.chain([last_range]).collect()))
}

fn parse_operand(definition: &IndexDefinition, json: &str) -> Option<Vec<IndexTerm>> {
    let values: Vec<&RawValue> =
        serde_json::from_str(json).or_else(|_| serde_json::from_str(json).map(|value| vec![value])).ok()?;
    (1..=definition.iter_fields().count()).contains(&values.len()).then_some(())?;
    let parse_value = |value: &RawValue| match value.get() {
        "null" => Some(IndexTerm::create_null()),
        json => IndexTerm::from_json(json, definition.text),
    };
    values.into_iter().map(parse_value).collect()
}

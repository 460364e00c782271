//! Adds up records by group. The server and the device's offline queries share this code.

use std::collections::{BTreeMap, HashMap};

use pallas_wire::index::{IndexTerm, TextMatching};
use pallas_wire::query::{MAX_PAGE_BYTES, MAX_PAGE_ITEMS, QueryError};
use pallas_wire::totals::{Aggregation, GroupTotals};

use super::extraction::find_field_values;
use super::term::TermEncoding;
use crate::record::{Decimal, validate_field};

const MAX_SUM_FIELDS: usize = 8;
const NULL: &[u8] = b"null";

/// No JSON text contains it.
const VALUE_SEPARATOR: u8 = 0;

/// Appends the *cell* of `field` in `record`, which is all that [`Totals`] needs of that field.
pub fn append_cell(record: &[u8], field: &str, cell: &mut Vec<u8>) {
    let values = find_field_values(record, field).into_iter().map(|value| value.get().as_bytes());
    for (index, value) in values.filter(|&value| value != NULL).enumerate() {
        cell.extend((index > 0).then_some(VALUE_SEPARATOR));
        cell.extend_from_slice(if matches!(value[0], b'{' | b'[') { b"{}" } else { value });
    }
}

pub fn validate_aggregation(aggregation: &Aggregation) -> Result<(), QueryError> {
    if aggregation.sum_fields.len() > MAX_SUM_FIELDS {
        return Err(QueryError::Invalid(format!("a query sums at most {MAX_SUM_FIELDS} fields")));
    }
    iter_fields(aggregation).try_for_each(validate_field).map_err(QueryError::Invalid)
}

fn iter_fields(aggregation: &Aggregation) -> impl Iterator<Item = &str> {
    aggregation.sum_fields.iter().chain(&aggregation.group_by).map(String::as_str)
}

/// The totals of the records so far. They do not depend on the order of the records.
#[derive(Clone, Debug)]
pub struct Totals {
    aggregation: Aggregation,
    matching: TextMatching,
    groups: Vec<Group>,
    /// The indexes in `groups` by their terms, and by each spelling of their values.
    by_term: BTreeMap<IndexTerm, usize>,
    by_spelling: HashMap<Box<[u8]>, usize>,
    spelling_bytes: usize,
    /// Those of the record that is being added.
    group_indexes: Vec<usize>,
    /// The first limit that the records have exceeded.
    error: Option<String>,
}

#[derive(Clone, Debug)]
struct Group {
    key: Box<[u8]>,
    record_count: u64,
    sums: Vec<Decimal>,
    non_numeric_count: u64,
}

impl Totals {
    /// `matching` decides which strings form one group.
    pub fn new(aggregation: Aggregation, matching: TextMatching) -> Self {
        let (groups, by_term, by_spelling, spelling_bytes, group_indexes, error) = Default::default();
        let mut totals =
            Self { aggregation, matching, groups, by_term, by_spelling, spelling_bytes, group_indexes, error };
        if totals.aggregation.group_by.is_none() {
            totals.find_group(NULL);
        }
        totals
    }

    /// Yields the fields whose cells [`Self::add_cells`] takes.
    pub fn iter_fields(&self) -> impl Iterator<Item = &str> {
        iter_fields(&self.aggregation)
    }

    /// Returns whether [`Self::finish`] fails, whatever is added.
    pub fn has_failed(&self) -> bool {
        self.error.is_some()
    }

    pub fn add_record(&mut self, record: &[u8]) {
        let extract_cell = |field| {
            let mut cell = Vec::new();
            append_cell(record, field, &mut cell);
            cell
        };
        let cells = Vec::from_iter(self.iter_fields().map(extract_cell));
        self.add_cells(|field_index| &cells[field_index]);
    }

    /// Adds one record. `get_cell` takes an index in [`Self::iter_fields`].
    pub fn add_cells<'a>(&mut self, get_cell: impl Fn(usize) -> &'a [u8]) {
        let field_count = self.aggregation.sum_fields.len();
        let mut group_indexes = std::mem::take(&mut self.group_indexes);
        group_indexes.clear();
        if self.aggregation.group_by.is_some() {
            group_indexes.extend(get_cell(field_count).split(is_separator).filter_map(|value| self.find_group(value)));
            group_indexes.sort_unstable();
            group_indexes.dedup();
        } else {
            group_indexes.push(0);
        }
        for field_index in 0..field_count {
            let (sum, non_numeric_count) = sum_cell(get_cell(field_index));
            for &index in &group_indexes {
                self.add_to_sum(index, field_index, sum);
                self.groups[index].non_numeric_count += non_numeric_count;
            }
        }
        group_indexes.iter().for_each(|&index| self.groups[index].record_count += 1);
        self.group_indexes = group_indexes;
    }

    /// Adds the records of `other`, which has the same aggregation.
    pub fn merge_totals(&mut self, other: Self) {
        self.error = self.error.take().or(other.error);
        other.by_spelling.keys().for_each(|spelling| _ = self.find_group(spelling));
        for Group { key, record_count, sums, non_numeric_count } in other.groups {
            let Some(index) = self.find_group(&key) else { return };
            self.groups[index].record_count += record_count;
            self.groups[index].non_numeric_count += non_numeric_count;
            sums.into_iter().enumerate().for_each(|(field_index, sum)| self.add_to_sum(index, field_index, Some(sum)));
        }
    }

    /// Returns the groups in the order of an index on their values.
    pub fn finish(self) -> Result<Vec<GroupTotals>, QueryError> {
        let convert_group = |group: &Group| GroupTotals {
            key: String::from_utf8_lossy(&group.key).into(),
            record_count: group.record_count,
            sums: group.sums.iter().map(Decimal::to_string).collect(),
            non_numeric_count: group.non_numeric_count,
        };
        match self.error {
            None => Ok(self.by_term.values().map(|&index| convert_group(&self.groups[index])).collect()),
            Some(reason) => Err(QueryError::Invalid(reason)),
        }
    }

    /// Returns the index of the group of one value of a cell, or `None` if there are too many.
    fn find_group(&mut self, spelling: &[u8]) -> Option<usize> {
        if let Some(&index) = self.by_spelling.get(spelling) {
            return Some(index);
        }
        self.spelling_bytes += spelling.len();
        if self.by_spelling.len() >= MAX_PAGE_ITEMS as usize || self.spelling_bytes > MAX_PAGE_BYTES {
            self.error.get_or_insert_with(|| {
                format!("`group_by` has over {MAX_PAGE_ITEMS} values, or {MAX_PAGE_BYTES} bytes; narrow the condition")
            });
            return None;
        }
        let term = str::from_utf8(spelling).ok().and_then(|json| IndexTerm::from_json(json, self.matching));
        let key = if term.is_some() { spelling } else { NULL };
        let index = *self.by_term.entry(term.unwrap_or_else(IndexTerm::create_null)).or_insert(self.groups.len());
        match self.groups.get_mut(index) {
            Some(group) if *key < *group.key => group.key = key.into(),
            Some(_) => {}
            None => {
                let sums = vec![Decimal::default(); self.aggregation.sum_fields.len()];
                self.groups.push(Group { key: key.into(), record_count: 0, sums, non_numeric_count: 0 });
            }
        }
        // A key always has an entry, so that a merge finds its group without counting a further spelling.
        self.by_spelling.extend([(spelling.into(), index), (key.into(), index)]);
        Some(index)
    }

    /// `addend` is `None` if it has too many digits.
    fn add_to_sum(&mut self, group_index: usize, field_index: usize, addend: Option<Decimal>) {
        let sum = &mut self.groups[group_index].sums[field_index];
        match addend.and_then(|addend| sum.checked_add(addend)) {
            Some(result) => *sum = result,
            None => {
                let field = &self.aggregation.sum_fields[field_index];
                self.error.get_or_insert_with(|| format!("the exact sum of field {field:?} has over 38 digits"));
            }
        }
    }
}

fn is_separator(byte: &u8) -> bool {
    *byte == VALUE_SEPARATOR
}

/// Returns the sum of the numbers in `cell`, unless it has too many digits, and the count of its other values.
fn sum_cell(cell: &[u8]) -> (Option<Decimal>, u64) {
    let (mut sum, mut non_numeric_count) = (Some(Decimal::default()), 0);
    for value in cell.split(is_separator) {
        match value.first() {
            Some(b'-' | b'0'..=b'9') => sum = sum.and_then(|sum| sum.checked_add(Decimal::parse(value)?)),
            Some(_) => non_numeric_count += 1,
            None => {}
        }
    }
    (sum, non_numeric_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_totals(
        records: impl IntoIterator<Item = String>,
    ) -> Result<Vec<(String, u64, String, u64)>, QueryError> {
        let aggregation = Aggregation { group_by: Some("g".into()), sum_fields: vec!["n".into()] };
        let mut parts = [(); 2].map(|()| Totals::new(aggregation.clone(), TextMatching::Folded));
        records.into_iter().enumerate().for_each(|(index, record)| parts[index % 2].add_record(record.as_bytes()));
        let [mut totals, other] = parts;
        totals.merge_totals(other);
        let convert_group =
            |group: GroupTotals| (group.key, group.record_count, group.sums.concat(), group.non_numeric_count);
        Ok(totals.finish()?.into_iter().map(convert_group).collect())
    }

    #[test]
    fn equal_values_form_one_group_with_an_exact_sum() {
        let records = [
            r#"{"g": "é", "n": 0.10}"#,
            r#"{"g": ["E", "e", 3.0], "n": [0.2, "5", null]}"#,
            r#"{"g": 3, "n": 9007199254740993}"#,
            r#"{"g": {}, "n": -1e2}"#,
            r#"{"n": {"a": 1}}"#,
        ];
        let expected = [("null", 2, "-100", 1), ("3", 2, "9007199254740993.2", 1), (r#""E""#, 2, "0.30", 1)];
        let expected = expected.map(|(key, count, sum, other_count)| (key.into(), count, sum.into(), other_count));
        assert_eq!(compute_totals(records.map(String::from)).unwrap(), expected);
    }

    #[test]
    fn a_result_past_a_limit_is_refused() {
        let create_groups = |count| (0..count).map(|number| format!(r#"{{"g": {number}}}"#));
        assert_eq!(compute_totals(create_groups(MAX_PAGE_ITEMS)).unwrap().len(), MAX_PAGE_ITEMS as usize);
        assert!(compute_totals(create_groups(MAX_PAGE_ITEMS + 1)).is_err());
        for numbers in [["1e38", "1e38"], ["1e30", "1e-30"], ["1", "1e400"]] {
            assert!(compute_totals(numbers.map(|number| format!(r#"{{"n": {number}}}"#))).is_err(), "{numbers:?}");
        }
    }
}

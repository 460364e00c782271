//! The ids and indexed texts of the preloaded collections that subscriptions and searches list.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::json::parse_members;
use crate::workload::{Operation, TraceLine};

/// The field of a secondary index, as a dotted path.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IndexedField {
    pub collection: String,
    pub field: String,
}

/// The value of a record's indexed field.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Term {
    /// The field is missing, or holds no text.
    #[default]
    None,
    Text(Arc<str>),
    /// The model does not follow arrays.
    Unknown,
}

impl IndexedField {
    /// Returns the term that an effective write sets, or `None` if it leaves the term unchanged.
    pub fn extract_term(&self, op: Operation, value: Option<&str>) -> Option<Term> {
        let mut text = match (op, value) {
            (Operation::Put | Operation::Patch, Some(text)) => text,
            (Operation::Increment, _) => return None,
            _ => return Some(Term::None),
        };
        for name in self.field.split('.') {
            if !text.starts_with('{') {
                return Some(if text.starts_with('[') { Term::Unknown } else { Term::None });
            }
            match parse_members(text).swap_remove(name) {
                Some(std::borrow::Cow::Borrowed(member)) => text = member,
                _ => return (op == Operation::Put).then_some(Term::None),
            }
        }
        Some(match serde_json::from_str::<String>(text) {
            Ok(text) => Term::Text(text.into()),
            Err(_) if text.starts_with(['[', '"']) => Term::Unknown,
            Err(_) => Term::None,
        })
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Catalog {
    pub index: Option<IndexedField>,
    /// Includes the ids of deleted records.
    collections: BTreeMap<String, BTreeMap<Box<str>, Term>>,
}

impl Catalog {
    /// Returns an empty catalog of `collections` and of the collection of `index`.
    pub fn new(collections: impl IntoIterator<Item = String>, index: Option<IndexedField>) -> Self {
        let names = collections.into_iter().chain(index.iter().map(|index| index.collection.clone()));
        Self { collections: names.map(|name| (name, BTreeMap::new())).collect(), index }
    }

    pub fn find_index(&self, collection: &str) -> Option<&IndexedField> {
        self.index.as_ref().filter(|index| index.collection == collection)
    }

    pub(super) fn apply_lines(&mut self, lines: &[TraceLine<'_>]) {
        let extract_term =
            |line: &TraceLine| self.find_index(&line.collection)?.extract_term(line.op, line.get_value_text());
        let terms: Vec<_> = lines.par_iter().map(extract_term).collect();
        for (line, new_term) in lines.iter().zip(terms) {
            if let Some(records) = self.collections.get_mut(&*line.collection) {
                let term = records.entry(line.id.as_ref().into()).or_default();
                if let Some(new_term) = new_term {
                    *term = new_term;
                }
            }
        }
    }

    pub fn get_term(&self, collection: &str, id: &str) -> Term {
        self.collections.get(collection).and_then(|records| records.get(id)).cloned().unwrap_or_default()
    }

    /// Returns the records from `first_id` on, in the order of their ids.
    pub fn iterate_records<'a>(
        &'a self,
        collection: &str,
        first_id: &str,
    ) -> impl Iterator<Item = (&'a str, &'a Term)> + use<'a> {
        let range = (Bound::Included(first_id), Bound::Unbounded);
        let records = self.collections.get(collection).map(|records| records.range::<str, _>(range));
        records.into_iter().flatten().map(|(id, term)| (&**id, term))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_write_that_reaches_the_field_changes_the_term() {
        let index = IndexedField { collection: "c".into(), field: "name.family".into() };
        for (op, value, expected) in [
            (Operation::Put, r#"{"name":{"family":"\u00e9"}}"#, Some(Term::Text("é".into()))),
            (Operation::Put, r#"{"name":{}}"#, Some(Term::None)),
            (Operation::Put, r#"{"name":[{"family":"a"}]}"#, Some(Term::Unknown)),
            (Operation::Patch, r#"{"name":{"given":"a"}}"#, None),
            (Operation::Patch, r#"{"name":null}"#, Some(Term::None)),
            (Operation::Increment, r#"{"name":1}"#, None),
        ] {
            assert_eq!(index.extract_term(op, Some(value)), expected, "{op:?} {value}");
        }
    }
}

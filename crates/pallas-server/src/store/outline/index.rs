//! The candidates of one block for one secondary index. Each names a section instead of a record, which takes a tenth
//! of the space.

use std::ops::Range;

use itertools::Itertools;
use pallas_codec::hash::Hash;
use pallas_wire::index::IndexTerm;
use serde::{Deserialize, Serialize};

use super::strings::SortedStrings;

/// Its *rows* are pairs of a term and the index of a section, in ascending order.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct OutlineIndex {
    /// See [`crate::store::indexer::compute_index_id`].
    pub id: Hash,
    terms: SortedStrings,
    /// For each term, the number of rows up to its last.
    #[serde(with = "differences")]
    term_ends: Vec<u32>,
    sections: Vec<u32>,
}

impl OutlineIndex {
    pub fn new(id: Hash, rows: Vec<(IndexTerm, usize)>) -> Self {
        let mut index = Self { id, terms: SortedStrings::default(), term_ends: Vec::new(), sections: Vec::new() };
        let rows = rows.into_iter().sorted_unstable().dedup().collect_vec();
        for rows in rows.chunk_by(|left, right| left.0 == right.0) {
            index.terms.push_string(&rows[0].0.0);
            index.sections.extend(rows.iter().map(|&(_, section)| section as u32));
            index.term_ends.push(index.sections.len() as u32);
        }
        index
    }

    pub fn count_rows(&self) -> usize {
        self.sections.len()
    }

    pub fn get_row(&self, row_index: usize) -> (&[u8], usize) {
        let term_index = self.term_ends.partition_point(|&end| end as usize <= row_index);
        (self.terms.get_string(term_index), self.sections[row_index] as usize)
    }

    /// Returns the number of rows before (`term`, `section`).
    pub fn count_preceding_rows(&self, term: &IndexTerm, section: usize) -> usize {
        let [start, end] = [false, true].map(|is_inclusive| {
            let term_count =
                self.terms.count_leading_strings(|_, other| other < &term.0[..] || is_inclusive && other == term.0);
            term_count.checked_sub(1).map_or(0, |index| self.term_ends[index] as usize)
        });
        start + self.sections[Range { start, end }].partition_point(|&other| (other as usize) < section)
    }
}

/// Stores ascending integers as their differences.
mod differences {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(values: &[u32], serializer: S) -> Result<S::Ok, S::Error> {
        let previous_values = [&0].into_iter().chain(values);
        Vec::from_iter(values.iter().zip(previous_values).map(|(value, previous)| value - previous))
            .serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u32>, D::Error> {
        let (mut values, mut sum) = (Vec::<u32>::deserialize(deserializer)?, 0u32);
        for value in &mut values {
            sum = sum.saturating_add(*value);
            *value = sum;
        }
        Ok(values)
    }
}

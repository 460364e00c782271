//! Counts and sums over the matches of an index. From release 0.5.

use serde::{Deserialize, Serialize};

use crate::index::IndexCondition;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TotalsQuery {
    /// The name of the index.
    pub name: String,
    pub condition: IndexCondition,
    pub aggregation: Aggregation,
}

/// What to compute beside the count. Each field is a dotted path, on which an array contributes each of its elements.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aggregation {
    /// Values that the index would find equal form one group. Without a field, there is exactly one group.
    pub group_by: Option<String>,
    pub sum_fields: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupTotals {
    /// The JSON text of the group's value, in its bytewise lowest spelling. `null` for the records without one.
    pub key: String,
    pub record_count: u64,
    /// The exact decimal sum of each of [`Aggregation::sum_fields`].
    pub sums: Vec<String>,
    /// The values of those fields that the sums omit, because they are neither numbers nor null.
    pub non_numeric_count: u64,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::index::{IndexDefinition, TextMatching};
    use crate::query::{Query, QueryResult};

    #[test]
    fn a_query_and_its_result_keep_their_encoding() {
        let aggregation = Aggregation { group_by: Some("g".into()), sum_fields: vec!["n".into()] };
        let query = TotalsQuery { name: "i".into(), condition: IndexCondition::Equal("3".into()), aggregation };
        let group = GroupTotals { key: "7".into(), record_count: 2, sums: vec!["5".into()], non_numeric_count: 4 };
        let result =
            QueryResult::Totals(vec![group], IndexDefinition::from_fields("c", &["a", "b"], TextMatching::Exact));
        let encoded = postcard::to_stdvec(&(Query::Totals(query.into()), result)).unwrap();
        assert_eq!(encoded, b"\x0b\x01i\0\x013\x01\x01g\x01\x01n\x0a\x01\x017\x02\x01\x015\x04\x01c\x04a..b\x02");
    }
}

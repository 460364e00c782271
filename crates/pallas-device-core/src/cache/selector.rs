//! Which records a list, an index query or a subscription selects, and in which order.

use std::ops::Bound;

use bytes::Bytes;
use pallas_codec::entry::{Operation, RecordKey};
use pallas_model::index::IndexEvaluation;
use pallas_model::index::TermMatcher;
use pallas_wire::identity::Access;
use pallas_wire::index::{IndexCursor, IndexDefinition, IndexTerm};
use pallas_wire::query::{QueryError, Selection, SortOrder};
use serde::{Deserialize, Serialize};

use super::entry::{CacheEntry, RecordWrite};

/// A [`Selection`] whose index definition is known.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Selector {
    Prefix { collection: String, prefix: String },
    Index { definition: IndexDefinition, matcher: TermMatcher },
}

impl Selector {
    /// `definition` is that of the index of `selection`.
    pub fn new(selection: Selection, definition: Option<IndexDefinition>) -> Result<Self, QueryError> {
        Ok(match selection {
            Selection::Prefix { collection, prefix } => Self::Prefix { collection, prefix },
            Selection::Index { name, condition } => {
                let definition = definition.ok_or(QueryError::UnknownIndex(name))?;
                Self::Index { matcher: definition.resolve_condition(&condition)?, definition }
            }
        })
    }

    pub fn collection(&self) -> &str {
        match self {
            Self::Prefix { collection, .. } => collection,
            Self::Index { definition, .. } => &definition.collection,
        }
    }

    pub fn index(&self) -> Option<&IndexDefinition> {
        if let Self::Index { definition, .. } = self { Some(definition) } else { None }
    }

    pub fn create_key(&self, id: &str) -> RecordKey {
        RecordKey { collection: self.collection().into(), id: id.into() }
    }

    /// Returns the row under which a query lists `entry`, or `None` if it is not selected. A prefix has empty terms.
    pub fn find_row(&self, entry: &CacheEntry) -> Option<IndexCursor> {
        let value = entry.state.value().filter(|_| entry.key.collection == self.collection())?;
        let term = match self {
            Self::Prefix { .. } => self.covers_key(&entry.key).then(IndexTerm::default),
            Self::Index { definition, matcher } => definition.find_matching_term(value, matcher),
        };
        Some(IndexCursor { term: term?, id: entry.key.id.clone() })
    }

    /// Returns whether a write can move the record under `key` into the selection.
    pub fn may_select_after(&self, key: &RecordKey, operation: Operation, value: &Bytes) -> bool {
        match self {
            Self::Prefix { .. } => operation == Operation::Put && self.covers_key(key),
            Self::Index { definition, matcher } => {
                key.collection == definition.collection && definition.may_match_after(operation, value, matcher)
            }
        }
    }

    /// Returns whether `writes` can move their record into the selection, with a result that depends on its state.
    pub fn may_select_by_edits(&self, writes: &[RecordWrite]) -> bool {
        // A `put` after an edit in the same batch fails with it.
        let mut changes = writes
            .iter()
            .flat_map(|write| write.list_changes().skip_while(|change| change.operation == Operation::Put));
        !writes.iter().any(RecordWrite::replaces_any_state)
            && changes.any(|change| self.may_select_after(&change.key, change.operation, &change.value))
    }

    /// Returns whether any of `writes` can move their record into the selection.
    pub fn may_select_by_writes(&self, writes: &[RecordWrite]) -> bool {
        let mut changes = writes.iter().flat_map(RecordWrite::list_changes);
        changes.any(|change| self.may_select_after(&change.key, change.operation, &change.value))
    }

    pub fn is_readable(&self, access: &Access) -> bool {
        access.can_read_key(&self.create_key(if let Self::Prefix { prefix, .. } = self { prefix } else { "" }))
    }

    /// Returns the `next` of a page that ends with `row`.
    pub fn format_cursor(&self, row: IndexCursor) -> String {
        if self.index().is_some() { row.to_string() } else { row.id }
    }

    /// Returns whether the record under `key` is selected whatever its value.
    pub fn covers_key(&self, key: &RecordKey) -> bool {
        matches!(self, Self::Prefix { collection, prefix } if key.collection == *collection && key.id.starts_with(prefix))
    }

    /// Returns false only if no record can be in both selections.
    pub fn may_overlap(&self, other: &Self) -> bool {
        self.collection() == other.collection()
            && (self.index().or(other.index()).is_some() || self.covers_selector(other) || other.covers_selector(self))
    }

    /// Returns whether every record of `other` is selected.
    pub fn covers_selector(&self, other: &Self) -> bool {
        self.collection() == other.collection()
            && match (self, other) {
                (Self::Prefix { prefix, .. }, Self::Prefix { prefix: other, .. }) => other.starts_with(prefix),
                (Self::Prefix { prefix, .. }, Self::Index { .. }) => prefix.is_empty(),
                (Self::Index { definition, matcher }, Self::Index { definition: other, matcher: other_matcher }) => {
                    definition.covers_condition(matcher, other, other_matcher)
                }
                (Self::Index { .. }, Self::Prefix { .. }) => false,
            }
    }
}

/// The rows of a selection that one page covers.
#[derive(Clone, Debug)]
pub struct PageRange {
    pub selector: Selector,
    pub order: SortOrder,
    /// The row before the first.
    pub after: Option<IndexCursor>,
    pub last: Option<IndexCursor>,
}

pub(super) type Interval = (Bound<IndexCursor>, Bound<IndexCursor>);

impl PageRange {
    /// Returns the range of all rows of `selector`.
    pub fn from_selector(selector: Selector) -> Self {
        Self { selector, order: SortOrder::Ascending, after: None, last: None }
    }

    /// Returns the first row past `previous`, of a sorted set from which `scan_rows` yields those in an interval.
    pub fn find_next_row<Rows: DoubleEndedIterator<Item = IndexCursor>>(
        &self,
        previous: Option<&IndexCursor>,
        scan_rows: impl Fn(Interval) -> Rows,
    ) -> Option<IndexCursor> {
        let mut scans = self.list_intervals(previous.or(self.after.as_ref())).into_iter().map(scan_rows);
        let row =
            scans.find_map(|mut rows| if self.order == SortOrder::Ascending { rows.next() } else { rows.next_back() });
        row.filter(|row| !self.is_past_end(row))
    }

    /// Returns the row of `entry` if it is in the range.
    pub fn find_row(&self, entry: &CacheEntry) -> Option<IndexCursor> {
        self.selector.find_row(entry).filter(|row| self.is_within_bounds(row))
    }

    /// Returns whether the record under `key` is in the range whatever its value.
    pub fn covers_key(&self, key: &RecordKey) -> bool {
        self.selector.covers_key(key) && self.is_within_bounds(&create_id_row(key.id.clone()))
    }

    fn is_within_bounds(&self, row: &IndexCursor) -> bool {
        self.after.as_ref().is_none_or(|after| self.order.compare(row, after).is_gt()) && !self.is_past_end(row)
    }

    pub(super) fn is_past_end(&self, row: &IndexCursor) -> bool {
        self.last.as_ref().is_some_and(|last| self.order.compare(row, last).is_gt())
    }

    /// Returns the intervals that hold the selection's rows past `after`, in `order`. None of them is inverted.
    pub(super) fn list_intervals(&self, after: Option<&IndexCursor>) -> Vec<Interval> {
        let create_term_row = |term: &IndexTerm| IndexCursor { term: term.clone(), id: String::new() };
        let mut ranges = match &self.selector {
            Selector::Prefix { prefix, .. } => {
                vec![(create_id_row(prefix.clone()), create_id_row(pallas_model::record::get_prefix_end(prefix)))]
            }
            Selector::Index { matcher, .. } => matcher
                .get_ranges()
                .iter()
                .map(|range| (create_term_row(&range.start), create_term_row(&range.end)))
                .collect(),
        };
        ranges.sort_by(|left, right| self.order.compare(left, right));
        let clip_range = |(start, end): (IndexCursor, IndexCursor)| match (after.cloned(), self.order) {
            (Some(after), SortOrder::Ascending) if after >= start => {
                (after < end).then_some((Bound::Excluded(after), Bound::Excluded(end)))
            }
            (Some(after), SortOrder::Descending) if after < end => {
                (start < after).then_some((Bound::Included(start), Bound::Excluded(after)))
            }
            _ => (start < end).then_some((Bound::Included(start), Bound::Excluded(end))),
        };
        ranges.into_iter().filter_map(clip_range).collect()
    }
}

/// Returns the row of `id` in a list by id.
pub fn create_id_row(id: String) -> IndexCursor {
    IndexCursor { id, term: IndexTerm::default() }
}

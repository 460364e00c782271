//! Lazy, fallible streams of rows.

use itertools::Itertools;
use pallas_wire::query::SortOrder;

use super::error::Result;

pub(super) type Rows<'a, T> = Box<dyn Iterator<Item = Result<T>> + Send + 'a>;

/// Turns a failure to start a scan into the scan's only item.
pub(super) fn flatten_rows<'a, T: Send + 'a>(rows: Result<impl Iterator<Item = Result<T>> + Send + 'a>) -> Rows<'a, T> {
    match rows {
        Ok(rows) => Box::new(rows),
        Err(error) => Box::new(std::iter::once(Err(error))),
    }
}

/// Merges sorted streams. An error is yielded before any further row.
pub(super) fn merge_rows<'a, T: Send + 'a>(
    sources: impl IntoIterator<Item = Rows<'a, T>>,
    is_before: fn(&T, &T) -> bool,
) -> Rows<'a, T> {
    // A merge reads one row ahead, which can cost a page read.
    sources.into_iter().exactly_one().unwrap_or_else(|sources| {
        Box::new(sources.kmerge_by(move |left, right| match (left, right) {
            (Ok(left), Ok(right)) => is_before(left, right),
            _ => left.is_err(),
        }))
    })
}

/// Ends `rows` before the first row that fails `predicate`. Errors pass.
pub(super) fn take_rows_while<'a, T: 'a>(rows: Rows<'a, T>, predicate: impl Fn(&T) -> bool + Send + 'a) -> Rows<'a, T> {
    Box::new(rows.take_while(move |row| row.as_ref().map_or(true, &predicate)))
}

/// Merges streams that are in `order`, and yields equal rows once.
pub(super) fn merge_distinct_rows<'a, T: Ord + Send + 'a>(
    sources: impl IntoIterator<Item = Rows<'a, T>>,
    order: SortOrder,
) -> Rows<'a, T> {
    let rows = merge_rows(sources, if order == SortOrder::Ascending { T::lt } else { T::gt });
    Box::new(rows.dedup_by(|left, right| matches!((left, right), (Ok(left), Ok(right)) if left == right)))
}

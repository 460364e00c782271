//! Counts and sums the matches of an index, from one state of the log.

use pallas_wire::identity::Access;
use pallas_wire::index::IndexCursor;
use pallas_wire::query::{QueryError, QueryResult, SortOrder};
use pallas_wire::totals::TotalsQuery;

use super::{QuerySource, create_key, read_current, resolve_index};
use crate::index::{IndexEvaluation, Totals, validate_aggregation};

/// Bounds the time and memory of one query.
const MAX_ROW_COUNT: usize = 4_000_000;

pub(super) fn compute_totals<S: QuerySource + ?Sized>(
    source: &S,
    TotalsQuery { name, condition, aggregation }: &TotalsQuery,
    access: &Access,
) -> Result<Result<QueryResult, QueryError>, S::Error> {
    let (definition, matcher) =
        match validate_aggregation(aggregation).and(resolve_index(source.find_index(name)?, name, condition)) {
            Ok(index) => index,
            Err(error) => return Ok(Err(error)),
        };
    // The server refuses this result by its definition. An exceeded limit would reveal something about the records.
    if !access.can_read(&definition.collection) {
        return Ok(Ok(QueryResult::Totals(Vec::new(), definition)));
    }
    let mut ids = Vec::new();
    for range in matcher.get_ranges() {
        let start = IndexCursor { term: range.start.clone(), id: String::new() };
        let Some(rows) = source.scan_index(name, start, SortOrder::Ascending) else {
            return Ok(Err(QueryError::IndexBuilding(name.clone())));
        };
        for row in rows.take_while(|row| row.as_ref().map_or(true, |row| range.contains(&row.term))) {
            if ids.len() == MAX_ROW_COUNT {
                let reason = format!("the condition selects over {MAX_ROW_COUNT} rows of the index; narrow it");
                return Ok(Err(QueryError::Invalid(reason)));
            }
            ids.push(row?.id);
        }
    }
    // Records with neighbouring ids share a page of the store.
    ids.sort_unstable();
    ids.dedup();
    let mut totals = Totals::new(aggregation.clone(), definition.text);
    let parts = source.map_id_chunks(&ids, |source, ids| {
        let mut part = totals.clone();
        for id in ids {
            if part.has_failed() {
                break;
            }
            let record = read_current(source, &create_key(&definition.collection, id))?;
            let record = record.filter(|record| definition.find_matching_term(&record.value, &matcher).is_some());
            record.into_iter().for_each(|record| part.add_record(&record.value));
        }
        Ok(part)
    })?;
    parts.into_iter().for_each(|part| totals.merge_totals(part));
    Ok(totals.finish().map(|groups| QueryResult::Totals(groups, definition)))
}

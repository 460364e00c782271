//! Answers queries from one view.

use std::collections::HashSet;

use itertools::Itertools;
use pallas_codec::entry::{LogEntry, Operation, RecordKey, WritePosition};
use pallas_wire::identity::Access;
use pallas_wire::index::{IndexCondition, IndexCursor, TermRange};
use pallas_wire::query::{ChangeFilter, Query, QueryError, QueryResult, Record, RecordUpdate, Selection};
use pallas_wire::record::RESOLVED_CONFLICT_COLLECTION;

use super::block::Feed;
use super::error::{Result, StoreError};
use super::get_next_position;
use super::index::Index;
use super::layer::Order;
use super::pagination::collect_page;
use super::rows::{Rows, merge_distinct_rows, take_rows_while};
use super::view::View;

#[derive(Debug, thiserror::Error)]
pub(super) enum QueryFailure {
    /// Goes to the reader.
    #[error(transparent)]
    Refused(#[from] QueryError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

type Response = Result<QueryResult, QueryFailure>;

/// Returns whether `access` covers the collection that `query` names. The result of any other query is filtered.
pub(super) fn is_query_permitted(view: &View, query: &Query, access: &Access) -> bool {
    let can_read_prefix = |collection: &str, id_prefix: &str| {
        access.can_read_key(&RecordKey { collection: collection.to_owned(), id: id_prefix.to_owned() })
    };
    match query {
        Query::Position | Query::Receipt(_) | Query::Collections { .. } => true,
        Query::Get { key } | Query::History { key, .. } => access.can_read_key(key),
        Query::List { collection, prefix, .. }
        | Query::Updates { selection: Selection::Prefix { collection, prefix }, .. } => {
            can_read_prefix(collection, prefix)
        }
        Query::Changes { filter, .. } | Query::Conflicts { filter, .. } => {
            filter.collection.as_ref().is_none_or(|collection| can_read_prefix(collection, &filter.id_prefix))
        }
        Query::Index { name, .. } | Query::Updates { selection: Selection::Index { name, .. }, .. } => {
            view.indexes.get(name).is_none_or(|index| access.can_read(&index.definition.collection))
        }
    }
}

/// `query` must have passed [`is_query_permitted`].
pub(super) fn execute_query(view: &View, query: &Query, access: &Access) -> Response {
    let is_visible = |filter: &ChangeFilter, key: &RecordKey| filter.matches_key(key) && access.can_read_key(key);
    match query {
        Query::Position => Ok(QueryResult::Position),
        Query::Receipt(write_id) => Ok(QueryResult::Receipt(view.find_receipt(*write_id)?)),
        Query::Get { key } => Ok(QueryResult::Record(read_record(view, key, view.get_position())?)),
        Query::List { collection, prefix, after, limit, as_of } => {
            let first_id = after.as_deref().map(get_next_text).unwrap_or_default().max(prefix.clone());
            let start = RecordKey { collection: collection.clone(), id: first_id };
            list_records(view, start, prefix, *limit, as_of.unwrap_or(view.get_position()))
        }
        Query::History { key, after, limit } => {
            let entries = view.scan_versions(key, get_next_position(*after)..=view.get_position(), Order::OldestFirst);
            list_entries(entries, *limit, |_| Ok(true))
        }
        Query::Changes { filter, after, limit } => {
            list_entries(view.scan_changes(Feed::All, filter, *after), *limit, |entry| {
                Ok(is_visible(filter, &entry.key))
            })
        }
        Query::Conflicts { filter, after, limit } => {
            let is_listed = |entry: &LogEntry| Ok(is_visible(filter, &entry.key) && !is_resolved(view, entry)?);
            list_entries(view.scan_changes(Feed::Conflicts, filter, *after), *limit, is_listed)
        }
        Query::Index { name, condition, after, limit } => list_matches(view, name, condition, after.as_ref(), *limit),
        Query::Updates { selection, after, limit } => list_updates(view, selection, *after, *limit),
        Query::Collections { after, limit } => {
            list_collections(view, after.as_deref().unwrap_or_default(), *limit, access)
        }
    }
}

/// Returns the lowest string above `text`.
fn get_next_text(text: &str) -> String {
    format!("{text}\0")
}

fn read_record(view: &View, key: &RecordKey, as_of: WritePosition) -> Result<Option<Record>> {
    let state = view.read_state_at(key, as_of)?;
    Ok(state.map(|state| Record { id: key.id.clone(), value: state.value, version: state.version }))
}

fn is_resolved(view: &View, conflict: &LogEntry) -> Result<bool> {
    let key = RecordKey { collection: RESOLVED_CONFLICT_COLLECTION.to_owned(), id: conflict.position.0.to_string() };
    Ok(view.read_state(&key)?.is_some())
}

fn list_records(view: &View, start: RecordKey, prefix: &str, limit: u32, as_of: WritePosition) -> Response {
    if as_of > view.get_position() {
        let reason = format!("position {} is beyond the last saved position, {}", as_of.0, view.get_position().0);
        return Err(QueryError::Invalid(reason).into());
    }
    let keys = take_rows_while(view.scan_collection_keys(start), |key| key.id.starts_with(prefix));
    let page = collect_page(keys, limit, |key| read_record(view, &key, as_of).map(|record| (key.id, record)))?;
    Ok(QueryResult::Records(page))
}

fn list_entries(entries: Rows<'_, LogEntry>, limit: u32, is_listed: impl Fn(&LogEntry) -> Result<bool>) -> Response {
    let page = collect_page(entries, limit, |entry| Ok((entry.position, is_listed(&entry)?.then_some(entry))))?;
    Ok(QueryResult::Entries(page))
}

fn list_collections(view: &View, after: &str, limit: u32, access: &Access) -> Response {
    let find_next = |previous: &str| {
        let start = RecordKey { collection: get_next_text(previous), id: String::new() };
        view.scan_keys(&start).map_ok(|key| key.collection).next()
    };
    let collections = std::iter::successors(find_next(after), |previous| find_next(previous.as_ref().ok()?));
    let readable = collections.filter_ok(|name| access.can_read(name));
    Ok(QueryResult::Collections(collect_page(Box::new(readable), limit, |name| Ok((name.clone(), Some(name))))?))
}

fn resolve_index<'a>(
    view: &'a View,
    name: &str,
    condition: &IndexCondition,
) -> Result<(&'a Index, TermRange), QueryError> {
    let index = view.indexes.get(name).ok_or_else(|| QueryError::UnknownIndex(name.to_owned()))?;
    Ok((index, index.definition.resolve_condition(condition)?))
}

fn list_matches(
    view: &View,
    name: &str,
    condition: &IndexCondition,
    after: Option<&IndexCursor>,
    limit: u32,
) -> Response {
    let (Index { definition, tail_candidates }, terms) = resolve_index(view, name, condition)?;
    let runs = view.get_index_runs(definition).ok_or_else(|| QueryError::IndexBuilding(name.to_owned()))?;
    let resume_cursor = after.map(|after| IndexCursor { term: after.term.clone(), id: get_next_text(&after.id) });
    let start = resume_cursor.unwrap_or_default().max(IndexCursor { term: terms.start.clone(), id: String::new() });

    let tail_source: Rows<'_, _> = Box::new(tail_candidates.range(start.clone()..).cloned().map(Ok));
    let sources = runs.iter().flat_map(|runs| runs.iter()).map(|run| run.scan_forward(start.clone()));
    let candidates = merge_distinct_rows(sources.chain([tail_source]));
    let candidates = take_rows_while(candidates, |candidate| candidate.term < terms.end);
    let page = collect_page(candidates, limit, |candidate| {
        let key = RecordKey { collection: definition.collection.clone(), id: candidate.id.clone() };
        let record = read_record(view, &key, view.get_position())?
            .filter(|record| definition.find_matching_term(&record.value, &terms).as_ref() == Some(&candidate.term));
        Ok((candidate, record))
    })?;
    Ok(QueryResult::Matches(page, definition.collection.clone()))
}

fn list_updates(view: &View, selection: &Selection, after: WritePosition, limit: u32) -> Response {
    let (collection, id_prefix, index) = match selection {
        Selection::Prefix { collection, prefix } => (collection, prefix.clone(), None),
        Selection::Index { name, condition } => {
            let (index, terms) = resolve_index(view, name, condition)?;
            (&index.definition.collection, String::new(), Some((&index.definition, terms)))
        }
    };
    let is_selected = |value: &[u8]| {
        index.as_ref().is_none_or(|(definition, terms)| definition.find_matching_term(value, terms).is_some())
    };
    // An earlier page delivered the state at its own, later position. The subscriber may therefore hold the record
    // because of its state at `after`, or because of any entry since.
    let may_be_held = |entry: &LogEntry| -> Result<bool> {
        let increments_field = entry.operation == Operation::Increment
            && index.as_ref().is_some_and(|(definition, _)| !definition.extract_terms(&entry.value).is_empty());
        Ok(increments_field
            || is_selected(&entry.value)
            || view.read_state_at(&entry.key, after)?.is_some_and(|state| is_selected(&state.value)))
    };

    let filter = ChangeFilter { collection: Some(collection.clone()), id_prefix };
    let mut reported_ids = HashSet::new();
    let page = collect_page(view.scan_changes(Feed::All, &filter, after), limit, |entry| {
        if !filter.matches_key(&entry.key) || !entry.outcome.is_effective() || reported_ids.contains(&entry.key.id) {
            return Ok((entry.position, None));
        }
        let update = match read_record(view, &entry.key, view.get_position())? {
            Some(record) if is_selected(&record.value) => RecordUpdate::Selected(record),
            _ if may_be_held(&entry)? => RecordUpdate::Removed { id: entry.key.id.clone() },
            _ => return Ok((entry.position, None)),
        };
        reported_ids.insert(entry.key.id);
        Ok((entry.position, Some(update)))
    })?;
    Ok(QueryResult::Updates(page))
}

//! Answers queries from one state of the log. The server's store and the simulator share this code.

mod memory_log;
mod pagination;

use std::collections::HashMap;

use pallas_codec::entry::{LogEntry, RecordKey, WriteId, WritePosition};

pub use self::memory_log::answer_from_log;
use self::pagination::collect_page;
use crate::erasure::ErasureIndex;
use crate::index::IndexEvaluation;
use crate::index::{TermEncoding, TermMatcher, TermRange};
use crate::record::parse_index_definition;
use crate::record::{LogReader, get_prefix_end};
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::{ATTACHMENT_COLLECTION, INDEX_COLLECTION, RESOLVED_CONFLICT_COLLECTION};
use pallas_wire::identity::Access;
use pallas_wire::index::{IndexCondition, IndexCursor, IndexDefinition};
use pallas_wire::query::{
    ChangeFilter, Conflict, Query, QueryError, QueryResult, Record, RecordUpdate, Selection, SortOrder,
};
use pallas_wire::write::Receipt;

/// A lazy, fallible stream.
pub type Rows<'a, T, E> = Box<dyn Iterator<Item = Result<T, E>> + 'a>;

/// The scans that queries are built from. Every `start` is inclusive, and every `after` exclusive.
///
/// They yield what is stored, which may include erased values.
pub trait QuerySource: LogReader {
    fn get_erasures(&self) -> ErasureIndex;

    fn find_receipt(&self, write_id: WriteId) -> Result<Option<Receipt>, Self::Error>;

    /// Yields each key that has an entry, from `start` on in `order`.
    fn scan_keys(&self, start: RecordKey, order: SortOrder) -> Rows<'_, RecordKey, Self::Error>;

    fn scan_history<'a>(&'a self, key: &'a RecordKey, after: WritePosition) -> Rows<'a, LogEntry, Self::Error>;

    /// Yields entries in commit order. It may omit those that `filter` does not match.
    fn scan_changes<'a>(&'a self, filter: &'a ChangeFilter, after: WritePosition) -> Rows<'a, LogEntry, Self::Error>;

    /// As [`Self::scan_changes`], for the entries whose outcome is not `applied`.
    fn scan_conflicts<'a>(&'a self, filter: &'a ChangeFilter, after: WritePosition) -> Rows<'a, LogEntry, Self::Error>;

    /// Returns a running total of the data that this thread's reads have decoded or replayed, in raw bytes.
    fn get_decoded_bytes(&self) -> u64 {
        0
    }

    fn find_index(&self, name: &str) -> Result<Option<IndexDefinition>, Self::Error> {
        let record = read_current(self, &create_key(INDEX_COLLECTION, name))?;
        Ok(record.and_then(|record| parse_index_definition(&record.value).ok()))
    }

    /// Yields distinct rows of index `name` from `start` on in `order`: all current ones, and any outdated ones.
    /// Returns `None` while the index is being built.
    fn scan_index(
        &self,
        name: &str,
        start: IndexCursor,
        order: SortOrder,
    ) -> Option<Rows<'_, IndexCursor, Self::Error>>;
}

/// Runs `query`. One that spans collections omits those that `access` may not read, so that its pages stay full.
pub fn execute_query<S: QuerySource + ?Sized>(
    source: &S,
    query: &Query,
    access: &Access,
) -> Result<Result<QueryResult, QueryError>, S::Error> {
    let is_visible = |filter: &ChangeFilter, key: &RecordKey| filter.matches_key(key) && access.can_read_key(key);
    let erasures = source.get_erasures();
    Ok(Ok(match *query {
        Query::Position => QueryResult::Position,
        Query::Receipt(write_id) => QueryResult::Receipt(source.find_receipt(write_id)?),
        Query::Get { ref key } => QueryResult::Record(read_current(source, key)?),
        Query::List { ref collection, ref prefix, ref after, limit, order, as_of } => {
            let (last, as_of) = (source.get_last_position(), as_of.unwrap_or(source.get_last_position()));
            if as_of > last {
                let reason = format!("position {} is beyond the last saved position, {}", as_of.0, last.0);
                return Ok(Err(QueryError::Invalid(reason)));
            }
            let keys = scan_prefix(source, collection, prefix, after.as_deref(), order);
            let read_row = |key: RecordKey| read_record(source, &key, as_of).map(|record| (key.id, record));
            QueryResult::Records(collect_page(source, keys, limit, read_row)?)
        }
        Query::History { ref key, after, limit } => {
            let entries = source.scan_history(key, after);
            let read_row = |entry: LogEntry| Ok((entry.position, Some(erasures.mask_entry(entry))));
            QueryResult::Entries(collect_page(source, entries, limit, read_row)?)
        }
        Query::Changes { ref filter, after, limit } => {
            let read_row = |entry: LogEntry| {
                Ok((entry.position, is_visible(filter, &entry.key).then(|| erasures.mask_entry(entry))))
            };
            QueryResult::Entries(collect_page(source, source.scan_changes(filter, after), limit, read_row)?)
        }
        Query::Conflicts { ref filter, after, limit } => {
            QueryResult::Conflicts(collect_page(source, source.scan_conflicts(filter, after), limit, |entry| {
                let entry = erasures.mask_entry(entry);
                Ok((entry.position, if is_visible(filter, &entry.key) { read_conflict(source, entry)? } else { None }))
            })?)
        }
        Query::Index { ref name, ref condition, ref after, limit, order } => {
            return match resolve_index(source.find_index(name)?, name, condition) {
                Ok(index) => list_matches(source, name, index, after.as_ref(), limit, order),
                Err(error) => Ok(Err(error)),
            };
        }
        Query::Updates { selection: Selection::Prefix { ref collection, ref prefix }, after, limit } => {
            list_updates(source, collection, prefix, None, after, limit)?
        }
        Query::Updates { selection: Selection::Index { ref name, ref condition }, after, limit } => {
            match resolve_index(source.find_index(name)?, name, condition) {
                Ok(index) => list_updates(source, &index.0.collection, "", Some(&index), after, limit)?,
                Err(error) => return Ok(Err(error)),
            }
        }
        Query::Collections { ref after, limit } => {
            let names = scan_collections(source, after.as_deref().unwrap_or_default());
            let readable = names.filter(|name| name.as_ref().map_or(true, |name| access.can_read(name)));
            QueryResult::Collections(collect_page(source, readable, limit, |name| Ok((name.clone(), Some(name))))?)
        }
    }))
}

type ResolvedIndex = (IndexDefinition, TermMatcher);

fn create_key(collection: &str, id: &str) -> RecordKey {
    RecordKey { collection: collection.to_owned(), id: id.to_owned() }
}

fn read_current<S: QuerySource + ?Sized>(source: &S, key: &RecordKey) -> Result<Option<Record>, S::Error> {
    read_record(source, key, source.get_last_position())
}

fn read_record<S: QuerySource + ?Sized>(
    source: &S,
    key: &RecordKey,
    as_of: WritePosition,
) -> Result<Option<Record>, S::Error> {
    let erasures = (as_of < source.get_last_position()).then(|| source.get_erasures());
    if erasures.as_ref().and_then(|erasures| erasures.find_erasure(key)).is_some_and(|erasure| as_of < erasure.position)
    {
        return Ok(None);
    }
    let state = source.read_key_state(key, as_of)?;
    let is_erased = erasures.is_some_and(|erasures| {
        erasures.is_erased_alone(state.get_base_position()) || erasures.is_erased_alone(state.get_version())
    });
    let Some(state) = state.to_record().filter(|_| !is_erased) else { return Ok(None) };
    if key.collection == ATTACHMENT_COLLECTION
        && let Some(attachment) = Attachment::parse(key, &state.value)
        && is_attachment_removed(source, &attachment, state.version, as_of)?
    {
        return Ok(None);
    }
    Ok(Some(Record { id: key.id.clone(), value: state.value, version: state.version }))
}

/// Returns whether the upload of `attachment` is erased, or its record is deleted, or was erased after `version`.
fn is_attachment_removed<S: QuerySource + ?Sized>(
    source: &S,
    attachment: &Attachment,
    version: WritePosition,
    as_of: WritePosition,
) -> Result<bool, S::Error> {
    let (erasures, record_key) = (source.get_erasures(), attachment.key.create_record_key());
    Ok(erasures.find_erasure(&attachment.create_progress_key()).is_some()
        || erasures.is_erased(&record_key, version)
        || source.read_key_state(&record_key, as_of)?.get_deletion_position().is_some())
}

/// Returns `None` if `entry` is resolved, or is the marker of a resolution that failed.
fn read_conflict<S: QuerySource + ?Sized>(source: &S, entry: LogEntry) -> Result<Option<Conflict>, S::Error> {
    let marker_key = create_key(RESOLVED_CONFLICT_COLLECTION, &entry.position.0.to_string());
    if entry.key.collection == RESOLVED_CONFLICT_COLLECTION || read_current(source, &marker_key)?.is_some() {
        return Ok(None);
    }
    Ok(Some(Conflict { previous: read_record(source, &entry.key, WritePosition(entry.position.0 - 1))?, entry }))
}

fn scan_prefix<'a, S: QuerySource + ?Sized>(
    source: &'a S,
    collection: &'a str,
    prefix: &'a str,
    after: Option<&'a str>,
    order: SortOrder,
) -> impl Iterator<Item = Result<RecordKey, S::Error>> {
    let first_id = match order {
        SortOrder::Ascending => prefix.to_owned(),
        SortOrder::Descending => get_prefix_end(prefix),
    };
    let start_id = after.filter(|after| order.compare(*after, &first_id).is_gt()).unwrap_or(&first_id);
    source
        .scan_keys(create_key(collection, start_id), order)
        .skip_while(move |key| key.as_ref().is_ok_and(|key| key.collection == collection && Some(&*key.id) == after))
        .take_while(move |key| {
            key.as_ref().map_or(true, |key| key.collection == collection && key.id.starts_with(prefix))
        })
}

fn scan_collections<S: QuerySource + ?Sized>(
    source: &S,
    after: &str,
) -> impl Iterator<Item = Result<String, S::Error>> {
    let find_next = move |previous: &str| {
        let mut keys = source.scan_keys(create_key(&format!("{previous}\0"), ""), SortOrder::Ascending);
        Some(keys.next()?.map(|key| key.collection))
    };
    std::iter::successors(find_next(after), move |previous| find_next(previous.as_ref().ok()?))
}

fn resolve_index(
    definition: Option<IndexDefinition>,
    name: &str,
    condition: &IndexCondition,
) -> Result<ResolvedIndex, QueryError> {
    let definition = definition.ok_or_else(|| QueryError::UnknownIndex(name.to_owned()))?;
    let matcher = definition.resolve_condition(condition)?;
    Ok((definition, matcher))
}

fn list_matches<S: QuerySource + ?Sized>(
    source: &S,
    name: &str,
    (definition, matcher): ResolvedIndex,
    after: Option<&IndexCursor>,
    limit: u32,
    order: SortOrder,
) -> Result<Result<QueryResult, QueryError>, S::Error> {
    let after = after.map(|after| IndexCursor { term: after.term.to_row_term(), id: after.id.clone() });
    let after = after.as_ref();
    let scan_range = |range: &TermRange| {
        let term = if order == SortOrder::Ascending { &range.start } else { &range.end };
        let (first, range) = (IndexCursor { term: term.clone(), id: String::new() }, range.clone());
        let start = after.filter(|after| order.compare(*after, &first).is_gt()).cloned().unwrap_or(first);
        let rows = source.scan_index(name, start, order)?;
        let rows = rows.take_while(move |row| row.as_ref().map_or(true, |row| range.contains(&row.term)));
        Some(rows.skip_while(move |row| row.as_ref().is_ok_and(|row| Some(row) == after)))
    };
    let Some(mut scans) = matcher.get_ranges().iter().map(scan_range).collect::<Option<Vec<_>>>() else {
        return Ok(Err(QueryError::IndexBuilding(name.to_owned())));
    };
    if order == SortOrder::Descending {
        scans.reverse();
    }
    // A record has a row for each of its terms, but is read only for the first and for the one that lists it.
    let mut listed_terms = HashMap::new();
    let page = collect_page(source, scans.into_iter().flatten(), limit, |row| {
        if listed_terms.get(&row.id).is_some_and(|term: &Option<_>| term.as_ref() != Some(&row.term)) {
            return Ok((row, None));
        }
        let record = read_current(source, &create_key(&definition.collection, &row.id))?;
        let term = record.as_ref().and_then(|record| definition.find_matching_term(&record.value, &matcher));
        let record = record.filter(|_| term.as_ref() == Some(&row.term));
        listed_terms.insert(row.id.clone(), term);
        Ok((row, record))
    })?;
    Ok(Ok(QueryResult::Matches(page, definition)))
}

fn list_updates<S: QuerySource + ?Sized>(
    source: &S,
    collection: &str,
    id_prefix: &str,
    index: Option<&ResolvedIndex>,
    after: WritePosition,
    limit: u32,
) -> Result<QueryResult, S::Error> {
    let filter = ChangeFilter { collection: Some(collection.to_owned()), id_prefix: id_prefix.to_owned() };
    // Whether each record so far is in the page.
    let mut reported_ids = HashMap::new();
    let page = collect_page(source, source.scan_changes(&filter, after), limit, |entry| {
        let was_reported = reported_ids.get(&entry.key.id).copied();
        if !filter.matches_key(&entry.key) || !entry.outcome.is_effective() || was_reported == Some(true) {
            return Ok((entry.position, None));
        }
        // An earlier page delivered the state at its own, later position. The subscriber may therefore hold the record
        // because of its state at `after`, or because of any entry since.
        let may_be_held = match index {
            Some((definition, matcher)) if !definition.may_match_after(entry.operation, &entry.value, matcher) => {
                let is_selected = |record: Record| definition.find_matching_term(&record.value, matcher).is_some();
                // An erased state cannot be read, so it may have matched.
                was_reported.is_none()
                    && (source.get_erasures().is_erased(&entry.key, after)
                        || read_record(source, &entry.key, after)?.is_some_and(is_selected))
            }
            _ => true,
        };
        let record = may_be_held.then(|| read_current(source, &entry.key)).transpose()?;
        reported_ids.insert(entry.key.id.clone(), may_be_held);
        let update =
            record.map(|record| record.map_or(RecordUpdate::Deleted { id: entry.key.id }, RecordUpdate::Changed));
        Ok((entry.position, update))
    })?;
    Ok(QueryResult::Updates(page, index.map(|(definition, _)| definition.clone())))
}

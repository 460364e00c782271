//! Answers queries from one state of the log. The server's store and the simulator share this code.

mod empty_ranges;
mod memory_log;
mod memory_snapshots;
mod pagination;
pub mod push;
pub mod snapshot;
mod totals;

use std::collections::{HashMap, HashSet};

use pallas_codec::entry::{LogEntry, Operation, ProducerId, RecordKey, WriteId, WritePosition};

pub use self::empty_ranges::EmptyRanges;
use self::empty_ranges::RowSkipper;
pub use self::memory_log::answer_from_log;
pub use self::memory_snapshots::MemorySnapshots;
use self::pagination::collect_page;
use crate::erasure::ErasureIndex;
use crate::index::IndexEvaluation;
use crate::index::{RecordTerms, TermEncoding, TermMatcher, TermRange};
use crate::record::parse_index_definition;
use crate::record::{LogReader, get_prefix_end, is_placeholder_superseded};
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::{
    ATTACHMENT_COLLECTION, INDEX_COLLECTION, PLACEHOLDER_COLLECTION, RESOLVED_CONFLICT_COLLECTION,
};
use pallas_wire::identity::Access;
use pallas_wire::index::{IndexCondition, IndexCursor, IndexDefinition, IndexTerm};
use pallas_wire::query::{
    ChangeFilter, Conflict, Page, Query, QueryError, QueryResult, Record, RecordUpdate, Selection, SortOrder,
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

    fn find_last_write(&self, producer: ProducerId) -> Option<WriteId>;

    /// Yields each key that has an entry, from `start` on in `order`.
    fn scan_keys(&self, start: RecordKey, order: SortOrder) -> Rows<'_, RecordKey, Self::Error>;

    /// As [`Self::scan_keys`] in ascending order. It may omit the keys without an entry after `since`.
    fn scan_changed_keys(&self, start: RecordKey, _since: WritePosition) -> Rows<'_, RecordKey, Self::Error> {
        self.scan_keys(start, SortOrder::Ascending)
    }

    fn scan_history<'a>(&'a self, key: &'a RecordKey, after: WritePosition) -> Rows<'a, LogEntry, Self::Error>;

    /// Yields entries in commit order. It may omit those that `filter` does not match.
    fn scan_changes<'a>(&'a self, filter: &'a ChangeFilter, after: WritePosition) -> Rows<'a, LogEntry, Self::Error>;

    /// As [`Self::scan_changes`], for the entries whose outcome is not `applied`.
    fn scan_conflicts<'a>(&'a self, filter: &'a ChangeFilter, after: WritePosition) -> Rows<'a, LogEntry, Self::Error>;

    /// Returns a running total of the data that this thread's reads have decoded or replayed, in raw bytes.
    fn get_decoded_bytes(&self) -> u64 {
        0
    }

    /// Returns where queries remember the rows that they need not read again, if they may.
    fn get_empty_ranges(&self) -> Option<&EmptyRanges> {
        None
    }

    /// Divides `ids` into chunks, and returns the result of `read_chunk` for each. It may call that in parallel.
    fn map_id_chunks<T: Send>(
        &self,
        ids: &[String],
        read_chunk: impl Fn(&Self, &[String]) -> Result<T, Self::Error> + Sync,
    ) -> Result<Vec<T>, Self::Error> {
        Ok(vec![read_chunk(self, ids)?])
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
            let selection = KeySelection { collection, prefix, after: after.as_deref(), order };
            QueryResult::Records(list_records(source, selection, limit, as_of)?)
        }
        Query::History { ref key, after, limit } => {
            let entries = source.scan_history(key, after);
            let read_row = |entry: LogEntry| Ok((entry.position, Some(erasures.mask_entry(entry))));
            QueryResult::Entries(collect_page(source, entries, limit, read_row)?)
        }
        Query::Changes { ref filter, after, limit } => {
            let read_row = |entry: LogEntry| {
                let is_visible = filter.matches_key(&entry.key) && access.can_read_key(&entry.key);
                Ok((entry.position, is_visible.then(|| erasures.mask_entry(entry))))
            };
            QueryResult::Entries(collect_page(source, source.scan_changes(filter, after), limit, read_row)?)
        }
        Query::Conflicts { ref filter, after, limit } => {
            QueryResult::Conflicts(list_conflicts(source, filter, access, after, limit)?)
        }
        Query::Index { ref name, ref condition, ref after, limit, order } => {
            return match resolve_index(source.find_index(name)?, name, condition) {
                Ok(index) => list_matches(source, name, index, after.as_ref(), limit, order),
                Err(error) => Ok(Err(error)),
            };
        }
        Query::Updates { ref selection, after, limit } => match resolve_selection(source, selection)? {
            Ok((prefix, index)) => list_updates(source, prefix, index.as_ref(), after, limit)?,
            Err(error) => return Ok(Err(error)),
        },
        Query::Snapshot(ref query) => {
            let Some(since) = query.since else { return execute_query(source, &query.to_plain_query(), access) };
            match resolve_selection(source, &query.selection)? {
                Ok((prefix, index)) => snapshot::list_changed_records(source, &prefix, index.as_ref(), since, query)?,
                Err(error) => return Ok(Err(error)),
            }
        }
        Query::Totals(ref query) => return totals::compute_totals(source, query, access),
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
    let is_placeholder = key.collection == PLACEHOLDER_COLLECTION;
    if (is_placeholder || key.collection == ATTACHMENT_COLLECTION)
        && let Some(attachment) = Attachment::parse(key, &state.value)
        && (is_attachment_removed(source, &attachment, state.version, as_of)?
            || is_placeholder
                && is_placeholder_superseded(&attachment, state.version, |key| source.read_key_state(key, as_of))?)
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

/// Returns false if `entry` is resolved, or is the marker of a resolution that failed.
fn is_conflict_open<S: QuerySource + ?Sized>(source: &S, entry: &LogEntry) -> Result<bool, S::Error> {
    let marker_key = create_key(RESOLVED_CONFLICT_COLLECTION, &entry.position.0.to_string());
    Ok(entry.key.collection != RESOLVED_CONFLICT_COLLECTION && read_current(source, &marker_key)?.is_none())
}

fn list_conflicts<S: QuerySource + ?Sized>(
    source: &S,
    filter: &ChangeFilter,
    access: &Access,
    after: WritePosition,
    limit: u32,
) -> Result<Page<Conflict, WritePosition>, S::Error> {
    let find_rows = |marker: &LogEntry| {
        let position = marker.key.id.parse().ok().filter(|_| marker.operation == Operation::Delete);
        Ok(Vec::from_iter(position.map(WritePosition)))
    };
    let scan_key = (filter.collection.clone(), filter.id_prefix.clone());
    let stored = source.get_empty_ranges().map(|ranges| (&ranges.conflicts, scan_key));
    let skipper = RowSkipper::new(source, stored, RESOLVED_CONFLICT_COLLECTION, &find_rows);
    let seek = |start: WritePosition| Some(source.scan_conflicts(filter, WritePosition(start.0 - 1)));
    let entries = source.scan_conflicts(filter, after);
    let entries = skipper.filter_rows(entries, SortOrder::Ascending, |entry| &entry.position, seek);
    let erasures = source.get_erasures();
    let page = collect_page(source, entries, limit, |entry| {
        let (position, entry) = (entry.position, erasures.mask_entry(entry));
        if !filter.matches_key(&entry.key) || !is_conflict_open(source, &entry)? {
            skipper.record_empty_row(&position);
            return Ok((position, None));
        }
        if !access.can_read_key(&entry.key) {
            return Ok((position, None));
        }
        let previous = read_record(source, &entry.key, WritePosition(position.0 - 1))?;
        Ok((position, Some(Conflict { entry, previous })))
    })?;
    skipper.store_ranges().map(|()| page)
}

struct KeySelection<'a> {
    collection: &'a str,
    prefix: &'a str,
    after: Option<&'a str>,
    order: SortOrder,
}

fn list_records<S: QuerySource + ?Sized>(
    source: &S,
    KeySelection { collection, prefix, after, order }: KeySelection<'_>,
    limit: u32,
    as_of: WritePosition,
) -> Result<Page<Record, String>, S::Error> {
    // An attachment also returns with its record, which is in another collection.
    let can_skip =
        as_of == source.get_last_position() && !matches!(collection, ATTACHMENT_COLLECTION | PLACEHOLDER_COLLECTION);
    let stored = source.get_empty_ranges().filter(|_| can_skip).map(|ranges| (&ranges.records, collection.to_owned()));
    let find_rows =
        |entry: &LogEntry| Ok(Vec::from_iter((entry.operation == Operation::Put).then(|| entry.key.clone())));
    let skipper = RowSkipper::new(source, stored, collection, &find_rows);
    let first_id = match order {
        SortOrder::Ascending => prefix.to_owned(),
        SortOrder::Descending => get_prefix_end(prefix),
    };
    let start_id = after.filter(|after| order.compare(*after, &first_id).is_gt()).unwrap_or(&first_id);
    let keys = source.scan_keys(create_key(collection, start_id), order);
    let keys = skipper
        .filter_rows(keys, order, |key| key, |start| Some(source.scan_keys(start, order)))
        .skip_while(|key| key.as_ref().is_ok_and(|key| key.collection == collection && Some(&*key.id) == after))
        .take_while(|key| key.as_ref().map_or(true, |key| key.collection == collection && key.id.starts_with(prefix)));
    let page = collect_page(source, keys, limit, |key| {
        let record = read_record(source, &key, as_of)?;
        if record.is_none() {
            skipper.record_empty_row(&key);
        }
        Ok((key.id, record))
    })?;
    skipper.store_ranges().map(|()| page)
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

/// The collection and id prefix that the records of a selection have, and its index.
type ResolvedSelection = (RecordKey, Option<ResolvedIndex>);

fn resolve_selection<S: QuerySource + ?Sized>(
    source: &S,
    selection: &Selection,
) -> Result<Result<ResolvedSelection, QueryError>, S::Error> {
    Ok(match selection {
        Selection::Prefix { collection, prefix } => Ok((create_key(collection, prefix), None)),
        Selection::Index { name, condition } => resolve_index(source.find_index(name)?, name, condition)
            .map(|index| (create_key(&index.0.collection, ""), Some(index))),
    })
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
    let find_rows = |entry: &LogEntry| {
        let terms = match definition.find_change_terms(entry.operation, &entry.value) {
            Some(terms) => terms,
            None => read_current(source, &entry.key)?
                .map_or_else(Vec::new, |record| definition.extract_terms(&record.value)),
        };
        Ok(terms.into_iter().map(|term| IndexCursor { term, id: entry.key.id.clone() }).collect())
    };
    let stored = source.get_empty_ranges().map(|ranges| (&ranges.index_rows, definition.clone()));
    let skipper = RowSkipper::new(source, stored, &definition.collection, &find_rows);
    let scan_range = |range: &TermRange| {
        let term = if order == SortOrder::Ascending { &range.start } else { &range.end };
        let (first, range) = (IndexCursor { term: term.clone(), id: String::new() }, range.clone());
        let start = after.filter(|after| order.compare(*after, &first).is_gt()).cloned().unwrap_or(first);
        let seek = move |start| source.scan_index(name, start, order);
        let rows = skipper.filter_rows(seek(start)?, order, |row| row, seek);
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
    let mut unlisted_records = HashMap::<String, (Option<IndexTerm>, HashSet<IndexTerm>)>::new();
    let mut listed_ids = HashSet::new();
    let page = collect_page(source, scans.into_iter().flatten(), limit, |row| {
        let is_known = unlisted_records.get(&row.id).is_some_and(|(term, _)| term.as_ref() != Some(&row.term));
        if !is_known && !listed_ids.contains(&row.id) {
            let record = read_current(source, &create_key(&definition.collection, &row.id))?;
            let value = record.as_ref().map(|record| &record.value);
            let listed_term = value.and_then(|value| definition.find_matching_term(value, &matcher));
            if listed_term.as_ref() == Some(&row.term) {
                listed_ids.insert(row.id.clone());
                return Ok((row, record));
            }
            let terms = value.into_iter().flat_map(|value| definition.extract_terms(value)).collect();
            unlisted_records.insert(row.id.clone(), (listed_term, terms));
        }
        if unlisted_records.get(&row.id).is_some_and(|(_, terms)| !terms.contains(&row.term)) {
            skipper.record_empty_row(&row);
        }
        Ok((row, None))
    })?;
    skipper.store_ranges()?;
    Ok(Ok(QueryResult::Matches(page, definition)))
}

fn list_updates<S: QuerySource + ?Sized>(
    source: &S,
    prefix: RecordKey,
    index: Option<&ResolvedIndex>,
    after: WritePosition,
    limit: u32,
) -> Result<QueryResult, S::Error> {
    let filter = ChangeFilter { collection: Some(prefix.collection), id_prefix: prefix.id };
    // Whether each record so far is in the page.
    let mut reported_ids = HashMap::new();
    let page = collect_page(source, source.scan_changes(&filter, after), limit, |entry| {
        let was_reported = reported_ids.get(&entry.key.id).copied();
        if !filter.matches_key(&entry.key) || !entry.outcome.is_effective() || was_reported == Some(true) {
            return Ok((entry.position, None));
        }
        // An earlier page delivered the state at its own, later position. The subscriber may therefore hold the record
        // because of its state at `after`, or because of any entry since.
        let may_be_held = may_select_after(index, &entry)
            || (was_reported.is_none() && was_selected(source, &entry.key, index, after)?);
        reported_ids.insert(entry.key.id.clone(), may_be_held);
        Ok((entry.position, may_be_held.then(|| read_update(source, &entry.key)).transpose()?))
    })?;
    Ok(QueryResult::Updates(page, index.map(|(definition, _)| definition.clone())))
}

/// Returns whether `entry` can have moved its record into `index`. Without one, every record is selected.
fn may_select_after(index: Option<&ResolvedIndex>, entry: &LogEntry) -> bool {
    index.is_none_or(|(definition, matcher)| {
        RecordTerms::extract(definition, &entry.value).may_select_after(entry.operation, matcher)
    })
}

/// Returns whether `index` may have selected the record under `key` at `position`.
fn was_selected<S: QuerySource + ?Sized>(
    source: &S,
    key: &RecordKey,
    index: Option<&ResolvedIndex>,
    position: WritePosition,
) -> Result<bool, S::Error> {
    let Some((definition, matcher)) = index else { return Ok(true) };
    let is_selected = |record: Record| definition.find_matching_term(&record.value, matcher).is_some();
    // An erased state cannot be read, so it may have matched.
    Ok(source.get_erasures().is_erased(key, position) || read_record(source, key, position)?.is_some_and(is_selected))
}

fn read_update<S: QuerySource + ?Sized>(source: &S, key: &RecordKey) -> Result<RecordUpdate, S::Error> {
    Ok(read_current(source, key)?.map_or_else(|| RecordUpdate::Deleted { id: key.id.clone() }, RecordUpdate::Changed))
}

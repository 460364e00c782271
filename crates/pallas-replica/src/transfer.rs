//! Copies a site's record store into the tables. Each transaction also moves the site's cursor, so a write is copied once.

use std::collections::BTreeSet;
use std::sync::mpsc;

use anyhow::{Context, Result, bail, ensure};
use pallas_codec::entry::{LogEntry, RecordKey, WritePosition};
use pallas_server::store::{HistoryScan, RecordStore};
use pallas_wire::collection::{ERASURE_COLLECTION, is_reserved_collection};
use pallas_wire::erasure::ErasureMarker;
use pallas_wire::query::{ChangeFilter, MAX_PAGE_ITEMS, Page, Query, QueryResult, Record};
use pallas_wire::register::RegisterValue;
use parking_lot::Mutex;

use crate::database::{ConnectionPool, Cursor, Database, Transaction};
use crate::site_log::{SiteLog, describe_lineage};

/// A transaction of this size takes a fraction of a second, for which other sites may wait.
const MAX_TRANSACTION_ROW_COUNT: usize = 20_000;
const MAX_TRANSACTION_BYTES: usize = 16 << 20;
/// Beyond this lag, and a tenth of the log, listing all records is faster than reading each changed one.
const MAX_INCREMENTAL_ENTRY_COUNT: u64 = 1_000_000;

pub struct SiteTables<'a> {
    pool: &'a ConnectionPool,
    site: &'a str,
    cursor: Mutex<Cursor>,
}

impl<'a> SiteTables<'a> {
    pub fn open(pool: &'a ConnectionPool, site: &'a str) -> Result<Self> {
        Ok(Self { pool, site, cursor: pool.run(|database| database.read_cursor(site))?.into() })
    }

    fn get_cursor(&self) -> Cursor {
        self.cursor.lock().clone()
    }

    fn commit(&self, transaction: Transaction, edit_cursor: impl Fn(&mut Cursor)) -> Result<()> {
        self.pool.run(|database| self.commit_after(database, &transaction, edit_cursor, || Ok(())))
    }

    /// Writes the rows at once, but commits only after `wait_for_turn`.
    fn commit_after(
        &self,
        database: &mut dyn Database,
        transaction: &Transaction,
        edit_cursor: impl Fn(&mut Cursor),
        wait_for_turn: impl Fn() -> Result<()>,
    ) -> Result<()> {
        let mut update = None;
        database.commit(self.site, transaction, &mut || {
            wait_for_turn()?;
            let cursor = self.cursor.lock();
            let mut next = Cursor { revision: cursor.revision + 1, ..cursor.clone() };
            edit_cursor(&mut next);
            Ok(update.insert((cursor, next)).1.clone())
        })?;
        update.into_iter().for_each(|(mut cursor, next)| *cursor = next);
        Ok(())
    }

    /// Commits `insertions` in their order, but writes their rows on all connections at once, because a database parses
    /// the values of one connection on one core.
    fn commit_insertions(
        &self,
        insertions: impl Iterator<Item = Result<(Transaction, impl Fn(&mut Cursor))>> + Send,
    ) -> Result<()> {
        let (queue, first_error) = (Mutex::new((insertions, None::<mpsc::Receiver<()>>)), Mutex::new(None));
        let commit_next = || {
            let mut queue = queue.lock();
            let (committed, next_turn) = mpsc::channel();
            let turn = queue.1.replace(next_turn);
            let wait_for_turn =
                || turn.as_ref().map_or(Ok(()), |turn| turn.recv().context("an earlier insertion failed"));
            // Connections are taken in order, so no transaction waits for one that has none.
            let result = queue.0.next()?.and_then(|(transaction, edit_cursor)| {
                self.pool.run(|database| {
                    drop(queue);
                    self.commit_after(database, &transaction, edit_cursor, wait_for_turn)
                })
            });
            result.map_err(|error| _ = first_error.lock().get_or_insert(error)).ok()?;
            committed.send(()).ok()
        };
        std::thread::scope(|scope| {
            // One more thread reads the next insertion.
            for _ in 0..=self.pool.count_connections() {
                scope.spawn(|| while commit_next().is_some() {});
            }
        });
        first_error.into_inner().map_or(Ok(()), Err)
    }

    /// Stores the site's age, and `error`.
    pub fn record_result(&self, log: &SiteLog, error: Option<&anyhow::Error>) -> Result<()> {
        let mut next = self.get_cursor();
        next.error = error.map(|error| format!("{error:#}"));
        if log.get_value().is_some_and(|value| describe_lineage(value) == next.lineage) {
            next.saved_position = next.saved_position.max(log.find_saved_position().unwrap_or_default());
            if next.position == log.store.get_position() {
                next.report_time = log.find_report_time().or(next.report_time);
            }
        }
        if next == self.get_cursor() {
            return Ok(());
        }
        self.commit(Transaction::default(), |cursor| *cursor = Cursor { revision: cursor.revision, ..next.clone() })
    }

    /// Brings the tables up to the end of `log`.
    pub fn copy_log(&self, log: &SiteLog) -> Result<()> {
        let (Some(value), store) = (log.get_value(), &*log.store) else { return Ok(()) };
        if self.get_cursor().lineage != describe_lineage(value) {
            self.rewind_to_branch(value)?;
        }
        let (Cursor { position, history_position, .. }, end) = (self.get_cursor(), store.get_position());
        if end < position.max(history_position) || end == position && end == history_position {
            return self.purge_erased_values();
        }
        self.apply_erasures(store)?;
        if position.0 == 0 || end.0 - position.0 > MAX_INCREMENTAL_ENTRY_COUNT.max(end.0 / 10) {
            std::thread::scope(|scope| {
                let records = scope.spawn(|| self.load_records(store));
                self.load_history(store, end).and(records.join().expect("a panic ends the process"))
            })?;
        } else {
            self.load_history(store, position)?;
            self.copy_changes(store)?;
        }
        self.purge_erased_values()
    }

    /// Deletes the changes that the log of `value` may not share with that of the tables, and all records.
    fn rewind_to_branch(&self, value: &RegisterValue) -> Result<()> {
        let (cursor, epoch) = (self.get_cursor(), value.version().epoch);
        let is_new = cursor.lineage.is_empty();
        ensure!(
            is_new || cursor.lineage.starts_with(&value.membership.genesis.to_string()) && cursor.epoch <= epoch,
            "the tables have another history of the site than the bucket, or a later forced recovery; to replace it, \
             delete the site's row in pallas_cursors"
        );
        let gaps = value.loss_reports.iter().flat_map(|report| &report.incomplete_ranges);
        let shared = gaps
            .map(|range| range.start().0.saturating_sub(1))
            .fold(value.find_shared_position(cursor.epoch.branch()).0, u64::min);
        // The new log has the values that only a later marker of the old one has erased.
        let has_lost_marker = cursor.erasure_position.0 > shared;
        // A value knows nothing of the branch of another order from the same base.
        let branch = cursor.epoch.branch();
        let is_known = branch == 0 || value.branches.iter().any(|state| state.version.epoch.branch() == branch);
        let kept = if has_lost_marker || !is_known { 0 } else { shared };
        if !is_new {
            tracing::info!(site = self.site, position = kept, "rewinding to the branch of a forced recovery");
        }
        loop {
            let stored = self.get_cursor().history_position.0;
            let end = WritePosition(stored.min(kept).max(stored.saturating_sub(10 * MAX_TRANSACTION_ROW_COUNT as u64)));
            let is_last = end.0 <= kept;
            self.commit(
                Transaction { clears_records: true, truncation: Some(end), ..Transaction::default() },
                |cursor| {
                    (cursor.position, cursor.history_position, cursor.report_time) = (WritePosition(0), end, None);
                    if is_last {
                        (cursor.lineage, cursor.epoch, cursor.saved_position) = (describe_lineage(value), epoch, end);
                        cursor.erasure_position = cursor.erasure_position.min(end);
                    }
                },
            )?;
            if is_last {
                return Ok(());
            }
        }
    }

    /// Removes the values that new markers erase from the stored changes (rule E2). Later ones are read without them.
    fn apply_erasures(&self, store: &RecordStore) -> Result<()> {
        let (cursor, erasures) = (self.get_cursor(), store.get_erasures());
        let last_position = erasures.find_last_position();
        if last_position <= cursor.erasure_position {
            return Ok(());
        }
        let filter = ChangeFilter { collection: Some(ERASURE_COLLECTION.into()), id_prefix: String::new() };
        let mut erased_positions = Vec::new();
        for entry in read_entries(store, cursor.erasure_position, last_position, |after, limit| Query::Changes {
            filter: filter.clone(),
            after,
            limit,
        })? {
            let Some(marker) = ErasureMarker::parse(&entry.key, entry.operation, &entry.value) else { continue };
            erased_positions
                .extend(marker.erased_positions.iter().filter(|&&position| erasures.is_erased_alone(position)));
            // The marker's write deletes each of its keys first.
            let start = WritePosition(entry.position.0.saturating_sub(marker.key_digests.len() as u64 + 1));
            let deletions = read_entries(store, start, entry.position, |after, limit| Query::Changes {
                filter: ChangeFilter::default(),
                after,
                limit,
            })?;
            for LogEntry { key, .. } in
                deletions.into_iter().filter(|deletion| !is_reserved_collection(&deletion.key.collection))
            {
                let history = read_entries(store, WritePosition(0), cursor.history_position, |after, limit| {
                    Query::History { key: key.clone(), after, limit }
                })?;
                erased_positions.extend(
                    history.iter().map(|old| old.position).filter(|&position| erasures.is_erased(&key, position)),
                );
            }
        }
        self.commit(Transaction { erased_positions, ..Transaction::default() }, |cursor| {
            (cursor.erasure_position, cursor.is_purge_due) = (last_position, true);
        })
    }

    fn purge_erased_values(&self) -> Result<()> {
        let cursor = self.get_cursor();
        if cursor.is_purge_due
            && cursor.position >= cursor.erasure_position
            && self.pool.run(|database| database.purge_deleted_rows())?
        {
            self.commit(Transaction::default(), |cursor| cursor.is_purge_due = false)?;
        }
        Ok(())
    }

    /// Replaces all records. The position is 0 until the last has been stored.
    fn load_records(&self, store: &RecordStore) -> Result<()> {
        self.commit(Transaction { clears_records: true, ..Transaction::default() }, |cursor| {
            (cursor.position, cursor.report_time) = (WritePosition(0), None);
        })?;
        for collection in list_collections(store)? {
            let mut next_page = Some(None);
            self.commit_insertions(std::iter::from_fn(|| {
                let page = list_records(store, &collection, String::new(), next_page.take()?, MAX_PAGE_ITEMS, None);
                Some(page.map(|Page { items, next, .. }| {
                    next_page = next.map(Some);
                    let records = items.into_iter().map(|record| (collection.clone(), record)).collect();
                    (Transaction { records, ..Transaction::default() }, |_: &mut Cursor| ())
                }))
            }))?;
        }
        self.commit(Transaction::default(), |cursor| cursor.position = store.get_position())
    }

    /// Appends the changes up to `end`, and leaves the records as they are.
    fn load_history(&self, store: &RecordStore, end: WritePosition) -> Result<()> {
        read_changes(store, self.get_cursor().history_position, end, |groups| {
            self.commit_insertions(groups.map(|(changes, last_position)| {
                let edit_cursor = move |cursor: &mut Cursor| cursor.history_position = last_position;
                Ok((Transaction { changes, ..Transaction::default() }, edit_cursor))
            }))
        })
    }

    /// Moves both tables to the end of the log, through states that the site has had.
    fn copy_changes(&self, store: &RecordStore) -> Result<()> {
        let copy_group = |(changes, last_position): ChangeGroup| {
            let effective = changes.iter().filter(|entry| entry.outcome.is_effective());
            let replaced_keys = BTreeSet::from_iter(effective.map(|entry| entry.key.clone()));
            let mut records = Vec::new();
            for key in &replaced_keys {
                records.extend(read_record(store, key, last_position)?.map(|record| (key.collection.clone(), record)));
            }
            self.commit(Transaction { replaced_keys, records, changes, ..Transaction::default() }, |cursor| {
                (cursor.position, cursor.history_position) = (last_position, last_position);
            })
        };
        read_changes(store, self.get_cursor().position, store.get_position(), |mut groups| {
            groups.try_for_each(copy_group)
        })
    }
}

/// Whole writes, and the position up to which they reach.
type ChangeGroup = (Vec<LogEntry>, WritePosition);

/// Passes the apps' entries after `start` and up to `end` to `consume_groups`. Another thread reads the next group meanwhile.
fn read_changes(
    store: &RecordStore,
    start: WritePosition,
    end: WritePosition,
    consume_groups: impl FnOnce(mpsc::IntoIter<ChangeGroup>) -> Result<()>,
) -> Result<()> {
    if start >= end {
        return Ok(());
    }
    let (sender, groups) = mpsc::sync_channel(1);
    let read_groups = move || {
        let (mut scan, mut group, mut group_bytes) =
            (HistoryScan::new(ChangeFilter::default(), start, end), Vec::<LogEntry>::new(), 0);
        while let page = scan.read_page(store)?
            && !page.is_empty()
        {
            for entry in page.into_iter().filter(|entry| !is_reserved_collection(&entry.key.collection)) {
                let is_full = group.len() >= MAX_TRANSACTION_ROW_COUNT || group_bytes >= MAX_TRANSACTION_BYTES;
                if let Some(last) = group.last().filter(|last| is_full && last.write_id != entry.write_id) {
                    let last_position = last.position;
                    sender.send((std::mem::take(&mut group), last_position))?;
                    group_bytes = 0;
                }
                group_bytes += entry.value.len();
                group.push(entry);
            }
        }
        anyhow::Ok(sender.send((group, end))?)
    };
    std::thread::scope(|scope| {
        let reader = scope.spawn(read_groups);
        let result = consume_groups(groups.into_iter());
        result.and(reader.join().expect("a panic ends the process"))
    })
}

/// Returns the entries after `start` and up to `end` of the query that `create_query` gives for a position and a limit.
fn read_entries(
    store: &RecordStore,
    start: WritePosition,
    end: WritePosition,
    create_query: impl Fn(WritePosition, u32) -> Query,
) -> Result<Vec<LogEntry>> {
    let (mut entries, mut next) = (Vec::new(), Some(start));
    while let Some(after) = next.filter(|&after| after < end) {
        let limit = (end.0 - after.0).min(MAX_PAGE_ITEMS.into()) as u32;
        let QueryResult::Entries(page) = run_query(store, &create_query(after, limit))? else {
            bail!("expected entries")
        };
        entries.extend(page.items.into_iter().filter(|entry| entry.position <= end));
        next = page.next;
    }
    Ok(entries)
}

fn list_collections(store: &RecordStore) -> Result<Vec<String>> {
    let (mut names, mut after) = (Vec::new(), None);
    loop {
        let query = Query::Collections { after, limit: MAX_PAGE_ITEMS };
        let QueryResult::Collections(page) = run_query(store, &query)? else { bail!("expected collections") };
        names.extend(page.items.into_iter().filter(|name| !is_reserved_collection(name)));
        after = page.next;
        if after.is_none() {
            return Ok(names);
        }
    }
}

fn list_records(
    store: &RecordStore,
    collection: &str,
    prefix: String,
    after: Option<String>,
    limit: u32,
    as_of: Option<WritePosition>,
) -> Result<Page<Record, String>> {
    let query =
        Query::List { collection: collection.to_owned(), prefix, after, limit, order: Default::default(), as_of };
    let QueryResult::Records(page) = run_query(store, &query)? else { bail!("expected records") };
    Ok(page)
}

fn read_record(store: &RecordStore, key: &RecordKey, as_of: WritePosition) -> Result<Option<Record>> {
    let QueryResult::Record(current) = run_query(store, &Query::Get { key: key.clone() })? else {
        bail!("expected a record")
    };
    if as_of == store.get_position() || current.as_ref().is_some_and(|record| record.version <= as_of) {
        return Ok(current);
    }
    let page = list_records(store, &key.collection, key.id.clone(), None, 1, Some(as_of))?;
    Ok(page.items.into_iter().find(|record| record.id == key.id))
}

fn run_query(store: &RecordStore, query: &Query) -> Result<QueryResult> {
    Ok(store.run_query(query, &[])?.result?)
}

//! Reads large parts of the log: a long range in commit order, all entries in any order, or the histories of many records.
//!
//! A segment is in key order, so following its commit order decodes a page for each entry. A [`HistoryScan`] decodes each block
//! once instead, and sorts the entries in runs that spill to temporary files.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use itertools::Itertools;
use pallas_codec::block::get_raw_size;
use pallas_codec::entry::{LogEntry, RecordKey, WritePosition};
use pallas_model::execution::QuerySource;
use pallas_model::record::LogReader;
use pallas_wire::attachment::create_descriptor_prefix;
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::query::{ChangeFilter, Query, QueryResult};

use super::RecordStore;
use super::block::Feed;
use super::error::Result;
use super::file_name::FileName;
use super::page_file::PageFile;
use super::page_writer::PageFileWriter;
use super::rows::{Rows, merge_rows};
use super::segment::Segment;
use super::shared::SharedState;
use super::workers::{Priority, map_in_parallel};

const RUN_BYTES: usize = if cfg!(test) { 8 << 10 } else { 64 << 20 };
/// A merge holds one such page of each run in memory.
const RUN_PAGE_BYTES: usize = RUN_BYTES / 1024;
const RESULT_PAGE_BYTES: usize = 256 << 10;
/// Reading one entry alone costs about as much as scanning this many.
const SCANNED_ENTRIES_PER_READ: u64 = 1000;

/// No further history is read once those of one call have this size.
const HISTORIES_BYTES: usize = 32 << 20;

/// The state of one scan.
pub struct HistoryScan {
    filter: ChangeFilter,
    /// The entries up to here are in `sorted_entries` or have been returned.
    cursor: WritePosition,
    last_position: WritePosition,
    sorted_entries: Rows<'static, LogEntry>,
}

/// Dropping it deletes the file.
struct RunFile(Arc<SharedState>, Arc<PageFile>);

impl Drop for RunFile {
    fn drop(&mut self) {
        // The next start deletes all temporary files.
        let _ = self.0.files.remove_file(self.1.name);
    }
}

impl HistoryScan {
    /// Starts a scan of the entries after `after`, up to `last_position`, that `filter` matches.
    pub fn new(filter: ChangeFilter, after: WritePosition, last_position: WritePosition) -> Self {
        Self { filter, cursor: after, last_position, sorted_entries: Box::new(std::iter::empty()) }
    }

    /// Returns the next entries, or none at the end.
    pub fn read_page(&mut self, store: &RecordStore) -> Result<Vec<LogEntry>> {
        loop {
            let page = take_entries(&mut self.sorted_entries, RESULT_PAGE_BYTES)?;
            if !page.is_empty() || self.cursor >= self.last_position.min(store.get_position()) {
                let erasures = store.get_erasures();
                return Ok(page.into_iter().map(|entry| erasures.mask_entry(entry)).collect());
            }
            (self.sorted_entries, self.cursor) = self.read_next_range(store)?;
        }
    }

    /// Returns the entries of a range after the cursor, and the end of that range.
    fn read_next_range(&self, store: &RecordStore) -> Result<(Rows<'static, LogEntry>, WritePosition)> {
        let view = store.shared.get_view();
        let segment = view.segments.iter().find(|segment| self.cursor < *segment.positions.end());
        let end = segment.map_or(view.get_position(), |segment| *segment.positions.end()).min(self.last_position);
        let entry_count = end.0 - self.cursor.0;
        if let Some(segment) = segment
            && entry_count * SCANNED_ENTRIES_PER_READ > segment.positions.end().0 - segment.positions.start().0
            // A chunk fills a page by itself.
            && self.filter.collection.as_deref() != Some(CHUNK_COLLECTION)
        {
            return Ok((store.shared.run_with_repair(|| self.sort_segment(&store.shared, segment))?, end));
        }
        let limit = entry_count.try_into().unwrap_or(u32::MAX);
        let answer =
            store.run_query(&Query::Changes { filter: self.filter.clone(), after: self.cursor, limit }, &[])?;
        let Ok(QueryResult::Entries(mut page)) = answer.result else { unreachable!("a change query yields entries") };
        page.items.retain(|entry| entry.position <= self.last_position);
        Ok((Box::new(page.items.into_iter().map(Ok)), page.next.unwrap_or(answer.position)))
    }

    fn sort_segment(&self, shared: &Arc<SharedState>, segment: &Segment) -> Result<Rows<'static, LogEntry>> {
        let is_selected = |entry: &LogEntry| {
            self.cursor < entry.position && entry.position <= self.last_position && self.filter.matches_key(&entry.key)
        };
        let blocks = segment.select_blocks(&self.filter).into_iter();
        let mut entries = blocks.flat_map(|block| segment.scan_block(block)).filter_ok(is_selected).peekable();
        let mut runs: Vec<Rows<'static, LogEntry>> = Vec::new();
        while entries.peek().is_some() {
            let mut run = take_entries(&mut entries, RUN_BYTES)?;
            run.sort_by_cached_key(|entry| entry.position);
            let run = Box::new(run.into_iter().map(Ok));
            runs.push(if entries.peek().is_some() { spill_run(shared, run)? } else { run });
        }
        Ok(merge_rows(runs, |left, right| left.position < right.position))
    }
}

impl RecordStore {
    /// Passes each entry that `filter` matches to `add_entry`, in any order, and returns the values that it has built in
    /// parallel. An entry may lack its value, or have an erased one.
    pub fn fold_entries<T: Default + Send>(
        &self,
        filter: &ChangeFilter,
        add_entry: impl Fn(&mut T, LogEntry) + Sync,
    ) -> Result<Vec<T>> {
        let fold_rows = |rows: Rows<'_, LogEntry>| {
            let (mut output, mut rows) = (T::default(), rows.filter_ok(|entry| filter.matches_key(&entry.key)));
            rows.try_for_each(|entry| entry.map(|entry| add_entry(&mut output, entry))).map(|()| output)
        };
        self.shared.run_with_repair(|| {
            let view = self.shared.get_view();
            let blocks = view.segments.iter().flat_map(|segment| segment.select_blocks(filter)).map(Ok);
            let mut outputs = map_in_parallel(blocks, Priority::Background, |block| fold_rows(block.scan_all()))?;
            outputs.push(fold_rows(view.scan_changes(Feed::All, filter, view.tail.sealed_position))?);
            Ok(outputs)
        })
    }

    /// Returns the effective entries of the first of `keys`, at least one. An erased entry is a deletion.
    pub fn read_histories(&self, keys: &[RecordKey]) -> Result<Vec<Vec<LogEntry>>> {
        self.shared.run_with_repair(|| {
            let (view, byte_count) = (self.shared.get_view(), AtomicUsize::new(0));
            let jobs = keys.iter().enumerate().take_while(|_| byte_count.load(Ordering::Relaxed) < HISTORIES_BYTES);
            let mut histories = map_in_parallel(jobs.map(Ok), Priority::Normal, |(index, key)| {
                let entries = view.scan_history(key, WritePosition(0)).filter_ok(|entry| entry.outcome.is_effective());
                let history: Vec<_> = entries.map_ok(|entry| view.erasures.mask_entry(entry)).try_collect()?;
                byte_count.fetch_add(history.iter().map(get_raw_size).sum(), Ordering::Relaxed);
                Ok((index, history))
            })?;
            histories.sort_unstable_by_key(|(index, _)| *index);
            Ok(histories.into_iter().map(|(_, history)| history).collect())
        })
    }

    /// Returns the keys of the descriptors of the record `key`, deleted ones included.
    pub fn list_descriptor_keys(&self, key: &RecordKey) -> Result<Vec<RecordKey>> {
        let prefix = create_descriptor_prefix(&key.collection, &key.id);
        self.shared.run_with_repair(|| self.shared.get_view().list_descriptor_keys(&prefix).map(Vec::from_iter))
    }
}

fn spill_run(shared: &Arc<SharedState>, entries: Rows<'_, LogEntry>) -> Result<Rows<'static, LogEntry>> {
    let mut writer = PageFileWriter::new(&shared.files, FileName::create_temporary());
    let (mut entries, mut locations) = (entries.peekable(), Vec::new());
    while entries.peek().is_some() {
        locations.push(writer.append_page(&take_entries(&mut entries, RUN_PAGE_BYTES)?));
    }
    let file = RunFile(shared.clone(), writer.finish(&())?);
    Ok(Box::new(locations.into_iter().map(move |location| file.1.read_page::<Vec<LogEntry>>(location)).flatten_ok()))
}

/// Takes entries until their memory reaches `limit_bytes`.
fn take_entries(entries: &mut impl Iterator<Item = Result<LogEntry>>, limit_bytes: usize) -> Result<Vec<LogEntry>> {
    let (mut taken, mut total_bytes) = (Vec::new(), 0);
    while total_bytes < limit_bytes
        && let Some(entry) = entries.next().transpose()?
    {
        total_bytes += size_of::<LogEntry>() + get_raw_size(&entry);
        taken.push(entry);
    }
    Ok(taken)
}

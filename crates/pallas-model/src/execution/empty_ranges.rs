//! Lets a scan pass over deleted records, outdated index rows and resolved conflicts without reading them again.
//!
//! The log keeps those rows for ever. A query that meets a long run of them stores its range. A later query checks the
//! changes since then for rows that have returned, and seeks to the end of the range.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;
use std::sync::{Arc, Mutex, PoisonError};

use pallas_codec::entry::{LogEntry, RecordKey, WritePosition};
use pallas_wire::index::{IndexCursor, IndexDefinition};
use pallas_wire::query::{ChangeFilter, SortOrder};

use super::{QuerySource, Rows};

/// Reading fewer rows costs about as much as a seek.
const MIN_ROW_COUNT: usize = 32;
const MAX_RANGES_PER_SCAN: usize = 4096;
const MAX_SCAN_COUNT: usize = 128;

/// Valid for all states of one history.
#[derive(Default)]
pub struct EmptyRanges {
    /// By collection.
    pub(super) records: ScanRanges<String, RecordKey>,
    pub(super) index_rows: ScanRanges<IndexDefinition, IndexCursor>,
    /// By the collection and the prefix of the filter.
    pub(super) conflicts: ScanRanges<(Option<String>, String), WritePosition>,
}

pub(super) struct ScanRanges<Key, Cursor>(Mutex<HashMap<Key, RangeSet<Cursor>>>);

impl<Key, Cursor> Default for ScanRanges<Key, Cursor> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

/// At `position`, no row that lies strictly between the bounds of a range has an item.
#[derive(Clone)]
struct RangeSet<Cursor> {
    position: WritePosition,
    /// The upper bound and the approximate number of rows, by the lower bound. The ranges are disjoint.
    ranges: Arc<BTreeMap<Cursor, (Cursor, usize)>>,
}

struct Range<Cursor> {
    low: Cursor,
    high: Cursor,
    row_count: usize,
}

impl<Cursor: Clone + Ord> RangeSet<Cursor> {
    fn find_range(&self, row: &Cursor) -> Option<Range<Cursor>> {
        let (low, (high, row_count)) = self.ranges.range(..row).next_back().filter(|(_, (high, _))| row < high)?;
        Some(Range { low: low.clone(), high: high.clone(), row_count: *row_count })
    }

    fn remove_row(&mut self, row: Cursor) {
        if let Some(Range { low, high, row_count }) = self.find_range(&row) {
            let row_count = row_count.div_ceil(2);
            Arc::make_mut(&mut self.ranges).extend([(low, (row.clone(), row_count)), (row, (high, row_count))]);
        }
    }

    fn insert_range(&mut self, Range { mut low, mut high, mut row_count }: Range<Cursor>) {
        if self.ranges.get(&low).is_some_and(|(other_high, _)| *other_high == high) {
            return;
        }
        let ranges = Arc::make_mut(&mut self.ranges);
        while let Some((other_low, (other_high, other_count))) = ranges.range(..&high).next_back()
            && *other_high > low
        {
            let other_low = other_low.clone();
            (high, row_count) = (high.max(other_high.clone()), row_count.max(*other_count));
            ranges.remove(&other_low);
            low = low.min(other_low);
        }
        ranges.insert(low, (high, row_count));
    }

    fn retain_largest_ranges(&mut self) {
        if self.ranges.len() > MAX_RANGES_PER_SCAN {
            let mut ranges = Vec::from_iter(Arc::unwrap_or_clone(std::mem::take(&mut self.ranges)));
            ranges.sort_by_key(|&(_, (_, row_count))| std::cmp::Reverse(row_count));
            self.ranges = Arc::new(ranges.into_iter().take(MAX_RANGES_PER_SCAN).collect());
        }
    }
}

/// Returns the rows to which an effective entry may have given an item.
type FindRows<'a, S, Cursor> = &'a dyn Fn(&LogEntry) -> Result<Vec<Cursor>, <S as crate::record::LogReader>::Error>;

/// Uses and extends the empty ranges of one scan, during one query.
pub(super) struct RowSkipper<'a, S: QuerySource + ?Sized, Key, Cursor> {
    source: &'a S,
    stored: Option<(&'a ScanRanges<Key, Cursor>, Key)>,
    /// Passes the entries that can give a row an item.
    filter: ChangeFilter,
    find_rows: FindRows<'a, S, Cursor>,
    set: RefCell<RangeSet<Cursor>>,
    /// The empty rows since the last one that had an item.
    run: RefCell<Option<Range<Cursor>>>,
    /// Whether the row that was yielded last is in `run`.
    is_run_open: Cell<bool>,
    is_changed: Cell<bool>,
}

impl<'a, S: QuerySource + ?Sized, Key: Eq + Hash, Cursor: Clone + Ord> RowSkipper<'a, S, Key, Cursor> {
    /// Without `stored`, it skips nothing.
    pub fn new(
        source: &'a S,
        stored: Option<(&'a ScanRanges<Key, Cursor>, Key)>,
        collection: &str,
        find_rows: FindRows<'a, S, Cursor>,
    ) -> Self {
        let position = source.get_last_position();
        let set = stored.as_ref().and_then(|(scans, key)| {
            let scans = scans.0.lock().unwrap_or_else(PoisonError::into_inner);
            scans.get(key).filter(|set| set.position <= position).cloned()
        });
        Self {
            source,
            stored,
            filter: ChangeFilter { collection: Some(collection.to_owned()), ..ChangeFilter::default() },
            find_rows,
            set: set.unwrap_or(RangeSet { position, ranges: Arc::default() }).into(),
            run: RefCell::default(),
            is_run_open: Cell::default(),
            is_changed: Cell::default(),
        }
    }

    /// Yields `rows` without those in an empty range. `seek` returns the same scan from a cursor on.
    pub fn filter_rows<Row: 'a>(
        &'a self,
        mut rows: Rows<'a, Row, S::Error>,
        order: SortOrder,
        get_cursor: impl Fn(&Row) -> &Cursor + 'a,
        seek: impl Fn(Cursor) -> Option<Rows<'a, Row, S::Error>> + 'a,
    ) -> impl Iterator<Item = Result<Row, S::Error>> + 'a {
        let mut is_first = true;
        let mut find_next_row = move || {
            if !self.is_run_open.take() | std::mem::take(&mut is_first) {
                self.end_run()?;
            }
            while let Some(row) = rows.next().transpose()? {
                let Some(range) = self.find_range(get_cursor(&row))? else { return Ok(Some(row)) };
                let end = if order == SortOrder::Ascending { &range.high } else { &range.low };
                if let Some(later_rows) = seek(end.clone()) {
                    rows = later_rows;
                    self.extend_run(range);
                }
            }
            Ok(None)
        };
        std::iter::from_fn(move || find_next_row().transpose())
    }

    /// Says that `row`, which was yielded last, has an item for no query of this scan.
    pub fn record_empty_row(&self, row: &Cursor) {
        if self.stored.is_some() {
            self.extend_run(Range { low: row.clone(), high: row.clone(), row_count: 1 });
            self.is_run_open.set(true);
        }
    }

    pub fn store_ranges(self) -> Result<(), S::Error> {
        self.end_run()?;
        let (Some((scans, key)), mut set) = (self.stored.filter(|_| self.is_changed.get()), self.set.into_inner())
        else {
            return Ok(());
        };
        set.retain_largest_ranges();
        let mut scans = scans.0.lock().unwrap_or_else(PoisonError::into_inner);
        if scans.len() >= MAX_SCAN_COUNT && !scans.contains_key(&key) {
            scans.clear();
        }
        scans.insert(key, set);
        Ok(())
    }

    fn find_range(&self, row: &Cursor) -> Result<Option<Range<Cursor>>, S::Error> {
        if self.set.borrow().find_range(row).is_none() {
            return Ok(None);
        }
        self.apply_changes()?;
        Ok(self.set.borrow().find_range(row))
    }

    /// Brings the ranges to the position of the source. It drops them if that costs more than reading their rows.
    fn apply_changes(&self) -> Result<(), S::Error> {
        let (mut set, position) = (self.set.borrow_mut(), self.source.get_last_position());
        if set.position == position {
            return Ok(());
        }
        let max_entry_count = set.ranges.values().map(|(_, row_count)| row_count).sum();
        for (index, entry) in self.source.scan_changes(&self.filter, set.position).enumerate() {
            if index >= max_entry_count {
                set.ranges = Arc::default();
                break;
            }
            let entry = entry?;
            if self.filter.matches_key(&entry.key) && entry.outcome.is_effective() {
                (self.find_rows)(&entry)?.into_iter().for_each(|row| set.remove_row(row));
            }
        }
        set.position = position;
        self.is_changed.set(true);
        Ok(())
    }

    fn extend_run(&self, range: Range<Cursor>) {
        let extended = match self.run.take() {
            None => range,
            Some(Range { low, high, row_count }) => {
                Range { low: low.min(range.low), high: high.max(range.high), row_count: row_count + range.row_count }
            }
        };
        self.run.replace(Some(extended));
    }

    fn end_run(&self) -> Result<(), S::Error> {
        let Some(run) = self.run.take().filter(|run| run.row_count >= MIN_ROW_COUNT) else { return Ok(()) };
        self.apply_changes()?;
        self.set.borrow_mut().insert_range(run);
        self.is_changed.set(true);
        Ok(())
    }
}

//! A sample of one column's cells, with the values that its candidate sources have at those cells.

use std::cell::OnceCell;
use std::ops::Range;

use foldhash::HashMap;

use crate::block::columns::plan::Source;
use crate::block::columns::{CellWriter, ColumnId, RecordedColumn};

/// A sample consists of this many runs of consecutive cells, spread over the column.
const RUN_COUNT: usize = 4;
/// Candidates are collected from the events before this many cells.
const PROBE_COUNT: usize = 6;
/// The number of events before each probed cell that are searched for candidates.
const PROBE_DISTANCE: usize = 600;

/// Selects about `row_count` of `cells`.
pub fn select_rows(cells: &[u32], row_count: usize) -> Vec<u32> {
    let runs = cells.chunks(cells.len().div_ceil(RUN_COUNT));
    runs.flat_map(|run| run.iter().take(row_count.div_ceil(RUN_COUNT))).copied().collect()
}

/// Returns the varying columns that most often and most closely precede the `cells` of `column`, best first.
pub fn find_preceding_columns(
    writer: &CellWriter,
    is_varying: &[bool],
    column: ColumnId,
    cells: &[u32],
) -> Vec<ColumnId> {
    let event_indexes = &writer.get_columns()[column.to_index()].event_indexes;
    // The score of each column, and the last probe that counted it.
    let mut scores: HashMap<ColumnId, (usize, usize)> = HashMap::default();
    for &cell in cells.iter().rev().step_by(cells.len().div_ceil(PROBE_COUNT)) {
        let end = event_indexes[cell as usize] as usize;
        for (distance, &other) in writer.get_event_columns()[..end].iter().rev().take(PROBE_DISTANCE).enumerate() {
            if is_varying[other.to_index()] && other != column {
                let (score, last_probe) = scores.entry(other).or_default();
                if std::mem::replace(last_probe, end) != end {
                    *score += PROBE_DISTANCE - distance;
                }
            }
        }
    }
    let mut ranked: Vec<_> = scores.into_iter().map(|(other, (score, _))| (std::cmp::Reverse(score), other)).collect();
    ranked.sort_unstable();
    ranked.into_iter().map(|(_, other)| other).collect()
}

/// How the cells at hand relate to those that a static model will code.
#[derive(Clone, Copy)]
pub struct Sampling {
    pub share: f64,
    /// Whether the model will be fitted to all cells that it codes.
    pub is_fit_complete: bool,
}

pub struct Sample<'a> {
    columns: &'a [RecordedColumn],
    column: &'a RecordedColumn,
    /// The index of each row among the events of `column`.
    rows: Vec<u32>,
    pub values: Vec<i64>,
    /// The rows of each section. A keyed prediction remembers nothing from an earlier section.
    pub sections: Vec<Range<usize>>,
    /// Set for a static model.
    pub sampling: Option<Sampling>,
    /// Each source's value at each row, computed on first use.
    sources: Vec<(Source, OnceCell<Vec<i64>>)>,
}

impl<'a> Sample<'a> {
    pub fn new(columns: &'a [RecordedColumn], column: ColumnId, rows: Vec<u32>, sources: &[Source]) -> Self {
        let column = &columns[column.to_index()];
        let values = rows.iter().map(|&row| column.values[row as usize]).collect();
        let sources = sources.iter().copied().chain(column.dictionary_size.map(Source::Column));
        let sources = sources.map(|source| (source, OnceCell::new())).collect();
        Self { columns, column, rows, values, sources, sections: Vec::new(), sampling: None }
    }

    /// `section_ends` are event indexes.
    pub fn set_sections(&mut self, section_ends: &[u32], sampling: Option<Sampling>) {
        let find_row = |&end: &u32| self.rows.partition_point(|&row| self.column.event_indexes[row as usize] < end);
        let ends = section_ends.iter().map(find_row).chain([self.rows.len()]);
        let sections = ends.scan(0, |start, end| Some(std::mem::replace(start, end)..end));
        self.sections = sections.filter(|rows| !rows.is_empty()).collect();
        self.sampling = sampling;
    }

    /// Returns the column of the size of the dictionary that `source` indexes, or `None` if it holds numbers.
    pub fn get_dictionary(&self, source: Source) -> Option<ColumnId> {
        match source {
            Source::Column(other) => self.columns[other.to_index()].dictionary_size,
            Source::Previous | Source::SecondPrevious => self.column.dictionary_size,
        }
    }

    pub fn get_source_values(&self, source: Source) -> &[i64] {
        let (_, values) = self.sources.iter().find(|(other, _)| *other == source).expect("plans use only candidates");
        values.get_or_init(|| match source {
            Source::Previous => self.collect_earlier_values(1),
            Source::SecondPrevious => self.collect_earlier_values(2),
            Source::Column(other) => self.collect_latest_values(&self.columns[other.to_index()]),
        })
    }

    /// Looks up `sources` once, for a loop over the rows.
    pub fn select_sources(&self, sources: impl Iterator<Item = Source>) -> SelectedSources<'_> {
        SelectedSources(sources.map(|source| (source, self.get_source_values(source))).collect())
    }

    fn collect_earlier_values(&self, distance: u32) -> Vec<i64> {
        let get_value = |row: u32| self.column.values[row as usize];
        self.rows.iter().map(|row| row.checked_sub(distance).map_or(0, get_value)).collect()
    }

    fn collect_latest_values(&self, other: &RecordedColumn) -> Vec<i64> {
        let mut preceding_count = 0;
        let get_latest_value = |&row: &u32| {
            let event_index = self.column.event_indexes[row as usize];
            preceding_count += count_smaller(&other.event_indexes[preceding_count..], event_index);
            preceding_count.checked_sub(1).map_or(0, |latest| other.values[latest])
        };
        self.rows.iter().map(get_latest_value).collect()
    }
}

pub struct SelectedSources<'a>(Vec<(Source, &'a [i64])>);

impl SelectedSources<'_> {
    #[inline]
    pub fn get_value(&self, source: Source, row: usize) -> i64 {
        self.0.iter().find(|(other, _)| *other == source).expect("the source was selected").1[row]
    }
}

/// Counts the items of `sorted` below `bound`. A small result, the usual case, takes no unpredictable branch.
fn count_smaller(sorted: &[u32], bound: u32) -> usize {
    match sorted.first_chunk::<16>() {
        Some(head @ [.., last]) if *last >= bound => {
            head.iter().map(|&item| u32::from(item < bound)).sum::<u32>() as usize
        }
        _ => {
            // An exponential search stays near the start, and misses the processor's cache less often.
            let mut end = 32;
            while sorted.get(end).is_some_and(|&item| item < bound) {
                end *= 4;
            }
            sorted[..end.min(sorted.len())].partition_point(|&item| item < bound)
        }
    }
}

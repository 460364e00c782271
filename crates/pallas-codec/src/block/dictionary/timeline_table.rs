//! The author, time and sequence at every position of a segment.
//!
//! In order of position a sequence costs nothing and a time little, but a section holds only a sparse subset of the
//! positions. With this table it stores just those positions.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::columns::static_model::StoredModels;
use crate::block::columns::symbol_counter::SymbolCounter;
use crate::block::columns::{CellCoder, CellReader, CellWriter, ColumnId};
use crate::block::parallel::map_in_parallel;
use crate::block::planner::{PlanCache, Planner, Sampling, SectionCache};
use crate::block::schema::{ColumnKey, Stamp};

/// The table takes 16 bytes of memory for each position. A longer segment has curves instead.
pub const MAX_TIMELINE_LENGTH: usize = 1 << 25;
/// Pages are coded independently, on several threads.
const PAGE_LENGTH: usize = 1 << 19;
/// This many pages are decoded before their slots are moved into the table.
const PAGES_PER_BATCH: usize = 4;

/// The time in the high 48 bits, and the author's index plus 1 in the low 16. Zero stands for no entry.
#[derive(Clone, Copy, Default)]
struct TimeAndAuthor(i64);

impl TimeAndAuthor {
    fn new(time_ms: i64, author_cell: u16) -> Self {
        Self(time_ms << u16::BITS | i64::from(author_cell))
    }

    fn get_time_ms(self) -> i64 {
        self.0 >> u16::BITS
    }

    fn get_author(self) -> Option<usize> {
        usize::from(self.0 as u16).checked_sub(1)
    }
}

/// One position. The default has no entry.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
pub struct TimelineSlot {
    time_and_author: TimeAndAuthor,
    sequence: u32,
}

impl TimelineSlot {
    /// Returns `None` if a field of `stamp` is out of range.
    pub fn new(stamp: Stamp) -> Option<Self> {
        let time_and_author = TimeAndAuthor::new(stamp.time_ms, (stamp.author + 1).try_into().ok()?);
        let sequence = stamp.sequence.try_into().ok()?;
        (time_and_author.get_time_ms() == stamp.time_ms).then_some(Self { time_and_author, sequence })
    }
}

#[derive(Clone, Default)]
struct AuthorEntries {
    /// The indexes of the author's slots. An index in this list is a rank.
    slot_indexes: Vec<u32>,
    /// Each rank at which the sequence minus the rank changes, with the new difference.
    sequence_offsets: Vec<(u32, u32)>,
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct RankedSlot {
    time_and_author: TimeAndAuthor,
    rank: u32,
}

#[derive(Default)]
pub struct TimelineTable {
    first_position: i64,
    slots: Vec<RankedSlot>,
    authors: Vec<AuthorEntries>,
}

impl TimelineTable {
    #[inline]
    pub fn get_stamp(&self, position: i64) -> Option<Stamp> {
        let RankedSlot { time_and_author, rank } = *self.slots.get(self.get_slot_index(position))?;
        let author = time_and_author.get_author()?;
        let offsets = &self.authors[author].sequence_offsets;
        let (_, offset) = offsets[offsets.partition_point(|&(start, _)| start <= rank) - 1];
        Some(Stamp {
            position,
            author,
            time_ms: time_and_author.get_time_ms(),
            sequence: offset.wrapping_add(rank).into(),
        })
    }

    #[inline]
    pub fn get_position(&self, author: usize, rank: i64) -> Option<i64> {
        let slot_index = *self.authors[author].slot_indexes.get(usize::try_from(rank).ok()?)?;
        Some(self.first_position.wrapping_add(slot_index.into()))
    }

    /// Returns the author of the entry at `position`, and its rank.
    #[inline]
    pub fn get_rank(&self, position: i64) -> Option<(usize, usize)> {
        let RankedSlot { time_and_author, rank } = *self.slots.get(self.get_slot_index(position))?;
        Some((time_and_author.get_author()?, rank as usize))
    }

    /// Returns the first rank of `author` from `start` on that is after `position`. `start` is at most the rank count.
    #[inline]
    pub fn skip_ranks(&self, author: usize, start: usize, position: i64) -> usize {
        let (later, last_index) = (&self.authors[author].slot_indexes[start..], self.get_slot_index(position));
        let is_skipped = |&slot_index: &u32| slot_index as usize <= last_index;
        // An exponential search stays near the start, and misses the processor's cache less often.
        let mut end = 1;
        while later.get(end).is_some_and(is_skipped) {
            end *= 4;
        }
        start + later[..end.min(later.len())].partition_point(is_skipped)
    }

    /// Completes `stamps` from their positions.
    pub fn fill_stamps(&self, stamps: &mut [Stamp]) -> Option<()> {
        self.prefetch_stamps(stamps.iter().map(|stamp| stamp.position));
        stamps.iter_mut().try_for_each(|stamp| self.get_stamp(stamp.position).map(|filled| *stamp = filled))
    }

    /// Loads what [`Self::get_stamp`] reads for `positions` into the processor's cache.
    pub fn prefetch_stamps(&self, positions: impl Iterator<Item = i64>) {
        let slots = positions.filter_map(|position| self.slots.get(self.get_slot_index(position)));
        std::hint::black_box(slots.fold(0, |bits, slot| bits ^ slot.rank));
    }

    /// Likewise for [`Self::get_position`] of each author and rank.
    pub fn prefetch_positions(&self, ranks: &[(usize, i64)]) {
        let positions = ranks.iter().filter_map(|&(author, rank)| self.get_position(author, rank));
        std::hint::black_box(positions.fold(0, |bits, position| bits ^ position));
    }

    #[inline]
    fn get_slot_index(&self, position: i64) -> usize {
        position.wrapping_sub(self.first_position).try_into().unwrap_or(usize::MAX)
    }

    /// Returns the bit length of the mean distance between the entries of `author`, who has some.
    pub fn get_rank_scale(&self, author: usize) -> u32 {
        (self.slots.len() / self.authors[author].slot_indexes.len()).ilog2()
    }

    fn push_slot(&mut self, TimelineSlot { time_and_author, sequence }: TimelineSlot) {
        let mut rank = 0;
        if let Some(author) = time_and_author.get_author() {
            let AuthorEntries { slot_indexes, sequence_offsets } = &mut self.authors[author];
            rank = slot_indexes.len() as u32;
            if sequence_offsets.last().is_none_or(|&(_, offset)| offset.wrapping_add(rank) != sequence) {
                sequence_offsets.push((rank, sequence.wrapping_sub(rank)));
            }
            slot_indexes.push(self.slots.len() as u32);
        }
        self.slots.push(RankedSlot { time_and_author, rank });
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct StoredTimeline {
    first_position: i64,
    pages: Vec<Page>,
}

impl StoredTimeline {
    pub fn encode(first_position: i64, slots: &[TimelineSlot], author_count: usize) -> Self {
        let has_entry = |slot: &TimelineSlot| { slot.time_and_author }.get_author().is_some();
        let start = slots.iter().position(has_entry).unwrap_or(0);
        let slots = &slots[start..slots.iter().rposition(has_entry).map_or(0, |last| last + 1)];
        let pages =
            map_in_parallel(&Vec::from_iter(slots.chunks(PAGE_LENGTH)), |slots| Page::encode(slots, author_count));
        Self { first_position: first_position.wrapping_add(start as i64), pages }
    }

    pub fn decode(&self, author_count: usize) -> Option<TimelineTable> {
        let unused_length =
            self.pages.iter().try_fold(MAX_TIMELINE_LENGTH, |unused, page| unused.checked_sub(page.slot_count))?;
        let mut table = TimelineTable {
            first_position: self.first_position,
            slots: Vec::with_capacity(MAX_TIMELINE_LENGTH - unused_length),
            authors: vec![AuthorEntries::default(); author_count],
        };
        let decode_pages = |pages| map_in_parallel(pages, |page: &Page| page.decode(author_count));
        for slots in self.pages.chunks(PAGES_PER_BATCH).flat_map(decode_pages) {
            slots?.into_iter().for_each(|slot| table.push_slot(slot));
        }
        table.authors.iter_mut().for_each(|entries| entries.slot_indexes.shrink_to_fit());
        Some(table)
    }
}

#[derive(Serialize, Deserialize)]
struct Page {
    slot_count: usize,
    models: StoredModels,
    cell_stream: Bytes,
}

impl Page {
    fn encode(slots: &[TimelineSlot], author_count: usize) -> Self {
        let (mut cells, mut model) = (CellWriter::default(), PageModel::new(author_count));
        slots.iter().for_each(|&slot| _ = model.code_slot(&mut cells, slot));
        let column_keys = (0..cells.get_columns().len() as u8).map(|index| ColumnKey::default().derive_child(&[index]));
        let (column_keys, cache) = (Vec::from_iter(column_keys), PlanCache::default());
        let sampling = Sampling { share: 1.0, is_fit_complete: true };
        let planner = Planner::new(&cells, SectionCache::new(&cache, &column_keys), [], Some(sampling));
        let counter = SymbolCounter::new(planner.choose_model_plans());
        counter.add_section(&cells);
        let models = counter.finish(1.0);
        let decoded_models = models.decode().expect("SymbolCounter bounds the models");
        let cell_stream = cells.encode(Some(&decoded_models), |column| planner.choose_plan(column), None).into();
        Self { slot_count: slots.len(), models, cell_stream }
    }

    fn decode(&self, author_count: usize) -> Option<Vec<TimelineSlot>> {
        let models = self.models.decode()?;
        let (mut cells, mut model) = (CellReader::new(&self.cell_stream, Some(&models)), PageModel::new(author_count));
        (0..self.slot_count).map(|_| model.code_slot(&mut cells, TimelineSlot::default())).collect()
    }
}

/// The columns of a page. Only `Author`, `SequenceStep` and `Time` have cells.
#[derive(Clone, Copy)]
enum Column {
    Author,
    IsSameAuthor,
    SequenceStep,
    /// The bit length of the recent gaps between times.
    GapClass,
    Time,
}

impl From<Column> for ColumnId {
    fn from(column: Column) -> Self {
        Self(column as u32)
    }
}

struct PageModel {
    /// By author index.
    sequences: Vec<u32>,
    previous: TimeAndAuthor,
    /// A moving average of the gaps' bit lengths, in sixteenths.
    mean_gap_length: u32,
}

impl PageModel {
    fn new(author_count: usize) -> Self {
        Self { sequences: vec![0; author_count], previous: TimeAndAuthor::default(), mean_gap_length: 0 }
    }

    /// Returns `None` if the author's index is invalid.
    #[inline]
    fn code_slot(&mut self, cells: &mut impl CellCoder, slot: TimelineSlot) -> Option<TimelineSlot> {
        let TimelineSlot { time_and_author, sequence } = slot;
        let author_cell = cells.code(Column::Author, (time_and_author.0 as u16).into()) as u16;
        let Some(author) = usize::from(author_cell).checked_sub(1) else { return Some(TimelineSlot::default()) };
        cells.observe(Column::IsSameAuthor, (self.previous.get_author() == Some(author)).into());
        let latest_sequence = self.sequences.get_mut(author)?;
        let step = cells.code(Column::SequenceStep, i64::from(sequence) - i64::from(*latest_sequence));
        *latest_sequence = latest_sequence.wrapping_add(step as u32);

        cells.observe(Column::GapClass, (self.mean_gap_length / 16).into());
        let time_and_author = TimeAndAuthor::new(cells.code(Column::Time, time_and_author.get_time_ms()), author_cell);
        let gap = time_and_author.get_time_ms().abs_diff(self.previous.get_time_ms());
        self.mean_gap_length = self.mean_gap_length - self.mean_gap_length / 16 + (gap + 1).ilog2();
        self.previous = time_and_author;
        Some(TimelineSlot { time_and_author, sequence: *latest_sequence })
    }
}

//! The newest entries of the collections that devices follow, and what has been computed from each.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;

use pallas_codec::block::get_raw_size;
use pallas_codec::delta::compute_delta;
use pallas_codec::entry::{LogEntry, RecordKey, WritePosition};
use pallas_wire::index::IndexDefinition;
use pallas_wire::push::{BaseHash, MAX_FOLLOWED_SPAN, PushedState};
use pallas_wire::query::{ChangeFilter, Record};

use crate::erasure::ErasureIndex;
use crate::execution::{QuerySource, ResolvedIndex, read_current, read_record};
use crate::index::RecordTerms;

/// The log may have grown since a device has compared its position with [`MAX_FOLLOWED_SPAN`].
const MAX_WINDOW_SPAN: u64 = 2 * MAX_FOLLOWED_SPAN;
/// The limit on all windows together. The oldest entries of the largest one go first.
const MAX_TOTAL_BYTES: usize = 128 << 20;
/// One extension of a window decodes at most this much of the store, because all frames wait meanwhile.
const MAX_SCAN_DECODED_BYTES: u64 = 64 << 20;

/// A cache of one branch of the log. Each call may pass a later state of it.
#[derive(Clone, Debug, Default)]
pub struct RecentChanges {
    /// By [`ChangeFilter::collection`].
    windows: BTreeMap<Option<String>, Window>,
    /// Those of the log when the windows were read.
    erasures: ErasureIndex,
}

/// All entries of one collection that follow `start`, up to `end`.
#[derive(Clone, Debug, Default)]
pub(super) struct Window {
    start: WritePosition,
    end: WritePosition,
    /// The window never extends before this position again, because that has exceeded a limit.
    min_start: WritePosition,
    entries: VecDeque<RecentEntry>,
    /// The position of the last entry of each record.
    last_positions: HashMap<RecordKey, WritePosition>,
    byte_count: usize,
}

#[derive(Clone, Debug)]
struct RecentEntry {
    entry: LogEntry,
    /// Whether the record is erased just before or after `entry`.
    has_erased_state: bool,
    /// The record before `entry`, once it has been read.
    previous: Option<Option<Record>>,
    /// For each index, the terms of `previous` and of the entry's value.
    terms: Vec<(IndexDefinition, [RecordTerms; 2])>,
    /// The change from `previous` to the record's state after its entry at this position.
    change: Option<(WritePosition, PushedState)>,
    byte_count: usize,
}

impl RecentChanges {
    /// Returns the window of `collection` with all its entries after `after`, or `None` if that exceeds a limit.
    pub(super) fn load_window<S: QuerySource + ?Sized>(
        &mut self,
        source: &S,
        collection: &Option<String>,
        after: WritePosition,
    ) -> Result<Option<&mut Window>, S::Error> {
        let (last, erasures) = (source.get_last_position(), source.get_erasures());
        // A marker changes earlier entries and states (rule E2).
        if erasures != self.erasures {
            *self = Self { erasures, ..Self::default() };
        }
        let create_window = || Window { start: last, end: last, ..Window::default() };
        let window = self.windows.entry(collection.clone()).or_insert_with(create_window);
        if window.end != last {
            match scan_entries(source, collection, window.end..last)? {
                Some(entries) => entries.into_iter().for_each(|entry| window.insert_entry(entry, &self.erasures)),
                None => *window = create_window(),
            }
            window.end = last;
        }
        if (window.min_start..window.start).contains(&after) && last.0 - after.0 <= MAX_WINDOW_SPAN {
            match scan_entries(source, collection, after..window.start)? {
                Some(entries) => {
                    entries.into_iter().rev().for_each(|entry| window.insert_entry(entry, &self.erasures));
                    window.start = after;
                }
                // Without this step, many devices at nearly the same position would each repeat the scan.
                None => window.min_start = WritePosition(after.0.midpoint(window.start.0 + 1)),
            }
        }
        while window.entries.front().is_some_and(|first| first.entry.position.0 + MAX_WINDOW_SPAN < last.0) {
            window.remove_first_entry();
        }
        Ok((window.start..=last).contains(&after).then_some(window))
    }

    pub(super) fn trim_windows(&mut self) {
        let end = self.windows.values().map(|window| window.end.0).max().unwrap_or_default();
        self.windows.retain(|_, window| window.end.0 + MAX_WINDOW_SPAN >= end);
        while self.windows.values().map(|window| window.byte_count).sum::<usize>() > MAX_TOTAL_BYTES {
            let largest = self.windows.values_mut().max_by_key(|window| window.byte_count);
            largest.expect("the sum is positive").remove_first_entry();
        }
    }
}

/// Returns the entries of `collection` that follow `range.start`, up to `range.end`, or `None` if they exceed a limit.
fn scan_entries<S: QuerySource + ?Sized>(
    source: &S,
    collection: &Option<String>,
    range: Range<WritePosition>,
) -> Result<Option<Vec<LogEntry>>, S::Error> {
    if range.is_empty() || range.end.0 - range.start.0 > MAX_WINDOW_SPAN {
        return Ok(None);
    }
    let filter = ChangeFilter { collection: collection.clone(), id_prefix: String::new() };
    let (mut entries, mut byte_count) = (Vec::new(), 0);
    let max_decoded_bytes = source.get_decoded_bytes() + MAX_SCAN_DECODED_BYTES;
    for entry in source.scan_changes(&filter, range.start) {
        let entry = entry?;
        if entry.position > range.end {
            break;
        }
        if filter.matches_key(&entry.key) {
            byte_count += get_raw_size(&entry);
            entries.push(entry);
        }
        if byte_count > MAX_TOTAL_BYTES / 2 || source.get_decoded_bytes() > max_decoded_bytes {
            return Ok(None);
        }
    }
    Ok(Some(entries))
}

impl Window {
    pub fn list_offsets(&self, after: WritePosition) -> Range<usize> {
        self.entries.partition_point(|recent| recent.entry.position <= after)..self.entries.len()
    }

    pub fn get_entry(&self, offset: usize) -> &LogEntry {
        &self.entries[offset].entry
    }

    /// Returns whether `index` selected the record before the entry at `offset`, and whether it may have otherwise.
    pub fn match_index<S: QuerySource + ?Sized>(
        &mut self,
        source: &S,
        offset: usize,
        (definition, matcher): &ResolvedIndex,
    ) -> Result<(bool, bool), S::Error> {
        let find_terms = |recent: &RecentEntry| recent.terms.iter().position(|(known, _)| known == definition);
        if find_terms(&self.entries[offset]).is_none() {
            let previous = self.read_previous(source, offset)?.map(|record| record.value).unwrap_or_default();
            let terms = [&previous, &self.get_entry(offset).value].map(|value| RecordTerms::extract(definition, value));
            self.add_bytes(offset, terms.iter().map(RecordTerms::get_size).sum());
            self.entries[offset].terms.push((definition.clone(), terms));
        }
        let recent @ RecentEntry { entry, terms, .. } = &self.entries[offset];
        let (_, [previous_terms, value_terms]) = &terms[find_terms(recent).expect("the terms were just added")];
        // An erased state cannot be read, so it may have matched.
        let may_be_selected = recent.has_erased_state || value_terms.may_select_after(entry.operation, matcher);
        Ok((previous_terms.matches(matcher), may_be_selected))
    }

    /// Returns the current state of the record of the entry at `offset`. With `allows_delta`, it may refer to the state
    /// before that entry.
    pub fn create_state<S: QuerySource + ?Sized>(
        &mut self,
        source: &S,
        offset: usize,
        allows_delta: bool,
    ) -> Result<PushedState, S::Error> {
        let RecentEntry { entry, change, .. } = &self.entries[offset];
        let last_position = self.last_positions[&entry.key];
        if let Some((_, state)) = change.as_ref().filter(|(position, _)| allows_delta && *position == last_position) {
            return Ok(state.clone());
        }
        let Some(Record { value, version, .. }) = read_current(source, &entry.key)? else {
            return Ok(PushedState::Deleted);
        };
        if !allows_delta {
            return Ok(PushedState::Whole { version, value });
        }
        let delta = self.read_previous(source, offset)?.map(|base| (compute_delta(&base.value, &value), base));
        let (byte_count, state) = match delta.filter(|(delta, _)| delta.len() < value.len() * 3 / 4) {
            Some((delta, base)) => {
                let base_hash = BaseHash::compute(&base.value);
                (delta.len(), PushedState::Delta { version, base_hash, delta: delta.into() })
            }
            None => (value.len(), PushedState::Whole { version, value }),
        };
        if self.entries[offset].change.replace((last_position, state.clone())).is_none() {
            self.add_bytes(offset, byte_count);
        }
        Ok(state)
    }

    fn read_previous<S: QuerySource + ?Sized>(
        &mut self,
        source: &S,
        offset: usize,
    ) -> Result<Option<Record>, S::Error> {
        let RecentEntry { entry, previous, .. } = &self.entries[offset];
        if let Some(previous) = previous {
            return Ok(previous.clone());
        }
        let previous = read_record(source, &entry.key, WritePosition(entry.position.0 - 1))?;
        let previous = previous.map(|record| Record { value: record.value.to_vec().into(), ..record });
        self.add_bytes(offset, previous.as_ref().map_or(0, |record| record.value.len()));
        Ok(self.entries[offset].previous.insert(previous).clone())
    }

    /// `entry` must precede or follow all others.
    fn insert_entry(&mut self, entry: LogEntry, erasures: &ErasureIndex) {
        let positions = [WritePosition(entry.position.0 - 1), entry.position];
        let has_erased_state = positions.into_iter().any(|position| erasures.is_erased(&entry.key, position));
        // The value may be a slice of a whole page of the store.
        let entry = erasures.mask_entry(LogEntry { value: entry.value.to_vec().into(), ..entry });
        let last_position = self.last_positions.entry(entry.key.clone()).or_default();
        *last_position = entry.position.max(*last_position);
        let byte_count = get_raw_size(&entry) + 2 * size_of::<RecentEntry>();
        self.byte_count += byte_count;
        let offset = if entry.position <= self.start { 0 } else { self.entries.len() };
        let (previous, terms, change) = Default::default();
        self.entries.insert(offset, RecentEntry { entry, has_erased_state, previous, terms, change, byte_count });
    }

    fn remove_first_entry(&mut self) {
        let Some(RecentEntry { entry, byte_count, .. }) = self.entries.pop_front() else { return };
        if self.last_positions[&entry.key] == entry.position {
            self.last_positions.remove(&entry.key);
        }
        (self.start, self.min_start, self.byte_count) = (entry.position, entry.position, self.byte_count - byte_count);
    }

    fn add_bytes(&mut self, offset: usize, byte_count: usize) {
        self.entries[offset].byte_count += byte_count;
        self.byte_count += byte_count;
    }
}

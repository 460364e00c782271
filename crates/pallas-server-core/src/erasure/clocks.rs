//! The age of a log entry. Any one clock may be wrong by years, and an erasure cannot be undone (rule E6).

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::entry::{LogEntry, WriteId, WritePosition};
use pallas_model::execution::QuerySource;
use pallas_wire::collection::{ENROLMENT_COLLECTION, ERASURE_COLLECTION};
use pallas_wire::query::ChangeFilter;
use pallas_wire::write::IMPORT_DEVICE_NAME;

use super::log_scans::read_headers;

/// The latest writes of the devices are taken from this many positions.
const RECENT_POSITION_COUNT: u64 = 10_000;
/// The writes after an entry are read in aligned windows of this many positions.
const WINDOW_POSITION_COUNT: u64 = 200;
/// The clock of an author, or of the server, counts only beside those of this many other devices.
const MIN_OTHER_CLOCK_COUNT: usize = 2;

struct Window {
    /// The last position.
    end: u64,
    /// The first write of each device and producer.
    first_entries: Vec<LogEntry>,
}

/// What an erasure by age depends on besides the log's entries.
#[derive(Clone, Copy, Debug, Default)]
pub struct AgeContext {
    /// The server's clock.
    pub now_ms: i64,
    /// Whether an import or a salvage may yet add the write that publishes or restores an attachment.
    pub is_log_incomplete: bool,
    /// The highest position at which a forced recovery continued the log. An unknown branch may continue it otherwise.
    pub recovery_position: WritePosition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Age {
    Reached,
    NotReached,
    /// The server's clock says that it is reached, but too little confirms that.
    Disputed,
}

pub(super) struct Clocks<'a, S: ?Sized> {
    log: &'a S,
    context: AgeContext,
    /// The last entry of each device that has written recently.
    last_entries: BTreeMap<Arc<str>, LogEntry>,
    /// The results of [`Self::read_next_window`], by `start`.
    windows: BTreeMap<u64, Rc<Window>>,
}

impl<'a, S: QuerySource + ?Sized> Clocks<'a, S> {
    pub fn read(log: &'a S, context: AgeContext) -> Result<Self, S::Error> {
        let after = WritePosition(log.get_last_position().0.saturating_sub(RECENT_POSITION_COUNT));
        let entries = read_device_entries(log, after, RECENT_POSITION_COUNT)?;
        let last_entries = entries.into_iter().map(|entry| (entry.device.clone(), entry)).collect();
        Ok(Self { log, context, last_entries, windows: BTreeMap::new() })
    }

    /// Compares the age of `entry` with `min_age`, by the server's clock and by the median of the devices' clocks.
    pub fn check_age(&mut self, entry: &LogEntry, min_age: Duration) -> Result<Age, S::Error> {
        if min_age.is_zero() {
            return Ok(Age::Reached);
        }
        if !has_elapsed(entry.time_ms, self.context.now_ms, min_age) {
            return Ok(Age::NotReached);
        }
        let Some(logged_ms) = self.find_latest_time_ms(entry)? else { return Ok(Age::Disputed) };
        let times = sort_times(self.last_entries.values().map(|entry| entry.time_ms));
        let is_confirmed = times.len() >= MIN_OTHER_CLOCK_COUNT
            && has_elapsed(logged_ms, times[(times.len() - 1) / 2], min_age)
            && !self.context.is_log_incomplete;
        Ok(match has_elapsed(logged_ms, self.context.now_ms, min_age) {
            true if is_confirmed => Age::Reached,
            true => Age::Disputed,
            false => Age::NotReached,
        })
    }

    /// Returns the last write under the device name of `entry`, if its time is at least `delay` later.
    pub fn find_later_write(&self, entry: &LogEntry, delay: Duration) -> Option<WriteId> {
        let later = self.last_entries.get(&entry.device).filter(|later| later.position > entry.position)?;
        has_elapsed(entry.time_ms, later.time_ms, delay).then_some(later.write_id)
    }

    /// Returns the latest time at which `entry` was made, unless too few other devices have written since. Its author's
    /// clock may be behind, and an earlier write of another device does not show how much time has passed after it.
    fn find_latest_time_ms(&mut self, entry: &LogEntry) -> Result<Option<i64>, S::Error> {
        let mut after = entry.position.0.next_multiple_of(WINDOW_POSITION_COUNT);
        let mut witnesses = Vec::new();
        add_witnesses(
            &mut witnesses,
            entry,
            &read_first_entries(self.log, entry.position.0, after - entry.position.0)?,
        );
        while witnesses.len() < MIN_OTHER_CLOCK_COUNT {
            if after >= self.log.get_last_position().0 {
                return Ok(None);
            }
            let window = self.read_next_window(after)?;
            add_witnesses(&mut witnesses, entry, &window.first_entries);
            after = window.end;
        }
        let times = sort_times(witnesses.iter().map(|witness| witness.time_ms));
        Ok(Some(times[times.len() / 2].max(entry.time_ms)))
    }

    /// Returns the first window after position `start` that has a write of a device, or else the last one.
    fn read_next_window(&mut self, start: u64) -> Result<Rc<Window>, S::Error> {
        let mut after = start;
        let window = loop {
            if let Some(window) = self.windows.get(&after) {
                break window.clone();
            }
            let first_entries = read_first_entries(self.log, after, WINDOW_POSITION_COUNT)?;
            let end = after + WINDOW_POSITION_COUNT;
            if !first_entries.is_empty() || end >= self.log.get_last_position().0 {
                break Rc::new(Window { end, first_entries });
            }
            after = end;
        };
        let starts = (start..=after).step_by(WINDOW_POSITION_COUNT as usize);
        self.windows.extend(starts.map(|position| (position, window.clone())));
        Ok(window)
    }
}

/// Adds each of `candidates` that shares neither its device nor its producer with `entry` or with one of `witnesses`.
/// An import before 0.4.0 is recognisable only by its one producer for all authors.
fn add_witnesses(witnesses: &mut Vec<LogEntry>, entry: &LogEntry, candidates: &[LogEntry]) {
    for candidate in candidates {
        let is_independent = |other: &LogEntry| {
            other.device != candidate.device && other.write_id.producer != candidate.write_id.producer
        };
        if witnesses.iter().chain([entry]).all(is_independent) {
            witnesses.push(candidate.clone());
        }
    }
}

/// Returns the first write of each device and producer at the `count` positions after `after`.
fn read_first_entries<S: QuerySource + ?Sized>(log: &S, after: u64, count: u64) -> Result<Vec<LogEntry>, S::Error> {
    let (mut entries, mut authors) = (read_device_entries(log, WritePosition(after), count)?, BTreeSet::new());
    entries.retain(|entry| authors.insert((entry.device.clone(), entry.write_id.producer)));
    Ok(entries)
}

/// Omits the writes that carry the server's clock, or a time from an imported file.
fn read_device_entries<S: QuerySource + ?Sized>(
    log: &S,
    after: WritePosition,
    count: u64,
) -> Result<Vec<LogEntry>, S::Error> {
    let is_from_server = |entry: &LogEntry| {
        matches!(&*entry.key.collection, ERASURE_COLLECTION | ENROLMENT_COLLECTION)
            || entry.write_id.producer.is_import()
            || &*entry.device == IMPORT_DEVICE_NAME
            || &*entry.device == super::SERVER_AUTHOR
    };
    let entries = read_headers(log, &ChangeFilter::default(), after, count)?;
    let writes = entries.chunk_by(|left, right| left.write_id == right.write_id);
    Ok(writes.filter(|entries| !entries.iter().any(is_from_server)).map(|entries| entries[0].clone()).collect())
}

fn sort_times(times: impl Iterator<Item = i64>) -> Vec<i64> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times
}

fn has_elapsed(start_ms: i64, end_ms: i64, duration: Duration) -> bool {
    u128::try_from(end_ms.saturating_sub(start_ms)).is_ok_and(|elapsed_ms| elapsed_ms >= duration.as_millis())
}

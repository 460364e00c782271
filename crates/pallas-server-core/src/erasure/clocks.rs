//! The age of a log entry. Any one clock may be wrong by years, and an erasure cannot be undone (rule E6).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::entry::{LogEntry, WritePosition};
use pallas_wire::collection::{ENROLMENT_COLLECTION, ERASURE_COLLECTION};
use pallas_wire::execution::QuerySource;
use pallas_wire::query::ChangeFilter;
use pallas_wire::write::IMPORT_DEVICE_NAME;

use super::log_scans::read_headers;

/// The numbers of entries whose clocks are compared. The second applies if the first has too few devices.
const SAMPLE_SIZES: [u64; 2] = [200, 10_000];
/// The median of this many clocks is not a wrong one.
const MIN_CLOCK_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Age {
    Reached,
    NotReached,
    /// Only the server's clock says that it is reached.
    Disputed,
}

pub(super) struct Clocks<'a, S: ?Sized> {
    log: &'a S,
    server_time_ms: i64,
    /// The last entry of each device that has written recently.
    last_entries: BTreeMap<Arc<str>, LogEntry>,
}

impl<'a, S: QuerySource + ?Sized> Clocks<'a, S> {
    pub fn read(log: &'a S, server_time_ms: i64) -> Result<Self, S::Error> {
        let after = WritePosition(log.get_last_position().0.saturating_sub(SAMPLE_SIZES[1]));
        let entries = read_device_entries(log, after, SAMPLE_SIZES[1])?;
        Ok(Self { log, server_time_ms, last_entries: index_by_device(entries) })
    }

    /// Compares the age of `entry` with `min_age`, by the server's clock and by the median of the devices' clocks.
    pub fn check_age(&self, entry: &LogEntry, min_age: Duration) -> Result<Age, S::Error> {
        if min_age.is_zero() {
            return Ok(Age::Reached);
        }
        let (logged_ms, times) = (self.estimate_time_ms(entry)?, sort_times(&self.last_entries));
        let is_reached_at = |&time_ms: &i64| has_elapsed(logged_ms, time_ms, min_age);
        Ok(match is_reached_at(&self.server_time_ms) {
            true if times.get(times.len().saturating_sub(1) / 2).is_some_and(is_reached_at) => Age::Reached,
            true => Age::Disputed,
            false => Age::NotReached,
        })
    }

    /// Returns whether the author of `entry` has written again, at least `delay` later by its own clock.
    pub fn has_later_write(&self, entry: &LogEntry, delay: Duration) -> bool {
        let later = self.last_entries.get(&entry.device).filter(|later| later.position > entry.position);
        later.is_some_and(|later| has_elapsed(entry.time_ms, later.time_ms, delay))
    }

    /// Returns when `entry` was logged. Its author may have been offline for long, or have a clock that is behind.
    fn estimate_time_ms(&self, entry: &LogEntry) -> Result<i64, S::Error> {
        let mut times = Vec::new();
        for count in SAMPLE_SIZES {
            let after = WritePosition(entry.position.0.saturating_sub(count / 2));
            let mut neighbors = read_device_entries(self.log, after, count)?;
            neighbors.sort_by_key(|neighbor| std::cmp::Reverse(neighbor.position.0.abs_diff(entry.position.0)));
            times = sort_times(&index_by_device(neighbors));
            if times.len() >= MIN_CLOCK_COUNT {
                break;
            }
        }
        Ok(times.get(times.len() / 2).map_or(entry.time_ms, |&median_ms| median_ms.max(entry.time_ms)))
    }
}

/// Omits the writes that carry the server's clock.
fn read_device_entries<S: QuerySource + ?Sized>(
    log: &S,
    after: WritePosition,
    count: u64,
) -> Result<Vec<LogEntry>, S::Error> {
    let is_from_server = |entry: &LogEntry| {
        matches!(&*entry.key.collection, ERASURE_COLLECTION | ENROLMENT_COLLECTION)
            || &*entry.device == IMPORT_DEVICE_NAME
    };
    let entries = read_headers(log, &ChangeFilter::default(), after, count)?;
    let writes = entries.chunk_by(|left, right| left.write_id == right.write_id);
    Ok(writes.filter(|entries| !entries.iter().any(is_from_server)).map(|entries| entries[0].clone()).collect())
}

/// Keeps the last of each device's `entries`.
fn index_by_device(entries: Vec<LogEntry>) -> BTreeMap<Arc<str>, LogEntry> {
    entries.into_iter().map(|entry| (entry.device.clone(), entry)).collect()
}

fn sort_times(entries: &BTreeMap<Arc<str>, LogEntry>) -> Vec<i64> {
    let mut times = Vec::from_iter(entries.values().map(|entry| entry.time_ms));
    times.sort_unstable();
    times
}

fn has_elapsed(start_ms: i64, end_ms: i64, duration: Duration) -> bool {
    u128::try_from(end_ms.saturating_sub(start_ms)).is_ok_and(|elapsed_ms| elapsed_ms >= duration.as_millis())
}

//! Detects jumps of the wall clock by comparison with the boot clock, so that two stored times give a true duration.

use serde::{Deserialize, Serialize};

use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const ROW_KEY: &[u8] = b"clock span";

/// A larger change of the difference between the two clocks starts a new span.
const MAX_OFFSET_ERROR_MS: u64 = 100;
/// The clocks of two devices differ in rate by less than the inverse of this.
const RATE_ERROR_DIVISOR: u64 = 1000;

/// A clock that nobody can set, and that runs on while the host is suspended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BootTime {
    /// Changes whenever `elapsed_ms` starts again.
    pub boot_id: u128,
    pub elapsed_ms: i64,
}

/// A period without a boot and without a jump of the wall clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Span {
    boot_id: u128,
    /// The wall clock minus the boot clock.
    offset_ms: i64,
    start_time_ms: i64,
    /// The outbox index of its first write.
    first_index: u64,
}

#[derive(Debug)]
pub(super) struct ClockSpan {
    /// `None` until the first reading of the clocks.
    span: Option<Span>,
    is_stored: bool,
}

impl ClockSpan {
    pub fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        Ok(Self { span: load_row(storage, Table::ClientState, ROW_KEY)?, is_stored: true })
    }

    /// `next_index` is the outbox index of the next write.
    pub fn record_clocks(&mut self, time_ms: i64, BootTime { boot_id, elapsed_ms }: BootTime, next_index: u64) {
        let offset_ms = time_ms.saturating_sub(elapsed_ms);
        let is_current = |span: Span| {
            span.boot_id == boot_id
                && span.offset_ms.abs_diff(offset_ms) <= MAX_OFFSET_ERROR_MS
                && span.first_index <= next_index
        };
        if !self.span.is_some_and(is_current) {
            let span = Span { boot_id, offset_ms, start_time_ms: time_ms, first_index: next_index };
            *self = Self { span: Some(span), is_stored: false };
        }
    }

    /// Must be part of each transaction that stores a time.
    pub fn store_span(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        match self.span.filter(|_| !std::mem::replace(&mut self.is_stored, true)) {
            Some(span) => store_row(storage, Table::ClientState, ROW_KEY, &span),
            None => Ok(()),
        }
    }

    /// Returns a lower bound on the age at `time_ms`, by any device's clock, of an event that was recorded at
    /// `event_time_ms`. An event of an earlier span precedes the start of this one, whatever its time says.
    pub fn compute_min_age_ms(&self, event_time_ms: i64, time_ms: i64) -> u64 {
        let start_time_ms = self.span.map_or(time_ms, |span| span.start_time_ms.max(event_time_ms));
        let age_ms = time_ms.saturating_sub(start_time_ms).max(0) as u64;
        age_ms - age_ms / RATE_ERROR_DIVISOR
    }

    /// Returns the outbox index from which the times of writes are comparable with the current time.
    pub fn get_first_index(&self) -> u64 {
        self.span.map_or(u64::MAX, |span| span.first_index)
    }
}

//! Trace time. Writes are scheduled in ticks, which pass evenly with activity and map to a daily rhythm.

pub const HOUR_MS: u64 = 3_600_000;
/// A day has as many ticks as milliseconds.
pub const DAY_MS: u64 = 24 * HOUR_MS;
/// The length of the history, whatever its size.
pub const HISTORY_TICKS: u64 = 300 * DAY_MS;
/// 2026-01-01T00:00:00Z.
const START_TIME_MS: u64 = 1_767_225_600_000;
/// The share of a day's writes in each hour, in thousandths.
const HOURLY_ACTIVITY: [u64; 24] =
    [5, 4, 3, 3, 4, 8, 20, 48, 85, 105, 110, 100, 65, 70, 90, 85, 68, 45, 28, 18, 13, 10, 7, 6];

/// Converts a tick to Unix milliseconds. Monotonic.
pub fn convert_tick(tick: u64) -> u64 {
    let mut remaining_ticks = tick % DAY_MS;
    let mut time_ms = START_TIME_MS + tick - remaining_ticks;
    for share in HOURLY_ACTIVITY {
        let hour_ticks = share * (DAY_MS / 1000);
        if remaining_ticks < hour_ticks {
            return time_ms + remaining_ticks * HOUR_MS / hour_ticks;
        }
        remaining_ticks -= hour_ticks;
        time_ms += HOUR_MS;
    }
    time_ms
}

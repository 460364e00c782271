//! Logs the slow steps of the write path.

use std::time::{Duration, Instant};

const SLOW_STEP_DURATION: Duration = Duration::from_millis(30);

/// Runs a step that every write waits for, and logs it if it is slow.
pub fn run_timed_step<T>(step: &str, run: impl FnOnce() -> T) -> T {
    let start_time = Instant::now();
    let (result, duration) = (run(), start_time.elapsed());
    if duration >= SLOW_STEP_DURATION {
        tracing::debug!(step, ?duration, "a step of the write path was slow");
    }
    result
}

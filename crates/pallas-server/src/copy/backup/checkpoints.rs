//! Selects the superseded states that a backup keeps as checkpoints.
//!
//! A program that copies the backup's files receives a whole state if that state exists throughout the transfer.

use std::collections::BTreeSet;

/// Every state is kept for this long after it was superseded.
const RECENT_SECONDS: u64 = 10 * 60;
/// The state at the start of each period is kept until the end of the next. A transfer that takes at most one period thus
/// receives a state that was at most one period old at its start. Each checkpoint may hold its own base segment.
const PERIOD_SECONDS: [u64; 2] = [60 * 60, 24 * 60 * 60];

/// Returns the indexes to keep of `write_times`, which has one Unix time for each state, oldest state first.
pub(super) fn select_checkpoints(write_times: &[u64], now: u64) -> BTreeSet<usize> {
    let successor_times = write_times.iter().skip(1).enumerate();
    let recent = successor_times.filter(|(_, time)| now.abs_diff(**time) < RECENT_SECONDS).map(|(index, _)| index);
    let period_starts =
        PERIOD_SECONDS.into_iter().flat_map(|period| [0, period].map(|age| (now - now % period).saturating_sub(age)));
    let find_state = |start| write_times.iter().rposition(|&time| time < start).unwrap_or(0);
    recent.chain(period_starts.map(find_state)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_transfer_of_up_to_a_day_overlaps_a_recent_state() {
        const UPDATE_SECONDS: u64 = 100;
        let mut listings = vec![Vec::new()];
        for now in (0..4 * PERIOD_SECONDS[1]).step_by(UPDATE_SECONDS as usize) {
            let write_times = [&listings[listings.len() - 1][..], &[now]].concat();
            let mut indexes = select_checkpoints(&write_times, now);
            indexes.insert(write_times.len() - 1);
            assert!(indexes.len() as u64 <= RECENT_SECONDS / UPDATE_SECONDS + 5, "{write_times:?}");
            listings.push(indexes.into_iter().map(|index| write_times[index]).collect());
        }
        for (duration, max_age) in
            [(RECENT_SECONDS, 0)].into_iter().chain(PERIOD_SECONDS.map(|period| (period, period)))
        {
            for window in listings[1..].windows((duration / UPDATE_SECONDS) as usize + 1) {
                let (first, last) = (&window[0], &window[window.len() - 1]);
                let received = first.iter().rfind(|time| last.contains(time)).expect("one state is in both listings");
                assert!(first[first.len() - 1] - received <= max_age, "{first:?} and {last:?}");
            }
        }
    }
}

//! The highest position that was certainly known to be saved before a given time.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use super::servers::Servers;
use super::writes::Writes;
use crate::checker::history::Timestamp;

/// A running maximum of positions that each take effect at a given time.
#[derive(Default)]
struct DelayedMaximum {
    pending: BinaryHeap<Reverse<(u64, u64)>>,
    maximum: u64,
}

impl DelayedMaximum {
    fn advance_to(&mut self, time_us: u64) -> u64 {
        while let Some(&Reverse((effective_us, position))) = self.pending.peek()
            && effective_us < time_us
        {
            self.maximum = self.maximum.max(position);
            self.pending.pop();
        }
        self.maximum
    }
}

/// An observation binds its own clock at once, and other clocks after the maximum skew.
#[derive(Default)]
pub struct Frontier {
    by_clock: HashMap<usize, DelayedMaximum>,
    across_clocks: DelayedMaximum,
}

impl Frontier {
    /// Starts from the positions in all receipts and server statuses.
    pub fn new(writes: &Writes<'_>, servers: &Servers) -> Self {
        let mut frontier = Self::default();
        let receipts =
            writes.all.iter().flat_map(|write| &write.receipts).map(|receipt| (receipt.received, receipt.position));
        for (observed, position) in receipts.chain(servers.saved_positions.iter().copied()) {
            frontier.add_position(observed, position);
        }
        frontier
    }

    pub fn add_position(&mut self, observed: Timestamp, position: u64) {
        self.by_clock.entry(observed.clock).or_default().pending.push(Reverse((observed.us, position)));
        self.across_clocks.pending.push(Reverse((observed.us + observed.max_skew_us, position)));
    }

    /// Returns the highest position observed before `time`, which must not decrease between calls.
    pub fn advance_to(&mut self, time: Timestamp) -> u64 {
        self.by_clock.entry(time.clock).or_default().advance_to(time.us).max(self.across_clocks.advance_to(time.us))
    }
}

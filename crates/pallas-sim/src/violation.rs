//! The properties that the simulator checks, and the report of a failed one.

use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// Promise 1.
    SavedExactlyOnce,
    /// Promise 2.
    OneServerPerEpoch,
    /// Promise 3.
    NoPartialData,
    /// Promise 4.
    OrderAndOwnWrites,
    /// Promise 5.
    NoDroppedWrite,
    LinearizableReads,
    ErasedForGood,
    Progress,
    TruthfulStatus,
    NoLivelock,
    NoPanic,
    /// An internal invariant, by its number in docs/protocol.md.
    Rule(&'static str),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub check: Check,
    pub time: Duration,
    pub description: String,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.check {
            Check::Rule(rule) => write!(formatter, "rule {rule}")?,
            check => write!(formatter, "{check:?}")?,
        }
        write!(formatter, " at {:.3} s: {}", self.time.as_secs_f64(), self.description)
    }
}

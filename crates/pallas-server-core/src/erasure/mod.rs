//! What erasure reads from a log: the keys that an order deletes, and the erased values that are still stored.
//!
//! This code blocks, so it runs on a thread of the driver. `archive` rewrites the segments, and `service` filters writes.

mod clocks;
mod log_scans;
mod plan;
mod survey;
#[cfg(test)]
pub(crate) mod test_log;
#[cfg(test)]
mod tests;

pub use self::clocks::AgeContext;
pub use self::log_scans::read_markers;
pub use self::plan::{ErasurePlan, ErasurePlanner, ErasureSummary, SERVER_AUTHOR};
pub use self::survey::{ErasedValues, ErasureSurvey, survey_erasures};

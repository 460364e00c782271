//! Counts the I/O errors of the work without which no seal finishes (rule S8).

use std::collections::BTreeMap;

use crate::archive::effect::{WorkError, WorkOutput};

/// With the default `retry_delay`, these take 4 to 6 s.
const MAX_CONSECUTIVE_FAILURES: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum EssentialWork {
    Seal,
    Manifest,
    LocalFiles,
}

/// The number of consecutive failures of each kind of work, and the cause of the last.
#[derive(Default)]
pub(in crate::archive) struct DiskFailures(BTreeMap<EssentialWork, (u32, String)>);

impl DiskFailures {
    pub(super) fn record_result(&mut self, work: EssentialWork, result: &Result<WorkOutput, WorkError>) {
        let failure_count = self.0.remove(&work).map_or(0, |(count, _)| count);
        if let Err(WorkError::Disk(cause) | WorkError::DiskFull(cause)) = result {
            self.0.insert(work, (failure_count + 1, cause.clone()));
        }
    }

    pub fn get_persistent_error(&self) -> Option<String> {
        self.0.values().find(|(count, _)| *count >= MAX_CONSECUTIVE_FAILURES).map(|(_, cause)| cause.clone())
    }
}

//! The history checker: judges each promise from the run record alone. See crates/pallas-lab/checker.md.
//!
//! It is written from the requirements and the user documentation, and uses no other crate of the workspace.

mod catalog;
mod event;
mod history;
mod json;
mod judge;
mod model;
mod preload;
mod promise;
mod recorder;
mod response;
mod sample;
#[cfg(test)]
mod tests;
mod verdict;

use std::path::Path;

pub use catalog::{Catalog, IndexedField, Term};
pub use event::{Consistency, Download, Event, Fault, KeyPrefix, ListQuery, RequestId, StreamBatch, WriteRequest};
pub use json::ValueDigest;
pub use model::{Content, RecordState};
pub use preload::PreloadModel;
pub use promise::{Check, Promise};
pub use recorder::{Recorder, Shard, get_record_directory};
pub use response::{
    DeviceState, DeviceStatus, ListedRecord, LogItem, LogPage, Outcome, ReadAnswer, ReadReply, RecordPage, ServerState,
    ServerStatus, Source, StorageStatus, WriteReply, describe_attachment,
};
pub use verdict::{CheckReport, PromiseReport, PromiseResult, Verdict, Violation};

/// Judges the record in `run_directory`. An error means that the record is unreadable, not that a promise is violated.
pub fn check_run(run_directory: &Path) -> anyhow::Result<Verdict> {
    let (history, preload) =
        rayon::join(|| history::History::load(run_directory), || PreloadModel::load(run_directory));
    Ok(judge::judge_history(&history?, &preload?))
}

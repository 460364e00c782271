//! The history checker: judges each promise from the run record alone. See docs/checker.md.
//!
//! It is written from the requirements and the user documentation, and uses no other crate of the workspace.

mod event;
mod json;
mod model;
mod preload;
mod recorder;
mod response;
mod sample;

pub use event::{Consistency, Event, Fault, RequestId, WriteRequest};
pub use json::ValueDigest;
pub use preload::PreloadModel;
pub use recorder::{Recorder, Shard, get_record_directory};
pub use response::{
    DeviceState, DeviceStatus, LogItem, LogPage, Outcome, ReadAnswer, ReadReply, ServerState, ServerStatus, Source,
    WriteReply,
};

//! Traces: their format, a streaming reader and the seeded generator. See docs/workloads.md.

mod reader;
mod trace;

pub use reader::{TraceChunk, TraceReader};
pub use trace::{Key, Operation, TraceLine};

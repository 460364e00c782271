//! Traces: their format, a streaming reader and the seeded generator. See docs/lab.md.

mod generator;
mod profiles;
mod reader;
mod trace;

pub use generator::{Generator, GeneratorOptions};
pub use profiles::Profile;
pub use reader::{TraceChunk, TraceReader};
pub use trace::{Key, Operation, TraceLine};

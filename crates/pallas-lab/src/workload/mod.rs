//! The seeded generator of traces. See docs/lab.md.

mod generator;
mod profiles;

pub use generator::{Generator, GeneratorOptions};
pub use pallas_trace::{Key, Operation, TraceChunk, TraceLine, TraceReader};
pub use profiles::Profile;

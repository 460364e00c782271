//! The seeded generator of traces. See README.md.

mod generator;

pub use generator::profiles::Profile;
pub use generator::{Generator, GeneratorOptions};
pub use pallas_trace::{Key, Operation, TraceChunk, TraceLine, TraceReader};

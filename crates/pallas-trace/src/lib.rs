//! The trace format, one write per line, which the lab generates and `pallas import` loads. See the lab's README.

mod attachment;
mod line;
mod reader;

pub use attachment::AttachmentContent;
pub use line::{Key, Operation, TraceLine};
pub use reader::{TraceChunk, TraceReader};

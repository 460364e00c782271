//! The messages between servers and devices.

/// The order in which a connection sends its queued messages, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    Control,
    Write,
    Bulk,
}

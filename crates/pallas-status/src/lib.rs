//! Status in plain words, status pages, metrics and signed site reports. The crate opens no socket.

pub mod backup;
pub mod finding;
pub mod fleet;
mod headline;
pub mod keys;
pub mod language;
mod message;
pub mod metrics;
pub mod page;
pub mod privacy;
pub mod report;
pub mod selection;
pub mod server;

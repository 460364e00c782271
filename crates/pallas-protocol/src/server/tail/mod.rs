//! The server's side of the tail: the newest batches of the log, erasure-coded on an ensemble.

mod batch;
mod extent_reader;
mod recovery;
mod replicator;
mod rounds;

#[cfg(feature = "simulation")]
pub use self::batch::EncryptedBatch;
pub(super) use self::batch::{Batch, Chunk, LogBuilder, LoggedBatch, encode_large_write};
pub(super) use self::extent_reader::ExtentReader;
pub(super) use self::recovery::{RecoveredTail, TailRecovery};
pub(super) use self::replicator::Replicator;

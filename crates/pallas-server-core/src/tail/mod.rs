//! The server's side of the tail: the newest batches of the log, erasure-coded on an ensemble.

mod batch;
mod extent_reader;
mod recovery;
mod replicator;
mod rounds;

#[cfg(feature = "simulation")]
pub use self::batch::EncryptedBatch;
pub(crate) use self::batch::{Batch, Chunk, LogBuilder, LoggedBatch, encode_large_write};
pub(crate) use self::extent_reader::ExtentReader;
pub(crate) use self::recovery::{RecoveredTail, TailRecovery};
pub(crate) use self::replicator::Replicator;

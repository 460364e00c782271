//! The server's side of the tail: the newest batches of the log, erasure-coded on an ensemble.

mod batch;
mod content;
mod extent_reader;
mod joined;
mod local_chain;
mod outcomes;
mod recovery;
mod replicator;
mod rounds;

pub(crate) use self::batch::{Batch, Chunk, LoggedBatch, encode_large_write};
pub use self::batch::{EncryptedBatch, LogBuilder};
pub(crate) use self::extent_reader::ExtentReader;
pub use self::joined::{join_batches, split_batches};
pub use self::local_chain::LocalTail;
pub(crate) use self::local_chain::{decrypt_batches, insert_local_batches};
pub(crate) use self::recovery::{RecoveredTail, TailRecovery};
pub(crate) use self::replicator::Replicator;
pub(crate) use outcomes::{MAX_STATED_BYTES, StatedOutcomes, list_entry_outcomes};

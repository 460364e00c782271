//! The state machine of a server.
//!
//! Every start takes the same path, whether the disk is full, old or empty:
//!
//! 1. `succession` learns the newest register value from the devices' reports, and wins an epoch (rules S1 to S4).
//! 2. `leadership` holds that epoch. It recovers the `tail`, restores the [`archive`], runs the `service` for clients,
//!    and commits the voters and ensembles that [`membership`] selects.
//! 3. A higher epoch or a failed disk ends the leadership (rule S8).

pub mod annotation;
pub mod archive;
mod bundle;
mod config;
mod context;
mod effect;
pub mod erasure;
mod leadership;
pub mod link;
pub mod local_copy;
pub mod local_state;
pub mod membership;
pub mod merge_policy;
mod queue_delay;
pub mod salvage;
mod saved_log;
mod server;
mod service;
mod succession;
mod tail;

pub use self::config::{GenesisState, ServerConfig};
pub use self::effect::{Effect, Event, ReceiptLookup, RecordFetch, StopReason, StoreEffect, StoreEvent};
pub use self::membership::presence::BackupRecord;
pub use self::saved_log::{SavedLog, run_store_effect};
pub use self::server::{AdministrationError, Server};
pub use self::service::{FrameJob, SnapshotJob, SnapshotResult};
pub use self::tail::EncryptedBatch;
pub use self::tail::{LocalTail, LogBuilder, join_batches, split_batches};
pub use pallas_wire::status::{
    BranchStatus, ForcedRecoveryStatus, MemberStatus, NeededDevices, ReleaseStatus, ServerFault, ServerState,
    ServerStatus,
};

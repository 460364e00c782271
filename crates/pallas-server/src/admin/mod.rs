//! The admin socket: a Unix socket in the owner-only data directory, through which commands reach a running server.

mod branches;
mod client;
mod connection;
pub mod corrections;
mod erasure;
mod error;
mod forced_recovery;
mod format_level;
mod import;
mod local_salvage;
mod message;
mod reads;
pub mod record_history;
mod rekey;
mod restore_policy;
mod revocation;
mod service;
mod serving;
mod socket;
pub mod transfer_keys;

pub use crate::store::SegmentLayout;
pub use client::AdminClient;
pub use error::AdminError;
pub use pallas_server_core::archive::{AdminError as ArchiveError, ErasureProgress};
pub use pallas_server_core::erasure::ErasureSummary;
pub use pallas_server_core::salvage::{AdoptionOptions, AdoptionReport};
pub use reads::ExportSource;
pub(crate) use service::AdminService;

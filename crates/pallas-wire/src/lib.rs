//! The types that servers and devices share: ids, messages, the register value, stripes, writes and their semantics.

pub mod acceptor_message;
pub mod airtime;
pub mod attachment;
mod bounded;
pub mod branch;
pub mod client_message;
pub mod epoch_certificate;
pub mod erasure;
pub mod execution;
pub mod forced_recovery;
pub mod genesis;
pub mod holder_message;
pub mod identity;
pub mod ids;
pub mod index;
pub mod message;
pub mod panic_guard;
pub mod position_set;
pub mod query;
pub mod quorum;
pub mod record;
pub mod register;
pub mod simulation;
pub mod stripe;
pub mod time;
pub mod transport;
pub mod write;

//! Sans-IO messages and state machines of servers and devices.

pub mod acceptor;
pub mod archive;
pub mod client_message;
pub mod device;
pub mod epoch_certificate;
pub mod forced_recovery;
pub mod genesis;
pub mod holder;
pub mod identity;
pub mod ids;
pub mod index;
pub mod merge_policy;
pub mod message;
pub mod position_set;
pub mod presence;
pub mod query;
pub mod quorum;
pub mod record;
pub mod register;
pub mod server;
pub mod simulation;
pub mod storage;
pub mod time;
pub mod transport;
pub mod write;

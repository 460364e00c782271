//! Sans-IO messages and state machines of servers and devices.

pub mod client_message;
pub mod archive;
pub mod holder;
pub mod identity;
pub mod ids;
pub mod index;
pub mod merge_policy;
pub mod message;
pub mod query;
pub mod quorum;
pub mod record;
pub mod storage;
pub mod time;
pub mod transport;
pub mod write;

//! Sans-IO messages and state machines of servers and devices.

pub mod identity;
pub mod ids;
pub mod message;
pub mod quorum;
pub mod storage;
pub mod time;
pub mod transport;
pub mod write;

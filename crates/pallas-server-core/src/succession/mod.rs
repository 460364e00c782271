//! How a server without an epoch finds the devices, wins an epoch, or waits as a standby.

pub mod bootstrap;
pub mod discovery;
pub mod election;
mod local_values;
pub mod standby;

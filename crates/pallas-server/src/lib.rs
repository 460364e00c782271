//! Server runtime, record store and status.
pub mod store;

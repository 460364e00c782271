//! Server runtime, record store and status.
pub mod store;

pub mod admin;
mod http;
pub mod runtime;

//! Server runtime, record store and status.
pub mod store;

pub mod admin;
pub mod archive;
mod http;
pub mod runtime;

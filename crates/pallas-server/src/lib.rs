//! Server runtime, record store and status.
pub mod store;

pub mod admin;
pub mod archive;
pub mod copy;
mod disk_watchdog;
mod handle;
mod http;
pub mod runtime;
mod seed_reads;
mod timing;

pub use http::{PageLanguage, get_staff_card};

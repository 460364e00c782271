//! The data model: the evaluator that gives each write its outcome, and the engine that answers queries.
//!
//! Servers, devices and the simulator share it, so that they compute the same states and pages from the same log.

pub mod erasure;
pub mod execution;
pub mod index;
pub mod panic_guard;
pub mod record;
pub mod schema;

//! Test lab: real processes, link emulator, workloads and history checker. See README.md.
//!
//! The lab uses the product only through its command line and its HTTP APIs. `run` takes one `site` through a
//! `scenario` under `load`. The site's processes run on a `host` per `shard`, and their packets cross one `link`.

pub mod checker;
pub mod cli;
pub mod demo;
mod files;
mod host;
mod http;
mod link;
mod load;
mod polling;
pub mod ports;
mod progress;
mod report;
mod run;
mod runtime;
mod scenario;
mod shard;
mod site;
mod statistics;
pub mod workload;

pub use host::process::{pause_process, resume_process};

pub use host::{DiskFault, Shim};
/// The link emulator on its own, for benchmarks of the transport.
pub mod emulator {
    pub use crate::host::{NodeAddresses, NodeId};
    pub use crate::link::{Direction, Link, LinkCounters, Medium};
    pub use crate::scenario::{BitRate, LinkConfig};
}

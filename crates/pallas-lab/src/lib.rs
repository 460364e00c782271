//! Test lab: real processes, link emulator, workloads and history checker.

pub mod checker;
pub mod workload;

//! Test lab: real processes, link emulator, workloads and history checker.

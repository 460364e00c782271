//! The `pallas` command-line program.

fn main() {}

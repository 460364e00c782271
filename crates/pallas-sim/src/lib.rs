//! Tests of the protocol that need no real I/O: a deterministic simulator, model checks and fuzzing.
//!
//! One seed of the simulator builds a `world` of production state machines with virtual time, network and disks. A
//! `scenario` injects faults and then heals them, while the `checks` watch. README.md is the manual.

mod action;
mod answers;
pub mod campaign;
mod checks;
mod environment;
mod fault;
pub mod fuzzing;
pub mod model;
mod phase;
mod provisional;
mod scenario;
mod settings;
mod storage;
mod trace;
mod violation;
mod world;

pub use self::environment::{Counter, Situation};
pub use self::settings::{Bug, Options};
pub use self::violation::{Check, Violation};

//! Brings the writes of another branch into the log (rules F4, F5, F8 and E7). It reads the log with ordinary queries.
//!
//! Before a write enters, the log gets its [origins](origins): its rank and outcome in the branch. Every decision then
//! follows from the log alone, so the sources may return in any order, and a [`Replay`] can start again at any time.
//!
//! | Step | Module | Result |
//! |---|---|---|
//! | 1 | [`intake`] | The origins of the writes of a source, and the queue of those that the log lacks |
//! | 2 | [`decision`] | Each queued write, once: with its effect in the branch, or as a listed conflict |
//! | 3 | [`markers`], [`purge`] | A marker of the branch, and the removal of the values that it covers |
//! | 4 | [`adoption`] | On request, the writes that give each record the state of the [branch's log](branch_log) |

mod adoption;
mod branch_log;
mod decision;
mod effects;
mod erasures;
mod history;
mod intake;
mod markers;
mod origins;
mod purge;
mod queries;
mod replay;
mod source;
#[cfg(test)]
mod tests;

pub use self::adoption::{AdoptionOptions, AdoptionReport};
pub use self::queries::{QueryFailure, QueryRunner};
pub use self::replay::Replay;
pub use self::source::{SalvagedWrite, read_writes};

//! Which devices get the fragments of a stripe, and the sending of them.

mod placer;
mod planner;

pub(super) use self::placer::{Placement, PlacementOutcome, Placer};
pub(super) use self::planner::Planner;
pub(super) use super::space::Redundancy;

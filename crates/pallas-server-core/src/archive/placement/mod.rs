//! Which devices get the fragments of a stripe, and the sending of them.

mod placer;
mod planner;
mod redundancy;

pub(super) use self::placer::{Placement, PlacementOutcome, Placer};
pub(super) use self::planner::{Planner, get_safe_holder_count};
pub(super) use self::redundancy::Redundancy;

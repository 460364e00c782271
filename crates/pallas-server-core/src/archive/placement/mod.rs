//! Which devices get the fragments of a stripe, and the sending of them.

mod durability;
mod layout;
mod narrowing;
mod placer;
mod planner;

pub(super) use self::durability::Durability;
pub(super) use self::layout::{Layout, Lifetime};
pub(super) use self::placer::{Placement, PlacementOutcome, Placer};
pub(super) use self::planner::get_holder_group;
pub(super) use self::planner::{Planner, Width};
pub(super) use super::space::Redundancy;

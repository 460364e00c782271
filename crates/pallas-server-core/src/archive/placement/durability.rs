//! The one condition under which listed fragments may be given up (rule D3).

use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::stripe::{HolderId, Stripe};

use super::planner::Planner;

/// A stripe with this margin survives f destroyed and f rolled-back stores.
const SAFE_MARGIN: i32 = 2 * FAULT_BOUND as i32;

/// The promised losses that a stripe survives on one set of holders.
#[derive(Clone, Copy)]
struct Survival {
    /// At most [`SAFE_MARGIN`].
    margin: i32,
    is_decodable_without_stable: bool,
}

/// What a stripe survives on its confirmed holders, and on all that may still have their fragments.
#[derive(Clone, Copy)]
pub struct Durability([Survival; 2]);

impl Durability {
    /// Returns whether a stripe of this durability may take the place of one of `previous`.
    pub fn may_replace(self, previous: Self) -> bool {
        self.0.into_iter().zip(previous.0).all(|(new, old)| {
            new.margin >= old.margin && new.is_decodable_without_stable >= old.is_decodable_without_stable
        })
    }

    /// Returns the lowest durability that may replace both `self` and `other`.
    pub fn combine_with(self, other: Self) -> Self {
        Self([0, 1].map(|index| {
            let (left, right) = (self.0[index], other.0[index]);
            Survival {
                margin: left.margin.max(right.margin),
                is_decodable_without_stable: left.is_decodable_without_stable || right.is_decodable_without_stable,
            }
        }))
    }
}

impl Planner {
    pub fn measure_durability(&self, stripe: &Stripe) -> Durability {
        Durability([
            self.measure_survival(stripe, |holder| self.is_confirmed(holder)),
            self.measure_survival(stripe, |holder| self.may_hold_fragments(holder)),
        ])
    }

    fn measure_survival(&self, stripe: &Stripe, is_included: impl Fn(HolderId) -> bool) -> Survival {
        Survival {
            margin: stripe.compute_margin(&is_included).min(SAFE_MARGIN),
            is_decodable_without_stable: !self.may_be_colocated()
                || stripe.compute_margin(|holder| is_included(holder) && !self.is_stable(holder)) >= 0,
        }
    }

    /// Returns whether the confirmed holders of `stripe` survive the fault bound, so that its unlisted fragments may go.
    pub fn has_safe_margin(&self, stripe: &Stripe) -> bool {
        stripe.compute_margin(|holder| self.is_confirmed(holder)) >= SAFE_MARGIN
    }

    /// Returns whether `stripe` would not survive a promised loss, so that its repair cannot wait for the budget.
    pub fn is_at_risk(&self, stripe: &Stripe) -> bool {
        self.compute_durable_margin(stripe) < SAFE_MARGIN || self.lacks_mobile_holders(stripe)
    }

    /// Returns whether `stripe` depends on the stable devices, although others are online.
    pub(super) fn lacks_mobile_holders(&self, stripe: &Stripe) -> bool {
        let is_mobile = |holder| self.get_device(holder).is_some_and(|device| !device.is_stable);
        self.may_be_colocated()
            && self.online_mobile_count > 0
            && stripe.compute_margin(is_mobile) < FAULT_BOUND.min(self.online_mobile_count - 1) as i32
    }

    /// Returns whether `holder` is not lost, or only by its absence.
    pub fn may_hold_fragments(&self, holder: HolderId) -> bool {
        self.get_device(holder).is_some()
            || self.lost_holders.get(&holder).map_or(self.may_have_unobserved_holders, |lost| !lost.is_abandoned)
    }

    /// Counts the holders of `stripes` that may return with their fragments, but count as lost or are unknown.
    pub fn count_long_absent_holders<'a>(&self, stripes: impl Iterator<Item = &'a Stripe>) -> usize {
        let holders = stripes.flat_map(|stripe| &stripe.locations).map(|location| location.holder);
        let absent = holders.filter(|&holder| self.get_device(holder).is_none() && self.may_hold_fragments(holder));
        std::collections::BTreeSet::from_iter(absent).len()
    }

    fn is_confirmed(&self, holder: HolderId) -> bool {
        self.get_device(holder).is_some_and(|device| device.is_confirmed)
    }

    fn is_stable(&self, holder: HolderId) -> bool {
        self.get_device(holder).is_some_and(|device| device.is_stable)
    }
}

//! Predicts how much of a rebuild a verification in place would save.

use std::time::Duration;

use pallas_wire::stripe::{HolderId, Stripe};
use rustc_hash::FxHashSet;

use super::page::{MIN_PREFIX_LENGTH, REQUIRED_MARGIN, SPARE_FRAGMENT_COUNT};
use super::{FLASH_BYTES_PER_SECOND, can_verify};
use crate::membership::presence::Presence;

pub(in crate::archive) struct VerificationEstimate {
    /// The devices that would compute digests.
    holders: FxHashSet<HolderId>,
    /// Whether some of the devices that count for a stripe's margin would not.
    has_other_holders: bool,
    saved_airtime: Duration,
    fragment_bytes: u64,
}

impl VerificationEstimate {
    /// The fragments of the `confirmed` devices count for the margins of [`Self::add_stripe`].
    pub fn new(presence: &Presence, confirmed: &FxHashSet<HolderId>) -> Self {
        let is_capable =
            |&holder: &HolderId| presence.get_device(holder).is_some_and(|device| can_verify(presence, device));
        let holders = FxHashSet::from_iter(confirmed.iter().copied().filter(is_capable));
        let has_other_holders = holders.len() < confirmed.len();
        Self { holders, has_other_holders, saved_airtime: Duration::ZERO, fragment_bytes: 0 }
    }

    /// Adds a stripe whose pull takes `airtime`.
    pub fn add_stripe(&mut self, stripe: &Stripe, margin: i32, airtime: Duration) {
        let margin = if self.has_other_holders {
            stripe.compute_margin(|holder| self.holders.contains(&holder))
        } else {
            margin
        };
        if margin >= REQUIRED_MARGIN as i32 {
            let fragment_count = usize::from(stripe.data_count) + REQUIRED_MARGIN + SPARE_FRAGMENT_COUNT;
            let transferred_bytes = fragment_count * MIN_PREFIX_LENGTH + stripe.content.outline_size as usize;
            let request_share = transferred_bytes as f64 / f64::from(stripe.content.size.max(1));
            self.saved_airtime += airtime.mul_f64(1.0 - request_share.min(1.0));
            self.fragment_bytes += fragment_count as u64 * stripe.fragment_size();
        }
    }

    /// Returns what remains of `pull_airtime`, that of all stripes. The holders read their flash meanwhile.
    pub fn reduce_pull_time(&self, pull_airtime: Duration) -> Duration {
        let flash_seconds = self.fragment_bytes as f64 / FLASH_BYTES_PER_SECOND / self.holders.len().max(1) as f64;
        pull_airtime.saturating_sub(self.saved_airtime).max(Duration::from_secs_f64(flash_seconds))
    }
}

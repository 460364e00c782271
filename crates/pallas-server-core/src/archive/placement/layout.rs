//! How far a site lowers k and raises n beyond its [`Redundancy`], so that the devices that are awake can rebuild it.
//!
//! A stripe is *spread* by giving one fragment each to further devices. See journal/doze-layouts.md.

use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::stripe::Stripe;

use super::planner::{get_min_target_count, get_stable_target};
use crate::archive::config::ArchiveConfig;
use crate::archive::context::Context;
use crate::archive::manifest::Manifest;
use crate::archive::space::{Balances, Redundancy, get_safe_holder_count};

/// A stripe has 256 fragment indexes, and repair needs some of them.
const MAX_SPREAD_COUNT: usize = 240;
/// If each device can have a fragment of every stripe, any this many devices hold the whole history.
const SMALL_SITE_DATA_COUNT: u8 = 12;
/// The share of the capacity that a spread history may fill. A full merge needs as much again.
const SPREAD_FILL_TARGET: f64 = 0.44;
/// While a segment takes less of each device, a higher k saves too little space.
const MAX_CHEAP_SHARE_BYTES: u64 = 32 << 10;
/// If the space is idle, any stripe may take as much as one of this size, so that a small one reaches every device.
const MIN_BUDGETED_STRIPE_BYTES: f64 = (64 << 10) as f64;

/// How long a stripe stays on its holders.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lifetime {
    /// A seal or a manifest page is replaced before many offline devices can get it.
    Short,
    UntilMerge {
        segment_bytes: u64,
    },
    /// Merges reuse the stripes of attachments.
    Permanent,
}

#[derive(Clone, Copy, Debug)]
pub struct Layout {
    /// The k of a large stripe.
    pub data_count: u8,
    device_count: usize,
    min_fragment_bytes: u64,
    awake_share: f64,
    /// The ratio of fragment bytes to stored bytes that the idle storage pays for.
    affordable_expansion: f64,
    /// The same, within the configured limit on spreading.
    max_expansion: f64,
    /// The fragment bytes that each stripe may take, however small it is.
    stripe_budget_bytes: f64,
    attachment_expansion: f64,
    redundancy: Redundancy,
}

impl Layout {
    /// Takes the size of the history from `redundancy`.
    pub fn new(context: &Context, manifest: &Manifest, balances: &Balances, redundancy: Redundancy) -> Self {
        let (capacity_bytes, stored_bytes) = (balances.redundancy.capacity_bytes, redundancy.stored_bytes);
        let device_count = balances.devices.len();
        let affordable_expansion = SPREAD_FILL_TARGET * capacity_bytes as f64 / stored_bytes.max(1) as f64;
        let mean_stripe_bytes = (balances.stored_bytes() / manifest.iter_stripes().len().max(1) as u64).max(1) as f64;
        let layout = Self {
            data_count: redundancy.choose_data_count(context.config, u64::MAX, device_count),
            device_count,
            min_fragment_bytes: context.config.min_fragment_bytes.max(1),
            awake_share: (context.presence.estimate_awake_count().max(1.0) / device_count.max(1) as f64).min(1.0),
            affordable_expansion,
            max_expansion: affordable_expansion.min(context.config.max_expansion),
            stripe_budget_bytes: (affordable_expansion * mean_stripe_bytes)
                .min(context.config.max_expansion * mean_stripe_bytes.max(MIN_BUDGETED_STRIPE_BYTES)),
            attachment_expansion: context.config.attachment_expansion,
            redundancy,
        };
        let is_reachable = |&data_count: &u8| {
            layout.count_required_holders(data_count) <= layout.get_max_holder_count()
                && (data_count <= SMALL_SITE_DATA_COUNT || !layout.is_small_site())
        };
        let reachable_count = (1..=layout.data_count).rfind(is_reachable).unwrap_or(1);
        let affordable_count = (layout.get_max_holder_count() as f64 / layout.max_expansion).ceil() as u8;
        Self { data_count: reachable_count.max(affordable_count).min(layout.data_count), ..layout }
    }

    fn is_small_site(&self) -> bool {
        self.device_count <= MAX_SPREAD_COUNT
    }

    fn get_max_holder_count(&self) -> usize {
        self.device_count.min(MAX_SPREAD_COUNT)
    }

    /// Returns the number of holders of which k + f are awake with a probability of about 99.9%.
    fn count_required_holders(&self, data_count: u8) -> usize {
        let (required_count, asleep_share) = ((usize::from(data_count) + FAULT_BOUND) as f64, 1.0 - self.awake_share);
        let mean_awake_count = required_count + 3.0 * ((required_count * asleep_share).sqrt() + asleep_share);
        (mean_awake_count / self.awake_share).ceil() as usize
    }

    fn count_useful_holders(&self, data_count: u8) -> usize {
        if self.is_small_site() {
            self.device_count
        } else {
            self.count_required_holders(data_count).min(MAX_SPREAD_COUNT)
        }
    }

    /// Returns whether large stripes get more holders than [`Redundancy`] gives them.
    pub fn is_spread(&self) -> bool {
        self.count_spread_holders() > self.redundancy.get_target_count(self.data_count)
    }

    /// Returns whether any stripe does. [`Redundancy`] gives a small stripe fewer holders than a large one.
    pub fn spreads_any_stripe(&self) -> bool {
        self.is_spread()
            || self.is_small_site()
                && self.max_expansion > self.redundancy.expansion()
                && self.device_count > self.redundancy.get_target_count(1)
    }

    fn count_spread_holders(&self) -> usize {
        self.count_useful_holders(self.data_count).min((self.max_expansion * f64::from(self.data_count)) as usize)
    }

    /// Returns n / k of a large stripe.
    pub fn get_expansion(&self) -> f64 {
        self.redundancy.expansion().max(if self.is_spread() {
            self.count_spread_holders() as f64 / f64::from(self.data_count)
        } else {
            0.0
        })
    }

    /// Returns the k of a new stripe of `size` bytes, which `online_count` devices can take now.
    ///
    /// The k of a short-lived stripe falls with their share of the holders, so that it is as easy to reach as the others.
    pub fn choose_data_count(&self, config: &ArchiveConfig, size: u64, online_count: usize, lifetime: Lifetime) -> u8 {
        if !self.is_spread() {
            return self.redundancy.choose_data_count(config, size, online_count).min(self.data_count);
        }
        let site_count = usize::from(self.data_count);
        let by_share = (site_count * online_count).div_ceil(self.count_useful_holders(self.data_count));
        let by_devices = (online_count / 2).min(online_count.saturating_sub(2 * FAULT_BOUND));
        let max_count = by_share.max(match lifetime {
            Lifetime::Short => 0,
            Lifetime::UntilMerge { segment_bytes } => {
                by_devices.min(segment_bytes.div_ceil(MAX_CHEAP_SHARE_BYTES) as usize)
            }
            Lifetime::Permanent => by_devices,
        });
        self.redundancy
            .choose_data_count(config, size, self.device_count)
            .min(max_count.clamp(1, self.data_count.into()) as u8)
    }

    /// Returns the number of fragments of `stripe` that the site can afford. A small stripe may take as much as any.
    fn count_affordable_fragments(&self, stripe: &Stripe) -> usize {
        let max_bytes = self.stripe_budget_bytes.max(self.max_expansion * f64::from(stripe.content.size));
        ((max_bytes * f64::from(stripe.data_count) / f64::from(stripe.content.size.max(1))) as usize)
            .min(MAX_SPREAD_COUNT)
    }

    /// Returns the n of `stripe`. An attachment has fewer fragments than records, because each costs the link as much again.
    /// The extra fragments of a low k raise its expansion at most to the next integer.
    pub fn get_target_count(&self, stripe: &Stripe) -> usize {
        let record_count = self.get_record_target_count(stripe);
        if !stripe.is_attachment {
            return record_count;
        }
        let reduced_count = self.redundancy.get_reduced_count(stripe.data_count, self.attachment_expansion);
        // With this n, the devices that are not stable still survive f losses alone.
        let data_count = usize::from(stripe.data_count);
        let min_count = get_stable_target(record_count) + data_count + FAULT_BOUND;
        let max_count = match (data_count as f64 * self.attachment_expansion.ceil()) as usize {
            max_count if max_count >= min_count => max_count,
            // No idle storage pays for the extra fragments.
            _ if self.redundancy.is_scarce() || record_count < self.redundancy.get_target_count(stripe.data_count) => {
                min_count.max(get_safe_holder_count(data_count))
            }
            _ => usize::MAX,
        };
        record_count.min(reduced_count).min(max_count)
    }

    /// Returns how many of the n fragments of `stripe` the stable devices hold. They have as many of an attachment as of
    /// records, so that they still suffice alone.
    pub fn get_stable_count(&self, stripe: &Stripe) -> usize {
        get_stable_target(self.get_record_target_count(stripe)).min(self.get_target_count(stripe))
    }

    /// Returns the n that `stripe` has if it holds records.
    ///
    /// Nothing codes an attachment again, so one from a smaller site keeps its low k, and each of its fragments is large. It
    /// gets the extra fragments of a low k only from idle storage.
    fn get_record_target_count(&self, stripe: &Stripe) -> usize {
        let target_count = self.redundancy.get_target_count(stripe.data_count);
        let size = u64::from(stripe.content.size);
        let site_data_count = u64::from(self.data_count).min(size / self.min_fragment_bytes);
        if size < MIN_BUDGETED_STRIPE_BYTES as u64 || site_data_count < 2 * u64::from(stripe.data_count) {
            return target_count;
        }
        let min_count = self.redundancy.get_base_count(stripe.data_count).max(get_min_target_count(stripe.data_count));
        let affordable_count = (self.affordable_expansion * f64::from(stripe.data_count)) as usize;
        target_count.min(affordable_count.max(self.count_affordable_fragments(stripe)).max(min_count))
    }

    /// Returns the limit on the fragments of `stripe`. Spreading does not use up those that cover another shift.
    pub fn get_max_count(&self, stripe: &Stripe) -> usize {
        let target_count = self.get_target_count(stripe);
        let spread_count = if self.redundancy.is_scarce() {
            0
        } else {
            self.count_affordable_fragments(stripe).min(self.device_count)
        };
        self.redundancy.get_max_count(target_count) + spread_count.saturating_sub(target_count)
    }

    /// Returns how many more devices should get a fragment of `stripe`, which has `fragment_count` on `holder_count`.
    pub fn count_lacking_holders(&self, stripe: &Stripe, fragment_count: usize, holder_count: usize) -> usize {
        let useful_count = if self.spreads_any_stripe() { self.count_useful_holders(stripe.data_count) } else { 0 };
        useful_count
            .saturating_sub(holder_count)
            .min(self.count_affordable_fragments(stripe).min(self.get_max_count(stripe)).saturating_sub(fragment_count))
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::hash::Hash;
    use pallas_wire::stripe::StripeContent;

    use super::*;

    /// Returns the n of a stripe of 100 kB on a site of 30 devices and 155 MB, as records and as an attachment.
    fn get_target_counts(data_count: u8, stored_bytes: u64) -> [usize; 2] {
        let redundancy = Redundancy { capacity_bytes: 155_000_000, stored_bytes };
        let affordable_expansion = SPREAD_FILL_TARGET * redundancy.capacity_bytes as f64 / stored_bytes as f64;
        let layout = Layout {
            data_count: 7,
            device_count: 30,
            min_fragment_bytes: 4 << 10,
            awake_share: 1.0,
            affordable_expansion,
            max_expansion: affordable_expansion,
            stripe_budget_bytes: 0.0,
            attachment_expansion: ArchiveConfig::default().attachment_expansion,
            redundancy,
        };
        let content = StripeContent::from_stripe(Hash([0; 32]), &vec![0; 100_000]);
        let create_stripe = |is_attachment| Stripe { content, data_count, locations: Vec::new(), is_attachment };
        [false, true].map(|is_attachment| layout.get_target_count(&create_stripe(is_attachment)))
    }

    #[test]
    fn an_attachment_of_a_smaller_site_has_extra_copies_only_in_idle_storage() {
        assert_eq!(get_target_counts(1, 2_000_000), [20, 14]);
        assert_eq!(get_target_counts(1, 20_000_000), [8, 2 * (1 + FAULT_BOUND)]);
    }

    #[test]
    fn an_attachment_loses_its_extra_fragments_before_the_expansion_falls() {
        assert_eq!(get_target_counts(7, 20_000_000), [39, 27]);
        assert_eq!(get_target_counts(7, 28_000_000), [39, 23]);
    }
}

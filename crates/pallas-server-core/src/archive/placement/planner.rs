//! Chooses the devices that gain fragments of a stripe.

use std::collections::BTreeSet;
use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::quorum::{FAULT_BOUND, GENESIS_VOTER_COUNT};
use pallas_wire::stripe::{FragmentLocation, HolderId, Stripe};
use rustc_hash::FxHashMap;

use super::layout::Layout;
use crate::archive::context::Context;
use crate::archive::manifest::Manifest;
use crate::archive::space::{DeviceBalance, FRAGMENT_OVERHEAD_BYTES, Redundancy, SpaceUse, get_safe_holder_count};

/// A rebuild needs every stripe, so the fewer distinct holder sets there are, the less likely it is to wait.
const HOLDER_GROUP_COUNT: u8 = 8;
/// The share of a stripe's fragments that the stable devices hold, in eighths: 36 of 96.
const STABLE_EIGHTHS: usize = 3;
/// Up to this many stable devices may stand in one room, so the other devices must suffice without them.
const MAX_COLOCATED_COUNT: usize = 36;
/// Below this fill level, in percent, a device is chosen by its holder group. Above it, the emptiest goes first.
const BALANCING_FILL_PERCENT: u64 = 50;
const FILL_STEP_PERCENT: u64 = 5;
/// The *range holders* are the stable devices that hold several fragments of every outlined stripe, so that a round of
/// rule S12 asks few devices.
const RANGE_HOLDER_COUNT: usize = 12;

/// Returns the index of the group that holds the stripe `hash`. Groups with adjacent indexes share most of their devices.
pub fn get_holder_group(hash: Hash) -> u8 {
    hash.0[0] % HOLDER_GROUP_COUNT
}

/// How many holders a plan gives a stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Width {
    /// Only the required holders, if the stable devices can be those and rebuild the site alone. Repair adds the others.
    Required,
    Full,
    /// With the fragments that spread the stripe.
    Spread,
}

pub(super) struct Device {
    holder: HolderId,
    is_online: bool,
    /// Online, and not about to leave.
    is_present: bool,
    pub is_stable: bool,
    pub is_confirmed: bool,
    is_slow: bool,
    /// Unmeasured, on a site that has slow devices.
    may_be_slow: bool,
    pub balance: DeviceBalance,
}

/// The greater of two is less likely to return with its fragments.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LostHolder {
    /// Whether the store was wiped, revoked, or given up by a recovery order.
    pub is_abandoned: bool,
    absence: Duration,
}

impl LostHolder {
    pub const UNKNOWN: Self = Self { is_abandoned: false, absence: Duration::MAX };
}

impl Device {
    pub fn get_fill_percent(&self) -> u64 {
        100 - (100.0 * self.balance.free_bytes as f64 / self.balance.capacity_bytes.max(1) as f64).min(100.0) as u64
    }
}

/// A snapshot of the devices that are not lost. It accounts for the space that its own plans take and free.
pub struct Planner {
    pub redundancy: Redundancy,
    pub layout: Layout,
    pub width: Width,
    /// In the order of their random holder ids, which form a ring.
    pub(super) devices: Vec<Device>,
    pub(super) device_indexes: FxHashMap<HolderId, usize>,
    pub(super) lost_holders: FxHashMap<HolderId, LostHolder>,
    pub(super) may_have_unobserved_holders: bool,
    /// The online devices that are not stable.
    pub(super) online_mobile_count: usize,
    present_count: usize,
    online_count: usize,
    stable_count: usize,
}

/// The fragments of one stripe on each of the planner's devices, listed or planned.
struct Allocation<'a> {
    devices: &'a mut [Device],
    counts: Vec<usize>,
    /// The indexes of the devices that may get a fragment, the best first.
    candidates: Vec<usize>,
    fragment_bytes: u64,
    space_use: SpaceUse,
    added_holders: Vec<HolderId>,
}

/// A target for the fragments of one stripe on a set of devices.
struct Coverage {
    fragment_count: usize,
    device_limit: usize,
}

type DeviceFilter = fn(&Device) -> bool;

impl Allocation<'_> {
    fn count_fragments(&self, is_included: DeviceFilter) -> usize {
        self.devices.iter().zip(&self.counts).filter(|(device, _)| is_included(device)).map(|(_, count)| count).sum()
    }

    fn count_holders(&self, is_included: DeviceFilter) -> usize {
        self.devices.iter().zip(&self.counts).filter(|&(device, &count)| count > 0 && is_included(device)).count()
    }

    /// Adds fragments evenly, at most `device_limit` a device, until the included devices have `target_count`.
    fn fill(&mut self, is_included: DeviceFilter, target_count: usize, device_limit: usize) {
        let mut count = self.count_fragments(is_included);
        if count >= target_count {
            return;
        }
        let mut included = self.candidates.clone();
        included.retain(|&index| is_included(&self.devices[index]));
        for (level, &index) in (0..device_limit).flat_map(|level| included.iter().map(move |index| (level, index))) {
            if count >= target_count {
                return;
            }
            let device = &mut self.devices[index];
            if self.counts[index] == level && device.balance.get_available_bytes(self.space_use) >= self.fragment_bytes
            {
                device.balance.free_bytes -= self.fragment_bytes;
                self.counts[index] += 1;
                self.added_holders.push(device.holder);
                count += 1;
            }
        }
    }

    /// Gives `device_limit` fragments each to the largest stable devices that have the space.
    fn fill_range_holders(&mut self, device_limit: usize) {
        let (devices, required_bytes) = (&*self.devices, device_limit as u64 * self.fragment_bytes);
        let mut holders = self.candidates.clone();
        holders.retain(|&index| {
            devices[index].is_stable && devices[index].balance.get_available_bytes(SpaceUse::Surplus) >= required_bytes
        });
        holders.sort_by_key(|&index| {
            let device = &devices[index];
            (!device.is_present, device.is_slow, device.balance.capacity_bytes.leading_zeros(), index)
        });
        holders.truncate(RANGE_HOLDER_COUNT);
        let candidates = std::mem::replace(&mut self.candidates, holders);
        self.fill(|_| true, RANGE_HOLDER_COUNT * device_limit, device_limit);
        self.candidates = candidates;
    }

    /// Adds one fragment each to further devices, until `holder_count` have any.
    fn add_holders(&mut self, holder_count: usize) {
        let lacking_count = holder_count.saturating_sub(self.count_holders(|_| true));
        self.fill(|_| true, self.count_fragments(|_| true) + lacking_count, 1);
    }

    /// Makes the included devices sufficient on their own. If they are few, each gets several fragments.
    fn fill_class(&mut self, is_included: DeviceFilter, target_count: usize, data_count: usize) {
        let class_size = self.devices.iter().filter(|device| device.is_online && is_included(device)).count();
        self.fill(is_included, target_count, data_count.div_ceil(class_size.clamp(1, FAULT_BOUND + 1)));
    }
}

impl Planner {
    pub fn new(context: &Context, manifest: &Manifest, redundancy: Redundancy) -> Self {
        let has_slow_devices = context.link.costs.has_slow_devices();
        let presence = &*context.presence;
        let balances = context.compute_balances(manifest);
        let layout = Layout::new(context, manifest, &balances, redundancy);
        let devices = balances.devices.into_iter().filter_map(|balance| {
            let (holder, record) = (balance.holder, presence.get_device(balance.holder)?);
            Some(Device {
                holder,
                is_online: balance.is_online,
                is_present: record.is_staying(context.now),
                is_stable: presence.is_stable(record),
                is_confirmed: context.state.confirmations.is_confirmed(holder),
                is_slow: context.link.costs.is_slow(holder),
                may_be_slow: has_slow_devices && context.link.costs.needs_long_sample(holder),
                balance,
            })
        });
        let devices: Vec<Device> = devices.collect();
        let device_indexes = devices.iter().enumerate().map(|(index, device)| (device.holder, index)).collect();
        let present_count = devices.iter().filter(|device| device.is_present).count();
        let online_count = devices.iter().filter(|device| device.is_online).count();
        let stable_count = devices.iter().filter(|device| device.is_stable).count();
        let lost_holders = presence.iter().filter(|(_, record)| presence.is_lost(record)).map(|(holder, record)| {
            (holder, LostHolder { is_abandoned: record.is_abandoned(), absence: presence.get_absence(record) })
        });
        Self {
            lost_holders: lost_holders.collect(),
            may_have_unobserved_holders: presence.may_lack_records(),
            online_mobile_count: devices.iter().filter(|device| device.is_online && !device.is_stable).count(),
            redundancy,
            layout,
            width: Width::Full,
            devices,
            device_indexes,
            present_count,
            online_count,
            stable_count,
        }
    }

    pub fn device_count(&self) -> usize {
        self.devices.len()
    }

    /// Returns how many device losses `stripe` survives.
    pub fn compute_durable_margin(&self, stripe: &Stripe) -> i32 {
        stripe.compute_margin(|holder| self.device_indexes.contains_key(&holder))
    }

    /// Returns whether one fire could destroy all stable devices.
    pub(super) fn may_be_colocated(&self) -> bool {
        self.stable_count <= MAX_COLOCATED_COUNT
    }

    /// Returns how many more devices could leave before a rebuild would have to wait for `stripe`.
    pub fn compute_present_margin(&self, stripe: &Stripe) -> i32 {
        stripe.compute_margin(|holder| self.get_device(holder).is_some_and(|device| device.is_present))
    }

    /// Returns whether `stripe` is far enough below its targets to be worth a repair.
    pub fn needs_repair(&self, stripe: &Stripe) -> bool {
        let holders = || stripe.locations.iter().filter_map(|location| self.get_device(location.holder));
        let target_count = self.layout.get_target_count(stripe);
        let is_narrow = holders().count() < target_count - target_count / 8;
        let stable_target = self.layout.get_stable_count(stripe);
        let lacks_stable = holders().filter(|device| device.is_stable).count() < stable_target - stable_target / 16;
        is_narrow
            || lacks_stable
            || self.lacks_mobile_holders(stripe)
            || self.plan_present_coverage(stripe).is_some()
            || !self.has_enough_holders(stripe)
    }

    pub fn count_holders(&self, stripe: &Stripe) -> usize {
        stripe.count_fragments_by_holder(|holder| self.get_device(holder).is_some()).len()
    }

    pub fn needs_spreading(&self, stripe: &Stripe) -> bool {
        let fragment_count =
            stripe.locations.iter().filter(|location| self.get_device(location.holder).is_some()).count();
        self.layout.count_lacking_holders(stripe, fragment_count, self.count_holders(stripe)) > 0
    }

    pub fn can_spread_now(&self, stripe: &Stripe) -> bool {
        let is_candidate = |device: &Device| {
            device.is_online
                && !device.is_slow
                && device.balance.get_available_bytes(SpaceUse::Spread)
                    >= stripe.fragment_size() + FRAGMENT_OVERHEAD_BYTES
        };
        self.needs_spreading(stripe)
            && stripe.count_fragments_by_holder(|holder| self.get_device(holder).is_some_and(is_candidate)).len()
                < self.devices.iter().filter(|device| is_candidate(device)).count()
    }

    fn has_enough_holders(&self, stripe: &Stripe) -> bool {
        let holder_count = self.count_holders(stripe);
        let target_count = self.get_target_holder_count(stripe);
        holder_count >= stripe.min_holder_count().max(target_count - target_count / 12)
    }

    /// Returns how many fragments of `stripe` each range holder gets. The stable devices of a site with few hold several anyway.
    fn count_range_fragments(&self, stripe: &Stripe) -> usize {
        if !stripe.has_outline() || self.may_be_colocated() {
            return 1;
        }
        let max_count = usize::from(stripe.data_count) / (RANGE_HOLDER_COUNT - 2 * FAULT_BOUND);
        (self.layout.get_stable_count(stripe) / RANGE_HOLDER_COUNT).min(max_count).max(1)
    }

    /// Returns n, less the extra fragments of the range holders, or of the stable devices if they are few.
    pub fn get_target_holder_count(&self, stripe: &Stripe) -> usize {
        let target_count = self.layout.get_target_count(stripe);
        let stable_share = if self.stable_count > 0 { self.layout.get_stable_count(stripe) } else { 0 };
        let range_extra_count = RANGE_HOLDER_COUNT * (self.count_range_fragments(stripe) - 1);
        (target_count - stable_share.saturating_sub(self.stable_count).max(range_extra_count)).min(self.devices.len())
    }

    /// Returns what the present devices should hold of `stripe`. It is `None` until half of their margin is gone, while
    /// the stable devices have a margin of their own, and if they are too few to elect a spare after f losses.
    fn plan_present_coverage(&self, stripe: &Stripe) -> Option<Coverage> {
        if self.present_count < GENESIS_VOTER_COUNT {
            return None;
        }
        let data_count = usize::from(stripe.data_count);
        let target_margin = (self.present_count / 2).min(4 * FAULT_BOUND + data_count / 3);
        let min_margin = (target_margin / 2).max(2 * FAULT_BOUND).min(target_margin);
        let is_present_and_stable =
            |holder| self.get_device(holder).is_some_and(|device| device.is_present && device.is_stable);
        let device_limit = data_count.div_ceil(self.present_count - target_margin);
        // The first devices of the next shift would otherwise get several fragments each, minutes before the rest arrive.
        let is_shift_changing = 4 * self.present_count < 3 * self.online_count;
        if device_limit > 1 && is_shift_changing {
            return None;
        }
        let is_covered = self.compute_present_margin(stripe) >= min_margin as i32
            || stripe.compute_margin(is_present_and_stable) > 2 * FAULT_BOUND as i32;
        (!is_covered).then_some(Coverage { fragment_count: data_count + target_margin * device_limit, device_limit })
    }

    /// Returns the fragments that bring `stripe` to its targets, on online devices other than `excluded`.
    /// Only those for its required holders take space as `space_use`.
    pub fn plan_additions(
        &mut self,
        stripe: &Stripe,
        space_use: SpaceUse,
        excluded: &BTreeSet<HolderId>,
    ) -> Vec<FragmentLocation> {
        let free_indexes =
            (0..=u8::MAX).filter(|&index| stripe.locations.iter().all(|location| location.index != index));
        let holders = self.plan_added_holders(stripe, space_use, excluded);
        holders.into_iter().zip(free_indexes).map(|(holder, index)| FragmentLocation { holder, index }).collect()
    }

    /// Returns the holder of each fragment that `stripe` lacks, whether or not an index is free for it.
    pub(super) fn plan_added_holders(
        &mut self,
        stripe: &Stripe,
        space_use: SpaceUse,
        excluded: &BTreeSet<HolderId>,
    ) -> Vec<HolderId> {
        let (redundancy, data_count) = (self.redundancy, usize::from(stripe.data_count));
        let target_count = self.layout.get_target_count(stripe);
        let stable_target = self.layout.get_stable_count(stripe);
        let (may_be_colocated, target_holder_count) = (self.may_be_colocated(), self.get_target_holder_count(stripe));
        let present_coverage = self.plan_present_coverage(stripe);
        let (layout, max_count) =
            ((self.width == Width::Spread).then_some(self.layout), self.layout.get_max_count(stripe));
        let is_narrow = self.width == Width::Required && !may_be_colocated;

        let range_fragment_count = self.count_range_fragments(stripe);

        let mut allocation = self.start_allocation(stripe, excluded);
        if range_fragment_count > 1 && stripe.locations.is_empty() {
            allocation.fill_range_holders(range_fragment_count);
        }
        if is_narrow {
            let (is_stable, holder_count): (DeviceFilter, _) =
                (|device| device.is_stable, get_safe_holder_count(data_count));
            allocation.fill(is_stable, holder_count.max(stable_target), 1);
            if allocation.count_holders(is_stable) >= holder_count {
                return allocation.added_holders;
            }
        }
        allocation.fill_class(|device| device.is_stable, stable_target, data_count);
        if may_be_colocated {
            let mobile_target = stable_target.min(target_count - stable_target).max(data_count);
            allocation.fill_class(|device| !device.is_stable, mobile_target, data_count);
        }
        allocation.fill(|_| true, target_count, 1);
        let safe_holder_count = get_safe_holder_count(data_count).min(target_holder_count);
        // Spreading a placed stripe may fill devices further, because its other holders then drop as much.
        let spread_use = if stripe.is_placed() { SpaceUse::Bulk } else { SpaceUse::Surplus };
        allocation.space_use = spread_use;
        allocation.add_holders(stripe.min_holder_count().max(target_holder_count));
        allocation.space_use = space_use;
        allocation.add_holders(stripe.min_holder_count().max(safe_holder_count));
        allocation.space_use = spread_use;
        allocation.fill(
            |_| true,
            redundancy.get_base_count(stripe.data_count).min(target_count),
            data_count.div_ceil(FAULT_BOUND + 1),
        );
        let absent_count = allocation.count_fragments(|device| !device.is_present);
        let max_present_count = max_count.saturating_sub(absent_count);
        if let Some(coverage) = present_coverage.filter(|_| max_present_count > data_count + FAULT_BOUND) {
            allocation.space_use = SpaceUse::Surplus;
            allocation.fill(
                |device| device.is_present,
                coverage.fragment_count.min(max_present_count),
                coverage.device_limit,
            );
        }
        if let Some(layout) = layout {
            let holder_count = allocation.count_holders(|_| true);
            let lacking_count =
                layout.count_lacking_holders(stripe, allocation.count_fragments(|_| true), holder_count);
            let is_fast: DeviceFilter = |device| !device.is_slow;
            allocation.space_use = SpaceUse::Spread;
            allocation.fill(is_fast, allocation.count_fragments(is_fast) + lacking_count, 1);
        }
        allocation.added_holders
    }

    fn start_allocation(&mut self, stripe: &Stripe, excluded: &BTreeSet<HolderId>) -> Allocation<'_> {
        let mut counts = vec![0; self.devices.len()];
        for &index in stripe.locations.iter().filter_map(|location| self.device_indexes.get(&location.holder)) {
            counts[index] += 1;
        }
        // A holder group is the run of the ring that starts at the group's offset.
        // Outlined stripes share one, so that the same devices stand in for absent range holders.
        let group = if stripe.has_outline() { 0 } else { get_holder_group(stripe.hash()) };
        let ring_start = u64::MAX / u64::from(HOLDER_GROUP_COUNT) * u64::from(group);
        let mut candidates: Vec<usize> = (0..self.devices.len()).collect();
        candidates.retain(|&index| self.devices[index].is_online && !excluded.contains(&self.devices[index].holder));
        candidates.sort_by_cached_key(|&index| {
            let device = &self.devices[index];
            let fill_step = device.get_fill_percent().max(BALANCING_FILL_PERCENT) / FILL_STEP_PERCENT;
            (
                !device.is_present,
                fill_step,
                device.is_slow,
                device.may_be_slow,
                u64::from_be_bytes(device.holder.0).wrapping_sub(ring_start),
            )
        });
        Allocation {
            devices: &mut self.devices,
            counts,
            candidates,
            fragment_bytes: u64::from(stripe.content.size).div_ceil(stripe.data_count.max(1).into())
                + FRAGMENT_OVERHEAD_BYTES,
            space_use: SpaceUse::Surplus,
            added_holders: Vec::new(),
        }
    }

    pub(super) fn get_device(&self, holder: HolderId) -> Option<&Device> {
        self.device_indexes.get(&holder).map(|&index| &self.devices[index])
    }
}

pub(super) fn get_stable_target(target_count: usize) -> usize {
    target_count * STABLE_EIGHTHS / 8
}

/// Returns the lowest n with which the stable devices survive f losses alone, and so do the others.
pub(super) fn get_min_target_count(data_count: u8) -> usize {
    ((usize::from(data_count) + FAULT_BOUND) * 8).div_ceil(STABLE_EIGHTHS)
}

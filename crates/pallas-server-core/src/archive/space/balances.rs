//! What each device has left after the ledger's reservations, and what that suffices for.

use std::ops::RangeInclusive;

use pallas_wire::simulation::Mutation;
use pallas_wire::stripe::HolderId;

use super::ledger::SpaceLedger;
use super::redundancy::{Redundancy, get_safe_holder_count};
use crate::archive::config::ArchiveConfig;
use crate::archive::manifest::Manifest;
use crate::membership::presence::Presence;

/// Bounds a device's report, so that no sum overflows.
pub const MAX_DEVICE_BYTES: u64 = 1 << 40;
/// What a fragment takes in a device's store besides its share of the stripe.
pub const FRAGMENT_OVERHEAD_BYTES: u64 = 256;
/// What a small seal takes on a device besides its writes and the current size of the root: its page, the growth of the
/// root, and the overhead of three fragments.
const SEAL_OVERHEAD_BYTES: u64 = 512 + 3 * FRAGMENT_OVERHEAD_BYTES;
/// A seal reserves this multiple of its size, because tail fragments may take up to half of a device's free space
/// (rule B1), and its report lags.
const SEAL_RESERVATION_FACTOR: u64 = 2;
/// Smaller blocks would compress badly, and take too much of the manifest.
const MIN_BLOCK_LIMIT_BYTES: u64 = 64 << 10;

/// What space is requested for, the highest priority first. Each use leaves what is reserved for those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SpaceUse {
    /// The root of a manifest, without which no space can be freed.
    Manifest,
    Seal,
    /// Work that ends with as much free space as it began with: erasures, rewrites and changed manifest pages.
    Erasure,
    /// Small writes, imports, and repairs up to the required holders.
    Record,
    /// Large writes, attachments, merges, and spreading a stripe over more devices.
    Bulk,
    /// The fragments of a stripe beyond its required holders.
    Surplus,
    /// Bulk data that no device has accepted yet, so that what devices have accepted still drains.
    NewBulk,
    /// The fragments that only make a stripe easier to reach. They are removed as the history grows.
    Spread,
}

impl SpaceUse {
    /// Returns the share of a device's capacity that this use leaves free, besides the reservation for seals.
    fn get_headroom_percent(self) -> u64 {
        match self {
            Self::Manifest | Self::Seal | Self::Erasure => 0,
            Self::Record => 4,
            Self::Bulk => 8,
            Self::Surplus => 12,
            Self::NewBulk => 15,
            Self::Spread => 25,
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct DeviceBalance {
    pub holder: HolderId,
    pub is_online: bool,
    /// The reported space, less the fragments that are planned and not acknowledged.
    pub free_bytes: u64,
    /// The space for fragments, used and free.
    pub capacity_bytes: u64,
    /// What the uncommitted seal and manifest have taken.
    sealing_bytes: u64,
    root_reserve_bytes: u64,
    /// Includes `root_reserve_bytes`.
    seal_reserve_bytes: u64,
}

impl DeviceBalance {
    pub fn get_available_bytes(&self, space_use: SpaceUse) -> u64 {
        self.free_bytes.saturating_sub(match space_use {
            SpaceUse::Manifest => 0,
            SpaceUse::Seal => self.root_reserve_bytes,
            _ => self.seal_reserve_bytes + self.capacity_bytes * space_use.get_headroom_percent() / 100,
        })
    }
}

/// One way in which the running seal can end. Its holders may still leave or lose their space, so the reservations must
/// suffice for both.
#[derive(Clone, Copy)]
struct SealOutcome {
    is_abandoned: bool,
    unsealed_bytes: u64,
}

impl SealOutcome {
    fn get_released_bytes(self, device: &DeviceBalance) -> u64 {
        if self.is_abandoned { device.sealing_bytes } else { 0 }
    }
}

/// A snapshot of the devices that are not lost, in the order of their holder ids. Sizes are before erasure coding.
#[derive(Clone)]
pub struct Balances<'a> {
    config: &'a ArchiveConfig,
    pub(in crate::archive) redundancy: Redundancy,
    pub(in crate::archive) devices: Vec<DeviceBalance>,
    unsealed_bytes: u64,
    planned_seal_bytes: u64,
    /// What a seal of no bytes takes on each holder.
    seal_overhead_bytes: u64,
}

impl<'a> Balances<'a> {
    pub fn new(config: &'a ArchiveConfig, presence: &Presence, manifest: &Manifest, ledger: &SpaceLedger) -> Self {
        let root = manifest.root.and_then(|hash| manifest.get_stripe(hash));
        let root_bytes = root.map_or(0, |root| u64::from(root.content.size));
        let (seal_overhead_bytes, usages) = (root_bytes + SEAL_OVERHEAD_BYTES, ledger.sum_job_usage());
        let balances = presence.iter().filter(|(_, device)| !presence.is_lost(device)).map(|(holder, device)| {
            let usage = usages.get(&holder).copied().unwrap_or_default();
            let reported_bytes = device.free_bytes.min(MAX_DEVICE_BYTES);
            DeviceBalance {
                holder,
                is_online: device.is_eligible(),
                free_bytes: reported_bytes.saturating_sub(usage.planned_bytes),
                capacity_bytes: reported_bytes + usage.stored_bytes + manifest.get_listed_bytes(holder),
                sealing_bytes: usage.sealing_bytes,
                root_reserve_bytes: root_bytes + SEAL_OVERHEAD_BYTES / 3,
                seal_reserve_bytes: 0,
            }
        });
        let mut devices = Vec::with_capacity(presence.device_count());
        devices.extend(balances);
        let redundancy = Redundancy {
            capacity_bytes: devices.iter().map(|device| device.capacity_bytes).sum(),
            stored_bytes: ledger.stored_bytes,
        };
        let (unsealed_bytes, planned_seal_bytes) = (ledger.sum_unsealed_bytes(), ledger.get_planned_seal_bytes());
        let mut balances =
            Self { config, redundancy, devices, unsealed_bytes, planned_seal_bytes, seal_overhead_bytes };
        balances.iter_seal_outcomes().for_each(|outcome| balances.reserve_seal(outcome));
        balances
    }

    fn iter_seal_outcomes(&self) -> impl Iterator<Item = SealOutcome> + use<> {
        let committed = SealOutcome { is_abandoned: false, unsealed_bytes: self.unsealed_bytes };
        let abandoned =
            SealOutcome { is_abandoned: true, unsealed_bytes: self.unsealed_bytes + self.planned_seal_bytes };
        std::iter::once(committed).chain((self.planned_seal_bytes > 0).then_some(abandoned))
    }

    /// Reserves one fragment of the seal on every device, because any of them may have to take it.
    fn reserve_seal(&mut self, outcome: SealOutcome) {
        let get_reserve_bytes = |data_count: usize| {
            SEAL_RESERVATION_FACTOR * (self.seal_overhead_bytes + outcome.unsealed_bytes.div_ceil(data_count as u64))
        };
        let sizes = self.list_online_bytes(|device| device.free_bytes + outcome.get_released_bytes(device));
        let sufficient = iter_fragment_limits(&sizes, self.choose_site_data_count(sizes.len()))
            .filter(|&(data_count, limit)| get_reserve_bytes(data_count) <= limit);
        let reserve_bytes = get_reserve_bytes(sufficient.last().map_or(1, |(data_count, _)| data_count));
        for device in &mut self.devices {
            let remaining_bytes = reserve_bytes.saturating_sub(outcome.get_released_bytes(device));
            device.seal_reserve_bytes = device.seal_reserve_bytes.max(remaining_bytes);
        }
    }

    pub fn stored_bytes(&self) -> u64 {
        self.redundancy.stored_bytes
    }

    /// Returns the invariant of rule B2: the online devices can take the seal of every admitted write, once they have
    /// deleted `get_garbage_bytes`. Only a device that leaves or loses space can make it false.
    pub fn can_seal_admitted_writes(&self, get_garbage_bytes: impl Fn(HolderId) -> u64) -> bool {
        let sizes = self.list_online_bytes(|device| {
            (device.free_bytes + device.sealing_bytes + get_garbage_bytes(device.holder))
                .saturating_sub(self.seal_overhead_bytes)
        });
        self.unsealed_bytes < compute_max_stripe_bytes(&sizes, self.config.max_data_count)
    }

    /// Returns how many more bytes of a segment the writes of `space_use` may reserve.
    pub fn compute_admissible_bytes(&self, space_use: SpaceUse) -> u64 {
        if Mutation::NoSealReservation.is_enabled() {
            return MAX_DEVICE_BYTES;
        }
        let seal_reserve_bytes = SEAL_RESERVATION_FACTOR * self.seal_overhead_bytes;
        let compute_bytes = |outcome: SealOutcome| {
            let sizes = self.list_online_bytes(|device| {
                let free_bytes = device.free_bytes + outcome.get_released_bytes(device);
                DeviceBalance { free_bytes, seal_reserve_bytes, ..*device }.get_available_bytes(space_use)
            });
            let max_bytes = compute_max_stripe_bytes(&sizes, self.choose_site_data_count(sizes.len()));
            (max_bytes / SEAL_RESERVATION_FACTOR).saturating_sub(outcome.unsealed_bytes)
        };
        self.iter_seal_outcomes().map(compute_bytes).min().unwrap_or(0)
    }

    /// Returns the size of the stripes that a job of `space_use` can place now, without a higher k than the site's.
    pub fn compute_max_bytes(&self, space_use: SpaceUse) -> u64 {
        let sizes = self.list_online_bytes(|device| device.get_available_bytes(space_use));
        self.compute_history_bytes(&sizes)
    }

    /// Returns how much the history can grow through `space_use`, on the absent devices too.
    pub fn compute_growth_bytes(&self, space_use: SpaceUse) -> u64 {
        let seal_reserve_bytes = SEAL_RESERVATION_FACTOR * self.seal_overhead_bytes;
        let devices = self.devices.iter().map(|&device| DeviceBalance { seal_reserve_bytes, ..device });
        self.compute_history_bytes(&sort_sizes(devices.map(|device| device.get_available_bytes(space_use))))
    }

    /// Returns the size of the blocks of which an erasure can rewrite two, once records have filled the site.
    pub fn compute_max_block_bytes(&self) -> u64 {
        let percent = SpaceUse::Record.get_headroom_percent();
        let sizes = sort_sizes(self.devices.iter().map(|device| device.capacity_bytes * percent / 100));
        (compute_max_stripe_bytes(&sizes, self.choose_site_data_count(sizes.len())) / 2).max(MIN_BLOCK_LIMIT_BYTES)
    }

    /// Returns the number of online devices that can take a fragment for `space_use`.
    pub fn count_writable_devices(&self, space_use: SpaceUse) -> usize {
        self.iter_available_bytes(space_use).filter(|&bytes| bytes > FRAGMENT_OVERHEAD_BYTES).count()
    }

    /// Returns the k nearest to the end of `preferred` with which `stripe_count` stripes of `total_bytes` get their
    /// required holders.
    ///
    /// A lower k needs fewer devices with space, and a higher one less space on each. One below `preferred` comes
    /// last, because its stripe takes more space for good.
    pub fn find_data_count(
        &self,
        space_use: SpaceUse,
        preferred: RangeInclusive<u8>,
        total_bytes: u64,
        stripe_count: u64,
    ) -> Option<u8> {
        let (higher, lower) = (*preferred.end()..=self.config.max_data_count, 1..*preferred.start());
        preferred.rev().chain(higher).chain(lower.rev()).find(|&data_count| {
            let fragment_bytes = total_bytes.div_ceil(stripe_count * u64::from(data_count)) + FRAGMENT_OVERHEAD_BYTES;
            let slot_counts =
                self.iter_available_bytes(space_use).map(|bytes| (bytes / fragment_bytes).min(stripe_count));
            slot_counts.sum::<u64>() >= stripe_count * get_safe_holder_count(data_count.into()) as u64
        })
    }

    /// Returns how much history fits, at its target redundancy, on devices with the sorted free `sizes`.
    fn compute_history_bytes(&self, sizes: &[u64]) -> u64 {
        let total_bytes: u64 = sizes.iter().sum();
        let compute_bytes = |(data_count, _): (usize, u64)| {
            let holder_count = get_safe_holder_count(data_count);
            let fragment_count = self.redundancy.get_target_count(data_count as u8).min(sizes.len());
            // The largest devices hold only one fragment of each stripe, and the others must hold the rest.
            let (mut fragment_bytes, mut remaining_bytes) = (total_bytes / fragment_count as u64, total_bytes);
            for (index, size) in sizes[..holder_count].iter().enumerate() {
                fragment_bytes = fragment_bytes.min(remaining_bytes / (holder_count - index) as u64);
                remaining_bytes -= size;
            }
            fragment_bytes * data_count as u64
        };
        iter_fragment_limits(sizes, self.choose_site_data_count(sizes.len())).map(compute_bytes).max().unwrap_or(0)
    }

    fn choose_site_data_count(&self, device_count: usize) -> u8 {
        self.redundancy.choose_data_count(self.config, u64::MAX, device_count)
    }

    fn iter_available_bytes(&self, space_use: SpaceUse) -> impl Iterator<Item = u64> {
        self.devices.iter().filter(|device| device.is_online).map(move |device| device.get_available_bytes(space_use))
    }

    fn list_online_bytes(&self, get_bytes: impl Fn(&DeviceBalance) -> u64) -> Vec<u64> {
        sort_sizes(self.devices.iter().filter(|device| device.is_online).map(get_bytes))
    }
}

/// Returns the `sizes` above zero, the largest first.
fn sort_sizes(sizes: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut sizes = Vec::from_iter(sizes.filter(|&size| size > 0));
    sizes.sort_unstable_by_key(|&size| std::cmp::Reverse(size));
    sizes
}

/// Yields each k for which the sorted `sizes` have enough devices, with the largest fragment that all of those can take.
fn iter_fragment_limits(sizes: &[u64], max_data_count: u8) -> impl Iterator<Item = (usize, u64)> {
    (1..=usize::from(max_data_count))
        .map_while(|data_count| Some((data_count, *sizes.get(get_safe_holder_count(data_count) - 1)?)))
}

fn compute_max_stripe_bytes(sizes: &[u64], max_data_count: u8) -> u64 {
    iter_fragment_limits(sizes, max_data_count).map(|(data_count, limit)| data_count as u64 * limit).max().unwrap_or(0)
}

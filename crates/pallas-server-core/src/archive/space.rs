//! How much more history the devices have room for (rules B2 and B3). All sizes are before erasure coding.

use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::stripe::HolderId;
use rustc_hash::FxHashMap;

use super::config::ArchiveConfig;
use super::manifest::Manifest;
use super::placement::{Redundancy, get_safe_holder_count};
use crate::membership::presence::Presence;

/// The share of each device's space for fragments, in percent, that each kind of data leaves free. Records leave room
/// for the manifest. Devices stop accepting bulk data before the server stops admitting it, so that what they have
/// accepted at the same time, or offline, still drains.
const RECORD_HEADROOM_PERCENT: u64 = 4;
const BULK_HEADROOM_PERCENT: u64 = 8;
const NEW_BULK_HEADROOM_PERCENT: u64 = 15;

/// The page of a small segment, and the overhead of a seal's fragments in a device's store.
const SEAL_OVERHEAD_BYTES: u64 = 2 << 10;

/// Bounds a device's report, so that no sum overflows.
pub(crate) const MAX_DEVICE_BYTES: u64 = 1 << 40;

#[derive(Clone, Copy, Debug, Default)]
pub struct ArchiveSpace {
    pub stored_bytes: u64,
    /// The largest seal that the online devices can take now.
    pub record_seal_bytes: u64,
    /// The same, without the records' share.
    pub bulk_seal_bytes: u64,
    /// How much the history can still grow.
    pub record_free_bytes: u64,
    /// How much of that new bulk data may take.
    pub bulk_free_bytes: u64,
    /// Whether a job has taken space that it will free again.
    pub has_temporary_fragments: bool,
}

struct DeviceSpace {
    is_online: bool,
    free_bytes: u64,
    capacity_bytes: u64,
}

/// The space of the devices that are not lost.
pub(super) struct SpaceSurvey<'a> {
    config: &'a ArchiveConfig,
    redundancy: Redundancy,
    devices: Vec<DeviceSpace>,
}

impl<'a> SpaceSurvey<'a> {
    /// `sealing_bytes` are the fragments of the seal in progress. They count as free, because its batches are unsealed.
    pub fn new(
        config: &'a ArchiveConfig,
        presence: &Presence,
        manifest: &Manifest,
        sealing_bytes: &FxHashMap<HolderId, u64>,
    ) -> Self {
        let metadata =
            [manifest.root, manifest.presence_page].into_iter().filter_map(|hash| manifest.get_stripe(hash?));
        let overhead_bytes = SEAL_OVERHEAD_BYTES + metadata.map(|stripe| stripe.fragment_size()).sum::<u64>();
        let devices = presence.iter().filter(|(_, device)| !presence.is_lost(device)).map(|(holder, device)| {
            let free_bytes = device.free_bytes.min(MAX_DEVICE_BYTES) + sealing_bytes.get(&holder).unwrap_or(&0);
            DeviceSpace {
                is_online: device.is_eligible(),
                free_bytes: free_bytes.saturating_sub(overhead_bytes),
                capacity_bytes: free_bytes + manifest.get_listed_bytes(holder),
            }
        });
        Self { config, redundancy: Redundancy::measure(presence, manifest), devices: devices.collect() }
    }

    pub fn summarize(&self, has_temporary_fragments: bool) -> ArchiveSpace {
        ArchiveSpace {
            stored_bytes: self.redundancy.stored_bytes,
            record_seal_bytes: self.get_max_seal_bytes(),
            bulk_seal_bytes: self.compute_seal_bytes(BULK_HEADROOM_PERCENT),
            record_free_bytes: self.get_max_growth_bytes(),
            bulk_free_bytes: self.compute_growth_bytes(NEW_BULK_HEADROOM_PERCENT),
            has_temporary_fragments,
        }
    }

    pub fn get_max_seal_bytes(&self) -> u64 {
        self.compute_seal_bytes(RECORD_HEADROOM_PERCENT)
    }

    pub fn get_max_growth_bytes(&self) -> u64 {
        self.compute_growth_bytes(RECORD_HEADROOM_PERCENT)
    }

    fn compute_seal_bytes(&self, headroom_percent: u64) -> u64 {
        let rooms = self.list_rooms(headroom_percent, |device| device.is_online);
        self.maximize_over_data_counts(&rooms, |data_count| {
            let room_bytes = *rooms.get(get_safe_holder_count(data_count) - 1)?;
            // A device may get several fragments of a stripe, and a small stripe gets a lower k.
            let max_factor = (room_bytes / self.config.min_fragment_bytes.max(1)).clamp(1, FAULT_BOUND as u64 + 1);
            Some(room_bytes * max_factor.min(data_count as u64))
        })
    }

    fn compute_growth_bytes(&self, headroom_percent: u64) -> u64 {
        let rooms = self.list_rooms(headroom_percent, |_| true);
        let total_bytes: u64 = rooms.iter().sum();
        self.maximize_over_data_counts(&rooms, |data_count| {
            let holder_count = get_safe_holder_count(data_count);
            let fragment_count = self.redundancy.get_target_count(data_count as u8).min(rooms.len());
            // The largest devices hold only one fragment of each stripe, and the others must hold the rest.
            let (mut fragment_bytes, mut remaining_bytes) =
                (total_bytes.checked_div(fragment_count as u64)?, total_bytes);
            for (index, room_bytes) in rooms.get(..holder_count)?.iter().enumerate() {
                fragment_bytes = fragment_bytes.min(remaining_bytes / (holder_count - index) as u64);
                remaining_bytes -= room_bytes;
            }
            Some(fragment_bytes * data_count as u64)
        })
    }

    fn maximize_over_data_counts(&self, rooms: &[u64], compute_bytes: impl Fn(usize) -> Option<u64>) -> u64 {
        let max_data_count = self.redundancy.choose_data_count(self.config, u64::MAX, rooms.len());
        (1..=usize::from(max_data_count)).filter_map(compute_bytes).max().unwrap_or(0)
    }

    /// Returns the free bytes above the headroom of each included device that has any, the largest first.
    fn list_rooms(&self, headroom_percent: u64, is_included: fn(&DeviceSpace) -> bool) -> Vec<u64> {
        let included = self.devices.iter().filter(|device| is_included(device));
        let rooms =
            included.map(|device| device.free_bytes.saturating_sub(device.capacity_bytes * headroom_percent / 100));
        let mut rooms: Vec<u64> = rooms.filter(|&bytes| bytes > 0).collect();
        rooms.sort_unstable_by_key(|&bytes| std::cmp::Reverse(bytes));
        rooms
    }
}

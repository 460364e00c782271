//! The k and n of stripes, as a function of the site's devices and storage.

use pallas_wire::quorum::FAULT_BOUND;

use crate::archive::config::ArchiveConfig;
use crate::archive::manifest::Manifest;
use crate::membership::presence::{DeviceRecord, Presence};

/// n / k when there is enough space.
const FULL_EXPANSION: f64 = 4.0;
const MIN_EXPANSION: f64 = 1.2;
/// The share of the capacity that the history may fill. The rest is for seals, merges and uneven placement.
const FILL_TARGET: f64 = 0.8;
/// Surplus fragments leave this much expansion free, so that a merge of the whole history fits beside its inputs.
const MERGE_HEADROOM: f64 = FULL_EXPANSION + 0.5;
/// The status warns below this expansion, while redundancy is still full.
const WARNING_EXPANSION: f64 = 5.0;
/// With this k, an expansion of 4 makes it very unlikely that a random half of the devices cannot decode a stripe.
/// A lower k needs a few more fragments for the same odds.
const REFERENCE_DATA_COUNT: usize = 24;

#[derive(Clone, Copy, Debug)]
pub struct Redundancy {
    pub capacity_bytes: u64,
    pub stored_bytes: u64,
}

impl Redundancy {
    /// Counts the space of all devices that are not lost.
    pub fn measure(presence: &Presence, manifest: &Manifest) -> Self {
        Self::measure_with(presence, manifest, |_| true)
    }

    /// Counts only the free space of online devices, because a bulk load cannot wait for the others.
    pub fn measure_for_import(presence: &Presence, manifest: &Manifest, incoming_bytes: u64) -> Self {
        let current = Self::measure_with(presence, manifest, DeviceRecord::is_online);
        Self { stored_bytes: current.stored_bytes + incoming_bytes, ..current }
    }

    fn measure_with(presence: &Presence, manifest: &Manifest, is_writable: fn(&DeviceRecord) -> bool) -> Self {
        let devices = presence.iter().filter(|(_, device)| !presence.is_lost(device));
        let capacities = devices.map(|(holder, device)| {
            manifest.get_listed_bytes(holder).saturating_add(if is_writable(device) { device.free_bytes } else { 0 })
        });
        Self {
            capacity_bytes: capacities.fold(0, u64::saturating_add),
            stored_bytes: manifest.sum_stored_bytes(&manifest.segments),
        }
    }

    pub fn expansion(&self) -> f64 {
        self.compute_capacity_ratio().clamp(MIN_EXPANSION, FULL_EXPANSION)
    }

    pub fn is_scarce(&self) -> bool {
        self.stored_bytes as f64 * WARNING_EXPANSION > FILL_TARGET * self.capacity_bytes as f64
    }

    /// Returns the k of a stripe of `size` bytes that `device_count` devices share.
    pub fn choose_data_count(&self, config: &ArchiveConfig, size: u64, device_count: usize) -> u8 {
        let by_devices =
            ((device_count as f64 / self.expansion()) as usize).min(device_count.saturating_sub(2 * FAULT_BOUND));
        (size / config.min_fragment_bytes.max(1)).min(by_devices as u64).clamp(1, config.max_data_count.into()) as u8
    }

    /// Returns the number of fragments that the expansion pays for, even if some devices must hold several.
    pub fn get_base_count(&self, data_count: u8) -> usize {
        ((f64::from(data_count) * self.expansion()) as usize).max(usize::from(data_count) + 2 * FAULT_BOUND)
    }

    /// Returns n, given enough devices. No k has a smaller margin than k = 1.
    pub fn get_target_count(&self, data_count: u8) -> usize {
        let compute_count = |data_count: u8| {
            let extra_count = REFERENCE_DATA_COUNT.saturating_sub(data_count.into()) * 2 / 3;
            self.get_base_count(data_count) + (extra_count as f64 * self.expansion() / FULL_EXPANSION) as usize
        };
        compute_count(data_count).max(compute_count(1) - 1 + usize::from(data_count))
    }

    /// As [`Self::get_target_count`], with an expansion of at most `max_expansion`.
    pub fn get_reduced_count(&self, data_count: u8, max_expansion: f64) -> usize {
        let factor = (max_expansion / self.expansion()).min(1.0);
        let reduced_count = (self.get_target_count(data_count) as f64 * factor).round() as usize;
        reduced_count.max(get_safe_holder_count(data_count.into())).min(self.get_target_count(data_count))
    }

    /// Returns the limit on the fragments of a stripe with n = `target_count`, including those added to cover another shift.
    pub fn get_max_count(&self, target_count: usize) -> usize {
        let surplus_factor = ((self.compute_capacity_ratio() - MERGE_HEADROOM) / FULL_EXPANSION).clamp(1.0, 2.0);
        (target_count as f64 * surplus_factor) as usize
    }

    fn compute_capacity_ratio(&self) -> f64 {
        FILL_TARGET * self.capacity_bytes as f64 / self.stored_bytes.max(1) as f64
    }
}

/// Returns the number of distinct holders that a stripe requires. Its other fragments are surplus.
pub fn get_safe_holder_count(data_count: usize) -> usize {
    data_count + (data_count / 2).max(2 * FAULT_BOUND)
}

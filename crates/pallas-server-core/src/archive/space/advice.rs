//! Finds how much storage ends a shortage, by trying each amount on the balances.

use super::balances::{Balances, DeviceBalance, SpaceUse};
use super::redundancy::get_safe_holder_count;
use crate::archive::status::Advice;

/// A device uses at least this share of its cap for fragments (rule B1).
const FRAGMENT_PERCENT: u64 = 60;
/// The default cap of a device. With it, a write of the largest size can be saved and sealed.
const MIN_CAP_BYTES: u64 = 128_000_000;

/// Returns two actions, each of which restores full redundancy and lets the history grow by `growth_bytes`.
/// Returns `None` if the site has too few devices for any cap to suffice.
pub fn advise_storage(balances: &Balances, growth_bytes: u64) -> Option<Advice> {
    let current_count = balances.devices.len();
    let used_sizes = balances.devices.iter().map(|device| device.capacity_bytes - device.free_bytes);
    // Repair first gives a device with new space its share of the existing history.
    let average_bytes = balances.stored_bytes()
        * balances.redundancy.get_max_count(balances.redundancy.get_target_count(1)) as u64
        / current_count.max(1) as u64;
    let repaired_bytes = used_sizes.max()?.min(average_bytes);
    let is_sufficient = |added_cap_bytes: u64, new_count: usize, new_cap_bytes: u64| {
        let mut balances = balances.clone();
        balances.devices.resize(current_count + new_count, DeviceBalance::default());
        for (index, device) in balances.devices.iter_mut().enumerate() {
            let used_bytes = (device.capacity_bytes - device.free_bytes).max(repaired_bytes);
            let cap_bytes = if index < current_count { added_cap_bytes } else { new_cap_bytes };
            device.capacity_bytes += cap_bytes / 100 * FRAGMENT_PERCENT;
            device.free_bytes = device.capacity_bytes.saturating_sub(used_bytes);
        }
        balances.redundancy.capacity_bytes = balances.devices.iter().map(|device| device.capacity_bytes).sum();
        balances.redundancy.stored_bytes += balances.stored_bytes() / 4;
        !balances.redundancy.is_scarce() && balances.compute_growth_bytes(SpaceUse::NewBulk) >= growth_bytes
    };
    let mut amounts = (0..16).flat_map(|exponent| [2, 3].map(|halves| (MIN_CAP_BYTES << exponent) / 2 * halves));
    let added_cap_bytes = amounts.find(|&bytes| is_sufficient(bytes, 0, 0))?;
    let cap_bytes = (added_cap_bytes + repaired_bytes * 100 / FRAGMENT_PERCENT).next_multiple_of(MIN_CAP_BYTES / 2);
    // Every stripe needs distinct holders, so fewer new devices end no shortage, however large they are.
    let counts = std::iter::successors(Some(get_safe_holder_count(1)), |count| Some(count + 1 + count / 8));
    let device_count =
        counts.take_while(|&count| count <= 4 * current_count).find(|&count| is_sufficient(0, count, cap_bytes))?;
    Some(Advice::AddStorage { bytes: added_cap_bytes * current_count as u64, added_cap_bytes, device_count, cap_bytes })
}

//! Reads the host's boot clock.

use std::sync::LazyLock;

use pallas_device_core::BootTime;
use rustix::time::{ClockId, clock_gettime};

#[cfg(any(target_os = "linux", target_os = "android"))]
const CLOCK_ID: ClockId = ClockId::Boottime;
/// On Apple's systems, this clock runs on during sleep.
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const CLOCK_ID: ClockId = ClockId::Monotonic;

/// If the host does not name its boot, each process counts as one.
static BOOT_ID: LazyLock<u128> = LazyLock::new(|| {
    let text = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    u128::from_str_radix(&text.trim().replace('-', ""), 16).unwrap_or_else(|_| rand::random())
});

pub(super) fn read_boot_time() -> BootTime {
    let time = clock_gettime(CLOCK_ID);
    BootTime { boot_id: *BOOT_ID, elapsed_ms: time.tv_sec * 1000 + time.tv_nsec / 1_000_000 }
}

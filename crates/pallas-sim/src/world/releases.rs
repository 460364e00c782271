//! Which nodes of a seed lack the features of the current release, and when its site is upgraded.

use std::time::Duration;

use pallas_wire::compatibility::Release;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::settings::{SERVER_COUNT, Settings, choose_value};

#[derive(Debug)]
pub(crate) struct ReleasePlan {
    servers: Vec<Release>,
    devices: Vec<Release>,
    /// From this time on, new connections have all features.
    upgrade_time: Duration,
    /// From this time on, the operator raises the format level.
    pub format_raise_time: Duration,
}

impl ReleasePlan {
    pub fn generate(seed: u64, settings: &Settings) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(1);
        let (old_server_share, old_device_share) =
            if rng.random() { (0.0, 0.0) } else { choose_value(&mut rng, &[(0.0, 0.4), (0.3, 0.4), (0.0, 1.0)]) };
        let [upgrade_time, format_raise_time] =
            [(); 2].map(|()| if rng.random() { settings.fault_duration.mul_f64(rng.random()) } else { Duration::MAX });
        let mut draw_releases = |count, old_share| {
            (0..count).map(|_| if rng.random_bool(old_share) { Release::V0_4 } else { Release::CURRENT }).collect()
        };
        Self {
            servers: draw_releases(SERVER_COUNT, old_server_share),
            devices: draw_releases(settings.device_count, old_device_share),
            upgrade_time,
            format_raise_time,
        }
    }

    /// Returns the result of a handshake at `now`. The clone of a device has the current release.
    pub fn negotiate_release(&self, now: Duration, server: usize, device: usize) -> Release {
        let device_release = self.devices.get(device).copied().unwrap_or(Release::CURRENT);
        if now >= self.upgrade_time { Release::CURRENT } else { self.servers[server].min(device_release) }
    }
}

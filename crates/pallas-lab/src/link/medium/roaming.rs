//! Which access point each device uses, and what its host knows of it.

use std::time::Duration;

use rand::Rng;
use serde::Serialize;

use super::Medium;
use crate::scenario::BitRate;

const FIRST_FREQUENCY_MHZ: usize = 5_180;
const CHANNEL_WIDTH_MHZ: usize = 20;
/// The multiples of this number spread evenly over the unit interval, whatever the number of cells.
const INVERSE_GOLDEN_RATIO: f64 = 0.618_033_988_75;

/// The `access_point` of `POST /v1/host`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct AccessPointReport {
    pub frequency_mhz: Option<i32>,
    pub bssid: Option<String>,
}

impl<P: Clone> Medium<P> {
    pub(super) fn get_access_point_index(&self, device: usize) -> usize {
        (device + self.stations[device].roam_offset) % self.config.cells
    }

    /// Returns what the host of `device` reports now. The device then roams with the probability of a time of `elapsed`.
    pub fn poll_access_point(&mut self, device: usize, elapsed: Duration) -> AccessPointReport {
        let report = AccessPointReport {
            frequency_mhz: Some((FIRST_FREQUENCY_MHZ + CHANNEL_WIDTH_MHZ * self.get_cell_index(device)) as i32),
            bssid: Some(format!("02:00:00:00:01:{:02x}", self.get_access_point_index(device))),
        };
        if let Some(interval) = self.config.roam_interval.filter(|_| self.config.cells > 1)
            && self.rng.random_bool(elapsed.div_duration_f64(interval.0).min(1.0))
        {
            self.stations[device].roam_offset += self.rng.random_range(1..self.config.cells);
        }
        // An unlimited link has no cells. The report of one would make the server take turns there, and slow the preload.
        let is_reporting = self.config.rate != BitRate::UNLIMITED
            && (device as f64 * INVERSE_GOLDEN_RATIO).fract() < self.config.reporting_share;
        if is_reporting { report } else { AccessPointReport::default() }
    }
}

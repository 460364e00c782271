//! The `[link]` table, whose keys the `set_link` action takes too.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::units::{BitRate, Interval};

/// The limit on `cells`, `frequencies` and `hidden_groups`.
const MAX_DIVISION_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LossScope {
    /// A burst drops consecutive packets of the whole medium.
    Medium,
    /// A burst drops consecutive packets of one device.
    Device,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MediumKind {
    /// One first-in, first-out queue and one transmitter for both directions.
    Fifo,
    /// An 802.11n cell, in which the stations and the access point contend for the channel.
    Wifi,
    /// Like [`Self::Wifi`], with RTS on retries, rate fallback, capture, and the Null frames of power save.
    Mixed,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkConfig {
    pub medium: MediumKind,
    /// Whether [`MediumKind::Wifi`] protects large transmissions with RTS/CTS.
    pub rts: bool,
    /// The number of access points.
    pub cells: usize,
    /// The number of frequencies. Access points on the same one share its airtime.
    pub frequencies: usize,
    /// The mean time after which a device moves to another access point.
    pub roam_interval: Option<Interval>,
    /// The share of the devices whose host reports its access point.
    pub reporting_share: f64,
    /// The number of station groups in each cell that sense the access point but not each other.
    pub hidden_groups: usize,
    /// The share of frames that noise corrupts. Unlike `loss`, it is repaired by Wi-Fi's retries.
    pub frame_error_rate: f64,
    /// The capacity of each cell.
    pub rate: BitRate,
    pub round_trip: RoundTrip,
    /// The airtime of the packets that a queue holds.
    pub queue: Interval,
    pub loss: f64,
    /// The mean number of packets in a loss burst.
    pub loss_burst: f64,
    pub loss_scope: LossScope,
    pub packet_overhead: Interval,
    pub duplicate: f64,
    pub reorder: f64,
}

impl Default for LinkConfig {
    /// An ideal link: no rate limit, delay or loss.
    fn default() -> Self {
        Self {
            medium: MediumKind::Wifi,
            rts: false,
            cells: 1,
            frequencies: MAX_DIVISION_COUNT,
            roam_interval: None,
            reporting_share: 1.0,
            hidden_groups: 1,
            frame_error_rate: 0.0,
            rate: BitRate::UNLIMITED,
            round_trip: RoundTrip::Fixed(Interval::default()),
            queue: Interval(Duration::from_millis(100)),
            loss: 0.0,
            loss_burst: 1.0,
            loss_scope: LossScope::Medium,
            packet_overhead: Interval::default(),
            duplicate: 0.0,
            reorder: 0.0,
        }
    }
}

impl LinkConfig {
    /// Parses and validates `keys`. A missing key has its value on an ideal link.
    pub fn from_keys(keys: &toml::Table) -> Result<Self> {
        let config: Self = keys.clone().try_into()?;
        for (key, value) in [
            ("loss", config.loss),
            ("duplicate", config.duplicate),
            ("reorder", config.reorder),
            ("reporting_share", config.reporting_share),
            ("frame_error_rate", config.frame_error_rate),
        ] {
            ensure!((0.0..=1.0).contains(&value), "{key} = {value} is not between 0 and 1");
        }
        for (key, count) in
            [("cells", config.cells), ("frequencies", config.frequencies), ("hidden_groups", config.hidden_groups)]
        {
            ensure!(
                (1..=MAX_DIVISION_COUNT).contains(&count),
                "{key} = {count} is not between 1 and {MAX_DIVISION_COUNT}"
            );
        }
        ensure!(config.loss_burst >= 1.0, "loss_burst = {} is below 1", config.loss_burst);
        if let RoundTrip::Range([minimum, maximum]) = config.round_trip {
            ensure!(minimum <= maximum, "the first value of round_trip exceeds the second");
        }
        Ok(config)
    }

    /// Returns the number of frequencies in use.
    pub fn count_channels(&self) -> usize {
        self.cells.min(self.frequencies)
    }

    /// Returns whether radios contend for the channel. An unlimited rate makes any medium ideal.
    pub fn has_contention(&self) -> bool {
        self.medium != MediumKind::Fifo && self.rate != BitRate::UNLIMITED
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(untagged, expecting = "expected a duration such as \"20ms\", or a list of a minimum and a maximum duration")]
pub enum RoundTrip {
    Fixed(Interval),
    Range([Interval; 2]),
}

impl RoundTrip {
    /// Returns the round-trip time of a device that drew `quantile` from 0..1.
    pub fn interpolate(self, quantile: f64) -> Duration {
        match self {
            Self::Fixed(interval) => interval.0,
            Self::Range([minimum, maximum]) => minimum.0 + (maximum.0 - minimum.0).mul_f64(quantile),
        }
    }
}

//! The `[link]` table, whose keys the `set_link` action takes too.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::units::{BitRate, Interval};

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
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkConfig {
    pub medium: MediumKind,
    /// Whether [`MediumKind::Wifi`] protects large transmissions with RTS/CTS.
    pub rts: bool,
    pub rate: BitRate,
    pub round_trip: RoundTrip,
    /// A packet that would wait longer than this for the medium is dropped.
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
            medium: MediumKind::Fifo,
            rts: false,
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
        for (key, value) in [("loss", config.loss), ("duplicate", config.duplicate), ("reorder", config.reorder)] {
            ensure!((0.0..=1.0).contains(&value), "{key} = {value} is not between 0 and 1");
        }
        ensure!(config.loss_burst >= 1.0, "loss_burst = {} is below 1", config.loss_burst);
        if let RoundTrip::Range([minimum, maximum]) = config.round_trip {
            ensure!(minimum <= maximum, "the first value of round_trip exceeds the second");
        }
        Ok(config)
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

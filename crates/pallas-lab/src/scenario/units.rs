//! Quantities that scenario files write as text with a unit.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Error, Result, ensure};
use serde::Deserialize;

/// A non-negative length of time, such as `"100ms"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub struct Interval(pub Duration);

impl TryFrom<String> for Interval {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        let duration = humantime::parse_duration(&text);
        duration.map(Self).with_context(|| format!("{text:?} is not a duration such as \"100ms\" or \"8m\""))
    }
}

/// A signed length of time in milliseconds, such as `"-2d"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub struct TimeOffset(pub i64);

impl TimeOffset {
    /// Returns the offset as a duration, or `None` if it is negative.
    pub fn to_duration(self) -> Option<Duration> {
        u64::try_from(self.0).ok().map(Duration::from_millis)
    }
}

impl From<Duration> for TimeOffset {
    fn from(duration: Duration) -> Self {
        Self(duration.as_millis().try_into().unwrap_or(i64::MAX))
    }
}

impl TryFrom<String> for TimeOffset {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        let sign = if text.starts_with('-') { -1 } else { 1 };
        let Interval(magnitude) = text.strip_prefix(['-', '+']).unwrap_or(&text).to_owned().try_into()?;
        Ok(Self(sign * Self::from(magnitude).0))
    }
}

/// A decimal rate in bits per second, such as `"50Mbit"`. `"unlimited"` is infinity.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct BitRate(pub f64);

impl BitRate {
    pub const UNLIMITED: Self = Self(f64::INFINITY);
}

impl TryFrom<String> for BitRate {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        const UNITS: [(&str, f64); 4] = [("gbit", 1e9), ("mbit", 1e6), ("kbit", 1e3), ("bit", 1.0)];
        let lowercase = text.to_ascii_lowercase();
        if lowercase == "unlimited" {
            return Ok(Self::UNLIMITED);
        }
        let quantity = lowercase.trim_end_matches("/s");
        let rate = UNITS
            .iter()
            .find_map(|(unit, factor)| Some(f64::from_str(quantity.strip_suffix(unit)?.trim()).ok()? * factor))
            .with_context(|| format!("{text:?} is not a rate such as \"50Mbit\" or \"unlimited\""))?;
        ensure!(rate >= 1.0, "rate {text:?} is below 1 bit per second");
        Ok(Self(rate))
    }
}

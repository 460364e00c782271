//! How long a device's bytes occupy the link that the whole site shares.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The airtime of one byte, in nanoseconds. A station at 2 Mbit/s costs 25 times as much as one at 50 Mbit/s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "u32")]
pub struct ByteCost(u32);

impl From<u32> for ByteCost {
    fn from(nanoseconds: u32) -> Self {
        Self(nanoseconds).clamp(Self::MIN, Self::MAX)
    }
}

impl ByteCost {
    /// 50 Mbit/s. Faster stations deliver a message in one aggregate frame, so arrival times cannot rank them.
    pub const MIN: Self = Self(160);
    /// 250 kbit/s.
    const MAX: Self = Self(32_000);

    pub fn from_transfer(byte_count: u64, duration: Duration) -> Self {
        let nanoseconds = duration.as_nanos() / u128::from(byte_count.max(1));
        u32::try_from(nanoseconds).map_or(Self::MAX, Self::from)
    }

    pub fn get_airtime(self, byte_count: u64) -> Duration {
        Duration::from_nanos(byte_count.saturating_mul(self.0.into()))
    }

    /// Returns how many bytes take `airtime`.
    pub fn get_byte_count(self, airtime: Duration) -> u64 {
        (airtime.as_nanos() / u128::from(self.0)) as u64
    }

    /// Returns this cost as a multiple of `other`.
    pub fn get_ratio(self, other: Self) -> f64 {
        f64::from(self.0) / f64::from(other.0)
    }

    pub fn midpoint(self, other: Self) -> Self {
        Self(self.0.midpoint(other.0))
    }
}

/// The cost that the spacing of the packets of one received message implies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CostSample {
    pub cost: ByteCost,
    pub kind: SampleKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SampleKind {
    /// Too few packets to rule out that a slow station sent them in one aggregate frame.
    Short,
    Long,
    /// The sender may have paused between the packets, to wait for a retransmission timer or for the channel.
    UpperBound,
}

/// What a server tells a device about the link. The device keeps it in memory, and reports it to the next server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkAdvice {
    pub is_measured: bool,
    /// The device's cost, if it is far above that of the site's fast devices.
    pub slow_cost: Option<ByteCost>,
    /// The device dials a new server at a random time within this period, so that the handshakes fit the link.
    pub dial_window: Duration,
}

impl LinkAdvice {
    pub const MIN_DIAL_WINDOW: Duration = Duration::from_millis(500);
    pub const MAX_DIAL_WINDOW: Duration = Duration::from_secs(15);
}

impl Default for LinkAdvice {
    fn default() -> Self {
        Self { is_measured: false, slow_cost: None, dial_window: Self::MIN_DIAL_WINDOW }
    }
}

/// Three packets, which yield a sample even if one is lost.
pub const SHORT_SAMPLE_BYTES: u64 = 4_200;
/// Nine packets, which yield a long sample even if three are lost.
pub const LONG_SAMPLE_BYTES: u64 = 12_600;

impl CostSample {
    /// Returns what a transport would measure of a message of `byte_count` bytes that occupies the link for `airtime`.
    #[cfg(any(test, feature = "simulation"))]
    pub fn simulate(byte_count: u64, airtime: Duration) -> Option<Self> {
        let kind = if byte_count >= LONG_SAMPLE_BYTES * 2 / 3 { SampleKind::Long } else { SampleKind::Short };
        (byte_count >= SHORT_SAMPLE_BYTES * 2 / 3)
            .then(|| Self { cost: ByteCost::from_transfer(byte_count, airtime), kind })
    }
}

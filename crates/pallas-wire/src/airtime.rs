//! How long a device's bytes occupy the link that the whole site shares.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::access_point::CellId;
use crate::ids::ConnectionId;
use crate::time::Instant;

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
    /// About 9 Mbit/s. From this cost on, a full packet outlasts the backoffs of stations that cannot hear it.
    pub const MIN_SLOW: Self = Self(900);
    /// 250 kbit/s.
    const MAX: Self = Self(32_000);

    pub fn from_transfer(byte_count: u64, duration: Duration) -> Self {
        let nanoseconds = duration.as_nanos() / u128::from(byte_count.max(1));
        u32::try_from(nanoseconds).map_or(Self::MAX, Self::from)
    }

    pub fn is_slow(self) -> bool {
        self >= Self::MIN_SLOW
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

/// What the transport has measured of one connection.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionMeasurements {
    pub min_round_trip: Duration,
    /// The shortest round trip of the last second.
    pub recent_round_trip: Option<Duration>,
    pub cost_sample: Option<CostSample>,
    /// What the device has measured of a rate probe. Unless it is slow, it is only a lower bound.
    pub reported_cost: Option<ByteCost>,
    /// The cell that [`LinkPlan::cell_changes`] has last named.
    pub cell: CellId,
}

/// How far the bursts of one connection have advanced. The sizes include parity and repairs.
#[derive(Clone, Copy, Debug, Default)]
pub struct BurstProgress {
    /// The bytes that have arrived or been lost since the last report.
    pub passed_bytes: u64,
    /// The bytes that the sender still has to transmit.
    pub remaining_bytes: u64,
}

/// Packets that have contended for the channel.
#[derive(Clone, Copy, Debug, Default)]
pub struct PacketCounts {
    /// Includes the lost ones.
    pub total: u64,
    pub lost: u64,
    /// Those that their radio has repeated, or that have waited for the channel.
    pub late: u64,
    /// The late ones that have waited longer than a radio repeats a packet.
    pub queued: u64,
}

impl std::ops::AddAssign for PacketCounts {
    fn add_assign(&mut self, other: Self) {
        self.total += other.total;
        self.lost += other.lost;
        self.late += other.late;
        self.queued += other.queued;
    }
}

/// What the transport has measured of all connections together.
#[derive(Clone, Debug, Default)]
pub struct LinkLoad {
    /// How long packets wait for the link.
    pub queue_delay: Duration,
    pub waiting_handshake_count: usize,
    /// The packets of each cell since the last report.
    pub packet_counts: Vec<(CellId, PacketCounts)>,
    /// How many dial requests have reported that their last server had hidden stations.
    pub hidden_hint_count: u64,
    /// The share of lost packets in bursts, which their radios repeat until they arrive.
    pub burst_loss: f64,
    /// Whether the server's packets have filled their time in the last [`Frame`] of any cell.
    pub is_downlink_full: bool,
    /// Until then, the transport has extended the windows of the current [`Frame`] and of the next by slots.
    pub slot_ends: [Instant; 2],
}

/// Divides the link's time into periods, each of which starts with a window for short packets. Turns take the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame {
    pub period: Duration,
    pub window: Duration,
    /// The last part of `window`, which only slow devices use. With 0, they share it with the others.
    pub slow_window: Duration,
}

impl Frame {
    /// Returns the part of the window that a device uses, counted from its start.
    pub fn get_device_window(self, is_slow: bool) -> std::ops::Range<Duration> {
        let boundary = self.window - self.slow_window;
        match is_slow {
            false => Duration::ZERO..boundary,
            // Their radios repeat a packet for longer.
            true if self.slow_window.is_zero() => Duration::ZERO..self.window * 3 / 4,
            true => boundary..self.window,
        }
    }

    /// Returns the start of the last window that does not start after `time`.
    pub fn find_window_start(self, time: Instant) -> Instant {
        Instant(self.period * (time.0.as_nanos() / self.period.as_nanos()) as u32)
    }
}

/// When the gates of all devices let the packets pass that belong to no turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GatePolicy {
    /// The mean time between two packets of a device.
    pub spacing: Duration,
    /// Whether the retries of all devices at once could make the cell collapse.
    pub is_crowded: bool,
    /// A packet that is no reply waits for a window of this frame.
    pub frame: Option<Frame>,
    /// Whether replies wait for a window too.
    pub defers_replies: bool,
}

/// What a server's state machine tells its transport about the link.
#[derive(Clone, Debug, Default)]
pub struct LinkPlan {
    /// Whether replies are likely to queue, so that devices should not take them for lost.
    pub is_congested: bool,
    /// Whether the server holds no epoch, so that no device depends on it.
    pub is_standby: bool,
    pub policy: GatePolicy,
    /// For each cell, the mean time between two requests of a device. Those that wait leave together.
    pub paces: Vec<(CellId, Duration)>,
    pub cell_changes: Vec<(ConnectionId, CellId)>,
    pub timed_turns: Vec<TimedTurn>,
}

/// A newly granted burst.
#[derive(Clone, Copy, Debug)]
pub struct TimedTurn {
    pub connection: ConnectionId,
    /// When its first packet should arrive.
    pub start_time: Instant,
    pub airtime: Duration,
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

//! A packet on the air.

use std::time::Duration;

/// The LLC and MAC headers, the checksum, and the delimiter and padding of an aggregate.
const FRAME_OVERHEAD_BYTES: usize = 44;
/// The modulation rate divided by the IP throughput of a lone station: 58.5 and 54.7 Mbit/s at MCS 6.
pub const MODULATION_RATE_FACTOR: f64 = 1.07;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    ToServer,
    ToDevice,
}

#[derive(Clone, Debug)]
pub struct Frame<P> {
    pub station: usize,
    pub direction: Direction,
    /// The size of the IP packet.
    pub bytes: usize,
    /// The IP throughput that the sender would reach alone.
    pub bits_per_second: f64,
    pub added_airtime: Duration,
    pub packet: P,
}

impl<P> Frame<P> {
    pub(super) fn compute_airtime(&self) -> Duration {
        let bits = 8.0 * (self.bytes + FRAME_OVERHEAD_BYTES) as f64;
        Duration::from_secs_f64(bits / (self.bits_per_second * MODULATION_RATE_FACTOR)) + self.added_airtime
    }

    /// Returns the time of one control frame, which uses 24 Mbit/s or, on a slower link, 6 Mbit/s.
    pub(super) fn compute_control_airtime(&self) -> Duration {
        Duration::from_micros(if self.bits_per_second >= 24e6 { 30 } else { 50 })
    }
}

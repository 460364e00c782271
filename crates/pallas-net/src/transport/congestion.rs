//! Cubic, modified to tell radio loss from congestion, and to let granted messages pass in one burst.
//!
//! Plain Cubic shrinks its window at every loss, so a few senders cannot fill a link that loses 2 to 5% of its packets
//! at random. A congested link also has a queue, which shows in the round-trip time.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use pallas_wire::airtime::ByteCost;
use pallas_wire::transport::MAX_BURST_BYTES;
use quinn::congestion::{Controller, ControllerFactory, Cubic, CubicConfig};
use quinn_proto::RttEstimator;

/// A loss counts as congestion only if the round-trip time exceeds its minimum by this much.
const CONGESTED_QUEUE_DELAY: Duration = Duration::from_millis(20);

/// The window stops growing at this queue, so that one slow station's upload cannot fill a queue that all share.
const MAX_GROWTH_QUEUE_DELAY: Duration = Duration::from_millis(40);

/// Holds a fragment, or the rounds in flight to an ensemble member. Cubic's floor is two packets, and a sender that
/// rarely fills its window is slow to leave that floor.
const MIN_WINDOW_BYTES: u64 = 32 << 10;

/// About 50 ms of a 50 Mbit/s link, so that one large upload cannot fill the queue that all devices share.
pub const MAX_WINDOW_BYTES: u64 = 320 << 10;

/// quinn paces a window over one round trip, so a burst raises the window by this multiple of its size.
const BURST_WINDOW_MULTIPLE: u64 = 4;

/// Raises the congestion window of a connection until it is dropped.
pub struct BurstAllowance {
    burst_bytes: Arc<AtomicU64>,
    byte_count: u64,
}

impl BurstAllowance {
    pub fn add(connection: &quinn::Connection, byte_count: u64) -> Self {
        let controller = connection.congestion_state().into_any().downcast::<LossTolerantCubic>();
        let burst_bytes = controller.expect("every connection has this controller").burst_bytes;
        burst_bytes.fetch_add(byte_count, Relaxed);
        Self { burst_bytes, byte_count }
    }
}

impl Drop for BurstAllowance {
    fn drop(&mut self) {
        self.burst_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

pub struct LossTolerantCubicFactory;

impl ControllerFactory for LossTolerantCubicFactory {
    fn build(self: Arc<Self>, now: Instant, current_mtu: u16) -> Box<dyn Controller> {
        let mut config = CubicConfig::default();
        config.initial_window(MIN_WINDOW_BYTES);
        let cubic = Cubic::new(Arc::new(config), now, current_mtu);
        Box::new(LossTolerantCubic {
            cubic,
            queue_delay: Duration::ZERO,
            min_round_trip: Duration::ZERO,
            burst_bytes: Arc::default(),
        })
    }
}

#[derive(Clone)]
struct LossTolerantCubic {
    cubic: Cubic,
    queue_delay: Duration,
    min_round_trip: Duration,
    /// The size of the unacknowledged granted messages. Clones share it.
    burst_bytes: Arc<AtomicU64>,
}

impl Controller for LossTolerantCubic {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, app_limited: bool, rtt: &RttEstimator) {
        self.min_round_trip = rtt.min();
        self.queue_delay = rtt.get().saturating_sub(rtt.min());
        // Cubic must not grow beyond the reported window, or the first losses would reduce nothing.
        let is_capped = self.cubic.window() >= MAX_WINDOW_BYTES || self.queue_delay >= MAX_GROWTH_QUEUE_DELAY;
        self.cubic.on_ack(now, sent, bytes, app_limited || is_capped, rtt);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_persistent_congestion: bool, lost_bytes: u64) {
        let is_explicit_notification = lost_bytes == 0;
        if is_explicit_notification || is_persistent_congestion || self.queue_delay >= CONGESTED_QUEUE_DELAY {
            self.cubic.on_congestion_event(now, sent, is_persistent_congestion, lost_bytes);
        }
    }

    fn on_mtu_update(&mut self, new_mtu: u16) {
        self.cubic.on_mtu_update(new_mtu);
    }

    fn window(&self) -> u64 {
        let window = self.cubic.window().clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        (MAX_BURST_BYTES + ByteCost::MIN.get_byte_count(self.min_round_trip / 2))
            .min(window + BURST_WINDOW_MULTIPLE * self.burst_bytes.load(Relaxed))
    }

    fn initial_window(&self) -> u64 {
        self.cubic.initial_window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn losses_do_not_shrink_the_window_of_a_burst() {
        let now = Instant::now();
        let controller = Arc::new(LossTolerantCubicFactory).build(now, 1472);
        let mut controller = controller.into_any().downcast::<LossTolerantCubic>().unwrap();
        controller.burst_bytes.store(1 << 20, Relaxed);
        controller.on_congestion_event(now, now, true, 1472);
        assert_eq!(controller.window(), MAX_BURST_BYTES);
        controller.burst_bytes.store(0, Relaxed);
        assert_eq!(controller.window(), MIN_WINDOW_BYTES);
    }
}

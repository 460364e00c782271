//! Cubic, modified to tell radio loss from congestion.
//!
//! Plain Cubic shrinks its window at every loss, so a few senders cannot fill a link that loses 2 to 5% of its packets
//! at random. A congested link also has a queue, which shows in the round-trip time.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn::congestion::{Controller, ControllerFactory, Cubic};
use quinn_proto::RttEstimator;

/// A loss counts as congestion only if the round-trip time exceeds its minimum by this much.
const CONGESTED_QUEUE_DELAY: Duration = Duration::from_millis(20);

/// The window stops growing at this queue, so that one slow station's upload cannot fill a queue that all share.
const MAX_GROWTH_QUEUE_DELAY: Duration = Duration::from_millis(40);

/// Holds the rounds in flight to an ensemble member. Cubic's floor is two packets, and a sender that rarely fills its
/// window is slow to leave that floor.
const MIN_WINDOW_BYTES: u64 = 12_000;

/// About 20 ms of a 50 Mbit/s link, so that one large upload cannot fill the queue that all devices share.
pub const MAX_WINDOW_BYTES: u64 = 128 << 10;

pub struct LossTolerantCubicFactory;

impl ControllerFactory for LossTolerantCubicFactory {
    fn build(self: Arc<Self>, now: Instant, current_mtu: u16) -> Box<dyn Controller> {
        Box::new(LossTolerantCubic { cubic: Cubic::new(Arc::default(), now, current_mtu), queue_delay: Duration::ZERO })
    }
}

#[derive(Clone)]
struct LossTolerantCubic {
    cubic: Cubic,
    queue_delay: Duration,
}

impl Controller for LossTolerantCubic {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, app_limited: bool, rtt: &RttEstimator) {
        self.queue_delay = rtt.conservative().saturating_sub(rtt.min());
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
        self.cubic.window().clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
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

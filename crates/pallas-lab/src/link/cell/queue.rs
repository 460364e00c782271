//! The frames that one radio has for one receiver, including that receiver's reorder buffer.

use std::collections::VecDeque;
use std::time::Duration;

use super::frame::{Direction, Frame};

/// An aggregate takes its frames from this many at the front of the queue.
const BLOCK_ACK_WINDOW: usize = 64;
/// The default length of a Linux interface queue, and the length of the queue in the ns-3 reference.
const STATION_QUEUE_FRAMES: usize = 1000;

#[derive(Debug)]
pub struct QueuedFrame<P> {
    pub frame: Frame<P>,
    pub airtime: Duration,
    pub queued_at: Duration,
    /// The receiver holds such a frame back until all earlier ones have been received or dropped.
    pub is_received: bool,
}

#[derive(Debug)]
pub struct FrameQueue<P> {
    frames: VecDeque<QueuedFrame<P>>,
    airtime: Duration,
}

impl<P> Default for FrameQueue<P> {
    fn default() -> Self {
        Self { frames: VecDeque::new(), airtime: Duration::ZERO }
    }
}

impl<P> FrameQueue<P> {
    /// Refuses `frame` if the queue holds more than `max_airtime`. A station's queue takes at least
    /// [`STATION_QUEUE_FRAMES`] frames.
    pub fn push_frame(&mut self, now: Duration, frame: Frame<P>, max_airtime: Duration) -> Result<(), Frame<P>> {
        let min_capacity = if frame.direction == Direction::ToServer { STATION_QUEUE_FRAMES } else { 0 };
        if self.airtime > max_airtime && self.frames.len() >= min_capacity {
            return Err(frame);
        }
        let airtime = frame.compute_airtime();
        self.airtime += airtime;
        self.frames.push_back(QueuedFrame { frame, airtime, queued_at: now, is_received: false });
        Ok(())
    }

    pub fn get_front(&self) -> Option<&QueuedFrame<P>> {
        self.frames.front()
    }

    pub fn pop_front_if(&mut self, predicate: impl FnOnce(&QueuedFrame<P>) -> bool) -> Option<QueuedFrame<P>> {
        self.airtime -= self.frames.front().filter(|front| predicate(front))?.airtime;
        self.frames.pop_front()
    }

    /// Returns the frames that the next aggregate may contain, in order.
    pub fn iter_sendable_frames(&mut self) -> impl Iterator<Item = &mut QueuedFrame<P>> {
        self.frames.iter_mut().take(BLOCK_ACK_WINDOW).filter(|queued| !queued.is_received)
    }
}

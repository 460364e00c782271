//! The transmitter of a station or of the access point: its queues, and what it sends next.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::frame::Frame;
use super::mixed::StationTraits;
use super::queue::FrameQueue;

pub const PREAMBLE: Duration = Duration::from_micros(38);
const MAX_TRANSMISSION_TIME: Duration = Duration::from_micros(5484);
pub const RTS_THRESHOLD_BYTES: usize = 2000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransmissionKind {
    Data { frame_count: usize },
    RequestToSend { frame_count: usize },
    BlockAckRequest,
}

impl TransmissionKind {
    /// Returns how many frames are dropped at the retry limit, or `None` if the response is a block ACK.
    pub fn count_droppable_frames(self) -> Option<usize> {
        match self {
            Self::Data { frame_count: count @ 1 } | Self::RequestToSend { frame_count: count } => Some(count),
            Self::Data { .. } | Self::BlockAckRequest => None,
        }
    }
}

#[derive(Debug)]
pub struct Radio<P> {
    /// The index of the radio's sensing domain.
    pub domain: usize,
    /// How often the contention window has doubled.
    pub backoff_stage: u32,
    /// The failures since the last ACK or CTS. As in ns-3, a block ACK does not reset it.
    pub retry_count: u32,
    /// After an aggregate that was not acknowledged, the sender first asks which frames arrived.
    pub needs_block_ack: bool,
    /// Present for a station of the mixed medium.
    pub traits: Option<StationTraits>,
    /// By station.
    queues: FxHashMap<usize, FrameQueue<P>>,
    /// The stations whose queues have frames, by the age of their oldest. The first is the current queue.
    backlog: BTreeSet<(Duration, u64, usize)>,
    next_sequence: u64,
}

impl<P> Default for Radio<P> {
    fn default() -> Self {
        let (queues, backlog) = Default::default();
        Self {
            domain: 0,
            backoff_stage: 0,
            retry_count: 0,
            needs_block_ack: false,
            traits: None,
            queues,
            backlog,
            next_sequence: 0,
        }
    }
}

impl<P> Radio<P> {
    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Refuses `frame` if its queue is full. `now` must not decrease between calls.
    pub fn push_frame(&mut self, now: Duration, frame: Frame<P>, max_airtime: Duration) -> Result<(), Frame<P>> {
        let queue = self.queues.entry(frame.station).or_default();
        if queue.get_front().is_none() {
            self.next_sequence += 1;
            self.backlog.insert((now, self.next_sequence, frame.station));
        }
        queue.push_frame(now, frame, max_airtime)
    }

    pub fn get_current_queue(&mut self) -> &mut FrameQueue<P> {
        let (.., station) = self.backlog.first().expect("a sender has a backlog");
        self.queues.get_mut(station).expect("a backlog names existing queues")
    }

    /// Makes the queue with the oldest frame the current one, after frames have left the current queue.
    pub fn select_queue(&mut self) {
        let queued_at = self.get_current_queue().get_front().map(|front| front.queued_at);
        let (_, sequence, station) = self.backlog.pop_first().expect("a sender has a backlog");
        self.backlog.extend(queued_at.map(|time| (time, sequence, station)));
    }

    pub fn get_first_frame(&mut self) -> &Frame<P> {
        &self.get_current_queue().get_front().expect("the current queue has a frame").frame
    }

    pub fn get_control_airtime(&mut self) -> Duration {
        self.get_first_frame().compute_control_airtime()
    }

    /// Returns what the radio sends when it has the channel, and for how long.
    pub fn plan_transmission(&mut self, rts_threshold: Option<usize>, slowdown: f64) -> (TransmissionKind, Duration) {
        if self.needs_block_ack {
            return (TransmissionKind::BlockAckRequest, self.get_control_airtime());
        }
        let (mut frame_count, mut bytes, mut duration) = (0, 0, PREAMBLE);
        for queued in self.get_current_queue().iter_sendable_frames() {
            let airtime = queued.airtime.mul_f64(slowdown);
            if frame_count > 0 && duration + airtime > MAX_TRANSMISSION_TIME {
                break;
            }
            (frame_count, bytes, duration) = (frame_count + 1, bytes + queued.frame.bytes, duration + airtime);
        }
        if rts_threshold.is_some_and(|threshold| bytes > threshold) {
            (TransmissionKind::RequestToSend { frame_count }, self.get_control_airtime())
        } else {
            (TransmissionKind::Data { frame_count }, duration)
        }
    }
}

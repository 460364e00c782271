//! The part of pushing that runs beside the record store: building the frames of the devices that are due.

use std::time::Duration;

use pallas_model::execution::QuerySource;
use pallas_model::execution::push::{Follower, RecentChanges};
use pallas_wire::airtime::ByteCost;
use pallas_wire::ids::ConnectionId;
use pallas_wire::push::EncodedFrame;

use crate::link::MESSAGE_ACCESS_AIRTIME;

/// A job ends with the frame that brings it to this airtime, because its frames are sent at once.
const MAX_JOB_AIRTIME: Duration = Duration::from_millis(4);
/// The headers of a frame and of its receipt.
const HEADER_BYTES: u64 = 200;
/// A compressed frame has about this size at most, so that it fits into one message of an exchange.
const MAX_FRAME_BYTES: u64 = 18 << 10;
/// That of a slower device takes about this long.
const MAX_FRAME_AIRTIME: Duration = Duration::from_millis(8);
/// How much larger than its limit a frame may be before compression. The usual ratio is a little higher.
const COMPRESSION_RATIO: usize = 3;

/// It owns the states that it changes, so the server runs one at a time.
#[derive(Clone, Debug)]
pub struct FrameJob {
    pub(super) recent: RecentChanges,
    pub(super) tasks: Vec<FrameTask>,
}

#[derive(Clone, Debug)]
pub(super) struct FrameTask {
    pub connection: ConnectionId,
    pub set_number: u64,
    pub follower: Follower,
    pub cost: ByteCost,
    /// Whether to send a frame without changes too.
    pub is_forced: bool,
    pub outcome: TaskOutcome,
}

#[derive(Clone, Debug)]
pub(super) enum TaskOutcome {
    NotStarted,
    Unchanged,
    Frame { frame: EncodedFrame, byte_count: u64 },
}

impl FrameJob {
    /// Builds the frames from one state of the log.
    pub fn build_frames<S: QuerySource + ?Sized>(&mut self, source: &S) {
        let mut total_airtime = Duration::ZERO;
        for FrameTask { follower, cost, is_forced, outcome, .. } in &mut self.tasks {
            let max_bytes = cost.get_byte_count(MAX_FRAME_AIRTIME).min(MAX_FRAME_BYTES) as usize * COMPRESSION_RATIO;
            *outcome = match follower.create_frame(source, &mut self.recent, max_bytes, *is_forced) {
                Some(frame) => {
                    let frame = follower.encode_frame(source, &frame);
                    let byte_count = HEADER_BYTES + frame.size_bytes() as u64;
                    total_airtime += MESSAGE_ACCESS_AIRTIME + cost.get_airtime(byte_count);
                    TaskOutcome::Frame { frame, byte_count }
                }
                None => TaskOutcome::Unchanged,
            };
            if total_airtime >= MAX_JOB_AIRTIME {
                break;
            }
        }
    }
}

//! The messages that wait for an exchange. Those that wait together travel as one.

use std::time::Duration;

use bytes::Bytes;
use pallas_wire::message::exchange_role::ExchangeRole;
use pallas_wire::message::{OutgoingMessage, Priority};
use pallas_wire::time::WindowedMinimum;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// Further messages take streams, which have congestion control. It is part of the protocol.
pub const MAX_QUEUED_BYTES: usize = 24 << 10;
/// The limit on a message that cannot be compressed. The packets of longer ones measure the link on their stream.
const MAX_INCOMPRESSIBLE_BYTES: usize = 8 << 10;
const ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(1);
/// An increase of the round trip that lasts for two such periods counts as distance, and no longer as a queue.
const MIN_ROUND_TRIP_PERIOD_SECONDS: u64 = 15;
const MAX_LENGTH_PREFIX_BYTES: usize = 3;

/// The concatenation of plain frames, each after its length.
#[derive(Default)]
pub struct MessageGroup {
    pub bytes: Vec<u8>,
    pub is_compressible: bool,
    pub role: ExchangeRole,
}

/// Returns the frames in the `bytes` of a group, or `None` if they are corrupt.
pub fn split_group(mut bytes: &[u8]) -> Option<Vec<Bytes>> {
    let mut frames = Vec::new();
    while !bytes.is_empty() {
        let frame;
        (frame, bytes) = postcard::take_from_bytes(bytes).ok()?;
        frames.push(frame);
    }
    Some(frames)
}

#[derive(Default)]
pub struct ExchangeQueue {
    group: Mutex<MessageGroup>,
    message_queued: Notify,
    /// An acknowledgement must precede a burst, or it would wait behind it in the radio's queue.
    pub(super) burst_queued: Notify,
    pub min_round_trip: Mutex<WindowedMinimum<MIN_ROUND_TRIP_PERIOD_SECONDS>>,
    /// The shortest recent round trip, and when it was measured.
    recent_round_trip: Mutex<Option<(Duration, Instant)>>,
}

impl ExchangeQueue {
    pub fn get_recent_round_trip(&self) -> Option<Duration> {
        let (round_trip, measured_at) = (*self.recent_round_trip.lock())?;
        (measured_at.elapsed() < ROUND_TRIP_LIFETIME).then_some(round_trip)
    }

    pub(super) fn record_round_trip(&self, round_trip: Duration) {
        if self.get_recent_round_trip().is_none_or(|shortest| round_trip <= shortest) {
            *self.recent_round_trip.lock() = Some((round_trip, Instant::now()));
        }
    }

    /// Returns `message` if it needs a stream.
    pub fn try_push(&self, message: OutgoingMessage) -> Result<(), OutgoingMessage> {
        if message.priority.is_burst() {
            self.burst_queued.notify_one();
        }
        let mut group = self.group.lock();
        if message.priority > Priority::Write
            || group.bytes.len() + MAX_LENGTH_PREFIX_BYTES + message.plain.len() > MAX_QUEUED_BYTES
            || (!message.is_repetitive && message.plain.len() > MAX_INCOMPRESSIBLE_BYTES)
        {
            return Err(message);
        }
        group.role = if group.bytes.is_empty() { message.role } else { group.role.union(message.role) };
        postcard::to_io(&Bytes::from(message.plain), &mut group.bytes).expect("a vector accepts every write");
        group.is_compressible |= message.is_repetitive;
        self.message_queued.notify_one();
        Ok(())
    }

    pub async fn wait_for_message(&self) {
        while self.group.lock().bytes.is_empty() {
            self.message_queued.notified().await;
        }
    }

    pub fn take_group(&self) -> MessageGroup {
        std::mem::take(&mut self.group.lock())
    }
}

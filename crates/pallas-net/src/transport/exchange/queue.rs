//! What waits for an exchange: small messages, the messages of a burst, and the datagrams that the gate holds.
//! Messages that wait together travel as one.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use pallas_wire::access_point::CellId;
use pallas_wire::message::exchange_role::ExchangeRole;
use pallas_wire::message::{OutgoingMessage, Priority};
use pallas_wire::time::WindowedMinimum;
use parking_lot::Mutex;
use quinn::udp::Transmit;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::transport::burst::MAX_BLOCK_BYTES;
use crate::transport::gate::Gate;

/// Further messages take streams, which have congestion control. It is part of the protocol.
pub const MAX_QUEUED_BYTES: usize = 24 << 10;
/// The limit on a message that cannot be compressed. The packets of longer ones measure the link on their stream.
const MAX_INCOMPRESSIBLE_BYTES: usize = 8 << 10;
const ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(1);
/// An increase of the round trip that lasts for two such periods counts as distance, and no longer as a queue.
const MIN_ROUND_TRIP_PERIOD_SECONDS: u64 = 15;
const MAX_LENGTH_PREFIX_BYTES: usize = 4;
/// The messages of one turn are queued within this time of each other, and form one block.
const BLOCK_QUIET_TIME: Duration = Duration::from_micros(300);
/// Further granted messages take streams.
const MAX_QUEUED_BLOCKS: usize = 4;
/// The reply to a request usually follows within this time.
const MAX_DEFERRAL: Duration = Duration::from_millis(400);
/// A device counts as a member of the ensemble for this long after a message of a round.
const MEMBER_LIFETIME: Duration = Duration::from_secs(4);
const MAX_SHORT_DATAGRAM_BYTES: usize = 64;
/// Further datagrams count as lost. This is more than the largest congestion window.
const MAX_HELD_DATAGRAMS: usize = 512;

/// The concatenation of plain frames, each after its length.
#[derive(Default)]
pub struct MessageGroup {
    pub bytes: Vec<u8>,
    pub is_compressible: bool,
    pub role: ExchangeRole,
    /// Whether any message is no request, and so does not wait for the pace.
    pub is_urgent: bool,
    pub first_push_time: Option<Instant>,
}

/// Returns the frames in the `bytes` of a group, or `None` if they are corrupt. Zeros may follow them.
pub fn split_group(mut bytes: &[u8]) -> Option<Vec<Bytes>> {
    let mut frames = Vec::new();
    while bytes.first().is_some_and(|&byte| byte != 0) {
        let frame;
        (frame, bytes) = postcard::take_from_bytes(bytes).ok()?;
        frames.push(frame);
    }
    Some(frames)
}

/// Frames for a burst, each after its length.
struct QueuedBlock {
    bytes: Vec<u8>,
    is_cancellable: bool,
    last_push_time: Instant,
}

pub struct ExchangeQueue {
    /// Whether this is a device whose server sends advice for its gate, and receives bursts.
    pub(super) is_gated: bool,
    pub gate: Mutex<Gate>,
    pub(in crate::transport) changed: Notify,
    group: Mutex<MessageGroup>,
    blocks: Mutex<VecDeque<QueuedBlock>>,
    /// The datagrams of QUIC and discovery that wait for the gate.
    held_datagrams: Mutex<VecDeque<Vec<u8>>>,
    /// On a server, when the device's last turn starts.
    turn_start: Mutex<Option<Instant>>,
    /// When the last message of a round was queued.
    round_time: Mutex<Option<Instant>>,
    /// The airtime of a turn that has yet to get its slot.
    turn_airtime: Mutex<Option<Duration>>,
    is_cancellation_due: AtomicBool,
    is_advice_due: AtomicBool,
    is_probe_due: AtomicBool,
    /// On a server, the cell of the device.
    cell: Mutex<CellId>,
    /// Whether a granted message has just taken a stream.
    has_stream_burst: AtomicBool,
    is_burst_open: AtomicBool,
    /// Whether a packet has arrived since the last liveness check.
    pub has_contact: AtomicBool,
    pub min_round_trip: Mutex<WindowedMinimum<MIN_ROUND_TRIP_PERIOD_SECONDS>>,
    /// The shortest recent round trip, and when it was measured.
    recent_round_trip: Mutex<Option<(Duration, Instant)>>,
}

impl std::fmt::Debug for ExchangeQueue {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("ExchangeQueue").field("gate", &self.gate).finish_non_exhaustive()
    }
}

impl ExchangeQueue {
    pub(in crate::transport) fn new(now: Instant, is_gated: bool) -> Self {
        Self {
            is_gated,
            gate: Mutex::new(Gate::new(now)),
            changed: Notify::new(),
            group: Mutex::default(),
            blocks: Mutex::default(),
            held_datagrams: Mutex::default(),
            turn_start: Mutex::default(),
            round_time: Mutex::default(),
            turn_airtime: Mutex::default(),
            is_cancellation_due: false.into(),
            is_advice_due: false.into(),
            is_probe_due: false.into(),
            cell: Mutex::default(),
            has_stream_burst: false.into(),
            is_burst_open: false.into(),
            has_contact: false.into(),
            min_round_trip: Mutex::default(),
            recent_round_trip: Mutex::default(),
        }
    }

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
        if message.role.is_unordered {
            *self.round_time.lock() = Some(Instant::now());
        }
        // A large write would take seconds through the spacing of the gate.
        let is_large = message.plain.len() > MAX_QUEUED_BYTES;
        // The channel needs no parity.
        let is_slotted = message.priority.is_burst() && self.is_gated && self.gate.lock().avoids_bursts();
        if is_slotted && self.has_space(&self.group.lock(), &message) {
            self.push_message(&mut self.group.lock(), message);
            return Ok(());
        }
        if message.priority.is_burst() || (is_large && self.gate.lock().has_spaced_turn(Instant::now())) {
            return self.push_granted_message(message);
        }
        let mut group = self.group.lock();
        if message.priority > Priority::Write
            || !self.has_space(&group, &message)
            || (!message.is_repetitive && !message.is_paced && message.plain.len() > MAX_INCOMPRESSIBLE_BYTES)
        {
            return Err(message);
        }
        self.push_message(&mut group, message);
        Ok(())
    }

    fn has_space(&self, group: &MessageGroup, message: &OutgoingMessage) -> bool {
        group.bytes.len() + MAX_LENGTH_PREFIX_BYTES + message.plain.len() <= MAX_QUEUED_BYTES
    }

    fn push_message(&self, group: &mut MessageGroup, message: OutgoingMessage) {
        group.role = if group.bytes.is_empty() { message.role } else { group.role.union(message.role) };
        postcard::to_io(&Bytes::from(message.plain), &mut group.bytes).expect("a vector accepts every write");
        group.first_push_time.get_or_insert_with(Instant::now);
        group.is_urgent |= !message.role.is_request;
        group.is_compressible |= message.is_repetitive;
        self.changed.notify_one();
    }

    fn push_granted_message(&self, message: OutgoingMessage) -> Result<(), OutgoingMessage> {
        let is_too_long = MAX_LENGTH_PREFIX_BYTES + message.plain.len() > MAX_BLOCK_BYTES;
        if !self.is_gated || is_too_long || self.blocks.lock().len() >= MAX_QUEUED_BLOCKS {
            self.has_stream_burst.store(true, Relaxed);
            self.changed.notify_one();
            return Err(message);
        }
        let (is_cancellable, frame) = (message.priority == Priority::Cancellable, Bytes::from(message.into_frame()));
        let has_space = |block: &mut QueuedBlock| {
            block.is_cancellable == is_cancellable
                && block.bytes.len() + MAX_LENGTH_PREFIX_BYTES + frame.len() <= MAX_BLOCK_BYTES
        };
        let mut blocks = self.blocks.lock();
        let mut bytes = blocks.pop_back_if(has_space).map_or(Vec::new(), |block| block.bytes);
        postcard::to_io(&frame, &mut bytes).expect("a vector accepts every write");
        blocks.push_back(QueuedBlock { bytes, is_cancellable, last_push_time: Instant::now() });
        self.changed.notify_one();
        Ok(())
    }

    /// Returns when the first block is complete.
    pub(super) fn get_block_time(&self) -> Option<Instant> {
        Some(self.blocks.lock().front()?.last_push_time + BLOCK_QUIET_TIME)
    }

    /// Returns the content of the first block, and whether it is cancellable.
    pub(super) fn take_block(&self) -> Option<(Vec<u8>, bool)> {
        self.blocks.lock().pop_front().map(|block| (block.bytes, block.is_cancellable))
    }

    pub fn cancel_blocks(&self) {
        self.blocks.lock().retain(|block| !block.is_cancellable);
        self.is_cancellation_due.store(true, Relaxed);
        self.changed.notify_one();
    }

    pub(super) fn take_cancellation(&self) -> bool {
        self.is_cancellation_due.swap(false, Relaxed)
    }

    pub fn request_advice(&self) {
        self.is_advice_due.store(true, Relaxed);
        self.changed.notify_one();
    }

    pub(super) fn take_advice_request(&self) -> bool {
        self.is_advice_due.swap(false, Relaxed)
    }

    pub fn request_rate_probe(&self) {
        self.is_probe_due.store(true, Relaxed);
        self.changed.notify_one();
    }

    pub(super) fn take_probe_request(&self) -> bool {
        self.is_probe_due.swap(false, Relaxed)
    }

    pub fn set_cell(&self, cell: CellId) {
        *self.cell.lock() = cell;
    }

    pub fn get_cell(&self) -> CellId {
        *self.cell.lock()
    }

    pub(super) fn take_stream_burst(&self) -> bool {
        self.has_stream_burst.swap(false, Relaxed)
    }

    /// Returns whether a burst has been open since the last call.
    pub fn take_burst_activity(&self) -> bool {
        self.is_burst_open.swap(false, Relaxed)
    }

    pub(super) fn set_burst_open(&self, is_open: bool) {
        self.is_burst_open.fetch_or(is_open, Relaxed);
    }

    pub fn set_turn_start(&self, time: Instant) {
        *self.turn_start.lock() = Some(time);
    }

    /// Gives a turn of `airtime` the next free slot.
    pub fn start_slotted_turn(&self, airtime: Duration) {
        self.set_turn_start(Instant::now());
        *self.turn_airtime.lock() = Some(airtime);
        self.changed.notify_one();
    }

    pub(super) fn take_turn_airtime(&self) -> Option<Duration> {
        self.turn_airtime.lock().take()
    }

    /// Returns whether the device of this connection takes part in the rounds, for which all requests wait.
    pub(super) fn is_member(&self, now: Instant) -> bool {
        self.round_time.lock().is_some_and(|round_time| now - round_time < MEMBER_LIFETIME)
    }

    pub(super) fn get_turn_start(&self) -> Option<Instant> {
        *self.turn_start.lock()
    }

    /// Returns false if the gate lets the datagrams of `transmit` pass at once.
    pub fn hold_datagrams(&self, transmit: &Transmit) -> bool {
        let mut held_datagrams = self.held_datagrams.lock();
        if held_datagrams.is_empty() && !self.gate.lock().is_restrictive(Instant::now()) {
            return false;
        }
        // A short datagram is a probe or an acknowledgement, and the next of its protocol makes it redundant.
        let get_short_kind = |datagram: &[u8]| (datagram.len() <= MAX_SHORT_DATAGRAM_BYTES).then(|| datagram[0] == 0);
        for datagram in transmit.contents.chunks(transmit.segment_size.unwrap_or(usize::MAX)) {
            let kind = get_short_kind(datagram);
            held_datagrams.retain(|held| kind.is_none() || get_short_kind(held) != kind);
            if held_datagrams.len() < MAX_HELD_DATAGRAMS {
                held_datagrams.push_back(datagram.to_vec());
            }
        }
        self.changed.notify_one();
        true
    }

    pub(super) fn list_held_sizes(&self) -> Vec<usize> {
        self.held_datagrams.lock().iter().map(Vec::len).collect()
    }

    /// Removes the first held datagram if its size `is_selected`. QUIC would take an overtaken one for lost.
    pub(in crate::transport) fn take_held_datagram(&self, is_selected: impl FnOnce(usize) -> bool) -> Option<Vec<u8>> {
        self.held_datagrams.lock().pop_front_if(|datagram| is_selected(datagram.len()))
    }

    pub(super) fn get_first_held_size(&self) -> Option<usize> {
        self.held_datagrams.lock().front().map(Vec::len)
    }

    pub(super) fn count_group_bytes(&self) -> usize {
        self.group.lock().bytes.len()
    }

    /// Returns from when the queued messages may leave.
    pub(super) fn get_group_time(&self, now: Instant) -> Option<Instant> {
        let group = self.group.lock();
        let time = match group.first_push_time? {
            time if group.role.is_deferrable => time + MAX_DEFERRAL,
            _ if group.is_urgent => now,
            _ => self.gate.lock().get_request_time(group.bytes.len()),
        };
        Some(time.max(now))
    }

    pub(super) fn take_group(&self, now: Instant) -> MessageGroup {
        let group = std::mem::take(&mut *self.group.lock());
        if group.role.is_request {
            self.gate.lock().record_request(now);
        }
        group
    }
}

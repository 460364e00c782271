//! Exactly-once delivery over datagrams, in which a reply is the only acknowledgement of its request.
//!
//! The sender of a request retries until the peer has *released* it, which the reply does. Every packet states how many
//! segments its sender has sent, so a requester that sees the release also knows of the reply, and retries until it
//! has that. The reply therefore needs neither a timer nor an acknowledgement of its own.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pallas_wire::message::exchange_role::ExchangeRole;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::retry_timer::{RetryTimer, Timestamps};
use crate::transport::service_time::ServiceTime;

/// With its header, the gate's advice and the tag, a segment fits the 1,200 bytes that every QUIC path carries.
const MAX_SEGMENT_BYTES: usize = 1_120;
const USUAL_HEADER_BYTES: usize = 20;
/// No further message is taken while this many segments are unacknowledged.
const WINDOW_SEGMENTS: usize = 24;
/// Nor while a client's request is unacknowledged for this long, unless the peer awaits a reply. On an overloaded cell,
/// new requests then wait and combine.
const STALL_TIMEOUT: Duration = Duration::from_millis(300);
/// Exceeds the window together with the largest message.
const MAX_SEGMENT_DISTANCE: u64 = 64;
const MAX_SEGMENTS_PER_RETRY: usize = 4;
const DUPLICATE_PROBE_COUNT: usize = 4;
/// How long the acknowledgement of a message that expects no reply waits for a packet to carry it.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(30);
/// The packets of one aggregate frame are processed within this time.
const GAP_DELAY: Duration = Duration::from_millis(2);
/// A retry releases a request of this age, because some requests get no reply.
const MAX_REQUEST_AGE: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    /// The number of segments that the sender has sent.
    sent_count: u64,
    /// The number of segments that it has received in order.
    received_count: u64,
    /// The number of consecutive segments after those that it knows to be lost.
    missing_count: u8,
    timestamps: Timestamps,
    service_time_ms: u16,
    /// The requests that end within this many segments need no more retries.
    released_count: u64,
    /// Unless it is 0, this asks the receiver for an answer that repeats its unacknowledged segments.
    retry_count: u32,
    /// A segment, and how many were sent after it.
    segment: Option<(Segment, u8)>,
}

impl Packet {
    pub fn get_timestamp_ms(&self) -> u16 {
        u16::from_le_bytes(self.timestamps.sent_ms)
    }

    /// Returns about the size of its encoding, with a device's trailer.
    pub fn estimate_bytes(&self) -> usize {
        USUAL_HEADER_BYTES + self.count_data_bytes()
    }

    pub fn count_data_bytes(&self) -> usize {
        self.segment.as_ref().map_or(0, |(segment, _)| segment.data.len())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Segment {
    /// Present on the last segment of a message.
    expectation: Option<Expectation>,
    /// On the last segment of a message that may overtake others, the number of its earlier segments.
    preceding_count: Option<u8>,
    data: Bytes,
}

/// What ends the retries for a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Expectation {
    Nothing,
    Acknowledgement,
    Release,
}

struct SentSegment {
    segment: Segment,
    sent_at: Instant,
}

struct PendingMessage {
    end_count: u64,
    expectation: Expectation,
    can_stall: bool,
    sent_at: Instant,
    deadline: Instant,
}

#[derive(Debug, thiserror::Error)]
#[error("a packet names segments outside the window")]
pub struct WindowViolation;

#[derive(Default)]
pub struct Channel {
    pub timer: RetryTimer,
    pub service_time: Arc<ServiceTime>,
    peer_service_time: Duration,
    sent_count: u64,
    unacknowledged: VecDeque<SentSegment>,
    pending_messages: Vec<PendingMessage>,
    received_count: u64,
    peer_sent_count: u64,
    /// Present while `peer_sent_count` exceeds `received_count`.
    gap_deadline: Option<Instant>,
    reordered_segments: BTreeMap<u64, Segment>,
    partial_message: Vec<u8>,
    /// The `received_count` at the end of each unreleased request, and its arrival.
    open_requests: VecDeque<(u64, Instant)>,
    released_count: u64,
    acknowledgement_deadline: Option<Instant>,
    /// How long the peer's gate will hold its reply to the next message.
    pub reply_delay: Duration,
    pub outgoing_packets: VecDeque<Packet>,
}

impl Channel {
    pub fn can_send(&self, now: Instant) -> bool {
        let is_stalled = self.pending_messages.iter().any(|message| {
            message.can_stall && message.end_count > self.count_acknowledged() && now - message.sent_at >= STALL_TIMEOUT
        });
        self.unacknowledged.len() < WINDOW_SEGMENTS && !(is_stalled && self.open_requests.is_empty())
    }

    pub fn sent_count(&self) -> u64 {
        self.sent_count
    }

    /// Returns whether the peer still has to answer or acknowledge a message.
    pub fn has_pending_messages(&self) -> bool {
        !self.pending_messages.is_empty()
    }

    fn count_acknowledged(&self) -> u64 {
        self.sent_count - self.unacknowledged.len() as u64
    }

    /// Returns a number of segments that the peer had received before it sent any message that is still to arrive.
    pub fn get_stable_count(&self) -> Option<u64> {
        self.gap_deadline.is_none().then(|| self.count_acknowledged())
    }

    /// `data` must not be empty.
    pub fn send_message(&mut self, now: Instant, mut data: Bytes, role: ExchangeRole) {
        let start_count = self.sent_count;
        while data.len() > MAX_SEGMENT_BYTES {
            self.send_segment(
                now,
                Segment { expectation: None, preceding_count: None, data: data.split_to(MAX_SEGMENT_BYTES) },
            );
        }
        let request_age = self.open_requests.front().map(|&(_, arrival)| now - arrival);
        let is_release = self.release_requests(role.answered_count);
        request_age.filter(|_| is_release).into_iter().for_each(|age| self.service_time.record_sample(age));
        // In these cases the peer soon retries unless it gets this packet or a later one.
        let is_covered = is_release
            || request_age.is_some_and(|age| age < MAX_REQUEST_AGE)
            || self.acknowledgement_deadline.is_some();
        let (expectation, allowance) = match role.is_request {
            // Only an acknowledgement reopens the window.
            _ if self.unacknowledged.len() >= WINDOW_SEGMENTS - 1 => {
                (Expectation::Acknowledgement, ACKNOWLEDGEMENT_DELAY)
            }
            true => (Expectation::Release, self.peer_service_time),
            _ if is_covered => (Expectation::Nothing, Duration::ZERO),
            _ => (Expectation::Acknowledgement, ACKNOWLEDGEMENT_DELAY.max(self.peer_service_time)),
        };
        let preceding_count = role.is_unordered.then_some((self.sent_count - start_count) as u8);
        self.send_segment(now, Segment { expectation: Some(expectation), preceding_count, data });
        if role.is_duplicated {
            // The copy shares the channel access of the original. The probes between them outlast a burst of loss.
            (0..DUPLICATE_PROBE_COUNT).for_each(|_| self.emit_packet(now, None, 0));
            self.repeat_segments(now, MAX_SEGMENTS_PER_RETRY, 0);
        }
        if expectation != Expectation::Nothing {
            let deadline = now + self.timer.get_first_timeout(now, allowance) + self.reply_delay;
            self.pending_messages.push(PendingMessage {
                end_count: self.sent_count,
                expectation,
                can_stall: role.is_request && !role.is_unordered,
                sent_at: now,
                deadline,
            });
        }
    }

    fn send_segment(&mut self, now: Instant, segment: Segment) {
        self.sent_count += 1;
        self.unacknowledged.push_back(SentSegment { segment: segment.clone(), sent_at: now });
        self.emit_packet(now, Some((segment, 0)), 0);
    }

    fn emit_packet(&mut self, now: Instant, segment: Option<(Segment, u8)>, retry_count: u32) {
        self.acknowledgement_deadline = None;
        let gap_end = self.reordered_segments.keys().next().unwrap_or(&self.peer_sent_count);
        self.outgoing_packets.push_back(Packet {
            sent_count: self.sent_count,
            received_count: self.received_count,
            missing_count: (gap_end - self.received_count) as u8,
            timestamps: self.timer.create_timestamps(now),
            service_time_ms: self.service_time.get_estimate_ms(),
            released_count: self.released_count,
            retry_count,
            segment,
        });
    }

    /// Releases up to `count` requests, oldest first, and returns whether there was one.
    fn release_requests(&mut self, count: usize) -> bool {
        let last = self.open_requests.drain(..count.min(self.open_requests.len())).next_back();
        last.inspect(|&(end_count, _)| self.released_count = end_count).is_some()
    }

    /// Returns the messages that `packet` completes.
    pub fn receive_packet(&mut self, now: Instant, packet: Packet) -> Result<Vec<Vec<u8>>, WindowViolation> {
        if packet.received_count > self.sent_count
            || packet.sent_count > self.received_count + MAX_SEGMENT_DISTANCE
            || self.partial_message.len() > MAX_SEGMENT_DISTANCE as usize * MAX_SEGMENT_BYTES
        {
            return Err(WindowViolation);
        }
        self.apply_acknowledgement(now, &packet);
        let is_gap_new = self.gap_deadline.is_none();
        self.peer_sent_count = self.peer_sent_count.max(packet.sent_count);
        let mut messages = Vec::new();
        if let Some((segment, distance)) = packet.segment {
            let index = packet.sent_count.checked_sub(1 + u64::from(distance)).ok_or(WindowViolation)?;
            if index >= self.received_count {
                self.reordered_segments.entry(index).or_insert(segment);
                messages.extend(self.take_unordered_message(index));
            }
        }
        messages.extend(self.assemble_messages(now));
        messages.retain(|message| !message.is_empty());
        if self.received_count == self.peer_sent_count {
            self.gap_deadline = None;
        } else if is_gap_new {
            self.gap_deadline = Some(now + GAP_DELAY);
        }
        if packet.retry_count > 0 {
            let old_count = self.open_requests.partition_point(|&(_, arrival)| now - arrival >= MAX_REQUEST_AGE);
            let missing_end = packet.received_count + u64::from(packet.missing_count);
            let missing_count = missing_end.saturating_sub(self.count_acknowledged()) as usize;
            // A timeout is often a queue, so without a gap only the oldest segment is repeated.
            let count = missing_count.clamp(self.has_overdue_segment(now).into(), MAX_SEGMENTS_PER_RETRY);
            // Segments that still wait at the gate would be queued twice.
            let count = if self.outgoing_packets.iter().any(|packet| packet.segment.is_some()) { 0 } else { count };
            // If a first retry shows no loss, the reply is late or in flight, and will answer it.
            if self.release_requests(old_count) || count > 0 || !messages.is_empty() || packet.retry_count > 1 {
                self.repeat_segments(now, count, 0);
            }
        }
        Ok(messages)
    }

    fn apply_acknowledgement(&mut self, now: Instant, packet: &Packet) {
        let new_count = packet.received_count.saturating_sub(self.count_acknowledged());
        if self.unacknowledged.drain(..new_count as usize).count() > 0 {
            self.timer.record_progress();
        }
        self.peer_service_time = Duration::from_millis(packet.service_time_ms.into());
        self.timer.record_timestamps(now, packet.timestamps);
        let is_finished = |message: &mut PendingMessage| match message.expectation {
            Expectation::Release => message.end_count <= packet.released_count,
            _ => message.end_count <= packet.received_count,
        };
        if self.pending_messages.extract_if(.., is_finished).count() > 0 {
            self.timer.record_progress();
        }
        // The peer has these requests, and is still working on them.
        for message in self.pending_messages.iter_mut().filter(|message| message.deadline <= now) {
            if message.end_count <= packet.received_count {
                message.deadline = now + 2 * (now - message.sent_at);
            }
        }
    }

    /// Returns the unordered message that ends at `last_index`, if it is complete. Its segments stay behind without data.
    fn take_unordered_message(&mut self, last_index: u64) -> Option<Vec<u8>> {
        let indexes =
            last_index.checked_sub(self.reordered_segments[&last_index].preceding_count?.into())?..=last_index;
        indexes.clone().all(|index| self.reordered_segments.contains_key(&index)).then(|| {
            self.reordered_segments
                .range_mut(indexes)
                .flat_map(|(_, segment)| std::mem::take(&mut segment.data))
                .collect()
        })
    }

    fn assemble_messages(&mut self, now: Instant) -> Vec<Vec<u8>> {
        let mut messages = Vec::new();
        while let Some(Segment { expectation, data, .. }) = self.reordered_segments.remove(&self.received_count) {
            self.received_count += 1;
            self.timer.record_progress();
            self.partial_message.extend_from_slice(&data);
            match expectation {
                None => continue,
                Some(Expectation::Nothing) => {}
                Some(Expectation::Acknowledgement) => {
                    self.acknowledgement_deadline.get_or_insert(now + ACKNOWLEDGEMENT_DELAY);
                }
                Some(Expectation::Release) => {
                    // The release of a request implies that of the earlier ones, so the queue can be bounded.
                    self.open_requests.drain(..self.open_requests.len().saturating_sub(MAX_SEGMENT_DISTANCE as usize));
                    self.open_requests.push_back((self.received_count, now));
                }
            }
            messages.push(std::mem::take(&mut self.partial_message));
        }
        messages
    }

    fn has_overdue_segment(&self, now: Instant) -> bool {
        self.unacknowledged.front().is_some_and(|oldest| now - oldest.sent_at >= self.timer.round_trip())
    }

    /// Sends the oldest `count` unacknowledged segments, or else a packet without a segment.
    fn repeat_segments(&mut self, now: Instant, count: usize, retry_count: u32) {
        let distances = (0..self.unacknowledged.len() as u8).rev();
        let mut segments =
            Vec::from_iter(self.unacknowledged.iter().map(|sent| sent.segment.clone()).zip(distances).take(count));
        let last = segments.pop();
        segments.into_iter().for_each(|segment| self.emit_packet(now, Some(segment), 0));
        self.emit_packet(now, last, retry_count);
    }

    fn get_retry_time(&self) -> Option<Instant> {
        let deadline = self.pending_messages.iter().map(|message| message.deadline).chain(self.gap_deadline).min()?;
        Some(self.timer.apply_backoff(deadline))
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.get_retry_time().into_iter().chain(self.acknowledgement_deadline).min()
    }

    pub fn flush_acknowledgement(&mut self, now: Instant) {
        if self.acknowledgement_deadline.is_some() {
            self.emit_packet(now, None, 0);
        }
    }

    pub fn send_empty_packet(&mut self, now: Instant) {
        self.emit_packet(now, None, 0);
    }

    /// Removes the leading packets that a later one makes redundant.
    pub fn skip_redundant_packets(&mut self) {
        let is_redundant = |packet: &mut Packet| packet.segment.is_none() && packet.retry_count == 0;
        while self.outgoing_packets.len() > 1 && self.outgoing_packets.pop_front_if(is_redundant).is_some() {}
    }

    /// Returns the next packet, which has `waited` at the gate.
    pub fn take_packet(&mut self, now: Instant, waited: Duration) -> Option<Packet> {
        let packet = self.outgoing_packets.pop_front()?;
        for message in &mut self.pending_messages {
            (message.sent_at, message.deadline) = (now.min(message.sent_at + waited), message.deadline + waited);
        }
        self.timer.delay_retry(waited);
        Some(Packet { timestamps: self.timer.create_timestamps(now), ..packet })
    }

    /// Returns whether it has sent a retry.
    pub fn handle_timeout(&mut self, now: Instant) -> bool {
        let is_retry_due = self.get_retry_time().is_some_and(|time| time <= now);
        if is_retry_due {
            self.timer.record_retry(now + self.reply_delay);
            // The packet that has just shown a gap also shows that the burst of loss has ended.
            let is_gap_new = self.gap_deadline.is_some() && self.timer.retry_count() == 1;
            (0..self.timer.count_probes()).filter(|_| !is_gap_new).for_each(|_| self.emit_packet(now, None, 0));
            self.repeat_segments(now, self.has_overdue_segment(now).into(), self.timer.retry_count());
        } else if self.acknowledgement_deadline.is_some_and(|deadline| deadline <= now) {
            self.emit_packet(now, None, 0);
        }
        is_retry_due
    }
}

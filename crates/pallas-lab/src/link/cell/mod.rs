//! Channel access in one 802.11n cell: random backoff, aggregation, collisions and retries.
//!
//! A station senses the access point and the stations of its own group. The receiver has no capture effect: it misses
//! a transmission that begins during another, and loses those frames of the earlier one that the later one overlaps.
//! Times count from any fixed origin.

mod backoff;
mod frame;
mod mixed;
mod queue;
mod radio;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;

use backoff::{AIFS, RadioId, SensingDomain};
#[cfg(test)]
pub use frame::MODULATION_RATE_FACTOR;
pub use frame::{Direction, Frame};
pub use mixed::StationTraits;
use mixed::{RTS_FAILURE_COUNT, compute_fallback_slowdown};
use radio::{PREAMBLE, RTS_THRESHOLD_BYTES, Radio, TransmissionKind};

const SIFS: Duration = Duration::from_micros(16);
/// A receiver locks on to a transmission whose beginning is clear for this long. The rest of the preamble survives.
const PREAMBLE_DETECTION_TIME: Duration = Duration::from_micros(4);
const MIN_CONTENTION_WINDOW: u64 = 16;
const MAX_BACKOFF_STAGE: u32 = 6;
/// After this many failures, a lone frame or the frames behind an RTS are dropped. An aggregate has no such limit.
const MAX_ATTEMPT_COUNT: u32 = 7;
/// The slots that a sender loses while it waits for a missing acknowledgement.
const ACK_TIMEOUT_SLOTS: u64 = 5;
/// A frame is dropped after this time in its queue, or after [`CellOptions::max_queue_airtime`] if that is longer.
const MIN_FRAME_LIFETIME: Duration = Duration::from_millis(500);
/// The sensing domains of the station groups follow it.
const ACCESS_POINT_DOMAIN: usize = 0;

#[derive(Clone, Copy, Debug, Default)]
pub struct CellOptions {
    /// Whether an RTS/CTS exchange precedes each large transmission.
    pub uses_rts: bool,
    /// Whether radios protect their retries, lower their rate, and are received through weaker interference.
    pub is_mixed: bool,
    /// The probability that noise corrupts a data or control frame.
    pub frame_error_rate: f64,
    pub max_queue_airtime: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ChannelUse {
    /// The time in which any radio transmitted or waited for the channel.
    pub airtime: Duration,
    pub access_count: u64,
    pub collision_count: u64,
}

#[derive(Debug)]
struct Transmission {
    sender: RadioId,
    kind: TransmissionKind,
    period: Range<Duration>,
    /// By how much a lower rate lengthens each frame.
    slowdown: f64,
    /// The periods of the transmissions that overlap this one.
    interference: Vec<Range<Duration>>,
}

impl Transmission {
    fn is_clear_during(&self, period: Range<Duration>) -> bool {
        self.interference.iter().all(|other| other.end <= period.start || period.end <= other.start)
    }

    /// Returns when the receiver begins its response, if it sends one.
    fn get_response_time(&self) -> Duration {
        self.period.end + SIFS
    }
}

/// A finished transmission of data frames.
#[derive(Debug)]
pub struct TransmissionRecord<P> {
    pub period: Range<Duration>,
    pub first_frame: Frame<P>,
    pub frame_count: usize,
    /// Whether the receiver has got any frame.
    pub is_received: bool,
}

#[derive(Debug)]
pub struct Cell<P> {
    pub options: CellOptions,
    pub channel_use: ChannelUse,
    /// The frames that have been received, with the time at which the receiver passes them on.
    pub departures: VecDeque<(Duration, Frame<P>)>,
    /// The frames that found their queue full, or exceeded their lifetime or the retry limit.
    pub dropped_frames: Vec<Frame<P>>,
    /// Filled only if it is present.
    pub transmission_log: Option<Vec<TransmissionRecord<P>>>,
    radios: FxHashMap<RadioId, Radio<P>>,
    domains: Vec<SensingDomain>,
    transmissions: Vec<Transmission>,
    /// The time up to which `channel_use.airtime` is complete.
    accounted_until: Duration,
    rng: SmallRng,
}

impl<P: Clone> Cell<P> {
    pub fn new(seed: u64) -> Self {
        Self {
            options: CellOptions::default(),
            channel_use: ChannelUse::default(),
            departures: VecDeque::new(),
            dropped_frames: Vec::new(),
            transmission_log: None,
            radios: FxHashMap::default(),
            domains: vec![SensingDomain::default()],
            transmissions: Vec::new(),
            accounted_until: Duration::ZERO,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Queues a frame to or from a station of `group`, unless its queue is full.
    pub fn enqueue_frame(&mut self, now: Duration, group: usize, frame: Frame<P>) {
        self.run_until(now);
        let radio_id = (frame.direction == Direction::ToServer).then_some(frame.station);
        let radio = self.radios.entry(radio_id).or_default();
        let was_idle = !radio.has_backlog();
        let has_traits = self.options.is_mixed && radio_id.is_some();
        radio.traits = has_traits.then(|| StationTraits::new(frame.station, frame.bits_per_second));
        self.dropped_frames.extend(radio.push_frame(now, frame, self.options.max_queue_airtime).err());
        if was_idle {
            radio.domain = radio_id.map_or(ACCESS_POINT_DOMAIN, |_| ACCESS_POINT_DOMAIN + 1 + group);
            self.domains.resize_with(self.domains.len().max(radio.domain + 1), SensingDomain::default);
            self.start_backoff(now, radio_id, 0);
        }
    }

    /// Occupies the channel without contention, as a broadcast does after a beacon. Returns when it ends.
    pub fn reserve_channel(&mut self, now: Duration, airtime: Duration) -> Duration {
        self.run_until(now);
        let end = now.max(self.domains[ACCESS_POINT_DOMAIN].countdown_start) + PREAMBLE + airtime;
        self.channel_use.access_count += 1;
        self.occupy_channel(now, end, ACCESS_POINT_DOMAIN);
        end
    }

    /// Returns when the next transmission begins or is answered, unless another frame is queued first.
    pub fn get_next_event_time(&self) -> Option<Duration> {
        let access_times = self.domains.iter().filter_map(SensingDomain::get_next_access_time);
        access_times.chain(self.transmissions.iter().map(Transmission::get_response_time)).min()
    }

    pub fn run_until(&mut self, now: Duration) {
        while let Some(time) = self.get_next_event_time() {
            self.count_airtime(time.min(now));
            if time > now {
                break;
            }
            match self.transmissions.iter().position(|transmission| transmission.get_response_time() == time) {
                Some(index) => {
                    let transmission = self.transmissions.swap_remove(index);
                    self.finish_transmission(time, &transmission);
                }
                None => self.access_channel(time),
            }
        }
        self.accounted_until = self.accounted_until.max(now);
    }

    fn count_airtime(&mut self, busy_until: Duration) {
        self.channel_use.airtime += busy_until.saturating_sub(self.accounted_until);
        self.accounted_until = self.accounted_until.max(busy_until);
    }

    fn get_radio(&mut self, radio_id: RadioId) -> &mut Radio<P> {
        self.radios.entry(radio_id).or_default()
    }

    fn start_backoff(&mut self, now: Duration, radio_id: RadioId, delay_slots: u64) {
        let radio = &self.radios[&radio_id];
        if radio.has_backlog() {
            let window = MIN_CONTENTION_WINDOW << radio.backoff_stage.min(MAX_BACKOFF_STAGE);
            self.domains[radio.domain].add_contender(now, radio_id, delay_slots + self.rng.random_range(0..window));
        }
    }

    /// Suspends the backoff of every radio that senses a sender of `sender_domain`.
    fn occupy_channel(&mut self, now: Duration, busy_until: Duration, sender_domain: usize) {
        self.count_airtime(busy_until + AIFS);
        for (index, domain) in self.domains.iter_mut().enumerate() {
            if index == sender_domain || [index, sender_domain].contains(&ACCESS_POINT_DOMAIN) {
                domain.suspend_countdown(now, busy_until);
            }
        }
    }

    /// Begins the transmissions of all radios whose backoff ends at `now`.
    fn access_channel(&mut self, now: Duration) {
        let domains = self.domains.iter_mut();
        let senders: Vec<_> = domains.flat_map(|domain| std::iter::from_fn(move || domain.pop_sender(now))).collect();
        for sender in senders {
            self.drop_expired_frames(now, sender);
            if self.get_radio(sender).has_backlog() {
                self.channel_use.access_count += u64::from(self.transmissions.is_empty());
                let is_first_overlap = matches!(&self.transmissions[..], [only] if only.interference.is_empty());
                self.channel_use.collision_count += u64::from(is_first_overlap);
                let end = self.start_transmission(now, sender, self.find_rts_threshold(sender));
                self.occupy_channel(now, end, self.radios[&sender].domain);
            }
        }
    }

    fn drop_expired_frames(&mut self, now: Duration, sender: RadioId) {
        let min_queued_at = now.saturating_sub(MIN_FRAME_LIFETIME.max(self.options.max_queue_airtime));
        while let radio = self.get_radio(sender)
            && radio.has_backlog()
            && let Some(expired) = radio.get_current_queue().pop_front_if(|front| front.queued_at < min_queued_at)
        {
            (radio.backoff_stage, radio.retry_count, radio.needs_block_ack) = (0, 0, false);
            self.dropped_frames.push(expired.frame);
            self.release_frames(now, sender);
        }
    }

    /// Passes on the received frames at the front of the current queue of `sender`.
    fn release_frames(&mut self, now: Duration, sender: RadioId) {
        let radio = self.radios.entry(sender).or_default();
        let queue = radio.get_current_queue();
        while let Some(queued) = queue.pop_front_if(|front| front.is_received) {
            self.departures.push_back((now, queued.frame));
        }
        radio.select_queue();
    }

    /// Returns the size above which the next transmission of `sender` starts with an RTS.
    fn find_rts_threshold(&self, sender: RadioId) -> Option<usize> {
        let radio = &self.radios[&sender];
        let protects_retries = self.options.is_mixed && radio.traits.is_none_or(|traits| traits.uses_rts_on_retry);
        if protects_retries && radio.backoff_stage >= RTS_FAILURE_COUNT {
            Some(0)
        } else {
            (self.options.uses_rts || self.options.is_mixed).then_some(RTS_THRESHOLD_BYTES)
        }
    }

    /// Returns when the transmission ends.
    fn start_transmission(&mut self, start: Duration, sender: RadioId, rts_threshold: Option<usize>) -> Duration {
        let (is_mixed, radio) = (self.options.is_mixed, self.get_radio(sender));
        let failure_count = if is_mixed { radio.backoff_stage } else { 0 };
        let slowdown = compute_fallback_slowdown(radio.get_first_frame().bits_per_second, failure_count);
        let (kind, duration) = radio.plan_transmission(rts_threshold, slowdown);
        let period = start..start + duration;
        let is_captured = |receiver: RadioId, interferer: RadioId| {
            let traits = self.radios[&receiver].traits.zip(self.radios[&interferer].traits);
            traits.is_some_and(|(receiver, interferer)| receiver.is_captured(interferer))
        };
        let mut interference = Vec::new();
        for other in &mut self.transmissions {
            other.interference.extend((!is_captured(other.sender, sender)).then(|| period.clone()));
            interference.extend((!is_captured(sender, other.sender)).then(|| other.period.clone()));
        }
        self.transmissions.push(Transmission { sender, kind, period, slowdown, interference });
        start + duration
    }

    /// Marks the frames of `transmission` that arrive intact. Returns whether the receiver responds.
    fn receive_transmission(&mut self, transmission: &Transmission) -> bool {
        let mut is_intact =
            |period| transmission.is_clear_during(period) && !self.rng.random_bool(self.options.frame_error_rate);
        let TransmissionKind::Data { frame_count } = transmission.kind else {
            return is_intact(transmission.period.clone());
        };
        let mut start = transmission.period.start + PREAMBLE;
        if !transmission.is_clear_during(transmission.period.start..transmission.period.start + PREAMBLE_DETECTION_TIME)
        {
            return false;
        }
        let mut is_any_received = false;
        let queue = self.radios.entry(transmission.sender).or_default().get_current_queue();
        for queued in queue.iter_sendable_frames().take(frame_count) {
            let airtime = queued.airtime.mul_f64(transmission.slowdown);
            queued.is_received = is_intact(start..start + airtime);
            is_any_received |= queued.is_received;
            start += airtime;
        }
        is_any_received
    }

    /// A hidden group misses the CTS to `sender` through noise, or while one of its stations transmits.
    fn announce_reservation(&mut self, now: Duration, busy_until: Duration, sender: RadioId) {
        self.occupy_channel(now, busy_until, self.radios[&sender].domain);
        for (index, domain) in self.domains.iter_mut().enumerate() {
            let is_transmitting = self.transmissions.iter().any(|other| self.radios[&other.sender].domain == index);
            if !is_transmitting && !self.rng.random_bool(self.options.frame_error_rate) {
                domain.suspend_countdown(now, busy_until);
            }
        }
    }

    fn finish_transmission(&mut self, now: Duration, transmission: &Transmission) {
        let Transmission { sender, kind, .. } = *transmission;
        let response_end = now + self.get_radio(sender).get_control_airtime();
        let has_response = self.receive_transmission(transmission);
        if let (Some(log), TransmissionKind::Data { frame_count }) = (&mut self.transmission_log, kind) {
            let first_frame = self.radios.entry(sender).or_default().get_first_frame().clone();
            let period = transmission.period.clone();
            log.push(TransmissionRecord { period, first_frame, frame_count, is_received: has_response });
        }
        if has_response {
            self.transmissions.iter_mut().for_each(|other| other.interference.push(now..response_end));
            // The access point sends the response, or has announced its duration to all stations.
            self.occupy_channel(now, response_end, ACCESS_POINT_DOMAIN);
        }
        let is_acknowledged = has_response && !self.rng.random_bool(self.options.frame_error_rate);
        if is_acknowledged && kind.count_droppable_frames().is_some() {
            self.get_radio(sender).retry_count = 0;
        }
        if is_acknowledged && matches!(kind, TransmissionKind::RequestToSend { .. }) {
            let end = self.start_transmission(response_end + SIFS, sender, None);
            return self.announce_reservation(now, end, sender);
        }

        if is_acknowledged {
            let radio = self.get_radio(sender);
            (radio.backoff_stage, radio.needs_block_ack) = (0, false);
        } else {
            self.record_failure(now, sender, kind);
        }
        self.release_frames(now, sender);
        self.start_backoff(now, sender, if is_acknowledged { 0 } else { ACK_TIMEOUT_SLOTS });
    }

    fn record_failure(&mut self, now: Duration, sender: RadioId, kind: TransmissionKind) {
        let radio = self.radios.entry(sender).or_default();
        radio.needs_block_ack = kind.count_droppable_frames().is_none();
        radio.backoff_stage += 1;
        radio.retry_count += 1;
        let Some(mut droppable_count) =
            kind.count_droppable_frames().filter(|_| radio.retry_count >= MAX_ATTEMPT_COUNT)
        else {
            return;
        };
        (radio.backoff_stage, radio.retry_count) = (0, 0);
        while let Some(queued) = radio.get_current_queue().pop_front_if(|_| droppable_count > 0) {
            droppable_count -= 1;
            if queued.is_received {
                self.departures.push_back((now, queued.frame));
            } else {
                self.dropped_frames.push(queued.frame);
            }
        }
    }
}

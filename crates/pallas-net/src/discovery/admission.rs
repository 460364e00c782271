//! Admits handshakes at the rate that the link bears. A device asks with one small packet, and dials once it is granted.
//!
//! A handshake takes some 25 channel accesses, so those of a whole site at once collide until none finishes.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::discovery_packet::{Packet, PacketKind};
use crate::transport::dial_slots::DialFields;
use crate::transport::shared_socket::SharedSocket;
use crate::transport::{LinkState, QueueMonitor, SlotRequest};

/// The number of concurrent handshakes grows by a step with each that finishes in time, and shrinks with each other one.
const MIN_WINDOW: f64 = 2.0;
const MAX_WINDOW: f64 = 20.0;
const WINDOW_STEP: f64 = 0.5;
const WINDOW_DECREASE_FACTOR: f64 = 0.85;
/// While packets wait this long for the link, only [`MIN_WINDOW`] dials are granted in each [`GRANT_LIFETIME`].
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(15);
/// A handshake that takes longer waits for a retransmission, and leaves the link to the next.
const GRANT_LIFETIME: Duration = Duration::from_millis(250);
const MAX_WAITING_DEVICES: usize = 4096;
/// No further slow device starts its handshake while the flights of those in a cell take this long together.
const MAX_SLOW_FLIGHT_AIRTIME: Duration = Duration::from_millis(7);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A device dials without a grant after this many requests, so forged ones can only delay it.
const MAX_REQUEST_COUNT: usize = 8;
/// The same if its last server had hidden stations. A pull destroys most requests, and a handshake would disturb it.
const MAX_HIDDEN_REQUEST_COUNT: usize = 20;
const QUEUED_REQUEST_INTERVAL: Duration = Duration::from_secs(5);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_millis(2500);

/// The address of a device, and the local address at which it reaches the server.
type Requester = (SocketAddr, Option<IpAddr>);

/// The request of a device that needs slots.
#[derive(Clone, Copy, Debug)]
struct SlottedDial {
    requester: Requester,
    request: SlotRequest,
    arrival_time: Instant,
    is_answered: bool,
}

/// A part of the [`LinkState`], whose slots it allocates. With a mutex of its own, the two could be locked in both orders.
#[derive(Debug, Default)]
pub struct DialQueue {
    waiting: VecDeque<Requester>,
    /// Each with the time at which its grant expires, oldest first.
    granted: VecDeque<(SocketAddr, Instant)>,
    /// The part of the window above [`MIN_WINDOW`].
    extra_window: f64,
    slotted: VecDeque<SlottedDial>,
    /// Like `granted`, for slow devices without slots, each with the airtime of a flight.
    slow_grants: Vec<(SocketAddr, Instant, Duration)>,
}

impl DialQueue {
    pub fn count_waiting_devices(&self) -> usize {
        self.waiting.len() + self.slotted.len()
    }

    /// The election waits for voters, so they go first.
    fn add_request(&mut self, requester: Requester, is_voter: bool) {
        if self.waiting.len() < MAX_WAITING_DEVICES && !self.waiting.contains(&requester) {
            self.waiting.insert(if is_voter { 0 } else { self.waiting.len() }, requester);
        }
    }

    fn poll_grant(&mut self, now: Instant) -> Option<Requester> {
        while self.granted.pop_front_if(|(_, expires_at)| *expires_at <= now).is_some() {
            self.extra_window *= WINDOW_DECREASE_FACTOR;
        }
        let requester =
            self.waiting.pop_front_if(|_| self.granted.len() < (MIN_WINDOW + self.extra_window) as usize)?;
        self.granted.push_back((requester.0, now + GRANT_LIFETIME));
        Some(requester)
    }

    fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let slot_time = self.slotted.front().map(|_| now + POLL_INTERVAL);
        self.granted.front().map(|&(_, expires_at)| expires_at).into_iter().chain(slot_time).min()
    }

    fn add_slotted_request(&mut self, now: Instant, requester: Requester, request: SlotRequest, is_voter: bool) {
        let dial = SlottedDial { requester, request, arrival_time: now, is_answered: false };
        if let Some(previous) = self.slotted.iter_mut().find(|other| other.requester == requester) {
            *previous = dial;
        } else if self.slotted.len() < MAX_WAITING_DEVICES {
            self.slotted.insert(if is_voter { 0 } else { self.slotted.len() }, dial);
        }
    }
}

fn answer_slotted_requests(link_state: &mut LinkState, now: Instant) -> Vec<(Requester, Option<DialFields>)> {
    let (has_slots, cell_count) = (link_state.policy.defers_replies, link_state.count_cells().max(1) as u32);
    link_state.dials.slow_grants.retain(|&(_, expires_at, _)| expires_at > now);
    let mut answers = Vec::new();
    while let Some(&SlottedDial { requester, request, arrival_time, .. }) = link_state.dials.slotted.front() {
        let airtime: Duration = link_state.dials.slow_grants.iter().map(|&(.., airtime)| airtime).sum();
        // Until a pull starts, slow devices follow the fast ones, a few at a time.
        let fields = if has_slots {
            let Some(fields) = DialFields::allocate_slots(link_state, request, arrival_time) else { break };
            Some(fields)
        } else if link_state.dials.waiting.is_empty() && airtime < MAX_SLOW_FLIGHT_AIRTIME * cell_count {
            link_state.dials.slow_grants.push((requester.0, now + GRANT_LIFETIME, request.get_airtime()));
            None
        } else {
            break;
        };
        link_state.dials.slotted.pop_front();
        answers.push((requester, fields));
    }
    for index in 0..link_state.dials.slotted.len() {
        let SlottedDial { requester, request, arrival_time, is_answered } = link_state.dials.slotted[index];
        if !is_answered {
            link_state.dials.slotted[index].is_answered = true;
            answers.push((requester, Some(DialFields::create_queued(link_state, request, arrival_time))));
        }
    }
    answers
}

/// The server's side.
pub struct Admission {
    link_state: Arc<Mutex<LinkState>>,
    queue_changed: Notify,
}

impl Admission {
    pub fn new(link_state: Arc<Mutex<LinkState>>) -> Self {
        Self { link_state, queue_changed: Notify::new() }
    }

    fn lock_queue(&self) -> MappedMutexGuard<'_, DialQueue> {
        MutexGuard::map(self.link_state.lock(), |link_state| &mut link_state.dials)
    }

    pub fn add_request(&self, requester: Requester, is_voter: bool, slot: Option<SlotRequest>) {
        match slot {
            Some(request) => self.lock_queue().add_slotted_request(Instant::now(), requester, request, is_voter),
            None => self.lock_queue().add_request(requester, is_voter),
        }
        self.queue_changed.notify_one();
    }

    pub fn finish_handshake(&self, address: SocketAddr) {
        let mut queue = self.lock_queue();
        queue.slow_grants.retain(|&(other, ..)| other != address);
        if let Some(index) = queue.granted.iter().position(|&(other, _)| other == address) {
            queue.granted.remove(index);
            queue.extra_window = (queue.extra_window + WINDOW_STEP).min(MAX_WINDOW - MIN_WINDOW);
        }
        self.queue_changed.notify_one();
    }

    async fn wait_for_grants(&self, monitor: &QueueMonitor) -> Vec<Requester> {
        let wait_until_drained = async {
            while monitor.get_delay(Instant::now()) > MAX_QUEUE_DELAY {
                tokio::time::sleep(MAX_QUEUE_DELAY).await;
            }
        };
        let is_drained = tokio::time::timeout(GRANT_LIFETIME, wait_until_drained).await.is_ok();
        let grants = std::iter::from_fn(|| self.lock_queue().poll_grant(Instant::now()));
        grants.take(if is_drained { MAX_WINDOW } else { MIN_WINDOW } as usize).collect()
    }

    pub async fn send_grants(&self, socket: &SharedSocket, beacon: &Packet, monitor: &QueueMonitor) {
        let grant = Packet { kind: PacketKind::DialGrant, ..beacon.clone() };
        loop {
            for (address, local_ip) in self.wait_for_grants(monitor).await {
                socket.send_packet(&grant, address, local_ip);
            }
            let answers = answer_slotted_requests(&mut self.link_state.lock(), Instant::now());
            for ((address, local_ip), dial_fields) in answers {
                socket.send_packet(&Packet { dial_fields, ..grant.clone() }, address, local_ip);
            }
            let deadline = self.lock_queue().get_deadline(Instant::now());
            match deadline {
                Some(deadline) => _ = tokio::time::timeout_at(deadline, self.queue_changed.notified()).await,
                None => self.queue_changed.notified().await,
            }
        }
    }
}

/// The device's side. Repeats `request` at doubling intervals until `grant` changes. Returns the starts of the slots
/// that it grants, if any.
pub async fn request_grant(
    socket: &SharedSocket,
    request: Packet,
    server: SocketAddr,
    mut grant: watch::Receiver<Option<DialFields>>,
    first_interval: Duration,
    is_retry: bool,
) -> Option<[Instant; 2]> {
    let start_time = Instant::now();
    let get_clock_ms = || start_time.elapsed().as_millis() as u16;
    let max_count =
        if socket.link_state.lock().had_hidden_stations { MAX_HIDDEN_REQUEST_COUNT } else { MAX_REQUEST_COUNT };
    let mut interval = first_interval.min(MAX_REQUEST_INTERVAL);
    for _ in 0..max_count {
        let send_time = socket.link_state.lock().get_dial_gate().get_send_time(Instant::now());
        tokio::time::sleep_until(send_time).await;
        let dial_fields = Some(DialFields::create_request(socket, get_clock_ms(), is_retry));
        socket.send_packet(&Packet { dial_fields, ..request.clone() }, server, None);
        let mut deadline = Instant::now() + interval.mul_f64(rand::random_range(0.75..1.25));
        while let Ok(Ok(())) = tokio::time::timeout_at(deadline, grant.changed()).await {
            let fields = (*grant.borrow())?;
            match fields.apply_answer(socket, get_clock_ms()) {
                Some(starts) => return Some(starts),
                None if matches!(fields, DialFields::Queued(_)) => deadline = send_time + QUEUED_REQUEST_INTERVAL,
                None => break,
            }
        }
        interval = MAX_REQUEST_INTERVAL.min(2 * interval);
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_minimum_window_is_granted_although_the_queue_never_drains() {
        let (admission, monitor) = (Admission::new(Arc::default()), QueueMonitor::default());
        admission.lock_queue().extra_window = 10.0;
        for port in 1..=5 {
            monitor.record_delay(Instant::now(), port.into(), Duration::from_hours(1));
            admission.add_request((([127, 0, 0, 1], port).into(), None), false, None);
        }
        let grants = tokio::time::timeout(Duration::from_secs(30), admission.wait_for_grants(&monitor)).await;
        assert_eq!(grants.unwrap().len(), MIN_WINDOW as usize);
    }

    #[test]
    fn voters_go_first_and_the_window_follows_finished_and_expired_handshakes() {
        let (admission, now) = (Admission::new(Arc::default()), Instant::now());
        let create_address = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let list_granted_ports = |now| {
            Vec::from_iter(
                std::iter::from_fn(|| admission.lock_queue().poll_grant(now)).map(|(address, _)| address.port()),
            )
        };
        (1..=14).chain([2]).for_each(|port| admission.add_request((create_address(port), None), port == 14, None));

        assert_eq!(list_granted_ports(now), [14, 1]);
        [14, 1].into_iter().for_each(|port| admission.finish_handshake(create_address(port)));
        assert_eq!(list_granted_ports(now), [2, 3, 4]);
        assert_eq!(list_granted_ports(now + GRANT_LIFETIME), [5, 6]);
    }
}

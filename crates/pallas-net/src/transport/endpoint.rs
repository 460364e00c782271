//! The event-style interface between a runtime and its connections.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::future::join_all;
use pallas_wire::airtime::{
    BurstProgress, ConnectionMeasurements, CostSample, LinkAdvice, LinkLoad, LinkPlan, TimedTurn,
};
use pallas_wire::compatibility::Release;
use pallas_wire::identity::{Peer, Role, Site};
use pallas_wire::ids::ConnectionId;
use pallas_wire::message::OutgoingMessage;
use pallas_wire::transport::Priority;
use parking_lot::Mutex;
use quinn::{Connection, VarInt};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use super::congestion::MAX_WINDOW_BYTES;
use super::connection::{self, ConnectionFailure, MAX_QUEUED_BYTES, SendQueue};
use super::exchange::{Exchange, ExchangeQueue};
use super::liveness::{self, Liveness, PacketCounts, Verdict, send_keep_alive};
use super::shared_socket::SharedSocket;
use super::statistics::NetworkStatistics;
use super::status_query::{self, StatusQuery};
use super::{QueueMonitor, Refusal};
use crate::discovery::admission::Admission;

/// While the channel is full, connections stop reading and QUIC's flow control stops the senders.
const EVENT_CHANNEL_CAPACITY: usize = 1024;
/// How long closing waits for the delivery of queued messages, such as the reason for a refusal.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);
const CLOSE_CODE: VarInt = VarInt::from_u32(0);

/// About 200 ms of a 50 Mbit/s link.
const SATURATION_BYTES: u64 = 4 * MAX_WINDOW_BYTES;

/// With one more message of any size, and small answers to all its other reads, a connection's queue is still not full.
const BACKLOG_BYTES: usize = MAX_QUEUED_BYTES / 8;
/// The answers to heartbeats are far smaller.
const MIN_TRANSFER_BYTES: usize = 16 << 10;

/// Shared by all endpoints, because a device replaces its endpoint on resume and must not see an id twice.
static NEXT_CONNECTION_ID: AtomicU64 = AtomicU64::new(1);

/// Each connection yields one `Connected`, then its messages, then one `Disconnected`.
#[derive(Debug)]
pub enum Event {
    Connected {
        id: ConnectionId,
        peer: Box<Peer>,
        address: SocketAddr,
    },
    Message {
        id: ConnectionId,
        bytes: Bytes,
    },
    /// On a server: packets of a burst have arrived, whose messages follow once it is complete. With no progress, other
    /// packets have shown that the device is in contact, or what it costs.
    Burst {
        id: ConnectionId,
        progress: BurstProgress,
    },
    Disconnected {
        id: ConnectionId,
    },
}

struct OpenConnection {
    connection: Connection,
    queue: SendQueue,
    exchange_queue: Arc<ExchangeQueue>,
    /// The newest sample that has not been taken.
    cost_sample: Option<CostSample>,
    /// The last liveness check at which [`MIN_TRANSFER_BYTES`] were unacknowledged.
    last_transfer_time: Option<Instant>,
    /// Dropping it tells the connection's task to close.
    _close_guard: oneshot::Sender<()>,
}

/// The open connections of one endpoint.
pub struct ConnectionTable {
    site: Site,
    socket: Arc<SharedSocket>,
    events: mpsc::Sender<Event>,
    connections: Mutex<HashMap<ConnectionId, OpenConnection>>,
    /// The peers that stopped answering and have not connected again, with the time at which they were given up.
    lost_peers: Mutex<HashMap<SocketAddr, Instant>>,
    /// On a device, what its server last told it.
    link_advice: Mutex<LinkAdvice>,
    pub queue_monitor: QueueMonitor,
    pub admission: Admission,
    /// On a device, the connection to the server that it obeys, and the arrival time of its last message.
    certified_connection: Mutex<Option<(ConnectionId, Instant)>>,
    /// When the last beacon of that server arrived unrequested.
    certified_beacon_time: Mutex<Option<Instant>>,
    statistics: Mutex<NetworkStatistics>,
    status_handler: Mutex<Option<mpsc::Sender<StatusQuery>>>,
}

impl ConnectionTable {
    pub fn new(site: Site, socket: Arc<SharedSocket>) -> (Arc<Self>, mpsc::Receiver<Event>) {
        let (events, receiver) = mpsc::channel(EVENT_CHANNEL_CAPACITY);
        let (connections, lost_peers, link_advice, queue_monitor, certified_connection, statistics, status_handler) =
            Default::default();
        (
            Arc::new(Self {
                site,
                admission: Admission::new(socket.link_state.clone()),
                socket,
                events,
                connections,
                lost_peers,
                link_advice,
                queue_monitor,
                certified_connection,
                certified_beacon_time: Mutex::default(),
                statistics,
                status_handler,
            }),
            receiver,
        )
    }

    /// Carries the messages of an established `connection` until it ends.
    pub async fn run_connection(&self, connection: Connection) {
        let Some(peer) = super::tls::get_peer(&connection, &self.site) else { return };
        let id = ConnectionId(NEXT_CONNECTION_ID.fetch_add(1, Ordering::Relaxed));
        let (address, sends_keep_alives) = (connection.remote_address(), peer.role == Role::Server);
        let Some(exchange) = Exchange::open(self.socket.clone(), &connection, peer.release >= Release::V0_5) else {
            return connection.close(CLOSE_CODE, b"");
        };
        let exchange_queue = exchange.queue.clone();
        let (queue, transmitter) = connection::create_send_queue();
        let (_close_guard, close_request) = oneshot::channel();
        self.connections.lock().insert(
            id,
            OpenConnection {
                connection: connection.clone(),
                queue,
                exchange_queue: exchange_queue.clone(),
                last_transfer_time: None,
                cost_sample: None,
                _close_guard,
            },
        );
        if peer.release.is_supported() {
            self.record_connection();
        } else {
            self.record_refusal(address, Refusal::OldRelease(peer.release));
        }
        tracing::debug!(connection = id.0, %address, peer = %peer.name, "connected");
        self.emit_event(Event::Connected { id, peer: Box::new(peer), address }).await;

        let result = tokio::select! {
            result = transmitter.transmit_messages(&connection) => result,
            result = self.deliver_messages(id, &connection, close_request) => result,
            result = self.run_exchange(id, exchange) => result,
            result = status_query::answer_queries(&connection, || self.status_handler.lock().clone()) => result,
            failure = self.monitor_liveness(id, &connection, &exchange_queue, sends_keep_alives) => Err(failure),
        };
        tracing::debug!(connection = id.0, ?result, "disconnected");
        if matches!(result, Err(ConnectionFailure::Unresponsive)) && !sends_keep_alives {
            self.lost_peers.lock().insert(connection.remote_address(), Instant::now());
        }
        // A device completes its handshake before the server has checked the device's certificate.
        if let Some(error) = connection.close_reason() {
            self.record_handshake_error(address, &error);
        }
        self.connections.lock().remove(&id);
        connection.close(CLOSE_CODE, b"");
        self.emit_event(Event::Disconnected { id }).await;
    }

    async fn emit_event(&self, event: Event) {
        // The receiver is gone only while the runtime shuts down.
        let _ = self.events.send(event).await;
    }

    async fn deliver_messages(
        &self,
        id: ConnectionId,
        connection: &Connection,
        close_request: oneshot::Receiver<()>,
    ) -> Result<(), ConnectionFailure> {
        let budget = Semaphore::new(MAX_QUEUED_BYTES);
        let delivery =
            connection::receive_messages(connection, &budget).try_for_each(|(bytes, cost_sample)| async move {
                self.record_cost_sample(id, cost_sample);
                self.emit_message(id, bytes).await;
                Ok(())
            });
        tokio::select! {
            result = delivery => return result,
            _ = close_request => tokio::time::sleep(CLOSE_TIMEOUT).await,
        }
        Ok(())
    }

    async fn run_exchange(&self, id: ConnectionId, mut exchange: Exchange) -> Result<(), ConnectionFailure> {
        loop {
            let arrivals = exchange.run_step(&self.statistics, &self.queue_monitor).await?;
            self.record_cost_sample(id, arrivals.cost_sample);
            let has_only_news = arrivals.has_news && arrivals.messages.is_empty();
            if let Some(progress) = arrivals.progress.or(has_only_news.then(BurstProgress::default)) {
                self.emit_event(Event::Burst { id, progress }).await;
            }
            for bytes in arrivals.messages {
                self.emit_message(id, bytes).await;
            }
        }
    }

    fn record_cost_sample(&self, id: ConnectionId, sample: Option<CostSample>) {
        if sample.is_some() {
            self.connections.lock().entry(id).and_modify(|open| open.cost_sample = sample);
        }
    }

    async fn emit_message(&self, id: ConnectionId, bytes: Bytes) {
        self.statistics.lock().received_message_bytes += bytes.len() as u64;
        if let Some((_, time)) = self.certified_connection.lock().as_mut().filter(|(certified, _)| *certified == id) {
            *time = Instant::now();
        }
        self.emit_event(Event::Message { id, bytes }).await;
    }

    async fn monitor_liveness(
        &self,
        id: ConnectionId,
        connection: &Connection,
        queue: &ExchangeQueue,
        sends_keep_alives: bool,
    ) -> ConnectionFailure {
        let mut liveness = Liveness::with_random_phase();
        let (mut counted_sent, mut counted_received) = (0, 0);
        loop {
            let discard_keep_alives = async { while connection.read_datagram().await.is_ok() {} };
            if tokio::time::timeout(liveness::CHECK_INTERVAL, discard_keep_alives).await.is_ok() {
                return connection.closed().await.into();
            }
            let statistics = connection.stats();
            let counts = PacketCounts { sent: statistics.udp_tx.datagrams, received: statistics.udp_rx.datagrams };
            self.statistics.lock().sent_packets += counts.sent - std::mem::replace(&mut counted_sent, counts.sent);
            self.statistics.lock().received_packets +=
                counts.received - std::mem::replace(&mut counted_received, counts.received);
            if let Some(open) = self.connections.lock().get_mut(&id)
                && (queue.take_burst_activity() || open.queue.get_queued_bytes() >= MIN_TRANSFER_BYTES)
            {
                open.last_transfer_time = Some(Instant::now());
            }
            if queue.has_contact.swap(false, Ordering::Relaxed) {
                liveness.record_exchange_contact();
            }
            liveness.has_hidden_stations =
                queue.gate.lock().has_hidden_stations() || !self.socket.link_state.lock().policy.spacing.is_zero();
            match liveness.check(counts, self.get_keep_alive_factor(id)) {
                Verdict::Unresponsive => return ConnectionFailure::Unresponsive,
                Verdict::KeepAliveDue if sends_keep_alives => {
                    // QUIC would repeat a packet that waits at the gate.
                    let send_time = queue.gate.lock().get_send_time(Instant::now());
                    tokio::time::sleep_until(send_time).await;
                    send_keep_alive(connection);
                }
                Verdict::KeepAliveDue | Verdict::Alive => {}
            }
        }
    }

    /// Only the certified connection must show the loss of its server soon, and the end of its beacons does that too.
    fn get_keep_alive_factor(&self, id: ConnectionId) -> usize {
        let certified_connection = *self.certified_connection.lock();
        let has_beacons =
            self.certified_beacon_time.lock().is_some_and(|time| time.elapsed() < liveness::BEACON_TIMEOUT);
        match certified_connection {
            Some((certified, _)) if certified == id && has_beacons => liveness::BEACON_KEEP_ALIVE_FACTOR,
            Some((certified, _)) if certified == id => 1,
            Some(_) => liveness::MAX_KEEP_ALIVE_FACTOR,
            None => self.count_connections(),
        }
    }

    pub fn record_certified_beacon(&self) {
        *self.certified_beacon_time.lock() = Some(Instant::now());
    }

    pub fn list_peer_addresses(&self) -> Vec<SocketAddr> {
        self.connections.lock().values().map(|open| open.connection.remote_address()).collect()
    }

    /// Returns the address of the certified connection, and the arrival time of its last message.
    pub fn get_last_certified_contact(&self) -> Option<(SocketAddr, Instant)> {
        let (id, time) = (*self.certified_connection.lock())?;
        Some((self.connections.lock().get(&id)?.connection.remote_address(), time))
    }

    /// Returns whether this is a slow device whose certified server has frames, and has sent a message within `max_age`.
    pub fn is_slow_in_live_frames(&self, max_age: Duration) -> bool {
        let certified = self.certified_connection.lock().filter(|(_, time)| time.elapsed() < max_age);
        let queue = certified.and_then(|(id, _)| Some(self.connections.lock().get(&id)?.exchange_queue.clone()));
        queue.is_some_and(|queue| queue.gate.lock().avoids_bursts())
    }

    /// Returns when the gate of the certified connection lets a packet pass, from `now` on.
    pub fn get_certified_send_time(&self, now: Instant) -> Option<Instant> {
        let (id, _) = (*self.certified_connection.lock())?;
        Some(self.connections.lock().get(&id)?.exchange_queue.gate.lock().get_send_time(now))
    }

    /// Sends a keep-alive to each address that `is_selected`. A restarted server answers with a stateless reset.
    pub fn send_keep_alives(&self, is_selected: impl Fn(SocketAddr) -> bool) {
        for open in self.connections.lock().values().filter(|open| is_selected(open.connection.remote_address())) {
            send_keep_alive(&open.connection);
        }
    }

    /// Lists the devices that were given up within `max_age`, and may believe that they are still connected.
    pub fn list_lost_peers(&self, max_age: Duration) -> Vec<SocketAddr> {
        let mut lost_peers = self.lost_peers.lock();
        lost_peers.retain(|_, lost_at| lost_at.elapsed() < max_age);
        if !lost_peers.is_empty() {
            for open in self.connections.lock().values() {
                lost_peers.remove(&open.connection.remote_address());
            }
        }
        lost_peers.keys().copied().collect()
    }

    pub fn count_connections(&self) -> usize {
        self.connections.lock().len()
    }

    pub fn forget_lost_peer(&self, address: SocketAddr) {
        self.lost_peers.lock().remove(&address);
    }

    pub fn sum_message_bytes(&self) -> u64 {
        let statistics = self.statistics.lock();
        statistics.sent_message_bytes + statistics.received_message_bytes
    }

    pub fn get_link_advice(&self) -> LinkAdvice {
        *self.link_advice.lock()
    }

    fn record_connection(&self) {
        let mut statistics = self.statistics.lock();
        statistics.established_connections += 1;
        statistics.last_refusal = None;
    }

    pub fn record_handshake_error(&self, address: SocketAddr, error: &quinn::ConnectionError) {
        if let Some(refusal) = Refusal::from_connection_error(error) {
            self.statistics.lock().refused_handshakes += 1;
            self.record_refusal(address, refusal);
        }
    }

    /// Logs `refusal` unless it repeats the previous one, so that a retrying peer cannot fill the log.
    pub fn record_refusal(&self, address: SocketAddr, refusal: Refusal) {
        let previous = self.statistics.lock().last_refusal.replace(refusal.clone());
        if previous.as_ref() != Some(&refusal) {
            tracing::warn!(%address, %refusal, "cannot connect");
        }
    }

    pub fn record_rate_limit(&self) {
        self.statistics.lock().rate_limited_handshakes += 1;
    }
}

/// A handle for sending. No method blocks, so any thread may call them. Dropping the last clone stops the endpoint.
#[derive(Clone)]
pub struct Endpoint(Arc<EndpointState>);

struct EndpointState {
    quic: quinn::Endpoint,
    table: Arc<ConnectionTable>,
    /// The task that accepts or dials connections.
    task: AbortHandle,
}

impl EndpointState {
    fn stop(&self) {
        self.task.abort();
        self.quic.close(CLOSE_CODE, b"");
    }
}

impl Drop for EndpointState {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Endpoint {
    pub(crate) fn new(quic: quinn::Endpoint, table: Arc<ConnectionTable>, task: AbortHandle) -> Self {
        Self(Arc::new(EndpointState { quic, table, task }))
    }

    /// Queues `message` on the connection's exchange if that takes it, and otherwise like [`Self::send`].
    pub fn send_message(&self, id: ConnectionId, message: OutgoingMessage) {
        let queue = self.0.table.connections.lock().get(&id).map(|open| open.exchange_queue.clone());
        let result = match queue {
            Some(queue) => queue.try_push(message),
            None => Err(message),
        };
        if let Err(message) = result {
            self.send(id, message.priority, message.into_frame().into());
        }
    }

    /// Queues a stream. If it cannot be queued, the connection is closed, so a message is never lost on its own.
    pub fn send(&self, id: ConnectionId, priority: Priority, bytes: Bytes) {
        self.0.table.statistics.lock().sent_message_bytes += bytes.len() as u64;
        let result = self.0.table.connections.lock().get(&id).map(|open| open.queue.push(priority, bytes));
        if let Some(Err(failure)) = result {
            tracing::warn!(connection = id.0, %failure, "closing the connection");
            self.close(id);
        }
    }

    /// On a server, applies `plan` to the messages that are sent from now on. Its times count from `origin`.
    pub fn apply_link_plan(&self, origin: Instant, plan: LinkPlan) {
        let table = &self.0.table;
        table.socket.service_time.is_congested.store(plan.is_congested, Ordering::Relaxed);
        if table.socket.link_state.lock().apply_plan(origin, &plan) {
            table.connections.lock().values().for_each(|open| open.exchange_queue.request_advice());
        }
        if table.socket.link_state.lock().rate_survey.take_announcement() {
            table.connections.lock().values().for_each(|open| open.exchange_queue.request_rate_probe());
        }
        for (id, cell) in plan.cell_changes {
            table.connections.lock().entry(id).and_modify(|open| open.exchange_queue.set_cell(cell));
        }
        let has_slots = table.socket.link_state.lock().get_service_frame().is_some();
        for TimedTurn { connection: id, start_time, airtime } in plan.timed_turns {
            if let Some(OpenConnection { exchange_queue: queue, .. }) = table.connections.lock().get(&id) {
                if has_slots {
                    queue.start_slotted_turn(airtime);
                } else {
                    queue.set_turn_start(origin + start_time.0);
                }
            }
        }
    }

    /// Returns whether the connections together may have more bytes in flight than a Wi-Fi link can queue. One slow
    /// peer counts for at most its congestion window.
    pub fn is_saturated(&self) -> bool {
        let connections = self.0.table.connections.lock();
        let in_flight = connections.values().map(|open| MAX_WINDOW_BYTES.min(open.queue.get_queued_bytes() as u64));
        in_flight.sum::<u64>() > SATURATION_BYTES
    }

    /// Returns whether so much waits for connection `id` that further large messages could overflow its queue.
    pub fn is_backlogged(&self, id: ConnectionId) -> bool {
        self.0.table.connections.lock().get(&id).is_some_and(|open| open.queue.get_queued_bytes() >= BACKLOG_BYTES)
    }

    /// Returns the time since an open connection was last seen to send large messages.
    pub fn get_time_since_transfer(&self) -> Option<Duration> {
        Some(self.0.table.connections.lock().values().filter_map(|open| open.last_transfer_time).max()?.elapsed())
    }

    /// On a device, keeps `advice` for the next handshake.
    pub fn set_link_advice(&self, advice: LinkAdvice) {
        *self.0.table.link_advice.lock() = advice;
    }

    /// Returns what the packets of connection `id` have shown. Each cost sample is returned once.
    pub fn take_measurements(&self, id: ConnectionId) -> Option<ConnectionMeasurements> {
        let mut connections = self.0.table.connections.lock();
        let OpenConnection { connection, exchange_queue, cost_sample, .. } = connections.get_mut(&id)?;
        Some(ConnectionMeasurements {
            min_round_trip: exchange_queue.min_round_trip.lock().get_minimum().unwrap_or_else(|| connection.min_rtt()),
            recent_round_trip: exchange_queue.get_recent_round_trip(),
            cost_sample: cost_sample.take(),
            reported_cost: exchange_queue.gate.lock().cost,
            cell: exchange_queue.get_cell(),
        })
    }

    /// On a device, names the connection to the server that it obeys. The others get fewer keep-alives.
    pub fn set_certified_connection(&self, id: Option<ConnectionId>) {
        let mut certified = self.0.table.certified_connection.lock();
        if certified.map(|(previous, _)| previous) != id {
            *certified = id.map(|id| (id, Instant::now()));
        }
    }

    pub fn take_link_load(&self) -> LinkLoad {
        let table = &self.0.table;
        let mut link_state = table.socket.link_state.lock();
        LinkLoad {
            queue_delay: table.queue_monitor.get_delay(Instant::now()),
            waiting_handshake_count: link_state.dials.count_waiting_devices(),
            packet_counts: link_state.take_packet_counts(),
            hidden_hint_count: link_state.hidden_hint_count,
            burst_loss: link_state.burst_loss,
            is_downlink_full: link_state.is_downlink_full(),
            slot_ends: link_state.get_slot_ends(Instant::now()),
        }
    }

    /// Discards the undelivered messages of connection `id` that have [`Priority::Cancellable`].
    pub fn cancel_messages(&self, id: ConnectionId) {
        self.0.table.connections.lock().entry(id).and_modify(|open| {
            open.queue.cancel_messages();
            open.exchange_queue.cancel_blocks();
        });
    }

    /// Closes a connection after a short wait for its queued messages. [`Event::Disconnected`] follows.
    pub fn close(&self, id: ConnectionId) {
        self.0.table.connections.lock().remove(&id);
    }

    /// Closes every connection and waits briefly until the peers have been told.
    pub async fn shutdown(&self) {
        self.0.stop();
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, self.0.quic.wait_idle()).await;
    }

    /// On a device, returns the status of each connected server that answers within a short timeout.
    pub async fn query_statuses(self) -> Vec<Vec<u8>> {
        let connections: Vec<_> =
            self.0.table.connections.lock().values().map(|open| open.connection.clone()).collect();
        // A pending query must not keep a suspended device's endpoint alive.
        drop(self);
        join_all(connections.into_iter().map(status_query::query_status)).await.into_iter().flatten().collect()
    }

    /// On a server, returns the channel of the queries that [`Self::query_statuses`] sends.
    pub fn receive_status_queries(&self) -> mpsc::Receiver<StatusQuery> {
        let (sender, receiver) = mpsc::channel(1);
        *self.0.table.status_handler.lock() = Some(sender);
        receiver
    }

    pub fn local_address(&self) -> SocketAddr {
        self.0.quic.local_addr().expect("a bound socket has an address")
    }

    pub fn get_statistics(&self) -> NetworkStatistics {
        self.0.table.statistics.lock().clone()
    }
}

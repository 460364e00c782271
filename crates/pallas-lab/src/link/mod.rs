//! The link emulator: a UDP relay that carries all packets of one site across its medium.
//!
//! Nodes never learn each other's real addresses. A server sends its beacon to the relay, which passes it to each
//! device from that server's proxy socket; the device dials that socket. Devices find each other in the same way, and
//! their packets cross the medium twice: to the access point, and from it.

#[cfg(test)]
mod calibration;
mod cell;
mod medium;
mod phone_radio;
mod relay;
mod sockets;
#[cfg(test)]
mod tests;
mod topology;

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use mio::{Events, Poll};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::host::{NodeAddresses, NodeId};
use crate::scenario::{BitRate, LinkConfig};
use crate::statistics::{Histogram, Percentiles};
pub use cell::Direction;
pub use medium::{AccessPointReport, LinkCounters, Medium, Upload};
use phone_radio::PhoneRadio;
use relay::Relay;
use sockets::{SocketRole, SocketTable};
pub use topology::Topology;

/// The largest batch that receive offload returns.
const MAX_BATCH_BYTES: usize = 1 << 16;
/// The resolution of a poll timeout. The relay sleeps through shorter waits instead.
const POLL_RESOLUTION: Duration = Duration::from_millis(1);
/// Bounds how long a packet waits in its socket while the relay sleeps.
const MAX_SLEEP: Duration = Duration::from_micros(200);
/// How often an idle relay checks whether its `Link` was dropped.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);
#[cfg(target_os = "linux")]
const RELAY_NICE_VALUE: i32 = -15;

/// The control interface of the relay thread, which ends when this value is dropped.
pub struct Link {
    relay: Arc<Mutex<Relay>>,
    thread: Mutex<Option<JoinHandle<io::Result<()>>>>,
    /// The port to which servers send their beacons.
    pub beacon_port: u16,
    /// The socket drops before the last reset of the statistics.
    earlier_drop_count: AtomicU64,
}

impl Link {
    /// Starts a relay that bypasses the medium until [`Self::set_config`] is called.
    pub fn start(bind_ip: IpAddr, seed: u64) -> Result<Self> {
        let poll = Poll::new()?;
        let mut sockets = SocketTable::new(bind_ip, poll.registry().try_clone()?);
        let beacon_port = sockets.get_port(SocketRole::Beacon).with_context(|| format!("cannot bind to {bind_ip}"))?;
        let relay = Arc::new(Mutex::new(Relay::new(Medium::new(seed), sockets)));
        let weak_relay = Arc::downgrade(&relay);
        let thread = std::thread::Builder::new().name("link".to_owned()).spawn(move || run_relay(poll, &weak_relay))?;
        Ok(Self { relay, thread: Mutex::new(Some(thread)), beacon_port, earlier_drop_count: AtomicU64::new(0) })
    }

    /// Returns the error that ended the relay thread, if any.
    pub fn check_health(&self) -> Result<()> {
        let Some(thread) = self.thread.lock().take_if(|thread| thread.is_finished()) else { return Ok(()) };
        let result = thread.join().map_err(|_| anyhow!("the link emulator panicked"))?;
        result.context("the link emulator failed; it needs one socket per node, so check `ulimit -n`")
    }

    /// Adds the radio of the next device number.
    pub fn add_device(&self) {
        self.relay.lock().medium.add_station();
    }

    pub fn attach_node(&self, node: NodeId, addresses: NodeAddresses) {
        self.relay.lock().attach_node(node, addresses);
    }

    pub fn detach_node(&self, node: NodeId) {
        self.relay.lock().detach_node(node);
    }

    pub fn set_config(&self, config: LinkConfig) {
        let mut relay = self.relay.lock();
        relay.medium.set_config(config);
        relay.is_bypassed = false;
    }

    /// Lifts the rate limit, delay and loss. Partitions and disconnections still apply.
    pub fn bypass_medium(&self) {
        let mut relay = self.relay.lock();
        relay.medium.set_config(LinkConfig::default());
        relay.is_bypassed = true;
    }

    pub fn set_device_rate(&self, device: usize, rate: BitRate) {
        self.relay.lock().medium.stations[device].rate = rate;
    }

    pub fn poll_access_point(&self, device: usize, elapsed: Duration) -> AccessPointReport {
        self.relay.lock().medium.poll_access_point(device, elapsed)
    }

    /// Gives `node` a new address, as the other nodes see it. Packets to the old address are lost.
    pub fn change_address(&self, node: NodeId) {
        let sockets = &mut self.relay.lock().sockets;
        sockets.close_socket(SocketRole::Proxy(node));
        if let NodeId::Device(device) = node {
            sockets.close_socket(SocketRole::PeerProxy(device));
        }
    }

    /// The relay stalls while the returned guard is held.
    pub fn lock_topology(&self) -> MappedMutexGuard<'_, Topology> {
        MutexGuard::map(self.relay.lock(), |relay| &mut relay.topology)
    }

    /// The radios that save power, by device number. The relay stalls while the returned guard is held.
    pub fn lock_phone_radios(&self) -> MappedMutexGuard<'_, HashMap<usize, PhoneRadio>> {
        MutexGuard::map(self.relay.lock(), |relay| &mut relay.phone_radios)
    }

    pub fn get_counters(&self) -> LinkCounters {
        self.relay.lock().medium.counters
    }

    pub fn get_upload(&self, device: usize) -> Upload {
        self.relay.lock().medium.stations[device].upload
    }

    /// Returns how late the relay delivered packets.
    pub fn compute_lateness(&self) -> Percentiles {
        self.relay.lock().lateness.compute_percentiles()
    }

    /// Counts the datagrams that never reached the medium, because the relay read them too late.
    pub fn count_socket_drops(&self) -> u64 {
        let ports = self.relay.lock().sockets.list_ports();
        sockets::count_receive_drops(&ports).saturating_sub(self.earlier_drop_count.load(Ordering::Relaxed))
    }

    pub fn reset_statistics(&self) {
        self.earlier_drop_count.fetch_add(self.count_socket_drops(), Ordering::Relaxed);
        let mut relay = self.relay.lock();
        relay.lateness = Histogram::default();
        relay.medium.counters = LinkCounters::default();
        relay.medium.stations.iter_mut().for_each(|station| station.upload = Upload::default());
    }
}

fn run_relay(mut poll: Poll, relay: &Weak<Mutex<Relay>>) -> io::Result<()> {
    // Without the privilege for this, the relay competes with the devices that it wakes, and reports its lateness.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), RELAY_NICE_VALUE);
    let origin = Instant::now();
    let mut events = Events::with_capacity(1024);
    let mut buffer = vec![0; MAX_BATCH_BYTES];
    // Readiness is edge-triggered, so a socket stays here until it is drained. One batch per round keeps it fair.
    let mut readable = BTreeSet::new();
    while let Some(shared_relay) = relay.upgrade() {
        let mut relay = shared_relay.lock();
        for token in std::mem::take(&mut readable) {
            if let Some((role, source, batch)) = relay.sockets.receive_batch(token, &mut buffer) {
                relay.route_batch(origin.elapsed(), role, source, batch)?;
                readable.insert(token);
            }
        }
        let next_arrival = relay.deliver_packets(origin.elapsed())?;
        drop(relay);

        let idle_time = next_arrival.map_or(IDLE_TIMEOUT, |arrival| arrival.saturating_sub(origin.elapsed()));
        wait_for_events(&mut poll, &mut events, if readable.is_empty() { idle_time } else { Duration::ZERO })?;
        readable.extend(events.iter().map(mio::event::Event::token));
    }
    Ok(())
}

/// Waits for at most `timeout`, which a poll alone would round up.
fn wait_for_events(poll: &mut Poll, events: &mut Events, timeout: Duration) -> io::Result<()> {
    if timeout < POLL_RESOLUTION {
        std::thread::sleep(timeout.min(MAX_SLEEP));
    }
    match poll.poll(events, Some(Duration::from_millis(timeout.as_millis() as u64))) {
        Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
        result => result,
    }
}

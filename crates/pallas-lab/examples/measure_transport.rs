//! Measures the transport alone on the emulated link: handshakes, bulk goodput, small exchanges and idle traffic.
//!
//!     cargo run --release -p pallas-lab --example measure_transport -- --link 'loss = 0.05'

use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::{Buf, Bytes};
use clap::Parser;
use pallas_lab::emulator::{Link, LinkConfig, NodeAddresses, NodeId};
use pallas_lab::ports::PortAllocator;
use pallas_net::fleet::FleetDirectory;
use pallas_net::{Credential, DeviceNetworkOptions, Endpoint, Event, ServerNetworkOptions};
use pallas_wire::identity::{Access, Role};
use pallas_wire::ids::ConnectionId;
use pallas_wire::transport::{DiscoveryMode, Priority};
use tokio::sync::mpsc;

const ANY_LOOPBACK_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
const REFERENCE_SCENARIO: &str = include_str!("../../../scenarios/reference.toml");
const REQUEST_BYTES: usize = 50;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 600)]
    devices: usize,
    /// Keys that replace those of the reference scenario's [link] table
    #[arg(long)]
    link: Vec<toml::Table>,
    /// Size of each response
    #[arg(long, default_value_t = 100_000)]
    response_bytes: u32,
    /// Number of outstanding requests
    #[arg(long, default_value_t = 8)]
    window: usize,
    /// Number of devices that take turns to respond
    #[arg(long, default_value_t = 400)]
    senders: usize,
    #[arg(long, default_value = "10s")]
    transfer_duration: humantime::Duration,
    #[arg(long, default_value = "0s")]
    idle_duration: humantime::Duration,
}

struct Benchmark {
    arguments: Arguments,
    link: Link,
    server: Endpoint,
    events: mpsc::Receiver<Event>,
    connections: Vec<ConnectionId>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    tracing_subscriber::fmt::init();
    let directory = tempfile::tempdir()?;
    let fleet = FleetDirectory::create(directory.path())?;
    fleet.create_site("site")?;
    let issue_credential = |role| fleet.issue_credential("site", role, "device-name", Access::default());

    let link = Link::start(Ipv4Addr::LOCALHOST.into(), rand::random())?;
    let mut keys: toml::Table = REFERENCE_SCENARIO.parse::<toml::Table>()?["link"].clone().try_into()?;
    keys.extend(arguments.link.iter().flat_map(toml::Table::clone));
    link.set_config(LinkConfig::from_keys(&keys)?);
    let mut ports = PortAllocator::default();
    for index in 0..arguments.devices {
        let beacon = Some(ports.allocate_address(Ipv4Addr::LOCALHOST.into())?);
        let listen = start_responder(&issue_credential(Role::Device)?, beacon)?;
        link.add_device();
        link.attach_node(NodeId::Device(index), NodeAddresses { listen, beacon, peer: None });
    }

    let beacon_targets = vec![(Ipv4Addr::LOCALHOST, link.beacon_port).into()];
    let options = ServerNetworkOptions { listen: ANY_LOOPBACK_PORT, multicast: false, beacon_targets };
    let (server, events) = pallas_net::start_server(&issue_credential(Role::Server)?, options)?;
    link.attach_node(NodeId::Server(0), NodeAddresses { listen: server.local_address(), beacon: None, peer: None });
    let mut benchmark = Benchmark { arguments, link, server, events, connections: Vec::new() };
    benchmark.measure_handshakes().await?;
    benchmark.measure_transfer().await?;
    benchmark.measure_idle_traffic().await;
    Ok(())
}

/// Starts a device that answers each request with as many bytes as the request names.
fn start_responder(credential: &Credential, beacon_listen: Option<SocketAddr>) -> Result<SocketAddr> {
    let options = DeviceNetworkOptions {
        listen: ANY_LOOPBACK_PORT,
        multicast: false,
        beacon_listen,
        ..DeviceNetworkOptions::default()
    };
    let (endpoint, discovery, mut events) = pallas_net::start_device(credential, options)?;
    let address = endpoint.local_address();
    tokio::spawn(async move {
        while let Some(event) = events.recv().await {
            match event {
                Event::Connected { .. } => discovery.set_mode(DiscoveryMode::Settled),
                Event::Message { id, mut bytes } => {
                    endpoint.send(id, Priority::Bulk, vec![0; bytes.get_u32() as usize].into())
                }
                Event::Burst { .. } => {}
                Event::Disconnected { .. } => discovery.set_mode(DiscoveryMode::Searching),
            }
        }
    });
    Ok(address)
}

impl Benchmark {
    async fn receive_event(&mut self) -> Result<Event> {
        let event = self.events.recv().await.context("the server stopped")?;
        match event {
            Event::Connected { id, .. } => self.connections.push(id),
            Event::Disconnected { id } => self.connections.retain(|&other| other != id),
            Event::Message { .. } | Event::Burst { .. } => {}
        }
        Ok(event)
    }

    async fn measure_handshakes(&mut self) -> Result<()> {
        let start_time = Instant::now();
        print!("connected:");
        for percent in [50, 95, 100] {
            while 100 * self.connections.len() < percent * self.arguments.devices {
                self.receive_event().await?;
            }
            print!(" {percent}% in {:.2} s,", start_time.elapsed().as_secs_f64());
        }
        // The packets that follow a handshake belong to its cost.
        tokio::time::sleep(Duration::from_millis(500)).await;
        let counters = self.link.get_counters();
        println!(
            " {} bytes each, {} queue drops",
            counters.sum_bytes() / self.arguments.devices as u64,
            counters.overflow_packets
        );
        Ok(())
    }

    async fn measure_transfer(&mut self) -> Result<()> {
        let Arguments { response_bytes, window, senders, transfer_duration, .. } = self.arguments;
        let mut request = response_bytes.to_be_bytes().to_vec();
        request.resize(REQUEST_BYTES, 0);
        let request = Bytes::from(request);
        let (start_time, start_counters) = (Instant::now(), self.link.get_counters());
        let (mut request_count, mut response_count, mut outstanding) = (0, 0, Vec::new());
        while start_time.elapsed() < *transfer_duration || !outstanding.is_empty() {
            while outstanding.len() < window && start_time.elapsed() < *transfer_duration {
                let connection = self.connections[request_count % senders.min(self.connections.len())];
                self.server.send(connection, Priority::Control, request.clone());
                outstanding.push(connection);
                request_count += 1;
            }
            match self.receive_event().await? {
                Event::Message { id, .. } => {
                    response_count += outstanding.extract_if(.., |other| *other == id).take(1).count()
                }
                Event::Disconnected { id } => outstanding.retain(|&other| other != id),
                Event::Connected { .. } | Event::Burst { .. } => {}
            }
        }
        let (seconds, counters) = (start_time.elapsed().as_secs_f64(), self.link.get_counters() - start_counters);
        let payload_bytes = response_count as f64 * f64::from(response_bytes);
        println!(
            "transfer: {:.2} Mbit/s, link bytes per payload byte {:.4} up + {:.4} down, {:.2} packets per exchange, {:.2}% lost, {} queue drops",
            8e-6 * payload_bytes / seconds,
            counters.uplink_bytes as f64 / payload_bytes,
            counters.downlink_bytes as f64 / payload_bytes,
            counters.packets as f64 / response_count as f64,
            100.0 * counters.lost_packets as f64 / counters.packets as f64,
            counters.overflow_packets,
        );
        Ok(())
    }

    async fn measure_idle_traffic(&self) {
        let duration = self.arguments.idle_duration;
        if duration.is_zero() {
            return;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        let count_packets = |index| self.link.get_upload(index).packets;
        let start_counts: Vec<_> = (0..self.arguments.devices).map(count_packets).collect();
        let start_counters = self.link.get_counters();
        tokio::time::sleep(*duration).await;
        let counts: Vec<_> =
            start_counts.iter().enumerate().map(|(index, start)| count_packets(index) - start).collect();
        let link_share = (self.link.get_counters() - start_counters).airtime_s / duration.as_secs_f64();
        println!(
            "idle for {duration}: {:.2} packets per device, at most {}, {:.3}% of the link",
            counts.iter().sum::<u64>() as f64 / counts.len() as f64,
            counts.iter().max().unwrap_or(&0),
            100.0 * link_share
        );
    }
}

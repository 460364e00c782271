use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use pallas_net::fleet::FleetDirectory;
use pallas_net::{Credential, DeviceNetworkOptions, Discovery, Endpoint, Event, ServerNetworkOptions};
use pallas_wire::identity::{Access, Peer, Role};
use pallas_wire::ids::ConnectionId;
use tempfile::TempDir;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::timeout;

pub const ANY_LOOPBACK_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 0);
const TIMEOUT: Duration = Duration::from_secs(60);

/// A fleet with the sites "north" and "south".
pub struct TestFleet {
    pub fleet: FleetDirectory,
    pub directory: TempDir,
}

impl TestFleet {
    pub fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let fleet = FleetDirectory::create(directory.path()).unwrap();
        fleet.create_site("north").unwrap();
        fleet.create_site("south").unwrap();
        Self { fleet, directory }
    }

    pub fn issue_credential(&self, site_name: &str, role: Role) -> Credential {
        self.fleet.issue_credential(site_name, role, &role.to_string(), Access::default()).unwrap()
    }
}

pub struct Node {
    pub endpoint: Endpoint,
    pub events: mpsc::Receiver<Event>,
}

impl Node {
    /// Waits until `listen` is free.
    pub async fn start_server(credential: &Credential, listen: SocketAddr, beacon_targets: &[SocketAddr]) -> Self {
        let options = ServerNetworkOptions { listen, multicast: false, beacon_targets: beacon_targets.to_vec() };
        let (endpoint, events) = wait_for_value(|| pallas_net::start_server(credential, options.clone()).ok()).await;
        Self { endpoint, events }
    }

    pub fn start_device(credential: &Credential, probe_addresses: &[SocketAddr]) -> (Self, Discovery) {
        let options = DeviceNetworkOptions {
            listen: ANY_LOOPBACK_PORT,
            multicast: false,
            probe_addresses: probe_addresses.to_vec(),
            ..DeviceNetworkOptions::default()
        };
        let (endpoint, discovery, events) = pallas_net::start_device(credential, options).unwrap();
        (Self { endpoint, events }, discovery)
    }

    pub fn address(&self) -> SocketAddr {
        self.endpoint.local_address()
    }

    pub async fn receive_event(&mut self) -> Event {
        timeout(TIMEOUT, self.events.recv()).await.expect("no event arrived").unwrap()
    }

    pub async fn expect_connected(&mut self) -> (ConnectionId, Peer) {
        match self.receive_event().await {
            Event::Connected { id, peer, .. } => (id, *peer),
            event => panic!("expected Connected, actual {event:?}"),
        }
    }

    pub async fn expect_message(&mut self) -> Bytes {
        match self.receive_event().await {
            Event::Message { bytes, .. } => bytes,
            event => panic!("expected Message, actual {event:?}"),
        }
    }

    pub async fn expect_disconnected(&mut self) {
        let event = self.receive_event().await;
        assert!(matches!(event, Event::Disconnected { .. }), "expected Disconnected, actual {event:?}");
    }
}

pub async fn wait_for_value<T>(mut get_value: impl FnMut() -> Option<T>) -> T {
    let poll_value = async {
        loop {
            match get_value() {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    timeout(TIMEOUT, poll_value).await.expect("the condition never held")
}

/// Relays between `server` and one device, and returns the address for the device to use. `filter` may edit each
/// datagram, and returns whether to forward it.
pub async fn start_relay(server: SocketAddr, mut filter: impl FnMut(&mut [u8]) -> bool + Send + 'static) -> SocketAddr {
    let socket = UdpSocket::bind(ANY_LOOPBACK_PORT).await.unwrap();
    let address = socket.local_addr().unwrap();
    tokio::spawn(async move {
        let (mut buffer, mut device) = ([0; 1500], None);
        while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
            let device = *device.get_or_insert(source);
            if filter(&mut buffer[..length]) {
                socket.send_to(&buffer[..length], if source == server { device } else { server }).await.unwrap();
            }
        }
    });
    address
}

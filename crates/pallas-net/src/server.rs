//! The server's endpoint: it announces itself and accepts the devices of its site.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn::{AsyncUdpSocket, Incoming, Runtime, TokioRuntime};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};

use crate::discovery::announcer::ServerNetworkOptions;
use crate::discovery::socket::{BoundEndpoint, bind_udp_socket, create_endpoint};
use crate::discovery::{announcer, dns_sd};
use crate::discovery_packet::{Packet, PacketKind};
use crate::rate_limit::RateLimiter;
use crate::transport::{ConnectionTable, quic};
use crate::{Credential, Endpoint, Event, NetworkError, PROTOCOL_VERSIONS};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The unsuccessful handshakes that one IP address may start at once. A whole site may be behind one NAT address.
const HANDSHAKE_BURST: u32 = 1024;
const HANDSHAKE_REFILL_INTERVAL: Duration = Duration::from_millis(50);
/// Half of these are reserved for sources that have proved their address.
const MAX_PENDING_HANDSHAKES: usize = 4096;

/// Starts a server endpoint on the current tokio runtime. Devices refuse it unless `credential` is a server's.
pub fn start_server(
    credential: &Credential,
    options: ServerNetworkOptions,
) -> Result<(Endpoint, mpsc::Receiver<Event>), NetworkError> {
    let socket = bind_udp_socket(options.listen).and_then(|socket| TokioRuntime.wrap_udp_socket(socket));
    let socket = socket.map_err(|cause| NetworkError::Bind { address: options.listen, cause })?;
    start_server_on_socket(credential, options, socket)
}

/// Like [`start_server`], on a `socket` that is bound to `options.listen`.
pub fn start_server_on_socket(
    credential: &Credential,
    options: ServerNetworkOptions,
    socket: Arc<dyn AsyncUdpSocket>,
) -> Result<(Endpoint, mpsc::Receiver<Event>), NetworkError> {
    let wrap_error = |cause| NetworkError::Bind { address: options.listen, cause };
    let config = quic::build_server_config(credential, PROTOCOL_VERSIONS, options.listen.is_ipv4());
    let BoundEndpoint { quic, socket, packets } =
        create_endpoint(socket, credential, Some(config)).map_err(wrap_error)?;
    let address = quic.local_addr().map_err(wrap_error)?;
    let (table, events) = ConnectionTable::new(credential.site().clone(), socket.clone());
    let beacon = Packet::new(PacketKind::Beacon, credential.site().id);
    let listener = Arc::new(Listener {
        quic: quic.clone(),
        table: table.clone(),
        limiter: Mutex::new(RateLimiter::new(HANDSHAKE_BURST, HANDSHAKE_REFILL_INTERVAL)),
        pending_handshakes: Arc::new(Semaphore::new(MAX_PENDING_HANDSHAKES)),
    });
    let task = tokio::spawn(async move {
        let announce_server = async {
            if options.multicast
                && let Err(error) = dns_sd::announce_server(&beacon, address).await
            {
                tracing::warn!(%error, "DNS-SD is unavailable; beacons and probes still work");
            }
        };
        let broadcast_received = Notify::new();
        tokio::join!(
            listener.accept_connections(),
            announcer::send_beacons(&socket, &beacon, &options, &listener.table),
            announcer::answer_probes(&socket, &beacon, packets, &listener.table, &broadcast_received),
            announcer::sweep_subnets(address.port(), &beacon, &options, &listener.table, &broadcast_received),
            announce_server,
            listener.table.admission.send_grants(&socket, &beacon, &listener.table.queue_monitor),
            announcer::recall_lost_devices(&socket, &beacon, &listener.table),
        );
    });
    Ok((Endpoint::new(quic, table, task.abort_handle()), events))
}

/// Validated sources have their own buckets, so packets with a forged source cannot lock a device out.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Source {
    ip: IpAddr,
    is_validated: bool,
}

struct Listener {
    quic: quinn::Endpoint,
    table: Arc<ConnectionTable>,
    limiter: Mutex<RateLimiter<Source>>,
    pending_handshakes: Arc<Semaphore>,
}

impl Listener {
    async fn accept_connections(self: &Arc<Self>) {
        while let Some(incoming) = self.quic.accept().await {
            let source =
                Source { ip: incoming.remote_address().ip(), is_validated: incoming.remote_address_validated() };
            if let Some(permit) = self.admit_handshake(source) {
                tokio::spawn(self.clone().run_connection(incoming, source, permit));
                continue;
            }
            self.table.record_rate_limit();
            // A stateless retry asks the source to prove its address. It fails if the source has already done so.
            if let Err(error) = incoming.retry() {
                error.into_incoming().ignore();
            }
        }
    }

    fn admit_handshake(&self, source: Source) -> Option<OwnedSemaphorePermit> {
        if !source.is_validated && self.pending_handshakes.available_permits() <= MAX_PENDING_HANDSHAKES / 2 {
            return None;
        }
        let permit = self.pending_handshakes.clone().try_acquire_owned().ok()?;
        self.limiter.lock().try_acquire(Instant::now(), source).then_some(permit)
    }

    async fn run_connection(self: Arc<Self>, incoming: Incoming, source: Source, permit: OwnedSemaphorePermit) {
        let address = incoming.remote_address();
        let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, incoming).await;
        drop(permit);
        self.table.admission.finish_handshake(address);
        match result {
            Ok(Ok(connection)) => {
                self.limiter.lock().refund_token(&source);
                self.table.run_connection(connection).await;
            }
            Ok(Err(error)) => self.table.record_handshake_error(address, &error),
            Err(_) => tracing::debug!(%address, "the handshake timed out"),
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use pallas_wire::identity::{Access, Role};

    use super::*;
    use crate::fleet::FleetDirectory;

    #[tokio::test]
    async fn failing_handshakes_are_rate_limited_without_locking_out_another_host() {
        let directory = tempfile::tempdir().unwrap();
        let fleet = FleetDirectory::create(directory.path()).unwrap();
        fleet.create_site("north").unwrap();
        let issue_credential = |role| fleet.issue_credential("north", role, "node", Access::default()).unwrap();
        let options =
            ServerNetworkOptions { listen: ([127, 0, 0, 1], 0).into(), multicast: false, beacon_targets: vec![] };
        let (server, mut events) = start_server(&issue_credential(Role::Server), options).unwrap();
        let [refused_client, device] = [(1, Role::Administrator), (2, Role::Device)].map(|(host_number, role)| {
            let mut client = quinn::Endpoint::client(([127, 0, 0, host_number], 0).into()).unwrap();
            client.set_default_client_config(quic::build_client_config(
                &issue_credential(role),
                PROTOCOL_VERSIONS,
                true,
            ));
            client
        });
        let start_handshake = |client: &quinn::Endpoint| client.connect(server.local_address(), "pallas").unwrap();

        let mut attempt_count = 0;
        while server.get_statistics().rate_limited_handshakes == 0 {
            attempt_count += 1;
            assert!(attempt_count < 10 * HANDSHAKE_BURST);
            if let Ok(connection) = start_handshake(&refused_client).await {
                connection.closed().await;
            }
        }

        assert!(attempt_count > HANDSHAKE_BURST && events.is_empty());
        let _connection = start_handshake(&device).await.unwrap();
        assert!(matches!(events.recv().await, Some(Event::Connected { .. })));
    }
}

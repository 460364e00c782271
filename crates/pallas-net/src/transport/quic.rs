//! QUIC parameters for a slow, lossy, shared link. journal/transport.md gives the gain of each.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{AckFrequencyConfig, EndpointConfig, MtuDiscoveryConfig, TransportConfig};
use quinn_proto::RandomConnectionIdGenerator;
use ring::hmac;

use super::congestion::LossTolerantCubicFactory;
use super::connection::{MAX_QUEUED_BYTES, MAX_STREAMS};
pub use super::tls::get_peer;
use super::{liveness, status_query, tls};
use crate::Credential;

/// The UDP payload of a 1,500-byte IPv4 packet.
const IPV4_PAYLOAD_BYTES: u16 = 1472;
/// The UDP payload of a 1,500-byte IPv6 packet.
const IPV6_PAYLOAD_BYTES: u16 = 1452;
/// How long a connection keeps 1,200-byte packets after larger ones were lost, before it searches for the path's MTU.
const BLACK_HOLE_COOLDOWN: Duration = Duration::from_secs(2);
/// A lost handshake packet is resent after three times this value; quinn's default would wait a second.
const INITIAL_RTT: Duration = Duration::from_millis(80);
/// The receiver acknowledges at once when more than this many packets are unacknowledged. Each acknowledgement
/// may collide with a burst, so up to 50 Mbit/s only the timer sends one, and a gap sends none.
const ACK_ELICITING_THRESHOLD: u32 = 200;
/// How long the peer may delay an acknowledgement. quinn lowers this to the round trip, but not below 25 ms, so the
/// longer delay applies during the bursts of a device.
const DOWNLINK_ACK_DELAY: Duration = Duration::from_millis(25);
const UPLINK_ACK_DELAY: Duration = Duration::from_millis(50);
/// Limits the data that quinn buffers for one connection while the event channel is full.
const RECEIVE_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_ID_BYTES: usize = 5;
/// A restarted server resets the connections of hundreds of devices within a second.
const MIN_RESET_INTERVAL: Duration = Duration::from_micros(100);

pub fn build_endpoint_config(credential: &Credential) -> EndpointConfig {
    // The key survives a restart, so the new process can tell a peer of the old one that its connection is gone.
    let reset_key = hmac::Key::new(hmac::HMAC_SHA256, &credential.derive_secret("pallas stateless reset 1").0);
    let mut config = EndpointConfig::new(Arc::new(reset_key));
    config
        .min_reset_interval(MIN_RESET_INTERVAL)
        .cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)))
        // The fixed bit distinguishes QUIC packets from discovery packets on the same socket.
        .grease_quic_bit(false);
    config
}

pub fn build_server_config(
    credential: &Credential,
    versions: RangeInclusive<u16>,
    is_ipv4: bool,
) -> quinn::ServerConfig {
    let crypto = QuicServerConfig::try_from(tls::build_server_config(credential, versions))
        .expect("the provider has QUIC's initial cipher suite");
    let mut config = quinn::ServerConfig::with_crypto(Arc::new(crypto));
    config.transport_config(build_transport_config(is_ipv4, INITIAL_RTT, DOWNLINK_ACK_DELAY));
    config
}

pub fn build_client_config(
    credential: &Credential,
    versions: RangeInclusive<u16>,
    is_ipv4: bool,
) -> quinn::ClientConfig {
    let crypto = QuicClientConfig::try_from(tls::build_client_config(credential, versions))
        .expect("the provider has QUIC's initial cipher suite");
    let mut config = quinn::ClientConfig::new(Arc::new(crypto));
    config.transport_config(build_transport_config(is_ipv4, INITIAL_RTT, UPLINK_ACK_DELAY));
    config
}

/// Returns both sides of a connection between two devices, with quinn's default transport parameters.
pub fn build_peer_configs(credential: &Credential) -> (quinn::ClientConfig, quinn::ServerConfig) {
    let (client, server) = tls::build_peer_configs(credential);
    let crypto = QuicClientConfig::try_from(client).ok().zip(QuicServerConfig::try_from(server).ok());
    let (client, server) = crypto.expect("the provider has QUIC's initial cipher suite");
    (quinn::ClientConfig::new(Arc::new(client)), quinn::ServerConfig::with_crypto(Arc::new(server)))
}

/// Returns `config` for a repeated handshake, which resends its first packet only once within `timeout`.
pub fn build_retry_config(mut config: quinn::ClientConfig, is_ipv4: bool, timeout: Duration) -> quinn::ClientConfig {
    config.transport_config(build_transport_config(is_ipv4, timeout / 8, UPLINK_ACK_DELAY));
    config
}

fn build_transport_config(is_ipv4: bool, initial_rtt: Duration, max_ack_delay: Duration) -> Arc<TransportConfig> {
    // A connection starts at the upper bound, so it sends MTU probes only after it has detected a smaller path.
    let payload_bytes = if is_ipv4 { IPV4_PAYLOAD_BYTES } else { IPV6_PAYLOAD_BYTES };
    let mut mtu_discovery = MtuDiscoveryConfig::default();
    mtu_discovery.upper_bound(payload_bytes).black_hole_cooldown(BLACK_HOLE_COOLDOWN);
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency
        .ack_eliciting_threshold(ACK_ELICITING_THRESHOLD.into())
        .max_ack_delay(Some(max_ack_delay))
        .reordering_threshold(0_u8.into());

    let mut config = TransportConfig::default();
    config
        .initial_mtu(payload_bytes)
        .mtu_discovery_config(Some(mtu_discovery))
        .initial_rtt(initial_rtt)
        .ack_frequency_config(Some(ack_frequency))
        .congestion_controller_factory(Arc::new(LossTolerantCubicFactory))
        .max_idle_timeout(Some(liveness::IDLE_TIMEOUT.try_into().expect("the idle timeout fits in 62 bits")))
        .max_concurrent_bidi_streams(status_query::MAX_CONCURRENT_QUERIES.into())
        .max_concurrent_uni_streams(MAX_STREAMS.into())
        .send_fairness(false)
        .send_window(MAX_QUEUED_BYTES as u64)
        .receive_window(RECEIVE_WINDOW_BYTES.into())
        .datagram_receive_buffer_size(Some(payload_bytes.into()));
    Arc::new(config)
}

#[cfg(test)]
mod tests {
    use pallas_wire::identity::{Access, Role};

    use super::*;
    use crate::Refusal;
    use crate::fleet::FleetDirectory;

    /// The site, role and protocol versions of one side of a handshake.
    type Side = (&'static str, Role, RangeInclusive<u16>);

    /// Returns the server's refusal, without the checks that the endpoints make before a handshake.
    async fn run_handshake(server: Side, client: Side) -> Option<Refusal> {
        let directory = tempfile::tempdir().unwrap();
        let fleet = FleetDirectory::create(directory.path()).unwrap();
        let _sites = ["north", "south"].map(|name| fleet.create_site(name).unwrap());
        let issue_credential = |side: &Side| fleet.issue_credential(side.0, side.1, "node", Access::default()).unwrap();
        let address = ([127, 0, 0, 1], 0).into();
        let server_config = build_server_config(&issue_credential(&server), server.2, true);
        let client_config = build_client_config(&issue_credential(&client), client.2, true);
        let server = quinn::Endpoint::server(server_config, address).unwrap();
        let client = quinn::Endpoint::client(address).unwrap();
        let connecting = client.connect_with(client_config, server.local_addr().unwrap(), "pallas").unwrap();
        let (result, _client_result) = tokio::join!(async { server.accept().await.unwrap().await }, connecting);
        result.err().map(|error| Refusal::from_connection_error(&error).unwrap())
    }

    #[tokio::test]
    async fn handshake_requires_a_server_and_a_device_of_one_site() {
        let (server, device) = (("north", Role::Server, 1..=1), ("north", Role::Device, 1..=1));
        assert_eq!(run_handshake(server.clone(), device.clone()).await, None);
        assert_eq!(run_handshake(device.clone(), device).await, Some(Refusal::Authentication));
        let clients = [("south", Role::Device), ("north", Role::Invitation), ("north", Role::Administrator)];
        for (site, role) in clients {
            assert_eq!(run_handshake(server.clone(), (site, role, 1..=1)).await, Some(Refusal::Authentication));
        }
    }

    #[tokio::test]
    async fn handshake_requires_a_common_protocol_version() {
        let server = ("north", Role::Server, 2..=3);
        assert_eq!(run_handshake(server.clone(), ("north", Role::Device, 1..=2)).await, None);
        assert_eq!(run_handshake(server, ("north", Role::Device, 4..=4)).await, Some(Refusal::NoCommonVersion));
    }
}

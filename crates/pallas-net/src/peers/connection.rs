//! One connection between two devices: a stream of length-prefixed messages in each direction.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pallas_wire::ids::ConnectionId;
use pallas_wire::relay::MAX_PEER_MESSAGE_BYTES;
use quinn::{AckFrequencyConfig, TransportConfig};
use tokio::io::AsyncReadExt;
use tokio::sync::mpsc;

use super::PeerEvent;
use crate::Credential;
use crate::transport::quic;

/// Only the side that has dialled sends keep-alives.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);
const IDLE_TIMEOUT: Duration = Duration::from_secs(35);
/// A round trip crosses the cell four times.
const INITIAL_RTT: Duration = Duration::from_millis(150);
/// One acknowledgement covers a message of typical size.
const ACK_ELICITING_THRESHOLD: u32 = 40;
/// Limits what one connection queues at the access point.
const WINDOW_BYTES: u32 = 64 << 10;
/// Datagrams only test a connection, and are never read.
const DATAGRAM_BUFFER_BYTES: usize = 256;

pub fn build_configs(credential: &Credential) -> (quinn::ClientConfig, quinn::ServerConfig) {
    let (mut client, mut server) = quic::build_peer_configs(credential);
    client.transport_config(build_transport_config(Some(KEEP_ALIVE_INTERVAL)));
    server.transport_config(build_transport_config(None));
    (client, server)
}

fn build_transport_config(keep_alive_interval: Option<Duration>) -> Arc<TransportConfig> {
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency.ack_eliciting_threshold(ACK_ELICITING_THRESHOLD.into());
    let mut config = TransportConfig::default();
    config
        .initial_rtt(INITIAL_RTT)
        .mtu_discovery_config(None)
        .ack_frequency_config(Some(ack_frequency))
        .keep_alive_interval(keep_alive_interval)
        .max_idle_timeout(Some(IDLE_TIMEOUT.try_into().expect("the idle timeout fits in 62 bits")))
        .max_concurrent_bidi_streams(0_u8.into())
        .max_concurrent_uni_streams(1_u8.into())
        .stream_receive_window(WINDOW_BYTES.into())
        .datagram_receive_buffer_size(Some(DATAGRAM_BUFFER_BYTES));
    Arc::new(config)
}

/// Returns when the connection fails, or `outgoing` is closed.
pub async fn exchange_messages(
    id: ConnectionId,
    connection: &quinn::Connection,
    mut outgoing: mpsc::UnboundedReceiver<Bytes>,
    events: &mpsc::Sender<PeerEvent>,
) {
    let send_messages = async {
        let mut stream = connection.open_uni().await.ok()?;
        while let Some(bytes) = outgoing.recv().await {
            let prefix = Bytes::copy_from_slice(&(bytes.len() as u32).to_be_bytes());
            stream.write_all_chunks(&mut [prefix, bytes]).await.ok()?;
        }
        Some(())
    };
    let receive_messages = async {
        let mut stream = connection.accept_uni().await.ok()?;
        while let Ok(length) = stream.read_u32().await
            && length as usize <= MAX_PEER_MESSAGE_BYTES
        {
            let mut bytes = vec![0; length as usize];
            stream.read_exact(&mut bytes).await.ok()?;
            events.send(PeerEvent::Message { id, bytes: bytes.into() }).await.ok()?;
        }
        Some(())
    };
    tokio::select! {
        _ = send_messages => {}
        _ = receive_messages => {}
    }
}

//! The traffic counters of an endpoint.

use super::Refusal;

/// Totals since the start of an endpoint.
#[derive(Clone, Debug, Default)]
pub struct NetworkStatistics {
    pub established_connections: u64,
    pub refused_handshakes: u64,
    pub rate_limited_handshakes: u64,
    pub sent_message_bytes: u64,
    /// Packets of established connections, counted at each liveness check.
    pub sent_packets: u64,
    pub received_packets: u64,
    pub received_message_bytes: u64,
    /// The newest refusal since the last established connection.
    pub last_refusal: Option<Refusal>,
}

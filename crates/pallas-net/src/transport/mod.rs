//! Authenticated QUIC connections that carry byte messages.

mod congestion;
mod connection;
mod dispersion;
mod duplicate_filter;
mod endpoint;
mod exchange;
mod liveness;
mod queue_monitor;
pub mod quic;
mod refusal;
mod status_query;
mod tls;

use std::net::SocketAddr;
use std::ops::RangeInclusive;

pub use endpoint::{ConnectionTable, Endpoint, Event, NetworkStatistics};
pub use exchange::{Router, ServiceTime};
pub use queue_monitor::QueueMonitor;
pub use refusal::Refusal;
pub use status_query::StatusQuery;

/// The protocol versions that this build speaks. A handshake selects the highest one that both peers support.
pub const PROTOCOL_VERSIONS: RangeInclusive<u16> = 2..=2;

/// Why an endpoint could not start.
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    #[error("cannot listen on UDP address {address}: {cause}; choose another address or stop the process that uses it")]
    Bind { address: SocketAddr, cause: std::io::Error },
}

//! Authenticated QUIC connections that carry byte messages.

mod burst;
mod congestion;
mod connection;
pub mod dial_slots;
mod dispersion;
mod endpoint;
mod exchange;
mod gate;
mod link_state;
mod liveness;
mod peer_clock;
mod queue_monitor;
pub mod quic;
mod rate_probe;
mod refusal;
mod router;
mod service_time;
pub mod shared_socket;
mod slot;
mod slot_calendar;
mod statistics;
mod status_query;
mod tls;

use std::net::SocketAddr;

pub use self::statistics::NetworkStatistics;
pub use endpoint::{ConnectionTable, Endpoint, Event};
pub use link_state::LinkState;
pub use liveness::BEACON_TIMEOUT;
pub use queue_monitor::QueueMonitor;
pub use refusal::Refusal;
pub use slot::SlotRequest;
pub use status_query::StatusQuery;

/// Why an endpoint could not start.
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    #[error("cannot listen on UDP address {address}: {cause}; choose another address or stop the process that uses it")]
    Bind { address: SocketAddr, cause: std::io::Error },
}

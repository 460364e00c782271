//! How devices find servers (rule S1).
//!
//! A device dials only an address from which it has just received a beacon. Servers broadcast beacons, and send one
//! in reply to a probe. Devices probe configured, last known, DNS-SD and broadcast addresses; a probe of a dead
//! address costs a hundredth of the bytes of an unanswered QUIC handshake. Nothing here is authenticated, so nothing here can close a
//! connection.

pub mod admission;
pub mod announcer;
pub mod device_socket;
pub mod dial_schedule;
pub mod dns_sd;
pub mod socket;
pub mod subnet;

/// The UDP port on which a server listens unless configured otherwise.
pub const DEFAULT_SERVER_PORT: u16 = 7420;
/// The UDP port to which servers broadcast beacons.
pub const BEACON_PORT: u16 = 7421;

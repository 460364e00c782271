//! QUIC transport, credentials and discovery.
//!
//! [`start_server`] and [`start_device`] each return an [`Endpoint`], which sends byte messages, and a channel of
//! [`Event`]s. The crate knows no protocol message.

mod credential;
mod data_directory;
mod device;
mod discovery;
mod discovery_packet;
pub mod document;
pub mod files;
pub mod fleet;
mod incompatible_servers;
pub mod issued;
mod peers;
pub mod rate_limit;
mod server;
mod transport;

use std::ops::RangeInclusive;

pub use self::discovery::announcer::ServerNetworkOptions;
pub use credential::{Credential, CredentialError, validate_name};
pub use data_directory::{DataDirectory, DataDirectoryError};
pub use device::{DeviceNetworkOptions, Discovery, start_device, start_device_on_socket};
pub use discovery::device_socket::{ReplaceableSocket, SocketError};
pub use discovery::{BEACON_PORT, DEFAULT_SERVER_PORT};
pub use peers::{DEFAULT_PEER_PORT, PeerEndpoint, PeerEvent, PeerOptions};
pub use server::{start_server, start_server_on_socket};
pub use transport::{Endpoint, Event, NetworkError, NetworkStatistics, Refusal, StatusQuery};

/// The protocol versions that this build speaks. A handshake selects the highest one that both peers support.
pub const PROTOCOL_VERSIONS: RangeInclusive<u16> = 2..=2;

//! QUIC transport, credentials and discovery.
//!
//! [`start_server`] and [`start_device`] each return an [`Endpoint`], which sends byte messages, and a channel of
//! [`Event`]s. The crate knows no protocol message.

mod credential;
mod data_directory;
mod device;
mod discovery;
pub mod document;
pub mod files;
pub mod fleet;
pub mod rate_limit;
mod server;
mod transport;

pub use credential::{Credential, CredentialError, validate_name};
pub use data_directory::{DataDirectory, DataDirectoryError};
pub use device::{DeviceNetworkOptions, Discovery, start_device};
pub use discovery::device_socket::SocketError;
pub use discovery::{BEACON_PORT, DEFAULT_SERVER_PORT};
pub use server::{ServerNetworkOptions, start_server};
pub use transport::{Endpoint, Event, NetworkError, NetworkStatistics, PROTOCOL_VERSIONS, Refusal, StatusQuery};

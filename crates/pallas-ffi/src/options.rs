//! How to open a device.

use std::net::SocketAddr;

use pallas_device::{Credential, DataKey};

use crate::error::{PallasError, Result};

#[derive(uniffi::Record)]
pub struct DeviceOptions {
    /// A file with a device credential or an invitation.
    credential_path: String,
    data_directory: String,
    /// The limit on the size of `data_directory`. The default is 128 MB.
    #[uniffi(default = None)]
    storage_cap_bytes: Option<u64>,
    /// 32 random bytes from the host's keystore, without which the outbox and the cache cannot be read.
    #[uniffi(default = None)]
    encryption_key: Option<Vec<u8>>,
    /// Whether to use DNS-SD and broadcast beacons.
    #[uniffi(default = true)]
    multicast: bool,
    /// `IP:PORT` addresses at which a server may appear.
    #[uniffi(default = [])]
    probe_addresses: Vec<String>,
    /// `IP:PORT` addresses of other devices, which keep copies of unsaved writes. Their port is usually 7422.
    #[uniffi(default = [])]
    peer_addresses: Vec<String>,
}

impl TryFrom<DeviceOptions> for pallas_device::DeviceOptions {
    type Error = PallasError;

    fn try_from(source: DeviceOptions) -> Result<Self> {
        let credential = Credential::load_any_role(source.credential_path.as_ref());
        let mut options = Self::new(credential.map_err(PallasError::from_open_failure)?, source.data_directory);
        options.storage_cap_bytes = source.storage_cap_bytes.unwrap_or(options.storage_cap_bytes);
        options.encryption_key = source.encryption_key.as_deref().map(parse_key).transpose()?;
        options.network.multicast = source.multicast;
        options.network.probe_addresses = parse_addresses("probe", &source.probe_addresses)?;
        options.network.peers.addresses = parse_addresses("peer", &source.peer_addresses)?;
        Ok(options)
    }
}

fn parse_key(bytes: &[u8]) -> Result<DataKey> {
    let key = bytes.try_into().map(DataKey);
    key.map_err(|_| PallasError::Open(format!("encryption_key has {} bytes; supply 32 random bytes", bytes.len())))
}

fn parse_addresses(kind: &str, texts: &[String]) -> Result<Vec<SocketAddr>> {
    let report_error = |text| PallasError::Open(format!("{kind} address {text:?} is invalid; use IP:PORT"));
    texts.iter().map(|text| text.parse().map_err(|_| report_error(text))).collect()
}

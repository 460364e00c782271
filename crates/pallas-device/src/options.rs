//! How to open a device.

use std::path::PathBuf;

use pallas_codec::cipher::DataKey;
use pallas_device_core::storage::StorageError;
use pallas_net::files::FileError;
use pallas_net::{Credential, CredentialError, DataDirectory, DataDirectoryError, DeviceNetworkOptions, NetworkError};
use pallas_wire::identity::Role;

pub const DEFAULT_STORAGE_CAP_BYTES: u64 = 128_000_000;
pub const MIN_STORAGE_CAP_BYTES: u64 = 1_000_000;

const DIRECTORY_FORMAT_VERSION: u32 = 2;
/// Two copies, because an invitation cannot be used again, so the outbox would be stranded without this key.
const CREDENTIAL_FILES: [&str; 2] = ["credential", "credential-copy"];

#[derive(Clone, Debug)]
pub struct DeviceOptions {
    /// A device credential, or an invitation. An invitation becomes a credential with a new key in `data_directory`.
    pub credential: Credential,
    pub data_directory: PathBuf,
    /// The limit on the total size of the files in `data_directory`.
    pub storage_cap_bytes: u64,
    /// A secret from the host's keystore, without which the outbox and the cache cannot be read.
    /// Required on Android and iOS.
    pub encryption_key: Option<DataKey>,
    pub network: DeviceNetworkOptions,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Credential(#[from] CredentialError),
    #[error(transparent)]
    DataDirectory(#[from] DataDirectoryError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the storage cap is {0} bytes; use at least {MIN_STORAGE_CAP_BYTES}")]
    StorageCapTooSmall(u64),
    #[error("the data directory is encrypted under another key; supply the key that it was last opened with")]
    WrongEncryptionKey,
    #[error("encryption_key is required on Android and iOS; supply 32 random bytes that the host's keystore protects")]
    MissingEncryptionKey,
    #[error("cannot start the device's storage thread: {0}")]
    Thread(std::io::Error),
}

impl DeviceOptions {
    pub fn new(credential: Credential, data_directory: impl Into<PathBuf>) -> Self {
        Self {
            credential,
            data_directory: data_directory.into(),
            storage_cap_bytes: DEFAULT_STORAGE_CAP_BYTES,
            encryption_key: None,
            network: DeviceNetworkOptions::default(),
        }
    }

    /// Locks the data directory, and replaces an invitation with the device's own credential.
    pub(crate) fn open_directory(&mut self) -> Result<DataDirectory, OpenError> {
        if self.storage_cap_bytes < MIN_STORAGE_CAP_BYTES {
            return Err(OpenError::StorageCapTooSmall(self.storage_cap_bytes));
        }
        if cfg!(any(target_os = "android", target_os = "ios")) && self.encryption_key.is_none() {
            return Err(OpenError::MissingEncryptionKey);
        }
        let is_invitation = self.credential.role() == Role::Invitation;
        if is_invitation {
            self.credential = self.credential.accept_invitation()?;
        }
        self.credential.require_role(Role::Device)?;
        let directory = DataDirectory::open(&self.data_directory, &self.credential, DIRECTORY_FORMAT_VERSION)?;
        if is_invitation {
            self.credential = load_or_save_credential(&directory, self.credential.clone())?;
        }
        Ok(directory)
    }
}

/// Returns the stored credential if it stems from the same invitation as `new_credential`, and restores both copies.
fn load_or_save_credential(directory: &DataDirectory, new_credential: Credential) -> Result<Credential, OpenError> {
    let paths = CREDENTIAL_FILES.map(|name| directory.join(name));
    let load_copy = |path: &PathBuf| path.try_exists().unwrap_or(true).then(|| Credential::load(path, Role::Device));
    let copies = match paths.each_ref().map(load_copy) {
        [Some(Err(error)), None | Some(Err(_))] | [None, Some(Err(error))] => return Err(error.into()),
        copies => copies.map(|copy| copy?.ok()),
    };
    let stored = copies.iter().flatten().find(|copy| copy.peer().invitation == new_credential.peer().invitation);
    let credential = stored.cloned().unwrap_or(new_credential);
    for (path, copy) in paths.iter().zip(&copies) {
        if copy.as_ref().is_none_or(|copy| copy.peer().key != credential.peer().key) {
            match credential.save(path) {
                Err(error) if stored.is_some() => tracing::warn!(%error, "the credential has only one copy"),
                result => result?,
            }
        }
    }
    Ok(credential)
}

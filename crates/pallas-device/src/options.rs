//! How to open a device.

use std::path::PathBuf;

use pallas_codec::cipher::DataKey;
use pallas_codec::signing::SigningKey;
use pallas_device_core::storage::StorageError;
use pallas_net::files::FileError;
use pallas_net::{Credential, CredentialError, DataDirectory, DataDirectoryError, DeviceNetworkOptions, NetworkError};
use pallas_wire::identity::Role;

use crate::credential_files::{find_original_credential, load_or_save_credential};

pub const DEFAULT_STORAGE_CAP_BYTES: u64 = 128_000_000;
pub const MIN_STORAGE_CAP_BYTES: u64 = 1_000_000;

const DIRECTORY_FORMAT_VERSION: u32 = 2;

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

    /// Locks the data directory, and replaces an invitation with the device's own credential. Also returns the
    /// key that the directory had before 0.4 first replaced its credential.
    pub(crate) fn open_directory(&mut self) -> Result<(DataDirectory, Option<SigningKey>), OpenError> {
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
        let previous_key = find_original_credential(&directory).map(|credential| credential.signing_key().clone());
        if is_invitation {
            self.credential = load_or_save_credential(&directory, self.credential.clone())?;
        }
        Ok((directory, previous_key))
    }
}

#[cfg(test)]
mod tests {
    use pallas_net::fleet::FleetDirectory;
    use pallas_wire::identity::Access;

    use super::*;

    #[test]
    fn the_previous_key_outlasts_a_start_that_replaces_the_credential_and_commits_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let fleet = FleetDirectory::create(&directory.path().join("fleet")).unwrap();
        fleet.create_site("north").unwrap();
        let administrator = fleet.issue_credential("north", Role::Administrator, "admin", Access::default()).unwrap();
        let [first, second, third] =
            [(); 3].map(|()| administrator.create_invitation("phone", Access::default()).unwrap());
        let open_directory = |invitation: &Credential| {
            let mut options = DeviceOptions::new(invitation.clone(), directory.path().join("phone"));
            let previous_key = options.open_directory().unwrap().1.map(|key| key.public_key());
            (options.credential.peer().key, previous_key)
        };
        let (member_key, _) = open_directory(&first);

        for invitation in [&second, &second, &third, &third] {
            assert_eq!(open_directory(invitation).1, Some(member_key));
        }
    }
}

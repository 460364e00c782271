//! The file in which a site's first server keeps the mark of `site init`, and then the genesis value (rule I3).

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Result;
use pallas_codec::keyring::Keyring;
use pallas_codec::versioned::Format;
use pallas_net::files::{FileError, replace_file};
use pallas_server_core::GenesisState;
use pallas_wire::genesis::Genesis;

const FORMAT: Format = Format::new("the genesis file", 1);
const ENCRYPTION_DOMAIN: &str = "pallas genesis file";
const FILE_NAME: &str = "genesis";

/// Returns whether `site init` has run on the data directory `directory`.
pub(crate) fn is_first_server(directory: &Path) -> bool {
    directory.join(FILE_NAME).exists()
}

pub(super) struct GenesisFile {
    path: PathBuf,
    keyring: Keyring,
}

impl GenesisFile {
    pub fn new(directory: &Path, keyring: Keyring) -> Self {
        Self { path: directory.join(FILE_NAME), keyring }
    }

    /// A damaged or unreadable file reads as absent, so the server learns the genesis value from the devices, as a spare does.
    pub fn load(&self) -> Result<GenesisState> {
        let ciphertext = match std::fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(GenesisState::Absent),
            result => result.unwrap_or_default(),
        };
        let Ok(encoded) = self.keyring.decrypt(ENCRYPTION_DOMAIN, &ciphertext) else {
            tracing::warn!(path = %self.path.display(), "ignoring a damaged genesis file");
            return Ok(GenesisState::Absent);
        };
        Ok(FORMAT.decode::<Option<Genesis>>(&encoded)?.map_or(GenesisState::Pending, GenesisState::Stored))
    }

    /// Durably stores `genesis`. `None` is the mark of `site init`.
    pub fn store(&self, genesis: Option<&Genesis>) -> Result<(), FileError> {
        replace_file(&self.path, &self.keyring.encrypt(ENCRYPTION_DOMAIN, &FORMAT.encode(&genesis)))
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::cipher::DataKey;

    use super::*;

    #[test]
    fn only_an_intact_mark_allows_a_new_history() {
        let directory = tempfile::tempdir().unwrap();
        let file = GenesisFile::new(directory.path(), Keyring::new(DataKey([7; 32])));
        assert_eq!(file.load().unwrap(), GenesisState::Absent);

        file.store(None).unwrap();
        assert_eq!(file.load().unwrap(), GenesisState::Pending);

        let mut contents = std::fs::read(&file.path).unwrap();
        *contents.last_mut().unwrap() ^= 1;
        std::fs::write(&file.path, contents).unwrap();
        assert_eq!(file.load().unwrap(), GenesisState::Absent);
    }
}

//! The configuration of a [`Server`](crate::Server).

use pallas_codec::keyring::Keyring;
use pallas_codec::signing::SigningKey;
use pallas_wire::genesis::Genesis;
use pallas_wire::identity::Site;

use crate::archive::ArchiveConfig;

#[derive(Clone, Debug)]
pub struct ServerConfig {
    pub site: Site,
    pub signing_key: SigningKey,
    pub keyring: Keyring,
    pub genesis: GenesisState,
    pub archive: ArchiveConfig,
    /// The source of the candidate id and of all random choices. It must differ at every start (rule S3).
    pub random_seed: [u8; 32],
}

/// What the server's disk says about the start of the site's history (rule I3).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum GenesisState {
    /// Any server but the site's first. It waits until a device shows it a history.
    #[default]
    Absent,
    /// `site init` has marked the data directory, and the genesis value is not yet written.
    Pending,
    Stored(Genesis),
}

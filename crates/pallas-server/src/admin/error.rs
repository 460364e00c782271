//! The failures of an admin request. The server sends them to the client as they are.

use std::path::PathBuf;

use pallas_server_core::{AdministrationError, ServerState, archive};
use serde::{Deserialize, Serialize};

use crate::copy::CopyError;
use crate::handle::ServerStopped;
use crate::store::StoreError;

pub(super) type Result<T> = std::result::Result<T, AdminError>;

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum AdminError {
    #[error(
        "cannot reach a server through data directory {}; start `pallas serve` on it, and run this command as the same \
         user: {cause}", data_directory.display()
    )]
    Unreachable { data_directory: PathBuf, cause: String },
    #[error(
        "the server closed the connection: it has stopped, or its release is not this program's, {}; repeat the command \
         once that release is running, or use the server's own program: {cause}", env!("CARGO_PKG_VERSION")
    )]
    Disconnected { cause: String },
    #[error(transparent)]
    Stopped(#[from] ServerStopped),
    #[error(
        "the server's state is {}; repeat the command once `pallas status` shows that it is serving",
        format_state(*.0)
    )]
    NotServing(ServerState),
    #[error("the server began a new epoch; repeat the command")]
    EpochChanged,
    #[error("collection name {0:?} is reserved")]
    ReservedCollection(String),
    #[error(
        "the server blocks the key, but too few devices are online to make that survive a restart; repeat the command \
         when the server is serving"
    )]
    RevocationTimeout,
    #[error("too few voters are online to store the format level; bring more devices online, and repeat the command")]
    FormatLevelTimeout,
    #[error(
        "the site has not stored the rekey order yet; bring more devices online, and repeat the command on the server that \
         is serving"
    )]
    RekeyTimeout,
    #[error("the erasure is not signed by the fleet key or by an unrevoked administrator of this site")]
    UnauthorizedErasure,
    #[error(transparent)]
    Refused(#[from] AdministrationError),
    #[error(transparent)]
    Archive(#[from] archive::AdminError),
    /// The server's disk or record store failed.
    #[error("{0}")]
    Storage(String),
    #[error("the administrator's role may not write collection {0:?}, so it may not erase its records")]
    ErasureOutsideRole(String),
    #[error("another adoption is running; repeat the command when it has finished")]
    AdoptionInProgress,
    #[error("a salvage is in progress; repeat the command when `pallas check` no longer reports it")]
    SalvageInProgress,
    #[error(
        "an export cannot be imported while the writes from before a forced recovery can still be salvaged, because both \
         could apply them; bring back the devices that still exist, run `pallas restore close`, and repeat the import"
    )]
    OpenBranch,
    #[error("the restore policy is not stored yet; see `pallas status` for the cause, and repeat the command")]
    RestorePolicyTimeout,
}

fn format_state(state: ServerState) -> String {
    serde_json::json!(state).to_string()
}

impl From<StoreError> for AdminError {
    fn from(error: StoreError) -> Self {
        Self::Storage(error.to_string())
    }
}

impl From<CopyError> for AdminError {
    fn from(error: CopyError) -> Self {
        Self::Storage(error.to_string())
    }
}

//! The credentials that a device has made from invitations. An invitation admits only one key, so none is discarded.

use std::path::PathBuf;

use pallas_net::{Credential, DataDirectory};
use pallas_wire::identity::Role;

use crate::options::OpenError;

/// Two copies, because the outbox would be stranded without this key.
const CURRENT_FILES: [&str; 2] = ["credential", "credential-copy"];

/// Returns the credential of the last invitation that `directory` was opened with.
pub fn find_current_credential(directory: &DataDirectory) -> Option<Credential> {
    CURRENT_FILES.iter().find_map(|name| Credential::load(&directory.join(name), Role::Device).ok())
}

/// Returns the stored credential that stems from the same invitation as `new_credential`, or else `new_credential`.
/// Both copies then hold the result.
pub fn load_or_save_credential(directory: &DataDirectory, new_credential: Credential) -> Result<Credential, OpenError> {
    let paths = CURRENT_FILES.map(|name| directory.join(name));
    let load_copy = |path: &PathBuf| path.try_exists().unwrap_or(true).then(|| Credential::load(path, Role::Device));
    let copies = match paths.each_ref().map(load_copy) {
        [Some(Err(error)), None | Some(Err(_))] | [None, Some(Err(error))] => return Err(error.into()),
        copies => copies.map(|copy| copy?.ok()),
    };
    let stored = copies.iter().flatten().find(|copy| copy.peer().invitation == new_credential.peer().invitation);
    let credential = match stored {
        Some(stored) => stored.clone(),
        None => load_copy(&get_archive_path(directory, &new_credential)).transpose()?.unwrap_or(new_credential),
    };
    for replaced in copies.iter().flatten().filter(|copy| copy.peer().invitation != credential.peer().invitation) {
        replaced.save(&get_archive_path(directory, replaced))?;
    }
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

/// Returns the file that keeps `credential` while another invitation is in use.
fn get_archive_path(directory: &DataDirectory, credential: &Credential) -> PathBuf {
    let peer = credential.peer();
    directory.join(format!("credential-{}", peer.invitation.unwrap_or(peer.key)))
}

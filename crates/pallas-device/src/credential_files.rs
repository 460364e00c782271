//! The credentials that a device has made from invitations. An invitation admits only one key, so none is discarded.

use std::path::PathBuf;

use pallas_net::{Credential, DataDirectory};
use pallas_wire::identity::Role;

use crate::options::OpenError;

/// Two copies, because the outbox would be stranded without this key.
const CURRENT_FILES: [&str; 2] = ["credential", "credential-copy"];

/// The first credential that was replaced. A store of an earlier release takes its member key from it, and may fail to
/// commit that key in the start that replaces the credential.
const ORIGINAL_FILE: &str = "credential-original";

/// Returns the first credential that was replaced in `directory`, or else that of its last invitation.
pub fn find_original_credential(directory: &DataDirectory) -> Option<Credential> {
    let mut names = [ORIGINAL_FILE].into_iter().chain(CURRENT_FILES);
    names.find_map(|name| Credential::load(&directory.join(name), Role::Device).ok())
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
        if !directory.join(ORIGINAL_FILE).exists() {
            replaced.save(&directory.join(ORIGINAL_FILE))?;
        }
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

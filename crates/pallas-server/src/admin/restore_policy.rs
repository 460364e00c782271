//! The admin request of `pallas site set restore-policy` (rule S11).

use pallas_wire::status::archive::RestorePolicy;

use super::AdminClient;
use super::error::{AdminError, Result};
use super::message::AdminRequest;
use crate::archive::ArchiveExecutor;
use crate::handle::ServerHandle;

impl AdminClient {
    /// Returns once the committed manifest has `policy`.
    pub fn set_restore_policy(&mut self, policy: RestorePolicy) -> Result<()> {
        self.send_request(&AdminRequest::SetRestorePolicy(policy))
    }
}

pub(super) fn set_restore_policy(
    archive: &ArchiveExecutor,
    handle: &ServerHandle,
    runtime: &tokio::runtime::Handle,
    policy: RestorePolicy,
) -> Result<()> {
    archive.publish_restore_policy(policy)?;
    if !runtime.block_on(handle.wait_for_commit(|status| status.archive.restore_policy == Some(policy)))? {
        return Err(AdminError::RestorePolicyTimeout);
    }
    tracing::info!(%policy, "set the restore policy");
    Ok(())
}

//! The admin request of `pallas site upgrade` (rule U2).

use super::AdminClient;
use super::error::{AdminError, Result};
use super::message::AdminRequest;
use crate::handle::ServerHandle;

impl AdminClient {
    /// Raises the site's format level to the server's highest, and returns that once the register holds it.
    pub fn raise_format_level(&mut self) -> Result<u32> {
        self.send_request(&AdminRequest::RaiseFormatLevel)
    }
}

pub(super) async fn raise_format_level(handle: &ServerHandle) -> Result<u32> {
    let level = handle.call(|server, _| server.raise_format_level()).await??.0;
    if !handle.wait_for_commit(|status| status.releases.format_level >= level).await? {
        return Err(AdminError::FormatLevelTimeout);
    }
    tracing::info!(level, "raised the format level");
    Ok(level)
}

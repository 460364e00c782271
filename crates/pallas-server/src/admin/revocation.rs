//! The admin requests of `pallas revoke` (rule I4).

use pallas_server_core::archive::status::HolderStatus;
use pallas_wire::identity::Revocation;

use super::error::{AdminError, Result};
use crate::handle::ServerHandle;

/// Ignores letter case, unless a device has exactly this `name`. The key of a device stands for its name.
pub(super) async fn find_devices(handle: &ServerHandle, name: &str) -> Result<Vec<HolderStatus>> {
    let revoked_keys = handle.get_status().await?.revoked_keys;
    let mut devices = handle.call(|server, _| server.list_holders()).await?;
    let name = devices.iter().find(|device| device.key == name).map_or(name, |device| &device.name).to_owned();
    devices.retain(|device| device.name.to_lowercase() == name.to_lowercase());
    if devices.iter().any(|device| device.name == name) {
        devices.retain(|device| device.name == name);
    }
    let (revoked, unrevoked): (Vec<_>, Vec<_>) =
        devices.into_iter().partition(|device| revoked_keys.contains(&device.key));
    Ok(if unrevoked.is_empty() { revoked } else { unrevoked })
}

pub(super) async fn revoke_key(handle: &ServerHandle, revocation: Revocation) -> Result<()> {
    let key = revocation.key.to_string();
    handle.call(move |server, _| server.revoke_key(revocation)).await??;
    if !handle.wait_for_commit(|status| status.revoked_keys.contains(&key)).await? {
        return Err(AdminError::RevocationTimeout);
    }
    tracing::info!(key, "revoked a key");
    Ok(())
}

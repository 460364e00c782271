//! The admin request of `pallas site rekey` (rule K3).

use pallas_codec::rekey::RekeyOrder;
use pallas_wire::status::keys::KeyStatus;

use super::AdminClient;
use super::error::{AdminError, Result};
use super::message::AdminRequest;
use crate::handle::ServerHandle;

impl AdminClient {
    /// Returns once the register holds the key of `order`.
    pub fn apply_rekey_order(&mut self, order: RekeyOrder) -> Result<KeyStatus> {
        self.send_request(&AdminRequest::ApplyRekeyOrder(order))
    }
}

pub(super) async fn apply_rekey_order(handle: &ServerHandle, order: RekeyOrder) -> Result<KeyStatus> {
    let key_id = order.key_id();
    handle.call(move |server, _| server.apply_rekey_order(order)).await??;
    if !handle.wait_until(move |server, _| server.has_committed_key(key_id)).await? {
        return Err(AdminError::RekeyTimeout);
    }
    tracing::info!(%key_id, "committed a rekey order");
    Ok(handle.get_status().await?.keys)
}

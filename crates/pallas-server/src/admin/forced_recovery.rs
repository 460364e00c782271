//! The admin requests of a forced recovery.

use pallas_server_core::ServerStatus;
use pallas_server_core::local_copy::LocalValue;
use pallas_wire::forced_recovery::{OrderWithRevocations, RecoveryRequest};

use super::AdminClient;
use super::error::Result;
use super::message::AdminRequest;
use crate::handle::ServerHandle;

impl AdminClient {
    pub fn get_status(&mut self) -> Result<ServerStatus> {
        self.send_request(&AdminRequest::GetStatus)
    }

    /// Returns a request to give up what the blocked server is waiting for.
    pub fn create_recovery_request(&mut self) -> Result<RecoveryRequest> {
        self.send_request(&AdminRequest::CreateRecoveryRequest)
    }

    /// Returns once the server has accepted `order`, which is before it serves.
    pub fn force_recovery(&mut self, order: OrderWithRevocations) -> Result<()> {
        self.send_request(&AdminRequest::ForceRecovery(Box::new(order)))
    }
}

/// `local_values` may come from a seed directory that was plugged in after the server's start.
pub(super) async fn create_request(handle: &ServerHandle, local_values: Vec<LocalValue>) -> Result<RecoveryRequest> {
    let request = handle.call(|server, _| {
        local_values.into_iter().for_each(|local| server.add_local_value(local));
        server.create_recovery_request()
    });
    Ok(request.await??)
}

pub(super) async fn apply_order(handle: &ServerHandle, order: OrderWithRevocations) -> Result<()> {
    Ok(handle.call(move |server, _| server.force_recovery(order)).await??)
}

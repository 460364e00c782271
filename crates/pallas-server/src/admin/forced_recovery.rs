//! The admin requests of a forced recovery.

use std::time::{Duration, Instant};

use pallas_server_core::{ServerState, ServerStatus};
use pallas_wire::forced_recovery::{OrderWithRevocations, RecoveryRequest};

use super::AdminClient;
use super::error::{AdminError, Result};
use super::message::AdminRequest;
use crate::copy::CopyWriter;
use crate::handle::ServerHandle;

/// How long a request waits for a device to send the base of a rollback.
const BASE_FETCH_TIMEOUT: Duration = Duration::from_secs(10);
const BASE_FETCH_INTERVAL: Duration = Duration::from_millis(500);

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

/// Blocks on the disks of `copy`, whose seed directory may have been plugged in after the server's start.
pub(super) async fn create_request(handle: &ServerHandle, copy: &CopyWriter) -> Result<RecoveryRequest> {
    if let Some(obstacle) = copy.seed_obstacle.lock().clone() {
        let advice = "repeat the command later, or restart the server without the seed to give up what only that has";
        return Err(AdminError::Storage(format!("the seed is not ready: {obstacle}; {advice}")));
    }
    let (local_values, seed_values) = (copy.list_local_values(), copy.list_seed_values());
    // Only a server with an epoch requests a rollback.
    let may_roll_back = handle.call(|server, _| server.get_state()).await? == ServerState::Restoring;
    let states = copy.verify_states(|_| may_roll_back);
    let addition = handle.call(move |server, _| {
        local_values.into_iter().for_each(|local| server.add_local_value(local));
        server.add_seed_values(seed_values);
        server.record_damaged_states(&states);
    });
    addition.await?;
    let deadline = Instant::now() + BASE_FETCH_TIMEOUT;
    loop {
        let request = handle.call(|server, _| server.create_recovery_request()).await??;
        let (may_fetch, base) = (request.is_rollback && Instant::now() < deadline, request.base);
        if !may_fetch || !handle.call(move |server, _| server.fetch_older_value(base)).await? {
            return Ok(request);
        }
        tokio::time::sleep(BASE_FETCH_INTERVAL).await;
    }
}

pub(super) async fn apply_order(handle: &ServerHandle, order: OrderWithRevocations) -> Result<()> {
    Ok(handle.call(move |server, _| server.force_recovery(order)).await??)
}

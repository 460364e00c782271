//! Blocking calls into the state machine, for the commands that need one serving epoch.

use std::thread;
use std::time::Duration;

use pallas_server_core::{Server, ServerState};
use pallas_wire::ids::Epoch;
use pallas_wire::time::Instant;
use pallas_wire::write::AdmittedWrite;

use super::error::{AdminError, Result};
use crate::handle::ServerHandle;
use crate::store::RecordStore;

const RECEIPT_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub(super) struct ServingServer {
    pub handle: ServerHandle,
    pub runtime: tokio::runtime::Handle,
}

impl ServingServer {
    /// Must be called within the server's runtime.
    pub fn new(handle: ServerHandle) -> Self {
        Self { handle, runtime: tokio::runtime::Handle::current() }
    }

    pub fn call<T: Send + 'static>(&self, function: impl FnOnce(&mut Server) -> T + Send + 'static) -> Result<T> {
        self.call_at(|server, _| function(server))
    }

    /// As [`Self::call`], with the time of the state machine.
    pub fn call_at<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Server, Instant) -> T + Send + 'static,
    ) -> Result<T> {
        Ok(self.runtime.block_on(self.handle.call(function))?)
    }

    pub fn get_serving_epoch(&self) -> Result<Epoch> {
        match self.call(|server| (server.get_state(), server.get_restored_epoch()))? {
            (ServerState::Serving, Some(epoch)) => Ok(epoch),
            (state, _) => Err(AdminError::NotServing(state)),
        }
    }

    pub fn require_epoch(&self, epoch: Epoch) -> Result<()> {
        if self.get_serving_epoch()? == epoch { Ok(()) } else { Err(AdminError::EpochChanged) }
    }

    /// Returns once `writes` are saved in `epoch`, and applied to `store`.
    pub fn log_writes(&self, store: &RecordStore, epoch: Epoch, writes: Vec<AdmittedWrite>) -> Result<()> {
        let write_ids = Vec::from_iter(writes.iter().map(|admitted| admitted.write.id));
        self.call(move |server| server.log_erasure(epoch, writes))?;
        while store.find_receipts(&write_ids)?.len() < write_ids.len() {
            self.require_epoch(epoch)?;
            thread::sleep(RECEIPT_POLL_INTERVAL);
        }
        Ok(())
    }
}

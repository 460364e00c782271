//! Reads of the saved state, for `pallas export` and `pallas import`.

use std::sync::Arc;

use anyhow::{Result, ensure};
use pallas_server_core::ServerState;
use tokio::runtime::Handle;

use crate::runtime::ServerHandle;
use crate::store::{RecordStore, StoreError};

#[derive(Clone)]
pub(super) struct StoreReader {
    store: Arc<RecordStore>,
    server: ServerHandle,
    runtime: Handle,
}

impl StoreReader {
    /// Must be called within the server's runtime.
    pub fn new(store: Arc<RecordStore>, server: ServerHandle) -> Self {
        Self { store, server, runtime: Handle::current() }
    }

    /// Fails unless the server serves one epoch throughout `read`. At other times the store may lack saved writes.
    pub fn read_while_serving<T>(&self, read: impl FnOnce(&RecordStore) -> Result<T, StoreError>) -> Result<T> {
        let epoch = self.get_serving_epoch()?;
        let output = read(&self.store)?;
        ensure!(self.get_serving_epoch()? == epoch, "the server began a new epoch; repeat the command");
        Ok(output)
    }

    fn get_serving_epoch(&self) -> Result<u64> {
        let status = self.runtime.block_on(self.server.get_status())?;
        ensure!(
            status.state == ServerState::Serving,
            "the server's state is {}; repeat the command once `pallas status` shows that it is serving",
            serde_json::json!(status.state)
        );
        Ok(status.epoch)
    }
}

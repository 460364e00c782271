//! Reads of the saved state, for `pallas export` and `pallas import`.

use std::path::PathBuf;
use std::sync::Arc;

use pallas_net::files::create_private_directory;
use pallas_server_core::ServerState;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use super::error::{AdminError, Result};
use crate::copy::{CopyError, CopyGap, CopyReader, CopyWriter};
use crate::handle::ServerHandle;
use crate::store::{RecordStore, StoreError};

/// What an export reads.
#[derive(Debug, Serialize, Deserialize)]
pub enum ExportSource {
    ServingServer,
    /// The server has no quorum, so another server may have saved later writes.
    LocalCopy {
        gaps: Vec<CopyGap>,
    },
}

#[derive(Clone)]
enum ReadMode {
    WhileServing,
    /// With or without a quorum.
    WithinEpoch(u64),
    FromCopy(Arc<CopyReader>),
}

/// Each connection has its own clone.
#[derive(Clone)]
pub(super) struct StoreReader {
    store: Arc<RecordStore>,
    copy: CopyWriter,
    scratch_directory: PathBuf,
    server: ServerHandle,
    runtime: Handle,
    mode: ReadMode,
}

impl StoreReader {
    /// Must be called within the server's runtime.
    pub fn new(store: Arc<RecordStore>, copy: CopyWriter, server: ServerHandle) -> Self {
        let scratch_directory = copy.data_directory.join("export");
        // It exists only if an earlier process has exported from its copy.
        let _ = std::fs::remove_dir_all(&scratch_directory);
        Self { store, copy, scratch_directory, server, runtime: Handle::current(), mode: ReadMode::WhileServing }
    }

    pub fn begin_export(&mut self) -> Result<ExportSource> {
        let (state, restored_epoch) = self.get_state()?;
        let mut gaps = Vec::new();
        self.mode = match restored_epoch {
            Some(epoch) => ReadMode::WithinEpoch(epoch),
            None => {
                let reader = match self.open_copy() {
                    Err(CopyError::NoHistory(_)) => return Err(AdminError::NotServing(state)),
                    result => result?,
                };
                gaps.clone_from(&reader.gaps);
                ReadMode::FromCopy(Arc::new(reader))
            }
        };
        Ok(if state == ServerState::Serving { ExportSource::ServingServer } else { ExportSource::LocalCopy { gaps } })
    }

    /// Fails unless the live store holds the log of one epoch throughout `read`. At other times it may lack saved writes.
    pub fn read_store<T>(&self, read: impl FnOnce(&RecordStore) -> std::result::Result<T, StoreError>) -> Result<T> {
        let epoch = match &self.mode {
            ReadMode::FromCopy(reader) => return Ok(read(&reader.store)?),
            ReadMode::WithinEpoch(epoch) => *epoch,
            ReadMode::WhileServing => match self.get_state()? {
                (ServerState::Serving, Some(epoch)) => epoch,
                (state, _) => return Err(AdminError::NotServing(state)),
            },
        };
        let result = read(&self.store);
        if self.get_state()?.1 == Some(epoch) { Ok(result?) } else { Err(AdminError::EpochChanged) }
    }

    fn open_copy(&self) -> std::result::Result<CopyReader, CopyError> {
        create_private_directory(&self.scratch_directory)?;
        let CopyWriter { data_directory, keyring, .. } = &self.copy;
        CopyReader::open(&self.copy.take_snapshot()?, data_directory, keyring, &self.scratch_directory)
    }

    fn get_state(&self) -> Result<(ServerState, Option<u64>)> {
        let state = self.server.call(|server, _| (server.get_state(), server.get_restored_epoch().map(u64::from)));
        Ok(self.runtime.block_on(state)?)
    }
}

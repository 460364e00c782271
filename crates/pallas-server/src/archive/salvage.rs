//! The workspace in which the segments of other branches are read.

use std::path::Path;
use std::sync::Arc;

use pallas_codec::keyring::Keyring;
use pallas_net::files::ignore_not_found;
use pallas_server_core::archive::worker::{WorkResult, run_work};
use pallas_server_core::archive::{Work, WorkError, WorkOutput};

use super::workspace::DiskWorkspace;
use crate::store::RecordStore;

/// Its stripe files outlast a restart, because the holders of one stripe may return on different days.
pub(super) struct SalvageWorkspace {
    data_directory: Arc<Path>,
    seed_directories: Vec<Arc<Path>>,
    workspace: Option<DiskWorkspace>,
}

impl SalvageWorkspace {
    pub fn new(data_directory: &Path, seed_directory: Option<&Path>) -> Self {
        let seed_directories = [data_directory].into_iter().chain(seed_directory).map(Arc::from).collect();
        Self { data_directory: data_directory.into(), seed_directories, workspace: None }
    }

    pub fn run_work(&mut self, keyring: &Keyring, work: Work) -> WorkResult {
        let directory = self.data_directory.join("salvage");
        let workspace = match (&work, &mut self.workspace) {
            (Work::DiscardScratch, slot) => {
                *slot = None;
                ignore_not_found(std::fs::remove_dir_all(directory)).map_err(WorkError::from_cause)?;
                return Ok(WorkOutput::Done);
            }
            (_, Some(workspace)) => workspace,
            (_, slot) => {
                let store = Arc::new(RecordStore::open(directory.join("records"), keyring)?);
                let workspace = DiskWorkspace::open(&directory, store).map_err(WorkError::from_cause)?;
                slot.insert(DiskWorkspace { seed_directories: self.seed_directories.clone(), ..workspace })
            }
        };
        run_work(workspace, keyring, work)
    }
}

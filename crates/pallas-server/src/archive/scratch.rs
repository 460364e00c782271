//! The workspace of a drill.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use pallas_codec::keyring::Keyring;
use pallas_net::files::ignore_not_found;
use pallas_server_core::archive::worker::{WorkResult, run_work};
use pallas_server_core::archive::{Work, WorkError, WorkOutput};

use super::workspace::DiskWorkspace;
use crate::store::{RecordStore, read_free_bytes};

/// The free space that a drill leaves for live writes and their seals.
const RESERVED_BYTES: u64 = 256_000_000;

pub(super) struct ScratchWorkspace {
    directory: PathBuf,
    live_store: Arc<RecordStore>,
    workspace: Option<DiskWorkspace>,
}

impl ScratchWorkspace {
    /// Deletes what an interrupted drill left in `directory`.
    pub fn new(directory: PathBuf, live_store: Arc<RecordStore>) -> io::Result<Self> {
        let mut scratch = Self { directory, live_store, workspace: None };
        scratch.discard_files()?;
        Ok(scratch)
    }

    pub fn run_work(&mut self, keyring: &Keyring, work: Work) -> WorkResult {
        if matches!(work, Work::ListStripes | Work::DiscardScratch) {
            self.discard_files().map_err(WorkError::from_cause)?;
        }
        match work {
            Work::DiscardScratch => {}
            Work::ListStripes => self.check_free_space(measure_directory(self.get_data_directory()))?,
            _ => self.check_free_space(0)?,
        }
        match (work, &mut self.workspace) {
            (Work::DiscardScratch, _) => Ok(WorkOutput::Done),
            (Work::ListStripes, slot) => {
                let store = Arc::new(RecordStore::open(self.directory.join("records"), keyring)?);
                let workspace = DiskWorkspace::open(&self.directory, store).map_err(WorkError::from_cause)?;
                run_work(slot.insert(workspace), keyring, Work::ListStripes)
            }
            (Work::CompareScratch, Some(workspace)) => compare_stores(&workspace.store, &self.live_store),
            (work, Some(workspace)) => run_work(workspace, keyring, work),
            (_, None) => Err(WorkError::from_cause("the drill's workspace has been discarded")),
        }
    }

    fn get_data_directory(&self) -> &Path {
        self.directory.parent().expect("the workspace is in the data directory")
    }

    /// Fails unless [`RESERVED_BYTES`] stay free after `added_bytes` are written.
    fn check_free_space(&self, added_bytes: u64) -> WorkResult<()> {
        let free_bytes = read_free_bytes(self.get_data_directory()).map_err(WorkError::from_cause)?;
        match (added_bytes + RESERVED_BYTES).saturating_sub(free_bytes).div_ceil(1_000_000) {
            0 => Ok(()),
            count => Err(WorkError::Failed(format!("the drill needs {count} MB more free space on the server's disk"))),
        }
    }

    fn discard_files(&mut self) -> io::Result<()> {
        self.workspace = None;
        ignore_not_found(std::fs::remove_dir_all(&self.directory))
    }
}

/// Returns the size of the files under `directory`, except those that are unreadable or are deleted meanwhile.
fn measure_directory(directory: &Path) -> u64 {
    let entries = walkdir::WalkDir::new(directory).same_file_system(true).into_iter().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum()
}

fn compare_stores(restored: &RecordStore, live: &RecordStore) -> WorkResult {
    let position = restored.get_sealed_position();
    if !live.contains_log(restored)? {
        return Err(WorkError::Failed(format!(
            "the restored log up to position {} differs from the live one",
            position.0
        )));
    }
    Ok(WorkOutput::Done)
}

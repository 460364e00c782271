//! Adopts and closes the other branches of the log (rules F8 and F9).

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use pallas_codec::entry::Operation;
use pallas_server_core::annotation::{create_closing_write, get_closing_write_id};
use pallas_server_core::salvage::{AdoptionOptions, AdoptionReport};
use pallas_wire::ids::BranchId;
use pallas_wire::write::{AdmittedWrite, IMPORT_DEVICE_NAME};

use super::error::{AdminError, Result};
use super::serving::ServingServer;
use crate::store::RecordStore;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub(super) struct Branches {
    pub store: Arc<RecordStore>,
    pub server: ServingServer,
}

impl Branches {
    /// Returns once the writes of the adoption are saved.
    pub fn adopt_branches(&self, options: AdoptionOptions) -> Result<AdoptionReport> {
        let epoch = self.server.get_serving_epoch()?;
        if !self.server.call_at(move |server, now| server.start_adoption(now, options))? {
            self.server.require_epoch(epoch)?;
            return Err(AdminError::AdoptionInProgress);
        }
        loop {
            if let Some(report) = self.server.call_at(|server, now| server.take_adoption_report(now))? {
                return Ok(report);
            }
            self.server.require_epoch(epoch)?;
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Closes all open branches, and returns their number once that is saved.
    pub fn close_branches(&self) -> Result<usize> {
        let (epoch, branches) = (self.server.get_serving_epoch()?, self.list_open_branches()?);
        if !branches.is_empty() && self.server.call(|server| server.archive().is_salvaging())? {
            return Err(AdminError::SalvageInProgress);
        }
        self.server.log_writes(&self.store, epoch, branches.iter().copied().map(create_closing_write).collect())?;
        Ok(branches.len())
    }

    /// Refuses `writes` of a history while another branch is open, because its salvage could repeat them.
    pub fn check_import(&self, writes: &[AdmittedWrite]) -> Result<()> {
        let is_historical = |admitted: &AdmittedWrite| {
            &*admitted.device != IMPORT_DEVICE_NAME
                || admitted.write.changes.iter().any(|change| change.operation == Operation::Increment)
        };
        if writes.iter().any(is_historical) { self.require_closed_branches() } else { Ok(()) }
    }

    pub fn require_closed_branches(&self) -> Result<()> {
        if self.list_open_branches()?.is_empty() { Ok(()) } else { Err(AdminError::OpenBranch) }
    }

    fn list_open_branches(&self) -> Result<Vec<BranchId>> {
        let mut open_branches = Vec::new();
        for branch in self.server.call(|server| server.list_other_branches())? {
            let is_open = self.store.find_receipts(&[get_closing_write_id(branch)])?.is_empty();
            open_branches.extend(is_open.then_some(branch));
        }
        Ok(open_branches)
    }
}

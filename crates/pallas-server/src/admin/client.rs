//! The client side of the admin socket.

use std::collections::BTreeSet;
use std::os::unix::net::UnixStream;
use std::path::Path;

use pallas_codec::entry::{LogEntry, WritePosition};
use pallas_codec::hash::Hash;
use pallas_server_core::archive::status::{DrillReport, HolderStatus, ReadinessReport};
use pallas_wire::erasure::ErasureOrder;
use pallas_wire::identity::Revocation;
use pallas_wire::query::{ChangeFilter, Query, QueryAnswer};
use pallas_wire::write::AdmittedWrite;
use serde::de::DeserializeOwned;

use super::error::{AdminError, Result};
use super::message::{AdminRequest, read_message, write_message};
use super::socket::connect_socket;
use super::{ExportSource, SegmentLayout};
use crate::copy::CopySnapshot;
use crate::copy::offsite::OffsiteUpdate;

/// A connection to a running server. Every method blocks until the server has answered.
pub struct AdminClient(UnixStream);

impl AdminClient {
    pub fn connect(data_directory: &Path) -> Result<Self> {
        connect_socket(data_directory).map(Self).map_err(|error| AdminError::Unreachable {
            data_directory: data_directory.to_owned(),
            cause: error.to_string(),
        })
    }

    /// Returns the devices called `name`. It omits revoked ones, unless all are revoked.
    pub fn find_devices(&mut self, name: &str) -> Result<Vec<HolderStatus>> {
        self.send_request(&AdminRequest::FindDevices { name: name.to_owned() })
    }

    /// Returns once the register holds `revocation`.
    pub fn revoke_key(&mut self, revocation: Revocation) -> Result<()> {
        self.send_request(&AdminRequest::RevokeKey(Box::new(revocation)))
    }

    /// Returns once the deletions are saved and the connected devices know of them, or what would be erased if
    /// `is_dry_run`. The names are those of the devices whose confirmation has timed out.
    pub fn begin_erasure(
        &mut self,
        order: ErasureOrder,
        is_dry_run: bool,
    ) -> Result<(super::ErasureSummary, Vec<String>)> {
        self.send_request(&AdminRequest::BeginErasure { order: Box::new(order), is_dry_run })
    }

    /// Returns once the records that salvage has left in another state have that of their branch (rule F8).
    pub fn adopt_branches(&mut self, options: super::AdoptionOptions) -> Result<super::AdoptionReport> {
        self.send_request(&AdminRequest::AdoptBranches(options))
    }

    /// Returns the number of branches that it has closed (rule F9).
    pub fn close_branches(&mut self) -> Result<usize> {
        self.send_request(&AdminRequest::CloseBranches)
    }

    /// Fails while another branch is open (rule F9).
    pub fn require_closed_branches(&mut self) -> Result<()> {
        self.send_request(&AdminRequest::RequireClosedBranches)
    }

    /// Returns once the sealed history holds no erased value, or its rewrite has to wait for absent devices. The
    /// number is that of the states from before a forced recovery which the server has to keep.
    pub fn complete_erasures(&mut self) -> Result<(super::ErasureProgress, usize)> {
        self.send_request(&AdminRequest::CompleteErasures)
    }

    /// Stages `writes` for a bulk load, skipping those whose ids are in the log. Returns the indexes of those that the
    /// server refuses because of an erasure.
    ///
    /// Live writes wait in their outboxes until [`Self::commit_staged_writes`]. Dropping the client before that discards
    /// the staged writes.
    pub fn stage_writes(&mut self, writes: Vec<AdmittedWrite>) -> Result<Vec<usize>> {
        self.send_request(&AdminRequest::StageWrites(writes))
    }

    /// Seals the staged writes, places them on the devices, and returns the new sealed position.
    pub fn commit_staged_writes(&mut self, layout: SegmentLayout) -> Result<WritePosition> {
        self.send_request(&AdminRequest::CommitStagedWrites(layout))
    }

    /// Lets the later queries of this connection run without a quorum, and returns what they read.
    pub fn begin_export(&mut self) -> Result<ExportSource> {
        self.send_request(&AdminRequest::BeginExport)
    }

    /// Returns a function that yields the pages of a [`HistoryScan`](crate::store::HistoryScan) on the server.
    pub fn scan_history(
        &mut self,
        filter: ChangeFilter,
        after: WritePosition,
        last_position: WritePosition,
    ) -> Result<impl FnMut() -> Result<Vec<LogEntry>>> {
        self.send_request::<()>(&AdminRequest::StartHistoryScan { filter, after, last_position })?;
        Ok(|| self.read_history_page())
    }

    /// Returns the next entries of the scan that this connection last started, or none at its end.
    pub fn read_history_page(&mut self) -> Result<Vec<LogEntry>> {
        self.send_request(&AdminRequest::ReadHistoryPage)
    }

    /// Returns a snapshot of the server's disk with every write that was saved before the call. The server starts to
    /// pull `damaged_stripes` from the devices again.
    pub fn take_copy_snapshot(&mut self, damaged_stripes: BTreeSet<Hash>) -> Result<CopySnapshot> {
        self.send_request(&AdminRequest::TakeCopySnapshot { damaged_stripes })
    }

    /// As [`Self::take_copy_snapshot`], as the signed objects of an off-site backup.
    pub fn create_offsite_update(&mut self, damaged_stripes: BTreeSet<Hash>) -> Result<OffsiteUpdate> {
        self.send_request(&AdminRequest::CreateOffsiteUpdate { damaged_stripes })
    }

    /// Answers `query` from the saved state. Before [`Self::begin_export`], it fails unless the server is serving.
    pub fn run_query(&mut self, query: Query) -> Result<QueryAnswer> {
        self.send_request(&AdminRequest::RunQuery(query))
    }

    /// Asks the connected devices for their fragments, and evaluates whether they could rebuild the site.
    pub fn check_readiness(&mut self) -> Result<ReadinessReport> {
        self.send_request(&AdminRequest::CheckReadiness)
    }

    /// Restores the sealed history from the devices into scratch space, and compares it with the server's own.
    pub fn run_drill(&mut self) -> Result<DrillReport> {
        self.send_request(&AdminRequest::RunDrill)
    }

    pub(super) fn send_request<T: DeserializeOwned>(&mut self, request: &AdminRequest) -> Result<T> {
        let response = write_message(&self.0, request).and_then(|()| read_message(&self.0));
        response.map_err(|error| AdminError::Disconnected { cause: error.to_string() })?
    }
}

//! Blocking calls through which the admin socket reaches the archive's state machine.

use std::collections::HashMap;
use std::sync::mpsc;

use pallas_codec::entry::WritePosition;
use pallas_server_core::archive::status::{DrillReport, ReadinessReport, RestorePolicy};
use pallas_server_core::archive::{AdminError, AdminReply, AdminRequest, ArchiveEvent, ErasureProgress, RequestId};

use super::ArchiveExecutor;
use crate::store::PositionRange;

type AdminResult<T = AdminReply> = Result<T, AdminError>;

#[derive(Default)]
pub(super) struct PendingRequests {
    last_id: u64,
    senders: HashMap<RequestId, mpsc::Sender<AdminResult>>,
}

impl PendingRequests {
    fn allocate_id(&mut self) -> RequestId {
        self.last_id += 1;
        RequestId(self.last_id)
    }

    pub fn deliver_reply(&mut self, request: RequestId, result: AdminResult) {
        if let Some(sender) = self.senders.remove(&request) {
            sender.send(result).expect("the caller waits until its request is answered");
        }
    }
}

impl ArchiveExecutor {
    /// Holds admission and seals the tail.
    pub fn begin_import(&self) -> AdminResult<ImportSession> {
        let id = self.allocate_request_id();
        let mut session = ImportSession { archive: self.clone(), id, sealed_position: WritePosition::default() };
        session.send_request(id, AdminRequest::BeginImport)?;
        Ok(session)
    }

    pub fn complete_erasures(&self) -> AdminResult<ErasureProgress> {
        match self.send_request(self.allocate_request_id(), AdminRequest::CompleteErasures)? {
            AdminReply::Erasures(progress) => Ok(progress),
            reply => unreachable!("CompleteErasures was answered with {reply:?}"),
        }
    }

    pub fn check_readiness(&self) -> AdminResult<ReadinessReport> {
        match self.send_request(self.allocate_request_id(), AdminRequest::CheckReadiness)? {
            AdminReply::Readiness(report) => Ok(*report),
            reply => unreachable!("CheckReadiness was answered with {reply:?}"),
        }
    }

    /// Returns before the manifest with `policy` is committed.
    pub fn publish_restore_policy(&self, policy: RestorePolicy) -> AdminResult<()> {
        self.send_request(self.allocate_request_id(), AdminRequest::SetRestorePolicy(policy)).map(drop)
    }

    pub fn run_drill(&self) -> AdminResult<DrillReport> {
        match self.send_request(self.allocate_request_id(), AdminRequest::RunDrill)? {
            AdminReply::Drill(report) => Ok(report),
            reply => unreachable!("RunDrill was answered with {reply:?}"),
        }
    }

    fn allocate_request_id(&self) -> RequestId {
        self.0.requests.lock().allocate_id()
    }

    fn send_request(&self, request: RequestId, body: AdminRequest) -> AdminResult {
        let (sender, receiver) = mpsc::channel();
        self.0.requests.lock().senders.insert(request, sender);
        (self.0.on_event)(ArchiveEvent::Requested { request, body });
        receiver.recv().unwrap_or(Err(AdminError::NotServing))
    }
}

/// Live writes are not admitted until this is dropped.
pub struct ImportSession {
    archive: ArchiveExecutor,
    id: RequestId,
    sealed_position: WritePosition,
}

impl ImportSession {
    pub fn sealed_position(&self) -> WritePosition {
        self.sealed_position
    }

    /// Builds, places and commits the staged writes at `positions`.
    pub fn commit_segment(&mut self, positions: PositionRange) -> AdminResult<()> {
        let body = AdminRequest::ImportSegment { session: self.id, positions };
        self.send_request(self.archive.allocate_request_id(), body)
    }

    fn send_request(&mut self, request: RequestId, body: AdminRequest) -> AdminResult<()> {
        match self.archive.send_request(request, body)? {
            AdminReply::Sealed(position) => self.sealed_position = position,
            reply => unreachable!("an import request was answered with {reply:?}"),
        }
        Ok(())
    }
}

impl Drop for ImportSession {
    fn drop(&mut self) {
        let body = AdminRequest::EndImport { session: self.id };
        (self.archive.0.on_event)(ArchiveEvent::Requested { request: self.archive.allocate_request_id(), body });
    }
}

//! Bulk loads, which hold admission and append segments without batches (rule T5).

use std::ops::RangeInclusive;
use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_wire::ids::LogPoint;
use pallas_wire::time::Instant;

use super::jobs::{Jobs, Purpose};
use crate::archive::context::Context;
use crate::archive::effect::{AdminError, AdminReply, RequestId};
use crate::archive::manifest::Manifest;
use crate::archive::status::{JobKind, SealFailure};
use crate::link::Class;

/// The longest time that `pallas import` is expected to take between two chunks.
const IMPORT_CHUNK_GAP: Duration = Duration::from_secs(10);

/// An import stops waiting for a seal that has been failing for this long.
const SEAL_FAILURE_TIMEOUT: Duration = Duration::from_secs(20);

struct ImportSession {
    id: RequestId,
    /// Whether every admitted write has been saved.
    is_drained: bool,
    /// The request to answer once nothing is left to seal or commit.
    waiting_request: Option<RequestId>,
    /// The last position of the segment that was last requested.
    requested_position: WritePosition,
}

#[derive(Default)]
pub(super) struct Importer {
    session: Option<ImportSession>,
    settled_at: Instant,
}

impl Importer {
    pub fn has_session(&self) -> bool {
        self.session.is_some()
    }

    /// Returns whether another chunk of an import may follow, so that a merge would be premature.
    pub fn expects_chunks(&self, context: &mut Context) -> bool {
        self.has_session() || !context.is_due(self.settled_at)
    }

    pub fn is_holding_admission(&self, jobs: &Jobs) -> bool {
        self.has_session() || jobs.has_unfinished(JobKind::Import)
    }

    pub fn is_tail_drained(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_drained)
    }

    pub fn on_tail_drained(&mut self) {
        self.session.iter_mut().for_each(|session| session.is_drained = true);
    }

    pub fn begin_session(&mut self, jobs: &mut Jobs, request: RequestId) -> Result<(), AdminError> {
        if self.is_holding_admission(jobs) {
            return Err(AdminError::ImportInProgress);
        }
        self.session = Some(ImportSession {
            id: request,
            is_drained: false,
            waiting_request: Some(request),
            requested_position: WritePosition(0),
        });
        jobs.placer.class = Class::Backlog;
        Ok(())
    }

    /// [`Self::run_due_work`] builds the segment, and answers `request` once it is committed.
    pub fn accept_segment(
        &mut self,
        committed: LogPoint,
        request: RequestId,
        session_id: RequestId,
        positions: RangeInclusive<WritePosition>,
    ) -> Result<(), AdminError> {
        let session = self.session.as_mut().filter(|session| session.id == session_id).ok_or(AdminError::NotServing)?;
        if session.waiting_request.is_some() {
            return Err(AdminError::ImportInProgress);
        }
        if positions.is_empty() || positions.start().0 != committed.write.0 + 1 {
            return Err(AdminError::NotContiguous { first: *positions.start(), sealed: committed.write });
        }
        (session.waiting_request, session.requested_position) = (Some(request), *positions.end());
        Ok(())
    }

    pub fn end_session(&mut self, now: Instant, jobs: &mut Jobs, session_id: RequestId) {
        if self.session.take_if(|session| session.id == session_id).is_some() {
            self.settled_at = now + IMPORT_CHUNK_GAP;
            jobs.placer.class = Class::Maintenance;
        }
    }

    /// Must be called only while the record store has the committed segments, and no stripe file is being deleted.
    pub fn run_due_work(&mut self, context: &mut Context, jobs: &mut Jobs, manifest: &Manifest, committed: LogPoint) {
        let Some(ImportSession { is_drained: true, waiting_request: Some(_), requested_position, .. }) = self.session
        else {
            return;
        };
        if !context.state.tail.is_sealed(committed) || jobs.has_unfinished(JobKind::Import) {
            return;
        }
        if committed.write >= requested_position {
            return self.answer_request(context, Ok(AdminReply::Sealed(committed.write)));
        }
        // This also repeats a job whose edit no longer applied to the manifest.
        let positions = WritePosition(committed.write.0 + 1)..=requested_position;
        let sealed = LogPoint { write: requested_position, ..committed };
        jobs.start_segment_build(
            context,
            manifest,
            Purpose::Import { positions: positions.clone(), sealed },
            positions,
        );
    }

    /// The refused client ends its session, so that live writes are admitted again.
    pub fn on_seal_failed(&mut self, context: &mut Context, SealFailure { seconds, cause }: &SealFailure) {
        if *seconds >= SEAL_FAILURE_TIMEOUT.as_secs() {
            let message = format!("the server cannot seal the writes before the import, for {seconds} s now: {cause}");
            self.answer_request(context, Err(AdminError::Failed(message)));
        }
    }

    pub fn answer_request(&mut self, context: &mut Context, result: Result<AdminReply, AdminError>) {
        if let Some(request) = self.session.as_mut().and_then(|session| session.waiting_request.take()) {
            context.send_reply(request, result);
        }
    }
}

//! When to seal the saved batches (rule T5), and bulk loads, which append segments without batches.

use std::ops::RangeInclusive;
use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_wire::ids::LogPoint;
use pallas_wire::time::Instant;

use super::Maintenance;
use super::jobs::Purpose;
use crate::archive::context::Context;
use crate::archive::effect::{AdminError, AdminReply, RequestId, Work};
use crate::archive::status::JobKind;
use crate::archive::window::Urgency;

/// The longest time that `pallas import` is expected to take between two chunks.
const IMPORT_CHUNK_GAP: Duration = Duration::from_secs(10);

/// What has been saved since the last seal began.
#[derive(Clone, Copy, Default)]
pub struct UnsealedTail {
    pub saved: LogPoint,
    pub raw_bytes: u64,
    pub first_saved_at: Option<Instant>,
    pub is_seal_requested: bool,
}

impl UnsealedTail {
    pub fn record_batch(&mut self, now: Instant, saved: LogPoint, raw_bytes: u64) {
        self.saved = saved;
        self.raw_bytes += raw_bytes;
        self.first_saved_at.get_or_insert(now);
    }
}

pub(super) struct ImportSession {
    id: RequestId,
    /// Whether every admitted write has been saved.
    is_drained: bool,
    /// The request to answer once nothing is left to seal or commit.
    waiting_request: Option<RequestId>,
}

impl Maintenance {
    pub(super) fn start_seal_if_due(&mut self, context: &mut Context) {
        let sealed = context.state.tail.saved;
        if sealed.write <= self.root.sealed.write {
            context.state.tail = UnsealedTail { saved: sealed, ..UnsealedTail::default() };
            return;
        }
        if self.may_start_job(context, JobKind::Seal) && self.is_seal_due(context) {
            context.state.tail = UnsealedTail { saved: sealed, ..UnsealedTail::default() };
            let positions = WritePosition(self.root.sealed.write.0 + 1)..=sealed.write;
            self.start_build(
                context,
                Purpose::Seal { positions: positions.clone(), sealed },
                Work::BuildSegment(positions),
            );
        }
    }

    fn is_seal_due(&self, context: &mut Context) -> bool {
        let UnsealedTail { raw_bytes, first_saved_at, is_seal_requested, .. } = context.state.tail;
        is_seal_requested
            || self.backoffs.contains_key(&JobKind::Seal)
            || self.import.as_ref().is_some_and(|import| import.is_drained)
            || (raw_bytes >= context.config.seal_raw_bytes && context.is_due(self.drained_at))
            || first_saved_at.is_none_or(|time| context.is_due(time + context.config.seal_interval))
    }

    pub fn is_holding_admission(&self) -> bool {
        self.import.is_some() || self.has_unfinished_job(JobKind::Import)
    }

    pub fn on_tail_drained(&mut self) {
        self.import.iter_mut().for_each(|import| import.is_drained = true);
    }

    pub(super) fn begin_import(&mut self, now: Instant, request: RequestId) -> Result<(), AdminError> {
        if self.is_holding_admission() {
            return Err(AdminError::ImportInProgress);
        }
        self.import = Some(ImportSession { id: request, is_drained: false, waiting_request: Some(request) });
        self.placer.set_urgency(now, Urgency::Foreground);
        Ok(())
    }

    pub(super) fn import_segment(
        &mut self,
        context: &mut Context,
        request: RequestId,
        session: RequestId,
        positions: RangeInclusive<WritePosition>,
    ) -> Result<(), AdminError> {
        let import = self.import.as_mut().filter(|import| import.id == session).ok_or(AdminError::NotServing)?;
        if import.waiting_request.is_some() {
            return Err(AdminError::ImportInProgress);
        }
        if positions.is_empty() || positions.start().0 != self.root.sealed.write.0 + 1 {
            return Err(AdminError::NotContiguous { first: *positions.start(), sealed: self.root.sealed.write });
        }
        import.waiting_request = Some(request);
        let sealed = LogPoint { write: *positions.end(), ..self.root.sealed };
        self.start_build(
            context,
            Purpose::Import { positions: positions.clone(), sealed },
            Work::BuildSegment(positions),
        );
        Ok(())
    }

    pub(super) fn end_import(&mut self, now: Instant, session: RequestId) {
        if self.import.take_if(|import| import.id == session).is_some() {
            self.import_settled_at = now + IMPORT_CHUNK_GAP;
            self.placer.set_urgency(now, Urgency::Background);
        }
    }

    /// Must be called only while the record store has the committed segments.
    pub(super) fn advance_import(&mut self, context: &mut Context) {
        let is_sealed =
            context.state.tail.saved.write <= self.root.sealed.write && !self.has_unfinished_job(JobKind::Import);
        let import = self.import.as_mut().filter(|import| import.is_drained && is_sealed);
        if let Some(request) = import.and_then(|import| import.waiting_request.take()) {
            context.send_reply(request, Ok(AdminReply::Sealed(self.root.sealed.write)));
        }
    }

    pub(super) fn fail_import(&mut self, context: &mut Context, reason: String) {
        if let Some(request) = self.take_import_request() {
            context.send_reply(request, Err(AdminError::Failed(reason)));
        }
    }

    pub(super) fn take_import_request(&mut self) -> Option<RequestId> {
        self.import.as_mut()?.waiting_request.take()
    }
}

//! When to seal the saved batches (rule T5).

use pallas_codec::entry::WritePosition;
use pallas_wire::ids::LogPoint;

use super::jobs::{Jobs, Purpose};
use crate::archive::context::{Context, UnsealedTail};
use crate::archive::effect::Work;
use crate::archive::status::JobKind;

/// `committed` is the sealed position of the last committed value.
pub(super) fn start_seal_if_due(context: &mut Context, jobs: &mut Jobs, committed: LogPoint, is_import_waiting: bool) {
    let sealed = context.state.tail.saved;
    if sealed.write <= committed.write {
        context.state.tail = UnsealedTail { saved: sealed, ..UnsealedTail::default() };
        return;
    }
    if jobs.may_start(context, JobKind::Seal)
        && (is_import_waiting || jobs.has_failed(JobKind::Seal) || is_seal_due(context))
    {
        context.state.tail = UnsealedTail { saved: sealed, ..UnsealedTail::default() };
        let positions = WritePosition(committed.write.0 + 1)..=sealed.write;
        jobs.start_build(
            context,
            Purpose::Seal { positions: positions.clone(), sealed },
            Work::BuildSegment(positions),
        );
    }
}

fn is_seal_due(context: &mut Context) -> bool {
    let UnsealedTail { raw_bytes, first_saved_at, is_seal_requested, .. } = context.state.tail;
    is_seal_requested
        || (raw_bytes >= context.config.seal_raw_bytes && context.is_due(context.state.drained_at))
        || first_saved_at.is_none_or(|time| context.is_due(time + context.config.seal_interval))
}

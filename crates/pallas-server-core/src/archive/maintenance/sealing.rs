//! When to seal the saved batches (rule T5).

use pallas_codec::entry::WritePosition;
use pallas_wire::ids::LogPoint;
use pallas_wire::simulation::RareState;

use super::jobs::{Jobs, Purpose};
use crate::archive::context::{Context, UnsealedTail};
use crate::archive::effect::Work;
use crate::archive::manifest::Manifest;
use crate::archive::status::JobKind;

/// `committed` is the sealed position of the last committed value.
pub(super) fn start_seal_if_due(
    context: &mut Context,
    jobs: &mut Jobs,
    manifest: &Manifest,
    committed: LogPoint,
    is_import_waiting: bool,
) {
    let sealed = context.state.tail.saved;
    if context.state.tail.is_sealed(committed) {
        context.state.tail = UnsealedTail { saved: sealed, ..UnsealedTail::default() };
        return;
    }
    if jobs.may_start(context, JobKind::Seal)
        && (is_import_waiting || jobs.has_failed(JobKind::Seal) || is_seal_due(context))
    {
        context.state.tail = UnsealedTail { saved: sealed, ..UnsealedTail::default() };
        let positions = WritePosition(committed.write.0 + 1)..=sealed.write;
        let purpose = Purpose::Seal { positions: positions.clone(), sealed };
        if positions.is_empty() {
            // The batches hold only chunks of an abandoned write. The seal lets their holders delete them.
            RareState::SealWithoutWrites.record();
            let job = jobs.create_job(context, purpose);
            jobs.on_built(context, manifest, job, Vec::new(), 0, 0);
        } else {
            jobs.start_build(context, purpose, Work::BuildSegment(positions));
        }
    }
}

fn is_seal_due(context: &mut Context) -> bool {
    let UnsealedTail { raw_bytes, first_saved_at, is_seal_requested, .. } = context.state.tail;
    is_seal_requested
        || (raw_bytes >= context.config.seal_raw_bytes && context.is_due(context.state.drained_at))
        || first_saved_at.is_none_or(|time| context.is_due(time + context.config.seal_interval))
}

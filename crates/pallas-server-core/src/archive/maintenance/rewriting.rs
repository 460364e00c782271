//! Replaces one segment at a time with a copy that lacks erased values (rule E2). It is a merge with one input.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;

use super::edit::{Edit, PlacedSegment};
use super::jobs::{Jobs, Purpose};
use super::merging::choose_merge_data_count;
use super::publisher::Publisher;
use crate::archive::context::Context;
use crate::archive::effect::{AdminError, AdminReply, RequestId, Work};
use crate::archive::manifest::{Manifest, Segment};
use crate::archive::placement::{Planner, Redundancy};
use crate::archive::space::SpaceUse;
use crate::archive::status::JobKind;

pub(super) struct RewriteRequest {
    pub id: RequestId,
    pub position: WritePosition,
    pub marker_position: WritePosition,
}

/// The rewrite for the first request.
struct Rewrite {
    positions: RangeInclusive<WritePosition>,
    /// The stripes of the result, once they are placed.
    placed_stripes: Option<Vec<Hash>>,
}

#[derive(Default)]
pub(super) struct Rewriter {
    pub requests: VecDeque<RewriteRequest>,
    current: Option<Rewrite>,
}

impl Rewriter {
    /// Returns `None` if `placed` is the result of an ordinary merge. A rewrite is published at once, like a seal,
    /// because staging it would keep the values readable until the absent devices return.
    pub fn finish_rewrite(&mut self, placed: &PlacedSegment) -> Option<Vec<Edit>> {
        self.current.as_mut()?.placed_stripes = Some(placed.segment.stripes.clone());
        Some(vec![Edit::Stage(placed.clone()), Edit::Promote(placed.segment.positions.clone())])
    }

    /// Must be called only while the record store has the committed segments. Returns whether a rewrite has ended.
    pub fn run_due_work(
        &mut self,
        context: &mut Context,
        jobs: &mut Jobs,
        publisher: &mut Publisher,
        manifest: &Manifest,
    ) -> bool {
        let Some(request) = self.requests.front() else { return false };
        if manifest.segments.last().is_none_or(|last| *last.positions.end() < request.marker_position) {
            context.state.tail.is_seal_requested |= !jobs.has_unfinished(JobKind::Seal);
            return false;
        }
        if jobs.has_unfinished(JobKind::Merge) {
            return false;
        }
        if !manifest.staged_segments.is_empty() {
            // A merge that was built earlier would bring the values back.
            if publisher.is_idle() {
                let staged = manifest.staged_segments.iter();
                publisher.queue_edits(None, staged.map(|staged| Edit::Unstage(staged.positions.clone())).collect());
            }
            return false;
        }
        let segment = manifest.segments.iter().find(|segment| segment.positions.contains(&request.position));
        let result = match (self.current.take(), segment) {
            (None, Some(segment)) => {
                self.current = Some(start_rewrite(context, jobs, manifest, segment, request.marker_position));
                return false;
            }
            (Some(rewrite), Some(segment)) if rewrite.placed_stripes.as_ref() == Some(&segment.stripes) => {
                Ok(AdminReply::Sealed(WritePosition(rewrite.positions.start().0 - 1)))
            }
            _ => Err(AdminError::Failed(
                context.state.last_error.clone().unwrap_or_else(|| "the rewritten segment could not be placed".into()),
            )),
        };
        context.send_reply(request.id, result);
        self.requests.pop_front();
        true
    }
}

/// Unlike a merge, it also starts on a site that is nearly full.
fn start_rewrite(
    context: &mut Context,
    jobs: &mut Jobs,
    manifest: &Manifest,
    segment: &Segment,
    marker_position: WritePosition,
) -> Rewrite {
    let planner = Planner::new(context, manifest, Redundancy::measure(context.presence, manifest));
    let min_data_count =
        choose_merge_data_count(context, manifest, &planner, std::slice::from_ref(segment)).unwrap_or(1);
    let positions = segment.positions.clone();
    jobs.start_build(
        context,
        Purpose::Merge { positions: positions.clone(), min_data_count, space_use: SpaceUse::Erasure },
        Work::RewriteSegment { positions: positions.clone(), marker_position },
    );
    Rewrite { positions, placed_stripes: None }
}

//! Starts the merges that the merge policy asks for, and swaps in their results.
//!
//! A merge never lowers the number of device losses that its data survives. Its inputs may have been widened over
//! several shifts, while its result can go only to the devices that are online. The result is therefore *staged*
//! beside its inputs, and replaces them once repair has widened it as far.
//!
//! A large merge proceeds by key range. Its first step joins the inputs, and each later one is a merge with that one input.
//! The record store tells which segment is unfinished, so a successor continues it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::stripe::Stripe;
use pallas_wire::time::Instant;
use rustc_hash::FxHashSet;

use super::edit::{Edit, PlacedSegment};
use super::jobs::{Jobs, Purpose};
use super::spreading::is_link_idle;
use crate::archive::airtime::estimate_placement_airtime;
use crate::archive::context::Context;
use crate::archive::effect::{JobId, Work, WorkError, WorkOutput, Workspace};
use crate::archive::manifest::{Manifest, Segment};
use crate::archive::placement::{Durability, Planner, Redundancy};
use crate::archive::space::{Balances, SpaceUse};
use crate::archive::status::{JobKind, RestorePolicy};

/// A staged segment that repair could not widen within this many presence slots is dropped.
const STAGING_LIMIT_SLOTS: u32 = 168;
/// How long a durable result waits to be spread. A small one waits for one presence slot, or a part of it on a busy link.
const BUSY_SPREAD_TIMEOUT_DIVISOR: u32 = 6;
const LARGE_SPREAD_TIMEOUT_SLOTS: u32 = 48;
const MAX_SMALL_INPUT_BYTES: u64 = 1 << 20;
/// Merges leave the link and the cores to a drain, unless it has added so many segments that reads become slow.
const MAX_DRAIN_SEGMENT_COUNT: usize = 64;
/// Each step encodes the remainders of some blocks again, and may wait for a shift, so larger merges take larger steps.
const TARGET_STEP_COUNT: u64 = 16;
/// A merge by key range needs the space of this many steps, because the old dictionaries stay until its end.
const RESERVED_STEP_COUNT: u64 = 4;

/// What is known about unfinished merges by key range among the committed segments.
enum Survey {
    Due,
    Running(JobId),
    Finished { unmerged_positions: Option<RangeInclusive<WritePosition>> },
}

/// A merge that started while no other was unfinished.
struct RunningMerge {
    job: JobId,
    end_position: WritePosition,
    started_at: Instant,
}

pub(super) struct Merger {
    survey: Survey,
    running: Option<RunningMerge>,
    /// False once a survey has found nothing to do, until the next finds something or the restore policy changes.
    pub may_have_unmerged_segment: bool,
    /// When each staged segment was staged, by its first position.
    staged_at: BTreeMap<WritePosition, Instant>,
    pub is_check_due: bool,
    last_full_merge_at: Option<Instant>,
    /// A merge whose result was dropped for its space would otherwise be repeated at once.
    paused_until: Instant,
}

impl Merger {
    pub fn new() -> Self {
        Self {
            survey: Survey::Due,
            running: None,
            may_have_unmerged_segment: true,
            staged_at: BTreeMap::new(),
            is_check_due: true,
            last_full_merge_at: None,
            paused_until: Instant::default(),
        }
    }

    pub fn on_committed(&mut self, have_segments_changed: bool) {
        self.is_check_due = true;
        if have_segments_changed {
            self.survey = Survey::Due;
        }
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        matches!(self.survey, Survey::Running(own) if own == job)
    }

    pub fn on_surveyed(&mut self, context: &mut Context, result: Result<WorkOutput, WorkError>) {
        match result {
            Ok(WorkOutput::Unmerged(unmerged_positions)) => {
                self.may_have_unmerged_segment = unmerged_positions.is_some();
                self.survey = Survey::Finished { unmerged_positions };
            }
            Ok(output) => unreachable!("a survey gave {output:?}"),
            Err(error) => {
                context.record_error("searching for an unfinished merge", error);
                (self.survey, self.is_check_due) = (Survey::Due, false);
            }
        }
    }

    fn start_survey(&mut self, context: &mut Context, manifest: &Manifest) {
        // A merge may shrink its inputs by half.
        let is_large = |segment| {
            2 * sum_rewritten_bytes(manifest, std::slice::from_ref(segment)) > context.config.merge_step_bytes
        };
        let may_lack_outlines = manifest.restore_policy == RestorePolicy::OnDemand;
        if context.state.format_level >= FormatLevel::V0_5
            && (may_lack_outlines || manifest.segments.iter().any(is_large))
        {
            let job = context.allocate_job();
            context.start_work(job, Workspace::Live, Work::FindUnmergedSegment);
            self.survey = Survey::Running(job);
        } else {
            (self.survey, self.may_have_unmerged_segment) = (Survey::Finished { unmerged_positions: None }, true);
        }
    }

    /// Must be called only while the record store has the committed segments.
    /// Leaves out the segments that contain one of `excluded_positions`.
    pub fn start_merge_if_due(
        &mut self,
        context: &mut Context,
        jobs: &mut Jobs,
        manifest: &Manifest,
        excluded_positions: &BTreeSet<WritePosition>,
    ) {
        if !self.is_check_due || context.now < self.paused_until {
            return;
        }
        let slow_merge_end = self.find_slow_merge_end(context, jobs);
        if jobs.count_unfinished(JobKind::Merge) > usize::from(slow_merge_end.is_some())
            || !jobs.is_retry_due(context, JobKind::Merge)
        {
            return;
        }
        if manifest.segments.len() < MAX_DRAIN_SEGMENT_COUNT && !context.is_due(context.state.early_seal_time) {
            return;
        }
        if matches!(self.survey, Survey::Due) {
            self.start_survey(context, manifest);
        }
        let Survey::Finished { unmerged_positions } = &self.survey else { return };
        let unmerged = manifest.segments.iter().find(|segment| Some(&segment.positions) == unmerged_positions.as_ref());
        self.is_check_due = false;
        let planner = Planner::new(context, manifest, Redundancy::measure(context.presence, manifest));
        let is_staged = |input: &Segment| manifest.staged_segments.iter().any(|staged| staged.contains(input));
        let is_excluded = |input: &Segment| excluded_positions.range(input.positions.clone()).next().is_some();
        let is_busy =
            |input: &Segment| is_staged(input) || is_excluded(input) || Some(*input.positions.end()) <= slow_merge_end;
        let (policy, segments) = (context.config.merge_policy, &manifest.segments);
        let raw_sizes: Vec<u64> = segments.iter().map(|segment| segment.raw_bytes).collect();
        // A full merge waits for recent results, and no tier merge may stage another meanwhile.
        let is_promotion_near = !segments.first().is_some_and(is_staged)
            && self.staged_at.values().all(|&time| context.now - time < context.config.presence_slot);
        if (manifest.staged_segments.is_empty() || is_promotion_near)
            && slow_merge_end.is_none()
            && excluded_positions.is_empty()
            && unmerged.is_none()
            && policy.is_full_merge_due(&raw_sizes)
            && self.has_airtime_for_full_merge(context, manifest, &planner)
            && let Some(min_data_count) = choose_merge_data_count(context, manifest, &planner, segments)
        {
            if !manifest.staged_segments.is_empty() {
                return;
            }
            self.last_full_merge_at = Some(context.now);
            return self.start_merge(context, jobs, manifest, segments, min_data_count);
        }
        let has_base = raw_sizes.first().is_some_and(|&raw_bytes| policy.is_base(raw_bytes));
        let mut start = usize::from(has_base);
        // If a large merge has to wait for devices or space, the segments after its first are merged among themselves.
        while start < segments.len() {
            let end = (start..segments.len())
                .find(|&index| {
                    is_busy(&segments[index]) || unmerged.is_some_and(|other| other.contains(&segments[index]))
                })
                .unwrap_or(segments.len());
            let Some(range) = policy.select_tier_merge(&raw_sizes[start..end]) else {
                start = end + 1;
                continue;
            };
            let indexes = start + range.start..start + range.end;
            if let Some(min_data_count) =
                choose_merge_data_count(context, manifest, &planner, &segments[indexes.clone()])
            {
                return self.start_merge(context, jobs, manifest, &segments[indexes], min_data_count);
            }
            start = indexes.start + 1;
        }
        // The steps may take hours, so the short merges above go first.
        if let Some(inputs) =
            unmerged.filter(|input| !is_busy(input) && slow_merge_end.is_none()).map(std::slice::from_ref)
            && let Some(min_data_count) = choose_merge_data_count(context, manifest, &planner, inputs)
        {
            self.start_merge(context, jobs, manifest, inputs, min_data_count);
        }
    }

    /// Returns the last position of a merge that is still being placed after a seal interval. On a busy link that can
    /// take half an hour, so the newer segments are merged among themselves meanwhile, one job at a time.
    fn find_slow_merge_end(&self, context: &Context, jobs: &Jobs) -> Option<WritePosition> {
        let RunningMerge { job, end_position, started_at } = *self.running.as_ref()?;
        (jobs.is_running(job) && jobs.is_built(job) && context.now - started_at >= context.config.seal_interval)
            .then_some(end_position)
    }

    fn start_merge(
        &mut self,
        context: &mut Context,
        jobs: &mut Jobs,
        manifest: &Manifest,
        inputs: &[Segment],
        min_data_count: u8,
    ) {
        let end_position = *inputs[inputs.len() - 1].positions.end();
        let positions = *inputs[0].positions.start()..=end_position;
        let purpose = Purpose::Merge { positions: positions.clone(), min_data_count, space_use: SpaceUse::Bulk };
        let job = if let Some(step_bytes) = choose_step_bytes(context, manifest, inputs) {
            let balances = context.compute_balances(manifest);
            let max_bytes = step_bytes.min(balances.compute_max_bytes(SpaceUse::Surplus) / 2);
            let max_block_bytes = balances.compute_max_block_bytes();
            RareState::MergeStepStarted.record();
            tracing::info!(?positions, input_count = inputs.len(), max_bytes, "merging a key range");
            jobs.start_build(context, purpose, Work::MergeKeyRange { positions, max_bytes, max_block_bytes })
        } else {
            jobs.start_segment_build(context, manifest, purpose, positions)
        };
        if jobs.count_unfinished(JobKind::Merge) == 1 {
            self.running = Some(RunningMerge { job, end_position, started_at: context.now });
        }
    }

    /// Returns whether the budget since the last full merge covers another. The first of an epoch waits for one presence
    /// slot at most, so that a server that is switched off every night merges too.
    fn has_airtime_for_full_merge(&self, context: &Context, manifest: &Manifest, planner: &Planner) -> bool {
        let fragment_bytes = sum_rewritten_bytes(manifest, &manifest.segments) as f64 * planner.layout.get_expansion();
        let holder_count = planner.redundancy.get_target_count(context.config.max_data_count);
        let airtime = estimate_placement_airtime(context, holder_count, fragment_bytes as u64);
        let interval = airtime.div_f64(context.config.full_merge_airtime_share);
        let first_merge_at = context.state.drained_at + interval.min(context.config.presence_slot);
        self.last_full_merge_at.map_or(first_merge_at, |time| time + interval) <= context.now
    }

    pub fn finish_merge(
        &mut self,
        context: &Context,
        manifest: &Manifest,
        jobs: &Jobs,
        placed: PlacedSegment,
    ) -> Vec<Edit> {
        let planner = Planner::new(context, manifest, Redundancy::measure(context.presence, manifest));
        let positions = placed.segment.positions.clone();
        // An unfinished repair may widen the inputs before the result replaces them.
        if !jobs.has_unfinished(JobKind::Repair)
            && is_as_durable_as_inputs(context, manifest, &planner, &placed.segment, placed.new_stripes.iter())
            && is_spread_like_inputs(
                context,
                manifest,
                &planner,
                &placed.segment,
                placed.new_stripes.iter(),
                Duration::ZERO,
            )
        {
            return vec![Edit::Stage(placed), Edit::Promote(positions)];
        }
        RareState::MergeStaged.record();
        self.staged_at.insert(*positions.start(), context.now);
        vec![Edit::Stage(placed)]
    }

    /// Returns the edits that drop the staged segments. Each is a second copy, whose space the writes need more.
    pub fn drop_staged_segments(&mut self, context: &Context, manifest: &Manifest) -> Vec<Edit> {
        self.paused_until = context.now + context.config.presence_slot;
        self.staged_at.clear();
        manifest.staged_segments.iter().map(|staged| Edit::Unstage(staged.positions.clone())).collect()
    }

    /// Returns the edits that promote or drop staged segments.
    pub fn resolve_staged_segments(&mut self, context: &Context, manifest: &Manifest, planner: &Planner) -> Vec<Edit> {
        let staging_limit = context.config.presence_slot * STAGING_LIMIT_SLOTS;
        let mut edits = Vec::new();
        for staged in &manifest.staged_segments {
            let positions = staged.positions.clone();
            let age = self.staged_at.get(positions.start()).map_or(Duration::MAX, |&time| context.now - time);
            let stripes = || manifest.iter_built_stripes(staged);
            if is_as_durable_as_inputs(context, manifest, planner, staged, stripes())
                && is_spread_like_inputs(context, manifest, planner, staged, stripes(), age)
            {
                edits.push(Edit::Promote(positions));
            } else if age >= staging_limit {
                edits.push(Edit::Unstage(positions));
            } else {
                continue;
            }
            self.staged_at.remove(staged.positions.start());
        }
        edits
    }
}

/// Returns the size of one step of the merge of `inputs`, or `None` if they are merged at once.
fn choose_step_bytes(context: &Context, manifest: &Manifest, inputs: &[Segment]) -> Option<u64> {
    let (input_bytes, min_bytes) = (sum_rewritten_bytes(manifest, inputs), context.config.merge_step_bytes);
    (context.state.format_level >= FormatLevel::V0_5 && input_bytes > min_bytes)
        .then(|| min_bytes.max(input_bytes / TARGET_STEP_COUNT))
}

/// Returns the free space that the next merge of `inputs` needs. A single input is a merge that has begun.
fn compute_required_bytes(context: &Context, manifest: &Manifest, inputs: &[Segment]) -> u64 {
    let step_count = if inputs.len() == 1 { 1 } else { RESERVED_STEP_COUNT };
    let limit = choose_step_bytes(context, manifest, inputs).map_or(u64::MAX, |step_bytes| step_count * step_bytes);
    sum_rewritten_bytes(manifest, inputs).min(limit)
}

/// A merge reuses the stripes of attachments.
fn sum_rewritten_bytes(manifest: &Manifest, inputs: &[Segment]) -> u64 {
    manifest.sum_stored_bytes(inputs) - manifest.sum_attachment_bytes(inputs)
}

/// Returns the lowest k with which the result can be as durable as `inputs`, or `None` if it cannot be placed now.
fn choose_merge_data_count(
    context: &Context,
    manifest: &Manifest,
    planner: &Planner,
    inputs: &[Segment],
) -> Option<u8> {
    // A new server that lacks the presence statistics would take the holders that it has not met yet for lost.
    let mut locations = inputs
        .iter()
        .filter_map(|input| manifest.iter_built_stripes(input).next())
        .flat_map(|stripe| &stripe.locations);
    if context.now < context.state.drained_at + context.config.presence_slot
        && locations.any(|location| context.presence.get_device(location.holder).is_none())
    {
        return None;
    }
    let balances = context.compute_balances(manifest);
    let data_count = choose_result_data_count(manifest, planner, &balances, inputs)?;
    // A result that full devices keep from becoming as durable as its inputs would only stay staged.
    let compute_margin =
        |input| manifest.iter_built_stripes(input).map(|stripe| compute_required_margin(planner, stripe)).min();
    let required_count = inputs.iter().filter_map(compute_margin).max()? + i32::from(data_count);
    let candidates = balances.devices.iter().filter(|device| device.get_available_bytes(SpaceUse::Bulk) > 0);
    let has_space = compute_required_bytes(context, manifest, inputs) <= balances.compute_max_bytes(SpaceUse::Surplus)
        && candidates.count() as i32 >= required_count;
    has_space.then_some(data_count)
}

/// Returns the lowest k of the stripes that replace `inputs`, or `None` while too few devices can take them.
pub(super) fn choose_result_data_count(
    manifest: &Manifest,
    planner: &Planner,
    balances: &Balances,
    inputs: &[Segment],
) -> Option<u8> {
    let input_stripes = inputs.iter().flat_map(|input| manifest.iter_built_stripes(input));
    let data_count = input_stripes.map(|stripe| stripe.data_count).max().unwrap_or(1).min(planner.layout.data_count);
    let holder_count = planner.redundancy.get_target_count(data_count).min(planner.device_count());
    let min_online_count = if planner.layout.is_spread() { 2 * usize::from(data_count) } else { holder_count / 2 };
    let min_online_count = min_online_count.max(usize::from(data_count) + 2 * FAULT_BOUND);
    (balances.count_writable_devices(SpaceUse::Bulk) >= min_online_count).then_some(data_count)
}

/// Returns the margin that the replacement of `stripe` needs. Margin above the target does not count: narrowing may
/// remove it at any time.
fn compute_required_margin(planner: &Planner, stripe: &Stripe) -> i32 {
    let site_margin = planner.device_count() as i32 - i32::from(planner.layout.data_count);
    let target_margin = planner.get_target_holder_count(stripe) as i32 - i32::from(stripe.data_count);
    planner.compute_durable_margin(stripe).min(target_margin.max(2 * FAULT_BOUND as i32)).min(site_margin)
}

/// Returns what each new stripe of `result` must survive, or `None` if it replaces no stripe.
pub(super) fn find_required_durability(manifest: &Manifest, planner: &Planner, result: &Segment) -> Option<Durability> {
    let inputs = || manifest.segments.iter().filter(|input| result.contains(input));
    let iter_replaced = || inputs().flat_map(|input| manifest.list_replaced_stripes(input, result)).map(Arc::as_ref);
    // An erasure does not wait for the few lost devices that the fault bound allows for, but it waits for a shift.
    let ignores_lost_holders = inputs().any(|input| input.positions == result.positions)
        && planner.count_long_absent_holders(iter_replaced()) <= FAULT_BOUND;
    let measure_durability = |stripe| match ignores_lost_holders {
        true => planner.measure_durability(&planner.exclude_lost_holders(stripe)),
        false => planner.measure_durability(stripe),
    };
    iter_replaced().map(measure_durability).reduce(Durability::combine_with)
}

fn is_as_durable_as_inputs<'a>(
    context: &Context,
    manifest: &Manifest,
    planner: &Planner,
    merged: &Segment,
    merged_stripes: impl Iterator<Item = &'a Arc<Stripe>>,
) -> bool {
    let compute_margin = |stripe: &Arc<Stripe>| compute_required_margin(planner, stripe);
    let inputs = || manifest.segments.iter().filter(|input| merged.contains(input));
    let iter_replaced = |input| manifest.list_replaced_stripes(input, merged).into_iter();
    let input_margins = inputs().filter_map(|input| iter_replaced(input).map(compute_margin).min());
    let required_margin = input_margins.max().unwrap_or(0);
    let input_stripes = || inputs().flat_map(iter_replaced);
    if input_stripes()
        .flat_map(|stripe| &stripe.locations)
        .any(|location| context.presence.is_unobserved(location.holder))
    {
        return false;
    }
    let required_durability = find_required_durability(manifest, planner, merged);
    let input_hashes = FxHashSet::from_iter(inputs().flat_map(|input| &input.stripes));
    let mut new_stripes = merged_stripes.filter(|stripe| !input_hashes.contains(&stripe.hash()));
    new_stripes.all(|stripe| {
        planner.compute_durable_margin(stripe) >= required_margin
            && required_durability.is_none_or(|required| planner.measure_durability(stripe).may_replace(required))
    }) || Mutation::NoMergeMargin.is_enabled()
}

/// Returns whether the result of a merge, staged for `age`, has been spread far enough to replace its inputs.
///
/// The next shift gets a small segment within minutes, so only the devices that are on the site need it first.
fn is_spread_like_inputs<'a>(
    context: &Context,
    manifest: &Manifest,
    planner: &Planner,
    merged: &Segment,
    mut merged_stripes: impl Iterator<Item = &'a Arc<Stripe>>,
    age: Duration,
) -> bool {
    let (presence, slot) = (&*context.presence, context.config.presence_slot);
    let inputs = manifest.segments.iter().filter(|input| merged.contains(input));
    let large_input = inputs
        .max_by_key(|input| input.raw_bytes)
        .filter(|&input| sum_rewritten_bytes(manifest, std::slice::from_ref(input)) > MAX_SMALL_INPUT_BYTES);
    let timeout = match large_input {
        Some(_) => slot * LARGE_SPREAD_TIMEOUT_SLOTS,
        None if is_link_idle(context) => slot,
        None => slot / BUSY_SPREAD_TIMEOUT_DIVISOR,
    };
    let input_holder_count = large_input
        .and_then(|input| manifest.iter_built_stripes(input).map(|stripe| planner.count_holders(stripe)).min());
    let on_site_count =
        presence.iter().filter(|(_, device)| device.is_awake() || presence.is_probably_asleep(device)).count();
    age >= timeout
        || merged_stripes.all(|stripe| {
            let holder_count = input_holder_count
                .unwrap_or(on_site_count * usize::from(stripe.data_count) / usize::from(planner.layout.data_count));
            !planner.needs_spreading(stripe) || planner.count_holders(stripe) >= holder_count - holder_count / 8
        })
}

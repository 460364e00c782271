//! Reads the stripes of other branches, and runs the jobs of [`crate::salvage`] on the archive's workers (rule F4).
//!
//! A *pass* installs the verified stripes of one source in the salvage workspace, and reads its writes page by page.
//! A [`Replay`] turns those, and the writes of unsealed batches, into plans, which the service admits.

mod sealed_source;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use pallas_codec::entry::{WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::register::branch::{Branch, SalvageCounts};
use pallas_wire::register::fork::Fork;
use pallas_wire::register::{RegisterValue, Version};
use pallas_wire::simulation::RareState;
use pallas_wire::time::Instant;
use pallas_wire::write::{AdmittedWrite, Receipt};

use self::sealed_source::{Readability, SealedSource};
use super::Archive;
use super::context::Context;
use super::effect::{JobId, Work, WorkError, WorkOutput, Workspace};
use crate::annotation::is_generated_by_salvage;
use crate::link::Link;
use crate::membership::presence::Presence;
use crate::salvage::{AdoptionOptions, AdoptionReport, Replay, SalvagedWrite};
use crate::tail::LoggedBatch;

const PASS_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// With less free space, a long list of origins may never fit, although each of its writes would.
const MIN_AMPLE_FREE_BYTES: u64 = 1 << 20;
/// The longest that a seal waits for the origins of a restored tail. On a full site they fit only after that seal.
const RESTORED_ORIGIN_TIMEOUT: Duration = Duration::from_secs(20);

struct Pass {
    version: Version,
    readability: Readability,
    /// The work that installs the segments.
    setup: VecDeque<Work>,
    unread_ranges: VecDeque<RangeInclusive<WritePosition>>,
    has_gaps: bool,
    /// Whether all its writes are pushed.
    is_read: bool,
}

/// An adoption that an administrator has requested (rule F8).
struct RequestedAdoption {
    options: AdoptionOptions,
    /// The branches whose adoption has not started.
    forks: Vec<Fork>,
    is_running: bool,
    report: AdoptionReport,
}

/// Runs one piece of work or one plan at a time, so that each plan sees the effects of all earlier ones.
#[derive(Default)]
pub struct Salvager {
    sources: BTreeMap<Version, SealedSource>,
    /// Its replay has the default version, which no source has.
    adoption: Option<RequestedAdoption>,
    pass: Option<Pass>,
    next_pass_check_at: Instant,
    /// Whether the salvage workspace may hold files.
    is_workspace_used: bool,
    /// Each with its source.
    unsealed_writes: VecDeque<(Version, Fork, Vec<SalvagedWrite>)>,
    replays: BTreeMap<Version, Replay>,
    /// The source of `job` and of the last plan.
    current_version: Version,
    job: Option<JobId>,
    plan_count: u64,
    retry_at: Instant,
    planned_writes: Vec<AdmittedWrite>,
    unapplied_writes: BTreeSet<WriteId>,
    /// What this epoch has salvaged from each source. It adds to the counts in the register.
    counts: BTreeMap<Version, SalvageCounts>,
    /// Whether some unsealed batches are not pushed yet, because other sources go first.
    pub has_deferred_batches: bool,
    /// When a stripe was last pulled, a write salvaged, or a source finished.
    pub last_progress_at: Option<Instant>,
}

impl Archive {
    pub fn salvager(&self) -> &Salvager {
        &self.salvager
    }

    /// Returns whether writes of another branch are in reach that the log may still lack.
    pub fn is_salvaging(&self) -> bool {
        self.state.is_salvaging
    }

    /// Calls `update`, then starts whatever has become possible. The server must be serving.
    pub fn update_salvager<T>(
        &mut self,
        now: Instant,
        presence: &mut Presence,
        link: &mut Link,
        update: impl FnOnce(&mut Salvager) -> T,
    ) -> T {
        let result = update(&mut self.salvager);
        self.salvager.run_due_work(&mut Context { config: &self.config, now, presence, link, state: &mut self.state });
        result
    }

    /// Logs the origins of those of the applied `batches` that an order of `value` has kept beside lost stripes.
    ///
    /// A seal deletes the preconditions of their writes, so it waits for those origins.
    pub(crate) fn record_restored_tail(&mut self, now: Instant, value: &RegisterValue, batches: &[LoggedBatch]) {
        for base in value.branches.iter().filter(|base| base.has_lost_stripes()) {
            let fork = value.find_fork(base);
            let restored = batches.iter().filter(|batch| batch.end.write <= fork.position);
            let mut replay = Replay::new(fork, value.membership.format_level);
            replay.push_restored_writes(restored.flat_map(|batch| batch.writes.clone()).collect());
            if replay.has_work() {
                self.salvager.replays.insert(base.version, replay);
                self.state.min_seal_time = now + RESTORED_ORIGIN_TIMEOUT;
            }
        }
    }

    /// Returns whether sealed writes of some branch are being pulled or replayed.
    pub fn is_reading_branch_stripes(&self, now: Instant) -> bool {
        self.salvager.sources.values().any(|source| source.is_readable(now))
    }

    /// Returns whether some branch may have sealed writes that the log lacks, and that can still be read.
    pub fn may_salvage_writes(&self, now: Instant, presence: &Presence) -> bool {
        self.salvager.sources.values().any(|source| source.may_have_unread_writes(now, &self.state.fetcher, presence))
    }

    /// Names the absent devices that hold missing stripes of the branch with `version`.
    pub fn list_salvage_devices(&self, now: Instant, presence: &Presence, version: Version) -> Vec<String> {
        let restore = self.salvager.sources.get(&version).and_then(|source| source.restore.as_ref());
        restore.map(|restore| restore.get_status(&self.state.fetcher, presence, now).needed_devices).unwrap_or_default()
    }
}

impl Salvager {
    /// Reads the missing ranges of the branches of the committed `value`, and of no others.
    pub fn set_branches(&mut self, value: &RegisterValue) {
        let mut previous_sources = std::mem::take(&mut self.sources);
        for branch in value.branches.iter().filter(|branch| !branch.missing_ranges.is_empty()) {
            let create_source = || SealedSource::new(branch.clone(), value);
            let source = previous_sources.remove(&branch.version).unwrap_or_else(create_source);
            self.sources.insert(branch.version, source);
        }
        self.counts.retain(|version, _| !previous_sources.contains_key(version));
        self.pass.take_if(|pass| !self.sources.contains_key(&pass.version));
    }

    pub fn push_unsealed_writes(&mut self, version: Version, fork: Fork, writes: Vec<SalvagedWrite>) {
        if !writes.is_empty() {
            self.unsealed_writes.push_back((version, fork, writes));
        }
    }

    /// Schedules the adoption of `forks`. Returns false until the report of the previous one is taken.
    pub fn start_adoption(&mut self, forks: Vec<Fork>, options: AdoptionOptions) -> bool {
        let is_started = self.adoption.is_none();
        self.adoption.get_or_insert(RequestedAdoption {
            options,
            forks,
            is_running: false,
            report: Default::default(),
        });
        is_started
    }

    /// Returns the result of the adoption, once its writes are saved.
    pub fn take_adoption_report(&mut self) -> Option<AdoptionReport> {
        Some(self.adoption.take_if(|adoption| adoption.forks.is_empty() && !adoption.is_running)?.report)
    }

    /// Returns the number of the plan that may be running or awaiting its receipts.
    pub fn get_current_plan(&self) -> Option<u64> {
        (self.job.is_some() || !self.unapplied_writes.is_empty()).then_some(self.plan_count)
    }

    pub fn has_planned_writes(&self) -> bool {
        !self.planned_writes.is_empty()
    }

    pub fn take_planned_writes(&mut self) -> Vec<AdmittedWrite> {
        std::mem::take(&mut self.planned_writes)
    }

    /// Stops waiting for the receipt of a planned marker that was not admitted. The next plan repeats it.
    pub fn cancel_write(&mut self, write_id: WriteId) {
        self.unapplied_writes.remove(&write_id);
    }

    pub fn record_receipts(&mut self, now: Instant, receipts: &[Receipt]) {
        for receipt in receipts.iter().filter(|receipt| self.unapplied_writes.remove(&receipt.write_id)) {
            self.last_progress_at = Some(now);
            if !is_generated_by_salvage(receipt.write_id) {
                let counts = self.counts.entry(self.current_version).or_default();
                counts.write_count += 1;
                counts.conflict_count += u64::from(!receipt.outcome.is_effective());
            }
        }
    }

    pub fn get_counts(&self, version: Version) -> SalvageCounts {
        self.counts.get(&version).copied().unwrap_or_default()
    }

    /// Iterates over the branches whose sealed writes are all in the log, until the register says so.
    pub fn iter_finished(&self) -> impl Iterator<Item = (Version, SalvageCounts)> {
        let finished = self.sources.iter().filter(|(_, source)| source.is_finished);
        finished.map(|(&version, source)| (version, source.branch.counts + self.get_counts(version)))
    }

    /// Returns the stripes that the unfinished ones of `branches` need, or `None` unless their manifests have been read.
    pub(super) fn list_source_stripes(&self, branches: &[Branch]) -> Option<BTreeSet<Hash>> {
        let mut hashes = BTreeSet::new();
        for branch in branches.iter().filter(|branch| !branch.missing_ranges.is_empty()) {
            let restore = self.sources.get(&branch.version)?.restore.as_ref().filter(|restore| {
                restore.is_manifest_read()
                    && restore.manifest.segments.iter().all(|segment| !segment.stripes.is_empty())
            })?;
            hashes.extend(restore.manifest.iter_stripes().map(|stripe| stripe.hash()));
        }
        Some(hashes)
    }

    pub(super) fn owns_job(&self, job: JobId) -> bool {
        let mut restores = self.sources.values().flat_map(|source| &source.restore);
        self.job == Some(job) || restores.any(|restore| restore.job == job)
    }

    pub(super) fn on_finished(&mut self, context: &mut Context, job: JobId, result: Result<WorkOutput, WorkError>) {
        if matches!(result, Ok(WorkOutput::Decoded(_))) {
            self.last_progress_at = Some(context.now);
        }
        if self.job.take_if(|own| *own == job).is_some() {
            if let Err(error) = result.and_then(|output| self.handle_output(output)) {
                context.record_error("salvaging", error);
                self.retry_at = context.now + context.config.retry_delay;
                let source = self.pass.take().and_then(|pass| self.sources.get_mut(&pass.version));
                source.into_iter().for_each(|source| source.record_failure(context.now));
            }
        } else if let Some(source) =
            self.sources.values_mut().find(|source| source.restore.as_ref().is_some_and(|restore| restore.job == job))
            && let Some(Err(error)) = source.restore.as_mut().map(|restore| restore.on_finished(context, result))
        {
            context.record_error("salvaging", error);
            source.record_failure(context.now);
        }
    }

    fn handle_output(&mut self, output: WorkOutput) -> Result<(), WorkError> {
        match (output, &mut self.pass) {
            (WorkOutput::Writes(mut writes), Some(pass)) => {
                pass.consume_page(&mut writes);
                self.replays.entry(pass.version).and_modify(|replay| replay.push_writes(writes));
            }
            (WorkOutput::Planned { mut replay, result }, _) => {
                if let Some(report) = replay.take_adoption_report()
                    && let Some(adoption) =
                        self.adoption.as_mut().filter(|_| self.current_version == Version::default())
                {
                    adoption.report.add_report(report);
                }
                self.replays.insert(self.current_version, *replay);
                self.planned_writes = result?;
                self.unapplied_writes = self.planned_writes.iter().map(|admitted| admitted.write.id).collect();
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn run_due_work(&mut self, context: &mut Context) {
        context.state.fetcher.retain_fetches(|job, workspace| workspace != Workspace::Salvage || self.owns_job(job));
        self.sources.values_mut().for_each(|source| source.pull_stripes(context));
        self.is_workspace_used |= !self.sources.is_empty();
        if self.get_current_plan().is_none() && !self.replays.values().any(Replay::has_work) {
            context.state.min_seal_time = Instant::default();
        }
        if self.job.is_none()
            && self.unapplied_writes.is_empty()
            && context.is_due(self.retry_at)
            && let Some((workspace, mut work)) = self.select_work(context.now, context.state.format_level)
        {
            if let Work::PlanReplay(replay) = &mut work {
                replay.is_space_short =
                    context.state.space.is_some_and(|space| space.free_bytes < MIN_AMPLE_FREE_BYTES);
            }
            let job = *self.job.insert(context.allocate_job());
            context.start_work(job, workspace, work);
        }
        if context.now < self.next_pass_check_at && self.sources.values().any(|source| !source.is_finished) {
            context.schedule_timer(self.next_pass_check_at);
        }
        context.state.is_salvaging = self.has_deferred_batches
            || self.get_current_plan().is_some()
            || self.sources.values().any(|source| source.is_readable(context.now));
    }

    fn select_work(&mut self, now: Instant, format_level: FormatLevel) -> Option<(Workspace, Work)> {
        loop {
            if let Some((version, replay)) = self.replays.extract_if(.., |_, replay| replay.has_work()).next() {
                self.current_version = version;
                self.plan_count += 1;
                return Some((Workspace::Live, Work::PlanReplay(Box::new(replay))));
            } else if let Some(pass) = &mut self.pass {
                match pass.setup.pop_front().or_else(|| pass.unread_ranges.front().cloned().map(Work::ReadWrites)) {
                    Some(work) => return Some((Workspace::Salvage, work)),
                    None if !std::mem::replace(&mut pass.is_read, true) => {
                        let is_complete = pass.readability.is_complete || !pass.has_gaps;
                        self.replays.entry(pass.version).and_modify(|replay| replay.finish_source(is_complete));
                    }
                    None => self.finish_pass(now),
                }
            } else if let Some(pass) = self.start_pass(now, format_level) {
                self.pass = Some(pass);
            } else if let Some((version, fork, writes)) = self.unsealed_writes.pop_front() {
                let replay = self.replays.remove(&version).filter(|replay| replay.fork == fork);
                let replay = self.replays.entry(version).or_insert(replay.unwrap_or(Replay::new(fork, format_level)));
                replay.push_writes(writes);
                replay.finish_source(false);
            } else if let Some(adoption) = &mut self.adoption
                && let Some(fork) = adoption.forks.pop()
            {
                adoption.is_running = true;
                let mut replay = Replay::new(fork, format_level);
                replay.start_adoption(adoption.options);
                self.replays.insert(Version::default(), replay);
            } else {
                self.adoption.iter_mut().for_each(|adoption| adoption.is_running = false);
                let is_obsolete = self.sources.is_empty() && std::mem::take(&mut self.is_workspace_used);
                return is_obsolete.then_some((Workspace::Salvage, Work::DiscardScratch));
            }
        }
    }

    /// Prefers the newest source, which makes the older ones of its branch unnecessary.
    fn start_pass(&mut self, now: Instant, format_level: FormatLevel) -> Option<Pass> {
        (now >= self.next_pass_check_at).then(|| self.next_pass_check_at = now + PASS_CHECK_INTERVAL)?;
        let mut sources = self.sources.values().rev();
        let (SealedSource { branch, fork, .. }, (readability, listings)) =
            sources.find_map(|source| Some((source, source.find_unread_segments(now)?)))?;
        let stripes = listings.iter().flat_map(|listing| &listing.stripes);
        let mut setup = VecDeque::from_iter(stripes.copied().map(Work::IngestStripe));
        setup.push_back(Work::InstallSegments(listings));
        self.replays.insert(branch.version, Replay::new(*fork, format_level));
        let unread_ranges = branch.missing_ranges.clone().into();
        Some(Pass { version: branch.version, readability, setup, unread_ranges, has_gaps: false, is_read: false })
    }

    fn finish_pass(&mut self, now: Instant) {
        let Some(pass) = self.pass.take() else { return };
        let Some(source) = self.sources.get_mut(&pass.version) else { return };
        (source.last_read, source.is_finished) = (pass.readability, pass.readability.is_complete || !pass.has_gaps);
        if source.is_finished {
            RareState::BranchSalvaged.record();
            self.last_progress_at = Some(now);
            let SalvageCounts { write_count, conflict_count } = self.get_counts(pass.version);
            tracing::warn!(write_count, conflict_count, "salvaged the sealed writes of another branch");
        }
    }
}

impl Pass {
    /// Advances past `writes`. Unless gaps are allowed, it drops all from the write before the first gap, which may have
    /// lost entries to it.
    fn consume_page(&mut self, writes: &mut Vec<SalvagedWrite>) {
        let Some((mut next, last)) = self.unread_ranges.pop_front().map(RangeInclusive::into_inner) else { return };
        let (mut gap_index, mut last_start) = (writes.is_empty().then_some(0), next);
        for (index, positions) in writes.iter().flat_map(|salvaged| &salvaged.positions).enumerate() {
            gap_index = gap_index.or((*positions.start() != next).then_some(index));
            let is_complete = positions.end().0 - positions.start().0 < writes[index].admitted.write.position_count();
            gap_index = gap_index.or((!is_complete).then_some(index + 1));
            (last_start, next) = (*positions.start(), WritePosition(positions.end().0 + 1));
        }
        self.has_gaps |= gap_index.is_some();
        if let Some(index) = gap_index.filter(|_| !self.readability.allows_gaps) {
            writes.truncate(index.saturating_sub(1));
        } else if !writes.is_empty() && next <= last {
            // Only the next page shows whether a gap follows the last write.
            if !self.readability.allows_gaps && writes.pop().is_some() {
                next = last_start;
            }
            match writes.is_empty() {
                true => self.has_gaps = true,
                false => self.unread_ranges.push_front(next..=last),
            }
        }
    }
}

#[cfg(test)]
mod timer_tests {
    use pallas_wire::register::Membership;

    use super::*;
    use crate::archive::{ArchiveConfig, ArchiveEffect, ArchiveEvent};

    #[test]
    fn an_idle_archive_reads_a_source_as_soon_as_it_is_pulled() {
        let (config, now) = (ArchiveConfig::default(), Instant::default() + Duration::from_secs(60));
        let link = &mut Link::default();
        let (presence, mut archive) = (&mut Presence::new(config.presence_slot), Archive::new(config, 0));
        let (genesis, version, voter_sets, revocations, format_level) = Default::default();
        let mut value =
            RegisterValue::from_genesis(Membership { genesis, version, voter_sets, revocations, format_level });
        let missing_ranges = vec![WritePosition(1)..=WritePosition(1)];
        value.branches.push(Branch { missing_ranges, ..Branch::from_base(&value, &Default::default()) });
        archive.update_salvager(now, presence, link, |salvager| salvager.set_branches(&value));
        let Some(ArchiveEffect::Run { job, .. }) = archive.poll_effect() else { panic!("the pull has not started") };
        let result = Ok(WorkOutput::Listed(Default::default()));
        archive.on_event(now, presence, link, ArchiveEvent::Finished { job, result });

        assert_eq!(archive.next_deadline(), Some(now + PASS_CHECK_INTERVAL));

        archive.on_timer(now + PASS_CHECK_INTERVAL, presence, link);
        assert!(matches!(archive.poll_effect(), Some(ArchiveEffect::Run { work: Work::InstallSegments(_), .. })));
    }
}

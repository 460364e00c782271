//! Admits the writes of other branches, and reads their unsealed batches as the holders return (rule F4).
//!
//! The archive's [`Salvager`](crate::archive::Salvager) reads their sealed writes, and decides how each is replayed.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::entry::WritePosition;
use pallas_wire::acceptor_message::AcceptorResponse;
use pallas_wire::ids::{BatchPosition, LogPoint, Member};
use pallas_wire::register::{Extent, ExtentId, RegisterValue, Version};
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::time::Instant;
use pallas_wire::write::Receipt;

use super::admission::Admission;
use crate::archive::{SalvagedWrite, Salvager};
use crate::context::Context;
use crate::effect::{Effect, Source};
use crate::membership::roster::Roster;
use crate::tail::{ExtentReader, LogBuilder, decrypt_batches, insert_local_batches};

/// The salvage of sealed writes counts as stalled this long after it last found a branch, pulled a stripe or logged a write.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

/// Surviving authors go before batches: their outboxes have no gaps, so their writes keep their order.
const OUTBOX_PRIORITY_PERIOD: Duration = Duration::from_secs(30);

/// The extents of one branch or loss report.
#[derive(Debug)]
struct TailSource {
    readers: Vec<ExtentReader>,
    fork_position: WritePosition,
    log: LogBuilder,
    /// Whether `log` has skipped no batch, so that its positions are those of the branch.
    is_contiguous: bool,
    start_time: Instant,
}

#[derive(Debug, Default)]
pub struct Salvage {
    /// The source of a loss report has the report's epoch and the counter 0, which no value has.
    sources: BTreeMap<Version, TailSource>,
    has_unfinished_fork: bool,
    branch_found_at: Instant,
    current_plan: Option<u64>,
    /// The number of writes decoded from each extent.
    pub write_counts: BTreeMap<ExtentId, usize>,
}

impl TailSource {
    /// The first batch of `extents` follows the write at `previous_position`.
    fn start(
        context: &mut Context,
        roster: &Roster,
        extents: &[Extent],
        fork_position: WritePosition,
        previous_position: WritePosition,
    ) -> Self {
        let mut readers = Vec::from_iter(extents.iter().cloned().map(ExtentReader::new));
        for reader in &mut readers {
            roster
                .list_online_members()
                .into_iter()
                .for_each(|member| reader.request_inventory(context, roster, member));
        }
        if !extents.is_empty() {
            context.emit_effect(Effect::LoadBatches);
        }
        let batch = BatchPosition(extents.first().map_or(0, |extent| extent.start.0.saturating_sub(1)));
        let log = LogBuilder::new(LogPoint { batch, write: previous_position, ..LogPoint::default() });
        Self { readers, fork_position, log, is_contiguous: true, start_time: context.now + OUTBOX_PRIORITY_PERIOD }
    }

    /// Returns the writes of newly decoded batches.
    fn take_writes(&mut self, roster: &Roster, write_counts: &mut BTreeMap<ExtentId, usize>) -> Vec<SalvagedWrite> {
        let mut writes = Vec::new();
        for reader in &mut self.readers {
            for batch in reader.take_batches_when_idle(roster) {
                RareState::BatchSalvaged.record();
                self.is_contiguous &= batch.batch.position == self.log.end().batch.next();
                let mut last_position = self.log.end().write;
                for admitted in self.log.append_batch(batch).writes {
                    let first_position = WritePosition(last_position.0 + 1);
                    last_position.0 += admitted.write.position_count();
                    *write_counts.entry(reader.extent().id).or_default() += 1;
                    let positions = self.is_contiguous.then_some(first_position..=last_position);
                    writes.push(SalvagedWrite { admitted, positions, is_conflict: false });
                }
            }
        }
        writes
    }
}

impl Salvage {
    pub fn start(context: &mut Context, roster: &Roster, value: &RegisterValue) -> Self {
        let mut salvage = Self::default();
        salvage.on_branch_found(context.now);
        salvage.update_sources(context, roster, value);
        salvage
    }

    pub fn on_branch_found(&mut self, now: Instant) {
        (self.has_unfinished_fork, self.branch_found_at) = (true, now);
    }

    /// Sealed writes go first while their salvage progresses: they precede what the outboxes of their authors still hold.
    fn defers_outboxes(&self, context: &Context) -> bool {
        self.has_unfinished_fork && !self.is_stalled(context)
    }

    pub fn is_stalled(&self, context: &Context) -> bool {
        let last_progress_at = context.archive.salvager().last_progress_at.unwrap_or_default();
        context.now >= self.branch_found_at.max(last_progress_at) + STALL_TIMEOUT
    }

    /// Reads what the committed `value` lists, and nothing else.
    pub fn update_sources(&mut self, context: &mut Context, roster: &Roster, value: &RegisterValue) {
        let reports = value.loss_reports.iter().map(|report| {
            let version = Version { epoch: report.epoch, counter: 0 };
            (version, &report.quarantined_extents, report.restore_point, report.restore_point)
        });
        let branches = value.branches.iter();
        let branches =
            branches.map(|branch| (branch.version, &branch.extents, branch.fork_position, branch.archive.sealed.write));
        let mut previous_sources = std::mem::take(&mut self.sources);
        for (version, extents, fork_position, previous_position) in reports.chain(branches) {
            let start_source = || TailSource::start(context, roster, extents, fork_position, previous_position);
            self.sources.insert(version, previous_sources.remove(&version).unwrap_or_else(start_source));
        }
        if value.branches.iter().all(|branch| branch.is_base() || branch.missing_ranges.is_empty()) {
            self.has_unfinished_fork = false;
        }
        update_salvager(context, |salvager| salvager.set_branches(&value.branches));
    }

    /// The server's disk or seed directory may have batches whose holders never return.
    pub fn use_local_batches(&mut self, context: &Context, ciphertexts: Vec<Bytes>) {
        let (batches, _) = decrypt_batches(&context.config.data_key, ciphertexts);
        self.sources.values_mut().for_each(|source| insert_local_batches(&mut source.readers, &batches));
    }

    pub fn request_inventory(&mut self, context: &mut Context, roster: &Roster, member: Member) {
        self.iter_readers().for_each(|reader| reader.request_inventory(context, roster, member));
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        member: Member,
        response: &AcceptorResponse,
    ) {
        for reader in self.iter_readers() {
            reader.handle_response(context, member, response);
            reader.request_fragments(context, roster);
        }
    }

    pub fn on_tick(&mut self, context: &mut Context, roster: &Roster, admission: &mut Admission) {
        if self.sources.is_empty() {
            return;
        }
        admission.allow_gaps(self.defers_outboxes(context));
        self.iter_readers().for_each(|reader| reader.request_fragments(context, roster));
        for (&version, source) in &mut self.sources {
            if context.now >= source.start_time && !Mutation::NoTailSalvage.is_enabled() {
                let writes = source.take_writes(roster, &mut self.write_counts);
                // The `version` of a loss report is of the branch that its order started.
                let branch = source.readers.first().map_or(version.epoch, |reader| reader.extent().id.epoch).branch();
                update_salvager(context, |salvager| {
                    salvager.push_unsealed_writes(version, (branch, source.fork_position), writes)
                });
            }
        }
    }

    pub fn record_receipts(&self, context: &mut Context, receipts: &[Receipt]) {
        if !self.sources.is_empty() {
            let now = context.now;
            update_salvager(context, |salvager| salvager.record_receipts(now, receipts));
        }
    }

    pub fn admit_planned_writes(&mut self, context: &mut Context, admission: &mut Admission) {
        let plan = context.archive.salvager().get_current_plan();
        if std::mem::replace(&mut self.current_plan, plan) != plan || plan.is_none() {
            admission.forget_applied_deletions();
        }
        if context.archive.salvager().has_planned_writes() {
            admission.allow_gaps(self.defers_outboxes(context));
            admission.push_recovered(Source::Salvage, update_salvager(context, Salvager::take_planned_writes));
        }
    }

    fn iter_readers(&mut self) -> impl Iterator<Item = &mut ExtentReader> {
        self.sources.values_mut().flat_map(|source| &mut source.readers)
    }
}

fn update_salvager<T>(context: &mut Context, update: impl FnOnce(&mut Salvager) -> T) -> T {
    context.archive.update_salvager(context.now, &mut context.presence, update)
}

//! Admits the writes of other branches, and reads their unsealed batches as the holders return (rule F4).
//!
//! The archive's [`Salvager`](crate::archive::Salvager) reads their sealed writes, and decides how each is replayed.

mod tail_source;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use pallas_wire::acceptor_message::AcceptorResponse;
use pallas_wire::ids::Member;
use pallas_wire::register::branch::Branch;
use pallas_wire::register::{ExtentId, RegisterValue, Version};
use pallas_wire::simulation::Mutation;
use pallas_wire::time::Instant;
use pallas_wire::write::Receipt;

pub(crate) use self::tail_source::list_forks;
use self::tail_source::{TailSource, list_tails};
use super::admission::Admission;
use crate::archive::Salvager;
use crate::context::Context;
use crate::effect::Source;
use crate::membership::roster::Roster;
use crate::tail::{ExtentReader, decrypt_batches, insert_local_batches};

/// The salvage of sealed writes counts as stalled this long after a group has started to arrive, and after it last pulled a stripe or logged a write.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

/// Devices return in groups. Batches and outboxes wait this long after an arrival for the sources that precede them.
const SETTLING_DELAY: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct Salvage {
    /// By [`Tail::version`](tail_source::Tail::version) and the first extent.
    sources: BTreeMap<(Version, ExtentId), TailSource>,
    /// The states of other branches in the committed value.
    states: Vec<Branch>,
    has_loss_report: bool,
    has_unfinished_fork: bool,
    /// The first and the last arrival of a group: of a branch, of its batches or of an outbox.
    first_arrival_at: Instant,
    last_arrival_at: Option<Instant>,
    has_batches: bool,
    current_plan: Option<u64>,
    /// The number of writes decoded from each extent.
    pub write_counts: BTreeMap<ExtentId, usize>,
}

impl Salvage {
    pub fn start(context: &mut Context, roster: &Roster, value: &RegisterValue) -> Self {
        let mut salvage = Self::default();
        salvage.on_branch_found(context.now);
        salvage.update_sources(context, roster, value);
        salvage
    }

    pub fn on_branch_found(&mut self, now: Instant) {
        self.has_unfinished_fork = true;
        self.last_arrival_at = None;
        self.record_arrival(now);
    }

    fn record_arrival(&mut self, now: Instant) {
        if !self.is_settling(now) {
            self.first_arrival_at = now;
        }
        self.last_arrival_at = Some(now);
    }

    fn is_settling(&self, now: Instant) -> bool {
        self.last_arrival_at.is_some_and(|time| now < time + SETTLING_DELAY)
            && now < self.first_arrival_at + STALL_TIMEOUT
    }

    /// Sealed writes go first while their salvage progresses: they precede what the outboxes of their authors still hold.
    fn defers_outboxes(&self, context: &Context) -> bool {
        self.has_unfinished_fork && !self.is_stalled(context)
    }

    pub fn is_stalled(&self, context: &Context) -> bool {
        let last_progress_at = context.archive.salvager().last_progress_at.unwrap_or_default();
        context.now >= self.first_arrival_at.max(last_progress_at) + STALL_TIMEOUT
    }

    /// Reads what the committed `value` lists, and nothing else.
    pub fn update_sources(&mut self, context: &mut Context, roster: &Roster, value: &RegisterValue) {
        let mut previous_sources = std::mem::take(&mut self.sources);
        for tail in list_tails(value) {
            let id = (tail.version, tail.extents[0].id);
            let start_source = || TailSource::start(context, roster, tail);
            self.sources.insert(id, previous_sources.remove(&id).unwrap_or_else(start_source));
        }
        (self.states, self.has_loss_report) = (value.branches.clone(), !value.loss_reports.is_empty());
        if value.branches.iter().all(|branch| branch.is_base() || branch.missing_ranges.is_empty()) {
            self.has_unfinished_fork = false;
        }
        update_salvager(context, |salvager| salvager.set_branches(value));
        self.report_deferred_batches(context);
    }

    /// The server's disk or seed directory may have batches whose holders never return.
    pub fn use_local_batches(&mut self, context: &Context, ciphertexts: Vec<Bytes>) {
        let (batches, _) = decrypt_batches(&context.config.keyring, ciphertexts);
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

    /// Follows the order of the branch: sealed writes, batches, outboxes, and then the batches after a missing one.
    pub fn on_tick(&mut self, context: &mut Context, roster: &Roster, admission: &mut Admission) {
        let had_batches = std::mem::replace(&mut self.has_batches, self.sources.values().any(TailSource::has_batches));
        if admission.returning_outboxes.take_arrival() || self.has_batches && !had_batches {
            self.record_arrival(context.now);
        }
        let is_reading_stripes = self.has_unfinished_fork || context.archive.is_reading_branch_stripes(context.now);
        let awaits_stripes = self.is_settling(context.now) || is_reading_stripes && !self.is_stalled(context);
        self.iter_readers().for_each(|reader| reader.request_fragments(context, roster));
        for (&(version, _), source) in &mut self.sources {
            if !awaits_stripes && !Mutation::NoTailSalvage.is_enabled() {
                let writes = source.take_writes(context, roster, &self.states, &mut self.write_counts);
                update_salvager(context, |salvager| salvager.push_unsealed_writes(version, source.fork, writes));
            }
        }
        if !self.sources.values().any(TailSource::awaits_content) {
            context.archive.stop_content_reads();
        }
        let is_replaying = self.has_batches || context.archive.salvager().get_current_plan().is_some();
        admission.hold_returning_outboxes(awaits_stripes || is_replaying && !self.is_stalled(context));
        if self.has_sources() {
            admission.allow_gaps(self.defers_outboxes(context));
            self.report_deferred_batches(context);
        }
    }

    fn report_deferred_batches(&self, context: &mut Context) {
        let are_deferred = self.sources.values().any(|source| source.has_deferred_batches(context.now));
        if context.archive.salvager().has_deferred_batches != are_deferred {
            update_salvager(context, |salvager| salvager.has_deferred_batches = are_deferred);
        }
    }

    pub fn record_receipts(&self, context: &mut Context, receipts: &[Receipt]) {
        if self.has_sources() {
            let now = context.now;
            update_salvager(context, |salvager| salvager.record_receipts(now, receipts));
        }
    }

    pub fn admit_planned_writes(&mut self, context: &mut Context, admission: &mut Admission) {
        for write_id in std::mem::take(&mut admission.informed_outboxes.rejected_markers) {
            update_salvager(context, |salvager| salvager.cancel_write(write_id));
        }
        let plan = context.archive.salvager().get_current_plan();
        if std::mem::replace(&mut self.current_plan, plan) != plan || plan.is_none() {
            admission.forget_applied_deletions();
        }
        if context.archive.salvager().has_planned_writes() {
            admission.allow_gaps(self.defers_outboxes(context));
            admission.push_recovered(Source::Salvage, update_salvager(context, Salvager::take_planned_writes));
        }
    }

    fn has_sources(&self) -> bool {
        self.has_loss_report || !self.states.is_empty()
    }

    fn iter_readers(&mut self) -> impl Iterator<Item = &mut ExtentReader> {
        self.sources.values_mut().flat_map(|source| &mut source.readers)
    }
}

fn update_salvager<T>(context: &mut Context, update: impl FnOnce(&mut Salvager) -> T) -> T {
    context.archive.update_salvager(context.now, &mut context.presence, &mut context.link, update)
}

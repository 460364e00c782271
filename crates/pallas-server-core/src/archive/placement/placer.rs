//! Sends fragments to their planned holders and collects the acknowledgements (rules T5 and D1).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::ids::Epoch;
use pallas_wire::stripe::{FragmentId, FragmentLocation, HolderId, Stamp, Stripe};
use pallas_wire::time::Instant;

use super::planner::{Planner, Width};
use crate::archive::context::Context;
use crate::archive::effect::{JobId, Work, Workspace};
use crate::archive::manifest::Manifest;
use crate::archive::space::{Redundancy, SpaceUse};
use crate::archive::status::JobKind;
use crate::link::{Class, Flow, Transfer, TurnId};

/// The number of stripes of one job whose fragments are in memory.
const MAX_ACTIVE_STRIPES: usize = 4;
/// A placed stripe is finished after this many rounds even if some of its planned holders failed in the last.
const MAX_ROUNDS: u32 = 3;
/// A job fails if one of its stripes is not placed after this many rounds.
const MAX_ROUNDS_UNPLACED: u32 = 15;
/// A holder is passed over if it takes this long, plus a multiple of its fragment's airtime.
const STORE_TIMEOUT: Duration = Duration::from_secs(3);
const TIMEOUT_AIRTIME_MULTIPLE: u32 = 12;
/// A stripe that is not placed after [`MAX_ROUNDS`] needs the slow holders, so each further round doubles the timeout.
const MAX_TIMEOUT_DOUBLINGS: u32 = 4;
/// A seal whose placement takes longer may be falling behind the writes, so it gets all time that requests leave.
const MAX_SEAL_DURATION: Duration = Duration::from_secs(8);
/// Repairs and merges share the turns that other jobs leave. A repair gets this many bytes for each byte of a merge.
const REPAIR_WEIGHT: u64 = 2;

/// The stripes of one job. A stripe may already have locations, to which the placer adds.
pub struct Placement {
    pub job: JobId,
    pub kind: JobKind,
    pub space_use: SpaceUse,
    pub redundancy: Redundancy,
    pub width: Width,
    pub stripes: Vec<Stripe>,
}

pub struct PlacementOutcome {
    pub job: JobId,
    /// The stripes that were started, with the locations that were acknowledged.
    pub stripes: Vec<Stripe>,
    /// Whether every stripe of the job satisfies rule T5.
    pub is_placed: bool,
}

struct SentFragment {
    location: FragmentLocation,
    expires_at: Instant,
    turn: TurnId,
}

#[derive(Default)]
struct Round {
    /// The locations whose fragments the driver is encoding.
    encoding: Vec<FragmentLocation>,
    unsent: VecDeque<(FragmentLocation, Bytes)>,
    sent: Vec<SentFragment>,
    has_failure: bool,
}

impl Round {
    fn is_over(&self) -> bool {
        self.encoding.is_empty() && self.unsent.is_empty() && self.sent.is_empty()
    }
}

struct ActiveStripe {
    stripe: Stripe,
    round: Round,
    round_count: u32,
    next_round_at: Instant,
}

impl ActiveStripe {
    fn has_unsent_fragments(&self) -> bool {
        !self.round.unsent.is_empty()
    }
}

/// The fields of a [`Placement`] that its plans depend on.
#[derive(Clone, Copy)]
struct Targets {
    space_use: SpaceUse,
    redundancy: Redundancy,
    width: Width,
}

struct JobState {
    targets: Targets,
    queued: VecDeque<Stripe>,
    active: Vec<ActiveStripe>,
    finished: Vec<Stripe>,
    first_send_time: Option<Instant>,
    /// The weighted bytes that a repair or merge has sent (start-time fair queueing).
    virtual_bytes: u64,
}

pub struct Placer {
    epoch: Epoch,
    /// The most urgent kind first.
    jobs: BTreeMap<(JobKind, JobId), JobState>,
    /// The `virtual_bytes` at the start of the last fragment of a repair or merge. An idle job saves no credit below it.
    virtual_bytes: u64,
    pub class: Class,
    /// The holders that have not answered a request in time. They get no more until they do.
    unresponsive: BTreeSet<HolderId>,
    /// Content counts as a part of the seal that lists it.
    pub sent_bytes: BTreeMap<JobKind, u64>,
}

impl Placer {
    pub fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            jobs: BTreeMap::new(),
            virtual_bytes: 0,
            class: Class::Maintenance,
            unresponsive: BTreeSet::new(),
            sent_bytes: BTreeMap::new(),
        }
    }

    pub fn start_placement(&mut self, Placement { job, kind, space_use, redundancy, width, stripes }: Placement) {
        let state = JobState {
            targets: Targets { space_use, redundancy, width },
            queued: stripes.into(),
            active: Vec::new(),
            finished: Vec::new(),
            first_send_time: None,
            virtual_bytes: 0,
        };
        self.jobs.insert((kind, job), state);
    }

    pub fn count_remaining_stripes(&self, kind: JobKind, job: JobId) -> Option<usize> {
        self.jobs.get(&(kind, job)).map(|state| state.queued.len() + state.active.len())
    }

    /// Ends a job, whether or not it is complete.
    pub fn remove_job(&mut self, job: JobId) -> Option<PlacementOutcome> {
        let (_, state) = self.jobs.extract_if(.., |&(_, id), _| id == job).next()?;
        let is_placed =
            state.queued.is_empty() && state.active.is_empty() && state.finished.iter().all(Stripe::is_placed);
        let stripes = state.finished.into_iter().chain(state.active.into_iter().map(|active| active.stripe)).collect();
        Some(PlacementOutcome { job, stripes, is_placed })
    }

    pub fn on_encoded(&mut self, job: JobId, hash: Hash, fragments: Vec<Bytes>) {
        if let Some(ActiveStripe { round, .. }) = self.find_active_stripe(job, hash) {
            round.unsent = round.encoding.drain(..).zip(fragments).collect();
        }
    }

    pub fn on_stored(
        &mut self,
        context: &mut Context,
        holder: HolderId,
        id: FragmentId,
        stamp: Stamp,
        is_stored: bool,
    ) {
        self.unresponsive.remove(&holder);
        let is_current = stamp.epoch == self.epoch;
        let Some(active) = self.find_active_stripe(JobId(stamp.placement), id.stripe).filter(|_| is_current) else {
            return;
        };
        let location = FragmentLocation { holder, index: id.index };
        let Some(sent) = active.round.sent.extract_if(.., |sent| sent.location == location).next() else { return };
        active.stripe.locations.extend(is_stored.then_some(location));
        active.round.has_failure |= !is_stored;
        context.link.scheduler.finish_turn(context.now, sent.turn);
    }

    pub fn on_offline(&mut self, holder: HolderId) {
        self.unresponsive.remove(&holder);
        for ActiveStripe { round, .. } in self.jobs.values_mut().flat_map(|state| &mut state.active) {
            round.has_failure |= round.sent.extract_if(.., |sent| sent.location.holder == holder).count() > 0;
        }
    }

    /// Returns the jobs that have ended.
    pub fn poll_outcomes(&mut self, context: &mut Context, manifest: &Manifest) -> Vec<PlacementOutcome> {
        self.send_fragments(context);
        let mut ended_jobs = Vec::new();
        for (&(kind, job), state) in &mut self.jobs {
            let mut rounds = RoundStarter { context, manifest, kind, job, unresponsive: &mut self.unresponsive };
            if !state.start_rounds(&mut rounds) {
                ended_jobs.push(job);
            }
        }
        ended_jobs.into_iter().filter_map(|job| self.remove_job(job)).collect()
    }

    fn send_fragments(&mut self, context: &mut Context) {
        // Content has a class of its own, so it neither waits for other jobs nor holds them up.
        for is_content in [false, true] {
            while self.send_next_fragment(context, is_content) {}
        }
    }

    /// Returns false if no job has an unsent fragment, or the link grants no turn yet.
    fn send_next_fragment(&mut self, context: &mut Context, is_content: bool) -> bool {
        let jobs = self.jobs.iter_mut().filter(|((kind, _), state)| {
            (*kind == JobKind::Content) == is_content && state.active.iter().any(ActiveStripe::has_unsent_fragments)
        });
        let next = jobs.min_by_key(|((kind, _), state)| (JobKind::Repair.min(*kind), state.virtual_bytes));
        let Some((&(kind, job), state)) = next else { return false };
        let active = state.active.iter_mut().find(|active| active.has_unsent_fragments());
        let Some(ActiveStripe { stripe, round, round_count, .. }) = active else { return false };
        let Some((location, data)) = round.unsent.pop_front() else { return false };
        if !context.presence.is_online(location.holder) || self.unresponsive.contains(&location.holder) {
            round.has_failure = true;
            return true;
        }
        // A seal ends only with the commit of its manifest.
        let (flow, class) = match kind {
            JobKind::Seal | JobKind::Manifest => (Flow::Seal, self.class),
            JobKind::Content => (Flow::ContentPlacement, Class::Attachment),
            _ => (Flow::Placement, self.class),
        };
        if kind == JobKind::Seal && context.now - *state.first_send_time.get_or_insert(context.now) > MAX_SEAL_DURATION
        {
            context.link.inherit_class(context.now, Flow::Seal, Class::Subscription);
        }
        let Some(grant) = context.poll_grant(Transfer::new(flow, class, location.holder)) else {
            round.unsent.push_front((location, data));
            return false;
        };
        let byte_count = data.len() as u64;
        *self.sent_bytes.entry(if is_content { JobKind::Seal } else { kind }).or_default() += byte_count;
        if kind >= JobKind::Repair {
            self.virtual_bytes = self.virtual_bytes.max(state.virtual_bytes);
            state.virtual_bytes =
                self.virtual_bytes + byte_count * if kind == JobKind::Repair { 1 } else { REPAIR_WEIGHT };
        }
        let timeout = STORE_TIMEOUT * (1 << round_count.saturating_sub(MAX_ROUNDS).min(MAX_TIMEOUT_DOUBLINGS))
            + grant.cost.get_airtime(byte_count) * TIMEOUT_AIRTIME_MULTIPLE;
        let turn = context.link.start_turn(context.now, grant, byte_count);
        round.sent.push(SentFragment { location, expires_at: context.now + timeout, turn });
        let (id, stamp) = (stripe.get_fragment_id(location.index), Stamp { epoch: self.epoch, placement: job.0 });
        context.send_request(location.holder, HolderRequest::Store { id, stamp, data });
        true
    }

    fn find_active_stripe(&mut self, job: JobId, hash: Hash) -> Option<&mut ActiveStripe> {
        self.find_job(job)?.active.iter_mut().find(|active| active.stripe.hash() == hash)
    }

    fn find_job(&mut self, job: JobId) -> Option<&mut JobState> {
        self.jobs.iter_mut().find(|((_, id), _)| *id == job).map(|(_, state)| state)
    }
}

impl JobState {
    /// Returns false once every stripe is finished, or one cannot be placed.
    fn start_rounds(&mut self, rounds: &mut RoundStarter) -> bool {
        let mut index = 0;
        while index < MAX_ACTIVE_STRIPES {
            if index == self.active.len() {
                let Some(stripe) = self.queued.pop_front() else { break };
                let next_round_at = rounds.context.now;
                self.active.push(ActiveStripe { stripe, round: Round::default(), round_count: 0, next_round_at });
            }
            if rounds.advance_stripe(&mut self.active[index], self.targets) {
                index += 1;
                continue;
            }
            let mut stripe = self.active.remove(index).stripe;
            stripe.sort_locations();
            rounds.context.state.ledger.release_fragments(rounds.job, stripe.hash());
            let has_failed = !stripe.is_placed() && rounds.kind != JobKind::Repair;
            self.finished.push(stripe);
            if has_failed {
                return false;
            }
        }
        !self.active.is_empty()
    }
}

/// Plans the rounds of one job. Each round gives a stripe the fragments that it still lacks.
struct RoundStarter<'a, 'b> {
    context: &'a mut Context<'b>,
    manifest: &'a Manifest,
    kind: JobKind,
    job: JobId,
    unresponsive: &'a mut BTreeSet<HolderId>,
}

impl RoundStarter<'_, '_> {
    /// Returns false once `active` needs no more rounds, or has had too many.
    fn advance_stripe(&mut self, active: &mut ActiveStripe, targets: Targets) -> bool {
        for expired in active.round.sent.extract_if(.., |sent| self.context.is_due(sent.expires_at)) {
            self.unresponsive.insert(expired.location.holder);
            active.round.has_failure = true;
        }
        while active.round.is_over() {
            if self.kind != JobKind::Repair {
                // A device that was wiped between two rounds must not count twice (rule I2).
                let presence = &*self.context.presence;
                active.stripe.locations.retain(|location| !presence.is_replaced(location.holder));
            }
            let round_limit = match active.stripe.is_placed() || self.kind == JobKind::Repair {
                true if active.round.has_failure => MAX_ROUNDS,
                true => 1,
                false => MAX_ROUNDS_UNPLACED,
            };
            if active.round_count >= round_limit {
                return false;
            }
            if !self.context.is_due(active.next_round_at) {
                break;
            }
            self.start_round(active, targets);
        }
        true
    }

    fn start_round(&mut self, active: &mut ActiveStripe, targets: Targets) {
        let mut planner = Planner::new(self.context, self.manifest, targets.redundancy);
        planner.width = targets.width;
        let encoding = planner.plan_additions(&active.stripe, targets.space_use, self.unresponsive);
        self.context.state.ledger.reserve_fragments(self.job, self.kind, &active.stripe, &encoding);
        if encoding.is_empty() || active.round_count >= MAX_ROUNDS {
            active.next_round_at = self.context.now + self.context.config.retry_delay;
        }
        if !encoding.is_empty() {
            let (hash, data_count) = (active.stripe.hash(), active.stripe.data_count);
            let indexes = encoding.iter().map(|location| location.index).collect();
            self.context.start_work(self.job, Workspace::Live, Work::EncodeFragments { hash, data_count, indexes });
        }
        active.round = Round { encoding, ..Round::default() };
        active.round_count += 1;
    }
}

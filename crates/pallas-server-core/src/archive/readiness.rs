//! Could this site rebuild now, and at its emptiest hour of the past week?

use std::collections::VecDeque;
use std::time::Duration;

use pallas_codec::block::MIN_SECTIONED_SEGMENT_SIZE;
use pallas_codec::hash::Hash;
use pallas_wire::ids::Member;
use pallas_wire::quorum::{FAULT_BOUND, GENESIS_VOTER_COUNT, get_voter_quorum};
use pallas_wire::register::RegisterValue;
use pallas_wire::simulation::Mutation;
use pallas_wire::stripe::{HolderId, Stripe};
use rustc_hash::{FxHashMap, FxHashSet};

use super::airtime::{TRANSPORT_OVERHEAD_FACTOR, estimate_pull_airtime};
use super::context::{Context, QuorumNeed};
use super::coverage::{Shortfall, name_needed_devices};
use super::manifest::Manifest;
use super::space::{Balances, advise_storage};
use super::status::{
    Advice, Coverage, EmptiestHour, NeededSleepers, ReadinessReport, RestorePolicy, SpaceStatus, Verdict,
};
use super::verification::VerificationEstimate;
use crate::link::costs::LinkCosts;
use crate::membership::presence::{DeviceRecord, Presence};

/// With this many stable devices, they alone can rebuild the site after several of them fail.
const RECOMMENDED_STABLE_COUNT: usize = 12;
/// The time for discovery, election and tail recovery.
const SUCCESSION_DURATION: Duration = Duration::from_secs(4);
/// What each connected device transfers in a rebuild: its handshake, the certificate, a probe and its first requests.
const SESSION_BYTES: u64 = 18_000;
const STORAGE_WARNING_DAYS: u64 = 42;
const ADVISED_STORAGE_DAYS: u64 = 2 * STORAGE_WARNING_DAYS;
/// A site is ready if it has the margin of promise 1.
const READY_MARGIN: i32 = FAULT_BOUND as i32;
/// The devices to bring are chosen for at most this many stripes. The next evaluation names those that the others need.
const MAX_SHORTFALL_COUNT: usize = 4_096;

impl QuorumNeed {
    pub fn find_shortfall(&self, presence: &Presence, is_present: impl Fn(HolderId) -> bool) -> Option<Shortfall> {
        Shortfall::find(
            self.required_count,
            self.members.iter().map(|&member| presence.get_holder_id(member)),
            is_present,
        )
    }
}

/// Returns the voter sets (rule S3) and ensembles (rule S5) that a spare needs under `value`.
pub(crate) fn list_quorum_needs(value: &RegisterValue) -> Vec<QuorumNeed> {
    let create_need = |members: &mut dyn Iterator<Item = &Member>, required_count| QuorumNeed {
        members: members.copied().collect(),
        required_count,
    };
    let voter_sets = value.membership.voter_sets.iter();
    let voter_needs = voter_sets.map(|voters| create_need(&mut voters.keys(), get_voter_quorum(voters.len())));
    let ensemble_needs = value.extents.iter().map(|extent| &extent.ensemble).map(|ensemble| {
        // Any n - w + k + f definite answers decide every position.
        create_need(&mut ensemble.members.iter(), ensemble.get_fence_quorum() + ensemble.data_count - 1)
    });
    voter_needs.chain(ensemble_needs).collect()
}

/// What one set of devices has of the stripes that have been added so far.
struct StripeCoverage {
    present: FxHashSet<HolderId>,
    /// Only the fragments of these count, and none of a revoked or replaced store.
    confirmed: FxHashSet<HolderId>,
    margin: i32,
    blocked_count: usize,
    /// Those of the last [`MAX_SHORTFALL_COUNT`] blocked stripes.
    shortfalls: VecDeque<Shortfall>,
}

impl StripeCoverage {
    fn new(context: &Context, present: FxHashSet<HolderId>) -> Self {
        let is_confirmed = |&holder: &HolderId| {
            context.state.confirmations.is_confirmed(holder)
                && !context.presence.get_device(holder).is_some_and(DeviceRecord::is_excluded)
        };
        let confirmed = present.iter().copied().filter(is_confirmed).collect();
        Self { present, confirmed, margin: i32::MAX, blocked_count: 0, shortfalls: VecDeque::new() }
    }

    /// Returns the margin of `stripe`.
    fn add_stripe(&mut self, stripe: &Stripe) -> i32 {
        let margin = stripe.compute_margin(|holder| self.confirmed.contains(&holder));
        self.margin = self.margin.min(margin);
        let holders = stripe.locations.iter().map(|location| location.holder);
        if margin < 0
            && let Some(shortfall) =
                Shortfall::find(stripe.data_count.into(), holders, |holder| self.present.contains(&holder))
        {
            self.blocked_count += 1;
            if self.shortfalls.len() == MAX_SHORTFALL_COUNT {
                self.shortfalls.pop_front();
            }
            self.shortfalls.push_back(shortfall);
        }
        margin
    }
}

/// The share of a large segment that a rebuild on demand leaves on the devices: all but its dictionary and its outlines.
const TYPICAL_DEFERRED_SHARE: f64 = 0.88;

/// Evaluates the site with the devices that were online at its start, and not just passing through a wake-up.
pub(super) struct ReadinessEvaluation {
    now: StripeCoverage,
    /// With the time since that hour.
    emptiest_hour: Option<(Duration, StripeCoverage)>,
    pull_airtime: Duration,
    verification: VerificationEstimate,
    /// The same for the blocks with outlines.
    block_verification: VerificationEstimate,
    /// The part of `pull_airtime` that a rewrite for [`RestorePolicy::OnDemand`] would save.
    rewrite_saving: Duration,
    unread_attachments: Vec<Hash>,
}

impl ReadinessEvaluation {
    pub fn start(context: &Context, manifest: &Manifest, online: impl IntoIterator<Item = HolderId>) -> Self {
        let is_awake = |holder: &HolderId| context.presence.get_device(*holder).is_some_and(DeviceRecord::is_awake);
        let emptiest_hour = context.presence.list_past_attendance().min_by_key(|(age, holders)| (holders.len(), *age));
        let now = StripeCoverage::new(context, online.into_iter().filter(is_awake).collect());
        Self {
            verification: VerificationEstimate::new(context.presence, &now.confirmed),
            block_verification: VerificationEstimate::new(context.presence, &now.confirmed),
            rewrite_saving: Duration::ZERO,
            now,
            emptiest_hour: emptiest_hour
                .map(|(age, holders)| (age, StripeCoverage::new(context, holders.into_iter().collect()))),
            pull_airtime: Duration::ZERO,
            unread_attachments: manifest.list_sliced_attachments(context.config),
        }
    }

    /// Returns false if every slice has been read.
    pub fn read_next_slice(&mut self, context: &Context, manifest: &Manifest) -> bool {
        let start = self.unread_attachments.len().saturating_sub(context.config.slice_stripe_count);
        let hashes = self.unread_attachments.split_off(start);
        hashes
            .iter()
            .filter_map(|&hash| manifest.get_stripe(hash))
            .for_each(|stripe| self.add_stripe(context, stripe, true));
        !hashes.is_empty()
    }

    /// Reads the other stripes last, because merges replace them while the slices are read.
    pub fn finish(mut self, context: &Context, manifest: &Manifest) -> ReadinessReport {
        let segments = manifest.segments.iter().filter(|_| !manifest.has_sliced_attachments(context.config));
        let attachments = FxHashSet::from_iter(segments.flat_map(|segment| segment.split_stripes().1));
        for stripe in manifest.iter_unsliced_stripes(context.config) {
            self.add_stripe(context, stripe, attachments.contains(&stripe.hash()));
        }
        for segment in manifest.segments.iter().filter(|segment| segment.raw_bytes >= MIN_SECTIONED_SEGMENT_SIZE) {
            let stripes = || segment.split_stripes().0.iter().filter_map(|&hash| manifest.get_stripe(hash));
            let estimate_airtime = |stripe| {
                estimate_pull_airtime(&context.link.costs, stripe, |holder| self.now.present.contains(&holder))
            };
            let [total, outlined]: [Duration; 2] = [false, true].map(|needs_outline| {
                stripes()
                    .filter(|stripe| !needs_outline || stripe.has_outline())
                    .map(|stripe| estimate_airtime(stripe))
                    .sum()
            });
            self.rewrite_saving += total.mul_f64(TYPICAL_DEFERRED_SHARE).saturating_sub(outlined);
        }
        create_report(context, manifest, self)
    }

    fn add_stripe(&mut self, context: &Context, stripe: &Stripe, is_attachment: bool) {
        let margin = self.now.add_stripe(stripe);
        if let Some((_, coverage)) = &mut self.emptiest_hour {
            coverage.add_stripe(stripe);
        }
        let airtime = estimate_pull_airtime(&context.link.costs, stripe, |holder| self.now.present.contains(&holder));
        self.pull_airtime += airtime;
        if is_attachment {
            self.verification.add_stripe(stripe, margin, airtime);
        } else if stripe.has_outline() {
            self.block_verification.add_stripe(stripe, margin, airtime);
        }
    }
}

fn create_report(context: &Context, manifest: &Manifest, evaluation: ReadinessEvaluation) -> ReadinessReport {
    let presence = &*context.presence;
    let estimate_time = |airtime| estimate_rebuild_time(&context.link.costs, airtime, &evaluation.now.present);
    let full_time = estimate_time(evaluation.pull_airtime);
    let records_airtime = evaluation.verification.reduce_pull_time(evaluation.pull_airtime);
    let outlined_airtime = evaluation.block_verification.reduce_pull_time(records_airtime);
    let [records_time, outlined_time, on_demand_time] =
        [records_airtime, outlined_airtime, outlined_airtime.saturating_sub(evaluation.rewrite_saving)]
            .map(estimate_time);
    let (now, shortfalls) = evaluate_coverage(presence, &context.state.quorum_needs, evaluation.now);
    let needed_sleepers = find_needed_sleepers(context, shortfalls, now.device_count);
    let sleeper_wait_seconds = needed_sleepers.and_then(|sleepers| sleepers.wait_seconds);
    // The voters and the ensemble follow attendance, so today's sets say nothing about another hour.
    let emptiest_hour = evaluation.emptiest_hour.map(|(age, stripes)| EmptiestHour {
        seconds_ago: age.as_secs(),
        coverage: evaluate_coverage(presence, &[], stripes).0,
    });
    let balances = context.compute_balances(manifest);
    let redundancy = balances.redundancy;
    let stable_device_count = presence.iter().filter(|(_, device)| presence.is_stable(device)).count();

    let mut advice = Vec::new();
    if !now.needed_devices.is_empty() {
        advice.push(Advice::BringDevices { names: now.needed_devices.clone() });
    } else if now.margin < READY_MARGIN {
        advice.push(Advice::ConnectDevices { count: (READY_MARGIN - now.margin) as usize });
    }
    if emptiest_hour.as_ref().is_some_and(|hour| hour.coverage.margin < READY_MARGIN) {
        let count = RECOMMENDED_STABLE_COUNT.saturating_sub(stable_device_count);
        advice.push(if count > 0 { Advice::AddStableDevices { count } } else { Advice::AwaitRepair });
    }
    if !context.state.outdated_servers.is_empty() {
        advice.push(Advice::UpgradeSpares { names: context.state.outdated_servers.clone() });
    }
    advice.extend(context.state.is_salvaging.then_some(Advice::AwaitSalvage));
    advice.extend(list_storage_advice(&balances, context.state.space));
    let [full_rebuild_seconds, records_rebuild_seconds, outlined_seconds, on_demand_rebuild_seconds] =
        [full_time, records_time, outlined_time, on_demand_time]
            .map(|time| time.as_secs() + sleeper_wait_seconds.unwrap_or(0));
    let add_undigested_share = |seconds: u64, deferrable_bytes: u64| {
        let extra_seconds = full_rebuild_seconds.saturating_sub(seconds);
        seconds + (extra_seconds * manifest.sum_undigested_bytes() / deferrable_bytes.max(1)).min(extra_seconds)
    };
    let expected_rebuild_seconds = match manifest.restore_policy {
        RestorePolicy::Full => full_rebuild_seconds,
        RestorePolicy::Records => {
            add_undigested_share(records_rebuild_seconds, manifest.sum_attachment_bytes(&manifest.segments))
        }
        RestorePolicy::OnDemand => {
            add_undigested_share(outlined_seconds, manifest.sum_stored_bytes(&manifest.segments))
        }
    };
    ReadinessReport {
        verdict: match (now.margin, advice.is_empty()) {
            (..0, _) => Verdict::Blocked,
            (_, false) => Verdict::AtRisk,
            (_, true) => Verdict::Ready,
        },
        now,
        emptiest_hour,
        needed_sleepers,
        expected_rebuild_seconds,
        restore_policy: manifest.restore_policy,
        full_rebuild_seconds,
        records_rebuild_seconds,
        on_demand_rebuild_seconds,
        deferrable_seconds: estimate_deferrable_seconds(
            context,
            manifest,
            full_rebuild_seconds,
            redundancy.stored_bytes,
        ),
        stable_device_count,
        min_spare_release: context.state.format_level.get_first_release().to_string(),
        stored_bytes: redundancy.stored_bytes,
        capacity_bytes: redundancy.capacity_bytes,
        expansion: redundancy.expansion(),
        advice,
    }
}

fn find_needed_sleepers(
    context: &Context,
    mut shortfalls: Vec<Shortfall>,
    awake_count: usize,
) -> Option<NeededSleepers> {
    let presence = &*context.presence;
    let sleepers = presence.iter().filter(|(_, device)| presence.is_probably_asleep(device)).map(|(holder, _)| holder);
    let lacking_count = get_voter_quorum(GENESIS_VOTER_COUNT).saturating_sub(awake_count);
    shortfalls.extend(Shortfall::find(lacking_count, sleepers.clone(), |_| false));
    // Holder ids are random, so their order is that of arbitrary people.
    let ranks: FxHashMap<HolderId, usize> = sleepers.zip(1..).collect();
    let get_sleep_seconds = |holder| {
        let device = presence.get_device(holder).filter(|_| ranks.contains_key(&holder))?;
        Some(device.estimate_sleep_duration(context.now)?.as_secs())
    };
    let mut needed = NeededSleepers { count: 0, wait_seconds: Some(0) };
    for shortfall in &shortfalls {
        needed.count = needed.count.max(shortfall.find_covering_key(|holder| ranks.get(&holder).copied())?);
        needed.wait_seconds =
            needed.wait_seconds.and_then(|seconds| Some(seconds.max(shortfall.find_covering_key(get_sleep_seconds)?)));
    }
    (needed.count > 0).then_some(needed)
}

/// Returns the attachments' share of `rebuild_seconds`, if deferring them would save a noticeable time.
fn estimate_deferrable_seconds(
    context: &Context,
    manifest: &Manifest,
    rebuild_seconds: u64,
    stored_bytes: u64,
) -> Option<u64> {
    const MIN_SECONDS: u64 = 120;
    let seconds = (rebuild_seconds * manifest.sum_attachment_bytes(&manifest.segments)).checked_div(stored_bytes)?;
    let pulls_attachments = manifest.restore_policy == RestorePolicy::Full && !context.config.defers_attachments;
    (seconds >= MIN_SECONDS && pulls_attachments).then_some(seconds)
}

fn list_storage_advice(balances: &Balances, space: Option<SpaceStatus>) -> Vec<Advice> {
    let SpaceStatus { shortage, days_until_full, growth_bytes_per_day, .. } = space.unwrap_or_default();
    let forecast = days_until_full.filter(|&days| days < STORAGE_WARNING_DAYS).map(|days| Advice::PlanStorage { days });
    let mut advice = Vec::from_iter(shortage.map(Advice::EndShortage).or(forecast));
    // On a small or uneven site, the space runs out although the sum of the capacities looks sufficient.
    let is_nearly_full = space.is_some_and(|space| space.free_bytes < balances.stored_bytes() / 3);
    if !advice.is_empty() || is_nearly_full || balances.redundancy.is_scarce() {
        let growth_bytes = (balances.stored_bytes() / 2).max(growth_bytes_per_day * ADVISED_STORAGE_DAYS);
        advice.extend(advise_storage(balances, growth_bytes));
    }
    advice
}

/// Uses the measured link cost of each device in `present`.
fn estimate_rebuild_time(costs: &LinkCosts, pull_airtime: Duration, present: &FxHashSet<HolderId>) -> Duration {
    let sessions = present.iter().map(|&holder| costs.get_cost(holder).get_airtime(SESSION_BYTES));
    SUCCESSION_DURATION + (pull_airtime + sessions.sum()).mul_f64(TRANSPORT_OVERHEAD_FACTOR)
}

fn evaluate_coverage(
    presence: &Presence,
    quorum_needs: &[QuorumNeed],
    stripes: StripeCoverage,
) -> (Coverage, Vec<Shortfall>) {
    let (present, blocked_stripe_count, mut shortfalls) =
        (stripes.present, stripes.blocked_count, Vec::from(stripes.shortfalls));
    let is_present = |holder| present.contains(&holder);
    // A revoked device still votes, but joins no new ensemble.
    let usable = present.iter().filter(|&&holder| {
        presence.get_device(holder).is_none_or(|device| !device.is_online() || device.is_eligible())
    });
    let mut margin = stripes.margin.min(usable.count() as i32 - get_voter_quorum(GENESIS_VOTER_COUNT) as i32);
    for QuorumNeed { members, required_count } in
        quorum_needs.iter().filter(|_| !Mutation::ReadinessIgnoresQuorums.is_enabled())
    {
        let members = Vec::from_iter(members.iter().map(|&member| presence.get_holder_id(member)));
        let present_count = members.iter().filter(|&&member| is_present(member)).count();
        margin = margin.min(present_count as i32 - *required_count as i32);
        shortfalls.extend(Shortfall::find(*required_count, members.iter().copied(), is_present));
    }
    let needed_devices = name_needed_devices(presence, &shortfalls);
    (Coverage { device_count: present.len(), margin, blocked_stripe_count, needed_devices }, shortfalls)
}

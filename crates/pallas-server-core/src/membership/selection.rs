//! Chooses the voter set and the ensemble, and decides when to change them.

use std::cmp::Reverse;
use std::time::Duration;

use pallas_wire::ids::{BatchPosition, Member};
use pallas_wire::quorum::{Ensemble, FAULT_BOUND, GENESIS_VOTER_COUNT, MIN_ENSEMBLE_SIZE, get_voter_quorum};
use pallas_wire::time::Instant;
use rand::Rng;
use rand::seq::SliceRandom;

use super::ensemble_rank::{EnsembleRank, EnsembleRanking};
use super::presence::{DeviceRecord, Presence};
use crate::link::costs::LinkCosts;

/// With this many stable devices online, a set consists of stable devices, padded to [`PADDED_SIZE`].
const MIN_STABLE_COUNT: usize = 5;
const PADDED_SIZE: usize = GENESIS_VOTER_COUNT;
/// A member that has been absent for this long is replaced even if its set has enough margin.
const ABSENCE_LIMIT: Duration = Duration::from_secs(60);
/// At the start of an epoch, members need this long to connect. Until then their absence says nothing.
const CONNECTION_GRACE: Duration = Duration::from_secs(2);
/// Twice the time from a silent departure to the commit of a new set, because departures are detected in groups.
const DEPARTURE_WINDOW: Duration = Duration::from_secs(16);
/// Availabilities that differ by less are equal, so that chance spreads the burden of membership.
const AVAILABILITY_STEP: f64 = 0.01;
/// An absent member gives way to another absent device only if the availability of that is higher by this much.
const MEMBER_AVAILABILITY_BONUS: f64 = 0.2;
/// With this much space for batches, a member can take any write that is not bulk data.
const AMPLE_TAIL_BYTES: u64 = 128 << 10;
/// With more devices online, the site is too busy to give up its quorum for that of the morning.
const MAX_HANDOVER_ONLINE_COUNT: usize = 2 * PADDED_SIZE;

/// The sizes and quorum of one kind of set.
struct SetRules<'a> {
    /// With fewer devices online, no set is selected.
    min_online_count: usize,
    /// Absent devices are added if the set would otherwise be smaller.
    min_size: usize,
    max_size: usize,
    /// Returns, for the size of a set, how many absences use up its margin.
    get_margin: fn(usize) -> usize,
    ranking: Option<&'a EnsembleRanking>,
    /// The set changes if fast devices could replace more slow members than this.
    max_slow_count: usize,
    /// Whether the devices that are expected after the night must form a quorum.
    needs_morning_quorum: bool,
}

/// One decision about a set.
pub struct SetSelector<'a> {
    pub presence: &'a mut Presence,
    pub costs: &'a LinkCosts,
    pub now: Instant,
    /// False while a rebuilding server lacks the site's statistics. It then only replaces absent members.
    pub has_statistics: bool,
}

struct Candidate<'a> {
    device: &'a DeviceRecord,
    /// Compared before `availability`.
    class: CandidateClass,
    availability: f64,
    /// How many of the members selected so far leave together with this device.
    correlated_member_count: u32,
}

/// The fields are in the order of their importance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct CandidateClass {
    /// False if the device lacks the space for a waiting write, and enough others have it. Voters need none.
    has_required_space: bool,
    is_healthy: bool,
    is_awake: bool,
    /// The logarithm of the space for batches, up to [`AMPLE_TAIL_BYTES`]. Voters need none.
    tail_space_class: u32,
    /// A slow device is not stable for the ensemble, where it would take a large share of the link for itself.
    is_stable: bool,
    is_fast: bool,
    /// False for a device outside the set whose link is unmeasured, and may cause another change.
    is_known: bool,
    ensemble_rank: EnsembleRank,
    is_member: bool,
    is_charging: bool,
}

impl Candidate<'_> {
    fn get_rank(&self) -> (CandidateClass, u32) {
        (
            self.class,
            (self.availability / f64::from(1 + self.correlated_member_count) / AVAILABILITY_STEP).round() as u32,
        )
    }

    fn is_preferred(&self) -> bool {
        self.class.is_healthy && self.class.is_awake
    }
}

/// Returns an ensemble of `members`, with the k and w for its size.
pub fn create_ensemble(members: Vec<Member>) -> Ensemble {
    Ensemble { data_count: get_data_count(members.len()), write_quorum: get_write_quorum(members.len()), members }
}

/// Returns an ensemble for draining backlogs, whose fragments take as little as half the bytes. It survives the same
/// losses, because w - k is the same, but a round waits for all members but one.
pub fn create_drain_ensemble(members: Vec<Member>) -> Ensemble {
    let Ensemble { members, data_count, write_quorum } = create_ensemble(members);
    let increase = members.len().saturating_sub(write_quorum + 1);
    Ensemble { members, data_count: data_count + increase, write_quorum: write_quorum + increase }
}

fn get_data_count(ensemble_size: usize) -> usize {
    if ensemble_size >= 12 { 4 } else { (ensemble_size / 4).max(1) }
}

/// From 11 members on, the quorum leaves a margin of one.
fn get_write_quorum(ensemble_size: usize) -> usize {
    (get_data_count(ensemble_size) + 2 * FAULT_BOUND + usize::from(ensemble_size >= 11))
        .max((2 * ensemble_size + 1) / 3)
}

fn get_voter_margin(voter_count: usize) -> usize {
    voter_count.saturating_sub(get_voter_quorum(voter_count))
}

/// A spare needs n - w + k + f members (rule S5), and f more may fail with the server.
fn get_ensemble_margin(ensemble_size: usize) -> usize {
    get_write_quorum(ensemble_size) - get_data_count(ensemble_size) - 2 * FAULT_BOUND
}

/// Returns whether a closed extent of `ensemble` must be sealed now: after f losses and one more departure, a spare
/// would have no more than the n - w + k members that it needs.
pub fn is_seal_urgent(ensemble: &Ensemble, is_online: impl Fn(&Member) -> bool) -> bool {
    let absent_count = ensemble.members.iter().filter(|member| !is_online(member)).count();
    absent_count + FAULT_BOUND + 1 + ensemble.data_count >= ensemble.write_quorum
        || absent_count + ensemble.write_quorum >= ensemble.members.len()
}

impl SetSelector<'_> {
    /// Returns the voters that should replace `current`, or `None` to keep them.
    pub fn select_voters(&self, current: &[Member], max_size: usize, rng: &mut impl Rng) -> Option<Vec<Member>> {
        let min_online_count = get_voter_quorum(PADDED_SIZE);
        // Every device must learn of new voters, which pays only on a busy site with several slow ones.
        let max_slow_count =
            if self.presence.ensemble_ranking.allows_improvement { current.len() / 8 } else { usize::MAX };
        let rules = SetRules {
            min_online_count,
            min_size: PADDED_SIZE,
            max_size,
            get_margin: get_voter_margin,
            ranking: None,
            max_slow_count,
            needs_morning_quorum: self.presence.online_count() <= MAX_HANDOVER_ONLINE_COUNT
                && self.presence.is_quorum_loss_expected(),
        };
        self.select_set(&rules, current, rng)
    }

    /// Returns the ensemble that should replace `current`, or `None` to keep it or if too few devices are online.
    /// The batches up to `saved_position` are first charged to the ranks of `current`.
    pub fn select_ensemble(
        &mut self,
        current: &[Member],
        saved_position: BatchPosition,
        max_size: usize,
        rng: &mut impl Rng,
    ) -> Option<Ensemble> {
        self.presence.ensemble_ranking.update_ranks(self.now, current, saved_position, max_size);
        let min_size = MIN_ENSEMBLE_SIZE;
        let rules = SetRules {
            min_online_count: min_size,
            min_size,
            max_size,
            get_margin: get_ensemble_margin,
            ranking: Some(&self.presence.ensemble_ranking),
            max_slow_count: 0,
            needs_morning_quorum: false,
        };
        self.select_set(&rules, current, rng).map(create_ensemble)
    }

    fn select_set(&self, rules: &SetRules, current: &[Member], rng: &mut impl Rng) -> Option<Vec<Member>> {
        let mut candidates = self.list_candidates(rules, current);
        if rules.needs_morning_quorum {
            self.retain_morning_candidates(rules, current, &mut candidates);
        }
        let size = self.choose_size(rules, current, &candidates);
        let is_change_due = current.is_empty()
            || self.has_members_to_replace(rules, current)
            || lacks_required_space(current, &candidates)
            || candidates
                .iter()
                .any(|candidate| candidate.class.is_member && candidate.device.session.is_in_background)
            || self.has_statistics && is_improvable(rules, current, size, &candidates)
            || rules.ranking.is_some_and(|ranking| ranking.allows_improvement) && has_outranked_member(&candidates)
            || count_replaceable_slow_members(&candidates) > rules.max_slow_count;
        let failed_count = self.count_failed_members(current);
        if candidates.len() < rules.min_online_count || !is_change_due && failed_count == 0 {
            return None;
        }
        candidates.shuffle(rng);
        let mut selected = select_diverse_members(candidates, size);
        self.pad_with_absent_members(&mut selected, current, rules);
        selected.sort_unstable();
        let is_unchanged = selected.len() == current.len() && current.iter().all(|member| selected.contains(member));
        // On a full site, one failed device would otherwise replace another, again and again.
        let is_useful = is_change_due || self.count_failed_members(&selected) < failed_count;
        (is_useful && !is_unchanged).then_some(selected)
    }

    /// Returns whether `device` must leave its sets. The members of a committed level support it unless they are known
    /// not to, but an upgrade needs proof of that.
    fn is_excluded(&self, device: &DeviceRecord) -> bool {
        let is_upgrading = self.presence.member_format_level > self.presence.format_level;
        let is_judged = is_upgrading || self.presence.find_release(device.member).is_some();
        device.is_excluded() || is_judged && !self.presence.can_vote(device)
    }

    fn count_failed_members(&self, members: &[Member]) -> usize {
        let devices =
            members.iter().filter_map(|&member| self.presence.get_device(self.presence.get_holder_id(member)));
        devices.filter(|device| device.has_failed(self.now)).count()
    }

    fn list_candidates(&self, rules: &SetRules, current: &[Member]) -> Vec<Candidate<'_>> {
        let eligible =
            self.presence.iter().filter(|(_, device)| device.is_eligible() && self.presence.can_vote(device));
        let required_bytes = self.get_required_tail_bytes();
        let candidates = eligible.map(|(holder, device)| {
            let (is_member, is_charging) = (current.contains(&device.member), device.session.is_charging);
            let is_fast = !self.costs.is_slow(holder);
            let is_stable = self.presence.is_stable(device) && (is_fast || rules.ranking.is_none());
            let rank = rules.ranking.map(|ranking| ranking.get_rank(device.member, is_member, is_charging, is_stable));
            let tail_bytes = device.session.tail_free_bytes.filter(|_| rules.ranking.is_some()).unwrap_or(u64::MAX);
            let class = CandidateClass {
                has_required_space: tail_bytes >= required_bytes,
                is_healthy: !device.has_failed(self.now),
                is_awake: !device.is_transient(self.now),
                tail_space_class: tail_bytes.clamp(1, AMPLE_TAIL_BYTES).ilog2(),
                is_stable,
                is_fast,
                is_known: is_member || !self.costs.needs_long_sample(holder),
                ensemble_rank: rank.unwrap_or_default(),
                is_member,
                is_charging,
            };
            Candidate {
                device,
                class,
                availability: self.presence.get_availability(device),
                correlated_member_count: 0,
            }
        });
        candidates.collect()
    }

    /// Returns 0 unless some ensemble could take the waiting write.
    fn get_required_tail_bytes(&self) -> u64 {
        let (required_bytes, expires_at) = self.presence.tail_requirement;
        let mut sufficient = (self.presence.devices.values())
            .filter(|device| device.is_eligible() && device.session.tail_free_bytes >= Some(required_bytes));
        if self.now < expires_at && sufficient.nth(MIN_ENSEMBLE_SIZE - 1).is_some() { required_bytes } else { 0 }
    }

    fn is_expected_in_morning(&self, member: &Member) -> bool {
        let device = self.presence.get_device(self.presence.get_holder_id(*member));
        device.is_some_and(|device| device.session.is_expected_after_quorum_loss && !self.presence.is_lost(device))
    }

    /// If the evening shift took the quorum home, nothing would be saved until it returns. So one other candidate stays
    /// at most, and only to complete a quorum: a device of the morning may have its day off.
    fn retain_morning_candidates(&self, rules: &SetRules, current: &[Member], candidates: &mut Vec<Candidate>) {
        let is_expected = |candidate: &Candidate| self.is_expected_in_morning(&candidate.device.member);
        let expected_count = candidates.iter().filter(|candidate| is_expected(candidate)).count();
        let retained_count = rules.min_online_count.clamp(expected_count, expected_count + 1);
        let expected_member_count = current.iter().filter(|member| self.is_expected_in_morning(member)).count();
        if retained_count >= rules.min_online_count || expected_member_count >= get_voter_quorum(current.len()) {
            candidates.sort_by_key(|candidate| Reverse((is_expected(candidate), candidate.get_rank())));
            candidates.truncate(retained_count);
        }
    }

    fn choose_size(&self, rules: &SetRules, current: &[Member], candidates: &[Candidate]) -> usize {
        let preferred = candidates.iter().filter(|candidate| candidate.is_preferred());
        let stable_count = preferred.clone().filter(|candidate| candidate.class.is_stable).count();
        let ideal_size = if stable_count >= MIN_STABLE_COUNT { stable_count } else { preferred.count() };
        let max_size = if self.has_statistics || current.is_empty() { rules.max_size } else { current.len() };
        let sufficient_count = candidates.iter().filter(|candidate| candidate.class.has_required_space).count();
        ideal_size.min(sufficient_count).max(PADDED_SIZE).min(max_size).min(candidates.len())
    }

    /// Returns whether a member is excluded or has been absent for long, or half of the set's margin is gone, or
    /// all of it will be before the next departures are detected.
    fn has_members_to_replace(&self, rules: &SetRules, current: &[Member]) -> bool {
        let observed = self.now - self.presence.observing_since;
        let mut absent_count = 0;
        for &member in current {
            let absence = match self.presence.get_device(self.presence.get_holder_id(member)) {
                Some(device) if self.is_excluded(device) => return true,
                Some(device) if device.is_online() => continue,
                Some(device) => self.now - device.session.changed_at,
                None => observed,
            };
            if absence >= ABSENCE_LIMIT {
                return true;
            }
            absent_count += 1;
        }
        let margin = (rules.get_margin)(current.len());
        absent_count > 0
            && observed >= CONNECTION_GRACE
            && (2 * absent_count >= margin || absent_count + self.predict_departures(current.len()) >= margin)
    }

    /// Returns how many of `member_count` members leave in the next [`DEPARTURE_WINDOW`], if devices go on leaving as in the last.
    fn predict_departures(&self, member_count: usize) -> usize {
        let has_just_left = |device: &&DeviceRecord| {
            let changed_at = device.session.changed_at;
            !device.is_online()
                && changed_at > self.presence.observing_since
                && self.now - changed_at < DEPARTURE_WINDOW
        };
        let departure_count = self.presence.devices.values().filter(has_just_left).count();
        departure_count * member_count / self.presence.online_count().max(member_count)
    }

    /// Prefers the devices that are online most. If the last members of the evening stayed in the set, the night's members
    /// would find no quorum in the morning, and the site would save nothing all day.
    ///
    /// A device whose absence is unusual may be stolen or destroyed, so it takes only the place of an excluded member.
    fn pad_with_absent_members(&self, selected: &mut Vec<Member>, current: &[Member], rules: &SetRules) {
        let min_size = rules.min_size;
        // A forced recovery starts without a set, and must not bring back the devices that it excludes.
        if selected.len() >= min_size || current.is_empty() {
            return;
        }
        let get_rank = |member: &Member| {
            let device = self.presence.get_device(self.presence.get_holder_id(*member));
            let is_member = current.contains(member);
            let is_preferred = rules.needs_morning_quorum && self.is_expected_in_morning(member);
            (
                !device.is_some_and(|device| self.is_excluded(device)),
                is_member || device.is_some_and(|device| device.is_online() || self.presence.is_absence_usual(device)),
                f64::from(u8::from(is_preferred))
                    + if is_member { MEMBER_AVAILABILITY_BONUS } else { 0.0 }
                    + device.map_or(0.0, |device| self.presence.get_availability(device)),
            )
        };
        let known =
            self.presence.devices.values().filter(|device| {
                self.has_statistics && !self.presence.is_lost(device) && self.presence.can_vote(device)
            });
        let is_new_key = |member: &Member| current.iter().all(|other| other.device_key != member.device_key);
        let mut absent: Vec<Member> = known.map(|device| device.member).filter(is_new_key).collect();
        absent.sort_unstable();
        absent.dedup_by_key(|member| member.device_key);
        absent.extend(current);
        absent.retain(|member| selected.iter().all(|other| other.device_key != member.device_key));
        let mut ranked = Vec::from_iter(absent.into_iter().map(|member| (get_rank(&member), member)));
        ranked.sort_by(|(left, _), (right, _)| right.partial_cmp(left).expect("an availability is a number"));
        selected.extend(ranked.into_iter().take(min_size - selected.len()).map(|(_, member)| member));
    }
}

/// Returns whether members without the space for a waiting write leave the ensemble short of its write quorum.
fn lacks_required_space(current: &[Member], candidates: &[Candidate]) -> bool {
    let members = candidates.iter().filter(|candidate| candidate.class.is_member);
    let sufficient_count = members.clone().filter(|member| member.class.has_required_space).count();
    sufficient_count < members.count().min(get_write_quorum(current.len()))
}

/// Returns whether the set could grow by enough to be worth a change, or shed a member that is not stable.
fn is_improvable(rules: &SetRules, current: &[Member], size: usize, candidates: &[Candidate]) -> bool {
    let can_grow = size > current.len() + current.len() / 8 || (size > current.len() && size == rules.max_size);
    let count =
        |is_counted: fn(&Candidate) -> bool| candidates.iter().filter(|candidate| is_counted(candidate)).count();
    let stable_count = count(|candidate| candidate.class.is_stable && candidate.is_preferred());
    let unstable_member_count = count(|candidate| candidate.class.is_member && !candidate.class.is_stable);
    can_grow || unstable_member_count > size.saturating_sub(stable_count)
}

/// Returns whether another device is as dependable as a member, and has a higher [`EnsembleRank`].
fn has_outranked_member(candidates: &[Candidate]) -> bool {
    let classes = || candidates.iter().map(|candidate| candidate.class);
    classes().filter(|class| !class.is_member).max().is_some_and(|best| {
        classes().any(|class| class.is_member && best > class && best.ensemble_rank > class.ensemble_rank)
    })
}

/// Counts the slow members for which a device outside the set is a better choice.
fn count_replaceable_slow_members(candidates: &[Candidate]) -> usize {
    let classes = || candidates.iter().map(|candidate| candidate.class);
    let best = classes().filter(|class| !class.is_member && class.is_fast && class.is_known).max();
    classes().filter(|class| class.is_member && !class.is_fast && best > Some(*class)).count()
}

/// Selects greedily, discounting each candidate for the selected members that it leaves together with.
fn select_diverse_members(mut candidates: Vec<Candidate>, size: usize) -> Vec<Member> {
    let mut selected = Vec::with_capacity(size);
    while selected.len() < size
        && let Some(best_index) = (0..candidates.len()).max_by_key(|&index| candidates[index].get_rank())
    {
        let best = candidates.swap_remove(best_index).device;
        for candidate in &mut candidates {
            let is_correlated = candidate.device.session.departures.is_similar_to(best.session.departures);
            candidate.correlated_member_count += u32::from(is_correlated);
        }
        selected.push(best.member);
    }
    selected
}

//! Winning an epoch: pre-vote, claim and certificate (rules S2 to S4).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::epoch_certificate::{Claim, EpochCertificate, Promise};
use pallas_wire::forced_recovery::RecoveryOrder;
use pallas_wire::ids::{ConnectionId, Epoch, Member};
use pallas_wire::message::ServerBody;
use pallas_wire::register::RegisterValue;
use pallas_wire::simulation::RareState;
use pallas_wire::time::Instant;
use rand::Rng;

use crate::context::{Context, Session};
use crate::succession::discovery::Discovery;

/// The delay before a refused candidate tries again. It is random, so that rivals do not collide again.
const BACKOFF: Range<Duration> = Duration::from_millis(500)..Duration::from_millis(2_000);

/// An undecided pre-vote probes every device again, because the site may have moved on since they reported.
const FIRST_REFRESH_DELAY: Duration = Duration::from_secs(3);
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);

/// A candidate skips the generation of an order only after the first refresh has found no value of that generation.
const ABANDONED_ORDER_DELAY: Duration = Duration::from_secs(5);

/// A server whose voters have not answered a pre-vote for this long no longer knows that another is in charge.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(10);

/// The result of a won election.
pub(crate) struct ElectionResult {
    pub certificate: EpochCertificate,
    pub adopted_value: Arc<RegisterValue>,
}

#[derive(Debug)]
pub(crate) enum Election {
    /// The server holds the highest epoch that it knows of.
    Idle,
    Backoff {
        until: Instant,
    },
    /// Grants stay valid until a device refuses, so that voters may pass by one at a time.
    PreVote {
        grants: BTreeSet<Member>,
        is_retry: bool,
        started_at: Instant,
        next_refresh: Instant,
    },
    Claiming {
        claim: Claim,
        promises: BTreeMap<Member, Promise>,
    },
}

impl Election {
    pub fn start_pre_vote(now: Instant, discovery: &mut Discovery, is_retry: bool) -> Self {
        discovery.round += 1;
        Self::PreVote { grants: BTreeSet::new(), is_retry, started_at: now, next_refresh: now + FIRST_REFRESH_DELAY }
    }

    pub fn start_backoff(context: &mut Context, extra_delay: Duration) -> Self {
        Self::Backoff { until: context.now + extra_delay + context.rng.random_range(BACKOFF) }
    }

    /// Returns whether the candidate was refused, and no voter has granted a pre-vote since.
    pub fn is_standby(&self) -> bool {
        match self {
            Self::Backoff { .. } => true,
            Self::PreVote { grants, is_retry, .. } => *is_retry && grants.is_empty(),
            Self::Idle | Self::Claiming { .. } => false,
        }
    }

    /// Returns whether the current pre-vote has had no refusal for [`STANDBY_TIMEOUT`].
    pub fn is_refusal_overdue(&self, now: Instant) -> bool {
        matches!(self, Self::PreVote { started_at, .. } if now - *started_at >= STANDBY_TIMEOUT)
    }

    pub fn claimed_epoch(&self) -> Option<Epoch> {
        match self {
            Self::Claiming { claim, .. } => Some(claim.epoch),
            _ => None,
        }
    }

    pub fn record_pre_vote(&mut self, context: &mut Context, member: Member, is_granted: bool) {
        let Self::PreVote { grants, .. } = self else { return };
        if is_granted {
            grants.insert(member);
        } else {
            RareState::PreVoteRefused.record();
            *self = Self::start_backoff(context, Duration::ZERO);
        }
    }

    pub fn record_promise(&mut self, epoch: Epoch, member: Member, promise: Promise) {
        if let Self::Claiming { claim, promises } = self
            && claim.epoch == epoch
            && promise.is_valid(&member, *claim)
            // Of two clones, the one with the newer value speaks for the member.
            && promises.get(&member).is_none_or(|known| known.value_version < promise.value_version)
        {
            promises.insert(member, promise);
        }
    }

    pub fn abandon_claim(&mut self, context: &mut Context) {
        RareState::ClaimAbandoned.record();
        *self = Self::start_backoff(context, Duration::ZERO);
    }

    /// Sends the requests that are due, and moves on to the next step once enough answers are in.
    pub fn poll_result(
        &mut self,
        context: &mut Context,
        discovery: &mut Discovery,
        order: Option<&RecoveryOrder>,
    ) -> Option<ElectionResult> {
        match self {
            Self::Backoff { until } if context.now >= *until => {
                *self = Self::start_pre_vote(context.now, discovery, true)
            }
            Self::Idle | Self::Backoff { .. } => return None,
            Self::PreVote { .. } | Self::Claiming { .. } => {}
        }
        discovery.fetch_newest_value(context, order);
        if let Self::PreVote { grants, started_at, next_refresh, .. } = self {
            if context.now >= *next_refresh {
                *next_refresh = context.now + REFRESH_INTERVAL;
                discovery.probe_all_devices(context);
            }
            for connection in list_voters(context, discovery, |session| session.probed_round < discovery.round) {
                discovery.send_probe(context, connection);
            }
            let claim = Claim { epoch: select_epoch(context, discovery, grants, order)?, candidate: context.candidate };
            if order.is_none() && claim.epoch.generation > discovery.epochs.highest.generation {
                if context.now - *started_at < ABANDONED_ORDER_DELAY || discovery.is_fetching_value() {
                    return None;
                }
                RareState::AbandonedOrderSkipped.record();
            }
            tracing::info!(epoch = u64::from(claim.epoch), "claiming an epoch");
            *self = Self::Claiming { claim, promises: BTreeMap::new() };
        }
        let Self::Claiming { claim, promises } = self else { return None };
        if discovery.epochs.highest > claim.epoch || discovery.epochs.certified >= claim.epoch {
            self.abandon_claim(context);
            return None;
        }
        discovery.epochs.highest = claim.epoch;
        send_claims(context, discovery, claim.epoch);
        let adopted_value = discovery.value.clone()?;
        if order.is_none() && adopted_value.version().epoch.branch() != claim.epoch.branch() {
            self.abandon_claim(context);
            return None;
        }
        // Without a quorum, nothing but asking every connected device shows which value is the newest.
        if order.is_some() && discovery.is_fetching_value() {
            return None;
        }
        // The device with the base of a rollback may have left. An older value loses more than the signer has accepted.
        let sealed_position = adopted_value.archive.sealed.write;
        if order.is_some_and(|order| order.request.is_rollback && sealed_position < order.request.sealed_position) {
            return None;
        }
        let certificate = EpochCertificate::assemble(*claim, &adopted_value.membership, promises, order)?;
        Some(ElectionResult { certificate, adopted_value })
    }
}

/// Returns the epoch to claim, once the pre-vote is won (rule S2).
fn select_epoch(
    context: &Context,
    discovery: &Discovery,
    grants: &BTreeSet<Member>,
    order: Option<&RecoveryOrder>,
) -> Option<Epoch> {
    // An excluded voter that has reconnected may follow a healthy server, so it answers for itself.
    let is_connected =
        |member: &Member| context.sessions.values().any(|session| discovery.get_member(session) == Some(*member));
    let is_excluded = |member: &Member| {
        order.is_some_and(|order| order.request.excluded.contains_key(member)) && !is_connected(member)
    };
    let is_won = discovery.membership.as_ref()?.has_quorum(|member| grants.contains(member) || is_excluded(member));
    let branch = discovery.value.as_ref()?.version().epoch.branch();
    // Quorums of different branches need not intersect, so only an order carries a value into another one (rule F2).
    let next = discovery.epochs.highest.find_successor(order.map_or(branch, |order| order.request.get_branch()))?;
    let generation = order.map_or(next.generation, |order| order.request.generation);
    (is_won && generation >= next.generation).then_some(Epoch { generation, ..next })
}

fn send_claims(context: &mut Context, discovery: &Discovery, epoch: Epoch) {
    let Some(genesis) = discovery.genesis() else { return };
    for connection in list_voters(context, discovery, |session| session.claimed_epoch != epoch) {
        context.sessions.entry(connection).and_modify(|session| session.claimed_epoch = epoch);
        context.send_fenced(connection, epoch, ServerBody::Acceptor(AcceptorRequest::Claim { genesis }));
    }
}

/// Lists the connections, among those of the newest membership's and the newest value's voters, that pass `filter`.
fn list_voters(context: &Context, discovery: &Discovery, filter: impl Fn(&Session) -> bool) -> Vec<ConnectionId> {
    let memberships = [discovery.membership.as_deref(), discovery.value.as_ref().map(|value| &value.membership)];
    let is_voter = |member: Member| memberships.iter().flatten().any(|membership| membership.is_voter(&member));
    let is_selected = |session: &Session| filter(session) && discovery.get_member(session).is_some_and(is_voter);
    context.sessions.iter().filter(|(_, session)| is_selected(session)).map(|(&connection, _)| connection).collect()
}

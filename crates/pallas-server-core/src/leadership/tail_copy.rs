//! Restores the margin of the recovered batches while a slow or blocked restore delays their seal (rule S6).

use std::collections::VecDeque;
use std::time::Duration;

use pallas_wire::holder_message::HolderRequest;
use pallas_wire::ids::BatchPosition;
use pallas_wire::message::ServerBody;
use pallas_wire::quorum::Ensemble;
use pallas_wire::register::Extent;
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::time::Instant;

use super::proposer::Change;
use super::{Leadership, Phase};
use crate::context::Context;
use crate::link::{Class, Flow, Transfer, TurnId};
use crate::membership::roster::Roster;
use crate::tail::{LoggedBatch, RecoveredTail, Replicator};

/// An ordinary restore ends sooner, and needs the whole link until then.
const SLOW_RESTORE_DELAY: Duration = Duration::from_secs(150);
/// Members that are still connecting need no replacement.
const BLOCKED_RESTORE_DELAY: Duration = Duration::from_secs(10);
/// A member must have this multiple of its fragments free, so that a copy never takes the space of the seal.
const FREE_SPACE_FACTOR: u64 = 4;
/// A delayed report of a full store can replace a newer one, so a copy that lacks space asks again at this interval.
const CAPACITY_POLL_INTERVAL: Duration = Duration::from_secs(10);

/// Sends the batches of a copy in turns. Beside the bursts of the pull, both would lose much to collisions.
#[derive(Debug, Default)]
pub(super) struct CopyTurns {
    sent_count: usize,
    /// Each with its last batch.
    running: VecDeque<(TurnId, BatchPosition)>,
    pub retry_time: Option<Instant>,
    next_capacity_poll_time: Instant,
}

impl CopyTurns {
    fn send_batches(&mut self, context: &mut Context, roster: &Roster, copy: &mut Replicator, batches: &[LoggedBatch]) {
        while let Some((turn, _)) = self.running.pop_front_if(|(_, last)| *last <= copy.saved().batch) {
            context.link.scheduler.finish_turn(context.now, turn);
        }
        let ensemble = copy.extent().ensemble.clone();
        let holder = context.presence.get_holder_id(ensemble.members[0]);
        while self.sent_count < batches.len() && copy.can_take_batch(context, false) {
            let grant =
                match context.link.poll_grant(context.now, Transfer::new(Flow::TailCopy, Class::Succession, holder)) {
                    Ok(grant) => grant,
                    Err(retry_time) => return self.retry_time = Some(retry_time),
                };
            let mut byte_count = 0;
            while let Some(batch) = batches.get(self.sent_count).filter(|_| byte_count < grant.max_bytes) {
                copy.push_batch(context, batch.clone(), false);
                byte_count += (batch.ciphertext.len() * ensemble.members.len() / ensemble.data_count) as u64;
                self.sent_count += 1;
            }
            let end = batches[self.sent_count - 1].end;
            self.running.push_back((context.link.start_turn(context.now, grant, byte_count), end.batch));
            copy.on_batch_durable(end.batch_hash);
            copy.start_round(context, roster);
        }
    }
}

impl Leadership {
    /// Saves all recovered batches in a new extent of the current ensemble, and then lists only that extent.
    pub(super) fn advance_tail_copy(&mut self, context: &mut Context) {
        self.copy_turns.retry_time = None;
        let (Phase::RestoringArchive(tail), Some(replicator)) = (&self.phase, &self.replicator) else {
            self.tail_copy = None;
            return;
        };
        self.tail_copy.take_if(|copy| copy.extent().id < replicator.extent().id);
        let sealed = self.value().archive.sealed;
        if !self.proposer.is_idle() {
            return;
        }
        if self.tail_copy.is_none() && self.needs_tail_copy(context, tail) {
            let ensemble = &replicator.extent().ensemble;
            if self.has_space_for_copy(context, ensemble, &tail.batches) {
                let extent = self.reconfiguration.create_extent(&self.roster, ensemble.clone(), sealed);
                (self.tail_copy, self.copy_turns) = (Some(Replicator::new(extent, sealed)), CopyTurns::default());
            } else if context.now >= self.copy_turns.next_capacity_poll_time {
                self.copy_turns.next_capacity_poll_time = context.now + CAPACITY_POLL_INTERVAL;
                for &member in &ensemble.members {
                    self.roster.send_body(context, member, ServerBody::Holder(HolderRequest::ReportCapacity));
                }
            }
        }
        let Some(copy) = &mut self.tail_copy else { return };
        while copy.pop_saved_batch().is_some() {}
        self.copy_turns.send_batches(context, &self.roster, copy, &tail.batches);
        if copy.is_drained() && self.copy_turns.sent_count == tail.batches.len() && self.can_commit_now() {
            self.propose_tail_copy(context);
        }
    }

    fn propose_tail_copy(&mut self, context: &mut Context) {
        let (Phase::RestoringArchive(tail), Some(copy)) = (&mut self.phase, self.tail_copy.take()) else { return };
        RareState::TailCopied.record();
        tracing::info!(batch_count = tail.batches.len(), "saved the unsealed batches on the current ensemble");
        (tail.needs_seal, self.tail_copied_at) = (false, context.now);
        tail.holder_sets.clear();
        self.replicator.iter_mut().for_each(Replicator::suspend);
        self.proposer
            .propose(context, &self.roster, Change::Ensemble, |value| value.extents = vec![copy.extent().clone()]);
    }

    fn needs_tail_copy(&self, context: &Context, tail: &RecoveredTail) -> bool {
        let delay = if context.is_restore_blocked() { BLOCKED_RESTORE_DELAY } else { SLOW_RESTORE_DELAY };
        if context.now - self.tail_copied_at < delay || tail.batches.is_empty() || Mutation::NoTailCopy.is_enabled() {
            return false;
        }
        let has_listed_holders = !tail.holder_sets.is_empty()
            && (tail.holder_sets.iter()).all(|(holders, min_count)| {
                holders.iter().filter(|member| self.is_online(member)).count() >= *min_count
            });
        // Without inventories, each absent member may be one of the w that have saved a batch.
        let lacks_holders = |extent: &Extent| {
            let absent_count = extent.ensemble.members.iter().filter(|member| !self.is_online(member)).count();
            extent.start <= tail.restore_point.batch
                && extent.end.is_some_and(|end| end.batch > tail.placed_end.batch || !has_listed_holders)
                && extent.ensemble.write_quorum < extent.ensemble.get_min_holder_count() + absent_count
        };
        tail.needs_seal || self.value().extents.iter().any(lacks_holders)
    }

    pub(super) fn has_space_for_copy(&self, context: &Context, ensemble: &Ensemble, batches: &[LoggedBatch]) -> bool {
        let byte_count: usize = batches.iter().map(|batch| batch.ciphertext.len()).sum();
        let members = ensemble.members.iter().filter(|&&member| {
            let free_bytes = context.presence.get_tail_free_bytes(context.presence.get_holder_id(member));
            self.is_online(&member) && free_bytes >= FREE_SPACE_FACTOR * (byte_count / ensemble.data_count) as u64
        });
        members.count() >= ensemble.write_quorum
    }
}

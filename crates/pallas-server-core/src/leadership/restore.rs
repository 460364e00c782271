//! The steps from a leadership's certificate to serving (rules S5 to S7).

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use pallas_codec::entry::WriteId;
use pallas_model::erasure::ErasureIndex;
use pallas_wire::acceptor_message::{AcceptorRequest, UnlistedExtents};
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::forced_recovery::RecoveryRequest;
use pallas_wire::ids::Member;
use pallas_wire::quorum::{Ensemble, MIN_ENSEMBLE_SIZE};
use pallas_wire::register::branch::Branch;
use pallas_wire::register::{EpochStart, ExtentId, LossReport, VoterSet};
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::status::archive::{Shortage, SpaceStatus};
use pallas_wire::system_record::Enrolment;

use super::proposer::Change;
use super::{Leadership, Phase};
use crate::context::Context;
use crate::membership::selection::create_ensemble;
use crate::service::{Service, measure_raw_bytes};
use crate::tail::{Replicator, TailRecovery, list_entry_outcomes};
use crate::{Effect, StoreEffect};

/// Bounds the size of the register value. A fork position is exact while the histories of both values share an epoch.
const MAX_EPOCH_HISTORY: usize = 32;

impl Leadership {
    pub(super) fn advance_restore(&mut self, context: &mut Context) {
        if let Phase::RecoveringTail(recovery) = &mut self.phase
            && let Some(tail) = recovery.poll_tail(context, &self.roster)
        {
            tracing::info!(
                batch_count = tail.batches.len(),
                rewritten_batch_count = tail.restore_point.batch.0 - tail.placed_end.batch.0,
                restore_point = tail.restore_point.write.0,
                "recovered the tail"
            );
            self.phase = Phase::CommittingRestorePoint(tail);
            self.nominate_members(context);
        }
        if matches!(self.phase, Phase::CommittingRestorePoint(_)) && self.proposer.is_idle() {
            if let Some(ensemble) = self.reconfiguration.poll_ensemble(context, &mut self.roster) {
                self.rewrite_unplaced_batches(context, ensemble);
            }
            self.propose_restore_point(context);
        }
        let has_lost_stripes = self.value().loss_reports.iter().any(|report| !report.incomplete_ranges.is_empty());
        let sealed = self.value().archive.sealed.write;
        if let Phase::RestoringArchive(tail) = &mut self.phase
            && tail.undecoded_bundles.is_empty()
            && (context.archive.is_restored() || Mutation::ServeBeforeVerification.is_enabled())
            && tail.restore_content(context)
        {
            context.archive.stop_content_reads();
            for batch in &tail.batches {
                let segment_bytes = batch.writes.iter().map(|admitted| admitted.compute_max_segment_bytes()).sum();
                context.archive.ledger_mut().reserve_batch(batch.end, segment_bytes, batch.is_sealable);
            }
            let writes: Vec<_> = tail.batches.iter().flat_map(|batch| batch.writes.clone()).collect();
            // Without the lost entries, a write may have another outcome than it had.
            let lists = tail.batches.iter().filter(|_| !has_lost_stripes).flat_map(|batch| &batch.outcomes);
            let outcomes = list_entry_outcomes(sealed, &writes, lists);
            self.phase = Phase::ApplyingTail { tail: take(tail), raw_bytes: measure_raw_bytes(&writes) };
            let effect = StoreEffect::RestoreTail { sealed, writes, outcomes };
            context.emit_effect(Effect::Store { epoch: self.epoch(), effect });
        }
    }

    /// Sends the batches that have too few holders, unchanged, to `ensemble` as the start of a new extent.
    ///
    /// No value lists that extent yet, so another ensemble can take its place without a commit.
    fn rewrite_unplaced_batches(&mut self, context: &mut Context, ensemble: Ensemble) {
        let Phase::CommittingRestorePoint(tail) = &self.phase else { return };
        let has_space = self.has_space_for_copy(context, &ensemble, tail.get_unplaced_batches());
        let Phase::CommittingRestorePoint(tail) = &mut self.phase else { return };
        if !has_space && tail.placed_end != tail.decodable_end {
            RareState::SavedBatchLeftInExtent.record();
            (tail.placed_end, tail.needs_seal) = (tail.decodable_end, true);
        }
        let ensemble = self.find_abandoned_ensemble(context, &ensemble).map_or(ensemble, create_ensemble);
        let Phase::CommittingRestorePoint(tail) = &self.phase else { return };
        self.tail_holders.extend(&ensemble.members);
        let extent = self.reconfiguration.create_extent(&self.roster, ensemble, tail.placed_end);
        let replicator = self.replicator.insert(Replicator::new(extent, tail.placed_end));
        for batch in tail.get_unplaced_batches() {
            replicator.push_batch(context, batch.clone(), true);
        }
        if !replicator.is_drained() {
            RareState::TailRewritten.record();
            replicator.start_round(context, &self.roster);
        }
    }

    /// If `selected` lacks the space for the first copy, returns the holders of a copy that an abandoned order has left.
    /// A full device replaces such a copy (rule S6).
    fn find_abandoned_ensemble(&self, context: &Context, selected: &Ensemble) -> Option<Vec<Member>> {
        let (Phase::CommittingRestorePoint(tail), None) = (&self.phase, &self.replicator) else { return None };
        if self.has_space_for_copy(context, selected, tail.get_unplaced_batches()) {
            return None;
        }
        let mut holders = BTreeMap::<ExtentId, BTreeSet<Member>>::new();
        for (connection, member) in self.roster.iter_connections() {
            let device = context.presence.get_device(context.presence.get_holder_id(member));
            if let Some((extent, _)) =
                context.sessions.get(&connection).and_then(|session| session.report.as_ref()?.last_tail_fragment)
                && extent.is_abandoned(self.value().version().epoch, self.epoch())
                && device.is_some_and(|device| device.is_eligible())
            {
                holders.entry(extent).or_default().insert(member);
            }
        }
        holders.into_values().rfind(|members| members.len() >= MIN_ENSEMBLE_SIZE).map(Vec::from_iter)
    }

    /// Recovers the tail again if its copy waits for space, and a member that may make it unnecessary has arrived.
    pub(super) fn recount_holders(&mut self, context: &mut Context) {
        let (Phase::CommittingRestorePoint(tail), Some(replicator)) = (&self.phase, &self.replicator) else { return };
        if replicator.is_drained() || !tail.unanswered_members.iter().any(|member| self.is_online(member)) {
            return;
        }
        let excluded = self.certificate.order.as_ref().map(|order| order.request.get_excluded_members());
        let mut recovery = TailRecovery::start(context, self.value(), excluded);
        recovery.max_immediate_rewrite_bytes = 0;
        for member in self.roster.list_online_members() {
            recovery.request_inventory(context, &self.roster, member);
        }
        (self.phase, self.replicator) = (Phase::RecoveringTail(recovery), None);
    }

    /// Frees the space that uncommitted copies take on `member`, while the current copy waits for it (rule S6).
    ///
    /// A predecessor's proposal may list its copy, and a successor could adopt that. So the adopted value is committed
    /// first. A generation's first value must have its restore point, because it ends the recovery order. But an order
    /// names one process, so no value lists a copy of its branch until that process has proposed one.
    pub(super) fn delete_abandoned_copies(&mut self, context: &mut Context, member: Member) {
        let (Phase::CommittingRestorePoint(_), Some(replicator)) = (&self.phase, &self.replicator) else { return };
        self.is_copy_refused |= !replicator.is_drained();
        if replicator.is_drained() {
            return;
        }
        let is_branch_unproposed = self.certificate.order.is_some()
            && self.is_generation_unstarted()
            && context.proposed_generation < self.epoch().generation;
        if self.value().version().epoch == self.epoch() || is_branch_unproposed {
            RareState::UnlistedExtentsDeleted.record();
            let listed = self.value().extents.iter().map(|extent| extent.id).collect();
            let extents = UnlistedExtents { listed, next: replicator.extent().id };
            self.roster.send_request(context, member, AcceptorRequest::DeleteExtents(extents));
        } else if self.proposer.is_idle() && !self.is_generation_unstarted() {
            self.proposer.propose(context, &self.roster, Change::Version, |_| {});
        }
    }

    /// Returns a shortage while the copy that the restore point needs waits for space (rule S6).
    pub fn find_copy_shortage(&self, context: &Context) -> Option<SpaceStatus> {
        let (Phase::CommittingRestorePoint(tail), Some(replicator)) = (&self.phase, &self.replicator) else {
            return None;
        };
        let is_waiting = self.is_copy_refused
            && !replicator.is_drained()
            && !self.has_space_for_copy(context, &replicator.extent().ensemble, tail.get_unplaced_batches());
        is_waiting.then(|| SpaceStatus {
            shortage: Some(Shortage::Records),
            unsealed_bytes: tail.batches.iter().map(|batch| batch.ciphertext.len() as u64).sum(),
            ..SpaceStatus::default()
        })
    }

    /// Proposes the restore point, once w members hold each rewritten batch (rule S6).
    fn propose_restore_point(&mut self, context: &mut Context) -> Option<()> {
        let replicator = self.replicator.as_mut()?;
        while replicator.pop_saved_batch().is_some() {}
        let extent = replicator.is_drained().then(|| replicator.extent().clone())?;
        let Phase::CommittingRestorePoint(tail) = &self.phase else { return None };
        let start = EpochStart { epoch: self.epoch(), restore_point: tail.restore_point.write };
        let request = self.certificate.order.as_ref().map(|order| &order.request);
        // The commit overwrites older values, which a rollback needs if the root of the manifest is lost.
        if request.is_some() && !context.archive.is_root_read() {
            return None;
        }
        let format_level = self.select_first_format_level(context);
        let voter_sets = self.select_first_voter_sets(context, request, format_level)?;
        let loss_report = request.map(|request| LossReport {
            epoch: start.epoch,
            excluded_devices: request.excluded.values().cloned().collect(),
            restore_point: start.restore_point,
            incomplete_ranges: request.lost_stripes.segment_ranges.clone(),
            quarantined_extents: tail.abandoned_extents.clone(),
        });
        let base = request.map(|request| Branch::from_base(self.value(), &request.lost_stripes));

        context.proposed_generation = context.proposed_generation.max(start.epoch.generation);
        self.proposer.propose(context, &self.roster, Change::RestorePoint, |value| {
            value.membership.voter_sets = voter_sets;
            value.membership.format_level = format_level;
            if request.is_some() {
                // The order is spent with this value, so a successor could not learn its revocations otherwise.
                value.membership.revocations = self.reconfiguration.revocations.clone();
            }
            value.open_extent(tail.placed_end, extent);
            value.epoch_history.push(start);
            value.epoch_history.drain(..value.epoch_history.len().saturating_sub(MAX_EPOCH_HISTORY));
            if let Some((report, base)) = loss_report.zip(base) {
                value.add_loss_report(report, base);
            }
        });
        Some(())
    }

    /// Returns the adopted voter sets (rule R3), unless a recovery order has left them without a quorum.
    fn select_first_voter_sets(
        &self,
        context: &mut Context,
        request: Option<&RecoveryRequest>,
        format_level: FormatLevel,
    ) -> Option<Vec<VoterSet>> {
        let membership = &self.value().membership;
        // A rollback can adopt the voters of a lower level.
        let can_vote = |voter: &Member| {
            context.presence.find_release(*voter).is_none_or(|release| release.can_vote_at_level(format_level))
        };
        if request.is_none_or(|request| {
            membership.has_quorum(|voter| !request.excluded.contains_key(voter) && can_vote(voter))
        }) {
            // A new site's level depends on the releases of its voters, so it waits to hear from them.
            let is_known = membership.format_level != FormatLevel::UNSET
                || membership.has_quorum(|&voter| context.presence.supports_level(voter, format_level));
            return is_known.then(|| membership.voter_sets.clone());
        }
        let voters = context.select_voters(&[])?;
        Some(vec![Self::create_voter_set(context, &voters)])
    }

    pub(super) fn on_restore_point_committed(&mut self, context: &mut Context) {
        let Phase::CommittingRestorePoint(tail) = &mut self.phase else { return };
        tracing::info!(restore_point = tail.restore_point.write.0, "committed the restore point");
        self.notices.raise_saved_position(context, &self.roster, tail.restore_point.write);
        for (position, chunk_data) in tail.undecoded_bundles.clone() {
            let effect = StoreEffect::DecodeBundle { position, chunk_data };
            context.emit_effect(Effect::Store { epoch: self.roster.epoch(), effect });
        }
        self.phase = Phase::RestoringArchive(take(tail));
        self.release_sealed_batches(context);
        if self.certificate.order.is_some() {
            RareState::ForcedRecovery.record();
        }
        let adopted = &self.certificate.membership;
        let level = self.value().membership.format_level;
        // The devices of a new site need its level only to upload in the background.
        let is_level_raised =
            adopted.format_level < level && (adopted.format_level != FormatLevel::UNSET || level >= FormatLevel::V0_5);
        if adopted.version.epoch.generation < self.epoch().generation || is_level_raised {
            self.announce_membership(context);
        }
    }

    pub(super) fn start_serving(
        &mut self,
        context: &mut Context,
        last_writes: &[WriteId],
        erasures: ErasureIndex,
        enrolments: &[Enrolment],
    ) {
        let Phase::ApplyingTail { ref mut tail, raw_bytes } = self.phase else { return };
        let tail = take(tail);
        tracing::info!(epoch = u64::from(self.epoch()), "serving");
        tail.batches.iter().for_each(|batch| context.archive.record_logged_content(batch.end.batch, &batch.writes));
        // The next manifest stores the marks.
        if self.value().has_archive_of_base()
            || !self.value().loss_reports.is_empty() && context.archive.has_stripe_without_holder(&context.presence)
        {
            context.archive.mark_absent_holders_lost(&mut context.presence);
        }
        context.archive.on_serving(context.now, &mut context.presence, &mut context.link);
        context.archive.record_restored_tail(context.now, self.value(), &tail.batches);
        let mut service = Service::new(context, &self.roster, self.value(), &tail, last_writes, erasures, enrolments);
        self.notices.set_erased_position(service.get_erased_position());
        context.archive.on_markers_restored(
            context.now,
            &mut context.presence,
            &mut context.link,
            service.get_erased_position(),
        );
        if !tail.batches.is_empty() {
            service.record_sealable(context, tail.restore_point, raw_bytes);
        }
        if tail.needs_seal || context.archive.has_weak_content() {
            context.archive.request_seal(context.now, &mut context.presence, &mut context.link);
        }
        if let Some(replicator) = &mut self.replicator {
            service.update_space(context, &self.roster, replicator);
        }
        self.phase = Phase::Serving(Box::new(service));
        self.authorize_devices(context);
        self.update_site_state(context);
    }
}

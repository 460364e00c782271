//! Admission's view of the ledger and the ensemble: what it may reserve, when to free space, and what to report
//! (rules B2 to B4). All sizes are after compression and before erasure coding.

use std::collections::VecDeque;
use std::time::Duration;

use pallas_wire::client_message::SiteSpace;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::ids::BatchPosition;
use pallas_wire::message::ServerBody;
use pallas_wire::quorum::MIN_ENSEMBLE_SIZE;
use pallas_wire::time::Instant;
use pallas_wire::write::MAX_WRITE_BYTES;

use super::admission::compute_bulk_share;
use super::allowance::{Allowance, Demand};
use super::growth::GrowthMeter;
use super::tail_space::{get_required_member_bytes, measure_tail_free_bytes};
use crate::archive::status::{Shortage, SpaceStatus};
use crate::archive::{Balances, SpaceUse};
use crate::context::Context;
use crate::membership::roster::Roster;
use crate::tail::{LoggedBatch, Replicator};

/// If there is no space for these, the status reports a shortage even if no write waits.
const TYPICAL_RECORD: Demand = Demand { batch_bytes: 1 << 10, segment_bytes: 1 << 10, space_use: SpaceUse::Record };
const TYPICAL_ATTACHMENT_BYTES: u64 = 1 << 20;

/// A small write that has waited for this long is not just waiting for a report or a quick seal.
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(2);

/// An ensemble that was chosen for its space is kept for this long, so that the waiting write is saved on it.
const REQUIREMENT_DURATION: Duration = Duration::from_secs(120);

/// Devices learn the free space in these steps and up to this size, so that it seldom changes.
const ANNOUNCED_STEP_BYTES: u64 = 16 << 10;
const MAX_ANNOUNCED_BYTES: u64 = 2 << 30;

/// While space is short, all devices are asked for theirs. An idle device does not notice that its disk was cleared.
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub struct SpaceBudget {
    /// The size of each batch above the sealed position, saved or not.
    unsealed: VecDeque<(BatchPosition, u64)>,
    unsealed_bytes: u64,
    sealed_batch: BatchPosition,
    /// The size of the sealed history and of those batches at the last refresh.
    history_bytes: u64,
    /// `None` while too few devices are online to tell.
    site_space: Option<SiteSpace>,
    records_waiting_since: Option<Instant>,
    /// While space is short: since when, and when the devices were last asked for theirs.
    poll_times: Option<(Instant, Instant)>,
    growth: GrowthMeter,
}

impl SpaceBudget {
    pub fn record_batch(&mut self, batch: &LoggedBatch) {
        let byte_count = batch.ciphertext.len() as u64;
        self.unsealed.push_back((batch.end.batch, byte_count));
        self.unsealed_bytes += byte_count;
    }

    pub fn on_sealed(&mut self, sealed: BatchPosition) {
        self.sealed_batch = sealed;
        while let Some((_, byte_count)) = self.unsealed.pop_front_if(|(position, _)| *position <= sealed) {
            self.unsealed_bytes -= byte_count;
        }
    }

    /// A bulk load is no growth that will continue.
    pub fn on_import(&mut self) {
        self.growth = GrowthMeter::default();
    }

    /// A device accepts a write of only four fifths of the largest size, because notices lag by an eighth.
    pub fn get_site_space(&self) -> Option<SiteSpace> {
        let round_down =
            |bytes: u64, max_bytes: u64| bytes.min(max_bytes) / ANNOUNCED_STEP_BYTES * ANNOUNCED_STEP_BYTES;
        self.site_space.map(|space| SiteSpace {
            attachment_free_bytes: round_down(space.attachment_free_bytes, MAX_ANNOUNCED_BYTES),
            max_write_bytes: round_down(space.max_write_bytes / 5 * 4, 2 * MAX_WRITE_BYTES as u64),
            ..space
        })
    }

    pub fn compute_allowance(&self, context: &Context, replicator: &Replicator) -> Allowance {
        let tail_bytes = measure_tail_free_bytes(&context.presence, replicator)
            .saturating_sub(replicator.sum_unsaved_bytes() as u64);
        let mut allowance = Allowance::new(tail_bytes, &context.archive.compute_balances(&context.presence));
        allowance.bulk_share_bytes = compute_bulk_share(self.unsealed_bytes);
        allowance.sealed_batch = self.sealed_batch;
        allowance.next_batch = self.unsealed.back().map_or(self.sealed_batch, |&(position, _)| position).next();
        // Many small bulk writes must leave the records a part of the ensemble's space too.
        if allowance.bulk_share_bytes == 0 || tail_bytes < self.unsealed_bytes / 4 {
            allowance.exclude_bulk();
        }
        allowance
    }

    /// Publishes the status, and frees space if that helps the `waiting` writes.
    pub fn refresh_space(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        replicator: &mut Replicator,
        waiting: &[Demand],
    ) {
        let allowance = self.compute_allowance(context, replicator);
        let unsaved_bytes = replicator.sum_unsaved_bytes() as u64;
        let tail_free_bytes = measure_tail_free_bytes(&context.presence, replicator);
        let lacks_tail_space = tail_free_bytes < unsaved_bytes;
        let mut records = waiting.iter().filter(|demand| !demand.is_bulk()).peekable();
        let are_all_waiting = lacks_tail_space || !context.archive.can_seal_admitted_writes(&context.presence, |_| 0);
        let is_record_waiting =
            are_all_waiting || records.peek().is_some() && !records.any(|&demand| allowance.covers_demand(demand));
        self.records_waiting_since = is_record_waiting.then(|| self.records_waiting_since.unwrap_or(context.now));

        let ensemble = &replicator.extent().ensemble;
        // A revoked device stays in the ensemble until another can replace it, but offers no space.
        let has_devices = ensemble.members.iter().filter(|member| roster.is_online(member)).count()
            >= ensemble.write_quorum
            && context.presence.count_eligible_devices() >= MIN_ENSEMBLE_SIZE;
        let balances = context.archive.compute_balances(&context.presence);
        self.site_space = has_devices.then(|| self.compute_site_space(context, &balances, allowance));
        self.history_bytes = balances.stored_bytes() + self.unsealed_bytes;
        let admits_small_writes = !are_all_waiting && allowance.covers_demand(TYPICAL_RECORD);
        let status = SpaceStatus { admits_small_writes, ..self.create_status(context.now, &balances, waiting) };
        let needs_seal = self.needs_early_seal(context.archive.sum_unsealed_bytes(), &balances, allowance, waiting);
        context.archive.set_space_status(status);
        if !has_devices {
            return;
        }
        if needs_seal {
            context.archive.request_seal(context.now, &mut context.presence, &mut context.link);
        }
        if lacks_tail_space && status.shortage == Some(Shortage::Records) {
            replicator.allow_recovery_reserve(context, roster);
        }
        if self.is_poll_due(context.now, !waiting.is_empty() || status.shortage.is_some()) {
            for member in roster.list_online_members() {
                roster.send_body(context, member, ServerBody::Holder(HolderRequest::ReportCapacity));
            }
            let next_record = Demand { batch_bytes: unsaved_bytes.max(TYPICAL_RECORD.batch_bytes), ..TYPICAL_RECORD };
            let smallest =
                waiting.iter().copied().min_by_key(|demand| demand.batch_bytes).filter(|_| !lacks_tail_space);
            // A seal frees the space of the saved batches.
            let tail_bytes = tail_free_bytes + self.unsealed_bytes.saturating_sub(unsaved_bytes);
            let demands =
                smallest.into_iter().chain((status.shortage == Some(Shortage::Records)).then_some(next_record));
            let unmet_demands = demands.filter(|demand| demand.get_required_tail_bytes() > tail_bytes);
            if let Some(demand) = unmet_demands.min_by_key(|demand| demand.batch_bytes) {
                context.presence.tail_requirement =
                    (get_required_member_bytes(demand), context.now + REQUIREMENT_DURATION);
            }
        }
    }

    /// `reserved_bytes` is the upper bound on the segment of the unsealed writes.
    fn needs_early_seal(
        &self,
        reserved_bytes: u64,
        balances: &Balances,
        allowance: Allowance,
        waiting: &[Demand],
    ) -> bool {
        // Against its own outbox, a device protects only its tail's size and a fixed share (rule B1).
        let unprotected_bytes = reserved_bytes.saturating_sub(self.unsealed_bytes);
        // A seal cannot help a bulk write that is far larger than the tail.
        let is_seal_useful =
            |demand: &Demand| !demand.is_bulk() || self.unsealed_bytes.max(reserved_bytes) >= demand.batch_bytes / 8;
        self.unsealed_bytes > 0
            && (self.unsealed_bytes > allowance.tail_bytes
                || reserved_bytes > allowance.record_segment_bytes
                || unprotected_bytes > 2 * balances.compute_max_block_bytes()
                || waiting.iter().any(is_seal_useful))
    }

    /// While a merge or the tail holds space that will return, the free space falls only by the growth of the history.
    fn compute_site_space(&self, context: &Context, balances: &Balances, allowance: Allowance) -> SiteSpace {
        let previous = self.site_space.unwrap_or_default();
        let reserved_bytes = context.archive.sum_unsealed_bytes().max(self.unsealed_bytes);
        let is_settled = !context.archive.has_temporary_fragments() && reserved_bytes <= previous.max_write_bytes / 16;
        let get_floor = |previous_bytes: u64| if is_settled { 0 } else { previous_bytes };
        let added_bytes = (balances.stored_bytes() + self.unsealed_bytes).saturating_sub(self.history_bytes);
        let measured_bytes = balances.compute_growth_bytes(SpaceUse::NewBulk).saturating_sub(self.unsealed_bytes);
        SiteSpace {
            is_full: self.records_waiting_since.is_some_and(|since| context.now - since >= SHORTAGE_TIMEOUT)
                || reserved_bytes == 0 && !allowance.covers_demand(TYPICAL_RECORD),
            attachment_free_bytes: measured_bytes
                .max(get_floor(previous.attachment_free_bytes.saturating_sub(added_bytes))),
            max_write_bytes: allowance.get_max_bulk_write_bytes().max(get_floor(previous.max_write_bytes)),
        }
    }

    fn create_status(&mut self, now: Instant, balances: &Balances, waiting: &[Demand]) -> SpaceStatus {
        let find_shortage = |space: SiteSpace| {
            let is_too_large = |demand: &Demand| demand.batch_bytes.max(demand.segment_bytes) > space.max_write_bytes;
            let lacks_bulk_space = space.attachment_free_bytes < TYPICAL_ATTACHMENT_BYTES
                || waiting.iter().any(|demand| demand.is_bulk() && is_too_large(demand));
            if space.is_full { Some(Shortage::Records) } else { lacks_bulk_space.then_some(Shortage::Attachments) }
        };
        let free_bytes = balances.compute_growth_bytes(SpaceUse::Record).saturating_sub(self.unsealed_bytes);
        let growth_bytes_per_day = self.growth.record_size(now, balances.stored_bytes());
        SpaceStatus {
            shortage: self.site_space.and_then(find_shortage),
            free_bytes,
            attachment_free_bytes: self
                .site_space
                .map_or_else(|| balances.compute_growth_bytes(SpaceUse::NewBulk), |space| space.attachment_free_bytes)
                .min(free_bytes),
            unsealed_bytes: self.unsealed_bytes,
            waiting_device_count: waiting.len(),
            growth_bytes_per_day,
            days_until_full: free_bytes
                .checked_div(growth_bytes_per_day)
                .filter(|_| free_bytes > 0 || self.site_space.is_some()),
            ..SpaceStatus::default()
        }
    }

    /// The interval doubles for as long as space `is_short`.
    fn is_poll_due(&mut self, now: Instant, is_short: bool) -> bool {
        self.poll_times = is_short.then(|| self.poll_times.unwrap_or((now, now)));
        let Some((short_since, polled_at)) = &mut self.poll_times else { return false };
        let is_due = now - *polled_at >= (*polled_at - *short_since).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        if is_due {
            *polled_at = now;
        }
        is_due
    }
}

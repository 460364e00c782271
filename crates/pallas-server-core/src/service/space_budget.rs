//! The site's space budget: a write is admitted only if the devices have room to save it and to seal it (rules B2, B3).
//!
//! All sizes are after compression and before erasure coding. journal/space-budget.md has the alternatives.

use std::collections::VecDeque;
use std::time::Duration;

use pallas_wire::client_message::SiteSpace;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::ids::BatchPosition;
use pallas_wire::message::ServerBody;
use pallas_wire::time::Instant;
use pallas_wire::write::MAX_WRITE_BYTES;

use super::growth::GrowthMeter;
use crate::archive::status::{Shortage, SpaceStatus};
use crate::archive::{ArchiveSpace, MAX_DEVICE_BYTES};
use crate::context::Context;
use crate::membership::presence::Presence;
use crate::membership::selection::MIN_ENSEMBLE_SIZE;
use crate::roster::Roster;
use crate::tail::{LoggedBatch, Replicator};

/// What a batch takes on a member besides its writes.
const BATCH_OVERHEAD_BYTES: u64 = 512;

/// Bulk data waits for a seal beyond this, which bounds the tail that a spare has to recover.
const MAX_UNSEALED_BULK_BYTES: u64 = 32 << 20;

/// With less room, the status reports a shortage even if no write waits.
const MIN_RECORD_ROOM_BYTES: u64 = 1 << 10;
const MIN_ATTACHMENT_ROOM_BYTES: u64 = 1 << 20;

/// A small write that has waited for this long is not just waiting for a report or a quick seal.
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(2);

/// Devices learn the room in these steps and up to this size, so that it seldom changes.
const ANNOUNCED_STEP_BYTES: u64 = 16 << 10;
const MAX_ANNOUNCED_BYTES: u64 = 2 << 30;

/// While space is short, all devices are asked for theirs. An idle device does not notice that its disk was cleared.
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(30);

/// The space that one write needs.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub byte_count: u64,
    pub is_bulk: bool,
    /// An erasure may use the headroom that records leave, because it frees space.
    pub is_erasure: bool,
}

/// The space that the next batch may promise.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    record_bytes: u64,
    bulk_bytes: u64,
    erasure_bytes: u64,
}

impl Room {
    /// `tail_bytes` is the room on the ensemble, and the others that for a seal.
    ///
    /// The fragments of a batch may take their space from the seal's, so a bulk write counts twice there. It leaves a
    /// quarter of the ensemble's room to the records that are saved meanwhile.
    fn new(tail_bytes: u64, record_seal_bytes: u64, bulk_seal_bytes: u64) -> Self {
        Self {
            record_bytes: tail_bytes.min(record_seal_bytes),
            bulk_bytes: (tail_bytes / 4 * 3).min(bulk_seal_bytes / 2),
            erasure_bytes: tail_bytes,
        }
    }

    pub fn fits(&self, demand: Demand) -> bool {
        demand.byte_count
            <= if demand.is_erasure {
                self.erasure_bytes
            } else if demand.is_bulk {
                self.bulk_bytes
            } else {
                self.record_bytes
            }
    }

    pub fn take_bytes(&mut self, byte_count: u64) {
        for bytes in [&mut self.record_bytes, &mut self.bulk_bytes, &mut self.erasure_bytes] {
            *bytes = bytes.saturating_sub(byte_count);
        }
    }

    pub fn exclude_bulk(&mut self) {
        self.bulk_bytes = 0;
    }
}

#[derive(Debug, Default)]
pub struct SpaceBudget {
    archive: ArchiveSpace,
    /// The size of each batch above the sealed position, saved or not.
    unsealed: VecDeque<(BatchPosition, u64)>,
    unsealed_bytes: u64,
    /// The size of the batches that were created since `archive` was measured.
    unmeasured_bytes: u64,
    /// What `unsealed_bytes` was at that time.
    measured_unsealed_bytes: u64,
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
        self.unmeasured_bytes += byte_count;
    }

    pub fn on_sealed(&mut self, sealed: BatchPosition) {
        while let Some((_, byte_count)) = self.unsealed.pop_front_if(|(position, _)| *position <= sealed) {
            self.unsealed_bytes -= byte_count;
            // Until the next measurement, the segment is assumed to take what was reserved for it.
            self.unmeasured_bytes += byte_count;
        }
    }

    /// A bulk load is no growth that will continue.
    pub fn on_import(&mut self) {
        self.growth = GrowthMeter::default();
    }

    pub fn get_site_space(&self) -> Option<SiteSpace> {
        let round_down =
            |bytes: u64, max_bytes: u64| bytes.min(max_bytes) / ANNOUNCED_STEP_BYTES * ANNOUNCED_STEP_BYTES;
        self.site_space.map(|space| SiteSpace {
            attachment_free_bytes: round_down(space.attachment_free_bytes, MAX_ANNOUNCED_BYTES),
            max_write_bytes: round_down(deduct_slack(space.max_write_bytes), 2 * MAX_WRITE_BYTES as u64),
            ..space
        })
    }

    pub fn compute_room(&self, presence: &Presence, replicator: &Replicator) -> Room {
        let get_unpromised = |bytes| deduct_slack(bytes).saturating_sub(self.unsealed_bytes + self.unmeasured_bytes);
        let tail_bytes = measure_tail_room(presence, replicator).saturating_sub(replicator.sum_unsaved_bytes() as u64);
        let mut room = Room::new(
            tail_bytes,
            get_unpromised(self.archive.record_seal_bytes),
            get_unpromised(self.archive.bulk_seal_bytes),
        );
        // Many small bulk writes must leave the records a part of the ensemble's room too.
        if self.unsealed_bytes >= MAX_UNSEALED_BULK_BYTES || tail_bytes < self.unsealed_bytes / 4 {
            room.exclude_bulk();
        }
        room
    }

    /// Measures the space, frees some if that helps the `waiting` writes, and publishes the status.
    pub fn update(&mut self, context: &mut Context, roster: &Roster, replicator: &Replicator, waiting: &[Demand]) {
        let previous_history_bytes = self.archive.stored_bytes + self.measured_unsealed_bytes;
        self.archive = context.archive.measure_space(&context.presence);
        (self.unmeasured_bytes, self.measured_unsealed_bytes) = (0, self.unsealed_bytes);
        let room = self.compute_room(&context.presence, replicator);
        // Space may have shrunk under batches that were already admitted, or the devices with room to seal them left.
        let is_record_waiting = measure_tail_room(&context.presence, replicator)
            < replicator.sum_unsaved_bytes() as u64
            || self.unsealed_bytes > self.archive.record_seal_bytes
            || waiting.iter().any(|demand| !demand.is_bulk);
        self.records_waiting_since = is_record_waiting.then(|| self.records_waiting_since.unwrap_or(context.now));

        let ensemble = &replicator.extent().ensemble;
        let has_devices =
            ensemble.members.iter().filter(|member| roster.is_online(member)).count() >= ensemble.write_quorum;
        let added_bytes = (self.archive.stored_bytes + self.unsealed_bytes).saturating_sub(previous_history_bytes);
        self.site_space = has_devices.then(|| self.compute_site_space(context.now, room, added_bytes));
        let status = self.create_status(context.now, waiting);
        context.archive.set_space_status(status);
        if !has_devices {
            return;
        }
        // A seal cannot help a bulk write that is far larger than the tail.
        let is_seal_useful = |demand: &Demand| !demand.is_bulk || self.unsealed_bytes >= demand.byte_count / 8;
        if self.unsealed_bytes > room.record_bytes || (self.unsealed_bytes > 0 && waiting.iter().any(is_seal_useful)) {
            context.archive.request_seal(context.now, &mut context.presence);
        }
        if self.is_poll_due(context.now, !waiting.is_empty() || status.shortage.is_some()) {
            for member in roster.list_online_members() {
                roster.send_body(context, member, ServerBody::Holder(HolderRequest::ReportCapacity));
            }
            let next_record = (status.shortage == Some(Shortage::Records)).then_some(Demand {
                byte_count: MIN_RECORD_ROOM_BYTES,
                is_bulk: false,
                is_erasure: false,
            });
            if let Some(demand) = waiting.iter().copied().min_by_key(|demand| demand.byte_count).or(next_record) {
                self.replace_full_members(context, replicator, demand);
            }
        }
    }

    /// While a merge or the tail holds space that will return, the room falls only by the `added_bytes` of history.
    fn compute_site_space(&self, now: Instant, room: Room, added_bytes: u64) -> SiteSpace {
        let previous = self.site_space.unwrap_or_default();
        let is_settled = !self.archive.has_temporary_fragments && self.unsealed_bytes <= previous.max_write_bytes / 16;
        let get_floor = |previous_bytes: u64| if is_settled { 0 } else { previous_bytes };
        let measured_bytes = self.archive.bulk_free_bytes.saturating_sub(self.unsealed_bytes);
        SiteSpace {
            is_full: self.records_waiting_since.is_some_and(|since| now - since >= SHORTAGE_TIMEOUT)
                || room.record_bytes + self.unsealed_bytes < MIN_RECORD_ROOM_BYTES
                || self.archive.record_seal_bytes < MIN_RECORD_ROOM_BYTES,
            attachment_free_bytes: measured_bytes
                .max(get_floor(previous.attachment_free_bytes.saturating_sub(added_bytes))),
            max_write_bytes: room.bulk_bytes.max(get_floor(previous.max_write_bytes)),
        }
    }

    fn create_status(&mut self, now: Instant, waiting: &[Demand]) -> SpaceStatus {
        let find_shortage = |space: SiteSpace| {
            let lacks_bulk_room = space.attachment_free_bytes < MIN_ATTACHMENT_ROOM_BYTES
                || waiting.iter().any(|demand| demand.is_bulk && demand.byte_count > space.max_write_bytes);
            if space.is_full { Some(Shortage::Records) } else { lacks_bulk_room.then_some(Shortage::Attachments) }
        };
        let free_bytes = self.archive.record_free_bytes.saturating_sub(self.unsealed_bytes);
        let growth_bytes_per_day = self.growth.record_size(now, self.archive.stored_bytes);
        SpaceStatus {
            shortage: self.site_space.and_then(find_shortage),
            free_bytes,
            attachment_free_bytes: self
                .site_space
                .map_or(self.archive.bulk_free_bytes, |space| space.attachment_free_bytes)
                .min(free_bytes),
            unsealed_bytes: self.unsealed_bytes,
            waiting_device_count: waiting.len(),
            growth_bytes_per_day,
            days_until_full: free_bytes.checked_div(growth_bytes_per_day),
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

    /// Has the members replaced that lack the room for `demand` even after a seal, if enough devices have it.
    fn replace_full_members(&self, context: &mut Context, replicator: &Replicator, demand: Demand) {
        let is_sufficient = |tail_bytes| Room::new(tail_bytes, u64::MAX, u64::MAX).fits(demand);
        let has_room =
            |presence: &Presence, holder| is_sufficient(get_member_room(presence.get_tail_free_bytes(holder)));
        let presence = &mut context.presence;
        let candidates = presence.iter().filter(|&(holder, device)| device.is_eligible() && has_room(presence, holder));
        if is_sufficient(measure_tail_room(presence, replicator) + self.unsealed_bytes)
            || candidates.count() < MIN_ENSEMBLE_SIZE
        {
            return;
        }
        let members = &replicator.extent().ensemble.members;
        let mut holders: Vec<_> = members.iter().map(|&member| presence.get_holder_id(member)).collect();
        if !demand.is_bulk {
            // Otherwise one device without room for a record would replace another, again and again.
            let eligible = presence.iter().filter(|(holder, device)| device.is_eligible() && !holders.contains(holder));
            holders.extend(Vec::from_iter(eligible.map(|(holder, _)| holder)));
        }
        for holder in holders {
            if !has_room(presence, holder) {
                presence.record_failure(context.now, holder);
            }
        }
    }
}

/// Returns the size of the batches that w members of the ensemble have room for.
fn measure_tail_room(presence: &Presence, replicator: &Replicator) -> u64 {
    let ensemble = &replicator.extent().ensemble;
    let mut free_sizes: Vec<u64> =
        ensemble.members.iter().map(|&member| presence.get_tail_free_bytes(presence.get_holder_id(member))).collect();
    free_sizes.sort_unstable();
    get_member_room(free_sizes[free_sizes.len() - ensemble.write_quorum]) * ensemble.data_count as u64
}

fn get_member_room(reported_bytes: u64) -> u64 {
    deduct_slack(reported_bytes.min(MAX_DEVICE_BYTES)).saturating_sub(BATCH_OVERHEAD_BYTES)
}

/// Reports lag by up to a sixteenth, stores have overhead, and a segment can be a little larger than its batches.
fn deduct_slack(byte_count: u64) -> u64 {
    byte_count / 5 * 4
}

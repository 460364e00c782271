//! An operator who adds space only to a site whose history does not fit, that says so, and that still serves reads.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_device_core::PendingUpload;
use pallas_device_core::space::SpaceUsage;
use pallas_device_core::storage::{Storage, Table};
use pallas_server_core::ServerState;
use pallas_server_core::archive::status::{Shortage, SpaceStatus};
use pallas_wire::attachment::ATTACHMENT_CHUNK_BYTES;

use super::Scenario;
use crate::environment::{Counter, Situation};
use crate::fault::Fault;
use crate::violation::Check;
use crate::world::{DeviceNode, LARGE_WRITE_COMPRESSED_BYTES};

/// Longer than a seal, a change of the ensemble and the audits take to free space.
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(60);

/// The holders of a batch or a stripe with k = 1.
const REQUIRED_DEVICE_COUNT: usize = 5;

/// Covers a manifest page, the growth of the root, and what a store adds to each fragment.
const METADATA_BYTES: u64 = 1_400;

/// Holds the write of a chunk that is too small to be content.
const MIN_OUTBOX_BYTES: u64 = 8_000;

#[derive(Default)]
pub(super) struct ReportedShortage {
    /// When the server began to report it, and the number of confirmed reads of the log until then.
    start: Option<(Duration, u64)>,
    /// The last time at which the stores really lacked the space.
    confirmed_at: Duration,
}

impl Scenario<'_> {
    pub(super) fn provide_space(&mut self, reported: &mut ReportedShortage) {
        let Some((SpaceStatus { shortage: Some(shortage), unsealed_bytes, .. }, can_seal)) = self.find_shortage()
        else {
            reported.start = None;
            return;
        };
        let clients = self.list_clients(&self.list_reachable_devices());
        let device_count = self.count_devices_with_space(&clients, shortage, unsealed_bytes);
        let has_space = device_count >= REQUIRED_DEVICE_COUNT;
        if !has_space {
            reported.confirmed_at = self.world.environment.now;
        }
        let read_count = self.world.devices.iter().map(|node| node.app.log_read_count).sum();
        let (start_time, start_read_count) = *reported.start.get_or_insert((self.world.environment.now, read_count));
        if read_count == start_read_count {
            return clients.first().into_iter().for_each(|&reader| self.world.read_log(reader));
        }
        if self.world.environment.now
            < (if has_space { start_time.max(reported.confirmed_at) } else { start_time }) + SHORTAGE_TIMEOUT
        {
            return;
        }
        let description =
            format_args!("the status reports no space for {shortage:?}, but {device_count} devices have it");
        self.world.environment.require(Check::Rule("B4"), !has_space, description);
        // Rule B2: while the reservation for the seal is intact, added space would hide a deadlock.
        if unsealed_bytes > 0 && (can_seal || !self.may_have_lost_reservation(clients.len())) {
            return;
        }
        self.world.environment.print_trace(format_args!("the operator adds space for {shortage:?}"));
        self.world.environment.record_situation(if can_seal {
            Situation::SpaceAdded
        } else {
            Situation::SpaceAddedForSeal
        });
        self.world.devices.iter_mut().for_each(|node| node.storage.cap_bytes += 8 << 20);
        reported.start = None;
    }

    /// Raises the cap of a device whose content waits behind an empty outbox with less than [`MIN_OUTBOX_BYTES`] available.
    /// It does so once, and by at most what a fault took from that device, because more would hide a deadlock or a leak.
    pub(super) fn restore_outbox_space(&mut self) {
        for DeviceNode { storage, cap_reduction_bytes, .. } in &mut self.world.devices {
            let is_stuck = storage.get_usage().content_bytes > 0
                && storage.list_outbox().is_empty()
                && storage.available_bytes(Table::Outbox) < MIN_OUTBOX_BYTES;
            if !is_stuck {
                continue;
            }
            let max_cap_bytes = storage.cap_bytes + std::mem::take(cap_reduction_bytes);
            // The other reserves grow with the cap, and take a part of each increase.
            while storage.cap_bytes < max_cap_bytes && storage.available_bytes(Table::Outbox) < MIN_OUTBOX_BYTES {
                let lacking_bytes = MIN_OUTBOX_BYTES - storage.available_bytes(Table::Outbox);
                storage.cap_bytes = max_cap_bytes.min(storage.cap_bytes + lacking_bytes);
            }
        }
    }

    /// Only a fault or an absent device can take what was reserved. A growing outbox or tail must not (rule B1).
    fn may_have_lost_reservation(&self, client_count: usize) -> bool {
        let faults = [Fault::SpaceShrinkage, Fault::DeviceRevocation, Fault::StoreRollback, Fault::StoreClone];
        client_count < self.world.devices.len()
            || faults.iter().any(|&fault| self.world.environment.counts.contains_key(&Counter::Fault(fault)))
    }

    /// Returns the status of a server whose writes wait for space, and whether its reservation for the seal is intact.
    fn find_shortage(&self) -> Option<(SpaceStatus, bool)> {
        let mut serving = self.world.servers.iter().filter(|node| node.get_state() == Some(ServerState::Serving));
        serving.find_map(|node| {
            let server = &node.process.as_ref()?.machine;
            let status = server.archive().get_space_status().filter(SpaceStatus::is_blocking_writes)?;
            Some((status, server.can_seal_admitted_writes(|_| 0)))
        })
    }

    /// Returns whether the stores of the reachable devices lack the space for which `status` reports a shortage.
    pub(super) fn is_shortage_confirmed(&self, status: &SpaceStatus) -> bool {
        status.shortage.is_some_and(|shortage| {
            let clients = self.list_clients(&self.list_reachable_devices());
            self.count_devices_with_space(&clients, shortage, status.unsealed_bytes) < REQUIRED_DEVICE_COUNT
        })
    }

    /// A server talks to either one of two clones, so a device counts only if both have the space.
    fn count_devices_with_space(&self, devices: &[usize], shortage: Shortage, unsealed_bytes: u64) -> usize {
        let (mut has_space, chunk_bytes) = (BTreeMap::new(), self.measure_waiting_chunk(devices));
        for node in devices.iter().map(|&index| &self.world.devices[index]) {
            *has_space.entry(node.member.device_key).or_insert(true) &=
                self.has_space(node, shortage, unsealed_bytes, chunk_bytes);
        }
        has_space.into_values().filter(|&has_space| has_space).count()
    }

    /// Returns the size of the largest first chunk that waits on one of the running `devices`, for an upload that the log
    /// has begun. A device does not list a cancelled upload. Content is placed uncompressed.
    fn measure_waiting_chunk(&self, devices: &[usize]) -> u64 {
        let log = self.world.history.get_entries(self.get_branch());
        let nodes = devices.iter().map(|&index| &self.world.devices[index]);
        let uploads = nodes.filter_map(|node| node.machine()?.list_uploads(&node.storage).ok()).flatten();
        let waiting = uploads.filter(|PendingUpload { attachment, .. }| {
            log.iter().any(|entry| entry.key == attachment.create_progress_key())
                && log.iter().all(|entry| entry.key != attachment.create_chunk_key(0))
        });
        waiting.map(|upload| upload.remaining_bytes.min(ATTACHMENT_CHUNK_BYTES) as u64).max().unwrap_or(0)
    }

    /// Decides from the true contents of its store whether `node` could take the unsealed writes and the largest next
    /// write under rules B2 and B3. Fragments that the server could delete count as free.
    fn has_space(&self, node: &DeviceNode, shortage: Shortage, unsealed_bytes: u64, chunk_bytes: u64) -> bool {
        let value = self.world.monitor.register.get_committed_value().expect("a server is serving");
        let usage = node.storage.get_usage();
        let garbage_bytes = self.world.monitor.archive.sum_garbage_bytes(&self.world.history, value, node.as_holder());
        let usage = SpaceUsage { free_bytes: usage.free_bytes + garbage_bytes, ..usage };
        let settings = &self.world.environment.settings;
        // A small attachment counts as a record (rule B3).
        let attachment_bytes = self.world.measure_pending_small_attachment();
        let (write_bytes, headroom_percent) = match shortage {
            Shortage::Records => (1_100 + (13 * settings.padding_bytes).max(attachment_bytes) as u64, 4),
            Shortage::Attachments => (LARGE_WRITE_COMPRESSED_BYTES.max(chunk_bytes), 8),
        };
        let root_bytes = value.archive.manifest.as_ref().map_or(0, |root| u64::from(root.content.size));
        let seal_bytes = root_bytes + METADATA_BYTES + unsealed_bytes + write_bytes;
        usage.get_available_bytes(Table::Tail) >= usage.recovery_reserve_bytes() + 2 * write_bytes
            && usage.get_available_bytes(Table::Fragments) >= usage.cap_bytes * headroom_percent / 100 + 2 * seal_bytes
    }
}

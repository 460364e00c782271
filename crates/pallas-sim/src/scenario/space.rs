//! Shrinking space, and an operator who adds space only to a site that is full, says so, and still serves reads.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_device_core::storage::Table;
use pallas_server_core::ServerState;
use pallas_server_core::archive::status::{Shortage, SpaceStatus};

use super::Scenario;
use crate::checks::Check;
use crate::environment::{Counter, Situation};
use crate::world::Fault;

/// Longer than a seal, a change of the ensemble and the audits take to free space.
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(60);

/// With this many devices that have ample room, a site is not full, whatever its ensemble.
const AMPLE_DEVICE_COUNT: usize = 7;

#[derive(Default)]
pub(super) struct ReportedShortage {
    /// When the server began to report it, and the number of confirmed reads of the log until then.
    start: Option<(Duration, u64)>,
}

impl Scenario<'_> {
    /// Returns whether a fault may have removed space that was reserved for a seal (rule B2).
    pub(super) fn has_lost_promised_space(&self) -> bool {
        let faults = [Fault::SpaceShrinkage, Fault::DeviceRevocation, Fault::StoreRollback, Fault::StoreClone];
        faults.iter().any(|&fault| self.world.environment.counts.contains_key(&Counter::Fault(fault)))
    }

    pub(super) fn provide_space(&mut self, reported: &mut ReportedShortage) {
        let Some(SpaceStatus { shortage: Some(shortage), unsealed_bytes, .. }) = self.find_shortage() else {
            reported.start = None;
            return;
        };
        let read_count = self.world.devices.iter().map(|node| node.app.log_read_count).sum();
        let (start_time, start_read_count) = *reported.start.get_or_insert((self.world.environment.now, read_count));
        let clients = self.list_clients(&self.list_reachable_devices());
        if read_count == start_read_count {
            return clients.first().into_iter().for_each(|&reader| self.world.read_log(reader));
        }
        if self.world.environment.now < start_time + SHORTAGE_TIMEOUT {
            return;
        }
        // Rule B2: the room to seal was reserved, so added space would hide a deadlock. If only a few devices
        // remain, that room may have been on the others.
        let lacks_holders = clients.len() < AMPLE_DEVICE_COUNT.min(self.world.devices.len());
        if unsealed_bytes > 0 && !lacks_holders && !self.has_lost_promised_space() {
            return;
        }
        let ample_count = self.count_ample_devices(&clients, shortage);
        let description =
            format_args!("the status reports no room for {shortage:?}, but {ample_count} devices have it");
        self.world.environment.require(Check::Rule("B4"), ample_count < AMPLE_DEVICE_COUNT, description);
        self.world.environment.print_trace(format_args!("the operator adds space for {shortage:?}"));
        self.world.environment.record_situation(Situation::SpaceAdded);
        self.world.devices.iter_mut().for_each(|node| node.storage.cap_bytes += 8 << 20);
        reported.start = None;
    }

    fn find_shortage(&self) -> Option<SpaceStatus> {
        let mut serving = self.world.servers.iter().filter(|node| node.get_state() == Some(ServerState::Serving));
        serving.find_map(|node| {
            let process = node.process.as_ref()?;
            process
                .machine
                .get_status(process.clock.get_local_time(self.world.environment.now))
                .archive
                .space
                .filter(|space| space.shortage.is_some())
        })
    }

    /// A server talks to either one of two clones, so a device counts only if both have the room.
    fn count_ample_devices(&self, devices: &[usize], shortage: Shortage) -> usize {
        let required_bytes = if shortage == Shortage::Records { 16 << 10 } else { 4 << 20 };
        let mut has_room = BTreeMap::new();
        for node in devices.iter().map(|&index| &self.world.devices[index]) {
            let usage = node.storage.get_usage();
            *has_room.entry(node.member.device_key).or_insert(true) &= usage.get_available_bytes(Table::Tail)
                >= usage.recovery_reserve_bytes() + required_bytes
                && usage.get_available_bytes(Table::Fragments) >= usage.cap_bytes / 5 + required_bytes;
        }
        has_room.into_values().filter(|&has_room| has_room).count()
    }
}

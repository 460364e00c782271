//! A restore that cannot get its stripes, and so cannot seal the batches that it has recovered.

use pallas_device_core::storage::{Storage, Table};
use pallas_wire::ids::Member;
use rand::Rng;

use super::{Scenario, StageResult};
use crate::world::DeviceNode;

/// With this multiple of the largest tail free, a device has space for a copy at any k.
const FREE_SPACE_FACTOR: u64 = 32;

impl Scenario<'_> {
    /// Sometimes blocks the restore of a new spare, and requires k + 2f reachable holders of each batch (rule S6).
    pub(super) fn block_restore(&mut self) -> StageResult {
        if self.world.count_serving_servers() > 0 || self.world.environment.rng.random_bool(0.7) {
            return Ok(());
        }
        self.world.environment.print_trace(format_args!("stage: blocking the restore"));
        self.world.network.withholds_fragments = true;
        self.wait_until("each batch has its margin again", |scenario| {
            scenario.has_tail_margin() || scenario.world.count_serving_servers() > 0 || !scenario.can_copy_tail()
        })?;
        self.world.network.withholds_fragments = false;
        Ok(())
    }

    /// Returns whether a running server has committed a value whose batches all have their margin.
    fn has_tail_margin(&self) -> bool {
        let (monitor, devices) = (&self.world.monitor, self.list_reachable_devices());
        let is_present = |member: &Member| devices.iter().any(|&index| self.world.devices[index].member == *member);
        monitor.register.get_committed_value().is_some_and(|value| {
            let mut servers = self.world.servers.iter().flat_map(|node| &node.process);
            servers.any(|process| process.machine.archive().epoch() == value.version().epoch)
                && value.extents.iter().all(|extent| monitor.tail.has_full_margin(extent, is_present))
        })
    }

    fn can_copy_tail(&self) -> bool {
        let (stores, devices) = (self.assess_stores(), &self.world.devices);
        let tail_bytes = devices.iter().map(|node| node.storage.get_usage().tail_bytes).max().unwrap_or(0);
        let has_space = |DeviceNode { storage, .. }: &DeviceNode| {
            storage.available_bytes(Table::Tail) >= storage.recovery_reserve_bytes() + FREE_SPACE_FACTOR * tail_bytes
        };
        devices.iter().all(has_space) && stores.can_rebuild(&stores.list_surviving_devices())
    }
}

//! The faults of device stores. Each tells the checks exactly which obligations it ends.

use std::time::Duration;

use pallas_device_core::storage::{Storage, Table};
use pallas_wire::quorum::FAULT_BOUND;
use rand::Rng;

use crate::checks::FragmentState;
use crate::fault::Fault;
use crate::settings::choose_value;
use crate::storage::SimulatedStorage;
use crate::world::{DeviceNode, World};

/// The tables on which other devices' data depends.
const REPLICA_TABLES: [Table; 5] =
    [Table::Register, Table::TailIndex, Table::Tail, Table::Fragments, Table::FragmentStamps];

impl World {
    pub(super) fn shrink_space(&mut self, devices: &[usize]) {
        for &index in devices {
            let node = &mut self.devices[index];
            let storage = &mut node.storage;
            let free_bytes = storage.get_usage().free_bytes.saturating_sub(storage.recovery_reserve_bytes());
            let reduction_bytes = self.environment.rng.random_range(0..=2 * free_bytes).min(free_bytes);
            storage.cap_bytes -= reduction_bytes;
            node.cap_reduction_bytes += reduction_bytes;
        }
    }

    pub(super) fn damage_store(&mut self, fault: Fault) -> Option<()> {
        let (rng, settings) = (&mut self.environment.rng, &self.environment.settings);
        let index = match fault {
            Fault::OutboxBitFlip => choose_value(rng, &[0, 1, settings.device_count - 1]),
            _ => choose_value(rng, &settings.destructible_devices),
        };
        let is_running = matches!(fault, Fault::BitFlip | Fault::OutboxBitFlip) && rng.random();
        let has_register_damage = !is_running && rng.random_bool(0.3);
        self.environment.print_trace(format_args!("the store of d{index} is damaged"));
        if !is_running {
            self.crash_device(index, Some(Duration::ZERO));
        }
        let (node, rng) = (&mut self.devices[index], &mut self.environment.rng);
        (!node.storage.needs_fsync()).then_some(())?;
        let former_outbox = node.storage.list_outbox();
        for table in Table::ALL {
            let is_replica = REPLICA_TABLES.contains(&table);
            let probability = choose_value(rng, &[0.0, 0.1, 0.5, 1.0]);
            match fault {
                Fault::StoreWipe => truncate_table(&mut node.storage, table, 1.0),
                _ if matches!(table, Table::Register | Table::TailIndex) && !has_register_damage => {}
                // A store that has lost rows empties its cache.
                Fault::StoreTruncation if table.is_recomputable() => truncate_table(&mut node.storage, table, 1.0),
                Fault::StoreTruncation => truncate_table(&mut node.storage, table, probability),
                _ if is_replica == (fault == Fault::BitFlip) => {
                    let keys = node.storage.list_rows(table).into_iter().filter(|_| rng.random_bool(probability));
                    keys.for_each(|key| node.storage.corrupt_row(table, &key));
                }
                _ => {}
            }
        }
        node.storage.sync_changes();
        self.history.erasures.damaged_devices.extend((fault != Fault::BitFlip).then_some(index));
        let outbox = node.storage.list_outbox();
        self.history.waive_writes(|id, _, _| former_outbox.contains(&id) && !outbox.contains(&id));
        node.app.counter_key.take_if(|_| fault == Fault::StoreWipe || outbox != former_outbox);
        if fault != Fault::OutboxBitFlip {
            self.mark_damaged(index);
        }
        Some(())
    }

    pub(super) fn damage_store_file(&mut self, random_index: usize) -> Option<()> {
        let (rng, destructible) = (&mut self.environment.rng, &self.environment.settings.destructible_devices);
        let index = if rng.random() { choose_value(rng, destructible) } else { random_index };
        let may_lose_rows = destructible.contains(&index);
        self.crash_device(index, Some(Duration::ZERO));
        let (file, damage) = self.devices[index].storage.damage_file(&mut self.environment.rng, may_lose_rows)?;
        self.environment.print_trace(format_args!("{file} of d{index} is damaged: {damage:?}"));
        if may_lose_rows {
            self.mark_damaged(index);
        }
        Some(())
    }

    fn mark_damaged(&mut self, index: usize) {
        self.record_during_copy(crate::environment::Situation::StoreDamagedDuringCopy);
        let member = self.devices[index].member;
        self.monitor.tail.degrade_fragments(member, FragmentState::MaybeDamaged);
        self.monitor.archive.damaged_keys.insert(member.device_key);
    }

    /// The first call on a device only takes its backup. A backup may be restored many times.
    pub(super) fn roll_back_store(&mut self) -> Option<()> {
        let index = choose_value(&mut self.environment.rng, &self.environment.settings.forgetful_devices);
        let Some(backup) = self.devices[index].backup.clone() else {
            self.devices[index].create_backup(self.environment.now);
            return None;
        };
        self.environment.print_trace(format_args!("d{index} is rolled back to {:?}", backup.time));
        self.crash_device(index, Some(Duration::ZERO));
        self.mark_forgetful(index);
        self.history.waive_writes(|_, device, accepted_at| device == Some(index) && accepted_at >= backup.time);
        (self.devices[index].storage, self.devices[index].app.counter_key) = (backup.storage, None);
        Some(())
    }

    pub(super) fn clone_store(&mut self) -> Option<()> {
        (self.devices.len() < self.environment.settings.device_count + FAULT_BOUND).then_some(())?;
        let index = choose_value(&mut self.environment.rng, &self.environment.settings.forgetful_devices);
        self.environment.print_trace(format_args!("d{} is a clone of d{index}", self.devices.len()));
        self.mark_forgetful(index);
        let original = &self.devices[index];
        let clone = DeviceNode::with_storage(original.credential.clone(), original.storage.copy_synced_state());
        self.devices.push(DeviceNode {
            is_revoked: original.is_revoked,
            holder_ids: original.holder_ids.clone(),
            ..clone
        });
        Some(())
    }

    /// Ends a device for good, together with its outbox.
    pub fn destroy_device(&mut self, index: usize) {
        self.environment.print_trace(format_args!("d{index} is destroyed"));
        self.crash_device(index, None);
        self.devices[index].is_destroyed = true;
        self.history.waive_writes(|_, device, _| device == Some(index));
    }

    fn mark_forgetful(&mut self, index: usize) {
        let member = self.devices[index].member;
        self.monitor.register.forgetful_keys.insert(member.device_key);
        self.monitor.archive.damaged_keys.insert(member.device_key);
        self.monitor.tail.degrade_fragments(member, FragmentState::MaybeForgotten);
    }
}

/// Removes the last `share` of the rows without a trace.
fn truncate_table(storage: &mut SimulatedStorage, table: Table, share: f64) {
    let keys = storage.list_rows(table);
    for key in keys.iter().rev().take((keys.len() as f64 * share).ceil() as usize) {
        storage.delete(table, key).expect("a simulated deletion cannot fail");
    }
}

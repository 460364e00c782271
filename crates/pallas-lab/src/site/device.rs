//! The coordinator's view of a device: its presence and the scenario's actions on it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::{Node, Site};
use crate::checker::{DeviceStatus, Event, Fault};
use crate::host::{Launch, NodeAction, NodeId};
use crate::scenario::{BitRate, DeviceAction, DeviceGroup};
use crate::statistics::draw_exponential;

const STATUS_PERIOD: Duration = Duration::from_secs(5);
/// `corrupt` may flip several bits in each copy of a larger write, which no store is expected to survive.
const MAX_REPAIRABLE_WRITE_BYTES: u64 = 32 << 10;

pub struct Device {
    pub number: usize,
    pub node: Arc<Node>,
    pub peak_storage_bytes: AtomicU64,
    pub largest_write_bytes: AtomicU64,
    pub sleep_counters: Mutex<SleepCounters>,
    settings: Mutex<DeviceSettings>,
    /// Whether the device is in the offline part of its cycle.
    is_cycle_offline: AtomicBool,
    cycle_changed: Notify,
}

/// What the scenario has made of a device so far. A cached preload stores it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DeviceSettings {
    pub group: usize,
    /// The number of the device whose credential this one has: its own, unless it is a clone.
    pub original: usize,
    pub is_absent: bool,
    pub is_stopped: bool,
    pub is_destroyed: bool,
    pub has_snapshot: bool,
    pub bits_per_second: Option<f64>,
    /// The mean lengths of the cycle. There is no cycle while `offline` is zero.
    online: Duration,
    offline: Duration,
}

impl DeviceSettings {
    pub fn new(number: usize, group_index: usize, group: &DeviceGroup) -> Self {
        Self {
            group: group_index,
            original: number,
            bits_per_second: group.rate.map(|rate| rate.0),
            online: group.online.unwrap_or_default().0,
            offline: group.offline.unwrap_or_default().0,
            ..Self::default()
        }
    }
}

impl Device {
    pub fn get_settings(&self) -> DeviceSettings {
        *self.settings.lock()
    }

    /// Returns whether the device is running and within radio range.
    pub fn is_connected(&self) -> bool {
        self.node.is_listening() && self.is_in_range()
    }

    fn is_in_range(&self) -> bool {
        !self.get_settings().is_absent && !self.is_cycle_offline.load(Ordering::Relaxed)
    }
}

impl Site {
    /// Adds a stopped device with the next number.
    pub fn add_device(self: &Arc<Self>, settings: DeviceSettings) -> Arc<Device> {
        let mut devices = self.devices.write();
        let number = devices.len();
        let (id, original) = (NodeId::Device(number), NodeId::Device(settings.original));
        let node = Node::new(id, id.format_name(&[]), original.format_name(&[]), self.layout.find_host(original));
        node.process.lock().launch = Launch { group: settings.group, original: settings.original, ..Launch::default() };
        let (node, settings) = (Arc::new(node), Mutex::new(settings));
        let (peak_storage_bytes, is_cycle_offline, cycle_changed) = Default::default();
        let device = Arc::new(Device {
            number,
            node,
            peak_storage_bytes,
            largest_write_bytes: AtomicU64::default(),
            sleep_counters: Mutex::default(),
            settings,
            is_cycle_offline,
            cycle_changed,
        });
        devices.push(device.clone());
        self.link.add_device();
        self.update_radio(&device);
        self.spawn_task(self.clone().monitor_device(device.clone()));
        self.tasks.spawn_fallible_task(self.clone().run_host_app(device.clone()));
        self.spawn_task(self.clone().follow_cycle_settings(device.clone()));
        device
    }

    /// Returns whether `device` is connected and no partition separates it from `server`.
    pub fn is_connected_to(&self, device: &Device, server: &Node) -> bool {
        device.is_connected() && {
            let topology = self.link.lock_topology();
            topology.is_reachable(device.node.id, server.id) && topology.is_reachable(server.id, device.node.id)
        }
    }

    /// Fetches and records the device's status.
    pub async fn record_device_status(&self, device: &Device) -> Option<DeviceStatus> {
        let sent_us = self.recorder.get_time_us();
        let status = self.fetch_status(&device.node).await?;
        self.record_live_event(Event::DeviceStatus { node: device.node.name.clone(), sent_us, status });
        Some(status)
    }

    async fn monitor_device(self: Arc<Self>, device: Arc<Device>) {
        loop {
            tokio::time::sleep(STATUS_PERIOD.mul_f64(rand::random_range(0.5..1.5))).await;
            if device.node.is_listening() {
                self.record_device_status(&device).await;
            }
        }
    }

    async fn follow_cycle_settings(self: Arc<Self>, device: Arc<Device>) {
        self.load_start.wait().await;
        let mut rng = ChaCha8Rng::seed_from_u64(self.spec.seed);
        rng.set_stream(1 + device.number as u64);
        loop {
            tokio::select! {
                () = self.run_cycle(&device, &mut rng) => {}
                () = device.cycle_changed.notified() => {}
            }
        }
    }

    /// Alternates exponentially distributed periods for ever, starting in the steady state.
    async fn run_cycle(&self, device: &Device, rng: &mut ChaCha8Rng) {
        let DeviceSettings { online, offline, .. } = device.get_settings();
        let mut is_offline = !offline.is_zero() && rng.random_bool(offline.div_duration_f64(online + offline));
        loop {
            device.is_cycle_offline.store(is_offline, Ordering::Relaxed);
            self.update_radio(device);
            if offline.is_zero() || online.is_zero() {
                return std::future::pending().await;
            }
            tokio::time::sleep(draw_exponential(if is_offline { offline } else { online }, rng)).await;
            is_offline = !is_offline;
        }
    }

    fn update_radio(&self, device: &Device) {
        self.link
            .set_device_rate(device.number, device.get_settings().bits_per_second.map_or(BitRate::UNLIMITED, BitRate));
        let disconnected = &mut self.link.lock_topology().disconnected;
        if device.is_in_range() {
            disconnected.remove(&device.node.id);
        } else {
            disconnected.insert(device.node.id);
        }
    }

    fn update_settings(&self, device: &Device, update: impl FnOnce(&mut DeviceSettings)) {
        update(&mut device.settings.lock());
        self.update_radio(device);
    }

    /// Applies any action but `enqueue`, which belongs to the load. A destroyed device ignores all actions.
    pub async fn apply_device_action(self: &Arc<Self>, device: &Device, action: DeviceAction) -> Result<()> {
        let node = &device.node;
        let _guard = node.action_lock.lock().await;
        match action {
            _ if device.get_settings().is_destroyed => {}
            DeviceAction::Connect => self.update_settings(device, |settings| settings.is_absent = false),
            DeviceAction::Disconnect => self.update_settings(device, |settings| settings.is_absent = true),
            DeviceAction::ChangeAddress => self.link.change_address(node.id),
            DeviceAction::Configure { rate, online, offline } => {
                self.update_settings(device, |settings| {
                    settings.bits_per_second = rate.map(|rate| rate.0).or(settings.bits_per_second);
                    settings.online = online.map_or(settings.online, |interval| interval.0);
                    settings.offline = offline.map_or(settings.offline, |interval| interval.0);
                });
                device.cycle_changed.notify_one();
            }
            DeviceAction::Start => {
                device.settings.lock().is_stopped = false;
                self.execute_step(node, NodeAction::SetDiskFull(false)).await?;
                self.start_node(node).await?;
            }
            DeviceAction::Kill => self.stop_device(device, Fault::Kill, None).await?,
            DeviceAction::PowerLoss => {
                self.stop_device(device, Fault::PowerLoss, Some(NodeAction::DiscardUnsynced)).await?;
            }
            DeviceAction::Destroy => {
                device.settings.lock().is_destroyed = true;
                self.stop_device(device, Fault::Destroy, Some(NodeAction::Erase)).await?;
            }
            DeviceAction::Wipe => self.alter_store(device, Fault::Wipe, NodeAction::Erase).await?,
            DeviceAction::Replace => {
                self.fleet.issue_device_credential(&node.credential_name)?;
                self.alter_store(device, Fault::Wipe, NodeAction::Erase).await?;
            }
            DeviceAction::Rollback => self.alter_store(device, Fault::Rollback, NodeAction::Rollback).await?,
            DeviceAction::Corrupt | DeviceAction::DamageFile => {
                let seed = self.spec.seed ^ ((device.number as u64) << 32) ^ (node.get_process().start_count << 52);
                let has_large_write = device.largest_write_bytes.load(Ordering::Relaxed) > MAX_REPAIRABLE_WRITE_BYTES;
                let (fault, damage) = match action {
                    DeviceAction::Corrupt if has_large_write => (Fault::Corrupt, NodeAction::Corrupt { seed }),
                    DeviceAction::Corrupt => (Fault::RepairableDamage, NodeAction::Corrupt { seed }),
                    _ => (Fault::RepairableDamage, NodeAction::DamageFile { seed }),
                };
                self.alter_store(device, fault, damage).await?;
            }
            DeviceAction::Snapshot => {
                self.record_fault(node, Fault::Snapshot);
                self.execute_step(node, NodeAction::Snapshot).await?;
                device.settings.lock().has_snapshot = true;
            }
            DeviceAction::Clone => self.clone_device(device).await?,
            DeviceAction::FillDisk => {
                self.record_fault(node, Fault::Other { action: "fill_disk".to_owned() });
                self.execute_step(node, NodeAction::SetDiskFull(true)).await?;
            }
            DeviceAction::Enqueue(_) => unreachable!("the load handles `enqueue`"),
        }
        Ok(())
    }

    /// Applies `action` to all of `devices` concurrently.
    pub async fn apply_to_devices(self: &Arc<Self>, devices: &[Arc<Device>], action: DeviceAction) -> Result<()> {
        let actions = devices.iter().map(|device| self.apply_device_action(device, action));
        futures_util::future::try_join_all(actions).await.map(drop)
    }

    async fn stop_device(&self, device: &Device, fault: Fault, disk_action: Option<NodeAction>) -> Result<()> {
        device.settings.lock().is_stopped = true;
        self.stop_node(&device.node, fault, disk_action).await
    }

    /// Applies `disk_action` while the process is down. A device that the scenario has stopped stays down.
    async fn alter_store(&self, device: &Device, fault: Fault, disk_action: NodeAction) -> Result<()> {
        self.stop_node(&device.node, fault, Some(disk_action)).await?;
        if device.get_settings().is_stopped { Ok(()) } else { self.start_node(&device.node).await }
    }

    async fn clone_device(self: &Arc<Self>, device: &Device) -> Result<()> {
        let clone = self.add_device(DeviceSettings { is_stopped: false, has_snapshot: false, ..device.get_settings() });
        clone.largest_write_bytes.store(device.largest_write_bytes.load(Ordering::Relaxed), Ordering::Relaxed);
        let _guard = clone.node.action_lock.lock().await;
        self.record_fault(&device.node, Fault::Clone { clone: clone.node.name.clone() });
        self.execute_step(&device.node, NodeAction::CopyTo(clone.node.id)).await?;
        self.start_node(&clone.node).await
    }

    pub(super) fn forget_snapshot(&self, number: usize) {
        self.get_device(number).settings.lock().has_snapshot = false;
    }
}

#[derive(Clone, Copy, Default)]
pub struct SleepCounters {
    pub wake_up_count: u64,
    pub frozen_time: Duration,
}

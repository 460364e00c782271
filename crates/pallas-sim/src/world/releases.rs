//! Which nodes of a seed run the previous release, when each is upgraded, and when its site is (rules U1 and U2).

use std::time::Duration;

use pallas_wire::compatibility::{FormatLevel, Release};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::World;
use crate::action::Side;
use crate::environment::Situation;
use crate::settings::{SERVER_COUNT, Settings, choose_value};
use crate::violation::Check;

/// The time at which each node is upgraded. It is `None` once the node runs the current release.
#[derive(Debug)]
pub(crate) struct ReleasePlan {
    servers: Vec<Option<Duration>>,
    devices: Vec<Option<Duration>>,
    /// From this time on, the operator raises the format level.
    format_raise_time: Option<Duration>,
    /// Whether a value of the previous level has been committed.
    has_previous_level: bool,
}

impl ReleasePlan {
    pub fn generate(seed: u64, settings: &Settings) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(1);
        let shares = [(0.0, 0.2), (0.0, 0.4), (0.4, 0.0), (0.4, 0.4), (0.0, 1.0), (1.0, 1.0)];
        let (old_server_share, old_device_share) =
            if rng.random() { (0.0, 0.0) } else { choose_value(&mut rng, &shares) };
        let format_raise_time = rng.random_bool(0.7).then(|| settings.fault_duration.mul_f64(rng.random()));
        let upgrade_probability = choose_value(&mut rng, &[0.0, 0.7, 1.0]);
        let mut draw_upgrade_time = |old_share| {
            let is_upgraded = rng.random_bool(upgrade_probability);
            let time = if is_upgraded { settings.fault_duration.mul_f64(rng.random()) } else { Duration::MAX };
            rng.random_bool(old_share).then_some(time)
        };
        Self {
            servers: (0..SERVER_COUNT).map(|_| draw_upgrade_time(old_server_share)).collect(),
            devices: (0..settings.device_count).map(|_| draw_upgrade_time(old_device_share)).collect(),
            format_raise_time,
            has_previous_level: false,
        }
    }

    pub fn get_server_release(&self, server: usize) -> Release {
        get_release(self.servers[server])
    }

    /// The clone of a device has the current release.
    fn get_device_release(&self, device: usize) -> Release {
        get_release(self.devices.get(device).copied().flatten())
    }

    /// Returns the result of a handshake.
    pub fn negotiate_release(&self, server: usize, device: usize) -> Release {
        self.get_server_release(server).min(self.get_device_release(device))
    }
}

fn get_release(upgrade_time: Option<Duration>) -> Release {
    if upgrade_time.is_some() { Release::OLDEST_SUPPORTED } else { Release::CURRENT }
}

impl World {
    /// Returns whether the device and all servers run the current release.
    pub fn is_current_release(&self, device: usize) -> bool {
        (0..SERVER_COUNT).all(|server| self.release_plan.negotiate_release(server, device) == Release::CURRENT)
    }

    pub(super) fn run_due_upgrades(&mut self) {
        let now = self.environment.now;
        self.upgrade_nodes(now);
        if self.release_plan.format_raise_time.is_some_and(|time| time <= now) {
            for process in self.servers.iter_mut().flat_map(|node| &mut node.process) {
                // A server refuses the command unless it serves, and has enough upgraded devices.
                let _ = process.machine.raise_format_level();
            }
        }
        self.check_member_releases();
    }

    /// The later stages expect progress with any server and any devices, so they keep old nodes only at the old level.
    pub(super) fn finish_upgrades(&mut self) {
        let is_previous_level = |level| level == Release::OLDEST_SUPPORTED.get_format_level();
        let mut levels =
            self.monitor.register.iter_adoptable_values().map(|value| value.membership.format_level).peekable();
        if self.release_plan.format_raise_time.is_some() || levels.peek().is_none() || !levels.all(is_previous_level) {
            drop(levels);
            self.upgrade_nodes(Duration::MAX);
        }
    }

    /// Upgrades the nodes whose time is up to `end_time`. That restarts a server, and ends the connections of a device.
    fn upgrade_nodes(&mut self, end_time: Duration) {
        for index in 0..self.release_plan.servers.len() {
            if self.release_plan.servers[index].take_if(|time| *time <= end_time).is_some()
                && self.servers[index].process.is_some()
            {
                self.crash_server(index);
                self.start_server(index);
            }
        }
        for index in 0..self.release_plan.devices.len() {
            if self.release_plan.devices[index].take_if(|time| *time <= end_time).is_some() {
                for connection in self.network.list_connections(Side::Device, index) {
                    self.close_connection(connection, Side::Device);
                }
            }
        }
    }

    /// Requires that an upgraded site has no device of the previous release among its voters or in its ensemble. Only a
    /// genesis value, a rollback or a clone can put one there.
    fn check_member_releases(&mut self) {
        let Some(value) = self.monitor.register.get_committed_value() else { return };
        let level = value.membership.format_level;
        self.release_plan.has_previous_level |= level == FormatLevel::V0_4;
        if level < FormatLevel::V0_5 || !self.release_plan.has_previous_level || !value.loss_reports.is_empty() {
            return;
        }
        self.environment.record_situation(Situation::FormatLevelRaised);
        for (index, node) in self.devices.iter().enumerate() {
            if self.release_plan.get_device_release(index) < Release::V0_5
                && !self.monitor.register.forgetful_keys.contains(&node.member.device_key)
            {
                self.environment.record_situation(Situation::OldDeviceAfterUpgrade);
                let is_selected = value.membership.is_voter(&node.member)
                    || value.extents.last().is_some_and(|extent| extent.ensemble.members.contains(&node.member));
                let description = format_args!("d{index} runs release 0.4, but is in a set of format level 5");
                self.environment.require(Check::Rule("U2"), !is_selected, description);
            }
        }
    }
}

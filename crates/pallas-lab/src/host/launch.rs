//! Builds the command lines of servers and devices.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::{Child, Command};

use anyhow::Result;

use super::{HostConfig, Launch, NodeAddresses, NodeId, process};
use crate::scenario::{Action, DeviceAction, SERVING_ALIAS, ServerAction};

impl HostConfig {
    pub(super) fn spawn_node(
        &self,
        node: NodeId,
        launch: Launch,
        credential: &[u8],
        addresses: NodeAddresses,
    ) -> Result<Child> {
        let name = self.format_name(node);
        let mut credential_options = File::options();
        credential_options.create(true).write(true).truncate(true).mode(0o600);
        credential_options.open(self.directories.get_credential_path(&name))?.write_all(credential)?;

        let mut command = self.create_command(node, launch, addresses);
        let log = File::options().create(true).append(true).open(self.directories.get_log_path(&name))?;
        command.stdout(log.try_clone()?).stderr(log).env("NO_COLOR", "1");
        let is_live_device = matches!(node, NodeId::Device(_)) && launch.is_live;
        let fsync_range = self.scenario.devices[launch.group].fsync.filter(|_| is_live_device);
        if let Some([first, second]) = fsync_range.map(|range| range.map(|time| time.0.as_micros())) {
            command.env("PALLAS_SHIM_FSYNC_US", format!("{} {}", first.min(second), first.max(second)));
        }
        let is_disk_fault_possible = self.is_disk_fault_possible(node, launch);
        if launch.clock_offset_s != 0 || fsync_range.is_some() || is_disk_fault_possible {
            self.get_shim(node).configure_command(&mut command, launch.clock_offset_s)?;
        }
        if !is_disk_fault_possible {
            command.env_remove("PALLAS_SHIM_DIRECTORY");
        }
        match (node, self.scenario.server.cores) {
            (NodeId::Server(_), Some(cores)) if launch.is_live => process::spawn_on_cores(&mut command, cores.get()),
            _ => Ok(command.spawn()?),
        }
    }

    pub(super) fn apply_rekey_order(&self, server: NodeId, order: &[u8]) -> Result<()> {
        let mut order_file = tempfile::NamedTempFile::new()?;
        order_file.write_all(order)?;
        let mut command = self.process_group.create_command(&self.binary);
        command.args(["site", "rekey", "--apply"]).arg(order_file.path());
        process::run_command(command.arg("--data-dir").arg(self.get_data_directory(server)))
    }

    fn select_binary(&self, node: NodeId, launch: Launch) -> &Path {
        let other = &self.scenario.other_binary;
        let runs_other = match node {
            NodeId::Server(_) => !launch.is_live || other.servers.contains(&self.format_name(node)),
            NodeId::Device(_) => other.includes_device(launch.original),
        };
        other.get_preload_path().filter(|_| runs_other).unwrap_or(&self.binary)
    }

    fn create_command(&self, node: NodeId, launch: Launch, addresses: NodeAddresses) -> Command {
        let mut command = self.process_group.create_command(self.select_binary(node, launch));
        match node {
            NodeId::Server(_) => command
                // A coordinator on another machine selects voters and ensemble members by name.
                .args(["serve", "--public-device-names"])
                .arg(format!("--beacon-target={}", self.beacon_target))
                .args(&self.scenario.server.arguments),
            NodeId::Device(_) => command
                .arg("device")
                .args(addresses.beacon.map(|address| format!("--beacon-listen={address}")))
                .args(self.scenario.devices[launch.group].storage_cap.map(|cap| format!("--storage-cap={}", cap.0))),
        };
        // Another binary may lack these flags.
        let has_relay = launch.is_live && !self.scenario.no_relay && self.select_binary(node, launch) == self.binary;
        if let Some(address) = addresses.peer.filter(|_| has_relay) {
            command.args([format!("--peer-listen={address}"), format!("--peer={}", self.beacon_target)]);
        }
        let (name, listen) = (self.format_name(node), addresses.listen.to_string());
        command.args(["--no-multicast", "--listen", &listen, "--http", &listen]);
        command.arg("--credential").arg(self.directories.get_credential_path(&name));
        command.arg("--data-dir").arg(self.directories.get_data_directory(&name));
        command
    }

    /// Returns whether an event may need the shim on `node`. The shim slows writes, so other nodes run without it.
    fn is_disk_fault_possible(&self, node: NodeId, launch: Launch) -> bool {
        self.scenario.events.iter().any(|event| match (node, &event.action) {
            (NodeId::Server(_), Action::Server { name, action: ServerAction::PowerLoss }) => {
                launch.is_live && (name == SERVING_ALIAS || *name == self.format_name(node))
            }
            (NodeId::Device(_), Action::Devices { action, .. }) => {
                matches!(action, DeviceAction::PowerLoss | DeviceAction::FillDisk)
            }
            _ => false,
        })
    }
}

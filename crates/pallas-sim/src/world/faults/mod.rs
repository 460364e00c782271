//! The faults of processes and of the network, and the operator's commands.

mod store;

use std::time::Duration;

use pallas_server_core::ServerState;
use pallas_server_core::archive::AdminRequest;
use pallas_wire::identity::Revocation;
use pallas_wire::quorum::GENESIS_VOTER_COUNT;
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom, index};
use strum::VariantArray;

use crate::action::Side;
use crate::checks::has_voter_quorum;
use crate::environment::Counter;
use crate::fault::Fault;
use crate::phase::Phase;
use crate::settings::{SERVER_COUNT, choose_value};
use crate::violation::Violation;
use crate::world::{Cut, ServerDisk, World};

/// The faults that wait for their moment.
#[derive(Default)]
pub(crate) struct FaultPlan {
    /// Each fault strikes within a few effects after the next server enters its phase.
    pub phase_faults: Vec<(Phase, Fault)>,
    /// The device that has last started an upload. The next crash of a device strikes it.
    pub last_author: Option<usize>,
    pub last_death_time: Duration,
}

impl World {
    pub fn inject_faults(&mut self) -> Result<(), Violation> {
        let end_time = self.environment.now + self.environment.settings.fault_duration;
        if self.environment.rng.random_bool(0.2) {
            self.add_fatal_phase();
        } else {
            self.run_for(Duration::from_secs(4))?;
        }
        while self.environment.now < end_time {
            // Without longer gaps during outages, most seeds would never finish a succession.
            let factor = if self.count_serving_servers() > 0 { 2 } else { 4 };
            let gap = self.environment.draw_duration(self.environment.settings.fault_interval * factor);
            self.run_for(gap)?;
            let fault = choose_value(&mut self.environment.rng, &self.environment.settings.faults);
            if self.environment.rng.random_bool(0.3) {
                let phase = choose_value(&mut self.environment.rng, Phase::VARIANTS);
                self.fault_plan.phase_faults.push((phase, fault));
            } else {
                self.inject_fault(fault);
            }
        }
        Ok(())
    }

    pub fn end_faults(&mut self) {
        self.finish_upgrades();
        (self.environment.is_faulty, self.is_backup_seed) = (false, false);
        // Deaths still strike in the phases that only a healed site reaches.
        self.fault_plan.phase_faults.retain(|&(_, fault)| fault == Fault::ServerCrash);
        for node in &mut self.servers {
            node.disk_failure_end = Duration::ZERO;
            node.process.iter_mut().for_each(|process| process.clock.end_drift(self.environment.now));
        }
        for index in 0..self.devices.len() {
            let node = &mut self.devices[index];
            (node.disk_full_end, node.fsync_failure_end, node.read_failure_end) = Default::default();
            node.storage.fragment_capacity_bytes = 1 << 30;
            node.process.iter_mut().for_each(|process| process.clock.end_drift(self.environment.now));
            self.start_device(index);
        }
    }

    /// Injects `fault`, unless the site has nothing that it applies to.
    pub fn inject_fault(&mut self, fault: Fault) {
        let max_seconds = choose_value(&mut self.environment.rng, &[1, 8, 8, 25]);
        let duration = self.environment.draw_duration(Duration::from_secs(max_seconds));
        self.environment.print_trace(format_args!("fault: {fault:?} ({duration:?})"));
        if self.apply_fault(fault, duration).is_some() {
            self.environment.increment_counter(Counter::Fault(fault));
        }
    }

    fn apply_fault(&mut self, fault: Fault, duration: Duration) -> Option<()> {
        let (now, server, devices) = (self.environment.now, self.choose_server(), self.choose_devices());
        let (end_time, rng) = (now + duration, &mut self.environment.rng);
        match fault {
            Fault::ServerCrash => self.replace_server(server?),
            Fault::PhaseDeath => self.add_fatal_phase(),
            Fault::ServerPause => {
                self.servers[server?].process.as_mut()?.clock.pause_process(now, duration, rng.random());
                self.start_spare(duration / 2)?;
            }
            Fault::Zombie => self.create_zombie(server?, devices, end_time + duration)?,
            Fault::RivalSpares => {
                self.crash_server(server?);
                (0..2).try_for_each(|_| self.start_spare(duration).map(drop))?;
            }
            Fault::ServerDiskFailure => self.servers[server?].disk_failure_end = now + duration / 4,
            Fault::ServerFileDamage => self.servers[server?].disk.damage_files(rng),
            Fault::OldServerDisk => self.restore_old_disk(server?)?,
            Fault::Backup => self.back_up_server(server?)?,
            Fault::SeedDirectory => {
                self.backup.as_ref()?;
                self.is_backup_seed ^= true;
                self.replace_server(server?);
            }
            Fault::ClockJump => {
                self.devices[devices[0]].process.as_mut()?.clock.jump_forward(duration * 4);
                self.servers[server?].process.as_mut()?.clock.jump_forward(duration * 4);
            }
            Fault::Partition | Fault::OneWayPartition => {
                let servers = if rng.random() { vec![server?] } else { (0..SERVER_COUNT).collect() };
                let reachable_side =
                    (fault == Fault::OneWayPartition).then(|| choose_value(rng, &[Side::Server, Side::Device]));
                self.add_cut(Cut { servers, devices, reachable_side, end_time });
            }
            Fault::ConnectionLoss => self.break_connections(&devices),
            Fault::PowerCut => {
                self.replace_server(server?);
                (0..self.devices.len()).for_each(|device| self.restart_device(device, duration / 4));
            }
            Fault::DeviceCrash => {
                let crashed = self.fault_plan.last_author.take().map_or(devices, |author| vec![author]);
                crashed.into_iter().for_each(|device| self.restart_device(device, duration))
            }
            Fault::DevicePause => {
                self.devices[devices[0]].process.as_mut()?.clock.pause_process(now, duration, rng.random())
            }
            Fault::DeviceFsyncFailure => self.devices[devices[0]].fsync_failure_end = end_time,
            Fault::DeviceDiskFull => {
                devices.into_iter().for_each(|device| self.devices[device].disk_full_end = end_time)
            }
            Fault::DeviceReadFailure => {
                devices.into_iter().for_each(|device| self.devices[device].read_failure_end = end_time)
            }
            Fault::SpaceShrinkage => self.shrink_space(&devices),
            Fault::BitFlip | Fault::OutboxBitFlip | Fault::StoreTruncation | Fault::StoreWipe => {
                self.damage_store(fault)?
            }
            Fault::StoreFileDamage => self.damage_store_file(devices[0])?,
            Fault::StoreRollback => self.roll_back_store()?,
            Fault::StoreClone => self.clone_store()?,
            Fault::DeviceRevocation => self.revoke_device(server?, devices[0])?,
            Fault::ServerRevocation => self.revoke_server(server?)?,
            Fault::Import => self.send_admin_request(server?, AdminRequest::BeginImport),
            Fault::Drill => {
                self.send_admin_request(server?, AdminRequest::CheckReadiness);
                self.send_admin_request(server?, AdminRequest::RunDrill);
            }
        }
        Some(())
    }

    /// Ends a server. A random stopped one, maybe the same, soon starts, and often meets a second death.
    pub fn replace_server(&mut self, index: usize) {
        self.fault_plan.last_death_time = self.environment.now;
        self.crash_server(index);
        let delay = self.environment.draw_duration(Duration::from_secs(3));
        self.start_spare(delay);
        if self.environment.is_faulty && self.environment.rng.random() {
            self.add_fatal_phase();
        }
    }

    pub fn add_fatal_phase(&mut self) {
        self.fault_plan
            .phase_faults
            .push((choose_value(&mut self.environment.rng, Phase::VARIANTS), Fault::ServerCrash));
    }

    /// Starts a stopped server after `delay`, on its own disk or an empty one.
    pub fn start_spare(&mut self, delay: Duration) -> Option<usize> {
        let is_bootstrapped = self.monitor.register.is_bootstrapped();
        let mut stopped = self.servers.iter_mut().enumerate().filter(|(_, node)| {
            node.process.is_none() && node.start_time.is_none() && (self.environment.is_faulty || !node.is_revoked)
        });
        let (index, node) = if is_bootstrapped { stopped.choose(&mut self.environment.rng) } else { stopped.next() }?;
        node.start_time = Some(self.environment.now + delay);
        if is_bootstrapped && self.environment.rng.random() {
            self.environment.print_trace(format_args!("s{index} gets an empty disk"));
            node.disk = ServerDisk::default();
        }
        Some(index)
    }

    /// Prefers the servers that hold an epoch.
    fn choose_server(&mut self) -> Option<usize> {
        let holds_epoch = |&index: &usize| {
            matches!(self.servers[index].get_state(), Some(ServerState::Serving | ServerState::Restoring))
        };
        let running = (0..SERVER_COUNT).filter(|&index| self.servers[index].process.is_some());
        running
            .clone()
            .filter(holds_epoch)
            .choose(&mut self.environment.rng)
            .or_else(|| running.choose(&mut self.environment.rng))
    }

    fn choose_devices(&mut self) -> Vec<usize> {
        let (rng, device_count) = (&mut self.environment.rng, self.devices.len());
        let count = choose_value(rng, &[1, 1, 2, 2, 3, device_count / 2, device_count - 2]);
        index::sample(rng, device_count, count).into_vec()
    }

    pub fn add_cut(&mut self, cut: Cut) {
        self.environment.print_trace(format_args!("{cut:?}"));
        self.network.cuts.push(cut);
    }

    fn create_zombie(&mut self, zombie: usize, mut minority_devices: Vec<usize>, end_time: Duration) -> Option<()> {
        self.start_spare(Duration::ZERO)?;
        if self.environment.rng.random() {
            // The zombie keeps every device that its successor's election can do without.
            let membership = &self.monitor.register.get_committed_value()?.membership;
            minority_devices = (0..self.devices.len()).collect();
            minority_devices.shuffle(&mut self.environment.rng);
            minority_devices.sort_by_key(|&device| membership.is_voter(&self.devices[device].member));
            while !has_voter_quorum(membership, |voter| {
                minority_devices.iter().all(|&device| self.devices[device].member != *voter)
            }) {
                minority_devices.pop()?;
            }
        }
        let devices = (0..self.devices.len()).filter(|device| !minority_devices.contains(device)).collect();
        self.add_cut(Cut { servers: vec![zombie], devices, reachable_side: None, end_time });
        let servers = (0..SERVER_COUNT).filter(|&server| server != zombie).collect();
        self.add_cut(Cut { servers, devices: minority_devices, reachable_side: None, end_time });
        Some(())
    }

    /// The first call on a server only copies its disk.
    fn restore_old_disk(&mut self, index: usize) -> Option<()> {
        let node = Some(&mut self.servers[index]).filter(|_| self.monitor.register.is_bootstrapped())?;
        let mut old_disk = node.old_disk.replace(node.disk.clone())?;
        self.crash_server(index);
        old_disk.lose_unsynced_writes(&mut self.environment);
        self.servers[index].disk = old_disk;
        self.start_server(index);
        Some(())
    }

    fn break_connections(&mut self, devices: &[usize]) {
        for connection in
            Vec::from_iter(devices.iter().flat_map(|&device| self.network.list_connections(Side::Device, device)))
        {
            let side = choose_value(&mut self.environment.rng, &[Side::Server, Side::Device]);
            self.close_connection(connection, side);
        }
    }

    fn restart_device(&mut self, index: usize, max_downtime: Duration) {
        let downtime = self.environment.draw_duration(max_downtime);
        self.crash_device(index, Some(downtime));
    }

    /// Leaves enough devices for a whole voter set.
    pub fn revoke_device(&mut self, server: usize, device: usize) -> Option<()> {
        let originals = &self.devices[..self.environment.settings.device_count];
        (originals.iter().filter(|node| !node.is_revoked).count() > GENESIS_VOTER_COUNT).then_some(())?;
        let key = self.devices[device].credential.peer.key;
        self.servers[server]
            .process
            .as_mut()?
            .machine
            .revoke_key(Revocation::sign(&self.site, key, None, &self.fleet_key))
            .ok()?;
        self.environment.print_trace(format_args!("s{server} revokes d{device}"));
        self.devices.iter_mut().for_each(|node| node.is_revoked |= node.credential.peer.key == key);
        Some(())
    }

    /// Revokes at most one server in a seed, which may be the one that gets the command.
    fn revoke_server(&mut self, server: usize) -> Option<()> {
        (self.monitor.register.is_bootstrapped() && self.servers.iter().all(|node| !node.is_revoked)).then_some(())?;
        let revoked = self.environment.rng.random_range(0..SERVER_COUNT);
        let revocation = Revocation::sign(&self.site, self.servers[revoked].credential.peer.key, None, &self.fleet_key);
        self.servers[server].process.as_mut()?.machine.revoke_key(revocation).ok()?;
        self.environment.print_trace(format_args!("s{server} revokes s{revoked}"));
        self.servers[revoked].is_revoked = true;
        self.request_rekey();
        Some(())
    }
}

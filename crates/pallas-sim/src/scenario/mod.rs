//! The stages of one seed.
//!
//! 1. Random faults, under load. Only safety is required.
//! 2. Just enough devices are healed, while the others stay cut off. Those devices must make progress.
//! 3. All devices are healed. Every outbox must drain and be sealed.
//! 4. All servers and some devices are destroyed. An empty spare must rebuild the site. After a flood, that takes
//!    a forced recovery, and the stages 1 to 3 are repeated in the new generation.

mod faults;
mod forced_recovery;
mod readiness;
mod recoverability;
mod space;
mod store_faults;

use std::time::Duration;

use pallas_wire::ids::BranchId;
use pallas_wire::quorum::FAULT_BOUND;
use rand::Rng;
use rand::seq::{SliceRandom, index};
use strum::VariantArray;

pub use self::faults::Fault;
use self::space::ReportedShortage;
use crate::checks::{Check, Violation};
use crate::environment::Situation;
use crate::settings::{SERVER_COUNT, choose_value};
use crate::world::{Cut, Phase, ServerDisk, World};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Covers the longest pause, a keep-alive timeout, a server's fault backoff, and a seal that is retried.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(240);
/// The operator takes a site for blocked after it has lacked the devices for a rebuild for this long.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(20);

/// Why a seed ends before its last stage is over.
enum Interruption {
    Violation(Violation),
    /// More is lost than even a forced recovery can make up for, and the spare rightly waits.
    Blocked,
}

impl From<Violation> for Interruption {
    fn from(violation: Violation) -> Self {
        Self::Violation(violation)
    }
}

type StageResult = Result<(), Interruption>;

impl World {
    pub fn run_scenario(&mut self) -> Result<(), Violation> {
        match self.run_stages() {
            Err(Interruption::Violation(violation)) => return Err(violation),
            Err(Interruption::Blocked) => self.environment.record_situation(Situation::BlockedBeyondFaultBound),
            Ok(()) => {}
        }
        self.run_for(Duration::ZERO)
    }

    fn run_stages(&mut self) -> StageResult {
        self.inject_faults()?;
        self.end_faults();
        self.heal_enough_devices()?;
        self.heal_all_devices()?;
        self.verify_readiness()?;
        self.has_workload = true;
        let situation = if self.environment.settings.ends_with_flood {
            self.flood_site()?;
            self.environment.is_faulty = true;
            self.inject_faults()?;
            self.end_faults();
            Situation::RebuiltAfterFlood
        } else {
            self.destroy_server_and_two_devices()?;
            Situation::RebuiltAfterTwoLosses
        };
        self.heal_enough_devices()?;
        self.drain_outboxes()?;
        self.environment.record_situation(situation);
        Ok(())
    }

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
                self.phase_faults.push((phase, fault));
            } else {
                self.inject_fault(fault);
            }
        }
        Ok(())
    }

    fn end_faults(&mut self) {
        self.environment.is_faulty = false;
        // Deaths still strike in the phases that only a healed site reaches.
        self.phase_faults.retain(|&(_, fault)| fault == Fault::ServerCrash);
        for node in &mut self.servers {
            node.disk_failure_end = Duration::ZERO;
            node.process.iter_mut().for_each(|process| process.clock.end_drift(self.environment.now));
        }
        for index in 0..self.devices.len() {
            let node = &mut self.devices[index];
            (node.disk_full_end, node.fsync_failure_end) = Default::default();
            node.storage.fragment_capacity_bytes = 1 << 30;
            node.process.iter_mut().for_each(|process| process.clock.end_drift(self.environment.now));
            self.start_device(index);
        }
    }

    /// Cuts off as many devices as a rebuild can do without, and requires writes and reads from the others.
    fn heal_enough_devices(&mut self) -> StageResult {
        let mut core = self.list_surviving_devices();
        core.shuffle(&mut self.environment.rng);
        let mut absent = Vec::new();
        for _ in 0..core.len() {
            let device = core.remove(0);
            if self.can_rebuild(&core) { &mut absent } else { &mut core }.push(device);
        }
        self.environment.print_trace(format_args!("stage: healing devices {core:?}"));
        self.network.cuts.clear();
        self.add_cut(Cut {
            servers: (0..SERVER_COUNT).collect(),
            devices: absent,
            reachable_side: None,
            end_time: Duration::MAX,
        });
        self.save_and_read(&core)?;
        self.verify_readiness()?;
        if self.network.cuts.iter().any(|cut| !cut.devices.is_empty()) {
            self.environment.record_situation(Situation::ProgressWithAbsentDevices);
        }
        Ok(())
    }

    fn heal_all_devices(&mut self) -> StageResult {
        self.drain_outboxes()?;
        let clients = self.list_clients(&self.list_surviving_devices());
        let mut shortage = ReportedShortage::default();
        self.wait_until("every write is sealed and has left its outbox", |world| {
            if world.has_lost_promised_space() {
                world.provide_space(&mut shortage);
            }
            clients.iter().all(|&index| world.devices[index].get_status().outbox_write_count == 0)
        })
    }

    /// Requires that the log has every accepted write once all surviving devices are back (promise 5).
    fn drain_outboxes(&mut self) -> StageResult {
        self.environment.print_trace(format_args!("stage: healing all devices"));
        self.network.cuts.clear();
        let mut branch = None;
        while branch.replace(self.get_branch()) != branch {
            self.save_and_read(&self.list_surviving_devices())?;
        }
        // A revoked device keeps its writes in its outbox (rule I4).
        let blocked = Vec::from_iter(
            self.devices.iter().filter(|node| node.is_revoked).flat_map(|node| node.storage.list_outbox()),
        );
        self.history.waive_writes(|id, _, _| blocked.contains(&id));
        let branch = self.get_branch();
        self.history.check_completeness(&mut self.environment, branch);
        Ok(self.run_for(Duration::ZERO)?)
    }

    /// Requires that each of `devices` has a new write saved, and that one of them then reads the whole log.
    fn save_and_read(&mut self, devices: &[usize]) -> StageResult {
        let clients = self.list_clients(devices);
        self.wait_until("a server is serving", |world| world.count_serving_servers() > 0)?;
        self.has_workload = false;
        clients.iter().for_each(|&index| self.increment_counter(index));
        let mut shortage = ReportedShortage::default();
        self.wait_until("every write is saved", |world| {
            world.provide_space(&mut shortage);
            clients.iter().all(|&index| world.devices[index].get_status().pending_write_count == 0)
        })?;
        let (reader, read_count) = (clients[0], self.devices[clients[0]].app.log_read_count);
        self.wait_until("a confirmed read succeeds", |world| {
            let has_succeeded = world.devices[reader].app.log_read_count > read_count;
            if !has_succeeded {
                world.read_log(reader);
            }
            has_succeeded
        })
    }

    /// Promise 1. If earlier faults have damaged stores, repair must first bring back a margin of two devices.
    fn destroy_server_and_two_devices(&mut self) -> StageResult {
        let destroyed_devices = index::sample(&mut self.environment.rng, self.devices.len(), FAULT_BOUND).into_vec();
        let survivors = Vec::from_iter((0..self.devices.len()).filter(|index| !destroyed_devices.contains(index)));
        self.environment.print_trace(format_args!("stage: destroying the servers and devices {destroyed_devices:?}"));
        self.run_for(self.environment.settings.request_interval * 4)?;
        if !self.monitor.archive.damaged_keys.is_empty() {
            self.has_workload = false;
            self.wait_until("the site can lose two devices", |world| world.can_rebuild(&survivors))?;
        }
        destroyed_devices.into_iter().for_each(|index| self.destroy_device(index));
        self.replace_all_servers();
        Ok(())
    }

    /// Destroys every server, and returns the index of the empty spare that starts instead.
    fn replace_all_servers(&mut self) -> usize {
        for index in 0..SERVER_COUNT {
            self.crash_server(index);
            self.servers[index].disk = ServerDisk::default();
        }
        let spare = self.start_spare(Duration::ZERO).expect("at most one server is revoked");
        self.start_server(spare);
        spare
    }

    /// Requires that `condition` comes to hold while the site has a server and the devices for a rebuild.
    ///
    /// Devices are added as needed, because a server may have proposed a set just before its members were cut off.
    fn wait_until(&mut self, description: &str, mut condition: impl FnMut(&mut Self) -> bool) -> StageResult {
        let (mut deadline, mut sufficient_at) = (self.environment.now + PROGRESS_TIMEOUT, self.environment.now);
        while !condition(self) {
            self.provide_server();
            if self.provide_devices() || self.is_within_fault_bound() {
                sufficient_at = self.environment.now;
            } else if self.environment.now >= sufficient_at + BLOCKED_TIMEOUT {
                self.force_recovery(&self.list_surviving_devices())?;
                (deadline, sufficient_at) = (self.environment.now + PROGRESS_TIMEOUT, self.environment.now);
            }
            self.poll_before(deadline, description)?;
        }
        Ok(())
    }

    fn poll_before(&mut self, deadline: Duration, description: &str) -> StageResult {
        if self.environment.now >= deadline.max(self.last_death_time + PROGRESS_TIMEOUT) {
            for process in self.servers.iter().filter_map(|node| node.process.as_ref()) {
                let status = process.machine.get_status(process.clock.get_local_time(self.environment.now));
                self.environment.print_trace(format_args!("{status:?}"));
            }
            self.environment.require(Check::Progress, false, format_args!("timeout while waiting until {description}"));
        }
        Ok(self.run_for(POLL_INTERVAL)?)
    }

    fn provide_server(&mut self) {
        let suitable_count = if self.monitor.register.is_bootstrapped() { SERVER_COUNT } else { 1 };
        let mut suitable = self.servers[..suitable_count].iter().filter(|node| !node.is_revoked);
        if !suitable.any(|node| node.process.is_some() || node.start_time.is_some()) {
            self.start_spare(Duration::ZERO);
        }
    }

    fn list_reachable_devices(&self) -> Vec<usize> {
        let mut devices = self.list_surviving_devices();
        devices.retain(|device| self.network.cuts.iter().all(|cut| !cut.devices.contains(device)));
        devices
    }

    /// Reconnects absent devices until a rebuild is possible, and returns whether it is.
    fn provide_devices(&mut self) -> bool {
        let mut present = self.list_reachable_devices();
        while !self.can_rebuild(&present) {
            let Some(device) = self.network.cuts.first_mut().and_then(|cut| cut.devices.pop()) else { return false };
            self.environment.print_trace(format_args!("d{device} is needed too"));
            present.push(device);
        }
        true
    }

    /// Within the bound, the site must recover without an order, whatever [`Self::can_rebuild`] says.
    fn is_within_fault_bound(&self) -> bool {
        (self.environment.settings.destructible_devices.len() <= FAULT_BOUND && self.signed_generations.is_empty())
            || self.monitor.register.get_committed_value().is_none()
    }

    /// Returns those of `devices` that may read and write.
    fn list_clients(&self, devices: &[usize]) -> Vec<usize> {
        devices.iter().copied().filter(|&index| !self.devices[index].is_revoked).collect()
    }

    fn get_branch(&self) -> BranchId {
        self.monitor.register.get_committed_value().map_or(0, |value| value.version().epoch.branch())
    }
}

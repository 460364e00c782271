//! The stages of one seed.
//!
//! 1. Random faults, under load. Only safety is required.
//! 2. Just enough devices are healed, while the others stay cut off. Those devices must make progress.
//! 3. All devices are healed. Every outbox must drain and be sealed.
//! 4. All servers and some devices are destroyed. An empty spare must rebuild the site. After a flood, that takes
//!    a forced recovery, and the stages 1 to 3 are repeated in the new generation.

mod backup;
mod blocked_restore;
mod erasure;
mod forced_recovery;
mod outreach;
mod partial_copies;
mod readiness;
mod recoverability;
mod rekey;
mod space;

use std::time::Duration;

use pallas_wire::ids::BranchId;
use pallas_wire::quorum::FAULT_BOUND;
use rand::seq::{SliceRandom, index};

use self::recoverability::Recoverability;
use self::space::ReportedShortage;
use crate::environment::Situation;
use crate::settings::SERVER_COUNT;
use crate::violation::{Check, Violation};
use crate::world::{Cut, ServerDisk, World};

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

/// Takes a world through the stages, and plays its operator.
struct Scenario<'a> {
    world: &'a mut World,
    /// The generation of each recovery order.
    signed_generations: Vec<u16>,
}

pub(crate) fn run_scenario(world: &mut World) -> Result<(), Violation> {
    match (Scenario { world, signed_generations: Vec::new() }).run_stages() {
        Err(Interruption::Violation(violation)) => return Err(violation),
        Err(Interruption::Blocked) => world.environment.record_situation(Situation::BlockedBeyondFaultBound),
        Ok(()) => {}
    }
    world.run_for(Duration::ZERO)
}

impl Scenario<'_> {
    fn assess_stores(&self) -> Recoverability<'_> {
        Recoverability { devices: &self.world.devices, monitor: &self.world.monitor, history: &self.world.history }
    }

    fn run_stages(&mut self) -> StageResult {
        self.world.inject_faults()?;
        self.world.end_faults();
        self.heal_enough_devices()?;
        self.heal_all_devices()?;
        self.verify_custody()?;
        self.verify_uploads()?;
        self.verify_erasures()?;
        self.complete_copy()?;
        self.verify_rewrite()?;
        self.verify_readiness()?;
        self.world.has_workload = true;
        self.start_partial_copy()?;
        let situation = if self.world.environment.settings.ends_with_flood {
            if self.world.environment.settings.has_backup {
                self.recover_from_backup()?
            } else {
                self.flood_site()?
            }
            self.world.environment.is_faulty = true;
            self.world.inject_faults()?;
            self.world.end_faults();
            Situation::RebuiltAfterFlood
        } else {
            self.destroy_server_and_two_devices()?;
            Situation::RebuiltAfterTwoLosses
        };
        self.heal_enough_devices()?;
        self.drain_outboxes()?;
        self.wait_until("each salvaged marker has erased the earlier values", |scenario| {
            scenario.world.history.find_unerased_value(scenario.get_branch()).is_none()
        })?;
        if self.world.environment.settings.ends_with_flood {
            self.adopt_branches()?;
        }
        self.world.environment.record_situation(situation);
        Ok(())
    }

    /// Cuts off as many devices as a rebuild can do without, and requires writes and reads from the others.
    fn heal_enough_devices(&mut self) -> StageResult {
        let mut core = self.assess_stores().list_surviving_devices();
        core.shuffle(&mut self.world.environment.rng);
        let mut absent = Vec::new();
        for _ in 0..core.len() {
            let device = core.remove(0);
            if self.assess_stores().can_rebuild(&core) { &mut absent } else { &mut core }.push(device);
        }
        self.world.environment.print_trace(format_args!("stage: healing devices {core:?}"));
        self.world.network.cuts.clear();
        self.world.add_cut(Cut {
            servers: (0..SERVER_COUNT).collect(),
            devices: absent,
            reachable_side: None,
            end_time: Duration::MAX,
        });
        self.block_restore()?;
        self.save_and_read(&core)?;
        self.verify_readiness()?;
        if self.world.network.cuts.iter().any(|cut| !cut.devices.is_empty()) {
            self.world.environment.record_situation(Situation::ProgressWithAbsentDevices);
        }
        Ok(())
    }

    fn heal_all_devices(&mut self) -> StageResult {
        self.drain_outboxes()?;
        let clients = self.list_clients(&self.assess_stores().list_surviving_devices());
        let mut shortage = ReportedShortage::default();
        self.wait_until("every write is sealed and has left its outbox", |scenario| {
            scenario.provide_space(&mut shortage);
            clients
                .iter()
                .all(|&index| scenario.world.devices[index].has_status(|status| status.outbox_write_count == 0))
        })
    }

    /// Requires that the log has every accepted write once all surviving devices are back (promise 5).
    fn drain_outboxes(&mut self) -> StageResult {
        self.world.environment.print_trace(format_args!("stage: healing all devices"));
        self.world.network.cuts.clear();
        let mut branch = None;
        while branch.replace(self.get_branch()) != branch {
            let devices = self.assess_stores().list_surviving_devices();
            self.save_and_read(&devices)?;
            // A background upload may have added a write to its outbox during the read (rule A4).
            self.wait_until_saved(&self.list_clients(&devices))?;
        }
        // A revoked device keeps its writes in its outbox (rule I4).
        let blocked = Vec::from_iter(
            self.world.devices.iter().filter(|node| node.is_revoked).flat_map(|node| node.storage.list_outbox()),
        );
        self.world.history.waive_writes(|id, _, _| blocked.contains(&id));
        let branch = self.get_branch();
        self.world.history.check_completeness(&mut self.world.environment, branch);
        Ok(self.world.run_for(Duration::ZERO)?)
    }

    /// Requires that every background upload ends whose device has kept its store and may write.
    fn verify_uploads(&mut self) -> StageResult {
        let mut shortage = ReportedShortage::default();
        self.wait_until("every background upload has ended", |scenario| {
            scenario.provide_space(&mut shortage);
            scenario.restore_outbox_space();
            let (history, world) = (&scenario.world.history, &scenario.world);
            history.uploads.iter_unfinished(history.get_entries(scenario.get_branch())).all(|upload| {
                let is_intact = !world.environment.settings.destructible_devices.contains(&upload.device)
                    && !world.environment.settings.forgetful_devices.contains(&upload.device)
                    && !history.erasures.damaged_devices.contains(&upload.device);
                !is_intact
                    || world.devices[upload.device].is_revoked
                    || upload.device >= world.environment.settings.device_count
            })
        })
    }

    /// Requires that each of `devices` has a new write saved, and that one of them then reads the whole log.
    fn save_and_read(&mut self, devices: &[usize]) -> StageResult {
        let clients = self.list_clients(devices);
        self.wait_until("a server is serving", |scenario| scenario.world.count_serving_servers() > 0)?;
        self.world.has_workload = false;
        clients.iter().for_each(|&index| self.world.increment_counter(index));
        self.wait_until_saved(&clients)?;
        let (reader, read_count) = (clients[0], self.world.devices[clients[0]].app.log_read_count);
        self.wait_until("a confirmed read succeeds", |scenario| {
            let has_succeeded = scenario.world.devices[reader].app.log_read_count > read_count;
            if !has_succeeded {
                scenario.world.read_log(reader);
            }
            has_succeeded
        })
    }

    /// Requires that the pending writes of each of `clients` are saved.
    fn wait_until_saved(&mut self, clients: &[usize]) -> StageResult {
        let mut shortage = ReportedShortage::default();
        self.wait_until("every write is saved", |scenario| {
            scenario.provide_space(&mut shortage);
            clients
                .iter()
                .all(|&index| scenario.world.devices[index].has_status(|status| status.pending_write_count == 0))
        })
    }

    /// Promise 1. If earlier faults have damaged stores, repair must first bring back a margin of two devices.
    fn destroy_server_and_two_devices(&mut self) -> StageResult {
        let destroyed_devices =
            index::sample(&mut self.world.environment.rng, self.world.devices.len(), FAULT_BOUND).into_vec();
        let survivors =
            Vec::from_iter((0..self.world.devices.len()).filter(|index| !destroyed_devices.contains(index)));
        self.world
            .environment
            .print_trace(format_args!("stage: destroying the servers and devices {destroyed_devices:?}"));
        self.world.run_for(self.world.environment.settings.request_interval * 4)?;
        if !self.world.monitor.archive.damaged_keys.is_empty() {
            self.world.has_workload = false;
            self.wait_until("the site can lose two devices", |scenario| {
                scenario.assess_stores().can_rebuild(&survivors)
            })?;
        }
        destroyed_devices.into_iter().for_each(|index| self.world.destroy_device(index));
        self.replace_all_servers();
        Ok(())
    }

    /// Destroys every server, and returns the index of the empty spare that starts instead.
    fn replace_all_servers(&mut self) -> usize {
        for index in 0..SERVER_COUNT {
            self.world.crash_server(index);
            self.world.servers[index].disk = ServerDisk::default();
        }
        let spare = self.world.start_spare(Duration::ZERO).expect("at most one server is revoked");
        self.world.start_server(spare);
        spare
    }

    /// Requires that `condition` comes to hold while the site has a server and the devices for a rebuild.
    ///
    /// Devices are added as needed, because a server may have proposed a set just before its members were cut off.
    fn wait_until(&mut self, description: &str, mut condition: impl FnMut(&mut Self) -> bool) -> StageResult {
        let (mut deadline, mut sufficient_at) =
            (self.world.environment.now + PROGRESS_TIMEOUT, self.world.environment.now);
        while !condition(self) {
            self.provide_server();
            if self.provide_devices() || self.is_within_fault_bound() {
                sufficient_at = self.world.environment.now;
            } else if self.world.environment.now >= sufficient_at + BLOCKED_TIMEOUT {
                self.force_recovery(&self.assess_stores().list_surviving_devices())?;
                (deadline, sufficient_at) = (self.world.environment.now + PROGRESS_TIMEOUT, self.world.environment.now);
            }
            self.poll_before(deadline, description)?;
        }
        Ok(())
    }

    fn poll_before(&mut self, deadline: Duration, description: &str) -> StageResult {
        if self.world.environment.now >= deadline.max(self.world.fault_plan.last_death_time + PROGRESS_TIMEOUT) {
            for process in self.world.servers.iter().filter_map(|node| node.process.as_ref()) {
                let status = process.machine.get_status(process.clock.get_local_time(self.world.environment.now));
                self.world.environment.print_trace(format_args!("{status:?}"));
            }
            self.world.environment.require(
                Check::Progress,
                false,
                format_args!("timeout while waiting until {description}"),
            );
        }
        Ok(self.world.run_for(POLL_INTERVAL)?)
    }

    fn provide_server(&mut self) {
        let suitable_count = if self.world.monitor.register.is_bootstrapped() { SERVER_COUNT } else { 1 };
        let mut suitable = self.world.servers[..suitable_count].iter().filter(|node| !node.is_revoked);
        if !suitable.any(|node| node.process.is_some() || node.start_time.is_some()) {
            self.world.start_spare(Duration::ZERO);
        }
    }

    fn list_reachable_devices(&self) -> Vec<usize> {
        let mut devices = self.assess_stores().list_surviving_devices();
        devices.retain(|device| self.world.network.cuts.iter().all(|cut| !cut.devices.contains(device)));
        devices
    }

    /// Reconnects absent devices until a rebuild is possible, and returns whether it is.
    fn provide_devices(&mut self) -> bool {
        let mut present = self.list_reachable_devices();
        while !self.assess_stores().can_rebuild(&present) {
            let Some(device) = self.world.network.cuts.first_mut().and_then(|cut| cut.devices.pop()) else {
                return false;
            };
            self.world.environment.print_trace(format_args!("d{device} is needed too"));
            present.push(device);
        }
        true
    }

    /// Within the bound, the site must recover without an order, whatever `can_rebuild` says.
    fn is_within_fault_bound(&self) -> bool {
        // A flood may need no order, and still leave so few devices that later revocations rule out any ensemble.
        let survivors = self.assess_stores().list_surviving_devices();
        let has_enough_devices = survivors.len() + FAULT_BOUND >= self.world.devices.len()
            || self.assess_stores().can_form_ensemble(&survivors);
        (self.world.environment.settings.destructible_devices.len() <= FAULT_BOUND
            && has_enough_devices
            && self.signed_generations.is_empty())
            || self.world.monitor.register.get_committed_value().is_none()
    }

    /// Returns those of `devices` that may read and write.
    fn list_clients(&self, devices: &[usize]) -> Vec<usize> {
        devices.iter().copied().filter(|&index| !self.world.devices[index].is_revoked).collect()
    }

    fn get_branch(&self) -> BranchId {
        self.world.monitor.register.get_committed_value().map_or(0, |value| value.version().epoch.branch())
    }
}

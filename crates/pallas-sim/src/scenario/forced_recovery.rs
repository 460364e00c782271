//! Losses beyond the fault bound, and the operator's answer to them.

use std::cmp::Reverse;
use std::time::Duration;

use pallas_server_core::salvage::AdoptionOptions;
use pallas_wire::forced_recovery::OrderWithRevocations;
use pallas_wire::register::RegisterValue;
use rand::Rng;
use rand::seq::index;

use super::{Interruption, PROGRESS_TIMEOUT, Scenario, StageResult};
use crate::settings::{SERVER_COUNT, choose_value};
use crate::violation::Check;
use crate::world::Cut;

const FIELD_TEAM_SIZE: usize = 8;
const OFFLINE_EDIT_DURATION: Duration = Duration::from_secs(30);
const MAX_BRANCH_DURATION: Duration = Duration::from_secs(60);

impl Scenario<'_> {
    /// Takes all servers and most devices at once. Some of those devices turn up after the recovery.
    pub(super) fn flood_site(&mut self) -> StageResult {
        self.world.environment.print_trace(format_args!("stage: flood"));
        let sealed = self.world.monitor.register.get_committed_value().map(|value| value.archive.sealed.write);
        self.world.run_for(Duration::from_secs(2))?;
        let survivors =
            if self.world.environment.rng.random() { self.send_team_away()? } else { self.list_non_members() };
        self.world.record_during_copy(crate::environment::Situation::FloodedDuringCopy);
        let destruction_probability = choose_value(&mut self.world.environment.rng, &[0.0, 0.5]);
        let others = Vec::from_iter((0..self.world.devices.len()).filter(|index| !survivors.contains(index)));
        for &index in &others {
            let is_destroyed = self.world.environment.rng.random_bool(destruction_probability);
            if is_destroyed { self.world.destroy_device(index) } else { self.world.crash_device(index, None) }
        }
        self.world.network.cuts.clear();
        let base = self.assess_stores().find_forced_base(&survivors).ok_or(Interruption::Blocked)?;
        let description = format_args!("no survivor of the flood knows that {sealed:?} is sealed");
        self.world.environment.require(Check::SavedExactlyOnce, Some(base.archive.sealed.write) >= sealed, description);
        if destruction_probability == 0.0 && self.world.environment.rng.random_bool(0.3) {
            self.abandon_recovery(&survivors)?;
        } else {
            self.force_recovery(&survivors)?;
        }
        if destruction_probability == 0.0 && self.world.environment.rng.random_bool(0.7) {
            self.continue_old_branch(&survivors, &others)?;
            if self.world.environment.rng.random() {
                self.rejoin_first_device(&survivors, &others)?;
            }
        }
        self.rejoin_devices()?;
        self.world.has_workload = false;
        self.verify_erasures()?;
        self.world.has_workload = true;
        Ok(())
    }

    /// Signs an order while too few devices are left for its first commit.
    fn abandon_recovery(&mut self, survivors: &[usize]) -> StageResult {
        survivors.iter().skip(3).for_each(|&index| self.world.crash_device(index, None));
        let spare = self.start_blocked_spare()?;
        if let Some(base) = self.assess_stores().find_newest_value(survivors).cloned() {
            self.sign_order(spare, &base);
        }
        Ok(self.world.run_for(Duration::from_secs(10))?)
    }

    /// Lets the `excluded` devices elect a server and go on, unaware of the order.
    fn continue_old_branch(&mut self, survivors: &[usize], excluded: &[usize]) -> StageResult {
        let duration = self.world.environment.draw_duration(MAX_BRANCH_DURATION);
        self.world.run_for(duration)?;
        self.world.environment.print_trace(format_args!("stage: continuing the old branch"));
        survivors.iter().for_each(|&index| self.world.crash_device(index, None));
        self.replace_all_servers();
        excluded.iter().for_each(|&index| self.world.start_device(index));
        let duration = self.world.environment.draw_duration(MAX_BRANCH_DURATION);
        self.world.run_for(duration)?;
        excluded.last().map_or(Ok(()), |&index| self.edit_offline(index))
    }

    /// Lets a device read records and then replace them offline, so that its envelopes reach the next branch (rule F7).
    fn edit_offline(&mut self, index: usize) -> StageResult {
        self.world.read_shared_records(index);
        self.world.run_for(Duration::from_secs(2))?;
        let (servers, end_time) = ((0..SERVER_COUNT).collect(), self.world.environment.now + OFFLINE_EDIT_DURATION);
        self.world.add_cut(Cut { servers, devices: vec![index], reachable_side: None, end_time });
        self.world.replace_shared_records(index);
        Ok(())
    }

    /// Lets the busiest of the `excluded` devices work in the new branch, before the holders of its writes return.
    fn rejoin_first_device(&mut self, survivors: &[usize], excluded: &[usize]) -> StageResult {
        self.world.environment.print_trace(format_args!("stage: rejoining one device"));
        excluded.iter().skip(1).for_each(|&index| self.world.crash_device(index, None));
        survivors.iter().for_each(|&index| self.world.start_device(index));
        for _ in 0..2 {
            self.replace_all_servers();
            let duration = self.world.environment.draw_duration(MAX_BRANCH_DURATION);
            self.world.run_for(duration)?;
        }
        Ok(())
    }

    /// Brings all devices back at once, and requires every write that they hold of any branch.
    pub(super) fn rejoin_devices(&mut self) -> StageResult {
        self.world.environment.print_trace(format_args!("stage: rejoining"));
        let devices = self.assess_stores().list_surviving_devices();
        devices.iter().for_each(|&index| self.world.start_device(index));
        // A server talks to either one of two clones.
        let nodes = self
            .world
            .devices
            .iter()
            .filter(|node| !self.world.monitor.register.forgetful_keys.contains(&node.member.device_key));
        let mut values = Vec::from_iter(nodes.filter_map(|node| node.machine()?.acceptor().accepted_value()));
        values.sort_by_key(|value| (value.version().epoch.branch(), Reverse(value.version())));
        values.dedup_by_key(|value| value.version().epoch.branch());
        let write_ids = Vec::from_iter(
            values.iter().flat_map(|value| self.assess_stores().list_salvageable_writes(value, &devices)),
        );
        let mut shortage = super::space::ReportedShortage::default();
        self.wait_until("one branch has the writes of all", |scenario| {
            scenario.provide_space(&mut shortage);
            let branch = scenario.get_branch();
            devices
                .iter()
                .all(|&index| scenario.world.devices[index].has_status(|status| status.epoch.branch() == branch))
                && write_ids.iter().all(|&write_id| scenario.world.history.is_logged(branch, write_id))
        })
    }

    /// Plays the operator, who adopts the other branches.
    pub(super) fn adopt_branches(&mut self) -> StageResult {
        self.world.environment.print_trace(format_args!("stage: adoption"));
        let (mut shortage, mut started_epoch) = (super::space::ReportedShortage::default(), None);
        self.wait_until("the adoption finishes", |scenario| {
            scenario.provide_space(&mut shortage);
            let (branch, now) = (scenario.get_branch(), scenario.world.environment.now);
            scenario.world.servers.iter_mut().filter_map(|node| node.process.as_mut()).any(|process| {
                let (machine, now) = (&mut process.machine, process.clock.get_local_time(now));
                let epoch = machine.get_restored_epoch().filter(|epoch| epoch.branch() == branch);
                if epoch > started_epoch && machine.start_adoption(now, AdoptionOptions::default()) {
                    started_epoch = epoch;
                }
                machine.take_adoption_report(now).is_some()
            })
        })?;
        let branch = self.get_branch();
        self.world.history.check_adoption(&mut self.world.environment, branch);
        Ok(self.world.run_for(Duration::from_secs(1))?)
    }

    /// Cuts off some devices while the site goes on, so that they hold only an outdated value, and returns them.
    fn send_team_away(&mut self) -> Result<Vec<usize>, Interruption> {
        let team = index::sample(&mut self.world.environment.rng, self.world.devices.len(), FIELD_TEAM_SIZE).into_vec();
        let servers = (0..SERVER_COUNT).collect();
        self.world.add_cut(Cut { servers, devices: team.clone(), reachable_side: None, end_time: Duration::MAX });
        self.world.run_for(Duration::from_secs(15))?;
        Ok(team)
    }

    /// Lists the devices that are neither voters nor in the ensemble.
    pub(super) fn list_non_members(&self) -> Vec<usize> {
        let value = self.world.monitor.register.get_committed_value().expect("the site has served");
        let ensemble = value.extents.last().into_iter().flat_map(|extent| extent.ensemble.members.iter().copied());
        let members = Vec::from_iter(value.membership.iter_voters().chain(ensemble));
        (0..self.world.devices.len()).filter(|&index| !members.contains(&self.world.devices[index].member)).collect()
    }

    fn start_blocked_spare(&mut self) -> Result<usize, Interruption> {
        self.world.environment.print_trace(format_args!("stage: forced recovery"));
        self.world.fault_plan.phase_faults.clear();
        let spare = self.replace_all_servers();
        self.world.run_for(Duration::from_secs(35))?;
        Ok(spare)
    }

    fn sign_order(&mut self, spare: usize, base: &RegisterValue) -> Option<()> {
        let revocations = self.list_signed_revocations();
        let machine = &self.world.servers[spare].process.as_ref()?.machine;
        let request = machine.create_recovery_request().ok()?.select_unused_generation(&self.signed_generations)?;
        self.signed_generations.push(request.generation);
        let surviving_nodes = self.world.devices.iter().filter(|node| !node.is_destroyed);
        let outbox_writes = Vec::from_iter(surviving_nodes.flat_map(|node| node.storage.list_outbox()));
        self.world.history.start_branch(request.get_branch(), base, &outbox_writes);
        let rekey_orders = self.world.carry_rekey_orders(request.get_branch());
        let order = OrderWithRevocations { order: request.sign(&self.world.fleet_key), revocations, rekey_orders };
        self.world.servers[spare]
            .process
            .as_mut()?
            .machine
            .force_recovery(order)
            .expect("a spare accepts the order that it requested");
        Some(())
    }

    /// Plays the operator, who starts a spare and signs its request, and does so again if that spare dies.
    pub(super) fn force_recovery(&mut self, devices: &[usize]) -> StageResult {
        loop {
            let spare = self.start_blocked_spare()?;
            if self.world.count_serving_servers() > 0 {
                return Ok(());
            }
            let base = self.find_backup_base(devices).or_else(|| self.assess_stores().find_forced_base(devices));
            let base = base.ok_or(Interruption::Blocked)?;
            self.sign_order(spare, &base).ok_or(Interruption::Blocked)?;
            if self.world.environment.rng.random() {
                self.world.add_fatal_phase();
            }
            let (deadline, process_id) =
                (self.world.environment.now + PROGRESS_TIMEOUT, self.world.servers[spare].get_process_id());
            while self.world.servers[spare].get_process_id() == process_id {
                if self.world.count_serving_servers() > 0 {
                    return Ok(());
                }
                self.poll_before(deadline, "the forced recovery finishes")?;
            }
        }
    }
}

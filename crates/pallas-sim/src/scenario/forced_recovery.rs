//! Losses beyond the fault bound, and the operator's answer to them.

use std::cmp::Reverse;
use std::time::Duration;

use pallas_wire::ids::BranchId;
use pallas_wire::register::RegisterValue;
use rand::Rng;
use rand::seq::index;

use super::{Interruption, PROGRESS_TIMEOUT, StageResult};
use crate::checks::Check;
use crate::settings::{SERVER_COUNT, choose_value};
use crate::world::{Cut, World};

const FIELD_TEAM_SIZE: usize = 8;
const MAX_BRANCH_DURATION: Duration = Duration::from_secs(60);

impl World {
    /// Takes all servers and most devices at once. Some of those devices turn up after the recovery.
    pub(super) fn flood_site(&mut self) -> StageResult {
        self.environment.print_trace(format_args!("stage: flood"));
        let sealed = self.monitor.register.get_committed_value().map(|value| value.archive.sealed.write);
        self.run_for(Duration::from_secs(2))?;
        let survivors = if self.environment.rng.random() { self.send_team_away()? } else { self.list_non_members() };
        let destruction_probability = choose_value(&mut self.environment.rng, &[0.0, 0.5]);
        let others = Vec::from_iter((0..self.devices.len()).filter(|index| !survivors.contains(index)));
        for &index in &others {
            let is_destroyed = self.environment.rng.random_bool(destruction_probability);
            if is_destroyed { self.destroy_device(index) } else { self.crash_device(index, None) }
        }
        self.network.cuts.clear();
        let base = self.find_forced_base(&survivors).ok_or(Interruption::Blocked)?;
        let description = format_args!("no survivor of the flood knows that {sealed:?} is sealed");
        self.environment.require(Check::SavedExactlyOnce, Some(base.archive.sealed.write) >= sealed, description);
        if destruction_probability == 0.0 && self.environment.rng.random_bool(0.3) {
            self.abandon_recovery(&survivors)?;
        } else {
            self.force_recovery(&survivors)?;
        }
        if destruction_probability == 0.0 && self.environment.rng.random_bool(0.7) {
            self.continue_old_branch(&survivors, &others)?;
        }
        self.rejoin_devices()
    }

    /// Signs an order while too few devices are left for its first commit.
    fn abandon_recovery(&mut self, survivors: &[usize]) -> StageResult {
        survivors.iter().skip(3).for_each(|&index| self.crash_device(index, None));
        let spare = self.start_blocked_spare()?;
        if let Some(base) = self.find_newest_value(survivors).cloned() {
            self.sign_order(spare, &base);
        }
        Ok(self.run_for(Duration::from_secs(10))?)
    }

    /// Lets the `excluded` devices elect a server and go on, unaware of the order.
    fn continue_old_branch(&mut self, survivors: &[usize], excluded: &[usize]) -> StageResult {
        let duration = self.environment.draw_duration(MAX_BRANCH_DURATION);
        self.run_for(duration)?;
        self.environment.print_trace(format_args!("stage: continuing the old branch"));
        survivors.iter().for_each(|&index| self.crash_device(index, None));
        self.replace_all_servers();
        excluded.iter().for_each(|&index| self.start_device(index));
        let duration = self.environment.draw_duration(MAX_BRANCH_DURATION);
        Ok(self.run_for(duration)?)
    }

    /// Brings all devices back at once, and requires every write that they hold of any branch.
    fn rejoin_devices(&mut self) -> StageResult {
        self.environment.print_trace(format_args!("stage: rejoining"));
        let devices = self.list_surviving_devices();
        devices.iter().for_each(|&index| self.start_device(index));
        // A server talks to either one of two clones.
        let nodes =
            self.devices.iter().filter(|node| !self.monitor.register.forgetful_keys.contains(&node.member.device_key));
        let mut values = Vec::from_iter(nodes.filter_map(|node| node.machine()?.acceptor().accepted_value()));
        values.sort_by_key(|value| (value.version().epoch.branch(), Reverse(value.version())));
        values.dedup_by_key(|value| value.version().epoch.branch());
        let write_ids = Vec::from_iter(values.iter().flat_map(|value| self.list_salvageable_writes(value, &devices)));
        let mut shortage = super::space::ReportedShortage::default();
        self.wait_until("one branch has the writes of all", |world| {
            world.provide_space(&mut shortage);
            let branch = world.get_branch();
            devices.iter().all(|&index| world.devices[index].get_status().epoch.branch() == branch)
                && write_ids.iter().all(|&write_id| world.history.is_logged(branch, write_id))
        })
    }

    /// Cuts off some devices while the site goes on, so that they hold only an outdated value, and returns them.
    fn send_team_away(&mut self) -> Result<Vec<usize>, Interruption> {
        let team = index::sample(&mut self.environment.rng, self.devices.len(), FIELD_TEAM_SIZE).into_vec();
        let servers = (0..SERVER_COUNT).collect();
        self.add_cut(Cut { servers, devices: team.clone(), reachable_side: None, end_time: Duration::MAX });
        self.run_for(Duration::from_secs(15))?;
        Ok(team)
    }

    /// Lists the devices that are neither voters nor in the ensemble.
    fn list_non_members(&self) -> Vec<usize> {
        let value = self.monitor.register.get_committed_value().expect("the site has served");
        let ensemble = value.extents.last().into_iter().flat_map(|extent| extent.ensemble.members.iter().copied());
        let members = Vec::from_iter(value.membership.iter_voters().chain(ensemble));
        (0..self.devices.len()).filter(|&index| !members.contains(&self.devices[index].member)).collect()
    }

    fn start_blocked_spare(&mut self) -> Result<usize, Interruption> {
        self.environment.print_trace(format_args!("stage: forced recovery"));
        self.phase_faults.clear();
        let spare = self.replace_all_servers();
        self.run_for(Duration::from_secs(35))?;
        Ok(spare)
    }

    fn sign_order(&mut self, spare: usize, base: &RegisterValue) -> Option<()> {
        let machine = &mut self.servers[spare].process.as_mut()?.machine;
        let request = machine.create_recovery_request().ok()?.select_unused_generation(&self.signed_generations)?;
        self.signed_generations.push(request.generation);
        let surviving_nodes = self.devices.iter().filter(|node| !node.is_destroyed);
        let outbox_writes = Vec::from_iter(surviving_nodes.flat_map(|node| node.storage.list_outbox()));
        self.history.start_branch(request.generation as BranchId, base, &outbox_writes);
        machine.force_recovery(request.sign(&self.fleet_key)).expect("a spare accepts the order that it requested");
        Some(())
    }

    /// Plays the operator, who starts a spare and signs its request, and does so again if that spare dies.
    pub(super) fn force_recovery(&mut self, devices: &[usize]) -> StageResult {
        loop {
            let spare = self.start_blocked_spare()?;
            if self.count_serving_servers() > 0 {
                return Ok(());
            }
            let base = self.find_forced_base(devices).ok_or(Interruption::Blocked)?;
            self.sign_order(spare, &base).ok_or(Interruption::Blocked)?;
            if self.environment.rng.random() {
                self.add_fatal_phase();
            }
            let (deadline, process_id) =
                (self.environment.now + PROGRESS_TIMEOUT, self.servers[spare].get_process_id());
            while self.servers[spare].get_process_id() == process_id {
                if self.count_serving_servers() > 0 {
                    return Ok(());
                }
                self.poll_before(deadline, "the forced recovery finishes")?;
            }
        }
    }
}

//! Losses beyond the fault bound, and the operator's answer to them.

use std::time::Duration;

use rand::Rng;
use rand::seq::index;

use super::{Interruption, PROGRESS_TIMEOUT, StageResult};
use crate::checks::Check;
use crate::settings::SERVER_COUNT;
use crate::world::{Cut, World};

const FIELD_TEAM_SIZE: usize = 8;

impl World {
    /// Takes all servers and most devices at once. Some of those devices turn up after the recovery.
    pub(super) fn flood_site(&mut self) -> StageResult {
        self.environment.print_trace(format_args!("stage: flood"));
        let sealed = self.monitor.register.get_committed_value().map(|value| value.archive.sealed.write);
        self.run_for(Duration::from_secs(2))?;
        let survivors = if self.environment.rng.random() { self.send_team_away()? } else { self.list_non_members() };
        for index in (0..self.devices.len()).filter(|index| !survivors.contains(index)) {
            if self.environment.rng.random() { self.destroy_device(index) } else { self.crash_device(index, None) }
        }
        self.network.cuts.clear();
        let base = self.find_forced_base(&survivors).ok_or(Interruption::Blocked)?;
        let description = format_args!("no survivor of the flood knows that {sealed:?} is sealed");
        self.environment.require(Check::SavedExactlyOnce, Some(base.archive.sealed.write) >= sealed, description);
        self.force_recovery(&survivors)?;
        // An order fences nobody, so a quorum of excluded voters that returns at once is beyond the fault bound.
        let generation = self.get_generation();
        for index in self.list_surviving_devices() {
            self.start_device(index);
            self.wait_until("a returning device has joined the new generation", |world| {
                world.devices[index].get_status().epoch.generation >= generation
            })?;
        }
        // Salvage starts once the outboxes have had 30 s to drain.
        let duration = self.environment.draw_duration(Duration::from_secs(40));
        Ok(self.run_for(duration)?)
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

    /// Plays the operator, who starts a spare and signs its request, and does so again if that spare dies.
    pub(super) fn force_recovery(&mut self, devices: &[usize]) -> StageResult {
        loop {
            self.environment.print_trace(format_args!("stage: forced recovery"));
            self.phase_faults.clear();
            let spare = self.replace_all_servers();
            self.run_for(Duration::from_secs(35))?;
            let base = self.find_forced_base(devices);
            let machine = &mut self.servers[spare].process.as_mut().ok_or(Interruption::Blocked)?.machine;
            let Ok(mut request) = machine.create_recovery_request() else {
                return if self.count_serving_servers() > 0 { Ok(()) } else { Err(Interruption::Blocked) };
            };
            // Headquarters never signs one generation twice.
            request.generation = request.generation.max(self.signed_generation + 1);
            self.signed_generation = request.generation;
            let surviving_nodes = self.devices.iter().filter(|node| !node.is_destroyed);
            let outbox_writes = Vec::from_iter(surviving_nodes.flat_map(|node| node.storage.list_outbox()));
            self.history.start_generation(request.generation, &base.ok_or(Interruption::Blocked)?, &outbox_writes);
            machine.force_recovery(request.sign(&self.fleet_key)).expect("a spare accepts the order that it requested");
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

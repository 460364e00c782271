//! The loss of a site, and its recovery from a backup.

use std::time::Duration;

use pallas_wire::identity::Revocation;
use pallas_wire::register::RegisterValue;
use rand::Rng;

use super::{Scenario, StageResult};
use crate::environment::Situation;
use crate::settings::{SERVER_COUNT, choose_value};
use crate::violation::Check;
use crate::world::Cut;

const MAX_STEP_DURATION: Duration = Duration::from_secs(30);

impl Scenario<'_> {
    /// Sends a team away, takes a backup, and later takes all servers and all other devices. The backup and the team
    /// continue the site. Some of the other devices then turn up with later writes.
    pub(super) fn recover_from_backup(&mut self) -> StageResult {
        self.world.environment.print_trace(format_args!("stage: backup"));
        let (servers, devices) = ((0..SERVER_COUNT).collect(), self.list_non_members());
        self.world.network.cuts = vec![Cut { servers, devices, reachable_side: None, end_time: Duration::MAX }];
        self.run_for_random_time()?;
        self.wait_until("a backup succeeds", |scenario| {
            let epoch = scenario.world.monitor.register.get_highest_certified_epoch();
            (0..SERVER_COUNT).any(|index| {
                let process = scenario.world.servers[index].process.as_ref();
                process.is_some_and(|process| process.machine.get_restored_epoch() == epoch)
                    && scenario.world.back_up_server(index).is_some()
            })
        })?;
        self.run_for_random_time()?;

        self.world.environment.print_trace(format_args!("stage: fire"));
        let team = Vec::from_iter(self.world.network.cuts.drain(..).flat_map(|cut| cut.devices));
        let destruction_probability = choose_value(&mut self.world.environment.rng, &[0.0, 0.5, 0.8]);
        for index in (0..self.world.devices.len()).filter(|index| !team.contains(index)) {
            let is_destroyed = self.world.environment.rng.random_bool(destruction_probability);
            if is_destroyed { self.world.destroy_device(index) } else { self.world.crash_device(index, None) }
        }
        self.world.is_backup_seed = true;
        self.force_recovery(&team)?;
        self.world.is_backup_seed = false;
        self.check_recovered_backup();
        self.rejoin_devices()
    }

    /// Returns the value of the backup, if spares start with it and `devices` can continue from it.
    pub(super) fn find_backup_base(&self, devices: &[usize]) -> Option<RegisterValue> {
        let (value, stores) = (&self.world.backup.as_ref()?.value.value, self.assess_stores());
        let is_newest = stores.find_newest_value(devices).is_none_or(|newest| newest.version() <= value.version());
        (self.world.is_backup_seed && is_newest && stores.can_form_ensemble(devices)).then(|| (**value).clone())
    }

    pub(super) fn list_signed_revocations(&self) -> Vec<Revocation> {
        let keys = self.world.devices.iter().filter(|node| node.is_revoked).map(|node| node.member.device_key);
        keys.map(|key| Revocation::sign(&self.world.site, key, None, &self.world.fleet_key)).collect()
    }

    fn check_recovered_backup(&mut self) {
        let (branch, revocations, world) = (self.get_branch(), self.list_signed_revocations(), &mut *self.world);
        let mut saved_writes = world.backup.iter().flat_map(|backup| &backup.saved_writes);
        let missing = saved_writes.find(|&&id| !world.history.is_logged(branch, id));
        world.environment.require(
            Check::Rule("C3"),
            missing.is_none(),
            format_args!("the backup's {missing:?} is lost"),
        );
        let membership = &world.monitor.register.get_committed_value().expect("the site has served").membership;
        let is_revoked = |revocation: &Revocation| membership.revocations.contains(revocation.key);
        let description = format_args!("the site lacks a revocation of its order");
        world.environment.require(Check::Rule("I4"), branch == 0 || revocations.iter().all(is_revoked), description);
        world.environment.record_situation(Situation::RecoveredFromBackup);
    }

    fn run_for_random_time(&mut self) -> StageResult {
        let duration = self.world.environment.draw_duration(MAX_STEP_DURATION);
        Ok(self.world.run_for(duration)?)
    }
}

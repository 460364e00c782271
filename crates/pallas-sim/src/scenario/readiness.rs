//! Compares the margin of `pallas check` with what the stores really hold.

use std::time::Duration;

use pallas_server_core::ServerState;
use pallas_wire::register::Version;
use rand::seq::SliceRandom;

use super::{Scenario, StageResult};
use crate::environment::Situation;
use crate::violation::Check;
use crate::world::DeviceNode;

/// Longer than a check waits for the devices.
const CHECK_DURATION: Duration = Duration::from_secs(4);
const SAMPLE_COUNT: usize = 4;

impl Scenario<'_> {
    /// Requires that the reachable devices survive as many losses as the check says.
    pub(super) fn verify_readiness(&mut self) -> StageResult {
        let now = self.world.environment.now;
        let serving = self.world.servers.iter().position(|node| {
            node.get_state() == Some(ServerState::Serving)
                && node.process.as_ref().is_some_and(|process| process.clock.get_remaining_pause(now).is_none())
        });
        let Some((index, process)) =
            serving.and_then(|index| Some((index, self.world.servers[index].process.as_mut()?)))
        else {
            return Ok(());
        };
        process.readiness = None;
        let (epoch, versions) = (process.machine.archive().epoch(), self.list_adoptable_versions());
        self.world.request_readiness_report(index);
        self.world.run_for(CHECK_DURATION)?;
        // The request may be queued behind an earlier check.
        if self.world.servers[index].process.as_ref().is_some_and(|process| process.readiness.is_none()) {
            self.world.run_for(CHECK_DURATION)?;
        }
        let report = self.world.servers[index].process.as_mut().and_then(|process| process.readiness.take());
        let node = &self.world.servers[index];
        let is_still_serving = node.get_state() == Some(ServerState::Serving)
            && node.process.as_ref().is_some_and(|process| process.machine.archive().epoch() == epoch);
        let description = format_args!("a serving server does not answer a readiness check");
        self.world.environment.require(Check::Progress, report.is_some() || !is_still_serving, description);
        // A report describes one committed value.
        let is_current =
            matches!(versions[..], [version] if version.epoch == epoch) && versions == self.list_adoptable_versions();
        let Some(margin) = report.filter(|_| is_current).and_then(|report| usize::try_from(report.now.margin).ok())
        else {
            return Ok(());
        };
        // Until an audit finds it, silent damage to a store is one of the losses that the margin allows for.
        let Some(loss_count) =
            margin.checked_sub(self.count_unrepaired_devices() + self.count_uncommitted_revocations())
        else {
            return Ok(());
        };
        let mut devices = self.list_reachable_devices();
        for _ in 0..SAMPLE_COUNT {
            devices.shuffle(&mut self.world.environment.rng);
            let (lost, remaining) = devices.split_at(loss_count.min(devices.len()));
            let can_rebuild = self.assess_stores().can_rebuild(remaining);
            let description =
                format_args!("the check gives a margin of {margin}, but no rebuild works without {lost:?}");
            self.world.environment.require(Check::TruthfulStatus, can_rebuild, description);
        }
        self.world.environment.record_situation(Situation::ReadinessVerified);
        Ok(())
    }

    /// Counts the damaged devices that may lack something which the committed value relies on.
    fn count_unrepaired_devices(&self) -> usize {
        let (monitor, devices) = (&self.world.monitor, &self.world.devices);
        let Some(value) = monitor.register.get_committed_value() else { return 0 };
        let is_unrepaired = |node: &DeviceNode| {
            monitor.archive.find_missing_fragment(value, node.as_holder()).is_some()
                || value.extents.iter().any(|extent| monitor.tail.has_degraded_fragment(extent, node.member))
        };
        let keys = monitor.archive.damaged_keys.iter();
        keys.filter(|&&key| {
            let stores = Vec::from_iter(devices.iter().filter(|node| node.member.device_key == key));
            stores.len() > 1 || stores.into_iter().any(is_unrepaired)
        })
        .count()
    }

    /// Such a device works, but `can_rebuild` leaves it out.
    fn count_uncommitted_revocations(&self) -> usize {
        let committed = self.world.monitor.register.get_committed_value();
        let revoked = self.world.devices.iter().filter(|node| node.is_revoked);
        revoked
            .filter(|node| {
                !committed.is_some_and(|value| value.membership.revocations.contains(node.member.device_key))
            })
            .count()
    }

    fn list_adoptable_versions(&self) -> Vec<Version> {
        self.world.monitor.register.iter_adoptable_values().map(|value| value.version()).collect()
    }
}

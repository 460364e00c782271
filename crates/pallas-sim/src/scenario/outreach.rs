//! A team that works without a server, and of which one device returns first (rules P3 to P6).

use std::time::Duration;

use pallas_codec::entry::WriteId;
use rand::Rng;
use rand::seq::SliceRandom;

use super::space::ReportedShortage;
use super::{Scenario, StageResult};
use crate::environment::{Counter, Situation};
use crate::fault::Fault;
use crate::settings::SERVER_COUNT;
use crate::world::{Cut, FAULTY_CARRIER};

/// Two authors, a carrier, and the faulty one. Each connects to all others.
const AUTHOR_COUNT: usize = 2;
/// Copies use only the space that no other table needs, and a simulated store may have none.
const ADDED_CAP_BYTES: u64 = 64 << 20;
const WORK_DURATION: Duration = Duration::from_secs(10);

impl Scenario<'_> {
    /// Requires that the log gets the copied writes of two devices while those are down.
    pub(super) fn verify_custody(&mut self) -> StageResult {
        let Some((authors, carrier)) = self.select_team() else {
            return Ok(());
        };
        self.world.environment.print_trace(format_args!("stage: d{carrier} carries the writes of {authors:?}"));
        let team = [&authors[..], &[carrier]].concat();
        self.world.devices[carrier].storage.cap_bytes += ADDED_CAP_BYTES;
        self.world.peers.team = [&team[..], &[FAULTY_CARRIER]].concat();
        self.cut_off_devices(team.clone());
        // A restart ends the connections to the servers, and the authors' writes then span two producers.
        for _ in 0..2 {
            team.iter().for_each(|&index| self.world.crash_device(index, Some(Duration::ZERO)));
            if !self.world.history.uploads.issued.is_empty() {
                self.world.environment.settings.upload_count += authors.len();
                authors.iter().for_each(|&index| self.world.issue_upload_request(index));
            }
            self.world.has_workload = true;
            self.world.run_for(WORK_DURATION)?;
            self.world.has_workload = false;
            authors.iter().for_each(|&index| self.world.increment_counter(index));
        }
        let deadline = self.world.environment.now + super::PROGRESS_TIMEOUT * 4;
        while !authors.iter().all(|&author| self.carries_all_writes(carrier, author)) {
            self.poll_before(deadline, "the carrier has every pending write of its team")?;
        }
        let write_ids = Vec::from_iter(authors.iter().flat_map(|&index| self.list_pending_writes(index)));

        let is_author_revoked =
            self.world.environment.rng.random_bool(0.2) && self.revoke_and_keep_writing(authors[0])?;
        self.world.peers.team.clear();
        self.cut_off_devices(authors.clone());
        authors.iter().for_each(|&index| self.world.crash_device(index, None));
        self.world.crash_device(FAULTY_CARRIER, Some(Duration::ZERO));
        let required = if is_author_revoked { self.list_stored_writes(authors[1], &write_ids) } else { write_ids };
        let (mut shortage, branch) = (ReportedShortage::default(), self.get_branch());
        self.wait_until("the carrier has delivered the writes of its team", |scenario| {
            scenario.provide_space(&mut shortage);
            // The site may need an author as a voter.
            let reachable = scenario.list_reachable_devices();
            authors
                .iter()
                .filter(|index| reachable.contains(index))
                .for_each(|&index| scenario.world.start_device(index));
            required.iter().all(|&id| scenario.world.history.is_logged(branch, id))
        })?;
        if authors.iter().all(|&index| self.world.devices[index].process.is_none()) {
            self.world.environment.record_situation(Situation::TeamDeliveredByCarrier);
        }
        authors.iter().for_each(|&index| self.world.start_device(index));
        self.heal_all_devices()
    }

    /// Returns two authors and their carrier, which have their proofs, intact client state, and no clone.
    fn select_team(&mut self) -> Option<(Vec<usize>, usize)> {
        let mut devices = self.list_clients(&self.assess_stores().list_surviving_devices());
        let settings = &self.world.environment.settings;
        devices.retain(|&index| {
            index != FAULTY_CARRIER
                && index < settings.device_count
                && !settings.forgetful_devices.contains(&index)
                && !self.world.history.erasures.damaged_devices.contains(&index)
                && self.world.devices[index].has_status(|status| status.relay.has_enrolment_proof)
                && self.world.is_current_release(index)
        });
        devices.get(AUTHOR_COUNT).filter(|_| self.world.environment.options.has_relay)?;
        devices.shuffle(&mut self.world.environment.rng);
        Some((devices[..AUTHOR_COUNT].into(), devices[AUTHOR_COUNT]))
    }

    fn cut_off_devices(&mut self, devices: Vec<usize>) {
        self.world.network.cuts.clear();
        self.world.add_cut(Cut {
            servers: (0..SERVER_COUNT).collect(),
            devices,
            reachable_side: None,
            end_time: Duration::MAX,
        });
    }

    /// Revokes `author`, whose team does not learn of that, and goes on copying its writes. Returns whether it did.
    fn revoke_and_keep_writing(&mut self, author: usize) -> Result<bool, super::Interruption> {
        let server = self
            .world
            .servers
            .iter()
            .position(|node| node.get_state() == Some(pallas_server_core::ServerState::Serving));
        let is_revoked = server.and_then(|server| self.world.revoke_device(server, author)).is_some();
        self.world.environment.increment_counter(Counter::Fault(Fault::DeviceRevocation));
        for _ in 0..2 {
            self.world.run_for(WORK_DURATION)?;
            self.world.increment_counter(author);
        }
        self.world.run_for(WORK_DURATION)?;
        Ok(is_revoked)
    }

    fn list_pending_writes(&self, index: usize) -> Vec<WriteId> {
        let node = &self.world.devices[index];
        let mut write_ids = node.storage.list_outbox();
        let pending_count = node.machine().map_or(0, |machine| machine.get_status().pending_write_count);
        write_ids.split_off(write_ids.len().saturating_sub(pending_count as usize))
    }

    fn list_stored_writes(&self, index: usize, write_ids: &[WriteId]) -> Vec<WriteId> {
        self.world.devices[index].storage.list_outbox().into_iter().filter(|id| write_ids.contains(id)).collect()
    }

    /// It reads the carrier's store, and so does not trust the author's count.
    fn carries_all_writes(&self, carrier: usize, author: usize) -> bool {
        let copied_ids = self.world.devices[carrier].storage.list_copied_writes();
        self.world.devices[author].process.is_some()
            && self.list_pending_writes(author).iter().all(|id| copied_ids.contains(id))
    }
}

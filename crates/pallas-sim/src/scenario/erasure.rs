//! The end of every erasure, on a site whose devices are all back.

use std::collections::BTreeSet;
use std::time::Duration;

use pallas_codec::entry::{LogEntry, Outcome, RecordKey};
use pallas_device_core::storage::{Storage, Table};
use pallas_server_core::archive::AdminRequest;

use super::{Scenario, StageResult};
use crate::checks::erasure::{is_erased, is_marked_complete, iter_markers};
use crate::environment::Situation;
use crate::settings::SERVER_COUNT;

/// The operator adds space for a rewrite that has not fitted for this long, and repeats the command.
const REWRITE_TIMEOUT: Duration = Duration::from_secs(90);
/// On smaller devices, the space that is kept for erasures is less than the smallest limit on a block.
const MIN_SUPPORTED_CAP_BYTES: u64 = 256 << 10;

impl Scenario<'_> {
    /// Requires that every erasure completes, and that the devices then delete each fragment with an erased value.
    pub(super) fn verify_erasures(&mut self) -> StageResult {
        if iter_markers(self.world.history.get_entries(self.get_branch())).next().is_none() {
            return Ok(());
        }
        let (mut shortage, mut deadline) = (Default::default(), Some(self.world.environment.now + REWRITE_TIMEOUT));
        self.wait_until("every erasure is complete", |scenario| {
            scenario.provide_space(&mut shortage);
            if deadline.take_if(|deadline| *deadline <= scenario.world.environment.now).is_some() {
                let small =
                    scenario.world.devices.iter_mut().filter(|node| node.storage.cap_bytes < MIN_SUPPORTED_CAP_BYTES);
                small.for_each(|node| node.storage.cap_bytes = MIN_SUPPORTED_CAP_BYTES);
                deadline = Some(scenario.world.environment.now + REWRITE_TIMEOUT / 3);
                (0..SERVER_COUNT)
                    .for_each(|index| scenario.world.send_admin_request(index, AdminRequest::CompleteErasures));
            }
            scenario.are_erasures_complete() || scenario.has_missing_holder()
        })?;
        // After an order, a fragment may be all that is left of another write (rule F3).
        if self.signed_generations.is_empty() && self.are_erasures_complete() {
            self.wait_until("no device has a fragment of an erased value", |scenario| !scenario.has_erased_fragment())?;
            self.world.environment.record_situation(Situation::ErasedFragmentsDeleted);
        }
        Ok(())
    }

    fn are_erasures_complete(&self) -> bool {
        let log = self.world.history.get_entries(self.get_branch());
        iter_markers(log).all(|(_, marker)| is_marked_complete(log, marker))
    }

    /// Returns whether the manifest lists a store that no longer exists. A rewrite waits for it until it counts as lost.
    pub(super) fn has_missing_holder(&self) -> bool {
        let devices = self.assess_stores().list_surviving_devices().into_iter();
        let holders = BTreeSet::from_iter(devices.map(|index| self.world.devices[index].get_holder_id()));
        let (monitor, value) = (&self.world.monitor, self.world.monitor.register.get_committed_value());
        let stripes = value.into_iter().flat_map(|value| monitor.archive.iter_required_stripes(value));
        stripes.flat_map(|stripe| &stripe.locations).any(|location| !holders.contains(&location.holder))
    }

    fn has_erased_fragment(&self) -> bool {
        let (log, monitor) = (self.world.history.get_entries(self.get_branch()), &self.world.monitor);
        let has_erased_value = |entry: &LogEntry| !entry.value.is_empty() && is_erased(log, entry);
        let stripes = monitor.archive.stripe_entries.iter().filter(|(_, entries)| entries.iter().any(has_erased_value));
        let is_erased_chunk = |key: &RecordKey| {
            log.iter().any(|entry| entry.key == *key && (has_erased_value(entry) || entry.outcome == Outcome::Erased))
        };
        let content =
            self.world.history.uploads.stripe_chunks.iter().filter(|(_, keys)| keys.iter().any(is_erased_chunk));
        let hashes = BTreeSet::from_iter(stripes.map(|(hash, _)| hash.0).chain(content.map(|(hash, _)| hash.0)));
        // A server talks to either one of two clones.
        let devices = self.assess_stores().list_surviving_devices().into_iter().map(|index| &self.world.devices[index]);
        let mut devices = devices.filter(|node| !monitor.register.forgetful_keys.contains(&node.member.device_key));
        devices.any(|node| {
            let keys = node.storage.list_keys(Table::FragmentStamps, &[], usize::MAX).unwrap_or_default();
            keys.iter().filter_map(|key| key.first_chunk()).any(|hash| hashes.contains(hash))
        })
    }
}

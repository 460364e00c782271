//! Compares what the servers' findings claim with what then happens, throughout the live phase.

use std::collections::BTreeMap;
use std::time::Duration;

use super::device_choice::choose_connected_device;
use crate::checker::DeviceState;
use crate::site::{Server, Site};

const SAMPLE_PERIOD: Duration = Duration::from_secs(1);
/// A claim is false once this many consecutive samples have contradicted it.
const MAX_CONTRADICTION_COUNT: u32 = 45;
/// A server may count a device as online for this long after it has left.
const PRESENCE_LAG: Duration = Duration::from_secs(120);

/// Counts the consecutive samples that show the same evidence.
#[derive(Default)]
struct Contradictions<Evidence> {
    evidence: Option<Evidence>,
    count: u32,
}

impl<Evidence: PartialEq> Contradictions<Evidence> {
    /// Returns true once, when `evidence` has persisted for too long.
    fn record_sample(&mut self, evidence: Option<Evidence>) -> bool {
        self.count = if evidence.is_some() && evidence == self.evidence { self.count + 1 } else { 0 };
        self.evidence = evidence;
        self.count == MAX_CONTRADICTION_COUNT
    }
}

/// Records a failure for each false claim. It never returns.
pub async fn check_status_claims(site: &Site) {
    tokio::join!(check_saving_claims(site), check_readiness_claims(site));
}

/// "Work is being saved" is false if the saved position stands still while a device of that epoch has pending writes.
async fn check_saving_claims(site: &Site) {
    let (mut contradictions, mut suspect, mut previous_claim) = (Contradictions::default(), None, None);
    loop {
        tokio::time::sleep(SAMPLE_PERIOD).await;
        let server = site.find_leading_server();
        let observation = server.and_then(|server| server.get_observation()).filter(|status| status.claims_saving());
        let claim = observation.map(|observation| (observation.status.epoch, observation.status.saved_position));
        let is_unchanged = std::mem::replace(&mut previous_claim, claim) == claim;
        let mut device = suspect.take();
        if let (Some(server), Some((epoch, _)), true) = (server, claim, is_unchanged) {
            if device.as_deref().is_none_or(|device| !site.is_connected_to(device, &server.node)) {
                device = tokio::time::timeout(SAMPLE_PERIOD, choose_connected_device(site, server)).await.ok();
            }
            if let Some(device) = device
                && let Some(status) = site.record_device_status(&device).await
            {
                let is_waiting =
                    status.state == DeviceState::Online && status.epoch == epoch && status.pending_writes > 0;
                suspect = is_waiting.then_some(device);
            }
        }
        let name = suspect.as_ref().map(|device| device.node.name.clone());
        if contradictions.record_sample(name.clone()) {
            let name = name.unwrap_or_default();
            site.record_failure(format!("the status said that work was being saved, but {name} waited for {MAX_CONTRADICTION_COUNT} s in which no write was saved"));
        }
    }
}

/// "The site could rebuild" is false if a later server asks for devices although at most the margin of them is missing.
async fn check_readiness_claims(site: &Site) {
    let (mut contradictions, mut margin) = (Contradictions::default(), None);
    let initial_stop_counts =
        Vec::from_iter(site.list_devices().iter().map(|device| device.node.get_process().stop_count));
    // The devices that the last claim may have counted, with the time at which each was last connected.
    let mut counted_devices = BTreeMap::new();
    loop {
        tokio::time::sleep(SAMPLE_PERIOD).await;
        let (now, devices) = (site.get_live_time(), site.list_devices());
        if now < PRESENCE_LAG {
            devices.iter().for_each(|device| _ = counted_devices.entry(device.number).or_insert(Duration::ZERO));
        }
        let server = site.find_leading_server();
        let observation = server.and_then(|server| server.get_observation());
        if server.is_some_and(|server| server.is_serving()) {
            margin = observation.as_ref().and_then(|observation| observation.get_rebuild_margin());
            counted_devices
                .extend(devices.iter().filter(|device| device.is_connected()).map(|device| (device.number, now)));
            counted_devices.retain(|_, time| now - *time < PRESENCE_LAG);
        }
        // A device that was stopped may have been damaged.
        let count_present = |server: &Server| {
            let counted = counted_devices.keys().map(|&number| &devices[number]);
            let intact = counted
                .filter(|device| initial_stop_counts.get(device.number) == Some(&device.node.get_process().stop_count));
            intact.filter(|device| site.is_connected_to(device, &server.node)).count()
        };
        let blocked_server = server.zip(observation).filter(|(server, observation)| {
            let present_count = || count_present(server).min(observation.connected_device_count);
            observation.needed_devices.is_some()
                && margin.is_some_and(|margin| counted_devices.len() - present_count() <= margin)
        });
        if contradictions.record_sample(blocked_server.map(|(server, _)| server.node.name.clone())) {
            let margin = margin.unwrap_or_default();
            site.record_failure(format!("the status gave a rebuild margin of {margin}, but a server waits for devices although no more than that are missing"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_persistent_evidence_is_reported_and_only_once() {
        let count_reports = |samples: &mut dyn Iterator<Item = Option<u32>>| {
            let mut contradictions = Contradictions::default();
            samples.filter(|&sample| contradictions.record_sample(sample)).count()
        };
        assert_eq!(count_reports(&mut (0..200).map(|_| Some(1))), 1);
        assert_eq!(count_reports(&mut (0..200).map(|_| None)), 0);
        assert_eq!(count_reports(&mut (0..200).map(|index| Some(index / MAX_CONTRADICTION_COUNT))), 0);
    }
}

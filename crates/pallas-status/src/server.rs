//! A server's status, and what it means.

use pallas_server_core::archive::status::{DrillOutcome, HolderStatus, PrefetchStatus, ReadinessReport};
use pallas_server_core::{MemberStatus, ServerState, ServerStatus};
use serde::{Deserialize, Serialize};

use crate::finding::{Finding, Level, format_bytes, format_count, format_duration};

/// A page reloads over the link that a rebuild needs, so it lists every device only on request.
pub const DEFAULT_DEVICE_ROWS: usize = 30;
const MAX_COVERAGE_CELLS: usize = 200;

/// The body of the server's `GET /v1/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerOverview {
    pub site: String,
    pub name: String,
    /// The first says whether work is being saved.
    pub findings: Vec<Finding>,
    #[serde(default)]
    pub backup: crate::backup::BackupStatus,
    #[serde(flatten)]
    pub status: ServerStatus,
}

/// Everything that a status page shows. Devices receive it as JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerSnapshot {
    pub overview: ServerOverview,
    /// Voters and ensemble members first, then absent devices. It may be shorter than `device_count`.
    pub devices: Vec<HolderStatus>,
    pub device_count: usize,
    /// The lowest margin of each run of `stripes_per_cell` stripes, in log order.
    pub coverage_cells: Vec<i32>,
    pub stripes_per_cell: usize,
}

impl ServerSnapshot {
    pub fn new(
        overview: ServerOverview,
        mut devices: Vec<HolderStatus>,
        stripe_margins: &[i32],
        max_device_rows: usize,
    ) -> Self {
        let device_count = devices.len();
        devices.sort_by_cached_key(|device| {
            (overview.list_duties(device).is_empty(), device.is_online, device.name.clone())
        });
        devices.truncate(max_device_rows);
        let stripes_per_cell = stripe_margins.len().div_ceil(MAX_COVERAGE_CELLS).max(1);
        let coverage_cells =
            stripe_margins.chunks(stripes_per_cell).filter_map(|margins| margins.iter().copied().min()).collect();
        Self { overview, devices, device_count, coverage_cells, stripes_per_cell }
    }
}

impl ServerOverview {
    /// `refusal` is the transport's last refusal.
    pub fn new(site: &str, name: &str, status: ServerStatus, refusal: Option<pallas_net::Refusal>) -> Self {
        let mut findings = vec![describe_state(&status)];
        findings.extend(request_devices(&status));
        if status.state == ServerState::Serving {
            findings.push(describe_readiness(status.archive.readiness.as_ref()));
        } else if let Some(refusal) = refusal {
            // Any host can cause a refusal, so it matters only while the server lacks devices.
            findings
                .push(Finding::new(Level::Critical, "Devices cannot connect to this server.").with_details([refusal]));
        }
        findings.extend(describe_faults(&status));
        Self { site: site.to_owned(), name: name.to_owned(), findings, backup: Default::default(), status }
    }

    pub(crate) fn list_duties(&self, device: &HolderStatus) -> Vec<&'static str> {
        let sets = [("voter", &self.status.voters), ("ensemble", &self.status.ensemble)].into_iter();
        sets.filter(|(_, members)| members.iter().any(|member| *member.name == device.name))
            .map(|(duty, _)| duty)
            .collect()
    }

    /// Returns the labelled figures that an engineer looks at first.
    pub fn list_figures(&self) -> Vec<(&'static str, String)> {
        let status = &self.status;
        let format_members = |members: &[MemberStatus]| {
            format!("{} of {}", members.iter().filter(|member| member.is_online).count(), members.len())
        };
        vec![
            ("State", format!("{:?}", status.state).to_lowercase()),
            ("Epoch", status.epoch.to_string()),
            ("Saved position", status.saved_position.0.to_string()),
            ("Sealed position", status.sealed_position.0.to_string()),
            ("Stored history", format_bytes(status.archive.stored_bytes)),
            ("Devices connected", status.connected_device_count.to_string()),
            ("Voters online", format_members(&status.voters)),
            ("Ensemble online", format_members(&status.ensemble)),
            ("Last backup", self.backup.format_age()),
            ("Revoked keys", status.revoked_keys.len().to_string()),
        ]
    }
}

fn describe_state(status: &ServerStatus) -> Finding {
    let connected_devices = format_count(status.connected_device_count as u64, "device");
    match (&status.fault, status.state) {
        (Some(fault), _) => Finding::new(Level::Critical, "This server cannot work.")
            .with_details([format!("Cause: {fault}."), "Switch on a spare, and tell headquarters.".to_owned()]),
        (None, ServerState::Serving) => Finding::describe_saving(),
        (None, ServerState::Electing) => {
            Finding::describe_outage(&format!("The server is looking for devices, and has found {connected_devices}."))
        }
        (None, ServerState::Bootstrapping) => {
            Finding::new(Level::Warning, "This new site is waiting for its first devices.")
                .with_details([format!("It needs 7, and has found {connected_devices}.")])
        }
        (None, ServerState::Standby) => Finding::new(Level::Ok, "This server is a spare.")
            .with_details(["Another server is in charge. This one takes over if the other one stops."])
            .with_details(status.prefetch.as_ref().and_then(describe_prefetch)),
        (None, ServerState::Restoring) => {
            if let (None, Some(error)) = (&status.archive.restore, &status.archive.last_error) {
                return Finding::describe_outage(&format!("The rebuild failed, and the server will retry: {error}."));
            }
            let restore = status.archive.restore.clone().unwrap_or_default();
            let is_blocked = status.needed_devices.is_some();
            if is_blocked && restore.verified_bytes >= restore.total_bytes {
                return Finding::describe_outage("The rebuild is waiting for more devices.");
            }
            let remaining_seconds = restore.remaining_seconds.filter(|_| !is_blocked);
            Finding::describe_rebuild(restore.verified_bytes, restore.total_bytes, remaining_seconds)
        }
    }
}

fn describe_prefetch(prefetch: &PrefetchStatus) -> Option<&'static str> {
    match prefetch.progress {
        Some(_) => Some("It is copying the history, so that it can take over sooner."),
        None => (prefetch.position > 0).then_some("It has a copy of the history."),
    }
}

fn request_devices(status: &ServerStatus) -> impl Iterator<Item = Finding> {
    let for_quorum = status.needed_devices.as_ref().filter(|_| status.state != ServerState::Standby);
    let for_quorum = for_quorum.and_then(|needed| Finding::request_devices(needed.count, &needed.names));
    let for_stripes = status.archive.restore.as_ref().map(|restore| &restore.needed_devices);
    for_quorum.into_iter().chain(for_stripes.and_then(|names| Finding::request_devices(names.len(), names)))
}

fn describe_readiness(report: Option<&ReadinessReport>) -> Finding {
    let finding = Finding::describe_readiness(report.map(|report| report.verdict));
    let Some(report) = report else { return finding };
    let duration = format_duration(report.expected_rebuild_seconds);
    finding.with_details(&report.advice).with_details([format!("A rebuild takes about {duration}.")])
}

fn describe_faults(status: &ServerStatus) -> Vec<Finding> {
    let mut findings = Vec::new();
    match status.archive.last_drill.as_ref().map(|drill| &drill.outcome) {
        Some(DrillOutcome::Failed { reason }) => {
            findings.push(Finding::new(Level::Critical, "The last rebuild drill failed.").with_details([reason]));
        }
        Some(DrillOutcome::Blocked { .. }) => {
            findings.push(Finding::new(Level::Warning, "Too few devices were present for the last rebuild drill."));
        }
        Some(DrillOutcome::Passed) | None => {}
    }
    if !status.foreign_devices.is_empty() {
        let finding = Finding::new(Level::Warning, "Some devices belong to another history of this site.")
            .with_details(["Do not reset these devices. Tell headquarters about them:"]);
        let device_names = status.foreign_devices.iter().map(ToString::to_string).collect();
        findings.push(Finding { device_names, ..finding });
    }
    findings
}

#[cfg(test)]
mod tests {
    use pallas_net::Refusal;
    use pallas_server_core::archive::RestoreStatus;

    use super::*;

    fn format_findings(status: ServerStatus, refusal: Option<Refusal>) -> String {
        ServerOverview::new("north", "spare", status, refusal).findings.iter().map(Finding::to_string).collect()
    }

    #[test]
    fn rebuild_shows_progress_time_left_and_needed_devices() {
        let mut status = ServerStatus { state: ServerState::Restoring, ..ServerStatus::default() };
        status.archive.restore = Some(RestoreStatus {
            total_bytes: 800,
            verified_bytes: 200,
            remaining_seconds: Some(170),
            needed_devices: vec!["Ward 3".into()],
            ..RestoreStatus::default()
        });
        let text = format_findings(status, None);
        for expected in ["25% done", "About 3 minutes left", "needs 1 more device.", "- Ward 3"] {
            assert!(text.contains(expected), "expected {expected:?} in {text}");
        }
    }

    #[test]
    fn outdated_spare_says_so_but_a_serving_server_ignores_refused_peers() {
        let refusal = Some(Refusal::PeerTooNew(2));
        assert!(format_findings(ServerStatus::default(), refusal.clone()).contains("upgrade pallas here"));
        let serving = ServerStatus { state: ServerState::Serving, ..ServerStatus::default() };
        assert!(!format_findings(serving, refusal).contains("upgrade"));
    }
}

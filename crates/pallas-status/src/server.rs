//! A server's status, and what it means.

use pallas_wire::status::archive::{
    Advice, DeferredStatus, DrillOutcome, HolderStatus, PrefetchStatus, ReadinessReport, Shortage, Verdict,
};
use pallas_wire::status::{BranchStatus, MemberStatus, ReleaseStatus, ServerState, ServerStatus};
use serde::{Deserialize, Serialize};

use crate::backup::{BackupStatus, OffsiteStatus};
use crate::finding::{Finding, Headline, format_bytes, format_count, format_duration};
use crate::keys::{describe_key_problems, describe_missing_key, describe_rewrite, format_current_key};

/// A page reloads over the link that a rebuild needs, so it lists every device only on request.
pub const DEFAULT_DEVICE_ROWS: usize = 30;
const MAX_COVERAGE_CELLS: usize = 200;
/// A seal that succeeds within its first retries is not worth a finding.
const MIN_SEAL_FAILURE_SECONDS: u64 = 10;

/// The body of the server's `GET /v1/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerOverview {
    pub site: String,
    pub name: String,
    /// The first says whether work is being saved.
    pub findings: Vec<Finding>,
    #[serde(default)]
    pub backup: BackupStatus,
    #[serde(flatten)]
    pub status: ServerStatus,
}

/// Everything that a status page shows. Devices receive it as JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerSnapshot {
    pub overview: ServerOverview,
    /// Absent devices first, then voters and ensemble members. It may be shorter than `device_count`.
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
            (
                device.is_online,
                overview.list_duties(device).is_empty(),
                !device.is_stable,
                device.absent_seconds,
                device.name.clone(),
            )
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
        let mut findings = vec![describe_missing_key(&status.keys).unwrap_or_else(|| describe_state(&status))];
        findings.extend(request_devices(&status));
        if status.state == ServerState::Serving || status.archive.readiness.is_some() {
            findings.extend(describe_readiness(status.archive.readiness.as_ref()));
        }
        if let Some(refusal) = refusal.filter(|_| status.state != ServerState::Serving) {
            // Any host can cause a refusal, so it matters only while the server lacks devices.
            findings.push(Finding::new(Headline::ConnectionsRefused).with_details([refusal]));
        }
        findings.extend(status.archive.deferred_attachments.as_ref().map(|deferred| {
            let names = Some(deferred.needed_devices.clone()).filter(|names| !names.is_empty());
            let procedure = "If the devices below are gone for good, request a forced recovery.";
            Finding::new(Headline::RestoringAttachments)
                .with_details([
                    "Keep all phones and tablets on, and near the Wi-Fi.".into(),
                    describe_remaining_copy(deferred),
                ])
                .with_details(names.is_some().then_some(procedure))
                .with_details(names.map(|names| Advice::BringDevices { names }))
        }));
        findings.extend(describe_faults(&status));
        findings.extend(describe_key_problems(&status.keys).into_iter().chain(describe_rewrite(&status)));
        findings.extend(status.branches.iter().filter_map(describe_branch));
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
        let mut figures = vec![
            ("State", format!("{:?}", status.state).to_lowercase()),
            ("Epoch", status.epoch.to_string()),
            ("Saved position", status.saved_position.0.to_string()),
            ("Sealed position", status.sealed_position.0.to_string()),
            ("Stored history", format_bytes(status.archive.stored_bytes)),
            ("Devices connected", status.connected_device_count.to_string()),
            ("Voters online", format_members(&status.voters)),
            ("Ensemble online", format_members(&status.ensemble)),
            ("Last backup", self.backup.format_age()),
            (
                "Rebuild margin",
                status.archive.readiness.as_ref().map_or("unknown".into(), |report| report.now.margin.to_string()),
            ),
            ("Standbys", if status.standbys.is_empty() { "none".into() } else { status.standbys.join(", ") }),
            ("Revoked keys", status.revoked_keys.len().to_string()),
            ("Data key", format_current_key(status)),
        ];
        figures.extend(self.backup.offsite.iter().map(|offsite| ("Off-site copy", offsite.format_progress())));
        figures.extend(list_release_figures(&status.releases));
        figures
    }

    pub fn with_backup(mut self, backup: BackupStatus) -> Self {
        self.findings.extend(backup.describe_problem(self.status.state));
        self.findings.extend(backup.describe_unsalvaged_states());
        let offsite = backup.offsite.as_ref().filter(|_| self.status.state == ServerState::Serving);
        self.findings.extend(offsite.and_then(OffsiteStatus::describe_problem));
        Self { backup, ..self }
    }
}

fn list_release_figures(releases: &ReleaseStatus) -> [(&'static str, String); 3] {
    let others = releases.other_servers.iter();
    let others = others.map(|(name, release)| format!("; {name}: {}", release.as_deref().unwrap_or("unknown")));
    let format_level = match releases.format_level {
        0 => "unknown".into(),
        level if level < releases.max_format_level => format!("{level}; see `pallas site upgrade`"),
        level => level.to_string(),
    };
    [
        ("Server release", releases.server.clone() + &others.collect::<String>()),
        ("Device releases", format_device_releases(releases)),
        ("Format level", format_level),
    ]
}

pub fn format_device_releases(releases: &ReleaseStatus) -> String {
    let counts = Vec::from_iter(releases.device_counts.iter().map(|(release, count)| format!("{count} on {release}")));
    if counts.is_empty() { "none".into() } else { counts.join(", ") }
}

fn describe_state(status: &ServerStatus) -> Finding {
    let connected_devices = format_count(status.connected_device_count as u64, "device");
    let full_space = status.archive.space.filter(|space| space.shortage == Some(Shortage::Records));
    match (&status.fault, status.state) {
        (Some(fault), _) => Finding::describe_server_fault(fault),
        (None, ServerState::Serving) if status.needed_devices.is_some() => {
            Finding::describe_outage("Too few devices are connected to the server.")
        }
        (None, ServerState::Serving) if status.archive.is_importing => Finding::new(Headline::Importing)
            .with_details(["Keep working: each device keeps its new work, and sends it after the import."]),
        (None, ServerState::Serving) if full_space.is_some_and(|space| space.admits_small_writes) => {
            Finding::new(Headline::SiteFull)
                .with_details(["Only small changes still fit. Others wait on their devices."])
        }
        (None, ServerState::Serving) if full_space.is_some() => {
            Finding::describe_outage(Headline::SiteFull.get_definition().text)
        }
        (None, ServerState::Serving) => match status.write_stall_seconds {
            None => Finding::new(Headline::Saving).with_details(status.backlog.map(|backlog| {
                let changes = format_count(backlog.write_count, "change");
                format!("The server is catching up: at least {changes} are still on their way from the devices.")
            })),
            Some(seconds) => Finding::describe_outage(&format!(
                "The server has received work, but has saved none for {}.",
                format_duration(seconds)
            )),
        },
        (None, ServerState::Electing) if status.are_devices_arriving => Finding::describe_rebuild(0, 0, None)
            .with_details([format!("The server has found {connected_devices} so far.")]),
        (None, ServerState::Electing) => {
            Finding::describe_outage(&format!("The server is looking for devices, and has found {connected_devices}."))
        }
        (None, ServerState::Bootstrapping) => Finding::new(Headline::Bootstrapping)
            .with_details([format!("It needs 7, and has found {connected_devices}.")]),
        (None, ServerState::Standby) => Finding::new(Headline::Standby)
            .with_details(["Another server is in charge. This one takes over if the other one stops."])
            .with_details(status.prefetch.as_ref().and_then(describe_prefetch)),
        (None, ServerState::Restoring) if full_space.is_some() => Finding::describe_outage(
            "The rebuild is waiting for space. Free a few megabytes on the devices, or bring others that have space.",
        ),
        (None, ServerState::Restoring) => {
            if let (None, Some(error)) = (&status.archive.restore, &status.archive.last_error) {
                return Finding::describe_outage(&format!("The rebuild failed, and the server will retry: {error}."));
            }
            let restore = status.archive.restore.clone().unwrap_or_default();
            let is_blocked = status.needed_devices.is_some() && !status.are_devices_arriving;
            if is_blocked && restore.verified_bytes >= restore.total_bytes {
                return Finding::describe_outage("The rebuild is waiting for more devices.");
            }
            let remaining_seconds = restore.remaining_seconds.filter(|_| !is_blocked);
            Finding::describe_rebuild(
                restore.fetched_bytes + restore.transferred_tail_bytes,
                restore.total_bytes + restore.tail_bytes,
                remaining_seconds,
            )
        }
    }
}

fn describe_prefetch(prefetch: &PrefetchStatus) -> Option<&'static str> {
    match prefetch.progress {
        Some(_) => Some("It is copying the history, so that it can take over sooner."),
        None => (prefetch.position > 0).then_some("It has a copy of the history."),
    }
}

fn request_devices(status: &ServerStatus) -> Option<Finding> {
    let needed = status
        .needed_devices
        .as_ref()
        .filter(|_| status.state != ServerState::Standby && !status.are_devices_arriving)?;
    let mut finding = Finding::request_devices(needed.count, &needed.names)?;
    if !needed.is_sufficient && needed.names.len() < needed.count {
        finding.details.retain(|_| !needed.names.is_empty());
        let advice =
            "It cannot name them all. Bring the site's devices that are off or away, starting with the last shift's.";
        finding.details.insert(0, advice.into());
    } else if !needed.is_sufficient {
        finding
            .details
            .insert(0, "It cannot tell yet whether these are enough, so bring any others that you find too.".into());
    } else if needed.count == needed.names.len() {
        finding.details.insert(0, "If you cannot find one of these, bring as many others as you can.".into());
    }
    let releases = &status.releases;
    let has_older_devices = releases.device_counts.keys().any(|release| *release != releases.server);
    if needed.names.is_empty() && has_older_devices && releases.format_level == releases.max_format_level {
        finding.details.insert(0, "Only devices with the newest app count, so update the app on the others.".into());
    }
    Some(finding)
}

/// Returns whether the site could rebuild, and then any warning about its storage.
fn describe_readiness(report: Option<&ReadinessReport>) -> Vec<Finding> {
    let Some(report) = report else { return vec![Finding::new(Headline::ReadinessUnknown)] };
    let (storage_advice, advice): (Vec<_>, Vec<_>) = report.advice.iter().partition(|advice| {
        matches!(advice, Advice::AddStorage { .. } | Advice::PlanStorage { .. } | Advice::EndShortage(_))
    });
    let headline = match report.verdict {
        Verdict::Blocked => Headline::RebuildWouldWait,
        _ if advice.is_empty() => Headline::Ready,
        _ => Headline::AtRisk,
    };
    let duration = format!("A rebuild takes about {}.", format_duration(report.expected_rebuild_seconds));
    let mut findings =
        vec![Finding::new(headline).with_details(report.needed_sleepers).with_details(advice).with_details([duration])];
    findings
        .extend((!storage_advice.is_empty()).then(|| Finding::new(Headline::StorageLow).with_details(storage_advice)));
    findings
}

fn describe_branch(branch: &BranchStatus) -> Option<Finding> {
    (!branch.is_salvaged || branch.is_fork && branch.is_recent).then_some(())?;
    let [writes, conflicts] = [(branch.salvaged_write_count, "change"), (branch.conflict_count, "conflict")]
        .map(|(count, noun)| format_count(count, noun));
    let finding = Finding::new(if branch.is_fork { Headline::Forked } else { Headline::HistoryMissing })
        .with_details([format!("Recovered: {writes}, with {conflicts} to review.")])
        .with_details((branch.conflict_count > 0).then_some("`pallas restore adopt` shows those that need no review."))
        .with_details((!branch.needed_devices.is_empty()).then_some("These devices hold the rest:"));
    Some(finding.with_devices(&branch.needed_devices))
}

fn describe_refused_devices(releases: &ReleaseStatus) -> Option<Finding> {
    let finding =
        Finding::new(Headline::RefusedDevices).with_details(["They keep that work. Update the app on these:"]);
    (!releases.refused_devices.is_empty()).then(|| finding.with_devices(&releases.refused_devices))
}

/// Says how much of a server's copy is still only on the devices.
pub fn describe_remaining_copy(deferred: &DeferredStatus) -> String {
    let amount = match deferred.remaining_bytes {
        // A server of release 0.4 reports no size.
        0 => format!("{} parts", deferred.remaining_stripe_count),
        bytes => format!("{} MB", bytes.div_ceil(1_000_000)),
    };
    let duration = deferred.remaining_seconds.map(|seconds| format!(", about {} min", seconds.div_ceil(60)));
    format!("Left to copy from the devices: {amount}{}. Backups wait for that.", duration.unwrap_or_default())
}

fn describe_faults(status: &ServerStatus) -> Vec<Finding> {
    let mut findings = Vec::new();
    if let Some(failure) =
        status.archive.seal_failure.as_ref().filter(|failure| failure.seconds >= MIN_SEAL_FAILURE_SECONDS)
    {
        let detail = format!("Every seal has failed for {}: {}.", format_duration(failure.seconds), failure.cause);
        findings.push(Finding::new(Headline::SealFailing).with_details([detail]));
    }
    match status.archive.last_drill.as_ref().map(|drill| &drill.outcome) {
        Some(DrillOutcome::Failed { reason }) => {
            findings.push(Finding::new(Headline::DrillFailed).with_details([reason]));
        }
        Some(DrillOutcome::Blocked { .. }) => {
            findings.push(Finding::new(Headline::DrillBlocked));
        }
        Some(DrillOutcome::Passed) | None => {}
    }
    if !status.foreign_devices.is_empty() {
        let finding = Finding::new(Headline::ForeignDevices)
            .with_details(["Do not reset these devices. Tell headquarters about them:"]);
        findings.push(finding.with_devices(&status.foreign_devices));
    }
    findings.extend(describe_refused_devices(&status.releases));
    findings
}

#[cfg(test)]
mod tests {
    use pallas_net::Refusal;
    use pallas_wire::status::NeededDevices;
    use pallas_wire::status::archive::RestoreStatus;

    use super::*;

    fn format_findings(status: ServerStatus, refusal: Option<Refusal>) -> String {
        ServerOverview::new("north", "spare", status, refusal).findings.iter().map(Finding::to_string).collect()
    }

    #[test]
    fn rebuild_shows_progress_time_left_and_needed_devices() {
        let mut status = ServerStatus { state: ServerState::Restoring, ..ServerStatus::default() };
        status.archive.restore = Some(RestoreStatus {
            total_bytes: 800,
            fetched_bytes: 200,
            remaining_seconds: Some(170),
            ..RestoreStatus::default()
        });
        let mut text = format_findings(status.clone(), None);
        status.needed_devices =
            Some(NeededDevices { count: 1, names: vec!["Ward 3".into()], ..NeededDevices::default() });
        text += &format_findings(status, None);
        for expected in ["25% done", "About 3 minutes left", "needs 1 more device.", "- Ward 3"] {
            assert!(text.contains(expected), "expected {expected:?} in {text}");
        }
    }

    #[test]
    fn blocked_attachments_name_the_waiting_backups_and_the_recovery_procedure() {
        let mut status = ServerStatus { state: ServerState::Serving, ..ServerStatus::default() };
        let (remaining_stripe_count, needed_devices) = (1, vec!["Ward 3".into()]);
        status.archive.deferred_attachments =
            Some(DeferredStatus { remaining_stripe_count, needed_devices, ..DeferredStatus::default() });
        let text = format_findings(status, None);
        assert!(text.contains("Backups wait") && text.contains("request a forced recovery"), "{text}");
    }

    #[test]
    fn stalled_or_full_server_does_not_say_that_work_is_saved() {
        let mut full = ServerStatus { state: ServerState::Serving, ..ServerStatus::default() };
        let stalled = ServerStatus { write_stall_seconds: Some(12), ..full.clone() };
        full.archive.space.get_or_insert_default().shortage = Some(Shortage::Records);
        let restoring = ServerStatus { state: ServerState::Restoring, ..full.clone() };
        for (status, cause) in
            [(stalled, "saved none for 12 seconds"), (full, "are full"), (restoring, "waiting for space")]
        {
            let text = format_findings(status, None);
            assert!(text.starts_with("critical  Work is not being saved.") && text.contains(cause), "{text}");
        }
    }

    #[test]
    fn a_server_that_needs_devices_does_not_say_that_work_is_saved() {
        let needed_devices = NeededDevices::find_site_shortfall(2);
        let status = ServerStatus { state: ServerState::Serving, needed_devices, ..ServerStatus::default() };
        let text = format_findings(status, None);
        assert!(text.starts_with("critical  Work is not being saved.") && text.contains("3 more devices"), "{text}");
    }

    #[test]
    fn the_first_headline_names_an_import_or_a_shortage_that_only_some_writes_wait_for() {
        let mut full =
            ServerStatus { state: ServerState::Serving, write_stall_seconds: Some(12), ..Default::default() };
        let mut importing = full.clone();
        importing.archive.is_importing = true;
        let space = full.archive.space.get_or_insert_default();
        (space.shortage, space.admits_small_writes) = (Some(Shortage::Records), true);
        for (status, expected) in [(importing, Headline::Importing), (full, Headline::SiteFull)] {
            let findings = ServerOverview::new("north", "spare", status, None).findings;
            assert_eq!(findings[0].headline, expected.get_definition().text);
        }
    }

    #[test]
    fn a_spare_that_cannot_name_its_holders_does_not_ask_for_new_devices() {
        let needed_devices = Some(NeededDevices { count: 2, ..NeededDevices::default() });
        let text = format_findings(ServerStatus { needed_devices, ..ServerStatus::default() }, None);
        assert!(text.contains("off or away") && !text.contains("new ones"), "{text}");
    }

    #[test]
    fn a_site_of_the_newest_level_asks_for_upgrades_if_it_lacks_devices() {
        let mut status = ServerStatus { needed_devices: NeededDevices::find_site_shortfall(2), ..Default::default() };
        let device_counts = [("0.4".into(), 9), ("0.5".into(), 2)].into();
        status.releases =
            ReleaseStatus { server: "0.5".into(), max_format_level: 5, device_counts, ..Default::default() };
        for format_level in [4, 5] {
            status.releases.format_level = format_level;
            assert_eq!(format_findings(status.clone(), None).contains("update the app"), format_level == 5);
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

//! A server's status, and what it means.

use pallas_wire::status::archive::{
    Advice, DeferredStatus, DrillOutcome, HolderStatus, PrefetchStatus, ReadinessReport, Shortage, Verdict,
};
use pallas_wire::status::{BranchStatus, MemberStatus, ReleaseStatus, ServerState, ServerStatus};
use serde::{Deserialize, Serialize};

use crate::backup::{BackupStatus, OffsiteStatus};
use crate::finding::{Detail, Finding, Headline, Label};
use crate::keys::{describe_key_problems, describe_missing_key, describe_rewrite, format_current_key};
use crate::language::Language;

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
        // Staff get one request for devices at a time: for saving, else for the server's copy, else for a later rebuild.
        let request = request_devices(&status);
        let deferred = status.archive.deferred_attachments.as_ref();
        let copy_devices = deferred.filter(|_| request.is_none()).map_or(&[][..], |deferred| &deferred.needed_devices);
        let has_request = request.is_some() || !copy_devices.is_empty();
        findings.extend(request);
        if status.state == ServerState::Serving || status.archive.readiness.is_some() {
            findings.extend(describe_readiness(status.archive.readiness.as_ref(), has_request));
        }
        if let Some(refusal) = refusal.filter(|_| status.state != ServerState::Serving) {
            // Any host can cause a refusal, so it matters only while the server lacks devices.
            let cause = refusal.to_string();
            findings.push(Finding::new(Headline::ConnectionsRefused).with_details([Detail::Cause { cause }]));
        }
        findings.extend(deferred.map(|deferred| describe_incomplete_copy(deferred, copy_devices)));
        findings.extend(describe_faults(&status));
        findings.extend(describe_key_problems(&status.keys).into_iter().chain(describe_rewrite(&status)));
        findings.extend(status.branches.iter().filter_map(describe_branch));
        Self { site: site.to_owned(), name: name.to_owned(), findings, backup: Default::default(), status }
    }

    /// Returns the findings with their codes. A server of release 0.4 sends none, but also the status behind them.
    pub fn list_coded_findings(&self) -> Vec<Finding> {
        if self.findings.iter().all(|finding| !finding.message.code.is_empty()) {
            return self.findings.clone();
        }
        let derived = Self::new(&self.site, &self.name, self.status.clone(), None).with_backup(self.backup.clone());
        let find_derived = |finding: &Finding| derived.findings.iter().find(|other| other.headline == finding.headline);
        self.findings.iter().map(|finding| find_derived(finding).unwrap_or(finding).clone()).collect()
    }

    pub(crate) fn list_duties(&self, device: &HolderStatus) -> Vec<Label> {
        let sets = [(Label::Voter, &self.status.voters), (Label::Ensemble, &self.status.ensemble)].into_iter();
        sets.filter(|(_, members)| members.iter().any(|member| *member.name == device.name))
            .map(|(duty, _)| duty)
            .collect()
    }

    /// Returns the labelled figures that an engineer looks at first.
    pub fn list_figures(&self, language: &Language) -> Vec<(Label, String)> {
        let (status, format_label) = (&self.status, |label: Label| language.format_text(label));
        let format_members = |members: &[MemberStatus]| {
            let count = members.iter().filter(|member| member.is_online).count();
            format_label(Label::CountOfTotal { count, total: members.len() })
        };
        let margin = status.archive.readiness.as_ref().map(|report| report.now.margin.to_string());
        let standbys = (!status.standbys.is_empty()).then(|| language.join_list(&status.standbys));
        let mut figures = vec![
            (Label::State, format_label(Label::from_state(status.state))),
            (Label::Epoch, status.epoch.to_string()),
            (Label::SavedPosition, status.saved_position.0.to_string()),
            (Label::SealedPosition, status.sealed_position.0.to_string()),
            (Label::StoredHistory, language.format_size(status.archive.stored_bytes)),
            (Label::DevicesConnected, status.connected_device_count.to_string()),
            (Label::VotersOnline, format_members(&status.voters)),
            (Label::EnsembleOnline, format_members(&status.ensemble)),
            (Label::LastBackup, format_label(self.backup.describe_age())),
            (Label::RebuildMargin, margin.unwrap_or_else(|| format_label(Label::Unknown))),
            (Label::Standbys, standbys.unwrap_or_else(|| format_label(Label::None))),
            (Label::RevokedKeys, status.revoked_keys.len().to_string()),
            (Label::DataKey, format_current_key(status, language)),
        ];
        figures
            .extend(self.backup.offsite.iter().map(|offsite| (Label::OffsiteCopy, offsite.format_progress(language))));
        figures.extend(list_release_figures(&status.releases, language));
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

fn list_release_figures(releases: &ReleaseStatus, language: &Language) -> [(Label, String); 3] {
    let unknown = language.format_text(Label::Unknown);
    let others = releases.other_servers.iter();
    let others = others.map(|(name, release)| format!("; {name}: {}", release.as_ref().unwrap_or(&unknown)));
    let server_releases = releases.server.clone() + &others.collect::<String>();
    let format_level = match releases.format_level {
        0 => unknown,
        level if level < releases.max_format_level => language.format_text(Label::UpgradableLevel { level }),
        level => level.to_string(),
    };
    [
        (Label::ServerRelease, server_releases),
        (Label::DeviceReleases, format_device_releases(releases, language)),
        (Label::FormatLevel, format_level),
    ]
}

pub fn format_device_releases(releases: &ReleaseStatus, language: &Language) -> String {
    if releases.device_counts.is_empty() {
        return language.format_text(Label::None);
    }
    let counts = releases.device_counts.clone().into_iter();
    language.join_list(counts.map(|(release, count)| language.format_text(Label::CountOnRelease { count, release })))
}

fn describe_state(status: &ServerStatus) -> Finding {
    let count = status.connected_device_count;
    let full_space = status.archive.space.filter(|space| space.shortage == Some(Shortage::Records));
    match (&status.fault, status.state) {
        (Some(fault), _) => Finding::describe_server_fault(fault),
        (None, ServerState::Serving) if status.needed_devices.is_some() => {
            Finding::describe_outage(Detail::TooFewDevices)
        }
        (None, ServerState::Serving) if status.archive.is_importing => {
            Finding::new(Headline::Importing).with_details([Detail::SentAfterImport])
        }
        (None, ServerState::Serving) if full_space.is_some_and(|space| space.admits_small_writes) => {
            Finding::new(Headline::SiteFull).with_details([Detail::OnlySmallChangesFit])
        }
        (None, ServerState::Serving) if full_space.is_some() => Finding::describe_outage(Detail::DevicesFull),
        (None, ServerState::Serving) => match status.write_stall_seconds {
            None => Finding::new(Headline::Saving)
                .with_details(status.backlog.map(|backlog| Detail::CatchingUp { count: backlog.write_count })),
            Some(seconds) => Finding::describe_outage(Detail::WritesStalled { seconds }),
        },
        (None, ServerState::Electing) if status.are_devices_arriving => {
            Finding::describe_rebuild(0, 0, None).with_details([Detail::DevicesFound { count }])
        }
        (None, ServerState::Electing) => Finding::describe_outage(Detail::LookingForDevices { count }),
        (None, ServerState::Bootstrapping) => {
            Finding::new(Headline::Bootstrapping).with_details([Detail::FirstDevicesFound { count }])
        }
        (None, ServerState::Standby) => Finding::new(Headline::Standby)
            .with_details([Detail::OtherServerInCharge])
            .with_details(status.prefetch.as_ref().and_then(describe_prefetch)),
        (None, ServerState::Restoring) if full_space.is_some() => Finding::describe_outage(Detail::RebuildAwaitsSpace),
        (None, ServerState::Restoring) => {
            if let (None, Some(error)) = (&status.archive.restore, &status.archive.last_error) {
                return Finding::describe_outage(Detail::RebuildFailed { cause: error.clone() });
            }
            let restore = status.archive.restore.clone().unwrap_or_default();
            let is_blocked = status.needed_devices.is_some() && !status.are_devices_arriving;
            if is_blocked && restore.verified_bytes >= restore.total_bytes {
                return Finding::describe_outage(Detail::RebuildAwaitsDevices);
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

fn describe_prefetch(prefetch: &PrefetchStatus) -> Option<Detail> {
    match prefetch.progress {
        Some(_) => Some(Detail::CopyingHistory),
        None => (prefetch.position > 0).then_some(Detail::HasHistoryCopy),
    }
}

fn request_devices(status: &ServerStatus) -> Option<Finding> {
    let is_waiting = status.state != ServerState::Standby && !status.are_devices_arriving;
    let needed = status.needed_devices.as_ref().filter(|needed| is_waiting && needed.count > 0)?;
    let (count, name_count, releases) = (needed.count, needed.names.len(), &status.releases);
    let has_older_devices = releases.device_counts.keys().any(|release| *release != releases.server);
    let needs_upgrades = name_count == 0 && has_older_devices && releases.format_level == releases.max_format_level;
    let caveat = match needed.is_sufficient {
        false if name_count < count => Some(Detail::CannotNameAll),
        false => Some(Detail::MayNeedOthers),
        true => (name_count == count).then_some(Detail::BringOthersInstead),
    };
    let request = match name_count {
        0 => needed.is_sufficient.then_some(Detail::EnrolAnyDevices { count }),
        _ if count < name_count => Some(Detail::BringAnyListed { count }),
        _ => Some(Detail::BringAllListed),
    };
    let details = [needs_upgrades.then_some(Detail::OnlyNewestAppCounts), caveat, request].into_iter().flatten();
    Some(Finding::new(Headline::DevicesNeeded { count }).with_details(details).with_devices(&needed.names))
}

/// Returns whether the site could rebuild, and then any warning about its storage. It makes the most urgent of the
/// report's requests for devices, unless the page already `has_request`.
fn describe_readiness(report: Option<&ReadinessReport>, has_request: bool) -> Vec<Finding> {
    let Some(report) = report else { return vec![Finding::new(Headline::ReadinessUnknown)] };
    let (storage_advice, advice): (Vec<_>, Vec<_>) = report.advice.iter().partition(|advice| {
        matches!(advice, Advice::AddStorage { .. } | Advice::PlanStorage { .. } | Advice::EndShortage(_))
    });
    let headline = match report.verdict {
        Verdict::Blocked => Headline::RebuildWouldWait,
        _ if advice.is_empty() => Headline::Ready,
        _ => Headline::AtRisk,
    };
    let (server_advice, requests): (Vec<_>, Vec<_>) =
        advice.into_iter().partition(|advice| matches!(advice, Advice::UpgradeSpares { .. } | Advice::AwaitSalvage));
    let request = report.needed_sleepers.map(Detail::from).or(requests.into_iter().next().map(Detail::from));
    let finding = Finding::new(headline)
        .with_details(request.filter(|_| !has_request))
        .with_details(server_advice)
        .with_details([Detail::RebuildTime { seconds: report.expected_rebuild_seconds }]);
    let storage = (!storage_advice.is_empty()).then(|| Finding::new(Headline::StorageLow).with_details(storage_advice));
    [finding].into_iter().chain(storage).collect()
}

fn describe_branch(branch: &BranchStatus) -> Option<Finding> {
    (!branch.is_salvaged || branch.is_fork && branch.is_recent).then_some(())?;
    let (change_count, conflict_count) = (branch.salvaged_write_count, branch.conflict_count);
    let finding = Finding::new(if branch.is_fork { Headline::Forked } else { Headline::HistoryMissing })
        .with_details([Detail::Recovered { change_count, conflict_count }])
        .with_details((conflict_count > 0).then_some(Detail::AdoptBranch))
        .with_details((!branch.needed_devices.is_empty()).then_some(Detail::HoldersOfRest));
    Some(finding.with_devices(&branch.needed_devices))
}

fn describe_refused_devices(releases: &ReleaseStatus) -> Option<Finding> {
    let finding = Finding::new(Headline::RefusedDevices).with_details([Detail::UpdateListed]);
    (!releases.refused_devices.is_empty()).then(|| finding.with_devices(&releases.refused_devices))
}

fn describe_incomplete_copy(deferred: &DeferredStatus, requested_devices: &[String]) -> Finding {
    let request = [Detail::RequestForcedRecovery, Detail::BringDevices { names: requested_devices.to_vec() }];
    Finding::new(if deferred.remaining_record_bytes > 0 {
        Headline::RestoringRecords
    } else {
        Headline::RestoringAttachments
    })
    .with_details([Detail::KeepDevicesOn, describe_remaining_copy(deferred)])
    .with_details(request.into_iter().filter(|_| !requested_devices.is_empty()))
}

/// Says how much of a server's copy is still only on the devices.
pub fn describe_remaining_copy(deferred: &DeferredStatus) -> Detail {
    match (deferred.remaining_bytes.div_ceil(1_000_000), deferred.remaining_seconds) {
        // A server of release 0.4 reports no size.
        (0, _) => Detail::PartsLeftToCopy { count: deferred.remaining_stripe_count },
        (mb, Some(seconds)) => Detail::LeftToCopyWithTime { mb, minutes: seconds.div_ceil(60) },
        (mb, None) => Detail::LeftToCopy { mb },
    }
}

fn describe_faults(status: &ServerStatus) -> Vec<Finding> {
    let mut findings = Vec::new();
    if let Some(failure) =
        status.archive.seal_failure.as_ref().filter(|failure| failure.seconds >= MIN_SEAL_FAILURE_SECONDS)
    {
        let detail = Detail::SealsFailed { seconds: failure.seconds, cause: failure.cause.clone() };
        findings.push(Finding::new(Headline::SealFailing).with_details([detail]));
    }
    match status.archive.last_drill.as_ref().map(|drill| &drill.outcome) {
        Some(DrillOutcome::Failed { reason }) => {
            findings.push(Finding::new(Headline::DrillFailed).with_details([Detail::Cause { cause: reason.clone() }]));
        }
        Some(DrillOutcome::Blocked { .. }) => {
            findings.push(Finding::new(Headline::DrillBlocked));
        }
        Some(DrillOutcome::Passed) | None => {}
    }
    if !status.foreign_devices.is_empty() {
        let finding = Finding::new(Headline::ForeignDevices).with_details([Detail::ReportListed]);
        findings.push(finding.with_devices(&status.foreign_devices));
    }
    findings.extend(describe_refused_devices(&status.releases));
    findings.extend(describe_spare_faults(status));
    findings
}

pub fn describe_spare_faults(status: &ServerStatus) -> Option<Finding> {
    let faults = status.spare_faults.iter();
    let details = faults.map(|(name, cause)| Detail::SpareFault { name: name.to_string(), cause: cause.to_string() });
    (!status.spare_faults.is_empty()).then(|| Finding::new(Headline::SpareFaulty).with_details(details))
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
    fn a_page_makes_one_request_for_devices() {
        let readiness = serde_json::json!({
            "verdict": "blocked", "needed_sleepers": {"count": 2},
            "now": {"device_count": 4, "margin": -1, "blocked_stripe_count": 1, "needed_devices": ["Ward 3"]},
            "advice": [{"bring_devices": {"names": ["Ward 3"]}}, {"add_stable_devices": {"count": 1}}],
            "expected_rebuild_seconds": 9, "stable_device_count": 0, "stored_bytes": 0, "capacity_bytes": 0, "expansion": 4,
        });
        let needed_devices = NeededDevices::find_site_shortfall(4);
        let mut status = ServerStatus { state: ServerState::Serving, needed_devices, ..ServerStatus::default() };
        status.archive.readiness = serde_json::from_value(readiness).unwrap();
        status.archive.deferred_attachments.get_or_insert_default().needed_devices = vec!["Pharmacy".into()];
        let requests = ["1 more device", "Pharmacy", "2 more people", "Ward 3", "1 more tablet"];
        let meet_requests: [fn(&mut ServerStatus); 5] = [
            |status| status.needed_devices = None,
            |status| status.archive.deferred_attachments = None,
            |status| status.archive.readiness.as_mut().unwrap().needed_sleepers = None,
            |status| drop(status.archive.readiness.as_mut().unwrap().advice.remove(0)),
            |_| {},
        ];
        for (expected, meet_request) in requests.into_iter().zip(meet_requests) {
            let text = format_findings(status.clone(), None);
            assert_eq!(Vec::from_iter(requests.into_iter().filter(|request| text.contains(request))), [expected]);
            meet_request(&mut status);
        }
    }

    #[test]
    fn findings_of_release_0_4_get_their_codes_from_the_status() {
        let overview = ServerOverview::new("north", "spare", ServerStatus::default(), Some(Refusal::OtherSite));
        let mut json = serde_json::to_value(&overview).unwrap();
        for finding in json["findings"].as_array_mut().unwrap() {
            let fields_of_0_4 = ["level", "headline", "details", "device_names", "progress_percent"];
            finding.as_object_mut().unwrap().retain(|name, _| fields_of_0_4.contains(&name.as_str()));
        }
        let findings = serde_json::from_value::<ServerOverview>(json).unwrap().list_coded_findings();
        assert_eq!(findings[0], overview.findings[0]);
        assert_eq!(findings[1].to_string(), overview.findings[1].to_string());
    }

    #[test]
    fn outdated_spare_says_so_but_a_serving_server_ignores_refused_peers() {
        let refusal = Some(Refusal::PeerTooNew(2));
        assert!(format_findings(ServerStatus::default(), refusal.clone()).contains("upgrade pallas here"));
        let serving = ServerStatus { state: ServerState::Serving, ..ServerStatus::default() };
        assert!(!format_findings(serving, refusal).contains("upgrade"));
    }
}

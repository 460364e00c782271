//! The table of all sites, worst first.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use pallas_wire::identity::Site;
use pallas_wire::status::ServerState;
use serde::Serialize;

use crate::backup::MAX_MANUAL_AGE_SECONDS;
use crate::finding::{Headline, Level, format_bytes, format_duration};
use crate::headline::Definition;
use crate::report::{SiteReport, VerifiedReport, convert_to_unix_time};
use crate::selection::select_report;

const MISSING_REPORT_ADVICE: &str =
    "Call the site: ask whether work is being saved, and for the report on the server's status page.";
const WRONG_CLOCK_ADVICE: &str = "Ask the site to correct the server's clock, and then for a new report.";
const OLD_REPORT_ADVICE: &str = "The report arrived recently, so its server's clock may be behind.";
const STANDBY_ADVICE: &str =
    "The serving server has not reported. Ask the site to set its report_url, or for the report on its status page.";
const DISPUTE_ADVICE: &str =
    "The site's servers report each other as revoked. Revoke the one that is lost with the fleet key.";
const UNKNOWN_SITE_ADVICE: &str =
    "The fleet directory lacks this site, so it cannot issue its credentials or orders. Restore a newer backup of it.";

pub const COLUMNS: [&str; 10] =
    ["Site", "Level", "Report age", "Server", "Epoch", "Devices", "Margin", "History", "Backup age", "Summary"];

#[derive(Debug, Serialize)]
pub struct SiteRow {
    pub site: String,
    /// `ok` only with a recent report of the serving server.
    pub level: Level,
    pub summary: String,
    /// The cause and what to do, as whole sentences.
    pub advice: Vec<&'static str>,
    /// From the newest report of a server that knew the size of the history.
    pub stored_bytes: Option<u64>,
    /// The age of the newest backup that any server of the site has reported.
    pub backup_age_seconds: Option<u64>,
    pub age_seconds: Option<u64>,
    pub server: Option<String>,
    pub report: Option<SiteReport>,
}

/// The ages from which a site's newest report is stale.
#[derive(Clone, Copy, Debug)]
pub struct AgeLimits {
    /// For any report.
    pub max_age: Duration,
    /// From the arrival of a report at the collector, which its server should have followed with others.
    pub max_silence: Duration,
}

/// Returns one row for each of `sites`, and for each other site in `reports`.
pub fn build_table(sites: &[Site], reports: &[VerifiedReport], now: SystemTime, limits: AgeLimits) -> Vec<SiteRow> {
    let now = convert_to_unix_time(now);
    let build_row = |site: &Site| {
        let reports = Vec::from_iter(reports.iter().filter(|verified| verified.site.id == site.id));
        let sized = reports
            .iter()
            .filter(|VerifiedReport { report, .. }| report.stored_bytes > 0 || report.state == ServerState::Serving);
        let stored_bytes =
            sized.max_by_key(|verified| verified.estimate_time()).map(|verified| verified.report.stored_bytes);
        let backup_time = reports.iter().copied().filter_map(get_backup_time).max();
        let selected = select_report(&reports);
        let backup_headline = selected.and_then(|selected| assess_backups(selected, reports.iter().copied()));
        let mut row = SiteRow {
            stored_bytes,
            backup_age_seconds: backup_time.map(|time| now.saturating_sub(time)),
            ..SiteRow::new(site, selected, backup_headline, now, limits)
        };
        let lacks_key = |verified: &&VerifiedReport| {
            verified.report.headline.contains(Headline::KeyMissing.get_definition().text)
                && !reports.iter().any(|other| other.server.key == verified.server.key && other.is_later(verified))
        };
        let names =
            BTreeSet::from_iter(reports.iter().copied().filter(lacks_key).map(|verified| &*verified.server.name));
        row.add_warning(Headline::SparesLackKey, &Vec::from_iter(names));
        let is_disputed = |verified: &&VerifiedReport| reports.iter().any(|other| other.lists_as_revoked(verified));
        let is_standby = |report: &SiteReport| report.state == ServerState::Standby && report.level < Level::Critical;
        for (applies, advice) in [
            (row.report.as_ref().is_some_and(is_standby), STANDBY_ADVICE),
            (reports.iter().any(is_disputed), DISPUTE_ADVICE),
            (sites.iter().all(|known| known.id != site.id), UNKNOWN_SITE_ADVICE),
        ] {
            if applies {
                row.level = row.level.max(Level::Warning);
                row.advice.push(advice);
            }
        }
        row
    };
    let mut listed_ids = BTreeSet::new();
    let all_sites = sites.iter().chain(reports.iter().map(|verified| &verified.site));
    let mut rows: Vec<_> = all_sites.filter(|site| listed_ids.insert(site.id)).map(build_row).collect();
    sort_rows(&mut rows);
    rows
}

/// Puts the worst site first.
pub fn sort_rows(rows: &mut [SiteRow]) {
    rows.sort_by_key(|row| {
        let margin = row.report.as_ref().and_then(|report| report.margin);
        (Reverse(row.level), margin, Reverse(row.age_seconds.unwrap_or(u64::MAX)))
    });
}

fn get_backup_time(verified: &VerifiedReport) -> Option<u64> {
    verified.estimate_time().checked_sub(verified.backup_age_seconds?)
}

/// Finds what only the reports of all the site's servers together show.
fn assess_backups<'a>(
    selected: &VerifiedReport,
    reports: impl Iterator<Item = &'a VerifiedReport>,
) -> Option<Headline> {
    let newest = reports.max_by_key(|verified| get_backup_time(verified))?;
    let is_serving = selected.report.state == ServerState::Serving;
    let Some(backup_time) = get_backup_time(newest) else { return is_serving.then_some(Headline::BackupMissing) };
    let age_seconds = selected.estimate_time().saturating_sub(backup_time);
    let has_taken_over = is_serving && selected.report.epoch > newest.report.epoch;
    if has_taken_over && selected.backup_age_seconds.is_none() {
        return Some(Headline::BackupStopped);
    }
    (age_seconds > MAX_MANUAL_AGE_SECONDS).then_some(Headline::BackupStale)
}

impl SiteRow {
    fn new(
        site: &Site,
        verified: Option<&VerifiedReport>,
        backup_headline: Option<Headline>,
        now: u64,
        AgeLimits { max_age, max_silence }: AgeLimits,
    ) -> Self {
        let report = verified.map(|verified| verified.report.clone());
        let get_arrival_age = |verified: &VerifiedReport| now.saturating_sub(verified.arrival_time.as_secs());
        let age_seconds =
            verified.and_then(|verified| Some(verified.report.get_age(now)?.max(get_arrival_age(verified))));
        let is_silent =
            verified.is_some_and(|verified| verified.is_collected && get_arrival_age(verified) > max_silence.as_secs());
        let (mut level, mut summary, report_advice) = match (&report, age_seconds) {
            (None, _) => (Level::Warning, "No report.".to_owned(), Some(MISSING_REPORT_ADVICE)),
            (Some(report), Some(age)) if age <= max_age.as_secs() && !is_silent => {
                (report.level, report.headline.clone(), None)
            }
            (Some(report), age) => {
                let (caveat, advice) = match age {
                    _ if is_silent => ("Reports have stopped", MISSING_REPORT_ADVICE),
                    Some(_) => ("Stale report", MISSING_REPORT_ADVICE),
                    None => ("Report dated in the future", WRONG_CLOCK_ADVICE),
                };
                (report.level.max(Level::Warning), format!("{caveat}: {}", report.headline), Some(advice))
            }
        };
        let mentions_backup = [Headline::BackupFailing, Headline::BackupStale, Headline::BackupStopped]
            .iter()
            .any(|headline| summary.contains(headline.get_definition().text));
        if let Some(definition) = backup_headline.filter(|_| !mentions_backup).map(Headline::get_definition) {
            (level, summary) = (level.max(definition.level), format!("{summary} {}", definition.text));
        }
        let server = verified.map(|verified| verified.server.name.to_string());
        let cause =
            report.as_ref().filter(|report| report.is_isolated()).map(|_| "The server finds no device of the site.");
        let is_clock_suspect = age_seconds > Some(max_age.as_secs())
            && verified.is_some_and(|verified| verified.is_collected && get_arrival_age(verified) <= max_age.as_secs())
            && !is_silent;
        let causes = is_clock_suspect.then_some(OLD_REPORT_ADVICE).into_iter().chain(cause);
        let advice = report_advice.into_iter().chain(causes).chain(Headline::list_actions(&summary)).collect();
        Self {
            site: site.name.clone(),
            level,
            summary,
            advice,
            stored_bytes: None,
            backup_age_seconds: None,
            age_seconds,
            server,
            report,
        }
    }

    /// Names the revoked credentials that the fleet directory knows to have the site's newest key.
    pub fn add_revoked_key_holders(&mut self, names: &[&str]) {
        self.add_warning(Headline::RekeyDue, names);
    }

    /// Adds `headline` and the credentials that it refers to, if there are any.
    fn add_warning(&mut self, headline: Headline, names: &[&str]) {
        if names.is_empty() {
            return;
        }
        let Definition { level, text, action } = headline.get_definition();
        let sentence = format!("{text} ({})", names.join(", "));
        if self.summary.contains(text) {
            self.summary = self.summary.replace(text, &sentence);
        } else {
            (self.level, self.summary) = (self.level.max(level), format!("{} {sentence}", self.summary));
            self.advice.push(action);
        }
    }

    /// Returns the text of each of [`COLUMNS`].
    pub fn format_cells(&self) -> [String; COLUMNS.len()] {
        let report = self.report.as_ref();
        let cells = [
            Some(self.site.clone()),
            Some(self.level.to_string()),
            self.age_seconds.map(format_duration),
            self.server.clone(),
            report.map(|report| report.epoch.to_string()),
            report.map(|report| report.connected_device_count.to_string()),
            report.and_then(|report| report.margin).map(|margin| margin.to_string()),
            self.stored_bytes.map(format_bytes),
            self.backup_age_seconds.map(format_duration),
            Some([&[&*self.summary], &self.advice[..]].concat().join(" ").replace(char::is_control, " ")),
        ];
        cells.map(|cell| cell.unwrap_or_else(|| "-".to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::signing::PublicKey;
    use pallas_wire::identity::{Peer, Role, SiteId};
    use pallas_wire::status::ServerStatus;
    use pallas_wire::status::archive::Shortage;

    use super::*;
    use crate::report::{ReportContext, ReportId};
    use crate::selection::find_revoked_reports;
    use crate::server::ServerOverview;

    const NOW: u64 = 1_000_000;
    const LIMITS: AgeLimits = AgeLimits { max_age: Duration::from_secs(3600), max_silence: Duration::from_secs(3000) };

    #[test]
    fn newest_epoch_represents_each_site_and_the_worst_site_comes_first() {
        let sites = [0, 1, 2, 3, 4].map(|id| Site {
            fleet_key: PublicKey::default(),
            id: SiteId([id; 16]),
            name: ["healthy", "stale", "silent", "blocked", "fast clock"][id as usize].to_owned(),
        });
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(NOW);
        let template = SiteReport::new(&ServerOverview::new("", "", Default::default(), None), now);
        let reports = [
            (0, 2, ServerState::Serving, Level::Ok, NOW - 60),
            (0, 1, ServerState::Electing, Level::Critical, NOW - 61),
            (1, 1, ServerState::Serving, Level::Ok, NOW - 7200),
            (3, 2, ServerState::Restoring, Level::Critical, NOW - 60),
            (3, 2, ServerState::Standby, Level::Ok, NOW),
            (4, 1, ServerState::Serving, Level::Ok, 2 * NOW),
        ]
        .map(|(site_index, epoch, state, level, unix_time): (usize, _, _, _, _)| VerifiedReport {
            site: sites[site_index].clone(),
            backup_age_seconds: Some(0),
            context: None,
            arrival_time: Duration::from_secs(unix_time.min(NOW)),
            is_collected: false,
            server: Peer::new(PublicKey::default(), "server", Role::Server),
            report: SiteReport { epoch, state, level, unix_time, connected_device_count: 3, ..template.clone() },
        });
        let rows = build_table(&sites, &reports, now, LIMITS);
        let actual: Vec<_> = rows.iter().map(|row| (row.site.as_str(), row.level, row.age_seconds)).collect();
        let expected = [
            ("blocked", Level::Critical, Some(60)),
            ("silent", Level::Warning, None),
            ("fast clock", Level::Warning, None),
            ("stale", Level::Warning, Some(7200)),
            ("healthy", Level::Ok, Some(60)),
        ];
        assert_eq!(actual, expected);
    }

    fn create_report(status: ServerStatus, unix_time: u64, backup_age_seconds: Option<u64>) -> VerifiedReport {
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(unix_time);
        VerifiedReport {
            site: Site { fleet_key: PublicKey::default(), id: SiteId([0; 16]), name: "north".into() },
            server: Peer::new(PublicKey::default(), "server", Role::Server),
            report: SiteReport::new(&ServerOverview::new("", "", status, None), time),
            backup_age_seconds,
            context: None,
            arrival_time: Duration::from_secs(unix_time.min(NOW)),
            is_collected: false,
        }
    }

    fn create_serving_status(epoch: u64) -> ServerStatus {
        ServerStatus { state: ServerState::Serving, epoch, ..ServerStatus::default() }
    }

    fn format_summary(reports: &[VerifiedReport]) -> String {
        let (site, now) = (create_report(ServerStatus::default(), 0, None).site, Duration::from_secs(NOW));
        let rows = build_table(&[site], reports, SystemTime::UNIX_EPOCH + now, LIMITS);
        let [.., summary] = rows[0].format_cells();
        summary
    }

    #[test]
    fn a_full_site_is_told_to_add_storage_and_keeps_its_warnings() {
        let mut status = create_serving_status(1);
        status.archive.space.get_or_insert_default().shortage = Some(Shortage::Records);
        let summary = format_summary(&[create_report(status, NOW, None)]);
        assert!(summary.contains("Add storage") && !summary.contains("router"), "{summary}");
        assert!(summary.contains("It is not known yet"), "{summary}");
    }

    #[test]
    fn missing_and_stale_reports_and_backups_have_an_action() {
        let create = |epoch, unix_time, backup_age| create_report(create_serving_status(epoch), unix_time, backup_age);
        for (reports, expected) in [
            (vec![], "Call the site"),
            (vec![create(1, NOW - 7200, None)], "Call the site"),
            (vec![create(1, 2 * NOW, None)], "correct the server's clock"),
            (vec![create(1, NOW, None)], "set up backups"),
            (vec![create(1, NOW, Some(9 * 86_400))], "make a backup"),
            (vec![create(1, NOW - 60, Some(5)), create(2, NOW, None)], "Move the backup disk"),
        ] {
            assert!(format_summary(&reports).contains(expected), "{}", format_summary(&reports));
        }
        assert!(!format_summary(&[create(1, NOW - 60, Some(5)), create(2, NOW, Some(5))]).contains("backup"));
    }

    #[test]
    fn a_report_from_a_corrected_clock_wins_but_a_replayed_one_does_not() {
        let arrival_time = Duration::from_secs(NOW - 9);
        let future = VerifiedReport { arrival_time, ..create_report(create_serving_status(1), 2 * NOW, None) };
        let corrected =
            create_report(ServerStatus { epoch: 1, connected_device_count: 1, ..Default::default() }, NOW, None);
        assert!(corrected.replaces(&future));
        assert!(!create_report(create_serving_status(1), NOW - 1, None).replaces(&corrected));
        assert!(format_summary(&[corrected, future]).starts_with("Work is not being saved."));
    }

    /// Returns a collected report of process 0 of the server with the key `server_index`.
    fn collect_report(server_index: u8, state: ServerState, epoch: u64, age_seconds: u64) -> VerifiedReport {
        let mut verified =
            create_report(ServerStatus { state, epoch, ..Default::default() }, NOW - age_seconds, Some(0));
        verified.report.level = if state == ServerState::Electing { Level::Critical } else { Level::Ok };
        verified.report.connected_device_count = 2;
        verified.server.key = PublicKey([server_index; 32]);
        let id = ReportId { process_id: 0, sequence: NOW - age_seconds };
        let context = Some(ReportContext { id, revoked_keys: BTreeSet::new() });
        VerifiedReport { context, is_collected: true, ..verified }
    }

    fn get_level(reports: &[&VerifiedReport]) -> Level {
        let (reports, now) = (Vec::from_iter(reports.iter().copied().cloned()), Duration::from_secs(NOW));
        build_table(&[reports[0].site.clone()], &reports, SystemTime::UNIX_EPOCH + now, LIMITS)[0].level
    }

    #[test]
    fn a_blocked_spare_counts_with_any_epoch_and_clock_until_the_server_reports_again() {
        let [before, after] = [60, 0].map(|age_seconds| collect_report(1, ServerState::Serving, 2, age_seconds));
        for (epoch, unix_time, is_collected) in
            [(1, NOW - 30, true), (2, 5, true), (2, NOW - 90, false), (0, 2 * NOW, false), (2, NOW + 300, true)]
        {
            let mut spare = VerifiedReport { is_collected, ..collect_report(2, ServerState::Electing, epoch, 30) };
            spare.report.unix_time = unix_time;
            assert_eq!([&before, &after].map(|server| get_level(&[server, &spare])), [Level::Critical, Level::Ok]);
        }
    }

    #[test]
    fn a_silent_spare_with_a_higher_epoch_counts_until_the_server_has_served_an_hour_later() {
        let [early, late] = [3000, 0].map(|age_seconds| collect_report(1, ServerState::Serving, 2, age_seconds));
        let carried = VerifiedReport { is_collected: false, ..late.clone() };
        for state in [ServerState::Electing, ServerState::Restoring, ServerState::Standby] {
            let spare = collect_report(2, state, 1 << 48, 4000);
            assert_eq!(get_level(&[&late, &spare]), Level::Ok, "{state:?}");
            assert!([&early, &carried].iter().all(|server| get_level(&[server, &spare]) > Level::Ok), "{state:?}");
        }
    }

    #[test]
    fn an_old_report_that_is_carried_in_late_hides_no_trouble() {
        let (old, arrival_time) = (collect_report(1, ServerState::Serving, 2, 60), Duration::from_secs(NOW));
        let carried = VerifiedReport { arrival_time, is_collected: false, ..old };
        for server_index in [1, 2] {
            let troubled = collect_report(server_index, ServerState::Electing, 2, 30);
            assert!(!carried.replaces(&troubled));
            assert_eq!(get_level(&[&carried, &troubled]), Level::Critical);
        }
    }

    #[test]
    fn a_standby_neither_makes_a_site_ok_nor_hides_its_server() {
        let mut server = collect_report(1, ServerState::Serving, 2, 60);
        let [current, newer] = [2, 3].map(|epoch| collect_report(2, ServerState::Standby, epoch, 0));
        assert_eq!(get_level(&[&server, &current]), Level::Ok);
        assert_eq!([get_level(&[&current]), get_level(&[&server, &newer])], [Level::Warning; 2]);

        let mut namesake = collect_report(1, ServerState::Standby, 2, 0);
        namesake.context.as_mut().unwrap().id.process_id = 1;
        server.report.level = Level::Critical;
        assert_eq!(get_level(&[&server, &namesake]), Level::Critical);
    }

    #[test]
    fn a_site_is_not_ok_once_its_collected_reports_stop_or_if_it_has_no_backup() {
        let [recent, silent] = [2900, 3100].map(|age_seconds| collect_report(1, ServerState::Serving, 1, age_seconds));
        let carried = VerifiedReport { is_collected: false, ..silent.clone() };
        let unprotected = VerifiedReport { backup_age_seconds: None, ..recent.clone() };
        let levels = [&recent, &carried, &silent, &unprotected].map(|report| get_level(&[report]));
        assert_eq!(levels, [Level::Ok, Level::Ok, Level::Warning, Level::Warning]);
        assert!(format_summary(&[silent]).starts_with("Reports have stopped"));
    }

    #[test]
    fn a_site_that_the_fleet_directory_lacks_has_a_row() {
        let (report, now) = (collect_report(1, ServerState::Serving, 1, 0), Duration::from_secs(NOW));
        let rows = build_table(&[], &[report], SystemTime::UNIX_EPOCH + now, LIMITS);
        assert_eq!((&*rows[0].site, rows[0].level), ("north", Level::Warning));
    }

    #[test]
    fn a_revoked_server_is_skipped_and_cannot_silence_the_one_that_reports_it() {
        let mut reports = [1, 2].map(|index| collect_report(index, ServerState::Serving, index.into(), 0));
        let list_as_revoked = |verified: &mut VerifiedReport, server_index| {
            verified.context.as_mut().unwrap().revoked_keys.insert(PublicKey([server_index; 32]).into());
        };
        list_as_revoked(&mut reports[0], 2);
        assert_eq!(find_revoked_reports(&reports), [false, true]);

        list_as_revoked(&mut reports[1], 1);
        assert_eq!(find_revoked_reports(&reports), [false, false]);
        assert_eq!(get_level(&[&reports[0], &reports[1]]), Level::Warning);

        list_as_revoked(&mut reports[1], 2);
        assert_eq!(find_revoked_reports(&reports), [false, true]);
    }
}

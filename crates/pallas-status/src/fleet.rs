//! The table of all sites, worst first.

use std::cmp::Reverse;
use std::time::{Duration, SystemTime};

use pallas_wire::identity::Site;
use pallas_wire::status::ServerState;
use serde::Serialize;

use crate::backup::MAX_MANUAL_AGE_SECONDS;
use crate::finding::{Headline, Level, format_bytes, format_duration};
use crate::report::{SiteReport, VerifiedReport, convert_to_unix_time};

const MISSING_REPORT_ADVICE: &str =
    "Call the site: ask whether work is being saved, and for the report on the server's status page.";
const WRONG_CLOCK_ADVICE: &str = "Ask the site to correct the server's clock, and then for a new report.";

pub const COLUMNS: [&str; 10] =
    ["Site", "Level", "Report age", "Server", "Epoch", "Devices", "Margin", "History", "Backup age", "Summary"];

#[derive(Debug, Serialize)]
pub struct SiteRow {
    pub site: String,
    /// At least `warning` if the report is missing, stale or of unknown age.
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

/// Returns one row for each of `sites`, from its newest report. A report is stale after `max_age`.
pub fn build_table(sites: &[Site], reports: &[VerifiedReport], now: SystemTime, max_age: Duration) -> Vec<SiteRow> {
    let build_row = |site: &Site| {
        let reports = reports.iter().filter(|verified| verified.site.id == site.id);
        let sized = reports
            .clone()
            .filter(|VerifiedReport { report, .. }| report.stored_bytes > 0 || report.state == ServerState::Serving);
        let stored_bytes = sized.max_by_key(|verified| verified.sort_time).map(|verified| verified.report.stored_bytes);
        let backup_time = reports.clone().filter_map(get_backup_time).max();
        let (selected, now) = (select_report(reports.clone()), convert_to_unix_time(now));
        let backup_headline = selected.and_then(|selected| assess_backups(selected, reports));
        SiteRow {
            stored_bytes,
            backup_age_seconds: backup_time.map(|time| now.saturating_sub(time)),
            ..SiteRow::new(site, selected, backup_headline, now, max_age)
        }
    };
    let mut rows: Vec<_> = sites.iter().map(build_row).collect();
    rows.sort_by_key(|row| {
        let margin = row.report.as_ref().and_then(|report| report.margin);
        (Reverse(row.level), margin, Reverse(row.age_seconds.unwrap_or(u64::MAX)))
    });
    rows
}

fn get_backup_time(verified: &VerifiedReport) -> Option<u64> {
    verified.sort_time.checked_sub(verified.backup_age_seconds?)
}

/// Finds what the server of `selected` may not report itself, because it is of release 0.2 or its site has that format.
fn assess_backups<'a>(
    selected: &VerifiedReport,
    reports: impl Iterator<Item = &'a VerifiedReport>,
) -> Option<Headline> {
    let newest = reports.max_by_key(|verified| get_backup_time(verified))?;
    let age_seconds = selected.sort_time.saturating_sub(get_backup_time(newest)?);
    let has_taken_over = selected.report.state == ServerState::Serving && selected.report.epoch > newest.report.epoch;
    if has_taken_over && selected.backup_age_seconds.is_none() {
        return Some(Headline::BackupStopped);
    }
    (age_seconds > MAX_MANUAL_AGE_SECONDS).then_some(Headline::BackupStale)
}

fn select_report<'a>(reports: impl Iterator<Item = &'a VerifiedReport> + Clone) -> Option<&'a VerifiedReport> {
    // A standby knows little about the site, so it counts only if no other server of its epoch has reported.
    let leading = reports.clone().max_by_key(|VerifiedReport { report, sort_time, .. }| {
        (report.epoch, report.state != ServerState::Standby, *sort_time, Reverse(report.unix_time))
    })?;
    // Staff switch a spare on when the server has died, so its later report of trouble counts whatever its epoch.
    let troubled = reports.filter(|VerifiedReport { report, sort_time, .. }| {
        let is_unfit = report.state == ServerState::Standby && report.level == Level::Critical;
        (report.is_isolated() || is_unfit) && *sort_time >= leading.sort_time
    });
    troubled.max_by_key(|verified| verified.sort_time).or(Some(leading))
}

impl SiteRow {
    fn new(
        site: &Site,
        verified: Option<&VerifiedReport>,
        backup_headline: Option<Headline>,
        now: u64,
        max_age: Duration,
    ) -> Self {
        let report = verified.map(|verified| verified.report.clone());
        let age_seconds = report.as_ref().and_then(|report| report.get_age(now));
        let (mut level, mut summary, report_advice) = match (&report, age_seconds) {
            (None, _) => (Level::Warning, "No report.".to_owned(), Some(MISSING_REPORT_ADVICE)),
            (Some(report), Some(age)) if age <= max_age.as_secs() => (report.level, report.headline.clone(), None),
            (Some(report), age) => {
                let (caveat, advice) = match age {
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
        let advice = report_advice.into_iter().chain(cause).chain(Headline::list_actions(&summary)).collect();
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
    use crate::server::ServerOverview;

    const NOW: u64 = 1_000_000;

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
            (0, 1, ServerState::Electing, Level::Critical, NOW),
            (1, 1, ServerState::Serving, Level::Ok, NOW - 7200),
            (3, 2, ServerState::Restoring, Level::Critical, NOW - 60),
            (3, 2, ServerState::Standby, Level::Ok, NOW),
            (4, 1, ServerState::Serving, Level::Ok, 2 * NOW),
        ]
        .map(|(site_index, epoch, state, level, unix_time): (usize, _, _, _, _)| VerifiedReport {
            site: sites[site_index].clone(),
            backup_age_seconds: None,
            sort_time: unix_time,
            server: Peer::new(PublicKey::default(), "server", Role::Server),
            report: SiteReport { epoch, state, level, unix_time, connected_device_count: 3, ..template.clone() },
        });
        let rows = build_table(&sites, &reports, now, Duration::from_secs(3600));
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
            sort_time: unix_time,
        }
    }

    fn create_serving_status(epoch: u64) -> ServerStatus {
        ServerStatus { state: ServerState::Serving, epoch, ..ServerStatus::default() }
    }

    fn format_summary(reports: &[VerifiedReport]) -> String {
        let (site, now) = (create_report(ServerStatus::default(), 0, None).site, Duration::from_secs(NOW));
        let rows = build_table(&[site], reports, SystemTime::UNIX_EPOCH + now, Duration::from_secs(3600));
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
            (vec![create(1, NOW, Some(9 * 86_400))], "make a backup"),
            (vec![create(1, NOW - 60, Some(5)), create(2, NOW, None)], "Move the backup disk"),
        ] {
            assert!(format_summary(&reports).contains(expected), "{}", format_summary(&reports));
        }
        assert!(!format_summary(&[create(1, NOW - 60, Some(5)), create(2, NOW, Some(5))]).contains("backup"));
    }

    #[test]
    fn a_report_from_a_corrected_clock_wins_but_a_replayed_one_does_not() {
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(NOW);
        let future =
            create_report(create_serving_status(1), 2 * NOW, None).with_arrival_time(now - Duration::from_secs(9), now);
        let corrected =
            create_report(ServerStatus { epoch: 1, connected_device_count: 1, ..Default::default() }, NOW, None);
        assert!(corrected.replaces(&future));
        assert!(!create_report(create_serving_status(1), NOW - 1, None).replaces(&corrected));
        assert!(format_summary(&[corrected, future]).starts_with("Work is not being saved."));
    }
}

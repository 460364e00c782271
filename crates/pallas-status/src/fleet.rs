//! The table of all sites, worst first.

use std::cmp::Reverse;
use std::time::{Duration, SystemTime};

use pallas_server_core::ServerState;
use pallas_wire::identity::Site;
use serde::Serialize;

use crate::finding::{Headline, Level, format_bytes, format_duration};
use crate::report::{SiteReport, VerifiedReport, convert_to_unix_time};

/// A report from further in the future has an unknown age.
const MAX_CLOCK_SKEW_SECONDS: u64 = 600;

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
        let sized = reports.clone().map(|verified| &verified.report);
        let sized = sized.filter(|report| report.stored_bytes > 0 || report.state == ServerState::Serving);
        let stored_bytes = sized.max_by_key(|report| report.unix_time).map(|report| report.stored_bytes);
        let backup_times =
            reports.clone().filter_map(|verified| verified.report.unix_time.checked_sub(verified.backup_age_seconds?));
        let backup_age_seconds = backup_times.max().map(|time| convert_to_unix_time(now).saturating_sub(time));
        SiteRow {
            stored_bytes,
            backup_age_seconds,
            ..SiteRow::new(site, select_report(reports), convert_to_unix_time(now), max_age)
        }
    };
    let mut rows: Vec<_> = sites.iter().map(build_row).collect();
    rows.sort_by_key(|row| {
        let margin = row.report.as_ref().and_then(|report| report.margin);
        (Reverse(row.level), margin, Reverse(row.age_seconds.unwrap_or(u64::MAX)))
    });
    rows
}

fn select_report<'a>(reports: impl Iterator<Item = &'a VerifiedReport> + Clone) -> Option<&'a VerifiedReport> {
    // A standby knows little about the site, so it counts only if no other server of its epoch has reported.
    let leading = reports.clone().max_by_key(|VerifiedReport { report, .. }| {
        (report.epoch, report.state != ServerState::Standby, report.unix_time)
    })?;
    // Staff switch a spare on when the server has died, so its later report of trouble counts whatever its epoch.
    let troubled = reports.filter(|VerifiedReport { report, .. }| {
        let is_unfit = report.state == ServerState::Standby && report.level == Level::Critical;
        (report.is_isolated() || is_unfit) && report.unix_time >= leading.report.unix_time
    });
    troubled.max_by_key(|verified| verified.report.unix_time).or(Some(leading))
}

impl SiteRow {
    fn new(site: &Site, verified: Option<&VerifiedReport>, now: u64, max_age: Duration) -> Self {
        let report = verified.map(|verified| verified.report.clone());
        let report_time = report.as_ref().map(|report| report.unix_time);
        let age_seconds =
            report_time.filter(|time| *time <= now + MAX_CLOCK_SKEW_SECONDS).map(|time| now.saturating_sub(time));
        let (level, summary) = match (&report, age_seconds) {
            (None, _) => (Level::Warning, "No report.".to_owned()),
            (Some(report), Some(age)) if age <= max_age.as_secs() => (report.level, report.headline.clone()),
            (Some(report), age) => {
                let caveat = if age.is_some() { "Stale report" } else { "Report dated in the future" };
                (report.level.max(Level::Warning), format!("{caveat}: {}", report.headline))
            }
        };
        let server = verified.map(|verified| verified.server.name.to_string());
        let cause =
            report.as_ref().filter(|report| report.is_isolated()).map(|_| "The server finds no device of the site.");
        let advice = cause.into_iter().chain(Headline::list_actions(&summary)).collect();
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
}

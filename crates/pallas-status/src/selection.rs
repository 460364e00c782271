//! Which of a site's reports describes it.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::status::ServerState;

use crate::finding::Level;
use crate::report::VerifiedReport;

/// A running server reports several times in this period.
const MAX_SILENCE: Duration = Duration::from_secs(3600);

/// Returns for each of `reports` whether its site has revoked its server.
///
/// A revoked server can still sign reports, so only its own word or that of an undisputed server counts.
pub fn find_revoked_reports(reports: &[VerifiedReport]) -> Vec<bool> {
    let mut reports_by_site = BTreeMap::<_, Vec<_>>::new();
    reports.iter().for_each(|verified| reports_by_site.entry(verified.site.id).or_default().push(verified));
    let list_accusers = |verified: &VerifiedReport| {
        Vec::from_iter(
            reports_by_site[&verified.site.id].iter().copied().filter(|other| other.lists_as_revoked(verified)),
        )
    };
    let is_revoked = |verified: &VerifiedReport| {
        let is_credible =
            |accuser: &VerifiedReport| accuser.server.key == verified.server.key || list_accusers(accuser).is_empty();
        list_accusers(verified).into_iter().any(is_credible)
    };
    reports.iter().map(is_revoked).collect()
}

/// Selects among the `reports` of one site. It returns a healthy standby's only if its epoch's server has not reported.
pub(crate) fn select_report<'a>(reports: &[&'a VerifiedReport]) -> Option<&'a VerifiedReport> {
    let is_current = |verified: &&VerifiedReport| !reports.iter().any(|other| is_superseded(verified, other));
    let current = Vec::from_iter(reports.iter().copied().filter(is_current));
    let find_newest = |predicate: fn(&VerifiedReport) -> bool| {
        let candidates = current.iter().copied().filter(|verified| predicate(verified));
        candidates.max_by_key(|verified| (verified.report.epoch, verified.estimate_time(), verified.arrival_time))
    };
    let leader = find_newest(VerifiedReport::is_from_leader);
    let standby = find_newest(is_healthy_standby)
        .filter(|standby| leader.is_none_or(|leader| standby.report.epoch > leader.report.epoch));
    // Staff switch a spare on when the server has died, so its trouble counts whatever its epoch and its clock.
    let is_resolved = |troubled: &VerifiedReport| {
        leader.is_some_and(|leader| leader.is_later(troubled) && leader.report.epoch >= troubled.report.epoch)
            || current.iter().any(|other| {
                !other.is_from_leader() && other.server.key == troubled.server.key && other.is_later(troubled)
            })
    };
    let troubled = current
        .iter()
        .copied()
        .filter(|verified| !verified.is_from_leader() && !is_healthy_standby(verified) && !is_resolved(verified));
    let troubled = troubled.max_by_key(|verified| (verified.report.level, verified.arrival_time));
    // Of equal levels, the last is selected.
    [leader, standby, troubled].into_iter().flatten().max_by_key(|verified| verified.report.level)
}

/// A report of a higher epoch can be superseded too, because a spare may be switched off in the middle of a forced recovery.
fn is_superseded(verified: &VerifiedReport, other: &VerifiedReport) -> bool {
    other.compare_sequences(verified).unwrap_or_else(|| {
        other.is_collected
            && other.report.state == ServerState::Serving
            && other.arrival_time > verified.arrival_time + MAX_SILENCE
    })
}

fn is_healthy_standby(VerifiedReport { report, .. }: &VerifiedReport) -> bool {
    report.state == ServerState::Standby && report.level < Level::Critical
}

//! The server's page: findings for staff, then details for an engineer.

use maud::{Markup, html};
use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::status::ServerStatus;
use pallas_wire::status::archive::{AbsenceBound, HolderStatus};

use super::PageContext;
use crate::finding::{Detail, Label, Level};
use crate::server::ServerSnapshot;

const MAX_EPOCH_ROWS: usize = 10;

pub fn render_server_page(page: PageContext, snapshot: &ServerSnapshot) -> String {
    let overview = &snapshot.overview;
    let details = html! {
        h2 { (page.format_text(Label::ForEngineer)) }
        (render_server_details(page, snapshot))
        @if (1..snapshot.device_count).contains(&snapshot.devices.len()) {
            p { a href=(page.format_link("/devices")) { (page.format_text(Label::ShowAllDevices)) } }
        }
        // A download in the same tab would cancel the reload.
        p { a href="/v1/report" download target="_blank" { (page.format_text(Label::DownloadReport)) } }
    };
    let title = page.format_text(Label::ServerTitle { site: overview.site.clone(), name: overview.name.clone() });
    page.render_live_page(&title, &overview.findings, details)
}

pub(super) fn render_server_details(page: PageContext, snapshot: &ServerSnapshot) -> Markup {
    html! {
        (page.render_figures(&snapshot.overview.list_figures(page.language)))
        h3 { (page.format_text(Label::Coverage)) }
        (render_coverage(page, snapshot))
        h3 { (page.format_text(Label::BackgroundJobs)) }
        (render_jobs(page, &snapshot.overview.status))
        h3 { (page.format_text(Label::Epochs)) }
        (render_epochs(page, &snapshot.overview.status))
        h3 { (page.format_text(Label::DevicesHeading { count: snapshot.devices.len(), total: snapshot.device_count })) }
        @if snapshot.devices.is_empty() && snapshot.device_count > 0 {
            p { (page.format_text(Label::DevicesOnPhones)) }
        } @else {
            (render_devices(page, snapshot))
        }
    }
}

fn render_coverage(page: PageContext, snapshot: &ServerSnapshot) -> Markup {
    let ServerSnapshot { overview, coverage_cells, stripes_per_cell, .. } = snapshot;
    let classify_margin = |margin| match usize::try_from(margin) {
        Err(_) => Level::Critical,
        Ok(margin) if margin < FAULT_BOUND => Level::Warning,
        Ok(_) => Level::Ok,
    };
    let site_margin = overview.status.archive.readiness.as_ref().map(|report| report.now.margin);
    // No stripe can be rebuilt without the voters and the ensemble.
    let max_margin = site_margin.filter(|margin| coverage_cells.iter().all(|cell| margin < cell)).unwrap_or(i32::MAX);
    let margins = coverage_cells.iter().map(|&margin| margin.min(max_margin));
    html! {
        @if coverage_cells.is_empty() {
            p { (page.format_text(Label::NoSealedHistory)) }
        } @else {
            p { (page.format_text(Label::CoverageLegend { count: *stripes_per_cell })) }
            .coverage { @for margin in margins { span.(classify_margin(margin)) { (margin) } } }
        }
    }
}

fn render_jobs(page: PageContext, status: &ServerStatus) -> Markup {
    let rows = status.archive.jobs.iter().map(|job| {
        let remaining = job.remaining_stripe_count.map_or(page.format_text(Label::Building), |count| count.to_string());
        (None, [page.format_text(Label::JobName { kind: format!("{:?}", job.kind) }), remaining])
    });
    html! {
        @if status.archive.jobs.is_empty() {
            p { (page.format_text(Label::NoJobs)) }
        } @else {
            (page.render_table([Label::Job, Label::StripesLeft], rows))
        }
        @if let Some(cause) = status.archive.last_error.clone() { p { (page.format_text(Detail::LastError { cause })) } }
    }
}

fn render_epochs(page: PageContext, status: &ServerStatus) -> Markup {
    let rows = status.epoch_history.iter().rev().take(MAX_EPOCH_ROWS).map(|start| {
        let epoch = u64::from(start.epoch);
        let is_forced = status.forced_recoveries.iter().any(|recovery| recovery.epoch == epoch);
        let method = page.format_text(if is_forced { Label::ForcedRecovery } else { Label::Election });
        (is_forced.then_some(Level::Warning), [epoch.to_string(), start.restore_point.0.to_string(), method])
    });
    page.render_table([Label::Epoch, Label::RestorePoint, Label::StartedBy], rows)
}

fn render_devices(page: PageContext, ServerSnapshot { overview, devices, .. }: &ServerSnapshot) -> Markup {
    let rows = devices.iter().map(|device| {
        let (level, presence) = describe_presence(&overview.status, device);
        let duties = page.language.join_list(overview.list_duties(device).iter().map(|duty| page.format_text(duty)));
        let (availability, size) =
            (format!("{:.0}%", 100.0 * device.availability), page.language.format_size(device.fragment_bytes));
        (level, [device.name.clone(), page.format_text(presence), duties, availability, size])
    });
    // A server without an epoch has neither statistics nor a manifest.
    if overview.status.prefetch.is_some() {
        let rows = rows.map(|(level, [name, presence, duties, ..])| (level, [name, presence, duties]));
        return page.render_table([Label::Name, Label::Now, Label::Duties], rows);
    }
    page.render_table([Label::Name, Label::Now, Label::Duties, Label::Week, Label::Holds], rows)
}

fn describe_presence(status: &ServerStatus, device: &HolderStatus) -> (Option<Level>, Label) {
    if status.revoked_keys.contains(&device.key) {
        (Some(Level::Critical), Label::Revoked)
    } else if device.is_online {
        let older_release = device.release.clone().filter(|release| *release != status.releases.server);
        (None, older_release.map_or(Label::Online, |release| Label::OnlineWithRelease { release }))
    } else {
        let seconds = device.absent_seconds;
        let absence = match device.absence_bound {
            AbsenceBound::Exact => Label::Away { seconds },
            AbsenceBound::AtLeast => Label::AwayAtLeast { seconds },
            AbsenceBound::AtMost => Label::AwayAtMost { seconds },
        };
        (device.is_lost.then_some(Level::Warning), absence)
    }
}

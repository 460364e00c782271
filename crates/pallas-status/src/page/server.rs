//! The server's page: findings for staff, then details for an engineer.

use maud::{Markup, html};
use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::status::ServerStatus;
use pallas_wire::status::archive::{AbsenceBound, HolderStatus};

use super::{render_figures, render_live_page, render_table};
use crate::finding::{Level, format_bytes, format_count, format_duration};
use crate::server::ServerSnapshot;

const MAX_EPOCH_ROWS: usize = 10;

pub fn render_server_page(snapshot: &ServerSnapshot) -> String {
    let overview = &snapshot.overview;
    let content = html! {
        @for finding in &overview.findings { (finding) }
        h2 { "For the engineer" }
        (render_server_details(snapshot))
        @if (1..snapshot.device_count).contains(&snapshot.devices.len()) { p { a href="/devices" { "Show all devices" } } }
        // A download in the same tab would cancel the reload.
        p { a href="/v1/report" download target="_blank" { "Download a report for headquarters" } }
    };
    render_live_page(&format!("Site {}, server {}", overview.site, overview.name), content)
}

pub(super) fn render_server_details(snapshot: &ServerSnapshot) -> Markup {
    html! {
        (render_figures(&snapshot.overview.list_figures()))
        h3 { "Coverage" }
        (render_coverage(snapshot))
        h3 { "Background jobs" }
        (render_jobs(&snapshot.overview.status))
        h3 { "Epochs" }
        (render_epochs(&snapshot.overview.status))
        h3 { "Devices (" (snapshot.devices.len()) " of " (snapshot.device_count) ")" }
        @if snapshot.devices.is_empty() && snapshot.device_count > 0 {
            p { "The status page on each phone lists them." }
        } @else {
            (render_devices(snapshot))
        }
    }
}

fn render_coverage(ServerSnapshot { overview, coverage_cells, stripes_per_cell, .. }: &ServerSnapshot) -> Markup {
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
            p { "This server knows of no sealed history." }
        } @else {
            p {
                "How many online devices could fail, oldest history first, "
                (format_count(*stripes_per_cell as u64, "stripe")) " per cell. Below 0, a rebuild waits."
            }
            .coverage { @for margin in margins { span.(classify_margin(margin)) { (margin) } } }
        }
    }
}

fn render_jobs(status: &ServerStatus) -> Markup {
    let rows = status.archive.jobs.iter().map(|job| {
        let remaining = job.remaining_stripe_count.map_or("building".to_owned(), |count| count.to_string());
        (None, [format!("{:?}", job.kind), remaining])
    });
    html! {
        @if status.archive.jobs.is_empty() { p { "None." } } @else { (render_table(["Job", "Stripes left"], rows)) }
        @if let Some(error) = &status.archive.last_error { p { "Last error: " (error) } }
    }
}

fn render_epochs(status: &ServerStatus) -> Markup {
    let rows = status.epoch_history.iter().rev().take(MAX_EPOCH_ROWS).map(|start| {
        let epoch = u64::from(start.epoch);
        let is_forced = status.forced_recoveries.iter().any(|recovery| recovery.epoch == epoch);
        let method = if is_forced { "forced recovery" } else { "election" };
        (is_forced.then_some(Level::Warning), [epoch.to_string(), start.restore_point.0.to_string(), method.to_owned()])
    });
    render_table(["Epoch", "Restore point", "Started by"], rows)
}

fn render_devices(ServerSnapshot { overview, devices, .. }: &ServerSnapshot) -> Markup {
    let rows = devices.iter().map(|device| {
        let (level, presence) = describe_presence(&overview.status, device);
        let (duties, availability) =
            (overview.list_duties(device).join(", "), format!("{:.0}%", 100.0 * device.availability));
        (level, [device.name.clone(), presence, duties, availability, format_bytes(device.fragment_bytes)])
    });
    // A server without an epoch has neither statistics nor a manifest.
    if overview.status.prefetch.is_some() {
        let rows = rows.map(|(level, [name, presence, duties, ..])| (level, [name, presence, duties]));
        return render_table(["Name", "Now", "Duties"], rows);
    }
    render_table(["Name", "Now", "Duties", "Week", "Holds"], rows)
}

fn describe_presence(status: &ServerStatus, device: &HolderStatus) -> (Option<Level>, String) {
    if status.revoked_keys.contains(&device.key) {
        (Some(Level::Critical), "revoked".to_owned())
    } else if device.is_online {
        let older_release = device.release.as_ref().filter(|&release| *release != status.releases.server);
        (None, older_release.map_or("online".to_owned(), |release| format!("online, release {release}")))
    } else {
        let bound = match device.absence_bound {
            AbsenceBound::Exact => "",
            AbsenceBound::AtLeast => "at least ",
            AbsenceBound::AtMost => "up to ",
        };
        (device.is_lost.then_some(Level::Warning), format!("away {bound}{}", format_duration(device.absent_seconds)))
    }
}

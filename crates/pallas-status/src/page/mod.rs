//! Self-contained HTML pages. They use no script, and maud escapes every name in them.

mod server;

use maud::{DOCTYPE, Markup, PreEscaped, Render, html};
pub use server::render_server_page;

use crate::finding::{Finding, Level};
use crate::fleet::{COLUMNS, SiteRow};
use crate::server::ServerSnapshot;

/// The HTTP headers of a live page. Reloading the whole page means that a dead node never keeps showing good news.
pub const HEADERS: [(&str, &str); 4] = [
    ("content-type", "text/html; charset=utf-8"),
    ("content-security-policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'"),
    ("cache-control", "no-store"),
    ("refresh", "5"),
];

/// `snapshot` is that of the device's server, if it answered.
pub fn render_device_page(
    title: &str,
    findings: &[Finding],
    figures: &[(&str, String)],
    snapshot: Option<&ServerSnapshot>,
) -> String {
    let content = html! {
        @for finding in findings { (finding) }
        h2 { "For the engineer" }
        h3 { "This device" }
        (render_figures(figures))
        @if let Some(snapshot) = snapshot {
            h3 { "Server " (snapshot.overview.name) }
            (server::render_server_details(snapshot))
        }
    };
    render_live_page(title, content)
}

/// The page of a node that has no status but `finding`.
pub fn render_finding_page(title: &str, finding: &Finding) -> String {
    render_live_page(title, finding.render())
}

/// `time` is shown because the ages in a saved page do not advance.
pub fn render_fleet_page(rows: &[SiteRow], time: &str) -> String {
    render_page(&format!("All sites at {time}"), html! { @for row in rows { (row) } })
}

/// The style sheet alone counts the age and reveals the warning, so both work when the page has stopped reloading.
fn render_live_page(title: &str, content: Markup) -> String {
    let content = html! {
        section.finding.critical.outdated { h2 { "This page is out of date. Reload it." } }
        p.age { "Age of this page: " }
        .live { (content) }
    };
    render_page(title, content)
}

fn render_page(title: &str, content: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                link rel="icon" href="data:,";
                title { (title) }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body { main { h1 { (title) } (content) } }
        }
    };
    page.into_string()
}

fn render_figures(figures: &[(&str, String)]) -> Markup {
    html! { dl { @for (label, value) in figures { dt { (label) } dd { (value) } } } }
}

fn render_table<const N: usize>(
    columns: [&str; N],
    rows: impl IntoIterator<Item = (Option<Level>, [String; N])>,
) -> Markup {
    html! {
        .scrollable { table {
            thead { tr { @for column in columns { th { (column) } } } }
            tbody { @for (level, cells) in rows { tr class=[level] { @for cell in cells { td { (cell) } } } } }
        } }
    }
}

/// The symbol conveys the level to readers who cannot tell the colours apart.
fn render_heading(level: Level, text: &str) -> Markup {
    let symbol = match level {
        Level::Ok => "✓",
        Level::Warning => "!",
        Level::Critical => "✕",
    };
    html! { h2 { span role="img" aria-label=(level) { (symbol) } (text) } }
}

impl Render for SiteRow {
    fn render(&self) -> Markup {
        let cells = COLUMNS.into_iter().zip(self.format_cells());
        let figures = cells.filter(|(column, _)| !matches!(*column, "Site" | "Level" | "Summary"));
        html! {
            section.finding.(self.level) {
                (render_heading(self.level, &self.site))
                p { strong { (self.summary) } " " (self.advice.join(" ")) }
                p.figures { @for (column, cell) in figures { span { (column) ": " (cell) } " " } }
            }
        }
    }
}

impl Render for Finding {
    fn render(&self) -> Markup {
        html! {
            section.finding.(self.level) {
                (render_heading(self.level, &self.headline))
                @if let Some(percent) = self.progress_percent { progress max="100" value=(percent) {} }
                @for detail in &self.details { p { (detail) } }
                @if !self.device_names.is_empty() { ul { @for name in &self.device_names { li { bdi { (name) } } } } }
            }
        }
    }
}

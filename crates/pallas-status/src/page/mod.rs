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
    render_page(title, content)
}

/// `time` is shown because the ages in a saved page do not advance.
pub fn render_fleet_page(rows: &[SiteRow], time: &str) -> String {
    let rows = rows.iter().map(|row| (Some(row.level), row.format_cells()));
    render_page(&format!("All sites at {time}"), render_table(COLUMNS, rows))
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

impl Render for Finding {
    fn render(&self) -> Markup {
        // The symbol conveys the level to readers who cannot tell the colours apart.
        let symbol = match self.level {
            Level::Ok => "✓",
            Level::Warning => "!",
            Level::Critical => "✕",
        };
        html! {
            section.finding.(self.level) {
                h2 { span role="img" aria-label=(self.level) { (symbol) } (self.headline) }
                @if let Some(percent) = self.progress_percent { progress max="100" value=(percent) {} }
                @for detail in &self.details { p { (detail) } }
                @if !self.device_names.is_empty() { ul { @for name in &self.device_names { li { bdi { (name) } } } } }
            }
        }
    }
}

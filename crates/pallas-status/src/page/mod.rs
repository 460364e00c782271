//! Self-contained HTML pages. They use no script, and maud escapes every name in them.

mod card;
mod server;

pub use card::render_staff_card;
use maud::{DOCTYPE, Markup, PreEscaped, Render, html};
use serde::Serialize;
pub use server::render_server_page;

use crate::finding::{Finding, Label, Level};
use crate::fleet::{COLUMNS, SiteRow};
use crate::language::{Catalogues, Language};
use crate::server::ServerSnapshot;

/// The HTTP headers of a live page. Reloading the whole page means that a dead node never keeps showing good news.
pub const HEADERS: [(&str, &str); 4] = [
    ("content-type", "text/html; charset=utf-8"),
    ("content-security-policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'"),
    ("cache-control", "no-store"),
    ("refresh", "5"),
];

/// The HTTP headers of a page that does not reload.
pub const STATIC_HEADERS: [(&str, &str); 3] = [HEADERS[0], HEADERS[1], HEADERS[2]];

/// The language of a page, and those that it links to.
#[derive(Clone, Copy)]
pub struct PageContext<'a> {
    pub language: &'a Language,
    /// Empty for a page without an address, such as one in a web view. Such a page has no links.
    linked_languages: &'a [Language],
}

impl<'a> PageContext<'a> {
    pub fn without_links(language: &'a Language) -> Self {
        Self { language, linked_languages: &[] }
    }

    /// For a page that is served over HTTP, where `?lang=` selects one of `catalogues`.
    pub fn with_links(language: &'a Language, catalogues: &'a Catalogues) -> Self {
        Self { language, linked_languages: catalogues.list_languages() }
    }

    fn format_text(self, text: impl Serialize) -> String {
        self.language.format_text(text)
    }

    fn format_link(self, path: &str) -> String {
        format!("{path}?lang={}", self.language.get_tag())
    }

    /// The style sheet alone counts the age and reveals the warning, so both work when the page has stopped reloading.
    fn render_live_page(self, title: &str, findings: &[Finding], details: Markup) -> String {
        let content = html! {
            section.finding.critical.outdated { h2 { (self.format_text(Label::PageOutdated)) } }
            p.age data-unit=(self.format_text(Label::PageAgeUnit)) { (self.format_text(Label::PageAge)) " " }
            .live {
                @for finding in findings { (self.render_finding(&finding.clone().translate(self.language))) }
                @if !self.linked_languages.is_empty() {
                    p { a href=(self.format_link("/card")) { (self.format_text(Label::StaffCard)) } }
                }
                (details)
            }
        };
        self.render_page(title, content)
    }

    fn render_page(self, title: &str, content: Markup) -> String {
        let note = self.format_text(Label::TranslationNote);
        let page = html! {
            (DOCTYPE)
            html lang=(self.language.get_tag()) dir=(if self.language.is_right_to_left() { "rtl" } else { "ltr" }) {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    link rel="icon" href="data:,";
                    title { (title) }
                    style { (PreEscaped(include_str!("page.css"))) }
                }
                body {
                    nav { @for language in self.linked_languages { (render_language_link(language)) " " } }
                    main { h1 { (title) } (content) }
                    @if !note.is_empty() { footer { (note) } }
                }
            }
        };
        page.into_string()
    }

    /// On a right-to-left page, a negative number or a sentence without a translation keeps its own direction.
    fn isolate_text(self, text: &str) -> Markup {
        html! { @if self.language.is_right_to_left() { bdi { (text) } } @else { (text) } }
    }

    fn render_finding(self, finding: &Finding) -> Markup {
        html! {
            section.finding.(finding.level) {
                (self.render_heading(finding.level, &finding.headline))
                @if let Some(percent) = finding.progress_percent { progress max="100" value=(percent) {} }
                @for detail in &finding.details { p { (self.isolate_text(detail)) } }
                @if !finding.device_names.is_empty() {
                    ul { @for name in &finding.device_names { li { bdi { (name) } } } }
                }
            }
        }
    }

    fn render_figures(self, figures: &[(Label, String)]) -> Markup {
        html! { dl { @for (label, value) in figures { dt { (self.format_text(label)) } dd { (self.isolate_text(value)) } } } }
    }

    fn render_table<const N: usize>(
        self,
        columns: [Label; N],
        rows: impl IntoIterator<Item = (Option<Level>, [String; N])>,
    ) -> Markup {
        html! {
            .scrollable { table {
                thead { tr { @for column in columns { th { (self.format_text(column)) } } } }
                tbody { @for (level, cells) in rows { tr class=[level] { @for cell in cells { td { (cell) } } } } }
            } }
        }
    }

    /// The symbol conveys the level to readers who cannot tell the colours apart.
    fn render_heading(self, level: Level, text: &str) -> Markup {
        let (symbol, label) = match level {
            Level::Ok => ("✓", Label::LevelOk),
            Level::Warning => ("!", Label::LevelWarning),
            Level::Critical => ("✕", Label::LevelCritical),
        };
        html! { h2 { span role="img" aria-label=(self.format_text(label)) { (symbol) } (self.isolate_text(text)) } }
    }
}

/// `snapshot` is that of the device's server, if it answered.
pub fn render_device_page(
    page: PageContext,
    title: Label,
    findings: &[Finding],
    figures: &[(Label, String)],
    snapshot: Option<&ServerSnapshot>,
) -> String {
    let details = html! {
        h2 { (page.format_text(Label::ForEngineer)) }
        h3 { (page.format_text(Label::ThisDevice)) }
        (page.render_figures(figures))
        @if let Some(snapshot) = snapshot {
            h3 { (page.format_text(Label::ServerHeading { name: snapshot.overview.name.clone() })) }
            (server::render_server_details(page, snapshot))
        }
    };
    page.render_live_page(&page.format_text(title), findings, details)
}

/// The page of a node that has no status but `finding`.
pub fn render_finding_page(page: PageContext, title: &str, finding: &Finding) -> String {
    page.render_live_page(title, std::slice::from_ref(finding), html! {})
}

/// `time` is shown because the ages in a saved page do not advance. The page is in English, as the signed reports are.
pub fn render_fleet_page(rows: &[SiteRow], time: &str) -> String {
    let page = PageContext::without_links(Language::get_english());
    page.render_page(&format!("All sites at {time}"), html! { @for row in rows { (row) } })
}

/// A catalogue that does not name its language is listed by its tag.
fn render_language_link(language: &Language) -> Markup {
    let (tag, name) = (language.get_tag(), language.format_text(Label::LanguageName));
    let is_named = tag == "en" || name != Language::get_english().format_text(Label::LanguageName);
    html! { a href={ "?lang=" (tag) } lang=(tag) { (if is_named { &name } else { &tag }) } }
}

impl Render for SiteRow {
    fn render(&self) -> Markup {
        let cells = COLUMNS.into_iter().zip(self.format_cells());
        let figures = cells.filter(|(column, _)| !matches!(*column, "Site" | "Level" | "Summary"));
        html! {
            section.finding.(self.level) {
                (PageContext::without_links(Language::get_english()).render_heading(self.level, &self.site))
                p { strong { (self.summary) } " " (self.advice.join(" ")) }
                p.figures { @for (column, cell) in figures { span { (column) ": " (cell) } " " } }
            }
        }
    }
}

//! The printable sheet of QR invitations.

use anyhow::Context;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use pallas_net::Credential;
use qrcode::{Color, EcLevel, QrCode};
use rayon::prelude::*;

/// The white border that the QR standard requires, in modules.
const QUIET_ZONE: usize = 4;

pub struct Invitation {
    pub credential: Credential,
    pub role: String,
}

pub fn render_sheet(site_name: &str, invitations: &[Invitation]) -> anyhow::Result<String> {
    let cards: Vec<_> = invitations.par_iter().map(render_card).collect::<Result<_, _>>()?;
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Invitations for " (site_name) }
                style { (PreEscaped(include_str!("sheet.css"))) }
            }
            body { @for card in cards { (card) } }
        }
    };
    Ok(page.into_string())
}

fn render_card(Invitation { credential, role }: &Invitation) -> anyhow::Result<Markup> {
    let text = credential.to_text();
    let code = QrCode::with_error_correction_level(&text, EcLevel::M).with_context(|| {
        format!("the invitation of {:?} does not fit in a QR code; list fewer collections", credential.name())
    })?;
    Ok(html! {
        article {
            h2 dir="auto" { (credential.name()) }
            p { "Site " (credential.site().name) @if !role.is_empty() { ", role " (role) } }
            (render_qr_code(&code))
            p { "Scan with this device only, then destroy the card." }
            details { summary { "As text" } code { (text) } }
        }
    })
}

/// Draws each horizontal run of dark modules as one stroke. The library's renderer draws single modules, which makes
/// a sheet several times larger.
fn render_qr_code(code: &QrCode) -> Markup {
    let mut path = String::new();
    for (row_index, row) in code.to_colors().chunks(code.width()).enumerate() {
        path += &format!("M{QUIET_ZONE} {}.5", row_index + QUIET_ZONE);
        for run in row.chunk_by(Color::eq) {
            path += &if run[0] == Color::Dark { format!("h{}", run.len()) } else { format!("m{} 0", run.len()) };
        }
    }
    let size = code.width() + 2 * QUIET_ZONE;
    html! { svg viewBox={ "0 0 " (size) " " (size) } role="img" aria-label="QR code" { path d=(path) {} } }
}

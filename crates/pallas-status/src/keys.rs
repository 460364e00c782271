//! What the state of a site's data keys means.

use pallas_wire::status::ServerStatus;
use pallas_wire::status::keys::KeyStatus;

use crate::finding::{Detail, Finding, Headline, Label};
use crate::language::Language;

pub(crate) fn describe_missing_key(keys: &KeyStatus) -> Option<Finding> {
    let key = keys.missing_key.clone()?;
    Some(Finding::new(Headline::KeyMissing).with_details([Detail::KeyNotGiven { key }, Detail::ReplaceSpareOrKey]))
}

/// Returns what headquarters has to do about the site's keys.
pub fn describe_key_problems(keys: &KeyStatus) -> Vec<Finding> {
    let [revoked, excluded] = [keys.list_revoked_holders(), keys.list_excluded_servers()]
        .map(|names| Vec::from_iter(names.iter().map(ToString::to_string)));
    let mut findings = Vec::new();
    if keys.pending_key.is_some() {
        findings.push(Finding::new(Headline::RekeyDue).with_details([Detail::RekeyAwaitsUpgrade]));
    } else if !revoked.is_empty() {
        findings.push(Finding::new(Headline::RekeyDue).with_details([Detail::RevokedKeyHolders { names: revoked }]));
    }
    if !excluded.is_empty() {
        findings
            .push(Finding::new(Headline::SparesLackKey).with_details([Detail::NotInRekeyOrder { names: excluded }]));
    }
    findings
}

/// Describes the rewrite that follows a rekey, while it lasts.
pub fn describe_rewrite(status: &ServerStatus) -> Option<Finding> {
    let remaining_bytes = status.keys.remaining_bytes.filter(|&bytes| bytes > 0)?;
    let total_bytes = (status.archive.stored_bytes + status.archive.manifest_bytes).max(1);
    let percent = (total_bytes.saturating_sub(remaining_bytes) * 100 / total_bytes).min(99) as u8;
    Some(
        Finding::new(Headline::Rekeying { percent })
            .with_details([Detail::EarlierKeyRemains { bytes: remaining_bytes }]),
    )
}

pub(crate) fn format_current_key(status: &ServerStatus, language: &Language) -> String {
    let key = status.keys.current_key.clone().unwrap_or_else(|| language.format_text(Label::FirstKey));
    if status.keys.is_rewrite_complete { language.format_text(Label::KeyRewritten { key }) } else { key }
}

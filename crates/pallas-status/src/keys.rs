//! What the state of a site's data keys means.

use pallas_wire::status::ServerStatus;
use pallas_wire::status::keys::KeyStatus;

use crate::finding::{Finding, Headline, format_bytes};

pub(crate) fn describe_missing_key(keys: &KeyStatus) -> Option<Finding> {
    let cause =
        format!("No rekey order that it knows gives it key {}, so it cannot serve.", keys.missing_key.as_ref()?);
    let remedy =
        "Use another spare, or give this one a new credential, or a new order with `pallas site rekey --apply`.";
    Some(Finding::new(Headline::KeyMissing).with_details([cause.as_str(), remedy]))
}

/// Returns what headquarters has to do about the site's keys.
pub fn describe_key_problems(keys: &KeyStatus) -> Vec<Finding> {
    let (revoked, excluded, mut findings) = (keys.list_revoked_holders(), keys.list_excluded_servers(), Vec::new());
    if keys.pending_key.is_some() {
        let remedy = "The site has a rekey order, which takes effect after `pallas site upgrade`.";
        findings.push(Finding::new(Headline::RekeyDue).with_details([remedy]));
    } else if !revoked.is_empty() {
        findings.push(Finding::new(Headline::RekeyDue).with_details([format!(
            "These revoked credentials still open new backups: {}. `pallas revoke` with the fleet key replaces the data key.",
            revoked.join(", ")
        )]));
    }
    if !excluded.is_empty() {
        findings.push(Finding::new(Headline::SparesLackKey).with_details([format!(
            "The last rekey order does not list: {}. Give each a new credential, or revoke it.",
            excluded.join(", ")
        )]));
    }
    findings
}

/// Describes the rewrite that follows a rekey, while it lasts.
pub fn describe_rewrite(status: &ServerStatus) -> Option<Finding> {
    let remaining_bytes = status.keys.remaining_bytes.filter(|&bytes| bytes > 0)?;
    let total_bytes = (status.archive.stored_bytes + status.archive.manifest_bytes).max(1);
    let percent = (total_bytes.saturating_sub(remaining_bytes) * 100 / total_bytes).min(99) as u8;
    let finding = Finding::new(Headline::Rekeying).with_figure(&format!("{percent}%"));
    let details = format!("{} still have an earlier key.", format_bytes(remaining_bytes));
    Some(Finding { progress_percent: Some(percent), ..finding }.with_details([details]))
}

pub(crate) fn format_current_key(status: &ServerStatus) -> String {
    let key = status.keys.current_key.as_deref().unwrap_or("the first");
    if status.keys.is_rewrite_complete { format!("{key}; all history is rewritten") } else { key.to_owned() }
}

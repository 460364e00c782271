//! Checks the downloads of attachments. An attachment counts as deleted while its record is deleted.

use super::frontier::Frontier;
use super::log::Log;
use super::versions::{Version, Versions};
use crate::checker::history::History;
use crate::checker::model::Content;
use crate::checker::verdict::Observations;
use crate::checker::{Check, Event};

pub fn check_downloads(
    history: &History,
    log: &Log<'_>,
    versions: &Versions<'_>,
    mut frontier: Frontier,
    observations: &mut Observations,
) {
    let mut downloads = Vec::new();
    for (time, event) in &history.events {
        if let Event::Download(download) = event {
            downloads.push((*time, download));
        }
    }
    downloads.sort_by_key(|(_, download)| download.sent_us);
    for (received, download) in downloads {
        let min_position = frontier.advance_to(received.with_us(download.sent_us));
        let candidates = versions.list_candidates(&download.key, min_position, received);
        let is_correct =
            candidates.iter().any(|version| download.downloaded == download.uploaded.filter(|_| !is_deleted(version)));
        observations.add(Check::DownloadedAttachment, log.limit_judgement(is_correct, received), || {
            let state = if is_deleted(&candidates[0]) { "deleted" } else { "not deleted" };
            format!("{download:?} is wrong for a record that is {state} at position {min_position}")
        });
    }
}

/// A record that was never written is absent, but not deleted.
fn is_deleted(version: &Version) -> bool {
    version.state.content == Content::Absent && version.state.version.is_some()
}

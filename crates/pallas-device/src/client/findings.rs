//! The status in plain words, and the page that shows it to staff.

use pallas_status::finding::{Detail, Finding, Headline, Label};
use pallas_status::language::Language;
use pallas_status::page::{PageContext, render_device_page};
use pallas_status::server::ServerSnapshot;
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION};
use pallas_wire::status::ServerState;

use super::Device;
use crate::{ConnectionState, Status, WriteFilter};

impl Device {
    /// Asks the servers for their status. The first finding says whether work is being saved.
    /// [`Finding::translate`] gives one in another language than English.
    pub async fn list_findings(&self) -> Vec<Finding> {
        let (_, findings, _) = query_findings(self).await;
        findings
    }

    /// Returns the findings as an HTML page in English, which shows no record and needs no other file.
    pub async fn render_status_page(&self) -> String {
        self.render_translated_status_page(PageContext::without_links(Language::get_english())).await
    }

    /// Like [`Self::render_status_page`], in the language of `page`.
    pub async fn render_translated_status_page(&self, page: PageContext<'_>) -> String {
        let (status, findings, snapshot) = query_findings(self).await;
        let title = Label::DeviceTitle { site: status.site.to_string(), name: status.device.to_string() };
        render_device_page(page, title, &findings, &list_figures(&status, page.language), snapshot.as_ref())
    }
}

/// Queries the servers, because an idle device's own status outlives its server until the connection times out.
async fn query_findings(device: &Device) -> (Status, Vec<Finding>, Option<ServerSnapshot>) {
    let answers = device.query_server_statuses().await;
    let status = device.get_status();
    let snapshot = select_snapshot(&answers, status.epoch).filter(|_| !status.is_revoked);
    let site_findings = match &snapshot {
        // A server may be serving others before this device has a session with it.
        Some(ServerSnapshot { overview, .. }) if status.has_quorum || overview.status.state != ServerState::Serving => {
            overview.list_coded_findings()
        }
        None if status.has_quorum && answers.is_empty() => {
            vec![Finding::describe_outage(Detail::ServerSilent)]
        }
        None if !answers.is_empty() => {
            vec![Finding::describe_outage(Detail::ServerSilentSpareOn)]
        }
        _ => vec![describe_site(&status)],
    };
    let waiting_write = if status.is_waiting_for_space { describe_oldest_pending_write(device).await } else { None };
    let findings = add_device_findings(&status, waiting_write, site_findings);
    (status, findings, snapshot)
}

/// Selects the server that is in charge or trying to be. One of an epoch before `min_epoch` never counts (rule R4).
fn select_snapshot(answers: &[Vec<u8>], min_epoch: u64) -> Option<ServerSnapshot> {
    let is_active = |snapshot: &ServerSnapshot| snapshot.overview.status.state != ServerState::Standby;
    answers
        .iter()
        .filter_map(|answer| serde_json::from_slice::<ServerSnapshot>(answer).ok())
        // Devices tell a revoked server no epoch.
        .filter(|snapshot| {
            let status = &snapshot.overview.status;
            status.fault.is_some() || is_active(snapshot) && status.epoch >= min_epoch
        })
        .max_by_key(|snapshot| {
            let status = &snapshot.overview.status;
            (
                status.fault.is_none(),
                status.epoch,
                matches!(status.state, ServerState::Serving | ServerState::Restoring),
            )
        })
}

/// Describes the site from the last notice that the device received.
fn describe_site(status: &Status) -> Finding {
    match (status.state, status.restore) {
        (_, Some(restore)) => {
            let remaining_seconds = restore.remaining_seconds.map(u64::from);
            Finding::describe_rebuild(restore.verified_bytes, restore.total_bytes, remaining_seconds)
        }
        _ if status.has_quorum => Finding::new(Headline::Saving),
        (ConnectionState::Online, _) => Finding::describe_outage(Detail::TooFewDevices),
        _ => Finding::describe_outage(Detail::NoServerFound)
            .with_details(status.network.error.clone().map(|cause| Detail::LastError { cause })),
    }
}

async fn describe_oldest_pending_write(device: &Device) -> Option<Detail> {
    let changes = device.list_writes(WriteFilter::Pending, None, 1).await.ok()?.items.pop()?.write.changes;
    let internal =
        changes.iter().filter(|change| matches!(&*change.key.collection, ATTACHMENT_COLLECTION | CHUNK_COLLECTION));
    let mut attachments = internal.filter_map(|change| serde_json::from_slice::<Attachment>(&change.value).ok());
    Some(match attachments.next() {
        Some(Attachment { key, .. }) => Detail::AttachmentExceedsSpace {
            name: key.name.to_string(),
            record: format!("{}/{}", key.collection, key.id),
        },
        None => {
            let key = &changes.first()?.key;
            Detail::ChangeExceedsSpace { record: format!("{}/{}", key.collection, key.id) }
        }
    })
}

/// The first of `findings` says whether work is being saved. A fault of the device replaces it.
fn add_device_findings(status: &Status, waiting_write: Option<Detail>, mut findings: Vec<Finding>) -> Vec<Finding> {
    if let Some(first) = findings.first_mut() {
        if let Some(error) = &status.storage.error {
            *first = Finding::new(Headline::DeviceStorageFailed)
                .with_details([Detail::Cause { cause: error.clone() }, Detail::FreeDeviceSpace]);
        } else if status.is_outbox_full {
            *first = Finding::new(Headline::DeviceStorageFailed)
                .with_details([Detail::NoRoomForLastChange, Detail::UseOtherDevice]);
        } else if status.is_revoked {
            *first =
                Finding::new(Headline::DeviceBlocked).with_details([Detail::DeviceRevoked, Detail::AskForInvitation]);
        } else if status.is_upload_stalled && *first == Finding::new(Headline::Saving) {
            *first = waiting_write.map_or(Finding::new(Headline::DeviceStalled), |write| {
                Finding::new(Headline::WaitingForSpace).with_details([write, Detail::LaterWorkFollows])
            });
        }
        if status.background_uploads > 0 {
            first.add_detail(Detail::StillUploading { count: status.background_uploads });
        }
        if status.pending_writes > 0 {
            first.add_detail(Detail::WaitingOnDevice { count: status.pending_writes });
        }
        if !status.has_quorum {
            let uncopied_uploads = status.background_uploads.saturating_sub(status.relay.copied_uploads);
            match status.pending_writes.saturating_sub(status.relay.copied_writes).max(uncopied_uploads) {
                0 if status.pending_writes == 0 => {}
                0 => first.add_detail(Detail::AllCopied),
                count => first.add_detail(Detail::OnlyOnDevice { count }),
            }
            if status.relay.carried_writes > 0 {
                first.add_detail(Detail::CarriedForOthers { count: status.relay.carried_writes });
            }
        }
    }
    if status.is_last_write_too_large {
        findings.push(Finding::new(Headline::ChangeTooLarge).with_details([Detail::StoresSmallerChanges]));
    }
    let unreadable_count = status.unreadable_writes + u64::from(status.storage.has_interrupted_write);
    if unreadable_count > 0 {
        let finding = Finding::new(Headline::UnreadableWrites { count: unreadable_count });
        findings.push(finding.with_details([Detail::CheckLatestEntries]));
    }
    findings
}

/// Returns the labelled figures that an engineer looks at first.
pub fn list_figures(status: &Status, language: &Language) -> Vec<(Label, String)> {
    let storage = &status.storage;
    let used_storage = Label::SizeOfTotal { bytes: storage.used_bytes, total_bytes: storage.cap_bytes };
    vec![
        (Label::State, language.format_text(Label::from_state(status.state))),
        (Label::Epoch, status.epoch.to_string()),
        (Label::PendingWrites, status.pending_writes.to_string()),
        (Label::OutboxWrites, status.outbox_writes.to_string()),
        (Label::IsVoter, language.format_text(if status.is_voter { Label::Yes } else { Label::No })),
        (Label::StorageUsed, language.format_text(used_storage)),
        (Label::Fragments, language.format_size(storage.fragment_bytes)),
    ]
}

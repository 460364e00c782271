//! The status in plain words, and the page that shows it to staff.

use pallas_status::finding::{Finding, Headline, format_bytes, format_count};
use pallas_status::page::render_device_page;
use pallas_status::server::ServerSnapshot;
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION};
use pallas_wire::status::ServerState;

use super::Device;
use crate::{ConnectionState, Status, WriteFilter};

impl Device {
    /// Asks the servers for their status. The first finding says whether work is being saved.
    pub async fn list_findings(&self) -> Vec<Finding> {
        let (_, findings, _) = query_findings(self).await;
        findings
    }

    /// Returns the findings as an HTML page, which shows no record and needs no other file.
    pub async fn render_status_page(&self) -> String {
        let (status, findings, snapshot) = query_findings(self).await;
        let title = format!("Site {}, device {}", status.site, status.device);
        render_device_page(&title, &findings, &list_figures(&status), snapshot.as_ref())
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
            overview.findings.clone()
        }
        None if status.has_quorum && answers.is_empty() => {
            vec![Finding::describe_outage("The server does not answer.")]
        }
        None if !answers.is_empty() => {
            vec![Finding::describe_outage(
                "The server does not answer. A spare is on, and takes over if it has stopped.",
            )]
        }
        _ => vec![describe_site(&status)],
    };
    let waiting_write = if status.is_waiting_for_space { name_oldest_pending_write(device).await } else { None };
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
        (ConnectionState::Online, _) => Finding::describe_outage("Too few devices are connected to the server."),
        _ => Finding::describe_outage(
            "This device finds no server. Check its Wi-Fi. If other devices say the same, switch on the spare.",
        )
        .with_details(status.network.error.iter().map(|error| format!("Last error: {error}."))),
    }
}

async fn name_oldest_pending_write(device: &Device) -> Option<String> {
    let changes = device.list_writes(WriteFilter::Pending, None, 1).await.ok()?.items.pop()?.write.changes;
    let internal =
        changes.iter().filter(|change| matches!(&*change.key.collection, ATTACHMENT_COLLECTION | CHUNK_COLLECTION));
    let mut attachments = internal.filter_map(|change| serde_json::from_slice::<Attachment>(&change.value).ok());
    Some(match attachments.next() {
        Some(Attachment { key, .. }) => format!("The attachment {:?} of {}/{}", key.name, key.collection, key.id),
        None => changes.first().map(|change| format!("The change to {}/{}", change.key.collection, change.key.id))?,
    })
}

/// The first of `findings` says whether work is being saved. A fault of the device replaces it.
fn add_device_findings(status: &Status, waiting_write: Option<String>, mut findings: Vec<Finding>) -> Vec<Finding> {
    if let Some(first) = findings.first_mut() {
        if let Some(error) = &status.storage.error {
            *first = Finding::new(Headline::DeviceStorageFailed)
                .with_details([&format!("Cause: {error}."), "Free some space on it, or use another device."]);
        } else if status.is_outbox_full {
            *first = Finding::new(Headline::DeviceStorageFailed).with_details([
                "It had no room for the last change.",
                "Use another device for now. This one has room again once its work is saved.",
            ]);
        } else if status.is_revoked {
            *first = Finding::new(Headline::DeviceBlocked).with_details([
                "It is revoked, or its invitation is void.",
                "Ask for a new invitation. The device keeps its unsent work.",
            ]);
        } else if status.is_upload_stalled && *first == Finding::new(Headline::Saving) {
            *first = waiting_write.map_or(Finding::new(Headline::DeviceStalled), |name| {
                Finding::new(Headline::WaitingForSpace).with_details([
                    format!("{name} is too large for the space that the site's devices have left."),
                    "This device keeps it, and saves its later work after it.".into(),
                ])
            });
        }
        if status.background_uploads > 0 {
            first.details.push(format!("Still uploading: {}.", format_count(status.background_uploads, "attachment")));
        }
        if status.pending_writes > 0 {
            first.details.push(format!("Waiting on this device: {}.", format_count(status.pending_writes, "change")));
        }
    }
    if status.is_last_write_too_large {
        let detail = "The device did not store the last change. It still stores smaller ones.";
        findings.push(Finding::new(Headline::ChangeTooLarge).with_details([detail]));
    }
    let unreadable_count = status.unreadable_writes + u64::from(status.storage.has_interrupted_write);
    if unreadable_count > 0 {
        let finding = Finding::new(Headline::UnreadableWrites).with_details(["Check its latest entries."]);
        findings.push(finding.with_figure(&format_count(unreadable_count, "stored change")));
    }
    findings
}

/// Returns the labelled figures that an engineer looks at first.
pub fn list_figures(status: &Status) -> Vec<(&'static str, String)> {
    let storage = &status.storage;
    vec![
        ("State", format!("{:?}", status.state).to_lowercase()),
        ("Epoch", status.epoch.to_string()),
        ("Pending writes", status.pending_writes.to_string()),
        ("Outbox writes", status.outbox_writes.to_string()),
        ("Voter", if status.is_voter { "yes" } else { "no" }.to_owned()),
        ("Storage used", format!("{} of {}", format_bytes(storage.used_bytes), format_bytes(storage.cap_bytes))),
        ("Fragments", format_bytes(storage.fragment_bytes)),
    ]
}

//! What a server shows to a client that has no credential. Device names and presence reveal who is on site.

use pallas_wire::status::ServerStatus;
use pallas_wire::status::archive::{Advice, DrillOutcome};

pub(crate) const REDACTED_NAME: &str = "(hidden)";

/// Replaces every device name in `status`, and keeps the counts.
pub fn redact_status(status: &mut ServerStatus) {
    for members in [&mut status.voters, &mut status.ensemble] {
        members.sort_by_key(|member| member.is_online);
        members.iter_mut().for_each(|member| member.name = REDACTED_NAME.into());
    }
    status.needed_devices.iter_mut().for_each(|needed| redact_names(&mut needed.names));
    redact_names(&mut status.foreign_devices);
    redact_names(&mut status.releases.refused_devices);
    for recovery in &mut status.forced_recoveries {
        redact_names(&mut recovery.excluded_devices);
        redact_names(&mut recovery.salvage_devices);
    }
    status.branches.iter_mut().for_each(|branch| redact_names(&mut branch.needed_devices));
    let prefetch = status.prefetch.iter_mut().flat_map(|prefetch| &mut prefetch.progress);
    prefetch.chain(&mut status.archive.restore).for_each(|restore| redact_names(&mut restore.needed_devices));
    status.archive.deferred_attachments.iter_mut().for_each(|deferred| redact_names(&mut deferred.needed_devices));
    if let Some(report) = &mut status.archive.readiness {
        redact_names(&mut report.now.needed_devices);
        report.emptiest_hour.iter_mut().for_each(|hour| redact_names(&mut hour.coverage.needed_devices));
        for advice in &mut report.advice {
            if let Advice::BringDevices { names } = advice {
                *advice = Advice::ConnectDevices { count: names.len() };
            }
        }
    }
    if let Some(drill) = &mut status.archive.last_drill {
        redact_names(&mut drill.faulty_devices);
        if let DrillOutcome::Blocked { needed_devices, .. } = &mut drill.outcome {
            redact_names(needed_devices);
        }
    }
}

fn redact_names<Name: From<&'static str>>(names: &mut [Name]) {
    names.fill_with(|| REDACTED_NAME.into());
}

//! The server's metrics, in the OpenMetrics text format that Prometheus reads.

use pallas_net::NetworkStatistics;
use pallas_wire::status::archive::{ArchiveStatus, DrillOutcome};
use pallas_wire::status::{MemberStatus, ServerState, ServerStatus};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A metric whose value is unknown is omitted, so that it triggers no alert.
pub fn encode_metrics(status: &ServerStatus, network: &NetworkStatistics) -> String {
    let mut registry = Registry::with_prefix("pallas");
    register_server_metrics(&mut registry, status);
    register_archive_metrics(&mut registry, &status.archive);
    register_network_metrics(&mut registry, network);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}

fn register_gauge(registry: &mut Registry, name: &str, help: &str, value: impl TryInto<i64>) {
    registry.register(name, help, ConstGauge::new(value.try_into().unwrap_or(i64::MAX)));
}

fn register_server_metrics(registry: &mut Registry, status: &ServerStatus) {
    use ServerState::{Bootstrapping, Electing, Restoring, Serving, Standby};
    let states = Family::<Vec<(&str, String)>, Gauge>::default();
    for state in [Bootstrapping, Electing, Restoring, Serving, Standby] {
        states.get_or_create(&vec![("state", format!("{state:?}").to_lowercase())]).set((state == status.state).into());
    }
    registry.register("state", "1 for the server's current state", states);
    register_gauge(registry, "fault", "1 if the server is unfit to serve", status.fault.is_some());
    register_gauge(registry, "epoch", "Highest certified epoch", status.epoch);
    register_gauge(registry, "saved_position", "Position of the last saved write", status.saved_position.0);
    register_gauge(registry, "sealed_position", "Position of the last sealed write", status.sealed_position.0);
    let backlog_write_count = status.backlog.map_or(0, |backlog| backlog.write_count);
    register_gauge(registry, "backlog_writes", "Known writes that are still on their way", backlog_write_count);
    register_gauge(registry, "connected_devices", "Devices with a connection", status.connected_device_count);
    register_gauge(registry, "revoked_keys", "Keys in the revocation list", status.revoked_keys.len());
    let count_online = |members: &[MemberStatus]| members.iter().filter(|member| member.is_online).count();
    register_gauge(registry, "voters", "Members of the voter set", status.voters.len());
    register_gauge(registry, "voters_online", "Voters that are online", count_online(&status.voters));
    register_gauge(registry, "ensemble_members", "Members of the ensemble", status.ensemble.len());
    register_gauge(registry, "ensemble_members_online", "Members that are online", count_online(&status.ensemble));
}

fn register_archive_metrics(registry: &mut Registry, archive: &ArchiveStatus) {
    register_gauge(registry, "stored_bytes", "Size of the sealed history before erasure coding", archive.stored_bytes);
    register_gauge(registry, "segments", "Segments in the manifest", archive.segment_count);
    register_gauge(registry, "stripes", "Stripes in the manifest", archive.stripe_count);
    register_gauge(registry, "background_jobs", "Running background jobs", archive.jobs.len());
    let remote_bytes = archive.deferred_attachments.as_ref().map_or(0, |deferred| deferred.remaining_bytes);
    register_gauge(
        registry,
        "remote_bytes",
        "Size of the attachments and records that only the devices have",
        remote_bytes,
    );
    if let Some(restore) = &archive.restore {
        let registry = registry.sub_registry_with_prefix("restore");
        register_gauge(registry, "size_bytes", "Bytes that the restore must verify", restore.total_bytes);
        register_gauge(registry, "verified_bytes", "Bytes that the restore has verified", restore.verified_bytes);
        register_gauge(registry, "blocked_stripes", "Stripes that wait for a device", restore.blocked_stripe_count);
    }
    if let Some(readiness) = &archive.readiness {
        register_gauge(registry, "capacity_bytes", "Space for fragments on all devices", readiness.capacity_bytes);
        let registry = registry.sub_registry_with_prefix("rebuild");
        register_gauge(registry, "expected_seconds", "Expected duration", readiness.expected_rebuild_seconds);
        register_gauge(registry, "margin_devices", "Devices that may fail; negative if blocked", readiness.now.margin);
        if let Some(hour) = &readiness.emptiest_hour {
            let help = "The margin at the emptiest hour of the past week";
            register_gauge(registry, "emptiest_hour_margin_devices", help, hour.coverage.margin);
        }
    }
    if let Some(drill) = &archive.last_drill {
        register_gauge(registry, "drill_passed", "1 if the last drill passed", drill.outcome == DrillOutcome::Passed);
    }
}

fn register_network_metrics(registry: &mut Registry, network: &NetworkStatistics) {
    let counters = [
        ("connections", "Established connections", network.established_connections),
        ("refused_handshakes", "Handshakes with a wrong credential or version", network.refused_handshakes),
        ("rate_limited_handshakes", "Handshakes over the rate limit", network.rate_limited_handshakes),
        ("sent_message_bytes", "Bytes of messages to devices", network.sent_message_bytes),
        ("received_message_bytes", "Bytes of messages from devices", network.received_message_bytes),
    ];
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn example_alerts_and_the_manual_name_only_exported_metrics() {
        let coverage = json!({"device_count": 0, "margin": 0, "blocked_stripe_count": 0, "needed_devices": []});
        let readiness = json!({
            "verdict": "ready", "now": coverage, "emptiest_hour": {"seconds_ago": 0, "coverage": coverage},
            "expected_rebuild_seconds": 0, "stable_device_count": 0, "stored_bytes": 0, "capacity_bytes": 0,
            "expansion": 0, "advice": [],
        });
        let drill = json!({"outcome": "passed", "sealed_position": 0, "verified_bytes": 0, "duration_ms": 0, "faulty_devices": []});
        let archive = ArchiveStatus {
            restore: Some(Default::default()),
            readiness: serde_json::from_value(readiness).unwrap(),
            last_drill: serde_json::from_value(drill).unwrap(),
            ..ArchiveStatus::default()
        };
        let metrics =
            encode_metrics(&ServerStatus { archive, ..ServerStatus::default() }, &NetworkStatistics::default());

        for text in [include_str!("../../../packaging/alerts.yml"), include_str!("../../../docs/operations.md")] {
            let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
            for name in words.filter(|word| word.starts_with("pallas_") && *word != "pallas_net") {
                assert!(metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "{name}");
            }
        }
    }
}

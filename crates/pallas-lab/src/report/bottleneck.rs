//! Decides whether the machines, rather than the system under test, limited a run.

use serde::Serialize;

use crate::site::HostUsage;
use crate::statistics::Percentiles;

const MAX_SATURATED_SHARE: f64 = 0.05;
const MAX_MEMORY_UTILIZATION: f64 = 0.95;
/// Half of the smallest round-trip time of the reference link.
const MAX_LINK_LATENESS_MS: f64 = 5.0;
const MAX_LOAD_LAG_MS: f64 = 20.0;

#[derive(Debug, Serialize)]
pub struct HostReport {
    pub is_bottleneck: bool,
    pub bottleneck_reasons: Vec<String>,
    /// How late the emulator delivered packets.
    link_lateness_ms: Percentiles,
    /// How late the load generator issued requests.
    load_lag_ms: Percentiles,
    machines: Vec<HostUsage>,
}

impl HostReport {
    pub fn new(
        machines: Vec<HostUsage>,
        link_lateness_ms: Percentiles,
        load_lag_ms: Percentiles,
        socket_drop_count: u64,
    ) -> Self {
        let mut reasons = Vec::new();
        if socket_drop_count > 0 {
            reasons.push(format!(
                "the link emulator's sockets dropped {socket_drop_count} datagrams; raise net.core.rmem_max"
            ));
        }
        if let Some(lateness) = link_lateness_ms.p99.filter(|lateness| *lateness > MAX_LINK_LATENESS_MS) {
            reasons.push(format!("the link emulator delivered 1% of the packets over {lateness:.0} ms late"));
        }
        if let Some(lag) = load_lag_ms.p99.filter(|lag| *lag > MAX_LOAD_LAG_MS) {
            reasons.push(format!("the load generator issued 1% of the requests over {lag:.0} ms late"));
        }
        for (index, usage) in machines.iter().enumerate() {
            let (saturated, sampled) = (usage.saturated_sample_count, usage.cpu_sample_count);
            if saturated as f64 > MAX_SATURATED_SHARE * sampled as f64 {
                reasons.push(format!("all cores of machine {index} were busy in {saturated} of {sampled} seconds"));
            }
            if usage.peak_used_memory_bytes as f64 > MAX_MEMORY_UTILIZATION * usage.total_memory_bytes as f64 {
                reasons.push(format!("machine {index} was short of memory"));
            }
        }
        Self {
            is_bottleneck: !reasons.is_empty(),
            bottleneck_reasons: reasons,
            link_lateness_ms,
            load_lag_ms,
            machines,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::host::HostLoad;
    use crate::statistics::Histogram;

    fn is_bottleneck(preload_utilization: f64, live_utilization: f64, lateness_ms: u64) -> bool {
        let mut usage = HostUsage::default();
        for (cpu_utilization, is_live) in [(preload_utilization, false), (live_utilization, true)] {
            usage.add_sample(
                HostLoad { cpu_utilization, core_count: 8, used_memory_bytes: 1, total_memory_bytes: 2 },
                is_live,
            );
        }
        let mut lateness = Histogram::default();
        lateness.record_duration(Duration::from_millis(lateness_ms));
        HostReport::new(vec![usage], lateness.compute_percentiles(), Histogram::default().compute_percentiles(), 0)
            .is_bottleneck
    }

    #[test]
    fn only_saturation_or_lateness_in_the_live_phase_is_a_bottleneck() {
        assert!(!is_bottleneck(1.0, 0.5, 1));
        assert!(is_bottleneck(0.5, 1.0, 1));
        assert!(is_bottleneck(0.5, 0.5, 30));
    }
}

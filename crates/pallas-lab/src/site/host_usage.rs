//! The resource use of the machines that run a site.

use serde::Serialize;

use crate::host::HostLoad;

const SATURATED_CPU_UTILIZATION: f64 = 0.95;

/// The resource use of one machine, by all its processes. Samples are one second apart.
#[derive(Clone, Debug, Default, Serialize)]
pub struct HostUsage {
    /// How often the shard was started again during the run.
    pub restart_count: u64,
    pub core_count: usize,
    pub total_memory_bytes: u64,
    /// The only figure that covers the preload too.
    pub peak_used_memory_bytes: u64,
    pub mean_cpu_utilization: f64,
    pub cpu_sample_count: u64,
    pub saturated_sample_count: u64,
}

impl HostUsage {
    pub fn add_sample(&mut self, load: HostLoad, is_live: bool) {
        (self.core_count, self.total_memory_bytes) = (load.core_count, load.total_memory_bytes);
        self.peak_used_memory_bytes = self.peak_used_memory_bytes.max(load.used_memory_bytes);
        if is_live {
            self.cpu_sample_count += 1;
            self.mean_cpu_utilization +=
                (load.cpu_utilization - self.mean_cpu_utilization) / self.cpu_sample_count as f64;
            self.saturated_sample_count += u64::from(load.cpu_utilization >= SATURATED_CPU_UTILIZATION);
        }
    }
}

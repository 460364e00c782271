//! Reads the resource use of the machine and of its processes from `/proc`. Without `/proc`, there are no samples.

use std::fs;
use std::time::Instant;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HostLoad {
    /// The busy share of all cores since the previous sample.
    pub cpu_utilization: f64,
    pub core_count: usize,
    pub used_memory_bytes: u64,
    pub total_memory_bytes: u64,
}

#[derive(Debug, Default)]
pub struct LoadSampler {
    idle_ticks: u64,
    total_ticks: u64,
}

impl LoadSampler {
    pub fn sample_load(&mut self) -> Option<HostLoad> {
        let statistics = fs::read_to_string("/proc/stat").ok()?;
        // The fields are user, nice, system, idle, iowait, irq, softirq and steal.
        let ticks: Vec<u64> = statistics.split_whitespace().skip(1).take(8).flat_map(str::parse).collect();
        let current = Self { idle_ticks: ticks.get(3..5)?.iter().sum(), total_ticks: ticks.iter().sum() };
        let previous = std::mem::replace(self, current);
        let idle_share = self.idle_ticks.saturating_sub(previous.idle_ticks) as f64
            / self.total_ticks.saturating_sub(previous.total_ticks).max(1) as f64;

        let memory = fs::read_to_string("/proc/meminfo").ok()?;
        let total_memory_bytes = find_size_field(&memory, "MemTotal:")?;
        Some(HostLoad {
            cpu_utilization: 1.0 - idle_share,
            core_count: std::thread::available_parallelism().ok()?.get(),
            used_memory_bytes: total_memory_bytes - find_size_field(&memory, "MemAvailable:")?,
            total_memory_bytes,
        })
    }
}

pub struct ProcessMemory {
    pub peak_resident_bytes: u64,
    /// Resident memory that no file backs, which the kernel could not reclaim under a limit.
    pub anonymous_bytes: u64,
}

pub fn read_process_memory(process_id: u32) -> Option<ProcessMemory> {
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    Some(ProcessMemory {
        peak_resident_bytes: find_size_field(&status, "VmHWM:")?,
        anonymous_bytes: find_size_field(&status, "RssAnon:")?,
    })
}

/// The use of time by one process since its start.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ProcessTimes {
    pub elapsed_ms: u64,
    pub cpu_ms: u64,
    /// An estimate from samples: the time in which a thread was in uninterruptible sleep, as for disk I/O.
    pub disk_ms: u64,
}

impl ProcessTimes {
    /// Adds the time since the previous sample of the process that was started at `start`.
    pub fn add_sample(&mut self, process_id: u32, start: Instant) {
        let elapsed_ms = start.elapsed().as_millis() as u64;
        if has_blocked_thread(process_id) {
            self.disk_ms += elapsed_ms - self.elapsed_ms;
        }
        (self.elapsed_ms, self.cpu_ms) = (elapsed_ms, read_process_cpu_ms(process_id).unwrap_or(self.cpu_ms));
    }

    /// Adds the time between two samples. It is zero if a new process has started in between.
    pub fn add_interval(&mut self, start: Self, end: Self) {
        if end.elapsed_ms > start.elapsed_ms {
            self.elapsed_ms += end.elapsed_ms - start.elapsed_ms;
            self.cpu_ms += end.cpu_ms.saturating_sub(start.cpu_ms);
            self.disk_ms += end.disk_ms.saturating_sub(start.disk_ms);
        }
    }
}

fn has_blocked_thread(process_id: u32) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{process_id}/task")).into_iter().flatten().flatten();
    threads.any(|thread| {
        let statistics = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
        statistics.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with('D'))
    })
}

/// Returns the user and system time of all threads of a process, ended ones included.
fn read_process_cpu_ms(process_id: u32) -> Option<u64> {
    /// Linux reports times in units of 1/100 s on all common architectures.
    const MILLISECONDS_PER_TICK: u64 = 10;
    let statistics = fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    // `utime` and `stime` are the 12th and 13th field after the parenthesized name.
    let ticks =
        statistics.rsplit_once(')')?.1.split_whitespace().skip(11).take(2).map(|field| field.parse::<u64>().ok());
    Some(ticks.sum::<Option<u64>>()? * MILLISECONDS_PER_TICK)
}

/// Returns the bytes of a line such as `MemTotal: 1024 kB`.
fn find_size_field(text: &str, label: &str) -> Option<u64> {
    let value = text.lines().find_map(|line| line.strip_prefix(label))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}

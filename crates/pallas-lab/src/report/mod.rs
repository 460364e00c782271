//! `report.json`. README.md describes its fields.

mod bottleneck;
mod device_costs;
mod fleet;
mod plot;
mod subscription_loads;
mod summary;
mod time_breakdown;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::checker::Verdict;
use crate::link::LinkCounters;
use crate::load::{AppLatencies, Load, PhaseReport};
use crate::site::{EpochStart, LinkSample, Site};
use crate::statistics::{LoadCounters, Percentiles};
use bottleneck::HostReport;
pub use device_costs::DeviceCounters;
use device_costs::RoleCosts;
pub use fleet::FleetReport;
pub use plot::PLOT_FILE;
use subscription_loads::SubscriptionLoadReport;
pub use subscription_loads::SubscriptionLoads;
pub use time_breakdown::{DeviceRecord, LinkCapacity, ProfileSample, RebuildProfile, TimeBreakdown};

pub const REPORT_FILE: &str = "report.json";
pub const TIMES_FILE: &str = "times.md";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize)]
pub struct SiteReport {
    version: u32,
    site: String,
    seed: u64,
    #[serde(flatten)]
    pub verdict: Verdict,
    warnings: Vec<String>,
    #[serde(flatten)]
    pub measurements: Measurements,
}

#[derive(Serialize)]
pub struct Measurements {
    pub rebuilds: Vec<RebuildReport>,
    time_to_saved_ms: Percentiles,
    read_ms: Percentiles,
    #[serde(flatten)]
    app: AppLatencies,
    pub subscription_loads: Vec<SubscriptionLoadReport>,
    pub time_breakdowns: Vec<TimeBreakdown>,
    pub preloaded_writes: u64,
    preload_s: f64,
    live_s: f64,
    pub requests: LoadCounters,
    max_device_storage_bytes: u64,
    max_device_upload_bytes: u64,
    host: HostReport,
    epochs: Vec<EpochStart>,
    archive: Option<serde_json::Value>,
    preload_archive: Option<serde_json::Value>,
    groups: Vec<GroupReport>,
    pub device_costs: Vec<RoleCosts>,
    phases: Vec<PhaseReport>,
    link: LinkCounters,
    link_use: Vec<LinkSample>,
}

pub struct PreloadReport {
    pub write_count: u64,
    pub duration: Duration,
    pub archive: Option<serde_json::Value>,
}

#[derive(Serialize)]
struct GroupReport {
    group: String,
    storage_cap_bytes: Option<u64>,
    storage_bytes: Spread,
    upload_bytes: Spread,
    upload_packets: Spread,
}

/// The distribution of a figure over a group's devices.
#[derive(Serialize)]
struct Spread {
    median: u64,
    max: u64,
}

impl FromIterator<u64> for Spread {
    fn from_iter<I: IntoIterator<Item = u64>>(values: I) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_unstable();
        Self { median: *values.get(values.len() / 2).unwrap_or(&0), max: *values.last().unwrap_or(&0) }
    }
}

impl SiteReport {
    pub fn new(site: &Site, verdict: Verdict, measurements: Measurements) -> Self {
        let warnings = site.warnings.lock().clone();
        Self {
            version: FORMAT_VERSION,
            site: site.spec.name.clone(),
            seed: site.spec.seed,
            verdict,
            warnings,
            measurements,
        }
    }

    /// Writes [`REPORT_FILE`] and [`PLOT_FILE`].
    pub fn write_files(&self, output_directory: &Path) -> Result<()> {
        crate::files::write_json(&output_directory.join(REPORT_FILE), self)?;
        plot::write_plot(&output_directory.join(PLOT_FILE), &self.measurements.link_use, &self.measurements.rebuilds)
    }
}

impl Measurements {
    /// Writes [`TIMES_FILE`].
    pub fn write_times(&self, output_directory: &Path) -> Result<()> {
        let path = output_directory.join(TIMES_FILE);
        std::fs::write(&path, self.to_string()).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn collect(
        load: &Load,
        preload: PreloadReport,
        rebuilds: Vec<RebuildReport>,
        link_use: Vec<LinkSample>,
    ) -> Self {
        let site = &load.site;
        let group_names: Vec<&str> = site.spec.scenario.devices.iter().map(|group| group.group.as_str()).collect();
        let phases = load.latencies.lock().build_reports(&group_names);
        let groups = build_group_reports(site);
        let (lateness, lag) = (site.link.compute_lateness(), load.schedule_lag.lock().compute_percentiles());
        Self {
            rebuilds,
            time_to_saved_ms: phases[0].time_to_saved_ms,
            read_ms: phases[0].read_ms,
            app: phases[0].app,
            subscription_loads: Vec::new(),
            time_breakdowns: Vec::new(),
            preloaded_writes: preload.write_count,
            preload_s: preload.duration.as_secs_f64(),
            live_s: site.get_live_time().as_secs_f64(),
            requests: *load.counters.lock(),
            max_device_storage_bytes: groups.iter().map(|group| group.storage_bytes.max).max().unwrap_or(0),
            max_device_upload_bytes: groups.iter().map(|group| group.upload_bytes.max).max().unwrap_or(0),
            host: HostReport::new(site.host_usage.lock().clone(), lateness, lag, site.link.count_socket_drops()),
            epochs: site.epochs.lock().clone(),
            archive: site.get_last_serving_observation().map(|observation| observation.archive.details.clone()),
            preload_archive: preload.archive,
            groups,
            device_costs: Vec::new(),
            phases,
            link: site.link.get_counters(),
            link_use,
        }
    }
}

fn build_group_reports(site: &Site) -> Vec<GroupReport> {
    let groups = site.spec.scenario.devices.iter().enumerate();
    groups
        .map(|(index, group)| {
            let devices = site.filter_devices(|device| device.get_settings().group == index);
            let uploads = devices.iter().map(|device| site.link.get_upload(device.number));
            GroupReport {
                group: group.group.clone(),
                storage_cap_bytes: group.storage_cap.map(|cap| cap.0),
                storage_bytes: devices.iter().map(|device| device.peak_storage_bytes.load(Ordering::Relaxed)).collect(),
                upload_bytes: uploads.clone().map(|upload| upload.bytes).collect(),
                upload_packets: uploads.map(|upload| upload.packets).collect(),
            }
        })
        .collect()
}

/// Times count from the start of the server's process, and are `None` if they were never reached.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RebuildReport {
    pub site: String,
    pub server: String,
    /// When the server started, since the start of live load.
    pub start_s: f64,
    /// When the server first reported `restoring` or `serving`: the end of discovery and election.
    pub time_to_elected_s: Option<f64>,
    pub time_to_serving_s: Option<f64>,
    pub time_to_devices_saved_s: Option<f64>,
    pub time_to_keys_read_s: Option<f64>,
    pub time_to_ready_s: Option<f64>,
    /// When searches by the scenario's `workload.index` were answered.
    pub time_to_search_s: Option<f64>,
    /// When a sample of the history's attachments had been downloaded, which starts once the site is ready and drained.
    pub time_to_attachments_read_s: Option<f64>,
    /// When the server served and had no attachment left to copy.
    pub time_to_complete_copy_s: Option<f64>,
    /// When 95% of the subscriptions were within 5 s of the saved writes, and stayed so through the drain.
    pub time_to_current_s: Option<f64>,
    /// The longest time in which no write was saved, from serving to the end of the drain or of the run.
    pub longest_pause_ms: Option<u64>,
    /// Counts from serving.
    pub time_to_drain_s: Option<f64>,
    #[serde(default)]
    pub time_to_drain_s_by_group: BTreeMap<String, f64>,
    pub stored_bytes: Option<u64>,
    pub link_bytes: Option<u64>,
    pub server_peak_rss_bytes: Option<u64>,
    /// The CPU time of the server in the first sample after it was ready.
    pub server_cpu_s: Option<f64>,
}

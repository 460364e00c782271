//! `report.json`. docs/lab.md describes its fields.

mod bottleneck;
mod device_costs;
mod fleet;
mod plot;
mod summary;

use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use crate::checker::Verdict;
use crate::link::LinkCounters;
use crate::load::{LoadCounters, PhaseReport};
use crate::run::{LiveRun, RebuildReport};
use crate::site::{EpochStart, Site};
use crate::statistics::Percentiles;
use bottleneck::HostReport;
pub use bottleneck::HostUsage;
pub use device_costs::DeviceCounters;
use device_costs::RoleCosts;
pub use fleet::FleetReport;
pub use plot::PLOT_FILE;

pub const REPORT_FILE: &str = "report.json";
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

/// The traffic of the second that ends at `time_s`.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct LinkSample {
    pub time_s: u64,
    pub saved_writes: u64,
    pub answered_reads: u64,
    #[serde(flatten)]
    pub counters: LinkCounters,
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
    pub fn collect(run: &LiveRun, preload_time: Duration) -> Self {
        let (site, load) = (&run.site, &run.load);
        let group_names: Vec<&str> = site.spec.scenario.devices.iter().map(|group| group.group.as_str()).collect();
        let phases = load.latencies.lock().build_reports(&group_names);
        let groups = build_group_reports(site);
        let (lateness, lag) = (site.link.compute_lateness(), load.schedule_lag.lock().compute_percentiles());
        Self {
            rebuilds: run.rebuilds.lock().iter().map(|rebuild| rebuild.report.lock().clone()).collect(),
            time_to_saved_ms: phases[0].time_to_saved_ms,
            read_ms: phases[0].read_ms,
            preloaded_writes: run.preload.write_count,
            preload_s: preload_time.as_secs_f64(),
            live_s: site.get_live_time().as_secs_f64(),
            requests: *load.counters.lock(),
            max_device_storage_bytes: groups.iter().map(|group| group.storage_bytes.max).max().unwrap_or(0),
            max_device_upload_bytes: groups.iter().map(|group| group.upload_bytes.max).max().unwrap_or(0),
            host: HostReport::new(site.host_usage.lock().clone(), lateness, lag, site.link.count_socket_drops()),
            epochs: site.epochs.lock().clone(),
            archive: site.get_last_serving_observation().map(|observation| observation.archive.details.clone()),
            preload_archive: run.preload.archive.clone(),
            groups,
            device_costs: Vec::new(),
            phases,
            link: site.link.get_counters(),
            link_use: run.link_samples.lock().clone(),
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

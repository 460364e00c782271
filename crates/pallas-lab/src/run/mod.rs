//! Runs one site from its creation to its report: preload, live phase, audit and check.

mod apps;
mod attachments;
mod audit;
mod cache;
mod device_choice;
mod import;
mod live;
mod preload;
mod rebuild;
mod rebuild_profile;
mod search;
mod status_claims;
mod trace_source;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::task::block_in_place;

use self::live::LiveRun;
use crate::load::{LiveTrace, Load};
use crate::polling::require_within;
use crate::report::{DeviceCounters, Measurements, SiteReport};
use crate::runtime::Signals;
use crate::scenario::{LinkConfig, SiteSpec};
use crate::site::{Coordination, Observer, Site};
use crate::workload::TraceReader;
use crate::{checker, files};
use cache::CacheEntry;
use preload::PreloadSummary;
pub use trace_source::STDIN_PATH;

/// On a follower, the primary begins the live phase with an empty disk and restores the whole history.
const PRIMARY_START_TIMEOUT: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub struct RunOptions {
    /// An absolute path.
    pub output_directory: PathBuf,
    pub preload_cache: Option<PathBuf>,
    pub coordination: Option<Coordination>,
    /// The live phase does not begin before this time.
    pub start_time: Option<SystemTime>,
    /// The live phase ends at this time at the latest.
    pub end_time: Option<SystemTime>,
    pub keep_data: bool,
}

/// Runs `spec`, judges the record and writes the report. No process outlives this call, however it ends.
pub async fn run_site(spec: SiteSpec, options: &RunOptions, observer: Arc<dyn Observer>) -> Result<SiteReport> {
    let mut signals = Signals::register()?;
    let site = Site::create(spec, &options.output_directory, options.coordination, observer).await?;
    let result = tokio::select! {
        result = run_phases(&site, options) => result,
        error = site.wait_for_fatal_error() => Err(error),
        error = signals.wait_for_interruption() => Err(error),
    };
    site.shut_down().await;
    if !options.keep_data {
        files::remove_directory(&site.directories.work)?;
    }
    let measurements = result?;
    site.recorder.sync()?;
    let report = SiteReport::new(&site, checker::check_run(&options.output_directory)?, measurements);
    report.write_files(&options.output_directory)?;
    Ok(report)
}

async fn run_phases(site: &Arc<Site>, options: &RunOptions) -> Result<Measurements> {
    site.wait_for_followers().await?;
    let preload_start = Instant::now();
    let (preload, reader) = prepare_site(site, options).await?;
    let trace = LiveTrace::open(reader).await;
    site.enter_live_phase();
    site.start_nodes().await?;
    let is_complete = || site.servers[0].get_observation().is_some_and(|last| last.has_complete_copy());
    require_within(PRIMARY_START_TIMEOUT, "the primary serves from a complete copy", is_complete).await?;
    preload::wait_until_presence_is_current(site).await?;
    if !site.has_followers() {
        preload::set_restore_policy(site).await?;
    }
    let load = Load::new(site, trace, preload.history_sample.clone(), preload.write_count);
    apps::start_group_apps(&load).await?;
    let preload_time = preload_start.elapsed();
    if let Some(start_time) = options.start_time {
        match start_time.duration_since(SystemTime::now()) {
            Ok(delay) => tokio::time::sleep(delay).await,
            Err(error) => site.add_warning(format!("the preload ended {:.0?} after --start-at", error.duration())),
        }
    }

    *site.rng.lock() = ChaCha8Rng::seed_from_u64(site.spec.seed);
    site.link.set_config(LinkConfig::from_keys(&site.spec.scenario.link)?);
    site.link.reset_statistics();
    let initial_counters = DeviceCounters::read(site).await;
    site.print_message(&format!("starting live load on a history of {} writes", preload.write_count));
    let time_left = options.end_time.map(|time| time.duration_since(SystemTime::now()).unwrap_or_default());
    load.start_arrivals(preload.search_texts.clone());
    let run = LiveRun::new(load, preload, site.spec.scenario.duration.0.min(time_left.unwrap_or(Duration::MAX)));
    let live_result = run.run_scenario().await;
    // Taken before the audit undoes the faults, so that nothing that it speeds up is reported.
    let mut measurements = run.collect_measurements(preload_time);
    measurements.write_times(&options.output_directory)?;
    if let Err(error) = live_result {
        site.record_failure(format!("{error:#}"));
        // The other promises can be checked only on a site that drains.
        site.link.bypass_medium();
    } else {
        site.link.set_config(LinkConfig::from_keys(&site.spec.scenario.link)?);
    }
    site.wake_phones().await?;
    measurements.device_costs = initial_counters.measure_costs(site).await;
    if let Err(error) = run.audit_site().await {
        site.record_failure(format!("{error:#}"));
    }
    measurements.requests = *run.load.counters.lock();
    Ok(measurements)
}

/// Preloads `site` or copies it from the cache. Either way its nodes end up stopped, so that both runs are alike.
async fn prepare_site(site: &Arc<Site>, options: &RunOptions) -> Result<(PreloadSummary, TraceReader)> {
    let output_directory = &options.output_directory;
    let entry =
        options.preload_cache.as_ref().map(|directory| CacheEntry::locate(directory, &site.spec)).transpose()?;
    if let Some(entry) = &entry
        && let Some(summary) = block_in_place(|| entry.restore_site(site, output_directory))?
    {
        summary.devices.iter().for_each(|settings| drop(site.add_device(*settings)));
        let reader = site.spec.open_live_trace(summary.write_count - summary.attachment_write_count)?;
        return Ok((summary, reader));
    }
    let (summary, reader) = preload::preload_site(site, output_directory).await?;
    // A power loss in the live phase does not reach back into the history.
    files::remove_directory(&site.directories.get_shim_directory())?;
    if let Some(entry) = entry {
        // The cached devices redial the address of the preload in every later run, so no live site may keep it.
        site.link.change_address(site.servers[0].node.id);
        block_in_place(|| entry.store_site(site, output_directory, &summary))?;
    }
    Ok((summary, reader))
}

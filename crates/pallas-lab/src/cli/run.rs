//! `pallas lab run`.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rustix::process::{Pid, Signal, kill_process};

use super::output::{OutputDirectory, RunManifest};
use super::{OutputFormat, require_no_violations};
use crate::files;
use crate::host::SiteDirectories;
use crate::host::process::ProcessGroup;
use crate::polling::wait_until;
use crate::progress::LogObserver;
use crate::report::{FleetReport, REPORT_FILE};
use crate::run::{RunOptions, STDIN_PATH, run_site};
use crate::runtime::{COORDINATOR_THREADS, Signals, run_async};
use crate::scenario::{Fleet, SiteSpec};
use crate::shard::follower::{FollowerOptions, run_follower};
use crate::shard::{HostList, Shard, assign_site_shards, compute_fingerprint};
use crate::site::Coordination;

#[derive(Args)]
#[command(args_override_self = true)]
pub struct RunArguments {
    #[arg(value_name = "SCENARIO.toml")]
    scenario: PathBuf,
    /// Directory for report.json, the record, the logs and, during the run, the nodes' data
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Seed of the trace, the link and every random draw
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Take the writes from this trace instead of the generator; - is standard input
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Multiply the scenario's records, history_bytes and attachment_bytes
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    scale: f64,
    /// Replace a key of the scenario, such as server.cores=2; may be repeated
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = parse_override)]
    overrides: Vec<toml::Table>,
    /// Keep the preloaded site in this directory, and reuse it if it is there
    #[arg(long, value_name = "DIR", conflicts_with = "hosts")]
    preload_cache: Option<PathBuf>,
    /// Keep the nodes' data directories after the run
    #[arg(long)]
    keep_data: bool,
    /// Run only this site of a fleet
    #[arg(long, value_name = "NAME")]
    site: Option<String>,
    /// Run share I of N, counting from 0
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    shard: Shard,
    /// File with one HOST or HOST:PORT for each shard
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// Start live load at this UTC time, such as 2027-01-08T09:30:00Z, so that all sites start together
    #[arg(long, value_name = "TIME")]
    start_at: Option<humantime::Timestamp>,
    /// End live load at this UTC time, if the scenario's duration has not ended it earlier
    #[arg(long, value_name = "TIME")]
    end_at: Option<humantime::Timestamp>,
    #[command(flatten)]
    format: OutputFormat,
}

/// Parses one line of TOML. A value that is no TOML value, such as `100us`, is taken as a string.
fn parse_override(text: &str) -> Result<toml::Table> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    let value = value.parse().unwrap_or_else(|_| toml::Value::from(value));
    Ok(format!("{key} = {value}").parse()?)
}

impl RunArguments {
    pub(super) fn run_shard(self) -> Result<()> {
        let fleet = self.load_fleet()?;
        let (manifest, site_count) = (RunManifest::new(&fleet, self.shard.count), fleet.sites.len());
        let output = OutputDirectory::open(&self.output, &manifest)?;
        let site_shards = (0..).map(|index| assign_site_shards(index, site_count, self.shard.count));
        let mut sites: Vec<_> = fleet.sites.into_iter().zip(site_shards).collect();
        sites.retain(|(_, shards)| shards.contains(&self.shard.index));

        let (spec, shards) = sites[0].clone();
        let site_directory = manifest.get_site_directory(&output.path, &spec.name);
        if shards.start != self.shard.index {
            return self.follow_site(spec, shards, &site_directory);
        }
        output.remove_earlier_results()?;
        if !manifest.has_site_list || shards.len() > 1 {
            return self.coordinate_site(spec, shards, site_directory);
        }

        let names: Vec<_> = sites.into_iter().map(|(spec, _)| spec.name).collect();
        let sites = names.into_iter().map(|name| (name.clone(), manifest.get_site_directory(&output.path, &name)));
        run_async(1, run_site_processes(sites.clone()))?;
        let report = FleetReport::merge_sites(sites);
        files::write_json(&output.path.join(REPORT_FILE), &report)?;
        self.format.print_report(&report)?;
        require_no_violations(report.violations.len())
    }

    fn load_fleet(&self) -> Result<Fleet> {
        ensure!(self.scale.is_finite() && self.scale > 0.0, "--scale {} is not a positive number", self.scale);
        let mut fleet = Fleet::load(&self.scenario, self.seed, &self.overrides)?;
        if let Some(name) = &self.site {
            fleet.sites.retain(|spec| spec.name == *name);
            ensure!(!fleet.sites.is_empty(), "the scenario has no site {name:?}; `pallas lab plan` lists its sites");
            fleet.has_site_list = false;
        }
        for spec in &mut fleet.sites {
            spec.trace = spec.trace.take().or(self.trace.clone());
            let is_stdin = spec.trace.as_ref().is_some_and(|path| path == STDIN_PATH);
            ensure!(!(is_stdin && fleet.has_site_list), "the sites of a fleet cannot share standard input as a trace");
            let workload = &mut spec.scenario.workload;
            for quantity in [&mut workload.records, &mut workload.history_bytes.0, &mut workload.attachment_bytes.0] {
                *quantity = (*quantity as f64 * self.scale).round() as u64;
            }
        }
        Ok(fleet)
    }

    fn load_hosts(&self) -> Result<HostList> {
        let path = self.hosts.as_ref().context("a site spans several shards, so --hosts FILE is required")?;
        HostList::load(path, self.shard.count)
    }

    fn coordinate_site(&self, spec: SiteSpec, shards: Range<usize>, output_directory: PathBuf) -> Result<()> {
        let address = (shards.len() > 1).then(|| self.load_hosts()?.resolve_address(shards.start)).transpose()?;
        let fingerprint = compute_fingerprint(&spec, self.shard.count);
        let options = RunOptions {
            output_directory,
            preload_cache: self.preload_cache.clone(),
            coordination: address.map(|address| Coordination { address, host_count: shards.len(), fingerprint }),
            start_time: self.start_at.map(Into::into),
            end_time: self.end_at.map(Into::into),
            keep_data: self.keep_data,
        };
        let report = run_async(COORDINATOR_THREADS, run_site(spec, &options, Arc::new(LogObserver::default())))?;
        self.format.print_report(&report)?;
        require_no_violations(report.verdict.violations.len())
    }

    fn follow_site(&self, spec: SiteSpec, shards: Range<usize>, site_directory: &Path) -> Result<()> {
        let hosts = self.load_hosts()?;
        let options = FollowerOptions {
            fingerprint: compute_fingerprint(&spec, self.shard.count),
            scenario: spec.scenario,
            host: self.shard.index - shards.start,
            ip: hosts.resolve_address(self.shard.index)?.ip(),
            coordinator: hosts.resolve_address(shards.start)?,
            directories: SiteDirectories::new(site_directory),
            keep_data: self.keep_data,
        };
        eprintln!("shard {} follows the coordinator of {} at {}", self.shard, spec.name, options.coordinator);
        run_async(1, run_follower(options))
    }
}

/// Runs each site, given as its name and its output directory, in a process of its own with this command line.
async fn run_site_processes(sites: impl Iterator<Item = (String, PathBuf)>) -> Result<()> {
    let (mut signals, group) = (Signals::register()?, ProcessGroup::create()?);
    let mut children = Vec::new();
    for (name, directory) in sites {
        let mut command = group.create_command(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1)).args(["--shard", "0/1", "--site", &name, "--output"]).arg(directory);
        children.push(command.stdout(Stdio::null()).spawn()?);
    }
    let error = tokio::select! {
        () = wait_for_children(&mut children) => return Ok(()),
        error = signals.wait_for_interruption() => error,
    };
    children.iter().try_for_each(|child| kill_process(Pid::from_child(child), Signal::TERM))?;
    wait_for_children(&mut children).await;
    Err(error)
}

async fn wait_for_children(children: &mut Vec<Child>) {
    wait_until(|| {
        children.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        children.is_empty()
    })
    .await;
}

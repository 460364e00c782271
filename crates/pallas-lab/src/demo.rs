//! `pallas demo`: a small scenario, narrated for someone who sees the product for the first time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;

use crate::checker::{ServerState, ServerStatus};
use crate::progress::format_bytes;
use crate::report::SiteReport;
use crate::run::{RunOptions, run_site};
use crate::runtime::{COORDINATOR_THREADS, run_async};
use crate::scenario::{Action, Event, PRIMARY_NAME, ServerAction, SiteSpec};
use crate::site::{LinkSample, Observer, Site};
use crate::statistics::LoadCounters;

const SCENARIO: &str = include_str!("../../../scenarios/demo.toml");
const BAR_TEMPLATE: &str = "         [{bar:40}] {decimal_bytes} of {decimal_total_bytes} verified";

/// Runs the demo in a temporary directory, which is kept only after a failure.
pub fn run_demo() -> Result<()> {
    let directory = tempfile::Builder::new().prefix("pallas-demo-").tempdir()?;
    let options = RunOptions { output_directory: directory.path().to_owned(), ..RunOptions::default() };
    let spec = SiteSpec::parse(SCENARIO, 1)?;
    println!("Every server and device below is a real process. They share one emulated, lossy Wi-Fi link.\n");
    let result = run_async(COORDINATOR_THREADS, run_site(spec, &options, Arc::new(Narrator::default())));
    result
        .and_then(|report| print_result(&report))
        .with_context(|| format!("the logs are in {}", directory.keep().display()))
}

fn print_result(report: &SiteReport) -> Result<()> {
    ensure!(report.verdict.violations.is_empty(), "the checker found violations:\n{}", report.verdict);
    let measurements = &report.measurements;
    let time_to_ready_s = measurements.rebuilds[0].time_to_ready_s.context("the spare never became ready")?;
    println!("\n{}", report.verdict);
    println!(
        "The spare rebuilt a history of {} writes and was ready in {:.1?}.",
        measurements.preloaded_writes,
        Duration::from_secs_f64(time_to_ready_s)
    );
    println!(
        "Verified: all {} writes saved during the demo are in its log, once each.",
        measurements.requests.saved_writes
    );
    Ok(())
}

#[derive(Default)]
struct Narrator {
    /// Present during a restore.
    bar: Mutex<Option<ProgressBar>>,
}

impl Narrator {
    fn finish_bar(&self) {
        if let Some(bar) = self.bar.lock().take() {
            bar.finish();
        }
    }
}

impl Observer for Narrator {
    fn on_message(&self, site: &Site, message: &str) {
        let bar = self.bar.lock().clone().unwrap_or_else(ProgressBar::hidden);
        bar.suspend(|| println!("{:5.1} s  {message}", site.get_live_time().as_secs_f64()));
    }

    fn on_preload_progress(&self, site: &Site, imported_bytes: u64, history_bytes: u64) {
        if imported_bytes >= history_bytes {
            let size = format_bytes(history_bytes);
            self.on_message(site, &format!("spreading {size} of history over the devices, as encrypted fragments"));
        }
    }

    fn on_event(&self, site: &Site, event: &Event) {
        let message = match &event.action {
            Action::Server { action: ServerAction::Kill, .. } => "the server dies; the devices keep writing offline",
            Action::Devices { .. } => "two devices that hold its latest writes are destroyed",
            Action::Server { name, .. } if name == PRIMARY_NAME => "the old server returns with its old disk",
            _ => "a spare starts, with an empty disk and a new address",
        };
        self.on_message(site, message);
    }

    fn on_server_state(&self, site: &Site, server: &str, status: ServerStatus) {
        let epoch = status.epoch;
        let message = match status.state {
            _ if !site.load_start.initialized() => return,
            ServerState::Restoring => format!("the devices elect {server} for epoch {epoch}; it pulls their fragments"),
            ServerState::Serving => format!("{server} has verified the whole history and serves"),
            ServerState::Standby => format!("the devices refuse {server}; it becomes a standby"),
            ServerState::Bootstrapping | ServerState::Electing => return,
        };
        self.finish_bar();
        self.on_message(site, &message);
    }

    fn on_second(&self, site: &Site, _counters: LoadCounters, _sample: &LinkSample) {
        let Some(restore) = site.find_restore_progress() else { return };
        let style = ProgressStyle::with_template(BAR_TEMPLATE).expect("the template is valid").progress_chars("=> ");
        let mut bar = self.bar.lock();
        let bar = bar.get_or_insert_with(|| ProgressBar::no_length().with_style(style));
        bar.set_length(restore.total_bytes);
        bar.set_position(restore.verified_bytes);
    }
}

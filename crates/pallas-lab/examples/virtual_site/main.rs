//! A whole site in one thread and in virtual time: the real state machines and transport, on the lab's medium.
//!
//! Every packet crosses the medium, whether it belongs to discovery, a handshake, QUIC or an exchange. Disks and the
//! record store are in memory, and computing takes no time, so a busy machine changes no result.
//!
//!     cargo run --example virtual_site -- --link hidden_groups=3 --link 'rate="25Mbit"' --timeline 2s

mod device;
mod load;
mod network;
mod photos;
mod report;
mod server;
mod site;
mod store;
mod subscribers;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use pallas_lab::emulator::BitRate;
use tokio::time::{Instant, sleep, timeout};

use self::load::generate_changes;
use self::network::{SharedNetwork, run_in_virtual_time};
use self::report::{RebuildTimes, ServiceReport, print_timeline};
use self::site::Site;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long the requests of the last period have for their answers.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Parser)]
#[command(args_override_self = true)]
struct Options {
    /// A key of the reference scenario's [link] table, such as 'rate="15Mbit"'
    #[arg(long)]
    link: Vec<toml::Table>,
    /// Number of devices in range
    #[arg(long, default_value_t = 420)]
    devices: usize,
    /// Number of further devices, which leave once the history is placed
    #[arg(long, default_value_t = 180)]
    absent_devices: usize,
    /// Number of devices that leave the range now and then
    #[arg(long, default_value_t = 300)]
    roaming_devices: usize,
    /// A number of slow devices and their rate, such as 63:6Mbit
    #[arg(long, value_parser = parse_slow_devices)]
    slow: Vec<(usize, BitRate)>,
    /// Number of devices that subscribe to a sixteenth of the patients
    #[arg(long, default_value_t = 0)]
    subscribers: usize,
    /// They subscribe to all patients instead
    #[arg(long)]
    subscribe_to_all: bool,
    #[arg(long, default_value_t = 50)]
    history_mb: usize,
    /// Size of a stripe of the history: 600 for the reference's records, and about 190 for photos
    #[arg(long, default_value_t = 600)]
    stripe_kb: usize,
    /// Background uploads a second, of 200 kB on average
    #[arg(long)]
    photos: Option<f64>,
    /// Writes and reads a second, together, until the first period of --serve
    #[arg(long, default_value_t = 600.0)]
    load: f64,
    /// Time between the start of the load and the first period
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    /// Serve each of these loads for one period, in place of a rebuild
    #[arg(long, value_delimiter = ',')]
    serve: Vec<f64>,
    /// Number of writes that each device submits at once when the first period of --serve starts
    #[arg(long, default_value_t = 0)]
    backlog: usize,
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    period: Duration,
    /// Time between the primary's death and the spare's start
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    outage: Duration,
    /// Time after which the rebuild is abandoned
    #[arg(long, default_value = "300s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// End the run once the site is ready
    #[arg(long)]
    skip_drain: bool,
    /// Print the use of the link at this interval
    #[arg(long, value_parser = humantime::parse_duration)]
    timeline: Option<Duration>,
    /// Write a line for each transmission to this file, for experiments/airtime/summarize.py
    #[arg(long)]
    transmission_log: Option<PathBuf>,
    /// Seed of the medium and the trace. Keys and timers differ in each run
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn parse_slow_devices(text: &str) -> anyhow::Result<(usize, BitRate)> {
    let (count, rate) = text.split_once(':').ok_or_else(|| anyhow::anyhow!("expected COUNT:RATE"))?;
    Ok((count.parse()?, rate.to_owned().try_into().map_err(anyhow::Error::msg)?))
}

async fn wait_until(mut condition: impl FnMut() -> bool) {
    while !condition() {
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns one report for each load of [`Options::serve`].
async fn measure_service(site: &Site) -> Vec<ServiceReport> {
    let mut periods = Vec::new();
    let mut changes = generate_changes(&site.options, 0);
    for device in site.iter_devices_in_range() {
        changes.by_ref().take(site.options.backlog).for_each(|(_, change)| device.lock().submit_write(change));
    }
    drop(changes);
    for &load in &site.options.serve {
        *site.requests_per_second.lock() = load;
        let (start, counters) = (Instant::now(), site.network.lock().medium.counters);
        sleep(site.options.period).await;
        periods.push((start, Instant::now(), site.network.lock().medium.counters - counters));
    }
    sleep(ANSWER_TIMEOUT).await;
    periods.into_iter().map(|(start, end, counters)| ServiceReport::new(site, start, end, counters)).collect()
}

async fn measure_rebuild(site: &Site) -> RebuildTimes {
    sleep(site.options.period).await;
    site.destroy_primary();
    sleep(site.options.outage).await;
    let mut times = RebuildTimes::default();
    let _ = timeout(site.options.timeout, site.rebuild_server(&mut times)).await;
    times
}

async fn log_transmissions(network: SharedNetwork, path: PathBuf) -> std::io::Result<()> {
    let mut output = BufWriter::new(File::create(path)?);
    loop {
        network.lock().write_transmissions(&mut output)?;
        output.flush()?;
        sleep(POLL_INTERVAL).await;
    }
}

fn main() {
    let options = Options::parse();
    tracing_subscriber::fmt()
        .with_env_filter(tracing_subscriber::EnvFilter::from_env("PALLAS_LOG"))
        .without_time()
        .init();
    run_in_virtual_time(options.seed, async move |network| {
        let site = Site::start(network, options).await;
        site.options.timeline.inspect(|&interval| _ = tokio::spawn(print_timeline(site.clone(), interval)));
        if let Some(path) = site.options.transmission_log.clone() {
            let logging = log_transmissions(site.network.clone(), path);
            tokio::spawn(async { logging.await.expect("cannot write the file of --transmission-log") });
        }
        sleep(site.options.warm_up).await;
        if site.options.serve.is_empty() {
            println!("{}", measure_rebuild(&site).await);
        } else {
            for (load, report) in site.options.serve.iter().zip(measure_service(&site).await) {
                println!("load {load}: {report}");
            }
        }
    });
}

//! Runs the production placement, repair, merge and set selection code through a simulated year of attendance, and
//! reports how long a rebuild would wait for devices. README.md has the model.

mod attendance;
mod device;
mod photos;
mod rebuild;
mod reconfiguration;
mod register;
mod report;
mod run;
mod site;
mod workspace;

use bytesize::ByteSize;
use clap::Parser;
use pallas_server_core::archive::ArchiveConfig;
use pallas_server_core::merge_policy::MergePolicy;
use pallas_wire::compatibility::FormatLevel;
use rayon::prelude::*;

/// Simulates shifts, nights, trips and device turnover, and reports how long a rebuild would wait for devices.
#[derive(Parser)]
struct Options {
    /// The numbers of devices. Each is combined with each number of stable devices.
    #[arg(long, value_delimiter = ',', default_value = "150,600")]
    devices: Vec<usize>,
    /// The numbers of devices that stay on a charger.
    #[arg(long, value_delimiter = ',', default_value = "0,5,12")]
    stable: Vec<usize>,
    /// Phones are online only while their app is open, a fifth of the time, and in maintenance windows hours apart.
    #[arg(long)]
    doze: bool,
    #[arg(long, default_value_t = 365, value_parser = clap::value_parser!(u64).range(1..))]
    days: u64,
    /// The number of sampled moments of the server's death in each case.
    #[arg(long, default_value_t = 10_000)]
    samples: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The raw size of the history at the start.
    #[arg(long, default_value = "15GB")]
    history: ByteSize,
    /// The raw size of one day's writes.
    #[arg(long, default_value = "30MB")]
    daily_growth: ByteSize,
    /// The mean space for fragments on a device. Each has between half and 1.5 times as much.
    #[arg(long, default_value = "128MB")]
    storage: ByteSize,
    /// Larger stripes make the simulation faster, but understate the size of the manifest.
    #[arg(long, default_value = "600kB")]
    stripe_size: ByteSize,
    /// The growth that starts a full merge, such as 3%, or time-ordered.
    #[arg(long, default_value_t)]
    merge_policy: MergePolicy,
    /// The time between scans for stripes to repair. A server uses 30, which makes the simulation 20 times slower.
    #[arg(long, default_value_t = 600)]
    scan_seconds: u64,
    /// The limit on n / k up to which idle storage is used. 0 uses none.
    #[arg(long, default_value_t = ArchiveConfig::default().max_expansion)]
    max_expansion: f64,
    /// Also prints each sample that waits.
    #[arg(long)]
    list_waits: bool,
    /// The format level of the site.
    #[arg(long, default_value_t = FormatLevel::CURRENT.0)]
    format_level: u32,
    /// The time in which every device and local stripe is verified once.
    #[arg(long, default_value_t = 1)]
    audit_days: u64,
    /// The most attachments that the server reads in one step of a scan.
    #[arg(long, default_value_t = ArchiveConfig::default().slice_stripe_count)]
    slice_stripes: usize,
    /// Adds this many photos to the first case, and reports the costs of its manifest instead of the waits.
    #[arg(long)]
    photos: Option<usize>,
    /// The photos of 200 kB that the site takes each day.
    #[arg(long, default_value_t = 0)]
    daily_photos: u64,
    /// n / k of their stripes.
    #[arg(long, default_value_t = ArchiveConfig::default().attachment_expansion)]
    attachment_expansion: f64,
}

fn main() {
    let options = Options::parse();
    if let Some(photo_count) = options.photos {
        return photos::print_costs(&options, photo_count);
    }
    let cases = options
        .devices
        .par_iter()
        .flat_map(|&device_count| options.stable.par_iter().map(move |&stable_count| (device_count, stable_count)));
    let reports: Vec<_> =
        cases.map(|(device_count, stable_count)| run::run_case(&options, device_count, stable_count)).collect();
    reports.iter().filter(|_| options.list_waits).for_each(report::print_waits);
    report::print_tables(&reports);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_short_case(stable_count: usize) -> report::Report {
        let arguments = "simulate --days 5 --samples 500 --history 500MB --daily-growth 10MB --storage 16MB";
        run::run_case(&Options::parse_from(arguments.split(' ')), 150, stable_count)
    }

    #[test]
    fn twelve_stable_devices_hold_every_stripe_at_any_hour() {
        let report = run_short_case(12);
        assert_eq!(report.count_samples(|sample| sample.wait.stripes > 0 || sample.is_check_wrong), 0);
        assert!(report.count_samples(|sample| sample.is_check_ready) > report.samples.len() / 2);
        assert!(report.writable_share >= 0.999, "writable_share is {}", report.writable_share);
    }

    #[test]
    #[ignore = "slow; .ci/run-tests runs it"]
    fn under_doze_the_awake_phones_hold_every_stripe_for_most_of_the_day() {
        let arguments = "simulate --doze --days 1 --samples 300 --history 500MB --stripe-size 3MB --scan-seconds 600";
        let report = run::run_case(&Options::parse_from(arguments.split(' ')), 150, 0);
        let share = report.compute_start_share(0, report::Sample::is_daytime);
        assert!(share >= 0.8, "{share} of the daytime rebuilds start at once");
        assert_eq!(report.count_samples(|sample| sample.is_check_ready), 0);
    }

    #[test]
    #[ignore = "slow; .ci/run-tests runs it"]
    fn without_stable_devices_stripes_are_unreachable_only_while_most_devices_are_absent() {
        let report = run_short_case(0);
        assert!(report.count_samples(|sample| sample.wait.stripes > 0) > 0);
        assert_eq!(report.count_samples(|sample| sample.wait.stripes > 0 && sample.online_count >= 75), 0);
        assert_eq!(report.count_samples(|sample| sample.is_check_ready), 0);
        assert!(report.get_longest_wait() < rebuild::NEVER);
    }
}

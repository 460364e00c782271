//! The results of the cases, as Markdown tables.

use crate::attendance::{DAY, DAYTIME_HOURS, HOUR, MINUTE, Seconds};
use crate::rebuild::{NEVER, RebuildWait};
use crate::site::LINK_BYTES_PER_SECOND;

/// One moment of the server's death.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub time: Seconds,
    pub online_count: usize,
    pub wait: RebuildWait,
    pub is_check_ready: bool,
    /// Whether the check said "ready" although a rebuild with the same devices would wait.
    pub is_check_wrong: bool,
}

impl Sample {
    pub fn is_daytime(&self) -> bool {
        DAYTIME_HOURS.contains(&(self.time % DAY / HOUR))
    }

    /// Returns whether only the night shift is on duty.
    fn is_night(&self) -> bool {
        self.time % DAY < 5 * HOUR
    }
}

#[derive(Default)]
pub struct Report {
    pub device_count: usize,
    pub stable_count: usize,
    pub samples: Vec<Sample>,
    pub writable_share: f64,
    /// The bytes that repairs, merges, and seals and manifests had sent at the end of each day.
    pub daily_traffic_totals: Vec<[u64; 3]>,
    pub max_stored_bytes: u64,
    /// The fragment bytes that the busiest device wrote on an average day.
    pub max_daily_flash_bytes: u64,
}

impl Report {
    /// Returns the share of rebuilds that wait at most `limit`, of the samples that `is_included` accepts.
    pub fn compute_start_share(&self, limit: Seconds, is_included: impl Fn(&Sample) -> bool) -> f64 {
        let included = self.samples.iter().filter(|sample| is_included(sample));
        included.clone().filter(|sample| sample.wait.get_total() <= limit).count() as f64 / included.count() as f64
    }

    /// Returns the share of the link that fragments took in the busiest week.
    pub fn compute_peak_traffic_share(&self) -> f64 {
        let totals: Vec<u64> = self.daily_traffic_totals.iter().map(|bytes| bytes.iter().sum()).collect();
        let day_count = (totals.len() - 1).min(7);
        let peak_bytes = totals.windows(day_count + 1).map(|week| week[day_count] - week[0]).max().unwrap_or(0);
        peak_bytes as f64 / (day_count as u64 * DAY) as f64 / LINK_BYTES_PER_SECOND
    }

    pub fn count_samples(&self, predicate: impl Fn(&Sample) -> bool) -> usize {
        self.samples.iter().filter(|sample| predicate(sample)).count()
    }

    pub fn get_longest_wait(&self) -> Seconds {
        self.samples.iter().map(|sample| sample.wait.get_total()).max().unwrap_or(0)
    }

    fn format_daily_traffic(&self, kind_index: usize) -> String {
        let (totals, day_count) = (&self.daily_traffic_totals, self.daily_traffic_totals.len() - 1);
        format_megabytes((totals[day_count][kind_index] - totals[0][kind_index]) / day_count as u64)
    }
}

type Column = (&'static str, fn(&Report) -> String);

const CASE_COLUMNS: &[Column] =
    &[("Devices", |report| report.device_count.to_string()), ("Stable", |report| report.stable_count.to_string())];

const TABLES: [&[Column]; 3] = [
    &[
        ("No wait", |report| format_share(report.compute_start_share(0, |_| true))),
        ("No wait, half online", |report| {
            format_share(report.compute_start_share(0, |sample| sample.online_count >= report.device_count / 2))
        }),
        ("No wait, daytime", |report| format_share(report.compute_start_share(0, Sample::is_daytime))),
        ("No wait, night", |report| format_share(report.compute_start_share(0, Sample::is_night))),
        ("Writes can be saved", |report| format_share(report.writable_share)),
        ("Link in the busiest week", |report| format_share(report.compute_peak_traffic_share())),
        ("Checks: ready", |report| report.count_samples(|sample| sample.is_check_ready).to_string()),
        ("Wrongly ready", |report| report.count_samples(|sample| sample.is_check_wrong).to_string()),
    ],
    &[
        ("Within 1 min", |report| format_share(report.compute_start_share(MINUTE, |_| true))),
        ("10 min", |report| format_share(report.compute_start_share(10 * MINUTE, |_| true))),
        ("1 h", |report| format_share(report.compute_start_share(HOUR, |_| true))),
        ("12 h", |report| format_share(report.compute_start_share(12 * HOUR, |_| true))),
        ("Longest", |report| format_wait(report.get_longest_wait())),
        ("Waits for voters", |report| report.count_samples(|sample| sample.wait.voters > 0).to_string()),
        ("For the tail", |report| report.count_samples(|sample| sample.wait.tail > 0).to_string()),
        ("For stripes", |report| report.count_samples(|sample| sample.wait.stripes > 0).to_string()),
    ],
    &[
        ("Largest stored size", |report| format_megabytes(report.max_stored_bytes)),
        ("Repairs a day", |report| report.format_daily_traffic(0)),
        ("Merges a day", |report| report.format_daily_traffic(1)),
        ("Seals and manifests a day", |report| report.format_daily_traffic(2)),
        ("Busiest device writes a day", |report| format_megabytes(report.max_daily_flash_bytes)),
    ],
];

pub fn print_tables(reports: &[Report]) {
    for table in TABLES {
        let print_row = |format_cell: &dyn Fn(&Column) -> String| {
            println!("| {} |", CASE_COLUMNS.iter().chain(table).map(format_cell).collect::<Vec<_>>().join(" | "));
        };
        print_row(&|(heading, _)| heading.to_string());
        print_row(&|_| "--:".into());
        reports.iter().for_each(|report| print_row(&|(_, format_value)| format_value(report)));
        println!();
    }
}

pub fn print_waits(report: &Report) {
    for Sample { time, online_count, wait, .. } in report.samples.iter().filter(|sample| sample.wait.get_total() > 0) {
        let (day, hour, minute) = (time / DAY, time % DAY / HOUR, time % HOUR / MINUTE);
        let Report { device_count, stable_count, .. } = report;
        println!("{device_count}/{stable_count} day {day} {hour:02}:{minute:02}, {online_count} online: {wait:?}");
    }
}

fn format_share(share: f64) -> String {
    format!("{:.3}%", 100.0 * share)
}

fn format_megabytes(bytes: u64) -> String {
    format!("{:.0} MB", bytes as f64 / 1e6)
}

fn format_wait(wait: Seconds) -> String {
    match wait {
        NEVER => "never".into(),
        HOUR.. => format!("{:.1} h", wait as f64 / HOUR as f64),
        _ => format!("{wait} s"),
    }
}

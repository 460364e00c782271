//! The text form of reports.

use std::fmt::{self, Display, Formatter};

use super::{RebuildReport, SiteReport};
use crate::progress::format_bytes;
use crate::statistics::Percentiles;

const NEVER_REACHED: &str = "-";

impl Display for SiteReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let measurements = &self.measurements;
        writeln!(formatter, "{}", self.verdict)?;
        write_rebuild_table(formatter, &measurements.rebuilds)?;
        writeln!(formatter, "Time to saved:  {}", measurements.time_to_saved_ms)?;
        writeln!(formatter, "Confirmed read: {}", measurements.read_ms)?;
        self.warnings.iter().try_for_each(|warning| writeln!(formatter, "Warning: {warning}"))?;
        write_bottlenecks(formatter, &measurements.host.bottleneck_reasons)
    }
}

impl Display for Percentiles {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let [p50, p99] = [self.p50, self.p99].map(|value| format_time(value, "ms"));
        write!(formatter, "p50 {p50}, p99 {p99} ({} requests, {} unfinished)", self.count, self.unfinished)
    }
}

pub(super) fn write_bottlenecks(formatter: &mut Formatter<'_>, reasons: &[String]) -> fmt::Result {
    reasons.iter().try_for_each(|reason| writeln!(formatter, "The host was a bottleneck: {reason}"))
}

pub(super) fn write_rebuild_table(formatter: &mut Formatter<'_>, rebuilds: &[RebuildReport]) -> fmt::Result {
    if rebuilds.is_empty() {
        return Ok(());
    }
    write_row(formatter, "site", "server", ["serving", "ready", "drain", "stored", "link", "peak RSS"])?;
    rebuilds.iter().try_for_each(|rebuild| {
        let times = [rebuild.time_to_serving_s, rebuild.time_to_ready_s, rebuild.time_to_drain_s];
        let sizes = [rebuild.stored_bytes, rebuild.link_bytes, rebuild.server_peak_rss_bytes];
        let sizes = sizes.map(|bytes| bytes.map_or(NEVER_REACHED.to_owned(), format_bytes));
        let cells = times.map(|time| format_time(time, "s")).into_iter().chain(sizes);
        write_row(formatter, &rebuild.site, &rebuild.server, cells)
    })
}

fn write_row(
    formatter: &mut Formatter<'_>,
    site: &str,
    server: &str,
    cells: impl IntoIterator<Item: Display>,
) -> fmt::Result {
    write!(formatter, "{site:16} {server:12}")?;
    cells.into_iter().try_for_each(|cell| write!(formatter, " {cell:>9}"))?;
    writeln!(formatter)
}

fn format_time(value: Option<f64>, unit: &str) -> String {
    value.map_or(NEVER_REACHED.to_owned(), |value| format!("{value:.1} {unit}"))
}

//! The text form of reports.

use std::fmt::{self, Display, Formatter};

use super::{Measurements, RebuildReport, SiteReport};
use crate::load::PhaseReport;
use crate::progress::format_bytes;
use crate::statistics::Percentiles;

const NEVER_REACHED: &str = "-";

impl Display for SiteReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let measurements = &self.measurements;
        writeln!(formatter, "{}", self.verdict)?;
        writeln!(formatter, "{measurements}")?;
        write_rebuild_table(formatter, &measurements.rebuilds)?;
        self.warnings.iter().try_for_each(|warning| writeln!(formatter, "Warning: {warning}"))?;
        write_bottlenecks(formatter, &measurements.host.bottleneck_reasons)
    }
}

/// Markdown.
impl Display for Measurements {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.time_breakdowns.iter().try_for_each(|breakdown| writeln!(formatter, "{breakdown}"))?;
        writeln!(formatter, "### Requests\n\n| Request | Count | p50 | p99 | Unfinished |\n|---|--:|--:|--:|--:|")?;
        let PhaseReport { time_to_saved_ms, read_ms, app, .. } = &self.phases[0];
        for (name, percentiles) in [
            ("Time to saved", time_to_saved_ms),
            ("Confirmed read", read_ms),
            ("Search", &app.search_ms),
            ("Photo, until saved", &app.photo_saved_ms),
            ("Download of a photo", &app.download_ms),
            ("Lag of a subscription", &app.subscription_lag_ms),
            ("Lag of a change stream", &app.stream_lag_ms),
        ] {
            write_percentiles(formatter, name, percentiles)?;
        }
        for loads in &self.subscription_loads {
            let [link, cache] = [&loads.link_bytes, &loads.cache_bytes].map(|bytes| format_bytes(bytes.median));
            let name = format!("First load at {:.0} s: {link} on the link, {cache} on the device", loads.start_s);
            write_percentiles(formatter, &name, &loads.time_ms)?;
        }
        writeln!(formatter, "\nAll but first loads are from before the first event.")
    }
}

fn write_percentiles(formatter: &mut Formatter<'_>, name: &str, percentiles: &Percentiles) -> fmt::Result {
    let Percentiles { p50, p99, count, unfinished, .. } = *percentiles;
    let [p50, p99] = [p50, p99].map(|value| format_time(value, "ms"));
    if count == 0 { Ok(()) } else { writeln!(formatter, "| {name} | {count} | {p50} | {p99} | {unfinished} |") }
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

pub(super) fn format_time(value: Option<f64>, unit: &str) -> String {
    value.map_or(NEVER_REACHED.to_owned(), |value| format!("{value:.1} {unit}"))
}

//! Plots a site's use of the link over the live phase.

use std::path::Path;

use anyhow::{Context, Result};
use plotters::prelude::*;

use super::RebuildReport;
use crate::site::LinkSample;

pub const PLOT_FILE: &str = "link-use.svg";
const SIZE_PIXELS: (u32, u32) = (960, 360);
const FONT: (&str, u32) = ("sans-serif", 15);
const LABEL_ROW_COUNT: usize = 4;
const LABEL_ROW_PIXELS: usize = 14;
/// The vertical axis exceeds the peak rate by this factor, which leaves space for the markers' labels.
const AXIS_HEADROOM: f64 = 1.3;
const UPLINK_COLOR: RGBColor = RGBColor(0, 114, 178);
const DOWNLINK_COLOR: RGBColor = RGBColor(230, 159, 0);

/// Writes a stacked area chart of both directions, with a marker where each server started and became ready.
pub(super) fn write_plot(path: &Path, samples: &[LinkSample], rebuilds: &[RebuildReport]) -> Result<()> {
    draw_chart(path, samples, rebuilds).with_context(|| format!("cannot write {}", path.display()))
}

fn draw_chart(path: &Path, samples: &[LinkSample], rebuilds: &[RebuildReport]) -> Result<()> {
    let list_megabits = |get_bytes: fn(&LinkSample) -> u64| {
        samples.iter().map(|sample| (sample.time_s as f64, get_bytes(sample) as f64 * 8e-6)).collect::<Vec<_>>()
    };
    let total = list_megabits(|sample| sample.counters.sum_bytes());
    let uplink = list_megabits(|sample| sample.counters.uplink_bytes);
    let end_s = total.last().map_or(1.0, |(time_s, _)| time_s + 1.0);
    let max_megabits = AXIS_HEADROOM * total.iter().map(|(_, megabits)| *megabits).fold(0.1, f64::max);

    let canvas = SVGBackend::new(path, SIZE_PIXELS).into_drawing_area();
    canvas.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&canvas)
        .margin(10)
        .margin_right(90)
        .x_label_area_size(40)
        .y_label_area_size(50)
        .build_cartesian_2d(0.0..end_s, 0.0..max_megabits)?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .label_style(FONT)
        .x_desc("Seconds of live load")
        .y_desc("Mbit/s")
        .draw()?;
    for (points, color, label) in [(total, DOWNLINK_COLOR, "from servers"), (uplink, UPLINK_COLOR, "from devices")] {
        chart
            .draw_series(AreaSeries::new(points, 0.0, color))?
            .label(label)
            .legend(move |(x, y)| Rectangle::new([(x, y - 5), (x + 15, y + 5)], color.filled()));
    }
    for (index, (time_s, label)) in list_markers(rebuilds).enumerate() {
        chart.draw_series(LineSeries::new([(time_s, 0.0), (time_s, max_megabits)], BLACK))?;
        let offset = (4, (index % LABEL_ROW_COUNT * LABEL_ROW_PIXELS) as i32);
        chart.draw_series([EmptyElement::at((time_s, max_megabits)) + Text::new(label, offset, FONT)])?;
    }
    chart.configure_series_labels().position(SeriesLabelPosition::UpperLeft).label_font(FONT).draw()?;
    Ok(canvas.present()?)
}

fn list_markers(rebuilds: &[RebuildReport]) -> impl Iterator<Item = (f64, String)> {
    rebuilds.iter().flat_map(|RebuildReport { server, start_s, time_to_ready_s, .. }| {
        let ready = time_to_ready_s.map(|seconds| (start_s + seconds, format!("{server} ready")));
        [(*start_s, format!("{server} starts"))].into_iter().chain(ready)
    })
}

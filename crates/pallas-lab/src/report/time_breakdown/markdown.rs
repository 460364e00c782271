//! The Markdown form of a [`TimeBreakdown`].

use std::fmt::{self, Display, Formatter};

use super::{Activity, Causes, Interval, LinkCapacity, Milestone, TimeBreakdown};
use crate::progress::format_bytes;
use crate::report::summary::format_time;

impl Display for TimeBreakdown {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "### Rebuild on `{}`, started at {:.0} s\n", self.server, self.start_s)?;
        self.write_limit(formatter)?;
        writeln!(
            formatter,
            "\n| Phase | Ends at | Lasts | Server computing | On disk | Sending | Waiting | Airtime | Collided | Up | Down | \
             Dropped packets |\n|---|{}",
            "--:|".repeat(11)
        )?;
        self.phases.iter().try_for_each(|phase| write_phase(formatter, phase))?;
        writeln!(
            formatter,
            "\n| A device | Devices | 50% | 90% | Last | Why the last were last |\n|---|--:|--:|--:|--:|---|"
        )?;
        self.milestones.iter().try_for_each(|milestone| write_milestone(formatter, milestone))?;
        self.write_activity(formatter)
    }
}

impl TimeBreakdown {
    fn write_limit(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let end_s = self.phases.last().map_or(0.0, |phase| phase.end_s);
        match self.time_to_ready_s {
            Some(ready_s) => write!(formatter, "Ready after **{ready_s:.1} s**.")?,
            None => write!(formatter, "**Not ready after {end_s:.1} s.**")?,
        }
        if let Some(bytes) = self.verified_bytes {
            write!(formatter, " It had verified {}.", format_bytes(bytes))?;
        }
        if let Some((limit_s, bytes)) = self.limit_s.zip(self.limit_bytes).filter(|(limit_s, _)| *limit_s > 0.0) {
            let LinkCapacity { cell_count, cell_bits_per_second } = self.link;
            let (size, megabits) = (format_bytes(bytes), cell_bits_per_second / 1e6);
            write!(
                formatter,
                " The limit is **{limit_s:.1} s**: the {size} to copy, at {cell_count} × {megabits} Mbit/s."
            )?;
            if let Some(ready_s) = self.time_to_ready_s {
                write!(formatter, " The ratio is {:.2}.", ready_s / limit_s)?;
            }
        }
        writeln!(formatter)
    }

    fn write_activity(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Interval { name, end_s, is_finished, server, devices, airtime_share, .. } = &self.until_90_percent;
        let name = if *is_finished { name } else { "all that was measured" };
        writeln!(
            formatter,
            "\n| The first {end_s:.1} s: {name} | Computing | On disk | Sending | Waiting |\n|---|--:|--:|--:|--:|"
        )?;
        writeln!(formatter, "| The server, of {} cores | {server} |", self.core_count)?;
        devices
            .iter()
            .try_for_each(|devices| writeln!(formatter, "| A connected device, of one core | {devices} |"))?;
        let [busy, idle] = [*airtime_share, (1.0 - airtime_share).max(0.0)].map(format_share);
        writeln!(formatter, "\nThey waited for the link in {busy} of that time, and beside an idle link in {idle}.")
    }
}

impl Display for Activity {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str(&[self.computing, self.on_disk, self.sending, self.waiting].map(format_share).join(" | "))
    }
}

fn write_phase(formatter: &mut Formatter<'_>, phase: &Interval) -> fmt::Result {
    let Interval { name, start_s, end_s, server, dropped_packets, .. } = phase;
    let (suffix, duration_s) = (if phase.is_finished { "" } else { " (unfinished)" }, end_s - start_s);
    let [airtime, collided] = [phase.airtime_share, phase.collided_share].map(format_share);
    let [uplink, downlink] = [phase.uplink_bytes, phase.downlink_bytes].map(format_bytes);
    writeln!(
        formatter,
        "| {name}{suffix} | {end_s:.1} s | {duration_s:.1} s | {server} | {airtime} | {collided} | {uplink} | {downlink} | \
         {dropped_packets} |"
    )
}

fn write_milestone(formatter: &mut Formatter<'_>, milestone: &Milestone) -> fmt::Result {
    let Milestone { name, device_count, unfinished, .. } = milestone;
    let [p50, p90, mut last] = [milestone.p50_s, milestone.p90_s, milestone.last_s].map(|time| format_time(time, "s"));
    if *unfinished > 0 {
        last += &format!("; {unfinished} never");
    }
    let Causes { absent, slow_radio, more_work, waiting } = milestone.last_devices;
    let causes = [
        (absent, "were out of range"),
        (slow_radio, "had a slow radio"),
        (more_work, "had more work"),
        (waiting, "waited"),
    ];
    let causes = causes.iter().filter(|(count, _)| *count > 0).map(|(count, cause)| format!("{count} {cause}"));
    writeln!(formatter, "| {name} | {device_count} | {p50} | {p90} | {last} | {} |", Vec::from_iter(causes).join(", "))
}

fn format_share(share: f64) -> String {
    format!("{:.1}%", 100.0 * share)
}

//! What a run measures.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use pallas_lab::emulator::LinkCounters;
use tokio::time::Instant;

use crate::device::RequestTimes;
use crate::site::Site;

/// Each time is `None` if the run ended before it.
#[derive(Debug, Default)]
pub struct RebuildTimes {
    pub serving: Option<Duration>,
    pub ready: Option<Duration>,
    /// From `serving` on.
    pub drain: Option<Duration>,
    /// When 95% of the subscribers have all writes of the drain.
    pub current: Option<Duration>,
}

impl fmt::Display for RebuildTimes {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let [serving, ready, drain] = [self.serving, self.ready, self.drain]
            .map(|time| time.map_or("never".into(), |time| format!("{:.1} s", time.as_secs_f64())));
        write!(formatter, "serving {serving}, ready {ready}, drain {drain}")?;
        self.current.map_or(Ok(()), |time| write!(formatter, ", current {:.1} s", time.as_secs_f64()))
    }
}

/// The requests that the devices in range started in one period.
pub struct ServiceReport {
    duration: Duration,
    /// Sorted. An unanswered request counts as [`Duration::MAX`].
    latencies: Vec<Duration>,
    /// The requests of any period that were answered in this one.
    answer_count: usize,
    /// Those of the subscribers, like `latencies`.
    lags: Vec<Duration>,
    counters: LinkCounters,
}

impl ServiceReport {
    pub fn new(site: &Site, start: Instant, end: Instant, counters: LinkCounters) -> Self {
        let requests: Vec<RequestTimes> = Vec::from_iter(site.iter_devices_in_range().flat_map(|device| {
            let device = device.lock();
            [&device.writes[..], &device.reads].concat()
        }));
        let started = requests.iter().filter(|(time, _)| (start..end).contains(time));
        let mut latencies = Vec::from_iter(started.map(|&(time, end)| end.map_or(Duration::MAX, |end| end - time)));
        latencies.sort_unstable();
        let answers = requests.iter().filter_map(|&(_, time)| time).filter(|time| (start..end).contains(time));
        Self {
            duration: end - start,
            latencies,
            answer_count: answers.count(),
            lags: site.list_lags(start..end),
            counters,
        }
    }

    #[cfg(test)]
    pub fn get_latency(&self, quantile: f64) -> Duration {
        get_quantile(&self.latencies, quantile)
    }

    pub fn get_answers_per_second(&self) -> f64 {
        self.answer_count as f64 / self.duration.as_secs_f64()
    }
}

impl fmt::Display for ServiceReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let [median, tail] = format_quantiles(&self.latencies);
        write!(
            formatter,
            "{:.0} answers/s, p50 {median}, p99 {tail}, {} unanswered, {:.1} accesses each, {}",
            self.get_answers_per_second(),
            self.latencies.iter().filter(|&&latency| latency == Duration::MAX).count(),
            self.counters.channel_accesses as f64 / self.answer_count as f64,
            describe_channel(self.counters, self.duration),
        )?;
        let megabytes = (self.counters.uplink_bytes + self.counters.downlink_bytes) as f64 / 1e6;
        write!(formatter, ", {megabytes:.2} MB")?;
        let [median, tail] = format_quantiles(&self.lags);
        if self.lags.is_empty() {
            Ok(())
        } else {
            write!(formatter, "; {} changes, lag p50 {median}, p99 {tail}", self.lags.len())
        }
    }
}

fn get_quantile(sorted: &[Duration], quantile: f64) -> Duration {
    sorted.get((quantile * sorted.len() as f64) as usize).copied().unwrap_or(Duration::MAX)
}

/// Returns the median and the 99th percentile.
fn format_quantiles(sorted: &[Duration]) -> [String; 2] {
    [0.5, 0.99].map(|quantile| match get_quantile(sorted, quantile) {
        Duration::MAX => "never".into(),
        duration => format!("{} ms", duration.as_millis()),
    })
}

fn describe_channel(counters: LinkCounters, duration: Duration) -> String {
    format!(
        "airtime {:.0}%, collided {:.0}%, dropped {}",
        100.0 * counters.airtime_s / duration.as_secs_f64(),
        100.0 * counters.collisions as f64 / counters.channel_accesses as f64,
        counters.overflow_packets,
    )
}

/// The keys of `counts` say whether a device is the sender.
fn format_rates(counts: &BTreeMap<(bool, impl fmt::Display), u64>, interval: Duration) -> String {
    let [downlink, uplink] = [false, true].map(|is_uplink| {
        let counts = counts.iter().filter(|((other, _), _)| *other == is_uplink);
        let rates = counts.map(|((_, kind), &count)| format!(" {kind} {:.0}", count as f64 / interval.as_secs_f64()));
        String::from_iter(rates)
    });
    format!("up{uplink}; down{downlink}")
}

/// Prints the server's state, the use of the link and the packets and messages a second of each kind, once in each `interval`.
pub async fn print_timeline(site: Arc<Site>, interval: Duration) {
    let (start_time, mut previous) = (Instant::now(), site.network.lock().medium.counters);
    site.network.lock().packet_counts.clear();
    site.network.lock().message_counts = Some(BTreeMap::new());
    loop {
        tokio::time::sleep(interval).await;
        let counters = site.network.lock().medium.counters;
        let difference = counters - std::mem::replace(&mut previous, counters);
        let packet_counts = std::mem::take(&mut site.network.lock().packet_counts);
        let message_counts = site.network.lock().message_counts.replace(BTreeMap::new()).unwrap_or_default();
        let (packets, messages) = (format_rates(&packet_counts, interval), format_rates(&message_counts, interval));
        let server = site.server.lock().clone();
        let state = server.map_or("no server".into(), |server| {
            let server = server.lock();
            let status = server.machine.get_status(server.get_time());
            let restored_bytes = status.archive.restore.map_or(0, |restore| restore.received_bytes);
            let megabytes = (restored_bytes + server.log_index.content_bytes) as f64 / 1e6;
            format!("{:?} {} {megabytes:.1} MB", status.state, status.saved_position.0)
        });
        let (time, channel) = (start_time.elapsed().as_secs_f64(), describe_channel(difference, interval));
        println!("{time:5.1} {state}; {channel}; {packets}\n      messages {messages}");
    }
}

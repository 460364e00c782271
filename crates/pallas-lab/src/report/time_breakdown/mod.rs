//! Where the time of a rebuild goes. README.md says how each figure is measured.

mod markdown;
#[cfg(test)]
mod tests;

use serde::Serialize;

use super::RebuildReport;
use crate::host::ProcessTimes;
use crate::link::LinkCounters;
use crate::scenario::LinkConfig;
use crate::site::RestoreProgress;

/// A device has more work than the others from this multiple of their median.
const MORE_WORK_FACTOR: u64 = 2;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct LinkCapacity {
    pub cell_count: usize,
    pub cell_bits_per_second: f64,
}

impl LinkCapacity {
    pub fn new(config: &LinkConfig) -> Self {
        Self { cell_count: config.cells, cell_bits_per_second: config.rate.0 }
    }

    fn compute_transfer_time_s(self, bytes: u64) -> f64 {
        8.0 * bytes as f64 / (self.cell_count as f64 * self.cell_bits_per_second)
    }
}

/// The raw measurements of a rebuild. Times count from the start of the server's process.
#[derive(Clone)]
pub struct RebuildProfile {
    pub link: LinkCapacity,
    pub core_count: usize,
    /// In time order, from time 0.
    pub samples: Vec<ProfileSample>,
    pub devices: Vec<DeviceRecord>,
    /// When the server had read the manifest and the first stripe.
    pub pull_start_s: Option<f64>,
    /// The last progress that the server reported.
    pub restore: Option<RestoreProgress>,
}

/// Counters that only grow.
#[derive(Clone, Copy, Default)]
pub struct ProfileSample {
    pub time_s: f64,
    pub link: LinkCounters,
    pub server_times: ProcessTimes,
    /// The sums over the devices, each while it is connected.
    pub device_times: ProcessTimes,
    pub device_sending_s: f64,
}

#[derive(Clone, Copy, Default)]
pub struct DeviceRecord {
    pub is_slow: bool,
    pub has_subscription: bool,
    pub first_absence_s: Option<f64>,
    /// What it sent before the server served.
    pub sent_bytes: u64,
    pub backlog_count: usize,
    pub joined_s: Option<f64>,
    pub sent_s: Option<f64>,
    pub saved_s: Option<f64>,
    pub drained_s: Option<f64>,
    pub current_s: Option<f64>,
}

#[derive(Serialize)]
pub struct TimeBreakdown {
    server: String,
    start_s: f64,
    time_to_ready_s: Option<f64>,
    /// `limit_bytes` at the sum of the cells' rates.
    limit_s: Option<f64>,
    limit_bytes: Option<u64>,
    /// Present if the server never served.
    verified_bytes: Option<u64>,
    link: LinkCapacity,
    core_count: usize,
    phases: Vec<Interval>,
    /// From the start until 90% of the devices have had a write saved, or else to the end of the measurement.
    until_90_percent: Interval,
    milestones: Vec<Milestone>,
}

#[derive(Serialize)]
struct Interval {
    name: &'static str,
    start_s: f64,
    end_s: f64,
    is_finished: bool,
    server: Activity,
    /// `None` if the interval has no sample of the devices.
    devices: Option<Activity>,
    airtime_share: f64,
    collided_share: f64,
    uplink_bytes: u64,
    downlink_bytes: u64,
    dropped_packets: u64,
}

/// Shares of the time. `computing` is a share of the node's cores.
#[derive(Clone, Copy, Serialize)]
struct Activity {
    computing: f64,
    on_disk: f64,
    sending: f64,
    waiting: f64,
}

/// When the devices reached one step of the rebuild.
#[derive(Serialize)]
struct Milestone {
    name: &'static str,
    device_count: usize,
    p50_s: Option<f64>,
    p90_s: Option<f64>,
    /// The last of those that finished.
    last_s: Option<f64>,
    unfinished: usize,
    /// The last tenth and all that did not finish, each under the first cause that applies.
    last_devices: Causes,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize)]
struct Causes {
    absent: usize,
    slow_radio: usize,
    more_work: usize,
    waiting: usize,
}

impl RebuildProfile {
    pub fn new(link: LinkCapacity, core_count: usize) -> Self {
        Self { link, core_count, samples: Vec::new(), devices: Vec::new(), pull_start_s: None, restore: None }
    }

    pub fn build_breakdown(&self, rebuild: &RebuildReport) -> TimeBreakdown {
        let subscribers: Vec<_> = self.devices.iter().copied().filter(|device| device.has_subscription).collect();
        let count_backlog = |device: &DeviceRecord| device.backlog_count as u64;
        let saved = Milestone::new("has had a write saved", &self.devices, |device| device.saved_s, |_| 0);
        let until_90_percent = self.measure_interval("until 90% of the devices have saved", 0.0, saved.p90_s);
        let mut milestones = vec![
            Milestone::new("has joined the new epoch", &self.devices, |device| device.joined_s, |_| 0),
            Milestone::new("has sent its fragments", &self.devices, |device| device.sent_s, |device| device.sent_bytes),
            saved,
            Milestone::new("has drained its backlog", &self.devices, |device| device.drained_s, count_backlog),
            Milestone::new("has current subscriptions", &subscribers, |device| device.current_s, |_| 0),
        ];
        milestones.retain(|milestone| milestone.device_count > 0);
        let restore = self.restore.filter(|_| rebuild.time_to_serving_s.is_none());
        let is_deferred = rebuild.time_to_serving_s != rebuild.time_to_complete_copy_s;
        let limit_bytes = self.restore.filter(|_| is_deferred).map(|last| last.total_bytes).or(rebuild.stored_bytes);
        TimeBreakdown {
            server: rebuild.server.clone(),
            start_s: rebuild.start_s,
            time_to_ready_s: rebuild.time_to_ready_s,
            limit_s: limit_bytes.map(|bytes| self.link.compute_transfer_time_s(bytes)),
            limit_bytes,
            verified_bytes: restore.map(|restore| restore.verified_bytes),
            link: self.link,
            core_count: self.core_count,
            phases: self.list_phases(rebuild, !subscribers.is_empty()),
            until_90_percent,
            milestones,
        }
    }

    /// Omits a phase that ends with an earlier one. The first phase that has not ended is the last.
    fn list_phases(&self, rebuild: &RebuildReport, has_subscriptions: bool) -> Vec<Interval> {
        let drained_s = rebuild.time_to_serving_s.zip(rebuild.time_to_drain_s).map(|(serving, drain)| serving + drain);
        let ends = [
            ("discovery and election", rebuild.time_to_elected_s),
            ("handshakes, tail and manifest", self.pull_start_s.or(rebuild.time_to_serving_s)),
            ("pull, until serving", rebuild.time_to_serving_s),
            ("first saves and reads, until ready", rebuild.time_to_ready_s),
            ("rest of the drain", drained_s),
            ("subscriptions catch up", if has_subscriptions { rebuild.time_to_current_s } else { Some(0.0) }),
            ("copy of the deferred attachments", rebuild.time_to_complete_copy_s),
        ];
        let (mut phases, mut start_s) = (Vec::new(), 0.0);
        for (name, end_s) in ends {
            if end_s.is_none_or(|end_s| end_s > start_s) {
                phases.push(self.measure_interval(name, start_s, end_s));
            }
            let Some(end_s) = end_s else { break };
            start_s = start_s.max(end_s);
        }
        phases
    }

    /// Uses the nearest samples outside the interval. Without `end_s`, it lasts to the last sample.
    fn measure_interval(&self, name: &'static str, start_s: f64, end_s: Option<f64>) -> Interval {
        let first = self.samples[self.samples.partition_point(|sample| sample.time_s <= start_s) - 1];
        let last_index = self.samples.partition_point(|sample| end_s.is_none_or(|end_s| sample.time_s < end_s));
        let last = self.samples[last_index.min(self.samples.len() - 1)];
        let (link, duration_s) = (last.link - first.link, (last.time_s - first.time_s).max(f64::MIN_POSITIVE));
        let [mut server_times, mut device_times] = [ProcessTimes::default(); 2];
        server_times.add_interval(first.server_times, last.server_times);
        device_times.add_interval(first.device_times, last.device_times);
        let server_sending = self.link.compute_transfer_time_s(link.downlink_bytes) / duration_s;
        let device_sending = 1e3 * (last.device_sending_s - first.device_sending_s) / device_times.elapsed_ms as f64;
        Interval {
            name,
            start_s,
            end_s: end_s.unwrap_or(last.time_s),
            is_finished: end_s.is_some(),
            server: Activity::new(server_times, self.core_count, server_sending),
            devices: (device_times.elapsed_ms > 0).then(|| Activity::new(device_times, 1, device_sending)),
            airtime_share: link.airtime_s / duration_s,
            collided_share: link.collisions as f64 / link.channel_accesses.max(1) as f64,
            uplink_bytes: link.uplink_bytes,
            downlink_bytes: link.downlink_bytes,
            dropped_packets: link.overflow_packets,
        }
    }
}

impl Activity {
    fn new(times: ProcessTimes, core_count: usize, sending: f64) -> Self {
        let [cpu_share, on_disk] = [times.cpu_ms, times.disk_ms].map(|ms| ms as f64 / times.elapsed_ms.max(1) as f64);
        let computing = cpu_share / core_count as f64;
        Self { computing, on_disk, sending, waiting: (1.0 - computing - on_disk - sending).max(0.0) }
    }
}

impl Milestone {
    fn new(
        name: &'static str,
        devices: &[DeviceRecord],
        get_time_s: fn(&DeviceRecord) -> Option<f64>,
        get_work: fn(&DeviceRecord) -> u64,
    ) -> Self {
        let get_sort_time = |device: &DeviceRecord| get_time_s(device).unwrap_or(f64::INFINITY);
        let mut devices = devices.to_vec();
        devices.sort_by(|left, right| get_sort_time(left).total_cmp(&get_sort_time(right)));
        let [median_count, p90_count] = [50, 90].map(|percent| (devices.len() * percent).div_ceil(100));
        let finished_count = devices.partition_point(|device| get_time_s(device).is_some());
        let get_rank_time = |count: usize| get_time_s(devices.get(count.checked_sub(1)?)?);

        let median_work = devices.iter().map(get_work).collect::<super::Spread>().median;
        let mut last_devices = Causes::default();
        for device in &devices[p90_count.min(finished_count)..] {
            *match device {
                _ if device.first_absence_s.is_some_and(|time_s| time_s <= get_sort_time(device)) => {
                    &mut last_devices.absent
                }
                _ if device.is_slow => &mut last_devices.slow_radio,
                _ if get_work(device) >= MORE_WORK_FACTOR * median_work.max(1) => &mut last_devices.more_work,
                _ => &mut last_devices.waiting,
            } += 1;
        }
        Self {
            name,
            device_count: devices.len(),
            p50_s: get_rank_time(median_count),
            p90_s: get_rank_time(p90_count),
            last_s: get_rank_time(finished_count),
            unfinished: devices.len() - finished_count,
            last_devices,
        }
    }
}

//! Samples a rebuild for the table of where its time goes: the link, the processes, and each device's progress.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::Mutex;

use crate::checker::{DeviceState, DeviceStatus};
use crate::host::ProcessTimes;
use crate::load::{Client, Follower, FollowerKind, Load};
use crate::report::{DeviceRecord, LinkCapacity, ProfileSample, RebuildProfile};
use crate::site::{Server, Site};

const SAMPLE_PERIOD: Duration = Duration::from_millis(250);
/// A device has sent its fragments once it has sent this share of all that it sends before the server serves.
const SENT_SHARE: f64 = 0.95;

pub struct Profiler {
    start: Instant,
    server: Arc<Server>,
    state: Mutex<ProfilerState>,
}

struct ProfilerState {
    profile: RebuildProfile,
    devices: Vec<DeviceTracker>,
    /// The sums over the devices since the start.
    device_times: ProcessTimes,
    device_sending_s: f64,
    serving_since: Option<Instant>,
}

struct DeviceTracker {
    client: Arc<Client>,
    record: DeviceRecord,
    subscriptions: Vec<Arc<Follower>>,
    was_connected: bool,
    last_times: ProcessTimes,
    last_upload_bytes: u64,
    /// The bytes sent since the start, at each time at which they grew before the server served.
    uploads: Vec<(f64, u64)>,
    /// The number of writes that were scheduled when the server began to serve.
    scheduled_count: u64,
}

impl Profiler {
    pub fn new(load: &Arc<Load>, server: Arc<Server>, start: Instant, link: LinkCapacity) -> Self {
        let subscriptions = load.list_followers(FollowerKind::Subscription);
        let create_tracker = |client: Arc<Client>| {
            let device = &client.device;
            let is_slow = device.get_settings().bits_per_second.is_some_and(|rate| rate < link.cell_bits_per_second);
            DeviceTracker {
                record: DeviceRecord { is_slow, ..DeviceRecord::default() },
                subscriptions: subscriptions.iter().filter(|held| Arc::ptr_eq(&held.device, device)).cloned().collect(),
                was_connected: false,
                last_times: device.node.get_process().times,
                last_upload_bytes: load.site.link.get_upload(device.number).bytes,
                uploads: Vec::new(),
                scheduled_count: 0,
                client,
            }
        };
        let core_count = load.site.spec.scenario.server.cores.or(std::thread::available_parallelism().ok());
        let mut profile = RebuildProfile::new(link, core_count.map_or(1, usize::from));
        profile.samples.push(ProfileSample { link: load.site.link.get_counters(), ..ProfileSample::default() });
        let devices = load.filter_clients(|_| true).into_iter().map(create_tracker).collect();
        let (device_times, device_sending_s, serving_since) = Default::default();
        let state = Mutex::new(ProfilerState { profile, devices, device_times, device_sending_s, serving_since });
        Self { start, server, state }
    }

    /// Samples until it is cancelled.
    pub async fn run_sampling(&self, site: &Site) {
        let sample_periodically = async {
            loop {
                tokio::time::sleep(SAMPLE_PERIOD).await;
                self.take_sample(site);
            }
        };
        let device_count = self.state.lock().devices.len();
        tokio::join!(sample_periodically, join_all((0..device_count).map(|index| self.wait_until_joined(site, index))));
    }

    /// Polls the device, at a tenth of the time so far, until it reports the server's epoch.
    async fn wait_until_joined(&self, site: &Site, index: usize) {
        let device = self.state.lock().devices[index].client.device.clone();
        loop {
            tokio::time::sleep(SAMPLE_PERIOD.max(self.start.elapsed() / 10).min(20 * SAMPLE_PERIOD)).await;
            if let Some(server) =
                self.server.get_observation().filter(|_| self.server.is_elected() && device.is_connected())
                && let Some(status) = site.fetch_status::<DeviceStatus>(&device.node).await
                && status.epoch == server.status.epoch
                && status.state != DeviceState::Offline
            {
                self.state.lock().devices[index].record.joined_s = Some(self.start.elapsed().as_secs_f64());
                return;
            }
        }
    }

    /// Call this when the server begins to serve. It fixes each device's fragments and backlog.
    pub fn begin_service(&self, site: &Site, serving_since: Instant) {
        self.take_sample(site);
        let mut state = self.state.lock();
        state.serving_since = Some(serving_since);
        for DeviceTracker { client, record, uploads, scheduled_count, .. } in &mut state.devices {
            let min_bytes = SENT_SHARE * record.sent_bytes as f64;
            record.sent_s =
                std::mem::take(uploads).iter().find(|(_, bytes)| *bytes as f64 >= min_bytes).map(|sample| sample.0);
            (*scheduled_count, record.backlog_count) = (client.get_scheduled_count(), client.count_unsettled_writes());
        }
    }

    pub fn take_sample(&self, site: &Site) {
        let (time_s, state) = (self.start.elapsed().as_secs_f64(), &mut *self.state.lock());
        for tracker in &mut state.devices {
            let device = tracker.client.device.clone();
            let is_connected = site.is_connected_to(&device, &self.server.node);
            let (times, upload_bytes) = (device.node.get_process().times, site.link.get_upload(device.number).bytes);
            let sent_bytes = upload_bytes - std::mem::replace(&mut tracker.last_upload_bytes, upload_bytes);
            let last_times = std::mem::replace(&mut tracker.last_times, times);
            if is_connected {
                let rate = device.get_settings().bits_per_second.unwrap_or(f64::INFINITY);
                state.device_sending_s += 8.0 * sent_bytes as f64 / rate.min(state.profile.link.cell_bits_per_second);
                state.device_times.add_interval(last_times, times);
                tracker.was_connected = true;
            } else {
                tracker.record.first_absence_s.get_or_insert(time_s);
            }
            match state.serving_since {
                Some(serving_since) => tracker.update_service(time_s, serving_since),
                None if sent_bytes > 0 => {
                    tracker.record.sent_bytes += sent_bytes;
                    tracker.uploads.push((time_s, tracker.record.sent_bytes));
                }
                None => {}
            }
        }
        if let Some(restore) = self.server.get_observation().and_then(|observation| observation.archive.restore) {
            state.profile.restore = Some(restore);
            state.profile.pull_start_s = state.profile.pull_start_s.or((restore.fetched_bytes > 0).then_some(time_s));
        }
        state.profile.samples.push(ProfileSample {
            time_s,
            link: site.link.get_counters(),
            server_times: self.server.node.get_process().times,
            device_times: state.device_times,
            device_sending_s: state.device_sending_s,
        });
    }

    /// Covers the devices that were connected to the server at any time so far.
    pub fn get_profile(&self) -> RebuildProfile {
        let state = self.state.lock();
        let trackers = state.devices.iter().filter(|tracker| tracker.was_connected);
        let copy_record = |tracker: &DeviceTracker| DeviceRecord {
            has_subscription: !tracker.subscriptions.is_empty(),
            ..tracker.record
        };
        RebuildProfile { devices: trackers.map(copy_record).collect(), ..state.profile.clone() }
    }
}

impl DeviceTracker {
    fn update_service(&mut self, time_s: f64, serving_since: Instant) {
        let Self { client, record, .. } = self;
        if record.saved_s.is_none() && client.get_last_saved().is_some_and(|(time, _)| time >= serving_since) {
            record.saved_s = Some(time_s);
        }
        if client.has_settled_writes(self.scheduled_count) {
            record.drained_s.get_or_insert(time_s);
        }
        // An absence after the device was current is no part of the rebuild.
        if client.device.is_connected() {
            let is_current = self.subscriptions.iter().all(|subscription| subscription.is_current());
            record.current_s = is_current.then(|| record.current_s.unwrap_or(time_s));
        }
    }
}

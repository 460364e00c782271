//! Open-loop load through the devices' HTTP API. Every request and response goes into the run record.

pub mod api;
mod arrivals;
mod client;
mod copies;
mod followers;
mod latency;
mod photos;
mod source;

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use parking_lot::{Mutex, RwLock};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::{Semaphore, watch};

use crate::checker::Consistency;
use crate::scenario::Backlog;
use crate::site::{Device, Node, Site};
use crate::statistics::{Histogram, LoadCounters};
use crate::workload::{Key, TraceLine};
pub use client::Client;
pub use followers::{Follower, FollowerKind, MAX_CURRENT_LAG};
pub use latency::{AppLatencies, PhaseReport};
use latency::{Latencies, Measurement, RequestClass};
use photos::Photo;
pub use photos::{SavedAttachment, draw_photo_size};
pub use source::{HistorySample, LiveTrace};
use source::{ReadTargets, create_random_write};

/// Each read in flight holds a connection.
const MAX_READS_IN_FLIGHT: usize = 4000;
/// The limit on writes that wait in the lab for their device to accept earlier ones.
const MAX_UNSENT_WRITES: u64 = 500_000;
const PROBE_BYTES: usize = 32;
/// The pages a second, over all subscriptions, that are recorded for the checker.
const SUBSCRIPTION_SAMPLES_PER_SECOND: f64 = 10.0;

#[derive(Clone, Debug, Default)]
pub struct LoadSettings {
    pub writes_per_second: f64,
    pub reads_per_second: f64,
    searches_per_second: f64,
    photos_per_second: f64,
    samples_per_second: f64,
    /// The numbers of the devices that carry the load.
    pub devices: Arc<[usize]>,
}

pub struct Load {
    pub site: Arc<Site>,
    pub settings: watch::Sender<LoadSettings>,
    pub latencies: Mutex<Latencies>,
    pub counters: Mutex<LoadCounters>,
    /// How long after its scheduled time each request was issued.
    pub schedule_lag: Mutex<Histogram>,
    pub saved_photos: Mutex<Vec<SavedAttachment>>,
    /// The position after which change streams start.
    preload_position: u64,
    followers: RwLock<Vec<Arc<Follower>>>,
    /// Indexed by device number.
    clients: Mutex<Vec<Arc<Client>>>,
    trace: LiveTrace,
    /// Admits one backlog at a time to `trace`, whose lock is fair, so that arrivals do not wait behind hundreds.
    backlog_lock: tokio::sync::Mutex<()>,
    read_targets: Mutex<ReadTargets>,
    read_permits: Arc<Semaphore>,
    rng: Mutex<SmallRng>,
}

impl Load {
    pub fn new(site: &Arc<Site>, trace: LiveTrace, history: HistorySample, preload_position: u64) -> Arc<Self> {
        let scenario = &site.spec.scenario;
        Arc::new(Self {
            site: site.clone(),
            settings: watch::Sender::new(LoadSettings {
                writes_per_second: scenario.workload.writes_per_second,
                reads_per_second: scenario.workload.reads_per_second,
                searches_per_second: scenario.workload.searches_per_second,
                photos_per_second: scenario.workload.photos_per_second,
                samples_per_second: SUBSCRIPTION_SAMPLES_PER_SECOND,
                devices: (0..scenario.count_devices()).collect(),
            }),
            latencies: Mutex::default(),
            counters: Mutex::default(),
            schedule_lag: Mutex::default(),
            saved_photos: Mutex::default(),
            preload_position,
            followers: RwLock::default(),
            clients: Mutex::default(),
            trace,
            backlog_lock: tokio::sync::Mutex::default(),
            read_targets: Mutex::new(ReadTargets::new(history)),
            read_permits: Arc::new(Semaphore::new(MAX_READS_IN_FLIGHT)),
            rng: Mutex::new(SmallRng::seed_from_u64(site.spec.seed)),
        })
    }

    /// Starts the load at the scenario's rates. This moment is the origin of the scenario's times.
    pub fn start_arrivals(self: &Arc<Self>, search_texts: Vec<Arc<str>>) {
        let site = &self.site;
        site.load_start.set(Instant::now()).expect("a site has one load");
        site.tasks.spawn_fallible_task(self.clone().generate_writes());
        site.spawn_task(self.clone().generate_reads());
        site.spawn_task(self.clone().generate_searches(search_texts));
        site.spawn_task(self.clone().generate_photos());
        site.spawn_task(self.clone().generate_subscription_samples());
        site.spawn_task(self.clone().end_interrupted_measurements());
    }

    /// Also ends the measurement of each follower's lag.
    pub fn stop_arrivals(&self) {
        self.settings.send_modify(|settings| {
            *settings = LoadSettings { devices: settings.devices.clone(), ..Default::default() }
        });
        self.followers.read().iter().for_each(|follower| follower.end_measurements(self));
    }

    /// Returns the client of device `number`. Clients start on first use, because clones appear during the run.
    pub fn get_client(self: &Arc<Self>, number: usize) -> Arc<Client> {
        let mut clients = self.clients.lock();
        while clients.len() <= number {
            let client = Arc::new(Client::new(self.site.get_device(clients.len())));
            self.site.spawn_task(client.clone().send_writes(self.clone()));
            self.site.spawn_task(client.clone().await_saves(self.clone()));
            self.site.spawn_task(client.clone().track_copies(self.clone()));
            clients.push(client);
        }
        clients[number].clone()
    }

    pub fn filter_clients(self: &Arc<Self>, predicate: impl Fn(&Device) -> bool) -> Vec<Arc<Client>> {
        self.site.filter_devices(predicate).iter().map(|device| self.get_client(device.number)).collect()
    }

    pub fn list_connected_clients(self: &Arc<Self>, server: &Node) -> Vec<Arc<Client>> {
        self.filter_clients(|device| self.site.is_connected_to(device, server))
    }

    pub fn list_recent_keys(&self) -> Vec<Key> {
        self.read_targets.lock().list_recent_keys()
    }

    async fn read_trace(&self) -> Result<Option<TraceLine<'static>>> {
        let mut line = self.trace.read_write().await?;
        while line.as_ref().is_some_and(|line| line.attachment.is_some()) {
            self.site
                .add_warning("the live load omits the trace's attachments; only the history carries them".to_owned());
            line = self.trace.read_write().await?;
        }
        if line.is_none() {
            self.site.add_warning("the trace ended before the run, so the write load stopped".to_owned());
        }
        Ok(line)
    }

    fn submit_write(self: &Arc<Self>, device: &Device, line: TraceLine<'static>, scheduled: Option<Instant>) {
        self.read_targets.lock().add_live_write(&line);
        self.queue_write(device, line, None, scheduled);
    }

    /// Queues `line`, or the `photo` that it stands for, on `device`. Its latency counts from `scheduled`, if that is
    /// given and the device is connected.
    fn queue_write(
        self: &Arc<Self>,
        device: &Device,
        line: TraceLine<'static>,
        photo: Option<Photo>,
        scheduled: Option<Instant>,
    ) {
        let class = match photo {
            Some(_) => RequestClass::Photo,
            None => RequestClass::from_value_size(line.get_value_text().map_or(0, str::len)),
        };
        let scheduled = scheduled.filter(|_| device.is_connected());
        let measurement = scheduled.map(|scheduled| self.begin_measurement(class, device, scheduled));
        let mut counters = self.counters.lock();
        if counters.scheduled_writes - counters.sent_writes >= MAX_UNSENT_WRITES {
            counters.dropped_requests += 1;
            return;
        }
        counters.scheduled_writes += 1;
        drop(counters);
        self.get_client(device.number).queue_write(line, photo, measurement);
    }

    /// Sends a small write that tests whether `device` can get a write saved.
    pub fn submit_probe(self: &Arc<Self>, device: &Device) {
        let line = create_random_write(device.number, PROBE_BYTES, &mut self.rng.lock());
        self.submit_write(device, line, None);
    }

    pub async fn enqueue_backlog(self: &Arc<Self>, device: &Device, backlog: Backlog) -> Result<()> {
        let _guard = self.backlog_lock.lock().await;
        let (mut write_count, mut byte_count) = (0, 0);
        loop {
            let line = match backlog {
                Backlog::TraceWrites(count) if write_count < count => self.read_trace().await?,
                Backlog::TraceBytes(bytes) if byte_count < bytes => self.read_trace().await?,
                Backlog::RandomWrites { count, write_bytes } if write_count < count => {
                    Some(create_random_write(device.number, write_bytes as usize, &mut self.rng.lock()))
                }
                _ => None,
            };
            let Some(line) = line else { return Ok(()) };
            write_count += 1;
            byte_count += serde_json::to_string(&line)?.len() as u64 + 1;
            self.submit_write(device, line, Some(Instant::now()));
        }
    }

    pub fn spawn_read(
        self: &Arc<Self>,
        device: Arc<Device>,
        key: Key,
        consistency: Consistency,
        measurement: Option<Measurement>,
    ) {
        let load = self.clone();
        self.spawn_request(measurement, async move {
            let is_answered = api::read_record(&load.site, &device, key, consistency).await;
            load.counters.lock().answered_reads += u64::from(is_answered);
            is_answered
        });
    }

    /// Runs a read of any kind, which returns whether it was answered.
    fn spawn_request(
        self: &Arc<Self>,
        measurement: Option<Measurement>,
        request: impl Future<Output = bool> + Send + 'static,
    ) {
        let Ok(permit) = self.read_permits.clone().try_acquire_owned() else {
            self.counters.lock().dropped_requests += 1;
            return;
        };
        let load = self.clone();
        self.site.spawn_task(async move {
            if request.await {
                load.finish_measurement(measurement);
            }
            drop(permit);
        });
    }

    fn begin_measurement(&self, class: RequestClass, device: &Device, scheduled: Instant) -> Measurement {
        self.latencies.lock().begin_request(class, device.get_settings().group, scheduled)
    }

    fn finish_measurement(&self, measurement: Option<Measurement>) {
        if let Some(measurement) = measurement {
            self.latencies.lock().finish_request(measurement);
        }
    }

    /// Waits until no read is in flight.
    pub async fn wait_for_reads(&self) {
        let _ = self.read_permits.acquire_many(MAX_READS_IN_FLIGHT as u32).await;
    }
}

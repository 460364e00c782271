//! Open-loop load through the devices' HTTP API. Every request and response goes into the run record.

pub mod api;
mod arrivals;
mod client;
mod latency;
mod source;

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::{Semaphore, watch};

use crate::checker::Consistency;
use crate::scenario::Backlog;
use crate::site::{Device, Node, Site};
use crate::statistics::{Histogram, LoadCounters};
use crate::workload::{Key, TraceLine};
pub use client::Client;
pub use latency::PhaseReport;
use latency::{Latencies, Measurement, RequestClass};
pub use source::{HistorySample, LiveTrace};
use source::{ReadTargets, create_random_write};

/// Each read in flight holds a connection.
const MAX_READS_IN_FLIGHT: usize = 4000;
/// The limit on writes that wait in the lab for their device to accept earlier ones.
const MAX_UNSENT_WRITES: u64 = 500_000;
const PROBE_BYTES: usize = 32;

#[derive(Clone, Debug)]
pub struct LoadSettings {
    pub writes_per_second: f64,
    pub reads_per_second: f64,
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
    /// Starts the load at the scenario's rates. This moment is the origin of the scenario's times.
    pub fn start(site: &Arc<Site>, trace: LiveTrace, history: HistorySample) -> Arc<Self> {
        let scenario = &site.spec.scenario;
        let load = Arc::new(Self {
            site: site.clone(),
            settings: watch::Sender::new(LoadSettings {
                writes_per_second: scenario.workload.writes_per_second,
                reads_per_second: scenario.workload.reads_per_second,
                devices: (0..scenario.count_devices()).collect(),
            }),
            latencies: Mutex::default(),
            counters: Mutex::default(),
            schedule_lag: Mutex::default(),
            clients: Mutex::default(),
            trace,
            backlog_lock: tokio::sync::Mutex::default(),
            read_targets: Mutex::new(ReadTargets::new(history)),
            read_permits: Arc::new(Semaphore::new(MAX_READS_IN_FLIGHT)),
            rng: Mutex::new(SmallRng::seed_from_u64(site.spec.seed)),
        });
        site.load_start.set(Instant::now()).expect("a site has one load");
        site.tasks.spawn_fallible_task(load.clone().generate_writes());
        site.spawn_task(load.clone().generate_reads());
        load
    }

    pub fn stop_arrivals(&self) {
        self.settings.send_modify(|settings| (settings.writes_per_second, settings.reads_per_second) = (0.0, 0.0));
    }

    /// Returns the client of device `number`. Clients start on first use, because clones appear during the run.
    pub fn get_client(self: &Arc<Self>, number: usize) -> Arc<Client> {
        let mut clients = self.clients.lock();
        while clients.len() <= number {
            let client = Arc::new(Client::new(self.site.get_device(clients.len())));
            self.site.spawn_task(client.clone().send_writes(self.clone()));
            self.site.spawn_task(client.clone().await_saves(self.clone()));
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

    /// Queues `line` on `device`. Its latency counts from `scheduled`, if that is given and the device is connected.
    fn submit_write(self: &Arc<Self>, device: &Device, line: TraceLine<'static>, scheduled: Option<Instant>) {
        let class = RequestClass::from_value_size(line.get_value_text().map_or(0, str::len));
        let scheduled = scheduled.filter(|_| device.is_connected());
        let group_index = device.get_settings().group;
        let measurement = scheduled.map(|scheduled| self.latencies.lock().begin_request(class, group_index, scheduled));
        let mut counters = self.counters.lock();
        if counters.scheduled_writes - counters.sent_writes >= MAX_UNSENT_WRITES {
            counters.dropped_requests += 1;
            return;
        }
        counters.scheduled_writes += 1;
        drop(counters);
        self.read_targets.lock().add_live_write(&line);
        self.get_client(device.number).queue_write(line, measurement);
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
        let Ok(permit) = self.read_permits.clone().try_acquire_owned() else {
            self.counters.lock().dropped_requests += 1;
            return;
        };
        let load = self.clone();
        self.site.spawn_task(async move {
            if api::read_record(&load.site, &device, key, consistency).await {
                load.counters.lock().answered_reads += 1;
                load.finish_measurement(measurement);
            }
            drop(permit);
        });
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

//! Schedules requests as Poisson processes, whatever became of earlier requests.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::sync::watch;

use super::latency::RequestClass;
use super::photos::{Photo, draw_photo_size};
use super::{FollowerKind, Load, LoadSettings, api};
use crate::checker::Consistency;
use crate::scenario::PowerState;
use crate::site::Device;
use crate::statistics::draw_exponential;

/// Lower rates count as zero.
const MIN_REQUESTS_PER_SECOND: f64 = 1e-6;

struct Arrivals {
    settings: watch::Receiver<LoadSettings>,
    get_rate: fn(&LoadSettings) -> f64,
    previous: Instant,
    rng: SmallRng,
}

impl Arrivals {
    fn new(load: &Load, seed: u64, get_rate: fn(&LoadSettings) -> f64) -> Self {
        Self {
            settings: load.settings.subscribe(),
            get_rate,
            previous: Instant::now(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Sleeps until the next request is due, and returns its scheduled time.
    async fn wait_for_next(&mut self, load: &Load) -> Instant {
        loop {
            let rate = (self.get_rate)(&self.settings.borrow_and_update());
            if rate < MIN_REQUESTS_PER_SECOND {
                let _ = self.settings.changed().await;
            } else {
                self.previous += draw_exponential(Duration::from_secs_f64(1.0 / rate), &mut self.rng);
                let is_overdue = self.previous <= Instant::now();
                if is_overdue || tokio::time::timeout_at(self.previous.into(), self.settings.changed()).await.is_err() {
                    load.schedule_lag.lock().record_duration(self.previous.elapsed());
                    return self.previous;
                }
            }
            self.previous = Instant::now();
        }
    }
}

impl Load {
    pub(super) async fn generate_writes(self: Arc<Self>) -> Result<()> {
        let mut arrivals = Arrivals::new(&self, self.site.spec.seed, |settings| settings.writes_per_second);
        loop {
            let scheduled = arrivals.wait_for_next(&self).await;
            let Some(line) = self.read_trace().await? else { return Ok(()) };
            if let Some(device) =
                self.choose_device(line.device, |device| device.node.is_listening(), &mut arrivals.rng)
            {
                self.submit_write(&device, line, Some(scheduled));
            }
        }
    }

    pub(super) async fn generate_reads(self: Arc<Self>) {
        let mut arrivals = Arrivals::new(&self, !self.site.spec.seed, |settings| settings.reads_per_second);
        loop {
            let scheduled = arrivals.wait_for_next(&self).await;
            // Separate draws, so that a device does not read only the records that it wrote.
            let [reader, record] = [(); 2].map(|()| self.read_targets.lock().draw_target(&mut arrivals.rng).cloned());
            if let Some((reader, record)) = reader.zip(record)
                && let Some(device) = self.choose_device(reader.device, Device::is_connected, &mut arrivals.rng)
            {
                let measurement = self.begin_measurement(RequestClass::Read, &device, scheduled);
                self.spawn_read(device, record.key, Consistency::Confirmed, Some(measurement));
            }
        }
    }

    pub(super) async fn generate_searches(self: Arc<Self>, texts: Vec<Arc<str>>) {
        let mut arrivals = Arrivals::new(&self, self.derive_seed("searches"), |settings| settings.searches_per_second);
        loop {
            let scheduled = arrivals.wait_for_next(&self).await;
            let Some(text) = texts.choose(&mut arrivals.rng).cloned() else {
                return self.site.add_warning("the history has no indexed text, so there are no searches".to_owned());
            };
            let reader = self.read_targets.lock().draw_target(&mut arrivals.rng).map(|target| target.device);
            if let Some(device) =
                reader.and_then(|reader| self.choose_device(reader, Device::is_connected, &mut arrivals.rng))
            {
                let (site, measurement) =
                    (self.site.clone(), self.begin_measurement(RequestClass::Search, &device, scheduled));
                self.spawn_request(Some(measurement), async move { api::search_records(&site, &device, &text).await });
            }
        }
    }

    /// The author of a sampled write attaches each photo to that write's record.
    pub(super) async fn generate_photos(self: Arc<Self>) {
        let mut arrivals = Arrivals::new(&self, self.derive_seed("photos"), |settings| settings.photos_per_second);
        loop {
            let (scheduled, rng) = (arrivals.wait_for_next(&self).await, &mut arrivals.rng);
            let target = self.read_targets.lock().draw_target(rng).cloned();
            if let Some(target) = target
                && let Some(device) = self.choose_device(target.device, |device| device.node.is_listening(), rng)
            {
                let size = draw_photo_size(self.site.spec.scenario.workload.get_mean_photo_bytes(), rng);
                let photo = Photo { key: target.key, size, seed: rng.random() };
                self.queue_write(&device, photo.create_line(), Some(photo), Some(scheduled));
            }
        }
    }

    pub(super) async fn generate_subscription_samples(self: Arc<Self>) {
        let mut arrivals = Arrivals::new(&self, self.derive_seed("samples"), |settings| settings.samples_per_second);
        loop {
            arrivals.wait_for_next(&self).await;
            let follower = self.list_followers(FollowerKind::Subscription).choose(&mut arrivals.rng).cloned();
            if let Some(follower) =
                follower.filter(|follower| follower.is_loaded() && follower.device.node.is_listening())
            {
                let (site, prefix) = (self.site.clone(), follower.draw_sample_prefix(&mut arrivals.rng));
                self.spawn_request(None, async move {
                    follower.record_sample(&site, prefix).await;
                    true
                });
            }
        }
    }

    fn derive_seed(&self, purpose: &str) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(purpose.as_bytes(), self.site.spec.seed)
    }

    /// Maps a device number of the trace to a device that carries load. If that one is not eligible, a random other
    /// one stands in, so that the rate holds through faults. A clone takes half of its original's requests.
    fn choose_device(
        &self,
        trace_device: u32,
        is_eligible: fn(&Device) -> bool,
        rng: &mut SmallRng,
    ) -> Option<Arc<Device>> {
        let mut numbers = self.settings.borrow().devices.clone();
        if self.site.spec.scenario.devices.iter().any(|group| group.power == Some(PowerState::Asleep)) {
            // Otherwise the first device after a sleeping group would stand in for all of it.
            numbers = numbers.iter().copied().filter(|&number| is_eligible(&self.site.get_device(number))).collect();
        }
        let preferred = numbers[(trace_device as usize).checked_rem(numbers.len())?];
        let (before, after) = numbers.split_at(rng.random_range(0..numbers.len()));
        let get_device = |number| self.site.get_device(number);
        (self.site.spec.scenario.count_devices()..self.site.count_devices())
            .map(get_device)
            .filter(|clone| clone.get_settings().original == preferred && rng.random())
            .chain([&preferred].into_iter().chain(after).chain(before).copied().map(get_device))
            .find(|device| is_eligible(device))
    }
}

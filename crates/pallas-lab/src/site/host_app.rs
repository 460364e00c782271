//! Plays the host app and the operating system of a phone: the access point, the charger, the locks, and sleep between scheduled jobs.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Device, Request, Site};
use crate::host::NodeAction;
use crate::link::AccessPointReport;
use crate::polling::require_within;
use crate::scenario::{DeviceGroup, PowerState};

const JOB_DURATION: Duration = Duration::from_secs(10);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Phones go to sleep at random times within this period after the load starts.
const SLEEP_ONSET_PERIOD: Duration = Duration::from_secs(30);
const JOB_POLL_PERIOD: Duration = Duration::from_millis(250);
const LOCK_POLL_PERIOD: Duration = Duration::from_secs(1);
const ROAM_POLL_PERIOD: Duration = Duration::from_secs(1);
const WAKE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default, Deserialize)]
struct PowerNeeds {
    needs_wake_lock: bool,
    needs_multicast_lock: bool,
    next_run_in_ms: u64,
}

#[derive(Deserialize)]
struct Status {
    power: PowerNeeds,
}

impl Site {
    /// Brings every phone to the foreground for the rest of the run.
    pub async fn wake_phones(&self) -> Result<()> {
        self.sleep_end.cancel();
        let is_awake = |device: &Arc<Device>| !device.node.is_in_background.load(Ordering::Relaxed);
        require_within(WAKE_TIMEOUT, "all phones are awake", || self.list_devices().iter().all(is_awake)).await
    }

    /// Accompanies each process of `device`.
    pub(super) async fn run_host_app(self: Arc<Self>, device: Arc<Device>) -> Result<()> {
        let group = &self.spec.scenario.devices[device.get_settings().group];
        let (app, mut endpoint) = (HostApp { site: &self, device: &device, group }, device.node.endpoint.subscribe());
        loop {
            endpoint.wait_for(Option::is_some).await?;
            tokio::select! {
                Err(error) = app.run() => return Err(error),
                () = app.report_access_points() => {}
                _ = endpoint.changed() => app.restore_foreground_state(),
            }
        }
    }
}

struct HostApp<'a> {
    site: &'a Site,
    device: &'a Device,
    group: &'a DeviceGroup,
}

impl HostApp<'_> {
    /// Reports each roam up to one period late. A device of release 0.4 refuses the report.
    async fn report_access_points(&self) {
        let mut reported = AccessPointReport::default();
        loop {
            let report = self.site.link.poll_access_point(self.device.number, ROAM_POLL_PERIOD);
            if report != reported {
                let body = json!({"access_point": report}).to_string();
                let request = Request::new(Method::POST, "/v1/host", Some(body.into()), REQUEST_TIMEOUT);
                if self.site.send_request(&self.device.node, &request).await.is_ok() {
                    reported = report;
                }
            }
            tokio::time::sleep(ROAM_POLL_PERIOD).await;
        }
    }

    async fn run(&self) -> Result<()> {
        let Some(power) = self.group.power else { return Ok(()) };
        if power == PowerState::Charging {
            self.send_update(json!({"charging": true})).await;
            return Ok(());
        }
        self.site.load_start.wait().await;
        let mut rng = ChaCha8Rng::seed_from_u64(!self.site.spec.seed);
        rng.set_stream(self.device.number as u64);
        let sleep_time = Instant::now() + SLEEP_ONSET_PERIOD.mul_f64(rng.random());
        self.poll_needs_until(LOCK_POLL_PERIOD, |_| power == PowerState::Asleep && Instant::now() >= sleep_time).await;
        if !self.site.sleep_end.is_cancelled() {
            self.device.node.is_in_background.store(true, Ordering::Relaxed);
            self.send_update(json!({"suspended": true})).await;
            self.run_scheduled_jobs().await?;
            self.send_update(json!({"suspended": false})).await;
        }
        self.restore_foreground_state();
        Ok(())
    }

    async fn run_scheduled_jobs(&self) -> Result<()> {
        loop {
            let needs = self.poll_needs_until(JOB_POLL_PERIOD, |needs| !needs.needs_wake_lock).await;
            let min_sleep = self.group.min_sleep.unwrap_or_default().0;
            self.freeze_process(Duration::from_millis(needs.next_run_in_ms).max(min_sleep)).await?;
            if self.site.sleep_end.is_cancelled() {
                return Ok(());
            }
            tokio::select! {
                _ = self.send_update(json!({"run_ms": JOB_DURATION.as_millis() as u64})) => {}
                _ = self.poll_needs_until(JOB_POLL_PERIOD, |_| false) => {}
            }
        }
    }

    async fn freeze_process(&self, duration: Duration) -> Result<()> {
        self.set_frozen(true).await?;
        let start_time = Instant::now();
        self.site.sleep_end.run_until_cancelled(tokio::time::sleep(duration)).await;
        {
            let mut counters = self.device.sleep_counters.lock();
            counters.wake_up_count += u64::from(!self.site.sleep_end.is_cancelled());
            counters.frozen_time += start_time.elapsed();
        }
        self.set_frozen(false).await
    }

    async fn set_frozen(&self, is_frozen: bool) -> Result<()> {
        let _guard = self.device.node.action_lock.lock().await;
        self.site.link.lock_phone_radios().entry(self.device.number).or_default().is_frozen = is_frozen;
        self.site.execute_step(&self.device.node, if is_frozen { NodeAction::Pause } else { NodeAction::Resume }).await
    }

    /// Also returns when the sleep of all phones ends.
    async fn poll_needs_until(&self, period: Duration, predicate: impl Fn(&PowerNeeds) -> bool) -> PowerNeeds {
        loop {
            let needs = self.send_update(json!({})).await;
            if predicate(&needs) || self.site.sleep_end.is_cancelled() {
                return needs;
            }
            tokio::time::sleep(period).await;
        }
    }

    /// Repeats `POST /v1/host` until it succeeds, and takes or releases the multicast lock as the response says.
    async fn send_update(&self, update: Value) -> PowerNeeds {
        let request = Request::new(Method::POST, "/v1/host", Some(update.to_string().into()), REQUEST_TIMEOUT);
        loop {
            if let Ok(response) = self.site.send_request(&self.device.node, &request).await
                && let Ok(Status { power }) = serde_json::from_slice(&response.body)
            {
                let mut radios = self.site.link.lock_phone_radios();
                radios.entry(self.device.number).or_default().has_multicast_lock = power.needs_multicast_lock;
                return power;
            }
            tokio::time::sleep(JOB_POLL_PERIOD).await;
        }
    }

    fn restore_foreground_state(&self) {
        self.site.link.lock_phone_radios().remove(&self.device.number);
        self.device.node.is_in_background.store(false, Ordering::Relaxed);
    }
}

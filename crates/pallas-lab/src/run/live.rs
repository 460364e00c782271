//! The live phase: applies the scenario's events under load.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tokio_util::task::TaskTracker;

use super::preload::PreloadSummary;
use super::rebuild::{Rebuild, wait_until_drained};
use super::status_claims::check_status_claims;
use crate::checker::ServerState;
use crate::load::Load;
use crate::polling::wait_until;
use crate::report::{LinkCapacity, Measurements, PreloadReport, SubscriptionLoads};
use crate::scenario::{Action, DeviceAction, LinkConfig, ServerAction};
use crate::site::{Device, LinkSample, Server, Site};

/// An action that takes longer, as on a machine that is down, no longer holds up the events after it.
const ACTION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a server that is neither elected nor a standby keeps the run from ending.
const CANDIDATE_TIMEOUT: Duration = Duration::from_secs(15);
/// A settled site saves the writes that are queued at one moment within this time.
const MAX_SETTLED_DRAIN_TIME: Duration = Duration::from_secs(10);
/// If the events leave less of the scenario's duration, the site is not required to settle.
const MIN_SETTLE_TIME: Duration = Duration::from_secs(60);
const LINK_SAMPLE_PERIOD: Duration = Duration::from_secs(1);

pub struct LiveRun {
    pub site: Arc<Site>,
    pub load: Arc<Load>,
    pub preload: PreloadSummary,
    pub rebuilds: Mutex<Vec<Arc<Rebuild>>>,
    pub link_samples: Mutex<Vec<LinkSample>>,
    pub subscription_loads: Mutex<Vec<Arc<Mutex<SubscriptionLoads>>>>,
    /// The scenario's duration, unless the run must end earlier.
    duration: Duration,
    link_keys: Mutex<toml::Table>,
    /// The actions that are still in progress.
    actions: TaskTracker,
}

impl LiveRun {
    pub fn new(load: Arc<Load>, preload: PreloadSummary, duration: Duration) -> Arc<Self> {
        let site = load.site.clone();
        let link_keys = Mutex::new(site.spec.scenario.link.clone());
        let (rebuilds, link_samples, subscription_loads, actions) = Default::default();
        Arc::new(Self { site, load, preload, rebuilds, link_samples, subscription_loads, duration, link_keys, actions })
    }

    /// Returns once all events are done and the site has settled, or at the scenario's duration. Fails if the site does
    /// not settle in time.
    pub async fn run_scenario(self: &Arc<Self>) -> Result<()> {
        let result = tokio::select! {
            biased;
            result = self.run_events() => result,
            () = self.sample_link() => Ok(()),
            () = check_status_claims(&self.site) => Ok(()),
        };
        self.load.stop_arrivals();
        result
    }

    pub fn collect_measurements(&self, preload_time: Duration) -> Measurements {
        let preload = PreloadReport {
            write_count: self.preload.write_count,
            duration: preload_time,
            archive: self.preload.archive.clone(),
        };
        let rebuilds = self.rebuilds.lock().iter().map(|rebuild| rebuild.report.lock().clone()).collect();
        let link_use = self.link_samples.lock().clone();
        let mut measurements = Measurements::collect(&self.load, preload, rebuilds, link_use);
        measurements.subscription_loads =
            self.subscription_loads.lock().iter().map(|loads| loads.lock().build_report()).collect();
        let was_never_elected_standby = |rebuild: &Rebuild| {
            rebuild.report.lock().time_to_elected_s.is_none()
                && rebuild.server.get_state() == Some(ServerState::Standby)
        };
        let rebuilds = self.rebuilds.lock();
        let rebuilds = rebuilds.iter().filter(|rebuild| !was_never_elected_standby(rebuild));
        measurements.time_breakdowns = rebuilds.map(|rebuild| rebuild.build_breakdown()).collect();
        measurements
    }

    async fn run_events(self: &Arc<Self>) -> Result<()> {
        let scenario = &self.site.spec.scenario;
        if scenario.list_live_events().next().is_none() {
            tokio::time::sleep(self.duration).await;
            return Ok(());
        }
        let _ = tokio::time::timeout(self.duration, self.apply_events()).await;
        let remaining_time = self.duration.saturating_sub(self.site.get_live_time());
        let timeout = scenario.settle_timeout.map_or(remaining_time, |timeout| timeout.0.min(remaining_time));
        let deadline = tokio::time::Instant::now() + timeout;
        if tokio::time::timeout_at(deadline, self.wait_until_settled()).await.is_err() {
            let clients = self.load.filter_clients(Device::is_connected);
            ensure!(
                timeout == remaining_time && timeout < MIN_SETTLE_TIME,
                "the site did not settle within {timeout:.0?} of the last event: the leading server is {:?}, and the \
                 connected devices have {} unsaved writes",
                self.site.find_leading_server().map(|server| (&server.node.name, server.get_state())),
                clients.iter().map(|client| client.count_unsettled_writes()).sum::<usize>(),
            );
            self.site.add_warning("the run reached its duration before the site had time to settle".to_owned());
        } else if tokio::time::timeout_at(deadline, wait_until(|| self.has_all_times())).await.is_err() {
            self.site.add_warning(
                "the run ended before the server's copy was complete and had the current key, and the subscriptions were current".to_owned(),
            );
        }
        Ok(())
    }

    fn has_all_times(&self) -> bool {
        let rebuilds = self.rebuilds.lock();
        rebuilds.iter().rfind(|rebuild| rebuild.server.is_serving()).is_none_or(|rebuild| rebuild.has_all_times())
            && self.subscription_loads.lock().iter().all(|loads| loads.lock().have_ended())
            && self
                .site
                .find_leading_server()
                .and_then(|server| server.get_observation())
                .is_none_or(|last| !last.is_rewriting())
    }

    async fn sample_link(&self) {
        let read_counters = || (self.site.link.get_counters(), *self.load.counters.lock());
        let (mut previous_link, mut previous_load) = read_counters();
        for time in (1..).map(|index| index * LINK_SAMPLE_PERIOD) {
            self.sleep_until(time).await;
            let (link, load) = read_counters();
            let sample = LinkSample {
                time_s: time.as_secs(),
                saved_writes: load.saved_writes - previous_load.saved_writes,
                answered_reads: load.answered_reads - previous_load.answered_reads,
                counters: link - previous_link,
            };
            (previous_link, previous_load) = (link, load);
            let load_counters = *self.load.counters.lock();
            self.site.observer.on_second(&self.site, load_counters, &sample);
            self.link_samples.lock().push(sample);
        }
    }

    async fn sleep_until(&self, live_time: Duration) {
        tokio::time::sleep(live_time.saturating_sub(self.site.get_live_time())).await;
    }

    async fn apply_events(self: &Arc<Self>) {
        for (time, event) in self.site.spec.scenario.list_live_events() {
            self.sleep_until(time).await;
            self.site.observer.on_event(&self.site, event);
            if event.at == time.into() {
                self.load.latencies.lock().begin_phase(time, &event.description);
            }
            let action = self.actions.track_future(self.clone().apply_action(event.action.clone()));
            let _ = tokio::time::timeout(ACTION_TIMEOUT, self.site.tasks.spawn_fallible_task(action)).await;
        }
        self.actions.close();
        self.actions.wait().await;
    }

    async fn apply_action(self: Arc<Self>, action: Action) -> Result<()> {
        let site = &self.site;
        match action {
            Action::Server { name, action } => match site.select_server(&name) {
                Some(server) => self.apply_server_action(server, &action).await?,
                None => site.add_warning(format!("no server was running for {action:?} of {name:?}")),
            },
            Action::Devices { selection, spread, action } => {
                let mut devices = site.select_devices(&selection, Some(action));
                if spread.is_zero() {
                    let actions = devices.iter().map(|device| self.apply_device_action(device, action));
                    futures_util::future::try_join_all(actions).await?;
                } else {
                    let step = spread / devices.len().max(1) as u32;
                    devices
                        .drain(..)
                        .zip(0..)
                        .for_each(|(device, index)| self.defer_action(device, action, step * index));
                }
            }
            Action::Subscribe { selection, spread, share } => self.start_subscriptions(&selection, spread, share),
            Action::Partition { segments, one_way } => site.apply_partition(&segments, one_way),
            Action::Heal => site.link.lock_topology().heal_partition(),
            Action::SetLink(keys) => {
                let mut link_keys = self.link_keys.lock();
                link_keys.extend(keys);
                site.link.set_config(LinkConfig::from_keys(&link_keys)?);
            }
            Action::SetLoad { writes_per_second, reads_per_second, selection } => {
                let mut devices: Vec<_> = match selection {
                    Some(selection) => {
                        site.select_devices(&selection, None).iter().map(|device| device.number).collect()
                    }
                    None => (0..site.spec.scenario.count_devices()).collect(),
                };
                devices.sort_unstable();
                self.load.settings.send_modify(|settings| {
                    settings.writes_per_second = writes_per_second.unwrap_or(settings.writes_per_second);
                    settings.reads_per_second = reads_per_second.unwrap_or(settings.reads_per_second);
                    settings.devices = devices.into();
                });
            }
        }
        Ok(())
    }

    async fn apply_server_action(self: &Arc<Self>, server: &Arc<Server>, action: &ServerAction) -> Result<()> {
        if !matches!(action, ServerAction::Start { .. }) {
            return self.site.apply_server_action(server, action).await;
        }
        let link = LinkCapacity::new(&LinkConfig::from_keys(&self.link_keys.lock())?);
        let rebuild = Arc::new(Rebuild::new(&self.load, server.clone(), link));
        self.rebuilds.lock().push(rebuild.clone());
        self.site.apply_server_action(server, action).await?;
        let run = self.clone();
        self.site.spawn_task(async move { rebuild.follow_process(&run.load, &run.preload).await });
        Ok(())
    }

    async fn apply_device_action(&self, device: &Device, action: DeviceAction) -> Result<()> {
        match action {
            DeviceAction::Enqueue(backlog) => self.load.enqueue_backlog(device, backlog).await,
            action => self.site.apply_device_action(device, action).await,
        }
    }

    fn defer_action(self: &Arc<Self>, device: Arc<Device>, action: DeviceAction, delay: Duration) {
        let run = self.clone();
        self.site.tasks.spawn_fallible_task(self.actions.track_future(async move {
            tokio::time::sleep(delay).await;
            let has_ended = run.site.get_live_time() >= run.duration;
            if has_ended { Ok(()) } else { run.apply_device_action(&device, action).await }
        }));
    }

    /// Waits until no rebuild is in progress and the connected devices have drained, or until no server is active.
    async fn wait_until_settled(&self) {
        loop {
            wait_until(|| self.has_settled_servers()).await;
            let Some(server) = self.site.find_leading_server() else { return };
            let start = Instant::now();
            tokio::select! {
                () = wait_until_drained(&self.load, server, None) => if start.elapsed() <= MAX_SETTLED_DRAIN_TIME {
                    return;
                },
                () = wait_until(|| !server.is_serving()) => {}
            }
        }
    }

    fn has_settled_servers(&self) -> bool {
        let rebuilds = self.rebuilds.lock();
        let has_settled = |server: &Arc<Server>| {
            let Some(rebuild) = rebuilds.iter().rfind(|rebuild| Arc::ptr_eq(&rebuild.server, server)) else {
                return true;
            };
            match server.get_state() {
                Some(ServerState::Serving | ServerState::Restoring) => rebuild.is_complete(),
                Some(ServerState::Standby) => true,
                _ => rebuild.start.elapsed() >= CANDIDATE_TIMEOUT,
            }
        };
        self.site.find_leading_server().is_none_or(|server| server.is_serving())
            && self.site.servers.iter().filter(|server| server.is_active()).all(has_settled)
    }
}

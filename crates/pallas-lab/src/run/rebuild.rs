//! Measures each start of a server, up to the moment at which the site is ready and drained.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, future, stream};
use parking_lot::Mutex;

use super::attachments::download_attachments;
use super::device_choice::choose_connected_device;
use super::preload::PreloadSummary;
use super::rebuild_profile::Profiler;
use super::search::search_sampled_texts;
use crate::checker::Consistency;
use crate::load::{FollowerKind, Load, MAX_CURRENT_LAG, api};
use crate::polling::{POLL_PERIOD, wait_until};
use crate::report::{LinkCapacity, RebuildReport, TimeBreakdown};
use crate::site::{Server, Site};
use crate::workload::Key;

/// The share of the connected devices that must have had a write saved.
const READY_DEVICE_PERCENT: usize = 95;
/// The share of the connected devices' subscriptions that must be current.
const CURRENT_SUBSCRIPTION_PERCENT: usize = 95;
const CURRENCY_POLL_PERIOD: Duration = Duration::from_millis(250);
const CONCURRENT_READS: usize = 250;
/// After this long, a read is sent again through another device, because its device may have left.
const READ_RETRY_TIMEOUT: Duration = Duration::from_secs(2);
const CPU_SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_RETRY_PERIOD: Duration = Duration::from_secs(1);

pub struct Rebuild {
    pub server: Arc<Server>,
    pub start: Instant,
    pub report: Mutex<RebuildReport>,
    link_bytes_at_start: u64,
    profiler: Profiler,
    is_complete: AtomicBool,
    has_all_times: AtomicBool,
}

impl Rebuild {
    /// Call this immediately before the server starts.
    pub fn new(load: &Arc<Load>, server: Arc<Server>, link: LinkCapacity) -> Self {
        let (site, start) = (&load.site, Instant::now());
        let report = Mutex::new(RebuildReport {
            site: site.spec.name.clone(),
            server: server.node.name.clone(),
            start_s: site.get_live_time().as_secs_f64(),
            stored_bytes: site.get_last_serving_observation().map(|observation| observation.archive.stored_bytes),
            ..RebuildReport::default()
        });
        Self {
            profiler: Profiler::new(load, server.clone(), start, link),
            server,
            start,
            report,
            link_bytes_at_start: site.link.get_counters().sum_bytes(),
            is_complete: false.into(),
            has_all_times: false.into(),
        }
    }

    /// Fills in the report for as long as the process that has just started runs.
    pub async fn follow_process(&self, load: &Arc<Load>, preload: &PreloadSummary) {
        let node = &self.server.node;
        let stop_count = node.get_process().stop_count;
        let track_memory_until_stop = wait_until(|| {
            let peak_bytes = Some(self.server.peak_rss_bytes.load(Ordering::Relaxed)).filter(|bytes| *bytes > 0);
            let mut report = self.report.lock();
            report.server_peak_rss_bytes = report.server_peak_rss_bytes.max(peak_bytes);
            node.get_process().stop_count != stop_count
        });
        let measure_rebuild = async {
            tokio::select! {
                () = self.measure_times(load, preload) => self.profiler.take_sample(&load.site),
                () = self.profiler.run_sampling(&load.site) => {}
            }
            self.has_all_times.store(true, Ordering::Relaxed);
            std::future::pending().await
        };
        tokio::select! {
            () = track_memory_until_stop => {}
            () = measure_rebuild => {}
        }
    }

    pub fn build_breakdown(&self) -> TimeBreakdown {
        self.profiler.get_profile().build_breakdown(&self.report.lock())
    }

    fn get_elapsed_seconds(&self) -> Option<f64> {
        Some(self.start.elapsed().as_secs_f64())
    }

    async fn measure_times(&self, load: &Arc<Load>, preload: &PreloadSummary) {
        wait_until(|| self.server.is_elected()).await;
        self.report.lock().time_to_elected_s = self.get_elapsed_seconds();
        wait_until(|| self.server.is_serving()).await;
        let serving_since = Instant::now();
        self.report.lock().time_to_serving_s = self.get_elapsed_seconds();
        self.report.lock().stored_bytes =
            self.server.get_observation().map(|observation| observation.archive.stored_bytes);

        self.profiler.begin_service(&load.site, serving_since);
        tokio::join!(
            self.measure_service(load, preload, serving_since),
            self.measure_copy(),
            self.measure_currency(load)
        );
    }

    async fn measure_copy(&self) {
        let has_complete_copy = || self.server.get_observation().is_some_and(|status| status.has_complete_copy());
        let serving_s = self.report.lock().time_to_serving_s;
        if has_complete_copy() {
            return self.report.lock().time_to_complete_copy_s = serving_s;
        }
        wait_until(has_complete_copy).await;
        self.report.lock().time_to_complete_copy_s = self.get_elapsed_seconds();
    }

    /// Subscriptions fall behind only once the backlog is saved, so they count as current from the start of the first
    /// period that outlasts the drain and the allowed lag.
    async fn measure_currency(&self, load: &Load) {
        let (mut current_since, mut drain_end) = (None, None);
        loop {
            let mut subscriptions = load.list_followers(FollowerKind::Subscription);
            if subscriptions.is_empty() {
                return;
            }
            subscriptions.retain(|held| load.site.is_connected_to(&held.device, &self.server.node));
            let current_count = subscriptions.iter().filter(|subscription| subscription.is_current()).count();
            let is_current = 100 * current_count >= CURRENT_SUBSCRIPTION_PERCENT * subscriptions.len();
            let elapsed = self.start.elapsed();
            current_since = is_current.then(|| current_since.unwrap_or(elapsed));
            drain_end = drain_end.or(self.report.lock().time_to_drain_s.map(|_| elapsed));
            if let Some((since, drain_end)) = current_since.zip(drain_end)
                && elapsed > since.max(drain_end) + MAX_CURRENT_LAG
            {
                return self.report.lock().time_to_current_s = Some(since.as_secs_f64());
            }
            tokio::time::sleep(CURRENCY_POLL_PERIOD).await;
        }
    }

    async fn measure_drain(&self, load: &Arc<Load>, serving_since: Instant) {
        let groups = load.site.spec.scenario.devices.iter().enumerate().map(|(index, group)| async move {
            wait_until_drained(load, &self.server, Some(index)).await;
            let seconds = serving_since.elapsed().as_secs_f64();
            self.report.lock().time_to_drain_s_by_group.insert(group.group.clone(), seconds);
        });
        let mut pauses = PauseTracker::new(serving_since, load.counters.lock().saved_writes);
        let track_pauses = wait_until(|| {
            let longest_pause = pauses.add_sample(Instant::now(), load.counters.lock().saved_writes);
            self.report.lock().longest_pause_ms = Some(longest_pause.as_millis() as u64);
            false
        });
        tokio::select! {
            biased;
            () = track_pauses => {}
            _ = future::join_all(groups) => {}
        }
        self.report.lock().time_to_drain_s = Some(serving_since.elapsed().as_secs_f64());
    }

    async fn measure_service(&self, load: &Arc<Load>, preload: &PreloadSummary, serving_since: Instant) {
        let measure_readiness = async {
            self.measure_readiness(load, preload, serving_since).await;
            self.measure_cpu_time().await;
        };
        tokio::join!(self.measure_drain(load, serving_since), measure_readiness, self.measure_search(load, preload));
        if self.report.lock().time_to_complete_copy_s.is_none() {
            load.latencies.lock().begin_phase(load.site.get_live_time(), "drained, with a partial copy");
        }
        read_own_writes(load);
        let attachments = preload.attachments.list_attachments();
        if !attachments.is_empty() {
            download_attachments(&load.site, &self.server, attachments).await;
            self.report.lock().time_to_attachments_read_s = self.get_elapsed_seconds();
        }
        self.is_complete.store(true, Ordering::Relaxed);
    }

    async fn measure_search(&self, load: &Arc<Load>, preload: &PreloadSummary) {
        if !preload.search_texts.is_empty() {
            search_sampled_texts(&load.site, &self.server, &preload.search_texts).await;
            self.report.lock().time_to_search_s = self.get_elapsed_seconds();
        }
    }

    async fn measure_cpu_time(&self) {
        let get_cpu_ms = || self.server.node.get_process().times.cpu_ms;
        let previous_ms = get_cpu_ms();
        let _ = tokio::time::timeout(CPU_SAMPLE_TIMEOUT, wait_until(|| get_cpu_ms() != previous_ms)).await;
        self.report.lock().server_cpu_s = Some(get_cpu_ms() as f64 / 1000.0).filter(|seconds| *seconds > 0.0);
    }

    async fn measure_readiness(&self, load: &Arc<Load>, preload: &PreloadSummary, serving_since: Instant) {
        let measure_saves = async {
            self.wait_until_devices_have_saved(load, serving_since).await;
            self.report.lock().time_to_devices_saved_s = self.get_elapsed_seconds();
        };
        let measure_reads = async {
            read_confirmed_keys(&load.site, &self.server, preload.sampled_keys.clone()).await;
            self.report.lock().time_to_keys_read_s = self.get_elapsed_seconds();
        };
        tokio::join!(measure_saves, measure_reads);
        let mut report = self.report.lock();
        report.time_to_ready_s = self.get_elapsed_seconds();
        report.link_bytes = Some(load.site.link.get_counters().sum_bytes() - self.link_bytes_at_start);
        load.site.print_message(&format!("{} is ready {:.1?} after its start", report.server, self.start.elapsed()));
    }

    /// The load is skewed, so a device without a write on its way is given one.
    async fn wait_until_devices_have_saved(&self, load: &Arc<Load>, serving_since: Instant) {
        let mut next_probe_time = serving_since;
        wait_until(|| {
            let mut clients = load.list_connected_clients(&self.server.node);
            let connected_count = clients.len();
            clients.retain(|client| client.get_last_saved().is_none_or(|(time, _)| time < serving_since));
            if Instant::now() >= next_probe_time {
                next_probe_time += PROBE_RETRY_PERIOD;
                let idle_clients = clients.iter().filter(|client| client.count_unsettled_writes() == 0);
                idle_clients.for_each(|client| load.submit_probe(&client.device));
            }
            connected_count > 0 && 100 * (connected_count - clients.len()) >= READY_DEVICE_PERCENT * connected_count
        })
        .await;
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete.load(Ordering::Relaxed)
    }

    /// Returns whether nothing is left to measure, including the work that may continue on a settled site.
    pub fn has_all_times(&self) -> bool {
        self.has_all_times.load(Ordering::Relaxed)
    }
}

/// Finds the longest time in which a counter stood still, including a pause that has not ended.
struct PauseTracker {
    last_change_time: Instant,
    count: u64,
    longest_pause: Duration,
}

impl PauseTracker {
    fn new(start: Instant, count: u64) -> Self {
        Self { last_change_time: start, count, longest_pause: Duration::ZERO }
    }

    fn add_sample(&mut self, now: Instant, count: u64) -> Duration {
        self.longest_pause = self.longest_pause.max(now - self.last_change_time);
        if std::mem::replace(&mut self.count, count) != count {
            self.last_change_time = now;
        }
        self.longest_pause
    }
}

/// Waits until the writes that are now queued on the devices connected to `server` are saved, or their devices leave.
/// With a `group_index`, only the devices of that group count.
pub async fn wait_until_drained(load: &Arc<Load>, server: &Server, group_index: Option<usize>) {
    let clients = load
        .list_connected_clients(&server.node)
        .into_iter()
        .filter(|client| group_index.is_none_or(|index| index == client.device.get_settings().group));
    let mut backlogs: Vec<_> = clients.map(|client| (client.get_scheduled_count(), client)).collect();
    wait_until(|| {
        backlogs.retain(|(count, client)| {
            !client.has_settled_writes(*count) && load.site.is_connected_to(&client.device, &server.node)
        });
        backlogs.is_empty()
    })
    .await;
}

/// Returns once each of `keys` has had a confirmed read answered. The checker judges the values.
pub async fn read_confirmed_keys(site: &Site, server: &Server, keys: Vec<Key>) {
    let read_key = |key: Key| async move {
        loop {
            let device = choose_connected_device(site, server).await;
            let read = api::read_record(site, &device, key.clone(), Consistency::Confirmed);
            if tokio::time::timeout(READ_RETRY_TIMEOUT, read).await == Ok(true) {
                return;
            }
            tokio::time::sleep(POLL_PERIOD).await;
        }
    };
    stream::iter(keys).for_each_concurrent(CONCURRENT_READS, read_key).await;
}

/// Has each device read the record of its latest saved write, which tests promise 4 across the rebuild.
fn read_own_writes(load: &Arc<Load>) {
    for client in load.filter_clients(|device| device.node.is_listening()) {
        let Some((_, key)) = client.get_last_saved() else { continue };
        for consistency in [Consistency::Confirmed, Consistency::Available] {
            load.spawn_read(client.device.clone(), key.clone(), consistency, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_pause_includes_the_first_and_an_unfinished_one() {
        let start = Instant::now();
        let mut tracker = PauseTracker::new(start, 7);
        let actual = [(2, 7), (3, 8), (4, 9), (6, 9), (9, 9)]
            .map(|(seconds, count)| tracker.add_sample(start + Duration::from_secs(seconds), count).as_secs());
        assert_eq!(actual, [2, 3, 3, 3, 5]);
    }
}

//! The subscriptions and change streams of a run: their start, the `subscribe` action, and their audit.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;

use super::live::LiveRun;
use crate::load::{Follower, FollowerKind, Load};
use crate::polling::{require_within, wait_until};
use crate::report::SubscriptionLoads;
use crate::scenario::{CollectionShare, Selection};
use crate::site::{Device, Site};

/// Equal loads that run at once share the work of the server.
const CONCURRENT_INITIAL_LOADS: usize = 128;
const INITIAL_LOAD_TIMEOUT: Duration = Duration::from_secs(600);
/// The audit lists whole subscriptions, in random order, until it has this many records.
const MAX_AUDITED_RECORDS: usize = 300_000;
const CATCH_UP_POLL_PERIOD: Duration = Duration::from_millis(250);

/// Starts the groups' change streams and subscriptions. Returns once those of the connected devices are loaded.
pub async fn start_group_apps(load: &Arc<Load>) -> Result<()> {
    let (site, start) = (&load.site, Instant::now());
    let start_app = |device: Arc<Device>| async move {
        let group = &site.spec.scenario.devices[device.get_settings().group];
        let mut rng = ChaCha8Rng::seed_from_u64(site.spec.seed.rotate_left(32));
        rng.set_stream(device.number as u64);
        let mut followers = Vec::new();
        for (kind, shares) in [(FollowerKind::Subscription, &group.subscribe), (FollowerKind::Stream, &group.follow)] {
            followers.extend(shares.iter().flat_map(|share| load.start_followers(&device, kind, share, &mut rng)));
        }
        let condition = format!("{} has loaded its subscriptions", device.node.name);
        let has_ended = || !device.is_connected() || followers.iter().all(|follower| has_load_ended(site, follower));
        require_within(INITIAL_LOAD_TIMEOUT, &condition, has_ended).await
    };
    stream::iter(site.list_devices()).map(Ok).try_for_each_concurrent(CONCURRENT_INITIAL_LOADS, start_app).await?;
    let count = load.list_followers(FollowerKind::Subscription).len();
    if count > 0 {
        site.print_message(&format!("loaded {count} subscriptions in {:.1?}", start.elapsed()));
    }
    Ok(())
}

/// A load that fails, as for lack of space, ends with a warning.
fn has_load_ended(site: &Site, follower: &Follower) -> bool {
    let failure = follower.get_failure();
    if let Some(code) = &failure {
        let group = &site.spec.scenario.devices[follower.device.get_settings().group].group;
        site.add_warning(format!("a subscription in the group {group} failed with {code}"));
    }
    follower.is_loaded() || failure.is_some()
}

/// The counters of a device's status that a first load raises.
#[derive(Clone, Copy, Default, Deserialize)]
struct DeviceBytes {
    network: NetworkBytes,
    storage: StorageBytes,
}

#[derive(Clone, Copy, Default, Deserialize)]
struct NetworkBytes {
    sent_bytes: u64,
    received_bytes: u64,
}

#[derive(Clone, Copy, Default, Deserialize)]
struct StorageBytes {
    cache_bytes: u64,
}

impl LiveRun {
    /// Starts the first loads of a `subscribe` event, and measures them in the background.
    pub(super) fn start_subscriptions(
        self: &Arc<Self>,
        selection: &Selection,
        spread: Duration,
        share: CollectionShare,
    ) {
        let devices = self.site.select_devices(selection, None);
        let loads = SubscriptionLoads::new(self.site.get_live_time(), share.clone(), devices.len());
        let loads = Arc::new(Mutex::new(loads));
        self.subscription_loads.lock().push(loads.clone());
        let step = spread / devices.len().max(1) as u32;
        for (device, index) in devices.into_iter().zip(0..) {
            let (load, share, loads) = (self.load.clone(), share.clone(), loads.clone());
            let rng = ChaCha8Rng::from_rng(&mut self.site.rng.lock());
            self.site.spawn_task(async move {
                tokio::time::sleep(step * index).await;
                measure_first_load(&load, &device, &share, rng, &loads).await;
            });
        }
    }

    /// Waits until the followers on running devices have every saved change, and records what they have.
    pub(super) async fn audit_followers(&self, stall_timeout: Duration) -> Result<()> {
        let [mut subscriptions, streams] =
            [FollowerKind::Subscription, FollowerKind::Stream].map(|kind| self.load.list_followers(kind));
        let result = wait_for_catch_up(&self.site, [&subscriptions[..], &streams].concat(), stall_timeout).await;
        streams.iter().for_each(|follower| follower.record_events(&self.site));

        subscriptions.retain(|follower| follower.is_loaded() && follower.device.node.is_listening());
        subscriptions.shuffle(&mut self.site.rng.lock());
        let mut record_count = 0;
        for follower in subscriptions {
            if record_count >= MAX_AUDITED_RECORDS {
                break;
            }
            match follower.record_contents(&self.site).await {
                Some(count) => record_count += count,
                None if follower.get_failure().is_some() => {}
                None => {
                    self.site.record_failure(format!("{} did not list {:?}", follower.device.node.name, follower.keys))
                }
            }
        }
        result
    }
}

async fn measure_first_load(
    load: &Arc<Load>,
    device: &Arc<Device>,
    share: &CollectionShare,
    mut rng: ChaCha8Rng,
    loads: &Mutex<SubscriptionLoads>,
) {
    let site = &load.site;
    let fetch_bytes = async || site.fetch_status::<DeviceBytes>(&device.node).await.unwrap_or_default();
    let (before, start) = (fetch_bytes().await, Instant::now());
    let followers = load.start_followers(device, FollowerKind::Subscription, share, &mut rng);
    wait_until(|| followers.iter().all(|follower| has_load_ended(site, follower))).await;
    if !followers.iter().all(|follower| follower.is_loaded()) {
        return loads.lock().add_failure();
    }
    let (duration, after) = (start.elapsed(), fetch_bytes().await);
    let sum_link_bytes = |bytes: DeviceBytes| bytes.network.sent_bytes + bytes.network.received_bytes;
    loads.lock().add_load(
        duration,
        sum_link_bytes(after).saturating_sub(sum_link_bytes(before)),
        after.storage.cache_bytes.saturating_sub(before.storage.cache_bytes),
    );
}

async fn wait_for_catch_up(site: &Site, mut followers: Vec<Arc<Follower>>, stall_timeout: Duration) -> Result<()> {
    let (mut last_positions, mut last_progress_time) = (Vec::new(), Instant::now());
    loop {
        followers.retain(|follower| {
            let has_failed = has_load_ended(site, follower) && follower.get_failure().is_some();
            follower.device.node.get_process().is_running && follower.get_lag() != Some(Duration::ZERO) && !has_failed
        });
        let Some(first) = followers.first() else { return Ok(()) };
        let positions: Vec<_> = followers.iter().map(|follower| follower.get_position()).collect();
        if positions != last_positions {
            (last_positions, last_progress_time) = (positions, Instant::now());
        }
        ensure!(
            last_progress_time.elapsed() < stall_timeout,
            "{} subscriptions or change streams lack saved changes and made no progress for {stall_timeout:?}, such as \
             that of {:?} on {} at position {:?}",
            followers.len(),
            first.keys,
            first.device.node.name,
            first.get_position(),
        );
        tokio::time::sleep(CATCH_UP_POLL_PERIOD).await;
    }
}
